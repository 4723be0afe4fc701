#include "cql/marker_refresh.h"

#include <algorithm>

#include "base/checksum.h"
#include "cql/prepared_statement.h"
#include "cql/statement_id.h"
#include "model/cql_value.h"

namespace widecore::cql {
namespace {

constexpr size_t kMaxStatementCount = 2048;
// Requests with the earlier types may follow the first PREPARE, until its response arrives. The
// Node.js driver sends the second one only after that.
constexpr uint8_t kNodejsPrepareCount = 2;
// Longer than the Node.js driver's default timeout for the PREPARE that precedes a repetition.
constexpr Duration kMaxRepetitionDelay = 20s;
// Beyond this, every batch entry counts as a repetition.
constexpr size_t kMaxEntryHashCount = 4096;

// A repeated batch has a new timestamp, so only its values identify it.
uint64_t hash_entry_values(std::span<const Value> values) {
  uint64_t hash = 0;
  for (const Value& value : values) hash = compute_hash(value.get_bytes(), hash);
  return hash;
}

std::unexpected<Error> make_refresh_error() {
  return make_error(ErrorCode::unprepared, "a user type of the statement has changed");
}

// Returns the name of a field of the valid `value` that is undefined, and has another name in
// `earlier_type`. The object may have had its value under the name that the driver did not use.
// With `useUndefinedAsUnset: false` an undefined field is null, which `includes_nulls` covers.
const std::string* find_undefined_renamed_field(const CqlType& type, const CqlType& earlier_type,
                                                Bytes value, bool includes_nulls) {
  if (type.kind != earlier_type.kind || !type.contains_kind(TypeKind::user_type)) return nullptr;
  ByteReader reader(value);
  if (type.is_collection()) reader.read_big_endian<int32_t>();
  for (size_t count = 0; !reader.is_at_end(); ++count) {
    const size_t index = count % type.parameters.size();
    if (index >= earlier_type.parameters.size()) break;
    const auto size = reader.read_big_endian<int32_t>();
    if (size < (includes_nulls ? 0 : -1) && type.kind == TypeKind::user_type &&
        type.field_names[index] != earlier_type.field_names[index]) {
      return &type.field_names[index];
    }
    if (size <= 0) continue;
    if (const std::string* name =
            find_undefined_renamed_field(type.parameters[index], earlier_type.parameters[index],
                                         reader.read_bytes(size), includes_nulls)) {
      return name;
    }
  }
  return nullptr;
}

// These drivers encode every field that they know.
Result<> check_has_all_fields(std::span<const BindMarker> markers, std::span<const Value> values,
                              std::string_view remedy, std::span<const CqlType> earlier_types = {},
                              bool is_null_ambiguous = false) {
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
    if (const std::string* name =
            find_undefined_renamed_field(type, earlier_types[index], value, false)) {
      return make_invalid_error(
          "bind marker {} leaves the renamed field {} undefined; give that name a value or null, "
          "and send the request again",
          markers[index].name, *name);
    }
    if (!is_null_ambiguous) continue;
    if (const std::string* name =
            find_undefined_renamed_field(type, earlier_types[index], value, true)) {
      return make_invalid_error(
          "bind marker {} may have been encoded before its null field {} was renamed; send the "
          "request again, after {} s if the field is meant to be null",
          markers[index].name, *name, kMaxRepetitionDelay / 1s);
    }
  }
  return {};
}

}  // namespace

MarkerRefresh::MarkerRefresh(std::string_view driver_name, uint64_t schema_change_count)
    : initial_change_count_(schema_change_count) {
  const StatementIdKind kind = select_statement_id_kind(driver_name);
  if (kind == StatementIdKind::pinned) driver_ = Driver::nodejs;
  if (kind == StatementIdKind::named) driver_ = Driver::scylla_python;
  if (kind == StatementIdKind::unchecked) driver_ = Driver::cassandra_python;
}

bool MarkerRefresh::is_tracked(const PreparedStatement& statement) const {
  return driver_ != Driver::other && statement.marker_digest != 0;
}

