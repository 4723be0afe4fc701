#include "convergence/topology/transition_participant.h"

#include "base/logging.h"
#include "convergence/recovery/concurrent_copies.h"
#include "convergence/repair/repair_service.h"
#include "model/features.h"
#include "replication/catch_up/catch_up_service.h"

namespace widecore::convergence {
namespace {

using cluster::TransitionStage;
using replication::DeliveryState;
using replication::RepairCause;

constexpr Duration kResponseDelay = 500ms;
constexpr Duration kRetryDelay = 50ms;
// Reads of moving ranges compare digests during the handover, so its waits start with a short
// delay, which doubles up to kRetryDelay.
constexpr Duration kMinPollDelay = 1ms;
// Reads that were planned with the old placement have expired after this time.
constexpr Duration kReleasedRangeGuardTime = 10min;
constexpr Duration kMissedCleanupRetryDelay = 5s;
constexpr size_t kConcurrentProbeCount = 64;
// An earlier peer answers a probe of a large span with data, whose total nothing would bound.
constexpr uint16_t kProbeProtocolVersion = 8;

bool has_stable_ranges(const cluster::ClusterMetadata& metadata) {
  const cluster::Topology& topology = metadata.get_topology();
  return !topology.transition && topology.is_active(metadata.get_local_node_id());
}

// Whether `current` has a token that `initial` lacks, in a table of both.
bool has_new_foreign_token(const SpansByTable& initial, const SpansByTable& current) {
  for (const auto& [table_id, spans] : current) {
    const auto entry = initial.find(table_id);
    if (entry == initial.end()) continue;
    for (const TokenSpan span : spans) {
      const auto old_span =
          std::ranges::lower_bound(entry->second, span.last, {}, &TokenSpan::last);
      if (old_span == entry->second.end() || old_span->first > span.first) return true;
    }
  }
  return false;
}

// A gained span is a loss that recovery fills. It counts as damaged, because late writes from when
// the node last had the span may have survived its cleanup.
void add_gained_span(RecoveryContext& context, TableId table_id, TokenSpan span) {
  context.add_loss_on_all_cores(
      {.table_id = table_id, .span = span, .is_damaged = true, .is_redundant = true});
  ++context.state.gain_count;
}

// Ends early if `placement_epoch` is no longer the present one.
Task<Result<>> discard_spans(RecoveryContext& context, const SpansByTable& table_spans,
                             MetadataEpoch placement_epoch) {
  const auto discard_on_core = [&](const RecoveryCore& core) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await core.store->flush_memtables());
    for (const auto& [table_id, spans] : table_spans) {
      // A later transition may be giving the spans back.
      if (core.cluster->get_metadata()->get_topology().placement_epoch != placement_epoch) {
        co_return Result<>();
      }
      // Concurrent discards share a flush, and the wait for one compaction step.
      std::vector<Task<Result<>>> discards;
      for (const TokenSpan span : spans) {
        if (core.store->get_stored_bytes(table_id, span) == 0) continue;
        discards.push_back(core.store->discard_span(span, table_id));
      }
      CO_RETURN_IF_ERROR(co_await when_all_succeed(std::move(discards)));
    }
    co_return Result<>();
  };
  for (const Result<>& result : co_await context.run_on_cores(discard_on_core)) {
    CO_RETURN_IF_ERROR(result);
  }
  co_return Result<>();
}

std::string describe_broken_links(const RecoveryContext& context) {
  std::string description;
  for (const NodeId peer : context.unreachable_peers) {
    description += fmt::format(", and it cannot reach {}", context.format_node(peer));
  }
  return description;
}

// Losses in other spans do not delay the transition.
Result<> check_moving_spans_are_complete(const RecoveryContext& context,
                                         std::span<const ReplicatedSpan> parts) {
  const auto is_unverified = [&](const ReplicatedSpan& part) {
    return part.is_moving && context.unverified.overlaps_span(part.table_id, part.span);
  };
  if (std::ranges::any_of(parts, is_unverified)) {
    return make_error(ErrorCode::not_ready, "no other replica has verified its disk{}",
                      describe_broken_links(context));
  }
  const size_t loss_count = std::ranges::count_if(context.state.losses, [&](const Loss& loss) {
    return std::ranges::any_of(find_overlapping_spans(parts, loss), &ReplicatedSpan::is_moving);
  });
  if (loss_count == 0) return {};
  const std::string& reason = context.rebuild_wait_reason;
  return make_error(ErrorCode::not_ready, "{} spans are left to copy{}{}", loss_count,
                    reason.empty() ? "" : fmt::format(" ({})", reason),
                    describe_broken_links(context));
}

