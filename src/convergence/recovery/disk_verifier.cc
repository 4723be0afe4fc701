#include "convergence/recovery/disk_verifier.h"

#include <ranges>

#include "base/logging.h"
#include "cluster/suspension.h"
#include "convergence/purge/purge_service.h"
#include "convergence/repair/repair_service.h"
#include "replication/write_limits.h"

namespace widecore::convergence {
namespace {

constexpr Duration kFenceTimeout = 3s;
constexpr Duration kRelayTimeout = 7s;
constexpr Duration kAcceptanceTimeout = 15s;
constexpr Duration kHandoverWaitTimeout = 1s;
constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 200ms;
// For this long, a peer whose process is still starting counts as reachable although it is not up.
constexpr Duration kPeerStartTimeout = 5s;

// A witness that reports a failure of its own disk has checked the local one, and counts as down.
bool is_disk_failure(const Error& error) {
  return error.code == ErrorCode::replica_failure || error.code == ErrorCode::disk_full;
}

bool is_link_failure(const Error& error) {
  return error.code == ErrorCode::connection_failed || error.code == ErrorCode::timeout;
}

// A witness's own observation proves that it has not paused since, so the saved pause_count, which
// a file of version 1 lacks, is not compared.
bool is_observer_active(const RecoveryState& state, NodeId witness,
                        const InheritedObservation& observation) {
  if (!observation.witnesses.empty()) {
    return state.has_active_witness(observation.observer, observation.run);
  }
  return state.active_witnesses && state.active_witnesses->contains(witness) &&
         state.active_witnesses->at(witness).boot_id == observation.run.boot_id;
}

// Returns Loss::first_unrepaired_sequence by core, for the rounds of `peer_state` in `span` that
// the disk lacks. It is empty if an earlier boot has found them, and so ran after the disk's
// return.
LogPositions find_unrepaired_sequences(const RecoveryState& state, const PurgeState& peer_state,
                                       TokenSpan span) {
  const auto is_known = [](const RangePurgeState& missed, const RangePurgeState& remote) {
    return remote.min_copy_epoch <= missed.epoch;
  };
  if (!state.missed_purge_state.list_matching_spans(peer_state, span, is_known).empty()) return {};
  return state.first_unchecked_sequences;
}

}  // namespace

void DiskVerifier::start() {
  start_time_ = get_monotonic_time();
  for (const auto& [table_id, spans] : context_.initial_state.unverified_spans) {
    for (const TokenSpan span : spans) previously_unverified_.add_span(table_id, span);
  }
  context_.is_schema_confirmed = context_.get_metadata()->get_topology().count_participants() == 1;
  context_.rpc.register_call_handler<ObservationRequest>(
      std::bind_front(&DiskVerifier::handle_observation, this));
  spawn(SchedulingClass::system, run_verification());
}

Task<Result<>> DiskVerifier::request_fence(NodeId peer) {
  Result<FenceResponse> outcome = co_await context_.call_node(peer, FenceRequest{}, kFenceTimeout);
  context_.unreachable_peers.erase(peer);
  if (!outcome && is_link_failure(outcome.error())) context_.unreachable_peers.insert(peer);
  CO_ASSIGN_OR_RETURN(FenceResponse response, std::move(outcome));
  // An earlier release reports its boot only in an observation, which fails if its disk is full.
  if (!response.position && !fenced_peers_.contains(peer)) {
    const auto position = co_await context_.call_node(peer, ObservationRequest{}, kFenceTimeout);
    if (!position && is_link_failure(position.error())) co_return std::unexpected(position.error());
    if (position) response.position = *position;
  }
  const RecoveryState& initial_state = context_.initial_state;
  const bool was_absent = initial_state.has_active_witness(peer, {});
  if ((response.is_new_neighbor && !was_absent) ||
      (response.position &&
       initial_state.has_active_witness(peer, response.position->get_observation_run()))) {
    continuous_peers_.insert({peer, {}});
  }
  for (const InheritedObservation& observation : response.inherited_observations) {
    if (is_observer_active(initial_state, peer, observation) &&
        observation.position.boot_id == initial_state.verified_boot_id &&
        context_.state.includes_position(observation.position)) {
      continuous_peers_.emplace(peer, observation.witnesses);
    }
  }
  if (response.position) context_.active_witnesses[peer] = response.position->get_observation_run();
  TableSpans& peer_losses = context_.peer_losses[peer] = {};
  for (const Loss& loss : response.losses) peer_losses.add_span(loss.table_id, loss.span);
  CO_RETURN_IF_ERROR(compare_epoch(response.epoch));
  context_.is_schema_confirmed = true;
  CO_RETURN_IF_ERROR(co_await compare_purge_state(peer, response.purge_state));
  co_await context_.purge.get_clock().measure_first_peer(peer);
  co_return Result<>();
}

Result<> DiskVerifier::compare_epoch(cluster::Epoch epoch) {
  context_.witness_epoch = std::max(context_.witness_epoch, epoch);
  if (context_.get_metadata()->get_epoch() >= epoch) return {};
  return make_error(ErrorCode::not_ready, "the local metadata is before epoch {}", epoch);
}

Task<> DiskVerifier::run_verification() {
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    if (co_await query_witnesses()) {
      co_await update_restrictions();
      if (!first_round_completion_.is_set()) {
        if (!context_.unverified.is_empty()) {
          log_info(
              "replicated ranges are not served until another replica has verified this disk: {}",
              wait_reason_);
        }
        spawn(confirm_schema());
      }
      first_round_completion_.set();
      if (context_.unverified.is_empty()) {
        completion_.set();
      } else {
        completion_.reset();
      }
      if (context_.is_disk_verified() && !context_.first_unknown_table_id) {
        if (context_.provisionally_verified.is_empty()) break;
        if (co_await wait_for_removal_outcome()) break;
      }
    }
    if (is_removal_cancelled()) co_await restrict_provisional_spans();
    co_await sleep_for(delay);
  }
}

