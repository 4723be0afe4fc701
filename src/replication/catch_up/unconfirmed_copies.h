#pragma once

#include <map>
#include <memory>

#include "replication/delivery/delivery_tracker.h"

namespace widecore::replication {

// Data that a peer has received outside this core's commit log, or has supplied to it. No replay
// restores such data, so it counts as held only once an observation that began after the copy is
// saved. Until then, a restart of either node turns the entry into a repair mark.
class UnconfirmedCopies {
 public:
  // A copy counts as running while an instance of its handle exists.
  using Handle = std::shared_ptr<std::monostate>;
  // By peer: Entry::number, for the peers without a running copy.
  using Snapshot = std::map<NodeId, uint64_t>;

  struct Entry {
    RepairCause cause = RepairCause::new_partner;  // The strongest one of the copies.
    LogSequence lost_records_end;                  // See DeliveryTracker::get_lost_records_end().
    uint64_t number = 0;                           // Of the last copy.
    Handle handle = std::make_shared<std::monostate>();

    bool is_running() const { return handle.use_count() > 1; }
  };

  Handle add_copy(NodeId peer, RepairCause cause, LogSequence lost_records_end = {});
  Snapshot take_snapshot() const;
  // Call once an observation of `peer` that began after `snapshot` is saved.
  void confirm_snapshot(NodeId peer, const Snapshot& snapshot);
  // `peer` has restarted, and may have lost the copies.
  void restore_mark(NodeId peer, DeliveryTracker& deliveries);
  void remove_peer(NodeId peer) { entries_.erase(peer); }

  const std::map<NodeId, Entry>& get_entries() const { return entries_; }

 private:
  std::map<NodeId, Entry> entries_;
  uint64_t copy_count_ = 0;
};

}  // namespace widecore::replication
