#include "runtime/synchronization.h"

namespace widecore {

void ConditionVariable::Awaiter::await_suspend(std::coroutine_handle<> handle) {
  waiter_ = Waiter(handle);
  condition_.waiters_.push_back(*this);
  if (deadline_ == kNoDeadline) return;
  timer_.set_callback([this] {
    unlink();
    waiter_.wake();
  });
  timer_.arm_at(deadline_);
}

void ConditionVariable::notify_one() {
  if (waiters_.empty()) return;
  Awaiter& awaiter = waiters_.pop_front();
  awaiter.is_ready_ = true;
  awaiter.timer_.cancel();
  awaiter.waiter_.wake();
}

void Semaphore::Awaiter::await_suspend(std::coroutine_handle<> handle) {
  waiter_ = Waiter(handle);
  semaphore_.waiters_.push_back(*this);
  if (deadline_ == kNoDeadline) return;
  timer_.set_callback([this] {
    unlink();
    waiter_.wake();
    semaphore_.add_units(0);  // The next waiter may need fewer units.
  });
  timer_.arm_at(deadline_);
}

void Semaphore::add_units(size_t units) {
  available_units_ += units;
  while (!waiters_.empty() && waiters_.front().units_ <= available_units_) {
    Awaiter& awaiter = waiters_.pop_front();
    available_units_ -= awaiter.units_;
    awaiter.permit_ = Permit(*this, awaiter.units_);
    awaiter.timer_.cancel();
    awaiter.waiter_.wake();
  }
}

Task<> when_all(std::vector<Task<>> tasks) {
  WaitGroup group;
  for (Task<>& task : tasks) group.spawn(std::move(task));
  co_await group.wait();
}

Task<Result<>> when_all_succeed(std::vector<Task<Result<>>> tasks) {
  std::vector<Result<>> results = co_await when_all(std::move(tasks));
  for (Result<>& result : results) CO_RETURN_IF_ERROR(std::move(result));
  co_return {};
}

}  // namespace widecore
