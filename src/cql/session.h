#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/uuid.h"
#include "cql/marker_refresh.h"
#include "cql/request_memory.h"
#include "model/service_levels.h"
#include "protocol/error.h"
#include "replication/request_trace.h"
#include "runtime/clock.h"

namespace widecore::cql {

// The role as which a client has logged in.
struct RoleLogin {
  std::string name;
  uint64_t role_id = 0;
  std::string password_hash{};  // At the time of the login.
};

// See cql/statement_id.h.
enum class StatementIdKind : uint8_t {
  // Changes only with the type version of a name in the statement. Most drivers keep their metadata
  // when they prepare a statement again, and fail the request if the id has changed.
  stable,
  // Changes with any of the statement's metadata. This is for drivers that replace their metadata
  // and encode the values again, and have no other way to learn of a new field or column.
  exact,
  // Changes like `stable`, but its first half depends on the text alone. This is for drivers that
  // replace their metadata and keep the old id, so a PREPARE that would change the id is refused.
  pinned,
  // Changes like `stable`, and when a field of a marker is renamed. This is for drivers that look
  // up the fields of an object by the names that they know, and encode null for an absent one.
  named,
  // Equals `named`. This is for drivers that do not notice a changed id in a batch, and would
  // repeat it until their timeout, so a batch with a superseded id is refused as Invalid.
  unchecked,
};

// The bounds of the time at which a request reached this host. They differ for a request that
// waited in its socket. The default means that the request arrives as it is executed.
struct ArrivalInterval {
  MonotonicTime earliest = kNoDeadline;
  MonotonicTime latest = kNoDeadline;
  // If set, a full receive window may have kept the request at its client since this time.
  MonotonicTime stall_start_time = kNoDeadline;
  // See WriteTime. 0: it is assigned at the execution.
  int64_t assigned_timestamp = 0;
  // Of a retry or hedge that states it: when the client first sent the request.
  MonotonicTime first_attempt_time = kNoDeadline;
  // Of a write that states it: a Schema::change_count that preceded its sending. It is refused for
  // a table that has changed since.
  uint64_t schema_change_count = UINT64_MAX;
  // Of a request that arrived just after a large backlog: how long that backlog has waited. Its
  // client may have held the request as long.
  Duration backlog_delay{};
};

// What one execution of a request needs besides its message and its session.
struct RequestContext {
  ArrivalInterval arrival;
  // Of a batch that is planned again: the Response::applied_tables of its earlier executions.
  std::span<const Uuid> applied_tables{};
};

// What a connection has shown about the timestamps of its requests. See WriteTimeEstimator.
struct ClientClock {
  enum class State : uint8_t { unknown, synchronized, skewed };

  int64_t connect_time = 0;  // Unix microseconds.
  // Compares the timestamp and the arrival of the last write whose arrival time was known.
  State state = State::unknown;
  int64_t lag_microseconds = 0;         // Of that timestamp, if the state is `synchronized`.
  int64_t last_assigned_timestamp = 0;  // Of the last write.
};

// The state of one client connection.
struct Session {
  std::string keyspace;  // Set by USE.
  // Absent if everything is permitted: without authentication, and for the built-in superuser.
  std::optional<RoleLogin> login;
  StatementIdKind statement_id_kind = StatementIdKind::stable;
  // The last ids that were answered with Unprepared, oldest first, unless their kind is `exact`.
  std::vector<std::string> unprepared_ids;
  // The id that a PREPARE has returned, by its alternative ids, if their kind is `unchecked`.
  std::map<std::string, std::string, std::less<>> superseding_ids{};
  MarkerRefresh marker_refresh{};
  ClientClock client_clock;
  MonotonicTime connect_time{};
  uint64_t connection_id = 0;       // See cluster::StatementOrigin. It is set when first needed.
  int64_t last_role_timestamp = 0;  // The greatest client or assigned one of a role statement.
  // Core 0 reads it before it proposes a schema change, so access it through std::atomic_ref.
  bool has_input_ended = false;
  // If set, returns whether the end of the input has reached this host, even if it is unread.
  // Call it on the connection's core.
  std::function<bool()> poll_end_of_input{};
  // That of `login`, as of this Schema::change_count. See refresh_service_level().
  ServiceLevel service_level{};
  uint64_t service_level_change_count = 0;

  // Returns the timeout of a statement without USING TIMEOUT.
  Duration get_default_timeout(Duration configured_timeout) const {
    return service_level.timeout == Duration::zero() ? configured_timeout : service_level.timeout;
  }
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
  RequestMemory memory;  // The caller sets it before each execution.
  // Of a SELECT whose timeout counts from its arrival. It also ends the waits for new metadata.
  MonotonicTime deadline = kNoDeadline;
  // With RetryAction::replan: the tables whose part of a batch is complete.
  std::vector<Uuid> applied_tables;
  // With `applied_tables`: the statements of that batch. Those of unprepared entries may be null.
  std::vector<std::shared_ptr<const PreparedStatement>> batch_statements;
  // Of a read or write: the id or text of its first statement. It points into the request.
  Bytes statement;
  bool is_statement_prepared = false;
};

}  // namespace widecore::cql
