#include "cluster/voter_policy.h"

#include <ranges>

namespace widecore::cluster {
namespace {

constexpr size_t kMaxVoterCount = 5;

using Voters = std::vector<const NodeInfo*>;

// The numbers of other `voters` in the datacenter of `node`, and in its rack.
std::pair<size_t, size_t> count_nearby_voters(const NodeInfo& node, const Voters& voters) {
  std::pair<size_t, size_t> counts;
  for (const NodeInfo* voter : voters) {
    if (voter == &node || voter->datacenter != node.datacenter) continue;
    ++counts.first;
    if (voter->rack == node.rack) ++counts.second;
  }
  return counts;
}

// Returns the live non-voter that shares its datacenter, then its rack, with the fewest `voters`.
// A joining node is the last choice.
const NodeInfo* choose_learner(const Topology& topology, const Voters& voters,
                               absl::FunctionRef<NodeHealth(NodeId)> get_health) {
  const NodeInfo* best_node = nullptr;
  std::pair<bool, std::pair<size_t, size_t>> best_counts;
  for (const NodeInfo& node : topology.nodes) {
    if (!node.is_in_next_ring() || get_health(node.id) != NodeHealth::up ||
        std::ranges::count(voters, &node) != 0)
      continue;
    const std::pair counts(node.state == MemberState::joining, count_nearby_voters(node, voters));
    if (best_node == nullptr || counts < best_counts) {
      best_node = &node;
      best_counts = counts;
    }
  }
  return best_node;
}

// Returns a voter whose replacement would spread the votes better over datacenters or racks.
const NodeInfo* find_misplaced_voter(const Topology& topology, const Voters& voters,
                                     absl::FunctionRef<NodeHealth(NodeId)> get_health) {
  // The oldest voter usually leads, so it is tried last.
  for (const NodeInfo* voter : voters | std::views::reverse) {
    Voters others = voters;
    std::erase(others, voter);
    const NodeInfo* candidate = choose_learner(topology, others, get_health);
    if (candidate != nullptr &&
        count_nearby_voters(*candidate, others) < count_nearby_voters(*voter, others)) {
      return voter;
    }
  }
  return nullptr;
}

// Of several leaving nodes, only one keeps its vote for lack of a successor, since they may all be
// stopped at the same moment.
std::optional<raft::Configuration> remove_leaving_voter(const Topology& topology,
                                                        raft::Configuration configuration) {
  const auto is_leaving = [&](raft::ServerId voter) {
    const NodeInfo* node = topology.find_node_by_incarnation(voter);
    return node != nullptr && node->state == MemberState::leaving;
  };
  if (std::ranges::count_if(configuration.voters, is_leaving) < 2) return std::nullopt;
  configuration.voters.erase(std::ranges::find_if(configuration.voters, is_leaving));
  return configuration;
}

std::optional<raft::Configuration> plan_next_step(
    const Topology& topology, raft::Configuration configuration,
    absl::FunctionRef<NodeHealth(NodeId)> get_health,
    absl::FunctionRef<bool(raft::ServerId)> is_caught_up) {
  Voters healthy_voters;
  raft::ServerId outgoing_voter = raft::kNoServer;
  for (const raft::ServerId voter : std::vector(configuration.voters)) {
    const NodeInfo* node = topology.find_node_by_incarnation(voter);
    if (node == nullptr && configuration.voters.size() > 1) {
      std::erase(configuration.voters, voter);
      return configuration;
    }
    if (node == nullptr || !node->is_in_next_ring() || get_health(node->id) == NodeHealth::failed) {
      outgoing_voter = voter;
    } else {
      healthy_voters.push_back(node);
    }
  }
  const auto is_up = [&](const NodeInfo* node) { return get_health(node->id) == NodeHealth::up; };
  if (healthy_voters.size() == kMaxVoterCount && std::ranges::all_of(healthy_voters, is_up)) {
    if (const NodeInfo* voter = find_misplaced_voter(topology, healthy_voters, get_health)) {
      outgoing_voter = voter->incarnation;
      std::erase(healthy_voters, voter);
    }
  }
  const size_t target_count = get_target_voter_count(count_eligible_nodes(topology));
  const bool needs_voter = healthy_voters.size() < target_count;
  if (configuration.voters.size() > target_count && outgoing_voter != raft::kNoServer &&
      !needs_voter) {
    std::erase(configuration.voters, outgoing_voter);
    return configuration;
  }
  if (configuration.learners.empty()) {
    const NodeInfo* node =
        needs_voter ? choose_learner(topology, healthy_voters, get_health) : nullptr;
    if (node == nullptr) return remove_leaving_voter(topology, std::move(configuration));
    configuration.learners.push_back(node->incarnation);
    return configuration;
  }
  const raft::ServerId learner = configuration.learners.back();
  const NodeInfo* node = topology.find_node_by_incarnation(learner);
  if (!needs_voter || node == nullptr || get_health(node->id) != NodeHealth::up) {
    configuration.learners.pop_back();
  } else if (!is_caught_up(learner)) {
    return std::nullopt;
  } else if (configuration.voters.size() >= kMaxVoterCount) {
    std::erase(configuration.voters, outgoing_voter);
  } else {
    configuration.learners.pop_back();
    configuration.voters.push_back(learner);
  }
  return configuration;
}

}  // namespace

size_t get_target_voter_count(size_t node_count) {
  return node_count >= kMaxVoterCount ? kMaxVoterCount : std::min<size_t>(node_count, 3);
}

size_t count_eligible_nodes(const Topology& topology) {
  const size_t participant_count = topology.count_participants();
  const size_t joining_count =
      std::ranges::count(topology.nodes, MemberState::joining, &NodeInfo::state);
  return std::max(participant_count - joining_count, std::min<size_t>(participant_count, 3));
}

// A configuration takes effect before it is committed, so one without a live majority could never
// be undone. A node that is up is not enough: it may have lost the Raft state of its vote.
std::optional<raft::Configuration> plan_configuration_change(
    const Topology& topology, raft::Configuration configuration,
    absl::FunctionRef<NodeHealth(NodeId)> get_health,
    absl::FunctionRef<bool(raft::ServerId)> is_caught_up) {
  auto next = plan_next_step(topology, std::move(configuration), get_health, is_caught_up);
  if (next && 2 * std::ranges::count_if(next->voters, is_caught_up) <= std::ssize(next->voters)) {
    next.reset();
  }
  return next;
}

}  // namespace widecore::cluster
