#include "cluster/metadata_log/voter_policy.h"

#include <map>
#include <ranges>

#include "model/quorum_rule.h"

namespace widecore::cluster {
namespace {

constexpr size_t kMaxVoterCount = 5;
// The fewest voters that tolerate a failure.
constexpr size_t kMinRedundantVoterCount = 3;
// The fewest racks whose voters can tolerate the failure of any one rack.
constexpr size_t kMinRedundantRackCount = 3;

using Voters = std::vector<const NodeInfo*>;
using Rack = std::pair<std::string_view, std::string_view>;  // With its datacenter.
using RackSizes = std::map<Rack, size_t>;

Rack get_rack(const NodeInfo& node) { return {node.datacenter, node.rack}; }

// Excludes the joining nodes, and the leaving ones whose departure can no longer be cancelled.
bool is_established(const NodeInfo& node) {
  return node.is_participant() && node.is_in_current_ring();
}

size_t count_established_nodes(const Topology& topology) {
  return std::ranges::count_if(topology.nodes, is_established);
}

RackSizes count_nodes_by_rack(const Topology& topology) {
  RackSizes sizes;
  for (const NodeInfo& node : topology.nodes) {
    if (is_established(node)) ++sizes[get_rack(node)];
  }
  return sizes;
}

// With three or more racks, none gets a majority, even while the voters of another are down.
size_t get_max_votes_per_rack(const Topology& topology) {
  return count_nodes_by_rack(topology).size() >= kMinRedundantRackCount
             ? get_quorum_size(get_target_voter_count(topology)) - 1
             : kMaxVoterCount;
}

// A cancellation removes all joining nodes at once, and cannot wait for their successors. So only
// the third vote goes to one, and only if no other node could hold it.
bool can_joining_node_vote(const Topology& topology) {
  return count_established_nodes(topology) == kMinRedundantVoterCount - 1;
}

// A leaving node counts until the cleanup, and a joining node only as the third.
size_t count_eligible_nodes(const Topology& topology) {
  const bool has_joining_node =
      std::ranges::count(topology.nodes, MemberState::joining, &NodeInfo::state) != 0;
  return count_established_nodes(topology) + (has_joining_node && can_joining_node_vote(topology));
}

bool is_joining(const NodeInfo* node) { return node->state == MemberState::joining; }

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
// A joining node is the last choice, if it is one.
const NodeInfo* choose_learner(const Topology& topology, const Voters& voters,
                               absl::FunctionRef<NodeHealth(NodeId)> get_health) {
  const NodeInfo* best_node = nullptr;
  std::pair<bool, std::pair<size_t, size_t>> best_counts;
  const bool accepts_joining_node =
      can_joining_node_vote(topology) && std::ranges::none_of(voters, is_joining);
  const size_t max_votes_per_rack = get_max_votes_per_rack(topology);
  for (const NodeInfo& node : topology.nodes) {
    if (!node.is_in_next_ring() || get_health(node.id) != NodeHealth::up ||
        std::ranges::count(voters, &node) != 0 || (is_joining(&node) && !accepts_joining_node))
      continue;
    const std::pair counts(is_joining(&node), count_nearby_voters(node, voters));
    if (counts.second.second >= max_votes_per_rack) continue;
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

// The cleanup waits until the voters no longer depend on the departing nodes, so it cannot wait for
// a successor that is down. That node gets its vote at once: it adds nothing while it is down, but
// can then elect a leader if another voter has lost its disk.
std::optional<raft::Configuration> plan_cleanup_step(
    const Topology& topology, raft::Configuration configuration,
    absl::FunctionRef<bool(raft::ServerId)> is_caught_up) {
  if (!topology.transition || topology.is_moving_data()) return std::nullopt;
  const auto is_departing = [&](raft::ServerId voter) {
    const NodeInfo* node = topology.find_node_by_incarnation(voter);
    return node == nullptr || !node->is_in_next_ring();
  };
  std::vector<raft::ServerId>& voters = configuration.voters;
  if (voters.size() < kMaxVoterCount &&
      voters.size() - std::ranges::count_if(voters, is_departing) < get_min_voter_count(topology)) {
    raft::ServerId successor = raft::kNoServer;
    for (const NodeInfo& node : topology.nodes) {
      if (!node.is_in_next_ring() || configuration.has_voter(node.incarnation)) continue;
      if (successor == raft::kNoServer || is_caught_up(node.incarnation)) {
        successor = node.incarnation;
      }
    }
    std::erase(configuration.learners, successor);
    voters.push_back(successor);
    return configuration;
  }
  const auto departing_voter = std::ranges::find_if(voters, is_departing);
  if (departing_voter == voters.end()) return std::nullopt;
  voters.erase(departing_voter);
  return configuration;
}

// A rebooted voter needs answers from a majority without itself, which three live voters of four or
// five cannot give. So the suspended voters lose their votes even if they have no successors.
// A drained voter keeps its vote: if the whole cluster is being stopped, it may start first.
std::optional<raft::Configuration> plan_suspended_voter_removal(
    const Topology& topology, raft::Configuration configuration,
    absl::FunctionRef<NodeHealth(NodeId)> get_health, const std::set<NodeId>& drained_nodes) {
  Voters remaining_voters;
  raft::ServerId suspended_voter = raft::kNoServer;
  for (const raft::ServerId voter : configuration.voters) {
    const NodeInfo* node = topology.find_node_by_incarnation(voter);
    if (node == nullptr || !node->is_in_next_ring()) return std::nullopt;
    if (!topology.is_active(node->id) && get_health(node->id) != NodeHealth::up &&
        !drained_nodes.contains(node->id)) {
      suspended_voter = voter;
    } else {
      remaining_voters.push_back(node);
    }
  }
  const auto has_rack_majority = [&](const NodeInfo* voter) {
    return count_nearby_voters(*voter, remaining_voters).second != 0;
  };
  if (suspended_voter == raft::kNoServer || remaining_voters.size() != kMinRedundantVoterCount ||
      (count_nodes_by_rack(topology).size() >= kMinRedundantRackCount &&
       std::ranges::any_of(remaining_voters, has_rack_majority))) {
    return std::nullopt;
  }
  std::erase(configuration.voters, suspended_voter);
  return configuration;
}

std::optional<raft::Configuration> plan_next_step(
    const Topology& topology, raft::Configuration configuration,
    absl::FunctionRef<NodeHealth(NodeId)> get_health,
    absl::FunctionRef<bool(raft::ServerId)> is_caught_up) {
  Voters healthy_voters;
  Voters failed_voters;
  raft::ServerId outgoing_voter = raft::kNoServer;
  for (const raft::ServerId voter : std::vector(configuration.voters)) {
    const NodeInfo* node = topology.find_node_by_incarnation(voter);
    if (node == nullptr && configuration.voters.size() > 1) {
      std::erase(configuration.voters, voter);
      return configuration;
    }
    if (node == nullptr || !node->is_in_next_ring() || get_health(node->id) == NodeHealth::failed) {
      // The removal of a live voter first could leave no live majority.
      if (outgoing_voter == raft::kNoServer || !is_caught_up(voter)) outgoing_voter = voter;
      if (node != nullptr && !is_caught_up(voter)) failed_voters.push_back(node);
    } else {
      healthy_voters.push_back(node);
    }
  }
  const auto is_up = [&](const NodeInfo* node) { return get_health(node->id) == NodeHealth::up; };
  const size_t target_count = get_target_voter_count(topology);
  if (healthy_voters.size() == target_count && std::ranges::all_of(healthy_voters, is_up) &&
      (target_count == kMaxVoterCount || get_max_votes_per_rack(topology) < target_count)) {
    if (const NodeInfo* voter = find_misplaced_voter(topology, healthy_voters, get_health)) {
      outgoing_voter = voter->incarnation;
      std::erase(healthy_voters, voter);
    }
  }
  if (healthy_voters.size() > target_count && outgoing_voter == raft::kNoServer &&
      !topology.transition && std::ranges::all_of(healthy_voters, is_up)) {
    const auto count_neighbors = [&](const NodeInfo* voter) {
      return count_nearby_voters(*voter, healthy_voters);
    };
    outgoing_voter =
        std::ranges::max(healthy_voters | std::views::reverse, {}, count_neighbors)->incarnation;
  }
  const bool needs_voter = healthy_voters.size() < target_count;
  if (configuration.voters.size() > target_count && outgoing_voter != raft::kNoServer &&
      !needs_voter) {
    std::erase(configuration.voters, outgoing_voter);
    return configuration;
  }
  if (configuration.learners.empty()) {
    const NodeInfo* node =
        needs_voter ? choose_learner(topology, healthy_voters, get_health) : nullptr;
    if (node == nullptr) return std::nullopt;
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
    // A failed voter of the learner's rack would add to that rack's votes if it returned.
    for (const NodeInfo* voter : failed_voters) {
      if (get_rack(*voter) == get_rack(*node)) outgoing_voter = voter->incarnation;
    }
    std::erase(configuration.voters, outgoing_voter);
  } else {
    configuration.learners.pop_back();
    configuration.voters.push_back(learner);
  }
  return configuration;
}

}  // namespace

size_t get_target_voter_count(const Topology& topology) {
  size_t node_count = count_eligible_nodes(topology);
  if (const RackSizes racks = count_nodes_by_rack(topology);
      racks.size() >= kMinRedundantRackCount) {
    node_count = 0;
    for (const auto& [rack, size] : racks) {
      node_count += std::min(size, get_quorum_size(kMaxVoterCount) - 1);
    }
  }
  return node_count >= kMaxVoterCount ? kMaxVoterCount
                                      : std::min(node_count, kMinRedundantVoterCount);
}

size_t get_min_voter_count(const Topology& topology) {
  return std::min<size_t>(std::ranges::count_if(topology.nodes, &NodeInfo::is_in_next_ring),
                          kMinRedundantVoterCount);
}

// A configuration takes effect before it is committed, so one without a live majority could never
// be undone. A node that is up is not enough: it may have lost the Raft state of its vote.
std::optional<raft::Configuration> plan_configuration_change(
    const Topology& topology, raft::Configuration configuration,
    absl::FunctionRef<NodeHealth(NodeId)> get_health,
    absl::FunctionRef<bool(raft::ServerId)> is_caught_up, const std::set<NodeId>& drained_nodes) {
  const auto has_live_majority = [&](const std::optional<raft::Configuration>& next) {
    return next &&
           is_quorum(std::ranges::count_if(next->voters, is_caught_up), next->voters.size());
  };
  auto next = plan_suspended_voter_removal(topology, configuration, get_health, drained_nodes);
  if (has_live_majority(next)) return next;
  next = plan_next_step(topology, configuration, get_health, is_caught_up);
  if (has_live_majority(next)) return next;
  next = plan_cleanup_step(topology, std::move(configuration), is_caught_up);
  return has_live_majority(next) ? next : std::nullopt;
}

}  // namespace widecore::cluster
