#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

class RegainedRangeTest : public SafetyFixture, public WithPositionFileParameter {};
INSTANTIATE_POSITION_FILE_TESTS(RegainedRangeTest);

TEST_P(RegainedRangeTest, OldDiskAfterTheCopyStageDropsPurgedRows) {
  start_cluster({1, 1, 1});
  write_all_keys(1);
  for (const size_t index : {0, 1, 2}) compact_node(index);
  simulation_.run_for(10s);
  const SimulatedDisk::Snapshot image = machines_[1]->get_disk().take_snapshot();
  const size_t added = add_node();
  wait_for_recovery(added);
  wait_for_transition();
  // This leaves what remains of a deletion of all rows after its tombstones were purged.
  simulation_.run_for(20min);
  for (size_t index = 0; index <= added; ++index) {
    ASSERT_OK(run_on_node(index, 0, [](auto& node) { return node.store->discard_span(); }));
  }
  ASSERT_OK(synchronize_ring(0));

  // Node 1 completes its copy, and node 2 cannot.
  simulation_.partition_machines(*machines_[2], *machines_[added]);
  ASSERT_OK(start_change(0, cluster::DecommissionNode{get_node_id(added)}));
  simulation_.run_for(10s);
  ASSERT_TRUE(has_recovered(1) && get_topology().is_moving_data());
  restore_disk(1, image, GetParam());
  start_node(1);
  wait_for_recovery(1);
  simulation_.run_for(10s);
  simulation_.heal_network();
  wait_for_transition();

  int stored_count = 0;
  for (int key = 0; key < kKeyCount; ++key) {
    stored_count +=
        !parse_partition(read_partition(1, key, ConsistencyLevel::all).value()).is_empty();
  }
  EXPECT_EQ(stored_count, 0);
}

}  // namespace
}  // namespace widecore::replication
