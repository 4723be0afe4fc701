#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "runtime/clock.h"

namespace widecore {

// The time stamp counter and CLOCK_MONOTONIC.
struct SystemTimeSource {
  // Whether the kernel trusts the counter.
  static bool has_reliable_ticks();
  static uint64_t read_ticks() {
#ifdef __x86_64__
    return __builtin_ia32_rdtsc();
#else
    return 0;
#endif
  }
  static MonotonicTime read_kernel_time() { return std::chrono::steady_clock::now(); }
};

// The kernel's monotonic clock, interpolated with a tick counter. NTP changes the rate of that
// clock by up to a twelfth, so it is read again after each kSampleInterval. Two instances differ by
// nanoseconds, or just after such a change by that fraction of the interval.
// Ownership: one thread.
template <typename TimeSource>
class InterpolatingClock {
 public:
  static constexpr Duration kSampleInterval = 1ms;

  explicit InterpolatingClock(TimeSource source = {}) : source_(source) {}

  // The result never decreases.
  MonotonicTime read_time() {
    const uint64_t ticks = source_.read_ticks() - sample_ticks_;
    if (ticks >= interval_ticks_) [[unlikely]]
      return sample_kernel_time();
    return start_time_ + Duration((ticks * scaled_tick_ns_) >> kScaleBits);
  }

 private:
  static constexpr int kScaleBits = 32;

  [[gnu::noinline]] MonotonicTime sample_kernel_time() {
    if (!has_reliable_ticks_) return source_.read_kernel_time();
    const uint64_t ticks = source_.read_ticks();
    const MonotonicTime now = source_.read_kernel_time();
    // An interpolation ends at most one interval after its sample.
    const MonotonicTime end_time = sample_time_ + kSampleInterval;
    start_time_ = std::max({start_time_, now, interval_ticks_ != 0 ? end_time : now});
    if (interval_ticks_ == 0 && now < end_time) return start_time_;

    const double ticks_per_interval = static_cast<double>(ticks - sample_ticks_) *
                                      to_seconds(kSampleInterval) /
                                      to_seconds(std::max(now - sample_time_, 1ns));
    // A suspension of the machine, or a pause between the two readings, gives a wrong rate. The
    // kernel's clock is then used directly until two consecutive rates agree.
    const bool is_rate_stable =
        std::abs(ticks_per_interval - last_ticks_per_interval_) < last_ticks_per_interval_ / 64;
    last_ticks_per_interval_ = ticks_per_interval;
    sample_ticks_ = ticks;
    sample_time_ = now;
    interval_ticks_ = is_rate_stable ? static_cast<uint64_t>(ticks_per_interval) : 0;
    if (interval_ticks_ != 0) {
      const uint64_t remaining_ns = (now + kSampleInterval - start_time_).count();
      scaled_tick_ns_ = (remaining_ns << kScaleBits) / interval_ticks_;
    }
    return start_time_;
  }

  uint64_t sample_ticks_ = 0;
  uint64_t interval_ticks_ = 0;  // 0 while there is no interpolation.
  uint64_t scaled_tick_ns_ = 0;
  MonotonicTime start_time_;  // The result at `sample_ticks_`: `sample_time_`, or slightly later.
  MonotonicTime sample_time_;
  double last_ticks_per_interval_ = 0;
  [[no_unique_address]] TimeSource source_;
  const bool has_reliable_ticks_ = source_.has_reliable_ticks();
};

using FastClock = InterpolatingClock<SystemTimeSource>;

}  // namespace widecore
