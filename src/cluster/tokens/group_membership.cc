#include "cluster/tokens/group_membership.h"

#include <algorithm>

namespace widecore::cluster {
namespace {

// The search for complete groups looks this many joins ahead, and takes at most so many steps.
constexpr size_t kMaxLookahead = 12;
constexpr size_t kMaxSearchStepCount = 20'000;

bool has_member(const ReplicaGroup& group, NodeId node) {
  return std::ranges::find(group, std::optional(node)) != group.end();
}

// Whether `node` can fill a vacancy of `candidate`, given its memberships in `groups`.
bool can_join_group(NodeId node, ReplicaGroup candidate, std::span<const ReplicaGroup> groups,
                    const RackAssignment& racks) {
  if (count_vacancies(candidate) == 0) return false;
  for (const ReplicaGroup& group : groups) {
    if (has_member(group, node) && std::ranges::any_of(group, [&](std::optional<NodeId> member) {
          return member && has_member(candidate, *member);
        })) {
      return false;
    }
  }
  fill_vacancy(candidate, node);
  return racks.has_enough_racks(candidate);
}

// Searches depth first for memberships with which the next joins fill all vacancies.
struct CompletionSearch {
  const RackAssignment& racks;
  uint32_t grouping_count;
  std::span<const NodeId> joiners;
  std::vector<ReplicaGroup> groups;
  size_t step_count = 0;

  // The memberships are numbered by joiner, and a joiner's groups ascend from `first_group_index`.
  bool assign_memberships(size_t membership_index, size_t first_group_index) {
    const size_t joiner_index = membership_index / grouping_count;
    if (membership_index % grouping_count == 0) {
      first_group_index = 0;
      for (const ReplicaGroup& group : groups) {
        if (count_vacancies(group) > joiners.size() - joiner_index) return false;
      }
      if (joiner_index == joiners.size()) return true;
    }
    for (size_t index = first_group_index; index < groups.size(); ++index) {
      if (++step_count > kMaxSearchStepCount) return false;
      const ReplicaGroup old_group = groups[index];
      if (!can_join_group(joiners[joiner_index], old_group, groups, racks)) continue;
      fill_vacancy(groups[index], joiners[joiner_index]);
      if (assign_memberships(membership_index + 1, index + 1)) return true;
      groups[index] = old_group;
      if (count_vacancies(old_group) == kGroupSize) break;  // The empty groups are equivalent.
    }
    return false;
  }
};

// Returns `incomplete_groups`, followed by new groups, with the memberships of joiners[0]. These
// let the fewest of `joiners` complete all groups. If none do, it fills the first groups that it
// can.
std::vector<ReplicaGroup> plan_memberships(std::vector<ReplicaGroup> incomplete_groups,
                                           std::span<const NodeId> joiners,
                                           const RackAssignment& racks, uint32_t grouping_count) {
  size_t vacancy_count = 0;
  for (const ReplicaGroup& group : incomplete_groups) vacancy_count += count_vacancies(group);
  std::vector<ReplicaGroup> groups = incomplete_groups;
  groups.resize(groups.size() + grouping_count);
  for (size_t joiner_count = 1; joiner_count <= kMaxLookahead; ++joiner_count) {
    const size_t membership_count = joiner_count * grouping_count;
    if (membership_count < vacancy_count || (membership_count - vacancy_count) % kGroupSize != 0) {
      continue;
    }
    CompletionSearch search{racks, grouping_count, joiners.first(joiner_count), incomplete_groups};
    search.groups.resize(search.groups.size() + (membership_count - vacancy_count) / kGroupSize);
    if (!search.assign_memberships(0, 0)) continue;
    for (size_t index = 0; index < search.groups.size(); ++index) {
      if (has_member(search.groups[index], joiners[0])) fill_vacancy(groups[index], joiners[0]);
    }
    return groups;
  }
  std::vector<ReplicaGroup> joined_groups;
  for (ReplicaGroup& group : groups) {
    if (joined_groups.size() == grouping_count) break;
    if (!can_join_group(joiners[0], group, joined_groups, racks)) continue;
    fill_vacancy(group, joiners[0]);
    joined_groups.push_back(group);
  }
  return groups;
}

}  // namespace

size_t count_vacancies(const ReplicaGroup& group) {
  return std::ranges::count(group, std::optional<NodeId>());
}

void fill_vacancy(ReplicaGroup& group, NodeId node) {
  *std::ranges::find(group, std::optional<NodeId>()) = node;
}

bool RackAssignment::has_enough_racks(const ReplicaGroup& group) const {
  ReplicaSelector selector(kGroupSize, kGroupSize, rack_sizes.size());
  for (const std::optional<NodeId>& member : group) {
    if (member) selector.offer_node(*member, rack_indexes[*member]);
  }
  return selector.get_replicas().size() + count_vacancies(group) == kGroupSize;
}

void add_group_members(GroupLayout& layout, std::span<const NodeId> node_ids,
                       const RackAssignment& racks) {
  std::vector<ReplicaGroup>& groups = layout.groups;
  // Later nodes are expected to join the smallest rack.
  RackAssignment expected_racks = racks;
  std::vector<NodeId> joiners(node_ids.begin(), node_ids.end());
  for (size_t count = 0; count < kMaxLookahead; ++count) {
    const auto rack_size = std::ranges::min_element(expected_racks.rack_sizes);
    ++*rack_size;
    joiners.push_back(expected_racks.rack_indexes.size());
    expected_racks.rack_indexes.push_back(rack_size - expected_racks.rack_sizes.begin());
  }
  for (size_t joiner_index = 0; joiner_index < node_ids.size(); ++joiner_index) {
    std::vector<size_t> ids;
    for (size_t id = 0; id < groups.size(); ++id) {
      if (count_vacancies(groups[id]) % kGroupSize != 0 && !layout.is_fractional(id)) {
        ids.push_back(id);
      }
    }
    std::ranges::sort(ids, {},
                      [&](size_t id) { return std::pair(count_vacancies(groups[id]), id); });
    std::vector<ReplicaGroup> planned_groups(ids.size());
    std::ranges::transform(ids, planned_groups.begin(), [&](size_t id) { return groups[id]; });
    planned_groups =
        plan_memberships(std::move(planned_groups), std::span(joiners).subspan(joiner_index),
                         expected_racks, layout.grouping_count);
    for (size_t index = 0; index < planned_groups.size(); ++index) {
      if (index < ids.size()) {
        groups[ids[index]] = planned_groups[index];
      } else if (count_vacancies(planned_groups[index]) != kGroupSize) {
        groups.push_back(planned_groups[index]);
      }
    }
  }
}

}  // namespace widecore::cluster
