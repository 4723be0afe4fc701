#include "replication/coordinator.h"

#include "base/logging.h"
#include "replication/catch_up/catch_up_service.h"
#include "replication/forwarding.h"
#include "replication/read/partition_reads.h"
#include "replication/read/range_scan.h"
#include "replication/write/partition_writes.h"

namespace widecore::replication {
namespace {

// Each read of a replica that is behind would wait for a read repair.
Task<Result<ReadResult>> read_from_other_replicas(CoordinatorContext& context,
                                                  const ReplicaMap& replica_map,
                                                  const ReadCommand& command,
                                                  RequestOptions options) {
  Result<ReadResult> result = co_await forward_read(context, replica_map, command, options);
  if (result || result.error().code == ErrorCode::rate_limited ||
      result.error().code == ErrorCode::overloaded) {
    co_return result;
  }
  co_return co_await coordinate_read(context, replica_map, command, options);
}

// Passes a read to the core that owns its token, and from there to another node if necessary.
Task<Result<ReadResult>> relay_read(CoordinatorContext& context, const ReplicaMap& replica_map,
                                    const ReadCommand& command, RequestOptions options) {
  const Token token = command.key.token;
  const CoreId core = context.directory.get_local_owning_core(token);
  const bool is_replica = context.directory.is_local_node_replica(replica_map, token);
  return run_on_core(core, [=, &owner = *context.contexts_by_core[core], &replica_map, &command] {
    if (!is_replica) return forward_read(owner, replica_map, command, options);
    return owner.may_be_stale() &&
                   should_forward_read(owner, replica_map, command.key, options.consistency)
               ? read_from_other_replicas(owner, replica_map, command, options)
               : coordinate_read(owner, replica_map, command, options);
  });
}

}  // namespace

struct Coordinator::Components {
  // Returns the task of `coordinate(context)` on the core that owns `token`.
  template <typename Function>
  auto run_on_owning_core(Token token, Function coordinate) {
    const CoreId core = context.directory.get_local_owning_core(token);
    if (core == core_id) [[likely]]
      return coordinate(context);
    return run_on_core(core, [target = context.contexts_by_core[core], coordinate] {
      return coordinate(*target);
    });
  }

  // Returns whether this node is a replica.
  bool count_route(const ReplicaMap& replica_map, Token token) {
    if (!context.directory.is_local_node_replica(replica_map, token)) {
      context.metrics.non_replica_requests.increment();
      return false;
    }
    const bool is_owner = context.directory.get_local_owning_core(token) == core_id;
    (is_owner ? context.metrics.owning_core_requests : context.metrics.other_core_requests)
        .increment();
    return true;
  }

  CoordinatorContext context;
  CatchUpService catch_up{context};
  const CoreId core_id = get_core_id();
};

Coordinator::Coordinator(rpc::RpcService& rpc, cluster::ClusterService& cluster,
                         storage::Store& store, ReplicationOptions options)
    : components_(new Components{.context = {rpc, cluster, store, options}}) {
  register_forwarding_handler(components_->context);
}

Coordinator::~Coordinator() = default;

void Coordinator::connect_cores(std::vector<Coordinator*> coordinators_by_core) {
  std::vector<LocalReplica*> replicas_by_core;
  for (Coordinator* coordinator : coordinators_by_core) {
    components_->context.contexts_by_core.push_back(&coordinator->components_->context);
    replicas_by_core.push_back(&coordinator->components_->context.local_replica);
  }
  components_->context.local_replica.connect_cores(std::move(replicas_by_core));
}

Result<> Coordinator::validate_write(const Mutation& mutation) const {
  return replication::validate_write(components_->context, mutation);
}

Task<Result<>> Coordinator::write(const ReplicaMap& replica_map, Mutation mutation,
                                  RequestOptions options) {
  const bool is_replica = components_->count_route(replica_map, mutation.key.token);
  // Admission on this core needs to know its heavy keys, also if another one coordinates them.
  if (CoordinatorContext& context = components_->context;
      !is_replica ||
      context.directory.get_local_owning_core(mutation.key.token) != components_->core_id) {
    context.hot_keys.classify_request(mutation.key, /*is_write=*/true);
  }
  return components_->run_on_owning_core(
      mutation.key.token, [=, &replica_map](CoordinatorContext& owner) {
        return is_replica ? coordinate_write(owner, replica_map, mutation, options)
                          : forward_write(owner, replica_map, mutation, options);
      });
}

Task<Result<ReadResult>> Coordinator::read(const ReplicaMap& replica_map,
                                           const ReadCommand& command, RequestOptions options) {
  const bool is_replica = components_->count_route(replica_map, command.key.token);
  CoordinatorContext& context = components_->context;
  if (is_replica && !context.may_be_stale() &&
      context.directory.get_local_owning_core(command.key.token) == components_->core_id)
      [[likely]] {
    return coordinate_read(context, replica_map, command, options);
  }
  // The readers of a hot key on this core share one message to its owner.
  return admit_read(relay_read, context, replica_map, command, options);
}

Task<Result<ScanResult>> Coordinator::scan(const ReplicaMap& replica_map,
                                           const ScanCommand& command, RequestOptions options) {
  const auto read_partition = [&](const ReadCommand& read_command) {
    return relay_read(components_->context, replica_map, read_command, options);
  };
  co_return co_await coordinate_scan(components_->context, replica_map, command, options,
                                     read_partition);
}

std::vector<PartitionRate> Coordinator::list_top_partitions() const {
  return components_->context.hot_keys.list_top_partitions();
}

bool Coordinator::is_hot_key(const PartitionKey& key) const {
  return components_->context.hot_keys.is_hot(key);
}

bool Coordinator::is_behind() const { return components_->context.is_behind(); }

HotKeyMonitor& Coordinator::get_hot_key_monitor() { return components_->context.hot_keys; }

void Coordinator::set_recovery_hooks(const RecoveryHooks& hooks) {
  components_->context.local_replica.set_recovery_hooks(hooks);
}

const RecoveryHooks& Coordinator::get_recovery_hooks() const {
  return components_->context.local_replica.get_recovery_hooks();
}

const PurgeHooks& Coordinator::get_purge_hooks() const {
  return components_->context.local_replica.get_purge_hooks();
}

void Coordinator::set_purge_hooks(const PurgeHooks& hooks) {
  components_->context.local_replica.set_purge_hooks(hooks);
}

Task<Result<>> Coordinator::store_repaired_mutation(Mutation mutation, MutationStamp stamp) {
  return coordinate_repaired_mutation(components_->context, mutation, stamp);
}

Task<> Coordinator::wait_for_accepted_writes() {
  return components_->context.local_replica.wait_until_synced();
}

Task<> Coordinator::fence_replica(NodeId node) {
  log_debug("fencing the acknowledgements of node {}", node);
  CoordinatorContext& context = components_->context;
  ++context.fence_count;
  // A delayed watermark of the node's previous process would claim writes that it has lost.
  if (const auto& metadata = context.cluster.get_metadata();
      metadata != nullptr && node < metadata->get_nodes().size()) {
    context.rpc.close_connections(metadata->get_node(node).address, rpc::Lane::foreground);
  }
  co_await wait_for_accepted_writes();
}

CatchUpService& Coordinator::get_catch_up() { return components_->catch_up; }

void Coordinator::request_repair(NodeId peer) {
  components_->context.deliveries.mark_for_repair(peer, RepairCause::copied_range);
}

void Coordinator::set_repair_function(RepairFunction repair_with_peer) {
  components_->catch_up.set_repair_function(std::move(repair_with_peer));
}

}  // namespace widecore::replication
