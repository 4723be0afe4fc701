#include "runtime/uring/fast_clock.h"

#include <fstream>
#include <limits>
#include <string>
#include <thread>

namespace widecore {

FastClock FastClock::sample_bases() {
  FastClock best;
  uint64_t least_ticks = std::numeric_limits<uint64_t>::max();
  for (int attempt = 0; attempt < 100; ++attempt) {
    const uint64_t before = read_ticks();
    const MonotonicTime time = std::chrono::steady_clock::now();
    const uint64_t elapsed_ticks = read_ticks() - before;
    if (elapsed_ticks >= least_ticks) continue;
    least_ticks = elapsed_ticks;
    best.base_time_ = time;
    best.base_ticks_ = before + elapsed_ticks / 2;
  }
  return best;
}

FastClock FastClock::calibrate_clock() {
  std::string source;
  std::ifstream("/sys/devices/system/clocksource/clocksource0/current_clocksource") >> source;
  if (source != "tsc" || read_ticks() == 0) return {};
  const FastClock start = sample_bases();
  std::this_thread::sleep_for(5ms);
  FastClock clock = sample_bases();
  const __int128_t elapsed_ns = (clock.base_time_ - start.base_time_).count();
  clock.scaled_tick_ns_ =
      static_cast<int64_t>((elapsed_ns << kScaleBits) / (clock.base_ticks_ - start.base_ticks_));
  return clock;
}

}  // namespace widecore
