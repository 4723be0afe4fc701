#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/serialization.h"
#include "model/ids.h"
#include "model/token.h"

// Maps tokens to replicas as CQL drivers do, except as TokenGrouping describes. Used by the server
// and the client library.
namespace widecore {

// A small, dense index of a node.
using NodeId = uint16_t;

enum class ReplicationStrategy : uint8_t { simple, network_topology };

struct ReplicationSettings {
  ReplicationStrategy strategy = ReplicationStrategy::simple;
  uint32_t replication_factor = 0;                                  // For `simple`.
  std::map<std::string, uint32_t, std::less<>> datacenter_factors;  // For `network_topology`.
  WIDECORE_FIELDS(strategy, replication_factor, datacenter_factors)

  // The configured number of replicas, from which quorums are computed. The ring may have fewer.
  uint32_t get_total_factor() const;
  // For `simple`, which ignores datacenters, this is the total.
  uint32_t get_datacenter_factor(std::string_view datacenter) const;
  bool operator==(const ReplicationSettings&) const = default;
};

// Chooses the replicas of one range from the nodes of one datacenter, offered in ring order.
class ReplicaSelector {
 public:
  // `rack_count` is the datacenter's; with 1, this selects the first distinct nodes.
  ReplicaSelector(uint32_t replication_factor, uint32_t node_count, uint32_t rack_count)
      : replica_count_(std::min(replication_factor, node_count)),
        rack_repeat_count_(replication_factor - std::min(replication_factor, rack_count)) {}

  void offer_node(NodeId node, uint32_t rack_index) {
    if (std::ranges::find(replicas_, node) != replicas_.end()) return;
    if (std::ranges::find(racks_, rack_index) == racks_.end()) {
      racks_.push_back(rack_index);
    } else if (rack_repeat_count_ > 0) {
      --rack_repeat_count_;
    } else {
      return;
    }
    replicas_.push_back(node);
  }
  bool is_complete() const { return replicas_.size() == replica_count_; }
  std::span<const NodeId> get_replicas() const { return replicas_; }

 private:
  uint32_t replica_count_;
  uint32_t rack_repeat_count_;
  absl::InlinedVector<NodeId, 8> replicas_;
  absl::InlinedVector<uint32_t, 8> racks_;
};

struct RingNode {
  std::string datacenter;
  std::string rack;
  std::vector<Token> tokens;  // A node without tokens is never a replica.
};

// The members of a replica group have the tokens t, t + 1 and t + 2. Drivers place t + 1 and t + 2
// partly on the next group, which would make nodes without common data replicas of each other.
// The values are stored in the metadata.
enum class TokenGrouping : uint8_t {
  ungrouped,   // The drivers' placement: each token of a node ends a range.
  regrouping,  // Data is moving to `grouped`. The ring has the range ends of both placements.
  grouped,     // One range ends at t + 2, and has the replicas that drivers compute for t.
};

// Divides the tokens into ranges. Range `i` is (tokens[i - 1], tokens[i]], and range 0 wraps.
class TokenRing {
 public:
  // A node's id is its index in `nodes`.
  explicit TokenRing(std::vector<RingNode> nodes,
                     TokenGrouping grouping = TokenGrouping::ungrouped);

  std::span<const RingNode> get_nodes() const { return nodes_; }
  TokenGrouping get_grouping() const { return grouping_; }
  // The last token of each range, in ascending order.
  std::span<const Token> get_tokens() const { return tokens_; }
  // The sorted tokens of all nodes, each with its owner.
  std::span<const std::pair<Token, NodeId>> get_node_tokens() const { return node_tokens_; }
  // The index in get_node_tokens() at which the search for the replicas of the range starts.
  size_t get_node_token_index(size_t range_index) const { return node_token_indexes_[range_index]; }
  NodeId get_token_owner(size_t range_index) const {
    return node_tokens_[get_node_token_index(range_index)].second;
  }
  // The fraction of the ring that the range covers.
  double get_range_fraction(size_t range_index) const;

