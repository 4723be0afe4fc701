#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "cql/session.h"

namespace widecore::server {

// How metrics and the slow-request log classify a request.
enum class RequestKind : uint8_t { read, multi_read, scan, write, other };

inline constexpr std::array<std::string_view, 5> kRequestKindNames = {"read", "multi_read", "scan",
                                                                      "write", "other"};

inline RequestKind get_request_kind(const cql::Response& response) {
  const protocol::OperationKind operation = response.error_context.operation;
  if (operation != protocol::OperationKind::read) {
    return operation <= protocol::OperationKind::logged_batch ? RequestKind::write
                                                              : RequestKind::other;
  }
  if (response.trace.is_scan) return RequestKind::scan;
  return response.trace.part_count > 1 ? RequestKind::multi_read : RequestKind::read;
}

}  // namespace widecore::server
