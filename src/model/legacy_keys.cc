#include "model/legacy_keys.h"

#include <algorithm>

#include "model/cql_value.h"
#include "model/key_codec.h"

namespace widecore {
namespace {

bool has_fields_in_partition_key(const TableSchema& table) {
  return std::ranges::any_of(table.get_partition_key_columns(), [](const ColumnSchema& column) {
    return column.type.contains_kind(TypeKind::tuple) ||
           column.type.contains_kind(TypeKind::user_type);
  });
}

}  // namespace

LegacyKeyStage get_legacy_key_stage(const TableSchema& table) {
  return has_fields_in_partition_key(table) ? table.legacy_key_stage : LegacyKeyStage::absent;
}

std::optional<std::string> normalize_legacy_key(const TableSchema& table, Bytes key) {
  if (!has_fields_in_partition_key(table)) return std::nullopt;
  std::vector<Bytes> components(table.partition_key_count);
  if (!split_partition_key(key, components)) return std::nullopt;
  std::string normalized_key(key);
  for (size_t index = 0; index < components.size(); ++index) {
    const CqlType& type = table.columns[index].type;
    const Bytes value = components[index];
    if (!validate_value(type, value)) return std::nullopt;
    normalize_null_fields(
        type, std::span(normalized_key).subspan(value.data() - key.data(), value.size()));
  }
  if (normalized_key == key) return std::nullopt;
  return normalized_key;
}

std::vector<std::string> list_current_keys(const TableSchema& table, Bytes key) {
  const std::optional<std::string> normalized_key = normalize_legacy_key(table, key);
  if (!normalized_key || table.legacy_key_stage == LegacyKeyStage::stored)
    return {std::string(key)};
  if (table.legacy_key_stage == LegacyKeyStage::copying) return {*normalized_key, std::string(key)};
  return {*normalized_key};
}

}  // namespace widecore
