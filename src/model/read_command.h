#pragma once

#include <limits>
#include <string>
#include <vector>

#include "base/serialization.h"
#include "model/cell.h"
#include "model/position.h"
#include "model/token.h"

// What a replica is asked for and what it returns. Commands do not own their Bytes members.
namespace widecore {

inline constexpr uint32_t kNoRowLimit = std::numeric_limits<uint32_t>::max();
inline constexpr uint32_t kDefaultByteLimit = 256_KiB;

// Selects entries of a partition. The partition header is always returned.
struct Slice {
  // Ascending, disjoint ranges from append_range(), also for a reversed read. No bytes select the
  // whole partition; a single empty range selects the header alone.
  Bytes ranges;
  // The read stops after this many live rows, which must be at least 1.
  uint32_t row_limit = kNoRowLimit;
  // If not 0, rows with this many equal leading components form a group, and everything in a group
  // after its first live row is omitted. A reversed read ignores it.
  uint8_t group_component_count = 0;
  // Limits apply from the end of the ranges. The result's entries still ascend.
  bool is_reversed = false;
  WIDECORE_FIELDS(ranges, row_limit, group_component_count, is_reversed)
};

inline void append_range(ByteBuffer& ranges, PositionRange range) {
  append_sized_bytes(ranges, range.start);
  append_sized_bytes(ranges, range.end);
}

inline PositionRange read_range(ByteReader& reader) {
  return {reader.read_sized_bytes(), reader.read_sized_bytes()};
}

// Appends the parts of `ranges` (a Slice::ranges value) that lie in `bounds`, as such a value.
// Returns false, and appends one empty range, if there are none.
bool intersect_ranges(Bytes ranges, PositionRange bounds, ByteBuffer& output);

struct ReadCommand {
  PartitionKey key;
  Slice slice;
  // The read stops after the entry with which the result reaches this size.
  uint32_t byte_limit = kDefaultByteLimit;
  // The coordinator's time, against which all replicas judge expiry.
  WallSeconds now = 0;
  bool bypass_cache = false;
};

void append_read_command(ByteBuffer& output, const ReadCommand& command);
// The result points into the reader's input. The caller checks reader.has_failed().
ReadCommand read_read_command(ByteReader& reader);

// Replicas with equal data return equal results, except where a byte limit stops at a marker.
struct ReadResult {
  // An encoded partition, with the tombstones and dead rows of the part that was read.
  ByteBuffer partition;
  uint32_t live_row_count = 0;
  // Set if a limit stopped the read. There may be no further rows.
  bool has_more = false;
  // With has_more, the boundary where reading stopped.
  ByteBuffer resume_position;
  WIDECORE_FIELDS(partition, live_row_count, has_more, resume_position)
};

// Returns the positions that a read which stopped at `resume_position` has not examined.
inline PositionRange get_unread_range(const Slice& slice, Bytes resume_position) {
  return slice.is_reversed ? PositionRange{.end = resume_position}
                           : PositionRange{.start = resume_position};
}

// Reads the partitions of one table in (token, key) order. The token range does not wrap.
struct ScanCommand {
  TableId table_id;
  Token first_token = kMinToken;  // Inclusive.
  Bytes after_key;                // Partitions of `first_token` up to this key are skipped.
  Token last_token = kMaxToken;   // Inclusive.
  Slice slice;                    // Applies to each partition.
  // Totals over all partitions. A partition with a live static cell and no live row counts as one.
  uint32_t row_limit = kNoRowLimit;
  uint32_t byte_limit = kDefaultByteLimit;
  WallSeconds now = 0;
  WIDECORE_FIELDS(table_id, first_token, after_key, last_token, slice, row_limit, byte_limit, now)
};

struct ScannedPartition {
  Token token = 0;
  std::string key;
  // If a total limit cut this partition short, the caller continues it with a ReadCommand.
  ReadResult result;
  WIDECORE_FIELDS(token, key, result)
};

struct ScanResult {
  // May include partitions without live data.
  std::vector<ScannedPartition> partitions;
  // Set if the scan stopped at the last of `partitions`, which is then not empty.
  bool has_more = false;
  WIDECORE_FIELDS(partitions, has_more)
};

}  // namespace widecore
