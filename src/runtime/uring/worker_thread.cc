#include "runtime/uring/worker_thread.h"

#include <pthread.h>
#include <sched.h>
#include <sys/eventfd.h>

#include <future>

#include "runtime/core/core.h"

namespace widecore {
namespace {

struct JobAwaiter : std::suspend_always {
  WorkerClient& client;
  Channel& replies;
  absl::FunctionRef<void()> job;
  Message reply{};

  void await_suspend(std::coroutine_handle<> handle) {
    reply = make_resume_message(handle, get_scheduling_class());
    client.send_message({run_and_reply, this});
  }

  static void run_and_reply(void* argument, SchedulingClass /*scheduling_class*/) {
    const JobAwaiter& awaiter = *static_cast<JobAwaiter*>(argument);
    awaiter.job();
    Channel& channel = awaiter.replies;
    channel.enqueue_message(awaiter.reply);
    WIDECORE_ASSERT(channel.publish_messages(), "the reply channel of a worker thread is full");
  }
};

}  // namespace

bool set_thread_affinity(std::span<const int> cpus) {
  const cpu_set_t set = make_cpu_set(cpus);
  return sched_setaffinity(0, sizeof(set), &set) == 0;
}

cpu_set_t make_cpu_set(std::span<const int> cpus) {
  cpu_set_t set{};
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  return set;
}

Message make_resume_message(std::coroutine_handle<> handle, SchedulingClass scheduling_class) {
  const auto schedule_task = [](void* address, SchedulingClass task_class) {
    get_current_core().schedule_task({std::coroutine_handle<>::from_address(address), task_class});
  };
  return {schedule_task, handle.address(), scheduling_class};
}

void WorkerThread::start_thread(const std::string& name, std::span<const int> cpus) {
  std::promise<void> started;
  std::future<void> is_started = started.get_future();
  thread_ = std::thread([this, &name, cpus, started = std::move(started)]() mutable {
    pthread_setname_np(pthread_self(), name.c_str());
    set_thread_affinity(cpus);
    // While this allocation lives, the thread keeps the heap segment that it gets now.
    void* volatile const heap_anchor = ::operator new(1);
    started.set_value();
    handle_messages_until_stopped();
    ::operator delete(heap_anchor);
    has_stopped_.release();
  });
  is_started.wait();
}

void WorkerThread::handle_messages_until_stopped() {
  while (true) {
    const bool is_stopping = is_stopping_.load();
    mailbox_.handle_messages();
    if (is_stopping) return;
    if (!mailbox_.prepare_sleep()) continue;
    eventfd_t count = 0;
    if (!is_stopping_.load()) eventfd_read(mailbox_.get_eventfd(), &count);
    mailbox_.finish_sleep();
  }
}

void WorkerThread::stop_thread() {
  is_stopping_.store(true);
  mailbox_.notify_receiver();
  if (thread_.joinable()) thread_.join();
}

bool WorkerThread::try_stop_thread(std::chrono::milliseconds timeout) {
  is_stopping_.store(true);
  mailbox_.notify_receiver();
  if (thread_.joinable() && !has_stopped_.try_acquire_for(timeout)) return false;
  stop_thread();
  return true;
}

Task<> WorkerClient::run_job(absl::FunctionRef<void()> job) {
  const Semaphore::Permit slot = co_await job_slots_.acquire();
  co_await JobAwaiter{{}, *this, replies_, job};
}

void WorkerClient::send_message(const Message& message) {
  requests_.enqueue_message(message);
  requests_.publish_messages();
}

}  // namespace widecore
