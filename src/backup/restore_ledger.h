#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "backup/counter_restore_locks.h"
#include "backup/snapshot_origin.h"
#include "model/legacy_keys.h"
#include "runtime/synchronization.h"

namespace widecore::backup {

struct BackupContext;

// A column of a snapshot's table, outside the primary key.
struct SourceColumn {
  std::string name;
  // Of the target's column with that name, at the restore. The type of that column may not match.
  std::optional<ColumnId> target_id;
  bool is_restored = false;
  WIDECORE_FIELDS(name, target_id, is_restored)
};

// What check_counter_sources() has found before a restore into a counter table.
struct CounterEvidence {
  // The table had no data from a restore that the receipts do not describe.
  bool has_complete_receipts = false;
  // Set if it had no restored data at all: a hash of its receipts from other sources.
  std::optional<uint64_t> void_receipts_hash;
  bool had_own_data = false;  // With timestamps that are not lowered.
  WIDECORE_FIELDS(has_complete_receipts, void_receipts_hash, had_own_data)
};

// The role of a snapshot's table in an alias. See TableSchema.
struct SourceAliasState {
  bool is_written_by_alias = false;
  bool is_loading = false;
  uint64_t alias_change_count = 0;
  Timestamp max_missed_timestamp = kMissingTimestamp;
  WIDECORE_FIELDS(is_written_by_alias, is_loading, alias_change_count, max_missed_timestamp)
};

struct RestoredTable {
  std::string source_keyspace;
  TableId source_id;
  TableId target_id;  // A DROP or TRUNCATE of the target therefore voids the entry.
  std::vector<std::string> absent_columns;  // Not restored, as the target had no such name.
  bool is_finished = false;
  // Format version 1 has none of the following.
  std::map<ColumnId, SourceColumn> source_columns;
  ColumnId next_source_column_id = 0;
  // The PurgeState::get_permanent_losses() of the target that preceded the restore. From format
  // version 4 on.
  std::set<uint64_t> earlier_loss_ids;
  LegacyKeyStage source_legacy_key_stage = LegacyKeyStage::stored;  // From format version 5 on.
  bool lowers_timestamps = false;      // See PartitionConverter. From format version 6 on.
  CounterEvidence counter_evidence{};  // From format version 7 on.
  std::optional<SourceAliasState> source_alias_state{};  // From format version 8 on.
  WIDECORE_FIELDS(source_keyspace, source_id, target_id, absent_columns, is_finished,
                  source_columns, next_source_column_id, earlier_loss_ids, source_legacy_key_stage,
                  lowers_timestamps, counter_evidence, source_alias_state)
};

// The tables that a node has begun to restore from one snapshot.
struct RestoreReceipt {
  std::optional<SnapshotOrigin> origin;  // Absent for all snapshots of format version 1.
  std::vector<RestoredTable> tables;
  // From format version 7 on. Such a receipt has only counter tables, and no coverage.
  bool is_cluster_backup = false;
  WIDECORE_FIELDS(origin, tables, is_cluster_backup)
};

struct ClusterReceipts {
  std::vector<RestoreReceipt> receipts;
  std::vector<std::string> unanswered_nodes;  // Their restores are unknown.
};

// Returns the other nodes that can serve clients and commands.
std::vector<cluster::NodeInfo> list_serving_peers(const cluster::ClusterMetadata& metadata);

using LossIds = std::map<TableId, std::set<uint64_t>>;

// Returns the losses of spans without an intact replica that the reachable nodes know. One that
// still awaits its rebuild has another id in each call. It runs on core 0.
Task<LossIds> collect_loss_ids(BackupContext& context);

// Records this node's restores durably, and collects those of all nodes, since any node may restore
// any part of a backup. Further nodes keep copies, because the receipt of an outdated snapshot must
// outlive its node. Ownership: core 0, until the process ends.
class RestoreLedger {
 public:
  // Starts answering the other nodes.
  explicit RestoreLedger(BackupContext& context);

  // Sets the earlier_loss_ids of each table. Call it before the first write of the restore.
  Task<> add_earlier_losses(RestoreReceipt& receipt);
  // Errors: those of the file.
  Task<Result<>> record_receipt(RestoreReceipt receipt);
  // A table is returned as unfinished if all replicas have since lost a span of its snapshot.
  // Errors: those of the file.
  Task<Result<ClusterReceipts>> collect_receipts();
  CounterRestoreLocks& get_counter_locks() { return counter_locks_; }

 private:
  std::string get_path() const;
  Task<Result<std::monostate>> store_receipt(RestoreReceipt receipt);
  Task<Result<std::vector<RestoreReceipt>>> load_receipts();

  BackupContext& context_;
  Semaphore update_mutex_{1};
  CounterRestoreLocks counter_locks_{context_};
};

}  // namespace widecore::backup
