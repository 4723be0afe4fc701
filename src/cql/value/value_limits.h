#pragma once

#include "base/bytes.h"
#include "base/result.h"

namespace widecore::cql {

// Bounds a row of a result, and each value that an expression computes.
constexpr size_t kMaxRowBytes = 64_MiB;

// Errors: invalid_argument: `size_bytes` exceeds kMaxRowBytes.
inline Result<> check_value_size(size_t size_bytes) {
  if (size_bytes <= kMaxRowBytes) return {};
  return make_error(ErrorCode::invalid_argument,
                    "a computed value exceeds the row size limit of {} bytes", kMaxRowBytes);
}

}  // namespace widecore::cql
