#pragma once

#include "base/result.h"
#include "runtime/synchronization.h"
#include "runtime/timer.h"

namespace widecore::backup {

// Returns the result of `work`, and meanwhile awaits `keep_alive()`, a Task<>, after each `period`.
template <typename T, typename KeepAlive>
Task<Result<T>> run_with_keep_alive(Task<Result<T>> work, Duration period, KeepAlive keep_alive) {
  std::optional<Result<T>> result;
  const auto run_work = [&]() -> Task<> { result.emplace(co_await std::move(work)); };
  WaitGroup running_work;
  running_work.spawn(run_work());
  while (!co_await running_work.wait_until(get_monotonic_time() + period)) co_await keep_alive();
  co_return std::move(*result);
}

}  // namespace widecore::backup
