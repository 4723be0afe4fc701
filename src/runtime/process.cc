#include "runtime/process.h"

#include "runtime/core/core.h"

namespace widecore {

size_t get_memory_budget() { return get_current_core().get_identity().memory_budget_bytes; }

Task<> exit_process(int exit_status) {
  get_current_core().get_backend().exit_process(exit_status);
  co_await std::suspend_always();
}

Task<> reexecute_process() {
  WIDECORE_ASSERT(get_core_id() == 0, "core={}", get_core_id());
  return exit_process(get_current_core().termination_signal.is_set() ? EXIT_FAILURE
                                                                     : kReexecutionExitStatus);
}

Task<> wait_for_termination_signal() {
  WIDECORE_ASSERT(get_core_id() == 0, "core={}", get_core_id());
  co_await get_current_core().termination_signal.wait();
}

}  // namespace widecore
