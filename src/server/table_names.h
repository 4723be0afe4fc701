#pragma once

#include "model/schema.h"

namespace widecore::server {

// Returns KEYSPACE.TABLE, for operators.
inline std::string find_table_name(const Schema& schema, TableId table_id) {
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    for (const auto& [table_name, table] : keyspace->tables) {
      if (table->table_id == table_id) return fmt::format("{}.{}", keyspace_name, table_name);
    }
  }
  return "(dropped)";
}

}  // namespace widecore::server
