#include "cli/bench/write_tracker.h"

#include <algorithm>

namespace widecore::cli::bench {

std::optional<uint32_t> FeatureState::find_acknowledged_version(uint32_t limit) const {
  for (uint32_t version = std::min(limit, issued_count); version-- > 0;) {
    const uint32_t age = issued_count - 1 - version;
    if (age >= kWindowSize) return has_older_gap ? std::nullopt : std::optional(version);
    if ((unacknowledged_mask >> age & 1) == 0) return version;
  }
  return std::nullopt;
}

WriteTracker::WriteTracker(const Dataset& dataset, EventTime first_event_time)
    : states_(dataset.get_total_feature_count()),
      send_times_(dataset.get_options().expiring_fraction > 0 ? states_.size() * kSendTimeCount
                                                              : 0),
      first_event_time_(first_event_time) {}

void WriteTracker::record_send_time(size_t feature_index, EventTime time, WallTime send_time) {
  send_times_[get_send_time_index(feature_index, time)] = {
      static_cast<uint32_t>(time - first_event_time_),
      static_cast<uint32_t>(send_time.time_since_epoch() / 1ms - first_event_time_)};
}

std::optional<WallTime> WriteTracker::find_send_time(size_t feature_index, EventTime time) const {
  const SendTime send_time = send_times_[get_send_time_index(feature_index, time)];
  if (first_event_time_ + send_time.version != time) return std::nullopt;
  return WallTime(std::chrono::milliseconds(first_event_time_ + send_time.offset_ms));
}

EventTime WriteTracker::begin_write(size_t feature_index) {
  FeatureState state = get_state(feature_index);
  FeatureState next;
  do {
    next = state;
    ++next.issued_count;
    next.has_older_gap |= state.unacknowledged_mask >> (FeatureState::kWindowSize - 1);
    next.unacknowledged_mask = static_cast<uint32_t>(state.unacknowledged_mask) << 1 | 1;
  } while (!states_[feature_index].compare_exchange_weak(state, next));
  return first_event_time_ + state.issued_count;
}

WriteVersion WriteTracker::begin_ordered_write(size_t feature_index, int64_t now_us) {
  const std::scoped_lock lock(ordered_write_mutex_);
  last_timestamp_ = std::max(last_timestamp_ + 1, now_us);
  return {begin_write(feature_index), last_timestamp_};
}

void WriteTracker::acknowledge_write(size_t feature_index, EventTime time) {
  FeatureState state = get_state(feature_index);
  FeatureState next;
  do {
    const int64_t age = state.issued_count - 1 - (time - first_event_time_);
    if (age >= FeatureState::kWindowSize) return;
    next = state;
    next.unacknowledged_mask &= ~(1U << age);
  } while (!states_[feature_index].compare_exchange_weak(state, next));
}

}  // namespace widecore::cli::bench
