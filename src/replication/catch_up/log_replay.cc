#include "replication/catch_up/log_replay.h"

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/checksum.h"
#include "base/logging.h"
#include "replication/catch_up/catch_up_service.h"
#include "runtime/scheduling/backlog.h"
#include "runtime/scheduling/disk_budget.h"
#include "runtime/scheduling/rate_limiter.h"
#include "storage/log/log_cursor.h"
#include "storage/lsm/lsm_tree.h"

namespace widecore::replication {
namespace {

// The receiver applies a batch in its foreground write loop, ahead of later live writes.
constexpr size_t kBatchBytes = 32_KiB;
// A batch takes a sync and several background slices, which is 5 to 15 ms on a busy receiver.
constexpr size_t kMaxInFlightBatchCount = 4;
// Progress is reported at least this often, also if few records are for the peer.
constexpr LogSequence kMaxBatchSpan = 4096;
// A cursor is reopened for a longer jump, which skips whole segments.
constexpr LogSequence kMaxCursorSkip = 65536;
// The receiver of a backlog with more log records lets other replicas coordinate its reads.
constexpr LogSequence kLargeBacklogSpan = 2048;
// A restarted node sends the writes of its last seconds again, which a healthy peer already has.
constexpr LogSequence kMaxUnconfirmedSpan = 262'144;
constexpr Duration kBatchTimeout = 10s;
// A stale replica leaves no slack for another failure, but no request waits for its replay.
constexpr double kReplayBacklog = 0.5;
constexpr Duration kCompactionPollInterval = 500ms;
// In multiples of the replay's duration. A longer compaction backlog has another cause.
constexpr int kMaxCompactionWaitFactor = 10;
constexpr size_t kMaxSentCopyCount = 14'000;  // Under 1 MiB of memory.

struct ReplayRequest {
  static constexpr rpc::Verb kVerb = kReplayVerb;
  // The number of writes that were refused. All others are synced.
  using Response = uint32_t;

  Bytes writes;  // Concatenated ReplicatedWrite encodings.
  bool has_large_backlog = false;
  // Replicas that some of the writes do not name, and with which the sender awaits a repair. The
  // receiver needs one too, even if it has just had one.
  std::set<NodeId> unnamed_replicas;
  WIDECORE_FIELDS(writes, has_large_backlog, unnamed_replicas)
};

// Such a range is sent one batch at a time, and does not make its receiver pass on its reads.
bool is_probably_delivered(const ReplayRange& range) {
  return range.cause == ReplayCause::unknown_state &&
         range.last - range.first <= kMaxUnconfirmedSpan;
}

// Tells whether sending a write again could succeed.
bool is_transient(ErrorCode code) {
  return code == ErrorCode::disk_full || code == ErrorCode::io_error ||
         code == ErrorCode::not_ready;
}

Task<Result<uint32_t>> store_replayed_writes(const CatchUpDependencies& context, Bytes writes) {
  LocalReplica& replica = context.local_replica;
  co_await context.store.wait_for_spare_capacity();
  uint32_t refused_count = 0;
  for (ByteReader reader(writes); !reader.is_at_end();) {
    CO_ASSIGN_OR_RETURN(const ReplicatedWrite write, replica.parse_write(reader));
    // The log is retained until the replicas that already have this write confirm it.
    for (const NodeId peer : context.directory.list_remote_replicas(write.mutation.key)) {
      context.deliveries.get_pending_writes().add_peer(peer);
    }
    const Result<> submitted = co_await replica.submit_background_write(write);
    if (!submitted && is_transient(submitted.error().code)) {
      co_return std::unexpected(submitted.error());
    }
    refused_count += !submitted;
    co_await yield_if_needed();
  }
  co_await replica.wait_until_synced();
  co_return refused_count;
}

// Limits the rate of all senders together, because flushing and compacting their writes competes
// with reads.
class ReplayReceiver {
 public:
  ReplayReceiver(const CatchUpDependencies& context, CatchUpService& catch_up)
      : context_(context), catch_up_(catch_up) {}

