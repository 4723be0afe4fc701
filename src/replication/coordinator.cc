#include "replication/coordinator.h"

#include "replication/partition_requests.h"
#include "replication/range_scan.h"

namespace widecore::replication {

struct Coordinator::Components {
  // Returns the task of `coordinate(context)` on the core that owns `token`.
  template <typename Function>
  auto run_on_owning_core(Token token, Function coordinate) {
    const CoreId core = context.directory.get_local_owning_core(token);
    if (core == core_id) [[likely]]
      return coordinate(context);
    return run_on_core(
        core, [target = contexts_by_core[core], coordinate] { return coordinate(*target); });
  }

  Task<Result<ReadResult>> read_partition(const ReplicaMap& replica_map, const ReadCommand& command,
                                          RequestOptions options) {
    return run_on_owning_core(command.key.token,
                              [&replica_map, &command, options](CoordinatorContext& owner) {
                                return coordinate_read(owner, replica_map, command, options);
                              });
  }

  void count_route(const ReplicaMap& replica_map, Token token) {
    if (!context.directory.is_local_node_replica(replica_map, token)) {
      context.metrics.non_replica_requests.increment();
    } else if (context.directory.get_local_owning_core(token) != core_id) {
      context.metrics.other_core_requests.increment();
    } else {
      context.metrics.owning_core_requests.increment();
    }
  }

  CoordinatorContext context;
  const CoreId core_id = get_core_id();
  std::vector<CoordinatorContext*> contexts_by_core;
};

Coordinator::Coordinator(rpc::RpcService& rpc, cluster::ClusterService& cluster,
                         storage::Store& store, ReplicationOptions options)
    : components_(new Components{.context = {rpc, cluster, store, options}}) {}

Coordinator::~Coordinator() = default;

void Coordinator::connect_cores(std::vector<Coordinator*> coordinators_by_core) {
  std::vector<LocalReplica*> replicas_by_core;
  for (Coordinator* coordinator : coordinators_by_core) {
    components_->contexts_by_core.push_back(&coordinator->components_->context);
    replicas_by_core.push_back(&coordinator->components_->context.local_replica);
  }
  components_->context.local_replica.connect_cores(std::move(replicas_by_core));
}

Task<Result<>> Coordinator::write(const ReplicaMap& replica_map, Mutation mutation,
                                  RequestOptions options) {
  components_->count_route(replica_map, mutation.key.token);
  return components_->run_on_owning_core(
      mutation.key.token, [&replica_map, mutation, options](CoordinatorContext& owner) {
        return coordinate_write(owner, replica_map, mutation, options);
      });
}

Task<Result<ReadResult>> Coordinator::read(const ReplicaMap& replica_map,
                                           const ReadCommand& command, RequestOptions options) {
  components_->count_route(replica_map, command.key.token);
  return components_->read_partition(replica_map, command, options);
}

Task<Result<ScanResult>> Coordinator::scan(const ReplicaMap& replica_map,
                                           const ScanCommand& command, RequestOptions options) {
  const auto read_partition = [&](const ReadCommand& read_command) {
    return components_->read_partition(replica_map, read_command, options);
  };
  co_return co_await coordinate_scan(components_->context, replica_map, command, options,
                                     read_partition);
}

}  // namespace widecore::replication
