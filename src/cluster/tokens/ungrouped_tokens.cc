#include "cluster/tokens/ungrouped_tokens.h"

#include <limits>
#include <optional>
#include <set>

#include "cluster/tokens/load_model.h"
#include "cluster/tokens/split_cost.h"

namespace widecore::cluster {
namespace {

constexpr uint32_t kReplicationFactor = 3;
// The weight of the balance within a rack, relative to that of the replicated load.
constexpr double kRackWeight = 0.25;
// The weight of the squared range sizes.
constexpr double kRangeWeight = 0.0015;
// Excludes the ranges between the adjacent tokens of a replica group.
constexpr double kMinRangeSize = 0x1p-48;
// In a larger ring the candidates are only the ranges of the kDonorCount most loaded nodes, and
// those above kLargeRangeFactor times the mean size.
constexpr size_t kMaxExhaustiveRingSize = 256;
constexpr size_t kDonorCount = 3;
constexpr double kLargeRangeFactor = 2;

// Adds one node to a ring that is not empty. Each token goes where it minimizes the weighted sum of
// the squared loads.
class NodeAllocator {
 public:
  NodeAllocator(Ring ring, RingEntry new_entry, const std::set<uint64_t>& used_positions)
      : ring_(std::move(ring)), new_entry_(new_entry), used_positions_(used_positions) {}

  void add_model(const PlacementRule& rule, double weight) {
    const double mean_load =
        static_cast<double>(std::min(rule.replication_factor, rule.node_count)) / rule.node_count;
    models_.push_back({LoadModel(ring_, rule, new_entry_), weight / (mean_load * mean_load)});
  }

  std::vector<uint64_t> choose_positions(uint32_t token_count) {
    std::vector<uint64_t> positions;
    for (uint32_t count = 1; count <= token_count; ++count) {
      positions.push_back(add_token(static_cast<double>(count) / token_count, {}));
    }
    // The first tokens were chosen without knowing the later ones.
    for (uint64_t& position : positions) position = add_token(1, {remove_token(position)});
    return positions;
  }

 private:
  struct WeightedModel {
    LoadModel model;
    double weight;
  };

  // `completed_fraction` is the fraction of its tokens that the node has with this one. Dividing
  // the node's term by it makes every token take an equal share.
  uint64_t add_token(double completed_fraction, std::vector<size_t> candidate_ranges) {
    append_candidate_ranges(candidate_ranges);
    double best_cost = std::numeric_limits<double>::infinity();
    size_t best_index = 0;
    double best_fraction = 0;
    for (const size_t index : candidate_ranges) {
      if (get_range_size(ring_, index) < kMinRangeSize) continue;
      const SplitCost cost = compute_cost(index, completed_fraction);
      const double fraction = cost.find_best_fraction();
      if (cost.evaluate_at(fraction) >= best_cost) continue;
      best_cost = cost.evaluate_at(fraction);
      best_index = index;
      best_fraction = fraction;
    }
    for (auto& [model, weight] : models_) model.apply_split(best_index, best_fraction, 1);
    const double remainder = get_range_size(ring_, best_index) * (1 - best_fraction);
    RingEntry entry = new_entry_;
    entry.position = ring_[best_index].position - static_cast<uint64_t>(remainder * 0x1p64);
    while (used_positions_.contains(entry.position)) --entry.position;
    ring_.insert(find_entry(entry.position), entry);
    return entry.position;
  }

  // Returns the index of the range that contained the token.
  size_t remove_token(uint64_t position) {
    const auto successor = ring_.erase(find_entry(position));
    const size_t index = (successor - ring_.begin()) % ring_.size();
    const double remainder = static_cast<double>(ring_[index].position - position) * 0x1p-64;
    const double fraction = 1 - remainder / get_range_size(ring_, index);
    for (auto& [model, weight] : models_) model.apply_split(index, fraction, -1);
    return index;
  }

  Ring::iterator find_entry(uint64_t position) {
    return std::ranges::lower_bound(ring_, position, {}, &RingEntry::position);
  }

  SplitCost compute_cost(size_t index, double completed_fraction) const {
    SplitCost cost;
    cost.add_size_terms(kRangeWeight, get_range_size(ring_, index) * ring_.size());
    for (const auto& [model, weight] : models_) {
      for (const LoadChange& change : model.compute_changes(index)) {
        const double divisor = change.node == new_entry_.node ? completed_fraction : 1;
        cost.add_term(weight / divisor, model.get_load(change.node), change.constant, change.slope);
      }
    }
    return cost;
  }

