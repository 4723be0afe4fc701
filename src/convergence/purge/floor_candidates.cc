#include "convergence/purge/floor_candidates.h"

#include <algorithm>

namespace widecore::convergence {

// The boundaries are the year 5138 in the coarser unit, and 1973 in the finer one.
size_t FloorCandidates::get_unit_index(Timestamp timestamp) {
  // PurgeStatisticsBuilder marks the expiring cells with version numbers in this way.
  if (timestamp == storage::kMaxTimestamp) return 0;
  if (timestamp < 100'000'000'000) return 1;
  return timestamp < 100'000'000'000'000 ? 2 : 3;
}

void FloorCandidates::record_units(const storage::PurgeStatistics& statistics) {
  for (const storage::TombstoneBucket& bucket : statistics.tombstone_buckets) {
    uint64_t& purge_time = latest_purge_times_[get_unit_index(bucket.max_timestamp)];
    purge_time = std::max(purge_time, bucket.max_time);
  }
}

Timestamp FloorCandidates::find_floor(const storage::PurgeStatistics& statistics) const {
  Timestamp floor = kMissingTimestamp;
  for (const storage::TombstoneBucket& bucket : statistics.tombstone_buckets) {
    if (bucket.max_time >= horizon_) continue;
    // The coarsest unit in use since this bucket applies. So a stray timestamp in a finer unit,
    // such as the default of cqlsh, raises no floor above the writes that followed it.
    size_t unit_index = 0;
    while (unit_index < get_unit_index(bucket.max_timestamp) &&
           latest_purge_times_[unit_index] < bucket.max_time) {
      ++unit_index;
    }
    if (bucket.max_timestamp <= max_seconds_ * kTicksPerSecond[unit_index]) {
      floor = std::max(floor, bucket.max_timestamp);
    }
  }
  return floor;
}

}  // namespace widecore::convergence
