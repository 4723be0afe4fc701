#include "replication/catch_up/log_replay.h"

#include <deque>

#include "base/logging.h"
#include "model/features.h"
#include "replication/catch_up/replay_receiver.h"
#include "runtime/scheduling/backlog.h"
#include "storage/log/log_cursor.h"

namespace widecore::replication {
namespace {

// The receiver applies a batch in its foreground write loop, ahead of later live writes.
constexpr size_t kBatchBytes = 32_KiB;
// A batch takes a sync and several background slices, which is 5 to 15 ms on a busy receiver.
constexpr size_t kMaxInFlightBatchCount = 4;
// Progress is reported at least this often, also if few records are for the peer.
constexpr uint64_t kMaxBatchSpan = 4096;
// A cursor is reopened for a longer jump, which skips whole segments.
constexpr uint64_t kMaxCursorSkip = 65536;
// The receiver of a backlog with more log records limits its rate.
constexpr uint64_t kLargeBacklogSpan = 2048;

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
  LogSequence next_sequence_;
};

// See ReplayRequest.
struct EncodedWrites {
  void append_write(const ReplicatedWrite& write) {
    append_replicated_write(contents, write);
    append_origin_id(origin_ids, write.origin_id);
  }

  ByteBuffer contents;
  ByteBuffer origin_ids;
};

// The part of a batch for one core of the peer.
struct CoreBatch {
  EncodedWrites writes;
  uint32_t write_count = 0;
  NodeList other_peers;
  std::set<NodeId> unnamed_replicas;
};

// The writes of a range of the log that are sent together.
struct Batch {
  std::shared_ptr<const cluster::ClusterMetadata> metadata;
  StreamId stream_id = kNoStream;
  bool has_large_backlog = false;
  // Whether a copy of its partition can take the place of a refused read repair or repair.
  bool can_copy_partitions = false;
  LogSequence end_sequence;
  std::map<CoreId, CoreBatch> parts;
  EncodedWrites moved_writes;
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
    for (bool is_current = true;;) {
      const bool can_send = is_current && reader_.get_next_sequence() <= range.last &&
                            batches_.size() < kMaxInFlightBatchCount;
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
    batch.has_large_backlog = range.last - first > kLargeBacklogSpan;
    // A restarted peer may have acknowledged the record, and must then not serve reads without it.
    batch.can_copy_partitions =
        range.cause != ReplayCause::peer_restart &&
        is_feature_enabled(batch.metadata->get_schema(), Feature::staged_repair);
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
          context_.deliveries.mark_lost_records(peer_, reader_.get_next_sequence());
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
    ReplicatedWrite write = decode_log_record(record);
    write.stream_id = batch.stream_id;
    write.stream_sequence = record.sequence;
    NodeList& peers = write.metadata.peers;
    if (!pending_.should_replay(peer_, range, record.sequence, write.metadata.is_own)) {
      return 0;
    }
    if (const auto receiver = std::ranges::find(peers, peer_); receiver != peers.end()) {
      peers.erase(receiver);
    } else if (!range.includes_all_records() || !may_have_passed_through_peer(write)) {
      return 0;
    }
    write.metadata.is_own = false;
    write.metadata.stamp.is_replayed = true;
    // A former replica does not learn the range's purge cutoffs, so it cannot tell what is too old.
    NodeList owners;
    if (const auto map = context_.directory.find_replica_map(write.mutation.key.table_id)) {
      std::ranges::copy(map->list_joint_replicas(write.mutation.key.token),
                        std::back_inserter(owners));
    }
    if (!owners.empty() && std::ranges::count(owners, batch.metadata->get_local_node_id()) == 0) {
      drop_writes(1, "this node no longer replicates them");
      return 0;
    }
    // A receiver that lost its disk may not know the purge cutoff yet.
    const Result<> admitted = context_.local_replica.get_purge_hooks().admit_mutation(
        write.mutation.key, write.metadata.stamp);
    if (!admitted) {
      if (is_transient(admitted.error().code)) return std::unexpected(admitted.error());
      if (!try_mark_refused_copy(batch, write)) drop_writes(1, admitted.error().message);
      return 0;
    }

    // The peer still gets the write, because it may be an owner in metadata that is not here yet.
    if (std::ranges::count(owners, peer_) == 0) add_moved_write(batch, write, owners);
    CoreBatch& part =
        batch.parts[batch.metadata->get_owning_core(peer_, record.mutation.key.token)];
    for (const NodeId other : peers) {
      if (std::ranges::count(part.other_peers, other) == 0) part.other_peers.push_back(other);
    }
    for (const NodeId owner : owners) {
      if (owner != peer_ && context_.deliveries.needs_repair(owner) &&
          std::ranges::count(peers, owner) == 0) {
        part.unnamed_replicas.insert(owner);
      }
    }
    const size_t previous_size = part.writes.contents.size();
    part.writes.append_write(write);
    ++part.write_count;
    return part.writes.contents.size() - previous_size;
  }

