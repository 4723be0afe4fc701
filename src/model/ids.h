#pragma once

#include <cstdint>

namespace widecore {

// Identifies a table's stored data. It is never reused, and TRUNCATE assigns a new one.
using TableId = uint64_t;

// Identifies a column within its table. It is never reused.
using ColumnId = uint32_t;

}  // namespace widecore