Task<bool> DiskVerifier::wait_for_removal_outcome() {
  const auto is_removed = [this](NodeId id) {
    return context_.get_metadata()->get_node(id).state == cluster::MemberState::removed;
  };
  while (!is_removal_cancelled()) {
    if (std::ranges::all_of(removing_replicas_, is_removed)) {
      context_.provisionally_verified = {};
      co_await publish_progress();
      co_return true;
    }
    co_await context_.get_cluster().wait_for_epoch(context_.get_metadata()->get_epoch() + 1,
                                                   kNoDeadline);
  }
  co_return false;
}

bool DiskVerifier::is_removal_cancelled() const {
  return std::ranges::any_of(removing_replicas_, [this](NodeId id) {
    return context_.get_metadata()->get_node(id).is_participant();
  });
}

Task<> DiskVerifier::restrict_provisional_spans() {
  const TableSpans provisional_spans = std::exchange(context_.provisionally_verified, {});
  if (provisional_spans.is_empty()) co_return;
  for (TableSpans* spans : {&context_.unverified, &context_.unwitnessed, &context_.unchecked}) {
    spans->add_spans(provisional_spans);
  }
  wait_reason_ = describe_missing_replicas();
  completion_.reset();
  co_await context_.publish_restrictions();
}

// Call right after query_witnesses() has returned true.
Task<> DiskVerifier::update_restrictions() {
  const auto metadata = context_.get_metadata();
  wait_reason_ = describe_missing_replicas();
  TableSpans unverified = compute_unverified_spans(heard_peers_);
  if (accepts_missing_witnesses_ && !std::exchange(unverified, {}).is_empty()) {
    context_.has_skipped_verification = true;
    context_.state.may_have_backdated_writes = true;
    log_warning("serving without a complete verification: {}", wait_reason_);
  }
  removing_replicas_.clear();
  for (const cluster::NodeInfo& node : metadata->get_nodes()) {
    if (node.state == cluster::MemberState::removing) removing_replicas_.insert(node.id);
  }
  TableSpans provisional_spans = compute_provisional_spans();
  std::optional<TableId> first_unknown_table_id;
  if (!is_schema_complete()) first_unknown_table_id = metadata->get_schema().next_table_id;
  const std::set<NodeId> failed_sources = std::exchange(failed_pull_sources_, {});
  if (unverified == context_.unverified && failed_sources.empty() &&
      provisional_spans == context_.provisionally_verified &&
      first_unknown_table_id == context_.first_unknown_table_id) {
    co_return;
  }
  // Once this node serves, the operator may stop another.
  co_await handover_.request_handovers(list_replica_neighbors(*metadata), heard_peers_)
      .wait_until(get_monotonic_time() + kHandoverWaitTimeout);
  context_.unverified = std::move(unverified);
  context_.provisionally_verified = std::move(provisional_spans);
  context_.first_unknown_table_id = first_unknown_table_id;
  for (const NodeId peer : failed_sources) context_.pending_pull_sources.erase(peer);
  co_await publish_progress();
}

