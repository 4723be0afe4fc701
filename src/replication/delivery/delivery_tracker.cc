#include "replication/delivery/delivery_tracker.h"

#include "replication/messages/messages.h"

namespace widecore::replication {
namespace {

// A report waits for another frame to its receiver. It thus still precedes this core's next check,
// and only the reads of other coordinators notice the delay. See journal/design/cluster-size.md.
constexpr Duration kMaxReportDeferral = 8ms;

// Even, and greater than the reserved ids.
StreamId draw_stream_id() { return (get_random()() | uint64_t{1} << 63) & ~uint64_t{1}; }

// In place of a stream id, it marks an entry whose value tells which boot of the peer the next
// entry describes. Protocol version 1 sends none, and ignores it.
constexpr StreamId kBootEntry = kNoStream;

uint32_t get_boot_tag(uint64_t boot_id) { return static_cast<uint32_t>(boot_id); }

void append_report_entry(ByteBuffer& output, StreamId stream_id, NodeId peer, uint64_t value) {
  append_little_endian(output, stream_id);
  append_varint(output, peer);
  append_varint(output, value);
}

}  // namespace

DeliveryTracker::DeliveryTracker(rpc::RpcService& rpc, const storage::Store& store)
    : store_(store),
      peer_verification_([this](NodeId peer) {
        refresh_known_cursor(peer);
        schedule_reports();
      }),
      own_stream_id_(draw_stream_id()),
      last_submitted_sequence_(store.get_durable_sequence()),
      last_writes_(kLastWriteSlotCount,
                   static_cast<uint32_t>(last_submitted_sequence_.get_value())) {
  for (RecipientGroup& group : recipient_groups_) {
    group.timer.set_callback([this, &group] { send_reports(group); });
  }
  rpc.register_raw_handler(kWatermarkVerb, [this](const rpc::Responder& /*responder*/,
                                                  Bytes payload) { handle_report(payload); });
}

void DeliveryTracker::add_report_recipient(Replica& receiver, StreamId stream_id,
                                           const NodeList& peers, LogSequence sequence) {
  if (stream_id != get_own_stream_id() && stream_id != get_replay_stream_id()) return;
  auto& promises = receiver.promised_watermarks;
  if (promises.empty() && !peers.empty()) {
    recipient_groups_[receiver.is_in_local_datacenter ? 0 : 1].recipients.push_back(&receiver);
  }
  for (const NodeId peer : peers) {
    const auto promise = std::ranges::find_if(promises, [&](const PromisedWatermark& existing) {
      return existing.peer == peer && existing.stream_id == stream_id;
    });
    if (promise == promises.end()) {
      promises.push_back({stream_id, peer, sequence});
    } else {
      *promise = {stream_id, peer, std::max(sequence, promise->sequence)};
    }
  }
}

void DeliveryTracker::mark_for_repair(NodeId peer, RepairCause cause) {
  if (!needs_repair(peer)) {
    lost_record_ends_.erase(peer);
    new_partners_.insert(peer);
  }
  if (cause != RepairCause::new_partner) new_partners_.erase(peer);
  if (cause == RepairCause::dropped_writes) {
    lost_record_ends_.try_emplace(peer, 0);
    interrupted_peers_.insert(peer);
  }
  ++repair_marks_[peer];
  refresh_known_cursor(peer);
}

void DeliveryTracker::complete_repair(NodeId peer, uint64_t mark) {
  const auto entry = repair_marks_.find(peer);
  if (entry == repair_marks_.end() || entry->second != mark) return;
  entry->second = 0;
  lost_record_ends_.erase(peer);
  if (!partition_marks_.contains(peer)) repair_marks_.erase(entry);
}

// It leaves the value in `repair_marks_` unchanged. Otherwise a repair of all ranges that copies a
// partition would outdate itself.
void DeliveryTracker::mark_partition(NodeId peer, const PartitionKey& key) {
  if (repair_marks_.try_emplace(peer, 0).second) lost_record_ends_.erase(peer);
  new_partners_.erase(peer);
  PartitionMarks& marks = partition_marks_[peer];
  marks[OwnedPartitionKey::copy_from(key)] = ++partition_mark_count_;
  if (marks.size() > kMaxMarkedPartitionCount) {
    // The newest mark stays, because its partition is not installed yet.
    marks.erase(std::ranges::min_element(marks, {}, &PartitionMarks::value_type::second));
    mark_for_repair(peer, RepairCause::copied_range);
  }
  refresh_known_cursor(peer);
}

void DeliveryTracker::mark_refused_copy(NodeId peer, const PartitionKey& key) {
  const PartitionMarks* marks = find_partition_marks(peer);
  if (marks != nullptr && marks->size() == kMaxMarkedPartitionCount) return mark_for_repair(peer);
  mark_partition(peer, key);
  peers_with_refused_copies_.insert(peer);
  interrupted_peers_.insert(peer);
}

const DeliveryTracker::PartitionMarks* DeliveryTracker::find_partition_marks(NodeId peer) const {
  const auto entry = partition_marks_.find(peer);
  return entry == partition_marks_.end() ? nullptr : &entry->second;
}

void DeliveryTracker::complete_partition_repair(NodeId peer, const OwnedPartitionKey& key,
                                                uint64_t mark) {
  const auto marks = partition_marks_.find(peer);
  if (marks == partition_marks_.end()) return;
  const auto entry = marks->second.find(key);
  if (entry == marks->second.end() || entry->second != mark) return;
  marks->second.erase(entry);
  if (!marks->second.empty()) return;
  partition_marks_.erase(marks);
  peers_with_refused_copies_.erase(peer);
  complete_repair(peer, 0);
}

void DeliveryTracker::remove_all_marks(NodeId peer) {
  repair_marks_.erase(peer);
  partition_marks_.erase(peer);
  peers_with_refused_copies_.erase(peer);
}

void DeliveryTracker::mark_lost_records(NodeId peer, LogSequence end) {
  mark_for_repair(peer);
  lost_record_ends_[peer] = std::max(lost_record_ends_[peer], end);
}

LogSequence DeliveryTracker::refresh_known_cursor(NodeId peer) {
  if (peer >= known_cursors_.size()) known_cursors_.resize(peer + 1);
  const bool is_cursor_valid = peer_verification_.require_verification(peer) && !needs_repair(peer);
  return known_cursors_[peer] = is_cursor_valid ? get_cursor(peer) : LogSequence();
}

void DeliveryTracker::renew_streams() {
  if (interrupted_peers_.empty()) return;
  for (RecipientGroup& group : recipient_groups_) {
    std::erase_if(group.recipients, [this](Replica* receiver) {
      std::erase_if(receiver->promised_watermarks, [this](const PromisedWatermark& promise) {
        return interrupted_peers_.contains(promise.peer);
      });
      return receiver->promised_watermarks.empty();
    });
  }
  interrupted_peers_.clear();
  own_stream_id_ = draw_stream_id();
}

LogSequence DeliveryTracker::get_watermark(StreamId stream_id, NodeId peer) {
  if (!peer_verification_.require_verification(peer)) return LogSequence();
  if (is_replay_stream(stream_id)) {
    return has_dropped_writes(peer) || has_refused_copies(peer) ? LogSequence() : get_cursor(peer);
  }
  if (interrupted_peers_.contains(peer)) return LogSequence();
  // A peer that loses a write copies it from this core, so the write must be synced here.
  return std::min(pending_writes_.get_own_cursor(peer), store_.get_durable_sequence() + 1);
}

void DeliveryTracker::send_reports(RecipientGroup& group) {
  std::erase_if(group.recipients, [this](Replica* receiver) {
    send_report(*receiver);
    return receiver->promised_watermarks.empty();
  });
}

// A lost report is not repeated: its receiver then delivers the writes itself.
void DeliveryTracker::send_report(Replica& receiver) {
  auto& promises = receiver.promised_watermarks;
  const auto has_advanced = [this](const PromisedWatermark& promise) {
    return get_watermark(promise.stream_id, promise.peer) > promise.reported_watermark;
  };
  if (std::ranges::none_of(promises, has_advanced)) return;
  for (PromisedWatermark& promise : promises) {
    promise.reported_watermark = get_watermark(promise.stream_id, promise.peer);
  }
  receiver.peer->send_deferred_message(kWatermarkVerb, kMaxReportDeferral, [&](ByteBuffer& output) {
    for (const PromisedWatermark& promise : promises) {
      append_report_entry(output, kBootEntry, promise.peer,
                          get_boot_tag(peer_verification_.get_boot_id(promise.peer)));
      append_report_entry(output, promise.stream_id, promise.peer,
                          promise.reported_watermark.get_value());
    }
  });
  std::erase_if(promises, [](const PromisedWatermark& promise) {
    return promise.reported_watermark > promise.sequence;
  });
}

// A sender that was unreachable while the peer restarted reports what an earlier process had. If no
// boot is known here, the first observation of a restarted peer makes all records pending again.
void DeliveryTracker::handle_report(Bytes payload) {
  bool is_other_boot = false;
  for (ByteReader reader(payload); !reader.is_at_end();) {
    const auto stream_id = reader.read_little_endian<StreamId>();
    const auto peer = static_cast<NodeId>(reader.read_varint());
    const uint64_t value = reader.read_varint();
    if (reader.has_failed()) break;
    if (stream_id == kBootEntry) {
      const uint64_t boot_id = peer_verification_.get_boot_id(peer);
      is_other_boot = boot_id != PeerVerification::kUnknownBoot && get_boot_tag(boot_id) != value;
    } else if (!std::exchange(is_other_boot, false)) {
      pending_writes_.apply_watermark(stream_id, peer, LogSequence(value));
    }
  }
  schedule_reports();
}

}  // namespace widecore::replication
