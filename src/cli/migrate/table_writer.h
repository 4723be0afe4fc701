#pragma once

#include "cli/migrate/row_validation.h"

namespace widecore::migrate {

// Every widecore node accepts a request of this size. Only a single value can exceed it.
inline constexpr size_t kMaxBatchBytes = 60_KiB;

// Writes all that `read_page` returns to the target, with its timestamps and remaining TTLs. Unless
// it resumes from a checkpoint, it first runs `check_source`.
Task<Result<>> write_table(Migration migration, const TargetLimits& limits, PageFunction read_page,
                           RingTraversal::CheckFunction check_source);

}  // namespace widecore::migrate
