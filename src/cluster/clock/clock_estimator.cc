#include "cluster/clock/clock_estimator.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "base/assert.h"
#include "model/quorum_rule.h"

namespace widecore::cluster {

// The last sample of an unreachable peer keeps its vote until it is outvoted. So a cut-off group
// detects a step of its own clocks, and a majority that stops still outvotes the others.
void ClockEstimator::record_measurement(const Measurement& measurement) {
  member_count_ = measurement.size() + 1;
  for (Peer& peer : peers_ | std::views::values) peer.is_reachable = false;
  bool is_isolated = !measurement.empty();
  for (const auto& [peer, sample] : measurement) {
    if (!sample) continue;
    record_sample(peer, *sample);
    is_isolated = false;
  }
  if (is_isolated) return;
  std::erase_if(peers_, [&](const auto& entry) {
    const auto& [id, peer] = entry;
    return !measurement.contains(id) ||
           (!peer.is_reachable && !estimate_.is_current_offset(peer.sample.wall_offset));
  });
}

void ClockEstimator::record_sample(NodeId peer, const ClockSample& sample) {
  peers_[peer] = {sample};
  if (sample.purge_time) merge_purge_time(*sample.purge_time);
}

// The times of one generation differ by the downtime that each has missed, so the later one is
// right. Proposals have no common origin, so only the earliest one is safe.
void ClockEstimator::merge_purge_time(PurgeTime time) {
  const PurgeTime local_time = purge_time_.value_or(time);
  const bool are_proposals = time.generation == 0 && local_time.generation == 0;
  purge_time_ = are_proposals ? std::min(local_time, time) : std::max(local_time, time);
  // Release 0.4.0 passes a time on without its skips.
  if (time.generation == local_time.generation && time.skips.size() != local_time.skips.size()) {
    purge_time_->skips =
        time.skips.size() > local_time.skips.size() ? time.skips : local_time.skips;
  }
}

// The allowance keeps the corrections of a healthy clock from accumulating as a lag.
bool ClockEstimator::discount_slew(Duration slew, Duration elapsed) {
  constexpr int kOscillatorErrorDivisor = 2000;  // 500 ppm, the most that the kernel corrects.
  const Duration allowance = slew_allowance_ + elapsed / kOscillatorErrorDivisor - slew;
  slew_allowance_ = std::clamp(allowance, Duration::zero(), kMaxPurgeTimeLead);
  if (allowance >= Duration::zero() || !purge_time_) return false;
  purge_time_->offset += allowance;
  return true;
}

void ClockEstimator::set_purge_offset(Duration offset) {
  PurgeTime time = purge_time_.value_or(PurgeTime());
  // A backward step cancels the latest skips, so that none ends after the purge time.
  for (Duration step = time.offset - offset; step > Duration::zero() && !time.skips.empty();) {
    TimeSkip& skip = time.skips.back();
    skip.end_time -= step;
    step = skip.start_time - skip.end_time;
    if (step >= Duration::zero()) time.skips.pop_back();
  }
  purge_time_ = PurgeTime{time.generation + 1, offset, std::move(time.skips)};
}

void ClockEstimator::confirm_purge_offset(Duration offset, MonotonicTime monotonic_time) {
  if (purge_time_ && offset > purge_time_->offset + kMaxPurgeTimeLead) {
    std::vector<TimeSkip>& skips = purge_time_->skips;
    const Duration now = monotonic_time.time_since_epoch();
    skips.push_back({now + purge_time_->offset, now + offset});
    if (skips.size() > kMaxSkipCount) skips.erase(skips.begin());
  }
  set_purge_offset(offset);
}

void ClockEstimator::discard_unreachable_peers() {
  std::erase_if(peers_, [](const auto& entry) { return !entry.second.is_reachable; });
}

void ClockEstimator::update_estimate(Duration local_offset, Duration min_purge_offset) {
  WIDECORE_ASSERT(member_count_ != 0, "update_estimate precedes the first measurement");
  has_been_verified_ = has_been_verified_ || can_verify_clock(local_offset);
  update_majority(local_offset);
  if (is_verified_offset(local_offset)) {
    estimate_.status = ClockStatus::verified;
    if (purge_time_) update_purge_time(local_offset, min_purge_offset);
  } else {
    estimate_.status = has_been_verified_ ? ClockStatus::skewed : ClockStatus::unverified;
  }
  if (purge_time_) {
    estimate_.purge_offset = purge_time_->offset;
    estimate_.time_skips = purge_time_->skips;
  }
  estimate_.max_peer_purge_cutoff = 0;
  for (const Peer& peer : peers_ | std::views::values) {
    estimate_.max_peer_purge_cutoff =
        std::max(estimate_.max_peer_purge_cutoff, peer.sample.purge_cutoff);
  }
}

std::optional<Duration> ClockEstimator::find_usable_purge_offset(Duration local_offset) const {
  if (!has_been_verified_ || !purge_time_ || purge_time_->generation == 0) return std::nullopt;
  return std::min({purge_time_->offset, local_offset,
                   estimate_.majority ? estimate_.majority->min_offset : local_offset});
}

bool ClockEstimator::has_unverified_peer_at(Duration local_offset) const {
  return std::ranges::any_of(peers_ | std::views::values, [&](const Peer& peer) {
    return agrees_with(peer, local_offset) && !peer.sample.is_verified;
  });
}

bool ClockEstimator::can_be_outvoted(Duration local_offset, size_t new_peer_count) const {
  return !intersects_every_quorum(count_agreeing_clocks(local_offset),
                                  1 + peers_.size() + new_peer_count);
}

bool ClockEstimator::agrees_with(const Peer& peer, Duration local_offset) const {
  return local_offset >= peer.sample.wall_offset - estimate_.margin &&
         local_offset <= peer.sample.wall_offset + kMaxReadingError + estimate_.margin;
}

size_t ClockEstimator::count_agreeing_clocks(Duration local_offset) const {
  return 1 + std::ranges::count_if(peers_ | std::views::values, [&](const Peer& peer) {
           return agrees_with(peer, local_offset);
         });
}

// Nodes that start together behind a partition may share a wrong time server.
bool ClockEstimator::can_verify_clock(Duration local_offset) const {
  return is_quorum(count_agreeing_clocks(local_offset), member_count_) ||
         std::ranges::any_of(peers_ | std::views::values, [&](const Peer& peer) {
           return agrees_with(peer, local_offset) && peer.sample.is_verified;
         });
}

void ClockEstimator::update_majority(Duration local_offset) {
  if (peers_.empty()) {
    estimate_.majority.reset();
    if (has_been_verified_) agreed_offset_ = local_offset;
    return;
  }
  std::vector<Duration> offsets{local_offset};
  for (const Peer& peer : peers_ | std::views::values) offsets.push_back(peer.sample.wall_offset);
  std::ranges::sort(offsets);
  Duration lower = offsets[(offsets.size() - 1) / 2];
  Duration upper = offsets[offsets.size() / 2];
  const auto is_unchanged = [&](Duration offset) {
    return agreed_offset_ && std::chrono::abs(offset - *agreed_offset_) <= estimate_.margin;
  };
  // In a tie, the clocks that have left the last agreed time lose.
  if (upper - lower <= estimate_.margin) {
    agreed_offset_ = lower;
  } else if (is_unchanged(lower)) {
    upper = lower;
  } else if (is_unchanged(upper)) {
    lower = upper;
  }
  estimate_.majority = {lower + kMaxReadingError, upper};
}

void ClockEstimator::update_purge_time(Duration local_offset, Duration min_purge_offset) {
  WIDECORE_ASSERT(estimate_.status == ClockStatus::verified && purge_time_);
  const Duration offset = purge_time_->offset;
  const Duration max_offset =
      std::max({local_offset, min_purge_offset,
                estimate_.majority ? estimate_.majority->max_offset : local_offset});
  if (purge_time_->generation == 0 || offset > max_offset + kMaxPurgeTimeLead) {
    set_purge_offset(std::min(offset, max_offset));
  }
  WIDECORE_ASSERT(purge_time_->offset <= offset, "a wall clock has raised the purge time");
}

}  // namespace widecore::cluster
