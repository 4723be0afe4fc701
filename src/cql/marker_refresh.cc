#include "cql/marker_refresh.h"

#include <absl/strings/ascii.h>

#include "cql/prepared_statement.h"
#include "cql/statement_id.h"
#include "model/cql_value.h"

namespace widecore::cql {
namespace {

constexpr size_t kMaxStatementCount = 2048;
// Requests with the earlier types may follow the first PREPARE, until its response arrives. The
// Node.js driver sends the second one only after that.
constexpr uint8_t kNodejsPrepareCount = 2;

// Both drivers encode every field that they know.
Result<> check_has_all_fields(std::span<const BindMarker> markers, std::span<const Value> values) {
  for (size_t index = 0; index < std::min(markers.size(), values.size()); ++index) {
    const CqlType& type = markers[index].type;
    const Bytes value = values[index].get_bytes();
    if (!type.is_native() && validate_value(type, value) && has_missing_field(type, value)) {
      return make_invalid_error(
          "bind marker {} was encoded before its user type gained a field, whose value would be "
          "lost; send the request again",
          markers[index].name);
    }
  }
  return {};
}

}  // namespace

MarkerRefresh::MarkerRefresh(std::string_view driver_name) {
  const std::string name = absl::AsciiStrToLower(std::string(driver_name));
  if (select_statement_id_kind(name) == StatementIdKind::pinned) driver_ = Driver::nodejs;
  if (name.contains("scylla") && name.contains("python")) driver_ = Driver::scylla_python;
}

Result<> MarkerRefresh::check_values(const PreparedStatement& statement,
                                     std::span<const Value> values) {
  if (statement.marker_digest == 0 || driver_ == Driver::other) [[likely]]
    return {};
  // Its applications prepare explicitly, so after a RENAME they may still use the earlier name.
  if (driver_ == Driver::scylla_python && check_has_all_fields(statement.plan->markers, values)) {
    return {};
  }
  if (progress_by_statement_id_.size() > kMaxStatementCount) {
    progress_by_statement_id_.erase(progress_by_statement_id_.begin());
  }
  Progress& progress = progress_by_statement_id_[statement.id];
  if (progress.marker_digest != statement.marker_digest) {
    progress = {statement.marker_digest};
  } else if (driver_ == Driver::scylla_python) {
    // It may send its PREPARE on another connection.
    return {};
  } else if (progress.prepare_count == kNodejsPrepareCount) {
    // It repeats a BATCH with the earlier types.
    return check_has_all_fields(statement.plan->markers, values);
  }
  progress.is_prepare_requested = true;
  return make_error(ErrorCode::unprepared, "a user type of the statement has changed");
}

// The Node.js driver discards the response to any other PREPARE, such as one after a reconnection.
void MarkerRefresh::record_prepare(Bytes statement_id) {
  const auto entry = progress_by_statement_id_.find(statement_id);
  if (entry == progress_by_statement_id_.end()) return;
  Progress& progress = entry->second;
  if (std::exchange(progress.is_prepare_requested, false)) ++progress.prepare_count;
}

}  // namespace widecore::cql
