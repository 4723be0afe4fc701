#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/random.h"
#include "model/read_command.h"

// A naive model of one partition. It keeps every change and evaluates them on each read, without
// the product's merge. Timestamps must be distinct.
namespace widecore::storage {

// A cell, a row marker or a tombstone.
struct Change {
  enum class Kind : uint8_t { cell, row_marker, range_deletion, row_deletion, partition_deletion };

  Kind kind = Kind::cell;
  // The row, the start of the range, or empty for a static cell.
  std::string position;
  std::string end_position;
  Liveness liveness;
  ColumnId column_id = 0;
  std::string path;
  std::string value;
  bool is_deleted = false;
};

struct LiveRow {
  std::string position;
  std::vector<std::string> cells;  // Formatted, in order.

  bool operator==(const LiveRow&) const = default;
};
std::ostream& operator<<(std::ostream& stream, const LiveRow& row);

struct LiveData {
  std::vector<std::string> static_cells;
  std::vector<LiveRow> rows;  // Ascending.
};

class ReferencePartition {
 public:
  void apply_changes(const std::vector<Change>& changes);
  // Ignores byte limits.
  LiveData select_live_data(const Slice& slice, WallSeconds now) const;

 private:
  std::map<std::string, std::vector<Change>> changes_by_position_;
  std::vector<Change> wide_deletions_;  // Of ranges and of the partition.
};

ByteBuffer encode_changes(const std::vector<Change>& changes);
LiveData decode_live_data(Bytes partition, WallSeconds now);

// Positions of a table with two clustering columns.
std::string make_group_prefix(uint8_t group);
std::string make_row_position(uint8_t group, uint16_t index);

// Draws mutations and slices of all kinds.
class WorkloadGenerator {
 public:
  static constexpr WallSeconds kMaxNow = 2000;

  explicit WorkloadGenerator(uint64_t seed) : random_(seed) {}

  // The partition has up to `group_count` groups of `group_size` rows.
  std::vector<Change> draw_changes(uint8_t group_count, uint16_t group_size);
  // The slice points into `ranges`.
  Slice draw_slice(uint8_t group_count, uint16_t group_size, ByteBuffer& ranges);

 private:
  Change draw_change(uint8_t group_count, uint16_t group_size);
  std::string draw_boundary(uint8_t group_count, uint16_t group_size);

  Random random_;
  int64_t change_count_ = 0;
};

}  // namespace widecore::storage
