#include "runtime/core/core.h"

#include <algorithm>

namespace widecore {
namespace {

// Leaves 20 us of the 100 us bound for the work between two yield checks.
constexpr Duration kTimeSlice = 80us;
// A background class that is behind its share gets a longer slice, within both of these limits.
constexpr int kIterationToSliceRatio = 3;
constexpr Duration kMaxBackgroundSlice = 300us;
// Foreground tasks run for at most this long before their output is sent and I/O is polled.
constexpr Duration kMaxForegroundPhase = 200us;
// A core whose other foreground work never ends still runs one admission slice this often.
constexpr Duration kMaxAdmissionDelay = 500us;
constexpr Duration kForcedAdmissionSlice = 20us;
// Bounds an iteration also when the clock stands still, as it does in a simulation.
constexpr size_t kMaxTasksPerPhase = 1024;
// The second pass runs the tasks that batch the output of those in the first.
constexpr int kPhaseEndPassCount = 2;
constexpr Duration kMinChargedTime = 1us;
constexpr Duration kLoadWindow = 10ms;
// Batching starts at the first foreground load, and has its full intervals from the second.
constexpr double kMinBatchingLoad = 0.3;
constexpr double kFullBatchingLoad = 0.8;
// The intervals keep growing beyond that load, since queueing would add more latency than they do.
constexpr double kMaxBatchingFactor = 1.3;
constexpr size_t kFirstBackgroundIndex = std::to_underlying(SchedulingClass::flush);

}  // namespace

Core::Core(Backend& backend, const CoreIdentity& identity)
    : input_budget(identity.memory_budget_bytes),
      core_monitors(identity.core_count),
      backend_(backend),
      identity_(identity) {}

void Core::schedule_task(ReadyTask task) {
  if (this != current_core) [[unlikely]]
    backend_.handle_external_wakeup();
  const bool is_foreground = !is_background(task.scheduling_class);
  ClassQueue& queue = queues_[std::to_underlying(task.scheduling_class)];
  if (queue.tasks.empty()) {
    // A class earns no credit while it has no work.
    const Duration current_time =
        is_foreground ? last_class_virtual_time_ : foreground_virtual_time_ - kTimeSlice;
    queue.virtual_time = std::max(queue.virtual_time, current_time);
  }
  queue.tasks.push_back(task.handle);
  ++(is_foreground ? foreground_task_count_ : background_task_count_);
}

void Core::schedule_admission(ReadyTask task) {
  if (admission_tasks_.empty()) admission_deadline_ = cached_time_ + kMaxAdmissionDelay;
  admission_tasks_.push_back(task);
}

void Core::schedule_flush(SocketStream& stream) {
  if (this != current_core) [[unlikely]]
    backend_.handle_external_wakeup();
  sockets_to_flush_.push_back(stream);
}

void Core::schedule_flush(DatagramSocket& socket) {
  if (this != current_core) [[unlikely]]
    backend_.handle_external_wakeup();
  datagram_sockets_to_flush_.push_back(socket);
}

bool Core::has_ready_work() const {
  return foreground_task_count_ > 0 || !admission_tasks_.empty() || !phase_end_tasks_.empty() ||
         background_task_count_ > 0 || !sockets_to_flush_.empty() ||
         !datagram_sockets_to_flush_.empty();
}

void Core::run_task(ReadyTask task) {
  current_class = task.scheduling_class;
  task.handle.resume();
  ClassStatistics& statistics = statistics_[std::to_underlying(task.scheduling_class)];
  ++statistics.task_count;  // The simulator's clock includes the cost of the counted tasks.
  const MonotonicTime start = std::exchange(cached_time_, backend_.read_clock());
  const Duration run_time = cached_time_ - start;
  statistics.run_time += run_time;
  if (run_time > longest_task_.run_time) longest_task_ = {run_time, task.scheduling_class};
}

size_t Core::select_class_index(size_t first, size_t end) const {
  size_t selected = end;
  for (size_t index = first; index < end; ++index) {
    if (queues_[index].tasks.empty()) continue;
    if (selected == end || queues_[index].virtual_time < queues_[selected].virtual_time)
      selected = index;
  }
  return selected;
}

// The classes get equal time. In one queue, a task that serves many requests, as the commit log's
// does, would get one slice for each round of all reads, and never catch up under overload.
void Core::run_next_foreground_task() {
  const size_t class_index = select_class_index(0, kFirstBackgroundIndex);
  ClassQueue& queue = queues_[class_index];
  const std::coroutine_handle<> handle = queue.tasks.front();
  queue.tasks.pop_front();
  --foreground_task_count_;
  last_class_virtual_time_ = queue.virtual_time;
  const MonotonicTime start = cached_time_;
  slice_deadline_ = start + kTimeSlice;
  run_task({handle, static_cast<SchedulingClass>(class_index)});
  queue.virtual_time += std::max(cached_time_ - start, Duration(1));
}

void Core::run_next_admission_task() {
  const ReadyTask task = admission_tasks_.front();
  admission_tasks_.pop_front();
  admission_deadline_ = cached_time_ + kMaxAdmissionDelay;
  slice_deadline_ =
      cached_time_ + (foreground_task_count_ == 0 ? kTimeSlice : kForcedAdmissionSlice);
  is_admitting_ = true;
  run_task(task);
  is_admitting_ = false;
}

size_t Core::run_foreground() {
  cached_time_ = backend_.read_clock();
  current_class = SchedulingClass::system;
  is_slice_expired_ = is_slice_preemptible_ = false;
  slice_deadline_ = cached_time_ + kTimeSlice;
  timers_.expire_timers(cached_time_);

  const MonotonicTime phase_deadline = cached_time_ + kMaxForegroundPhase;
  size_t task_count = 0;
  while ((foreground_task_count_ > 0 || !admission_tasks_.empty()) && !is_stopped_) {
    if (!admission_tasks_.empty() &&
        (foreground_task_count_ == 0 || cached_time_ >= admission_deadline_)) {
      run_next_admission_task();
    } else {
      run_next_foreground_task();
    }
    ++task_count;
    if (is_slice_expired_ || cached_time_ >= phase_deadline || task_count == kMaxTasksPerPhase) {
      break;
    }
  }
  for (int pass = 0; pass < kPhaseEndPassCount; ++pass) {
    for (size_t count = phase_end_tasks_.size(); count > 0 && !is_stopped_; --count, ++task_count) {
      const ReadyTask task = phase_end_tasks_.front();
      phase_end_tasks_.pop_front();
      is_slice_expired_ = false;
      slice_deadline_ = cached_time_ + kTimeSlice;
      run_task(task);
    }
  }
  has_run_foreground_ = task_count > 0;
  return task_count;
}

size_t Core::flush_sockets() {
  size_t socket_count = 0;
  for (; !sockets_to_flush_.empty() && !is_stopped_; ++socket_count) {
    sockets_to_flush_.pop_front().flush_output();
  }
  for (; !datagram_sockets_to_flush_.empty() && !is_stopped_; ++socket_count) {
    datagram_sockets_to_flush_.pop_front().flush_output();
  }
  has_run_foreground_ |= socket_count > 0;
  return socket_count;
}

void Core::account_foreground_time() {
  if (has_run_foreground_) {
    cached_time_ = backend_.read_clock();
    const Duration busy_time = cached_time_ - iteration_start_;
    load_window_busy_time_ += busy_time;
    foreground_virtual_time_ += std::max(busy_time, kMinChargedTime);
  }
  if (cached_time_ - load_window_start_ >= kLoadWindow) {
    const double window_seconds = to_seconds(cached_time_ - load_window_start_);
    foreground_load_ = std::min(1.0, to_seconds(load_window_busy_time_) / window_seconds);
    contended_load_ =
        std::min(1.0, foreground_load_ + to_seconds(load_window_share_time_) / window_seconds);
    // Batching lowers the load, so the factor follows slowly in order not to oscillate.
    const double target_factor =
        (foreground_load_ - kMinBatchingLoad) / (kFullBatchingLoad - kMinBatchingLoad);
    batching_factor_ = std::clamp((3 * batching_factor_ + target_factor) / 4, min_batching_factor_,
                                  kMaxBatchingFactor);
    load_window_start_ = cached_time_;
    load_window_busy_time_ = load_window_share_time_ = {};
  }
}

size_t Core::run_background_slice() {
  account_foreground_time();
  if (background_task_count_ == 0) return 0;
  const size_t class_index = select_class_index(kFirstBackgroundIndex, kSchedulingClassCount);
  ClassQueue* const queue = &queues_[class_index];
  const uint32_t shares = backlogs.get_cpu_shares(static_cast<SchedulingClass>(class_index));
  const bool has_had_share = queue->virtual_time > foreground_virtual_time_;
  if (has_had_share && has_run_foreground_) return 0;
  // After a long iteration, one short slice would be far less than the class's share.
  const Duration time_deficit =
      std::min((foreground_virtual_time_ - queue->virtual_time) * shares / kForegroundShares,
               (cached_time_ - iteration_start_) / kIterationToSliceRatio);
  // Idle time is free, but it is given back as soon as I/O completes.
  foreground_virtual_time_ = std::max(foreground_virtual_time_, queue->virtual_time);
  is_slice_preemptible_ = has_had_share;
  is_slice_expired_ = false;

  const Duration virtual_start = queue->virtual_time;
  const MonotonicTime start = cached_time_ = backend_.read_clock();
  // Only the other classes have a backlog that grows while they get less than their share.
  const bool is_scan = class_index == std::to_underlying(SchedulingClass::scan);
  slice_deadline_ =
      start + std::clamp(time_deficit, kTimeSlice, is_scan ? kTimeSlice : kMaxBackgroundSlice);
  size_t task_count = 0;
  while (!queue->tasks.empty() && !is_stopped_) {
    const std::coroutine_handle<> handle = queue->tasks.front();
    queue->tasks.pop_front();
    --background_task_count_;
    run_task({handle, static_cast<SchedulingClass>(class_index)});
    if (++task_count == kMaxTasksPerPhase || should_yield()) break;
  }
  const Duration run_time = cached_time_ - start;
  if (!has_had_share) load_window_share_time_ += run_time;
  // A task that yields has advanced the virtual time as if its class had been without work.
  queue->virtual_time =
      std::max(queue->virtual_time,
               virtual_start + std::max(run_time, kMinChargedTime) * kForegroundShares / shares);
  if (slice_histogram_ != nullptr) slice_histogram_->record_value(to_microseconds(run_time));
  return task_count;
}

}  // namespace widecore
