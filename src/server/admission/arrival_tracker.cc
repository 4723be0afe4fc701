#include "server/admission/arrival_tracker.h"

#include <algorithm>

#include "cql/execution/pause_detector.h"

namespace widecore::server {
namespace {

constexpr Duration kSampleInterval = 100ms;
constexpr Duration kMinStallDuration = 500ms;

}  // namespace

cql::ArrivalInterval ArrivalTracker::find_arrival(size_t size) {
  start_sampling();
  const uint64_t offset = socket_.get_transport_offset(size);
  const auto segment = std::ranges::lower_bound(segments_, offset, {}, &Segment::end_offset);
  const MonotonicTime now = get_monotonic_time();
  cql::ArrivalInterval arrival =
      segment == segments_.end() ? cql::ArrivalInterval{sample_time_, now} : segment->arrival;
  const bool follows_stall = arrival.earliest <= stall_expiry_time_;
  if (follows_stall) arrival.stall_start_time = stall_start_time_;
  const bool is_backlog_recent = arrival.earliest <= backlog_.expiry_time;
  if (is_backlog_recent && offset > backlog_.end_offset) arrival.backlog_delay = backlog_.delay;
  if (const Duration delay = now - arrival.latest; delay > kMinStallDuration) {
    if (!follows_stall) stall_start_time_ = arrival.earliest;
    stall_expiry_time_ = now + cql::PauseDetector::kDrainTime;
    // A request that has waited is in a segment.
    const uint64_t end_offset = segments_.back().end_offset;
    if (end_offset >= offset + kMinWindowBytes && (!is_backlog_recent || delay > backlog_.delay)) {
      // Later segments have the input that the client has held, which the backlog must not include.
      backlog_ = {is_backlog_recent ? backlog_.end_offset : end_offset, delay, stall_expiry_time_};
    }
  }
  return arrival;
}

void ArrivalTracker::record_pause(MonotonicTime start_time) {
  if (!timer_.is_armed()) sample_time_ = start_time;
  take_sample();
}

void ArrivalTracker::start_sampling() {
  if (timer_.is_armed()) return;
  sample_time_ = get_cached_time();
  take_sample();
}

void ArrivalTracker::take_sample() {
  // The core may be preempted around the system call, so each bound has its own clock reading.
  const MonotonicTime previous_time = std::exchange(sample_time_, get_monotonic_time());
  const auto [arrived_offset, min_age, has_ended] = socket_.get_arrived_input();
  // The TLS record with the last consumed byte may contain further requests.
  const uint64_t consumed_offset = socket_.get_transport_offset(0);
  if (arrived_offset <= consumed_offset && socket_.get_unconsumed_bytes() == 0 &&
      !is_reader_waiting_) {
    segments_ = {};
    return timer_.cancel();
  }
  std::erase_if(segments_,
                [&](const Segment& segment) { return segment.end_offset < consumed_offset; });
  if (segments_.empty() || arrived_offset > segments_.back().end_offset) {
    const MonotonicTime latest = get_monotonic_time() - min_age;
    segments_.push_back({arrived_offset, {std::min(previous_time, latest), latest}});
  }
  timer_.arm_after(kSampleInterval);
}

}  // namespace widecore::server
