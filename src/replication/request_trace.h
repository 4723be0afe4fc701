#pragma once

#include <optional>

#include "rpc/endpoint.h"
#include "runtime/clock.h"

namespace widecore::replication {

// What one request has waited for. Only the core that currently executes the request may use it, so
// concurrent parts of a request each need their own.
struct RequestTrace {
  // A shorter wait explains no slow request, and is not recorded.
  static constexpr Duration kMinWait = 500us;

  Duration disk_wait{};  // For this node's storage.
  Duration peer_wait{};  // For other nodes, including their queues and disks.
  std::optional<rpc::Endpoint> last_peer;

  // Adds the waits of the part that waited longest, which held up the request.
  void add_concurrent_parts(std::span<const RequestTrace> parts) {
    const auto slowest = std::ranges::max_element(
        parts, {}, [](const RequestTrace& part) { return part.disk_wait + part.peer_wait; });
    if (slowest == parts.end()) return;
    disk_wait += slowest->disk_wait;
    peer_wait += slowest->peer_wait;
    if (slowest->last_peer) last_peer = slowest->last_peer;
  }
};

}  // namespace widecore::replication
