#include "runtime/uring/fast_clock.h"

#include <gtest/gtest.h>

#include <utility>

namespace widecore {
namespace {

// A counter of 3 GHz, and a kernel clock with an adjustable rate.
struct FakeTimeSource {
  void advance_time(Duration duration) {
    ticks += 3 * duration.count();
    kernel_time += std::chrono::round<Duration>(duration * kernel_rate);
  }
  static bool has_reliable_ticks() { return true; }
  uint64_t read_ticks() const { return ticks; }
  MonotonicTime read_kernel_time() {
    advance_time(std::exchange(next_pause, {}));
    ++kernel_read_count;
    return kernel_time;
  }

  uint64_t ticks = uint64_t{1} << 50;
  MonotonicTime kernel_time{1000s};
  double kernel_rate = 1;
  Duration next_pause{};  // It precedes the next reading of the kernel's clock.
  int kernel_read_count = 0;
};

class FastClockTest : public testing::Test {
 protected:
  // Reads the clock every 12 us, and returns its greatest difference from the kernel's.
  Duration measure_max_error(Duration duration) {
    Duration max_error{};
    for (Duration elapsed{}; elapsed < duration; elapsed += 12us) {
      source_.advance_time(12us);
      const MonotonicTime time = clock_.read_time();
      EXPECT_GE(time, std::exchange(last_time_, time));
      max_error = std::max(max_error, std::chrono::abs(time - source_.kernel_time));
    }
    return max_error;
  }

  FakeTimeSource source_;
  InterpolatingClock<FakeTimeSource&> clock_{source_};
  MonotonicTime last_time_;
};

TEST_F(FastClockTest, FollowsEachChangeOfTheKernelClockRate) {
  for (const double rate : {11.0 / 12, 1.0, 13.0 / 12, 1.0, 1.01, 1.0}) {
    source_.kernel_rate = rate;
    EXPECT_LT(measure_max_error(10ms), 100us) << rate;
    EXPECT_LT(measure_max_error(1s), 100ns) << rate;
  }
}

TEST_F(FastClockTest, ReadsTheKernelClockOncePerInterval) {
  measure_max_error(10ms);
  source_.kernel_read_count = 0;
  measure_max_error(1s);
  EXPECT_NEAR(source_.kernel_read_count, 1000, 20);
}

TEST_F(FastClockTest, IgnoresTheTicksOfASuspensionAndAResetOfTheCounter) {
  for (const uint64_t ticks : {uint64_t{1} << 51, uint64_t{0}}) {
    measure_max_error(10ms);
    source_.ticks = ticks;
    EXPECT_LE(measure_max_error(10ms), FastClock::kSampleInterval);
    EXPECT_LT(measure_max_error(100ms), 100ns);
  }
}

TEST_F(FastClockTest, CountsAPauseDuringASample) {
  for (const Duration pause : std::initializer_list<Duration>{10us, 400us, 10s}) {
    measure_max_error(10ms);
    source_.next_pause = pause;
    EXPECT_LE(measure_max_error(10ms), FastClock::kSampleInterval);
    EXPECT_LT(measure_max_error(100ms), 100ns);
  }
}

TEST(SystemFastClockTest, LiesBetweenTwoReadingsOfTheKernelClock) {
  FastClock clock;
  const MonotonicTime end_time = std::chrono::steady_clock::now() + 50ms;
  for (MonotonicTime before; (before = std::chrono::steady_clock::now()) < end_time;) {
    const MonotonicTime time = clock.read_time();
    ASSERT_GE(time, before - FastClock::kSampleInterval);
    ASSERT_LE(time, std::chrono::steady_clock::now() + FastClock::kSampleInterval);
  }
}

}  // namespace
}  // namespace widecore
