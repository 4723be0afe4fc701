#pragma once

#include <optional>

#include "model/cell.h"

namespace widecore::cql {

// Returns the expiry time of an earlier copy of `write` in the encoded `partition`. A copy has the
// same timestamp and TTL, and arrived when that timestamp was current, unlike a backfill.
std::optional<WallSeconds> find_original_expiry(Bytes partition, const Liveness& write);

}  // namespace widecore::cql
