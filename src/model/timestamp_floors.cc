#include "model/timestamp_floors.h"

#include <algorithm>
#include <set>

#include "model/schema.h"
#include "model/table_options.h"

namespace widecore {

Timestamp TimestampFloors::get_floor_at(TableId table_id, uint64_t version) const {
  const auto table = raises_.find(table_id);
  if (table == raises_.end()) return kMissingTimestamp;
  const auto later_raise = table->second.upper_bound(version);
  return later_raise == table->second.begin() ? kMissingTimestamp : std::prev(later_raise)->second;
}

Timestamp TimestampFloors::get_estimated_floor(TableId table_id) const {
  const auto entry = estimated_floors_.find(table_id);
  return entry == estimated_floors_.end() ? kMissingTimestamp : entry->second;
}

Timestamp TimestampFloors::get_write_floor(const TableSchema& table) const {
  const Timestamp floor = get_floor(table.table_id);
  const Timestamp estimate = get_estimated_floor(table.table_id);
  return estimate > floor && !ignores_estimated_floor(table.options) ? estimate : floor;
}

void TimestampFloors::apply_change(const FloorChange& change, const Schema& schema) {
  version_ = schema.change_count;
  for (const auto& [table_id, floor] : change.raised_floors) {
    if (floor > get_floor(table_id)) raises_[table_id][version_] = floor;
  }
  for (const auto& [table_id, floor] : change.estimated_floors) {
    if (floor > get_estimated_floor(table_id)) estimated_floors_[table_id] = floor;
  }
  if (change.completes_estimation) estimation_.reset();
  std::set<TableId> table_ids;
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    for (const auto& [name, table] : keyspace->tables) table_ids.insert(table->table_id);
  }
  const auto is_absent = [&](const auto& entry) { return !table_ids.contains(entry.first); };
  std::erase_if(raises_, is_absent);
  std::erase_if(estimated_floors_, is_absent);
  for (auto& [table_id, raises] : raises_) {
    if (raises.size() > kMaxRaiseCount) raises.erase(raises.begin());
  }
  limit_floors(change.max_floor.value_or(std::numeric_limits<Timestamp>::max()));
}

// Also computes max_floor_.
void TimestampFloors::limit_floors(Timestamp max_floor) {
  max_floor_ = kMissingTimestamp;
  const auto limit_floor = [&](Timestamp& floor) {
    floor = std::min(floor, max_floor);
    max_floor_ = std::max(max_floor_, floor);
  };
  for (auto& [table_id, raises] : raises_) {
    for (auto& [raise_version, floor] : raises) limit_floor(floor);
  }
  for (auto& [table_id, floor] : estimated_floors_) limit_floor(floor);
}

TimestampFloors TimestampFloors::select_table(TableId table_id) const {
  TimestampFloors result;
  result.version_ = version_;
  result.estimation_ = estimation_;
  if (const auto entry = raises_.find(table_id); entry != raises_.end()) {
    result.raises_.insert(*entry);
  }
  if (const auto entry = estimated_floors_.find(table_id); entry != estimated_floors_.end()) {
    result.estimated_floors_.insert(*entry);
  }
  result.limit_floors(max_floor_);
  return result;
}

Timestamp estimate_floor(WallSeconds horizon, WallSeconds max_time) {
  using std::chrono::seconds;
  if (horizon == 0) return kMissingTimestamp;
  const seconds floor = std::min<seconds>(seconds(horizon) + kMaxTimestampLead, seconds(max_time));
  return std::chrono::microseconds(floor).count();
}

}  // namespace widecore