// Removes the `parts` in which an operation of `mode` with `peer` would change nothing, as far as
// they are small. Otherwise each would occupy one of a core's few repair steps for a round trip.
Task<> remove_equal_spans(const RecoveryCore& core, RepairMode mode, NodeId peer,
                          std::vector<const ReplicatedSpan*>& parts) {
  const Schema& schema = core.cluster->get_metadata()->get_schema();
  if (get_min_protocol_version(schema) < kProbeProtocolVersion) co_return;
  std::set<const ReplicatedSpan*> equal_parts;
  const auto probe_span = [&](const ReplicatedSpan* part) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const bool is_equal, co_await core.repair->probe_equality(
                                                 mode, peer, {part->span, {part->table_id}}));
    if (is_equal) equal_parts.insert(part);
    co_return Result<>();
  };
  // The operation itself retries or reports an error.
  std::ignore = co_await run_concurrently(std::span(std::as_const(parts)), probe_span,
                                          ErrorPolicy::stop, kConcurrentProbeCount);
  std::erase_if(parts, [&](const ReplicatedSpan* part) { return equal_parts.contains(part); });
}

// Copies the calling core's rows of those `parts` that `source` replicates.
Task<Result<>> pull_spans(const RecoveryCore& core, std::span<const ReplicatedSpan> parts,
                          NodeId source) {
  std::vector<const ReplicatedSpan*> shared_parts;
  for (const ReplicatedSpan& part : parts) {
    if (std::ranges::count(part.other_replicas, source) != 0) shared_parts.push_back(&part);
  }
  co_await remove_equal_spans(core, RepairMode::pull_complete, source, shared_parts);
  const auto pull_span = [&core, source](const ReplicatedSpan* part) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(
        co_await core.repair->pull_from_complete_peer(source, {part->span, {part->table_id}}));
    co_return Result<>();
  };
  co_return co_await run_concurrently(std::span(std::as_const(shared_parts)), pull_span,
                                      ErrorPolicy::stop);
}

// Whether only a repair gives the new replica `peer` what it needs of `part` from a core whose log
// has reached it in `state`. The rows of a copied range are older than this transition, so each
// gaining replica has them, unless it is suspended and the others must form a quorum without it.
bool needs_handover_repair(const cluster::Topology& topology, const ReplicatedSpan& part,
                           NodeId peer, DeliveryState state) {
  if (!part.is_moving || state == DeliveryState::complete ||
      std::ranges::count(part.placement->get_next_placement()->get_replicas(part.span.last),
                         peer) == 0) {
    return false;
  }
  const auto is_active = [&](NodeId id) { return topology.is_active(id); };
  return state < DeliveryState::copied_range ||
         !std::ranges::all_of(part.gaining_replicas, is_active);
}

// The repair for a mark covers all ranges of a pair, and may have to wait for the end of the
// transition. The handover therefore repairs the calling core's moving spans itself.
Task<Result<>> repair_moving_spans(const RecoveryCore& core, const cluster::Topology& topology,
                                   std::span<const ReplicatedSpan> parts, NodeId peer,
                                   storage::LogSequence last_sequence) {
  const replication::CatchUpService& catch_up = core.coordinator->get_catch_up();
  DeliveryState state = catch_up.get_delivery_state(peer, last_sequence);
  if (state == DeliveryState::pending) {
    co_return make_error(ErrorCode::not_ready, "the peer has restarted");
  }
  // Unlike a copied range, a copied partition may be newer than this transition.
  if (catch_up.has_marked_partitions(peer)) state = DeliveryState::dropped_writes;
  std::vector<const ReplicatedSpan*> repaired_parts;
  for (const ReplicatedSpan& part : parts) {
    if (needs_handover_repair(topology, part, peer, state)) repaired_parts.push_back(&part);
  }
  co_await remove_equal_spans(core, RepairMode::repair, peer, repaired_parts);
  const auto repair_span = [&](const ReplicatedSpan* part) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(
        co_await core.repair->repair_with_peer(peer, {part->span, {part->table_id}}));
    co_return Result<>();
  };
  co_return co_await run_concurrently(std::span(std::as_const(repaired_parts)), repair_span,
                                      ErrorPolicy::stop);
}

