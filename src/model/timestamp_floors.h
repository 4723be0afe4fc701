#pragma once

#include <map>
#include <optional>

#include "base/serialization.h"
#include "model/cell.h"

// A client cannot write a value with a timestamp at or below its table's floor, and no tombstone
// above the floor is purged. So no late write revives a deleted row. See docs/manual/purging.md.
namespace widecore {

struct Schema;

// A SchemaChange that only nodes propose.
struct FloorChange {
  // Ignored for a table that no longer exists, or whose floor is not lower.
  std::map<TableId, Timestamp> raised_floors;
  // Lowers all floors to at most this timestamp, after clocks were fast.
  std::optional<Timestamp> max_floor{};
  WIDECORE_FIELDS(raised_floors, max_floor)
};

class TimestampFloors {
 public:
  // The raises of each table that are remembered for get_floor_at().
  static constexpr size_t kMaxRaiseCount = 8;

  // Schema::change_count after the last FloorChange.
  uint64_t get_version() const { return version_; }
  Timestamp get_max_floor() const { return max_floor_; }
  // These return kMissingTimestamp if the table has no floor.
  Timestamp get_floor(TableId table_id) const { return get_floor_at(table_id, version_); }
  // A lower bound of the floor that the table had at `version`.
  Timestamp get_floor_at(TableId table_id, uint64_t version) const;

  // `schema` already counts `change`. The floors of the tables that it lacks are removed.
  void apply_change(const FloorChange& change, const Schema& schema);

 private:
  uint64_t version_ = 0;
  Timestamp max_floor_ = kMissingTimestamp;
  std::map<TableId, std::map<uint64_t, Timestamp>> raises_;  // The inner key is the version.

 public:
  WIDECORE_FIELDS(version_, max_floor_, raises_)
};

}  // namespace widecore
