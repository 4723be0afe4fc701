#include "client/core_score.h"

#include <gtest/gtest.h>

namespace widecore::client {
namespace {

class CoreScoreTest : public testing::Test {
 protected:
  static constexpr Duration kMaxLatency = 2ms;
  static constexpr Duration kFastLatency = 200us;
  static constexpr Duration kSlowLatency = 20ms;

  // Offers one read per millisecond, of which one in `slow_interval` is slow, or none if that is 0.
  // Returns the number that used the core.
  int offer_reads(int count, int slow_interval) {
    int sent_count = 0;
    for (int index = 0; index < count; ++index, now += 1ms) {
      if (is_slow() || score.get_ramp().excludes_key(++token * 2531, now)) continue;
      ++sent_count;
      const bool is_slow_read = slow_interval != 0 && sent_count % slow_interval == 0;
      latency.record_request(now);
      latency.record_response(now - (is_slow_read ? kSlowLatency : kFastLatency), now);
    }
    return sent_count;
  }
  bool is_slow() { return score.check_latency(RequestClass::partition_read, kMaxLatency, now); }

  CoreScore score;
  LatencyTracker& latency = score.get_latency(RequestClass::partition_read);
  MonotonicTime now = MonotonicTime() + 1h;
  Token token = 0;
};

TEST_F(CoreScoreTest, ToleratesRareSlowReadsAndOnePause) {
  EXPECT_EQ(offer_reads(5000, 50), 5000);
  EXPECT_EQ(offer_reads(15, 1), 15);
  EXPECT_EQ(offer_reads(5000, 50), 5000);
}

TEST_F(CoreScoreTest, ToleratesSlowCacheMisses) {
  EXPECT_EQ(offer_reads(5000, 3), 5000);
  latency.record_request(now);
  now += kSlowLatency;
  EXPECT_FALSE(is_slow());
}

TEST_F(CoreScoreTest, AvoidsSlowCoreWithFewProbesUntilItRecovers) {
  EXPECT_LT(offer_reads(1000, 1), 150);
  EXPECT_LT(offer_reads(10'000, 1), 50);
  offer_reads(4500, 0);
  EXPECT_EQ(offer_reads(5000, 50), 5000);
}

TEST_F(CoreScoreTest, KeysReturnOverAsLongAsTheCoreDidNotRespond) {
  offer_reads(100, 0);
  const MonotonicTime request_time = now;
  latency.record_request(request_time);
  now += kMaxLatency;
  EXPECT_EQ(offer_reads(1000, 0), 0);
  latency.record_response(request_time, now);
  EXPECT_NEAR(offer_reads(500, 0), 42, 15);
  EXPECT_NEAR(offer_reads(500, 0), 292, 25);
  EXPECT_EQ(offer_reads(500, 0), 500);
}

TEST_F(CoreScoreTest, KeysReturnDespiteOccasionalStalls) {
  score.record_connection(now);
  score.record_disconnection(now);
  now += 1min;
  score.record_connection(now);
  EXPECT_LT(offer_reads(1000, 0), 50);
  for (int count = 0; count < 20; ++count) {
    const MonotonicTime request_time = now;
    latency.record_request(request_time);
    now += kMaxLatency;
    EXPECT_EQ(offer_reads(2, 0), 0);
    latency.record_response(request_time, now);
    offer_reads(300, 0);
  }
  EXPECT_EQ(offer_reads(500, 0), 500);
}

TEST_F(CoreScoreTest, BehindHintLastsOneSecondAndIsNoRefusal) {
  score.record_behind_hint(now);
  EXPECT_FALSE(score.has_refused(now));
  EXPECT_TRUE(score.is_behind(now + 999ms));
  EXPECT_FALSE(score.is_behind(now + 1s));
}

TEST_F(CoreScoreTest, RefusalLastsOneSecond) {
  score.record_refusal(now);
  EXPECT_TRUE(score.has_refused(now + 999ms));
  EXPECT_FALSE(score.has_refused(now + 1s));
}

}  // namespace
}  // namespace widecore::client
