#pragma once

#include "cluster/cluster_service.h"
#include "convergence/repair/repair_scheduler.h"
#include "server/node.h"
#include "storage/store.h"
#include "support/coroutine_test.h"
#include "support/reference_partition.h"

namespace widecore::replication {

// Whole nodes in a simulation, with one table of replication factor 3. Data is written to the
// stores directly, so that only repair can spread it.
class RepairFixture : public testing::Test {
 protected:
  explicit RepairFixture(uint64_t seed = 1) : simulation_(seed) {}

  void start_cluster(std::vector<uint32_t> core_counts = {2, 3, 1});
  void start_node(size_t index);
  // Cuts the power if the node is running, and waits until all nodes see each other.
  void restart_node(size_t index);
  // Like restart_node(), without a reboot, so that the position file remains.
  void restart_process(size_t index);
  // Like restart_node(), for an empty node whose start waits for the operator.
  void restart_with_forced_takeover(size_t index);

  // Runs `function(CoreServices&)` on one core of a node.
  template <typename Function>
  auto run_on_node(size_t index, CoreId core, Function function) {
    return simulation_.run_task(*machines_[index], [&] {
      return run_on_core(core, [&] { return function(nodes_[index]->get_services()); });
    });
  }
  std::shared_ptr<const cluster::ClusterMetadata> get_metadata(size_t index = 0);
  NodeId get_node_id(size_t index) { return get_metadata(index)->get_local_node_id(); }
  bool is_replica(size_t index, Bytes key);

  void write_to_store(size_t index, Bytes key, Bytes partition);
  // Returns the whole encoded partition.
  std::string read_from_store(size_t index, Bytes key);
  Result<convergence::RepairSummary> synchronize_ring(
      size_t index, convergence::RepairMode mode = convergence::RepairMode::repair);
  // The sum over the cores of a node, or of all nodes.
  double read_metric(std::optional<size_t> index, std::string_view name,
                     const MetricLabels& labels = {});

  Simulation simulation_;
  server::Configuration configuration_{.data_directory = "/data", .repair_interval_s = 0s};
  size_t core_memory_bytes_ = 16_MiB;  // It gives chunks of 16 KiB.
  ReplicationSettings replication_{.replication_factor = 3};
  // The table option. The tests repeat one byte in their values, and depend on the stored sizes.
  NameMap<std::string> compression_ = {{"enabled", "false"}};
  // The datacenter and the rack, by node index. Further nodes have those of `configuration_`.
  std::vector<std::pair<std::string, std::string>> locations_;
  std::vector<SimulatedMachine*> machines_;
  std::vector<server::Node*> nodes_;
  std::map<size_t, const server::CoreServices*> first_cores_;  // By index of `nodes_`.
  TableId table_id_ = 0;

 private:
  void wait_until_serving();
  PartitionKey make_key(Bytes key) const { return {table_id_, compute_token(key), key}; }
  CoreId get_owning_core(size_t index, Bytes key);
};

}  // namespace widecore::replication