// The nodes that share a range with the local node, if either of them is new to that range.
std::set<NodeId> list_new_partners(const cluster::ClusterMetadata& metadata) {
  std::set<NodeId> partners;
  for (const ReplicatedSpan& part : list_replicated_spans(metadata)) {
    const std::vector<NodeId>& nodes = part.is_gained ? part.other_replicas : part.gaining_replicas;
    partners.insert(nodes.begin(), nodes.end());
  }
  return partners;
}

// The other replicas of `parts`, including the dead ones.
std::set<NodeId> list_all_replicas(std::span<const ReplicatedSpan> parts) {
  std::set<NodeId> replicas;
  for (const ReplicatedSpan& part : parts) {
    replicas.insert(part.other_replicas.begin(), part.other_replicas.end());
    replicas.insert(part.dead_replicas.begin(), part.dead_replicas.end());
  }
  return replicas;
}

}  // namespace

bool is_cleaning_up(const cluster::ClusterMetadata& metadata) {
  return metadata.get_topology().transition && !metadata.get_topology().is_moving_data();
}

Result<> check_repair_can_complete(const cluster::ClusterMetadata& metadata,
                                   const replication::RecoveryHooks& local_state, NodeId peer) {
  for (const ReplicatedSpan& part : list_replicated_spans(metadata)) {
    if (std::ranges::count(part.other_replicas, peer) == 0) continue;
    // Until the handover ends, an old replica receives writes that do not name the new one.
    if (part.is_gained || std::ranges::count(part.gaining_replicas, peer) != 0 ||
        !local_state.can_serve_reads(part.table_id, part.span.first, part.span.last)) {
      return make_error(ErrorCode::not_ready, "tokens {} to {} are being copied", part.span.first,
                        part.span.last);
    }
  }
  return {};
}

void TransitionParticipant::start() {
  context_.rpc.register_call_handler<StageRequest>(
      [this](rpc::Endpoint, StageRequest request) -> Task<Result<std::monostate>> {
        CO_RETURN_IF_ERROR(context_.check_sender(request.cluster_id));
        co_return co_await complete_step(request);
      });
}

Task<Result<std::monostate>> TransitionParticipant::complete_step(StageRequest request) {
  // The request often arrives before the metadata of its stage.
  Result<> barrier = co_await pass_barrier(request.stage_epoch);
  for (Duration delay = kMinPollDelay; !barrier && delay < kRetryDelay; delay *= 2) {
    co_await sleep_for(delay);
    barrier = co_await pass_barrier(request.stage_epoch);
  }
  CO_RETURN_IF_ERROR(barrier);
  if (request.step == StageStep::barrier) co_return std::monostate();
  if (!find_stage_metadata(request.stage_epoch)) {
    co_return make_error(ErrorCode::conflict, "the stage has ended");
  }
  if (!work_ || work_->stage_epoch != request.stage_epoch) {
    work_ = std::make_shared<Work>();
    work_->stage_epoch = request.stage_epoch;
    spawn(run_work(work_));
  }
  const std::shared_ptr<Work> work = work_;
  if (co_await work->completion.wait_for(kResponseDelay)) co_return std::monostate();
  if (!work->activity_error.empty() && work->activity_error != work->last_error) {
    co_return make_error(ErrorCode::not_ready, "{} (last failure: {})", work->last_error,
                         work->activity_error);
  }
  co_return make_error(ErrorCode::not_ready, "{}",
                       work->last_error.empty() ? "the node is working" : work->last_error);
}

// A write that used an earlier placement and is still unfinished is repeated by its coordinator.
Task<Result<>> TransitionParticipant::pass_barrier(MetadataEpoch stage_epoch) {
  const auto epochs =
      co_await context_.run_on_cores([](const RecoveryCore& core) -> Task<MetadataEpoch> {
        const MetadataEpoch epoch = core.cluster->get_metadata()->get_epoch();
        co_await core.coordinator->wait_for_accepted_writes();
        co_return epoch;
      });
  if (std::ranges::min(epochs) < stage_epoch) {
    co_return make_error(ErrorCode::not_ready, "the node lacks metadata epoch {}", stage_epoch);
  }
  if (context_.get_cluster().get_saved_epoch() >= stage_epoch) co_return Result<>();
  co_return make_error(ErrorCode::not_ready, "the node has not saved metadata epoch {}",
                       stage_epoch);
}

