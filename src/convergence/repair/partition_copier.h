#pragma once

#include <set>

#include "convergence/repair/repair_context.h"

namespace widecore::convergence {

// Copies single partitions of any size between replicas. The destination always runs the copy, as
// a PartitionPull; this class starts it there and limits the concurrency.
// Ownership: the constructing core, until the process ends.
class PartitionCopier final : public replication::RepairHooks {
 public:
  // Registers its handlers, and becomes the core's RepairHooks.
  explicit PartitionCopier(RepairContext& context);

  Task<Result<>> synchronize_partition(replication::OwnedPartitionKey key,
                                       std::vector<NodeId> nodes) override;
  Task<Result<>> deliver_partition(replication::OwnedPartitionKey key, NodeId peer) override;

  // Copies `key` from each of `peers` to `node`, and in RepairMode::repair then back to each.
  // Returns the size of the data that `node` compared. Errors: see RepairService.
  Task<Result<uint64_t>> merge_partition(replication::OwnedPartitionKey key, NodeId node,
                                         std::vector<NodeId> peers, RepairMode mode,
                                         double backlog);
  // Errors: not_ready: the local metadata lacks `node`.
  Result<rpc::Endpoint> find_owning_core(NodeId node, Token token) const;

 private:
  // A copy to this core that another node awaits.
  struct RequestedPull {
    Result<uint64_t> compared_bytes;
    Event is_finished;
  };

  Task<Result<uint64_t>> copy_partition(PullPartitionRequest request, NodeId destination);
  Task<Result<uint64_t>> pull_partition(PullPartitionRequest request);
  Task<Result<std::optional<uint64_t>>> serve_pull(PullPartitionRequest request);
  Task<> run_requested_pull(PullPartitionRequest request, std::shared_ptr<RequestedPull> pull);
  Task<Result<std::monostate>> open_snapshot(Uuid destination_host_id, OpenSnapshotRequest request);
  Task<Result<std::monostate>> close_snapshot(CloseSnapshotRequest request);

  RepairContext& context_;
  SessionTable<RequestedPull> requested_pulls_;
  std::set<replication::OwnedPartitionKey> active_keys_;  // Of the running PartitionPulls.
  ConditionVariable pull_completion_;
};

}  // namespace widecore::convergence
