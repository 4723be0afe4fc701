#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <variant>

#include "runtime/heap_pressure.h"
#include "storage/cache_counts.h"
#include "storage/lsm/lsm_tree.h"
#include "storage/memory/memtable_set.h"
#include "storage/memory/row_cache.h"
#include "storage/partition_snapshot.h"

namespace widecore::storage {

// Reads and scans over the row cache, the memtables and the LSM tree; store.h specifies them.
//
// A miss takes an SSTable snapshot and pins the memtables at one moment. After each disk read it
// merges the block with those memtables and all later ones without suspending. The result is thus
// current whatever was written or flushed meanwhile, and goes into the cache, unless data was
// purged or discarded meanwhile.
// Ownership: one core.
class ReadPath {
 public:
  ReadPath(RowCache& cache, MemtableSet& memtables, const LsmTree& tree);

  bool try_read_cached(const ReadCommand& command, ReadResult& result);
  // Serves `command` if the filters and memtables show that its partition does not exist.
  bool try_read_absent(const ReadCommand& command, ReadResult& result);
  Task<Result<>> read_partition(const ReadCommand& command, ReadResult& result,
                                LostSpanPolicy policy);
  Task<Result<ScanResult>> scan_partitions(const ScanCommand& command, LostSpanPolicy policy);
  Result<std::unique_ptr<PartitionSnapshot>> open_snapshot(const PartitionKey& key,
                                                           LostSpanPolicy policy);

  // Must be called whenever a mutation of the key with `key_hash` is applied to the memtables.
  void record_write(uint64_t key_hash) { ++get_write_count(key_hash); }

  // Must be called as soon as the SSTables lose data, and before the affected partitions are
  // removed from the cache. Reads that are in progress then stop using the cache.
  void record_removal() { ++removal_count_; }

  uint64_t get_hit_count() const { return hit_count_.get_value(); }
  uint64_t get_miss_count() const { return miss_count_.get_value(); }
  uint64_t get_shared_miss_count() const { return shared_miss_count_.get_value(); }
  CacheCounts get_cache_counts(TableId table_id) const {
    const auto entry = counts_by_table_.find(table_id);
    return entry == counts_by_table_.end() ? CacheCounts() : entry->second;
  }

 private:
  class Snapshot;
  // The unflushed data of a merge: the current one, or that of a Snapshot.
  using UnflushedSource = std::variant<const MemtableSet::Pin*, const PartitionVersions*>;

  void evict_dead_rows(const ReadCommand& command, const ReadResult& result);
  void record_hit(TableId table_id) {
    hit_count_.increment();
    ++counts_by_table_[table_id].hit_count;
  }
  void record_miss(TableId table_id) {
    miss_count_.increment();
    ++counts_by_table_[table_id].miss_count;
  }
  uint32_t& get_write_count(uint64_t key_hash) {
    return write_counts_[key_hash % write_counts_.size()];
  }
  Task<Result<>> load_partition(const ReadCommand& command, Slice prefetch_slice,
                                LostSpanPolicy policy, ReadResult& result);
  // Completes the read in one step if the partition is small and is not cached in part.
  bool try_merge_whole_partition(const ReadCommand& command, const MemtableSet::Pin& pin,
                                 PartitionReader& reader, bool uses_cache, ReadResult& result);
  // Reads and caches the group heads without their blocks. Returns false if they are too large, and
  // `command` was therefore not served.
  Task<Result<bool>> read_from_group_heads(const ReadCommand& command, const MemtableSet::Pin& pin,
                                           PartitionReader& reader, uint64_t removal_count,
                                           ReadResult& result);
  // `reader` is open at the partition, or null if no SSTable has it. `removal_count` is from the
  // time of its snapshot.
  Task<Result<>> merge_partition(const ReadCommand& command, UnflushedSource unflushed,
                                 PartitionReader* reader, uint64_t removal_count,
                                 ReadResult& result);

  RowCache& cache_;
  MemtableSet& memtables_;
  const LsmTree& tree_;
  // By key hash. A read starts again if its key's count changed while it was suspended, so that it
  // never returns part of a mutation. Keys that share a count cause a needless repetition.
  std::array<uint32_t, 2048> write_counts_{};
  uint64_t removal_count_ = 0;
  // The cache misses in progress, by key hash. It is never iterated.
  absl::flat_hash_map<uint64_t, Event*> loads_;
  HeapGate heap_gate_;  // For loads and scans, whose size is unknown when they are admitted.
  ByteBuffer merged_partition_;
  absl::flat_hash_map<TableId, CacheCounts> counts_by_table_;  // It is never iterated.
  Counter& hit_count_;
  Counter& miss_count_;
  Counter& shared_miss_count_;
};

}  // namespace widecore::storage
