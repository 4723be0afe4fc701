#include "backup/restored_floors.h"

#include <algorithm>

#include "model/alias.h"
#include "model/features.h"
#include "runtime/unix_time.h"

namespace widecore::backup {
namespace {

// Returns a time before which all tombstones of `source` were written that the snapshot omits.
WallSeconds find_purged_horizon(const SnapshotManifest& manifest, const TableSchema& source) {
  const std::optional<SnapshotOrigin>& origin = manifest.origin;
  // Release 0.1.0 recorded no time, and 0.2.0 purged until the unrecorded end of a snapshot.
  if (!origin || (!origin->is_automatic() &&
                  !is_feature_enabled(manifest.schema, Feature::first_write_times))) {
    return UINT32_MAX;
  }
  const auto placement = origin->placements.find(source.keyspace);
  const auto grace = origin->gc_grace_seconds.find(source.table_id);
  if (placement == origin->placements.end() || grace == origin->gc_grace_seconds.end()) {
    return UINT32_MAX;
  }
  WallSeconds horizon = 0;
  for (const ReplicatedRange& range : placement->second.ranges) {
    horizon = std::max(horizon, range.final_horizon);
  }
  return horizon - std::min(horizon, grace->second);
}

}  // namespace

void add_restored_floors(const SnapshotManifest& manifest, const TableSchema& source,
                         const Schema& schema, TableId target_id, WallSeconds max_time,
                         FloorChange& change) {
  const TimestampFloors& source_floors = *manifest.schema.timestamp_floors;
  const Timestamp max_floor = to_microseconds(max_time * 1s);
  const Timestamp floor = std::min(source_floors.get_floor(source.table_id), max_floor);
  Timestamp estimate = std::min(source_floors.get_estimated_floor(source.table_id), max_floor);
  if (!is_feature_enabled(manifest.schema, Feature::timestamp_floors) ||
      source_floors.is_estimate_pending(source.table_id)) {
    estimate = estimate_floor(find_purged_horizon(manifest, source), max_time);
  }
  const TimestampFloors& floors = *schema.timestamp_floors;
  if (floor > floors.get_floor(target_id)) change.raised_floors[target_id] = floor;
  if (estimate > floors.get_estimated_floor(target_id)) {
    change.estimated_floors[target_id] = estimate;
  }
  // A table whose measurement was pending had only just been added.
  if (source.max_missed_timestamp != kMissingTimestamp) {
    change.raised_missed_timestamps[target_id] = source.max_missed_timestamp == kUnmeasuredTimestamp
                                                     ? get_wall_microseconds()
                                                     : source.max_missed_timestamp;
  }
}

}  // namespace widecore::backup
