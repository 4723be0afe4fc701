#include "model/schema_size.h"

#include <algorithm>

namespace widecore {
namespace {

constexpr size_t kMaxGrowthBytes = 16_MiB;
// Dropping large tables does not shrink the type history at once, so small changes have a reserve.
constexpr size_t kMaxSmallGrowthBytes = 16_KiB;
constexpr size_t kMaxSchemaBytes = 64_MiB;
constexpr size_t kMaxSchemaBytesAfterSmallChange = 96_MiB;

// These exceed the serialized sizes. A nested type takes far more memory than that.
constexpr size_t kEntryBytes = 48;
constexpr size_t kNestedTypeBytes = 128;

// The type history has a second copy of a field's name, with the path of its user type.
size_t measure_field_name(std::string_view name, size_t depth = 0) {
  return 2 * name.size() + depth * sizeof(uint32_t);
}

// Returns the size of the expanded `type`, which need not be resolved if `keyspace` is given.
size_t measure_type(const CqlType& type, const KeyspaceSchema* keyspace = nullptr,
                    size_t depth = 0) {
  if (keyspace != nullptr && type.kind == TypeKind::user_type) {
    const auto definition = keyspace->user_types.find(type.name);
    if (definition == keyspace->user_types.end()) return 0;
    return measure_type(definition->second, nullptr, depth);
  }
  size_t size = type.keyspace.size() + type.name.size();
  for (const std::string& name : type.field_names) size += measure_field_name(name, depth);
  for (const CqlType& parameter : type.parameters) {
    size += kNestedTypeBytes + measure_type(parameter, keyspace, depth + 1);
  }
  return size;
}

size_t measure_options(const NameMap<OptionValue>& options) {
  return options.empty() ? 0 : serialize(options).size();
}

size_t measure_table(const TableSchema& table) {
  size_t size = 2 * kEntryBytes + table.keyspace.size() + 2 * table.name.size() +
                table.options.comment.size() + measure_options(table.options.ignored_options);
  for (const ColumnSchema& column : table.columns) {
    // The type history also has the partition key as a whole.
    const size_t copy_count = column.kind == ColumnKind::partition_key ? 2 : 1;
    size += kEntryBytes + column.name.size() + copy_count * measure_type(column.type);
  }
  return size;
}

size_t measure_history(const ObjectHistory& history) {
  size_t size = 0;
  for (const auto& [name, column] : history.columns) {
    size += name.size();
    for (const TypeVersion& version : column.versions) {
      // The names from before a RENAME are not in the type.
      size_t name_bytes = 0;
      for (const auto& [field, index] : version.field_indexes) {
        name_bytes += kEntryBytes + measure_field_name(field.second, field.first.size());
      }
      size += kEntryBytes + std::max(name_bytes, measure_type(version.latest_type));
    }
  }
  return size;
}

size_t measure_schema(const Schema& schema) {
  size_t size = 0;
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    for (const auto& [name, type] : keyspace->user_types) size += kEntryBytes + measure_type(type);
    for (const auto& [name, table] : keyspace->tables) size += measure_table(*table);
    for (const auto& [name, alias] : keyspace->aliases) size += measure_table(*alias);
  }
  if (schema.type_history == nullptr) return size;
  for (const auto& [key, object] : schema.type_history->objects) size += measure_history(*object);
  return size;
}

size_t count_copies(const CqlType& type, std::string_view type_name) {
  size_t count = type.kind == TypeKind::user_type && type.name == type_name ? 1 : 0;
  for (const CqlType& parameter : type.parameters) count += count_copies(parameter, type_name);
  return count;
}

size_t measure_definitions(const KeyspaceSchema& keyspace,
                           std::span<const ColumnDefinition> definitions) {
  size_t size = 0;
  for (const ColumnDefinition& definition : definitions) {
    size += kNestedTypeBytes + measure_field_name(definition.name) +
            measure_type(definition.type, &keyspace);
  }
  return size;
}

size_t estimate_growth(const KeyspaceSchema& keyspace, const CreateTable& change) {
  return measure_definitions(keyspace, change.columns) + measure_options(change.options);
}

size_t estimate_growth(const KeyspaceSchema& keyspace, const AlterTable& change) {
  return measure_definitions(keyspace, change.added_columns) + measure_options(change.options);
}

size_t estimate_growth(const KeyspaceSchema& keyspace, const CreateAlias& change) {
  if (change.tables.empty()) return 0;
  const auto table = keyspace.find_table_or_alias(change.tables[0].name);
  return table == nullptr ? 0 : measure_table(*table);
}

size_t estimate_growth(const KeyspaceSchema& keyspace, const CreateType& change) {
  return measure_definitions(keyspace, change.fields);
}

// The first change of a type also copies each type that contains it into the type history.
size_t estimate_growth(const KeyspaceSchema& keyspace, const AlterType& change) {
  size_t field_bytes = measure_definitions(keyspace, change.added_fields);
  for (const Rename& rename : change.renamed_fields) {
    field_bytes += kEntryBytes + measure_field_name(rename.new_name);
  }
  size_t size = 0;
  const auto add_copies = [&](const CqlType& type) {
    const size_t copy_count = count_copies(type, change.target.name);
    if (copy_count != 0) size += measure_type(type) + 2 * copy_count * field_bytes;
  };
  for (const auto& [name, type] : keyspace.user_types) add_copies(type);
  for (const auto& [name, table] : keyspace.tables) {
    for (const ColumnSchema& column : table->columns) add_copies(column.type);
  }
  return size;
}

template <typename Change>
size_t estimate_growth(const Schema& schema, const Change& change) {
  if constexpr (requires(const KeyspaceSchema& keyspace) { estimate_growth(keyspace, change); }) {
    const KeyspaceSchema* const keyspace = schema.find_keyspace(change.target.keyspace);
    if (keyspace != nullptr) return estimate_growth(*keyspace, change);
  }
  return 0;
}

}  // namespace

Result<void> check_schema_growth(const Schema& schema, const SchemaChange& change) {
  const size_t growth_bytes = std::visit(
      [&](const auto& alternative) { return estimate_growth(schema, alternative); }, change);
  if (growth_bytes == 0) return {};
  if (growth_bytes > kMaxGrowthBytes) {
    return make_error(ErrorCode::invalid_argument,
                      "the change would add about {} bytes of expanded types to the schema; the "
                      "limit is {}",
                      growth_bytes, kMaxGrowthBytes);
  }
  const size_t size = measure_schema(schema) + growth_bytes;
  const size_t limit =
      growth_bytes <= kMaxSmallGrowthBytes ? kMaxSchemaBytesAfterSmallChange : kMaxSchemaBytes;
  if (size <= limit) return {};
  return make_error(ErrorCode::invalid_argument,
                    "the schema, with the types of dropped columns, would have about {} bytes; the "
                    "limit is {} for a change that adds {} bytes",
                    size, limit, growth_bytes);
}

}  // namespace widecore
