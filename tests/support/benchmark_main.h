#pragma once

#include <cstdio>

#include "runtime/runtime.h"

namespace widecore {

// Runs `run_benchmark` on a real runtime, prints its error, and returns the exit status.
inline int run_benchmark_task(const RuntimeOptions& options,
                              const std::function<Task<Result<>>()>& run_benchmark) {
  const Result<int> status = run_runtime(options, [&]() -> Task<int> {
    const Result<> result = co_await run_benchmark();
    if (!result) fmt::print(stderr, "{}\n", result.error().message);
    std::fflush(stdout);
    co_return result ? 0 : 1;
  });
  if (!status) fmt::print(stderr, "{}\n", status.error().message);
  return status.value_or(1);
}

}  // namespace widecore
