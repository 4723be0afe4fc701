#pragma once

#include <cstddef>
#include <optional>
#include <utility>
#include <vector>

#include "base/result.h"
#include "runtime/intrusive_list.h"
#include "runtime/scheduler.h"
#include "runtime/timer.h"

// Synchronization between the tasks of one core. The objects are not movable. Waiters are woken in
// FIFO order and never resumed inline, and an object may be destroyed as soon as it has woken them.
namespace widecore {

class ConditionVariable {
 public:
  // `co_await` returns false if the deadline expired first.
  class Awaiter : public ListNode {
   public:
    Awaiter(ConditionVariable& condition, MonotonicTime deadline, bool is_ready)
        : condition_(condition), deadline_(deadline), is_ready_(is_ready) {}
    bool await_ready() const noexcept { return is_ready_; }
    void await_suspend(std::coroutine_handle<> handle);
    bool await_resume() const noexcept { return is_ready_; }

   private:
    friend class ConditionVariable;
    ConditionVariable& condition_;
    MonotonicTime deadline_;
    bool is_ready_;
    Waiter waiter_;
    Timer timer_;
  };

  // Other tasks may run between the notification and the resumption, so wait in a loop.
  [[nodiscard]] Awaiter wait() { return wait_until(kNoDeadline); }
  [[nodiscard]] Awaiter wait_until(MonotonicTime deadline) { return {*this, deadline, false}; }
  [[nodiscard]] Awaiter wait_for(Duration timeout) {
    return wait_until(get_monotonic_time() + timeout);
  }

  bool has_waiters() const { return !waiters_.empty(); }
  void notify_one();
  void notify_all() {
    while (has_waiters()) notify_one();
  }

 private:
  IntrusiveList<Awaiter> waiters_;
};

// A flag that stays set until reset(). Waiting for a set event does not suspend.
class Event {
 public:
  // `co_await` returns false if the deadline expired first.
  [[nodiscard]] ConditionVariable::Awaiter wait() { return wait_until(kNoDeadline); }
  [[nodiscard]] ConditionVariable::Awaiter wait_until(MonotonicTime deadline) {
    return {condition_, deadline, is_set_};
  }
  [[nodiscard]] ConditionVariable::Awaiter wait_for(Duration timeout) {
    return wait_until(get_monotonic_time() + timeout);
  }

  bool is_set() const { return is_set_; }
  void set() {
    is_set_ = true;
    condition_.notify_all();
  }
  void reset() { is_set_ = false; }

 private:
  ConditionVariable condition_;
  bool is_set_ = false;
};

// A FIFO counting semaphore. With one unit it is a mutex.
class Semaphore {
 public:
  // Returns its units on destruction. It converts to false if it holds none.
  class [[nodiscard]] Permit {
   public:
    Permit() = default;
    Permit(Semaphore& semaphore, size_t units) : semaphore_(&semaphore), units_(units) {}
    Permit(Permit&& other) noexcept
        : semaphore_(std::exchange(other.semaphore_, nullptr)), units_(other.units_) {}
    Permit& operator=(Permit&& other) noexcept {
      release();
      semaphore_ = std::exchange(other.semaphore_, nullptr);
      units_ = other.units_;
      return *this;
    }
    ~Permit() { release(); }

    explicit operator bool() const { return semaphore_ != nullptr; }
    void release() {
      if (semaphore_ != nullptr) std::exchange(semaphore_, nullptr)->add_units(units_);
    }

   private:
    Semaphore* semaphore_ = nullptr;
    size_t units_ = 0;
  };

  class Awaiter : public ListNode {
   public:
    Awaiter(Semaphore& semaphore, size_t units, MonotonicTime deadline)
        : semaphore_(semaphore), units_(units), deadline_(deadline) {}
    bool await_ready() { return static_cast<bool>(permit_ = semaphore_.try_acquire(units_)); }
    void await_suspend(std::coroutine_handle<> handle);
    Permit await_resume() { return std::move(permit_); }

   private:
    friend class Semaphore;
    Semaphore& semaphore_;
    size_t units_;
    MonotonicTime deadline_;
    Permit permit_;
    Waiter waiter_;
    Timer timer_;
  };

  explicit Semaphore(size_t units) : available_units_(units) {}

  // `co_await` returns a Permit, which is empty if `deadline` expired first.
  [[nodiscard]] Awaiter acquire(size_t units = 1, MonotonicTime deadline = kNoDeadline) {
    return {*this, units, deadline};
  }
  // Returns an empty Permit if acquire() would suspend.
  Permit try_acquire(size_t units = 1) {
    if (units > available_units_ || has_waiters()) return {};
    available_units_ -= units;
    return {*this, units};
  }
  void add_units(size_t units);

  size_t get_available_units() const { return available_units_; }
  bool has_waiters() const { return !waiters_.empty(); }

 private:
  size_t available_units_;
  IntrusiveList<Awaiter> waiters_;
};

// Counts unfinished operations. It must outlive them.
class WaitGroup {
 public:
  void add_pending(size_t count = 1) { pending_count_ += count; }
  void mark_done() {
    if (--pending_count_ == 0) condition_.notify_all();
  }
  // Starts `task` inline and counts it until it ends. Its result is discarded.
  template <typename T>
  DetachedTask spawn(Task<T> task) {
    add_pending();
    static_cast<void>(co_await Task<T>(std::move(task)));
    mark_done();
  }

  size_t get_pending_count() const { return pending_count_; }
  // `co_await` returns true once the count is zero, or false if `deadline` expired first.
  [[nodiscard]] ConditionVariable::Awaiter wait() { return wait_until(kNoDeadline); }
  [[nodiscard]] ConditionVariable::Awaiter wait_until(MonotonicTime deadline) {
    return {condition_, deadline, pending_count_ == 0};
  }

 private:
  ConditionVariable condition_;
  size_t pending_count_ = 0;
};

// Runs `tasks` concurrently and returns when all have ended, with the results in the same order.
Task<> when_all(std::vector<Task<>> tasks);
template <typename T>
Task<std::vector<T>> when_all(std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> slots(tasks.size());
  WaitGroup group;
  group.add_pending(tasks.size());
  for (size_t index = 0; index < tasks.size(); ++index) {
    [](Task<T>& task, std::optional<T>& slot, WaitGroup& pending) -> DetachedTask {
      slot.emplace(co_await task);
      pending.mark_done();
    }(tasks[index], slots[index], group);
  }
  co_await group.wait();
  std::vector<T> results;
  results.reserve(slots.size());
  for (std::optional<T>& slot : slots) results.push_back(std::move(*slot));
  co_return results;
}

// Like when_all(), but returns only the first error in the order of `tasks`.
Task<Result<>> when_all_succeed(std::vector<Task<Result<>>> tasks);

}  // namespace widecore
