// A write to a moving range needs a quorum of each placement, and nothing more.

#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

// Nodes 0 to 2 are members, and nodes 3 to 5 are joining. Node N is in the rack N % 3.
class JointQuorumTest : public SafetyFixture {
 protected:
  static constexpr size_t kRackCount = 3;
  static constexpr size_t kNodeCount = 6;

  void SetUp() override {
    for (const char* rack : {"a", "b", "c", "a", "b", "c"}) locations_.push_back({"dc", rack});
    replication_ = {ReplicationStrategy::network_topology, 0, {{"dc", 3}}};
    start_cluster(std::vector<uint32_t>(kRackCount, 1));
    write_all_keys(1);
    for (size_t count = 0; count < kRackCount; ++count) add_node();
    // The broken link stalls the copy.
    simulation_.partition_machines(*machines_[1], *machines_[3]);
    simulation_.run_for(30s);
    ASSERT_TRUE(get_topology().is_moving_data());
    ASSERT_EQ(get_topology().nodes.size(), kNodeCount);
  }
  void partition_from_first_node(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) {
      simulation_.partition_machines(*machines_[0], *machines_[index]);
    }
  }
  size_t count_next_joining_replicas(int key) {
    const auto placement = get_metadata()->find_replica_map("ks");
    return std::ranges::count_if(
        placement->get_next_placement()->get_replicas(compute_token(std::to_string(key))),
        [](NodeId id) { return id >= kRackCount; });
  }
};

TEST_F(JointQuorumTest, WritesSucceedRightAfterTheLinkToARackFails) {
  partition_from_first_node({1, 4});
  size_t max_moving_count = 0;
  for (int key = 0; key < kKeyCount; ++key) {
    max_moving_count = std::max(max_moving_count, count_next_joining_replicas(key));
    ASSERT_OK(write_partition(0, key, make_partition(key, 2))) << "key " << key;
  }
  EXPECT_GE(max_moving_count, 2);
}

TEST_F(JointQuorumTest, WritesFailWithOneCurrentReplica) {
  partition_from_first_node({1, 2});
  for (int key = 0; key < 30; ++key) {
    EXPECT_FALSE(write_partition(0, key, make_partition(key, 2))) << "key " << key;
  }
}

TEST_F(JointQuorumTest, WritesFailWithOneNextReplica) {
  partition_from_first_node({3, 4, 5});
  for (int key = 0; key < 30; ++key) {
    EXPECT_EQ(write_partition(0, key, make_partition(key, 2)).has_value(),
              count_next_joining_replicas(key) < 2)
        << "key " << key;
  }
}

}  // namespace
}  // namespace widecore::replication
