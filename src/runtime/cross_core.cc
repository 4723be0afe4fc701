#include "runtime/cross_core.h"

#include "runtime/core/core.h"

namespace widecore {

CoreId get_core_id() { return get_current_core().get_identity().id; }
uint32_t get_core_count() { return get_current_core().get_identity().core_count; }

namespace cross_core_detail {

void SwitchCore::await_suspend(std::coroutine_handle<> handle) const {
  WIDECORE_ASSERT(destination < get_core_count(), "core={} core_count={}", destination,
                  get_core_count());
  Core& core = get_current_core();
  core.get_backend().send_to_core(destination, {handle, core.current_class});
}

Task<> run_auxiliary_job(absl::FunctionRef<void()> job) {
  return get_current_core().get_backend().run_auxiliary_job(job);
}

}  // namespace cross_core_detail
}  // namespace widecore
