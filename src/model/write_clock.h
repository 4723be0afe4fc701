#pragma once

#include <algorithm>
#include <utility>

#include "model/cell.h"
#include "runtime/unix_time.h"

namespace widecore {

// Issues write timestamps. They strictly increase unless the wall clock steps back by more than
// kMaxLead. They then follow it: they would otherwise beat the later writes of all other clocks
// until the wall clock had caught up.
class WriteClock {
 public:
  // It covers a leap second.
  static constexpr Duration kMaxLead = 1100ms;

  // Returns the wall time in microseconds. Call it at the start of each request.
  int64_t read_time() {
    const int64_t now = get_wall_microseconds();
    // The time since the last reading hides a part of a step, but not from the clocks' offset.
    const int64_t offset = now - to_microseconds(get_cached_time().time_since_epoch());
    const int64_t backward_step = std::exchange(clock_offset_, offset) - offset;
    if (std::max(last_timestamp_ - now, backward_step) > to_microseconds(kMaxLead)) [[unlikely]]
      last_timestamp_ = std::min(last_timestamp_, now);
    return now;
  }
  // Whether issue_timestamp() may have returned `timestamp` since the last backward step.
  bool has_reached(Timestamp timestamp) const { return timestamp <= last_timestamp_; }
  // `now_microseconds` is the request's time, which may be long past.
  Timestamp issue_timestamp(int64_t now_microseconds) {
    return last_timestamp_ = std::max(last_timestamp_ + 1, now_microseconds);
  }

 private:
  Timestamp last_timestamp_ = 0;
  int64_t clock_offset_ = 0;  // The wall clock minus the monotonic clock, in microseconds.
};

}  // namespace widecore
