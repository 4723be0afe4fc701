#pragma once

#include "runtime/clock.h"

namespace widecore::cluster {

// If a majority of a range's replicas accept a table definition, no change of it takes effect
// within this time after they were asked. See journal/design/metadata-fence.md.
inline constexpr Duration kSchemaLeaseDuration = 25ms;

}  // namespace widecore::cluster
