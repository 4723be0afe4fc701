#include "replication/hot_keys/hot_key_monitor.h"

#include <algorithm>

namespace widecore::replication {
namespace {

constexpr uint32_t kMeanSampleInterval = 16;
constexpr Duration kWindow = 250ms;
constexpr size_t kMaxHotKeyCount = 4;

// A core is overloaded if most probes of a control period run this late. A single stall is not
// enough.
constexpr Duration kProbeInterval = 5ms;
constexpr Duration kOverloadDelay = 1ms;
constexpr uint32_t kProbesPerPeriod = 10;

constexpr double kMinDominantShare = 0.3;
// Without other traffic a key gets back-pressure instead, which suits a bulk load of one partition.
constexpr double kMinProtectedRate = 200;
constexpr double kMinLimitPerSecond = 5000;
constexpr double kLimitDecreaseFactor = 0.7;
constexpr double kLimitIncreaseFactor = 1.1;

}  // namespace

HotKeyMonitor::HotKeyMonitor(double hot_key_rate, std::function<bool()> has_backlog)
    : hot_key_rate_(hot_key_rate),
      has_backlog_(std::move(has_backlog)),
      window_timer_([this] { close_window(); }),
      probe_timer_([this] { probe_load(); }) {}

std::vector<PartitionRate> HotKeyMonitor::list_top_partitions() const {
  std::vector<PartitionRate> partitions = top_partitions_;
  // The hot keys are a prefix of the list.
  for (size_t index = 0; index < hot_keys_.size(); ++index) {
    partitions[index].limit_per_second = hot_keys_[index].limit_per_second;
  }
  return partitions;
}

HotKeyMonitor::Verdict HotKeyMonitor::admit_request(HotKey& hot_key) {
  ++hot_key.offered_count;
  if (hot_key.limit_per_second) {
    if (hot_key.credit < 1) {
      rejected_requests_.increment();
      return Verdict::rejected;
    }
    hot_key.credit -= 1;
  }
  ++hot_key.admitted_count;
  return Verdict::hot;
}

void HotKeyMonitor::sample_request(const PartitionKey& key, bool is_write) {
  // A fixed interval could fall in step with a periodic workload.
  requests_until_sample_ = 1 + get_random().draw_below(2 * kMeanSampleInterval - 1);
  if (!window_timer_.is_armed()) {
    window_start_ = get_monotonic_time();
    window_timer_.arm_at(window_start_ + kWindow);
  }
  size_t index = 0;
  while (index < kCandidateCount && (tokens_[index] != key.token || weights_[index] == 0 ||
                                     candidates_[index].table_id != key.table_id)) {
    ++index;
  }
  if (index == kCandidateCount) {
    index = std::ranges::min_element(weights_) - weights_.begin();
    tokens_[index] = key.token;
    candidates_[index] = {key.table_id, std::string(key.bytes)};
  }
  ++sample_count_;
  ++weights_[index];
  ++(is_write ? candidates_[index].write_count : candidates_[index].read_count);
}

void HotKeyMonitor::close_window() {
  const MonotonicTime now = get_monotonic_time();
  const double rate_per_sample =
      kMeanSampleInterval / to_seconds(now - std::exchange(window_start_, now));
  const double core_rate = std::exchange(sample_count_, 0) * rate_per_sample;
  top_partitions_.clear();
  for (size_t index = 0; index < kCandidateCount; ++index) {
    if (std::exchange(weights_[index], 0) == 0) continue;
    Candidate& candidate = candidates_[index];
    top_partitions_.push_back({candidate.table_id, tokens_[index], std::move(candidate.key),
                               candidate.read_count * rate_per_sample,
                               candidate.write_count * rate_per_sample});
  }
  std::ranges::sort(top_partitions_, std::greater(), &PartitionRate::get_total_rate);

  const std::vector<HotKey> previous_keys = std::exchange(hot_keys_, {});
  for (const PartitionRate& partition : top_partitions_) {
    const double rate = partition.get_total_rate();
    if (rate < hot_key_rate_ || hot_keys_.size() == kMaxHotKeyCount) break;
    const auto previous = std::ranges::find_if(previous_keys, [&](const HotKey& hot_key) {
      return hot_key.token == partition.token && hot_key.table_id == partition.table_id;
    });
    hot_keys_.push_back(
        previous != previous_keys.end() ? *previous : HotKey{partition.table_id, partition.token});
    hot_keys_.back().is_dominant =
        rate >= kMinDominantShare * core_rate && core_rate - rate >= kMinProtectedRate;
  }
  hot_key_count_.set_value(static_cast<int64_t>(hot_keys_.size()));

  if (!top_partitions_.empty()) window_timer_.arm_at(now + kWindow);
  if (hot_keys_.empty()) {
    probe_timer_.cancel();
  } else if (!probe_timer_.is_armed()) {
    period_start_ = now;
    probe_count_ = overloaded_probe_count_ = 0;
    probe_timer_.arm_at(now + kProbeInterval);
  }
}

void HotKeyMonitor::probe_load() {
  const MonotonicTime now = get_monotonic_time();
  const Duration delay = now - probe_timer_.get_deadline();
  overloaded_probe_count_ += delay > kOverloadDelay || has_backlog_();
  if (++probe_count_ == kProbesPerPeriod) {
    adjust_limits(2 * overloaded_probe_count_ > kProbesPerPeriod,
                  to_seconds(now - std::exchange(period_start_, now)));
    probe_count_ = overloaded_probe_count_ = 0;
  }
  for (HotKey& hot_key : hot_keys_) {
    hot_key.credit = hot_key.limit_per_second.value_or(0) * to_seconds(kProbeInterval + delay);
  }
  probe_timer_.arm_at(now + kProbeInterval);
}

void HotKeyMonitor::adjust_limits(bool is_overloaded, double period_seconds) {
  for (HotKey& hot_key : hot_keys_) {
    const double offered_rate = std::exchange(hot_key.offered_count, 0) / period_seconds;
    const double admitted_rate = std::exchange(hot_key.admitted_count, 0) / period_seconds;
    std::optional<double>& limit = hot_key.limit_per_second;
    if (is_overloaded && hot_key.is_dominant) {
      limit = std::max(kMinLimitPerSecond, kLimitDecreaseFactor * admitted_rate);
    } else if (limit) {
      *limit *= kLimitIncreaseFactor;
      if (*limit > 2 * offered_rate) limit.reset();
    }
  }
}

}  // namespace widecore::replication
