#pragma once

#include <functional>
#include <optional>
#include <set>

#include "cluster/failure_detector.h"

namespace widecore::cluster {

// Waits until no quorum can serve a coordinator that lacks a removal: every quorum of every range
// must include a replica that has the removal on all cores and on disk, and so refuses the request.
// A TRUNCATE, a RENAME, a new default TTL and the creation of a dropped name wait for all replicas,
// because each of them acknowledges writes at ONE by itself. Every node also runs the barrier in
// the background, to release its held tables. Ownership: core 0.
class RemovalBarrier {
 public:
  RemovalBarrier(Transport& transport, MetadataReplica& replica, FailureDetector& failure_detector)
      : transport_(transport), replica_(replica), failure_detector_(failure_detector) {}

  void start();

  // Call before `change` is proposed, once the replica has all committed entries.
  // Errors: unavailable: replicas are down, so that tables would stay held, so that one of them
  //         would lack a RENAME or a default TTL, or lacks the DROP of a name that `change`
  //         creates. not_ready: only replicas that count as up lack that DROP, or do not answer.
  Task<Result<>> check_change(const SchemaChange& change);

  // Waits for the pending removals of the tables that `change` names or affects, also for those
  // of earlier statements. The replica must have applied or rejected `change`.
  // Errors: timeout, with the nodes that are awaited.
  Task<Result<>> wait_for_removals(const SchemaChange& change, MonotonicTime deadline);

  // Call before a TRUNCATE. Errors: unavailable: a replica of `table` is down.
  Task<Result<>> check_replicas_are_up(const QualifiedName& table);
  // Call after it. Errors: timeout, with the replicas that have not saved the local schema.
  Task<Result<>> wait_for_all_replicas(const QualifiedName& table, MonotonicTime deadline);

 private:
  using NodePredicate = std::function<bool(NodeId)>;
  // The replica maps of a removal in one topology.
  struct Placements {
    std::shared_ptr<const Topology> topology;
    std::vector<std::shared_ptr<const ReplicaMap>> replica_maps;
  };

  Task<> run_confirmation_loop();
  // Releases the tables that are held for `redefinition`, if the barrier passes soon.
  Task<> try_release_tables(Removal redefinition);
  // See PendingRemovals::merge_peer_removals().
  Task<> fetch_peer_removals();
  Task<Result<>> check_quorums_are_up(const Removal& redefinition);
  // Returns the nodes that are down or do not answer now.
  Task<std::set<NodeId>> list_unreachable_nodes();
  Task<Result<>> check_drop_is_saved(const Removal& drop);
  Task<Result<>> wait_for_removal(const Removal& removal, MonotonicTime deadline);
  Task<Result<>> wait_for_all_replicas(Removal removal, std::string_view change_name,
                                       MonotonicTime deadline);

  Task<Placements> compute_placements(const Removal& removal) const;
  // Returns the local change count with the placements of `table`, if that exists.
  std::optional<Removal> describe_truncation(const QualifiedName& table) const;
  // Returns the addresses of the replicas for which `is_selected` holds, as one string.
  Task<std::string> format_replicas(const Removal& removal, NodePredicate is_selected);
  // Returns a quorum in which `is_fenced` holds for no replica, or nothing.
  static Task<std::vector<NodeId>> find_unfenced_quorum(const Placements& placements,
                                                        NodePredicate is_fenced);
  Error describe_timeout(std::span<const NodeId> quorum) const;

  Transport& transport_;
  MetadataReplica& replica_;
  FailureDetector& failure_detector_;
  std::vector<Removal> awaited_redefinitions_;  // By calls of try_release_tables().
};

}  // namespace widecore::cluster
