#pragma once

#include <algorithm>

#include "runtime/clock.h"
#include "runtime/unix_time.h"

namespace widecore::client {

// Converts local times to the monotonic clock of one server, which no wall clock's error affects.
// Every uncertainty makes a result later, so that a TTL which counts from it never ends early.
// Construct it just before sending the request that reads the server's clock.
class ServerClock {
 public:
  void set_reading(int64_t server_microseconds) { server_microseconds_ = server_microseconds; }

  // `time` must be in the past.
  int64_t convert_time(MonotonicTime time) const {
    const MonotonicTime now = get_monotonic_time();
    // The monotonic clock stops while this machine is suspended.
    const int64_t reading_age = std::max<int64_t>(
        to_microseconds(now - request_time_), get_wall_microseconds() - request_wall_microseconds_);
    return server_microseconds_ + reading_age + reading_age / kDriftDivisor -
           to_microseconds(now - time);
  }

 private:
  // NTP changes the rate of each clock by at most 500 parts per million.
  static constexpr int64_t kDriftDivisor = 1000;

  MonotonicTime request_time_ = get_monotonic_time();
  int64_t request_wall_microseconds_ = get_wall_microseconds();
  int64_t server_microseconds_ = 0;
};

}  // namespace widecore::client
