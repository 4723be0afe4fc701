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

}  // namespace

Semaphore::Awaiter ReadQueue::acquire_slot() {
  const auto unit_count = static_cast<size_t>(kUnitCount / depth_);
  // Once this read fills the queue, further ones may wait with their callers.
  was_full_ |= units_.get_available_units() < 2 * unit_count;
  return units_.acquire(unit_count);
}

void ReadQueue::record_latency(Duration latency) {
  base_latency_ = std::min(base_latency_, latency);
  latency_sum_ += latency;
  ++read_count_;
  // A queue can grow within a report period until it makes log syncs late. A pause of this core
  // makes only the reads in flight slow, so it takes more of them than the depth.
  const Duration target_latency = get_target_latency();
  consecutive_slow_read_count_ =
      latency > 2 * target_latency ? consecutive_slow_read_count_ + 1 : 0;
  if (consecutive_slow_read_count_ > depth_ && depth_ > 2 * kMinDepth) {
    consecutive_slow_read_count_ = 0;
    depth_ = std::max(depth_ * to_seconds(target_latency) / to_seconds(latency), 2 * kMinDepth);
  }
}

Duration ReadQueue::get_target_latency() const {
  return std::max(base_latency_ + max_added_latency_, base_latency_ * kLatencySpread);
}

void ReadQueue::adjust_depth() {
  if (read_count_ == 0) return;
  const Duration mean_latency = std::exchange(latency_sum_, {}) / std::exchange(read_count_, 0);
  const Duration target_latency = get_target_latency();
  const bool had_min_depth = depth_ == kMinDepth;
  // The additive term gives a stable depth to cores whose targets differ.
  depth_ += 1;
  if (mean_latency > target_latency) {
    depth_ *= std::sqrt(to_seconds(target_latency) / to_seconds(mean_latency));
  }
  depth_ = std::clamp(depth_, kMinDepth, kMaxDepth);
  // After a whole period at the least depth, this core's reads are not the cause of the latency.
  // Other cores or background work may be, for a few periods, so the base rises in steps.
  if (had_min_depth && depth_ == kMinDepth) {
    base_latency_ = std::min(mean_latency, 2 * base_latency_ + 1us);
  }
  // A standing queue is in every sample, and must not become the base.
  if (!std::exchange(was_full_, false)) base_latency_ += base_latency_ / kBaseGrowthDivisor + 1us;
}

}  // namespace widecore
