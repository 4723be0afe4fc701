#pragma once

#include <functional>
#include <set>

#include "cluster/failure_detector.h"

namespace widecore::cluster {

// Waits until no quorum can serve a coordinator that lacks a removal: every quorum of every range
// must include a replica that has the removal on all cores and on disk, and so refuses the request.
// A TRUNCATE waits for all replicas, because each of them acknowledges writes at ONE by itself.
// Ownership: core 0.
class RemovalBarrier {
 public:
  RemovalBarrier(Transport& transport, MetadataReplica& replica, FailureDetector& failure_detector)
      : transport_(transport), replica_(replica), failure_detector_(failure_detector) {}

  void start();

  // Waits for the pending removals of the table or the keyspace that `change` names, also for those
  // of earlier statements. The replica must have applied or rejected `change`.
  // Errors: timeout, with the nodes that are awaited.
  Task<Result<>> wait_for_removals(const SchemaChange& change, MonotonicTime deadline);

  // Call before a TRUNCATE. Errors: unavailable: a replica of `table` is down.
  Task<Result<>> check_replicas_are_up(const QualifiedName& table);
  // Call after it. Errors: timeout, with the replicas that do not use the local schema.
  Task<Result<>> wait_for_all_replicas(const QualifiedName& table, MonotonicTime deadline);

 private:
  // Returns the addresses of the replicas of `table` for which `is_selected` holds, as one string.
  Task<std::string> format_replicas(const QualifiedName& table,
                                    std::function<bool(NodeId)> is_selected);
  Task<Result<>> wait_for_removal(const Removal& removal, MonotonicTime deadline);
  // Asks the nodes that have `change_count` whether their version refuses outdated requests.
  Task<> query_fence_support(uint64_t change_count);
  // Returns a quorum in which no replica is known to refuse requests without `change_count`, or
  // nothing.
  std::vector<NodeId> find_unfenced_quorum(const ReplicaMap& placement,
                                           uint64_t change_count) const;
  Error describe_timeout(std::span<const NodeId> quorum, uint64_t change_count) const;

  Transport& transport_;
  MetadataReplica& replica_;
  FailureDetector& failure_detector_;
  std::set<NodeId> nodes_with_fence_support_;
};

}  // namespace widecore::cluster
