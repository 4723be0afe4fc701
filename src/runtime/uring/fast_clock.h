#pragma once

#include <cstdint>

#include "runtime/clock.h"

namespace widecore {

// A monotonic clock on the time stamp counter, or on CLOCK_MONOTONIC where the kernel does not
// trust that counter. Its rate may differ from CLOCK_MONOTONIC by some parts per million.
class FastClock {
 public:
  // Blocks for a few milliseconds to measure the counter's frequency.
  static FastClock calibrate_clock();

  MonotonicTime read_time() const {
    if (scaled_tick_ns_ == 0) return std::chrono::steady_clock::now();
    const __int128_t ticks = static_cast<int64_t>(read_ticks() - base_ticks_);
    return base_time_ + Duration(static_cast<int64_t>((ticks * scaled_tick_ns_) >> kScaleBits));
  }

 private:
  static constexpr int kScaleBits = 32;

  static uint64_t read_ticks() {
#ifdef __x86_64__
    return __builtin_ia32_rdtsc();
#else
    return 0;
#endif
  }
  // Returns a clock whose two bases were read at the same moment.
  static FastClock sample_bases();

  MonotonicTime base_time_;
  uint64_t base_ticks_ = 0;
  int64_t scaled_tick_ns_ = 0;
};

}  // namespace widecore
