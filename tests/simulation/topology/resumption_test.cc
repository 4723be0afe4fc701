#include "convergence/recovery/recovery_service.h"
#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

// Node 3 is down while node 4 is decommissioned. That joins ring ranges of which node 3 was a
// replica with ranges that it gains, and that have had a purge round without it.
class ResumptionTest : public SafetyFixture {
 protected:
  static constexpr size_t kSuspendedNode = 3;
  static constexpr size_t kLeavingNode = 4;

  void SetUp() override {
    start_cluster(std::vector<uint32_t>(5, 1));
    write_all_keys(1);
    ASSERT_OK(synchronize_ring(0));
    for (int key = 0; key < kKeyCount; ++key) {
      (is_replica(kSuspendedNode, std::to_string(key)) ? held_keys_ : foreign_keys_).push_back(key);
    }
  }

  // The rows of `keys` get a version that no other node has, and that no replay delivers.
  void store_local_rows(const std::vector<int>& keys) {
    for (const int key : keys) {
      write_to_store(kSuspendedNode, std::to_string(key), make_partition(key, 2));
    }
  }

  void decommission_during_suspension() {
    const NodeId suspended_id = get_node_id(kSuspendedNode);
    stop_node(kSuspendedNode);
    ASSERT_OK(execute_change(kLeavingNode, cluster::DecommissionNode{get_node_id(kLeavingNode)}));
    ASSERT_FALSE(get_topology().is_active(suspended_id));
    machines_[kLeavingNode]->cut_power();
  }

  // Node 2 loses its disk before the suspended node has copied anything.
  void resume_and_replace_node() {
    stop_node(2);
    start_node(kSuspendedNode);
    ASSERT_TRUE(simulation_.run_until([&] { return is_serving(kSuspendedNode); }, 1min));
    confirm_disk(kSuspendedNode);
    const size_t replacement = add_node(1, 2);
    ASSERT_TRUE(simulation_.run_until(
        [&] { return has_recovered(replacement) && has_recovered(kSuspendedNode); }, 2min))
        << first_cores_[kSuspendedNode]->recovery->get_status().wait_reason;
  }

  void resume_with_slow_disk() {
    auto& options = machines_[kSuspendedNode]->get_disk().get_options();
    options.min_latency = options.max_latency = 50ms;
    start_node(kSuspendedNode);
    ASSERT_TRUE(simulation_.run_until([&] { return is_serving(kSuspendedNode); }, 1min));
  }

  struct RecoveryDurations {
    Duration total{};
    Duration with_wait_reason{};
  };

  RecoveryDurations measure_recovery_under_writes() {
    RecoveryDurations durations;
    for (int index = 0; !has_recovered(kSuspendedNode) && durations.total < 3min; ++index) {
      const Duration start_time = simulation_.get_elapsed_time();
      const int key = index % kKeyCount;
      EXPECT_OK(write_partition(0, key, make_partition(key, 2 + index / kKeyCount)));
      simulation_.run_for(10ms);
      const Duration step = simulation_.get_elapsed_time() - start_time;
      durations.total += step;
      if (!first_cores_[kSuspendedNode]->recovery->get_status().wait_reason.empty()) {
        durations.with_wait_reason += step;
      }
    }
    EXPECT_TRUE(has_recovered(kSuspendedNode));
    return durations;
  }

  void expect_version(const std::vector<int>& keys, int version) {
    for (const int key : keys) {
      const Result<std::string> partition = read_partition(0, key, ConsistencyLevel::all);
      ASSERT_OK(partition);
      ASSERT_TRUE(*partition == make_partition(key, version)) << "key " << key;
    }
  }

  std::vector<int> held_keys_;
  std::vector<int> foreign_keys_;
};

