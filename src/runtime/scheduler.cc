#include "runtime/scheduler.h"

#include <array>

#include "runtime/core/core.h"

namespace widecore {

std::string_view get_scheduling_class_name(SchedulingClass scheduling_class) {
  constexpr std::array<std::string_view, kSchedulingClassCount> kNames = {
      "system", "read", "write", "flush", "compaction", "catch_up", "scan"};
  return kNames[std::to_underlying(scheduling_class)];
}

SchedulingClass get_scheduling_class() { return get_current_core().current_class; }

SchedulingClass scheduler_detail::exchange_scheduling_class(SchedulingClass scheduling_class) {
  return std::exchange(get_current_core().current_class, scheduling_class);
}

double get_foreground_load() { return get_current_core().get_foreground_load(); }

bool should_yield() { return get_current_core().should_yield(); }

Waiter::Waiter(std::coroutine_handle<> handle, SchedulingClass scheduling_class)
    : handle_(handle), core_(&get_current_core()), scheduling_class_(scheduling_class) {}

void Waiter::wake() {
  if (handle_) core_->schedule_task({std::exchange(handle_, {}), scheduling_class_});
}

bool scheduler_detail::AdmissionTurn::await_ready() const {
  return get_current_core().has_admission_turn();
}

void scheduler_detail::AdmissionTurn::await_suspend(std::coroutine_handle<> handle) const {
  get_current_core().schedule_admission({handle, get_scheduling_class()});
}

void scheduler_detail::PhaseEnd::await_suspend(std::coroutine_handle<> handle) const {
  get_current_core().schedule_at_phase_end({handle, get_scheduling_class()});
}

}  // namespace widecore