  // A replayed record does not name the replicas that it came through, which may have lost it.
  bool may_have_passed_through_peer(const ReplicatedWrite& write) const {
    return write.metadata.stamp.is_replayed &&
           std::ranges::count(context_.directory.list_remote_replicas(write.mutation.key), peer_) !=
               0;
  }

  // The range has left the peer since the write, which does not name the new owners.
  static void add_moved_write(Batch& batch, const ReplicatedWrite& write, const NodeList& owners) {
    ReplicatedWrite moved{.mutation = write.mutation,
                          .metadata = {.stamp = write.metadata.stamp},
                          .origin_id = write.origin_id};
    // A new owner must also hold it for the old ones that may lack it.
    std::ranges::remove_copy(owners, std::back_inserter(moved.metadata.peers),
                             batch.metadata->get_local_node_id());
    const auto is_unnamed = [&](NodeId owner) {
      return std::ranges::count(write.metadata.peers, owner) == 0;
    };
    if (std::ranges::any_of(moved.metadata.peers, is_unnamed))
      batch.moved_writes.append_write(moved);
  }

  // Logs them again, which makes them pending for their new owners, even if those are down.
  Task<Result<>> readdress_moved_writes(const EncodedWrites& moved_writes) {
    if (moved_writes.contents.empty()) co_return {};
    const Result<uint32_t> stored = co_await store_replayed_writes(
        context_, {.writes = moved_writes.contents, .origin_ids = moved_writes.origin_ids},
        DuplicatePolicy::store);
    if (stored) co_return {};
    if (stored.error().code != ErrorCode::disk_full && stored.error().code != ErrorCode::io_error) {
      co_return std::unexpected(stored.error());
    }
    // The peer may be waiting for the rest of the replay, so a local disk must not delay that.
    for (ByteReader reader(moved_writes.contents); !reader.is_at_end();) {
      for (const NodeId owner : read_replicated_write(reader).metadata.peers) {
        context_.deliveries.mark_for_repair(owner, RepairCause::copied_range);
      }
    }
    co_return {};
  }

  Task<Result<>> send_part(const Batch& batch, CoreId core, const CoreBatch& part) {
    const Result<uint32_t> refused_count = co_await send_writes(batch, core, part, part.writes);
    // A call that failed may have been applied in part.
    context_.deliveries.add_report_recipient(context_.directory.get_remote_replica(peer_, core),
                                             batch.stream_id, part.other_peers,
                                             batch.end_sequence - 1);
    if (!refused_count) co_return std::unexpected(refused_count.error());
    context_.metrics.replayed_writes.increment(part.write_count - *refused_count);
    if (*refused_count == 0) co_return {};
    co_return co_await handle_refusals(batch, core, part, *refused_count);
  }

  // Returns the number of refused writes.
  Task<Result<uint32_t>> send_writes(const Batch& batch, CoreId core, const CoreBatch& part,
                                     const EncodedWrites& writes) {
    co_return co_await context_.rpc.call(
        batch.metadata->get_node(peer_).get_endpoint(core),
        ReplayRequest{writes.contents, batch.has_large_backlog, part.unnamed_replicas,
                      writes.origin_ids, batch.metadata->get_topology().placement_epoch},
        get_monotonic_time() + ReplayRequest::kTimeout);
  }

  // The response does not name the refused writes. So each copy in `part` counts as refused, and
  // the other writes are sent again without them.
  Task<Result<>> handle_refusals(const Batch& batch, CoreId core, const CoreBatch& part,
                                 uint32_t refused_count) {
    EncodedWrites other_writes;
    ByteReader origin_ids(part.writes.origin_ids);
    for (ByteReader reader(part.writes.contents); !reader.is_at_end();) {
      ReplicatedWrite write = read_replicated_write(reader);
      write.origin_id = read_origin_id(origin_ids);
      if (!try_mark_refused_copy(batch, write)) other_writes.append_write(write);
    }
    if (other_writes.contents.empty()) co_return {};
    if (other_writes.contents.size() != part.writes.contents.size()) {
      CO_ASSIGN_OR_RETURN(refused_count, co_await send_writes(batch, core, part, other_writes));
    }
    if (refused_count != 0) drop_writes(refused_count, "the node refused them");
    co_return {};
  }

  // A purge round refuses all copies from before it, even those of a healthy peer. Unlike a dropped
  // write, that requires no comparison of all data.
  bool try_mark_refused_copy(const Batch& batch, const ReplicatedWrite& write) {
    if (!batch.can_copy_partitions || write.metadata.stamp.source == MutationSource::client) {
      return false;
    }
    context_.deliveries.mark_refused_copy(peer_, write.mutation.key);
    return true;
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
  std::deque<Batch> batches_;  // In flight, oldest first.
};

}  // namespace

Task<Result<>> replay_backlog(const CatchUpDependencies& context, NodeId peer) {
  const BacklogReporter backlog_reporter(SchedulingClass::catch_up, kReplayBacklog);
  BacklogSender sender(context, peer);
  co_return co_await sender.send_backlog();
}

}  // namespace widecore::replication
