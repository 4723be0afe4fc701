#pragma once

#include <algorithm>
#include <cstdint>

#include "model/cell.h"
#include "runtime/clock.h"

namespace widecore::cluster {

// A reading of the local wall clock that is within the purge margin of a majority of the nodes'
// clocks. Only ClockGate makes one. Code that stores the present, or decides by it what is dead,
// takes this type, so that it cannot be given the time of a wrong clock.
class VerifiedTime {
 public:
  int64_t get_microseconds() const { return microseconds_; }
  WallSeconds get_seconds() const { return microseconds_ / 1'000'000; }
  // One margin earlier, which a majority of the clocks has reached. Whatever is irreversible, such
  // as dropping an expired value, uses this time.
  WallSeconds get_min_seconds() const {
    return std::max<int64_t>(0, (microseconds_ - to_microseconds(margin_)) / 1'000'000);
  }

 private:
  friend class ClockGate;

  VerifiedTime(int64_t microseconds, Duration margin)
      : microseconds_(microseconds), margin_(margin) {}

  int64_t microseconds_;
  Duration margin_;
};

}  // namespace widecore::cluster
