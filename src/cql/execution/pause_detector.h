#pragma once

#include <algorithm>
#include <optional>

#include "cql/session.h"
#include "model/cell.h"
#include "runtime/timer.h"
#include "runtime/unix_time.h"

namespace widecore::cql {

// Dates the requests that waited in a socket while the core was paused, such as the first copy of
// a hedged write. With the present time, such a copy would restart its TTL and pass purge fences.
// Times are Unix microseconds. Ownership: one core.
class PauseDetector {
 public:
  PauseDetector() { timer_.arm_after(kTickInterval); }

  // Returns `client_timestamp` if it lies in a pause that has just ended, and otherwise `now`.
  // Client timestamps are trusted no further, because they need not come from an accurate clock.
  int64_t get_request_time(int64_t now, std::optional<Timestamp> client_timestamp,
                           ClientClock& client) {
    record_activity(now);
    if (!client_timestamp) return now;
    if (now < pause_end_time_ || now - pause_end_time_ > kDrainMicroseconds) [[likely]] {
      client.is_lagging = *client_timestamp < now - kMinPauseMicroseconds;
      return now;
    }
    const bool is_from_pause =
        *client_timestamp >= std::max(pause_start_time_, client.connect_time) &&
        *client_timestamp < pause_end_time_;
    return is_from_pause && !client.is_lagging ? *client_timestamp : now;
  }

 private:
  static constexpr Duration kTickInterval = 500ms;
  // The resolution of TTLs.
  static constexpr int64_t kMinPauseMicroseconds = to_microseconds(1s);
  // The time in which a resumed core reads the requests that have waited.
  static constexpr int64_t kDrainMicroseconds = to_microseconds(2s);

  void record_activity(int64_t now) {
    if (now - activity_time_ > kMinPauseMicroseconds) [[unlikely]] {
      // A request may wait through several pauses, and may be sent a little before the first.
      if (activity_time_ - pause_end_time_ > kDrainMicroseconds || now < pause_end_time_) {
        pause_start_time_ = activity_time_ - kMinPauseMicroseconds;
      }
      pause_end_time_ = now;
    }
    activity_time_ = now;
  }

  int64_t activity_time_ = get_wall_microseconds();
  int64_t pause_start_time_ = 0;
  int64_t pause_end_time_ = 0;
  Timer timer_{[this] {
    record_activity(get_wall_microseconds());
    timer_.arm_after(kTickInterval);
  }};
};

}  // namespace widecore::cql
