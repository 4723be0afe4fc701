#pragma once

#include "backup/snapshot_format.h"

namespace widecore::backup {

// A snapshot omits purged tombstones, so the table that receives it needs their timestamp floor.
// It also lacks the writes that `source` has missed through an alias.
// Adds to `change` what table `target_id` of `schema` lacks of the floors of `source` in
// `manifest`. No floor exceeds `max_time`. The origin of `manifest`, if any, must have its final
// horizons.
void add_restored_floors(const SnapshotManifest& manifest, const TableSchema& source,
                         const Schema& schema, TableId target_id, WallSeconds max_time,
                         FloorChange& change);

}  // namespace widecore::backup
