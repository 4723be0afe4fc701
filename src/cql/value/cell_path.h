#pragma once

#include "base/checksum.h"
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

// Identifies the elements that one operation adds to a list. Segments sort by `order`:
//   negative        a prepend: the negated time of the coordinator in microseconds
//   below 2^32      an assignment of the whole list
//   2^32 and above  an append, or an assignment by an older version: the time of the coordinator
struct ListSegment {
  int64_t order = 0;
  // Random in an append or prepend, so that segments from different coordinators do not collide.
  uint32_t discriminator = 0;
};

// Every coordinator derives the same segment, so a repeated assignment writes the same cells, and a
// different list or timestamp writes other cells.
inline ListSegment make_assigned_segment(Bytes list, int64_t timestamp) {
  const uint64_t hash = compute_hash(list, timestamp);
  return {static_cast<int64_t>(hash >> 32), static_cast<uint32_t>(hash)};
}

// For an assignment, this is the path of its marker. See model/list_assignment.h.
inline ByteBuffer make_segment_path(const ListSegment& segment) {
  ByteBuffer path;
  append_big_endian(path, static_cast<uint64_t>(segment.order) ^ (uint64_t{1} << 63));
  append_big_endian(path, segment.discriminator);
  return path;
}

inline ByteBuffer make_list_path(const ListSegment& segment, uint32_t element_index) {
  ByteBuffer path = make_segment_path(segment);
  append_big_endian(path, element_index);
  return path;
}

}  // namespace widecore::cql
