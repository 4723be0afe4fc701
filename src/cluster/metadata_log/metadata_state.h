#pragma once

#include <deque>
#include <optional>
#include <set>
#include <variant>

#include "cluster/membership/topology_change.h"
#include "cluster/schema/discard_history.h"
#include "cluster/schema/statement_order.h"
#include "raft/types.h"
#include "rpc/log_history.h"

// The replicated state machine of the metadata log.
namespace widecore::cluster {

// The log may hold several copies of one command. Only the first has an effect.
template <typename Change>
struct ChangeCommand {
  Uuid request_id;
  MetadataEpoch base_epoch;  // Before every copy of this command.
  Change change;
  // Of the client's request, in Unix microseconds. It does not affect the outcome.
  std::optional<int64_t> client_timestamp{};
  uint64_t connection_id = 0;  // See StatementOrigin. It does not affect the outcome either.
  WIDECORE_FIELDS(request_id, base_epoch, change, client_timestamp, connection_id)
};

using SchemaCommand = ChangeCommand<SchemaChange>;

// Adds nodes, or replaces those with the same ids. It has no effect if the topology has changed
// since `topology_epoch`, or if apply_admission() fails.
struct AdmissionCommand {
  MetadataEpoch topology_epoch;
  std::vector<NodeInfo> nodes;
  std::vector<NodeId> replaced_nodes;  // Dead nodes whose tokens the new ones take.
  // If this equals Schema::change_count, the command starts an empty type history instead. An older
  // version sees an outdated admission, whereas a new alternative would stop its log.
  std::optional<uint64_t> type_history_change_count;
  // In the same way, this raises Schema::feature_level, unless the topology has changed since the
  // given epoch, at which all nodes confirmed that level.
  std::optional<std::pair<MetadataEpoch, uint16_t>> confirmed_feature_level{};
  WIDECORE_FIELDS(topology_epoch, nodes, replaced_nodes, type_history_change_count,
                  confirmed_feature_level)
};

// Gives `node` a new Raft server id, unless it no longer has `old_incarnation`.
struct IncarnationCommand {
  NodeId node = 0;
  uint64_t old_incarnation = 0;
  uint64_t new_incarnation = 0;
  WIDECORE_FIELDS(node, old_incarnation, new_incarnation)
};

// The index is stored in the log: append new alternatives at the end.
using Command = std::variant<SchemaCommand, AdmissionCommand, IncarnationCommand,
                             ChangeCommand<TopologyChange>>;

inline std::string encode_command(const Command& command) {
  return std::string(serialize(command).view());
}

struct ChangeOutcome {
  Uuid request_id;
  MetadataEpoch epoch;
  std::optional<ErrorCode> error_code;
  std::string error_message;
  // Only a schema change that was applied at feature level 3 or higher has these.
  std::optional<QualifiedName> target{};
  std::optional<int64_t> client_timestamp{};
  WIDECORE_FIELDS(request_id, epoch, error_code, error_message, target, client_timestamp)

  Result<> get_result() const;
  // Whether `change` discards data of `target`, so that it must not be reordered with this change.
  bool is_discarded_by(const SchemaChange& change) const;
};

struct MetadataState {
  static constexpr size_t kMaxOutcomeCount = 256;

  MetadataEpoch epoch;
  std::shared_ptr<const Topology> topology;
  std::shared_ptr<const Schema> schema;
  std::vector<raft::ServerId> voters;
  std::deque<ChangeOutcome> outcomes;
  // The epoch of the newest evicted outcome. A command with an older base_epoch may have been
  // applied already, so it is ignored.
  MetadataEpoch evicted_epoch;
  // The node that wrote the file. It is set only within NodeStorage, and is not replicated.
  std::optional<NodeId> file_owner{};
  // Empty below feature level 2, because older versions do not record it.
  rpc::LogHistory history{};
  uint64_t leader_nonce = 0;  // Of the last entry, or 0 if that is empty.
  CreationIndex creations{};
  DiscardHistory discards{};
  // Of the entry that enabled Feature::outdated_alias_columns.
  MetadataEpoch outdated_columns_epoch{};
  WIDECORE_FIELDS(epoch, topology, schema, voters, outcomes, evicted_epoch, file_owner, history,
                  leader_nonce, creations, discards, outdated_columns_epoch)

  // Starts `history` at `epoch`. Its first hash covers the table ids, to expose an earlier fork.
  void start_history();

  // The index of the entry that apply_entry() expects.
  raft::LogIndex get_next_index() const { return epoch.get_next().get_value(); }
  // `entry` must have the index epoch + 1.
  // Errors: corruption: the command cannot be decoded. The state is unchanged.
  Result<> apply_entry(const raft::LogEntry& entry);

  // Omits the voters that are removed or have lost their Raft state.
  std::set<NodeId> list_voter_nodes() const;
  const ChangeOutcome* find_outcome(const Uuid& request_id) const;
  // The result of `change` as the entry `entry_epoch`. Errors: see
  // cluster/membership/topology_change.h.
  Result<MetadataVersion> evaluate_change(const SchemaChange& change,
                                          MetadataEpoch entry_epoch) const;
  Result<MetadataVersion> evaluate_change(const TopologyChange& change,
                                          MetadataEpoch entry_epoch) const;
};

}  // namespace widecore::cluster
