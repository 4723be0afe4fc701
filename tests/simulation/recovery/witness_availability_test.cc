#include <gtest/gtest-spi.h>

#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

constexpr size_t kHealthy = 0;
constexpr size_t kRestarted = 1;
constexpr size_t kFaulty = 2;

class WitnessAvailabilityTest : public SafetyFixture {
 protected:
  void start_with_data(uint32_t faulty_core_count = 1) {
    std::vector<uint32_t> core_counts(replication_.replication_factor, 1);
    core_counts[kFaulty] = faulty_core_count;
    start_cluster(core_counts);
    write_all_keys(1);
    simulation_.run_for(5s);
  }
  convergence::RecoveryContext& get_context(size_t index) {
    return first_cores_[index]->recovery->get_context();
  }
  NodeId get_member_id(size_t index) {
    return get_context(index).get_metadata()->get_local_node_id();
  }
  bool recovers_within(size_t index, Duration timeout) {
    return simulation_.run_until([&] { return has_recovered(index); }, timeout);
  }
  SimulatedDisk::Snapshot copy_disk() { return machines_[kRestarted]->get_disk().take_snapshot(); }
  void stop_for_rollback() {
    keeps_position_file_ ? machines_[kRestarted]->kill_process()
                         : machines_[kRestarted]->cut_power();
  }
  void restart_from_copy(const SimulatedDisk::Snapshot& snapshot) {
    restore_disk(kRestarted, snapshot, keeps_position_file_);
    start_node(kRestarted);
  }
  // Returns a disk of kRestarted whose later writes only kFaulty has witnessed.
  SimulatedDisk::Snapshot write_without_healthy_node() {
    simulation_.isolate_machine(*machines_[kHealthy]);
    auto snapshot = copy_disk();
    write_all_keys(2, kFaulty);
    simulation_.run_for(3s);
    stop_for_rollback();
    simulation_.reset_connections(*machines_[kFaulty], *machines_[kHealthy]);
    simulation_.heal_network();
    return snapshot;
  }
  // Writes version 2 without kHealthy, stops kRestarted, and restores a copy of its disk that
  // precedes the writes. Returns the keys whose writes were acknowledged.
  std::vector<int> roll_back_acknowledged_writes(int key_count) {
    simulation_.run_for(3s);
    const auto snapshot = copy_disk();
    simulation_.isolate_machine(*machines_[kHealthy]);
    simulation_.reset_connections(*machines_[kRestarted], *machines_[kHealthy]);
    simulation_.reset_connections(*machines_[kFaulty], *machines_[kHealthy]);
    std::vector<int> keys;
    for (int key = 0; key < key_count; ++key) {
      if (write_partition(kRestarted, key, make_partition(key, 2))) keys.push_back(key);
    }
    simulation_.run_for(4s);
    stop_for_rollback();
    simulation_.heal_network();
    machines_[kRestarted]->get_disk().restore_snapshot(snapshot);
    return keys;
  }
  // Expects version 2 from each QUORUM read that succeeds, and returns the number of those reads.
  size_t read_updated_keys(const std::vector<int>& keys) {
    size_t success_count = 0;
    for (const int key : keys) {
      const Result<std::string> partition = read_partition(kHealthy, key, ConsistencyLevel::quorum);
      if (!partition) continue;
      ++success_count;
      EXPECT_TRUE(*partition == make_partition(key, 2)) << "stale read of key " << key;
    }
    return success_count;
  }

  bool keeps_position_file_ = false;
};

class WitnessedRollbackTest : public WitnessAvailabilityTest, public WithPositionFileParameter {
 protected:
  WitnessedRollbackTest() { keeps_position_file_ = GetParam(); }
};
INSTANTIATE_POSITION_FILE_TESTS(WitnessedRollbackTest);

enum class LogFault : uint8_t { stall, read_errors };

void inject_log_fault(SimulatedDisk& disk, LogFault fault) {
  DiskOptions& options = disk.get_options();
  if (fault == LogFault::stall) {
    options.min_latency = options.max_latency = 1h;
  } else {
    options.read_error_probability = 1;
  }
}

class UnreadableLogWitnessTest : public WitnessAvailabilityTest,
                                 public testing::WithParamInterface<LogFault> {
 protected:
  void inject_fault() { inject_log_fault(machines_[kFaulty]->get_disk(), GetParam()); }
};

