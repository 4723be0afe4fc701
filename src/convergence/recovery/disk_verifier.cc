#include "convergence/recovery/disk_verifier.h"

#include "base/logging.h"
#include "convergence/purge/purge_service.h"
#include "convergence/repair/repair_service.h"

namespace widecore::convergence {
namespace {

constexpr Duration kFenceTimeout = 3s;
constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 200ms;
// For this long, a peer whose process is still starting counts as reachable although it is not up.
constexpr Duration kPeerStartTimeout = 5s;

// A witness that reports a failure of its own disk has checked the local one, and counts as down.
// Only older versions report disk_full.
bool is_disk_failure(const Error& error) {
  return error.code == ErrorCode::replica_failure || error.code == ErrorCode::disk_full;
}

}  // namespace

void DiskVerifier::start() {
  start_time_ = get_monotonic_time();
  context_.is_schema_confirmed = context_.get_metadata()->get_topology().count_participants() == 1;
  context_.rpc.register_call_handler<ObservationRequest>(
      std::bind_front(&DiskVerifier::handle_observation, this));
  spawn(SchedulingClass::system, run_verification());
}

Task<Result<>> DiskVerifier::request_fence(NodeId peer) {
  Result<FenceResponse> outcome = co_await context_.call_node(peer, FenceRequest{}, kFenceTimeout);
  context_.unreachable_peers.erase(peer);
  if (!outcome && (outcome.error().code == ErrorCode::connection_failed ||
                   outcome.error().code == ErrorCode::timeout)) {
    context_.unreachable_peers.insert(peer);
  }
  CO_ASSIGN_OR_RETURN(const FenceResponse response, std::move(outcome));
  TableSpans& peer_losses = context_.peer_losses[peer] = {};
  for (const Loss& loss : response.losses) peer_losses.add_span(loss.table_id, loss.span);
  context_.witness_epoch = std::max(context_.witness_epoch, response.epoch);
  if (context_.get_metadata()->get_epoch() < response.epoch) {
    co_return make_error(ErrorCode::not_ready, "the local metadata is before epoch {}",
                         response.epoch);
  }
  context_.is_schema_confirmed = true;
  co_return co_await compare_purge_state(peer, response.purge_state);
}

Task<> DiskVerifier::run_verification() {
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    if (co_await query_witnesses()) {
      if (TableSpans unverified = compute_unverified_spans(); unverified != context_.unverified) {
        context_.unverified = std::move(unverified);
        co_await context_.publish_restrictions();
      }
      if (!first_round_completion_.is_set() && !context_.unverified.is_empty()) {
        log_info("replicated ranges are not served until another replica has verified this disk");
      }
      first_round_completion_.set();
      if (context_.unverified.is_empty()) co_return;
    }
    co_await sleep_for(delay);
  }
}

// All fences precede the replays, so that no write with an acknowledgement of the previous process
// completes after a witness has chosen what to replay.
Task<bool> DiskVerifier::query_witnesses() {
  const std::set<NodeId> witnesses = list_pending_witnesses();
  bool is_complete = true;
  const auto record_outcome = [&](NodeId peer, Task<Result<>> request,
                                  std::set<NodeId>& succeeded_peers) -> Task<> {
    const Result<> outcome = co_await request;
    if (outcome) {
      succeeded_peers.insert(peer);
    } else if (is_reachable(peer, outcome.error())) {
      log_debug("waiting for witness {}: {}", peer, outcome.error().message);
      is_complete = false;
    }
  };
  WaitGroup requests;
  for (const NodeId peer : witnesses) {
    if (fenced_peers_.contains(peer)) continue;
    requests.spawn(record_outcome(peer, request_fence(peer), fenced_peers_));
  }
  co_await requests.wait();
  if (!is_complete) co_return false;
  for (const NodeId peer : witnesses) {
    if (!fenced_peers_.contains(peer)) continue;
    requests.spawn(record_outcome(peer, request_replay(peer), heard_peers_));
  }
  co_await requests.wait();
  // Newer metadata may have brought further witnesses.
  if (!is_complete) co_return false;
  co_return std::ranges::includes(witnesses, list_pending_witnesses());
}

