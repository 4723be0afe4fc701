#include "convergence/purge/purge_state.h"

#include <algorithm>

namespace widecore::convergence {

void RangePurgeState::raise_to(const RangePurgeState& other) {
  epoch = std::max(epoch, other.epoch);
  min_copy_epoch = std::max(min_copy_epoch, other.min_copy_epoch);
  min_replay_time = std::max(min_replay_time, other.min_replay_time);
  horizon = std::max(horizon, other.horizon);
  cutoff_table_id_limit = std::max(cutoff_table_id_limit, other.cutoff_table_id_limit);
  floor_version = std::max(floor_version, other.floor_version);
}

const RangePurgeState& PurgeState::get_range_state(Token token) const {
  static constexpr RangePurgeState kInitialState;
  const auto next = ranges_.upper_bound(token);
  return next == ranges_.begin() ? kInitialState : std::prev(next)->second;
}

Token PurgeState::find_range_end(Token token) const {
  const auto next = ranges_.upper_bound(token);
  return next == ranges_.end() ? kMaxToken : next->first - 1;
}

WallSeconds PurgeState::get_purge_horizon(TableId table_id, Token token,
                                          WallSeconds gc_grace_seconds,
                                          std::span<const cluster::TimeSkip> skips) const {
  const PurgeHorizon& horizon = get_range_state(token).horizon;
  const auto hold = hold_times_.find(table_id);
  const WallSeconds hold_seconds = std::max(gc_grace_seconds, kMinHoldSeconds);
  const bool is_held =
      hold != hold_times_.end() && horizon.get_table_horizon(table_id, hold_seconds) <=
                                       cluster::postpone_start_time(hold->second, skips);
  return is_held ? 0 : horizon.get_table_horizon(table_id, gc_grace_seconds);
}

WallSeconds PurgeState::get_max_hold_time() const {
  WallSeconds max_time = 0;
  for (const auto& [table_id, time] : hold_times_) max_time = std::max(max_time, time);
  return max_time;
}

WallSeconds PurgeState::get_max_purge_horizon(TableId table_id, WallSeconds gc_grace_seconds,
                                              std::span<const cluster::TimeSkip> skips) const {
  WallSeconds max_time = 0;
  for (const auto& [first_token, state] : ranges_) {
    max_time =
        std::max(max_time, get_purge_horizon(table_id, first_token, gc_grace_seconds, skips));
  }
  return max_time;
}

WallSeconds PurgeState::get_former_horizon(TableId table_id) const {
  return former_horizons_.contains(table_id) ? former_horizons_.at(table_id) : 0;
}

WallSeconds PurgeState::get_hold_time(TableId table_id) const {
  return has_hold_time(table_id) ? hold_times_.at(table_id) : 0;
}

std::optional<WallSeconds> PurgeState::find_first_write_time(TableId table_id) const {
  const auto entry = first_write_times_.find(table_id);
  return entry == first_write_times_.end() ? std::nullopt : std::optional(entry->second);
}

TableId PurgeState::get_table_id_limit() const {
  TableId limit;
  for (const auto& [first_token, state] : ranges_) {
    limit = std::max(limit, state.horizon.table_id_limit);
  }
  return limit;
}

PurgeEpoch PurgeState::get_max_epoch(Token first, Token last) const {
  PurgeEpoch epoch = get_range_state(first).epoch;
  for (auto entry = ranges_.upper_bound(first); entry != ranges_.end() && entry->first <= last;
       ++entry) {
    epoch = std::max(epoch, entry->second.epoch);
  }
  return epoch;
}

std::vector<storage::TokenSpan> PurgeState::list_matching_spans(const PurgeState& other,
                                                                storage::TokenSpan span,
                                                                RangePredicate predicate) const {
  std::vector<storage::TokenSpan> spans;
  for (Token first = span.first;;) {
    Token last = span.last;
    for (const PurgeState* state : {this, &other}) {
      const auto next = state->ranges_.upper_bound(first);
      if (next != state->ranges_.end()) last = std::min(last, next->first - 1);
    }
    if (predicate(get_range_state(first), other.get_range_state(first))) {
      if (spans.empty() || spans.back().last + 1 != first) spans.push_back({.first = first});
      spans.back().last = last;
    }
    if (last == span.last) return spans;
    first = last + 1;
  }
}

void PurgeState::raise_min_write_time(WallSeconds time) {
  min_write_time_ = std::max(min_write_time_, time);
}

void PurgeState::raise_backward_step_time(WallSeconds time) {
  backward_step_time_ = std::max(backward_step_time_, time);
}

void PurgeState::raise_range_state(Token first, Token last, const RangePurgeState& state) {
  if (first > last) return;
  if (last != kMaxToken) ranges_.emplace(last + 1, get_range_state(last + 1));
  ranges_.emplace(first, get_range_state(first));
  for (auto entry = ranges_.find(first); entry != ranges_.end() && entry->first <= last; ++entry) {
    entry->second.raise_to(state);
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

void PurgeState::raise_hold_time(TableId table_id, WallSeconds time) {
  WallSeconds& hold_time = hold_times_[table_id];
  hold_time = std::max(hold_time, time);
}

void PurgeState::raise_former_horizon(TableId table_id, WallSeconds time) {
  if (time > get_former_horizon(table_id)) former_horizons_[table_id] = time;
}

void PurgeState::lower_first_write_time(TableId table_id, WallSeconds time) {
  WallSeconds& first_time = first_write_times_.try_emplace(table_id, time).first->second;
  first_time = std::min(first_time, time);
}

void PurgeState::apply_reset(const PurgeReset& reset) {
  reset_ = reset;
  min_write_time_ = std::min(min_write_time_, reset.max_cutoff_time);
  backward_step_time_ = std::min(backward_step_time_, reset.max_cutoff_time);
  for (auto& [first_token, state] : ranges_) {
    state.min_replay_time = std::min(state.min_replay_time, reset.max_cutoff_time);
    state.horizon.time = std::min(state.horizon.time, reset.max_horizon_time);
  }
  for (auto& [table_id, time] : former_horizons_) time = std::min(time, reset.max_horizon_time);
  for (auto& [table_id, time] : first_write_times_) time = std::min(time, reset.max_horizon_time);
  // The cutoff is one margin before the time of the reset, and the horizon two.
  const int64_t reset_time = 2 * int64_t{reset.max_cutoff_time} - reset.max_horizon_time;
  for (auto& [table_id, time] : hold_times_) time = std::min<int64_t>(time, reset_time);
}

void PurgeState::merge_from(const PurgeState& other) {
  if (other.reset_ < reset_) {
    PurgeState limited_state = other;
    limited_state.apply_reset(reset_);
    return merge_from(limited_state);
  }
  if (reset_ < other.reset_) apply_reset(other.reset_);
  for (const auto& [table_id, time] : other.hold_times_) raise_hold_time(table_id, time);
  for (const auto& [table_id, time] : other.former_horizons_) raise_former_horizon(table_id, time);
  for (const auto& [id, time] : other.first_write_times_) lower_first_write_time(id, time);
  for (const auto& [id, loss] : other.permanent_losses_) add_permanent_loss(id, loss);
  has_erasure_ |= other.has_erasure_;
  raise_min_write_time(other.min_write_time_);
  raise_backward_step_time(other.backward_step_time_);
  for (auto entry = other.ranges_.begin(); entry != other.ranges_.end(); ++entry) {
    const auto next = std::next(entry);
    raise_range_state(entry->first, next == other.ranges_.end() ? kMaxToken : next->first - 1,
                      entry->second);
  }
}

}  // namespace widecore::convergence
