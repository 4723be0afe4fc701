#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "protocol/error.h"

namespace widecore::cql {

// The state of one client connection.
struct Session {
  std::string keyspace;  // Set by USE.
};

// The output of one request.
struct Response {
  // On success, the body of the RESULT message. Its capacity may be reused for the next request.
  ByteBuffer body;
  std::vector<std::string> warnings;
  // On failure, the details for the ERROR message. `accepts_rate_limit_error` is not changed.
  protocol::ErrorContext error_context;
};

}  // namespace widecore::cql
