#pragma once

#include "cql/plan/statement_plan.h"
#include "cql/session.h"

namespace widecore::cql {

// Errors: unauthorized: since `login`, the role was dropped or has lost LOGIN.
Result<const Role*> find_login_role(const Schema& schema, const RoleLogin& login);

// Sets `session.service_level` to that of the session's role. Requires `session.login`.
void refresh_service_level(const Schema& schema, Session& session);

// Tells whether `login` may execute `plan` under the roles of `schema`. Every role may read the
// system tables, describe the schema, list itself and change its own password.
// Errors: unauthorized.
Result<> authorize_statement(const Schema& schema, const RoleLogin& login,
                             const StatementPlan& plan);

}  // namespace widecore::cql
