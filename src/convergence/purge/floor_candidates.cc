#include "convergence/purge/floor_candidates.h"

#include <algorithm>

namespace widecore::convergence {

FloorCandidates::FloorCandidates(WallSeconds horizon, int64_t max_seconds, Timestamp current_floor)
    : horizon_(horizon), max_seconds_(max_seconds), current_floor_(current_floor) {
  // The items that raised it may have been purged.
  record_latest_timestamp(current_floor);
}

size_t FloorCandidates::get_unit_index(Timestamp timestamp) {
  // PurgeStatisticsBuilder marks the expiring cells with version numbers in this way.
  if (timestamp == storage::kMaxTimestamp) return 0;
  return 1 + storage::get_time_unit_index(timestamp);
}

int64_t FloorCandidates::convert_to_microseconds(Timestamp timestamp) {
  const int64_t ticks_per_second =
      storage::kTicksPerSecond[storage::get_time_unit_index(timestamp)];
  return std::max<Timestamp>(timestamp, 0) * (kTicksPerSecond.back() / ticks_per_second);
}

void FloorCandidates::record_latest_timestamp(Timestamp timestamp) {
  int64_t& latest_time = latest_times_[get_unit_index(timestamp)];
  latest_time = std::max(latest_time, convert_to_microseconds(timestamp));
}

bool FloorCandidates::is_followed_by_coarser_unit(Timestamp timestamp) const {
  for (size_t index = get_unit_index(current_floor_); index < get_unit_index(timestamp); ++index) {
    if (latest_times_[index] > convert_to_microseconds(timestamp)) return true;
  }
  return false;
}

void FloorCandidates::record_units(const storage::PurgeStatistics& statistics) {
  for (const storage::TombstoneBucket& bucket : statistics.tombstone_buckets) {
    unit_sizes_[get_unit_index(bucket.max_timestamp)] += bucket.size;
    if (bucket.size == 0) record_latest_timestamp(bucket.max_timestamp);
  }
}

Timestamp FloorCandidates::find_floor(const storage::PurgeStatistics& statistics) const {
  const size_t main_unit_index = std::ranges::max_element(unit_sizes_) - unit_sizes_.begin();
  Timestamp floor = kMissingTimestamp;
  for (const storage::TombstoneBucket& bucket : statistics.tombstone_buckets) {
    if (bucket.max_time >= horizon_ || is_followed_by_coarser_unit(bucket.max_timestamp)) continue;
    // A stray timestamp in a finer unit, such as the default of cqlsh, must not raise the floor.
    const size_t unit_index = std::min(main_unit_index, get_unit_index(bucket.max_timestamp));
    if (bucket.max_timestamp <= max_seconds_ * kTicksPerSecond[unit_index]) {
      floor = std::max(floor, bucket.max_timestamp);
    }
  }
  return floor;
}

}  // namespace widecore::convergence
