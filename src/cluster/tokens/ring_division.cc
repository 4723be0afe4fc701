#include "cluster/tokens/ring_division.h"

#include <algorithm>
#include <cmath>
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
// It is arbitrary, but no range ends at a round token.
constexpr uint64_t kFirstPosition = 0x9e3779b97f4a7c15;
// The datacenters' ranges end within 32 positions of each other.
constexpr uint64_t kMaxOffset = uint64_t{32} << 32;

struct PlannedRange {
  uint32_t group_id;
  uint32_t permutation_index;
  double size;  // Relative to the mean range of a whole group.
};

// Unless all groups are whole, each has fewer ranges than a whole one: see is_fractional().
std::vector<uint32_t> choose_range_counts(std::span<const WeightedGroup> groups,
                                          uint32_t whole_range_count) {
  const bool are_whole =
      std::ranges::all_of(groups, [](const WeightedGroup& group) { return group.weight == 1; });
  const int64_t max_class_count = whole_range_count / kGroupSize - (are_whole ? 0 : 1);
  std::vector<uint32_t> counts;
  for (const WeightedGroup& group : groups) {
    const int64_t class_count = std::lround(group.weight * whole_range_count / kGroupSize);
    counts.push_back(kGroupSize * std::clamp<int64_t>(class_count, 1, max_class_count));
  }
  return counts;
}

// From 0.5 to 1.5 times the mean of the group, since a later group must split a range above the
// mean.
double get_relative_size(uint32_t range_index, uint32_t range_count) {
  const uint32_t size_class = range_index / kGroupSize;
  const uint32_t max_size_class = range_count / kGroupSize - 1;
  return max_size_class == 0 ? 1 : 0.5 + static_cast<double>(size_class) / max_size_class;
}

// The ring consists of rounds, in which each group has at most one range, with the same
// permutation. This class orders each round, by swaps that lower the sum of the squared loads.
class RoundOptimizer {
 public:
  RoundOptimizer(const GroupLayout& layout, std::span<const WeightedGroup> weighted_groups,
                 std::span<const uint32_t> rack_indexes)
      : groups_(layout.groups), rack_indexes_(rack_indexes) {
    std::set<NodeId> nodes;
    std::set<uint32_t> racks;
    for (const ReplicaGroup& group : groups_) {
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
    const uint32_t whole_range_count = get_whole_range_count(layout.grouping_count);
    for (uint32_t round = 0; round < std::ranges::max(layout.range_counts); ++round) {
      for (uint32_t id = 0; id < groups_.size(); ++id) {
        const uint32_t range_count = layout.range_counts[id];
        if (round >= range_count) continue;
        const double mean_size = weighted_groups[id].weight * whole_range_count / range_count;
        order_.push_back({id, static_cast<uint32_t>(round % kPermutations.size()),
                          mean_size * get_relative_size(round, range_count)});
      }
      std::ranges::shuffle(std::span(order_).subspan(round_starts_.back()), random_);
      round_starts_.push_back(order_.size());
    }
    walk_lengths_.resize(order_.size());
    for (size_t index = 0; index < order_.size(); ++index) add_loads(index, 1);
  }

  std::vector<PlannedRange> order_ranges() {
    const size_t swap_count =
        std::clamp(kSwapsPerRange * order_.size(), kMinSwapCount, kMaxSwapCount);
    for (size_t count = 0; count < swap_count; ++count) {
      const size_t round = random_.draw_below(round_starts_.size() - 1);
      const size_t round_size = round_starts_[round + 1] - round_starts_[round];
      const size_t first_index = round_starts_[round] + random_.draw_below(round_size);
      const size_t second_index = round_starts_[round] + random_.draw_below(round_size);
      if (swap_ranges(first_index, second_index) > 0) swap_ranges(first_index, second_index);
    }
    return order_;
  }

 private:
  // Walks the ring from `index` until `selector` is complete. Returns the number of ranges visited.
  size_t select_replicas(size_t index, ReplicaSelector& selector,
                         std::optional<NodeId> excluded_node = {}) const {
    size_t length = 0;
    for (; length < kMaxWalkLength && !selector.is_complete(); ++length) {
      for (const uint32_t member_index : kPermutations[order_[index].permutation_index]) {
        const std::optional<NodeId> member = groups_[order_[index].group_id][member_index];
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
    const double size = sign * order_[index].size;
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
    for (const std::optional<NodeId>& member : groups_[order_[index].group_id]) {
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
  uint32_t node_count_ = 0;
  uint32_t rack_count_ = 0;
  Random random_{0};
  std::vector<PlannedRange> order_;
  std::vector<size_t> round_starts_ = {0};  // Indexes in `order_`, followed by its size.
  std::vector<uint8_t> walk_lengths_;
  std::array<std::vector<double>, kReplicationFactors.size()> loads_;  // By NodeId.
  // By NodeId: what each other node gains when that one leaves.
  std::vector<std::map<NodeId, double>> successor_loads_;
};

}  // namespace

GroupLayout divide_ring(std::span<const WeightedGroup> groups,
                        std::span<const uint32_t> rack_indexes, uint32_t grouping_count,
                        std::set<uint64_t>& used_positions) {
  const uint32_t whole_range_count = get_whole_range_count(grouping_count);
  GroupLayout layout{.grouping_count = grouping_count,
                     .range_counts = choose_range_counts(groups, whole_range_count)};
  double total_size = 0;
  for (const WeightedGroup& group : groups) {
    layout.groups.push_back(group.members);
    total_size += group.weight * whole_range_count;
  }
  // Datacenters of equal shape get the same ranges, so that a group sends its writes to one group
  // of each. A small offset decides which comes first, and so gets the range with SimpleStrategy.
  Random random(*std::ranges::max(groups.front().members));
  uint64_t end = kFirstPosition;
  for (const PlannedRange& range : RoundOptimizer(layout, groups, rack_indexes).order_ranges()) {
    end += static_cast<uint64_t>(0x1p64 / total_size * range.size);
    const uint64_t position =
        find_unused_position(end - random.draw_below(kMaxOffset), used_positions);
    used_positions.insert(position);
    layout.ranges.push_back({position, range.group_id, range.permutation_index});
  }
  std::ranges::sort(layout.ranges, {}, &GroupRange::position);
  return layout;
}

}  // namespace widecore::cluster
