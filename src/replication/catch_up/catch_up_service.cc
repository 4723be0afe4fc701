#include "replication/catch_up/catch_up_service.h"

#include <ranges>

#include "base/logging.h"
#include "replication/catch_up/log_replay.h"
#include "replication/catch_up/replay_receiver.h"
#include "replication/write_limits.h"
#include "runtime/file.h"
#include "runtime/scheduling/backlog.h"
#include "storage/log/log_cursor.h"

namespace widecore::replication {
namespace {

constexpr Duration kTickInterval = 250ms;
// It exceeds the delay of a watermark report.
constexpr Duration kStreamPollInterval = kTickInterval / 10;
// With several datacenters, it also exceeds a usual round trip between them.
constexpr Duration kRemoteStreamPollInterval = kTickInterval / 2;
// A restart delivers the writes of up to this long again.
constexpr Duration kCheckpointInterval = 2s;
constexpr uint64_t kWriteExpiryTickCount = (kMaxWriteRoundDuration + 5s) / kTickInterval;
constexpr uint64_t kMinIsolationTickCount = 1s / kTickInterval;
constexpr Duration kMetadataPollInterval = 10ms;
constexpr Duration kRecoveryRetryDelay = 1s;
constexpr Duration kRepairRetryDelay = 5s;
// A restarted core accepts no replay until it has read up to this much of its pending log.
constexpr uint64_t kMaxLoadedLogBytes = 64_MiB;

// Calls `visit_write` for each intact record from `first` to before `end`, and returns the number
// of missing ones. Errors: io_error.
Task<Result<uint64_t>> visit_log_records(
    const storage::Store& store, LogSequence first, LogSequence end,
    absl::FunctionRef<void(LogSequence, const ReplicatedWrite&)> visit_write) {
  const auto cursor = store.open_log_cursor(first);
  while (cursor->get_next_sequence() < end) {
    CO_ASSIGN_OR_RETURN(const auto batch, co_await cursor->read_next_batch());
    if (!batch) break;
    storage::LogRecordCursor records(*batch);
    for (storage::LogRecord record; records.read_next(record);) {
      if (record.sequence >= first) visit_write(record.sequence, decode_log_record(record));
      co_await yield_if_needed();
    }
  }
  co_return cursor->get_missing_record_count();
}

}  // namespace

CatchUpService::CatchUpService(const CatchUpDependencies& context)
    : context_(context),
      deliveries_(context.deliveries),
      path_(get_cursor_path(context.store.get_directory())),
      start_sequence_(context.store.get_durable_sequence() + 1) {
  register_replay_handler(context_, *this);
  register_metric_function(
      "widecore_catch_up_pending_records",
      "Commit log records from the oldest one that some replica may lack.", [this] {
        return static_cast<double>(context_.store.get_durable_sequence() + 1 -
                                   std::max(capture_state().get_min_cursor(), LogSequence(1)));
      });
  register_metric_function("widecore_catch_up_retained_log_bytes",
                           "Commit log bytes that hold pending records.", [this] {
                             return static_cast<double>(context_.store.get_log_bytes_from(
                                 capture_state().get_min_cursor()));
                           });
  register_metric_function(
      "widecore_catch_up_peers_needing_repair", "Peers for which writes were dropped.",
      [this] { return static_cast<double>(deliveries_.get_repair_marks().size()); });
  register_metric_function("widecore_catch_up_is_behind",
                           "1 while this core leaves its reads to other replicas.",
                           [this] { return context_.local_replica.is_behind() ? 1.0 : 0.0; });
  spawn(SchedulingClass::catch_up, run_service());
}

DeliveryState CatchUpService::get_delivery_state(NodeId peer, LogSequence last_sequence) const {
  if (get_cursor(peer) <= last_sequence) return DeliveryState::pending;
  if (has_dropped_writes(peer)) return DeliveryState::dropped_writes;
  if (deliveries_.is_only_new_partner(peer)) return DeliveryState::new_partner;
  return needs_repair(peer) ? DeliveryState::copied_range : DeliveryState::complete;
}

Task<Result<>> CatchUpService::mark_copied_partition(PartitionKey key) {
  const std::shared_ptr<const ReplicaMap> map = context_.directory.find_replica_map(key.table_id);
  if (map == nullptr) co_return {};  // The table was dropped.
  for (const NodeId peer : map->list_joint_replicas(key.token)) {
    if (peer == context_.cluster.get_metadata()->get_local_node_id()) continue;
    deliveries_.mark_partition(peer, key);
  }
  co_return co_await save_checkpoint();
}

Task<Result<>> CatchUpService::log_copied_partition(Mutation mutation, MutationStamp stamp,
                                                    std::function<Result<>()> check_precondition) {
  // After a restart, a record of MutationSource::repair without peers would mark all nodes.
  stamp.source = MutationSource::read_repair;
  co_await context_.store.wait_for_queue_space();
  CO_RETURN_IF_ERROR(check_precondition());
  CO_ASSIGN_OR_RETURN(const LogSequence sequence,
                      context_.local_replica.submit_write({mutation, {.stamp = stamp}}, nullptr));
  co_await context_.store.wait_until_durable(sequence);
  co_return {};
}

Task<UnconfirmedCopies::Handle> CatchUpService::begin_partition_copy(NodeId peer) {
  if (!requires_confirmations_) co_return nullptr;
  UnconfirmedCopies::Handle copy = unconfirmed_copies_.add_copy(peer, RepairCause::dropped_writes);
  // A running checkpoint may be replacing `saved_state_` by a state without the peer.
  std::ignore = co_await checkpoint_mutex_.acquire();
  if (!saved_state_ || std::ranges::count(saved_state_->peers_with_dropped_writes, peer) == 0) {
    // A full disk must not prevent a read repair.
    std::ignore = co_await save_checkpoint();
  }
  co_return copy;
}

void CatchUpService::record_received_files(NodeId peer) {
  if (requires_confirmations_) unconfirmed_copies_.add_copy(peer, RepairCause::copied_range);
}

bool CatchUpService::would_need_pull(NodeId peer) const {
  const auto copy = unconfirmed_copies_.get_entries().find(peer);
  return has_dropped_writes(peer) || (copy != unconfirmed_copies_.get_entries().end() &&
                                      copy->second.cause == RepairCause::dropped_writes);
}

CursorSnapshot CatchUpService::capture_cursors() const {
  const PendingWrites& pending = deliveries_.get_pending_writes();
  CursorSnapshot snapshot{.copies = unconfirmed_copies_.take_snapshot()};
  if (recent_log_ends_.size() > kWriteExpiryTickCount)
    snapshot.expired_end = recent_log_ends_.front();
  for (const NodeId peer : pending.list_peers()) snapshot.cursors[peer] = get_cursor(peer);
  return snapshot;
}

void CatchUpService::confirm_snapshot(NodeId peer, const CursorSnapshot& snapshot) {
  unconfirmed_copies_.confirm_snapshot(peer, snapshot.copies);
  const auto cursor = snapshot.cursors.find(peer);
  if (cursor == snapshot.cursors.end()) return;
  confirm_cursor(peer, cursor->second);
  outages_.erase(peer);
  // An observation says nothing about what an earlier process of the peer has acknowledged.
  if (is_restart_replay_complete(peer))
    settled_ranges_[peer].add_range({LogSequence(), snapshot.expired_end});
}

void CatchUpService::confirm_cursor(NodeId peer, LogSequence cursor) {
  LogSequence& confirmed_cursor = get_confirmed_cursor(peer);
  confirmed_cursor = std::max(confirmed_cursor, cursor);
}

void CatchUpService::rewind_cursor(NodeId peer, LogSequence first, LogSequence last) {
  PendingWrites& pending = deliveries_.get_pending_writes();
  if (!is_backlog_recovered_) early_restarted_peers_.insert(peer);
  unconfirmed_copies_.restore_mark(peer, deliveries_);
  // A running repair has compared data with the earlier process, so it must not end the mark.
  if (repairing_peers_.contains(peer) && needs_repair(peer) &&
      deliveries_.get_repair_marks().at(peer) != 0) {
    deliveries_.mark_for_repair(peer, RepairCause::new_partner);
  }
  if (std::ranges::count(pending.list_peers(), peer) == 0) return;
  first = std::max({first, get_confirmed_cursor(peer), LogSequence{1}});

  // A read may have returned a settled record from the peer's copy. No later read misses it if all
  // other replicas have it, and there was no such read of a record from an outage that still lasts.
  SettledRanges deferred;
  const LogSequence replicated_end = get_min_confirmed_cursor(peer);
  for (const SequenceRange& range : settled_ranges_[peer].ranges) {
    deferred.add_range({range.first, std::min(range.end, replicated_end)});
  }
  if (const auto outage = outages_.extract(peer)) deferred.add_range(outage.mapped());

  for (SequenceRange range : deferred.ranges) {
    range = {std::max(range.first, first), std::min(range.end, last + 1)};
    if (range.first >= range.end) continue;
    pending.rewind_records(peer, ReplayCause::peer_restart, first, range.first - 1);
    // The rest of the range is still pending, or the peer had it when it was observed.
    const LogSequence delivered_end =
        std::clamp(pending.get_late_delivery_end(peer), range.first, range.end);
    pending.rewind_records(peer, ReplayCause::unknown_state, range.first, delivered_end - 1);
    first = range.end;
  }
  pending.rewind_records(peer, ReplayCause::peer_restart, first, last);
  deliveries_.refresh_known_cursor(peer);
  start_replay(peer);
}

LogSequence CatchUpService::get_min_confirmed_cursor(NodeId excluded_peer) {
  if (deliveries_.get_repair_marks().size() > size_t{needs_repair(excluded_peer)})
    return LogSequence();
  LogSequence cursor = storage::kRetainNothing;
  for (const NodeId peer : deliveries_.get_pending_writes().list_peers()) {
    if (peer != excluded_peer) cursor = std::min(cursor, get_confirmed_cursor(peer));
  }
  return cursor;
}

// A write that the peer has acknowledged was logged here at most kWriteExpiryTickCount ticks before
// or after that.
void CatchUpService::track_outage(NodeId peer, uint64_t absent_tick_count) {
  if (absent_tick_count < kWriteExpiryTickCount) return;
  if (absent_tick_count == kWriteExpiryTickCount || !outages_.contains(peer)) {
    outages_[peer].first = deliveries_.get_last_submitted_sequence() + 1;
  }
  outages_[peer].end = deliveries_.get_pending_writes().get_expired_end();
  settled_ranges_[peer].add_range(outages_[peer]);
}

Task<> CatchUpService::recover_settled_ranges() {
  saved_settled_ranges_ = (co_await load_settled_ranges(context_.store.get_directory()))
                              .value_or(SettledRangesByPeer());
  for (const auto& [peer, settled] : saved_settled_ranges_) {
    for (const SequenceRange& range : settled.ranges) {
      // A damaged log may have become shorter, and reuses sequences.
      if (range.end > start_sequence_) continue;
      settled_ranges_[peer].add_range(range);
      deliveries_.get_pending_writes().set_expired_end(range.end);
    }
  }
}

// Without a backlog there are no ranges, and the file is not written.
Task<> CatchUpService::checkpoint_settled_ranges() {
  for (auto& [peer, settled] : settled_ranges_) settled.remove_below(get_confirmed_cursor(peer));
  std::erase_if(settled_ranges_, [](const auto& entry) { return entry.second.ranges.empty(); });
  if (settled_ranges_ == saved_settled_ranges_) co_return;
  const SettledRangesByPeer ranges = settled_ranges_;
  if (co_await save_settled_ranges(context_.store.get_directory(), ranges)) {
    saved_settled_ranges_ = ranges;
  }
}

LogSequence& CatchUpService::get_confirmed_cursor(NodeId peer) {
  return confirmed_cursors_.try_emplace(peer, checkpoint_cursor_).first->second;
}

Task<> CatchUpService::run_service() {
  while (!context_.cluster.get_metadata()) co_await sleep_for(kMetadataPollInterval);
  co_await recover_settled_ranges();
  while (true) {
    const Result<> recovered = co_await recover_pending_writes(start_sequence_);
    if (recovered) break;
    log_warning("cannot read the backlog of missed writes: {}", recovered.error().message);
    // The peers' replays must not wait for a log that cannot be read.
    has_loaded_stored_writes_.set();
    co_await sleep_for(kRecoveryRetryDelay);
  }
  deliveries_.set_unrecovered_sequence(storage::kRetainNothing);
  is_backlog_recovered_ = true;
  for (const NodeId peer : early_restarted_peers_)
    rewind_cursor(peer, LogSequence(), start_sequence_ - 1);
  if (!has_loaded_stored_writes_.is_set()) spawn(load_stored_writes());
  spawn(run_checkpoint_loop());
  while (true) {
    const bool is_log_growing = deliveries_.get_default_cursor() >=
                                previous_tick_sequence_ + PendingWrites::kMinBlockedRecordCount;
    start_peer_tasks();
    deliveries_.renew_streams();
    deliveries_.schedule_reports();
    if (is_log_growing) {
      co_await poll_streams_for_one_tick();
    } else {
      co_await sleep_for(kTickInterval);
    }
  }
}

Task<> CatchUpService::poll_streams_for_one_tick() {
  PendingWrites& pending = deliveries_.get_pending_writes();
  const bool is_one_datacenter = std::ranges::all_of(pending.list_peers(), [this](NodeId peer) {
    const auto& metadata = context_.cluster.get_metadata();
    return metadata == nullptr || peer >= metadata->get_nodes().size() ||
           metadata->is_in_local_datacenter(peer);
  });
  const Duration interval = is_one_datacenter ? kStreamPollInterval : kRemoteStreamPollInterval;
  const MonotonicTime end_time = get_monotonic_time() + kTickInterval;
  while (get_monotonic_time() < end_time) {
    co_await sleep_until(std::min(end_time, get_monotonic_time() + interval));
    for (const NodeId peer : pending.list_peers()) {
      if (pending.expedite_blocking_streams(peer)) start_replay(peer);
    }
  }
}

// Adds nothing to the pending set unless it succeeds.
Task<Result<>> CatchUpService::recover_pending_writes(LogSequence end_sequence) {
  Result<CursorState> loaded = co_await load_cursor_state(path_);
  if (!loaded && loaded.error().code == ErrorCode::io_error) {
    co_return std::unexpected(loaded.error());
  }
  // Without the file, all that the log still holds is replayed.
  if (!loaded && loaded.error().code != ErrorCode::not_found) {
    mark_all_peers_for_repair(loaded.error().message);
  }
  CursorState state = loaded.value_or(CursorState{.first_intact_sequence = end_sequence});
  // A damaged log may have become shorter, and reuses sequences.
  first_intact_sequence_ = std::min(state.first_intact_sequence, end_sequence);
  restore_repair_marks(state.peers_with_dropped_writes, RepairCause::dropped_writes);
  restore_repair_marks(state.peers_with_copied_ranges, RepairCause::copied_range);

  bool has_streamed_rows = false;
  const auto add_peers = [&](LogSequence sequence, const ReplicatedWrite& write) {
    const WriteMetadata& metadata = write.metadata;
    has_streamed_rows |= metadata.stamp.source == MutationSource::repair &&
                         metadata.peers.empty() && !metadata.is_own && !metadata.stamp.is_replayed;
    std::vector<NodeId> peers(metadata.peers.begin(), metadata.peers.end());
    if (metadata.stamp.is_replayed) {
      std::ranges::copy(context_.directory.list_remote_replicas(write.mutation.key),
                        std::back_inserter(peers));
    }
    for (const NodeId peer : peers) state.lagging_cursors.try_emplace(peer, sequence);
  };
  CO_ASSIGN_OR_RETURN(
      const uint64_t missing_count,
      co_await visit_log_records(context_.store, state.default_cursor, end_sequence, add_peers));
  if (has_streamed_rows) {
    mark_all_peers_for_repair("the node stopped while it received a stream",
                              RepairCause::copied_range);
  }
  if (missing_count != 0) {
    context_.metrics.dropped_log_records.increment(missing_count);
    mark_all_peers_for_repair("records are missing from the commit log");
  }
  // A mark of all peers may stand for any earlier record.
  if (missing_count != 0 || std::ranges::count(state.peers_with_dropped_writes, kAllPeers) != 0) {
    state.lost_record_ends.clear();
  }
  for (const auto& [peer, mark] : deliveries_.get_repair_marks()) {
    if (!has_dropped_writes(peer)) continue;
    state.lost_record_ends.try_emplace(peer, end_sequence);
    deliveries_.mark_lost_records(peer, state.lost_record_ends.at(peer));
  }
  for (const auto& [peer, first] : state.lagging_cursors) {
    if (first >= end_sequence) continue;
    confirmed_cursors_[peer] = first;
    deliveries_.get_pending_writes().rewind_records(peer, ReplayCause::unknown_state, first,
                                                    end_sequence - 1);
  }
  co_return {};
}

// The peers replay about the same writes as are pending here. A write that is not loaded is stored
// once more, so errors are ignored.
Task<> CatchUpService::load_stored_writes() {
  const BacklogReporter backlog_reporter(SchedulingClass::catch_up, kReplayBacklog);
  const storage::Store& store = context_.store;
  const LogSequence first_pending =
      std::clamp(capture_state().get_min_cursor(), first_intact_sequence_, start_sequence_);
  const auto sequences = std::views::iota(first_pending, start_sequence_);
  const auto is_too_old = [&](LogSequence sequence) {
    return store.get_log_bytes_from(sequence) > kMaxLoadedLogBytes;
  };
  const LogSequence first = *std::ranges::partition_point(sequences, is_too_old);
  std::ignore = co_await visit_log_records(
      store, first, start_sequence_, [this](LogSequence, const ReplicatedWrite& write) {
        deliveries_.get_stored_writes().add_write(write, write.origin_id);
      });
  has_loaded_stored_writes_.set();
}

Task<Result<>> CatchUpService::invalidate_stored_writes() {
  co_await wait_for_stored_writes();
  deliveries_.get_stored_writes().remove_all_writes();
  first_intact_sequence_ = deliveries_.get_last_submitted_sequence() + 1;
  co_return co_await save_checkpoint();
}

void CatchUpService::restore_repair_marks(const std::vector<NodeId>& peers, RepairCause cause) {
  for (const NodeId peer : peers) {
    if (peer == kAllPeers) {
      mark_all_peers_for_repair("the core count or the version has changed", cause);
    } else {
      deliveries_.mark_for_repair(peer, cause);
    }
  }
}

void CatchUpService::mark_all_peers_for_repair(std::string_view reason, RepairCause cause) {
  log_warning("all peers need a repair, because the writes that they missed are unknown: {}",
              reason);
  const cluster::ClusterMetadata& metadata = *context_.cluster.get_metadata();
  for (const cluster::NodeInfo& node : metadata.get_nodes()) {
    // A cancellation makes a node that is being removed a replica again.
    if (node.id != metadata.get_local_node_id() && node.state != cluster::MemberState::removed)
      deliveries_.mark_for_repair(node.id, cause);
  }
}

// The nodes that gained the ranges of a removed node have copied them from this one.
void CatchUpService::forget_removed_peers() {
  for (const cluster::NodeInfo& node : context_.cluster.get_metadata()->get_nodes()) {
    if (node.state != cluster::MemberState::removed) continue;
    deliveries_.get_pending_writes().drop_backlogs(node.id);
    deliveries_.remove_all_marks(node.id);
    unconfirmed_copies_.remove_peer(node.id);
    deliveries_.get_peer_verification().skip_verification(node.id);
    confirm_cursor(node.id, storage::kRetainNothing);
  }
}

void CatchUpService::start_peer_tasks() {
  PendingWrites& pending = deliveries_.get_pending_writes();
  if (recent_log_ends_.size() > kWriteExpiryTickCount) recent_log_ends_.pop_front();
  recent_log_ends_.push_back(deliveries_.get_default_cursor());
  if (recent_log_ends_.size() > kWriteExpiryTickCount) {
    pending.set_expired_end(recent_log_ends_.front());
  }
  // If all peers counted as far behind, reads would choose the stalest one as often as the others.
  const auto get_lag = [&](NodeId peer) {
    return deliveries_.get_default_cursor() - get_cursor(peer);
  };
  uint64_t max_lag = 0;
  for (const NodeId peer : pending.list_peers()) {
    if (context_.cluster.is_node_up(peer)) max_lag = std::max(max_lag, get_lag(peer));
  }
  const std::vector<NodeId> peers = pending.list_peers();
  bool is_isolated = peers.size() > 1;
  for (const NodeId peer : peers) {
    const bool is_up = context_.cluster.is_node_up(peer);
    const uint64_t absent_tick_count = pending.count_tick(peer, is_up);
    track_outage(peer, absent_tick_count);
    is_isolated &= absent_tick_count >= kMinIsolationTickCount;
    const bool is_behind = get_cursor(peer) < previous_tick_sequence_;
    const bool is_far_behind =
        is_behind && 2 * get_lag(peer) >= max_lag && pending.has_large_backlog(peer);
    context_.directory.set_node_lag(peer, {is_behind, is_far_behind});
    if (is_up) start_replay(peer);
  }
  if (is_isolated) context_.local_replica.mark_isolated();
  previous_tick_sequence_ = deliveries_.get_default_cursor();
  for (const auto& [peer, mark] : deliveries_.get_repair_marks()) {
    // A repair would copy the backlog as whole partitions, to all replicas.
    if (repair_with_peer_ && context_.cluster.is_node_up(peer) &&
        !pending.has_large_backlog(peer) && repairing_peers_.insert(peer).second) {
      spawn(SchedulingClass::catch_up, run_repair(peer));
    }
  }
}

void CatchUpService::start_replay(NodeId peer) {
  if (deliveries_.get_pending_writes().find_replay_range(peer) &&
      replaying_peers_.insert(peer).second) {
    spawn(SchedulingClass::catch_up, run_replay(peer));
  }
}

Task<> CatchUpService::run_replay(NodeId peer) {
  const Result<> replayed = co_await replay_backlog(context_, peer);
  if (!replayed) log_debug("replay to node {} will be retried: {}", peer, replayed.error().message);
  replaying_peers_.erase(peer);
}

Task<> CatchUpService::run_repair(NodeId peer) {
  if (const Result<> repaired = co_await repair_marked_data(peer); !repaired) {
    log_debug("repair with node {} will be retried: {}", peer, repaired.error().message);
    co_await sleep_for(kRepairRetryDelay);
  }
  repairing_peers_.erase(peer);
}

Task<Result<>> CatchUpService::repair_marked_data(NodeId peer) {
  // A partition that cannot be delivered yet must not delay the repair of all ranges.
  Result<> outcome;
  if (const DeliveryTracker::PartitionMarks* found = deliveries_.find_partition_marks(peer)) {
    const DeliveryTracker::PartitionMarks partition_marks = *found;
    for (const auto& [key, mark] : partition_marks) {
      Result<> delivered = co_await deliveries_.get_repair_hooks().deliver_partition(key, peer);
      if (!delivered) {
        outcome = std::move(delivered);
        break;
      }
      deliveries_.complete_partition_repair(peer, key, mark);
    }
  }
  if (const uint64_t mark = needs_repair(peer) ? deliveries_.get_repair_marks().at(peer) : 0) {
    CO_RETURN_IF_ERROR(co_await repair_with_peer_(peer));
    complete_repair(peer, mark);
  }
  co_return outcome;
}

void CatchUpService::complete_repair(NodeId peer, uint64_t mark) {
  if (requires_confirmations_ && needs_repair(peer)) {
    unconfirmed_copies_.add_copy(
        peer, has_dropped_writes(peer) ? RepairCause::dropped_writes : RepairCause::copied_range,
        get_lost_records_end(peer));
  }
  deliveries_.complete_repair(peer, mark);
}

Task<> CatchUpService::run_checkpoint_loop() {
  while (true) {
    forget_removed_peers();
    co_await enforce_quota();
    static_cast<void>(co_await save_checkpoint());
    co_await checkpoint_settled_ranges();
    co_await sleep_for(kCheckpointInterval);
  }
}

Task<Result<>> CatchUpService::save_checkpoint() {
  if (!is_backlog_recovered_) {
    co_return make_error(ErrorCode::not_ready, "the backlog of missed writes is still being read");
  }
  const Semaphore::Permit permit = co_await checkpoint_mutex_.acquire();
  const CursorState state = capture_state();
  checkpoint_cursor_ = state.default_cursor;
  Result<> saved;
  if (state != saved_state_) {
    saved = co_await save_cursor_state(path_, state);
    if (!saved && saved_state_) log_warning("cannot save log cursors: {}", saved.error().message);
    saved_state_ = saved ? std::optional(state) : std::nullopt;
  }
  // The log is released even if saving failed, since a full disk needs that to recover. A restart
  // then finds records missing after its outdated cursors, and requests a repair.
  context_.store.set_log_retention(state.get_min_cursor());
  co_return saved;
}

Task<> CatchUpService::enforce_quota() {
  if (capture_state().lagging_cursors.empty()) co_return;
  uint64_t quota_bytes = context_.options.max_backlog_bytes;
  // A backlog never takes more than it leaves free, if all cores have one.
  if (const Result<DiskSpace> space = co_await get_disk_space(context_.store.get_directory())) {
    const uint64_t free_bytes_per_core = space->available_bytes / get_core_count();
    quota_bytes = context_.local_replica.get_recovery_hooks().should_retain_backlog()
                      ? free_bytes_per_core
                      : std::min(quota_bytes, free_bytes_per_core);
  }
  // The newest segment cannot be released anyway.
  const uint64_t unreleasable_bytes =
      context_.store.get_log_bytes_from(context_.store.get_durable_sequence());
  for (const auto& [peer, cursor] : capture_state().lagging_cursors) {
    // A healthy peer's cursor is confirmed seconds later, so a small quota would never stop
    // dropping.
    const bool is_recent = !recent_log_ends_.empty() && cursor >= recent_log_ends_.front();
    if (is_recent && context_.cluster.is_node_up(peer)) continue;
    const uint64_t backlog_bytes = context_.store.get_log_bytes_from(cursor);
    if (backlog_bytes <= quota_bytes + unreleasable_bytes) continue;
    log_warning("node {} needs a repair: its backlog of {} bytes exceeds the quota of {} bytes",
                peer, backlog_bytes, quota_bytes);
    drop_backlog(peer);
    context_.metrics.dropped_log_records.increment(deliveries_.get_cursor(peer) - cursor);
  }
}

void CatchUpService::drop_backlog(NodeId peer) {
  deliveries_.get_pending_writes().drop_backlogs(peer);
  deliveries_.mark_lost_records(peer, deliveries_.get_last_submitted_sequence() + 1);
  confirm_cursor(peer, get_cursor(peer));
}

CursorState CatchUpService::capture_state() {
  CursorState state{.default_cursor = deliveries_.get_default_cursor(),
                    .first_intact_sequence = first_intact_sequence_};
  for (const NodeId peer : deliveries_.get_pending_writes().list_peers()) {
    LogSequence cursor = get_cursor(peer);
    if (requires_confirmations_) cursor = std::min(cursor, get_confirmed_cursor(peer));
    if (cursor < state.default_cursor) state.lagging_cursors[peer] = cursor;
  }
  std::set<NodeId> marked_peers;
  for (const auto& [peer, mark] : deliveries_.get_repair_marks()) marked_peers.insert(peer);
  const auto& copies = unconfirmed_copies_.get_entries();
  for (const auto& [peer, copy] : copies) marked_peers.insert(peer);
  for (const NodeId peer : marked_peers) {
    // The file has no marked partitions, so it has the next stronger mark in their place.
    if (would_need_pull(peer) || deliveries_.has_refused_copies(peer)) {
      state.peers_with_dropped_writes.push_back(peer);
      state.lost_record_ends[peer] =
          std::max(get_lost_records_end(peer),
                   copies.contains(peer) ? copies.at(peer).lost_records_end : LogSequence());
    } else {
      state.peers_with_copied_ranges.push_back(peer);
    }
  }
  return state;
}

}  // namespace widecore::replication
