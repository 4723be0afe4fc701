#pragma once

#include <array>
#include <map>
#include <set>

#include "replication/delivery/peer_verification.h"
#include "replication/delivery/pending_writes.h"
#include "replication/delivery/stored_writes.h"
#include "replication/messages/repair_hooks.h"
#include "replication/routing/replica_directory.h"
#include "storage/store.h"

namespace widecore::replication {

// Why a peer may lack data that no replay will deliver.
enum class RepairCause : uint8_t {
  dropped_writes,  // The peer may have acknowledged some of them.
  copied_range,    // This node or the peer has copied a range.
  // This node or the peer has gained a range, and has copied all that the other had of it. They can
  // differ only in writes that no quorum has acknowledged. A restart turns this into copied_range.
  new_partner,
};

// Knows how far each peer has this core's commit log, and exchanges that knowledge, as watermarks,
// with the cores to which this core sent writes. One instance per core.
class DeliveryTracker {
 public:
  // Registers the handler of watermark reports.
  DeliveryTracker(rpc::RpcService& rpc, const storage::Store& store);

  PendingWrites& get_pending_writes() { return pending_writes_; }
  StoredWrites& get_stored_writes() { return stored_writes_; }
  PeerVerification& get_peer_verification() { return peer_verification_; }

  // A watermark of the own stream covers the writes that this core coordinated. One of the replay
  // stream covers all of its log.
  StreamId get_own_stream_id() const { return own_stream_id_; }
  StreamId get_replay_stream_id() const { return own_stream_id_ + 1; }
  // The id of the next record in the log, if that is an own write.
  OriginId get_next_origin_id() const { return {own_stream_id_, last_submitted_sequence_ + 1}; }

  // Promises `receiver`, which was sent a write of a stream, the watermarks of `peers` until they
  // pass `sequence`. A stream from before renew_streams() may contain dropped writes, so it gets no
  // new promise, and `receiver` delivers the write itself.
  void add_report_recipient(Replica& receiver, StreamId stream_id, const NodeList& peers,
                            LogSequence sequence);
  // Call whenever a watermark may have advanced.
  void schedule_reports() {
    for (RecipientGroup& group : recipient_groups_) {
      if (!group.recipients.empty() && !group.timer.is_armed()) group.timer.arm_after(group.delay);
    }
  }

  // `peer` has every record below the result that names it, unless needs_repair(peer).
  LogSequence get_cursor(NodeId peer) const {
    return std::min(pending_writes_.get_cursor(peer), get_default_cursor());
  }
  // The cursor of a peer for which nothing is pending.
  LogSequence get_default_cursor() const {
    return std::min(unrecovered_sequence_, store_.get_durable_sequence() + 1);
  }
  // Records from `sequence` on that an earlier process wrote are not in the pending set yet.
  void set_unrecovered_sequence(LogSequence sequence) { unrecovered_sequence_ = sequence; }

  // Call for every record that is appended to the log.
  void record_write(const PartitionKey& key, LogSequence sequence) {
    last_submitted_sequence_ = sequence;
    last_writes_[get_slot_index(key)] = static_cast<uint32_t>(sequence.get_value());
  }
  LogSequence get_last_submitted_sequence() const { return last_submitted_sequence_; }
  // Returns a sequence that is at least that of the partition's last record, synced or not.
  LogSequence get_last_write(const PartitionKey& key) const {
    return last_submitted_sequence_ - (static_cast<uint32_t>(last_submitted_sequence_.get_value()) -
                                       last_writes_[get_slot_index(key)]);
  }
  void prefetch_last_write(const PartitionKey& key) const {
    __builtin_prefetch(&last_writes_[get_slot_index(key)]);
  }
  // True if `peer` is verified, and has synced all that it should have of this core's data up to
  // `sequence`. The process that answers a later request may be another: see ReadRound.
  bool is_delivered(NodeId peer, LogSequence sequence) {
    return (peer < known_cursors_.size() && sequence < known_cursors_[peer]) ||
           sequence < refresh_known_cursor(peer);
  }

  // is_delivered() remembers the result, so this must be called when a cursor moves back.
  LogSequence refresh_known_cursor(NodeId peer);

