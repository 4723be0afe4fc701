#include "cql/marker_refresh.h"

#include "cql/prepared_statement.h"
#include "cql/statement_id.h"
#include "model/cql_value.h"

namespace widecore::cql {
namespace {

constexpr size_t kMaxStatementCount = 2048;
// Requests with the earlier types may follow the first PREPARE, until its response arrives. The
// Node.js driver sends the second one only after that.
constexpr uint8_t kNodejsPrepareCount = 2;

std::unexpected<Error> make_refresh_error() {
  return make_error(ErrorCode::unprepared, "a user type of the statement has changed");
}

// Returns the name of a field of the valid `value` that is undefined, and has another name in
// `earlier_type`. The object may have had its value under the name that the driver did not use.
const std::string* find_undefined_renamed_field(const CqlType& type, const CqlType& earlier_type,
                                                Bytes value) {
  if (type.kind != earlier_type.kind || !type.contains_kind(TypeKind::user_type)) return nullptr;
  ByteReader reader(value);
  if (type.is_collection()) reader.read_big_endian<int32_t>();
  for (size_t count = 0; !reader.is_at_end(); ++count) {
    const size_t index = count % type.parameters.size();
    if (index >= earlier_type.parameters.size()) break;
    const auto size = reader.read_big_endian<int32_t>();
    if (size < -1 && type.kind == TypeKind::user_type &&
        type.field_names[index] != earlier_type.field_names[index]) {
      return &type.field_names[index];
    }
    if (size <= 0) continue;
    if (const std::string* name = find_undefined_renamed_field(
            type.parameters[index], earlier_type.parameters[index], reader.read_bytes(size))) {
      return name;
    }
  }
  return nullptr;
}

// These drivers encode every field that they know.
Result<> check_has_all_fields(std::span<const BindMarker> markers, std::span<const Value> values,
                              std::string_view remedy,
                              std::span<const CqlType> earlier_types = {}) {
  for (size_t index = 0; index < std::min(markers.size(), values.size()); ++index) {
    const CqlType& type = markers[index].type;
    const Bytes value = values[index].get_bytes();
    if (type.is_native() || !validate_value(type, value)) continue;
    if (has_missing_field(type, value)) {
      return make_invalid_error(
          "bind marker {} was encoded before its user type gained a field, whose value would be "
          "lost; {}",
          markers[index].name, remedy);
    }
    if (index >= earlier_types.size()) continue;
    if (const std::string* name = find_undefined_renamed_field(type, earlier_types[index], value)) {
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
  const StatementIdKind kind = select_statement_id_kind(driver_name);
  if (kind == StatementIdKind::pinned) driver_ = Driver::nodejs;
  if (kind == StatementIdKind::named) driver_ = Driver::scylla_python;
  if (kind == StatementIdKind::unchecked) driver_ = Driver::cassandra_python;
}

bool MarkerRefresh::is_tracked(const PreparedStatement& statement) const {
  return driver_ != Driver::other && statement.marker_digest != 0;
}

MarkerRefresh::Progress& MarkerRefresh::get_progress(const PreparedStatement& statement) {
  if (progress_by_statement_id_.size() > kMaxStatementCount) {
    progress_by_statement_id_.erase(progress_by_statement_id_.begin());
  }
  return progress_by_statement_id_[statement.id];
}

Result<> MarkerRefresh::check_values(const PreparedStatement& statement,
                                     std::span<const Value> values) {
  if (!is_tracked(statement)) [[likely]]
    return {};
  if (driver_ != Driver::nodejs) return check_python_values(statement, values);
  Progress& progress = get_progress(statement);
  if (std::exchange(progress.marker_digest, statement.marker_digest) != statement.marker_digest) {
    progress.prepare_count = 0;
  } else if (progress.prepare_count == kNodejsPrepareCount) {
    // It repeats a BATCH with the earlier types.
    return check_has_all_fields(statement.plan->markers, values, "send the request again",
                                statement.earlier_marker_types);
  }
  progress.is_prepare_requested = true;
  return make_refresh_error();
}

// A RENAME changes the statement id of these drivers.
Result<> MarkerRefresh::check_python_values(const PreparedStatement& statement,
                                            std::span<const Value> values) {
  const bool can_refresh = driver_ == Driver::scylla_python;
  Result<> status = check_has_all_fields(
      statement.plan->markers, values,
      can_refresh ? "send the request again, or prepare the statement if this error recurs"
                  : "prepare the statement again");
  if (status || !can_refresh) return status;
  // After Unprepared, the driver loads the new field and repeats the same bytes. Its PREPARE may
  // use another connection, and updates only one of the application's statements with this id.
  bool& is_prepare_requested = get_progress(statement).is_prepare_requested;
  is_prepare_requested = !is_prepare_requested;
  if (is_prepare_requested) return make_refresh_error();
  return status;
}

// The Node.js driver discards the response to a PREPARE that follows no Unprepared error, such as
// one after a reconnection.
void MarkerRefresh::record_prepare(const PreparedStatement& statement) {
  if (driver_ != Driver::nodejs || !is_tracked(statement)) return;
  Progress& progress = get_progress(statement);
  if (std::exchange(progress.is_prepare_requested, false)) ++progress.prepare_count;
}

}  // namespace widecore::cql