  Task<Result<uint32_t>> handle_request(ReplayRequest request) {
    const BacklogReporter backlog_reporter(SchedulingClass::catch_up, kReplayBacklog);
    if (request.has_large_backlog) {
      context_.local_replica.mark_behind();
      last_large_batch_time_ = get_cached_time();
      if (!is_awaiting_compaction_) spawn(extend_forwarding_until_compacted());
      // A restarted replica serves no reads until it has these writes.
      ByteReader reader(request.writes);
      if (context_.local_replica.can_serve_reads(read_mutation(reader).key)) {
        co_await rate_limiter_.wait_for_bytes(request.writes.size(),
                                              context_.options.max_replay_bytes_per_second);
        // The foreground logs these writes, and they are flushed later.
        co_await wait_for_disk_budget(SchedulingClass::catch_up, 2 * request.writes.size());
      }
    }
    CO_RETURN_IF_ERROR(co_await mark_for_repair(request.unnamed_replicas));
    Result<uint32_t> refused_count = co_await store_replayed_writes(context_, request.writes);
    // A repair that has started meanwhile may miss the writes.
    CO_RETURN_IF_ERROR(co_await mark_for_repair(request.unnamed_replicas));
    co_return refused_count;
  }

 private:
  Task<Result<>> mark_for_repair(const std::set<NodeId>& peers) {
    bool has_new_mark = false;
    for (const NodeId peer : peers) {
      if (const auto& metadata = context_.cluster.get_metadata();
          !metadata || peer >= metadata->get_nodes().size()) {
        co_return make_error(ErrorCode::not_ready, "node {} is not in the local metadata yet",
                             peer);
      }
      has_new_mark |= !context_.deliveries.needs_repair(peer);
      context_.deliveries.mark_for_repair(peer, RepairCause::copied_range);
    }
    if (has_new_mark) CO_RETURN_IF_ERROR(co_await catch_up_.save_checkpoint());
    co_return {};
  }

  // A replay outruns compaction. Lookups that read each of its runs would saturate the disk.
  Task<> extend_forwarding_until_compacted() {
    is_awaiting_compaction_ = true;
    const MonotonicTime start_time = get_cached_time();
    while (context_.store.get_tree().has_compaction_backlog() &&
           get_cached_time() - last_large_batch_time_ <=
               kMaxCompactionWaitFactor * (last_large_batch_time_ - start_time)) {
      context_.local_replica.mark_behind();
      co_await sleep_for(kCompactionPollInterval);
    }
    is_awaiting_compaction_ = false;
  }

  const CatchUpDependencies& context_;
  CatchUpService& catch_up_;
  RateLimiter rate_limiter_{kBatchTimeout / 2};
  MonotonicTime last_large_batch_time_;
  bool is_awaiting_compaction_ = false;
};

// Iterates log records in a range that only moves forward cheaply.
class RecordReader {
 public:
  explicit RecordReader(const storage::Store& store) : store_(store) {}

  void seek_to(LogSequence sequence) {
    if (cursor_ == nullptr || sequence < next_sequence_ ||
        sequence > next_sequence_ + kMaxCursorSkip) {
      cursor_ = store_.open_log_cursor(sequence);
      records_.reset();
      lookahead_.reset();
    }
    next_sequence_ = sequence;
  }
  LogSequence get_next_sequence() const { return next_sequence_; }

  // Returns the record at get_next_sequence(), which must be durable, or null if it is lost. The
  // record is valid until the next call.
  Task<Result<const storage::LogRecord*>> read_next_record() {
    const LogSequence sequence = next_sequence_++;
    while (!lookahead_ || lookahead_->sequence < sequence) {
      if (records_ && records_->read_next(lookahead_.emplace())) continue;
      lookahead_.reset();
      records_.reset();
      CO_ASSIGN_OR_RETURN(const auto batch, co_await cursor_->read_next_batch());
      if (!batch) co_return nullptr;
      records_.emplace(*batch);
      co_await yield_if_needed();
    }
    co_return lookahead_->sequence == sequence ? &*lookahead_ : nullptr;
  }

