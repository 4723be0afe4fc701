#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "cql/system/system_row.h"
#include "cql/system/system_schema.h"
#include "runtime/task.h"

namespace widecore::cql {

struct ExecutionServices;

// Returns the current rows of `table`, a table of build_system_schema().
// `key_prefix` holds the values of leading primary key columns, if the query fixes any. It only
// saves work: rows that do not match it may be returned too.
Task<std::vector<SystemRow>> read_system_table(ExecutionServices& services,
                                               const TableSchema& table,
                                               std::span<const Bytes> key_prefix);

}  // namespace widecore::cql
