#include "replication/catch_up/unconfirmed_copies.h"

#include <algorithm>

namespace widecore::replication {

UnconfirmedCopies::Handle UnconfirmedCopies::add_copy(NodeId peer, RepairCause cause,
                                                      LogSequence lost_records_end) {
  Entry& entry = entries_[peer];
  entry.cause = std::min(entry.cause, cause);
  entry.lost_records_end = std::max(entry.lost_records_end, lost_records_end);
  entry.number = ++copy_count_;
  return entry.handle;
}

UnconfirmedCopies::Snapshot UnconfirmedCopies::take_snapshot() const {
  Snapshot snapshot;
  for (const auto& [peer, entry] : entries_) {
    if (!entry.is_running()) snapshot[peer] = entry.number;
  }
  return snapshot;
}

void UnconfirmedCopies::confirm_snapshot(NodeId peer, const Snapshot& snapshot) {
  const auto entry = entries_.find(peer);
  if (entry == entries_.end() || !snapshot.contains(peer)) return;
  if (entry->second.number == snapshot.at(peer)) entries_.erase(entry);
}

void UnconfirmedCopies::restore_mark(NodeId peer, DeliveryTracker& deliveries) {
  const auto entry = entries_.find(peer);
  if (entry == entries_.end()) return;
  if (entry->second.cause == RepairCause::dropped_writes) {
    deliveries.mark_lost_records(peer, entry->second.lost_records_end);
  } else {
    deliveries.mark_for_repair(peer, RepairCause::copied_range);
  }
  // A running copy may be one of the new process.
  if (!entry->second.is_running()) entries_.erase(entry);
}

}  // namespace widecore::replication
