#include "cluster/raft_witnesses.h"

namespace widecore::cluster {
namespace {

constexpr Duration kWitnessTimeout = 1s;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kBrokenLinkTimeout = 5s;
constexpr size_t kMaxNonVoterWitnessCount = 4;
// The witness with the newest log wins an election within this time, unless it has failed too.
constexpr Duration kVoteRestrictionDuration = 10s;
constexpr Duration kMinPauseDuration = 2s;
// A server without contact to its leader, or to a majority, has none after this many ticks.
constexpr int kLeaderExpiryTickCount = 40;

}  // namespace

RaftWitnesses::RaftWitnesses(Transport& transport, MetadataReplica& replica,
                             const FailureDetector& failure_detector)
    : transport_(transport), replica_(replica), failure_detector_(failure_detector) {}

Task<uint64_t> RaftWitnesses::fetch_witnessed_version(raft::ServerId server,
                                                      std::vector<raft::ServerId> log_voters) {
  std::set<NodeId> asked_nodes;
  const MonotonicTime link_deadline = get_monotonic_time() + kBrokenLinkTimeout;
  const auto is_behind_broken_link = [&](NodeId id) {
    return has_enough_answers_ && unreachable_nodes_.contains(id) &&
           get_monotonic_time() >= link_deadline;
  };
  const bool has_other_log_voter =
      std::ranges::any_of(log_voters, [&](raft::ServerId voter) { return voter != server; });
  while (true) {
    std::set<NodeId> witnesses = list_other_voters();
    // A disk from when the node was the only voter is exposed by the nodes that joined first.
    if (witnesses.empty()) {
      for (const NodeInfo& node : replica_.get_topology().nodes) {
        if (transport_.is_local(node.get_endpoint()) || !node.is_participant()) continue;
        if (witnesses.size() < kMaxNonVoterWitnessCount) witnesses.insert(node.id);
      }
    }
    awaited_nodes_ = list_missing_voters(server);
    const auto is_up = [this](NodeId id) { return failure_detector_.is_node_up(id); };
    // Otherwise all are asked again, because one that has answered may be verified by now.
    if (awaited_nodes_.empty()) {
      std::erase_if(witnesses, [&](NodeId id) {
        return heard_nodes_.contains(id) || (asked_nodes.contains(id) && !is_up(id)) ||
               is_behind_broken_link(id);
      });
    }
    std::erase_if(awaited_nodes_,
                  [&](NodeId id) { return !asked_nodes.contains(id) || is_up(id); });
    if (witnesses.empty()) {
      // After the loss of the `metadata` file, the applied state may have none of the other voters
      // of the log. Gossip brings a later state.
      if (!has_other_log_voter || !heard_nodes_.empty() || !lost_nodes_.empty() ||
          !list_other_voters().empty()) {
        break;
      }
      co_await sleep_for(kRetryDelay);
      continue;
    }
    std::set<NodeId> unapplied_voters;
    if (!awaited_nodes_.empty()) {
      for (const raft::ServerId voter : log_voters) {
        const NodeInfo* node = replica_.get_topology().find_node_by_incarnation(voter);
        if (voter == server || node == nullptr || witnesses.contains(node->id)) continue;
        if (is_up(node->id)) unapplied_voters.insert(node->id);
      }
    }
    if (!asked_nodes.empty()) co_await sleep_for(kRetryDelay);
    WaitGroup requests;
    for (const NodeId id : witnesses) requests.spawn(ask_witness(id, server, heard_nodes_));
    for (const NodeId id : unapplied_voters) {
      requests.spawn(ask_witness(id, server, heard_unapplied_voters_));
    }
    co_await requests.wait();
    asked_nodes.merge(witnesses);
  }
  has_enough_answers_ = true;
  if (!verification_time_) verification_time_ = get_monotonic_time();
  co_return witnessed_version_;
}

bool RaftWitnesses::has_enough_answers_without(raft::ServerId server,
                                               std::span<const NodeId> removed_nodes) const {
  const auto is_pending = [this](NodeId id) {
    return !has_answered(id) && failure_detector_.is_node_up(id);
  };
  return list_missing_voters(server, removed_nodes).empty() &&
         std::ranges::none_of(list_other_voters(), is_pending);
}

void RaftWitnesses::track_voter_failures(bool has_leader) {
  if (has_missed_ticks()) {
    unobserved_voters_.insert(up_voters_.begin(), up_voters_.end());
    stale_leader_tick_count_ = kLeaderExpiryTickCount;
  }
  last_tick_time_ = get_monotonic_time();
  for (const NodeId id : std::exchange(up_voters_, list_other_voters())) {
    if (!failure_detector_.is_node_up(id) && !failure_detector_.has_announced_stop(id)) {
      unobserved_voters_.insert(id);
    }
  }
  std::erase_if(up_voters_, [this](NodeId id) { return !failure_detector_.is_node_up(id); });
  if (stale_leader_tick_count_ > 0) {
    --stale_leader_tick_count_;
  } else if (has_leader) {
    unobserved_voters_.clear();
  }
}

bool RaftWitnesses::has_missed_ticks() const {
  return last_tick_time_ && get_monotonic_time() >= *last_tick_time_ + kMinPauseDuration;
}

bool RaftWitnesses::may_have_missed_commits() const {
  std::set<NodeId> voters = unobserved_voters_;
  if (has_missed_ticks()) voters.insert(up_voters_.begin(), up_voters_.end());
  return voters.size() > replica_.get_state().voters.size() / 2;
}

Task<bool> RaftWitnesses::wait_for_unheard_voter() {
  while (true) {
    std::set<NodeId> voters = list_other_voters();
    std::erase_if(voters, [&](NodeId id) { return heard_nodes_.contains(id); });
    if (voters.empty()) co_return false;
    if (std::ranges::any_of(voters, [&](NodeId id) { return failure_detector_.is_node_up(id); })) {
      co_return true;
    }
    co_await sleep_for(kRetryDelay);
  }
}

bool RaftWitnesses::is_outdated_candidacy(const raft::Message& message) const {
  const auto* request = std::get_if<raft::VoteRequest>(&message.body);
  return request != nullptr &&
         (!verification_time_ ||
          get_monotonic_time() < *verification_time_ + kVoteRestrictionDuration) &&
         std::pair(request->last_term, request->last_index) < max_log_end_ &&
         !std::ranges::includes(heard_nodes_, list_other_voters());
}

std::set<NodeId> RaftWitnesses::list_other_voters() const {
  std::set<NodeId> ids = replica_.get_state().list_voter_nodes();
  std::erase_if(ids, [this](NodeId id) {
    return transport_.is_local(replica_.get_topology().nodes[id].get_endpoint());
  });
  return ids;
}

std::set<NodeId> RaftWitnesses::list_missing_voters(raft::ServerId server,
                                                    std::span<const NodeId> removed_nodes) const {
  if (has_enough_answers_) return {};
  const MetadataState& state = replica_.get_state();
  std::set<NodeId> missing_voters = list_other_voters();
  std::erase_if(missing_voters, [&](NodeId id) { return heard_nodes_.contains(id); });
  // A voter that will not return may have formed a majority with `server` and with one that will.
  const bool is_majority = std::ranges::count(state.voters, server) != 0 &&
                           missing_voters.size() + 1 > state.voters.size() / 2;
  if (!is_majority && !heard_nodes_.empty()) missing_voters.clear();
  std::erase_if(missing_voters, [&](NodeId id) {
    return lost_nodes_.contains(id) || std::ranges::count(removed_nodes, id) != 0 ||
           !state.topology->nodes[id].is_participant();
  });
  return missing_voters;
}

// The list of voters may be as old as the Raft state, so it is brought up to each witness's.
Task<> RaftWitnesses::ask_witness(NodeId node, raft::ServerId server,
                                  std::set<NodeId>& responders) {
  const rpc::Endpoint witness = replica_.get_topology().nodes[node].get_endpoint();
  const auto response = co_await transport_.call(witness, WitnessRequest{server}, kWitnessTimeout);
  unreachable_nodes_.erase(node);
  if (!response && (response.error().code == ErrorCode::timeout ||
                    response.error().code == ErrorCode::connection_failed)) {
    unreachable_nodes_.insert(node);
  }
  if (!response || !co_await replica_.fetch_epoch(witness, response->epoch)) co_return;
  if (!ignores_repeated_versions_ || !has_answered(node)) {
    witnessed_version_ = std::max(witnessed_version_, response->state_version);
  }
  responders.insert(node);
  nodes_with_lost_state_.erase(node);
  if (response->has_lost_state) nodes_with_lost_state_.insert(node);
  if (!heard_nodes_.contains(node)) co_return;
  max_log_end_ = std::max(max_log_end_, response->log_end);
  has_enough_answers_ |= response->is_verified && list_other_voters().contains(node);
}

}  // namespace widecore::cluster
