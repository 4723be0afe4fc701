#include "convergence/repair/partition_copier.h"

#include "cluster/cluster_service.h"
#include "convergence/repair/partition_pull.h"
#include "replication/catch_up/catch_up_service.h"

namespace widecore::convergence {
namespace {

using replication::OwnedPartitionKey;

// Each buffers up to kMaxAtomicRepairBytes, or a part of an SSTable.
constexpr size_t kMaxActivePullCount = 4;
constexpr size_t kMaxRequestedPullCount = 256;

struct ServedCopy {
  replication::UnconfirmedCopies::Handle handle;
  std::unique_ptr<storage::PartitionSnapshot> snapshot;
};

Result<> validate_key(const OwnedPartitionKey& key, const storage::Store& store) {
  if (store.owns_token(key.token)) return {};
  return make_error(ErrorCode::conflict, "core {} of {} does not own token {}", get_core_id(),
                    get_core_count(), key.token);
}

}  // namespace

PartitionCopier::PartitionCopier(RepairContext& context)
    : context_(context), requested_pulls_(kMaxRequestedPullCount, context.options.request_timeout) {
  context.rpc.register_call_handler<OpenSnapshotRequest>(
      [this](rpc::Endpoint source, OpenSnapshotRequest request) {
        return open_snapshot(source.host_id, std::move(request));
      });
  context.rpc.register_call_handler<CloseSnapshotRequest>(
      [this](rpc::Endpoint /*source*/, CloseSnapshotRequest request) {
        return close_snapshot(request);
      });
  context.rpc.register_call_handler<PullPartitionRequest>(
      [this](rpc::Endpoint /*source*/, PullPartitionRequest request) {
        return serve_pull(std::move(request));
      });
  context.coordinator.get_catch_up().set_repair_hooks(*this);
}

Task<Result<>> PartitionCopier::synchronize_partition(OwnedPartitionKey key,
                                                      std::vector<NodeId> nodes) {
  if (nodes.empty()) co_return {};
  const NodeId local_node = context_.cluster.get_metadata()->get_local_node_id();
  const NodeId node = std::ranges::count(nodes, local_node) != 0 ? local_node : nodes.front();
  std::erase(nodes, node);
  CO_RETURN_IF_ERROR(co_await run_in_class(
      SchedulingClass::catch_up, merge_partition(std::move(key), node, std::move(nodes),
                                                 RepairMode::repair, kAwaitedWorkBacklog)));
  co_return {};
}

Task<Result<>> PartitionCopier::deliver_partition(OwnedPartitionKey key, NodeId peer) {
  // The installation that marked `key` may still be in progress.
  std::ignore = co_await context_.installation_mutex.acquire();
  const NodeId local_node = context_.cluster.get_metadata()->get_local_node_id();
  for (const NodeId node : {local_node, peer}) {
    if (context_.get_replica_role(key.get_view(), node) == ReplicaRole::none) co_return {};
  }
  if (context_.get_replica_role(key.get_view(), peer) == ReplicaRole::gaining) {
    co_return make_error(ErrorCode::not_ready, "node {} is copying token {}", peer, key.token);
  }
  CO_RETURN_IF_ERROR(co_await copy_partition({.key = std::move(key), .source = local_node}, peer));
  co_return {};
}

Task<Result<uint64_t>> PartitionCopier::merge_partition(OwnedPartitionKey key, NodeId node,
                                                        std::vector<NodeId> peers, RepairMode mode,
                                                        double backlog) {
  uint64_t byte_count = 0;
  for (const NodeId peer : peers) {
    CO_ASSIGN_OR_RETURN(const uint64_t compared_bytes,
                        co_await copy_partition({key, peer, mode, backlog}, node));
    byte_count += compared_bytes;
  }
  if (mode != RepairMode::repair) co_return byte_count;
  std::vector<Task<Result<uint64_t>>> copies;
  copies.reserve(peers.size());
  for (const NodeId peer : peers)
    copies.push_back(copy_partition({key, node, mode, backlog}, peer));
  for (Result<uint64_t>& compared_bytes : co_await when_all(std::move(copies))) {
    CO_RETURN_IF_ERROR(compared_bytes);
    byte_count += *compared_bytes;
  }
  co_return byte_count;
}

Task<Result<uint64_t>> PartitionCopier::copy_partition(PullPartitionRequest request,
                                                       NodeId destination) {
  if (destination == context_.cluster.get_metadata()->get_local_node_id()) {
    co_return co_await pull_partition(std::move(request));
  }
  CO_ASSIGN_OR_RETURN(const rpc::Endpoint endpoint,
                      find_owning_core(destination, request.key.token));
  request.pull_id = get_random()();
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> compared_bytes,
                        co_await context_.rpc.call(endpoint, request, context_.get_deadline()));
    if (compared_bytes) co_return *compared_bytes;
  }
}

