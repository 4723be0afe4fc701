#include "client/connection_health.h"

#include <gtest/gtest.h>

namespace widecore::client {
namespace {

class ConnectionHealthTest : public testing::Test {
 protected:
  // Offers one read per millisecond, of which one in `late_interval` is late, or none if that is 0.
  // Returns the number that used the connection.
  int offer_reads(int count, int late_interval) {
    int sent_count = 0;
    for (int index = 0; index < count; ++index, now += 1ms) {
      if (health.is_avoided(now)) continue;
      ++sent_count;
      health.record_read(late_interval != 0 && sent_count % late_interval == 0, now);
    }
    return sent_count;
  }

  ConnectionHealth health;
  MonotonicTime now = MonotonicTime() + 1h;
};

TEST_F(ConnectionHealthTest, ToleratesRareLateReadsAndOnePause) {
  EXPECT_EQ(offer_reads(5000, 50), 5000);
  EXPECT_EQ(offer_reads(20, 1), 20);
  EXPECT_EQ(offer_reads(5000, 50), 5000);
}

TEST_F(ConnectionHealthTest, AvoidsSlowConnectionWithFewProbesUntilItRecovers) {
  EXPECT_LT(offer_reads(1000, 4), 150);
  EXPECT_LT(offer_reads(10'000, 4), 50);
  offer_reads(1500, 0);
  EXPECT_EQ(offer_reads(5000, 50), 5000);
}

TEST_F(ConnectionHealthTest, BehindHintAvoidsConnectionWithoutARefusal) {
  health.record_behind_hint(now);
  EXPECT_FALSE(health.has_refused(now));
  EXPECT_EQ(offer_reads(1500, 0), 500);
}

TEST_F(ConnectionHealthTest, RefusalAvoidsConnectionForOneSecond) {
  health.record_refusal(now);
  EXPECT_TRUE(health.has_refused(now));
  EXPECT_EQ(offer_reads(1500, 0), 500);
  EXPECT_FALSE(health.has_refused(now));
}

}  // namespace
}  // namespace widecore::client
