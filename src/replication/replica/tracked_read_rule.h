#pragma once

#include <span>

#include "replication/replica/local_replica.h"

namespace widecore::replication {

// Decides when the storage of one replica stands for a quorum. Every form of a tracked read, on the
// coordinator and on the other replicas, asks this class. The numbers are those of the rules in
// docs/internals/replication.md. One instance per core.
class TrackedReadRule {
 public:
  // The state of a partition on the data replica, from before its read and before the checks.
  struct View {
    LogSequence last_write;
  };

  TrackedReadRule(const LocalReplica& local_replica, DeliveryTracker& deliveries)
      : local_replica_(local_replica), deliveries_(deliveries) {}

  void prefetch_view(const PartitionKey& key) const { deliveries_.prefetch_last_write(key); }
  View open_view(const PartitionKey& key) const { return {deliveries_.get_last_write(key)}; }

  // Otherwise is_delivered() is false for all peers.
  bool is_synced(View view) const { return local_replica_.is_synced(view.last_write); }
  // Whether `peer` has synced all of `view`, as this replica has (rule 3).
  bool is_delivered(View view, NodeId peer) const {
    return deliveries_.is_delivered(peer, view.last_write);
  }

  // A checker's answer to `peer`, which holds only for that pair (rule 4). A data replica that has
  // read after the check gives the same answer, in the task slice in which its read ends.
  bool is_nothing_pending(const PartitionKey& key, NodeId peer) const {
    return local_replica_.can_serve_reads(key) && is_delivered(open_view(key), peer);
  }

  // Whether what this replica has read of `key` since open_view() is the result of a quorum.
  // `checkers` have answered since then that nothing is pending for this replica, and
  // `are_checkers_verified` tells whether all of them were verified meanwhile (rule 6).
  bool is_confirmed(const PartitionKey& key, View view, std::span<const NodeId> checkers,
                    bool are_checkers_verified) const {
    const bool is_unchanged = open_view(key).last_write == view.last_write;  // Rule 1.
    const bool is_on_checkers =
        std::ranges::all_of(checkers, [&](NodeId checker) { return is_delivered(view, checker); });
    // A checker that has just told this node of a rollback counts it as verified.
    return is_unchanged && is_on_checkers && are_checkers_verified &&
           local_replica_.can_serve_reads(key);
  }

 private:
  const LocalReplica& local_replica_;
  DeliveryTracker& deliveries_;
};

}  // namespace widecore::replication