TEST_F(ResumptionTest, NodeKeepsTheRowsOfRangesThatItAlreadyReplicated) {
  store_local_rows(held_keys_);
  ASSERT_NO_FATAL_FAILURE(decommission_during_suspension());
  start_node(kSuspendedNode);
  ASSERT_TRUE(simulation_.run_until([&] { return has_recovered(kSuspendedNode); }, 1min));
  simulation_.run_for(10s);
  expect_version(held_keys_, 2);
  expect_version(foreign_keys_, 1);
}

TEST_F(ResumptionTest, UndeliveredRowsDoNotBlockTheReplacementOfAnotherReplica) {
  store_local_rows(held_keys_);
  ASSERT_NO_FATAL_FAILURE(decommission_during_suspension());
  ASSERT_NO_FATAL_FAILURE(resume_and_replace_node());
  expect_version(held_keys_, 2);
  expect_version(foreign_keys_, 1);
}

// They stand for rows from an earlier time as a replica, whose tombstones have been purged.
TEST_F(ResumptionTest, ResidualRowsOfGainedRangesNeitherReturnNorBlockAReplacement) {
  store_local_rows(foreign_keys_);
  ASSERT_NO_FATAL_FAILURE(decommission_during_suspension());
  ASSERT_NO_FATAL_FAILURE(resume_and_replace_node());
  expect_version(foreign_keys_, 1);
}

// A node can acknowledge writes after its resumption, and crash before it saves that metadata.
TEST_F(ResumptionTest, RepeatedResumptionKeepsTheNewRowsOfGainedRanges) {
  const NodeId suspended_id = get_node_id(kSuspendedNode);
  simulation_.isolate_machine(*machines_[kSuspendedNode]);
  simulation_.run_for(10s);
  ASSERT_OK(execute_change(kLeavingNode, cluster::DecommissionNode{get_node_id(kLeavingNode)}));
  simulation_.heal_network();
  ASSERT_TRUE(simulation_.run_until(
      [&] { return first_cores_[kSuspendedNode]->recovery->get_status().lost_span_count != 0; },
      1min));
  simulation_.isolate_machine(*machines_[kSuspendedNode]);
  simulation_.run_for(10s);
  ASSERT_FALSE(get_metadata(kSuspendedNode)->get_topology().is_active(suspended_id));
  std::erase_if(foreign_keys_,
                [&](int key) { return !is_replica(kSuspendedNode, std::to_string(key)); });
  ASSERT_FALSE(foreign_keys_.empty());
  store_local_rows(foreign_keys_);

  machines_[kSuspendedNode]->cut_power();
  start_node(kSuspendedNode);
  simulation_.run_for(30s);
  for (const int key : foreign_keys_) {
    ASSERT_TRUE(read_from_store(kSuspendedNode, std::to_string(key)) == make_partition(key, 2))
        << "key " << key;
  }
}

TEST_F(ResumptionTest, DiscardDoesNotReportTheWaitReasonOfAnEarlierRound) {
  ASSERT_NO_FATAL_FAILURE(decommission_during_suspension());
  ASSERT_NO_FATAL_FAILURE(resume_with_slow_disk());
  const RecoveryDurations durations = measure_recovery_under_writes();
  EXPECT_LT(durations.with_wait_reason, durations.total / 2);
}

// The ring has about as many ranges as that of a large cluster.
class UngroupedResumptionTest : public ResumptionTest {
 protected:
  UngroupedResumptionTest() {
    configuration_.replica_groupings = 0;
    configuration_.tokens_per_node = 32;
  }
};

// Each discard needs a flush, so they must share those. Without writes, the recovery takes 9 s.
TEST_F(UngroupedResumptionTest, WritesDoNotSlowTheRecovery) {
  ASSERT_NO_FATAL_FAILURE(decommission_during_suspension());
  ASSERT_NO_FATAL_FAILURE(resume_with_slow_disk());
  const Duration recovery_time = measure_recovery_under_writes().total;
  EXPECT_LT(recovery_time, 20s);
}

}  // namespace
}  // namespace widecore::replication
