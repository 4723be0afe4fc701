#include "model/placement.h"

#include <bit>
#include <optional>

namespace widecore {
namespace {

// The part of a ring that one replication factor applies to.
class SubRing {
 public:
  // Without `datacenter`, the sub-ring has all nodes and ignores racks.
  SubRing(const TokenRing& ring, std::optional<std::string_view> datacenter,
          uint32_t replication_factor, std::span<const NodeId> excluded_nodes)
      : replication_factor_(replication_factor) {
    std::map<std::string_view, uint32_t> rack_indexes;
    std::vector<std::optional<uint32_t>> node_racks;
    for (const RingNode& node : ring.get_nodes()) {
      const bool is_excluded = std::ranges::count(excluded_nodes, node_racks.size()) != 0;
      std::optional<uint32_t>& rack_index = node_racks.emplace_back();
      if (is_excluded || node.tokens.empty() || (datacenter && node.datacenter != *datacenter))
        continue;
      const std::string_view rack = datacenter ? node.rack : std::string_view();
      rack_index = rack_indexes.emplace(rack, rack_indexes.size()).first->second;
      ++node_count_;
    }
    rack_count_ = rack_indexes.size();
    for (size_t index = 0; index < ring.get_tokens().size(); ++index) {
      const NodeId owner = ring.get_token_owner(index);
      if (node_racks[owner]) entries_.push_back({index, owner, *node_racks[owner]});
    }
  }

  size_t get_replica_count() const { return std::min(replication_factor_, node_count_); }

  // Appends the replicas of `range_index`, which must not decrease between calls.
  void append_replicas(size_t range_index, std::vector<NodeId>& output) {
    while (cursor_ < entries_.size() && entries_[cursor_].range_index < range_index) ++cursor_;
    ReplicaSelector selector(replication_factor_, node_count_, rack_count_);
    for (size_t index = cursor_; !selector.is_complete(); ++index) {
      if (index == entries_.size()) index = 0;
      selector.offer_node(entries_[index].node, entries_[index].rack_index);
    }
    output.insert(output.end(), selector.get_replicas().begin(), selector.get_replicas().end());
  }

 private:
  struct Entry {
    size_t range_index;
    NodeId node;
    uint32_t rack_index;
  };

  uint32_t replication_factor_;
  uint32_t node_count_ = 0;
  uint32_t rack_count_ = 0;
  std::vector<Entry> entries_;
  size_t cursor_ = 0;
};

}  // namespace

uint32_t ReplicationSettings::get_total_factor() const {
  if (strategy == ReplicationStrategy::simple) return replication_factor;
  uint32_t total = 0;
  for (const auto& [datacenter, factor] : datacenter_factors) total += factor;
  return total;
}

uint32_t ReplicationSettings::get_datacenter_factor(std::string_view datacenter) const {
  if (strategy == ReplicationStrategy::simple) return replication_factor;
  const auto entry = datacenter_factors.find(datacenter);
  return entry == datacenter_factors.end() ? 0 : entry->second;
}

TokenRing::TokenRing(std::vector<RingNode> nodes) : nodes_(std::move(nodes)) {
  std::vector<std::pair<Token, NodeId>> entries;
  for (size_t id = 0; id < nodes_.size(); ++id) {
    for (const Token token : nodes_[id].tokens) entries.emplace_back(token, id);
  }
  std::ranges::sort(entries);
  const int bucket_bits = std::bit_width(entries.size() | 1);
  bucket_shift_ = 64 - bucket_bits;
  for (const auto& [token, owner] : entries) {
    bucket_starts_.resize(get_bucket_index(token) + 1, tokens_.size());
    tokens_.push_back(token);
    owners_.push_back(owner);
  }
  bucket_starts_.resize((size_t{1} << bucket_bits) + 1, tokens_.size());
}

double TokenRing::get_range_fraction(size_t range_index) const {
  if (tokens_.size() == 1) return 1;
  const Token previous = range_index == 0 ? tokens_.back() : tokens_[range_index - 1];
  const uint64_t size =
      static_cast<uint64_t>(tokens_[range_index]) - static_cast<uint64_t>(previous);
  return static_cast<double>(size) * 0x1p-64;
}

ReplicaMap::ReplicaMap(std::shared_ptr<const TokenRing> ring, ReplicationSettings settings,
                       ReplicaMapOptions options)
    : ring_(std::move(ring)), settings_(std::move(settings)), options_(std::move(options)) {
  std::vector<SubRing> sub_rings;
  if (settings_.strategy == ReplicationStrategy::simple) {
    sub_rings.emplace_back(*ring_, std::nullopt, settings_.replication_factor,
                           options_.excluded_nodes);
  } else {
    for (const auto& [datacenter, factor] : settings_.datacenter_factors) {
      sub_rings.emplace_back(*ring_, datacenter, factor, options_.excluded_nodes);
    }
  }
  for (const SubRing& sub_ring : sub_rings) replica_count_ += sub_ring.get_replica_count();
  const size_t range_count = ring_->get_tokens().size();
  replicas_.reserve(range_count * replica_count_);
  for (size_t range_index = 0; range_index < range_count; ++range_index) {
    for (SubRing& sub_ring : sub_rings) sub_ring.append_replicas(range_index, replicas_);
  }
}

absl::InlinedVector<NodeId, 8> ReplicaMap::list_joint_replicas(Token token) const {
  const std::span<const NodeId> replicas = get_replicas(token);
  absl::InlinedVector<NodeId, 8> nodes(replicas.begin(), replicas.end());
  if (get_next_placement() == nullptr) return nodes;
  for (const NodeId node : get_next_placement()->get_replicas(token)) {
    if (std::ranges::count(replicas, node) == 0) nodes.push_back(node);
  }
  return nodes;
}

std::vector<double> ReplicaMap::compute_ownership() const {
  std::vector<double> fractions(ring_->get_nodes().size());
  for (size_t range_index = 0; range_index < ring_->get_tokens().size(); ++range_index) {
    for (const NodeId node : get_range_replicas(range_index)) {
      fractions[node] += ring_->get_range_fraction(range_index);
    }
  }
  return fractions;
}

bool ReplicaMap::has_same_replicas(const ReplicaMap& other) const {
  for (size_t range_index = 0; range_index < ring_->get_tokens().size(); ++range_index) {
    if (!std::ranges::is_permutation(get_range_replicas(range_index),
                                     other.get_range_replicas(range_index))) {
      return false;
    }
  }
  return true;
}

}  // namespace widecore
