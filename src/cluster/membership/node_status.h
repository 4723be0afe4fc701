#pragma once

#include <cstdint>

#include "base/uuid.h"

namespace widecore::cluster {

enum class Liveness : uint8_t {
  down,
  up,       // The node answers its peers.
  serving,  // It also accepts CQL connections. Drivers get UP and DOWN events for this state.
};

// What the local node knows about a node. It is advice for routing, and never changes ownership.
struct NodeStatus {
  Liveness liveness = Liveness::down;
  Uuid schema_version;  // The last that the node reported.
  bool has_announced_stop = false;

  bool operator==(const NodeStatus&) const = default;
};

}  // namespace widecore::cluster