// The second parameter tells whether the position file survives the rollback.
class UnreadableLogRollbackTest : public WitnessAvailabilityTest,
                                  public testing::WithParamInterface<std::tuple<LogFault, bool>> {
 protected:
  UnreadableLogRollbackTest() { keeps_position_file_ = std::get<bool>(GetParam()); }
  void inject_fault() {
    inject_log_fault(machines_[kFaulty]->get_disk(), std::get<LogFault>(GetParam()));
  }
};
INSTANTIATE_TEST_SUITE_P(
    Faults, UnreadableLogRollbackTest,
    testing::Combine(testing::Values(LogFault::stall, LogFault::read_errors), testing::Bool()),
    [](const auto& test) {
      return fmt::format("{}{}",
                         std::get<LogFault>(test.param) == LogFault::stall ? "Stall" : "ReadErrors",
                         std::get<bool>(test.param) ? "WithPositionFile" : "AfterReboot");
    });

TEST_P(UnreadableLogWitnessTest, KnownIssueRestartedPeerWaitsForTheReplay) {
  start_with_data();
  stop_node(kRestarted);
  write_all_keys(2);
  simulation_.run_for(2s);
  DiskOptions& disk = machines_[kFaulty]->get_disk().get_options();
  const DiskOptions original_options = disk;
  inject_fault();
  disk.min_latency = disk.max_latency = std::min<Duration>(disk.max_latency, 40s);
  start_node(kRestarted);
  const bool is_verified = recovers_within(kRestarted, 30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_verified), "is_verified");
  EXPECT_THAT(first_cores_[kRestarted]->recovery->get_status().wait_reason,
              testing::HasSubstr("10.0.0.3:7000"));
  disk = original_options;
  ASSERT_TRUE(recovers_within(kRestarted, 1min));
  expect_stored_keys(kRestarted, 2);
}

TEST_P(UnreadableLogWitnessTest, PeerWithAPositionFileServesWithoutTheReplay) {
  start_with_data();
  kill_node(kRestarted);
  write_all_keys(2);
  simulation_.run_for(2s);
  inject_fault();
  start_node(kRestarted);
  ASSERT_TRUE(recovers_within(kRestarted, 30s));
  expect_stored_keys(kRestarted, 2);
}

TEST_P(UnreadableLogRollbackTest, RollbackIsDetected) {
  start_with_data();
  const auto snapshot = write_without_healthy_node();
  inject_fault();
  restart_from_copy(snapshot);
  simulation_.run_for(30s);
  EXPECT_EQ(read_metric(kRestarted, "widecore_recovery_disk_losses_total"), 1);
}

TEST_P(UnreadableLogWitnessTest, WitnessVerifiesNoDiskUntilTheFaultEnds) {
  start_with_data();
  stop_node(kRestarted);
  write_all_keys(2);
  simulation_.run_for(2s);
  machines_[kHealthy]->cut_power();
  DiskOptions& disk = machines_[kFaulty]->get_disk().get_options();
  const DiskOptions original_options = disk;
  inject_fault();
  disk.min_latency = disk.max_latency = std::min<Duration>(disk.max_latency, 30s);
  start_node(kRestarted);
  EXPECT_FALSE(recovers_within(kRestarted, 25s));
  disk = original_options;
  start_node(kHealthy);
  ASSERT_TRUE(recovers_within(kRestarted, 30s));
  expect_stored_keys(kRestarted, 2);
}

// One save of the recovery state blocks, while the commit log keeps syncing until the fault.
TEST_P(UnreadableLogRollbackTest, RollbackOfWritesDuringABlockedSaveIsDetected) {
  start_with_data();
  ASSERT_OK(write_partition(kHealthy, 0, make_partition(0, 1), ConsistencyLevel::all));
  simulation_.run_for(20ms);
  DiskOptions& disk = machines_[kFaulty]->get_disk().get_options();
  const DiskOptions original_options = disk;
  disk.min_latency = disk.max_latency = 1h;
  machines_[kFaulty]->spawn_task([this]() -> Task<> {
    co_await get_context(kFaulty).capture_position();
    static_cast<void>(co_await get_context(kFaulty).save_state());
  });
  simulation_.run_for(1ms);
  disk = original_options;
  const std::vector<int> keys = roll_back_acknowledged_writes(kKeyCount);
  ASSERT_FALSE(keys.empty());
  inject_fault();
  start_node(kRestarted);
  recovers_within(kRestarted, 30s);
  read_updated_keys(keys);
  EXPECT_EQ(read_metric(kRestarted, "widecore_recovery_disk_losses_total"), 1);
}

INSTANTIATE_TEST_SUITE_P(Faults, UnreadableLogWitnessTest,
                         testing::Values(LogFault::stall, LogFault::read_errors),
                         [](const auto& test) {
                           return test.param == LogFault::stall ? "Stall" : "ReadErrors";
                         });

TEST_F(WitnessAvailabilityTest, RestartedPeerWaitsForASlowReplay) {
  start_with_data();
  const NodeId peer = get_member_id(kRestarted);
  stop_node(kRestarted);
  write_all_keys(2);
  simulation_.run_for(2s);
  DiskOptions& disk = machines_[kFaulty]->get_disk().get_options();
  disk.min_latency = disk.max_latency = 1s;
  start_node(kRestarted);
  EXPECT_FALSE(recovers_within(kRestarted, 8s));
  ASSERT_TRUE(recovers_within(kRestarted, 3min));
  EXPECT_TRUE(first_cores_[kFaulty]->coordinator->get_catch_up().is_restart_replay_complete(peer));
}

