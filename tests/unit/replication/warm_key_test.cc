#include <gtest/gtest.h>

#include <utility>

#include "replication/hot_keys/warm_key_tracker.h"

namespace widecore::replication {
namespace {

constexpr size_t kSampleCount = WarmKeyTracker::kWindowSampleCount;
constexpr Token kFirstColdToken = 1000;

// Fills one window, in which each of the first `key_count` tokens has `share` of the samples and
// no other token has two.
void record_window(WarmKeyTracker& tracker, double core_load, double share, Token key_count = 1) {
  const auto warm_count = static_cast<Token>(share * kSampleCount) * key_count;
  for (Token index = 0; std::cmp_less(index, kSampleCount); ++index) {
    tracker.record_sample(index < warm_count ? index % key_count : kFirstColdToken + index,
                          core_load);
  }
}

TEST(WarmKeyTrackerTest, KeyIsWarmByItsShareOfTheCoreTime) {
  WarmKeyTracker tracker;
  record_window(tracker, /*core_load=*/0.1, /*share=*/0.05);
  EXPECT_EQ(tracker.get_warm_key_count(), 0);
  record_window(tracker, 0.8, 0.01);
  EXPECT_EQ(tracker.get_warm_key_count(), 0);
  record_window(tracker, 0.8, 0.05);
  EXPECT_TRUE(tracker.is_warm(0));
  EXPECT_EQ(tracker.get_warm_key_count(), 1);
}

TEST(WarmKeyTrackerTest, KeyStaysWarmWhileItIsSpreadAndCoolsWithoutReads) {
  WarmKeyTracker tracker;
  record_window(tracker, 0.8, 0.03);
  record_window(tracker, 0.8, 0.01);
  EXPECT_TRUE(tracker.is_warm(0));
  record_window(tracker, 0.8, 0);
  EXPECT_FALSE(tracker.is_warm(0));
}

TEST(WarmKeyTrackerTest, LimitsTheNumberOfWarmKeys) {
  WarmKeyTracker tracker;
  record_window(tracker, 1, 0.04, /*key_count=*/20);
  EXPECT_EQ(tracker.get_warm_key_count(), 8);
}

}  // namespace
}  // namespace widecore::replication