  void append_candidate_ranges(std::vector<size_t>& indexes) const {
    std::vector<uint8_t> is_donor(new_entry_.node + 1);
    for (const auto& [model, weight] : models_) {
      for (const NodeId node : model.list_most_loaded_nodes(kDonorCount)) {
        is_donor.resize(std::max<size_t>(is_donor.size(), node + 1));
        is_donor[node] = 1;
      }
    }
    const double large_size = kLargeRangeFactor / ring_.size();
    for (size_t index = 0; index < ring_.size(); ++index) {
      const NodeId node = ring_[index].node;
      if (ring_.size() <= kMaxExhaustiveRingSize || get_range_size(ring_, index) > large_size) {
        indexes.push_back(index);
      } else if (node < is_donor.size() && is_donor[node] != 0) {
        for (size_t distance = 0; distance < kReplicationFactor; ++distance) {
          indexes.push_back((index + ring_.size() - distance) % ring_.size());
        }
      }
    }
  }

  Ring ring_;
  const RingEntry new_entry_;
  const std::set<uint64_t>& used_positions_;
  std::vector<WeightedModel> models_;
};

class Datacenter {
 public:
  // Counts the node, and returns its entry without a position.
  RingEntry register_node(NodeId id, const std::string& rack) {
    const uint32_t rack_index = rack_indexes_.emplace(rack, rack_indexes_.size()).first->second;
    rack_node_counts_.resize(rack_indexes_.size());
    ++rack_node_counts_[rack_index];
    ++node_count_;
    return {0, id, rack_index};
  }

  void add_entry(const RingEntry& entry) { ring_.push_back(entry); }

  std::vector<uint64_t> choose_positions(const RingEntry& entry, uint32_t token_count,
                                         const std::set<uint64_t>& used_positions) {
    std::ranges::sort(ring_, {}, &RingEntry::position);
    const uint32_t rack_node_count = rack_node_counts_[entry.rack_index];
    if (rack_node_count == 1) return space_evenly(entry, token_count, used_positions);

    const bool is_rack_independent = are_racks_independent();
    Ring ring = ring_;
    if (is_rack_independent) {
      std::erase_if(ring,
                    [&](const RingEntry& other) { return other.rack_index != entry.rack_index; });
    }
    NodeAllocator allocator(std::move(ring), entry, used_positions);
    allocator.add_model({1, rack_node_count, 1, entry.rack_index}, kRackWeight);
    if (!is_rack_independent) {
      const auto rack_count = static_cast<uint32_t>(rack_node_counts_.size());
      allocator.add_model({kReplicationFactor, node_count_, rack_count}, 1);
    }
    return allocator.choose_positions(token_count);
  }

 private:
  // With as many racks as replicas, each rack holds one copy, whatever the others' tokens are.
  // Racks of very different sizes cannot be balanced against each other.
  bool are_racks_independent() const {
    const auto [smallest, largest] = std::ranges::minmax(rack_node_counts_);
    return rack_node_counts_.size() == kReplicationFactor || largest > 2 * smallest;
  }

  // Staggers the first nodes of the racks by the golden ratio.
  static std::vector<uint64_t> space_evenly(const RingEntry& entry, uint32_t token_count,
                                            const std::set<uint64_t>& used_positions) {
    const uint64_t spacing = std::numeric_limits<uint64_t>::max() / token_count;
    const uint64_t offset = (entry.node + 1) * 0x9e3779b97f4a7c15 / token_count;
    std::vector<uint64_t> positions;
    for (uint32_t index = 0; index < token_count; ++index) {
      uint64_t& position = positions.emplace_back(index * spacing + offset);
      while (used_positions.contains(position)) --position;
    }
    return positions;
  }

  Ring ring_;
  uint32_t node_count_ = 0;
  std::map<std::string, uint32_t> rack_indexes_;
  std::vector<uint32_t> rack_node_counts_;
};

}  // namespace

void allocate_ungrouped_tokens(std::span<RingNode> nodes, std::span<const NodeId> ids,
                               uint32_t token_count) {
  std::map<std::string, Datacenter> datacenters;
  std::set<uint64_t> used_positions = {static_cast<uint64_t>(kMinToken)};
  for (const NodeId id : ids) {
    RingNode& node = nodes[id];
    Datacenter& datacenter = datacenters[node.datacenter];
    RingEntry entry = datacenter.register_node(id, node.rack);
    if (node.tokens.empty()) {
      const auto positions = datacenter.choose_positions(entry, token_count, used_positions);
      node.tokens.assign(positions.begin(), positions.end());
      std::ranges::sort(node.tokens);
    }
    for (const Token token : node.tokens) {
      entry.position = token;
      datacenter.add_entry(entry);
      used_positions.insert(token);
    }
  }
}

}  // namespace widecore::cluster
