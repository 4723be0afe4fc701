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
  connection_failed,
  timeout,
  unavailable,  // A required node is down, or another precondition may hold later.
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

// Whether a failed request may have changed data. The values travel between nodes.
enum class WriteOutcome : uint8_t {
  // No replica has stored any part of it, and none will.
  not_applied,
  // Any part of it may be stored, now or later.
  unknown,
  // Like `unknown`, but it had a schema lease, so it precedes every later change of its table.
  unknown_under_lease,
};

// Returns the outcome of a request that had two attempts or parts with these outcomes. One lease
// shows when the whole request started.
constexpr WriteOutcome merge_outcomes(WriteOutcome first, WriteOutcome second) {
  return first < second ? second : first;
}

// What could make a failed request succeed. Only Error::outcome tells whether a request that is not
// idempotent may be repeated. The values travel between nodes.
enum class RetryAction : uint8_t {
  none,
  // The coordinator lacked replicas before the deadline, and another one may reach them.
  resend,
  // The plan is outdated, and this node is fetching the metadata for a new one.
  replan,
  // The request is invalid in this node's schema, which may lack a change.
  refresh_schema,
};

constexpr WriteOutcome get_default_outcome(ErrorCode code) {
  return code == ErrorCode::timeout || code == ErrorCode::connection_failed ||
                 code == ErrorCode::replica_failure
             ? WriteOutcome::unknown
             : WriteOutcome::not_applied;
}

constexpr RetryAction get_default_retry_action(ErrorCode code) {
  if (code == ErrorCode::stale_metadata) return RetryAction::replan;
  return code == ErrorCode::unavailable ? RetryAction::resend : RetryAction::none;
}

// `code` is the cause of the last failure. It says nothing about earlier attempts or other parts of
// a write: a layer that repeats or splits a write reports those with merge_outcome().
struct Error {
  bool may_be_applied() const { return outcome != WriteOutcome::not_applied; }
  void merge_outcome(WriteOutcome other) { outcome = merge_outcomes(outcome, other); }

  ErrorCode code = ErrorCode::internal;
  std::string message;
  ReplicaCounts replicas = {};
  WriteOutcome outcome = get_default_outcome(code);
  RetryAction retry_action = get_default_retry_action(code);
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