// After a total loss everything is copied anyway.
Task<Result<>> DiskVerifier::request_replay(NodeId peer) {
  if (context_.has_total_loss()) co_return Result<>();
  CO_ASSIGN_OR_RETURN(const ReplayWaitResponse response,
                      co_await context_.call_node(peer, ReplayWaitRequest{}, kFenceTimeout));
  if (response.needs_pull && context_.pending_pull_sources.insert(peer).second) {
    co_await context_.publish_restrictions();
    spawn(pull_dropped_writes(peer));
  }
  co_return Result<>();
}

// Like every witness, one that is down is not waited for. A witness that has just answered may not
// be marked up yet, so the first attempts do not depend on that.
Task<> DiskVerifier::pull_dropped_writes(NodeId peer) {
  log_info("reads wait for a copy of the writes that {} has dropped from its backlog",
           context_.format_node(peer));
  const auto pull = [peer](const RecoveryCore& core) { return core.repair->pull_from_peer(peer); };
  const MonotonicTime first_attempts_end = get_monotonic_time() + kPeerStartTimeout;
  while (context_.get_cluster().is_node_up(peer) || get_monotonic_time() < first_attempts_end) {
    if (co_await context_.purge.learn_from_peer(peer) &&
        std::ranges::all_of(co_await context_.run_on_cores(pull),
                            &Result<RepairSummary>::has_value)) {
      break;
    }
    const auto response = co_await context_.call_node(peer, ReplayWaitRequest{}, kFenceTimeout);
    if (!response && is_disk_failure(response.error())) break;
    co_await sleep_for(kMaxRetryDelay);
  }
  context_.pending_pull_sources.erase(peer);
  co_await context_.publish_restrictions();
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
  return context_.get_cluster().is_node_up(peer) ||
         (error.code == ErrorCode::not_ready &&
          get_monotonic_time() - start_time_ < kPeerStartTimeout);
}

TableSpans DiskVerifier::compute_unverified_spans() const {
  const auto metadata = context_.get_metadata();
  TableSpans spans;
  if (heard_peers_.empty() && metadata->get_topology().count_participants() > 1) {
    spans.add_tables_from(metadata->get_schema().next_table_id);
  }
  const auto is_heard = [&](NodeId peer) { return heard_peers_.contains(peer); };
  for (const ReplicatedSpan& part : list_replicated_spans(*metadata)) {
    if (!part.other_replicas.empty() && std::ranges::none_of(part.other_replicas, is_heard)) {
      spans.add_span(part.table_id, part.span);
    }
  }
  return spans;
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
      // If the disk is an old copy, the peer's observation has added a loss that is not redundant.
      context_.add_loss_on_all_cores(
          {.table_id = part.table_id, .span = span, .is_damaged = true, .is_redundant = true});
    }
  }
  if (!is_behind) co_return Result<>();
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

// The witness forgets its evidence once it has the response, so the loss is saved first.
Task<Result<DiskPosition>> DiskVerifier::handle_observation(rpc::Endpoint source,
                                                            ObservationRequest request) {
  CO_RETURN_IF_ERROR(context_.check_sender(request.cluster_id));
  const std::optional<DiskPosition>& witnessed = request.last_position;
  if (witnessed && !context_.state.includes_position(*witnessed)) {
    context_.witness_epoch = std::max(context_.witness_epoch, request.epoch);
    context_.state.mark_boot_recovered(witnessed->boot_id);
    if (!context_.has_total_loss()) {
      context_.add_total_loss(false, fmt::format("{} has seen a later state of its disk",
                                                 format_socket_address(source.address)));
    }
  }
  if (witnessed && context_.has_total_loss()) context_.state.cover_earlier_boots(*witnessed);
  if (!witnessed || witnessed->boot_id != context_.state.boots.back().boot_id) {
    context_.state.is_last_boot_witnessed = true;
    CO_RETURN_IF_ERROR(co_await commit_losses());
  }
  co_return co_await context_.capture_position();
}

}  // namespace widecore::convergence
