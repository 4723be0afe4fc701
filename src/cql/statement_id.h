#pragma once

#include <span>
#include <string>
#include <string_view>

#include "cql/plan/statement_plan.h"
#include "cql/prepared_statement.h"
#include "cql/session.h"

// An EXECUTE request has only an id and untyped values, so the id must tell which types the client
// has encoded. It depends on nothing but the statement and the replicated schema.
namespace widecore::cql {

// `driver_name` is that of the STARTUP message.
StatementIdKind select_statement_id_kind(std::string_view driver_name);

// Whether a client whose ids are of `kind` may have the id of `statement` only with the metadata
// that such an id implies. A client of another kind may have prepared `statement`.
bool has_id_of_kind(const PreparedStatement& statement, StatementIdKind kind);

// Call before answering a request for `id` with Unprepared.
void record_unprepared_id(Session& session, Bytes id);
// Errors: invalid_argument: the client would use the metadata of `new_id` with an earlier id.
Result<> validate_prepared_id(const Session& session, Bytes new_id);

// Returns 16 bytes of MD5 digests. `plan` was compiled from the other arguments.
std::string compute_statement_id(StatementIdKind kind, const StatementPlan& plan,
                                 std::string_view text, std::string_view session_keyspace,
                                 const Schema& schema);

// An id that a statement has had with other type versions.
struct AlternativeId {
  std::string id;
  bool is_equivalent = false;  // These versions end with the current types.
};

// The arguments are those from which `statement` was compiled. The result is incomplete if there
// are more than about 1,000 combinations of versions.
std::vector<AlternativeId> list_alternative_ids(const PreparedStatement& statement,
                                                std::string_view text,
                                                std::string_view session_keyspace,
                                                const Schema& schema);
// Returns the id for the response to a PREPARE: an equivalent one that the client has, or else
// `current_id`. Updates the ids in `session`.
std::string select_prepared_id(Session& session, Bytes current_id,
                               std::span<const AlternativeId> alternatives);

// See PreparedStatement::marker_digest.
uint64_t compute_marker_digest(const StatementPlan& plan, const Schema& schema);
// See PreparedStatement::earlier_marker_types.
std::vector<CqlType> list_earlier_marker_types(const StatementPlan& plan, const Schema& schema);

}  // namespace widecore::cql
