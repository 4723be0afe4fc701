#include "cql/system/schema_rows.h"

#include <algorithm>

#include "cql/system/system_schema.h"
#include "model/alias.h"
#include "model/compression_option.h"
#include "model/table_definition.h"
#include "model/table_options.h"

namespace widecore::cql {
namespace {

// Visits the entries of `objects`: all of them, or only the one that `key_prefix[index]` names.
template <typename T, typename Visitor>
void visit_matching_entries(const NameMap<T>& objects, std::span<const Bytes> key_prefix,
                            size_t index, Visitor visit_object) {
  auto [entry, end] = index < key_prefix.size() ? objects.equal_range(key_prefix[index])
                                                : std::pair(objects.begin(), objects.end());
  for (; entry != end; ++entry) visit_object(entry->second);
}

void write_keyspace_row(SystemRowWriter& writer, const KeyspaceSchema& keyspace) {
  writer.add_row();
  writer.set_value("keyspace_name", keyspace.name);
  writer.set_integer<uint8_t>("durable_writes", 1);
  writer.set_map("replication", get_replication_option(keyspace));
}

void write_type_row(SystemRowWriter& writer, const CqlType& type) {
  writer.add_row();
  writer.set_value("keyspace_name", type.keyspace);
  writer.set_value("type_name", type.name);
  writer.set_elements("field_names", type.field_names);
  std::vector<std::string> field_types(type.parameters.size());
  std::ranges::transform(type.parameters, field_types.begin(), format_type);
  writer.set_elements("field_types", field_types);
}

void write_alias_row(SystemRowWriter& writer, const KeyspaceSchema& keyspace,
                     const TableSchema& alias) {
  writer.add_row();
  writer.set_value("keyspace_name", alias.keyspace);
  writer.set_value("alias_name", alias.name);
  writer.set_value("read_table", alias.target_tables[0]);
  writer.set_elements("written_tables", alias.target_tables);
  std::vector<std::string> loading_tables = alias.target_tables;
  std::erase_if(loading_tables,
                [&](const std::string& name) { return !keyspace.tables.at(name)->is_loading; });
  writer.set_elements("loading_tables", loading_tables);
}

void write_ignored_option(SystemRowWriter& writer, std::string_view name,
                          const OptionValue& value) {
  const IgnoredOption* option = find_ignored_option(name);
  if (option == nullptr) return;  // Stored by a later version of the server.
  if (option->kind == TypeKind::map)
    return writer.set_map(name, std::get<NameMap<std::string>>(value));
  const auto& text = std::get<std::string>(value);
  switch (option->kind) {
    case TypeKind::boolean:
      return writer.set_integer<uint8_t>(name, text == "true" ? 1 : 0);
    case TypeKind::int32:
      return writer.set_integer(name, *parse_option_number<int32_t>(text));
    case TypeKind::float64:
      return writer.set_integer(name, std::bit_cast<uint64_t>(*parse_option_number<double>(text)));
    default:
      return writer.set_value(name, text);
  }
}

void start_table_row(SystemRowWriter& writer, const TableSchema& table) {
  writer.add_row();
  writer.set_value("keyspace_name", table.keyspace);
  writer.set_value("table_name", table.name);
}

void write_table_row(SystemRowWriter& writer, const TableSchema& table) {
  start_table_row(writer, table);
  writer.set_value("id", table.uuid.view());
  if (is_counter_table(table)) {
    writer.set_elements("flags", {"compound", "counter"});
  } else {
    writer.set_elements("flags", {"compound"});
  }
  writer.set_map("extensions", {});
  writer.set_value("comment", table.options.comment);
  writer.set_integer("default_time_to_live", table.options.default_ttl_seconds);
  writer.set_integer("gc_grace_seconds", table.options.gc_grace_seconds);
  writer.set_value("read_repair", table.options.get_read_repair_name());
  const NameMap<std::string>* compression = find_compression_entries(table.options);
  writer.set_map(kCompressionOption,
                 compression ? *compression : get_default_compression_entries());
  for (const auto& [name, value] : table.options.ignored_options) {
    if (name != kCompressionOption) write_ignored_option(writer, name, value);
  }
}

void write_column_rows(SystemRowWriter& writer, const TableSchema& table) {
  constexpr std::string_view kKindNames[] = {"partition_key", "clustering", "static", "regular"};
  std::vector<const ColumnSchema*> columns(table.columns.size());
  std::ranges::transform(table.columns, columns.begin(),
                         [](const auto& column) { return &column; });
  std::ranges::sort(columns, {}, &ColumnSchema::name);
  for (const ColumnSchema* column : columns) {
    start_table_row(writer, table);
    writer.set_value("column_name", column->name);
    writer.set_value("column_name_bytes", column->name);
    writer.set_value("kind", kKindNames[std::to_underlying(column->kind)]);
    writer.set_integer<int32_t>("position", column->is_primary_key() ? column->key_index : -1);
    const std::string_view order = column->is_descending ? "desc" : "asc";
    writer.set_value("clustering_order", column->kind == ColumnKind::clustering ? order : "none");
    writer.set_value("type", format_type(column->type));
  }
}

}  // namespace

bool is_large_schema(const Schema& schema) {
  constexpr size_t kMaxObjectCount = 200;
  size_t object_count = 0;
  for (const auto& [name, keyspace] : schema.keyspaces) {
    object_count += 1 + keyspace->user_types.size() + keyspace->aliases.size();
    for (const auto& entry : keyspace->tables) {
      if (object_count > kMaxObjectCount) break;
      object_count += entry.second->columns.size();
    }
    if (object_count > kMaxObjectCount) return true;
  }
  return false;
}

std::vector<SystemRow> list_schema_rows(const Schema& schema, const Schema& system_schema,
                                        const TableSchema& table,
                                        std::span<const Bytes> key_prefix) {
  NameMap<const KeyspaceSchema*> keyspaces;
  for (const Schema* source : {&schema, &system_schema}) {
    visit_matching_entries(source->keyspaces, key_prefix, 0, [&](const auto& keyspace) {
      keyspaces[keyspace->name] = keyspace.get();
    });
  }
  SystemRowWriter writer(table);
  for (const auto& [name, keyspace] : keyspaces) {
    if (table.name == "keyspaces") {
      write_keyspace_row(writer, *keyspace);
    } else if (table.name == "types") {
      visit_matching_entries(keyspace->user_types, key_prefix, 1,
                             [&](const CqlType& type) { write_type_row(writer, type); });
    } else if (table.name == "aliases") {
      visit_matching_entries(keyspace->aliases, key_prefix, 1, [&](const auto& alias) {
        write_alias_row(writer, *keyspace, *alias);
      });
    } else if (table.name == "tables" || table.name == "columns") {
      const auto write_rows = table.name == "tables" ? write_table_row : write_column_rows;
      // Drivers see an alias as a table.
      if (key_prefix.size() > 1) {
        const auto described = keyspace->find_table_or_alias(key_prefix[1]);
        if (described && described->name != kBatchLogTableName) write_rows(writer, *described);
        continue;
      }
      for (const auto& [described_name, described] : list_tables_and_aliases(*keyspace)) {
        if (described_name != kBatchLogTableName) write_rows(writer, *described);
      }
    }
  }
  return writer.release_rows();
}

}  // namespace widecore::cql
