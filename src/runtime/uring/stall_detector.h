#pragma once

#include <array>
#include <atomic>
#include <csignal>
#include <ctime>

#include "runtime/core/core.h"

namespace widecore {

// Reports tasks that hold their core for longer than a threshold. The loop keeps postponing a
// one-shot timer, so its signal, which captures the backtrace, arrives only during a stall. The
// thread's CPU time separates a stall from time that the kernel gave to another thread.
// Ownership: the core's thread.
class StallDetector {
 public:
  StallDetector(Core& core, Duration threshold);
  StallDetector(const StallDetector&) = delete;
  StallDetector& operator=(const StallDetector&) = delete;
  ~StallDetector();

  // Call before running tasks.
  void begin_iteration(MonotonicTime now) {
    if (now - armed_time_ > arming_interval_) [[unlikely]]
      arm_timer(now);
  }
  void end_iteration() {
    const Core::LongestTask task = core_.take_longest_task();
    if (task.run_time > threshold_) [[unlikely]]
      report_long_task(task);
  }
  // Call before a long sleep, which the timer's signal would interrupt.
  void disarm_timer();

 private:
  static void capture_backtrace(int signal_number, siginfo_t* information, void* context);
  void arm_timer(MonotonicTime now);
  void report_long_task(const Core::LongestTask& task);

  Core& core_;
  const Duration threshold_;
  Counter& stalls_;
  Histogram& stall_durations_;
  Counter& interruptions_;
  timer_t timer_{};
  MonotonicTime armed_time_;
  Duration arming_interval_{};
  // Until then a busy core also arms the timer often, because a stall had no backtrace.
  MonotonicTime precise_arming_end_;
  Duration armed_cpu_time_{};
  MonotonicTime next_log_time_;
  std::array<void*, 24> frames_{};
  std::atomic<int> frame_count_ = 0;
};

}  // namespace widecore
