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

// Returns an MD5 digest. `plan` was compiled from the other arguments.
std::string compute_statement_id(StatementIdKind kind, const StatementPlan& plan,
                                 std::string_view text, std::string_view session_keyspace,
                                 const Schema& schema);

}  // namespace widecore::cql
