#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "model/mutation.h"
#include "storage/data_item.h"
#include "storage/memory/partition_versions.h"

namespace widecore::storage {

// The merge of consecutive log records, in key order. A partition that reaches a maximum number of
// blocks continues in a further version, which bounds the time of one write or one deallocation.
// Ownership: one core. Views are valid until the next apply_mutation().
class Memtable {
 public:
  Memtable() = default;
  Memtable(const Memtable&) = delete;
  Memtable& operator=(const Memtable&) = delete;
  ~Memtable();

  void apply_mutation(const Mutation& mutation);

  void collect_versions(const PartitionKey& key, PartitionVersions& versions) const;
  // Returns the least timestamp of the whole memtable if it has `key`, or else kMaxTimestamp.
  Timestamp find_min_timestamp(const PartitionKey& key) const {
    return has_key(slots_.lower_bound(key), key) ? min_timestamp_ : kMaxTimestamp;
  }
  // Returns the least key that is greater than `key`.
  std::optional<PartitionKey> find_next_key(const PartitionKey& key) const;

  // Reads a memtable that no longer changes, in key order.
  class Cursor;

  // Frees one version of one partition. Returns false if the memtable was empty.
  bool free_partition();
  size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  // Repeats the table and the token, so that a search reads no partition.
  struct Slot {
    TableId table_id;
    Token token;
    mutable PackedPartition* partition;
  };
  struct SlotOrder {
    using is_transparent = void;
    static Bytes get_key_bytes(const Slot& slot) { return slot.partition->get_key().bytes; }
    static Bytes get_key_bytes(const PartitionKey& key) { return key.bytes; }
    bool operator()(const auto& left, const auto& right) const {
      if (left.table_id != right.table_id) return left.table_id < right.table_id;
      if (left.token != right.token) return left.token < right.token;
      return get_key_bytes(left) < get_key_bytes(right);
    }
  };
  // The versions of a partition are adjacent, the newest first.
  using SlotSet = absl::btree_multiset<Slot, SlotOrder>;

  bool has_key(SlotSet::const_iterator slot, const PartitionKey& key) const {
    return slot != slots_.end() && !SlotOrder()(key, *slot);
  }

  SlotSet slots_;
  size_t memory_bytes_ = 0;
  Timestamp min_timestamp_ = kMaxTimestamp;
  ByteBuffer scratch_;
};

class Memtable::Cursor {
 public:
  explicit Cursor(const Memtable& memtable) : memtable_(memtable), slot_(memtable.slots_.begin()) {}

  // Overwrites both arguments with the next partition. Returns false at the end.
  bool read_next(PartitionKey& key, PartitionVersions& versions);

 private:
  const Memtable& memtable_;
  SlotSet::const_iterator slot_;
};

}  // namespace widecore::storage
