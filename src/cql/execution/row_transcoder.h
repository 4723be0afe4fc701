#pragma once

#include <span>

#include "cql/plan/row_layout.h"
#include "model/partition_format.h"

namespace widecore::cql {

// The fast path of a SELECT of plain columns. It copies the values of consecutive live rows from
// their stored form to their wire form in one pass, and leaves any other entry to RowDecoder.
struct RowTranscoder {
  // Short values are copied in blocks of this size, which avoids a mispredicted branch for each.
  static constexpr size_t kCopyBlockSize = 128;

  // Appends at most `max_row_count` rows, as long as `output` stays below `byte_limit`. Advances
  // `entry` past them and returns their number.
  uint32_t append_rows(EntryCursor& entry, uint32_t max_row_count, size_t byte_limit,
                       ByteBuffer& output) const;

  std::span<const RowLayout::OutputStep> steps;
  // Supplies the partition key and static columns.
  std::span<const Value> inputs;
  // Holds the entries. One that ends within kCopyBlockSize of its capacity is not transcoded.
  const ByteBuffer& source;
  WallSeconds now = 0;
};

}  // namespace widecore::cql
