#include "cluster/tokens/ring_growth.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <limits>
#include <numeric>

#include "cluster/tokens/split_cost.h"

namespace widecore::cluster {
namespace {

constexpr size_t kMaxReplicaCount = 5;
// By replication factor - 1. Factor 1 is also the load of drivers that prefer the first replica.
constexpr std::array<double, kMaxReplicaCount> kFactorWeights = {1, 0.7, 1, 0, 0.7};
constexpr double kRangeWeight = 0.002;
// Each range is placed again this often, since the first were chosen without knowing the others.
constexpr int kRefinementCount = 2;
// In a larger ring the candidates are this many ranges, those whose split promises most.
constexpr size_t kMaxCandidateCount = 192;

using MemberIndexes = std::array<uint32_t, kGroupSize>;
using Loads = std::array<double, kMaxReplicaCount>;  // By replication factor - 1.

// The change of a node's loads when a range is split: constants + slopes * split_fraction.
struct NodeChange {
  uint32_t node;
  Loads constants{};
  Loads slopes{};
};
using NodeChanges = absl::InlinedVector<NodeChange, 16>;

struct ReplicaList {
  std::array<uint32_t, kMaxReplicaCount> nodes{};
  size_t count = 0;
  bool has_reached_insertion = false;
};

// Gives each vacancy an index of its own, after those of the nodes. The members of the new group
// count as vacancies, so that each gets an equal share of it.
std::vector<MemberIndexes> index_members(std::span<const ReplicaGroup> groups) {
  uint32_t vacancy_index = 0;
  for (const ReplicaGroup& group : groups) {
    vacancy_index = std::max<uint32_t>(vacancy_index, std::ranges::max(group).value_or(0) + 1);
  }
  std::vector<MemberIndexes> indexes(groups.size());
  for (size_t id = 0; id < groups.size(); ++id) {
    for (uint32_t index = 0; index < kGroupSize; ++index) {
      const std::optional<NodeId> member = groups[id][index];
      indexes[id][index] = member && id + 1 != groups.size() ? *member : vacancy_index++;
    }
  }
  return indexes;
}

// Places each range of a new group where it minimizes the weighted sum of the squared loads.
class GroupAllocator {
 public:
  GroupAllocator(GroupLayout& layout, const std::set<uint64_t>& used_positions)
      : layout_(layout),
        ranges_(layout.ranges),
        group_id_(layout.range_counts.size()),
        groups_(index_members(std::span(layout.groups).first(group_id_ + 1))),
        used_positions_(used_positions) {
    compute_shares();
    loads_.resize(shares_.size());
    for (size_t index = 0; index < ranges_.size(); ++index) {
      const ReplicaList replicas = list_replicas(index, {}, 0);
      for (size_t rank = 0; rank < replicas.count; ++rank) {
        add_load(loads_[replicas.nodes[rank]], rank, get_size(index));
      }
    }
  }

  std::vector<uint64_t> choose_positions(uint32_t range_count) {
    std::vector<uint64_t> positions;
    positions.reserve(range_count);
    mean_size_ = 1.0 / static_cast<double>(ranges_.size() + range_count);
    positions.reserve(range_count);
    for (uint32_t index = 0; index < range_count; ++index) {
      positions.push_back(add_range(index, static_cast<double>(index + 1) / range_count, {}));
    }
    for (int pass = 0; pass < kRefinementCount; ++pass) {
      for (uint32_t index = 0; index < range_count; ++index) {
        positions[index] = add_range(index, 1, {remove_range(positions[index])});
      }
    }
    return positions;
  }

 private:
  void compute_shares() {
    const double whole_range_count = get_whole_range_count(layout_.grouping_count);
    for (uint32_t id = 0; id <= group_id_; ++id) {
      const double share = id == group_id_ ? 1 : layout_.range_counts[id] / whole_range_count;
      for (size_t index = 0; index < kGroupSize; ++index) {
        const uint32_t node = groups_[id][index];
        shares_.resize(std::max<size_t>(shares_.size(), node + 1));
        // The range counts of fractional groups are rounded, but their sum is a node's share.
        const bool has_full_share = layout_.is_fractional(id) && layout_.groups[id][index];
        shares_[node] = has_full_share ? layout_.grouping_count : shares_[node] + share;
      }
    }
    total_share_ = std::accumulate(shares_.begin(), shares_.end(), 0.0);
  }

