#include "replication/catch_up/pending_writes.h"

#include <algorithm>

namespace widecore::replication {
namespace {

// A backlog keeps one interval per record up to this count, and then one per kCoarseIntervalSpan
// sequences: 24 bytes for 8,192 records.
constexpr size_t kMaxExactIntervalCount = 1024;
constexpr LogSequence kCoarseIntervalSpan = 8192;
// Sending this many unneeded records costs about as much as another seek in the log.
constexpr LogSequence kMaxReplayedGap = 256;

// Like kNoStream it has no sender that could report. Real stream ids are greater.
constexpr StreamId kRecoveredStream = 1;

}  // namespace

LogSequence Backlog::find_run_end() const {
  LogSequence end = intervals_.front().last;
  for (const Interval& interval : intervals_) {
    if (interval.first > end + kMaxReplayedGap) break;
    end = interval.last;
  }
  return end;
}

void Backlog::append_interval(Interval interval) {
  if (intervals_.size() < kMaxExactIntervalCount ||
      interval.last - intervals_.back().first >= kCoarseIntervalSpan) {
    return intervals_.push_back(interval);
  }
  Interval& last = intervals_.back();
  last.last = interval.last;
  last.stream_sequence = std::max(last.stream_sequence, interval.stream_sequence);
}

void Backlog::remove_below(LogSequence sequence) {
  while (!is_empty() && intervals_.front().last < sequence) intervals_.pop_front();
  if (!is_empty()) intervals_.front().first = std::max(intervals_.front().first, sequence);
}

void Backlog::remove_below_stream_sequence(LogSequence stream_sequence) {
  while (!is_empty() && intervals_.front().stream_sequence < stream_sequence)
    intervals_.pop_front();
}

PendingWrites::Ticket PendingWrites::add_own_write(NodeId peer_id, LogSequence sequence) {
  Peer& peer = get_peer(peer_id);
  peer.own_writes.push_back({sequence, WriteState::in_flight});
  return peer.first_ticket + peer.own_writes.size() - 1;
}

void PendingWrites::complete_own_write(NodeId peer_id, Ticket ticket, bool is_acknowledged) {
  Peer& peer = *peers_[peer_id];
  peer.own_writes[ticket - peer.first_ticket].state =
      is_acknowledged ? WriteState::acknowledged : WriteState::missed;
  while (!peer.own_writes.empty() && peer.own_writes.front().state != WriteState::in_flight) {
    const auto [sequence, state] = peer.own_writes.front();
    if (state == WriteState::missed) peer.missed_own_writes.append_interval({sequence, sequence});
    peer.own_writes.pop_front();
    ++peer.first_ticket;
  }
}

void PendingWrites::add_received_write(const ReplicatedWrite& write, LogSequence sequence) {
  for (const NodeId peer : write.metadata.peers) {
    Stream& stream = get_stream(peer, write.stream_id);
    if (write.stream_sequence < stream.watermark) continue;
    if (stream.backlog.is_empty()) stream.stalled_tick_count = 0;
    stream.backlog.append_interval({sequence, sequence, write.stream_sequence});
  }
}

void PendingWrites::add_recovered_records(NodeId peer, LogSequence first, LogSequence last) {
  Backlog& backlog = get_stream(peer, kRecoveredStream).backlog;
  if (!backlog.is_empty()) {
    first = std::min(first, backlog.get_first_sequence());
    last = std::max(last, backlog.find_run_end());
  }
  backlog = {};
  backlog.append_interval({first, last});
}

void PendingWrites::apply_watermark(StreamId stream_id, NodeId peer, LogSequence watermark) {
  Stream* stream = find_stream(peer, stream_id);
  if (stream == nullptr || stream_id <= kRecoveredStream || watermark <= stream->watermark) return;
  stream->watermark = watermark;
  stream->stalled_tick_count = 0;
  stream->backlog.remove_below_stream_sequence(watermark);
}

void PendingWrites::count_tick(NodeId peer_id, bool is_peer_up) {
  std::erase_if(get_peer(peer_id).streams, [&](const std::unique_ptr<Stream>& stream) {
    // While the peer is down its senders cannot progress; they get the full time after it returns.
    const bool is_excused = !is_peer_up && !stream->backlog.is_empty();
    stream->stalled_tick_count = is_excused ? 0 : stream->stalled_tick_count + 1;
    return stream->backlog.is_empty() && stream->stalled_tick_count >= kStallTickCount;
  });
}

std::optional<ReplayRange> PendingWrites::find_replay_range(NodeId peer_id) const {
  const Peer* peer = find_peer(peer_id);
  if (peer == nullptr) return std::nullopt;
  // A restarted peer waits for these before it serves reads.
  if (const Stream* stream = find_stream(peer_id, kRecoveredStream);
      stream != nullptr && !stream->backlog.is_empty()) {
    return ReplayRange{false, stream->backlog.get_first_sequence(), stream->backlog.find_run_end(),
                       true};
  }
  // Own writes come next, because the other holders wait for their watermark.
  if (const Backlog& backlog = peer->missed_own_writes; !backlog.is_empty()) {
    return ReplayRange{true, backlog.get_first_sequence(), backlog.find_run_end()};
  }
  const Stream* oldest = nullptr;
  for (const std::unique_ptr<Stream>& stream : peer->streams) {
    if (stream->backlog.is_empty()) continue;
    if (stream->stalled_tick_count < kStallTickCount) continue;
    if (oldest == nullptr ||
        stream->backlog.get_first_sequence() < oldest->backlog.get_first_sequence()) {
      oldest = stream.get();
    }
  }
  if (oldest == nullptr) return std::nullopt;
  return ReplayRange{false, oldest->backlog.get_first_sequence(), oldest->backlog.find_run_end()};
}

void PendingWrites::complete_replay(NodeId peer_id, const ReplayRange& range,
                                    LogSequence end_sequence) {
  Peer& peer = get_peer(peer_id);
  const auto remove_replayed = [&](Backlog& backlog) {
    if (backlog.get_first_sequence() >= range.first) backlog.remove_below(end_sequence);
  };
  remove_replayed(peer.missed_own_writes);
  if (range.is_own) return;
  for (const std::unique_ptr<Stream>& stream : peer.streams) remove_replayed(stream->backlog);
}

void PendingWrites::drop_backlogs(NodeId peer_id) {
  Peer& peer = get_peer(peer_id);
  peer.missed_own_writes = {};
  peer.streams.clear();
}

LogSequence PendingWrites::get_own_cursor(NodeId peer_id) const {
  const Peer* peer = find_peer(peer_id);
  if (peer == nullptr) return storage::kRetainNothing;
  const LogSequence first_missed = peer->missed_own_writes.get_first_sequence();
  return peer->own_writes.empty() ? first_missed
                                  : std::min(first_missed, peer->own_writes.front().sequence);
}

LogSequence PendingWrites::get_cursor(NodeId peer_id) const {
  LogSequence cursor = get_own_cursor(peer_id);
  if (const Peer* peer = find_peer(peer_id)) {
    for (const std::unique_ptr<Stream>& stream : peer->streams) {
      cursor = std::min(cursor, stream->backlog.get_first_sequence());
    }
  }
  return cursor;
}

std::vector<NodeId> PendingWrites::list_peers() const {
  std::vector<NodeId> ids;
  for (size_t id = 0; id < peers_.size(); ++id) {
    if (peers_[id] != nullptr) ids.push_back(static_cast<NodeId>(id));
  }
  return ids;
}

PendingWrites::Peer& PendingWrites::get_peer(NodeId id) {
  if (id >= peers_.size()) peers_.resize(id + 1);
  if (peers_[id] == nullptr) peers_[id] = std::make_unique<Peer>();
  return *peers_[id];
}

PendingWrites::Stream* PendingWrites::find_stream(NodeId peer_id, StreamId id) const {
  if (const Peer* peer = find_peer(peer_id)) {
    for (const std::unique_ptr<Stream>& stream : peer->streams) {
      if (stream->id == id) return stream.get();
    }
  }
  return nullptr;
}

PendingWrites::Stream& PendingWrites::get_stream(NodeId peer, StreamId id) {
  if (Stream* stream = find_stream(peer, id)) return *stream;
  return *get_peer(peer).streams.emplace_back(new Stream{.id = id});
}

}  // namespace widecore::replication
