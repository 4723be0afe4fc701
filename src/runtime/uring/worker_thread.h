#pragma once

#include <absl/functional/function_ref.h>
#include <sched.h>

#include <atomic>
#include <chrono>
#include <semaphore>
#include <span>
#include <string>
#include <thread>

#include "runtime/synchronization.h"
#include "runtime/uring/mailbox.h"

namespace widecore {

cpu_set_t make_cpu_set(std::span<const int> cpus);
// Restricts the calling thread to `cpus`. Returns false if none of them is available.
bool set_thread_affinity(std::span<const int> cpus);

// A message that queues `handle` on the receiving core.
Message make_resume_message(std::coroutine_handle<> handle, SchedulingClass scheduling_class);

// A thread that runs blocking work for cores, one job at a time.
class WorkerThread {
 public:
  // Returns once the thread runs and has its own heap, outside of the cores' memory arena.
  void start_thread(const std::string& name, std::span<const int> cpus);
  // Handles the published messages, then joins the thread. The cores must have stopped.
  void stop_thread();
  // The same, but returns false if a job still runs after `timeout`.
  bool try_stop_thread(std::chrono::milliseconds timeout);
  Mailbox& get_mailbox() { return mailbox_; }

 private:
  void handle_messages_until_stopped();

  Mailbox mailbox_;
  std::atomic<bool> is_stopping_ = false;
  std::binary_semaphore has_stopped_{0};
  std::thread thread_;
};

// One core's connection to a WorkerThread.
class WorkerClient {
 public:
  // Only before the threads start.
  WorkerClient(WorkerThread& worker, Mailbox& core_mailbox)
      : requests_(worker.get_mailbox().add_channel()), replies_(core_mailbox.add_channel()) {}

  Task<> run_job(absl::FunctionRef<void()> job);
  // Sends a message that gets no reply.
  void send_message(const Message& message);
  // The owner calls publish_messages() on it while it has an overflow.
  Channel& get_request_channel() { return requests_; }

 private:
  // Keeps the replies below the capacity of a channel, so that the worker never waits for space.
  static constexpr size_t kMaxPendingJobs = 64;

  Channel& requests_;
  Channel& replies_;
  Semaphore job_slots_{kMaxPendingJobs};
};

}  // namespace widecore
