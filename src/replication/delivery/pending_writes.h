#pragma once

#include <bitset>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "replication/messages/replicated_write.h"

namespace widecore::replication {

// Log records, in ascending order, that a peer may lack. A long backlog forgets the gaps between
// its records, which bounds its memory and only causes duplicate deliveries.
class Backlog {
 public:
  // Records are merged into intervals of up to this many sequences.
  static constexpr uint64_t kMergedSpan = 8192;

  struct Interval {
    LogSequence first;
    LogSequence last;
    // The greatest sequence of these records in their sender's log.
    LogSequence stream_sequence;
    // The records of the interval, by sequence modulo kMergedSpan. Null stands for all.
    std::unique_ptr<std::bitset<kMergedSpan>> members;
  };

  bool is_empty() const { return intervals_.empty(); }
  LogSequence get_first_sequence() const {
    return is_empty() ? storage::kRetainNothing : intervals_.front().first;
  }
  size_t get_interval_count() const { return intervals_.size(); }
  // Returns the last sequence of the leading run of records that are cheaper to replay together.
  LogSequence find_run_end() const;

  bool contains_record(LogSequence sequence) const;
  bool is_large() const;

  void append_record(LogSequence sequence, LogSequence stream_sequence = {});
  // Adds all records of a range, in any order. Do not combine it with append_record().
  void add_range(LogSequence first, LogSequence last);
  // These return the sequence after the last removed record, or 0 if they removed none.
  LogSequence remove_below(LogSequence sequence);
  LogSequence remove_below_stream_sequence(LogSequence stream_sequence);

 private:
  void remove_first_interval();

  std::deque<Interval> intervals_;
  size_t bitmap_count_ = 0;
};

// Why records are replayed, in descending order of priority.
enum class ReplayCause : uint8_t {
  peer_restart,    // The peer may have lost them, and waits for them before it serves reads.
  missed_write,    // This core coordinated them, and the other holders wait for its watermark.
  unknown_state,   // A restart of either side has voided what was known about them.
  stalled_stream,  // The core that sent them has stopped reporting.
};

// A part of the log, of which PendingWrites::should_replay() selects the records to send.
struct ReplayRange {
  ReplayCause cause = ReplayCause::missed_write;
  LogSequence first;
  LogSequence last;
  uint64_t rewind_count = 0;
  // For ReplayCause::stalled_stream.
  std::vector<StreamId> stream_ids;

  // True if the peer may have lost records that it once had.
  bool includes_all_records() const {
    return cause == ReplayCause::peer_restart || cause == ReplayCause::unknown_state;
  }
};

// Tracks, for each peer node, which records of this core's commit log the peer may lack. It does no
// I/O. Each record has one core that is first responsible for it:
//
// - For its *own* writes this core sees the acknowledgements, and replays the others.
// - A write that it *received* stays pending until the sender reports a watermark beyond it. If
//   the watermark stalls although the peer is up, this core replays the write itself.
class PendingWrites {
 public:
  // Identifies an own write to one peer.
  using Ticket = uint64_t;

  // Records must be added in the order of `sequence`.
  Ticket add_own_write(NodeId peer, LogSequence sequence);
  void complete_own_write(NodeId peer, Ticket ticket, bool is_acknowledged);
  void add_received_write(const ReplicatedWrite& write, LogSequence sequence);
  // Adds records from before this process or the peer's started. `cause` is peer_restart or
  // unknown_state.
  void rewind_records(NodeId peer, ReplayCause cause, LogSequence first, LogSequence last);
  bool has_restart_backlog(NodeId peer) const;
  // True if `peer` may lack a thousand records or more.
  bool has_large_backlog(NodeId peer) const;

  // `peer` has all writes of the stream below `watermark`.
  void apply_watermark(StreamId stream_id, NodeId peer, LogSequence watermark);
  // Call once per tick for each peer.
  // Returns for how many ticks the peer has been down without any sign of a delivery.
  uint64_t count_tick(NodeId peer, bool is_peer_up);
  // Call several times per tick while the log grows. A stream is *blocking* if a healthy `peer` is
  // known to have records that were logged well after the stream's first pending one. It is taken
  // over if that lasts from one call to the next without any progress. Returns true if one is.
  bool expedite_blocking_streams(NodeId peer);
  // The records below `sequence` are older than any write's deadline.
  void set_expired_end(LogSequence sequence) { expired_end_ = std::max(expired_end_, sequence); }
  LogSequence get_expired_end() const { return expired_end_; }
  // No record from the result on has left the pending set of `peer` after it had expired.
  LogSequence get_late_delivery_end(NodeId peer) const {
    return find_peer(peer)->late_delivery_end;
  }

  std::optional<ReplayRange> find_replay_range(NodeId peer) const;
  // `is_own` is from the record's WriteMetadata.
  bool should_replay(NodeId peer, const ReplayRange& range, LogSequence sequence,
                     bool is_own) const;
  // `peer` has the records of `range` below `end_sequence`.
  void complete_replay(NodeId peer, const ReplayRange& range, LogSequence end_sequence);
  // Forgets all records of `peer`, except own writes that are in flight.
  void drop_backlogs(NodeId peer);

  // `peer` has all own writes, or all records, below the result, which is kRetainNothing if it has
  // every one.
  LogSequence get_own_cursor(NodeId peer) const;
  LogSequence get_cursor(NodeId peer) const;
  // The peers that were ever named, ascending.
  std::vector<NodeId> list_peers() const;
  // Lists `peer` although nothing is pending for it.
  void add_peer(NodeId peer) { get_peer(peer); }

  // The ticks without progress after which a sender's writes are taken over.
  static constexpr uint32_t kStallTickCount = 12;
  // Reads of all partitions that were written since a cursor compare digests. With this many
  // records that costs more than sending some twice.
  static constexpr uint64_t kMinBlockedRecordCount = 128;

 private:
  enum class WriteState : uint8_t { in_flight, acknowledged, missed };

  struct OwnWrite {
    LogSequence sequence;
    WriteState state;
  };

  struct Stream {
    StreamId id = kNoStream;
    LogSequence watermark;
    uint32_t stalled_tick_count = 0;
    // The first pending record, if the stream was blocking when that was last examined.
    LogSequence blocking_sequence;
    Backlog backlog;
  };

  struct Peer {
    // From the oldest write in flight on. A ticket is an index in it, plus `first_ticket`.
    std::deque<OwnWrite> own_writes;
    Ticket first_ticket = 0;
    Backlog missed_own_writes;
    Backlog restart_backlog;
    Backlog unknown_backlog;
    uint64_t rewind_count = 0;
    uint64_t absent_tick_count = 0;
    // For how long it has been up without missing an own write.
    uint64_t healthy_tick_count = 0;
    LogSequence late_delivery_end;
    LogSequence max_delivery_end;  // The sequence after the latest record that it has.
    std::vector<std::unique_ptr<Stream>> streams;
  };

  Peer& get_peer(NodeId id);
  const Peer* find_peer(NodeId id) const { return id < peers_.size() ? peers_[id].get() : nullptr; }
  Stream* find_stream(NodeId peer, StreamId id) const;
  Stream& get_stream(NodeId peer, StreamId id);
  // Records from `first` to before `end` have left one of the backlogs of `peer`.
  void record_delivery(Peer& peer, LogSequence first, LogSequence end) const;

  std::vector<std::unique_ptr<Peer>> peers_;  // By node id.
  LogSequence expired_end_;
};

}  // namespace widecore::replication
