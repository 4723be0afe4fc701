#include "runtime/bounded_core_call.h"

#include "base/logging.h"
#include "runtime/core/core.h"

namespace widecore {

CoreMonitor& get_core_monitor(CoreId core) { return get_current_core().core_monitors[core]; }

void CoreMonitor::send_probe(CoreId core) {
  if (!std::exchange(has_unanswered_probe_, true)) spawn(SchedulingClass::system, run_probe(core));
}

Task<> CoreMonitor::run_probe(CoreId core) {
  WaitGroup probe;
  probe.spawn(run_on_core(core, [] {}));
  while (!co_await probe.wait_until(get_monotonic_time() + kTickPeriod)) {
    if (++silent_tick_count_ != kFrozenTickCount) continue;
    log_warning("core {} has run no task for {} s, so core {} refuses the requests that need it",
                core, to_seconds(kFrozenTickCount * kTickPeriod), get_core_id());
  }
  *this = {};
}

std::unexpected<Error> cross_core_detail::describe_frozen_core(CoreId core, ErrorCode code) {
  return std::unexpected(
      Error{code, fmt::format("core {} of this node does not respond", core), {.required = 1}});
}

Task<Result<>> check_core_responds(CoreId core, MonotonicTime deadline) {
  if (co_await run_on_core_until(core, deadline, 0, [] { return Result<>(); })) co_return {};
  co_return cross_core_detail::describe_frozen_core(core, ErrorCode::unavailable);
}

}  // namespace widecore
