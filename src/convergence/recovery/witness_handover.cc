#include "convergence/recovery/witness_handover.h"

namespace widecore::convergence {
namespace {

constexpr Duration kHandoverTimeout = 10s;
// A peer that has answered observations for this long has saved the observing run. That run then
// inherits nothing, because an inherited observation also verifies a disk that shows it as absent.
constexpr Duration kRunSaveDuration = 2s;

}  // namespace

void WitnessHandover::start(DeliveryWait wait_for_delivery) {
  wait_for_delivery_ = std::move(wait_for_delivery);
  context_.rpc.register_call_handler<HandoverRequest>(
      [this](rpc::Endpoint, HandoverRequest request) {
        return handle_handover(std::move(request));
      });
}

std::shared_ptr<WitnessHandover::RunState> WitnessHandover::get_run_state() {
  const uint64_t pause_count = context_.state.boots.back().pause_count;
  if (run_state_->pause_count != pause_count)
    run_state_ = std::make_shared<RunState>(RunState{pause_count});
  return run_state_;
}

void WitnessHandover::record_observation(NodeId peer, const DiskPosition& position) {
  const std::shared_ptr<RunState> run = get_run_state();
  const MonotonicTime now = get_monotonic_time();
  run->observed_peers.try_emplace(peer, ObservationInterval{now, now}).first->second.last_time =
      now;
  // That boot has not ended at the inherited position.
  std::erase_if(run->observations_by_peer[peer], [&](const InheritedObservation& observation) {
    return observation.position.boot_id == position.boot_id;
  });
}

std::vector<InheritedObservation> WitnessHandover::list_inherited_observations(NodeId peer) {
  return get_run_state()->observations_by_peer[peer];
}

void WitnessHandover::record_initial_neighbors(const std::set<NodeId>& neighbors) {
  const std::shared_ptr<RunState> run = get_run_state();
  if (run->initial_neighbors || !context_.is_disk_verified() || context_.first_unknown_table_id) {
    return;
  }
  if (run->pause_count == 0) {
    run->initial_neighbors = neighbors;
  } else if (!std::exchange(run->is_catching_up, true)) {
    spawn(record_neighbors_after_catch_up(run));
  }
}

Task<> WitnessHandover::record_neighbors_after_catch_up(std::shared_ptr<RunState> run) {
  if (co_await context_.get_cluster().catch_up_with_log()) {
    run->initial_neighbors = list_replica_neighbors(*context_.get_metadata());
  }
  run->is_catching_up = false;
}

bool WitnessHandover::is_new_neighbor(NodeId peer) {
  const std::shared_ptr<RunState> run = get_run_state();
  return run->initial_neighbors && !run->initial_neighbors->contains(peer);
}

WaitGroup& WitnessHandover::request_handovers(const std::set<NodeId>& neighbors,
                                              const std::set<NodeId>& sources) {
  const std::shared_ptr<RunState> run = get_run_state();
  std::map<NodeId, std::vector<NodeId>> peers_by_source;
  for (const NodeId peer : neighbors) {
    if (sources.contains(peer)) continue;
    if (const auto entry = run->observed_peers.find(peer);
        entry != run->observed_peers.end() &&
        entry->second.last_time - entry->second.first_time >= kRunSaveDuration) {
      continue;
    }
    for (const NodeId source : sources) {
      if (run->requested_peers_by_source[source].insert(peer).second) {
        peers_by_source[source].push_back(peer);
      }
    }
  }
  for (auto& [source, peers] : peers_by_source)
    requests_.spawn(request_handover(source, std::move(peers)));
  return requests_;
}

Task<> WitnessHandover::request_handover(NodeId source, std::vector<NodeId> peers) {
  const std::shared_ptr<RunState> run = get_run_state();
  const HandoverRequest request{.peers = peers};
  const auto response = co_await context_.call_node(source, request, kHandoverTimeout);
  if (!response) {
    for (const NodeId peer : peers) run->requested_peers_by_source[source].erase(peer);
    co_return;
  }
  const auto metadata = context_.get_metadata();
  for (const ReplicatedSpan& part : list_replicated_spans(*metadata)) {
    const auto is_replica = [&](NodeId id) {
      return id == metadata->get_local_node_id() ||
             std::ranges::count(part.other_replicas, id) != 0;
    };
    for (const InheritedObservation& observation : *response) {
      if (!is_replica(observation.peer) || !std::ranges::all_of(observation.witnesses, is_replica))
        continue;
      std::vector<InheritedObservation>& known = run->observations_by_peer[observation.peer];
      if (std::ranges::count(known, observation) == 0) known.push_back(observation);
    }
  }
}

Task<Result<HandoverRequest::Response>> WitnessHandover::handle_handover(HandoverRequest request) {
  CO_RETURN_IF_ERROR(context_.check_sender(request.cluster_id, request.node));
  const NodeId local_id = context_.get_metadata()->get_local_node_id();
  const ObservationRun local_run = (co_await context_.capture_position()).get_observation_run();
  const std::shared_ptr<RunState> run = get_run_state();
  HandoverRequest::Response observations;
  for (const NodeId peer : request.peers) {
    CO_RETURN_IF_ERROR(context_.check_sender(request.cluster_id, peer));
    if (context_.get_cluster().is_node_up(peer)) {
      co_return make_error(ErrorCode::not_ready, "node {} is not marked down", peer);
    }
    std::ranges::copy(run->observations_by_peer[peer], std::back_inserter(observations));
    if (!run->observed_peers.contains(peer)) continue;
    observations.push_back(
        {peer, context_.state.witnessed_positions.at(peer), local_id, local_run});
  }
  for (InheritedObservation& observation : observations) observation.witnesses.insert(local_id);
  // The peers may have acknowledged writes after those positions.
  if (!observations.empty()) CO_RETURN_IF_ERROR(co_await wait_for_delivery_(request.node));
  co_return observations;
}

}  // namespace widecore::convergence
