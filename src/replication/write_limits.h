#pragma once

#include "runtime/timer.h"

namespace widecore::replication {

// The acknowledgements that complete a write all arrive within this time, whatever its timeout. A
// witness relies on that to tell which records a restarted peer may have acknowledged.
inline constexpr Duration kMaxWriteRoundDuration = 10s;

}  // namespace widecore::replication
