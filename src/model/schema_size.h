#pragma once

#include "base/result.h"
#include "model/schema_change.h"

namespace widecore {

// Keeps the metadata small enough for one internode message and for a node's memory. Each column
// holds an expanded copy of its type, and the type history keeps it after a drop, so this estimates
// the growth without applying `change`. Only a proposer may call it: a logged change must have the
// same result in all versions.
// Errors: invalid_argument: the growth, or the resulting size, exceeds its limit.
Result<void> check_schema_growth(const Schema& schema, const SchemaChange& change);

}  // namespace widecore
