#pragma once

#include <coroutine>
#include <cstddef>
#include <exception>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/block_pool.h"

namespace widecore {

template <typename T = void>
class Task;

namespace task_detail {

struct PromiseBase : PoolAllocated {
  struct FinalAwaiter : std::suspend_always {
    template <typename Promise>
    std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> handle) noexcept {
      return handle.promise().continuation;
    }
  };
  std::suspend_always initial_suspend() noexcept { return {}; }
  FinalAwaiter final_suspend() noexcept { return {}; }
  [[noreturn]] void unhandled_exception() noexcept { std::terminate(); }

  std::coroutine_handle<> continuation;
};

template <typename T>
struct Promise : PromiseBase {
  template <typename Value = T>
    requires std::is_convertible_v<Value, T>
  void return_value(Value&& value) {
    result.emplace(std::forward<Value>(value));
  }
  T take_result() { return std::move(*result); }

  std::optional<T> result;
};

template <>
struct Promise<void> : PromiseBase {
  void return_void() {}
  void take_result() {}
};

template <typename T>
struct UnwrapTask {
  using Type = T;
};
template <typename T>
struct UnwrapTask<Task<T>> {
  using Type = T;
};

}  // namespace task_detail

// A lazy coroutine: it starts when it is awaited, once, or passed to spawn(). There is no
// cancellation; a started task runs to completion.
//
// Reference and view parameters must outlive the task, which `co_await function(arguments)`
// guarantees. A coroutine lambda's captures live in the lambda, not in the frame, so never spawn
// the result of calling a temporary lambda that has captures.
template <typename T>
class [[nodiscard]] Task {
 public:
  struct promise_type : task_detail::Promise<T> {
    Task get_return_object() {
      return Task(std::coroutine_handle<promise_type>::from_promise(*this));
    }
  };

  Task() = default;
  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) noexcept {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  T await_resume() { return handle_.promise().take_result(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

// The return type of a coroutine that starts when it is called and frees itself when it ends. It
// is the cheaper form of spawn(), with one frame instead of two.
struct DetachedTask {
  struct promise_type : PoolAllocated {
    DetachedTask get_return_object() noexcept { return {}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() noexcept {}
    [[noreturn]] void unhandled_exception() noexcept { std::terminate(); }
  };
};

// T, for a callable that returns either T or Task<T>.
template <typename Function>
using AwaitedResult = typename task_detail::UnwrapTask<std::invoke_result_t<Function&>>::Type;

// Converts a callable that returns T or Task<T> to a task that keeps the callable, and so its
// captures, alive.
template <typename Function>
Task<AwaitedResult<Function>> invoke_as_task(Function function) {
  if constexpr (std::is_same_v<std::invoke_result_t<Function&>, AwaitedResult<Function>>) {
    co_return function();
  } else {
    co_return co_await function();
  }
}

}  // namespace widecore
