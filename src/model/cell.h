#pragma once

#include <compare>
#include <cstdint>
#include <limits>

#include "base/bytes.h"
#include "model/ids.h"

namespace widecore {

// A write timestamp, by convention microseconds since the Unix epoch.
using Timestamp = int64_t;
inline constexpr Timestamp kMissingTimestamp = std::numeric_limits<Timestamp>::min();

// Seconds since the Unix epoch on a coordinator's clock.
using WallSeconds = uint32_t;

// Deletes everything in its scope whose timestamp is at most `timestamp`. The default is none.
struct Tombstone {
  Timestamp timestamp = kMissingTimestamp;
  WallSeconds deletion_time = 0;

  explicit operator bool() const { return timestamp != kMissingTimestamp; }
  bool covers(Timestamp other) const { return other <= timestamp; }
  auto operator<=>(const Tombstone&) const = default;
};

// When a cell or row marker was written, and when it expires. The default is none.
struct Liveness {
  // In place of the TTL: the item has expired by every clock, and its value is no longer stored.
  static constexpr uint32_t kValueDropped = std::numeric_limits<uint32_t>::max();

  Timestamp timestamp = kMissingTimestamp;
  WallSeconds expiry = 0;  // 0 means never. In a deleted cell it is the deletion time.
  uint32_t ttl_seconds = 0;

  explicit operator bool() const { return timestamp != kMissingTimestamp; }
  bool is_live(WallSeconds now) const {
    return *this && (expiry == 0 || (expiry > now && ttl_seconds != kValueDropped));
  }
  bool operator==(const Liveness&) const = default;
};

// A column value, or one element of a non-frozen collection or user type. Cells order by
// (column_id, path). A deleted cell with an empty path also covers all elements of its column.
struct Cell {
  ColumnId column_id = 0;
  bool is_deleted = false;
  Liveness liveness;
  Bytes path;  // Byte-comparable and non-empty for an element.
  Bytes value;

  bool is_live(WallSeconds now) const { return !is_deleted && liveness.is_live(now); }
};

}  // namespace widecore
