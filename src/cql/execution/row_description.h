#pragma once

#include <string>

#include "model/schema.h"

namespace widecore::cql {

// Names a row in an error message, by the values of its primary key and by its token. `position`
// may be empty, for the static row.
std::string describe_row(const TableSchema& table, Bytes partition_key, Bytes position);

}  // namespace widecore::cql