Task<> TransitionParticipant::run_work(std::shared_ptr<Work> work) {
  // The work of an ended stage must not overlap that of the next.
  const Semaphore::Permit permit = co_await work_mutex_.acquire();
  while (const Metadata metadata = find_stage_metadata(work->stage_epoch)) {
    const TransitionStage stage = metadata->get_topology().transition->stage;
    if (stage == TransitionStage::copy) unrelated_plan_epoch_.reset();
    const Result<> outcome =
        co_await (stage == TransitionStage::copy       ? copy_ranges(metadata)
                  : stage == TransitionStage::handover ? hand_over_ranges(metadata)
                                                       : clean_up_ranges(metadata));
    if (outcome) co_return work->completion.set();
    work->last_error = outcome.error().message;
    co_await sleep_for(kRetryDelay);
  }
}

Task<Result<>> TransitionParticipant::copy_ranges(Metadata metadata) {
  const cluster::Transition& transition = *metadata->get_topology().transition;
  RecoveryState& state = context_.state;
  const std::vector<ReplicatedSpan> parts = list_replicated_spans(*metadata);
  if (std::ranges::any_of(parts, &ReplicatedSpan::is_gained))
    gaining_start_epoch_ = transition.start_epoch;
  if (std::exchange(state.copying_plan_epoch, transition.plan_epoch) != transition.plan_epoch) {
    for (const ReplicatedSpan& part : parts) {
      if (part.is_gained) add_gained_span(context_, part.table_id, part.span);
    }
    context_.released = {};
    context_.has_new_losses.set();
    co_await context_.publish_restrictions();
  }
  CO_RETURN_IF_ERROR(co_await context_.save_state());
  CO_RETURN_IF_ERROR(check_moving_spans_are_complete(context_, parts));
  // With a lower replication factor, the replicas that stay may not intersect every old quorum.
  for (const auto& [keyspace, settings] : transition.old_replication) {
    const std::vector<TableId> table_ids =
        RepairScope().select_tables(*metadata->get_schema().find_keyspace(keyspace));
    std::vector<ReplicatedSpan> shrinking_parts;
    std::ranges::copy_if(
        parts, std::back_inserter(shrinking_parts), [&](const ReplicatedSpan& part) {
          return part.is_shrinking && std::ranges::count(table_ids, part.table_id) != 0;
        });
    for (const NodeId source : list_all_replicas(shrinking_parts)) {
      // check_copies_reach_quorum() ensures that the active replicas suffice.
      if (!metadata->get_topology().is_active(source)) continue;
      CO_RETURN_IF_ERROR(co_await run_activity(
          fmt::format("it compares the ranges that lose replicas with {}",
                      context_.format_node(source)),
          [&](const RecoveryCore& core) { return pull_spans(core, shrinking_parts, source); }));
    }
  }
  // Tracked reads between a new pair of replicas need a repair first.
  // A gaining node of release 0.3.0 copies only the data of the replica that gives up the range.
  co_return co_await context_.request_repairs(
      list_new_partners(*metadata),
      is_feature_enabled(metadata->get_schema(), Feature::strict_verification)
          ? RepairCause::new_partner
          : RepairCause::copied_range);
}

