#pragma once

#include "model/schema.h"
#include "server/admin/admin_command.h"

namespace widecore::server {

// Returns the tables that the arguments `keyspace` and `table` name. An empty result selects all.
inline Result<std::vector<TableId>> select_tables(const Schema& schema,
                                                  const AdminArguments& arguments) {
  std::vector<TableId> table_ids;
  std::optional<std::string> keyspace_name;
  std::optional<std::string> table_name;
  if (arguments.contains("keyspace")) keyspace_name = arguments.at("keyspace");
  if (arguments.contains("table")) table_name = arguments.at("table");
  if (!keyspace_name) {
    if (!table_name) return table_ids;
    const size_t separator = table_name->find('.');
    if (separator == std::string::npos) {
      return make_error(ErrorCode::invalid_argument,
                        "'table' requires 'keyspace', or the form KEYSPACE.TABLE");
    }
    keyspace_name = table_name->substr(0, separator);
    table_name->erase(0, separator + 1);
  }
  const KeyspaceSchema* keyspace = schema.find_keyspace(*keyspace_name);
  if (keyspace == nullptr) {
    return make_error(ErrorCode::not_found, "keyspace '{}' does not exist", *keyspace_name);
  }
  // An alias selects the tables that it writes.
  const auto named = table_name ? keyspace->find_table_or_alias(*table_name) : nullptr;
  for (const auto& [name, table] : keyspace->tables) {
    if (!table_name || name == *table_name ||
        (named != nullptr && std::ranges::count(named->target_tables, name) != 0)) {
      table_ids.push_back(table->table_id);
    }
  }
  if (!table_ids.empty()) return table_ids;
  return make_error(ErrorCode::not_found, "keyspace '{}' has no matching table", keyspace->name);
}

}  // namespace widecore::server
