#include "cql/execution/write_time_estimator.h"

#include <algorithm>

namespace widecore::cql {
namespace {

constexpr int64_t kToleranceMicroseconds = to_microseconds(WriteTimeEstimator::kTolerance);
// A write whose time is less certain does not measure the clock of its client.
constexpr int64_t kMaxMeasurementErrorMicroseconds = kToleranceMicroseconds / 2;

// Corrects `time` for a write that may have been sent at any time from `min_send_time` on. A client
// timestamp need not come from an accurate clock, and even a synchronized client may backdate one.
// So it never lowers `time.latest`. `backlog_delay` applies if the timestamp shows nothing.
WriteTime apply_client_timestamp(WriteTime time, int64_t min_send_time, Timestamp timestamp,
                                 const ClientClock& client, Duration backlog_delay) {
  // A request may be sent a little before a pause, and arrive in it.
  const bool is_plausible =
      timestamp >= std::max(min_send_time - kToleranceMicroseconds, client.connect_time) &&
      timestamp <= time.latest + kToleranceMicroseconds;
  if (!is_plausible || client.state == ClientClock::State::skewed) {
    time.client_delay = backlog_delay;
    return time;
  }
  if (client.state == ClientClock::State::unknown) {
    // An older timestamp is either that of a delayed write, or from a slow clock.
    const bool is_current = timestamp >= time.latest - kToleranceMicroseconds;
    time.earliest = std::min(is_current ? time.latest : time.earliest, timestamp);
    return time;
  }
  time.earliest = std::min(timestamp + client.lag_microseconds, time.latest);
  time.is_probably_delayed = time.latest - time.earliest > kToleranceMicroseconds;
  return time;
}

}  // namespace

WriteTime WriteTimeEstimator::estimate_time(ArrivalInterval arrival,
                                            std::optional<Timestamp> client_timestamp,
                                            ClientClock& client) {
  pauses_.record_activity();
  // In this order, a preemption between the two readings cannot timestamp a write before its
  // arrival.
  const MonotonicTime monotonic_now = get_monotonic_time();
  const int64_t now = clock_.read_time();
  const auto convert_time = [&](MonotonicTime time) {
    return now - to_microseconds(monotonic_now - std::min(time, monotonic_now));
  };
  WriteTime time{convert_time(arrival.earliest), convert_time(arrival.latest)};
  time.assigned_timestamp = arrival.assigned_timestamp != 0
                                ? arrival.assigned_timestamp
                                : assign_timestamp(now, time.latest, client);
  if (!client_timestamp) {
    if (arrival.backlog_delay == Duration::zero()) [[likely]]
      return time;
    // Back-pressure delays every bulk load, and a later timestamp is still that of a concurrent
    // write. So without a pause, only a TTL makes that delay matter.
    if (pauses_.is_affected_by_pause(std::min(arrival.latest, monotonic_now))) {
      time.earliest = std::min(time.earliest, time.latest - to_microseconds(arrival.backlog_delay));
    } else {
      time.client_delay = arrival.backlog_delay;
    }
    return time;
  }
  MonotonicTime stall_start_time = arrival.stall_start_time;
  const bool is_after_pause = pauses_.is_affected_by_pause(std::min(arrival.latest, monotonic_now));
  if (is_after_pause) [[unlikely]]
    stall_start_time = std::min(stall_start_time, pauses_.get_pause_start_time());
  const int64_t min_send_time = std::min(time.earliest, convert_time(stall_start_time));
  if (time.latest - min_send_time > kMaxMeasurementErrorMicroseconds) [[unlikely]] {
    time = apply_client_timestamp(time, min_send_time, *client_timestamp, client,
                                  is_after_pause ? arrival.backlog_delay : Duration());
    // Back-pressure delays the writes of every bulk load, which must wait within their timeout.
    time.is_probably_delayed &= is_after_pause;
    return time;
  }
  const bool is_synchronized = *client_timestamp >= time.latest - kToleranceMicroseconds &&
                               *client_timestamp <= time.latest + kToleranceMicroseconds;
  if (is_synchronized) client.lag_microseconds = time.latest - *client_timestamp;
  client.state = is_synchronized ? ClientClock::State::synchronized : ClientClock::State::skewed;
  return time;
}

Timestamp WriteTimeEstimator::assign_timestamp(int64_t now, int64_t arrival_time,
                                               ClientClock& client) {
  Timestamp& last_timestamp = client.last_assigned_timestamp;
  // Like the core's timestamps, those of a connection follow a backward step of the wall clock.
  if (last_timestamp > now && !clock_.has_reached(last_timestamp)) [[unlikely]]
    last_timestamp = 0;
  last_timestamp = std::max(last_timestamp + 1, arrival_time);
  // A delayed write must not follow the timestamps that the core has issued since its arrival.
  if (now - arrival_time <= to_microseconds(max_assignment_delay_)) [[likely]]
    last_timestamp = clock_.issue_timestamp(last_timestamp);
  return last_timestamp;
}

}  // namespace widecore::cql
