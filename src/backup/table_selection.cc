#include "backup/table_selection.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "cql/system/describe.h"

namespace widecore::backup {
namespace {

// Returns names of the form KEYSPACE.TABLE.
Result<std::set<std::string>> parse_table_names(const std::string& text,
                                                const std::optional<std::string>& keyspace) {
  std::vector<std::string> names = absl::StrSplit(text, ',', absl::SkipWhitespace());
  for (std::string& name : names) {
    absl::StripAsciiWhitespace(&name);
    if (keyspace && !name.contains('.')) name = fmt::format("{}.{}", *keyspace, name);
  }
  const auto is_qualified = [](const std::string& name) { return name.contains('.'); };
  if (names.empty() || !std::ranges::all_of(names, is_qualified)) {
    return make_error(ErrorCode::invalid_argument, "expected KEYSPACE.TABLE, not '{}'", text);
  }
  return std::set(names.begin(), names.end());
}

// A later batch through an alias is saved only for the tables that the alias then writes.
Result<> check_aliases_write_saved_tables(const KeyspaceSchema& current_keyspace,
                                          const KeyspaceSchema& saved_keyspace,
                                          std::string_view operation) {
  if (!current_keyspace.tables.contains(kBatchLogTableName)) return {};
  for (const auto& [name, alias] : saved_keyspace.aliases) {
    const auto current = current_keyspace.aliases.find(name);
    const std::string& read_table = alias->target_tables.front();
    if (current == current_keyspace.aliases.end() ||
        std::ranges::count(current->second->target_tables, read_table) != 0) {
      continue;
    }
    return make_error(ErrorCode::conflict,
                      "alias {} stopped writing table {} during {}, which may therefore have only "
                      "parts of logged batches",
                      format_table_name(*alias), read_table, operation);
  }
  return {};
}

}  // namespace

TableList list_tables(const Schema& schema) {
  TableList tables;
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    for (const auto& [name, table] : keyspace->tables) {
      if (name != kBatchLogTableName) tables.push_back(table);
    }
  }
  std::ranges::sort(tables, {}, [](const auto& table) { return table->table_id; });
  return tables;
}

Result<Schema> select_tables(const Schema& schema, const TableSelection& selection,
                             std::string_view schema_description) {
  Schema selected = schema;
  selected.roles = std::make_shared<RoleMap>();
  selected.service_levels.clear();
  selected.restore_claims = std::make_shared<RestoreClaims>();
  selected.backup_holds.clear();
  if (!selection.is_explicit()) return selected;
  if (selection.keyspace && schema.find_keyspace(*selection.keyspace) == nullptr) {
    return make_error(ErrorCode::not_found, "{} has no keyspace '{}'", schema_description,
                      *selection.keyspace);
  }
  std::set<std::string> names;
  if (selection.tables) {
    ASSIGN_OR_RETURN(names, parse_table_names(*selection.tables, selection.keyspace));
  }
  selected.keyspaces.clear();
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    if (selection.keyspace && *selection.keyspace != keyspace_name) continue;
    KeyspaceSchema copy = *keyspace;
    for (const auto& [name, alias] : keyspace->aliases) {
      if (names.erase(format_table_name(*alias)) == 0) continue;
      for (const std::string& table_name : alias->target_tables) {
        names.insert(format_table_name(*keyspace->tables.at(table_name)));
      }
    }
    std::erase_if(copy.tables, [&](const auto& entry) {
      return entry.first == kBatchLogTableName ||
             (selection.tables && names.erase(format_table_name(*entry.second)) == 0);
    });
    std::erase_if(copy.aliases, [&](const auto& entry) {
      return !std::ranges::all_of(entry.second->target_tables, [&](const std::string& name) {
        return copy.tables.contains(name);
      });
    });
    if (selection.tables && copy.tables.empty()) continue;
    selected.keyspaces[keyspace_name] = std::make_shared<KeyspaceSchema>(std::move(copy));
  }
  if (names.empty()) return selected;
  return make_error(ErrorCode::not_found, "{} has no table {}", schema_description,
                    fmt::join(names, ", "));
}

