#pragma once

#include <string>
#include <string_view>

#include "base/bytes.h"

// CQL varints: big-endian two's complement of any size. Conversions take quadratic time.
namespace widecore {

// Bounds the time of one conversion. It also applies to the unscaled value of a decimal.
constexpr size_t kMaxBigIntegerSize = 2048;

inline bool is_negative_big_integer(Bytes value) {
  return !value.empty() && (value[0] & 0x80) != 0;
}

// Returns `value` without redundant leading sign bytes.
Bytes trim_big_integer(Bytes value);

// Returns the decimal digits of the non-empty `value`, after a '-' if it is negative.
std::string format_big_integer(Bytes value);

// Appends the shortest form of `text`, which must be decimal digits after an optional '-'.
void append_big_integer(ByteBuffer& output, std::string_view text);

}  // namespace widecore
