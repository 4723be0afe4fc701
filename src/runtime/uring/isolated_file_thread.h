#pragma once

#include <atomic>
#include <chrono>

#include "runtime/clock.h"
#include "runtime/uring/file_descriptor.h"
#include "runtime/uring/worker_thread.h"

namespace widecore {

// The thread that makes one core's blocking calls for RuntimeOptions::isolated_directory, in the
// order of their submission.
class IsolatedFileThread {
 public:
  // Only before the threads start.
  explicit IsolatedFileThread(Mailbox& core_mailbox) : client_(thread_, core_mailbox) {}

  WorkerThread& get_thread() { return thread_; }
  WorkerClient& get_client() { return client_; }
  Task<> run_job(absl::FunctionRef<void()> job);
  // Does not wait for the close.
  void close_descriptor(FileDescriptor descriptor);
  // Any thread: the time since the running job or close began, or 0 if there is none.
  Duration get_job_duration() const;

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr Clock::time_point kIdle = Clock::time_point::max();

  void run_timed_job(absl::FunctionRef<void()> job);

  WorkerThread thread_;
  WorkerClient client_;
  std::atomic<Clock::time_point> job_start_time_ = kIdle;
};

}  // namespace widecore