  static void add_load(Loads& loads, size_t rank, double size) {
    for (size_t index = rank; index < kMaxReplicaCount; ++index) loads[index] += size;
  }

  double get_size(size_t index) const { return layout_.get_range_size(index); }

  // Walks the ring from `index`, with a range of the new group before ranges_[insertion_index].
  ReplicaList list_replicas(size_t index, std::optional<size_t> insertion_index,
                            uint32_t permutation_index) const {
    ReplicaList list;
    const auto offer_members = [&](uint32_t group_id, uint32_t permutation) {
      for (const uint32_t member_index : kPermutations[permutation]) {
        const uint32_t node = groups_[group_id][member_index];
        if (list.count == kMaxReplicaCount) return;
        const auto replicas = std::span(list.nodes).first(list.count);
        if (std::ranges::find(replicas, node) == replicas.end()) list.nodes[list.count++] = node;
      }
    };
    for (size_t step = 0; step < ranges_.size() && list.count < kMaxReplicaCount; ++step) {
      if (index == insertion_index) {
        list.has_reached_insertion = true;
        offer_members(group_id_, permutation_index);
      }
      offer_members(ranges_[index].group_id, ranges_[index].permutation_index);
      if (++index == ranges_.size()) index = 0;
    }
    return list;
  }

  // The affected ranges are the split one, of which only the first part changes, and those before
  // it whose walk reaches the new tokens.
  NodeChanges compute_changes(size_t split_index, uint32_t permutation_index) const {
    NodeChanges changes;
    size_t index = split_index;
    for (size_t distance = 0; distance < ranges_.size(); ++distance) {
      const ReplicaList new_replicas = list_replicas(index, split_index, permutation_index);
      if (!new_replicas.has_reached_insertion) break;
      const auto add_replicas = [&](const ReplicaList& replicas, double size) {
        for (size_t rank = 0; rank < replicas.count; ++rank) {
          const uint32_t node = replicas.nodes[rank];
          auto* change = std::ranges::find(changes, node, &NodeChange::node);
          if (change == changes.end()) change = &changes.emplace_back(NodeChange{node});
          add_load(distance == 0 ? change->slopes : change->constants, rank, size);
        }
      };
      add_replicas(new_replicas, get_size(index));
      add_replicas(list_replicas(index, {}, 0), -get_size(index));
      index = (index == 0 ? ranges_.size() : index) - 1;
    }
    return changes;
  }

  void apply_split(size_t index, uint32_t permutation_index, double fraction, double sign) {
    for (const NodeChange& change : compute_changes(index, permutation_index)) {
      for (size_t factor = 0; factor < kMaxReplicaCount; ++factor) {
        loads_[change.node][factor] +=
            sign * (change.constants[factor] + change.slopes[factor] * fraction);
      }
    }
  }

  // The weight of a squared load, such that the cost is least when loads follow the shares.
  double get_weight(uint32_t node, size_t factor_index) const {
    const double group_load = static_cast<double>(factor_index + 1) / total_share_;
    return kFactorWeights[factor_index] / (group_load * group_load * shares_[node]);
  }

  // `completed_fraction` is the fraction of its ranges that the group has with this one. Dividing
  // its members' terms by it makes every range take an equal share.
  SplitCost compute_cost(size_t index, uint32_t permutation_index,
                         double completed_fraction) const {
    SplitCost cost;
    cost.add_size_terms(kRangeWeight, get_size(index) / mean_size_);
    for (const NodeChange& change : compute_changes(index, permutation_index)) {
      const bool is_new = std::ranges::count(groups_[group_id_], change.node) != 0;
      for (size_t factor = 0; factor < kMaxReplicaCount; ++factor) {
        cost.add_term(get_weight(change.node, factor) / (is_new ? completed_fraction : 1),
                      loads_[change.node][factor], change.constants[factor], change.slopes[factor]);
      }
    }
    return cost;
  }

