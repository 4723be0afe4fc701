#include "convergence/recovery/range_rebuilder.h"

#include "base/logging.h"
#include "cluster/membership/replica_sets.h"
#include "cluster/membership/suspension.h"
#include "convergence/purge/purge_service.h"
#include "convergence/recovery/concurrent_copies.h"
#include "convergence/recovery/redundancy_check.h"
#include "convergence/repair/repair_service.h"
#include "replication/catch_up/catch_up_service.h"

namespace widecore::convergence {
namespace {

constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 1s;
constexpr Duration kWaitReportPeriod = 30s;
// A removal and a publication visit every loss, so with this many they cover all spans rebuilt in
// one period.
constexpr size_t kMinBatchedLossCount = 1000;
constexpr Duration kPublicationPeriod = 200ms;
constexpr size_t kConcurrentDiscardCount = 32;

// The losses that one core's store has recorded by itself.
struct StorageLosses {
  bool has_lost_data = false;
  std::vector<storage::LostSpan> spans;
  // The peers that may lack data which the core's commit log does not hold for them.
  std::set<NodeId> incomplete_peers;
};

StorageLosses list_storage_losses(const RecoveryCore& core) {
  StorageLosses losses{core.store->has_lost_data(), core.store->list_lost_spans()};
  for (const cluster::NodeInfo& node : core.cluster->get_metadata()->get_nodes()) {
    if (core.coordinator->get_catch_up().get_delivery_state(
            node.id, /*last_sequence=*/storage::LogSequence()) !=
        replication::DeliveryState::complete) {
      losses.incomplete_peers.insert(node.id);
    }
  }
  return losses;
}

bool is_gaining_replica(const ReplicatedSpan& range, NodeId id) {
  return std::ranges::count(range.gaining_replicas, id) != 0;
}

// Returns `nodes` without the gaining replicas of `range`.
std::vector<NodeId> select_current_replicas(const ReplicatedSpan& range,
                                            std::vector<NodeId> nodes) {
  std::erase_if(nodes, [&](NodeId id) { return is_gaining_replica(range, id); });
  return nodes;
}

// Whether one of `peers` is a current replica of one of `ranges`.
bool has_replica_among(std::span<const ReplicatedSpan> ranges, const std::set<NodeId>& peers) {
  return std::ranges::any_of(ranges, [&](const ReplicatedSpan& range) {
    return std::ranges::any_of(select_current_replicas(range, range.other_replicas),
                               [&](NodeId id) { return peers.contains(id); });
  });
}

Task<Result<>> clear_storage_losses(storage::Store& store, const StorageLosses& losses) {
  for (const storage::LostSpan& span : losses.spans) {
    CO_RETURN_IF_ERROR(co_await store.clear_lost_span(span));
  }
  if (losses.has_lost_data) CO_RETURN_IF_ERROR(co_await store.clear_data_loss());
  co_return Result<>();
}

template <typename T>
Result<> find_first_error(const std::vector<Result<T>>& results) {
  for (const Result<T>& result : results) RETURN_IF_ERROR(result);
  return {};
}

}  // namespace

void RangeRebuilder::start() {
  spawn(context_.run_on_cores([this](const RecoveryCore& core) {
    core.store->set_loss_listener([this](storage::LostSpan) {
      spawn(run_on_core(0, [this] { context_.has_new_losses.set(); }));
    });
  }));
  spawn(SchedulingClass::system, run_rebuild_loop());
}

Task<Result<size_t>> RangeRebuilder::accept_data_loss() { return run_round(true); }

Task<> RangeRebuilder::run_rebuild_loop() {
  Duration delay = kMinRetryDelay;
  MonotonicTime report_time = get_monotonic_time() + kMaxRetryDelay;
  while (true) {
    context_.has_new_losses.reset();
    const Result<size_t> outcome = co_await run_round(false);
    if (outcome && context_.state.losses.empty()) {
      wait_reason_.clear();
      delay = kMinRetryDelay;
      co_await context_.has_new_losses.wait();
      context_.peer_deliveries.clear();
      continue;
    }
    if (!outcome) wait_reason_ = outcome.error().message;
    if (get_monotonic_time() >= report_time && !wait_reason_.empty()) {
      log_warning("the recovery of {} spans is waiting: {}", context_.state.losses.size(),
                  wait_reason_);
      report_time = get_monotonic_time() + kWaitReportPeriod;
    }
    co_await sleep_for(delay);
    delay = std::min(2 * delay, kMaxRetryDelay);
  }
}

Task<Result<size_t>> RangeRebuilder::run_round(bool accepts_data_loss) {
  const Semaphore::Permit permit = co_await round_mutex_.acquire();
  const bool had_planned_all_losses = std::exchange(has_planned_all_losses_, false);
  CO_RETURN_IF_ERROR(co_await import_storage_losses());
  if (context_.state.losses.empty()) co_return 0;
  round_gain_count_ = context_.state.gain_count;
  if (!accepts_data_loss) CO_RETURN_IF_ERROR(check_tables_are_known());
  if (!context_.barrier_exclusions && barrier_attempt_.get_pending_count() == 0 &&
      !list_exclusions(context_.get_metadata()->get_topology()).empty()) {
    barrier_attempt_.spawn(context_.pass_log_barrier());
  }
  // The jobs are planned again once the losses and the purge states of the sources are known.
  context_.peer_losses.clear();
  context_.peer_damage.clear();
  std::set<NodeId> sources;
  for (const Job& job : co_await plan_jobs(accepts_data_loss)) {
    sources.insert(job.sources.begin(), job.sources.end());
  }
  CO_RETURN_IF_ERROR(co_await fence_sources(sources));
  for (const NodeId source : sources) {
    CO_RETURN_IF_ERROR(co_await context_.purge.learn_from_peer(source));
  }
  std::vector<Job> jobs = co_await plan_jobs(accepts_data_loss);
  std::erase_if(jobs, [&](const Job& job) {
    return !std::ranges::all_of(job.sources, [&](NodeId id) { return sources.contains(id); });
  });
  // The discards can take minutes. Only a wait reason from them or from a later step still applies.
  has_planned_all_losses_ = jobs.size() == context_.state.losses.size();
  if (has_planned_all_losses_ && !had_planned_all_losses) wait_reason_.clear();
  CO_RETURN_IF_ERROR(co_await discard_damaged_data(jobs, accepts_data_loss));
  co_await record_permanent_losses(jobs);
  if (jobs.size() == context_.state.losses.size()) wait_reason_.clear();
  // A write that reaches the sources after the copy is replayed, and must be stored again.
  if (!jobs.empty()) {
    CO_RETURN_IF_ERROR(
        find_first_error(co_await context_.run_on_cores([](const RecoveryCore& core) {
          return core.coordinator->get_catch_up().invalidate_stored_writes();
        })));
    // A discard may also have dropped writes that were acknowledged since the first fence.
    CO_RETURN_IF_ERROR(co_await fence_sources(sources));
    CO_RETURN_IF_ERROR(co_await request_repairs_with_omitted_replicas(jobs));
  }

  StreamPlanner streams(context_);
  std::vector<Task<Result<>>> core_tasks;
  core_tasks.reserve(context_.cores.size());
  for (uint32_t core = 0; core < context_.cores.size(); ++core) {
    core_tasks.push_back(run_core_jobs(core, jobs, streams));
  }
  const Result<> outcome = co_await when_all_succeed(std::move(core_tasks));
  // The save precedes the removal, so that a crash repeats no rebuild that was reported as
  // complete. A node that cannot save serves the rebuilt spans too, and the Witness retries the
  // save.
  const Result<> saved = co_await context_.save_state();
  context_.remove_rebuilt_losses();
  if (context_.state.losses.empty()) {
    log_info("recovery is complete");
    recorded_jobs_.clear();
    context_.state.is_rebuilding = false;
    context_.is_total_loss_pending = false;
  }
  co_await context_.publish_restrictions();
  CO_RETURN_IF_ERROR(saved);
  CO_RETURN_IF_ERROR(outcome);
  co_return std::ranges::count_if(jobs, &Job::may_miss_writes);
}

// A replica that is no source still considers its writes delivered to this node, and may lack rows
// that the copy stores without the commit log. After an accepted loss, any replica may differ.
Task<Result<>> RangeRebuilder::request_repairs_with_omitted_replicas(const std::vector<Job>& jobs) {
  const auto metadata = context_.get_metadata();
  std::set<NodeId> peers;
  for (const Job& job : jobs) {
    for (const NodeId id : job.range.placement->list_joint_replicas(job.loss.span.last)) {
      if (job.may_miss_writes() || std::ranges::count(job.sources, id) == 0) peers.insert(id);
    }
  }
  peers.erase(metadata->get_local_node_id());
  return context_.request_repairs(std::move(peers));
}

// The store refuses these reads itself until the gate does.
Task<Result<>> RangeRebuilder::import_storage_losses() {
  const std::vector<StorageLosses> losses = co_await context_.run_on_cores(list_storage_losses);
  bool has_losses = false;
  for (uint32_t core = 0; core < losses.size(); ++core) {
    if (!losses[core].has_lost_data && losses[core].spans.empty()) continue;
    has_losses = true;
    log_warning("core {} has damaged data, which will be copied from the other replicas", core);
    if (losses[core].has_lost_data) context_.add_loss({.core = core, .is_damaged = true});
    const std::vector<ReplicatedSpan> ranges = list_replicated_spans(*context_.get_metadata());
    for (const storage::LostSpan& lost : losses[core].spans) {
      Loss loss{core, lost.table_id, lost.span, true};
      loss.is_redundant =
          !has_replica_among(find_overlapping_spans(ranges, loss), losses[core].incomplete_peers);
      context_.add_loss(loss);
    }
  }
  if (!has_losses) co_return Result<>();
  CO_RETURN_IF_ERROR(co_await context_.commit_losses());
  co_return find_first_error(co_await context_.run_on_cores([&](const RecoveryCore& core) {
    return clear_storage_losses(*core.store, losses[get_core_id()]);
  }));
}

// An old disk may also have an old schema, and so may the witnesses that it reaches.
Result<> RangeRebuilder::check_tables_are_known() const {
  if (!verifier_.get_first_round_completion().is_set() || !context_.is_schema_confirmed ||
      context_.get_metadata()->get_epoch() < context_.witness_epoch) {
    return make_error(ErrorCode::not_ready, "no peer has confirmed the local schema yet");
  }
  if (context_.unknown.is_empty() ||
      std::ranges::count(context_.state.losses, Loss::kAllTables, &Loss::table_id) == 0) {
    return {};
  }
  std::string down_nodes;
  for (const cluster::NodeInfo& node : context_.get_cluster().get_metadata()->get_nodes()) {
    if (!node.is_participant() || context_.get_cluster().is_node_up(node.id)) continue;
    down_nodes += fmt::format("; {} is down", context_.format_node(node.id));
  }
  return make_error(ErrorCode::not_ready, "the list of lost tables needs the metadata quorum{}",
                    down_nodes);
}

// Every write has reached a quorum of the current replicas. A gaining one is an additional source
// only in the handover, when other nodes may already write to the next placement alone.
void RangeRebuilder::remove_redundant_sources(Job& job) const {
  const ReplicatedSpan& range = job.range;
  const auto metadata = context_.get_metadata();
  const cluster::Topology& topology = metadata->get_topology();
  const auto is_suspended = [&](NodeId id) { return !topology.is_active(id); };
  std::erase_if(job.sources, [&](NodeId id) {
    return is_gaining_replica(range, id) &&
           (range.is_gained || !range.placement->are_reads_joint() || is_suspended(id));
  });
  if (range.is_gained && std::ranges::any_of(job.sources, is_suspended) &&
      cluster::check_range_can_move(topology, *range.placement, job.loss.span.last)) {
    std::erase_if(job.sources, is_suspended);
  }
  for (const NodeId id : std::vector(job.sources)) {
    if (!can_omit_replica(job, id)) continue;
    std::erase(job.sources, id);
    job.complete_sources = list_intact_sources(job);
  }
  // Any intact replica has what a redundant loss has removed. A damaged one may refuse pulls until
  // the local replica is intact again.
  if (!job.loss.is_redundant || range.is_gained || list_intact_sources(job).empty()) return;
  const auto is_damaged = [&](NodeId id) {
    return context_.peer_damage[id].overlaps_span(job.loss.table_id, job.loss.span);
  };
  if (std::erase_if(job.sources, is_damaged) != 0) job.complete_sources = list_intact_sources(job);
}

// That source has the writes that this node had acknowledged with `absent`, and there are no later
// ones. A source that has not been fenced yet counts, so that the round fences it and plans again.
bool RangeRebuilder::can_omit_replica(const Job& job, NodeId absent) const {
  const cluster::Topology& topology = context_.get_cluster().get_metadata()->get_topology();
  const auto suspension = topology.suspensions.find(absent);
  if (job.range.is_gained || suspension == topology.suspensions.end() ||
      !context_.barrier_exclusions) {
    return false;
  }
  return std::ranges::any_of(list_intact_sources(job), [&](NodeId source) {
    const auto deliveries = context_.peer_deliveries.find(source);
    return topology.is_active(source) &&
           (deliveries == context_.peer_deliveries.end() ||
            deliveries->second.contains({absent, suspension->second.epoch}));
  });
}

// The quorums of a dead replica, and all quorums of a gained range, need an intact replica.
Result<> RangeRebuilder::select_complete_sources(Job& job) const {
  const ReplicatedSpan& range = job.range;
  if (range.current_replica_count == 0) return {};  // No write was ever stored.
  const std::vector<NodeId> live_replicas = select_current_replicas(range, range.other_replicas);
  if (live_replicas.empty()) {
    return make_error(ErrorCode::not_ready,
                      "a table has no other replica; see the admin command accept-data-loss");
  }
  if (!range.is_gained && range.dead_replicas.empty()) return {};
  const auto metadata = context_.get_metadata();
  std::vector<NodeId> intact_sources = list_intact_sources(job);
  const auto is_intact = [&](NodeId id) {
    return id == metadata->get_local_node_id() ? job.loss.is_redundant && !intact_sources.empty()
                                               : std::ranges::count(intact_sources, id) != 0;
  };
  for (const NodeId id : range.is_gained ? live_replicas : range.dead_replicas) {
    if (is_intact(id) || can_omit_replica(job, id) ||
        cluster::intersects_quorums_of(metadata->get_topology(), *range.placement,
                                       job.loss.span.last, id, is_intact)) {
      continue;
    }
    return make_error(ErrorCode::not_ready,
                      "too few replicas are intact to copy without {}, which is {}",
                      context_.format_node(id),
                      range.is_gained ? "down or recovering"
                                      : "being removed; see the admin commands "
                                        "cancel-topology-change and accept-data-loss");
  }
  job.complete_sources = std::move(intact_sources);
  return {};
}

// A rebuild from all replicas gets every copy that still exists, but a write is gone if its whole
// quorum has lost it. A range that is gained has no quorum with the local replica.
Result<> RangeRebuilder::require_intact_quorums(Job& job) const {
  if (job.range.is_gained || job.range.current_replica_count == 0) return {};
  const auto metadata = context_.get_metadata();
  const std::vector<NodeId> intact_sources = list_intact_sources(job);
  const auto is_intact = [&](NodeId id) {
    return std::ranges::count(intact_sources, id) != 0 ||
           (id != metadata->get_local_node_id() && can_omit_replica(job, id));
  };
  if (job.loss.is_redundant ? !intact_sources.empty()
                            : cluster::intersects_shared_quorums_of(
                                  metadata->get_topology(), *job.range.placement,
                                  job.loss.span.last, metadata->get_local_node_id(), is_intact)) {
    for (const NodeId source : intact_sources)
      job.intact_boot_ids[source] = context_.peer_boot_ids[source];
    return {};
  }
  std::set<NodeId> recovering_sources(job.sources.begin(), job.sources.end());
  std::erase_if(recovering_sources, is_intact);
  return make_error(ErrorCode::not_ready,
                    "too few replicas are intact, because {} is recovering too; if that lasts and "
                    "its status names no other remedy, a "
                    "quorum has lost its data; see the admin command accept-data-loss",
                    cluster::format_node_addresses(metadata->get_topology(), recovering_sources));
}

// Also rewrites the losses so that each lies in one replicated range of an existing table.
Task<std::vector<RangeRebuilder::Job>> RangeRebuilder::plan_jobs(bool accepts_data_loss) {
  const auto metadata = context_.get_metadata();
  const auto is_down = [&](NodeId id) {
    return !context_.get_cluster().is_node_up(id) || !metadata->get_topology().is_active(id);
  };
  const std::vector<ReplicatedSpan> replicated_spans = list_replicated_spans(*metadata);
  context_.state.losses = split_losses(context_.state.losses, replicated_spans);
  std::vector<Job> jobs;
  jobs.reserve(context_.state.losses.size());
  for (const Loss& loss : std::vector(context_.state.losses)) {
    co_await yield_if_needed();
    const ReplicatedSpan& range = find_overlapping_spans(replicated_spans, loss).front();
    Job job{loss, range, range.other_replicas, metadata->get_topology().placement_epoch};
    remove_redundant_sources(job);
    if (const auto down_source = std::ranges::find_if(job.sources, is_down);
        down_source != job.sources.end()) {
      wait_reason_ = fmt::format("replica {} is down", context_.format_node(*down_source));
      std::erase_if(job.sources, is_down);
    } else if (const Result<> selected = select_complete_sources(job); !selected) {
      wait_reason_ = selected.error().message;
    } else if (const Result<> intact = require_intact_quorums(job); !intact) {
      wait_reason_ = intact.error().message;
      job.has_all_sources = job.has_lost_quorum = accepts_data_loss;
    } else {
      job.has_all_sources = true;
    }
    if (job.has_all_sources || accepts_data_loss) jobs.push_back(std::move(job));
  }
  co_return jobs;
}

Task<Result<>> RangeRebuilder::fence_sources(const std::set<NodeId>& sources) {
  std::erase_if(context_.unreachable_peers, [&](NodeId id) { return !sources.contains(id); });
  if (sources.empty()) co_return Result<>();
  const NodeId local_id = context_.get_metadata()->get_local_node_id();
  co_await context_.run_on_cores(
      [&](const RecoveryCore& core) { return core.coordinator->fence_acknowledgements(local_id); });
  std::vector<Task<Result<>>> fences;
  fences.reserve(sources.size());
  for (const NodeId source : sources)
    fences.push_back(verifier_.request_acknowledgement_fence(source));
  co_return co_await when_all_succeed(std::move(fences));
}

bool RangeRebuilder::needs_discard(const Loss& loss) const {
  return loss.is_damaged &&
         context_.purge.get_state().has_cutoff_in_range(loss.span.first, loss.span.last);
}

// A node records its loss before it asks, so of two that ask each other at the same time, at least
// one sees the other's.
std::vector<NodeId> RangeRebuilder::list_intact_sources(const Job& job) const {
  std::vector<NodeId> sources = select_current_replicas(job.range, job.sources);
  std::erase_if(sources, [&](NodeId source) {
    return context_.peer_losses[source].overlaps_span(job.loss.table_id, job.loss.span);
  });
  return sources;
}

Task<> RangeRebuilder::record_permanent_losses(const std::vector<Job>& jobs) {
  using SpanSet = std::set<std::pair<Token, Token>>;
  std::map<TableId, SpanSet> spans_by_table;
  for (const Job& job : jobs) {
    if (job.range.current_replica_count != 0 && list_intact_sources(job).empty() &&
        recorded_jobs_.insert(job.get_key()).second) {
      spans_by_table[job.loss.table_id].emplace(job.loss.span.first, job.loss.span.last);
    }
    co_await yield_if_needed();
  }
  if (spans_by_table.empty()) co_return;
  // After the loss of a disk, all tables of a keyspace share one record.
  std::map<SpanSet, std::set<TableId>> tables_by_spans;
  for (const auto& [table_id, spans] : spans_by_table) tables_by_spans[spans].insert(table_id);
  std::vector<PermanentLoss> losses;
  for (const auto& [spans, table_ids] : tables_by_spans) {
    losses.push_back({table_ids});
    for (const auto& [first, last] : spans) losses.back().spans.push_back({first, last});
  }
  co_await context_.purge.record_permanent_losses(std::move(losses));
}

// Removes the jobs that must wait. When data loss is accepted, what remains here may be the only
// copy, so it is kept.
Task<Result<>> RangeRebuilder::discard_damaged_data(std::vector<Job>& jobs,
                                                    bool accepts_data_loss) {
  CO_RETURN_IF_ERROR(co_await discard_gained_spans(jobs));
  co_await discard_held_spans(jobs);
  // A source that is slow to catch up must not cost a timeout for each of its spans.
  std::set<std::vector<NodeId>> failed_source_sets;
  // The cores and sources whose backlog has been delivered since the last discard.
  std::set<std::pair<uint32_t, std::vector<NodeId>>> delivered_backlogs;
  for (Job& job : jobs) {
    if (job.has_all_sources) {
      if (!job.loss.is_damaged) continue;
      const bool requires_discard = needs_discard(job.loss);
      Result<bool> is_ready = !failed_source_sets.contains(job.sources);
      if (*is_ready && requires_discard && !job.is_discarded) {
        delivered_backlogs.clear();
        is_ready = co_await discard_if_safe(job);
      }
      // A lost write that only the local commit log holds must reach a source before the copy. A
      // later replay would leave it on all replicas but this one.
      if (is_ready.value_or(false) && !job.range.is_gained &&
          delivered_backlogs.emplace(job.loss.core, job.sources).second) {
        const std::vector<NodeId> holders = select_current_replicas(job.range, job.sources);
        const Result<bool> delivered =
            co_await wait_for_delivery_to_sources(context_, job.loss, holders);
        if (!delivered) is_ready = std::unexpected(delivered.error());
      }
      if (!is_ready) {
        wait_reason_ = is_ready.error().message;
        failed_source_sets.insert(job.sources);
      }
      job.has_all_sources = is_ready.value_or(false);
      if (job.has_all_sources && !requires_discard) continue;
    }
    if (!job.has_all_sources && !accepts_data_loss) continue;
    std::erase(context_.state.losses, job.loss);
    job.loss.is_damaged = false;
    job.loss.predates_purge_round = false;
    job.loss.first_unrepaired_sequence = storage::LogSequence();
    context_.add_loss(job.loss);
  }
  if (!accepts_data_loss) std::erase_if(jobs, [](const Job& job) { return !job.has_all_sources; });
  co_await context_.publish_restrictions();
  co_return co_await context_.save_state();
}

// Each discard flushes the memtables, which live writes fill again. Concurrent ones share a flush.
Task<Result<>> RangeRebuilder::discard_gained_spans(std::vector<Job>& jobs) {
  std::vector<std::vector<Loss>> losses_by_core(context_.cores.size());
  for (Job& job : jobs) {
    job.is_discarded = job.has_all_sources && job.range.is_gained && needs_discard(job.loss);
    if (job.is_discarded) losses_by_core[job.loss.core].push_back(job.loss);
  }
  if (std::ranges::none_of(jobs, &Job::is_discarded)) co_return Result<>();
  co_return find_first_error(co_await context_.run_on_cores([&](const RecoveryCore& core) {
    std::vector<Task<Result<>>> discards;
    for (const Loss& loss : losses_by_core[get_core_id()]) {
      discards.push_back(core.store->discard_span(loss.span, loss.table_id));
    }
    return when_all_succeed(std::move(discards));
  }));
}

// These share flushes too. After the first span that must wait, the caller tries the rest in turn.
Task<> RangeRebuilder::discard_held_spans(std::vector<Job>& jobs) {
  size_t next_index = 0;
  const auto run_worker = [&]() -> Task<> {
    while (next_index < jobs.size()) {
      Job& job = jobs[next_index++];
      if (!job.has_all_sources || job.is_discarded || !needs_discard(job.loss)) continue;
      job.is_discarded = (co_await discard_if_safe(job)).value_or(false);
      if (!job.is_discarded) next_index = jobs.size();
    }
  };
  WaitGroup workers;
  for (size_t count = 0; count < kConcurrentDiscardCount; ++count) workers.spawn(run_worker());
  co_await workers.wait();
}

Task<Result<bool>> RangeRebuilder::discard_if_safe(const Job& job) {
  const std::vector<NodeId> intact_sources = list_intact_sources(job);
  const auto is_intact = [&](NodeId id) { return std::ranges::count(intact_sources, id) != 0; };
  bool is_safe = job.range.is_gained || cluster::intersects_all_quorums(
                                            context_.get_metadata()->get_topology(),
                                            *job.range.placement, job.loss.span.last, is_intact);
  const bool is_only_outdated = is_safe && job.loss.predates_purge_round;
  // A write below a quorum may be stored only here.
  if (is_safe && !job.range.is_gained) {
    const auto wait_for_writes =
        job.loss.predates_purge_round && !context_.state.may_have_backdated_writes
            ? wait_for_delivery_since_rollback
            : wait_for_delivery_to_sources;
    CO_ASSIGN_OR_RETURN(is_safe, co_await wait_for_writes(context_, job.loss, intact_sources));
  }
  if (is_safe) {
    CO_RETURN_IF_ERROR(co_await discard_span(job.loss));
    co_return true;
  }
  for (const NodeId holder : intact_sources) {
    CO_ASSIGN_OR_RETURN(const bool is_redundant,
                        co_await is_span_redundant(context_, job.loss, holder));
    if (!is_redundant) continue;
    CO_RETURN_IF_ERROR(co_await discard_span(job.loss));
    // Writes since the check are now only in the log, from which no replica copies.
    CO_RETURN_IF_ERROR(co_await wait_for_delivery(context_, job.loss, holder));
    co_return true;
  }
  wait_reason_ = fmt::format(
      "{}, and has rows that no intact replica has; to keep them, see the admin command "
      "accept-data-loss",
      is_only_outdated ? "this disk predates a purge round, has lost the backlog of later writes"
                       : "this replica has lost data");
  co_return false;
}

Task<Result<>> RangeRebuilder::discard_span(const Loss& loss) {
  co_return co_await run_on_core(loss.core, [&] {
    return context_.cores[loss.core].store->discard_span(loss.span, loss.table_id);
  });
}

// A job that fails does not stop the others, which may have other sources.
Task<Result<>> RangeRebuilder::run_core_jobs(uint32_t core, const std::vector<Job>& jobs,
                                             StreamPlanner& streams) {
  return run_concurrently(
      std::span(jobs), [this, core, &streams](const Job& job) -> Task<Result<>> {
        const auto is_up = [&](NodeId id) { return context_.get_cluster().is_node_up(id); };
        if (job.loss.core != core || !std::ranges::all_of(job.sources, is_up)) co_return Result<>();
        // The next round plans with the new placement, which may not have the span any more.
        if (job.placement_epoch != context_.get_metadata()->get_topology().placement_epoch) {
          co_return Result<>();
        }
        co_return co_await run_job(job, streams);
      });
}

Task<Result<>> RangeRebuilder::run_job(const Job& job, StreamPlanner& streams) {
  const Loss& loss = job.loss;
  const RepairScope scope{loss.span, {loss.table_id}};
  const std::vector<NodeId> row_sources =
      co_await streams.stream_span(loss, job.range, job.sources);
  if (row_sources.size() != job.sources.size()) {
    co_await run_on_core(loss.core, [&] {
      replication::CatchUpService& catch_up = context_.cores[loss.core].coordinator->get_catch_up();
      for (const NodeId source : job.sources) catch_up.record_received_files(source);
    });
  }
  for (const NodeId source : row_sources) {
    CO_RETURN_IF_ERROR(co_await run_on_core(loss.core, [&] {
      RepairService& repair = *context_.cores[loss.core].repair;
      return std::ranges::count(job.complete_sources, source) != 0
                 ? repair.pull_from_complete_peer(source, scope)
                 : repair.pull_from_peer(source, scope);
    }));
  }
  // A source that has restarted may have lost its disk, which only its next fence shows.
  for (const auto& [source, boot_id] : job.intact_boot_ids) {
    const auto position = context_.state.witnessed_positions.find(source);
    if (position != context_.state.witnessed_positions.end() &&
        position->second.boot_id != boot_id) {
      co_return Result<>();
    }
  }
  // If a purge round ended meanwhile, the next round discards the span and copies it again.
  if (needs_discard(loss)) co_return Result<>();
  // The span may have been given up and gained again, which needs a copy that starts later.
  if (context_.state.gain_count != round_gain_count_) co_return Result<>();
  const MonotonicTime now = get_monotonic_time();
  const bool is_publication_due =
      context_.state.losses.size() < kMinBatchedLossCount || now >= next_publication_time_;
  if (is_publication_due) context_.remove_rebuilt_losses();
  context_.mark_loss_rebuilt(loss);
  recorded_jobs_.erase(job.get_key());
  rebuilt_spans_.increment();
  if (is_publication_due) {
    next_publication_time_ = now + kPublicationPeriod;
    // run_round() removes the last loss, after it has saved the state.
    if (context_.state.losses.size() > 1) context_.remove_rebuilt_losses();
    co_await context_.publish_restrictions();
  }
  co_return Result<>();
}

}  // namespace widecore::convergence
