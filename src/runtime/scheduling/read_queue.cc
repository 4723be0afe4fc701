#include "runtime/scheduling/read_queue.h"

#include <algorithm>
#include <cmath>

namespace widecore {
namespace {

// The latency of a slow device, or as a saturated core sees it, varies by this factor without a
// queue.
constexpr int kLatencySpread = 4;
// The base latency grows by this part in a period, until a faster read lowers it.
constexpr int kBaseGrowthDivisor = 32;
// Consecutive reads that exceed the target by this factor lower the depth within a period.
constexpr int kSlowLatencyFactor = 2;
// The target exceeds the unavoidable latency by this part. With more, the cores of a saturated
// device would all raise their depths.
constexpr int kUnavoidableMarginDivisor = 16;
constexpr uint32_t kMinUnavoidableReadCount = 16;
// It is forgotten once this many reads were in consecutive periods with at most this fraction of
// it.
constexpr uint32_t kMinRecoveredReadCount = 64;
constexpr double kRecoveryFraction = 0.75;

}  // namespace

Semaphore::Awaiter ReadQueue::acquire_slot() {
  const auto unit_count = static_cast<size_t>(kUnitCount / depth_);
  // Once this read fills the queue, further ones may wait with their callers.
  was_full_ |= units_.get_available_units() < 2 * unit_count;
  return units_.acquire(unit_count);
}

void ReadQueue::record_latency(Duration latency) {
  base_latency_ = std::min(base_latency_, latency);
  period_.latency += latency;
  ++period_.read_count;
  // A queue can grow within a report period until it makes log syncs late. A pause of this core
  // makes only the reads in flight slow, so it takes more than those.
  const Duration target_latency = get_target_latency();
  if (latency <= kSlowLatencyFactor * target_latency) {
    consecutive_slow_read_count_ = 0;
    return;
  }
  const double used_depth = depth_ * (kUnitCount - units_.get_available_units()) / kUnitCount;
  if (consecutive_slow_read_count_++ == 0) initial_used_depth_ = used_depth;
  if (consecutive_slow_read_count_ > std::max(initial_used_depth_ + 1, 2 * kMinDepth) &&
      depth_ > 2 * kMinDepth) {
    consecutive_slow_read_count_ = 0;
    depth_ = std::max(used_depth * to_seconds(target_latency) / to_seconds(latency), 2 * kMinDepth);
  }
}

Duration ReadQueue::get_target_latency() const {
  return std::max({base_latency_ + max_added_latency_, base_latency_ * kLatencySpread,
                   unavoidable_latency_ + unavoidable_latency_ / kUnavoidableMarginDivisor});
}

ReadLatency ReadQueue::adjust_depth(ReadLatency other_cores) {
  if (period_.read_count == 0) return {};
  const LatencySum period = std::exchange(period_, {});
  const Duration target_latency = get_target_latency();
  const bool had_min_depth = depth_ == kMinDepth;
  // A core takes the queue of the other cores for the device's own latency, and raises its target.
  // So the least target applies to the delay that all cores see, which excludes a busy core's own.
  const double ratio = std::min(
      to_seconds(target_latency) / to_seconds(period.get_mean()),
      to_seconds(other_cores.target) / to_seconds(std::min(period.get_mean(), other_cores.mean)));
  if (ratio < 1) {
    // The additive term gives a stable depth to cores whose targets differ.
    depth_ = (depth_ + 0.5) * std::sqrt(ratio);
  } else {
    depth_ += 1;
  }
  depth_ = std::clamp(depth_, kMinDepth, kMaxDepth);
  // A smaller excess can be the queue of a few other cores, which would then raise their targets
  // too.
  const bool is_far_above_base =
      period.get_mean() > kSlowLatencyFactor * (base_latency_ + max_added_latency_);
  update_unavoidable_latency(period, had_min_depth && depth_ == kMinDepth && is_far_above_base);
  // A standing queue is in every sample, and must not become the base.
  if (!std::exchange(was_full_, false)) base_latency_ += base_latency_ / kBaseGrowthDivisor + 1us;
  return {period.get_mean(), get_target_latency()};
}

void ReadQueue::update_unavoidable_latency(LatencySum period, bool is_at_min_depth) {
  min_depth_reads_ = is_at_min_depth ? LatencySum{min_depth_reads_.latency + period.latency,
                                                  min_depth_reads_.read_count + period.read_count}
                                     : LatencySum();
  if (min_depth_reads_.read_count >= kMinUnavoidableReadCount)
    unavoidable_latency_ = std::exchange(min_depth_reads_, {}).get_mean();
  // A lower mean may include this core's queue, so it is no new value.
  recovered_read_count_ = period.get_mean() < kRecoveryFraction * unavoidable_latency_
                              ? recovered_read_count_ + period.read_count
                              : 0;
  if (recovered_read_count_ >= kMinRecoveredReadCount) unavoidable_latency_ = {};
}

}  // namespace widecore
