#pragma once

#include "cql/plan/statement_plan.h"
#include "cql/session.h"

namespace widecore::cql {

// Errors: unauthorized: since `login`, the role was dropped or has lost LOGIN.
Result<const Role*> find_login_role(const Schema& schema, const RoleLogin& login);

// Tells whether `login` may execute `plan` under the roles of `schema`. Every role may read the
// system tables, describe the schema, list itself and change its own password.
// Errors: unauthorized.
Result<> authorize_statement(const Schema& schema, const RoleLogin& login,
                             const StatementPlan& plan);

}  // namespace widecore::cql
