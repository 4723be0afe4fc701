#include "runtime/uring/stall_detector.h"

#include <execinfo.h>
#include <unistd.h>

#include <cerrno>

#include "base/logging.h"

// The bounds of the executable's code, defined by the linker.
extern "C" const char __executable_start;  // NOLINT(bugprone-reserved-identifier)
extern "C" const char etext;

namespace widecore {
namespace {

constexpr Duration kMinLogInterval = 5s;
// In a virtual machine, arming the timer 4,000 times a second costs about 4% of a core.
constexpr Duration kBusyArmingInterval = 2ms;
constexpr Duration kPreciseArmingDuration = 30s;
// The signal handler and the kernel's signal frame.
constexpr int kHandlerFrameCount = 2;

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + Duration(time.tv_nsec);
}

}  // namespace

StallDetector::StallDetector(Core& core, Duration threshold)
    : core_(core),
      threshold_(threshold),
      stalls_(register_counter("widecore_stalls_total",
                               "Tasks that used more CPU time than the stall threshold.")),
      stall_durations_(register_histogram("widecore_stall_seconds", "CPU time of stalls.")),
      interruptions_(register_counter(
          "widecore_core_interruptions_total",
          "Tasks that exceeded the stall threshold because their thread was not running.")) {
  backtrace(frames_.data(), 1);  // The first call loads the unwinder, which a handler must not do.
  struct sigaction action{};
  action.sa_sigaction = capture_backtrace;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  sigaction(SIGRTMIN, &action, nullptr);
  sigevent event{
      .sigev_value = {.sival_ptr = this}, .sigev_signo = SIGRTMIN, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  WIDECORE_ASSERT(timer_create(CLOCK_MONOTONIC, &event, &timer_) == 0, "errno={}", errno);
}

StallDetector::~StallDetector() { timer_delete(timer_); }

void StallDetector::capture_backtrace(int /*signal_number*/, siginfo_t* information,
                                      void* /*context*/) {
  if (information->si_code != SI_TIMER) return;
  auto& detector = *static_cast<StallDetector*>(information->si_value.sival_ptr);
  const int saved_errno = errno;
  detector.frame_count_ = backtrace(detector.frames_.data(), detector.frames_.size());
  errno = saved_errno;
}

void StallDetector::arm_timer(MonotonicTime now) {
  arming_interval_ = threshold_ / 2;
  if (now < next_log_time_ || now >= precise_arming_end_) {
    arming_interval_ += core_.scale_batching_interval(kBusyArmingInterval);
  }
  const Duration delay = arming_interval_ + threshold_;
  const itimerspec setting{.it_value = {.tv_sec = delay / 1s, .tv_nsec = (delay % 1s).count()}};
  timer_settime(timer_, 0, &setting, nullptr);
  frame_count_ = 0;
  armed_time_ = now;
  armed_cpu_time_ = read_thread_cpu_time();
}

void StallDetector::disarm_timer() {
  const itimerspec setting{};
  timer_settime(timer_, 0, &setting, nullptr);
  armed_time_ = {};
}

void StallDetector::report_long_task(const Core::LongestTask& task) {
  const MonotonicTime now = get_monotonic_time();
  const Duration time_off_cpu = (now - armed_time_) - (read_thread_cpu_time() - armed_cpu_time_);
  const Duration cpu_time = task.run_time - std::max(time_off_cpu, Duration::zero());
  if (cpu_time <= threshold_) return interruptions_.increment();
  stalls_.increment();
  stall_durations_.record_value(to_microseconds(cpu_time));
  if (now < next_log_time_) return;
  next_log_time_ = now + kMinLogInterval;
  std::string addresses;
  for (int index = kHandlerFrameCount; index < frame_count_; ++index) {
    const char* const address = static_cast<const char*>(frames_[index]);
    if (address < &__executable_start || address >= &etext) continue;
    addresses += fmt::format(" {:#x}", address - &__executable_start);
  }
  precise_arming_end_ = addresses.empty() ? now + kPreciseArmingDuration : now;
  log_warning("stall: a task of class {} used {} us of CPU time without yielding; backtrace:{}",
              get_scheduling_class_name(task.scheduling_class), to_microseconds(cpu_time),
              addresses.empty() ? " none" : addresses);
}

}  // namespace widecore
