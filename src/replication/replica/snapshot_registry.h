#pragma once

#include <map>
#include <memory>

#include "replication/messages/messages.h"
#include "runtime/metrics.h"
#include "runtime/synchronization.h"
#include "storage/partition_snapshot.h"
#include "storage/store.h"

namespace widecore::replication {

// The partition snapshots that this core keeps between the reads of ReadViews.
class SnapshotRegistry {
 public:
  // It remains usable if the snapshot is closed during a read.
  using SnapshotPointer = std::shared_ptr<const storage::PartitionSnapshot>;

  explicit SnapshotRegistry(storage::Store& store) : store_(store) {}

  // Opens or finds the snapshot of `key` that `reference` names. At the limit of their number or
  // memory, an opening waits until another snapshot is closed, or is idle and can be evicted.
  // Errors: those of Store::open_partition_snapshot(). overloaded: the snapshot no longer exists.
  Task<Result<SnapshotPointer>> acquire_snapshot(PartitionKey key, SnapshotReference reference);
  // Does nothing if the snapshot does not exist.
  void close_snapshot(SnapshotId id);

 private:
  struct Entry {
    SnapshotPointer snapshot;
    MonotonicTime last_use_time;
    Timer expiry_timer;
  };

  Task<Result<>> open_snapshot(PartitionKey key, SnapshotId id, MonotonicTime deadline);
  Result<> try_open_snapshot(const PartitionKey& key, SnapshotId id);
  bool try_evict_idle_snapshot();

  storage::Store& store_;
  std::map<SnapshotId, Entry> entries_;
  Semaphore opening_mutex_{1};
  ConditionVariable snapshot_closed_;
  Gauge& snapshot_count_ = register_gauge(
      "widecore_replica_read_views", "Partition snapshots that are open for reads in progress.");
};

}  // namespace widecore::replication
