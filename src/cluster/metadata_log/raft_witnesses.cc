#include "cluster/metadata_log/raft_witnesses.h"

#include "model/features.h"
#include "model/quorum_rule.h"

namespace widecore::cluster {
namespace {

constexpr Duration kWitnessTimeout = 1s;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kBrokenLinkTimeout = 5s;
constexpr Duration kMinPauseDuration = 2s;
// A server without contact to its leader, or to a majority, has none after this many ticks.
constexpr int kLeaderExpiryTickCount = 40;

}  // namespace

// The voters that were down are asked as they return. Otherwise only the next restart would expose
// a rollback, perhaps while another voter has lost its disk, and the group would have no quorum.
Task<> RaftWitnesses::run_recovery(std::function<void()> on_phase_change) {
  using Phase = VoterRecovery::Phase;
  const raft::ServerId server = record_.incarnation;
  start_time_ = get_monotonic_time();
  while (record_.incarnation == server) {
    const std::set<NodeId> witnesses = recovery_.list_witnesses(replica_.get_state());
    const Phase old_phase = recovery_.get_phase();
    recovery_.advance_phase(
        replica_.get_state(), record_,
        std::ranges::any_of(witnesses, [this](NodeId id) { return is_pending(id); }));
    const Phase phase = recovery_.get_phase();
    if (phase != old_phase) on_phase_change();
    const auto has_answer = [this](NodeId id) { return recovery_.has_answer(id); };
    if (phase == Phase::rolled_back ||
        (phase == Phase::verified && std::ranges::all_of(witnesses, has_answer))) {
      co_return;
    }
    for (const NodeId id : witnesses) {
      const bool is_needed =
          recovery_.is_waiting() ||
          (failure_detector_.is_node_up(id) && (phase == Phase::catching_up || !has_answer(id)));
      if (is_needed && !std::exchange(requests_[id].is_running, true)) spawn(ask_witness(id));
    }
    static_cast<void>(co_await request_completed_.wait_for(kRetryDelay));
  }
}

bool RaftWitnesses::is_pending(NodeId witness) {
  if (recovery_.has_answer(witness)) return false;
  const RequestStatus& request = requests_[witness];
  const bool is_behind_broken_link =
      request.is_unreachable && get_monotonic_time() >= start_time_ + kBrokenLinkTimeout;
  return !request.has_completed ||
         (failure_detector_.is_node_up(witness) && !is_behind_broken_link);
}

// The local metadata may be as old as the Raft state, so it is brought up to each witness's.
Task<Result<WitnessResponse>> RaftWitnesses::send_request(NodeId node, WitnessRequest request) {
  const rpc::Endpoint endpoint = replica_.get_topology().nodes[node].get_endpoint();
  CO_ASSIGN_OR_RETURN(WitnessResponse response,
                      co_await transport_.call(endpoint, request, kWitnessTimeout));
  CO_RETURN_IF_ERROR(co_await replica_.fetch_epoch(endpoint, response.epoch));
  co_return response;
}

Task<Result<WitnessResponse>> RaftWitnesses::relay_request(WitnessRequest request) {
  const NodeId target = *std::exchange(request.relay_target, {});
  if (target >= replica_.get_topology().nodes.size()) {
    co_return make_error(ErrorCode::not_found, "node {} is unknown", target);
  }
  co_return co_await send_request(target, request);
}

// A node of 0.3.0 would answer for itself.
std::optional<NodeId> RaftWitnesses::choose_relay() const {
  if (!is_feature_enabled(*replica_.get_state().schema, Feature::strict_verification)) return {};
  std::vector<NodeId> relays;
  for (const auto& [id, request] : requests_) {
    if (!request.is_unreachable && recovery_.has_answer(id)) relays.push_back(id);
  }
  if (relays.empty()) return {};
  return relays[get_random().draw_below(relays.size())];
}

Task<> RaftWitnesses::ask_witness(NodeId witness) {
  WitnessRequest message{record_.incarnation, recovery_.get_vote_fence_term()};
  Result<WitnessResponse> response = co_await send_request(witness, message);
  RequestStatus& request = requests_[witness];
  request.is_unreachable = !response && (response.error().code == ErrorCode::timeout ||
                                         response.error().code == ErrorCode::connection_failed);
  if (request.is_unreachable && failure_detector_.is_node_up(witness)) {
    message.relay_target = witness;
    if (const auto relay = choose_relay()) response = co_await send_request(*relay, message);
  }
  if (response) recovery_.record_answer(witness, std::move(*response));
  request.has_completed = true;
  request_completed_.notify_all();
  co_await sleep_for(kRetryDelay);
  request.is_running = false;
}

void VoterFailureTracker::track_voter_failures(bool has_leader) {
  if (has_missed_ticks()) {
    unobserved_voters_.insert(up_voters_.begin(), up_voters_.end());
    stale_leader_tick_count_ = kLeaderExpiryTickCount;
  }
  last_tick_time_ = get_monotonic_time();
  for (const NodeId id : std::exchange(up_voters_, replica_.get_state().list_voter_nodes())) {
    if (!failure_detector_.is_node_up(id) && !failure_detector_.has_announced_stop(id)) {
      unobserved_voters_.insert(id);
    }
  }
  up_voters_.erase(local_node_id_);
  std::erase_if(up_voters_, [this](NodeId id) { return !failure_detector_.is_node_up(id); });
  if (stale_leader_tick_count_ > 0) {
    --stale_leader_tick_count_;
  } else if (has_leader) {
    unobserved_voters_.clear();
  }
}

bool VoterFailureTracker::has_missed_ticks() const {
  return last_tick_time_ && get_monotonic_time() >= *last_tick_time_ + kMinPauseDuration;
}

bool VoterFailureTracker::may_have_missed_commits() const {
  std::set<NodeId> voters = unobserved_voters_;
  if (has_missed_ticks()) voters.insert(up_voters_.begin(), up_voters_.end());
  return is_quorum(voters.size(), replica_.get_state().voters.size());
}

}  // namespace widecore::cluster
