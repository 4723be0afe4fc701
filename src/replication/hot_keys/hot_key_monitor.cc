#include "replication/hot_keys/hot_key_monitor.h"

#include <algorithm>

#include "runtime/idle_polling.h"

namespace widecore::replication {
namespace {

constexpr uint32_t kMeanSampleInterval = 16;
constexpr Duration kWindow = 250ms;
constexpr size_t kMaxHotKeyCount = 4;
// A key is examined after each this many samples, since a core cannot queue a window's requests.
constexpr uint32_t kPromotionSampleCount = 32;
// Spreading divides a key's rate between its replicas, and it must then stay hot.
constexpr double kHotRateHysteresis = 0.25;

// Each of the hot keys can then be heavy.
constexpr double kMinHeavyShare = 0.5 / kMaxHotKeyCount;

}  // namespace

HotKeyMonitor::HotKeyMonitor(double hot_key_rate)
    : hot_key_rate_(hot_key_rate), window_timer_([this] { close_window(); }) {}

void HotKeyMonitor::record_rejection(const PartitionKey& key, bool is_write) {
  rejected_requests_.increment();
  if (classify_request(key, is_write) == Verdict::hot) {
    ++find_hot_key(key.table_id, key.token)->rejection_count;
  }
}

void HotKeyMonitor::sample_request(const PartitionKey& key, bool is_write) {
  // A fixed interval could fall in step with a periodic workload.
  requests_until_sample_ = 1 + get_random().draw_below(2 * kMeanSampleInterval - 1);
  if (!window_timer_.is_armed()) {
    window_start_ = get_monotonic_time();
    window_timer_.arm_at(window_start_ + kWindow);
  }
  if (is_hot(key)) extend_idle_polling(get_cached_time() + kWindow);
  size_t index = 0;
  while (index < kCandidateCount && (tokens_[index] != key.token || weights_[index] == 0 ||
                                     candidates_[index].table_id != key.table_id)) {
    ++index;
  }
  if (index == kCandidateCount) {
    index = std::ranges::min_element(weights_) - weights_.begin();
    tokens_[index] = key.token;
    candidates_[index] = {.table_id = key.table_id,
                          .key = std::string(key.bytes),
                          .interval_start = get_cached_time(),
                          .interval_first_sample = sample_count_};
  }
  ++sample_count_;
  ++weights_[index];
  Candidate& candidate = candidates_[index];
  ++(is_write ? candidate.write_count : candidate.read_count);
  const uint32_t key_sample_count = candidate.read_count + candidate.write_count;
  if (key_sample_count % kPromotionSampleCount == 0) promote_key(key, candidate);
}

double HotKeyMonitor::compute_rate(uint32_t sample_count) const {
  const Duration elapsed = std::max<Duration>(get_monotonic_time() - window_start_, 1ms);
  return sample_count / to_seconds(elapsed) * kMeanSampleInterval;
}

void HotKeyMonitor::promote_key(const PartitionKey& key, Candidate& candidate) {
  const MonotonicTime now = get_cached_time();
  const Duration interval = now - std::exchange(candidate.interval_start, now);
  const uint32_t interval_sample_count =
      sample_count_ - std::exchange(candidate.interval_first_sample, sample_count_);
  if (kPromotionSampleCount * kMeanSampleInterval <
      hot_key_rate_ * to_seconds(std::max<Duration>(interval, 1ms)))
    return;
  HotKey* hot_key = find_hot_key(key.table_id, key.token);
  if (hot_key == nullptr) {
    // The window's end keeps the hottest ones.
    if (hot_keys_.size() == kCandidateCount) return;
    hot_key = &hot_keys_.emplace_back(key.table_id, key.token);
  }
  hot_key->is_heavy |= kPromotionSampleCount >= kMinHeavyShare * interval_sample_count;
  has_heavy_key_ |= hot_key->is_heavy;
}

void HotKeyMonitor::close_window() {
  top_partitions_.clear();
  for (size_t index = 0; index < kCandidateCount; ++index) {
    if (std::exchange(weights_[index], 0) == 0) continue;
    Candidate& candidate = candidates_[index];
    const HotKey* const hot_key = find_hot_key(candidate.table_id, tokens_[index]);
    top_partitions_.push_back(
        {candidate.table_id, tokens_[index], std::move(candidate.key),
         compute_rate(candidate.read_count), compute_rate(candidate.write_count),
         hot_key == nullptr ? 0 : compute_rate(hot_key->rejection_count) / kMeanSampleInterval});
  }
  std::ranges::sort(top_partitions_, std::greater(), &PartitionRate::get_total_rate);

  std::vector<HotKey> hot_keys;
  for (const PartitionRate& partition : top_partitions_) {
    const bool was_hot = find_hot_key(partition.table_id, partition.token) != nullptr;
    const double rate = partition.get_total_rate();
    if (rate < hot_key_rate_ * (was_hot ? kHotRateHysteresis : 1)) continue;
    hot_keys.push_back(
        {partition.table_id, partition.token,
         rate >= hot_key_rate_ && rate >= kMinHeavyShare * compute_rate(sample_count_)});
    if (hot_keys.size() == kMaxHotKeyCount) break;
  }
  hot_keys_ = std::move(hot_keys);
  has_heavy_key_ = std::ranges::any_of(hot_keys_, &HotKey::is_heavy);
  hot_key_count_.set_value(static_cast<int64_t>(hot_keys_.size()));

  sample_count_ = 0;
  window_start_ = get_monotonic_time();
  if (!top_partitions_.empty()) window_timer_.arm_at(window_start_ + kWindow);
}

}  // namespace widecore::replication
