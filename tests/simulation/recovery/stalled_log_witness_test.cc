#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

constexpr size_t kIsolated = 0;
constexpr size_t kRolledBack = 1;
constexpr size_t kStalled = 2;
constexpr int kUpdatedKeyCount = 20;

class StalledWitnessFixture : public SafetyFixture, public WithPositionFileParameter {
 protected:
  // Reads may fail during the faults. Once these have ended, each must return version 2.
  void heal_and_read_keys(const std::vector<int>& keys) {
    simulation_.heal_network();
    // The restart ends the stalled disk requests.
    machines_[kStalled]->kill_process();
    DiskOptions& disk = machines_[kStalled]->get_disk().get_options();
    disk = machines_[kIsolated]->get_disk().get_options();
    start_node(kStalled);
    for (const size_t index : {kIsolated, kRolledBack, kStalled}) {
      ASSERT_NO_FATAL_FAILURE(wait_for_recovery(index));
    }
    for (const size_t index : {kIsolated, kRolledBack, kStalled}) {
      for (const int key : keys) {
        const auto partition = read_partition(index, key, ConsistencyLevel::quorum);
        ASSERT_OK(partition);
        EXPECT_EQ(*partition, make_partition(key, 2)) << "node " << index << ", key " << key;
      }
    }
  }
};

class StalledLogWitnessTest : public StalledWitnessFixture {
 protected:
  // Blocks a commit log write of core 1 of kStalled. Core 0 keeps syncing its log.
  void SetUp() override {
    start_cluster({1, 1, 2});
    write_all_keys(1);
    simulation_.run_for(5s);
    int key = 0;
    for (; key < kKeyCount; ++key) {
      const auto sequence = first_cores_[kStalled]->store->get_durable_sequence();
      ASSERT_OK(write_partition(kIsolated, key, make_partition(key, 1), ConsistencyLevel::all));
      if (first_cores_[kStalled]->store->get_durable_sequence() == sequence) break;
    }
    ASSERT_LT(key, kKeyCount);
    DiskOptions& disk = machines_[kStalled]->get_disk().get_options();
    const DiskOptions original_options = disk;
    disk.min_latency = disk.max_latency = 1h;
    ASSERT_OK(write_partition(kIsolated, key, make_partition(key, 1)));
    simulation_.run_for(5ms);
    disk = original_options;
  }

  // Rolls back writes that kIsolated missed. Only its link to kStalled stays blocked.
  void roll_back_and_count_stale_reads() {
    simulation_.run_for(5s);
    const auto snapshot = machines_[kRolledBack]->get_disk().take_snapshot();
    simulation_.isolate_machine(*machines_[kIsolated]);
    simulation_.reset_connections(*machines_[kRolledBack], *machines_[kIsolated]);
    simulation_.reset_connections(*machines_[kStalled], *machines_[kIsolated]);
    for (int key = 0; key < kUpdatedKeyCount; ++key) {
      if (write_partition(kRolledBack, key, make_partition(key, 2))) updated_keys_.push_back(key);
    }
    ASSERT_FALSE(updated_keys_.empty());
    simulation_.run_for(4s);
    restore_disk(kRolledBack, snapshot, GetParam());
    simulation_.heal_network();
    simulation_.partition_machines(*machines_[kStalled], *machines_[kIsolated]);
    start_node(kRolledBack);
    simulation_.run_for(30s);
    for (const int key : updated_keys_) {
      const auto partition = read_partition(kIsolated, key, ConsistencyLevel::quorum);
      if (partition && *partition != make_partition(key, 2)) ++stale_read_count_;
    }
  }

  std::vector<int> updated_keys_;
  int stale_read_count_ = 0;
};

TEST_P(StalledLogWitnessTest, RollbackIsDetected) {
  ASSERT_NO_FATAL_FAILURE(roll_back_and_count_stale_reads());
  EXPECT_EQ(stale_read_count_, 0);
  EXPECT_EQ(read_metric(kRolledBack, "widecore_recovery_disk_losses_total"), 1);
  heal_and_read_keys(updated_keys_);
}

TEST_P(StalledLogWitnessTest, RollbackAfterARestartCausesNoStaleRead) {
  machines_[kRolledBack]->kill_process();
  start_node(kRolledBack);
  ASSERT_TRUE(simulation_.run_until([&] { return has_recovered(kRolledBack); }, 1min));
  ASSERT_NO_FATAL_FAILURE(roll_back_and_count_stale_reads());
  EXPECT_EQ(stale_read_count_, 0);
  heal_and_read_keys(updated_keys_);
}

INSTANTIATE_POSITION_FILE_TESTS(StalledLogWitnessTest);

class StalledDiskWitnessTest : public StalledWitnessFixture {};

// The witness checks only its last observation, and cannot replay the later writes.
TEST_P(StalledDiskWitnessTest, RollbackOfUnobservedWritesCausesNoStaleRead) {
  start_cluster({1, 1, 1});
  write_all_keys(1);
  simulation_.run_for(5s);
  const auto snapshot = machines_[kRolledBack]->get_disk().take_snapshot();
  simulation_.isolate_machine(*machines_[kIsolated]);
  std::vector<int> updated_keys;
  for (int key = 0; key < kUpdatedKeyCount; ++key) {
    ASSERT_OK(write_partition(kRolledBack, key, make_partition(key, 2)));
    updated_keys.push_back(key);
  }
  simulation_.reset_connections(*machines_[kRolledBack], *machines_[kIsolated]);
  restore_disk(kRolledBack, snapshot, GetParam());
  DiskOptions& disk = machines_[kStalled]->get_disk().get_options();
  disk.min_latency = disk.max_latency = 1h;
  simulation_.heal_network();
  ASSERT_FALSE(write_partition(kStalled, kUpdatedKeyCount, make_partition(kUpdatedKeyCount, 2)));
  start_node(kRolledBack);
  simulation_.run_for(30s);
  int stale_read_count = 0;
  for (int key = 0; key < kUpdatedKeyCount; ++key) {
    const auto partition = read_partition(kIsolated, key, ConsistencyLevel::quorum);
    if (partition && *partition != make_partition(key, 2)) ++stale_read_count;
  }
  EXPECT_EQ(stale_read_count, 0);
  heal_and_read_keys(updated_keys);
}

INSTANTIATE_POSITION_FILE_TESTS(StalledDiskWitnessTest);

}  // namespace
}  // namespace widecore::replication
