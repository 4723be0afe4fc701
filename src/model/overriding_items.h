#pragma once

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

// Returns the positions that the partition `write` changes, as a Slice::ranges value.
ByteBuffer encode_written_ranges(Bytes write);

// `stored` has the header and any part of encode_written_ranges() of the stored partition. Returns
// those of its items from `timestamps.min` on that compete with `write`. A tombstone is narrowed to
// what `write` changes, and comes with the newer items of its scope. Deletion and expiry times are
// raised to `now`. A live item gets the least timestamp that keeps it above `write` and the
// returned tombstones. So it replaces only the loaded items that those remove, and does not join
// the others, which would duplicate the elements of a list. Errors: invalid_argument: such an item
// is a placeholder: see model/omitted_cells.h.
Result<ByteBuffer> select_overriding_items(Bytes write, TimestampRange timestamps, Bytes stored,
                                           WallSeconds now);

}  // namespace widecore
