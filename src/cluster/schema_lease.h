#pragma once

#include "runtime/clock.h"

namespace widecore::cluster {

// If a majority of a range's replicas accept a table definition, no removal of it is acknowledged
// within this time after they were asked. See journal/metadata-fence.md.
inline constexpr Duration kSchemaLeaseDuration = 25ms;

}  // namespace widecore::cluster
