#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/serialization.h"
#include "runtime/clock.h"

namespace widecore::cluster {

// An interval of Unix times over which confirm-clock has advanced the purge time. It may be the
// error of slow clocks, so it counts for no retention or hold.
struct TimeSkip {
  Duration start_time{};
  Duration end_time{};
  WIDECORE_FIELDS(start_time, end_time)

  auto operator<=>(const TimeSkip&) const = default;
};

// Returns `start_seconds`, a Unix time, plus the parts of `skips` that follow it. They must ascend.
inline int64_t postpone_start_time(int64_t start_seconds, std::span<const TimeSkip> skips) {
  Duration time = start_seconds * 1s;
  for (const TimeSkip& skip : skips) {
    time = std::max(time, std::min(time + (skip.end_time - skip.start_time), skip.end_time));
  }
  return std::chrono::ceil<std::chrono::seconds>(time).count();
}

}  // namespace widecore::cluster
