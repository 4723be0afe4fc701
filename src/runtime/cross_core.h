#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <type_traits>
#include <vector>

#include "runtime/scheduler.h"
#include "runtime/synchronization.h"

// Message passing between the cores of one process, and to its auxiliary thread.
namespace widecore {

using CoreId = uint32_t;

CoreId get_core_id();
uint32_t get_core_count();

namespace cross_core_detail {

// Continues the coroutine on core `destination`.
struct SwitchCore {
  CoreId destination;

  bool await_ready() const { return destination == get_core_id(); }
  void await_suspend(std::coroutine_handle<> handle) const;
  void await_resume() const noexcept {}
};

Task<> run_auxiliary_job(absl::FunctionRef<void()> job);

}  // namespace cross_core_detail

// Calls `function`, which returns T or Task<T>, on `core` in the caller's scheduling class, and
// returns T. Calls of one class between two cores start in order. The callable lives until the call
// ends and is destroyed on the calling core, so a coroutine lambda may capture, and may read the
// suspended caller's data by reference. It must not touch what other tasks of the caller mutate.
template <typename Function>
Task<AwaitedResult<Function>> run_on_core(CoreId core, Function function) {
  using cross_core_detail::SwitchCore;
  const CoreId origin = get_core_id();
  co_await SwitchCore{core};
  if constexpr (std::is_void_v<AwaitedResult<Function>>) {
    co_await invoke_as_task(std::ref(function));
    co_await SwitchCore{origin};
  } else {
    auto result = co_await invoke_as_task(std::ref(function));
    co_await SwitchCore{origin};
    co_return result;
  }
}

// Calls a copy of `function` on every core concurrently. Returns std::vector<T> indexed by core,
// or nothing if T is void.
template <typename Function>
auto run_on_all_cores(Function function) {
  std::vector<Task<AwaitedResult<Function>>> calls;
  calls.reserve(get_core_count());
  for (CoreId core = 0; core < get_core_count(); ++core) {
    calls.push_back(run_on_core(core, function));
  }
  return when_all(std::move(calls));
}

// Calls `function` on the process's auxiliary thread, where it may block or compute for a long
// time, and returns its result. It must not use the runtime.
template <typename Function>
Task<std::invoke_result_t<Function&>> run_on_auxiliary_thread(Function function) {
  if constexpr (std::is_void_v<std::invoke_result_t<Function&>>) {
    co_await cross_core_detail::run_auxiliary_job([&] { function(); });
  } else {
    std::optional<std::invoke_result_t<Function&>> result;
    co_await cross_core_detail::run_auxiliary_job([&] { result.emplace(function()); });
    co_return std::move(*result);
  }
}

}  // namespace widecore
