#include "rpc/link_delay.h"

#include <gtest/gtest.h>

namespace widecore::rpc {
namespace {

class LinkDelayTest : public testing::Test {
 protected:
  // Every second sample is longer by the share `variation`.
  void record_samples(Duration round_trip, int sample_count) {
    for (int index = 0; index < sample_count; ++index) {
      const auto sample =
          std::chrono::duration_cast<Duration>(round_trip * (1 + variation * (index % 2)));
      now += sample + 8ms;
      link.record_round_trip(sample, now);
    }
  }
  void record_for(Duration round_trip, Duration duration) {
    for (const MonotonicTime end_time = now + duration; now < end_time;)
      record_samples(round_trip, 2);
  }
  Duration get_interval() const { return link.get_congestion_interval(now); }

  MonotonicTime now{1h};
  double variation = 0.25;
  LinkDelay link;
};

TEST_F(LinkDelayTest, IntervalFollowsStandingQueue) {
  record_for(100us, 1s);
  record_for(1ms, 1s);
  EXPECT_EQ(get_interval(), 0ms);
  record_for(3100us, 1s);
  EXPECT_EQ(link.get_queueing_delay(now), 3ms);
  EXPECT_GT(get_interval(), 3ms);
  EXPECT_LE(get_interval(), 4ms);
  record_for(100ms, 1s);
  EXPECT_EQ(get_interval(), LinkDelay::kMaxCongestionInterval);
}

TEST_F(LinkDelayTest, IntervalEndsWithQueueOrTraffic) {
  record_for(100us, 1s);
  record_for(20ms, 1s);
  EXPECT_EQ(link.get_congestion_interval(now + 2s), 0ms);
  EXPECT_EQ(link.get_queueing_delay(now + 1s), 0ms);
  record_samples(100us, 3);
  EXPECT_EQ(link.get_queueing_delay(now), 0ms);
  record_for(100us, 2s);
  EXPECT_EQ(get_interval(), 0ms);
}

TEST_F(LinkDelayTest, SamplesBeforeIdlePeriodAreDiscarded) {
  record_for(100us, 1s);
  record_for(20ms, 1s);
  now += 10s;
  record_samples(100us, 1);
  EXPECT_EQ(get_interval(), 0ms);
}

TEST_F(LinkDelayTest, PausesStartNoInterval) {
  record_for(100us, 1s);
  for (const Duration pause : {5ms, 200ms, 5000ms}) {
    record_samples(pause, 4);
    EXPECT_EQ(get_interval(), 0ms);
    record_samples(100us, 2);
    EXPECT_EQ(get_interval(), 0ms);
  }
}

TEST_F(LinkDelayTest, OverlappingSamplesCountOnlyIfTheyRise) {
  record_for(100us, 1s);
  now += 500ms;
  for (Duration delay = 500ms; delay > 0ms; delay -= 20ms)
    link.record_round_trip(delay, now += 5ms);
  EXPECT_EQ(get_interval(), 0ms);
  record_for(100us, 1s);
  for (Duration delay = 20ms; delay < 50ms; delay += 5ms)
    link.record_round_trip(delay, now += 10ms);
  EXPECT_EQ(get_interval(), LinkDelay::kMaxCongestionInterval);
}

TEST_F(LinkDelayTest, LongPathToleratesDelayOfItsRoundTrip) {
  record_for(40ms, 1s);
  record_samples(0ms, 1);
  record_for(79ms, 5s);
  EXPECT_EQ(get_interval(), 0ms);
}

TEST_F(LinkDelayTest, ConstantDelayStartsNoInterval) {
  variation = 0;
  record_for(100us, 1s);
  record_for(20ms, 1s);
  record_samples(200ms, 1);
  record_for(20ms, 100ms);
  EXPECT_EQ(get_interval(), 0ms);
}

TEST_F(LinkDelayTest, LongerRouteWithJitterBecomesBase) {
  record_for(100us, 1s);
  record_for(5ms, 4min);
  EXPECT_GT(get_interval(), 0ms);
  record_for(5ms, 6min + 2s);
  EXPECT_EQ(get_interval(), 0ms);
}

}  // namespace
}  // namespace widecore::rpc
