#include "runtime/transfer_thread.h"

#include "runtime/core/core.h"

namespace widecore {

Task<> run_on_transfer_thread(absl::FunctionRef<void()> job) {
  return get_current_core().get_backend().run_transfer_job(job);
}

}  // namespace widecore
