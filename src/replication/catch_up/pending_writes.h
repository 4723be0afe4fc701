#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "replication/replicated_write.h"

namespace widecore::replication {

// Log records, in ascending order, that a peer may lack. A long backlog forgets the gaps between
// its records, which bounds its memory and only causes duplicate deliveries.
class Backlog {
 public:
  struct Interval {
    LogSequence first = 0;
    LogSequence last = 0;
    // The greatest sequence of these records in their sender's log.
    LogSequence stream_sequence = 0;
  };

  bool is_empty() const { return intervals_.empty(); }
  LogSequence get_first_sequence() const {
    return is_empty() ? storage::kRetainNothing : intervals_.front().first;
  }
  size_t get_interval_count() const { return intervals_.size(); }
  // Returns the last sequence of the leading run of records that are cheaper to replay together.
  LogSequence find_run_end() const;

  void append_interval(Interval interval);
  void remove_below(LogSequence sequence);
  void remove_below_stream_sequence(LogSequence stream_sequence);

 private:
  std::deque<Interval> intervals_;
};

// Log records to send to a peer.
struct ReplayRange {
  // If set, the records that other cores coordinated are left to them.
  bool is_own = false;
  LogSequence first = 0;
  LogSequence last = 0;
  // Set if the peer may have lost records that it once had.
  bool is_recovered = false;
};

// Tracks, for each peer node, which records of this core's commit log the peer may lack. It does no
// I/O. Each record has one core that is first responsible for it:
//
// - For its *own* writes this core sees the acknowledgements, and replays what was not
// acknowledged.
// - A write that it *received* stays pending until the sender reports a watermark beyond it. If
// that
//   watermark stalls although the peer is up, this core replays the write itself.
class PendingWrites {
 public:
  // Identifies an own write to one peer.
  using Ticket = uint64_t;

  // Records must be added in the order of `sequence`.
  Ticket add_own_write(NodeId peer, LogSequence sequence);
  void complete_own_write(NodeId peer, Ticket ticket, bool is_acknowledged);
  void add_received_write(const ReplicatedWrite& write, LogSequence sequence);
  // Adds records from before this process or the peer's started. They are replayed first.
  void add_recovered_records(NodeId peer, LogSequence first, LogSequence last);

  // `peer` has all writes of the stream below `watermark`.
  void apply_watermark(StreamId stream_id, NodeId peer, LogSequence watermark);
  // Call once per tick for each peer.
  void count_tick(NodeId peer, bool is_peer_up);

  std::optional<ReplayRange> find_replay_range(NodeId peer) const;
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

 private:
  enum class WriteState : uint8_t { in_flight, acknowledged, missed };

  struct OwnWrite {
    LogSequence sequence;
    WriteState state;
  };

  struct Stream {
    StreamId id = kNoStream;
    LogSequence watermark = 0;
    uint32_t stalled_tick_count = 0;
    Backlog backlog;
  };

  struct Peer {
    // From the oldest write in flight on. A ticket is an index in it, plus `first_ticket`.
    std::deque<OwnWrite> own_writes;
    Ticket first_ticket = 0;
    Backlog missed_own_writes;
    std::vector<std::unique_ptr<Stream>> streams;
  };

  Peer& get_peer(NodeId id);
  const Peer* find_peer(NodeId id) const { return id < peers_.size() ? peers_[id].get() : nullptr; }
  Stream* find_stream(NodeId peer, StreamId id) const;
  Stream& get_stream(NodeId peer, StreamId id);

  std::vector<std::unique_ptr<Peer>> peers_;  // By node id.
};

}  // namespace widecore::replication
