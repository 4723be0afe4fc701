#pragma once

#include "base/encoding.h"

// The paths of the cells of non-frozen lists and user types. The path of a set element or a map
// entry is the ascending key component of its key.
namespace widecore::cql {

inline ByteBuffer make_field_path(size_t field_index) {
  ByteBuffer path;
  append_big_endian<uint16_t>(path, field_index);
  return path;
}

inline size_t get_field_index(Bytes path) { return ByteReader(path).read_big_endian<uint16_t>(); }

// Identifies the elements that one operation adds to a list.
struct ListSegment {
  // Orders segments: the coordinator's time in microseconds, negated to prepend.
  int64_t order = 0;
  // Random, so that segments from different coordinators do not collide.
  uint32_t discriminator = 0;
};

inline ByteBuffer make_list_path(const ListSegment& segment, uint32_t element_index) {
  ByteBuffer path;
  append_big_endian(path, static_cast<uint64_t>(segment.order) ^ (uint64_t{1} << 63));
  append_big_endian(path, segment.discriminator);
  append_big_endian(path, element_index);
  return path;
}

}  // namespace widecore::cql
