#pragma once

#include <coroutine>
#include <cstdint>
#include <string_view>

#include "runtime/clock.h"
#include "runtime/task.h"

// The cooperative scheduler of the current core.
namespace widecore {

// Selects the CPU and disk priority of a task. A task keeps its class across awaits, and the tasks
// that it awaits or spawns inherit it. The main task starts in `system`.
enum class SchedulingClass : uint8_t {
  // Foreground: these run in every loop iteration, and share its time equally.
  system,
  read,
  write,
  // Background: one slice in each loop iteration, divided by shares. It lasts 100 us, and up to 300
  // us if the iterations are so long that the class gets less than its share.
  flush,
  compaction,
  catch_up,
  scan,
};
inline constexpr size_t kSchedulingClassCount = 7;

constexpr bool is_background(SchedulingClass scheduling_class) {
  return scheduling_class >= SchedulingClass::flush;
}
std::string_view get_scheduling_class_name(SchedulingClass scheduling_class);
SchedulingClass get_scheduling_class();

// The fraction of recent time (about 10 ms) that this core spent on foreground work, 0 to 1.
double get_foreground_load();

class Core;

// A suspended coroutine with its core and class: the building block of custom awaiters.
class Waiter {
 public:
  Waiter() = default;
  // Call from await_suspend().
  explicit Waiter(std::coroutine_handle<> handle,
                  SchedulingClass scheduling_class = get_scheduling_class());

  // Queues the coroutine, if there is one, and clears this object. It never resumes the coroutine
  // inline. A call from another core aborts, except in a simulation, where tests may use it.
  void wake();

 private:
  std::coroutine_handle<> handle_;
  Core* core_ = nullptr;
  SchedulingClass scheduling_class_ = SchedulingClass::system;
};

// Returns true once the current time slice is used up. It costs about 10 ns.
bool should_yield();

namespace scheduler_detail {

struct Reschedule {
  bool is_ready;
  SchedulingClass scheduling_class;

  bool await_ready() const noexcept { return is_ready; }
  void await_suspend(std::coroutine_handle<> handle) const {
    Waiter(handle, scheduling_class).wake();
  }
  void await_resume() const noexcept {}
};

struct AdmissionTurn {
  bool await_ready() const;
  void await_suspend(std::coroutine_handle<> handle) const;
  void await_resume() const noexcept {}
};

struct PhaseEnd {
  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> handle) const;
  void await_resume() const noexcept {}
};

template <typename T>
DetachedTask run_detached(Task<T> task) {
  static_cast<void>(co_await task);
}

// Changes the class of the running code and returns the previous one.
SchedulingClass exchange_scheduling_class(SchedulingClass scheduling_class);

}  // namespace scheduler_detail

// Awaitable: moves the task to the end of its queue.
[[nodiscard]] inline scheduler_detail::Reschedule yield_now() {
  return {false, get_scheduling_class()};
}
// Awaitable: yields if should_yield(). Long loops call it at least every 10 us.
[[nodiscard]] inline scheduler_detail::Reschedule yield_if_needed() {
  return {!should_yield(), get_scheduling_class()};
}

// Awaitable, for a foreground task that is about to accept a new request: like yield_if_needed(),
// but it also lets all other foreground tasks run first. An overloaded core then finishes the
// requests that it has, its peers' among them, and leaves the excess unread.
[[nodiscard]] inline scheduler_detail::AdmissionTurn wait_for_admission_turn() { return {}; }

// Awaitable, for a foreground task that batches the work of others: it continues after the other
// foreground tasks of this loop iteration, and before their output is sent.
[[nodiscard]] inline scheduler_detail::PhaseEnd wait_for_phase_end() { return {}; }

// Runs `task` in `scheduling_class` and continues in the caller's class.
template <typename T>
Task<T> run_in_class(SchedulingClass scheduling_class, Task<T> task) {
  using scheduler_detail::Reschedule;
  const SchedulingClass caller_class = get_scheduling_class();
  const bool is_same_class = caller_class == scheduling_class;
  co_await Reschedule{is_same_class, scheduling_class};
  if constexpr (std::is_void_v<T>) {
    co_await task;
    co_await Reschedule{is_same_class, caller_class};
  } else {
    T result = co_await task;
    co_await Reschedule{is_same_class, caller_class};
    co_return result;
  }
}

// Runs `task` inline until its first suspension, detached. Its result is discarded.
template <typename T>
void spawn(Task<T> task) {
  scheduler_detail::run_detached(std::move(task));
}

// Like spawn(task), except that a task of a background class is queued and does not start inline.
template <typename T>
void spawn(SchedulingClass scheduling_class, Task<T> task) {
  if (is_background(scheduling_class)) {
    [](SchedulingClass target_class, Task<T> queued_task) -> DetachedTask {
      co_await scheduler_detail::Reschedule{false, target_class};
      static_cast<void>(co_await queued_task);
    }(scheduling_class, std::move(task));
    return;
  }
  const SchedulingClass caller_class =
      scheduler_detail::exchange_scheduling_class(scheduling_class);
  spawn(std::move(task));
  scheduler_detail::exchange_scheduling_class(caller_class);
}

}  // namespace widecore
