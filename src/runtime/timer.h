#pragma once

#include <array>
#include <new>
#include <type_traits>

#include "runtime/clock.h"
#include "runtime/intrusive_list.h"
#include "runtime/scheduler.h"

namespace widecore {

// A one-shot timer of the current core. Arming and cancelling take a few nanoseconds and never
// allocate. Destruction cancels it. The callback runs from the event loop in the `system` class,
// never before the deadline, and may re-arm or destroy the timer.
class Timer : private ListNode {
 public:
  Timer() = default;
  template <typename Callback>
  explicit Timer(Callback callback) {
    set_callback(callback);
  }

  // `callback` is a lambda that captures at most two pointers or integers.
  template <typename Callback>
  void set_callback(Callback callback) {
    static_assert(sizeof(Callback) <= sizeof(captures_) && std::is_trivially_copyable_v<Callback>);
    new (captures_.data()) Callback(callback);
    invoke_callback_ = [](void* captures) {
      Callback copy = *static_cast<Callback*>(captures);
      copy();
    };
  }

  // Both replace an earlier deadline. `delay` counts from get_monotonic_time().
  void arm_at(MonotonicTime deadline);
  void arm_after(Duration delay) { arm_at(get_monotonic_time() + delay); }
  void cancel() { unlink(); }
  bool is_armed() const { return is_linked(); }
  MonotonicTime get_deadline() const { return deadline_; }

 private:
  friend class TimerQueue;
  friend class IntrusiveList<Timer>;

  MonotonicTime deadline_;
  void (*invoke_callback_)(void*) = nullptr;
  alignas(void*) std::array<char, 2 * sizeof(void*)> captures_{};
};

namespace timer_detail {

struct Sleep {
  MonotonicTime deadline;
  Timer timer{};
  Waiter waiter{};

  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> handle) {
    waiter = Waiter(handle);
    timer.set_callback([this] { waiter.wake(); });
    timer.arm_at(deadline);
  }
  void await_resume() const noexcept {}
};

}  // namespace timer_detail

// Awaitables. They always suspend, also for a deadline in the past.
[[nodiscard]] inline timer_detail::Sleep sleep_until(MonotonicTime deadline) { return {deadline}; }
[[nodiscard]] inline timer_detail::Sleep sleep_for(Duration duration) {
  return {get_monotonic_time() + duration};
}

}  // namespace widecore
