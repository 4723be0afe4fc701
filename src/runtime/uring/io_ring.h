#pragma once

#include <liburing.h>

#include <coroutine>
#include <span>

#include "base/result.h"
#include "runtime/aligned_buffer.h"
#include "runtime/timer.h"

namespace widecore {

class CompletionHandler {
 public:
  virtual void handle_completion(int result, uint32_t flags) = 0;

 protected:
  ~CompletionHandler() = default;
};

// One core's io_uring and its ring of receive buffers. Only the initializing thread may use it.
class IoRing {
 public:
  static constexpr uint16_t kReceiveBufferGroup = 0;
  static constexpr size_t kReceiveBufferBytes = 16_KiB;

  IoRing() = default;
  IoRing(const IoRing&) = delete;
  IoRing& operator=(const IoRing&) = delete;
  ~IoRing();

  // The kernel's worker threads run on `worker_cpus`. Errors: io_error.
  Result<> initialize(std::span<const int> worker_cpus);

  // Queues the request that `prepare(io_uring_sqe*)` describes. `handler` may be null.
  template <typename Prepare>
  void queue_request(CompletionHandler* handler, Prepare prepare) {
    io_uring_sqe* const entry = allocate_entry();
    prepare(entry);
    io_uring_sqe_set_data(entry, handler);
  }
  void cancel_request(CompletionHandler& handler);
  // Makes a system call only if requests are queued.
  void submit_requests();

  // Reads only shared memory. It misses deferred completions while has_stale_work_flag().
  bool has_completions() const {
    return io_uring_cq_ready(&ring_) > 0 || (needs_kernel_entry() && !has_stale_work_flag_);
  }
  // Another thread can set IORING_SQ_TASKRUN after this one has run the work that it announces.
  // The flag then stays set until the next deferred completion, so polling it would never end.
  bool has_stale_work_flag() const { return has_stale_work_flag_; }
  // Makes a system call only if the kernel holds deferred completions. Returns their number.
  size_t handle_completions();
  // Sleeps until a completion, a signal or `timeout`.
  void wait_for_completion(Duration timeout);

  // The bytes of a receive completion. They are valid until the next request is queued.
  Bytes take_receive_buffer(uint32_t completion_flags, size_t size);

  uint64_t get_system_call_count() const { return system_call_count_; }

 private:
  // The kernel counts ring memory against RLIMIT_MEMLOCK, which all processes of a user share.
  static constexpr unsigned kSubmissionEntries = 256;
  static constexpr unsigned kCompletionEntries = 2048;
  static constexpr unsigned kReceiveBufferCount = 128;

  bool needs_kernel_entry() const {
    return (IO_URING_READ_ONCE(*ring_.sq.kflags) & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) !=
           0;
  }
  io_uring_sqe* allocate_entry();
  void enter_kernel();
  char* provide_receive_buffer(uint16_t index);

  io_uring ring_{};
  bool is_initialized_ = false;
  bool has_stale_work_flag_ = false;
  uint64_t system_call_count_ = 0;
  AlignedBuffer buffer_descriptors_;
  AlignedBuffer receive_buffers_;
};

// Awaitable: executes one request and returns its result, or a negative errno. At `deadline` the
// request is cancelled, and unless it completes first the result is -ETIMEDOUT.
template <typename Prepare>
class [[nodiscard]] RingRequest final : public CompletionHandler {
 public:
  RingRequest(IoRing& ring, Prepare prepare, MonotonicTime deadline = kNoDeadline)
      : ring_(ring), prepare_(prepare), deadline_(deadline) {}

  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> handle) {
    waiter_ = Waiter(handle);
    ring_.queue_request(this, prepare_);
    if (deadline_ == kNoDeadline) return;
    timer_.set_callback([this] { ring_.cancel_request(*this); });
    timer_.arm_at(deadline_);
  }
  int await_resume() const noexcept { return result_; }

 private:
  void handle_completion(int result, uint32_t /*flags*/) override {
    result_ = result == -ECANCELED && deadline_ != kNoDeadline ? -ETIMEDOUT : result;
    timer_.cancel();
    waiter_.wake();
  }

  IoRing& ring_;
  Prepare prepare_;
  MonotonicTime deadline_;
  Timer timer_;
  Waiter waiter_;
  int result_ = 0;
};

}  // namespace widecore