// Any member that has not been heard may share a later table with this node, and be the only one
// that knows of a rollback.
bool DiskVerifier::is_schema_complete() const {
  const auto metadata = context_.get_metadata();
  const auto is_heard = [&](const cluster::NodeInfo& node) {
    return !node.is_participant() || node.id == metadata->get_local_node_id() ||
           heard_peers_.contains(node.id);
  };
  return has_committed_schema_ || accepts_missing_witnesses_ || is_rollback_harmless() ||
         std::ranges::any_of(std::views::keys(continuous_peers_),
                             [&](NodeId peer) { return heard_peers_.contains(peer); }) ||
         std::ranges::all_of(metadata->get_nodes(), is_heard);
}

Task<> DiskVerifier::confirm_schema() {
  while (!has_committed_schema_ &&
         (context_.first_unknown_table_id || !context_.is_disk_verified())) {
    if (!is_schema_complete()) {
      has_committed_schema_ = (co_await context_.get_cluster().catch_up_with_log()).has_value();
    }
    co_await sleep_for(kMaxRetryDelay);
  }
}

// If the save fails, the next start only waits for more witnesses.
Task<> DiskVerifier::publish_progress() {
  context_.record_active_witnesses();
  handover_.record_initial_neighbors(list_replica_neighbors(*context_.get_metadata()));
  co_await context_.publish_restrictions();
  static_cast<void>(co_await context_.save_state());
}

Task<Result<size_t>> DiskVerifier::accept_missing_witnesses() {
  if (context_.is_disk_verified()) co_return 0;
  accepts_missing_witnesses_ = true;
  if (!co_await completion_.wait_for(kAcceptanceTimeout)) {
    accepts_missing_witnesses_ = false;
    co_return make_error(ErrorCode::not_ready, "{}", wait_reason_);
  }
  co_return std::ranges::count_if(
      list_replicated_spans(*context_.get_metadata()),
      [&](const ReplicatedSpan& part) { return !is_span_verified(part, heard_peers_); });
}

std::string DiskVerifier::get_wait_reason() const {
  if (!context_.unverified.is_empty() || context_.pending_pull_sources.empty()) return wait_reason_;
  return fmt::format("the writes that {} has dropped from its backlog are not copied yet",
                     context_.format_node(*context_.pending_pull_sources.begin()));
}

