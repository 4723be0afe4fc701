#include "convergence/recovery/disk_verifier.h"

#include "base/logging.h"
#include "convergence/purge/purge_service.h"
#include "convergence/repair/repair_service.h"
#include "replication/write_limits.h"
#include "runtime/position_file.h"

namespace widecore::convergence {
namespace {

constexpr Duration kFenceTimeout = 3s;
constexpr Duration kRelayTimeout = 7s;
constexpr Duration kAcceptanceTimeout = 15s;
constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 200ms;
// For this long, a peer whose process is still starting counts as reachable although it is not up.
constexpr Duration kPeerStartTimeout = 5s;
// A trusted disk waits no longer for a witness that is up but does not complete its replay.
constexpr Duration kTrustedDiskTimeout = 10s;

// A witness that reports a failure of its own disk has checked the local one, and counts as down.
bool is_disk_failure(const Error& error) {
  return error.code == ErrorCode::replica_failure || error.code == ErrorCode::disk_full;
}

bool is_link_failure(const Error& error) {
  return error.code == ErrorCode::connection_failed || error.code == ErrorCode::timeout;
}

VerificationEvidence collect_initial_evidence(const RecoveryState& state) {
  VerificationEvidence evidence{.is_first_boot = state.is_first_boot()};
  if (const std::optional<ByteBuffer> spans = get_position_evidence().unverified_spans) {
    evidence.untrusted_spans =
        deserialize<TableSpans>(*spans).value_or(TableSpans::make_all_tables());
  }
  for (const auto& [exclusion, waiver] : state.waivers) evidence.waivers.insert(exclusion);
  evidence.discontinuous_spans = TableSpans(state.unverified_spans);
  return evidence;
}

}  // namespace

void DiskVerifier::start() {
  start_time_ = get_monotonic_time();
  machine_ = VerificationStateMachine(collect_initial_evidence(context_.initial_state));
  if (is_trusted_by_operator_) machine_.trust_disk();
  context_.is_schema_confirmed = context_.get_metadata()->get_topology().count_participants() == 1;
  checker_.start();
  spawn(SchedulingClass::system, run_verification());
  spawn(SchedulingClass::system, run_log_barrier());
}

Task<> DiskVerifier::run_verification() {
  co_await publish_assessment();
  for (Duration delay = kMinRetryDelay; !is_verification_complete();
       delay = std::min(2 * delay, kMaxRetryDelay)) {
    co_await run_round();
    co_await sleep_for(delay);
  }
}

// The RangeRebuilder needs a confirmed schema, even if the disk has needed no witness.
bool DiskVerifier::is_verification_complete() const {
  return context_.is_disk_verified() && context_.unwitnessed.is_empty() &&
         context_.unknown.is_empty() && context_.is_schema_confirmed;
}

Task<> DiskVerifier::run_round() {
  std::set<NodeId> recipients = machine_.start_round(list_witnesses());
  while (machine_.get_phase() != RoundPhase::idle) {
    WaitGroup requests;
    for (const NodeId witness : recipients) requests.spawn(send_request(witness));
    co_await requests.wait();
    const std::set<NodeId> witnesses = list_witnesses();
    recipients = machine_.finish_phase(witnesses);
    std::erase_if(delay_reasons_,
                  [&](const auto& entry) { return !witnesses.contains(entry.first); });
    co_await publish_assessment();
  }
}

// Most starts need no barrier, and so put no load on the metadata leader.
Task<> DiskVerifier::run_log_barrier() {
  co_await first_round_completion_.wait();
  while (!context_.unverified.is_empty() || !context_.unknown.is_empty()) {
    if (co_await context_.pass_log_barrier()) co_return co_await publish_assessment();
    co_await sleep_for(kMaxRetryDelay);
  }
}

// Without neighbors, any peer can tell whether the local schema lacks tables.
std::set<NodeId> DiskVerifier::list_witnesses() const {
  const auto metadata = context_.get_metadata();
  std::set<NodeId> witnesses = list_replica_neighbors(*metadata);
  if (!machine_.list_witnesses(WitnessProgress::pulling).empty()) return witnesses;
  const size_t node_count = metadata->get_nodes().size();
  for (size_t distance = 1; distance < node_count; ++distance) {
    const NodeId peer = (metadata->get_local_node_id() + distance) % node_count;
    if (!context_.get_cluster().is_node_up(peer)) continue;
    witnesses.insert(peer);
    break;
  }
  return witnesses;
}

Task<> DiskVerifier::send_request(NodeId witness) {
  const RoundPhase phase = machine_.get_phase();
  Result<bool> needs_pull = false;
  if (phase == RoundPhase::replaying) {
    needs_pull = co_await request_replay(witness);
  } else if (Result<> response =
                 co_await (phase == RoundPhase::fencing ? request_acknowledgement_fence(witness)
                                                        : request_relays(witness));
             !response) {
    needs_pull = std::unexpected(std::move(response.error()));
  }
  const RequestOutcome outcome = !needs_pull   ? classify_failure(witness, needs_pull.error())
                                 : *needs_pull ? RequestOutcome::needs_pull
                                               : RequestOutcome::succeeded;
  if (outcome != RequestOutcome::disconnected) delay_reasons_.erase(witness);
  if (outcome == RequestOutcome::delayed) {
    log_debug("witness {} has not answered: {}", witness, needs_pull.error().message);
    delay_reasons_[witness] = needs_pull.error().message;
  }
  machine_.handle_outcome(witness, outcome);
}

RequestOutcome DiskVerifier::classify_failure(NodeId witness, const Error& error) const {
  if (machine_.get_phase() == RoundPhase::relaying) return RequestOutcome::delayed;
  if (is_disk_failure(error)) return RequestOutcome::unavailable;
  const Duration elapsed = get_monotonic_time() - start_time_;
  if (elapsed < kPeerStartTimeout && error.code == ErrorCode::not_ready) {
    return RequestOutcome::delayed;
  }
  // A suspended witness checks the disk, but cannot replay until it has resumed.
  const bool is_suspended = elapsed >= kPeerStartTimeout &&
                            machine_.get_phase() == RoundPhase::replaying &&
                            !context_.get_metadata()->get_topology().is_active(witness);
  if (is_suspended || !context_.get_cluster().is_node_up(witness)) {
    return RequestOutcome::unavailable;
  }
  // Without a fence, only that time ends the writes that the previous process acknowledged.
  return is_link_failure(error) && elapsed > replication::kMaxWriteRoundDuration
             ? RequestOutcome::disconnected
             : RequestOutcome::delayed;
}

Task<Result<>> DiskVerifier::request_acknowledgement_fence(NodeId peer) {
  AcknowledgementFenceRequest request{.epoch = context_.get_metadata()->get_epoch()};
  if (const auto& positions = context_.state.witnessed_positions; positions.contains(peer)) {
    request.last_position = positions.at(peer);
  }
  Result<AcknowledgementFenceResponse> outcome =
      co_await context_.call_node(peer, std::move(request), kFenceTimeout);
  context_.unreachable_peers.erase(peer);
  if (!outcome && is_link_failure(outcome.error())) context_.unreachable_peers.insert(peer);
  CO_ASSIGN_OR_RETURN(const AcknowledgementFenceResponse response, std::move(outcome));
  if (response.position) {
    const ObservationRun run = response.position->get_observation_run();
    if (context_.initial_state.has_active_witness(peer, run)) {
      machine_.record_continuous_witness(peer);
    }
    context_.active_witnesses[peer] = run;
    context_.peer_boot_ids[peer] = run.boot_id;
  }
  if (response.has_lost_observations) machine_.record_lost_observations(peer);
  context_.peer_deliveries[peer] = response.delivery_exclusions;
  TableSpans& peer_losses = context_.peer_losses[peer] = {};
  TableSpans& peer_damage = context_.peer_damage[peer] = {};
  for (const Loss& loss : response.losses) {
    peer_losses.add_span(loss.table_id, loss.span);
    if (loss.is_damaged && !loss.is_redundant) peer_damage.add_span(loss.table_id, loss.span);
  }
  CO_RETURN_IF_ERROR(checker_.compare_epoch(response.epoch));
  context_.is_schema_confirmed = true;
  CO_RETURN_IF_ERROR(co_await checker_.compare_purge_state(peer, response.purge_state));
  co_await context_.purge.get_clock().measure_first_peer(peer);
  co_return Result<>();
}

// After a total loss everything is copied anyway.
Task<Result<bool>> DiskVerifier::request_replay(NodeId witness) {
  if (context_.has_total_loss()) co_return false;
  CO_ASSIGN_OR_RETURN(const ReplayWaitResponse response,
                      co_await context_.call_node(witness, ReplayWaitRequest{}, kFenceTimeout));
  for (const auto& [exclusion, waiver] : response.waivers) {
    for (const NodeId source : waiver.delivered_sources) {
      machine_.record_delivery(exclusion, {.source = source, .relay = witness});
    }
  }
  co_return response.needs_pull;
}

// A range without a replica that has replayed stays unverified anyway.
Task<Result<>> DiskVerifier::request_relays(NodeId source) {
  if (context_.has_total_loss()) co_return Result<>();
  std::map<NodeId, Result<ReplayWaitResponse>> responses;
  for (const ReplicatedSpan& part : list_replicated_spans(*context_.get_metadata())) {
    if (std::ranges::count(part.other_replicas, source) == 0 ||
        !context_.unverified.overlaps_span(part.table_id, part.span)) {
      continue;
    }
    Result<> relayed;
    for (const NodeId relay : part.other_replicas) {
      if (machine_.get_progress(relay) < WitnessProgress::pulling ||
          std::ranges::count(part.gaining_replicas, relay) != 0) {
        continue;
      }
      if (!responses.contains(relay)) {
        responses.emplace(relay, co_await context_.call_node(relay, RelayRequest{.source = source},
                                                             kRelayTimeout));
      }
      const Result<ReplayWaitResponse>& response = responses.at(relay);
      if (response) {
        if (response->needs_pull) machine_.handle_incomplete_relay(relay);
        relayed = {};
        break;
      }
      relayed = make_error(ErrorCode::not_ready,
                           "it is up but unreachable, and {} cannot relay its writes: {}",
                           context_.format_node(relay), response.error().message);
    }
    CO_RETURN_IF_ERROR(relayed);
  }
  // A range with more replicas may not need `source`, so a failure does not delay the round.
  for (const auto& [relay, response] : responses) {
    if (!response) continue;
    if (const Result<> checked = co_await request_relayed_check(source, relay); !checked) {
      log_debug("node {} cannot relay the check of node {}: {}", relay, source,
                checked.error().message);
    }
  }
  co_return Result<>();
}

Task<Result<>> DiskVerifier::request_relayed_check(NodeId source, NodeId relay) {
  const WitnessReportRequest request{.peer = context_.get_metadata()->get_local_node_id(),
                                     .source = source};
  CO_ASSIGN_OR_RETURN(const WitnessReport report,
                      co_await context_.call_node(relay, request, kFenceTimeout));
  checker_.compare_position(report.last_position, report.epoch, context_.format_node(source));
  if (context_.has_total_loss()) CO_RETURN_IF_ERROR(co_await checker_.commit_losses());
  CO_RETURN_IF_ERROR(checker_.compare_epoch(report.epoch));
  CO_RETURN_IF_ERROR(co_await checker_.compare_purge_state(source, report.purge_state));
  machine_.record_relayed_witness({.source = source, .relay = relay});
  co_return Result<>();
}

Task<> DiskVerifier::run_pull(NodeId witness) {
  log_info("reads wait for a copy of the writes that {} has dropped from its backlog",
           context_.format_node(witness));
  const bool has_succeeded = co_await pull_dropped_writes(witness);
  running_pulls_.erase(witness);
  machine_.handle_pull_outcome(witness, has_succeeded);
  co_await publish_assessment();
}

// A witness that has just answered may not be marked up yet, so the first attempts ignore that.
Task<bool> DiskVerifier::pull_dropped_writes(NodeId witness) {
  const MonotonicTime first_attempts_end = get_monotonic_time() + kPeerStartTimeout;
  const auto is_source_up = [&] {
    return context_.get_cluster().is_node_up(witness) || get_monotonic_time() < first_attempts_end;
  };
  PullAttempt& attempt = pull_attempts_[witness];
  while (is_source_up()) {
    if (!attempt.is_running()) attempt.completion.spawn(attempt_pull(witness, attempt));
    while (attempt.is_running()) {
      if (!is_source_up()) co_return false;
      co_await attempt.completion.wait_until(get_monotonic_time() + kMaxRetryDelay);
    }
    if (attempt.has_succeeded) co_return true;
    const auto response = co_await context_.call_node(witness, ReplayWaitRequest{}, kFenceTimeout);
    if (!response && is_disk_failure(response.error())) break;
    // After accept_loss(), no later round would ask this witness again.
    if (!response && is_link_failure(response.error()) &&
        get_monotonic_time() >= first_attempts_end &&
        !machine_.get_state().evidence.is_loss_accepted) {
      break;
    }
    co_await sleep_for(kMaxRetryDelay);
  }
  co_return false;
}

Task<> DiskVerifier::attempt_pull(NodeId witness, PullAttempt& attempt) {
  const auto pull = [witness](const RecoveryCore& core) {
    return core.repair->pull_from_peer(witness);
  };
  attempt.has_succeeded = false;
  if (!co_await context_.purge.learn_from_peer(witness)) co_return;
  attempt.has_succeeded =
      std::ranges::all_of(co_await context_.run_on_cores(pull), &Result<RepairSummary>::has_value);
}

Task<> DiskVerifier::publish_assessment() {
  if (is_verification_complete()) co_return;
  if (context_.has_total_loss()) machine_.record_total_loss();
  if (context_.barrier_exclusions) machine_.record_log_barrier(*context_.barrier_exclusions);
  if (get_monotonic_time() - start_time_ >= kTrustedDiskTimeout) machine_.handle_timeout();
  const auto metadata = context_.get_metadata();
  if (assessed_state_ && assessed_state_->first == metadata->get_epoch() &&
      assessed_state_->second == machine_.get_state()) {
    co_return;
  }
  assessment_ = machine_.assess_disk(*metadata);
  assessed_state_.emplace(metadata->get_epoch(), machine_.get_state());
  context_.unverified = assessment_.unverified;
  context_.unchecked = assessment_.unchecked;
  context_.unwitnessed = assessment_.unwitnessed;
  context_.unknown = assessment_.unknown;
  context_.pending_pull_sources = assessment_.pull_sources;
  context_.record_verification_progress();
  record_unverified_spans(serialize(assessment_.unproven));
  const bool has_completed_round = machine_.has_completed_round();
  co_await context_.publish_restrictions();
  for (const NodeId source : std::set(assessment_.pull_sources)) {
    if (running_pulls_.insert(source).second) spawn(run_pull(source));
  }
  if (!has_completed_round) co_return;
  // If the save fails, the next start only waits for more witnesses.
  std::ignore = co_await context_.save_state();
  if (!first_round_completion_.is_set() && !context_.unverified.is_empty()) {
    log_info("some ranges are not served yet: {}", get_wait_reason());
  }
  first_round_completion_.set();
}

// If the operator is wrong, an old disk serves with its old clock state.
void DiskVerifier::trust_disk() {
  if (std::exchange(is_trusted_by_operator_, true) || !assessed_state_) return;
  if (machine_.has_completed_round() && !context_.is_disk_verified()) {
    log_warning("the operator has confirmed this disk during its wait: {}", get_wait_reason());
    context_.record_skipped_verification();
  }
  machine_.trust_disk();
  spawn(SchedulingClass::system, publish_assessment());
}

// A witness that has returned since the last round may have the writes, so another must complete.
Task<Result<size_t>> DiskVerifier::accept_missing_witnesses() {
  const MonotonicTime deadline = get_monotonic_time() + kAcceptanceTimeout;
  const uint64_t round_count = machine_.count_complete_rounds();
  const auto is_waiting = [this] {
    return !context_.unverified.is_empty() || !context_.unwitnessed.is_empty();
  };
  while (is_waiting() && machine_.count_complete_rounds() == round_count) {
    if (get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::not_ready, "{}", get_wait_reason());
    }
    co_await sleep_for(kMinRetryDelay);
  }
  if (!is_waiting()) co_return 0;
  const size_t span_count = assessment_.unverified_span_count;
  log_warning("serving without a complete verification: {}", get_wait_reason());
  context_.record_skipped_verification();
  machine_.accept_loss();
  co_await publish_assessment();
  co_return span_count;
}

