#include "server/connection/response_writer.h"

#include <gmock/gmock.h>

#include <set>

namespace widecore::server {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::Le;

std::set<Duration> draw_intervals(Duration normal_interval, size_t response_count) {
  Random random(1);
  std::set<Duration> intervals;
  for (int count = 0; count < 100; ++count) {
    intervals.insert(draw_overload_interval(normal_interval, response_count, random));
  }
  return intervals;
}

TEST(OverloadIntervalTest, SparseConnectionsGetLongIntervalsThatDiffer) {
  for (const size_t response_count : {0, 1, 16}) {
    const std::set<Duration> intervals = draw_intervals(600us, response_count);
    EXPECT_THAT(intervals, Each(AllOf(Ge(10ms), Le(20ms))));
    EXPECT_GT(intervals.size(), 90);
  }
}

TEST(OverloadIntervalTest, IntervalShrinksWithTheRateToTheNormalOne) {
  EXPECT_THAT(draw_intervals(600us, 160), Each(AllOf(Ge(1ms), Le(2ms))));
  EXPECT_THAT(draw_intervals(600us, 1600), testing::ElementsAre(600us));
}

TEST(OverloadIntervalTest, DisabledBatchingStaysDisabled) {
  EXPECT_THAT(draw_intervals(0us, 1), testing::ElementsAre(0us));
}

}  // namespace
}  // namespace widecore::server
