#pragma once

#include <fmt/format.h>

#include "client/session.h"

// The unmeasured requests of a benchmark.
namespace widecore::cli::bench {

inline constexpr Duration kSetupTimeout = 30s;

// Repeats a request, which may meet an overloaded or just restarted cluster.
template <typename Function>
Task<Result<client::ResultSet>> retry_request(Function send_request) {
  constexpr int kMaxAttemptCount = 10;
  for (int attempt = 1;; ++attempt) {
    Result<client::ResultSet> result = co_await send_request();
    if (result || attempt == kMaxAttemptCount) co_return result;
    co_await sleep_for(attempt * 200ms);
  }
}

inline Task<Result<>> drop_generated_table(client::Session& session, std::string table) {
  // Generated data needs no snapshot. The table may be missing, or the option unknown.
  const std::string alter = fmt::format("ALTER TABLE {} WITH allow_auto_snapshot = false", table);
  std::ignore = co_await session.execute_query(alter, {}, {.timeout = kSetupTimeout});
  const std::string drop = fmt::format("DROP TABLE IF EXISTS {}", table);
  CO_RETURN_IF_ERROR(co_await session.execute_query(drop, {}, {.timeout = kSetupTimeout}));
  co_return {};
}

}  // namespace widecore::cli::bench
