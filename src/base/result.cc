#include "base/result.h"

namespace widecore {

std::string_view get_error_code_name(ErrorCode code) {
  switch (code) {
    case ErrorCode::internal:
      return "internal";
    case ErrorCode::invalid_argument:
      return "invalid_argument";
    case ErrorCode::invalid_configuration:
      return "invalid_configuration";
    case ErrorCode::syntax_error:
      return "syntax_error";
    case ErrorCode::protocol_error:
      return "protocol_error";
    case ErrorCode::not_found:
      return "not_found";
    case ErrorCode::already_exists:
      return "already_exists";
    case ErrorCode::unprepared:
      return "unprepared";
    case ErrorCode::unauthorized:
      return "unauthorized";
    case ErrorCode::unsupported_version:
      return "unsupported_version";
    case ErrorCode::io_error:
      return "io_error";
    case ErrorCode::disk_full:
      return "disk_full";
    case ErrorCode::corruption:
      return "corruption";
    case ErrorCode::connection_failed:
      return "connection_failed";
    case ErrorCode::timeout:
      return "timeout";
    case ErrorCode::unavailable:
      return "unavailable";
    case ErrorCode::overloaded:
      return "overloaded";
    case ErrorCode::rate_limited:
      return "rate_limited";
    case ErrorCode::not_ready:
      return "not_ready";
    case ErrorCode::replica_failure:
      return "replica_failure";
    case ErrorCode::conflict:
      return "conflict";
    case ErrorCode::stale_metadata:
      return "stale_metadata";
    case ErrorCode::function_failure:
      return "function_failure";
  }
  return "unknown";
}

}  // namespace widecore
