#pragma once

#include <deque>

#include "cluster/cluster_service.h"
#include "rpc/rpc_service.h"
#include "support/coroutine_test.h"

namespace widecore::cluster {

// A simulated machine that runs only the RPC and cluster services.
struct TestNode {
  SimulatedMachine* machine = nullptr;
  ClusterOptions options;
  std::vector<ClusterService*> services;  // Of the current process, by core.
  rpc::RpcService* rpc = nullptr;         // Of core 0 of the current process.
  std::optional<Result<>> start_result;

  SocketAddress get_address() const { return {machine->get_address(), 7000}; }
  bool is_serving() const { return machine->is_running() && start_result && *start_result; }
  const ClusterMetadata& get_metadata(CoreId core = 0) const {
    return *services[core]->get_metadata();
  }
  NodeId get_id() const { return get_metadata().get_local_node_id(); }
};

class MetadataCluster {
 public:
  static constexpr const char* kDirectory = "/data/cluster";

  // The first three nodes are the seeds. No process is started.
  MetadataCluster(uint64_t seed, size_t node_count, uint32_t core_count = 2) : simulation(seed) {
    for (size_t index = 0; index < node_count; ++index) add_node(core_count);
    std::vector<SocketAddress> seeds;
    for (size_t index = 0; index < std::min<size_t>(3, node_count); ++index) {
      seeds.push_back(nodes[index].get_address());
    }
    for (TestNode& node : nodes) node.options.seeds = seeds;
  }

  TestNode& add_node(uint32_t core_count = 2) {
    TestNode& node = nodes.emplace_back();
    node.machine = &simulation.add_machine({.core_count = core_count});
    node.options = {.directory = kDirectory,
                    .cluster_name = "test",
                    .seeds = nodes[0].options.seeds,
                    .client_address = {node.machine->get_address(), 9042}};
    return node;
  }

  static void start_node(TestNode& node) {
    if (node.machine->is_running()) node.machine->cut_power();
    node.start_result.reset();
    node.machine->start_process([&node] { return run_node(node); });
  }

  // Runs until start() has returned on `node`.
  Result<> wait_for_start(TestNode& node) {
    if (simulation.run_until([&] { return node.start_result.has_value(); }, 60s)) {
      return *node.start_result;
    }
    return make_error(ErrorCode::timeout, "{} did not start", node.machine->get_name());
  }

  // Starts the nodes that are not running, and waits until all see each other as serving.
  [[nodiscard]] bool start_all_nodes() {
    for (TestNode& node : nodes) {
      if (!node.machine->is_running()) start_node(node);
    }
    return wait_until([&] { return is_converged(); }, 60s);
  }

  // Polls every 10 ms, which is cheaper than Simulation::run_until() for a large cluster.
  [[nodiscard]] bool wait_until(const std::function<bool()>& condition, Duration timeout) {
    for (Duration elapsed{}; elapsed < timeout && !condition(); elapsed += 10ms) {
      simulation.run_for(10ms);
    }
    return condition();
  }

  // Whether all cores of all nodes have one epoch, and see all nodes serving with one schema.
  bool is_converged() const {
    if (!std::ranges::all_of(nodes, &TestNode::is_serving)) return false;
    const ClusterMetadata& expected = nodes[0].get_metadata();
    for (const TestNode& node : nodes) {
      for (const ClusterService* service : node.services) {
        if (service->get_metadata()->get_epoch() != expected.get_epoch()) return false;
        for (size_t id = 0; id < nodes.size(); ++id) {
          if (service->get_liveness(id) != Liveness::serving ||
              service->get_schema_version(id) != expected.get_schema().version) {
            return false;
          }
        }
      }
    }
    return true;
  }

  // Calls from the last core, so that the request crosses cores.
  Result<> change_schema(TestNode& node, const SchemaChange& change) {
    return simulation.run_task(*node.machine, [&] {
      return run_on_core(get_core_count() - 1,
                         [&] { return node.services.back()->change_schema(change); });
    });
  }

  // Returns whether the node was waiting.
  bool confirm_disk(TestNode& node) {
    return simulation.run_task(*node.machine,
                               [&]() -> Task<bool> { co_return node.services[0]->confirm_disk(); });
  }

  ConsensusStatus get_consensus_status(TestNode& node) {
    return simulation.run_task(*node.machine,
                               [&] { return node.services[0]->get_consensus_status(); });
  }

  TestNode& get_node_by_id(NodeId id) {
    return *std::ranges::find_if(nodes, [&](const TestNode& node) { return node.get_id() == id; });
  }

  Simulation simulation;
  std::deque<TestNode> nodes;

 private:
  // The services are never destroyed, as in the server.
  static Task<> run_node(TestNode& node) {
    const std::vector<rpc::RpcService*> rpc_services = co_await run_on_all_cores([&] {
      return new rpc::RpcService(
          {.cluster_name = node.options.cluster_name, .address = node.get_address()});
    });
    node.rpc = rpc_services[0];
    node.services = co_await run_on_all_cores(
        [&] { return new ClusterService(*rpc_services[get_core_id()], node.options); });
    CO_ASSERT_OK(rpc_services[0]->start_listening(rpc_services));
    Result<> result = co_await node.services[0]->start(node.services);
    if (result) co_await node.services[0]->announce_liveness(Liveness::serving);
    node.start_result = std::move(result);
  }
};

inline CreateKeyspace make_keyspace(std::string name, uint32_t replication_factor = 3) {
  return {std::move(name), {ReplicationStrategy::simple, replication_factor}};
}

inline CreateTable make_table(std::string keyspace, std::string name) {
  return {.target = {std::move(keyspace), std::move(name)},
          .columns = {{"key", CqlType{TypeKind::bigint}}},
          .partition_key = {"key"}};
}

}  // namespace widecore::cluster
