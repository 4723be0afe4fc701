#include <gtest/gtest.h>

#include "replication/routing/replica_selector.h"

namespace widecore::replication {
namespace {

constexpr MonotonicTime kStartTime{1h};

// These are the waits of a coordinator while all replicas share an overloaded device.
TEST(DataRampTest, KeysReturnSoonAfterTwoLongWaits) {
  Replica replica{.slow_start_time = kStartTime - 1s};
  ReplicaSelector::record_data_replica_cancellation(replica, 192ms, kStartTime);
  const MonotonicTime last_failure_time = kStartTime + 200ms;
  ReplicaSelector::record_data_replica_cancellation(replica, 96ms, last_failure_time);
  EXPECT_TRUE(replica.data_ramp.excludes_any_key(last_failure_time + 200ms));
  EXPECT_FALSE(replica.data_ramp.excludes_any_key(last_failure_time + 500ms));
}

TEST(DataRampTest, RepeatedFailuresExtendTheRampToSeconds) {
  Replica replica{.slow_start_time = kStartTime - 1s};
  MonotonicTime now = kStartTime;
  ReplicaSelector::record_data_replica_cancellation(replica, 100ms, now);
  for (int failure_count = 0; failure_count < 30; ++failure_count) {
    now += 100ms;
    ReplicaSelector::record_data_replica_cancellation(replica, 20ms, now);
  }
  EXPECT_TRUE(replica.data_ramp.excludes_any_key(now + 3s));
}

TEST(DataRampTest, ShortStallStartsNoRamp) {
  Replica replica{.slow_start_time = kStartTime - 5ms};
  ReplicaSelector::record_data_replica_cancellation(replica, 5ms, kStartTime);
  EXPECT_FALSE(replica.data_ramp.excludes_any_key(kStartTime));
}

}  // namespace
}  // namespace widecore::replication