std::string DiskVerifier::get_wait_reason() const {
  if (context_.unverified.is_empty() && !context_.pending_pull_sources.empty()) {
    return fmt::format("the writes that {} has dropped from its backlog are not copied yet",
                       context_.format_node(*context_.pending_pull_sources.begin()));
  }
  if (!delay_reasons_.empty()) {
    const auto& [witness, reason] = *delay_reasons_.begin();
    return fmt::format("witness {} has not answered: {}", context_.format_node(witness), reason);
  }
  if (!machine_.has_completed_round()) return "the witnesses have not answered yet";
  return describe_missing_replicas();
}

std::string DiskVerifier::describe_missing_replicas() const {
  const cluster::Topology& topology = context_.get_cluster().get_metadata()->get_topology();
  const std::set<Exclusion> exclusions = list_exclusions(topology);
  const auto describe_state = [&](NodeId peer) {
    const auto is_unconfirmed_waiver = [&](const Exclusion& exclusion) {
      return exclusion.node == peer && context_.initial_state.waivers.contains(exclusion);
    };
    if (std::ranges::any_of(exclusions, is_unconfirmed_waiver)) {
      return "has a waiver, which needs the metadata quorum";
    }
    if (!topology.nodes[peer].is_participant()) return "is being removed";
    if (!context_.get_cluster().is_node_up(peer)) return "is down";
    if (!topology.is_active(peer)) return "is suspended";
    if (machine_.get_state().evidence.witnesses_without_observations.contains(peer)) {
      return "has lost its observations of this disk together with its data";
    }
    return context_.unreachable_peers.contains(peer) ? "is unreachable" : "cannot replay";
  };
  std::string description;
  for (const NodeId peer : assessment_.missing_replicas) {
    description += fmt::format("replica {} {}; ", context_.format_node(peer), describe_state(peer));
  }
  return description +
         "the reachable nodes cannot prove that this disk is not an old copy; if no disk was "
         "restored from a copy, or each such node reports lost data, run the admin command "
         "confirm-disks, and otherwise see "
         "accept-data-loss";
}

bool DiskVerifier::awaits_only_down_replicas() const {
  const auto is_up = [this](NodeId peer) { return context_.get_cluster().is_node_up(peer); };
  return assessment_.has_verified_shared_span && !assessment_.unverified.has_whole_tables() &&
         assessment_.pull_sources.empty() &&
         std::ranges::none_of(assessment_.missing_replicas, is_up);
}

}  // namespace widecore::convergence
