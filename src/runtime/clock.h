#pragma once

#include <chrono>
#include <cstdint>

#include "base/random.h"

// Time and randomness of the current core. In a simulation all of it derives from the seed.
namespace widecore {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// Comparable between the cores of one process only.
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// Microseconds since the Unix epoch. It may step backwards.
using WallTime = std::chrono::sys_time<std::chrono::microseconds>;

// A deadline that never expires.
inline constexpr MonotonicTime kNoDeadline = MonotonicTime::max();

// Reads the time stamp counter: about 10 ns.
MonotonicTime get_monotonic_time();
// The time at which the scheduler last resumed a task. It reads no clock.
MonotonicTime get_cached_time();
// About 25 ns.
WallTime get_wall_time();
// How far adjustments of the clock's rate, as by NTP, have advanced the monotonic clock.
Duration get_clock_slew();

Random& get_random();

constexpr int64_t to_microseconds(Duration duration) { return duration.count() / 1000; }
constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace widecore
