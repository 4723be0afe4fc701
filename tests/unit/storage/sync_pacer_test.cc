#include "storage/sync_pacer.h"

#include <gtest/gtest.h>

namespace widecore::storage {
namespace {

TEST(SyncPacerTest, IntervalFollowsTheDiskReadRateUpToItsLimit) {
  SyncPacer pacer;
  EXPECT_EQ(pacer.update_interval(0, MonotonicTime(1s)), 500us);
  EXPECT_EQ(pacer.update_interval(1500, MonotonicTime(2s)), 1ms);
  EXPECT_EQ(pacer.update_interval(1600, MonotonicTime(2001ms)), 1ms);
  EXPECT_EQ(pacer.update_interval(50'000, MonotonicTime(3s)), 2ms);
  EXPECT_EQ(pacer.update_interval(50'000, MonotonicTime(4s)), 500us);
}

}  // namespace
}  // namespace widecore::storage
