#pragma once

#include "base/result.h"
#include "client/result_set.h"

// What every reply must satisfy. All errors are violations, with the code `internal`.
namespace widecore::simulation {

// Whether an error with `code` promises that no part of the request is applied.
bool is_rejection(ErrorCode code);
// Checks that a fault can cause `error` in a valid request.
Result<> check_error_code(const Error& error);
// Checks that `page` has a row or is the last one. Drivers take an empty page for the end.
Result<> check_page_size(const client::ResultSet& page);

}  // namespace widecore::simulation
