#include "convergence/repair/repair_service.h"

#include <set>

#include "cluster/cluster_service.h"
#include "convergence/repair/partition_receiver.h"
#include "convergence/repair/slice_synchronizer.h"
#include "model/alias.h"

namespace widecore::convergence {
namespace {

// Divides this core's part of a stripe wherever the owning core of one of `peers` changes.
std::vector<StripeSlice> list_local_slices(const cluster::ClusterMetadata& metadata,
                                           std::span<const NodeId> peers) {
  std::set<uint64_t> first_offsets;
  const auto add_boundaries = [&](uint32_t core_count) {
    for (__uint128_t core = 0; core < core_count; ++core) {
      first_offsets.insert(((core << 64) + core_count - 1) / core_count);
    }
  };
  add_boundaries(get_core_count());
  for (const NodeId peer : peers) add_boundaries(metadata.get_node(peer).core_count);
  std::vector<StripeSlice> slices;
  for (auto offset = first_offsets.begin(); offset != first_offsets.end(); ++offset) {
    if (get_core_at_offset(*offset, get_core_count()) != get_core_id()) continue;
    const auto next = std::next(offset);
    slices.push_back(
        {metadata.get_ignore_msb(), *offset, next == first_offsets.end() ? UINT64_MAX : *next - 1});
  }
  return slices;
}

// Returns no peers if `only_peer` is given and is not among `replicas`.
std::vector<NodeId> select_peers(std::span<const NodeId> replicas, NodeId local_node,
                                 std::optional<NodeId> only_peer) {
  std::vector<NodeId> peers;
  std::ranges::copy_if(replicas, std::back_inserter(peers), [&](NodeId node) {
    return node != local_node && (!only_peer || node == *only_peer);
  });
  return peers;
}

Task<Result<RepairSummary>> synchronize_table(RepairContext& context, PartitionCopier& copier,
                                              const cluster::ClusterMetadata& metadata,
                                              std::span<const NodeId> peers, SliceJob job,
                                              bool is_probe) {
  RepairSummary summary;
  for (const StripeSlice& slice : list_local_slices(metadata, peers)) {
    if (job.span.first == job.span.last && !slice.contains_token(job.span.first)) continue;
    job.slice = slice;
    job.peers.clear();
    for (const NodeId peer : peers) {
      const cluster::NodeInfo& node = metadata.get_node(peer);
      job.peers.push_back(
          {peer, node.get_endpoint(get_core_at_offset(slice.first_offset, node.core_count))});
    }
    SliceSynchronizer synchronizer(context, copier, job);
    CO_ASSIGN_OR_RETURN(
        const RepairSummary part,
        co_await (is_probe ? synchronizer.probe_slice() : synchronizer.synchronize_slice()));
    summary.merge_from(part);
  }
  co_return summary;
}

}  // namespace

RepairService::RepairService(rpc::RpcService& rpc, cluster::ClusterService& cluster,
                             storage::Store& store, replication::Coordinator& coordinator,
                             RepairOptions options)
    : cluster_(cluster),
      context_(new RepairContext{rpc, cluster, store, coordinator, options}),
      copier_(std::make_unique<PartitionCopier>(*context_)),
      receiver_(std::make_unique<PartitionReceiver>(*context_)) {
  context_->register_handlers();
}

RepairService::~RepairService() = default;

Task<Result<RepairSummary>> RepairService::synchronize_replicas(RepairMode mode,
                                                                RepairScope scope) {
  return run_in_class(SchedulingClass::catch_up,
                      synchronize_scope(mode, std::move(scope), std::nullopt));
}

Task<Result<RepairSummary>> RepairService::pull_from_peer(NodeId peer, RepairScope scope) {
  return run_in_class(SchedulingClass::catch_up,
                      synchronize_scope(RepairMode::pull, std::move(scope), peer));
}

Task<Result<RepairSummary>> RepairService::pull_from_complete_peer(NodeId peer, RepairScope scope) {
  return run_in_class(SchedulingClass::catch_up,
                      synchronize_scope(RepairMode::pull_complete, std::move(scope), peer));
}

Task<Result<RepairSummary>> RepairService::repair_with_peer(NodeId peer, RepairScope scope) {
  return run_in_class(SchedulingClass::catch_up,
                      synchronize_scope(RepairMode::repair, std::move(scope), peer));
}

Task<Result<RepairSummary>> RepairService::check_inclusion_in_peer(NodeId peer, RepairScope scope) {
  return run_in_class(SchedulingClass::catch_up,
                      synchronize_scope(RepairMode::inclusion, std::move(scope), peer));
}

Task<Result<bool>> RepairService::probe_equality(RepairMode mode, NodeId peer, RepairScope scope) {
  CO_ASSIGN_OR_RETURN(
      const RepairSummary summary,
      co_await run_in_class(SchedulingClass::catch_up,
                            synchronize_scope(mode, std::move(scope), peer, /*is_probe=*/true)));
  co_return summary.difference_count == 0;
}

Task<Result<>> RepairService::upload_part(NodeId node, UploadPartRequest request,
                                          MonotonicTime deadline) {
  CO_ASSIGN_OR_RETURN(const rpc::Endpoint endpoint,
                      copier_->find_owning_core(node, request.key.token));
  if (node == cluster_.get_metadata()->get_local_node_id()) {
    CO_RETURN_IF_ERROR(co_await run_in_class(SchedulingClass::catch_up,
                                             receiver_->receive_part(std::move(request))));
  } else {
    CO_RETURN_IF_ERROR(co_await context_->rpc.call(endpoint, request, deadline));
  }
  co_return {};
}

Task<Result<>> RepairService::synchronize_partition(const replication::OwnedPartitionKey& key,
                                                    std::vector<NodeId> nodes) {
  return copier_->synchronize_partition(key, std::move(nodes));
}

Task<Result<RepairSummary>> RepairService::synchronize_scope(RepairMode mode, RepairScope scope,
                                                             std::optional<NodeId> only_peer,
                                                             bool is_probe) {
  const std::shared_ptr<const cluster::ClusterMetadata> metadata = cluster_.get_metadata();
  if (!metadata || metadata->get_epoch() < scope.min_epoch) {
    co_return make_error(ErrorCode::not_ready, "repair needs the metadata of epoch {}",
                         scope.min_epoch);
  }
  const BacklogReporter backlog_reporter(SchedulingClass::catch_up, scope.backlog);
  const NodeId local_node = metadata->get_local_node_id();
  RepairSummary summary;
  for (const auto& [keyspace_name, keyspace] : metadata->get_schema().keyspaces) {
    const std::vector<TableId> table_ids = scope.select_tables(*keyspace);
    if (table_ids.empty()) continue;
    const std::shared_ptr<const ReplicaMap> replica_map = metadata->find_replica_map(keyspace_name);
    for (const TokenSpan span : split_at_node_ranges(scope.span, *replica_map, local_node)) {
      co_await yield_if_needed();
      const auto replicas = replica_map->list_joint_replicas(span.last);
      std::vector<NodeId> peers = select_peers(replicas, local_node, only_peer);
      const auto is_gaining = [&](NodeId node) {
        return get_replica_role(*replica_map, span.last, node) == ReplicaRole::gaining;
      };
      // A gaining node copies the range, and gets each repaired row like any other write. In
      // the handover it may have rows that the current replicas lack.
      if (mode == RepairMode::repair && !only_peer && !replica_map->are_reads_joint()) {
        std::erase_if(peers, is_gaining);
      }
      for (const NodeId peer : peers) {
        if (only_peer || cluster_.is_node_up(peer)) continue;
        co_return make_error(ErrorCode::unavailable, "replica {} of keyspace {} is down",
                             format_socket_address(metadata->get_node(peer).address),
                             keyspace_name);
      }
      if (peers.empty()) continue;
      if (is_pull_mode(mode) && is_gaining(peers.front())) continue;
      if (mode == RepairMode::repair &&
          (is_gaining(local_node) || std::ranges::any_of(peers, is_gaining))) {
        co_return make_error(ErrorCode::not_ready, "a replica is copying tokens {} to {}",
                             span.first, span.last);
      }
      for (const auto& [table_name, table] : keyspace->tables) {
        if (std::ranges::count(table_ids, table->table_id) == 0) continue;
        const SliceJob job{
            .mode = mode,
            .table_id = table->table_id,
            .gc_grace_seconds = static_cast<WallSeconds>(get_purge_grace_seconds(*table)),
            .span = span,
            .local_node = local_node,
            .has_all_replicas = peers.size() + 1 == replicas.size(),
            .max_bytes_per_second = scope.max_bytes_per_second,
            .backlog = scope.backlog};
        CO_ASSIGN_OR_RETURN(
            const RepairSummary part,
            co_await synchronize_table(*context_, *copier_, *metadata, peers, job, is_probe));
        summary.merge_from(part);
      }
    }
  }
  co_return summary;
}

}  // namespace widecore::convergence
