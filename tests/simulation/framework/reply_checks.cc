#include "simulation/framework/reply_checks.h"

#include <algorithm>
#include <array>

namespace widecore::simulation {

bool is_rejection(ErrorCode code) {
  using enum ErrorCode;
  constexpr std::array kCodes = {unavailable, overloaded,   invalid_argument,
                                 unprepared,  rate_limited, not_ready};
  return std::ranges::count(kCodes, code) > 0;
}

Result<> check_error_code(const Error& error) {
  using enum ErrorCode;
  constexpr std::array kCodes = {timeout,   unavailable,     connection_failed, overloaded,
                                 not_ready, replica_failure, rate_limited,      unprepared};
  if (std::ranges::count(kCodes, error.code) > 0) return {};
  return make_error(internal, "unexpected error {}: {}", get_error_code_name(error.code),
                    error.message);
}

Result<> check_page_size(const client::ResultSet& page) {
  if (page.get_row_count() > 0 || page.get_paging_state().empty()) return {};
  return make_error(ErrorCode::internal, "a page is empty and has a paging state");
}

}  // namespace widecore::simulation
