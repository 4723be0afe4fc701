#pragma once

#include <gmock/gmock.h>

#include "convergence/purge/purge_service.h"
#include "simulation/framework/test_cluster.h"
#include "support/coroutine_test.h"

namespace widecore::replication {

// Three simulated nodes, and the table t (k text, c int, v text, PRIMARY KEY (k, c)) on all of
// them. Each function runs the simulation until it ends. Nodes are named by their index.
class PurgeFixture : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 3;
  static constexpr Duration kMargin = 5min;

  void SetUp() override;

  // Returns the first column of each row.
  Result<std::vector<std::string>> execute_query(
      size_t node, std::string_view text, ConsistencyLevel consistency = ConsistencyLevel::quorum);
  void write_to_all(std::string_view text) {
    ASSERT_OK(execute_query(0, text, ConsistencyLevel::all)) << text;
  }
  std::vector<std::string> select_values(std::string_view key, size_t node = 0,
                                         ConsistencyLevel consistency = ConsistencyLevel::all);

  // Steps the wall clock of every node, and makes the nodes trust that this time has passed.
  void advance_clocks(Duration step);
  void set_clock_error(size_t node, Duration error);
  void trust_clock(size_t node);
  // Starts the nodes that are not running, and waits until they are recovered and known to be up.
  void start_nodes();
  // Repairs the token of `key` as the automatic repair does, with `node` as the leader.
  Task<Result<>> lead_round(size_t node, Bytes key);
  Result<> run_round(Bytes key, size_t node = 0);
  // Advances the clocks, and makes everything purgeable that was deleted or expired before.
  void advance_horizon(Bytes key);
  // Flushes all nodes, raises the floors to the purgeable tombstones, and returns whether any
  // exists.
  bool raise_floors();
  // Advances the clocks until a round confirms the present floors.
  void skip_floor_delay();
  void flush_node(size_t node);
  void compact_node(size_t node);
  void compact_all_nodes();

  // These bypass replication. A stored partition includes its tombstones.
  PartitionKey make_key(Bytes key);
  std::string read_stored_partition(size_t node, Bytes key);
  void store_partition(size_t node, Bytes key, Bytes partition);
  bool is_purged(size_t node, Bytes key);
  convergence::RangePurgeState get_range_state(size_t node, Bytes key);

  // Calls `function(services)` on the core of `node` that owns `key`.
  template <typename Function>
  auto run_on_owner(size_t node, Bytes key, Function function) {
    return run_on_node(node, [&](server::CoreServices& services) {
      const cluster::ClusterMetadata& metadata = *services.cluster->get_metadata();
      return run_on_core(metadata.get_owning_core(metadata.get_local_node_id(), compute_token(key)),
                         [&] { return function(cluster.get_node(node).get_services()); });
    });
  }
  // Calls `function(services)` on core 0 of `node`.
  template <typename Function>
  auto run_on_node(size_t node, Function function) {
    return simulation.run_task(cluster.get_machine(node),
                               [&] { return function(cluster.get_node(node).get_services()); });
  }

  Simulation simulation{1};
  simulation::Settings settings{.core_counts = {2, 1, 3},
                                .storage_memory_percent = 10,
                                .max_disk_latency = 400us,
                                .request_timeout = 1s};
  simulation::TestCluster cluster{simulation, settings};
  Duration clock_offset{};
};

}  // namespace widecore::replication
