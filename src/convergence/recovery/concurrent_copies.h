#pragma once

#include <span>

#include "runtime/synchronization.h"

namespace widecore::convergence {

// The copy of a small span is bound by round trips, so a core runs several.
inline constexpr size_t kConcurrentCopyCount = 4;

// Whether further items are copied after one has failed.
enum class ErrorPolicy : uint8_t { proceed, stop };

// Awaits `copy(item)`, a Task<Result<>>, for every item. Returns the last error.
template <typename Item, typename Copy>
Task<Result<>> run_concurrently(std::span<const Item> items, Copy copy,
                                ErrorPolicy policy = ErrorPolicy::proceed,
                                size_t worker_count = kConcurrentCopyCount) {
  Result<> outcome;
  size_t next_index = 0;
  const auto run_worker = [&]() -> Task<> {
    while (next_index < items.size() && (outcome || policy == ErrorPolicy::proceed)) {
      if (Result<> result = co_await copy(items[next_index++]); !result)
        outcome = std::move(result);
    }
  };
  WaitGroup workers;
  for (size_t count = 0; count < worker_count; ++count) workers.spawn(run_worker());
  co_await workers.wait();
  co_return outcome;
}

}  // namespace widecore::convergence
