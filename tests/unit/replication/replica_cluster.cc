#include "unit/replication/replica_cluster.h"

#include <numeric>

#include "convergence/repair/repair_service.h"
#include "replication/preferred_spans.h"

namespace widecore::replication {
namespace {

constexpr uint16_t kInternodePort = 7000;
constexpr uint16_t kClientPort = 9042;

template <typename T>
T get_value_or_abort(Result<T> result) {
  WIDECORE_ASSERT(result.has_value(), "{}", result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace

ReplicaCluster::ReplicaCluster(std::vector<NodeLayout> layout, ReplicationSettings settings,
                               uint64_t seed, ReplicationOptions options)
    : simulation(seed), options_(options) {
  simulation.set_network_options({.min_latency = 20us, .max_latency = 60us});
  for (const NodeLayout& node : layout) create_node(node);
  for (size_t index = 0; index < nodes_.size(); ++index) start_node(index);
  wait_until_ready();
  simulation.run_task(get_machine(0), [&]() -> Task<> {
    cluster::ClusterService& service = *nodes_[0].cluster_services[0];
    const CreateTable table{.target = {"test", "rows"},
                            .columns = {{"key", CqlType{TypeKind::blob}}},
                            .partition_key = {"key"}};
    get_value_or_abort(co_await service.change_schema(CreateKeyspace{"test", settings}));
    get_value_or_abort(co_await service.change_schema(table));
    replica_map_ = service.get_metadata()->find_replica_map("test");
  });
}

void ReplicaCluster::add_node(const NodeLayout& layout) {
  create_node(layout);
  start_node(nodes_.size() - 1);
}

void ReplicaCluster::create_node(const NodeLayout& layout) {
  nodes_.push_back({simulation.add_machine({.core_count = layout.core_count,
                                            .memory_bytes_per_core = layout.memory_bytes_per_core,
                                            .disk = {.sector_bytes = 512}}),
                    layout.datacenter});
}

void ReplicaCluster::start_node(size_t index) {
  Node& node = nodes_[index];
  node.is_ready = false;
  node.machine.start_process([this, &node] { return run_node(node); });
}

// Services are never destroyed.
Task<> ReplicaCluster::run_node(Node& node) {
  const IpAddress ip = node.machine.get_address();
  const cluster::ClusterOptions cluster_options{
      .directory = "/cluster",
      .cluster_name = "test",
      .seeds = {{nodes_[0].machine.get_address(), kInternodePort}},
      .client_address = {ip, kClientPort},
      .datacenter = node.datacenter};
  node.rpc_services = co_await run_on_all_cores(
      [&] { return new rpc::RpcService({"test", {ip, kInternodePort}}); });
  node.cluster_services = co_await run_on_all_cores([&] {
    return new cluster::ClusterService(*node.rpc_services[get_core_id()], cluster_options);
  });
  get_value_or_abort(node.rpc_services[0]->start_listening(node.rpc_services));
  get_value_or_abort(co_await node.cluster_services[0]->start(node.cluster_services));
  node.stores = co_await run_on_all_cores([]() -> Task<storage::Store*> {
    const storage::StoreOptions options{.directory = fmt::format("/core{}", get_core_id()),
                                        .memory_bytes = 16_MiB,
                                        .log_alignment = 512,
                                        .retains_log_at_open = true};
    co_return get_value_or_abort(co_await storage::Store::open(options)).release();
  });
  node.coordinators = co_await run_on_all_cores([&] {
    const CoreId core = get_core_id();
    publish_preferred_spans(*node.cluster_services[core], *node.stores[core]);
    auto* coordinator = new Coordinator(*node.rpc_services[core], *node.cluster_services[core],
                                        *node.stores[core], options_);
    // It copies large partitions for read repair.
    new convergence::RepairService(*node.rpc_services[core], *node.cluster_services[core],
                                   *node.stores[core], *coordinator);
    return coordinator;
  });
  co_await run_on_all_cores(
      [&] { node.coordinators[get_core_id()]->connect_cores(node.coordinators); });
  node.is_ready = true;
}

void ReplicaCluster::wait_until_ready() {
  const auto sees_all_nodes = [&](const cluster::ClusterService* service) {
    return service->get_metadata()->get_nodes().size() == nodes_.size() &&
           std::ranges::all_of(service->get_metadata()->get_nodes(),
                               [&](const auto& node) { return service->is_node_up(node.id); });
  };
  const bool is_ready = simulation.run_until(
      [&] {
        return std::ranges::all_of(nodes_, [&](const Node& node) {
          return node.is_ready && std::ranges::all_of(node.cluster_services, sees_all_nodes);
        });
      },
      1min);
  WIDECORE_ASSERT(is_ready);
  simulation.run_for(rpc::RpcOptions().max_reconnect_delay);
}

bool ReplicaCluster::is_replica(size_t node_index, Bytes key) {
  return std::ranges::count(replica_map_->get_replicas(compute_token(key)),
                            get_node_id(node_index)) != 0;
}

CoreId ReplicaCluster::get_owning_core(size_t node_index, Bytes key) {
  const auto& metadata = *nodes_[node_index].cluster_services[0]->get_metadata();
  return metadata.get_owning_core(metadata.get_local_node_id(), compute_token(key));
}

Result<> ReplicaCluster::write_partition(size_t node_index, Bytes key, Bytes partition,
                                         ConsistencyLevel consistency) {
  return simulation.run_task(get_machine(node_index), [&] {
    return nodes_[node_index].coordinators[0]->write(
        *replica_map_, {make_partition_key(key), partition}, make_options(consistency));
  });
}

Result<ReadResult> ReplicaCluster::read_page(size_t node_index, const ReadCommand& command,
                                             ConsistencyLevel consistency,
                                             bool has_blocking_read_repair) {
  return simulation.run_task(get_machine(node_index), [&] {
    RequestOptions options = make_options(consistency);
    options.has_blocking_read_repair = has_blocking_read_repair;
    return nodes_[node_index].coordinators[0]->read(*replica_map_, command, options);
  });
}

Result<RowValues> ReplicaCluster::read_rows(size_t node_index, Bytes key,
                                            ConsistencyLevel consistency, Slice slice,
                                            uint32_t byte_limit) {
  const ReadCommand command{make_partition_key(key), slice, byte_limit, kNow};
  ASSIGN_OR_RETURN(ReadResult first_page, read_page(node_index, command, consistency));
  return read_remaining_pages(command, std::move(first_page), [&](const ReadCommand& next) {
    return get_value_or_abort(read_page(node_index, next, consistency));
  });
}

Result<ScanResult> ReplicaCluster::scan_page(size_t node_index, const ScanCommand& command,
                                             ConsistencyLevel consistency) {
  return simulation.run_task(get_machine(node_index), [&] {
    return nodes_[node_index].coordinators[0]->scan(*replica_map_, command,
                                                    make_options(consistency));
  });
}

void ReplicaCluster::write_to_store(size_t node_index, Bytes key, Bytes partition) {
  const CoreId core = get_owning_core(node_index, key);
  get_value_or_abort(simulation.run_task(get_machine(node_index), [&] {
    return run_on_core(core, [&] {
      return nodes_[node_index].stores[core]->apply_mutation({make_partition_key(key), partition});
    });
  }));
}

RowValues ReplicaCluster::read_from_store(size_t node_index, Bytes key) {
  const CoreId core = get_owning_core(node_index, key);
  const ReadCommand command{.key = make_partition_key(key), .byte_limit = UINT32_MAX, .now = kNow};
  ReadResult result;
  get_value_or_abort(simulation.run_task(get_machine(node_index), [&] {
    return run_on_core(
        core, [&] { return nodes_[node_index].stores[core]->read_partition(command, result); });
  }));
  return list_row_values({}, result);
}

double ReplicaCluster::read_metric(size_t node_index, std::string_view name,
                                   const MetricLabels& labels) {
  const std::vector<double> values = simulation.run_task(get_machine(node_index), [&] {
    return run_on_all_cores([&] { return get_metric_value(name, labels); });
  });
  return std::reduce(values.begin(), values.end());
}

}  // namespace widecore::replication
