#include "convergence/recovery/recovery_context.h"

#include "base/logging.h"
#include "convergence/recovery/verification_evidence.h"
#include "model/features.h"
#include "replication/catch_up/catch_up_service.h"
#include "runtime/position_file.h"
#include "runtime/reserved_file.h"

namespace widecore::convergence {
namespace {

constexpr Duration kMinPauseDuration = 5s;
// With fewer, a node also has no peer while one restarts beside a dead one, which must succeed.
constexpr size_t kMinIsolationMemberCount = 4;

// Whether the node has lost all peers, which may be writing without it.
bool is_isolated(const cluster::ClusterService& cluster) {
  const auto& metadata = cluster.get_metadata();
  const auto is_peer_up = [&](const cluster::NodeInfo& node) {
    return node.id != metadata->get_local_node_id() && node.is_participant() &&
           cluster.is_node_up(node.id);
  };
  return metadata == nullptr ||
         (std::ranges::none_of(metadata->get_nodes(), is_peer_up) &&
          metadata->get_topology().count_participants() >= kMinIsolationMemberCount);
}

// Call before the boot that starts at `positions` is added to `state`.
void update_unchecked_sequences(RecoveryState& state, const LogPositions& positions) {
  // A shortened log, or that of a new core count, reuses sequences.
  if (state.boots.empty() || !has_reached_positions(positions, state.boots.back().log_positions)) {
    state.first_unchecked_sequences.clear();
    for (Loss& loss : state.losses) loss.first_unrepaired_sequence = storage::LogSequence();
  }
  if (std::exchange(state.is_last_boot_checked, false)) {
    state.first_unchecked_sequences = positions;
    for (storage::LogSequence& sequence : state.first_unchecked_sequences) ++sequence;
    if (state.losses.empty()) state.may_have_backdated_writes = false;
  }
}

// `losses` must be ordered by Loss::get_sort_key().
void erase_losses(std::vector<Loss>& losses, std::vector<Loss> rebuilt_losses) {
  if (rebuilt_losses.empty()) return;
  std::ranges::sort(rebuilt_losses, {}, &Loss::get_sort_key);
  auto rebuilt = rebuilt_losses.begin();
  std::erase_if(losses, [&](const Loss& loss) {
    while (rebuilt != rebuilt_losses.end() && rebuilt->get_sort_key() < loss.get_sort_key())
      ++rebuilt;
    return rebuilt != rebuilt_losses.end() && *rebuilt == loss;
  });
}

ByteBuffer seal_without_losses(const RecoveryState& state,
                               const std::vector<Loss>& rebuilt_losses) {
  if (rebuilt_losses.empty()) return seal_recovery_state(state);
  RecoveryState reduced_state = state;
  erase_losses(reduced_state.losses, rebuilt_losses);
  return seal_recovery_state(reduced_state);
}

}  // namespace

RecoveryContext::RecoveryContext(rpc::RpcService& rpc_service,
                                 std::vector<RecoveryCore> recovery_cores,
                                 PurgeService& purge_service, std::string state_path)
    : rpc(rpc_service),
      cores(std::move(recovery_cores)),
      purge(purge_service),
      state_path_(std::move(state_path)) {}

Task<Result<>> RecoveryContext::load_state(bool has_saved_metadata) {
  const LogPositions positions = co_await run_on_cores(
      [](const RecoveryCore& core) { return core.store->get_durable_sequence(); });
  Result<RecoveryState> loaded = co_await load_recovery_state(state_path_);
  if (loaded) {
    state = std::move(*loaded);
    std::ranges::sort(state.losses, {}, &Loss::get_sort_key);
    if (state.is_layout_changing()) {
      for (const Loss& loss : std::exchange(state.losses, {})) add_loss_on_all_cores(loss);
    } else if (!state.boots.empty() &&
               !has_reached_positions(positions, state.boots.back().log_positions)) {
      add_total_loss(true, "a commit log ends before a position that it had synced");
      state.forget_observations();
    }
  } else if (loaded.error().code == ErrorCode::not_found &&
             std::ranges::max(positions) == storage::LogSequence{0}) {
    state.is_new = true;
    // This state is saved before any metadata.
    if (has_saved_metadata) state.forget_observations();
  } else if (loaded.error().code == ErrorCode::not_found ||
             loaded.error().code == ErrorCode::corruption) {
    add_total_loss(true, loaded.error().message);
    state.forget_observations();
  } else {
    co_return std::unexpected(loaded.error());
  }
  // Without its purge state, the disk could be from before a purge round and not show it.
  if (!is_purge_state_known()) add_total_loss(true, "its purge state is damaged");
  if (get_position_evidence().verdict == PositionVerdict::rolled_back && !has_total_loss_) {
    add_total_loss(false, "its position file shows a later state of its disk");
  }
  const auto has_lost_data = [](const RecoveryCore& core) -> uint8_t {
    return core.store->has_lost_data();
  };
  if (std::ranges::max(co_await run_on_cores(has_lost_data)) != 0 ||
      get_position_evidence().verdict == PositionVerdict::rolled_back) {
    state.forget_observations();
  }
  update_unchecked_sequences(state, positions);
  state.start_boot(get_random()(), positions);
  initial_state = state;
  CO_RETURN_IF_ERROR(co_await save_state());
  if (!state.is_first_boot()) co_return Result<>();
  // Its metadata will come from the log, and peers send it writes from its admission on.
  unwitnessed = {};
  co_await publish_restrictions();
  co_return Result<>();
}

Task<Result<>> RecoveryContext::save_state() {
  const Semaphore::Permit permit = co_await save_mutex_.acquire();
  const uint64_t gain_count = state.gain_count;
  const uint64_t loss_count = added_loss_count_;
  if (ByteBuffer contents = seal_without_losses(state, rebuilt_losses_);
      contents.view() != saved_contents_.view()) {
    saved_contents_.clear();
    const Result<> saved = co_await replace_reserved_file(state_path_, contents);
    has_save_error_ = !saved;
    CO_RETURN_IF_ERROR(saved);
    saved_contents_ = std::move(contents);
    saved_gain_count_ = gain_count;
  }
  record_unsaved_state(UnsavedState::loss, loss_count != added_loss_count_);
  co_return Result<>();
}

Task<> RecoveryContext::publish_restrictions() {
  const Semaphore::Permit permit = co_await publication_mutex_.acquire();
  std::vector<Restrictions> restrictions(cores.size(), {.unverified = unverified,
                                                        .lost = released,
                                                        .missed_purge_rounds = missed_purge_rounds,
                                                        .unwitnessed = unwitnessed,
                                                        .unchecked = unchecked});
  const bool predates_purge_round = std::ranges::any_of(state.losses, &Loss::predates_purge_round);
  for (Restrictions& core_restrictions : restrictions) {
    core_restrictions.predates_purge_round = predates_purge_round;
    if (!pending_pull_sources.empty()) core_restrictions.lost.add_tables_from(TableId());
    for (TableSpans* spans : {&core_restrictions.unverified, &core_restrictions.unwitnessed,
                              &core_restrictions.unchecked}) {
      spans->add_spans(unknown);
    }
  }
  for (const Loss& loss : state.losses) {
    restrictions[loss.core].lost.add_span(loss.table_id, loss.span);
    if (loss.is_damaged) restrictions[loss.core].damaged.add_span(loss.table_id, loss.span);
  }
  co_await run_on_cores([&](const RecoveryCore& core) {
    core.gate->install_restrictions(restrictions[get_core_id()]);
  });
}

Task<Result<>> RecoveryContext::commit_losses() {
  co_await publish_restrictions();
  has_new_losses.set();
  co_return co_await save_state();
}

Task<Result<>> RecoveryContext::request_repairs(std::set<NodeId> peers,
                                                replication::RepairCause cause) {
  if (peers.empty()) co_return Result<>();
  for (const Result<>& saved : co_await run_on_cores([&](const RecoveryCore& core) {
         replication::CatchUpService& catch_up = core.coordinator->get_catch_up();
         for (const NodeId peer : peers) catch_up.mark_for_repair(peer, cause);
         return catch_up.save_checkpoint();
       })) {
    CO_RETURN_IF_ERROR(saved);
  }
  co_return Result<>();
}

void RecoveryContext::remove_rebuilt_losses() {
  erase_losses(state.losses, std::exchange(rebuilt_losses_, {}));
}

void RecoveryContext::add_loss(const Loss& loss) {
  remove_rebuilt_losses();  // `loss` may equal one of them, and then needs another copy.
  ++added_loss_count_;
  record_unsaved_state(UnsavedState::loss, /*is_unsaved=*/true);
  if (loss_listener) loss_listener(loss);
  const auto position =
      std::ranges::lower_bound(state.losses, loss.get_sort_key(), {}, &Loss::get_sort_key);
  if (position == state.losses.end() || *position != loss) state.losses.insert(position, loss);
}

void RecoveryContext::add_loss_on_all_cores(Loss loss) {
  for (loss.core = 0; loss.core < cores.size(); ++loss.core) add_loss(loss);
}

void RecoveryContext::add_total_loss(bool is_damaged, std::string_view reason) {
  log_warning("this node has lost data, and will copy it from the other replicas: {}", reason);
  total_losses_.increment();
  has_total_loss_ = true;
  is_total_loss_pending = true;
  peers_observed_since_loss.clear();
  add_loss_on_all_cores({.is_damaged = is_damaged});
}

Task<DiskPosition> RecoveryContext::capture_position() {
  LogPositions positions = co_await run_on_cores(
      [](const RecoveryCore& core) { return core.store->get_durable_sequence(); });
  DiskPosition& boot = state.boots.back();
  std::ranges::transform(positions, boot.log_positions, boot.log_positions.begin(),
                         std::ranges::max);
  boot.gain_count = saved_gain_count_;
  const MonotonicTime now = get_monotonic_time();
  if (now - std::exchange(last_capture_time_, now) >= kMinPauseDuration) ++boot.pause_count;
  const bool was_isolated = std::exchange(was_isolated_, is_isolated(get_cluster()));
  if (was_isolated_ && !was_isolated) ++boot.pause_count;
  co_return boot;
}

void RecoveryContext::record_verification_progress() {
  state.is_last_boot_checked = are_all_ranges_verified() && !has_skipped_verification_;
  if (!is_feature_enabled(get_metadata()->get_schema(), Feature::strict_verification)) {
    return record_active_witnesses();
  }
  state.active_witnesses.reset();
  state.unverified_spans.clear();
}

void RecoveryContext::record_skipped_verification() {
  has_skipped_verification_ = true;
  state.may_have_backdated_writes = true;
}

Task<Result<>> RecoveryContext::pass_log_barrier() {
  if (barrier_exclusions) co_return Result<>();
  CO_RETURN_IF_ERROR(co_await get_cluster().pass_log_barrier());
  if (!barrier_exclusions) barrier_exclusions = list_exclusions(get_metadata()->get_topology());
  co_return Result<>();
}

void RecoveryContext::record_active_witnesses() {
  if (unverified.has_whole_tables() || !unknown.is_empty() || !pending_pull_sources.empty()) {
    auto witnesses = initial_state.active_witnesses.value_or(std::map<NodeId, ObservationRun>());
    for (const auto& [peer, run] : active_witnesses) {
      if (run == ObservationRun()) witnesses[peer] = run;
    }
    state.active_witnesses = std::move(witnesses);
    state.unverified_spans = initial_state.unverified_spans;
    return;
  }
  state.active_witnesses = active_witnesses;
  state.unverified_spans = unverified.get_spans();
}

std::string RecoveryContext::format_node(NodeId id) const {
  const auto metadata = get_metadata();
  const cluster::NodeInfo& node = metadata->get_node(id);
  std::string address = format_socket_address(node.address);
  // A member that is down keeps its last address, which another may have taken.
  const auto has_same_address = [&](const cluster::NodeInfo& other) {
    return other.id != id && other.is_participant() && other.address == node.address;
  };
  if (!node.is_participant() || std::ranges::none_of(metadata->get_nodes(), has_same_address))
    return address;
  return fmt::format("{} (host id {})", address, format_uuid(node.host_id));
}

Result<> RecoveryContext::check_sender(const Uuid& cluster_id, NodeId node) const {
  const cluster::Topology& topology = get_cluster().get_metadata()->get_topology();
  if (cluster_id != topology.cluster_id) {
    return make_error(ErrorCode::unauthorized, "the sender belongs to cluster {}, not to {}",
                      format_uuid(cluster_id), format_uuid(topology.cluster_id));
  }
  if (node < topology.nodes.size()) return {};
  return make_error(ErrorCode::not_ready, "node {} is not in the local metadata yet", node);
}

}  // namespace widecore::convergence
