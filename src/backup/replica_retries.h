#pragma once

#include "base/result.h"
#include "runtime/task.h"
#include "runtime/timer.h"

namespace widecore::backup {

inline constexpr Duration kReplicaRetryDelay = 100ms;
// How long a restore retries a request while the replicas are busy, and after any other error.
inline constexpr Duration kBusyRetryTimeout = 2min;
inline constexpr Duration kFailureRetryTimeout = 5s;

inline bool should_retry_request(const Error& error, MonotonicTime start_time) {
  const bool is_busy = error.code == ErrorCode::overloaded ||
                       error.code == ErrorCode::rate_limited || error.code == ErrorCode::timeout;
  return get_monotonic_time() - start_time < (is_busy ? kBusyRetryTimeout : kFailureRetryTimeout);
}

// Repeats `call`, which returns a Task<Result<T>> and needs all replicas.
template <typename Call>
std::invoke_result_t<Call> call_replicas_with_retries(Call call) {
  for (const MonotonicTime start_time = get_monotonic_time();;) {
    auto result = co_await call();
    if (result) co_return result;
    if (!should_retry_request(result.error(), start_time)) {
      co_return make_error(result.error().code, "a restore needs all replicas: {}",
                           result.error().message);
    }
    co_await sleep_for(kReplicaRetryDelay);
  }
}

}  // namespace widecore::backup