// All fences precede the replays, so that no write with an acknowledgement of the previous process
// completes after a witness has chosen what to replay.
Task<bool> DiskVerifier::query_witnesses() {
  const std::set<NodeId> witnesses = list_pending_witnesses();
  std::set<NodeId> disconnected_peers;
  bool is_complete = true;
  const auto record_wait = [&](NodeId peer, const Error& error) {
    wait_reason_ =
        fmt::format("witness {} has not been heard: {}", context_.format_node(peer), error.message);
    log_debug("{}", wait_reason_);
    is_complete = false;
  };
  const auto record_outcome = [&](NodeId peer, Task<Result<>> request,
                                  std::set<NodeId>& succeeded_peers) -> Task<> {
    const Result<> outcome = co_await request;
    if (outcome) {
      succeeded_peers.insert(peer);
    } else if (is_reachable(peer, outcome.error())) {
      // Without a fence, only that time ends the writes that the previous process acknowledged.
      if (is_link_failure(outcome.error()) &&
          get_monotonic_time() - start_time_ > replication::kMaxWriteRoundDuration) {
        disconnected_peers.insert(peer);
      } else {
        record_wait(peer, outcome.error());
      }
    }
  };
  WaitGroup requests;
  for (const NodeId peer : witnesses) {
    if (fenced_peers_.contains(peer)) continue;
    requests.spawn(record_outcome(peer, request_fence(peer), fenced_peers_));
  }
  co_await requests.wait();
  if (TableSpans spans = compute_unverified_spans(fenced_peers_);
      spans != context_.unwitnessed || (is_complete && spans != context_.unchecked)) {
    if (is_complete) context_.unchecked = spans;
    context_.unwitnessed = std::move(spans);
    co_await context_.publish_restrictions();
  }
  if (!is_complete) co_return false;
  for (const NodeId peer : witnesses) {
    if (!fenced_peers_.contains(peer)) continue;
    requests.spawn(record_outcome(peer, request_replay(peer), heard_peers_));
  }
  co_await requests.wait();
  if (!is_complete) co_return false;
  for (const NodeId peer : disconnected_peers) {
    if (const Result<> relayed = co_await request_relays(peer); !relayed) {
      record_wait(peer, relayed.error());
    }
  }
  if (!is_complete) co_return false;
  // Newer metadata may have brought further witnesses.
  co_return std::ranges::includes(witnesses, list_pending_witnesses());
}

// After a total loss everything is copied anyway.
Task<Result<>> DiskVerifier::request_replay(NodeId peer) {
  if (context_.has_total_loss()) co_return Result<>();
  CO_ASSIGN_OR_RETURN(const ReplayWaitResponse response,
                      co_await context_.call_node(peer, ReplayWaitRequest{}, kFenceTimeout));
  co_await handle_replay_response(peer, response);
  co_return Result<>();
}

Task<> DiskVerifier::handle_replay_response(NodeId peer, ReplayWaitResponse response) {
  if (!response.needs_pull) co_return;
  if (context_.pending_pull_sources.insert(peer).second || failed_pull_sources_.erase(peer) != 0) {
    co_await context_.publish_restrictions();
    spawn(pull_dropped_writes(peer));
  }
}

// A range without a heard replica stays unverified anyway.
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
      if (!heard_peers_.contains(relay) || std::ranges::count(part.gaining_replicas, relay) != 0)
        continue;
      if (!responses.contains(relay)) {
        responses.emplace(relay, co_await context_.call_node(relay, RelayRequest{.source = source},
                                                             kRelayTimeout));
      }
      const Result<ReplayWaitResponse>& response = responses.at(relay);
      if (response) {
        co_await handle_replay_response(relay, *response);
        relayed = {};
        break;
      }
      relayed = make_error(ErrorCode::not_ready,
                           "it is up but unreachable, and {} cannot relay its writes: {}",
                           context_.format_node(relay), response.error().message);
    }
    CO_RETURN_IF_ERROR(relayed);
  }
  // Only a range without a continuous witness needs these, so a failure delays no other.
  for (const auto& [relay, response] : responses) {
    if (!response || compute_unverified_spans(heard_peers_).is_empty()) continue;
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
  compare_position(report.last_position, report.epoch, context_.format_node(source));
  if (context_.has_total_loss()) CO_RETURN_IF_ERROR(co_await commit_losses());
  CO_RETURN_IF_ERROR(compare_epoch(report.epoch));
  CO_RETURN_IF_ERROR(co_await compare_purge_state(source, report.purge_state));
  relayed_checks_.emplace(source, relay);
  co_return Result<>();
}