  // Records that `peer` may lack writes that will not be replayed.
  void mark_for_repair(NodeId peer, RepairCause cause = RepairCause::dropped_writes);
  // Like mark_for_repair(), for log records below `end` that are gone, rather than refused.
  void mark_lost_records(NodeId peer, LogSequence end);
  // The greatest such `end` since the last repair with `peer`, or 0.
  LogSequence get_lost_records_end(NodeId peer) const {
    return has_dropped_writes(peer) ? lost_record_ends_.at(peer) : LogSequence();
  }
  // Call periodically. No watermark may pass a dropped write, or the other holders would forget it
  // too, so after a drop the peer's watermarks resume only in new streams.
  void renew_streams();
  bool needs_repair(NodeId peer) const { return repair_marks_.contains(peer); }
  bool has_dropped_writes(NodeId peer) const {
    return needs_repair(peer) && lost_record_ends_.contains(peer);
  }
  // Whether each mark since the last repair with `peer` had RepairCause::new_partner.
  bool is_only_new_partner(NodeId peer) const {
    return needs_repair(peer) && new_partners_.contains(peer);
  }
  // False if what `peer` answers to a request from `time` may lack a write that it once
  // acknowledged.
  bool has_acknowledged_writes(NodeId peer, MonotonicTime time) const {
    return peer_verification_.is_verified_since(peer, time) && !has_dropped_writes(peer);
  }
  // The value changes with each mark_for_repair(), so a repair can tell whether it is outdated. It
  // is 0 for a peer that may lack only marked partitions.
  std::map<NodeId, uint64_t>& get_repair_marks() { return repair_marks_; }
  // Call after a repair of all ranges that started when `peer` had the value `mark`.
  void complete_repair(NodeId peer, uint64_t mark);

  // Records that `peer` may lack data of `key` that no replay will deliver. Until
  // complete_partition_repair(), this has the effects of a mark with RepairCause::copied_range.
  void mark_partition(NodeId peer, const PartitionKey& key);
  // Like mark_partition(), for a logged read repair or repair that a purge cutoff keeps from
  // `peer`. As after a dropped write, no watermark passes it, so its other holders keep it pending.
  void mark_refused_copy(NodeId peer, const PartitionKey& key);
  bool has_refused_copies(NodeId peer) const { return peers_with_refused_copies_.contains(peer); }
  // The value of a key is that of get_partition_mark_count() after it was last marked.
  using PartitionMarks = std::map<OwnedPartitionKey, uint64_t>;
  // Returns null if no partition is marked for `peer`.
  const PartitionMarks* find_partition_marks(NodeId peer) const;
  uint64_t get_partition_mark_count() const { return partition_mark_count_; }
  // Call after a delivery of `key` to `peer` that started when `key` had the value `mark`.
  void complete_partition_repair(NodeId peer, const OwnedPartitionKey& key, uint64_t mark);
  void remove_all_marks(NodeId peer);

  // `hooks` must live as long as the core.
  void set_repair_hooks(RepairHooks& hooks) { repair_hooks_ = &hooks; }
  RepairHooks& get_repair_hooks() { return *repair_hooks_; }

 private:
  // Reports leave with other traffic on a busy core; the delay bounds their rate.
  static constexpr Duration kReportDelay = 1ms;
  // For other datacenters, where a write is pending for a long round trip anyway. With its
  // deferral, a report must still arrive within each poll for blocking streams.
  static constexpr Duration kRemoteReportDelay = 8ms;

  // Replicas that have promised watermarks, and get their reports together.
  struct RecipientGroup {
    Duration delay;
    std::vector<Replica*> recipients;
    Timer timer;
  };

  // Partitions that share a slot only cause needless digest reads: about 0.2% at 50,000 writes/s.
  static constexpr size_t kLastWriteSlotCount = 65536;

  // For each peer. A further partition requires a repair of all ranges.
  static constexpr size_t kMaxMarkedPartitionCount = 256;

  // The low bits of a token select its preferred replica, and the high bits its core.
  static size_t get_slot_index(const PartitionKey& key) {
    return ((static_cast<uint64_t>(key.token) >> 16) + key.table_id.get_value()) %
           kLastWriteSlotCount;
  }

  LogSequence get_watermark(StreamId stream_id, NodeId peer);
  void send_reports(RecipientGroup& group);
  void send_report(Replica& receiver);
  void handle_report(Bytes payload);

  const storage::Store& store_;
  PendingWrites pending_writes_;
  StoredWrites stored_writes_;
  PeerVerification peer_verification_;
  StreamId own_stream_id_;
  LogSequence unrecovered_sequence_;
  LogSequence last_submitted_sequence_;
  // The low 32 bits of a sequence, by partition hash. A value that wraps around only appears newer.
  std::vector<uint32_t> last_writes_;
  // Lower bounds of the cursors, by node id; 0 for a peer that is unverified or needs a repair.
  std::vector<LogSequence> known_cursors_;
  std::map<NodeId, uint64_t> repair_marks_;
  // None is empty, and each peer is in `repair_marks_`.
  std::map<NodeId, PartitionMarks> partition_marks_;
  uint64_t partition_mark_count_ = 0;
  std::set<NodeId> peers_with_refused_copies_;  // Each is in `partition_marks_`.
  RepairHooks default_repair_hooks_;
  RepairHooks* repair_hooks_ = &default_repair_hooks_;
  // Has the peers with dropped writes. Valid for those in `repair_marks_`.
  std::map<NodeId, LogSequence> lost_record_ends_;
  std::set<NodeId> new_partners_;       // Valid for those in `repair_marks_`.
  std::set<NodeId> interrupted_peers_;  // Marked since the current streams began.
  // Those of the local datacenter, and the others.
  std::array<RecipientGroup, 2> recipient_groups_{{{kReportDelay}, {kRemoteReportDelay}}};
};

}  // namespace widecore::replication