// A read of the old replicas may have returned a write that a new one has not received yet.
Task<Result<>> TransitionParticipant::hand_over_ranges(Metadata metadata) {
  const std::vector<ReplicatedSpan> parts = list_replicated_spans(*metadata);
  // The node counts as a replica with data, but may have resumed or lost a disk since the copy.
  CO_RETURN_IF_ERROR(check_moving_spans_are_complete(context_, parts));
  // After the cleanup, a restart must not find a loss whose source has discarded the range.
  CO_RETURN_IF_ERROR(co_await context_.save_state());
  std::set<NodeId> peers;
  for (const ReplicatedSpan& part : parts) {
    if (part.is_moving) peers.insert(part.other_replicas.begin(), part.other_replicas.end());
  }
  std::erase_if(peers, [&](NodeId peer) { return !metadata->get_topology().is_active(peer); });
  const cluster::Transition& transition = *metadata->get_topology().transition;
  if (std::ranges::none_of(parts, &ReplicatedSpan::is_moving) &&
      gaining_start_epoch_ != transition.start_epoch) {
    unrelated_plan_epoch_ = transition.plan_epoch;
  }
  const LogPositions positions = (co_await context_.capture_position()).log_positions;
  for (const NodeId peer : peers) {
    CO_RETURN_IF_ERROR(co_await wait_for_replay(peer, positions, transition.stage_epoch));
    CO_RETURN_IF_ERROR(co_await run_activity(
        fmt::format("it repairs moving ranges with {}", context_.format_node(peer)),
        [&](const RecoveryCore& core) {
          return repair_moving_spans(core, metadata->get_topology(), parts, peer,
                                     positions[get_core_id()]);
        }));
  }
  co_return Result<>();
}

Task<Result<>> TransitionParticipant::run_activity(
    std::string description, std::function<Task<Result<>>(const RecoveryCore&)> activity) {
  const std::shared_ptr<Work> work = work_;
  work->last_error = description;
  for (const Result<>& result : co_await context_.run_on_cores(std::cref(activity))) {
    if (result) continue;
    work->activity_error = fmt::format("{}: {}", description, result.error().message);
    co_return make_error(result.error().code, "{}", work->activity_error);
  }
  if (work->activity_error.starts_with(description + ": ")) work->activity_error.clear();
  co_return Result<>();
}

Task<Result<>> TransitionParticipant::wait_for_replay(NodeId peer, const LogPositions& positions,
                                                      MetadataEpoch stage_epoch) {
  const auto get_state = [&](const RecoveryCore& core) {
    return core.coordinator->get_catch_up().get_delivery_state(peer, positions[get_core_id()]);
  };
  for (Duration delay = kMinPollDelay;
       std::ranges::min(co_await context_.run_on_cores(get_state)) == DeliveryState::pending;
       delay = std::min(2 * delay, kRetryDelay)) {
    if (!find_stage_metadata(stage_epoch)) {
      co_return make_error(ErrorCode::conflict, "the stage has ended");
    }
    work_->last_error = fmt::format("it holds writes that {} lacks", context_.format_node(peer));
    co_await sleep_for(delay);
  }
  co_return Result<>();
}

Task<Result<>> TransitionParticipant::clean_up_ranges(Metadata metadata) {
  // After this stage the peers refuse a leaving node, which would fail its unfinished requests.
  if (metadata->get_local_node().state == cluster::MemberState::leaving && !are_clients_drained_) {
    co_return make_error(ErrorCode::not_ready, "the node is draining its clients");
  }
  if (unrelated_plan_epoch_ == metadata->get_topology().transition->plan_epoch)
    co_return Result<>();
  co_return co_await discard_released_ranges();
}

Task<Result<>> TransitionParticipant::discard_released_ranges() {
  const Metadata metadata = context_.get_metadata();
  const auto foreign_spans = list_foreign_spans(*metadata);
  context_.released = {};
  for (const auto& [table_id, spans] : foreign_spans) {
    for (const TokenSpan span : spans) context_.released.add_span(table_id, span);
  }
  co_await context_.publish_restrictions();
  guard_timer_.arm_after(kReleasedRangeGuardTime);
  CO_RETURN_IF_ERROR(
      co_await discard_spans(context_, foreign_spans, metadata->get_topology().placement_epoch));
  has_discarded_released_ranges_ = true;
  co_return Result<>();
}

Task<> TransitionParticipant::repeat_missed_cleanup(ConditionVariable& metadata_changed) {
  Metadata metadata = context_.get_cluster().take_initial_metadata();
  SpansByTable initial_spans = list_foreign_spans(*metadata);
  // The metadata of a transition may omit released ranges that are still stored.
  if (is_cleaning_up(*metadata)) {
    for (auto& [table_id, spans] : initial_spans) spans.clear();
  }
  MetadataEpoch checked_epoch = metadata->get_topology().placement_epoch;
  while (!has_discarded_released_ranges_) {
    metadata = context_.get_metadata();
    const MetadataEpoch placement_epoch = metadata->get_topology().placement_epoch;
    if (placement_epoch == checked_epoch || !has_stable_ranges(*metadata)) {
      co_await metadata_changed.wait();
    } else if (!has_new_foreign_token(initial_spans, list_foreign_spans(*metadata))) {
      checked_epoch = placement_epoch;
    } else if (const Result<> discarded = co_await discard_foreign_data(); !discarded) {
      log_debug("cannot discard the released ranges yet: {}", discarded.error().message);
      co_await sleep_for(kMissedCleanupRetryDelay);
    }
  }
}

