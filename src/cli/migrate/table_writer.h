#pragma once

#include "cli/migrate/row_validation.h"

namespace widecore::migrate {

// Writes all that `read_page` returns to the target, with its timestamps and remaining TTLs. Unless
// it resumes from a checkpoint, it first runs `check_source`.
Task<Result<>> write_table(Migration migration, const TargetLimits& limits, PageFunction read_page,
                           RingTraversal::CheckFunction check_source);

}  // namespace widecore::migrate
