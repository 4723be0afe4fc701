#pragma once

#include <optional>

#include "model/read_command.h"

namespace widecore::storage {

// The kinds of read that a RowSubset can serve without examining its rows.
enum class ReadPattern : uint8_t {
  grouped,       // The first live row of every group.
  leading_rows,  // A limited number of rows from the start of the partition.
  group_rows,    // A limited number of rows from the start of a group.
  other,
};

// Describes the rows that the row cache keeps of a *demoted* partition: all rows up to the
// `leading_row_count`-th live row of the partition, and up to the `group_depth`-th of each group.
// A row counts only if it is still live at `valid_until`, so until then a read with such a limit
// ends before any omitted row. That remains true after a merge with a change that has only such
// rows. The header and all range tombstones are kept.
struct RowSubset {
  static constexpr uint32_t kMaxRowCount = UINT8_MAX;

  // Of an encoded partition.
  struct Sizes {
    size_t leading_bytes = 0;  // The header and the leading rows.
    size_t heads_bytes = 0;    // With a `group_depth` of 1 and no leading rows.
    size_t heads_and_leading_bytes = 0;
    size_t subset_bytes = 0;
  };

  static ReadPattern classify_read(const Slice& slice, uint8_t group_component_count);

  bool is_whole_partition() const { return group_depth == 0; }
  // Tells whether `command` has the same result on the subset as on the partition.
  bool can_serve_read(const ReadCommand& command) const;
  // For any other read: returns a read of the subset whose result, unless it `has_more`, includes
  // all entries that `command` selects from the partition. Its ranges are stored in `ranges`.
  std::optional<ReadCommand> make_leading_read(const ReadCommand& command,
                                               ByteBuffer& ranges) const;
  bool can_merge_change(Bytes change) const;

  // `partition` is whole, or a subset that includes this one. It must hold nothing that its
  // partition tombstone covers.
  void select_rows(Bytes partition, ByteBuffer& output) const;
  Sizes measure_sizes(Bytes partition) const;

  WallSeconds valid_until = 0;
  uint8_t group_component_count = 0;
  uint8_t group_depth = 0;
  uint8_t leading_row_count = 0;
};

}  // namespace widecore::storage
