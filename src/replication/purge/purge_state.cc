#include "replication/purge/purge_state.h"

#include <algorithm>

namespace widecore::replication {

const RangePurgeState& PurgeState::get_range_state(Token token) const {
  static constexpr RangePurgeState kInitialState;
  const auto next = ranges_.upper_bound(token);
  return next == ranges_.begin() ? kInitialState : std::prev(next)->second;
}

bool PurgeState::has_fenced_range(Token first, Token last) const {
  return get_range_state(first).min_copy_epoch != 0 ||
         std::any_of(ranges_.upper_bound(first), ranges_.upper_bound(last),
                     [](const auto& entry) { return entry.second.min_copy_epoch != 0; });
}

void PurgeState::raise_min_write_time(WallSeconds time) {
  min_write_time_ = std::max(min_write_time_, time);
}

void PurgeState::raise_range_state(Token first, Token last, const RangePurgeState& state) {
  if (first > last) return;
  raise_min_write_time(state.repaired_before.time);
  if (last != kMaxToken) ranges_.emplace(last + 1, get_range_state(last + 1));
  ranges_.emplace(first, get_range_state(first));
  for (auto entry = ranges_.find(first); entry != ranges_.end() && entry->first <= last; ++entry) {
    RangePurgeState& current = entry->second;
    current.repaired_before = std::max(current.repaired_before, state.repaired_before);
    current.min_copy_epoch = std::max(current.min_copy_epoch, state.min_copy_epoch);
    current.purge_before = std::max(current.purge_before, state.purge_before);
  }
  // Joins the changed ranges with equal neighbours.
  for (auto entry = ranges_.find(first); entry != ranges_.end();) {
    const bool is_after_last = entry->first > last;
    const bool is_redundant =
        entry->second == (entry == ranges_.begin() ? RangePurgeState() : std::prev(entry)->second);
    entry = is_redundant ? ranges_.erase(entry) : std::next(entry);
    if (is_after_last) break;
  }
}

void PurgeState::merge_from(const PurgeState& other) {
  raise_min_write_time(other.min_write_time_);
  for (auto entry = other.ranges_.begin(); entry != other.ranges_.end(); ++entry) {
    const auto next = std::next(entry);
    raise_range_state(entry->first, next == other.ranges_.end() ? kMaxToken : next->first - 1,
                      entry->second);
  }
}

}  // namespace widecore::replication
