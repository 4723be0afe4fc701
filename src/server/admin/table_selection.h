#pragma once

#include "model/schema.h"
#include "server/admin/admin_command.h"

namespace widecore::server {

// Returns the tables that the arguments `keyspace` and `table` name. An empty result selects all.
inline Result<std::vector<TableId>> select_tables(const Schema& schema,
                                                  const AdminArguments& arguments) {
  std::vector<TableId> table_ids;
  const auto keyspace_name = arguments.find("keyspace");
  const auto table_name = arguments.find("table");
  if (keyspace_name == arguments.end()) {
    if (table_name == arguments.end()) return table_ids;
    return make_error(ErrorCode::invalid_argument, "'table' requires 'keyspace'");
  }
  const KeyspaceSchema* keyspace = schema.find_keyspace(keyspace_name->second);
  if (keyspace == nullptr) {
    return make_error(ErrorCode::not_found, "keyspace '{}' does not exist", keyspace_name->second);
  }
  for (const auto& [name, table] : keyspace->tables) {
    if (table_name == arguments.end() || name == table_name->second) {
      table_ids.push_back(table->table_id);
    }
  }
  if (!table_ids.empty()) return table_ids;
  return make_error(ErrorCode::not_found, "keyspace '{}' has no matching table", keyspace->name);
}

}  // namespace widecore::server
