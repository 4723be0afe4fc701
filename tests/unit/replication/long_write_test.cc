// Writes whose timeout exceeds kMaxWriteRoundDuration.
#include <gtest/gtest.h>

#include "replication/write_limits.h"
#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

const std::string kKey = "key";
const std::string kRow = make_row_write(1, 1, 10, "value");

class LongWriteTest : public testing::Test {
 protected:
  // The log of node 2 needs `stall_duration` for the write. The others acknowledge it at once.
  void start_write(Duration stall_duration) {
    DiskOptions& disk = cluster.get_machine(2).get_disk().get_options();
    const DiskOptions original_disk = disk;
    disk.min_latency = disk.max_latency = stall_duration;
    cluster.get_machine(0).spawn_task([this]() -> Task<> {
      outcome = co_await cluster.get_node(0).coordinators[0]->write(
          cluster.get_replica_map(), {make_partition_key(kKey), kRow},
          {ConsistencyLevel::all, get_monotonic_time() + 10 * kMaxWriteRoundDuration});
    });
    cluster.simulation.run_for(100ms);
    disk = original_disk;
  }

  ReplicaCluster cluster{{{1}, {1}, {1}}};
  std::optional<Result<>> outcome;
};

TEST_F(LongWriteTest, WaitsForAStalledReplicaUntilItsDeadline) {
  start_write(7 * kMaxWriteRoundDuration);
  cluster.simulation.run_for(6 * kMaxWriteRoundDuration);
  EXPECT_FALSE(outcome);
  cluster.simulation.run_for(3 * kMaxWriteRoundDuration);
  ASSERT_TRUE(outcome);
  EXPECT_TRUE(*outcome) << outcome->error().message;
}

TEST_F(LongWriteTest, DoesNotCountAnAcknowledgementOfAnExpiredRound) {
  start_write(2 * kMaxWriteRoundDuration);
  cluster.get_machine(1).cut_power();
  ASSERT_TRUE(cluster.simulation.run_until([&] { return outcome.has_value(); },
                                           11 * kMaxWriteRoundDuration));
  EXPECT_FALSE(*outcome);
}

}  // namespace
}  // namespace widecore::replication
