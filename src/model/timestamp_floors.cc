#include "model/timestamp_floors.h"

#include <algorithm>
#include <set>

#include "model/schema.h"

namespace widecore {

Timestamp TimestampFloors::get_floor_at(TableId table_id, uint64_t version) const {
  const auto table = raises_.find(table_id);
  if (table == raises_.end()) return kMissingTimestamp;
  const auto later_raise = table->second.upper_bound(version);
  return later_raise == table->second.begin() ? kMissingTimestamp : std::prev(later_raise)->second;
}

void TimestampFloors::apply_change(const FloorChange& change, const Schema& schema) {
  version_ = schema.change_count;
  for (const auto& [table_id, floor] : change.raised_floors) {
    if (floor > get_floor(table_id)) raises_[table_id][version_] = floor;
  }
  std::set<TableId> table_ids;
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    for (const auto& [name, table] : keyspace->tables) table_ids.insert(table->table_id);
  }
  std::erase_if(raises_, [&](const auto& entry) { return !table_ids.contains(entry.first); });
  max_floor_ = kMissingTimestamp;
  for (auto& [table_id, raises] : raises_) {
    if (raises.size() > kMaxRaiseCount) raises.erase(raises.begin());
    for (auto& [raise_version, floor] : raises) {
      floor = std::min(floor, change.max_floor.value_or(floor));
      max_floor_ = std::max(max_floor_, floor);
    }
  }
}

}  // namespace widecore