  // Returns the index of the range that contains `token`, in expected constant time.
  size_t find_range_index(Token token) const {
    const size_t bucket = get_bucket_index(token);
    const auto position = std::lower_bound(tokens_.begin() + bucket_starts_[bucket],
                                           tokens_.begin() + bucket_starts_[bucket + 1], token);
    return position == tokens_.end() ? 0 : position - tokens_.begin();
  }
  // Returns the greatest token up to which the range that contains `token` extends without
  // wrapping.
  Token find_range_end(Token token) const {
    return tokens_.empty() || token > tokens_.back() ? kMaxToken : tokens_[find_range_index(token)];
  }

 private:
  size_t get_bucket_index(Token token) const {
    return (static_cast<uint64_t>(token) + (uint64_t{1} << 63)) >> bucket_shift_;
  }
  void sort_node_tokens();
  void divide_into_ranges();

  std::vector<RingNode> nodes_;
  TokenGrouping grouping_;
  std::vector<std::pair<Token, NodeId>> node_tokens_;
  std::vector<Token> tokens_;
  std::vector<uint32_t> node_token_indexes_;  // By range.
  int bucket_shift_ = 0;
  // For each value of a token's high bits, the index of the first token at or above it.
  std::vector<uint32_t> bucket_starts_;
};

class ReplicaMap;

// What distinguishes the server's maps from a driver's.
struct ReplicaMapOptions {
  MetadataEpoch version;               // The epoch of the topology.
  std::vector<NodeId> excluded_nodes;  // Their tokens only divide ranges.
  // The placement to which ranges are moving, on the same ring. Writes need a quorum in both.
  std::shared_ptr<const ReplicaMap> next_placement;
  bool are_reads_joint = false;  // So do reads.
  // On a ring with TokenGrouping::regrouping, selects the grouped placement.
  bool groups_tokens = false;
};

// The precomputed replicas of every range of a ring.
class ReplicaMap {
 public:
  ReplicaMap(std::shared_ptr<const TokenRing> ring, ReplicationSettings settings,
             ReplicaMapOptions options = {});

  // Replicas are grouped by datacenter and in ring order within each. All ranges have equally many.
  std::span<const NodeId> get_range_replicas(size_t range_index) const {
    return {replicas_.data() + range_index * replica_count_, replica_count_};
  }
  std::span<const NodeId> get_replicas(Token token) const {
    return get_range_replicas(ring_->find_range_index(token));
  }
  const TokenRing& get_ring() const { return *ring_; }
  const ReplicationSettings& get_settings() const { return settings_; }
  MetadataEpoch get_version() const { return options_.version; }
  // Null unless ranges are moving.
  const ReplicaMap* get_next_placement() const { return options_.next_placement.get(); }
  bool are_reads_joint() const { return options_.are_reads_joint; }
  // Whether the range has other replicas in the next placement.
  bool is_range_moving(size_t range_index) const {
    return options_.next_placement != nullptr &&
           !std::ranges::is_permutation(get_range_replicas(range_index),
                                        options_.next_placement->get_range_replicas(range_index));
  }
  // The replicas of `token`, followed by those that only the next placement has.
  absl::InlinedVector<NodeId, 8> list_joint_replicas(Token token) const;
  // The ascending indexes of the ranges that `node` replicates in this placement or the next.
  std::vector<size_t> list_node_ranges(NodeId node) const;

  // Returns, by node id, the fraction of the ring of which the node is a replica.
  std::vector<double> compute_ownership() const;
  // Whether each range has the same set of replicas in `other`, which must have an equal ring.
  bool has_same_replicas(const ReplicaMap& other) const;

 private:
  std::shared_ptr<const TokenRing> ring_;
  ReplicationSettings settings_;
  ReplicaMapOptions options_;
  size_t replica_count_ = 0;
  std::vector<NodeId> replicas_;
};

}  // namespace widecore
