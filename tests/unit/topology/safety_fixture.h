#pragma once

#include <gmock/gmock.h>

#include "convergence/recovery/recovery_service.h"
#include "unit/topology/topology_fixture.h"

namespace widecore::replication {

// The parameter tells whether the position file survives the rollback of a disk.
using WithPositionFileParameter = testing::WithParamInterface<bool>;
#define INSTANTIATE_POSITION_FILE_TESTS(suite)                                      \
  INSTANTIATE_TEST_SUITE_P(Rollback, suite, testing::Bool(), [](const auto& test) { \
    return test.param ? "WithPositionFile" : "AfterReboot";                         \
  })

// Adds faults to topology changes. All nodes have one core, and node 0 stays up.
class SafetyFixture : public TopologyFixture {
 protected:
  static ReplicationSettings make_settings(uint32_t east_factor, uint32_t west_factor) {
    return {
        ReplicationStrategy::network_topology, 0, {{"east", east_factor}, {"west", west_factor}}};
  }

  // The first `east_count` nodes are in the datacenter "east", and the others in "west".
  void start_datacenters(size_t east_count, size_t west_count, ReplicationSettings replication) {
    locations_.resize(east_count, {"east", "rack1"});
    locations_.resize(east_count + west_count, {"west", "rack1"});
    replication_ = std::move(replication);
    start_cluster(std::vector<uint32_t>(locations_.size(), 1));
  }
  size_t start_replacement(size_t index) {
    locations_.push_back(locations_[index]);
    return add_node(1, index);
  }
  void create_table(const std::string& keyspace = "ks") {
    ASSERT_OK(change_schema(
        CreateTable{{keyspace, "rows"}, {{"key", CqlType(TypeKind::blob)}}, {"key"}}));
    table_id_ = get_metadata()->get_schema().find_table("ks", "rows")->table_id;
  }

  // Stops the node if it runs.
  void restore_disk(size_t index, const SimulatedDisk::Snapshot& snapshot,
                    bool keeps_position_file) {
    keeps_position_file ? machines_[index]->kill_process() : machines_[index]->cut_power();
    machines_[index]->get_disk().restore_snapshot(snapshot);
  }
  void corrupt_first_blocks(size_t index) {
    SimulatedDisk& disk = machines_[index]->get_disk();
    for (const std::string& path : disk.list_files()) {
      if (path.ends_with(".sst")) disk.corrupt_byte(path, 10);
    }
  }
  void scrub_node(size_t index) {
    ASSERT_OK(run_on_node(index, 0, [](auto& node) { return node.store->scrub_sstables(); }));
  }
  // The node's repair marks then last, as they do with much data.
  void disable_mark_repair(size_t index) {
    run_on_node(index, 0, [](auto& node) { node.coordinator->set_repair_function({}); });
  }
  // Has the effect of the admin command confirm-disks on one node.
  void confirm_disk(size_t index) {
    run_on_node(index, 0, [](auto& node) {
      node.cluster->confirm_disk();
      node.recovery->trust_disk();
    });
  }
  void accept_data_loss(size_t index) {
    ASSERT_OK(run_on_node(index, 0, [](auto& node) { return node.recovery->accept_data_loss(); }));
  }

  void wait_for_transition() {
    ASSERT_TRUE(simulation_.run_until([this] { return !get_topology().transition; }, 2min))
        << describe_transition();
  }
  void wait_for_recovery(size_t index) {
    ASSERT_TRUE(simulation_.run_until([&] { return has_recovered(index); }, 2min))
        << "node " << index << ": " << describe_transition();
  }
  // Reads all keys, and expects `version` from each read that succeeds.
  int count_failed_reads(size_t index, ConsistencyLevel consistency, int version) {
    int failure_count = 0;
    int wrong_count = 0;
    for (int key = 0; key < kKeyCount; ++key) {
      const Result<std::string> partition = read_partition(index, key, consistency);
      failure_count += !partition;
      wrong_count += partition && *partition != make_partition(key, version);
    }
    EXPECT_EQ(wrong_count, 0);
    return failure_count;
  }
};

}  // namespace widecore::replication
