// Open-loop load beyond the CPU capacity, from clients that behave like stock drivers. A simulated
// rejection costs far more than a real one; see journal/design/low-latency-shedding.md.
#include "simulation/fixtures/lookup_fixture.h"

namespace widecore::simulation {
namespace {

// In requests per second. About 1% of the reads are late at the first, and the cores saturate at
// about 55,000.
constexpr double kConfirmedRate = 36'000;
constexpr double kExcessiveRate = 66'000;

class CpuOverloadTest : public LookupFixture {
 protected:
  CpuOverloadTest() : LookupFixture(/*cost=*/10us) {
    options.prefers_one_replica = options.spreads_hot_keys = options.uses_datagrams = false;
    options.limits_concurrency = false;
    options.min_hedge_delay.reset();
  }
};

TEST_F(CpuOverloadTest, ManyReadsStayOnTimeAndSheddingEndsWithTheOverload) {
  requests_per_second = kExcessiveRate;
  run_period(1500ms);
  const Period overloaded = run_period(1s);
  ASSERT_GT(overloaded.failure_count, 0) << "nothing was shed";
  EXPECT_GT(overloaded.read_count - overloaded.late_count, kConfirmedRate / 5);

  requests_per_second = kConfirmedRate;
  run_period(1s);
  const Period recovered = run_period(300ms);
  EXPECT_EQ(recovered.failure_count, 0);
  EXPECT_LT(recovered.get_late_share(), 0.1);
}

}  // namespace
}  // namespace widecore::simulation
