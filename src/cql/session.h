#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "protocol/error.h"
#include "replication/request_trace.h"

namespace widecore::cql {

// The role as which a client has logged in.
struct RoleLogin {
  std::string name;
  uint64_t role_id = 0;
};

// See cql/statement_id.h.
enum class StatementIdKind : uint8_t {
  // Changes only with the type version of a name in the statement. Most drivers keep their metadata
  // when they prepare a statement again, and fail the request if the id has changed.
  stable,
  // Changes with any of the statement's metadata. This is for drivers that replace their metadata
  // and encode the values again, and have no other way to learn of a new field or column.
  exact,
};

// What a connection has shown about the timestamps of its requests. See PauseDetector.
struct ClientClock {
  int64_t connect_time = 0;  // Unix microseconds.
  // Its last write had an old timestamp, although it had not waited in a pause.
  bool is_lagging = false;
};

// The state of one client connection.
struct Session {
  std::string keyspace;  // Set by USE.
  // Absent if everything is permitted: without authentication, and for the built-in superuser.
  std::optional<RoleLogin> login;
  StatementIdKind statement_id_kind = StatementIdKind::stable;
  ClientClock client_clock;
};

// The output of one request.
struct Response {
  // On success, the body of the RESULT message. Its capacity may be reused for the next request.
  ByteBuffer body;
  std::vector<std::string> warnings;
  // The request read one partition, and this core receives many reads of it.
  bool is_partition_hot = false;
  // The request read one partition, and this core forwards such reads to other replicas.
  bool is_replica_behind = false;
  // On failure, the details for the ERROR message. `accepts_rate_limit_error` is not changed.
  protocol::ErrorContext error_context;
  replication::RequestTrace trace;
  // Of a read or write: the id or text of its first statement. It points into the request.
  Bytes statement;
  bool is_statement_prepared = false;
};

}  // namespace widecore::cql
