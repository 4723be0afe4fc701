#pragma once

#include "base/bytes.h"
#include "runtime/cross_core.h"

// Calls between cores that end even if the thread of the destination has stopped.
// See journal/design/bounded-waits.md.
namespace widecore {

// Whether another core runs tasks, as the current core sees it. It sends a probe only on request.
class CoreMonitor {
 public:
  static constexpr Duration kTickPeriod = 50ms;

  // Unless a probe of `core`, which this object monitors, is unanswered.
  void send_probe(CoreId core);
  // Whether a probe has been unanswered for a tick.
  bool is_silent() const { return silent_tick_count_ != 0; }
  // Whether the core has been silent for 3 s, or its abandoned calls retain too much memory.
  bool is_frozen() const {
    return silent_tick_count_ >= kFrozenTickCount || abandoned_bytes_ >= kMaxAbandonedBytes;
  }
  // Requires is_silent().
  void record_abandoned_call(size_t owned_bytes) { abandoned_bytes_ += owned_bytes + 1_KiB; }

 private:
  // Ticks are counted instead of time, so that a pause of the whole process is one tick.
  static constexpr uint64_t kFrozenTickCount = 3s / kTickPeriod;
  static constexpr size_t kMaxAbandonedBytes = 4_MiB;

  Task<> run_probe(CoreId core);

  bool has_unanswered_probe_ = false;
  uint64_t silent_tick_count_ = 0;
  size_t abandoned_bytes_ = 0;  // Since the last answer.
};

CoreMonitor& get_core_monitor(CoreId core);

namespace cross_core_detail {

// A longer call causes probes before its deadline.
inline constexpr Duration kProbeDelay = 250ms;

template <typename Outcome>
struct PendingCall {
  Event is_finished;
  std::optional<Outcome> outcome;
  PendingCall** link = nullptr;  // Points into the frame of run_pending_call().
};

template <typename Function>
DetachedTask run_pending_call(CoreId core, Function function,
                              PendingCall<AwaitedResult<Function>>* call) {
  call->link = &call;
  auto outcome = co_await run_on_core(core, std::move(function));
  if (call == nullptr) co_return;
  call->outcome.emplace(std::move(outcome));
  call->is_finished.set();
}

std::unexpected<Error> describe_frozen_core(CoreId core, ErrorCode code);

}  // namespace cross_core_detail

// Like run_on_core(), for a `function` that returns a Result and ends by `deadline`. The call is
// abandoned if `core` is silent after `deadline`, or with kNoDeadline once it is frozen. `function`
// may still run afterwards, so it must own all the data that it uses: about `owned_bytes`.
// Errors: those of `function`. unavailable: `core` is frozen, and `function` never runs.
//         timeout: the call was abandoned.
template <typename Function>
Task<AwaitedResult<Function>> run_on_core_until(CoreId core, MonotonicTime deadline,
                                                size_t owned_bytes, Function function) {
  using namespace cross_core_detail;
  if (core == get_core_id()) co_return co_await invoke_as_task(std::move(function));
  CoreMonitor& monitor = get_core_monitor(core);
  if (monitor.is_frozen()) [[unlikely]]
    co_return describe_frozen_core(core, ErrorCode::unavailable);
  PendingCall<AwaitedResult<Function>> call;
  run_pending_call(core, std::move(function), &call);
  MonotonicTime wake_time = std::min(deadline, get_cached_time() + kProbeDelay);
  while (!co_await call.is_finished.wait_until(wake_time) && !call.outcome) [[unlikely]] {
    const MonotonicTime now = get_monotonic_time();
    if (monitor.is_silent() && (deadline == kNoDeadline ? monitor.is_frozen() : now >= deadline)) {
      *call.link = nullptr;
      monitor.record_abandoned_call(owned_bytes);
      co_return describe_frozen_core(core, ErrorCode::timeout);
    }
    monitor.send_probe(core);
    wake_time = now < deadline ? std::min(deadline, now + kProbeDelay)
                               : get_monotonic_time() + CoreMonitor::kTickPeriod;
  }
  co_return std::move(*call.outcome);
}

// Call it before a run_on_core() whose data cannot be copied. That one then blocks only if `core`
// stops during it. Errors: unavailable: `core` is frozen, or is silent after `deadline`.
Task<Result<>> check_core_responds(CoreId core, MonotonicTime deadline);

}  // namespace widecore
