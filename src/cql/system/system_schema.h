#pragma once

#include "model/schema.h"

namespace widecore::cql {

// Builds the keyspaces for which is_system_keyspace() holds. Each core keeps its own result.
Schema build_system_schema();

// Returns the `replication` option of a user or system keyspace.
NameMap<std::string> get_replication_option(const KeyspaceSchema& keyspace);

}  // namespace widecore::cql
