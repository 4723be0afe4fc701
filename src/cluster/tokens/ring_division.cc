#include "cluster/tokens/ring_division.h"

#include <algorithm>
#include <map>

#include "base/random.h"

namespace widecore::cluster {
namespace {

// The order of the ranges does not affect the first three replicas of a complete group. It decides
// who stands in for a vacancy, and who holds further replicas.
constexpr std::array<uint32_t, 2> kReplicationFactors = {3, 5};
// The weight of a node's ranges having different successors, which take over when it leaves.
constexpr double kSuccessorWeight = 0.3;
constexpr size_t kSwapsPerRange = 8;
// A small ring is cheap to optimize, and each of its ranges matters more.
constexpr size_t kMinSwapCount = 500;
// Keeps the time well below that for which a joining node waits.
constexpr size_t kMaxSwapCount = 20'000;
// Bounds the time for racks of very different sizes.
constexpr size_t kMaxWalkLength = 8;

// The ring consists of rounds, in which each group has one range of the same size and permutation.
// This class orders each round, by swaps that lower the sum of the squared loads.
class RoundOptimizer {
 public:
  RoundOptimizer(std::span<const ReplicaGroup> groups, std::span<const uint32_t> rack_indexes,
                 uint32_t round_count)
      : groups_(groups), rack_indexes_(rack_indexes), round_count_(round_count) {
    std::set<NodeId> nodes;
    std::set<uint32_t> racks;
    for (const ReplicaGroup& group : groups) {
      for (const std::optional<NodeId>& member : group) {
        if (!member) continue;
        nodes.insert(*member);
        racks.insert(rack_indexes[*member]);
      }
    }
    node_count_ = nodes.size();
    rack_count_ = racks.size();
    for (std::vector<double>& loads : loads_) loads.resize(rack_indexes.size());
    successor_loads_.resize(rack_indexes.size());
    for (uint32_t round = 0; round < round_count; ++round) {
      for (uint32_t id = 0; id < groups.size(); ++id) order_.push_back(id);
      std::ranges::shuffle(std::span(order_).last(groups.size()), random_);
    }
    walk_lengths_.resize(order_.size());
    for (size_t index = 0; index < order_.size(); ++index) add_loads(index, 1);
  }

  // Returns the group id of each range.
  std::vector<uint32_t> order_groups() {
    const size_t swap_count =
        std::clamp(kSwapsPerRange * order_.size(), kMinSwapCount, kMaxSwapCount);
    for (size_t count = 0; count < swap_count; ++count) {
      const size_t round_start = random_.draw_below(round_count_) * groups_.size();
      const size_t first_index = round_start + random_.draw_below(groups_.size());
      const size_t second_index = round_start + random_.draw_below(groups_.size());
      if (swap_ranges(first_index, second_index) > 0) swap_ranges(first_index, second_index);
    }
    return order_;
  }

  // From 0.5 to 1.5 times the mean, since a later group must split a range above the mean.
  double get_relative_size(size_t index) const {
    const uint32_t size_class = index / groups_.size() / kGroupSize;
    const uint32_t max_size_class = round_count_ / kGroupSize - 1;
    return 0.5 + static_cast<double>(size_class) / max_size_class;
  }
  uint32_t get_permutation_index(size_t index) const {
    return index / groups_.size() % kPermutations.size();
  }

 private:
  // Walks the ring from `index` until `selector` is complete. Returns the number of ranges visited.
  size_t select_replicas(size_t index, ReplicaSelector& selector,
                         std::optional<NodeId> excluded_node = {}) const {
    size_t length = 0;
    for (; length < kMaxWalkLength && !selector.is_complete(); ++length) {
      for (const uint32_t member_index : kPermutations[get_permutation_index(index)]) {
        const std::optional<NodeId> member = groups_[order_[index]][member_index];
        if (member && member != excluded_node && !selector.is_complete()) {
          selector.offer_node(*member, rack_indexes_[*member]);
        }
      }
      if (++index == order_.size()) index = 0;
    }
    return length;
  }

  // Adds the range `index` to the loads, times `sign`. Returns the growth of the cost.
  double add_loads(size_t index, double sign) {
    const double size = sign * get_relative_size(index);
    double growth = 0;
    const auto add_load = [&](double& load, double weight) {
      growth += weight * size * (2 * load + size);
      load += size;
    };
    size_t length = 0;
    for (size_t factor_index = 0; factor_index < kReplicationFactors.size(); ++factor_index) {
      const uint32_t factor = kReplicationFactors[factor_index];
      ReplicaSelector selector(factor, node_count_, rack_count_);
      length = std::max(length, select_replicas(index, selector));
      for (const NodeId node : selector.get_replicas()) {
        add_load(loads_[factor_index][node], static_cast<double>(kGroupSize) / factor);
      }
    }
    for (const std::optional<NodeId>& member : groups_[order_[index]]) {
      if (!member) continue;
      ReplicaSelector selector(kGroupSize, node_count_ - 1, rack_count_);
      length = std::max(length, select_replicas(index, selector, member));
      if (selector.get_replicas().empty()) continue;
      add_load(successor_loads_[*member][selector.get_replicas().back()], kSuccessorWeight);
    }
    walk_lengths_[index] = length;
    return growth;
  }

  // Returns the growth of the cost.
  double swap_ranges(size_t first_index, size_t second_index) {
    absl::InlinedVector<size_t, 2 * kMaxWalkLength> affected_indexes;
    for (size_t index : {first_index, second_index}) {
      for (size_t distance = 0; distance < walk_lengths_[index]; ++distance) {
        if (std::ranges::count(affected_indexes, index) == 0) affected_indexes.push_back(index);
        index = (index == 0 ? order_.size() : index) - 1;
      }
    }
    double growth = 0;
    for (const size_t index : affected_indexes) growth += add_loads(index, -1);
    std::swap(order_[first_index], order_[second_index]);
    for (const size_t index : affected_indexes) growth += add_loads(index, 1);
    return growth;
  }

  const std::span<const ReplicaGroup> groups_;
  const std::span<const uint32_t> rack_indexes_;
  const uint32_t round_count_;
  uint32_t node_count_ = 0;
  uint32_t rack_count_ = 0;
  Random random_{0};
  std::vector<uint32_t> order_;
  std::vector<uint8_t> walk_lengths_;
  std::array<std::vector<double>, kReplicationFactors.size()> loads_;  // By NodeId.
  // By NodeId: what each other node gains when that one leaves.
  std::vector<std::map<NodeId, double>> successor_loads_;
};

}  // namespace

std::vector<GroupRange> divide_ring(std::span<const ReplicaGroup> groups,
                                    std::span<const uint32_t> rack_indexes, uint32_t range_count,
                                    std::set<uint64_t>& used_positions) {
  RoundOptimizer optimizer(groups, rack_indexes, range_count);
  const std::vector<uint32_t> order = optimizer.order_groups();
  const double mean_size = 0x1p64 / static_cast<double>(order.size());
  // Staggers the datacenters by the golden ratio.
  uint64_t end = (used_positions.size() + 1) * 0x9e3779b97f4a7c15;
  std::vector<GroupRange> ranges;
  for (size_t index = 0; index < order.size(); ++index) {
    end += static_cast<uint64_t>(mean_size * optimizer.get_relative_size(index));
    const uint64_t position = find_unused_position(end, used_positions);
    used_positions.insert(position);
    ranges.push_back({position, order[index], optimizer.get_permutation_index(index)});
  }
  std::ranges::sort(ranges, {}, &GroupRange::position);
  return ranges;
}

}  // namespace widecore::cluster