Result<> check_table_is_unchanged(const Schema& schema, const TableSchema& table,
                                  std::string_view activity) {
  const auto current = schema.find_table(table.keyspace, table.name);
  const auto has_column = [&](const ColumnSchema& column) {
    return std::ranges::count(current->columns, column.id, &ColumnSchema::id) != 0;
  };
  if (current != nullptr && current->table_id == table.table_id &&
      current->legacy_key_stage == table.legacy_key_stage &&
      std::ranges::all_of(table.columns, has_column)) {
    return {};
  }
  return make_error(ErrorCode::conflict,
                    "table {} was dropped or truncated, lost a column, or had its keys moved by an "
                    "upgrade, during {}",
                    format_table_name(table), activity);
}

Result<> check_schema_was_stable(const Schema& current_schema, const Schema& selected_schema,
                                 std::string_view operation) {
  for (const auto& table : list_tables(selected_schema)) {
    RETURN_IF_ERROR(check_table_is_unchanged(current_schema, *table, operation));
    const auto current = current_schema.find_table(table->keyspace, table->name);
    for (const ColumnSchema& column : table->columns) {
      if (std::ranges::find(current->columns, column.id, &ColumnSchema::id)->type != column.type) {
        return make_error(ErrorCode::conflict, "the type of column {}.{} changed during {}",
                          format_table_name(*table), column.name, operation);
      }
    }
  }
  return {};
}

Result<> update_saved_columns(const Schema& current_schema, Schema& selected_schema,
                              std::string_view operation) {
  for (auto& [keyspace_name, keyspace] : selected_schema.keyspaces) {
    const KeyspaceSchema* current_keyspace = current_schema.find_keyspace(keyspace_name);
    if (current_keyspace == keyspace.get()) continue;
    KeyspaceSchema copy = *keyspace;
    for (auto& [name, table] : copy.tables) {
      if (name == kBatchLogTableName) continue;
      RETURN_IF_ERROR(check_table_is_unchanged(current_schema, *table, operation));
      const TableSchema& current_table = *current_keyspace->tables.at(name);
      TableSchema updated_table = *table;
      updated_table.columns = current_table.columns;
      updated_table.static_count = current_table.static_count;
      updated_table.next_column_id = current_table.next_column_id;
      table = std::make_shared<TableSchema>(std::move(updated_table));
    }
    if (current_keyspace != nullptr) {
      RETURN_IF_ERROR(check_aliases_write_saved_tables(*current_keyspace, copy, operation));
      copy.user_types = current_keyspace->user_types;
    }
    keyspace = std::make_shared<KeyspaceSchema>(std::move(copy));
  }
  return {};
}

Result<std::string> format_schema_script(Schema schema) {
  for (auto& [keyspace_name, keyspace] : schema.keyspaces) {
    if (keyspace->aliases.empty()) continue;
    KeyspaceSchema copy = *keyspace;
    for (auto& [name, alias] : copy.aliases) {
      TableSchema definition = *alias;
      definition.target_tables.resize(1);
      alias = std::make_shared<TableSchema>(std::move(definition));
    }
    keyspace = std::make_shared<KeyspaceSchema>(std::move(copy));
  }
  return describe_schema(schema);
}

Result<std::string> describe_schema(const Schema& schema) {
  ASSIGN_OR_RETURN(const cql::DescribeResult description,
                   cql::execute_describe({cql::DescribeStatement::Subject::schema}, {schema, {}}));
  std::string script;
  for (const std::vector<std::string>& row : description.rows) script += row.back() + "\n\n";
  return script;
}

std::string format_table_name(const TableSchema& table) {
  return fmt::format("{}.{}", table.keyspace, table.name);
}

}  // namespace widecore::backup
