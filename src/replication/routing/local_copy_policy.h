#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "model/token.h"

namespace widecore::replication {

// Decides which partitions this core caches although another replica is preferred for them. Such a
// copy saves an exchange with that replica in each read, but displaces a partition whose misses
// read the disk, so only the most frequently read keys get one.
//
// Keys are hashed to slots, and each slot holds a majority vote (Boyer and Moore) among its reads.
// A key wins once it has had clearly more reads than all other keys of its slot together. A table
// with small results uses more slots, because its copies need less memory. One instance per core.
// See journal/design/local-copies.md.
class LocalCopyPolicy {
 public:
  // `memory_bytes` is that of the core's storage engine.
  explicit LocalCopyPolicy(size_t memory_bytes) : memory_bytes_(memory_bytes) {}

  // Call for each read that could go to the preferred replica after a miss of the local cache.
  // Returns true if it should load the partition here instead.
  bool should_load_locally(const PartitionKey& key);
  // Call with the size of each result that a preferred replica has returned.
  void record_result_size(TableId table_id, size_t result_bytes);

 private:
  struct Slot {
    uint16_t fingerprint : 13 = 0;
    uint16_t lead : 3 = 0;  // The reads of that key minus those of the others.
  };
  struct TableState {
    double mean_result_bytes = 0;
    uint32_t result_count = 0;  // It saturates.
  };

  size_t compute_slot_count(double mean_result_bytes) const;

  const size_t memory_bytes_;
  std::vector<Slot> slots_;  // Each table uses a prefix. It grows on demand.
  absl::flat_hash_map<uint64_t, TableState> tables_;  // By table id.
};

}  // namespace widecore::replication
