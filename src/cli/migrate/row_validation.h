#pragma once

#include "cli/migrate/migration.h"

namespace widecore::migrate {

// What a node of a widecore target has reported.
struct TargetLimits {
  size_t max_write_bytes = SIZE_MAX;  // It also respects the limit of a request.
  size_t max_mutation_bytes = SIZE_MAX;
  int64_t timestamp_floor = INT64_MIN;
};

// Removes from `row` all that the target cannot store, and returns why. The result is empty if the
// target answers as the source does without that, as with the deletion of an invalid key.
std::string remove_unwritable_data(const Migration& migration, const TargetLimits& limits,
                                   Row& row);

// Scans the source, and prints the keys of the rows that remove_unwritable_data() would change.
// Errors: invalid_argument: there is one, and --skip-unwritable is not set. Those of `read_page`.
Task<Result<>> check_rows(Migration migration, const TargetLimits& limits, PageFunction read_page,
                          bool is_rate_limited);

}  // namespace widecore::migrate
