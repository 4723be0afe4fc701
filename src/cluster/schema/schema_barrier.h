#pragma once

#include <functional>
#include <optional>
#include <set>

#include "cluster/membership/failure_detector.h"

namespace widecore::cluster {

// Returns a quorum of `placement` that consists of `candidates`, which are sorted, or nothing. A
// QUORUM includes the LOCAL_QUORUM of some datacenter.
std::vector<NodeId> find_quorum_among(const std::vector<NodeId>& candidates,
                                      const ReplicaMap& placement, const Topology& topology);

// Waits until no quorum can serve a coordinator that lacks a pending change: every quorum of every
// range must include a replica that has the pending change on all cores and on disk, and so refuses
// the request. A TRUNCATE, a RENAME, a new default TTL and the creation of a dropped name wait for
// all replicas, because each of them acknowledges writes at ONE by itself. Every node also runs the
// barrier in the background, to release its blocked tables. Ownership: core 0.
class SchemaBarrier {
 public:
  SchemaBarrier(Transport& transport, MetadataReplica& replica, FailureDetector& failure_detector)
      : transport_(transport), replica_(replica), failure_detector_(failure_detector) {}

  void start();

  // Call before `change` is proposed, once the replica has all committed entries.
  // Errors: unavailable: replicas are down, so that tables would stay blocked, so that one of them
  //         would lack a RENAME or a default TTL, or lacks the DROP of a name that `change`
  //         creates. not_ready: only replicas that count as up lack that DROP, or do not answer.
  Task<Result<>> check_change(const SchemaChange& change);

  // Waits for the pending pending changes of the tables that `change` names or affects, also for
  // those of earlier statements. The replica must have applied or rejected `change`. Errors:
  // timeout, with the nodes that are awaited.
  Task<Result<>> wait_for_pending_changes(const SchemaChange& change, MonotonicTime deadline);

  // Call before a TRUNCATE. Errors: unavailable: a replica of `table` is down.
  Task<Result<>> check_replicas_are_up(const QualifiedName& table);
  // Call after it. Errors: timeout, with the replicas that have not saved the local schema.
  Task<Result<>> wait_for_all_replicas(const QualifiedName& table, MonotonicTime deadline);
  // Waits for every member, suspended ones too, because each authorizes requests by itself.
  // Errors: timeout, with the members that have not saved the schema with `change_count`.
  Task<Result<>> wait_for_revocation(uint64_t change_count, MonotonicTime deadline);

 private:
  using NodePredicate = std::function<bool(NodeId)>;
  // The replica maps of a pending change in one topology.
  struct Placements {
    std::shared_ptr<const Topology> topology;
    std::vector<std::shared_ptr<const ReplicaMap>> replica_maps;
  };

  Task<> run_confirmation_loop();
  // Releases the tables that are blocked for `redefinition`, if the barrier passes soon.
  Task<> try_release_tables(PendingSchemaChange redefinition);
  // See PendingSchemaChanges::merge_peer_changes().
  Task<> fetch_peer_changes();
  // Also checks that the barrier of `change`, which gives `new_schema`, can pass.
  Task<Result<>> wait_for_previous_alias_change(const SchemaChange& change,
                                                const Schema& new_schema);
  Task<Result<>> check_quorums_are_up(const PendingSchemaChange& redefinition);
  // Returns the nodes that are down or do not answer now.
  Task<std::set<NodeId>> list_unreachable_nodes();
  Task<Result<>> check_drop_is_saved(const PendingSchemaChange& drop);
  Task<Result<>> wait_for_pending_change(const PendingSchemaChange& pending_change,
                                         MonotonicTime deadline);
  // Returns the addresses of the replicas that lack `pending_change` at `deadline`, as one string.
  Task<std::string> wait_for_confirmations(PendingSchemaChange pending_change,
                                           MonotonicTime deadline);
  Task<Result<>> wait_for_all_replicas(PendingSchemaChange pending_change,
                                       std::string_view change_name, MonotonicTime deadline);

  Task<Placements> compute_placements(const PendingSchemaChange& pending_change) const;
  // Returns the local change count with the placements of `table`, if that exists.
  std::optional<PendingSchemaChange> describe_truncation(const QualifiedName& table) const;
  // Returns the addresses of the replicas for which `is_selected` holds, as one string.
  Task<std::string> format_replicas(const PendingSchemaChange& pending_change,
                                    NodePredicate is_selected);
  // Returns a quorum in which `has_change` holds for no replica, or nothing.
  static Task<std::vector<NodeId>> find_outdated_quorum(const Placements& placements,
                                                        NodePredicate has_change);
  Error describe_timeout(std::span<const NodeId> quorum) const;

  Transport& transport_;
  MetadataReplica& replica_;
  FailureDetector& failure_detector_;
  std::vector<PendingSchemaChange> awaited_redefinitions_;  // By calls of try_release_tables().
};

}  // namespace widecore::cluster