Task<Result<>> TransitionParticipant::discard_foreign_data() {
  const auto has_spans = [](const auto& entry) { return !entry.second.empty(); };
  if (std::ranges::none_of(list_foreign_spans(*context_.get_metadata()), has_spans)) {
    co_return Result<>();
  }
  const auto check_ranges_are_stable = [this]() -> Result<> {
    const auto metadata = context_.get_metadata();
    if (has_stable_ranges(*metadata)) return {};
    if (metadata->get_node(metadata->get_local_node_id()).state == cluster::MemberState::removed) {
      return make_error(ErrorCode::conflict,
                        "this node has left the cluster; stop it and empty its data directory");
    }
    return make_error(ErrorCode::conflict, "a topology change is in progress; wait for its end");
  };
  CO_RETURN_IF_ERROR(co_await context_.get_cluster().catch_up_with_log());
  // The work of a stage may hold the mutex for hours.
  CO_RETURN_IF_ERROR(check_ranges_are_stable());
  const Semaphore::Permit permit = co_await work_mutex_.acquire();
  CO_RETURN_IF_ERROR(check_ranges_are_stable());
  co_return co_await discard_released_ranges();
}

Task<Result<>> TransitionParticipant::prepare_resumption(Metadata metadata) {
  const Semaphore::Permit permit = co_await work_mutex_.acquire();
  CO_RETURN_IF_ERROR(co_await pass_barrier(metadata->get_epoch()));
  std::set<NodeId> partners;
  SpansByTable gained_spans;
  const std::vector<ReplicatedSpan> parts = list_replicated_spans(*metadata);
  for (const cluster::MissedRange& range :
       metadata->get_topology().suspensions.at(metadata->get_local_node_id()).missed_ranges) {
    const auto keyspace = metadata->get_schema().find_keyspace(range.keyspace);
    if (keyspace == nullptr) continue;
    if (partners.empty()) partners = list_all_replicas(parts);
    if (!range.is_gained) continue;
    for (const TableId table_id : RepairScope().select_tables(*keyspace)) {
      const TokenSpan missed_span{range.first_token, range.last_token};
      for (const ReplicatedSpan& part : find_overlapping_spans(parts, {0, table_id, missed_span})) {
        // No range moves to a suspended node as its only replica, so this table is newer.
        if (!part.is_gained && part.current_replica_count == 1) continue;
        const TokenSpan span = missed_span.intersect_with(part.span);
        add_gained_span(context_, table_id, span);
        gained_spans[table_id].push_back(span);
      }
    }
  }
  CO_RETURN_IF_ERROR(co_await context_.commit_losses());
  CO_RETURN_IF_ERROR(co_await context_.request_repairs(partners));
  // Until the resumption, the node has not acknowledged a write as a current replica of these
  // spans. Later, their old rows could not be told from the last copies of writes. A repetition
  // must not discard, because the metadata log may have a resumption that the local metadata lacks.
  const MetadataEpoch placement_epoch = metadata->get_topology().placement_epoch;
  if (!gained_spans.empty() && context_.state.resumption_placement_epoch != placement_epoch) {
    CO_RETURN_IF_ERROR(co_await discard_spans(context_, gained_spans, placement_epoch));
    context_.state.resumption_placement_epoch = placement_epoch;
    CO_RETURN_IF_ERROR(co_await context_.save_state());
  }
  co_return co_await discard_released_ranges();
}

TransitionParticipant::Metadata TransitionParticipant::find_stage_metadata(
    MetadataEpoch stage_epoch) const {
  const Metadata metadata = context_.get_metadata();
  const std::optional<cluster::Transition>& transition = metadata->get_topology().transition;
  return transition && transition->stage_epoch == stage_epoch ? metadata : nullptr;
}

}  // namespace widecore::convergence