// If the pull fails, `peer` no longer counts as heard, so the other witnesses must suffice. One
// that has just answered may not be marked up yet, so the first attempts do not depend on that.
Task<> DiskVerifier::pull_dropped_writes(NodeId peer) {
  log_info("reads wait for a copy of the writes that {} has dropped from its backlog",
           context_.format_node(peer));
  const auto pull = [peer](const RecoveryCore& core) { return core.repair->pull_from_peer(peer); };
  const MonotonicTime first_attempts_end = get_monotonic_time() + kPeerStartTimeout;
  while (context_.get_cluster().is_node_up(peer) || get_monotonic_time() < first_attempts_end) {
    if (co_await context_.purge.learn_from_peer(peer) &&
        std::ranges::all_of(co_await context_.run_on_cores(pull),
                            &Result<RepairSummary>::has_value)) {
      context_.pending_pull_sources.erase(peer);
      co_return co_await context_.publish_restrictions();
    }
    const auto response = co_await context_.call_node(peer, ReplayWaitRequest{}, kFenceTimeout);
    if (!response && is_disk_failure(response.error())) break;
    co_await sleep_for(kMaxRetryDelay);
  }
  heard_peers_.erase(peer);
  failed_pull_sources_.insert(peer);
}

// Without neighbors, any peer can tell whether the local schema lacks tables.
std::set<NodeId> DiskVerifier::list_pending_witnesses() const {
  const auto metadata = context_.get_metadata();
  std::set<NodeId> witnesses = list_replica_neighbors(*metadata);
  const size_t node_count = metadata->get_nodes().size();
  for (size_t distance = 1; distance < node_count && heard_peers_.empty(); ++distance) {
    const NodeId peer = (metadata->get_local_node_id() + distance) % node_count;
    if (!context_.get_cluster().is_node_up(peer)) continue;
    witnesses.insert(peer);
    break;
  }
  std::erase_if(witnesses, [&](NodeId peer) { return heard_peers_.contains(peer); });
  return witnesses;
}

bool DiskVerifier::is_reachable(NodeId peer, const Error& error) const {
  if (is_disk_failure(error)) return false;
  const bool may_be_starting = get_monotonic_time() - start_time_ < kPeerStartTimeout;
  // A suspended witness checks the disk, but cannot replay until it has resumed.
  if (!may_be_starting && fenced_peers_.contains(peer) &&
      !context_.get_metadata()->get_topology().is_active(peer)) {
    return false;
  }
  return context_.get_cluster().is_node_up(peer) ||
         (error.code == ErrorCode::not_ready && may_be_starting);
}

bool DiskVerifier::is_rollback_harmless() const {
  return context_.has_total_loss() || context_.state.boots.back().boot_number == 1;
}

bool DiskVerifier::is_span_verified(const ReplicatedSpan& part,
                                    const std::set<NodeId>& witnesses) const {
  return is_span_verified(part, witnesses, context_.get_metadata()->get_topology());
}

bool DiskVerifier::is_span_verified(const ReplicatedSpan& part, const std::set<NodeId>& witnesses,
                                    const cluster::Topology& topology) const {
  const auto is_heard = [&](NodeId peer) {
    const auto has_relayed = [&](NodeId relay) {
      return relayed_checks_.contains({peer, relay}) && witnesses.contains(relay) &&
             std::ranges::count(part.gaining_replicas, relay) == 0;
    };
    return witnesses.contains(peer) || std::ranges::any_of(part.other_replicas, has_relayed);
  };
  if (part.other_replicas.empty()) return true;
  if (std::ranges::none_of(part.other_replicas, is_heard)) return false;
  // Before the handover, every write has a quorum of the current replicas.
  const bool is_in_handover = part.is_moving && part.placement->are_reads_joint();
  std::vector<NodeId> holders = part.other_replicas;
  if (!is_in_handover) {
    for (const NodeId peer : part.gaining_replicas) std::erase(holders, peer);
  }
  const auto is_holder = [&](NodeId peer) { return std::ranges::count(holders, peer) != 0; };
  const auto is_continuous = [&](const auto& entry) {
    const auto& [peer, predecessors] = entry;
    return is_heard(peer) && is_holder(peer) && std::ranges::all_of(predecessors, is_holder);
  };
  const bool was_verified = !previously_unverified_.overlaps_span(part.table_id, part.span);
  if (is_rollback_harmless() ||
      (was_verified && std::ranges::any_of(continuous_peers_, is_continuous)) ||
      std::ranges::all_of(holders, is_heard)) {
    return true;
  }
  return !is_in_handover &&
         cluster::intersects_quorums_of(topology, *part.placement, part.span.last,
                                        context_.get_metadata()->get_local_node_id(), is_heard);
}