TEST_F(WitnessAvailabilityTest, KnownIssueRestartedPeerWaitsForAPausedCore) {
  start_with_data(/*faulty_core_count=*/2);
  stop_node(kRestarted);
  write_all_keys(2);
  machines_[kFaulty]->pause_core(1);
  start_node(kRestarted);
  const bool is_verified = recovers_within(kRestarted, 30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_verified), "is_verified");
  EXPECT_THAT(first_cores_[kRestarted]->recovery->get_status().wait_reason,
              testing::HasSubstr("10.0.0.3:7000"));
  machines_[kFaulty]->resume_process();
  ASSERT_TRUE(recovers_within(kRestarted, 30s));
  expect_stored_keys(kRestarted, 2);
}

TEST_F(WitnessAvailabilityTest, PeerWithAPositionFileServesBesideAPausedCore) {
  start_with_data(/*faulty_core_count=*/2);
  kill_node(kRestarted);
  write_all_keys(2);
  machines_[kFaulty]->pause_core(1);
  start_node(kRestarted);
  ASSERT_TRUE(recovers_within(kRestarted, 30s));
  expect_stored_keys(kRestarted, 2);
}

// Core 0 of kFaulty acknowledges writes while its observation loop waits for core 1.
TEST_P(WitnessedRollbackTest, RollbackOfWritesBesideAPausedCoreCausesNoStaleRead) {
  start_with_data(/*faulty_core_count=*/2);
  machines_[kFaulty]->pause_core(1);
  const std::vector<int> keys = roll_back_acknowledged_writes(/*key_count=*/10);
  ASSERT_FALSE(keys.empty());
  start_node(kRestarted);
  recovers_within(kRestarted, 30s);
  read_updated_keys(keys);
  machines_[kFaulty]->resume_process();
  ASSERT_TRUE(recovers_within(kRestarted, 1min));
  simulation_.run_for(5s);
  EXPECT_EQ(read_updated_keys(keys), keys.size());
}

TEST_P(WitnessedRollbackTest, WitnessWithAPausedCoreDetectsARollbackAfterItResumes) {
  start_with_data(/*faulty_core_count=*/2);
  const auto snapshot = write_without_healthy_node();
  machines_[kFaulty]->pause_core(1);
  restart_from_copy(snapshot);
  EXPECT_FALSE(recovers_within(kRestarted, 30s));
  machines_[kFaulty]->resume_process();
  ASSERT_TRUE(recovers_within(kRestarted, 1min));
  EXPECT_EQ(read_metric(kRestarted, "widecore_recovery_disk_losses_total"), 1);
  expect_stored_keys(kRestarted, 2);
}

TEST_P(WitnessedRollbackTest, LongRunningWitnessVerifiesNoDiskAlone) {
  start_with_data();
  simulation_.isolate_machine(*machines_[kRestarted]);
  simulation_.run_for(15s);
  simulation_.heal_network();
  simulation_.isolate_machine(*machines_[kHealthy]);
  simulation_.run_for(15s);
  const auto snapshot = write_without_healthy_node();
  machines_[kFaulty]->cut_power();
  restart_from_copy(snapshot);
  EXPECT_FALSE(recovers_within(kRestarted, 30s));
}

// The peers of the stopped kRestarted have dropped its backlog, and do not repair it.
class DroppedBacklogWitnessTest : public WitnessAvailabilityTest {
 protected:
  void SetUp() override {
    configuration_.max_backlog_size = {64_KiB};
    start_with_data();
    for (const size_t index : {kHealthy, kFaulty}) disable_mark_repair(index);
    stop_node(kRestarted);
    write_all_keys(2);
    simulation_.run_for(20s);
    for (const size_t index : {kHealthy, kFaulty}) {
      ASSERT_GT(read_metric(index, "widecore_catch_up_dropped_records_total"), 0);
    }
  }
  // Starts kRestarted, and returns once it pulls from kFaulty.
  void start_pull() {
    const NodeId source = get_member_id(kFaulty);
    start_node(kRestarted);
    const auto is_pulling = [&] {
      return is_serving(kRestarted) &&
             get_context(kRestarted).pending_pull_sources.contains(source);
    };
    ASSERT_TRUE(simulation_.run_until(is_pulling, 40s));
  }
};

