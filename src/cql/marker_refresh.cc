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

// Returns the name of a field of the valid `value` that is undefined, and has another name in
// `initial_type`. The object may have had its value under the name that the driver did not use.
const std::string* find_undefined_renamed_field(const CqlType& type, const CqlType& initial_type,
                                                Bytes value) {
  if (type.kind != initial_type.kind || !type.contains_kind(TypeKind::user_type)) return nullptr;
  ByteReader reader(value);
  if (type.is_collection()) reader.read_big_endian<int32_t>();
  for (size_t count = 0; !reader.is_at_end(); ++count) {
    const size_t index = count % type.parameters.size();
    if (index >= initial_type.parameters.size()) break;
    const auto size = reader.read_big_endian<int32_t>();
    if (size < -1 && type.kind == TypeKind::user_type &&
        type.field_names[index] != initial_type.field_names[index]) {
      return &type.field_names[index];
    }
    if (size <= 0) continue;
    if (const std::string* name = find_undefined_renamed_field(
            type.parameters[index], initial_type.parameters[index], reader.read_bytes(size))) {
      return name;
    }
  }
  return nullptr;
}

// Both drivers encode every field that they know.
Result<> check_has_all_fields(std::span<const BindMarker> markers, std::span<const Value> values,
                              std::span<const CqlType> initial_types = {}) {
  for (size_t index = 0; index < std::min(markers.size(), values.size()); ++index) {
    const CqlType& type = markers[index].type;
    const Bytes value = values[index].get_bytes();
    if (type.is_native() || !validate_value(type, value)) continue;
    if (has_missing_field(type, value)) {
      return make_invalid_error(
          "bind marker {} was encoded before its user type gained a field, whose value would be "
          "lost; send the request again",
          markers[index].name);
    }
    if (index >= initial_types.size()) continue;
    if (const std::string* name = find_undefined_renamed_field(type, initial_types[index], value)) {
      return make_invalid_error(
          "bind marker {} leaves the renamed field {} undefined; give that name a value or null, "
          "and send the request again",
          markers[index].name, *name);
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

bool MarkerRefresh::is_tracked(const PreparedStatement& statement) const {
  return driver_ != Driver::other &&
         std::ranges::any_of(statement.plan->markers, [](const BindMarker& marker) {
           return marker.type.contains_kind(TypeKind::user_type);
         });
}

MarkerRefresh::Progress& MarkerRefresh::get_progress(const PreparedStatement& statement) {
  if (progress_by_statement_id_.size() > kMaxStatementCount) {
    progress_by_statement_id_.erase(progress_by_statement_id_.begin());
  }
  const auto [entry, is_new] = progress_by_statement_id_.try_emplace(statement.id);
  for (size_t index = 0; is_new && index < statement.plan->markers.size(); ++index) {
    entry->second.initial_types.push_back(statement.plan->markers[index].type);
  }
  return entry->second;
}

Result<> MarkerRefresh::check_values(const PreparedStatement& statement,
                                     std::span<const Value> values) {
  if (!is_tracked(statement)) [[likely]]
    return {};
  const std::span<const BindMarker> markers = statement.plan->markers;
  // Its applications prepare explicitly, so after a RENAME they may still use the earlier name.
  if (driver_ == Driver::scylla_python && check_has_all_fields(markers, values)) return {};
  Progress& progress = get_progress(statement);
  if (statement.marker_digest == 0) return {};
  if (std::exchange(progress.marker_digest, statement.marker_digest) != statement.marker_digest) {
    progress.prepare_count = 0;
  } else if (driver_ == Driver::scylla_python) {
    // It may send its PREPARE on another connection.
    return {};
  } else if (progress.prepare_count == kNodejsPrepareCount) {
    // It repeats a BATCH with the earlier types.
    return check_has_all_fields(markers, values, progress.initial_types);
  }
  progress.is_prepare_requested = true;
  return make_error(ErrorCode::unprepared, "a user type of the statement has changed");
}

// The Node.js driver discards the response to a PREPARE that follows no Unprepared error, such as
// one after a reconnection.
void MarkerRefresh::record_prepare(const PreparedStatement& statement) {
  if (driver_ != Driver::nodejs || !is_tracked(statement)) return;
  Progress& progress = get_progress(statement);
  if (std::exchange(progress.is_prepare_requested, false)) ++progress.prepare_count;
}

}  // namespace widecore::cql
