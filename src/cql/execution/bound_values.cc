#include "cql/execution/bound_values.h"

#include <map>

#include "cql/outdated_schema.h"
#include "cql/value/value_limits.h"
#include "cql/value/value_order.h"
#include "model/cql_value.h"

namespace widecore::cql {

Result<> BoundValues::order_by_name(std::span<const BindMarker> markers,
                                    std::span<const Value> values,
                                    std::span<const std::string_view> names) {
  std::map<std::string_view, Value> values_by_name;
  for (size_t index = 0; index < names.size(); ++index) {
    // A driver may send the value of a repeated marker once for each occurrence.
    const auto [entry, is_new] = values_by_name.emplace(names[index], values[index]);
    if (!is_new && (entry->second.get_wire_length() != values[index].get_wire_length() ||
                    entry->second.get_bytes() != values[index].get_bytes())) {
      return make_invalid_error("two different values are given for bind marker {}", names[index]);
    }
  }
  size_t total_bytes = 0;
  for (const BindMarker& marker : markers) {
    const auto entry = values_by_name.find(marker.name);
    if (entry == values_by_name.end()) {
      return make_invalid_error("no value is given for bind marker {}", marker.name);
    }
    changed_values_.push_back(entry->second);
    total_bytes += entry->second.get_bytes().size();
  }
  return check_value_size(total_bytes);
}

Result<> BoundValues::bind_values(std::span<const BindMarker> markers,
                                  std::span<const Value> values,
                                  std::span<const std::string_view> names,
                                  EvaluationContext& context) {
  if (!names.empty()) {
    RETURN_IF_ERROR(order_by_name(markers, values, names));
    values = changed_values_;
  }
  if (values.size() != markers.size()) {
    return make_invalid_error("the statement has {} bind markers, but {} values are given",
                              markers.size(), values.size());
  }
  std::vector<std::pair<size_t, Bytes>> legacy_forms;
  for (size_t index = 0; index < markers.size(); ++index) {
    if (!values[index].has_bytes()) continue;
    const BindMarker& marker = markers[index];
    const Bytes value = values[index].get_bytes();
    if (const Result<> status = validate_value(marker.type, value); !status) {
      return mark_schema_dependent(
          make_invalid_error("bind marker {}: {}", marker.name, status.error().message),
          marker.type.contains_kind(TypeKind::user_type));
    }
    if (!marker.needs_normalization) continue;
    if (changed_values_.empty()) changed_values_.assign(values.begin(), values.end());
    RETURN_IF_ERROR(charge_normalization(marker.type, value, context.work_bytes));
    ByteBuffer normalized;
    append_normalized_value(normalized, marker.type, value);
    if (normalize_null_fields(marker.type, {normalized.data(), normalized.size()})) {
      ByteBuffer legacy_form;
      append_normalized_value(legacy_form, marker.type, value);
      legacy_forms.emplace_back(index, context.arena.store_buffer(std::move(legacy_form)));
    }
    changed_values_[index] = context.arena.store_buffer(std::move(normalized));
  }
  if (!legacy_forms.empty()) legacy_values_ = changed_values_;
  for (const auto& [index, legacy_form] : legacy_forms) legacy_values_[index] = legacy_form;
  context.bound_values = changed_values_.empty() ? values : changed_values_;
  return {};
}

}  // namespace widecore::cql
