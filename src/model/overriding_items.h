#pragma once

#include <set>

#include "base/result.h"
#include "model/partition_format.h"

// Selects the stored items that decide the effect of a write. After a merge of the write and these
// items into any partition, the cells that the write changes have no version that the stored
// partition would hide. Other rows of that partition are unchanged.
namespace widecore {

// The least and the greatest timestamp of the items of a write.
struct TimestampRange {
  Timestamp min = kMissingTimestamp;
  Timestamp max = kMissingTimestamp;
};

struct CopyTimes {
  WallSeconds now = 0;  // The deletion time of the copied tombstones.
  // A value counts as expired only before this time, which a majority of the clocks must have
  // reached. Its copy has this expiry and no value.
  WallSeconds min_expiry = 0;
};

// Returns the positions that the partition `write` changes, as a Slice::ranges value.
ByteBuffer encode_written_ranges(Bytes write);

// `stored` has the header and any part of encode_written_ranges() of the stored partition. Returns
// those of its items from `timestamps.min` on that compete with `write`, except for the partition
// tombstone. A tombstone comes with the newer items of its scope. A live item gets the least
// timestamp that keeps it above `write` and the stored tombstones. So it replaces only the loaded
// items that those remove, and does not join the others, which would duplicate the elements of a
// list. Errors: invalid_argument: such an item is a placeholder: see model/omitted_cells.h.
Result<ByteBuffer> select_overriding_items(Bytes write, TimestampRange timestamps, Bytes stored,
                                           CopyTimes times);

// Returns the partition tombstone of `stored`, narrowed to what `write` changes, or an empty
// partition if that is below `min_timestamp`. It deletes loaded rows, so it must not be stored
// before the select_overriding_items() of all parts of the partition.
ByteBuffer select_overriding_tombstone(Bytes write, Timestamp min_timestamp, Bytes stored,
                                       WallSeconds now);

// Returns what `write` changes in those of the multi-cell columns `column_ids` in which a row of
// `items` has a cell. A wider deletion becomes the tombstone of such a column.
ByteBuffer select_column_changes(Bytes write, Bytes items, const std::set<ColumnId>& column_ids);

// Returns the items of `partition` whose timestamps are in `timestamps`.
ByteBuffer select_items_in_range(Bytes partition, TimestampRange timestamps);

}  // namespace widecore