TableSpans DiskVerifier::compute_provisional_spans() const {
  if (removing_replicas_.empty() || accepts_missing_witnesses_) return {};
  const auto metadata = context_.get_metadata();
  cluster::Topology topology = metadata->get_topology();
  for (const NodeId id : removing_replicas_)
    topology.nodes[id].state = cluster::MemberState::normal;
  TableSpans spans;
  for (ReplicatedSpan& part : list_replicated_spans(*metadata)) {
    if (part.is_gained || part.dead_replicas.empty() || !is_span_verified(part, heard_peers_)) {
      continue;
    }
    std::ranges::copy(part.dead_replicas, std::back_inserter(part.other_replicas));
    if (!is_span_verified(part, heard_peers_, topology)) spans.add_span(part.table_id, part.span);
  }
  return spans;
}

TableSpans DiskVerifier::compute_unverified_spans(const std::set<NodeId>& witnesses) const {
  const auto metadata = context_.get_metadata();
  TableSpans spans;
  for (const ReplicatedSpan& part : list_replicated_spans(*metadata)) {
    if (!is_span_verified(part, witnesses)) spans.add_span(part.table_id, part.span);
  }
  // The local schema may lack tables that an earlier process has written to.
  if (heard_peers_.empty() ? metadata->get_topology().count_participants() > 1
                           : !spans.is_empty() && continuous_peers_.empty()) {
    spans.add_tables_from(metadata->get_schema().next_table_id);
  }
  return spans;
}

std::string DiskVerifier::describe_missing_replicas() const {
  const auto metadata = context_.get_metadata();
  std::set<NodeId> replicas;
  for (const ReplicatedSpan& part : list_replicated_spans(*metadata)) {
    if (is_span_verified(part, heard_peers_)) continue;
    replicas.insert(part.other_replicas.begin(), part.other_replicas.end());
  }
  const auto describe_state = [&](NodeId peer) {
    if (!context_.get_cluster().is_node_up(peer)) return "is down";
    if (!metadata->get_topology().is_active(peer)) return "is suspended";
    return context_.unreachable_peers.contains(peer) ? "is unreachable" : "cannot replay";
  };
  std::string description;
  for (const NodeId peer : replicas) {
    if (heard_peers_.contains(peer)) continue;
    description += fmt::format("replica {} {}; ", context_.format_node(peer), describe_state(peer));
  }
  return description +
         "no reachable replica has been observing this node since its last run, so the disk may be "
         "an old copy; see the admin command accept-data-loss";
}

// Every replica raises its epoch before any raises the fence. A disk that lacks the epoch is from
// before the round, so it may hold rows whose tombstones no longer exist. After a known rollback
// the peer's epoch is enough: the round's remaining steps may still reach the peer during the pull.
// Only the tokens of that round are lost. The rest of their ring range may have had other replicas
// then, and this node may hold the only copy of a write there.
Task<Result<>> DiskVerifier::compare_purge_state(NodeId peer, const PurgeState& peer_state) {
  if (context_.state.is_rebuilding || !context_.is_purge_state_known()) co_return Result<>();
  // Gained spans are among them, and their rounds did not include this node.
  TableSpans known_damage;
  for (const Loss& loss : context_.state.losses) {
    if (loss.is_damaged) known_damage.add_span(loss.table_id, loss.span);
  }
  bool is_behind = false;
  bool has_new_damage = false;
  for (const ReplicatedSpan& part : list_replicated_spans(*context_.get_metadata())) {
    if (part.is_gained) continue;
    const auto has_missed_round = [&](const RangePurgeState& local, const RangePurgeState& remote) {
      if (context_.is_total_loss_pending) return remote.epoch > local.epoch;
      // This node need not have taken part in rounds from before the table existed.
      return part.table_id < remote.horizon.table_id_limit && remote.min_copy_epoch > local.epoch;
    };
    const std::vector<TokenSpan> spans =
        context_.purge.get_state().list_matching_spans(peer_state, part.span, has_missed_round);
    if (spans.empty()) continue;
    is_behind = true;
    if (!context_.missed_purge_rounds.overlaps_span(part.table_id, part.span)) {
      context_.missed_purge_rounds.add_span(part.table_id, part.span);
    }
    for (const TokenSpan span : spans) {
      has_new_damage |= !known_damage.overlaps_span(part.table_id, span);
      // The present disk can lack a round's epoch only until a replica raises that round's fence.
      const auto is_fenced = [](const RangePurgeState& local, const RangePurgeState& remote) {
        return remote.min_copy_epoch > local.epoch;
      };
      const bool predates_purge_round =
          !context_.purge.get_state().list_matching_spans(peer_state, span, is_fenced).empty();
      // If the disk is an old copy, the peer's observation has added a loss that is not redundant.
      Loss loss{.table_id = part.table_id,
                .span = span,
                .is_damaged = true,
                .is_redundant = true,
                .predates_purge_round = predates_purge_round};
      LogPositions sequences;
      if (predates_purge_round)
        sequences = find_unrepaired_sequences(context_.initial_state, peer_state, span);
      sequences.resize(context_.cores.size());
      for (; loss.core < sequences.size(); ++loss.core) {
        loss.first_unrepaired_sequence = sequences[loss.core];
        context_.add_loss(loss);
      }
    }
  }
  if (!is_behind) co_return Result<>();
  context_.state.missed_purge_state.merge_from(peer_state);
  if (has_new_damage) {
    log_warning("this disk is older than the purge horizon of {}, and will be rebuilt",
                context_.format_node(peer));
  }
  co_return co_await commit_losses();
}

