#pragma once

#include <array>
#include <deque>

#include "base/assert.h"
#include "runtime/bounded_core_call.h"
#include "runtime/core/backend.h"
#include "runtime/core/metric_registry.h"
#include "runtime/core/socket_stream.h"
#include "runtime/core/timer_queue.h"
#include "runtime/scheduling/disk_scheduler.h"

namespace widecore {

class PositionFile;

struct CoreIdentity {
  CoreId id = 0;
  uint32_t core_count = 1;
  size_t memory_budget_bytes = 0;
};

// One core's scheduler and runtime state, the same in production and in simulation. In each loop
// iteration the backend calls begin_iteration(), delivers completions, then calls
// run_foreground(), flush_sockets() and run_background_slice().
class Core {
 public:
  struct ClassStatistics {
    uint64_t task_count = 0;
    Duration run_time{};
  };

  struct LongestTask {
    Duration run_time{};
    SchedulingClass scheduling_class = SchedulingClass::system;
  };

  Core(Backend& backend, const CoreIdentity& identity);

  // Starts the interval that counts as foreground time if any foreground task runs in it.
  void begin_iteration() { iteration_start_ = cached_time_ = backend_.read_clock(); }
  // Expires timers and runs foreground tasks for a bounded time. Returns the number of tasks.
  size_t run_foreground();
  // Returns the number of sockets that had output.
  size_t flush_sockets();
  // Runs one background class for one slice, if the core is idle or the class has not had its
  // share. Returns the number of tasks.
  size_t run_background_slice();
  bool has_ready_work() const;
  MonotonicTime get_next_timer_deadline() { return timers_.get_next_deadline(); }
  // No task is resumed after the running one.
  void stop() { is_stopped_ = true; }
  bool is_stopped() const { return is_stopped_; }

  void schedule_task(ReadyTask task);
  // See wait_for_admission_turn().
  void schedule_admission(ReadyTask task);
  // See wait_for_phase_end().
  void schedule_at_phase_end(ReadyTask task) { phase_end_tasks_.push_back(task); }
  bool has_admission_turn() {
    return (is_admitting_ || (foreground_task_count_ == 0 && admission_tasks_.empty())) &&
           !should_yield();
  }
  void schedule_flush(SocketStream& stream);
  void schedule_flush(DatagramSocket& socket);
  void schedule_timer(Timer& timer) { timers_.insert_timer(timer); }
  bool should_yield() {
    if (!is_slice_expired_) {
      is_slice_expired_ = backend_.is_slice_expired(slice_deadline_, is_slice_preemptible_);
    }
    return is_slice_expired_;
  }

  Backend& get_backend() { return backend_; }
  const CoreIdentity& get_identity() const { return identity_; }
  MonotonicTime get_cached_time() const { return cached_time_; }
  double get_foreground_load() const { return foreground_load_; }
  double get_contended_load() const { return contended_load_; }
  // See BatchingIntervals.
  Duration scale_batching_interval(Duration interval) const {
    return std::chrono::duration_cast<Duration>(interval * batching_factor_);
  }
  // Lets a simulation batch as a loaded core does, without the load.
  void set_min_batching_factor(double factor) { min_batching_factor_ = batching_factor_ = factor; }
  const ClassStatistics& get_statistics(SchedulingClass scheduling_class) const {
    return statistics_[std::to_underlying(scheduling_class)];
  }
  // The longest task since the last call.
  LongestTask take_longest_task() { return std::exchange(longest_task_, {}); }
  // `histogram` then receives the duration of every background slice, in microseconds.
  void set_slice_histogram(Histogram& histogram) { slice_histogram_ = &histogram; }

  SchedulingClass current_class = SchedulingClass::system;
  BacklogTable backlogs;
  DiskScheduler disk_scheduler{backlogs};
  InputBudget input_budget;
  MetricRegistry metrics;
  Random random{0};
  Event termination_signal;
  std::shared_ptr<PositionFile> position_file;
  std::vector<CoreMonitor> core_monitors;  // By core id.

 private:
  struct ClassQueue {
    std::deque<std::coroutine_handle<>> tasks;
    // Run time, divided by shares for a background class. Within the foreground classes, and within
    // the others, the queue with the least runs next.
    Duration virtual_time{};
  };

  void run_task(ReadyTask task);
  void account_foreground_time();
  void run_next_foreground_task();
  void run_next_admission_task();
  // Requires a task in one of the classes from `first` to before `end`.
  size_t select_class_index(size_t first, size_t end) const;

  Backend& backend_;
  const CoreIdentity identity_;
  bool is_stopped_ = false;
  TimerQueue timers_;
  IntrusiveList<SocketStream> sockets_to_flush_;
  IntrusiveList<DatagramSocket> datagram_sockets_to_flush_;

  std::array<ClassQueue, kSchedulingClassCount> queues_;
  size_t foreground_task_count_ = 0;
  Duration last_class_virtual_time_{};  // Of the foreground class that ran last.
  std::deque<ReadyTask> admission_tasks_;
  std::deque<ReadyTask> phase_end_tasks_;
  MonotonicTime admission_deadline_;
  bool is_admitting_ = false;
  size_t background_task_count_ = 0;
  Duration foreground_virtual_time_{};
  bool has_run_foreground_ = false;

  MonotonicTime cached_time_;
  MonotonicTime iteration_start_;
  MonotonicTime slice_deadline_;
  bool is_slice_expired_ = false;
  bool is_slice_preemptible_ = false;

  MonotonicTime load_window_start_;
  Duration load_window_busy_time_{};
  Duration load_window_share_time_{};  // Of the background slices that were not preemptible.
  double foreground_load_ = 0;
  double contended_load_ = 0;
  double batching_factor_ = 0;
  double min_batching_factor_ = 0;
  std::array<ClassStatistics, kSchedulingClassCount> statistics_;
  LongestTask longest_task_;
  Histogram* slice_histogram_ = nullptr;
};

// The core whose tasks this thread is running, or null.
inline constinit thread_local Core* current_core = nullptr;

inline Core& get_current_core() {
  WIDECORE_ASSERT(current_core != nullptr, "a runtime function was called outside of a core");
  return *current_core;
}

}  // namespace widecore
