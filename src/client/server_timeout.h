#pragma once

#include "base/bytes.h"
#include "runtime/clock.h"

namespace widecore::client {

// Returns the CQL duration for USING TIMEOUT with which a response arrives within `remaining`.
ByteBuffer encode_server_timeout(Duration remaining, Duration round_trip);

}  // namespace widecore::client
