#include "convergence/purge/floor_candidates.h"

#include <algorithm>

namespace widecore::convergence {

size_t FloorCandidates::get_unit_index(Timestamp timestamp) {
  // PurgeStatisticsBuilder marks the expiring cells with version numbers in this way.
  if (timestamp == storage::kMaxTimestamp) return 0;
  return 1 + storage::get_time_unit_index(timestamp);
}

void FloorCandidates::record_units(const storage::PurgeStatistics& statistics) {
  for (const storage::TombstoneBucket& bucket : statistics.tombstone_buckets) {
    unit_sizes_[get_unit_index(bucket.max_timestamp)] += bucket.size;
  }
}

Timestamp FloorCandidates::find_floor(const storage::PurgeStatistics& statistics) const {
  const size_t main_unit_index = std::ranges::max_element(unit_sizes_) - unit_sizes_.begin();
  Timestamp floor = kMissingTimestamp;
  for (const storage::TombstoneBucket& bucket : statistics.tombstone_buckets) {
    if (bucket.max_time >= horizon_) continue;
    // A stray timestamp in a finer unit, such as the default of cqlsh, must not raise the floor.
    const size_t unit_index = std::min(main_unit_index, get_unit_index(bucket.max_timestamp));
    if (bucket.max_timestamp <= max_seconds_ * kTicksPerSecond[unit_index]) {
      floor = std::max(floor, bucket.max_timestamp);
    }
  }
  return floor;
}

}  // namespace widecore::convergence