 private:
  const storage::Store& store_;
  std::unique_ptr<storage::LogCursor> cursor_;
  std::optional<storage::LogRecordCursor> records_;
  std::optional<storage::LogRecord> lookahead_;
  LogSequence next_sequence_ = 0;
};

// The part of a batch for one core of the peer.
struct CoreBatch {
  ByteBuffer writes;
  uint32_t write_count = 0;
  NodeList other_peers;
  std::set<NodeId> unnamed_replicas;
};

// The writes of a range of the log that are sent together.
struct Batch {
  std::shared_ptr<const cluster::ClusterMetadata> metadata;
  StreamId stream_id = kNoStream;
  bool has_large_backlog = false;
  LogSequence end_sequence = 0;
  std::map<CoreId, CoreBatch> parts;
  ByteBuffer moved_writes;
  Result<> outcome;
  Event has_outcome;
};

class BacklogSender {
 public:
  BacklogSender(const CatchUpDependencies& context, NodeId peer)
      : context_(context), peer_(peer), reader_(context.store) {}

  Task<Result<>> send_backlog() {
    while (std::optional<ReplayRange> range = pending_.find_replay_range(peer_)) {
      range->last = std::min(range->last, context_.store.get_durable_sequence());
      if (range->last < range->first) break;
      if (peer_ >= context_.cluster.get_metadata()->get_nodes().size()) {
        co_return make_error(ErrorCode::not_ready, "node {} is not in the local metadata yet",
                             peer_);
      }
      // The cursor moves back when the peer may have lost what it was sent.
      if (range->first < reader_.get_next_sequence()) sent_copies_.clear();
      reader_.seek_to(range->first);
      const Result<> sent = co_await send_range(*range);
      // These follow a batch that failed, so their records stay pending.
      for (; !batches_.empty(); batches_.pop_front()) co_await batches_.front().has_outcome.wait();
      CO_RETURN_IF_ERROR(sent);
    }
    co_return {};
  }

 private:
  // Ends early if another range takes priority. The cursor passes the batches in the log's order.
  Task<Result<>> send_range(const ReplayRange& range) {
    const size_t max_batch_count = is_probably_delivered(range) ? 1 : kMaxInFlightBatchCount;
    for (bool is_current = true;;) {
      const bool can_send = is_current && reader_.get_next_sequence() <= range.last &&
                            batches_.size() < max_batch_count;
      if (can_send && (batches_.empty() || !batches_.front().has_outcome.is_set())) {
        CO_RETURN_IF_ERROR(co_await start_batch(range));
        continue;
      }
      if (batches_.empty()) co_return {};
      co_await batches_.front().has_outcome.wait();
      CO_RETURN_IF_ERROR(batches_.front().outcome);
      pending_.complete_replay(peer_, range, batches_.front().end_sequence);
      batches_.pop_front();
      context_.deliveries.schedule_reports();
      is_current = is_current && is_range_current(range);
    }
  }

  bool is_range_current(const ReplayRange& range) const {
    const std::optional<ReplayRange> next = pending_.find_replay_range(peer_);
    return next && next->cause == range.cause && next->rewind_count == range.rewind_count &&
           next->stream_ids == range.stream_ids && next->first <= reader_.get_next_sequence();
  }

  Task<Result<>> start_batch(const ReplayRange& range) {
    const LogSequence first = reader_.get_next_sequence();
    Batch& batch = batches_.emplace_back();
    batch.metadata = context_.cluster.get_metadata();
    batch.stream_id = context_.deliveries.get_replay_stream_id();
    batch.has_large_backlog =
        range.last - first > kLargeBacklogSpan && !is_probably_delivered(range);
    const Result<> filled =
        co_await fill_batch(batch, std::min(range.last, first + kMaxBatchSpan), range);
    batch.end_sequence = reader_.get_next_sequence();
    if (filled) {
      spawn(deliver_batch(batch));
    } else {
      batches_.pop_back();
    }
    co_return filled;
  }

  Task<> deliver_batch(Batch& batch) {
    std::vector<Task<Result<>>> calls;
    calls.reserve(batch.parts.size());
    for (const auto& [core, part] : batch.parts) calls.push_back(send_part(batch, core, part));
    batch.outcome = co_await when_all_succeed(std::move(calls));
    if (batch.outcome) batch.outcome = co_await readdress_moved_writes(batch.moved_writes);
    batch.has_outcome.set();
  }

