#pragma once

#include <string>
#include <string_view>

#include "cql/plan/statement_plan.h"
#include "cql/session.h"

// An EXECUTE request has only an id and untyped values, so the id must tell which types the client
// has encoded. It depends on nothing but the statement and the replicated schema.
namespace widecore::cql {

// `driver_name` is that of the STARTUP message.
StatementIdKind select_statement_id_kind(std::string_view driver_name);

// Call before answering a request for `id` with Unprepared.
void record_unprepared_id(Session& session, Bytes id);
// Errors: invalid_argument: the client would use the metadata of `new_id` with an earlier id.
Result<> validate_prepared_id(const Session& session, Bytes new_id);

// Returns 16 bytes of MD5 digests. `plan` was compiled from the other arguments.
std::string compute_statement_id(StatementIdKind kind, const StatementPlan& plan,
                                 std::string_view text, std::string_view session_keyspace,
                                 const Schema& schema);

// See PreparedStatement::marker_digest.
uint64_t compute_marker_digest(const StatementPlan& plan, const Schema& schema);

}  // namespace widecore::cql
