#pragma once

#include <span>

#include "cql/system/system_row.h"

namespace widecore::cql {

// Whether listing all objects of `schema` would hold a core for over about 0.1 ms.
bool is_large_schema(const Schema& schema);

// Returns the rows of `table`, a table of the keyspace system_schema, that describe `schema` and
// `system_schema`. `key_prefix` and the order are as for read_system_table().
std::vector<SystemRow> list_schema_rows(const Schema& schema, const Schema& system_schema,
                                        const TableSchema& table,
                                        std::span<const Bytes> key_prefix);

}  // namespace widecore::cql