  Task<Result<>> fill_batch(Batch& batch, LogSequence last, const ReplayRange& range) {
    for (size_t bytes = 0; bytes < kBatchBytes && reader_.get_next_sequence() <= last;) {
      CO_ASSIGN_OR_RETURN(const storage::LogRecord* record, co_await reader_.read_next_record());
      if (record == nullptr) {
        // A watermark may have arrived during the batch, and let the log release the record.
        if (context_.deliveries.get_cursor(peer_) < reader_.get_next_sequence()) {
          drop_writes(1, "they are missing from the commit log");
        }
      } else {
        CO_ASSIGN_OR_RETURN(const size_t added_bytes, add_record(batch, *record, range));
        bytes += added_bytes;
      }
      co_await yield_if_needed();
    }

    co_return {};
  }

  // Returns the bytes added.
  Result<size_t> add_record(Batch& batch, const storage::LogRecord& record,
                            const ReplayRange& range) {
    ByteReader origin(record.origin);
    ReplicatedWrite write{record.mutation, read_write_metadata(origin), batch.stream_id,
                          record.sequence};
    NodeList& peers = write.metadata.peers;
    if (!pending_.should_replay(peer_, range, record.sequence, write.metadata.is_own)) {
      return 0;
    }
    if (const auto receiver = std::ranges::find(peers, peer_); receiver != peers.end()) {
      peers.erase(receiver);
    } else if (range.includes_all_records() && write.metadata.stamp.is_replayed && !peers.empty() &&
               std::ranges::count(context_.directory.list_remote_replicas(record.mutation.key),
                                  peer_) != 0) {
      // A replayed record does not name the replicas that it came through, which may have lost it.
      // Without peers the copy is not sent on, so restarts do not multiply it.
      peers.clear();
    } else {
      return 0;
    }
    if (write.metadata.stamp.is_replayed && !record_sent_copy(write)) return 0;
    write.metadata.is_own = false;
    const bool is_copy = std::exchange(write.metadata.stamp.is_replayed, true);
    // A former replica does not learn the range's purge fences, so it cannot tell what is too old.
    NodeList owners;
    if (const auto map = context_.directory.find_replica_map(write.mutation.key.table_id)) {
      std::ranges::copy(map->list_joint_replicas(write.mutation.key.token),
                        std::back_inserter(owners));
    }
    if (!owners.empty() && std::ranges::count(owners, batch.metadata->get_local_node_id()) == 0) {
      drop_writes(1, "this node no longer replicates them");
      return 0;
    }
    // A receiver that lost its disk may not know the purge fence yet.
    const Result<> admitted = context_.local_replica.get_purge_hooks().admit_mutation(
        write.mutation.key, write.metadata.stamp);
    if (!admitted) {
      if (is_transient(admitted.error().code)) return std::unexpected(admitted.error());
      drop_writes(1, admitted.error().message);
      return 0;
    }

    // The peer still gets the write, because it may be an owner in metadata that is not here yet.
    if (std::ranges::count(owners, peer_) == 0) add_moved_write(batch, write, owners);
    CoreBatch& part =
        batch.parts[batch.metadata->get_owning_core(peer_, record.mutation.key.token)];
    // Each current replica adds the gaining ones to a write that it receives. If those passed it
    // on, its copies would multiply, so they get repair marks instead.
    if (is_copy && std::ranges::count(context_.directory.list_gaining_replicas(write.mutation.key),
                                      peer_) != 0) {
      part.unnamed_replicas.insert(peers.begin(), peers.end());
      peers.clear();
    }
    for (const NodeId other : peers) {
      if (std::ranges::count(part.other_peers, other) == 0) part.other_peers.push_back(other);
    }
    for (const NodeId owner : owners) {
      if (owner != peer_ && context_.deliveries.needs_repair(owner) &&
          std::ranges::count(peers, owner) == 0) {
        part.unnamed_replicas.insert(owner);
      }
    }
    const size_t previous_size = part.writes.size();
    append_replicated_write(part.writes, write);
    ++part.write_count;
    return part.writes.size() - previous_size;
  }

  // Each restart leaves further copies of a write in the logs, and sending all of them would make
  // their number grow exponentially. Copies differ in their peers, so it returns false if the write
  // has been sent with each of these.
  bool record_sent_copy(const ReplicatedWrite& write) {
    if (sent_copies_.size() == kMaxSentCopyCount) sent_copies_.clear();
    ByteBuffer stamp;
    append_write_metadata(stamp, {.stamp = write.metadata.stamp});
    uint64_t hash = hash_seed_ + write.mutation.key.table_id;
    for (const Bytes part : {stamp.view(), write.mutation.key.bytes, write.mutation.partition}) {
      hash = compute_hash(part, hash);
    }
    auto [entry, is_needed] = sent_copies_.try_emplace(hash);
    for (const NodeId peer : write.metadata.peers) {
      if (std::ranges::count(entry->second, peer) != 0) continue;
      entry->second.push_back(peer);
      is_needed = true;
    }
    return is_needed;
  }

