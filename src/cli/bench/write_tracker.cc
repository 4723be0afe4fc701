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