MarkerRefresh::Progress& MarkerRefresh::get_progress(const PreparedStatement& statement) {
  Progress& progress = progress_by_statement_id_[statement.id];
  progress.last_lookup_index = ++lookup_count_;
  if (progress_by_statement_id_.size() > kMaxStatementCount) {
    progress_by_statement_id_.erase(
        std::ranges::min_element(progress_by_statement_id_, {},
                                 [](const auto& entry) { return entry.second.last_lookup_index; }));
  }
  return progress;
}

Result<> MarkerRefresh::check_values(const PreparedStatement& statement,
                                     std::span<const Value> values, bool is_batch_entry) {
  if (!is_tracked(statement)) [[likely]]
    return {};
  if (driver_ != Driver::nodejs) return check_python_values(statement, values);
  Progress& progress = get_progress(statement);
  if (std::exchange(progress.marker_digest, statement.marker_digest) != statement.marker_digest) {
    progress.prepare_count = 0;
  } else if (progress.prepare_count == kNodejsPrepareCount) {
    return check_nodejs_values(statement, values, is_batch_entry);
  }
  progress.is_prepare_requested = true;
  return make_refresh_error();
}

// The driver repeats a BATCH with the earlier types. It also shares the types between connections,
// so a node that has missed a change can replace those that this connection has loaded.
Result<> MarkerRefresh::check_nodejs_values(const PreparedStatement& statement,
                                            std::span<const Value> values, bool is_batch_entry) {
  constexpr std::string_view kRemedy = "send the request again";
  const std::span<const BindMarker> markers = statement.plan->markers;
  Result<> status = check_has_all_fields(markers, values, kRemedy, statement.earlier_marker_types,
                                         is_batch_entry && may_be_outdated(statement, values));
  if (status) return status;
  // Only a repeated batch gets the error about a null, so the driver has just loaded the types.
  if (check_has_all_fields(markers, values, kRemedy, statement.earlier_marker_types)) return status;
  const uint64_t hash = compute_hash(statement.id, hash_entry_values(values));
  if (refreshed_value_hashes_.erase(hash) != 0) return status;
  if (refreshed_value_hashes_.size() == kMaxEntryHashCount) {
    refreshed_value_hashes_.clear();
    return status;
  }
  refreshed_value_hashes_.insert(hash);
  is_unprepared_batch_invalid_ = is_batch_entry;
  return make_refresh_error();
}

void MarkerRefresh::record_unprepared_batch(const protocol::BatchRequest& batch) {
  if (driver_ != Driver::nodejs) return;
  // Its repetition stores nothing, so it must not extend the refusal of explicit nulls.
  if (std::exchange(is_unprepared_batch_invalid_, false)) return;
  if (get_cached_time() >= repetition_deadline_) unprepared_entry_hashes_.clear();
  repetition_deadline_ = get_cached_time() + kMaxRepetitionDelay;
  for (const protocol::BatchEntry& entry : batch.entries) {
    if (unprepared_entry_hashes_.size() == kMaxEntryHashCount) break;
    unprepared_entry_hashes_.insert(hash_entry_values(entry.values));
  }
}

// Every new connection repeats its first batches, so this is false unless the connection existed at
// the change. Otherwise a null would fail after each start of the client.
bool MarkerRefresh::may_be_outdated(const PreparedStatement& statement,
                                    std::span<const Value> values) const {
  return get_cached_time() < repetition_deadline_ &&
         (unprepared_entry_hashes_.size() == kMaxEntryHashCount ||
          unprepared_entry_hashes_.contains(hash_entry_values(values))) &&
         std::ranges::any_of(
             statement.plan->tables,
             [&](const auto& table) { return table->version > initial_change_count_; });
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

// The Python drivers get another statement id after a RENAME.
bool MarkerRefresh::shares_field_names(const PreparedStatement& statement) const {
  return driver_ == Driver::nodejs &&
         std::ranges::any_of(statement.plan->markers, [](const BindMarker& marker) {
           return marker.type.contains_kind(TypeKind::user_type);
         });
}

// The Node.js driver discards the response to a PREPARE that follows no Unprepared error, such as
// one after a reconnection.
void MarkerRefresh::record_prepare(const PreparedStatement& statement) {
  if (driver_ != Driver::nodejs || !is_tracked(statement)) return;
  Progress& progress = get_progress(statement);
  if (std::exchange(progress.is_prepare_requested, false)) ++progress.prepare_count;
}

}  // namespace widecore::cql