TEST_F(DroppedBacklogWitnessTest, ConfirmationEndsTheWaitForAPull) {
  const NodeId source = get_member_id(kFaulty);
  ASSERT_NO_FATAL_FAILURE(start_pull());
  machines_[kFaulty]->pause_process();
  EXPECT_FALSE(recovers_within(kRestarted, 8s));
  EXPECT_FALSE(get_context(kRestarted).get_cluster().is_node_up(source));
  confirm_disk(kRestarted);
  ASSERT_TRUE(recovers_within(kRestarted, 1s));
  expect_stored_keys(kRestarted, 2);
}

// The two other replicas of three must both have replayed.
TEST_F(DroppedBacklogWitnessTest, RequiredSourceOfAPullIsAwaitedUntilItResumes) {
  write_to_store(kFaulty, "0", make_partition(0, 3));
  ASSERT_NO_FATAL_FAILURE(start_pull());
  machines_[kFaulty]->pause_process();
  EXPECT_FALSE(recovers_within(kRestarted, 8s));
  EXPECT_THAT(first_cores_[kRestarted]->recovery->get_status().wait_reason,
              testing::HasSubstr("10.0.0.3:7000 is down"));
  machines_[kFaulty]->resume_process();
  ASSERT_TRUE(recovers_within(kRestarted, 30s));
  EXPECT_EQ(read_from_store(kRestarted, "0"), make_partition(0, 3));
}

// No relay passes on dropped writes.
TEST_F(DroppedBacklogWitnessTest, KnownIssueRequiredSourceOfAPullIsAwaitedUntilItsLinkHeals) {
  write_to_store(kFaulty, "0", make_partition(0, 3));
  ASSERT_NO_FATAL_FAILURE(start_pull());
  simulation_.partition_machines(*machines_[kRestarted], *machines_[kFaulty]);
  const bool is_verified = recovers_within(kRestarted, 1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_verified), "is_verified");
  simulation_.heal_network();
  ASSERT_TRUE(recovers_within(kRestarted, 30s));
  EXPECT_EQ(read_from_store(kRestarted, "0"), make_partition(0, 3));
}

// With five replicas, the three witnesses other than kFaulty intersect every quorum.
class RedundantPullSourceTest : public DroppedBacklogWitnessTest {
 protected:
  RedundantPullSourceTest() { replication_.replication_factor = 5; }
};

TEST_F(RedundantPullSourceTest, FrozenSourceIsNotAwaited) {
  ASSERT_NO_FATAL_FAILURE(start_pull());
  machines_[kFaulty]->pause_process();
  ASSERT_TRUE(recovers_within(kRestarted, 8s));
  expect_stored_keys(kRestarted, 2);
}

TEST_F(RedundantPullSourceTest, SourceBehindABrokenLinkIsNotAwaited) {
  ASSERT_NO_FATAL_FAILURE(start_pull());
  simulation_.partition_machines(*machines_[kRestarted], *machines_[kFaulty]);
  ASSERT_TRUE(recovers_within(kRestarted, 40s));
  expect_stored_keys(kRestarted, 2);
}

TEST_F(DroppedBacklogWitnessTest, ProcessRestartsBesideAWitnessThatNeedsARepair) {
  start_node(kRestarted);
  ASSERT_TRUE(recovers_within(kRestarted, 30s));
  machines_[kFaulty]->kill_process();
  simulation_.run_for(10s);
  machines_[kHealthy]->cut_power();
  start_node(kFaulty);
  EXPECT_TRUE(recovers_within(kFaulty, 30s));
}

// kHealthy receives the write by a repair, and replays it before the loss of kFaulty is accepted.
TEST_P(WitnessedRollbackTest, RepairedWriteSurvivesARollback) {
  configuration_.max_backlog_size = {64_KiB};
  start_with_data();
  kill_node(kHealthy);
  simulation_.run_for(30s);
  const auto snapshot = copy_disk();
  ASSERT_OK(write_partition(kFaulty, 0, make_partition(0, 2)));
  stop_for_rollback();
  for (int key = 1; key < kKeyCount; ++key) {
    ASSERT_OK(write_partition(kFaulty, key, make_partition(key, 2), ConsistencyLevel::one));
  }
  simulation_.run_for(30s);
  ASSERT_GT(read_metric(kFaulty, "widecore_catch_up_dropped_records_total"), 0);
  start_node(kHealthy);
  ASSERT_TRUE(recovers_within(kHealthy, 30s));
  simulation_.run_for(40s);
  machines_[kFaulty]->cut_power();
  restart_from_copy(snapshot);
  ASSERT_FALSE(recovers_within(kRestarted, 30s));
  accept_data_loss(kRestarted);
  simulation_.run_for(3s);
  for (const size_t index : {kRestarted, kHealthy}) {
    const Result<std::string> partition = read_partition(index, 0, ConsistencyLevel::quorum);
    ASSERT_OK(partition);
    EXPECT_TRUE(*partition == make_partition(0, 2)) << "node " << index;
  }
}

}  // namespace
}  // namespace widecore::replication
