// Copies of a disk that were taken before the node had recorded a later event of its own history.

#include "runtime/process.h"
#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

class BootHistoryTest : public SafetyFixture, public WithPositionFileParameter {
 protected:
  static constexpr size_t kHolder = 0;
  static constexpr size_t kRestored = 1;
  static constexpr size_t kLagging = 2;

  void SetUp() override {
    start_cluster({1, 1, 1});
    write_all_keys(1);
    simulation_.run_for(5s);
  }
  SimulatedDisk::Snapshot copy_disk() { return machines_[kRestored]->get_disk().take_snapshot(); }
  void partition_nodes(size_t first, size_t second) {
    simulation_.partition_machines(*machines_[first], *machines_[second]);
    simulation_.reset_connections(*machines_[first], *machines_[second]);
  }
  double count_disk_losses() {
    return read_metric(kRestored, "widecore_recovery_disk_losses_total");
  }
};

// The second copy has the boot and the log position that the holder has observed last.
TEST_P(BootHistoryTest, CopyFromBeforeTheDetectionOfARollbackIsARollback) {
  const auto first_copy = copy_disk();
  partition_nodes(kLagging, kHolder);
  partition_nodes(kLagging, kRestored);
  ASSERT_OK(write_partition(kHolder, 0, make_partition(0, 2)));
  simulation_.run_for(5s);

  restore_disk(kRestored, first_copy, /*keeps_position_file=*/false);
  simulation_.heal_network();
  partition_nodes(kHolder, kLagging);
  partition_nodes(kHolder, kRestored);
  start_node(kRestored);
  simulation_.run_for(5s);
  ASSERT_EQ(count_disk_losses(), 0);
  const auto second_copy = copy_disk();

  // The rebuild needs the lagging node, so it writes nothing.
  simulation_.heal_network();
  partition_nodes(kLagging, kHolder);
  partition_nodes(kLagging, kRestored);
  simulation_.run_for(5s);
  ASSERT_EQ(count_disk_losses(), 1);

  restore_disk(kRestored, second_copy, GetParam());
  simulation_.heal_network();
  partition_nodes(kHolder, kLagging);
  start_node(kRestored);
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kRestored));
  EXPECT_EQ(count_disk_losses(), 1);
  simulation_.run_for(5s);
  partition_nodes(kHolder, kRestored);
  const Result<std::string> partition = read_partition(kLagging, 0, ConsistencyLevel::quorum);
  ASSERT_OK(partition);
  EXPECT_TRUE(*partition == make_partition(0, 2));
}

// The same input could come from a successor that is still running, so the process must stop.
TEST_P(BootHistoryTest, CopyFromBeforeAnEmptyDiskRestartsOnceIfItStartsAlone) {
  const auto copy = copy_disk();
  SimulatedMachine& machine = *machines_[kRestored];
  machine.cut_power();
  machine.get_disk().wipe_contents();
  start_node(kRestored);
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kRestored));
  write_all_keys(2);

  restore_disk(kRestored, copy, GetParam());
  simulation_.isolate_machine(machine);
  start_node(kRestored);
  simulation_.run_for(20s);
  ASSERT_TRUE(is_serving(kRestored));
  EXPECT_FALSE(read_partition(kRestored, 0, ConsistencyLevel::one));
  simulation_.heal_network();
  ASSERT_TRUE(simulation_.run_until([&] { return !machine.is_running(); }, 1min));
  EXPECT_EQ(machine.get_exit_status(), kReexecutionExitStatus);

  start_node(kRestored);
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kRestored));
  simulation_.run_for(20s);
  expect_stored_keys(kRestored, 2);
}

INSTANTIATE_POSITION_FILE_TESTS(BootHistoryTest);

}  // namespace
}  // namespace widecore::replication
