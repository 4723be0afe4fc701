#pragma once

#include <set>
#include <utility>
#include <vector>

#include "backup/restore_targets.h"

namespace widecore::backup {

// Lets only the restores of one source table write a counter table at a time, on all nodes. So
// check_counter_sources() sees the data of every other source.
// Ownership: core 0, until the process ends.
class CounterRestoreLocks {
 public:
  using Key = std::pair<TableId, uint64_t>;  // The target, and compute_source_hash().

  // Releases its locks on destruction.
  class Guard {
   public:
    Guard(std::multiset<Key>& held_keys, const std::vector<Key>& keys);
    Guard(Guard&&) = default;
    ~Guard();

   private:
    std::multiset<Key>& held_keys_;
    std::vector<std::multiset<Key>::iterator> entries_;
  };

  // Starts answering the other nodes.
  explicit CounterRestoreLocks(BackupContext& context);

  // Locks the `targets` that lower timestamps.
  // Errors: conflict: another source has kept a lock for too long. Those of an RPC.
  Task<Result<Guard>> lock_targets(const RestoreTargets& targets);

 private:
  Task<Result<std::vector<Key>>> collect_held_keys();

  BackupContext& context_;
  std::multiset<Key> held_keys_;
};

// Identifies a table of any cluster. `origin` may be null.
uint64_t compute_source_hash(const SnapshotOrigin* origin, TableId source_id);

}  // namespace widecore::backup
