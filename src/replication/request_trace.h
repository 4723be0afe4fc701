#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "model/ids.h"
#include "model/token.h"
#include "rpc/endpoint.h"
#include "runtime/clock.h"

namespace widecore::replication {

// What one request has waited for, for the slow-request log. Only the core that currently executes
// the request may use it, so each concurrent part of a request needs its own.
struct RequestTrace {
  // A shorter wait explains no slow request, and is not recorded.
  static constexpr Duration kMinWait = 500us;

  TableId table_id;
  bool is_scan = false;
  std::optional<Token> token;         // Of the last partition that was accessed by itself.
  Duration disk_wait{};               // For this node's storage.
  Duration peer_wait{};               // For other nodes, including their queues and disks.
  std::optional<rpc::Endpoint> peer;  // The one that ended the last such wait.
  uint32_t dead_row_count = 0;        // Of a query that succeeded.
  size_t max_read_bytes = 0;          // Of the largest partition read of a query.

  // Of the partitions that were accessed concurrently: their number, and the one that waited
  // longest.
  uint32_t part_count = 0;
  Token slowest_token = 0;
  Duration longest_wait{};

  // Returns nothing if none of several partitions stands out.
  std::optional<Token> find_slowest_token() const {
    return longest_wait > Duration::zero() || part_count == 1 ? slowest_token : token;
  }

  // `awaited_peer` is null for this node's storage.
  void record_wait(Duration duration, const rpc::Endpoint* awaited_peer) {
    (awaited_peer == nullptr ? disk_wait : peer_wait) += duration;
    if (awaited_peer != nullptr) peer = *awaited_peer;
  }

  // Adds the part that waited longest, since it delayed the request.
  void add_concurrent_parts(std::span<const RequestTrace> parts) {
    const auto slowest = std::ranges::max_element(
        parts, {}, [](const RequestTrace& part) { return part.disk_wait + part.peer_wait; });
    if (slowest == parts.end()) return;
    if (const Duration wait = slowest->disk_wait + slowest->peer_wait;
        wait > longest_wait || part_count == 0) {
      longest_wait = wait;
      table_id = slowest->table_id;
      slowest_token = slowest->token.value_or(0);
    }
    part_count += parts.size();
    disk_wait += slowest->disk_wait;
    if (slowest->peer) record_wait(slowest->peer_wait, &*slowest->peer);
  }
};

}  // namespace widecore::replication
