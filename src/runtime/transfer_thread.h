#pragma once

#include <absl/functional/function_ref.h>

#include "runtime/task.h"

namespace widecore {

// Calls `job` on the calling core's transfer thread, which serves only remote storage. It may block
// there for as long as that takes. It must not use the runtime.
Task<> run_on_transfer_thread(absl::FunctionRef<void()> job);

}  // namespace widecore
