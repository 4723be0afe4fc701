#pragma once

#include <algorithm>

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
    if (last_timestamp_ - now > to_microseconds(kMaxLead)) [[unlikely]]
      last_timestamp_ = now;
    return now;
  }
  // `now_microseconds` is the request's time, which may be long past.
  Timestamp issue_timestamp(int64_t now_microseconds) {
    return last_timestamp_ = std::max(last_timestamp_ + 1, now_microseconds);
  }

 private:
  Timestamp last_timestamp_ = 0;
};

}  // namespace widecore