  // The range has left the peer since the write, which does not name the new owners.
  static void add_moved_write(Batch& batch, const ReplicatedWrite& write, const NodeList& owners) {
    ReplicatedWrite moved{write.mutation, {.stamp = write.metadata.stamp}};
    // A new owner must also hold it for the old ones that may lack it.
    std::ranges::remove_copy(owners, std::back_inserter(moved.metadata.peers),
                             batch.metadata->get_local_node_id());
    const auto is_unnamed = [&](NodeId owner) {
      return std::ranges::count(write.metadata.peers, owner) == 0;
    };
    if (std::ranges::any_of(moved.metadata.peers, is_unnamed))
      append_replicated_write(batch.moved_writes, moved);
  }

  // Logs them again, which makes them pending for their new owners, even if those are down.
  Task<Result<>> readdress_moved_writes(Bytes moved_writes) {
    if (moved_writes.empty()) co_return {};
    const Result<uint32_t> stored = co_await store_replayed_writes(context_, moved_writes);
    if (stored) co_return {};
    if (stored.error().code != ErrorCode::disk_full && stored.error().code != ErrorCode::io_error) {
      co_return std::unexpected(stored.error());
    }
    // The peer may be waiting for the rest of the replay, so a local disk must not delay that.
    for (ByteReader reader(moved_writes); !reader.is_at_end();) {
      for (const NodeId owner : read_replicated_write(reader).metadata.peers) {
        context_.deliveries.mark_for_repair(owner, RepairCause::copied_range);
      }
    }
    co_return {};
  }

  Task<Result<>> send_part(const Batch& batch, CoreId core, const CoreBatch& part) {
    const cluster::NodeInfo& node = batch.metadata->get_node(peer_);
    const Result<uint32_t> refused_count = co_await context_.rpc.call(
        {node.address, core},
        ReplayRequest{part.writes, batch.has_large_backlog, part.unnamed_replicas},
        get_monotonic_time() + kBatchTimeout);
    // A call that failed may have been applied in part.
    context_.deliveries.add_report_recipient(context_.directory.get_remote_replica(peer_, core),
                                             batch.stream_id, part.other_peers,
                                             batch.end_sequence - 1);
    if (!refused_count) co_return std::unexpected(refused_count.error());
    context_.metrics.replayed_writes.increment(part.write_count - *refused_count);
    if (*refused_count != 0) drop_writes(*refused_count, "the node refused them");
    co_return {};
  }

  void drop_writes(uint64_t count, std::string_view reason) {
    if (!context_.deliveries.needs_repair(peer_)) {
      log_warning("node {} needs a repair, because writes cannot be replayed: {}", peer_, reason);
    }
    context_.metrics.dropped_log_records.increment(count);
    context_.deliveries.mark_for_repair(peer_);
  }

  const CatchUpDependencies& context_;
  PendingWrites& pending_ = context_.deliveries.get_pending_writes();
  const NodeId peer_;
  RecordReader reader_;
  const uint64_t hash_seed_ = get_random()();
  absl::flat_hash_map<uint64_t, NodeList> sent_copies_;  // The named peers, by hash of the write.
  std::deque<Batch> batches_;                            // In flight, oldest first.
};

}  // namespace

void register_replay_handler(const CatchUpDependencies& context, CatchUpService& catch_up) {
  context.rpc.register_call_handler<ReplayRequest>(
      [receiver = std::make_shared<ReplayReceiver>(context, catch_up)](
          const rpc::Endpoint& /*source*/, ReplayRequest request) {
        return receiver->handle_request(request);
      });
}

Task<Result<>> replay_backlog(const CatchUpDependencies& context, NodeId peer) {
  const BacklogReporter backlog_reporter(SchedulingClass::catch_up, kReplayBacklog);
  BacklogSender sender(context, peer);
  co_return co_await sender.send_backlog();
}

}  // namespace widecore::replication
