#pragma once

#include "cli/migrate/options.h"
#include "cli/migrate/table_layout.h"

namespace widecore::migrate {

// Cassandra returns masks in place of the values of a masked column to a role without UNMASK.
// Errors: unauthorized: that applies to the role of `endpoint`. Those of the session.
Task<Result<>> check_unmasked(client::Session& session, const EndpointOptions& endpoint,
                              const TableLayout& layout);

}  // namespace widecore::migrate
