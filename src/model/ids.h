#pragma once

#include <cstdint>

#include "base/strong_integer.h"

namespace widecore {

// Identifies a table's stored data. It is never reused, and TRUNCATE assigns a new one.
using TableId = StrongInteger<struct TableIdTag, IntegerArithmetic::offsets>;

// Identifies a column within its table. It is never reused.
using ColumnId = uint32_t;

// The index of an entry of the metadata log. The first is 1.
using MetadataEpoch = StrongInteger<struct MetadataEpochTag, IntegerArithmetic::offsets>;

// Orders the purge rounds of a token range. It is 0 before the first round.
using PurgeEpoch = StrongInteger<struct PurgeEpochTag, IntegerArithmetic::increment>;

}  // namespace widecore
