#include <gtest/gtest-spi.h>

#include "unit/topology/safety_fixture.h"

namespace widecore::replication {
namespace {

constexpr size_t kIsolated = 0;
constexpr size_t kRolledBack = 1;
constexpr size_t kStalled = 2;
constexpr int kUpdatedKeyCount = 20;

class StalledLogWitnessTest : public SafetyFixture {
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
    std::vector<int> keys;
    for (int key = 0; key < kUpdatedKeyCount; ++key) {
      if (write_partition(kRolledBack, key, make_partition(key, 2))) keys.push_back(key);
    }
    ASSERT_FALSE(keys.empty());
    simulation_.run_for(4s);
    machines_[kRolledBack]->cut_power();
    machines_[kRolledBack]->get_disk().restore_snapshot(snapshot);
    simulation_.heal_network();
    simulation_.partition_machines(*machines_[kStalled], *machines_[kIsolated]);
    start_node(kRolledBack);
    simulation_.run_for(30s);
    for (const int key : keys) {
      const auto partition = read_partition(kIsolated, key, ConsistencyLevel::quorum);
      if (partition && *partition != make_partition(key, 2)) ++stale_read_count_;
    }
  }

  int stale_read_count_ = 0;
};

TEST_F(StalledLogWitnessTest, RollbackIsDetected) {
  ASSERT_NO_FATAL_FAILURE(roll_back_and_count_stale_reads());
  EXPECT_EQ(stale_read_count_, 0);
  EXPECT_EQ(read_metric(kRolledBack, "widecore_recovery_disk_losses_total"), 1);
}

TEST_F(StalledLogWitnessTest, KnownIssueRollbackAfterARestartCausesStaleReads) {
  machines_[kRolledBack]->cut_power();
  start_node(kRolledBack);
  ASSERT_TRUE(simulation_.run_until([&] { return has_recovered(kRolledBack); }, 1min));
  ASSERT_NO_FATAL_FAILURE(roll_back_and_count_stale_reads());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stale_read_count_, 0), "stale_read_count_");
}

using StalledDiskWitnessTest = SafetyFixture;

// The witness checks only its last observation, and its replay of later writes is skipped.
TEST_F(StalledDiskWitnessTest, KnownIssueRollbackOfUnobservedWritesCausesStaleReads) {
  start_cluster({1, 1, 1});
  write_all_keys(1);
  simulation_.run_for(5s);
  const auto snapshot = machines_[kRolledBack]->get_disk().take_snapshot();
  simulation_.isolate_machine(*machines_[kIsolated]);
  for (int key = 0; key < kUpdatedKeyCount; ++key) {
    ASSERT_OK(write_partition(kRolledBack, key, make_partition(key, 2)));
  }
  simulation_.reset_connections(*machines_[kRolledBack], *machines_[kIsolated]);
  machines_[kRolledBack]->cut_power();
  machines_[kRolledBack]->get_disk().restore_snapshot(snapshot);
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
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stale_read_count, 0), "stale_read_count");
}

}  // namespace
}  // namespace widecore::replication
