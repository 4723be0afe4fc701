// A copy of node 3 starts at another address while that node and node 4 are cut off together.

#include <gmock/gmock.h>

#include "cluster/membership/start_progress.h"
#include "unit/cluster/metadata_cluster.h"

namespace widecore::cluster {
namespace {

class AddressFenceTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.start_all_nodes());
    cluster.simulation.run_for(5s);
    ASSERT_OK(cluster.change_schema(nodes[0], make_keyspace("features")));
    ASSERT_OK(cluster.change_schema(nodes[0], make_table("features", "users")));
    cluster.add_node();
  }

  const Topology& get_topology(size_t index) { return nodes[index].get_metadata().get_topology(); }
  void change_topology(const TopologyChange& change) {
    ASSERT_OK(cluster.simulation.run_task(
        *nodes[0].machine, [&] { return nodes[0].services[0]->change_topology(change); }));
    cluster.simulation.run_for(1s);
  }
  void suspend_neighbor() {
    change_topology(SuspendNodes{{nodes[4].get_id()}, get_topology(0).epoch});
  }
  void resume_neighbor() {
    change_topology(ResumeNode{nodes[4].get_id(), get_topology(0).placement_epoch});
  }
  void copy_disk() {
    nodes[5].machine->get_disk().restore_snapshot(nodes[3].machine->get_disk().take_snapshot());
  }
  Result<> start_copy() {
    for (const size_t index : {3, 4}) {
      for (const size_t other : {0, 1, 2, 5}) {
        cluster.simulation.partition_machines(*nodes[index].machine, *nodes[other].machine);
      }
    }
    MetadataCluster::start_node(nodes[5]);
    return cluster.wait_for_start(nodes[5]);
  }
  void expect_copy_to_wait() {
    ASSERT_EQ(get_error_code(start_copy()), ErrorCode::timeout);
    EXPECT_THAT(nodes[5].services[0]->get_start_progress().get_wait_reason(),
                testing::HasSubstr("waiting for 10.0.0.5:7000"));
  }

  MetadataCluster cluster{1, 5};
  std::deque<TestNode>& nodes = cluster.nodes;
};

TEST_F(AddressFenceTest, SuspensionThatTheOriginalHadSavedNeedsNoWait) {
  suspend_neighbor();
  copy_disk();
  const MetadataEpoch epoch = get_topology(0).epoch;
  ASSERT_OK(start_copy());
  EXPECT_GT(get_topology(5).epoch, epoch) << "the claim is not in the log";
}

// The first start of the copy saves the suspension, which the original may still lack.
TEST_F(AddressFenceTest, LaterSuspensionEndsNoWait) {
  copy_disk();
  suspend_neighbor();
  for (int start = 0; start < 2; ++start) expect_copy_to_wait();
}

TEST_F(AddressFenceTest, RepeatedSuspensionEndsNoWait) {
  suspend_neighbor();
  copy_disk();
  resume_neighbor();
  suspend_neighbor();
  expect_copy_to_wait();
}

TEST_F(AddressFenceTest, OnlyAConfirmationEndsTheWait) {
  copy_disk();
  nodes[5].options.assume_no_disk_rollback = true;
  expect_copy_to_wait();
  EXPECT_TRUE(cluster.simulation.run_task(
      *nodes[5].machine, [&]() -> Task<bool> { co_return nodes[5].services[0]->confirm_disk(); }));
  EXPECT_OK(cluster.wait_for_start(nodes[5]));
}

}  // namespace
}  // namespace widecore::cluster
