#pragma once

#include "base/bytes.h"
#include "base/result.h"

namespace widecore::cql {

// Evaluation does not yield, so its work is limited. The unit is a byte that a function reads.
constexpr size_t kMaxWorkBytes = 1024_MiB;
// The work of a call or of a cell, besides its bytes.
constexpr size_t kWorkPerItem = 64;
// The work of a byte that a function computes. This also bounds the memory of intermediate values.
constexpr size_t kWorkPerComputedByte = 8;

// Adds `added_bytes` to `work_bytes`. Errors: invalid_argument: the sum exceeds kMaxWorkBytes.
inline Result<> add_work(size_t& work_bytes, size_t added_bytes) {
  work_bytes += added_bytes;
  if (work_bytes <= kMaxWorkBytes) [[likely]]
    return {};
  return make_error(
      ErrorCode::invalid_argument,
      "the expressions exceed the limit of {} processed bytes for one write or one part of a "
      "result; use fewer or smaller expressions",
      kMaxWorkBytes);
}

}  // namespace widecore::cql
