#include "runtime/simulation/simulated_process.h"

#include <algorithm>

namespace widecore {
namespace {

constexpr double kYieldProbability = 1.0 / 32;
constexpr Duration kSliceCost = 10us;
constexpr Duration kTaskCost = 500ns;
constexpr Duration kMaxWakeupDelay = 5us;

}  // namespace

SimulatedBackend::SimulatedBackend(SimulatedMachine& machine, SimulatedProcess& process, CoreId id)
    : machine_(machine),
      process_(process),
      events_(*machine.simulation_.events_),
      core_(*this, {id, machine.options_.core_count, machine.options_.memory_bytes_per_core}) {
  core_.random = Random(events_.get_random()());
}

void SimulatedBackend::charge_finished_tasks() {
  uint64_t task_count = 0;
  for (size_t index = 0; index < kSchedulingClassCount; ++index) {
    task_count += core_.get_statistics(static_cast<SchedulingClass>(index)).task_count;
  }
  events_.charge_time(machine_.options_.task_cost *
                      (task_count - std::exchange(charged_task_count_, task_count)));
}

MonotonicTime SimulatedBackend::read_clock() {
  if (machine_.options_.task_cost != Duration::zero()) charge_finished_tasks();
  return events_.get_time();
}

Duration SimulatedBackend::read_clock_slew() { return machine_.clock_slew_; }

WallTime SimulatedBackend::read_wall_clock() {
  return kSimulationWallStartTime +
         std::chrono::floor<std::chrono::microseconds>(events_.get_time() - kSimulationStartTime +
                                                       machine_.clock_skew_);
}

bool SimulatedBackend::is_slice_expired(MonotonicTime deadline, bool /*is_preemptible*/) {
  if (machine_.options_.task_cost != Duration::zero()) {
    events_.charge_time(machine_.options_.task_cost / 4);
    if (events_.get_time() >= deadline) return true;
  }
  if (!events_.get_random().draw_bool(kYieldProbability)) return false;
  iteration_cost_ += kSliceCost;
  return true;
}

void SimulatedBackend::handle_external_wakeup() {
  if (core_.is_stopped()) return;
  schedule_iteration(events_.get_time() + events_.draw_duration({}, kMaxWakeupDelay));
}

void SimulatedBackend::schedule_iteration(MonotonicTime time) {
  time = std::max(time, busy_until_);
  if (!iteration_times_.empty() && iteration_times_.back() <= time) return;
  iteration_times_.push_back(time);
  events_.schedule_at(time, [this] {
    iteration_times_.pop_back();
    if (process_.paused_core && &process_.cores[*process_.paused_core] == this) return;
    if (!core_.is_stopped() && !process_.is_paused) run_iteration();
  });
}

void SimulatedBackend::run_iteration() {
  if (events_.get_time() < busy_until_) return schedule_iteration(busy_until_);
  current_core = &core_;
  core_.begin_iteration();
  iteration_cost_ = kTaskCost;
  size_t task_count = core_.run_foreground();
  events_.charge_time(2 * machine_.options_.task_cost * core_.flush_sockets());
  task_count += core_.run_background_slice();
  current_core = nullptr;
  if (core_.is_stopped()) return;

  busy_until_ = events_.get_time() + iteration_cost_ + kTaskCost * task_count;
  const MonotonicTime next = core_.has_ready_work() ? busy_until_ : core_.get_next_timer_deadline();
  if (next != kNoDeadline) schedule_iteration(next);
}

void SimulatedBackend::send_to_core(CoreId destination, ReadyTask task) {
  last_message_arrival_ =
      std::max(last_message_arrival_, events_.get_time() + events_.draw_duration(1us, 20us));
  events_.schedule_at(last_message_arrival_, [&core = process_.cores[destination].core_, task] {
    core.schedule_task(task);
  });
}

Task<> SimulatedBackend::run_auxiliary_job(absl::FunctionRef<void()> job) {
  co_await sleep_for(events_.draw_duration(10us, 500us));
  // As on the real auxiliary thread, a use of the runtime aborts.
  Core* const caller = std::exchange(current_core, nullptr);
  job();
  current_core = caller;
}

Task<> SimulatedBackend::run_transfer_job(absl::FunctionRef<void()> job) {
  co_await sleep_for(events_.draw_duration(1ms, 50ms));
  co_await run_auxiliary_job(job);
}

void SimulatedBackend::exit_process(int exit_status) {
  if (core_.is_stopped()) return;
  machine_.kill_process();
  machine_.exit_status_ = exit_status;
}

FileDriver& SimulatedBackend::get_file_driver() { return process_.file_driver; }
NetworkDriver& SimulatedBackend::get_network_driver() { return process_.network_driver; }

}  // namespace widecore
