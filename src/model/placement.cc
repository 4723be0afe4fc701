#include "model/placement.h"

#include <bit>
#include <numeric>
#include <optional>

#include "model/group_tokens.h"

namespace widecore {
namespace {

// The part of a ring that one replication factor applies to.
class SubRing {
 public:
  // Without `datacenter`, the sub-ring has all nodes and ignores racks.
  SubRing(const TokenRing& ring, std::optional<std::string_view> datacenter,
          uint32_t replication_factor, std::span<const NodeId> excluded_nodes)
      : ring_(ring), rack_indexes_(ring.get_nodes().size(), 0) {
    for (const NodeId id : excluded_nodes) rack_indexes_[id] = kNoRack;
    std::map<std::string_view, uint32_t> racks;
    uint32_t node_count = 0;
    for (size_t id = 0; id < rack_indexes_.size(); ++id) {
      const RingNode& node = ring.get_nodes()[id];
      if (node.tokens.empty() || (datacenter && node.datacenter != *datacenter)) {
        rack_indexes_[id] = kNoRack;
      }
      if (rack_indexes_[id] == kNoRack) continue;
      const std::string_view rack = datacenter ? node.rack : std::string_view();
      rack_indexes_[id] = racks.try_emplace(rack, racks.size()).first->second;
      ++node_count;
    }
    ReplicaSelector selector(replication_factor, node_count, racks.size());
    for (size_t index = 0; !selector.is_complete(); ++index) {
      const NodeId owner = ring.get_node_tokens()[index].second;
      if (rack_indexes_[owner] != kNoRack) selector.offer_node(owner, rack_indexes_[owner]);
    }
    replicas_.assign(selector.get_replicas().begin(), selector.get_replicas().end());
  }

  size_t get_replica_count() const { return replicas_.size(); }

  // Writes the replicas of range `i` at output[i * stride]. A token's replicas are its owner and
  // all but one of the next token's, so one backward pass suffices however the racks are spread.
  void write_replicas(std::span<NodeId> output, size_t stride) {
    if (replicas_.empty()) return;
    const auto node_tokens = ring_.get_node_tokens();
    size_t token_index = 0;  // Of the node token that has `replicas_`.
    for (size_t range_index = ring_.get_tokens().size(); range_index-- > 0;) {
      while (token_index != ring_.get_node_token_index(range_index)) {
        token_index = (token_index == 0 ? node_tokens.size() : token_index) - 1;
        prepend_owner(node_tokens[token_index].second);
      }
      std::ranges::copy(replicas_, &output[range_index * stride]);
    }
  }

 private:
  static constexpr uint32_t kNoRack = UINT32_MAX;

  void prepend_owner(NodeId owner) {
    if (rack_indexes_[owner] == kNoRack) return;
    for (size_t moved = find_displaced_index(owner); moved > 0; --moved) {
      replicas_[moved] = replicas_[moved - 1];
    }
    replicas_[0] = owner;
  }

  // The replica that `owner` displaces is itself, else the last that repeats a rack, else the last.
  size_t find_displaced_index(NodeId owner) const {
    for (size_t index = 0; index < replicas_.size(); ++index) {
      if (replicas_[index] == owner) return index;
    }
    for (size_t index = replicas_.size(); index-- > 0;) {
      const uint32_t rack_index = rack_indexes_[replicas_[index]];
      if (rack_index == rack_indexes_[owner]) return index;
      for (size_t earlier = 0; earlier < index; ++earlier) {
        if (rack_index == rack_indexes_[replicas_[earlier]]) return index;
      }
    }
    return replicas_.size() - 1;
  }

  const TokenRing& ring_;
  std::vector<uint32_t> rack_indexes_;  // By NodeId; kNoRack for a node outside the sub-ring.
  std::vector<NodeId> replicas_;        // Of one range, at first of range 0.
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

TokenRing::TokenRing(std::vector<RingNode> nodes, TokenGrouping grouping)
    : nodes_(std::move(nodes)), grouping_(grouping) {
  sort_node_tokens();
  divide_into_ranges();
}

// A bucket sort, which takes linear time because tokens are spread evenly.
void TokenRing::sort_node_tokens() {
  size_t token_count = 0;
  for (const RingNode& node : nodes_) token_count += node.tokens.size();
  const int bucket_bits = std::bit_width(token_count | 1);
  bucket_shift_ = 64 - bucket_bits;
  bucket_starts_.resize((size_t{1} << bucket_bits) + 1);
  for (const RingNode& node : nodes_) {
    for (const Token token : node.tokens) ++bucket_starts_[get_bucket_index(token)];
  }
  std::inclusive_scan(bucket_starts_.begin(), bucket_starts_.end(), bucket_starts_.begin());
  std::vector<std::pair<Token, NodeId>> entries(token_count);
  for (size_t id = 0; id < nodes_.size(); ++id) {
    for (const Token token : nodes_[id].tokens) {
      entries[--bucket_starts_[get_bucket_index(token)]] = {token, id};
    }
  }
  for (size_t bucket = 0; bucket + 1 < bucket_starts_.size(); ++bucket) {
    const uint32_t start = bucket_starts_[bucket];
    const uint32_t end = bucket_starts_[bucket + 1];
    if (end - start > 1) std::sort(entries.begin() + start, entries.begin() + end);
  }
  node_tokens_ = std::move(entries);
}

void TokenRing::divide_into_ranges() {
  std::ranges::fill(bucket_starts_, 0);
  const auto add_range = [this](Token last_token, size_t node_token_index) {
    tokens_.push_back(last_token);
    node_token_indexes_.push_back(node_token_index);
    ++bucket_starts_[get_bucket_index(last_token) + 1];
  };
  for (size_t index = 0; index < node_tokens_.size(); ++index) {
    const Token token = node_tokens_[index].first;
    const Token group_end = grouping_ == TokenGrouping::ungrouped ? token : get_group_end(token);
    if (grouping_ == TokenGrouping::grouped) {
      if (tokens_.empty() || tokens_.back() != group_end) add_range(group_end, index);
      continue;
    }
    add_range(token, index);
    // Vacant tokens at the end of a group move out of the next range.
    const bool is_last = index + 1 == node_tokens_.size();
    if (token != group_end && (is_last || node_tokens_[index + 1].first > group_end)) {
      add_range(group_end, is_last ? 0 : index + 1);
    }
  }
  std::inclusive_scan(bucket_starts_.begin(), bucket_starts_.end(), bucket_starts_.begin());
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
  replicas_.resize(ring_->get_tokens().size() * replica_count_);
  size_t offset = 0;
  for (SubRing& sub_ring : sub_rings) {
    sub_ring.write_replicas(std::span(replicas_).subspan(offset), replica_count_);
    offset += sub_ring.get_replica_count();
  }
  if (!options_.groups_tokens) return;
  const std::span<const Token> tokens = ring_->get_tokens();
  for (size_t index = 1; index < tokens.size(); ++index) {
    if (tokens[index] > get_group_end(tokens[index - 1])) continue;
    std::ranges::copy(get_range_replicas(index - 1), replicas_.data() + index * replica_count_);
  }
}

std::vector<size_t> ReplicaMap::list_node_ranges(NodeId node) const {
  std::vector<size_t> indexes;
  if (get_next_placement() != nullptr) indexes = get_next_placement()->list_node_ranges(node);
  for (auto entry = std::ranges::find(replicas_, node); entry != replicas_.end();
       entry = std::find(entry + 1, replicas_.end(), node)) {
    indexes.push_back((entry - replicas_.begin()) / replica_count_);
  }
  std::ranges::sort(indexes);
  indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
  return indexes;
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