Task<Result<uint64_t>> PartitionCopier::pull_partition(PullPartitionRequest request) {
  const BacklogReporter backlog_reporter(SchedulingClass::catch_up, request.backlog);
  // Two concurrent copies of one partition would transfer the same rows.
  while (active_keys_.size() == kMaxActivePullCount || active_keys_.contains(request.key)) {
    co_await pull_completion_.wait();
  }
  CO_ASSIGN_OR_RETURN(const rpc::Endpoint endpoint,
                      find_owning_core(request.source, request.key.token));
  if (context_.is_table_dropped(request.key.table_id)) co_return 0;
  // A former or a gaining replica may hold rows whose tombstones have been purged.
  if (context_.get_replica_role(request.key.get_view(), request.source) != ReplicaRole::current) {
    co_return make_error(ErrorCode::not_ready, "node {} is no current replica of token {}",
                         request.source, request.key.token);
  }
  active_keys_.insert(request.key);
  PartitionPull pull(context_, request, {request.source, endpoint});
  Result<uint64_t> compared_bytes = co_await pull.pull_partition();
  active_keys_.erase(request.key);
  pull_completion_.notify_all();
  if (context_.is_table_dropped(request.key.table_id)) co_return 0;
  co_return compared_bytes;
}

Task<Result<std::optional<uint64_t>>> PartitionCopier::serve_pull(PullPartitionRequest request) {
  CO_RETURN_IF_ERROR(validate_key(request.key, context_.store));
  std::shared_ptr<RequestedPull> pull = requested_pulls_.use_session(request.pull_id);
  if (pull == nullptr) {
    if (requested_pulls_.is_full()) {
      co_return make_error(ErrorCode::overloaded, "{} partition copies are in progress",
                           kMaxRequestedPullCount);
    }
    pull = std::make_shared<RequestedPull>();
    requested_pulls_.add_session(request.pull_id, pull);
    spawn(SchedulingClass::catch_up, run_requested_pull(request, pull));
  }
  if (!co_await pull->is_finished.wait_for(context_.options.request_timeout / 2)) {
    co_return std::nullopt;
  }
  requested_pulls_.remove_session(request.pull_id);
  if (!pull->compared_bytes) co_return std::unexpected(pull->compared_bytes.error());
  co_return *pull->compared_bytes;
}

Task<> PartitionCopier::run_requested_pull(PullPartitionRequest request,
                                           std::shared_ptr<RequestedPull> pull) {
  pull->compared_bytes = co_await pull_partition(std::move(request));
  pull->is_finished.set();
}

Task<Result<std::monostate>> PartitionCopier::open_snapshot(Uuid destination_host_id,
                                                            OpenSnapshotRequest request) {
  const OwnedPartitionKey& key = request.key;
  CO_RETURN_IF_ERROR(validate_key(key, context_.store));
  const auto metadata = context_.cluster.get_metadata();
  const cluster::NodeInfo* destination =
      metadata ? metadata->get_topology().find_node_by_host_id(destination_host_id) : nullptr;
  if (destination == nullptr) {
    co_return make_error(ErrorCode::not_ready, "host id {} is not in the local metadata yet",
                         format_uuid(destination_host_id));
  }
  const auto served = std::make_shared<ServedCopy>();
  served->handle =
      co_await context_.coordinator.get_catch_up().begin_partition_copy(destination->id);
  // An import is visible before the log position advances, which is all that witnesses observe.
  std::ignore = co_await context_.installation_mutex.acquire();
  CO_RETURN_IF_ERROR(context_.check_source_state(key.table_id, {key.token, key.token},
                                                 request.accepts_incomplete_data));
  if (context_.served_snapshots.is_full()) {
    co_return make_error(ErrorCode::overloaded, "{} partition snapshots are open for repairs",
                         RepairContext::kMaxServedSnapshotCount);
  }
  CO_ASSIGN_OR_RETURN(served->snapshot, context_.store.open_partition_snapshot(key.get_view()));
  context_.served_snapshots.add_session(request.snapshot_id, {served, served->snapshot.get()});
  co_return std::monostate();
}

Task<Result<std::monostate>> PartitionCopier::close_snapshot(CloseSnapshotRequest request) {
  context_.served_snapshots.remove_session(request.snapshot_id);
  // The session may have expired during a slow installation.
  if (request.has_installed_data) {
    co_await context_.coordinator.get_catch_up().begin_partition_copy(request.destination);
  }
  co_return std::monostate();
}

Result<rpc::Endpoint> PartitionCopier::find_owning_core(NodeId node, Token token) const {
  const auto& metadata = context_.cluster.get_metadata();
  if (metadata == nullptr || node >= metadata->get_nodes().size()) {
    return make_error(ErrorCode::not_ready, "node {} is not in the local metadata yet", node);
  }
  return metadata->get_node(node).get_endpoint(metadata->get_owning_core(node, token));
}

}  // namespace widecore::convergence
