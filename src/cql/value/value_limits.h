#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/heap_pressure.h"

namespace widecore::cql {

constexpr size_t kMaxComputedBytesLimit = 64_MiB;
// No memory budget makes get_max_computed_bytes() smaller.
constexpr size_t kMinComputedBytesLimit = 4_MiB;

// Bounds each value that an expression computes, and a row that is larger than its stored columns.
// Such a row exists several times, as values, as a result and as output.
inline size_t get_max_computed_bytes() {
  constexpr size_t kBudgetDivisor = 32;
  const size_t budget_bytes = get_heap_budget_per_core();
  if (budget_bytes == 0) return kMaxComputedBytesLimit;
  return std::clamp(budget_bytes / kBudgetDivisor, kMinComputedBytesLimit, kMaxComputedBytesLimit);
}

// Errors: invalid_argument: `size_bytes` exceeds get_max_computed_bytes().
inline Result<> check_value_size(size_t size_bytes) {
  if (size_bytes <= kMinComputedBytesLimit || size_bytes <= get_max_computed_bytes()) return {};
  return make_error(ErrorCode::invalid_argument,
                    "a computed value exceeds the row size limit of {} bytes",
                    get_max_computed_bytes());
}

}  // namespace widecore::cql
