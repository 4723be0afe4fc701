#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <expected>
#include <string>
#include <string_view>
#include <utility>

namespace widecore {

// The values travel between nodes: append new codes at the end.
enum class ErrorCode : uint8_t {
  internal,
  invalid_argument,
  invalid_configuration,
  syntax_error,
  protocol_error,
  not_found,
  already_exists,
  unprepared,
  unauthorized,
  unsupported_version,
  io_error,
  disk_full,
  corruption,
  connection_failed,  // The outcome of a request that was already sent is unknown.
  timeout,            // The outcome is unknown.
  unavailable,        // Nothing was applied.
  overloaded,
  rate_limited,
  not_ready,  // The node or range does not serve yet.
  replica_failure,
  conflict,          // A precondition changed concurrently; the caller may retry.
  stale_metadata,    // The request was planned with metadata that a later change has invalidated.
  function_failure,  // A CQL function or operator has refused its arguments.
};

// Returns the enumerator's name.
std::string_view get_error_code_name(ErrorCode code);

// The replica counts that CQL reports with `unavailable`, `timeout` and `replica_failure`.
struct ReplicaCounts {
  uint8_t required = 0;
  uint8_t received = 0;  // For `unavailable`, the number of live replicas.
  uint8_t failed = 0;
};

struct Error {
  ErrorCode code = ErrorCode::internal;
  std::string message;
  ReplicaCounts replicas = {};
};

template <typename T = void>
using Result = std::expected<T, Error>;

template <typename... Args>
[[gnu::cold]] std::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Args...> format,
                                                Args&&... args) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}

}  // namespace widecore

// NOLINTBEGIN(bugprone-macro-parentheses)
#define WIDECORE_CONCATENATE_TOKENS(left, right) left##right
#define WIDECORE_CONCATENATE(left, right) WIDECORE_CONCATENATE_TOKENS(left, right)
#define WIDECORE_PROPAGATE(keyword, result, ...) \
  auto result = (__VA_ARGS__);                   \
  if (!result) [[unlikely]]                      \
  keyword std::unexpected(std::move(result.error()))
#define WIDECORE_ASSIGN(keyword, result, target, ...) \
  WIDECORE_PROPAGATE(keyword, result, __VA_ARGS__);   \
  target = std::move(*result)

// Error propagation. The CO_ forms are for coroutines, and their expression may use co_await.
#define RETURN_IF_ERROR(...)                                    \
  do {                                                          \
    WIDECORE_PROPAGATE(return, propagated_result, __VA_ARGS__); \
  } while (false)
#define CO_RETURN_IF_ERROR(...)                                    \
  do {                                                             \
    WIDECORE_PROPAGATE(co_return, propagated_result, __VA_ARGS__); \
  } while (false)
#define ASSIGN_OR_RETURN(target, ...) \
  WIDECORE_ASSIGN(return, WIDECORE_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  WIDECORE_ASSIGN(co_return, WIDECORE_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
// NOLINTEND(bugprone-macro-parentheses)