// A failure of the local disk must not look like that of a witness.
Task<Result<>> DiskVerifier::commit_losses() {
  Result<> committed = co_await context_.commit_losses();
  if (!committed) committed.error().code = ErrorCode::not_ready;
  co_return committed;
}

// The witness may stop before it has saved the present boot, and return any number of boots later.
void DiskVerifier::retain_witnessed_boots(const Uuid& host_id, uint64_t last_boot_id) {
  RecoveryState& state = context_.state;
  const auto metadata = context_.get_metadata();
  for (const cluster::NodeInfo& node : metadata->get_nodes()) {
    if (node.state == cluster::MemberState::removed &&
        state.boots_by_witness.contains(node.host_id) &&
        metadata->get_topology().find_node_by_host_id(node.host_id) == nullptr) {
      state.boots_by_witness.erase(node.host_id);
    }
  }
  state.boots_by_witness[host_id] = {last_boot_id, state.boots.back().boot_id};
}

void DiskVerifier::compare_position(const std::optional<DiskPosition>& witnessed,
                                    cluster::Epoch epoch, std::string_view witness_name) {
  if (!witnessed) return;
  if (!context_.state.includes_position(*witnessed)) {
    context_.witness_epoch = std::max(context_.witness_epoch, epoch);
    context_.state.mark_boot_recovered(witnessed->boot_id);
    if (!context_.has_total_loss()) {
      context_.add_total_loss(false,
                              fmt::format("{} has seen a later state of its disk", witness_name));
    }
  }
  if (context_.has_total_loss()) context_.state.cover_earlier_boots(*witnessed);
}

// The witness forgets its evidence once it has the response, so the loss is saved first.
// Without a loss the save may fail: peers may need a pull from this disk, which must be checked for
// that even if it is full. If no later save succeeds, the next start counts as a rollback.
Task<Result<DiskPosition>> DiskVerifier::handle_observation(rpc::Endpoint source,
                                                            ObservationRequest request) {
  CO_RETURN_IF_ERROR(context_.check_sender(request.cluster_id));
  const std::optional<DiskPosition>& witnessed = request.last_position;
  compare_position(witnessed, request.epoch, format_socket_address(source.address));
  if (!witnessed || witnessed->boot_id != context_.state.boots.back().boot_id) {
    retain_witnessed_boots(source.host_id, witnessed ? witnessed->boot_id : 0);
    context_.state.is_last_boot_witnessed = true;
    const Result<> committed = co_await commit_losses();
    if (context_.has_total_loss()) CO_RETURN_IF_ERROR(committed);
  }
  co_return co_await context_.capture_position();
}

}  // namespace widecore::convergence
