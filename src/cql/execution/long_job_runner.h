#pragma once

#include "runtime/cross_core.h"
#include "runtime/synchronization.h"

namespace widecore::cql {

// Moves computations that cannot yield, such as compiling a large statement, to the auxiliary
// thread. A core submits one at a time, so that logins and TLS handshakes do not queue behind many.
// Ownership: one core.
class LongJobRunner {
 public:
  // Calls `function` on this core unless `is_long`. It may read only immutable data.
  template <typename Function>
  Task<std::invoke_result_t<Function&>> run_job(bool is_long, Function function) {
    if (!is_long) co_return function();
    const Semaphore::Permit permit = co_await mutex_.acquire();
    co_return co_await run_on_auxiliary_thread(std::move(function));
  }

 private:
  Semaphore mutex_{1};
};

}  // namespace widecore::cql
