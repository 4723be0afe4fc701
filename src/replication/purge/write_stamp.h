#pragma once

#include <cstdint>

#include "base/serialization.h"
#include "model/cell.h"

namespace widecore::replication {

// Says how old the contents of a mutation may be. It travels with the mutation, is stored in its
// log record, and is unchanged when that record is replayed to another replica.
struct WriteStamp {
  // The low bit tells the two kinds apart.
  uint64_t bits = 0;
  WIDECORE_FIELDS(bits)

  // For a client's write. `write_time` is the clock reading from which the mutation's deletion and
  // expiry times were computed.
  static WriteStamp make_original(WallSeconds write_time) { return {uint64_t{write_time} << 1}; }
  // For rows that were read from replicas: read repair, repair and streaming. `metadata_epoch` is
  // that of any one node, taken *before* the read started.
  static WriteStamp make_copy(uint64_t metadata_epoch) { return {metadata_epoch << 1 | 1}; }

  bool is_copy() const { return (bits & 1) != 0; }
  // The write time or the metadata epoch.
  uint64_t get_value() const { return bits >> 1; }
};

}  // namespace widecore::replication