  // Ranks the ranges by the derivative of the cost of their own group with respect to their size.
  void append_candidates(std::vector<size_t>& indexes) const {
    std::vector<std::array<double, kGroupSize>> gains(loads_.size());  // By node and offset.
    for (uint32_t node = 0; node < loads_.size(); ++node) {
      if (shares_[node] == 0) continue;
      double gain = 0;
      for (size_t factor = kMaxReplicaCount; factor-- > 0;) {
        gain += get_weight(node, factor) * loads_[node][factor];
        if (factor < kGroupSize) gains[node][factor] = gain;
      }
    }
    std::vector<std::pair<double, size_t>> scores;
    scores.reserve(ranges_.size());
    for (size_t index = 0; index < ranges_.size(); ++index) {
      const GroupRange& range = ranges_[index];
      double score = kRangeWeight * get_size(index) / (mean_size_ * mean_size_);
      for (size_t offset = 0; offset < kGroupSize; ++offset) {
        score +=
            gains[groups_[range.group_id][kPermutations[range.permutation_index][offset]]][offset];
      }
      if (get_size(index) > mean_size_) scores.emplace_back(-score, index);
    }
    if (scores.size() > kMaxCandidateCount) {
      std::ranges::nth_element(scores, scores.begin() + kMaxCandidateCount);
      scores.resize(kMaxCandidateCount);
    }
    for (const auto& [score, index] : scores) indexes.push_back(index);
    std::ranges::sort(indexes);
  }

  uint64_t add_range(uint32_t range_index, double completed_fraction,
                     std::vector<size_t> candidates) {
    const uint32_t permutation_index = range_index % kPermutations.size();
    append_candidates(candidates);
    double best_cost = std::numeric_limits<double>::infinity();
    size_t best_index = 0;
    double best_fraction = 0;
    for (const size_t index : candidates) {
      const SplitCost cost = compute_cost(index, permutation_index, completed_fraction);
      const double fraction = cost.find_best_fraction();
      if (cost.evaluate_at(fraction) >= best_cost) continue;
      best_cost = cost.evaluate_at(fraction);
      best_index = index;
      best_fraction = fraction;
    }
    apply_split(best_index, permutation_index, best_fraction, 1);
    const auto remainder =
        static_cast<uint64_t>(get_size(best_index) * (1 - best_fraction) * 0x1p64);
    const uint64_t position =
        find_unused_position(ranges_[best_index].position - remainder, used_positions_);
    ranges_.insert(find_range(position), {position, group_id_, permutation_index});
    return position;
  }

  // Returns the index of the range that has absorbed it.
  size_t remove_range(uint64_t position) {
    const uint32_t permutation_index = find_range(position)->permutation_index;
    const auto successor = ranges_.erase(find_range(position));
    const size_t index = (successor - ranges_.begin()) % ranges_.size();
    const double remainder = static_cast<double>(ranges_[index].position - position) * 0x1p-64;
    apply_split(index, permutation_index, 1 - remainder / get_size(index), -1);
    return index;
  }

  std::vector<GroupRange>::iterator find_range(uint64_t position) {
    return std::ranges::lower_bound(ranges_, position, {}, &GroupRange::position);
  }

  const GroupLayout& layout_;
  std::vector<GroupRange>& ranges_;  // Those of `layout_`.
  const uint32_t group_id_;
  const std::vector<MemberIndexes> groups_;
  const std::set<uint64_t>& used_positions_;
  std::vector<double> shares_;  // By node: its expected ownership, in whole groups.
  std::vector<Loads> loads_;    // By node.
  double total_share_ = 0;
  double mean_size_ = 0;  // Of a range, once the group has all of its own.
};

}  // namespace

void insert_group_ranges(GroupLayout& layout, std::set<uint64_t>& used_positions) {
  const uint32_t range_count = get_whole_range_count(layout.grouping_count);
  const std::vector<uint64_t> positions =
      GroupAllocator(layout, used_positions).choose_positions(range_count);
  used_positions.insert(positions.begin(), positions.end());
  layout.range_counts.push_back(range_count);
}

}  // namespace widecore::cluster
