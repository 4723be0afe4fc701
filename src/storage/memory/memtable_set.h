#pragma once

#include <deque>

#include "runtime/synchronization.h"
#include "storage/log_record.h"
#include "storage/memory/memtable.h"

namespace widecore::storage {

// The memtables of a core, oldest first: flushed ones that are not freed yet, sealed ones that
// await their flush, and the active one. The active one is sealed at half of the capacity.
// Ownership: the constructing core, until the process ends.
class MemtableSet {
 public:
  struct Generation {
    Memtable memtable;
    // It holds the records above its predecessor's last_sequence, up to this one.
    LogSequence last_sequence;
    size_t pin_count = 0;
  };

  // Keeps the memtables that are unflushed at its construction, and all later ones, in memory.
  // With an SSTable snapshot of the same moment, they hold the current data at any later time.
  class Pin {
   public:
    explicit Pin(MemtableSet& set);
    Pin(const Pin&) = delete;
    Pin& operator=(const Pin&) = delete;
    ~Pin();

    PartitionVersions collect_versions(const PartitionKey& key) const;
    // Returns the least key that is greater than `key`, valid until the next write.
    std::optional<PartitionKey> find_next_key(const PartitionKey& key) const;

   private:
    MemtableSet& set_;
    const uint64_t first_number_;
  };

  MemtableSet(size_t capacity_bytes, LogSequence flushed_sequence);

  void prefetch_leaf(const PartitionKey& key) const { active_->memtable.prefetch_leaf(key); }
  // Sequences must ascend. A null `mutation` only advances the sequence.
  void apply_record(LogSequence sequence, const Mutation* mutation);
  // Does nothing if there was no record since the last call.
  void seal_active();

  // Starts loading what a lookup of `key` in the unflushed memtables touches.
  void prefetch_unflushed(const PartitionKey& key) const;
  // Returns a lower bound of the timestamps in the unflushed data of `key`, or kMaxTimestamp.
  Timestamp find_min_timestamp(const PartitionKey& key) const;
  // See Memtable::find_max_timestamp(). It covers the unflushed data.
  Timestamp find_max_timestamp(TableId table_id) const;
  // Returns the unflushed data of `key`, in a form that neither writes nor flushes change.
  FrozenVersions freeze_versions(const PartitionKey& key);
  // The memory of the frozen versions that get_memory_bytes() does not include.
  size_t get_frozen_bytes() const { return frozen_bytes_; }

  // Returns the oldest sealed memtable, or null.
  const Generation* find_flush_candidate() const;
  // Call once the SSTable snapshot includes find_flush_candidate(). It is then freed in slices.
  void mark_flushed();

  bool is_full() const { return get_memory_bytes() >= capacity_bytes_; }
  // Notified after a memtable was sealed or flushed, and when memory was freed.
  ConditionVariable& get_state_change() { return state_change_; }
  size_t get_memory_bytes() const { return sealed_bytes_ + active_->memtable.get_memory_bytes(); }
  size_t get_capacity_bytes() const { return capacity_bytes_; }
  LogSequence get_applied_sequence() const { return active_->last_sequence; }
  LogSequence get_sealed_sequence() const { return sealed_sequence_; }
  LogSequence get_flushed_sequence() const { return flushed_sequence_; }

 private:
  Task<> free_flushed_memtables();

  const size_t capacity_bytes_;
  std::deque<Generation> generations_;
  Generation* active_;
  // Generations are numbered consecutively.
  uint64_t oldest_number_ = 0;
  size_t flushed_count_ = 0;
  size_t sealed_bytes_ = 0;  // Of all but the active memtable.
  size_t frozen_bytes_ = 0;
  LogSequence sealed_sequence_;
  LogSequence flushed_sequence_;
  ConditionVariable state_change_;
  ConditionVariable freeing_possible_;
};

}  // namespace widecore::storage
