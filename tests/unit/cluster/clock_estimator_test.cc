#include "cluster/clock/clock_estimator.h"

#include <gtest/gtest.h>

#include <vector>

namespace widecore::cluster {
namespace {

// In these tests the real time has the offset 0.
constexpr Duration kMargin = 5min;
constexpr Duration kNoFenceOffset = -100'000h;

void compare_clocks(ClockEstimator& estimator, Duration local_offset,
                    const ClockEstimator::Measurement& measurement) {
  estimator.record_measurement(measurement);
  estimator.update_estimate(local_offset, kNoFenceOffset);
}

TEST(ClockEstimatorTest, NoWallClockSuppliesAMissingPurgeTime) {
  ClockEstimator estimator(kMargin);
  compare_clocks(estimator, 0s, {{1, ClockSample()}, {2, ClockSample()}});
  EXPECT_EQ(estimator.get_estimate().status, ClockStatus::verified);
  EXPECT_FALSE(estimator.find_usable_purge_offset(0s));
}

TEST(ClockEstimatorTest, EarliestProposalBecomesThePurgeTimeOnceTheClockIsVerified) {
  ClockEstimator estimator(kMargin);
  estimator.merge_purge_time({.offset = -1h});
  compare_clocks(estimator, 0s, {{1, std::nullopt}});
  EXPECT_FALSE(estimator.find_usable_purge_offset(0s));
  for (const Duration offset : {-2h, 0h, -3h}) {
    compare_clocks(estimator, 0s, {{1, ClockSample{.purge_time = PurgeTime{0, offset}}}});
    EXPECT_EQ(estimator.find_usable_purge_offset(0s), -2h);
  }
}

TEST(ClockEstimatorTest, BackwardStepCancelsTheLatestSkips) {
  ClockEstimator estimator(300s);
  estimator.set_purge_offset(1000s);
  estimator.confirm_purge_offset(1100s, MonotonicTime());
  estimator.confirm_purge_offset(1130s, MonotonicTime(50s));
  const auto postpone_time = [&](int64_t start_seconds) {
    return postpone_start_time(start_seconds, estimator.get_purge_time()->skips);
  };
  EXPECT_EQ(postpone_time(900), 1030);
  EXPECT_EQ(postpone_time(1050), 1130);
  EXPECT_EQ(postpone_time(1160), 1180);
  EXPECT_EQ(postpone_time(1200), 1200);
  // Release 0.4.0 sends no skips.
  estimator.merge_purge_time({estimator.get_purge_time()->generation, 1131s});
  EXPECT_EQ(postpone_time(900), 1030);
  estimator.set_purge_offset(1091s);
  EXPECT_EQ(postpone_time(900), 990);
  EXPECT_EQ(postpone_time(1160), 1160);
}

TEST(ClockEstimatorTest, OutvotedClockAndJitterDoNotLowerThePurgeTime) {
  ClockEstimator estimator(kMargin);
  estimator.set_purge_offset(0s);
  compare_clocks(estimator, 0s, {{1, ClockSample{-1h}}, {2, ClockSample()}});
  compare_clocks(estimator, -1h, {{1, ClockSample()}, {2, ClockSample()}});
  compare_clocks(estimator, -1s, {{1, ClockSample{-1s}}, {2, ClockSample{-1s}}});
  EXPECT_EQ(estimator.get_purge_time(), (PurgeTime{1, 0s}));
}

TEST(ClockEstimatorTest, RemovedMembersLoseTheirVotes) {
  ClockEstimator estimator(kMargin);
  compare_clocks(estimator, 0s, {{1, ClockSample()}, {2, ClockSample()}});
  compare_clocks(estimator, 0s, {{1, ClockSample{1h}}, {2, ClockSample{1h}}});
  compare_clocks(estimator, 0s, {{1, std::nullopt}, {2, std::nullopt}});
  EXPECT_EQ(estimator.get_estimate().status, ClockStatus::skewed);
  compare_clocks(estimator, 0s, {});
  EXPECT_EQ(estimator.get_estimate().status, ClockStatus::verified);
}

// Three nodes start with fast clocks. Two compare their corrected clocks while the third is down,
// and it learns of that when it returns. No later steps, restarts or lost messages matter.
TEST(ClockEstimatorTest, PurgeTimeNeverExceedsTheRealTimeAfterOneComparisonOfCorrectClocks) {
  constexpr NodeId kNodeCount = 3;
  for (uint64_t seed = 1; seed <= 2000; ++seed) {
    Random random(seed);
    std::vector<ClockEstimator> estimators(kNodeCount, ClockEstimator(kMargin));
    std::vector<Duration> offsets(kNodeCount, 0s);
    const auto measure_peers = [&](NodeId node, uint64_t reachable_mask) {
      ClockEstimator::Measurement measurement;
      for (NodeId peer = 0; peer < kNodeCount; ++peer) {
        if (peer == node) continue;
        measurement[peer] = std::nullopt;
        if ((reachable_mask >> peer) % 2 == 0) continue;
        measurement[peer] = {offsets[peer], estimators[peer].is_verified_offset(offsets[peer]),
                             estimators[peer].get_purge_time()};
      }
      compare_clocks(estimators[node], offsets[node], measurement);
    };
    for (ClockEstimator& estimator : estimators) estimator.set_purge_offset(48h);
    for (const NodeId node : {0, 1}) measure_peers(node, 0b011);
    for (int step = 0; step < 100; ++step) {
      const auto node = static_cast<NodeId>(random.draw_below(kNodeCount));
      if (random.draw_bool(0.3)) offsets[node] = random.draw_between(-1, 2) * 10h;
      if (random.draw_bool(0.2)) {
        const PurgeTime saved_time = estimators[node].get_purge_time().value_or(PurgeTime());
        estimators[node] = ClockEstimator(kMargin);
        estimators[node].merge_purge_time(saved_time);
      }
      measure_peers(node, random());
      ASSERT_LE(estimators[node].find_usable_purge_offset(offsets[node]), 0s) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace widecore::cluster
