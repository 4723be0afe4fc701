#include "convergence/recovery/witness.h"

#include "base/logging.h"
#include "convergence/purge/purge_service.h"

namespace widecore::convergence {
namespace {

constexpr Duration kObservationPeriod = 1s;
// Peers take turns to be observed while neither they nor this node write.
constexpr size_t kIdleObservationsPerPeriod = 4;
constexpr Duration kObservationTimeout = 2s;
// A peer counts as absent if no observation succeeds for this long after a failed one.
constexpr Duration kAbsenceTimeout = 2s;
// Responses that arrive within this time of each other share one write of the state.
constexpr Duration kSaveDelay = 5ms;
// A peer does not wait longer for the save of its observation.
constexpr Duration kSaveTimeout = 200ms;
// Peers do not wait for a witness whose log takes longer to sync. The failure detector needs as
// long for a frozen process, and a AcknowledgementFenceRequest times out soon after.
constexpr Duration kLogStallTimeout = 2500ms;
constexpr Duration kFinalObservationTimeout = 300ms;
constexpr Duration kReplayWaitTimeout = 1s;
// Longer than the delay after which the writes of a dead coordinator are replayed.
constexpr Duration kDeliveryWaitTimeout = 5s;
constexpr Duration kCoreCountReportTimeout = 5s;
constexpr Duration kReplayPollPeriod = 5ms;

bool has_unchecked_span(const RecoveryContext& context, NodeId peer) {
  return std::ranges::any_of(list_replicated_spans(*context.get_metadata()),
                             [&](const ReplicatedSpan& part) {
                               return std::ranges::count(part.other_replicas, peer) != 0 &&
                                      context.unverified.overlaps_span(part.table_id, part.span) &&
                                      context.unchecked.overlaps_span(part.table_id, part.span);
                             });
}

// Whether the local log can relay to `peer` the writes of other replicas. A rebuild copies data
// without logging it, so the witnessed position of `peer` must include all writes before the loss.
bool can_relay_writes(const RecoveryContext& context, NodeId peer) {
  return context.state.losses.empty() &&
         (!context.has_total_loss() || context.peers_observed_since_loss.contains(peer));
}

std::map<Exclusion, Waiver> list_waivers(const RecoveryContext& context, NodeId peer) {
  if (!can_relay_writes(context, peer)) return {};
  std::map<Exclusion, Waiver> waivers = context.state.waivers;
  std::erase_if(waivers, [&](const auto& entry) { return entry.first.node != peer; });
  return waivers;
}

}  // namespace

void Witness::register_startup_handler() {
  context_.rpc.register_call_handler<AcknowledgementFenceRequest>(
      [this](rpc::Endpoint, AcknowledgementFenceRequest request) {
        return has_started_ ? handle_acknowledgement_fence(request) : handle_startup_fence(request);
      });
}

void Witness::start() {
  has_started_ = true;
  context_.rpc.register_call_handler<RelayRequest>(
      [this](rpc::Endpoint, RelayRequest request) { return handle_relay(request); });
  context_.rpc.register_call_handler<WitnessReportRequest>(
      [this](rpc::Endpoint, WitnessReportRequest request) { return handle_report(request); });
  context_.rpc.register_call_handler<ReplayWaitRequest>(
      [this](rpc::Endpoint, ReplayWaitRequest request) { return handle_replay_wait(request); });
  context_.rpc.register_call_handler<DeliveryWaitRequest>(
      [this](rpc::Endpoint, DeliveryWaitRequest request) { return handle_delivery_wait(request); });
  spawn(SchedulingClass::system, run_observation_loop());
}

Task<> Witness::run_observation_loop() {
  MetadataEpoch neighbors_epoch;
  WaitGroup saves;
  for (size_t period = 0;; ++period) {
    if (const auto metadata = context_.get_metadata(); metadata->get_epoch() != neighbors_epoch) {
      neighbors_ = list_replica_neighbors(*metadata);
      neighbors_epoch = metadata->get_epoch();
    }
    // The metadata of an empty disk may lack neighbors until its losses have been copied.
    if (auto& reobserved = context_.state.reobserved_peers;
        reobserved && context_.state.losses.empty() &&
        std::ranges::includes(*reobserved, neighbors_)) {
      reobserved.reset();
    }
    // These captures block on a frozen core while other cores acknowledge writes. The witnessed
    // positions are then outdated, so this wait must not cause decline_fence().
    const DiskPosition local_position = co_await context_.capture_position();
    const std::shared_ptr<const Cursors> cursors = co_await capture_cursors();
    std::set<NodeId> peers = neighbors_;
    std::set<NodeId> peers_with_copies;
    for (const auto& core_cursors : cursors->by_core) {
      for (const auto& [peer, cursor] : core_cursors.cursors) peers.insert(peer);
      for (const auto& [peer, number] : core_cursors.copies) peers_with_copies.insert(peer);
    }
    peers.insert(peers_with_copies.begin(), peers_with_copies.end());
    const size_t turn_count = (peers.size() - 1) / kIdleObservationsPerPeriod + 1;
    size_t turn = period;
    for (const NodeId peer : peers) {
      const bool has_turn = turn++ % turn_count == 0 || peers_with_copies.contains(peer) ||
                            context_.state.has_lost_observations(peer);
      if (!context_.get_cluster().is_node_up(peer)) continue;
      LogPositions progress = local_position.log_positions;
      for (const auto& core_cursors : cursors->by_core) {
        if (core_cursors.cursors.contains(peer)) progress.push_back(core_cursors.cursors.at(peer));
      }
      if (has_turn || progress != peers_[peer].idle_progress) {
        spawn(observe_in_background(peer, cursors, std::move(progress)));
      }
    }
    co_await sleep_for(kObservationPeriod);
    // Saves the local position also if no peer was observed.
    if (saves.get_pending_count() != 0) continue;
    saves.spawn(context_.save_state());
    // A blocked save must not stop the observations, because the commit log may still sync writes.
    co_await saves.wait_until(get_monotonic_time() + kObservationPeriod);
  }
}

Task<> Witness::prepare_stop() {
  final_observations_.spawn(exchange_final_observations());
  co_await final_observations_.wait_until(get_monotonic_time() + kFinalObservationTimeout);
  co_await context_.run_on_cores(
      [](const RecoveryCore& core) { return core.coordinator->get_catch_up().save_checkpoint(); });
}

Task<> Witness::exchange_final_observations() {
  const std::shared_ptr<const Cursors> cursors = co_await capture_cursors();
  const auto metadata = context_.get_metadata();
  for (const NodeId peer : list_replica_neighbors(*metadata)) {
    if (!context_.get_cluster().is_node_up(peer)) continue;
    final_observations_.spawn(observe_peer(peer, cursors));
    // Its handler first observes this node.
    final_observations_.spawn(
        context_.call_node(peer, DeliveryWaitRequest{.peer = metadata->get_local_node_id()},
                           kFinalObservationTimeout));
  }
}

Task<Result<>> Witness::observe_and_replay(NodeId peer) {
  CO_RETURN_IF_ERROR(co_await record_observation(peer, co_await capture_cursors()));
  co_return co_await wait_for_restart_replay(peer, get_monotonic_time() + kReplayWaitTimeout);
}

Task<Result<>> Witness::wait_for_restart_replay(NodeId peer, MonotonicTime deadline) {
  return wait_on_all_cores(
      [peer](const replication::CatchUpService& catch_up) {
        return catch_up.is_restart_replay_complete(peer);
      },
      deadline);
}

Task<> Witness::observe_in_background(NodeId peer, std::shared_ptr<const Cursors> cursors,
                                      LogPositions progress) {
  PeerState& state = peers_[peer];
  if (std::exchange(state.is_being_observed, true)) co_return;
  state.idle_progress.clear();
  const std::optional<DiskPosition> last_position = find_witnessed_position(peer);
  if (const Result<> observed = co_await observe_peer(peer, std::move(cursors)); !observed) {
    log_debug("cannot observe node {}: {}", peer, observed.error().message);
  } else if (find_witnessed_position(peer) == last_position) {
    state.idle_progress = std::move(progress);
  }
  state.is_being_observed = false;
}

std::optional<DiskPosition> Witness::find_witnessed_position(NodeId peer) const {
  const std::map<NodeId, DiskPosition>& positions = context_.state.witnessed_positions;
  return positions.contains(peer) ? std::optional(positions.at(peer)) : std::nullopt;
}

// The peer first compares its disk with the position that was witnessed last.
Task<Result<ObservationResponse>> Witness::request_position(NodeId peer) {
  return context_.call_node(peer,
                            ObservationRequest{.epoch = context_.get_metadata()->get_epoch(),
                                               .last_position = find_witnessed_position(peer)},
                            kObservationTimeout);
}

Task<Result<>> Witness::observe_peer(NodeId peer, std::shared_ptr<const Cursors> cursors) {
  CO_RETURN_IF_ERROR(co_await record_observation(peer, std::move(cursors)));
  co_await peers_[peer].confirmation.wait_until(get_monotonic_time() + kSaveTimeout);
  co_return Result<>();
}

// The peer had every write below `cursors` when it reported its position. So while its disk
// includes that position, it needs no earlier write again.
Task<Result<>> Witness::record_observation(NodeId peer, std::shared_ptr<const Cursors> cursors) {
  PeerState& state = peers_[peer];
  const Semaphore::Permit permit = co_await state.observation_mutex.acquire();
  const std::optional<DiskPosition> last_position = find_witnessed_position(peer);
  const bool follows_total_loss = context_.has_total_loss();
  Result<ObservationResponse> response = co_await request_position(peer);
  if (!response && !state.first_failure_time) state.first_failure_time = get_monotonic_time();
  CO_ASSIGN_OR_RETURN(const ObservationResponse position, std::move(response));
  state.first_failure_time.reset();
  const bool has_restarted =
      last_position ? last_position->boot_id != position.boot_id : position.boot_number > 1;
  if (!last_position || has_restarted) {
    co_await context_.run_on_cores([&](const RecoveryCore& core) {
      replication::PeerVerification& verification =
          core.coordinator->get_catch_up().get_peer_verification();
      verification.set_boot_id(peer, position.boot_id);
      verification.require_verification(peer);
    });
  }
  if (has_restarted) {
    state.idle_progress.clear();
    state.rewound_positions.clear();
    state.has_requested_replay = false;
    state.relayed_sources.clear();
    co_await track_log_wait(rewind_cursors(peer));
    state.rewind_time = get_monotonic_time();
  }
  context_.state.witnessed_positions[peer] = static_cast<const DiskPosition&>(position);
  if (context_.state.reobserved_peers && !position.is_unverified) {
    context_.state.reobserved_peers->insert(peer);
  }
  if (follows_total_loss && !position.is_unverified)
    context_.peers_observed_since_loss.insert(peer);
  // Only with a peer can this node complete a quorum write that the others miss.
  for (const NodeId neighbor : neighbors_) {
    if (is_peer_absent(neighbor)) context_.active_witnesses[neighbor] = {};
  }
  context_.active_witnesses[peer] = position.get_observation_run();
  context_.record_verification_progress();
  state.unconfirmed_cursors = std::move(cursors);
  if (!std::exchange(state.is_confirming, true)) state.confirmation.spawn(save_and_confirm(peer));
  co_return Result<>();
}

bool Witness::is_peer_absent(NodeId peer) {
  const std::optional<MonotonicTime>& failure_time = peers_[peer].first_failure_time;
  return !context_.get_cluster().is_node_up(peer) ||
         (failure_time && get_monotonic_time() - *failure_time >= kAbsenceTimeout);
}

// While the state cannot be saved, the cursors stay unconfirmed. After a restart, this node then
// replays to the peer everything since the position that it saved last.
Task<> Witness::save_and_confirm(NodeId peer) {
  PeerState& state = peers_[peer];
  while (state.unconfirmed_cursors) {
    co_await sleep_for(kSaveDelay);
    const std::shared_ptr<const Cursors> cursors = std::exchange(state.unconfirmed_cursors, {});
    if (const Result<> saved = co_await context_.save_state(); !saved) {
      log_debug("cannot save the position of node {}: {}", peer, saved.error().message);
      continue;
    }
    const Semaphore::Permit permit = co_await state.observation_mutex.acquire();
    if (cursors->capture_time <= state.rewind_time) continue;
    co_await context_.run_on_cores([&](const RecoveryCore& core) {
      core.coordinator->get_catch_up().confirm_snapshot(peer, cursors->by_core[get_core_id()]);
    });
  }
  state.is_confirming = false;
}

Task<std::shared_ptr<const Witness::Cursors>> Witness::capture_cursors() {
  Cursors cursors{get_monotonic_time()};
  cursors.by_core = co_await context_.run_on_cores(
      [](const RecoveryCore& core) { return core.coordinator->get_catch_up().capture_cursors(); });
  co_return std::make_shared<const Cursors>(std::move(cursors));
}

Task<> Witness::rewind_cursors(NodeId peer) {
  LogPositions& positions = peers_[peer].rewound_positions;
  positions =
      co_await context_.run_on_cores([&](const RecoveryCore& core) -> Task<storage::LogSequence> {
        co_await core.coordinator->wait_for_accepted_writes();
        const storage::LogSequence last_sequence = core.store->get_durable_sequence();
        core.coordinator->get_catch_up().rewind_cursor(
            peer, positions.empty() ? storage::LogSequence() : positions[get_core_id()] + 1,
            last_sequence);
        co_return last_sequence;
      });
}

Task<> Witness::track_log_wait(Task<> wait) {
  const auto entry = log_wait_start_times_.insert(get_monotonic_time());
  co_await wait;
  log_wait_start_times_.erase(entry);
}

Result<> Witness::check_log_progress() const {
  if (log_wait_start_times_.empty() ||
      get_monotonic_time() - *log_wait_start_times_.begin() < kLogStallTimeout) {
    return {};
  }
  return make_error(ErrorCode::replica_failure, "the commit log has not synced its writes for {} s",
                    to_seconds(kLogStallTimeout));
}

Task<> Witness::fence_peer_acknowledgements(NodeId peer) {
  co_await context_.run_on_cores(
      [&](const RecoveryCore& core) { return core.coordinator->fence_acknowledgements(peer); });
}

// No data is exchanged with this node until the metadata has its core count.
Task<Result<AcknowledgementFenceResponse>> Witness::handle_startup_fence(
    AcknowledgementFenceRequest request) {
  const auto metadata = context_.get_metadata();
  if (!first_startup_fence_time_) first_startup_fence_time_ = get_monotonic_time();
  if (metadata == nullptr || metadata->get_local_node().core_count == get_core_count() ||
      get_monotonic_time() - *first_startup_fence_time_ < kCoreCountReportTimeout) {
    co_return make_error(ErrorCode::not_ready, "the node is starting");
  }
  CO_RETURN_IF_ERROR(context_.check_sender(request.cluster_id, request.node));
  co_return co_await decline_fence(
      request.node, {ErrorCode::replica_failure, "the node cannot report its new core count"});
}

// `peer` will not wait for this witness, but must still learn of a rollback.
Task<Result<AcknowledgementFenceResponse>> Witness::decline_fence(NodeId peer, Error reason) {
  CO_RETURN_IF_ERROR(co_await request_position(peer));
  co_return std::unexpected(std::move(reason));
}

Task<Result<AcknowledgementFenceResponse>> Witness::handle_acknowledgement_fence(
    AcknowledgementFenceRequest request) {
  CO_RETURN_IF_ERROR(context_.check_sender(request.cluster_id, request.node));
  if (request.last_position && !context_.state.includes_position(*request.last_position)) {
    checker_.compare_position(request.last_position, request.epoch,
                              context_.format_node(request.node));
    // The sender's next observation fails until the loss is saved.
    std::ignore = co_await checker_.commit_losses();
  }
  if (const Result<> progress = check_log_progress(); !progress) {
    co_return co_await decline_fence(request.node, progress.error());
  }
  CO_RETURN_IF_ERROR(co_await observe_peer(request.node, co_await capture_cursors()));
  co_await track_log_wait(fence_peer_acknowledgements(request.node));
  DiskPosition position = co_await context_.capture_position();
  AcknowledgementFenceResponse response{context_.get_metadata()->get_epoch(),
                                        context_.purge.get_state(), context_.state.losses,
                                        std::move(position)};
  response.has_lost_observations = context_.state.has_lost_observations(request.node);
  for (const auto& [exclusion, waiver] : context_.state.waivers) {
    if (waiver.delivered_sources.contains(request.node)) {
      response.delivery_exclusions.insert(exclusion);
    }
  }
  // A span that is not verified yet may turn out to be old.
  if (context_.unverified.has_whole_tables()) response.losses.emplace_back();
  for (const auto& [table_id, spans] : context_.unverified.get_spans()) {
    for (const TokenSpan span : spans)
      response.losses.push_back({.table_id = table_id, .span = span});
  }
  co_return response;
}

// A write that another replica completed just before its fence may have arrived here after the
// rewind at the restart, so the first request rewinds again.
Task<Result<ReplayWaitResponse>> Witness::handle_replay_wait(ReplayWaitRequest request) {
  CO_RETURN_IF_ERROR(context_.check_sender(request.cluster_id, request.node));
  CO_RETURN_IF_ERROR(check_log_progress());
  const MonotonicTime deadline = get_monotonic_time() + kReplayWaitTimeout;
  PeerState& state = peers_[request.node];
  if (!state.has_requested_replay) {
    const Semaphore::Permit permit = co_await state.observation_mutex.acquire();
    co_await track_log_wait(rewind_cursors(request.node));
    state.has_requested_replay = true;
  }
  CO_RETURN_IF_ERROR(co_await wait_for_restart_replay(request.node, deadline));
  const bool needs_pull =
      co_await holds_on_any_core(&replication::CatchUpService::has_dropped_writes, request.node);
  // Pulls need a checked disk, and the check needs space to save its result.
  if (needs_pull && (context_.has_save_error() || co_await is_disk_full()) &&
      has_unchecked_span(context_, request.node)) {
    co_return make_error(ErrorCode::disk_full,
                         "the disk refuses writes, and has not been verified");
  }
  co_return ReplayWaitResponse{needs_pull, list_waivers(context_, request.node)};
}

Task<Result<ReplayWaitResponse>> Witness::handle_relay(RelayRequest request) {
  CO_RETURN_IF_ERROR(
      context_.check_sender(request.cluster_id, std::max(request.node, request.source)));
  PeerState& state = peers_[request.node];
  if (!state.relayed_sources.contains(request.source)) {
    const MonotonicTime rewind_time = state.rewind_time;
    const DeliveryWaitRequest delivery{.peer = context_.get_metadata()->get_local_node_id(),
                                       .is_log_only = true};
    CO_RETURN_IF_ERROR(co_await context_.call_node(request.source, delivery, kDeliveryWaitTimeout));
    if (state.rewind_time != rewind_time) {
      co_return make_error(ErrorCode::not_ready, "the sender has restarted");
    }
    state.relayed_sources.insert(request.source);
    state.has_requested_replay = false;
  }
  co_return co_await handle_replay_wait({request.cluster_id, request.node});
}

Task<Result<WitnessReport>> Witness::handle_report(WitnessReportRequest request) {
  CO_RETURN_IF_ERROR(
      context_.check_sender(request.cluster_id, std::max(request.peer, request.source)));
  if (request.source != context_.get_metadata()->get_local_node_id()) {
    if (!can_relay_writes(context_, request.peer)) {
      co_return make_error(ErrorCode::not_ready, "the relay has lost data");
    }
    co_return co_await context_.call_node(request.source, request, kObservationTimeout);
  }
  if (co_await holds_on_any_core(&replication::CatchUpService::would_need_pull, request.peer)) {
    co_return make_error(ErrorCode::not_ready, "the witness has dropped writes from its backlog");
  }
  if (context_.state.has_lost_observations(request.peer)) {
    co_return make_error(ErrorCode::not_ready, "the witness has lost its observations");
  }
  co_return WitnessReport{context_.get_metadata()->get_epoch(), context_.purge.get_state(),
                          find_witnessed_position(request.peer)};
}

Task<bool> Witness::is_disk_full() {
  const auto evaluate = [](const RecoveryCore& core) -> uint8_t {
    return core.store->get_statistics().is_disk_full;
  };
  co_return std::ranges::max(co_await context_.run_on_cores(evaluate)) != 0;
}

// The observation moves the cursors back if the peer has restarted.
Task<Result<std::vector<Loss>>> Witness::handle_delivery_wait(DeliveryWaitRequest request) {
  CO_RETURN_IF_ERROR(context_.check_sender(request.cluster_id, request.peer));
  if (request.is_log_only) {
    // After a start, the cursors are valid only once the backlog has been read.
    CO_RETURN_IF_ERROR(co_await observe_and_replay(request.peer));
  } else if (!context_.is_disk_verified()) {
    co_return make_error(ErrorCode::not_ready, "the disk has not been verified");
  }
  std::vector<Loss> losses = context_.state.losses;
  CO_RETURN_IF_ERROR(co_await observe_peer(request.peer, co_await capture_cursors()));
  const LogPositions positions = (co_await context_.capture_position()).log_positions;
  using replication::DeliveryState;
  std::vector<DeliveryState> states(positions.size());
  const auto is_delivered = [&](const replication::CatchUpService& catch_up) {
    const CoreId core = get_core_id();
    states[core] = catch_up.get_delivery_state(request.peer, positions[core]);
    return states[core] != DeliveryState::pending;
  };
  CO_RETURN_IF_ERROR(
      co_await wait_on_all_cores(is_delivered, get_monotonic_time() + kDeliveryWaitTimeout));
  const DeliveryState min_state = request.is_log_only           ? DeliveryState::copied_range
                                  : request.accepts_new_partner ? DeliveryState::new_partner
                                                                : DeliveryState::complete;
  if (std::ranges::min(states) < min_state) {
    co_return make_error(ErrorCode::not_ready, "the peer needs a repair");
  }
  co_return losses;
}

Task<Result<>> Witness::wait_on_all_cores(
    std::function<bool(const replication::CatchUpService&)> is_delivered, MonotonicTime deadline) {
  const auto evaluate = [&](const RecoveryCore& core) -> uint8_t {
    return is_delivered(core.coordinator->get_catch_up());
  };
  while (std::ranges::min(co_await context_.run_on_cores(evaluate)) == 0) {
    if (get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::not_ready, "recent writes are still being replayed");
    }
    co_await sleep_for(kReplayPollPeriod);
  }
  co_return Result<>();
}

Task<bool> Witness::holds_on_any_core(bool (replication::CatchUpService::*predicate)(NodeId) const,
                                      NodeId peer) {
  const auto evaluate = [&](const RecoveryCore& core) -> uint8_t {
    return (core.coordinator->get_catch_up().*predicate)(peer);
  };
  co_return std::ranges::max(co_await context_.run_on_cores(evaluate)) != 0;
}

}  // namespace widecore::convergence
