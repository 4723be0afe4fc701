#pragma once

#include <optional>

#include "cql/execution/pause_detector.h"
#include "cql/session.h"
#include "model/write_clock.h"

namespace widecore::cql {

// The bounds of the time at which a write was made, in Unix microseconds.
struct WriteTime {
  int64_t earliest = 0;  // Purge cutoffs check this.
  int64_t latest = 0;    // A TTL counts from this.
  // Orders list elements, and is the timestamp of a request without a client timestamp.
  Timestamp assigned_timestamp = kMissingTimestamp;
  // The client timestamp shows a delay above the tolerance in a pause of this core, unless the
  // client has backdated it.
  bool is_probably_delayed = false;
  // Without a usable client timestamp: how long the client may have held it before `earliest`.
  Duration client_delay{};
};

// Timestamps writes by arrival. With the time of its execution, a write that has waited, such as
// the first copy of a hedged one, would restart its TTL, pass purge cutoffs, and beat later writes.
// Ownership: one core.
class WriteTimeEstimator {
 public:
  // The resolution of TTLs. Times that differ by no more count as equal.
  static constexpr Duration kTolerance = 1s;

  WriteTimeEstimator(WriteClock& clock, PauseDetector& pauses, Duration write_timeout)
      : clock_(clock),
        pauses_(pauses),
        max_assignment_delay_(std::min(write_timeout, kTolerance)) {}

  // Call once, at the start of each execution.
  WriteTime estimate_time(ArrivalInterval arrival, std::optional<Timestamp> client_timestamp,
                          ClientClock& client);

 private:
  Timestamp assign_timestamp(int64_t now, int64_t arrival_time, ClientClock& client);

  WriteClock& clock_;
  PauseDetector& pauses_;
  const Duration max_assignment_delay_;
};

}  // namespace widecore::cql
