#pragma once

#include "model/placement.h"

namespace widecore {

// The order in which the replicas of a token should read it. Clients and servers agree on it, so
// the replicas' caches hold different keys.
struct ReplicaOrder {
  std::span<const NodeId> replicas;
  // The index in `replicas` of the *preferred* replica.
  size_t first_index = 0;
  // What to add to an index, modulo the replica count, in order to get the next one.
  size_t index_step = 1;

  // Rank 0 is the preferred replica. `replicas` must not be empty.
  NodeId get_replica(size_t rank) const {
    return replicas[(first_index + rank * index_step) % replicas.size()];
  }
};

// A range, cut into one part for each replica. Unsigned arithmetic wraps as range 0 does.
struct RangeDivision {
  RangeDivision(const TokenRing& ring, size_t range_index, size_t replica_count)
      : first_token(static_cast<uint64_t>(range_index == 0 ? ring.get_tokens().back()
                                                           : ring.get_tokens()[range_index - 1]) +
                    1),
        max_offset(static_cast<uint64_t>(ring.get_tokens()[range_index]) - first_token),
        half_part_width(max_offset / (2 * replica_count) + 1) {}

  uint64_t first_token;
  uint64_t max_offset;
  uint64_t half_part_width;
};

// Each replica is preferred for one of the equal, contiguous parts of a range, so that compaction
// can treat the tokens that it reads differently from the others. If it fails, each half of its
// part passes to the replica of the adjacent part.
inline ReplicaOrder get_replica_order(const ReplicaMap& replica_map, Token token) {
  const size_t range_index = replica_map.get_ring().find_range_index(token);
  const std::span<const NodeId> replicas = replica_map.get_range_replicas(range_index);
  if (replicas.empty()) return {};
  const RangeDivision division(replica_map.get_ring(), range_index, replicas.size());
  const uint64_t half_index =
      (static_cast<uint64_t>(token) - division.first_token) / division.half_part_width;
  return {replicas, half_index / 2, half_index % 2 == 0 ? replicas.size() - 1 : 1};
}

// Returns the first and last tokens of the spans for which `node` is preferred, in ascending order.
std::vector<std::pair<Token, Token>> list_preferred_spans(const ReplicaMap& replica_map,
                                                          NodeId node);

}  // namespace widecore
