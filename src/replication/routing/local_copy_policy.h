#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <vector>

#include "model/token.h"

namespace widecore::replication {

// Decides which partitions this core caches although another replica is preferred for them. Such a
// copy saves an exchange with that replica in each read, but displaces a partition whose misses
// read the disk, so only the most frequently read keys get one.
//
// Keys are hashed to slots, and each slot holds a majority vote (Boyer and Moore) among its reads.
// A key wins once it has had clearly more reads than all other keys of its slot together, and loses
// when its lead is gone. A table with small results uses more slots, because its copies need less
// memory. One instance per core. See journal/design/local-copies.md.
class LocalCopyPolicy {
 public:
  // `memory_bytes` is that of the core's storage engine, and `get_cache_bytes` returns the current
  // size of its cache.
  LocalCopyPolicy(size_t memory_bytes, std::function<size_t()> get_cache_bytes)
      : memory_bytes_(memory_bytes), get_cache_bytes_(std::move(get_cache_bytes)) {}

  // Call for a read that could go to the preferred replica, before it looks into the cache. If this
  // returns true, it should go there even if the key is cached. A copy that a failure or a digest
  // read has left then gets no hits, and is evicted.
  bool should_bypass_cache(const PartitionKey& key);
  // Call for such a read after a miss. Returns true if it should load the partition here.
  bool should_load_locally(const PartitionKey& key) { return record_vote(key); }
  // Call with the size of each result that a preferred replica has returned.
  void record_result_size(TableId table_id, size_t result_bytes);

 private:
  struct Slot {
    uint16_t fingerprint : 12 = 0;
    uint16_t has_won : 1 = 0;
    uint16_t lead : 3 = 0;  // The reads of that key minus those of the others.
  };
  struct TableState {
    double mean_result_bytes = 0;
    uint32_t result_count = 0;  // It saturates.
  };

  // Returns whether `key` has won its slot.
  bool record_vote(const PartitionKey& key);
  size_t compute_slot_count(double mean_result_bytes) const;

  const size_t memory_bytes_;
  const std::function<size_t()> get_cache_bytes_;
  uint32_t read_count_ = 0;  // It wraps.
  bool is_cache_large_ = false;
  std::vector<Slot> slots_;  // Each table uses a prefix. It grows on demand.
  absl::flat_hash_map<uint64_t, TableState> tables_;  // By table id.
};

}  // namespace widecore::replication
