#pragma once

#include <chrono>
#include <map>
#include <optional>

#include "base/serialization.h"
#include "model/cell.h"

// A client cannot write a value with a timestamp at or below its table's floor, and no tombstone or
// expired cell above the floor is purged. So no late write revives a row. Releases before 0.4.0
// purged without a floor, so their tables also have an *estimated floor*. See
// docs/internals/purging.md.
namespace widecore {

struct Schema;
struct TableSchema;

// How far the timestamp of a client's write may be ahead of its coordinator's clock.
inline constexpr std::chrono::hours kMaxTimestampLead{72};

// A SchemaChange that only nodes propose.
struct FloorChange {
  // Ignored for a table that no longer exists, or whose floor is not lower.
  std::map<TableId, Timestamp> raised_floors;
  // Lowers all floors to at most this timestamp, after clocks were fast.
  std::optional<Timestamp> max_floor{};
  // Like `raised_floors`, for the estimated floors.
  std::map<TableId, Timestamp> estimated_floors{};
  // Whether `estimated_floors` covers all tables whose estimate is pending.
  bool completes_estimation = false;
  // Like `raised_floors`, for TableSchema::max_missed_timestamp. The change fails with
  // `unavailable` while that of such a table is unmeasured.
  std::map<TableId, Timestamp> raised_missed_timestamps{};
  // Like `max_floor`, for those that are measured.
  std::optional<Timestamp> missed_timestamp_limit{};
  WIDECORE_FIELDS(raised_floors, max_floor, estimated_floors, completes_estimation,
                  raised_missed_timestamps, missed_timestamp_limit)
};

// The estimates that an upgrade to Feature::timestamp_floors has yet to commit.
struct FloorEstimation {
  TableId table_id_limit;  // The tables from this id on were created after the upgrade.
  // Whether the nodes have recorded what a table purged before a raise of its gc_grace_seconds.
  bool has_former_horizons = false;
  WIDECORE_FIELDS(table_id_limit, has_former_horizons)
};

class TimestampFloors {
 public:
  // The raises of each table that are remembered for get_floor_at().
  static constexpr size_t kMaxRaiseCount = 8;

  // Schema::change_count after the last FloorChange.
  uint64_t get_version() const { return version_; }
  // The greatest floor or estimated floor of any table.
  Timestamp get_max_floor() const { return max_floor_; }
  // These return kMissingTimestamp if the table has no such floor.
  Timestamp get_floor(TableId table_id) const { return get_floor_at(table_id, version_); }
  // A lower bound of the floor that the table had at `version`.
  Timestamp get_floor_at(TableId table_id, uint64_t version) const;
  Timestamp get_estimated_floor(TableId table_id) const;
  // The greatest timestamp with which a client cannot write a value to `table`.
  Timestamp get_write_floor(const TableSchema& table) const;

  const std::optional<FloorEstimation>& get_pending_estimation() const { return estimation_; }
  bool is_estimate_pending(TableId table_id) const {
    return estimation_ && table_id < estimation_->table_id_limit;
  }
  void start_estimation(FloorEstimation estimation) { estimation_ = estimation; }

  // `schema` already counts `change`. The floors of the tables that it lacks are removed.
  void apply_change(const FloorChange& change, const Schema& schema);
  // Returns a copy without the floors of other tables.
  TimestampFloors select_table(TableId table_id) const;

 private:
  void limit_floors(Timestamp max_floor);

  uint64_t version_ = 0;
  Timestamp max_floor_ = kMissingTimestamp;
  std::map<TableId, std::map<uint64_t, Timestamp>> raises_;  // The inner key is the version.
  std::map<TableId, Timestamp> estimated_floors_;
  std::optional<FloorEstimation> estimation_;

 public:
  WIDECORE_FIELDS(version_, max_floor_, raises_, estimated_floors_, estimation_)
};

// Returns the estimated floor of a table that has purged the tombstones from before `horizon`, or
// kMissingTimestamp if `horizon` is 0. It is at most `max_time`, so that new writes stay above it.
Timestamp estimate_floor(WallSeconds horizon, WallSeconds max_time);

}  // namespace widecore
