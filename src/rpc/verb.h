#pragma once

#include <cstddef>
#include <cstdint>

#include "runtime/scheduler.h"

namespace widecore::rpc {

// Two cores use one connection per lane, so a backlog on one lane does not delay the others.
enum class Lane : uint8_t {
  foreground,  // Replica reads and writes.
  control,     // Small messages that must not queue behind data: consensus, failure detection.
  bulk,        // Scans, catch-up, repair, streaming, snapshots.
  // Calls that cannot be repeated, so that a fence leaves it open. From protocol version 8 on.
  increment,
};
inline constexpr size_t kLaneCount = 4;

// A message type. Each module defines its own verbs as constants. Ids travel between nodes and are
// never reused: 0 belongs to `rpc`, 1 to 63 belong to `cluster`, 64 to 191 to `replication`, the
// rest to higher layers.
struct Verb {
  uint8_t id;
  Lane lane;
  // The class in which a coroutine handler of this verb runs.
  SchedulingClass scheduling_class;
};

}  // namespace widecore::rpc
