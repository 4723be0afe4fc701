#include "replication/delivery/pending_writes.h"

#include <algorithm>

namespace widecore::replication {
namespace {

// A backlog keeps one interval per record up to the first count. Further intervals are merged, and
// have a bitmap of 1 KiB up to the second count.
constexpr size_t kMaxUnmergedIntervalCount = 1024;
constexpr size_t kMaxBitmapCount = 256;
constexpr uint64_t kMinLargeRecordCount = 1000;
// A stalled stream holds a healthy peer's cursor back, so that reads of all partitions written
// since compare digests. That costs more than sending a few records twice.
constexpr uint32_t kShortStallTickCount = 2;
// Reading this many unneeded records costs about as much as another seek in the log.
constexpr uint64_t kMaxReplayedGap = 256;

}  // namespace

LogSequence Backlog::find_run_end() const {
  LogSequence end = intervals_.front().last;
  for (const Interval& interval : intervals_) {
    if (interval.first > end + kMaxReplayedGap) break;
    end = interval.last;
  }
  return end;
}

bool Backlog::contains_record(LogSequence sequence) const {
  const auto interval = std::ranges::lower_bound(intervals_, sequence, {}, &Interval::last);
  return interval != intervals_.end() && interval->first <= sequence &&
         (interval->members == nullptr ||
          interval->members->test(sequence.get_value() % kMergedSpan));
}

bool Backlog::is_large() const {
  uint64_t record_count = 0;
  for (const Interval& interval : intervals_) {
    record_count += interval.last - interval.first + 1;
    if (record_count >= kMinLargeRecordCount) return true;
  }
  return false;
}

void Backlog::append_record(LogSequence sequence, LogSequence stream_sequence) {
  if (intervals_.size() < kMaxUnmergedIntervalCount ||
      sequence - intervals_.back().first >= kMergedSpan) {
    return intervals_.push_back({sequence, sequence, stream_sequence});
  }
  Interval& last = intervals_.back();
  if (last.first == last.last && bitmap_count_ < kMaxBitmapCount) {
    last.members = std::make_unique<std::bitset<kMergedSpan>>();
    last.members->set(last.first.get_value() % kMergedSpan);
    ++bitmap_count_;
  }
  if (last.members != nullptr) last.members->set(sequence.get_value() % kMergedSpan);
  last.last = sequence;
  last.stream_sequence = std::max(last.stream_sequence, stream_sequence);
}

void Backlog::add_range(LogSequence first, LogSequence last) {
  std::erase_if(intervals_, [&](const Interval& interval) {
    if (interval.last < first || interval.first > last) return false;
    first = std::min(first, interval.first);
    last = std::max(last, interval.last);
    return true;
  });
  intervals_.insert(std::ranges::upper_bound(intervals_, first, {}, &Interval::first),
                    Interval{first, last});
}

void Backlog::remove_first_interval() {
  bitmap_count_ -= intervals_.front().members != nullptr;
  intervals_.pop_front();
}

LogSequence Backlog::remove_below(LogSequence sequence) {
  if (get_first_sequence() >= sequence) return LogSequence();
  while (!is_empty() && intervals_.front().last < sequence) remove_first_interval();
  if (!is_empty()) intervals_.front().first = std::max(intervals_.front().first, sequence);
  return sequence;
}

LogSequence Backlog::remove_below_stream_sequence(LogSequence stream_sequence) {
  LogSequence end;
  while (!is_empty() && intervals_.front().stream_sequence < stream_sequence) {
    end = intervals_.front().last + 1;
    remove_first_interval();
  }
  return end;
}

PendingWrites::Ticket PendingWrites::add_own_write(NodeId peer_id, LogSequence sequence) {
  Peer& peer = get_peer(peer_id);
  peer.own_writes.push_back({sequence, WriteState::in_flight});
  return peer.first_ticket + peer.own_writes.size() - 1;
}

void PendingWrites::complete_own_write(NodeId peer_id, Ticket ticket, bool is_acknowledged) {
  Peer& peer = *peers_[peer_id];
  OwnWrite& write = peer.own_writes[ticket - peer.first_ticket];
  if (is_acknowledged) record_delivery(peer, write.sequence, write.sequence + 1);
  write.state = is_acknowledged ? WriteState::acknowledged : WriteState::missed;
  while (!peer.own_writes.empty() && peer.own_writes.front().state != WriteState::in_flight) {
    const auto [sequence, state] = peer.own_writes.front();
    if (state == WriteState::missed) peer.missed_own_writes.append_record(sequence);
    peer.own_writes.pop_front();
    ++peer.first_ticket;
  }
}

void PendingWrites::add_received_write(const ReplicatedWrite& write, LogSequence sequence) {
  const NodeList& peers = write.metadata.peers;
  for (size_t index = 0; index < peers.size(); ++index) {
    const bool is_added = index >= peers.size() - write.added_peer_count;
    Stream& stream = get_stream(peers[index], is_added ? kNoStream : write.stream_id);
    if (write.stream_sequence < stream.watermark) continue;
    if (stream.backlog.is_empty()) stream.stalled_tick_count = 0;
    stream.backlog.append_record(sequence, write.stream_sequence);
  }
}

void PendingWrites::rewind_records(NodeId peer_id, ReplayCause cause, LogSequence first,
                                   LogSequence last) {
  Peer& peer = get_peer(peer_id);
  ++peer.rewind_count;
  // They would also cover the writes that arrive later.
  for (const std::unique_ptr<Stream>& stream : peer.streams) stream->watermark = LogSequence();
  if (first > last) return;
  (cause == ReplayCause::peer_restart ? peer.restart_backlog : peer.unknown_backlog)
      .add_range(first, last);
}

bool PendingWrites::has_restart_backlog(NodeId peer_id) const {
  const Peer* peer = find_peer(peer_id);
  return peer != nullptr && !peer->restart_backlog.is_empty();
}

bool PendingWrites::has_large_backlog(NodeId peer_id) const {
  const Peer* peer = find_peer(peer_id);
  // That this core was sent a write by a replay is no sign that a third replica lacks it.
  const auto is_large = [](const std::unique_ptr<Stream>& stream) {
    return !is_replay_stream(stream->id) && stream->backlog.is_large();
  };
  return peer != nullptr &&
         (peer->missed_own_writes.is_large() || peer->restart_backlog.is_large() ||
          peer->unknown_backlog.is_large() || std::ranges::any_of(peer->streams, is_large));
}

void PendingWrites::record_delivery(Peer& peer, LogSequence first, LogSequence end) const {
  if (end == LogSequence()) return;
  peer.absent_tick_count = 0;
  peer.max_delivery_end = std::max(peer.max_delivery_end, end);
  if (first < expired_end_) peer.late_delivery_end = std::max(peer.late_delivery_end, end);
}

void PendingWrites::apply_watermark(StreamId stream_id, NodeId peer, LogSequence watermark) {
  Stream* stream = find_stream(peer, stream_id);
  if (stream == nullptr || stream_id == kNoStream || watermark <= stream->watermark) return;
  stream->watermark = watermark;
  stream->stalled_tick_count = 0;
  const LogSequence first = stream->backlog.get_first_sequence();
  record_delivery(*peers_[peer], first, stream->backlog.remove_below_stream_sequence(watermark));
}

uint64_t PendingWrites::count_tick(NodeId peer_id, bool is_peer_up) {
  Peer& peer = get_peer(peer_id);
  std::erase_if(peer.streams, [&](const std::unique_ptr<Stream>& stream) {
    // While the peer is down its senders cannot progress; they get the full time after it returns.
    const bool is_stall_expected = !is_peer_up && !stream->backlog.is_empty();
    stream->stalled_tick_count = is_stall_expected ? 0 : stream->stalled_tick_count + 1;
    return stream->backlog.is_empty() && stream->stalled_tick_count >= kStallTickCount;
  });
  peer.healthy_tick_count =
      is_peer_up && peer.missed_own_writes.is_empty() ? peer.healthy_tick_count + 1 : 0;
  return peer.absent_tick_count = is_peer_up ? 0 : peer.absent_tick_count + 1;
}

bool PendingWrites::expedite_blocking_streams(NodeId peer_id) {
  const Peer& peer = get_peer(peer_id);
  const bool is_healthy =
      peer.healthy_tick_count >= kStallTickCount && peer.missed_own_writes.is_empty();
  bool has_takeover = false;
  for (const std::unique_ptr<Stream>& stream : peer.streams) {
    const LogSequence first = stream->backlog.get_first_sequence();
    const bool is_blocking = is_healthy && !stream->backlog.is_empty() &&
                             first + kMinBlockedRecordCount <= peer.max_delivery_end;
    if (is_blocking && first == stream->blocking_sequence) {
      stream->stalled_tick_count = std::max(stream->stalled_tick_count, kStallTickCount);
      has_takeover = true;
    }
    stream->blocking_sequence = is_blocking ? first : LogSequence();
  }
  return has_takeover;
}

std::optional<ReplayRange> PendingWrites::find_replay_range(NodeId peer_id) const {
  const Peer* peer = find_peer(peer_id);
  if (peer == nullptr) return std::nullopt;
  const auto make_range = [&](ReplayCause cause, const Backlog& backlog) {
    return ReplayRange{cause, backlog.get_first_sequence(), backlog.find_run_end(),
                       peer->rewind_count};
  };
  using enum ReplayCause;
  if (!peer->restart_backlog.is_empty()) return make_range(peer_restart, peer->restart_backlog);
  if (!peer->missed_own_writes.is_empty()) return make_range(missed_write, peer->missed_own_writes);
  if (!peer->unknown_backlog.is_empty()) return make_range(unknown_state, peer->unknown_backlog);
  // One pass over the log serves all stalled streams.
  std::vector<StreamId> stream_ids;
  const Backlog* oldest = nullptr;
  for (const std::unique_ptr<Stream>& stream : peer->streams) {
    const bool is_urgent =
        stream->id == kNoStream ||
        (peer->healthy_tick_count >= kStallTickCount && !stream->backlog.is_large());
    if (stream->backlog.is_empty() ||
        stream->stalled_tick_count < (is_urgent ? kShortStallTickCount : kStallTickCount)) {
      continue;
    }
    stream_ids.push_back(stream->id);
    if (oldest == nullptr || stream->backlog.get_first_sequence() < oldest->get_first_sequence()) {
      oldest = &stream->backlog;
    }
  }
  if (oldest == nullptr) return std::nullopt;
  ReplayRange range = make_range(stalled_stream, *oldest);
  range.stream_ids = std::move(stream_ids);
  return range;
}

bool PendingWrites::should_replay(NodeId peer, const ReplayRange& range, LogSequence sequence,
                                  bool is_own) const {
  if (range.includes_all_records()) return true;
  if (range.cause == ReplayCause::missed_write) {
    return is_own && find_peer(peer)->missed_own_writes.contains_record(sequence);
  }
  return !is_own && std::ranges::any_of(range.stream_ids, [&](StreamId id) {
    const Stream* stream = find_stream(peer, id);
    return stream != nullptr && stream->backlog.contains_record(sequence);
  });
}

void PendingWrites::complete_replay(NodeId peer_id, const ReplayRange& range,
                                    LogSequence end_sequence) {
  Peer& peer = get_peer(peer_id);
  // The acknowledgement may be from a process that has lost the records since.
  if (range.rewind_count != peer.rewind_count) return;
  const auto remove_replayed = [&](Backlog& backlog) {
    const LogSequence first = backlog.get_first_sequence();
    if (first >= range.first) record_delivery(peer, first, backlog.remove_below(end_sequence));
  };
  const bool includes_all = range.includes_all_records();
  if (includes_all) {
    remove_replayed(peer.restart_backlog);
    remove_replayed(peer.unknown_backlog);
  }
  if (includes_all || range.cause == ReplayCause::missed_write) {
    remove_replayed(peer.missed_own_writes);
  }
  for (const std::unique_ptr<Stream>& stream : peer.streams) {
    if (includes_all || std::ranges::count(range.stream_ids, stream->id) != 0) {
      remove_replayed(stream->backlog);
    }
  }
}

void PendingWrites::drop_backlogs(NodeId peer_id) {
  Peer& peer = get_peer(peer_id);
  peer.missed_own_writes = {};
  peer.restart_backlog = {};
  peer.unknown_backlog = {};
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
    cursor = std::min({cursor, peer->restart_backlog.get_first_sequence(),
                       peer->unknown_backlog.get_first_sequence()});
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
