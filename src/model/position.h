#pragma once

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"
#include "base/encoding.h"

// A position is a byte string whose unsigned order is the clustering order of a partition.
//
// A *prefix* is zero or more components, one per clustering column. A component delimits itself,
// so no schema is needed to compare or split positions.
//   prefix                    the boundary before all rows that start with the prefix
//   prefix + kAfterSuffix     the boundary after them
//   full prefix + kRowSuffix  a row
// A boundary never equals a row's position.
namespace widecore {

inline constexpr char kRowSuffix = '\x01';
inline constexpr char kAfterSuffix = '\xff';
inline constexpr Bytes kMinPosition = "";
inline constexpr Bytes kMaxPosition = "\xff";
inline constexpr size_t kMaxFixedComponentSize = 32;

// Equals left.compare(right) in sign, and is faster for short strings.
inline int compare_positions(Bytes left, Bytes right) {
  const size_t size = std::min(left.size(), right.size());
  if (size < 8) {
    for (size_t offset = 0; offset < size; ++offset) {
      if (left[offset] != right[offset])
        return static_cast<uint8_t>(left[offset]) - static_cast<uint8_t>(right[offset]);
    }
    return (left.size() > right.size()) - (left.size() < right.size());
  }
  for (size_t offset = 0;; offset = std::min(offset + 8, size - 8)) {
    const auto left_word = load_big_endian<uint64_t>(left.data() + offset);
    const auto right_word = load_big_endian<uint64_t>(right.data() + offset);
    if (left_word != right_word) return left_word < right_word ? -1 : 1;
    if (offset == size - 8) return (left.size() > right.size()) - (left.size() < right.size());
  }
}

inline bool has_prefix(Bytes position, Bytes prefix) {
  return compare_positions(position.substr(0, prefix.size()), prefix) == 0;
}

// The positions from the boundary `start` up to, but excluding, the boundary `end`.
struct PositionRange {
  Bytes start = kMinPosition;
  Bytes end = kMaxPosition;

  bool is_empty() const { return compare_positions(start, end) >= 0; }
  bool operator==(const PositionRange&) const = default;
};

inline PositionRange intersect_range(PositionRange left, PositionRange right) {
  return {std::max(left.start, right.start), std::min(left.end, right.end)};
}

// These append one component. `value` must already order as unsigned bytes; an empty value sorts
// before all others (after them if `is_descending`). All non-empty values of a column must use the
// same function, and with append_fixed_component the same size, at most kMaxFixedComponentSize.
void append_fixed_component(ByteBuffer& prefix, Bytes value, bool is_descending);
void append_variable_component(ByteBuffer& prefix, Bytes value, bool is_descending);

// The first byte of a component. A fixed-size component adds its size.
enum ComponentTag : uint8_t {
  kEmptyAscendingTag = 0x10,
  kVariableAscendingTag = 0x20,   // 0x00 is stored as 0x00 0xff; the terminator is 0x00 0x00.
  kVariableDescendingTag = 0x21,  // As ascending, with every byte after the tag inverted.
  kFixedAscendingTag = 0x40,
  kFixedDescendingTag = 0x80,
  kEmptyDescendingTag = 0xe0,
};

// Returns the encoded size of the component that `position` starts with, or 0 if it starts with
// no complete component. Safe on untrusted input.
inline size_t get_component_size(Bytes position) {
  if (position.empty()) return 0;
  const auto tag = static_cast<uint8_t>(position[0]);
  if (tag == kVariableAscendingTag || tag == kVariableDescendingTag) {
    const char escape = tag == kVariableAscendingTag ? '\x00' : '\xff';
    for (size_t offset = 1; offset + 1 < position.size(); ++offset) {
      if (position[offset] != escape) continue;
      if (position[++offset] == escape) return offset + 1;
    }
    return 0;
  }
  if (tag == kEmptyAscendingTag || tag == kEmptyDescendingTag) return 1;
  if (tag < kFixedAscendingTag || tag > kFixedDescendingTag + kMaxFixedComponentSize) return 0;
  const size_t size = 1 + (tag & 0x3f);
  return size <= position.size() ? size : 0;
}

// Returns the first `component_count` components of `position`, or as many as it has.
inline Bytes get_prefix(Bytes position, size_t component_count) {
  Bytes rest = position;
  for (; component_count != 0; --component_count) rest.remove_prefix(get_component_size(rest));
  return {position.data(), position.size() - rest.size()};
}

// Removes the first component from `position`, and appends the value that it was built from.
void consume_component(Bytes& position, ByteBuffer& value);

// Returns the full prefix of a row's position, which is also the boundary just before the row.
inline Bytes get_row_prefix(Bytes row_position) {
  return {row_position.data(), row_position.size() - 1};
}

}  // namespace widecore
