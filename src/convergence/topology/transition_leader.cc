#include "convergence/topology/transition_leader.h"

#include "base/logging.h"
#include "cluster/membership/suspension.h"
#include "cluster/metadata_log/voter_policy.h"
#include "model/quorum_rule.h"

namespace widecore::convergence {
namespace {

constexpr Duration kStageRequestTimeout = 3s;
constexpr Duration kWaitReasonTimeout = 1s;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kLeaderPollPeriod = 200ms;
// A node that is down for a shorter time is waited for, since a suspension delays its return.
constexpr Duration kSuspensionDelay = 3s;
constexpr Duration kRefusalRetryDelay = 1s;

}  // namespace

void TransitionLeader::start() {
  context_.rpc.register_call_handler<WaitReasonRequest>(
      [this](rpc::Endpoint, WaitReasonRequest request) -> Task<Result<std::string>> {
        CO_RETURN_IF_ERROR(context_.check_sender(request.cluster_id));
        co_return describe_wait();
      });
  context_.rpc.register_call_handler<RelayedStageRequest>(
      [this](rpc::Endpoint, RelayedStageRequest relayed) -> Task<Result<std::monostate>> {
        CO_RETURN_IF_ERROR(context_.check_sender(relayed.cluster_id, relayed.target));
        co_return co_await context_.call_node(relayed.target, relayed.request,
                                              kStageRequestTimeout);
      });
  spawn(SchedulingClass::system, run_loop());
}

Task<std::string> TransitionLeader::fetch_wait_reason() {
  const cluster::ConsensusStatus consensus = co_await context_.get_cluster().get_consensus_status();
  if (consensus.leader == context_.get_metadata()->get_local_node_id()) co_return describe_wait();
  // Only voters know the leader, and only the leader has a reason.
  for (const NodeId voter : consensus.leader ? std::vector{*consensus.leader} : consensus.voters) {
    if (!context_.get_cluster().is_node_up(voter)) continue;
    const Result<std::string> reason =
        co_await context_.call_node(voter, WaitReasonRequest{}, kWaitReasonTimeout);
    if (reason && !reason->empty()) co_return *reason;
  }
  co_return std::string();
}

std::string TransitionLeader::describe_wait() const {
  if (!refusal_.empty()) return refusal_;
  for (const auto& [id, answer] : unfinished_nodes_) {
    if (answer.empty()) continue;
    const size_t other_count = unfinished_nodes_.size() - 1;
    return fmt::format("waiting for {}: {}{}", context_.format_node(id), answer,
                       other_count == 0 ? "" : fmt::format("; and for {} more", other_count));
  }
  return {};
}

Task<> TransitionLeader::run_loop() {
  while (true) {
    const std::optional<cluster::Transition> transition =
        context_.get_metadata()->get_topology().transition;
    if (!transition) {
      down_times_.clear();
      co_await metadata_changed_.wait();
      continue;
    }
    const MetadataEpoch stage_epoch = transition->stage_epoch;
    Duration delay = kLeaderPollPeriod;
    if (co_await complete_step(stage_epoch, StageStep::barrier) &&
        co_await complete_step(stage_epoch, StageStep::work)) {
      const Result<> advanced = co_await advance_stage(*transition);
      if (advanced) {
        log_info("topology change: finished {}", describe_stage(transition->stage));
        continue;
      }
      refusal_ = advanced.error().message;
      delay = kRefusalRetryDelay;
    }
    const auto& current = context_.get_metadata()->get_topology().transition;
    if (current && current->stage_epoch == stage_epoch) {
      static_cast<void>(co_await metadata_changed_.wait_for(delay));
    }
    refusal_.clear();
  }
}

Task<bool> TransitionLeader::complete_step(MetadataEpoch stage_epoch, StageStep step) {
  if (!co_await is_leading_stage(stage_epoch)) co_return false;
  const auto metadata = context_.get_metadata();
  for (const cluster::NodeInfo& node : metadata->get_nodes()) {
    if (metadata->get_topology().is_active(node.id)) unfinished_nodes_.try_emplace(node.id);
  }
  const auto request_step = [&](NodeId id) -> Task<> {
    const Result<std::monostate> outcome =
        co_await send_request(id, {.stage_epoch = stage_epoch, .step = step});
    if (outcome) {
      unfinished_nodes_.erase(id);
    } else {
      unfinished_nodes_[id] = outcome.error().message;
      log_debug("the topology change waits for node {}: {}", id, outcome.error().message);
    }
  };
  do {
    WaitGroup requests;
    for (const auto& [id, answer] : std::map(unfinished_nodes_)) {
      requests.spawn(request_step(id));
      co_await yield_if_needed();
    }
    co_await requests.wait();
    if (unfinished_nodes_.empty()) break;
    co_await suspend_down_nodes();
    co_await sleep_for(kRetryDelay);
  } while (co_await is_leading_stage(stage_epoch));
  refusal_.clear();
  const bool is_complete = unfinished_nodes_.empty();
  unfinished_nodes_.clear();
  co_return is_complete;
}

Task<Result<std::monostate>> TransitionLeader::send_request(NodeId id, StageRequest request) {
  const auto metadata = context_.get_metadata();
  const NodeId local_id = metadata->get_local_node_id();
  if (id == local_id) co_return co_await local_participant_.complete_step(request);
  Result<std::monostate> outcome = co_await context_.call_node(id, request, kStageRequestTimeout);
  if (outcome || !context_.get_cluster().is_node_up(id) ||
      (outcome.error().code != ErrorCode::connection_failed &&
       outcome.error().code != ErrorCode::timeout)) {
    co_return outcome;
  }
  std::vector<NodeId> relays;
  for (const cluster::NodeInfo& node : metadata->get_nodes()) {
    if (node.id != id && node.id != local_id && node.is_participant() &&
        context_.get_cluster().is_node_up(node.id)) {
      relays.push_back(node.id);
    }
  }
  if (relays.empty()) co_return outcome;
  Result<std::monostate> relayed = co_await context_.call_node(
      relays[get_random().draw_below(relays.size())],
      RelayedStageRequest{.target = id, .request = request}, kStageRequestTimeout);
  co_return relayed || relayed.error().code == ErrorCode::not_ready ? relayed : outcome;
}

Task<Result<>> TransitionLeader::advance_stage(cluster::Transition transition) {
  const cluster::ConsensusStatus consensus = co_await context_.get_cluster().get_consensus_status();
  const auto metadata = context_.get_metadata();
  // A suspension or resumption after this check changes the stage epoch.
  CO_RETURN_IF_ERROR(
      cluster::check_copies_reach_quorum(metadata->get_topology(), metadata->get_schema()));
  if (transition.stage != cluster::TransitionStage::copy) {
    CO_RETURN_IF_ERROR(check_voters_can_advance(transition.stage, consensus));
  }
  co_return co_await context_.get_cluster().change_topology(
      cluster::AdvanceTransition{transition.stage_epoch});
}

// Nodes may be stopped as soon as they have left, so the cleanup ends only when others have their
// votes. It cannot be cancelled, so it starts only if those can form a quorum.
Result<> TransitionLeader::check_voters_can_advance(
    cluster::TransitionStage stage, const cluster::ConsensusStatus& consensus) const {
  const auto metadata = context_.get_metadata();
  const size_t min_voter_count = cluster::get_min_voter_count(metadata->get_topology());
  size_t live_node_count = 0;
  const cluster::NodeInfo* leaving_voter = nullptr;
  for (const cluster::NodeInfo& node : metadata->get_nodes()) {
    live_node_count += node.is_in_next_ring() && context_.get_cluster().is_node_up(node.id);
    if (!node.is_in_next_ring() && std::ranges::count(consensus.voters, node.id) != 0) {
      leaving_voter = &node;
    }
  }
  const bool has_live_majority = is_quorum(live_node_count, min_voter_count);
  if (leaving_voter != nullptr && !has_live_majority) {
    return make_error(ErrorCode::not_ready,
                      "the metadata log needs the vote of {}, since only {} of the remaining nodes "
                      "are up",
                      context_.format_node(leaving_voter->id), live_node_count);
  }
  if (stage == cluster::TransitionStage::cleanup &&
      (leaving_voter != nullptr || consensus.has_former_voter ||
       (has_live_majority && consensus.voters.size() < min_voter_count))) {
    return make_error(ErrorCode::not_ready,
                      "the votes in the metadata log are being moved to the remaining nodes");
  }
  return {};
}

// Also a node that has completed the step, since others may need it as a source.
Task<> TransitionLeader::suspend_down_nodes() {
  const auto metadata = context_.get_metadata();
  const MonotonicTime now = get_monotonic_time();
  cluster::SuspendNodes suspension;
  for (const cluster::NodeInfo& node : metadata->get_nodes()) {
    if (!metadata->get_topology().is_active(node.id) ||
        context_.get_cluster().is_node_up(node.id)) {
      down_times_.erase(node.id);
    } else if (now - down_times_.try_emplace(node.id, now).first->second >= kSuspensionDelay) {
      suspension.nodes.push_back(node.id);
    }
  }
  if (suspension.nodes.empty()) co_return refusal_.clear();
  if (now < next_suspension_time_) co_return;
  next_suspension_time_ = now + kRefusalRetryDelay;
  const Result<> suspended = co_await context_.get_cluster().change_topology(suspension);
  refusal_ = suspended ? "" : suspended.error().message;
  if (!suspended) co_return;
  for (const NodeId id : suspension.nodes) {
    log_info("topology change: proceeding without {}, which is down", context_.format_node(id));
  }
}

Task<bool> TransitionLeader::is_leading_stage(MetadataEpoch stage_epoch) {
  const cluster::ConsensusStatus consensus = co_await context_.get_cluster().get_consensus_status();
  const auto metadata = context_.get_metadata();
  const std::optional<cluster::Transition>& transition = metadata->get_topology().transition;
  if (!transition || transition->stage_epoch != stage_epoch) co_return false;
  co_return consensus.leader == metadata->get_local_node_id();
}

}  // namespace widecore::convergence
