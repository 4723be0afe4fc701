#include "convergence/recovery/disk_checker.h"

#include "base/logging.h"
#include "convergence/purge/purge_service.h"

namespace widecore::convergence {
namespace {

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

void DiskChecker::start() {
  context_.rpc.register_call_handler<ObservationRequest>(
      std::bind_front(&DiskChecker::handle_observation, this));
}

Result<> DiskChecker::compare_epoch(MetadataEpoch epoch) {
  context_.witness_epoch = std::max(context_.witness_epoch, epoch);
  if (context_.get_metadata()->get_epoch() >= epoch) return {};
  return make_error(ErrorCode::not_ready, "the local metadata is before epoch {}", epoch);
}

// Every replica raises its epoch before any raises the cutoff. A disk that lacks the epoch is from
// before the round, so it may hold rows whose tombstones no longer exist. After a known rollback
// the peer's epoch is enough: the round's remaining steps may still reach the peer during the pull.
// Only the tokens of that round are lost. The rest of their ring range may have had other replicas
// then, and this node may hold the only copy of a write there.
Task<Result<>> DiskChecker::compare_purge_state(NodeId peer, const PurgeState& peer_state) {
  if (context_.state.is_rebuilding || !context_.is_purge_state_known()) co_return Result<>();
  context_.remove_rebuilt_losses();  // No further copy follows for these.
  const bool has_added_gains = add_forgotten_gains();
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
      // The present disk can lack a round's epoch only until a replica raises that round's cutoff.
      const auto has_passed_cutoff = [](const RangePurgeState& local,
                                        const RangePurgeState& remote) {
        return remote.min_copy_epoch > local.epoch;
      };
      const bool predates_purge_round =
          !context_.purge.get_state()
               .list_matching_spans(peer_state, span, has_passed_cutoff)
               .empty();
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
  if (!is_behind) co_return has_added_gains ? co_await commit_losses() : Result<>();
  context_.state.missed_purge_state.merge_from(peer_state);
  if (has_new_damage) {
    log_warning("this disk is older than the purge horizon of {}, and will be rebuilt",
                context_.format_node(peer));
  }
  co_return co_await commit_losses();
}

// The leader does not repeat a copy stage that a later state of this disk has completed. An old
// disk may still have the rows from when the node last had a gained span.
bool DiskChecker::add_forgotten_gains() {
  const auto metadata = context_.get_metadata();
  const std::optional<cluster::Transition>& transition = metadata->get_topology().transition;
  if (!transition || transition->plan_epoch == context_.state.copying_plan_epoch ||
      transition->plan_epoch == checked_plan_epoch_ ||
      std::ranges::all_of(context_.state.losses, &Loss::is_redundant)) {
    return false;
  }
  checked_plan_epoch_ = transition->plan_epoch;
  for (const ReplicatedSpan& part : list_replicated_spans(*metadata)) {
    if (!part.is_gained) continue;
    context_.add_loss_on_all_cores(
        {.table_id = part.table_id, .span = part.span, .is_damaged = true});
  }
  return true;
}

// A failure of the local disk must not look like that of a witness.
Task<Result<>> DiskChecker::commit_losses() {
  Result<> committed = co_await context_.commit_losses();
  if (!committed) committed.error().code = ErrorCode::not_ready;
  co_return committed;
}

// The witness may stop before it has saved the present boot, and return any number of boots later.
void DiskChecker::retain_witnessed_boots(const Uuid& host_id, uint64_t last_boot_id) {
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

void DiskChecker::compare_position(const std::optional<DiskPosition>& witnessed,
                                   MetadataEpoch epoch, std::string_view witness_name) {
  if (!witnessed) return;
  if (!context_.state.includes_position(*witnessed)) {
    context_.witness_epoch = std::max(context_.witness_epoch, epoch);
    context_.state.record_missing_position(*witnessed);
    if (!context_.has_total_loss()) {
      context_.add_total_loss(false,
                              fmt::format("{} has seen a later state of its disk", witness_name));
    }
  }
  if (context_.has_total_loss()) context_.state.cover_earlier_boots(*witnessed);
}

// The witness forgets its evidence once it has the response, so the loss is saved first.
// Without a loss the save may fail: peers may need a pull from this disk, which must be checked for
// that even if it is full.
Task<Result<ObservationResponse>> DiskChecker::handle_observation(rpc::Endpoint source,
                                                                  ObservationRequest request) {
  CO_RETURN_IF_ERROR(context_.check_sender(request.cluster_id));
  const std::optional<DiskPosition>& witnessed = request.last_position;
  compare_position(witnessed, request.epoch, format_socket_address(source.address));
  if (!witnessed || witnessed->boot_id != context_.state.boots.back().boot_id) {
    retain_witnessed_boots(source.host_id, witnessed ? witnessed->boot_id : 0);
    const Result<> committed = co_await commit_losses();
    if (context_.has_total_loss()) CO_RETURN_IF_ERROR(committed);
  }
  // Read before the capture, so that the position includes the replays of the verification.
  const bool is_verified = context_.is_disk_verified() && context_.are_all_ranges_verified();
  DiskPosition position = co_await context_.capture_position();
  co_return ObservationResponse{std::move(position), !is_verified};
}

}  // namespace widecore::convergence
