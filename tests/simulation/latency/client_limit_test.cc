// The C++ client limits its lookups to cores that have no CPU time for them.
#include "simulation/fixtures/lookup_fixture.h"

namespace widecore::simulation {
namespace {

// The highest rate at which 1% of the reads are late, and 1.5 times that of saturation.
constexpr double kConfirmedRate = 26'000;
constexpr double kOverloadRate = 50'000;
constexpr double kHealthyRate = 16'000;

class ClientLimitTest : public LookupFixture {
 protected:
  ClientLimitTest() : LookupFixture(20us) {}

  Task<> repeat_requests() {
    while (true) co_await send_request();
  }
};

TEST_F(ClientLimitTest, ServedReadsAreOnTimeUnderOverload) {
  requests_per_second = kOverloadRate;
  run_period(1500ms);
  const Period overloaded = run_period(1s);
  EXPECT_GE(overloaded.read_count - overloaded.late_count,
            0.7 * kConfirmedRate * (1 - write_fraction));
  EXPECT_LT(overloaded.late_write_count, 0.01 * kOverloadRate * write_fraction);

  requests_per_second = kHealthyRate;
  run_period(1500ms);
  EXPECT_EQ(run_period(500ms).failure_count, 0);
}

TEST_F(ClientLimitTest, RejectsNothingAtTheConfirmedRate) {
  requests_per_second = kConfirmedRate;
  EXPECT_EQ(run_period(1s).failure_count, 0);
}

// The closed loop saturates the cores by itself, so its latency never meets the target.
TEST_F(ClientLimitTest, LimitOfAClosedLoopEndsAfterABurst) {
  sessions.fill(sessions[0]);  // A caller stays on the session of its thread.
  for (int count = 0; count < 300; ++count) {
    cluster.get_client_machine().spawn_task([this] { return repeat_requests(); });
  }
  requests_per_second = 10;
  ASSERT_EQ(run_period(500ms).failure_count, 0);
  requests_per_second = kOverloadRate;
  ASSERT_GT(run_period(1s).failure_count, 0);
  requests_per_second = 10;
  run_period(2s);
  EXPECT_EQ(run_period(500ms).failure_count, 0);
}

}  // namespace
}  // namespace widecore::simulation
