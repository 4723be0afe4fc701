#pragma once

#include <array>
#include <map>
#include <optional>

#include "model/mutation.h"
#include "storage/data_item.h"
#include "storage/memory/frozen_version.h"
#include "storage/memory/partition_versions.h"

namespace widecore::storage {

// The mutations of consecutive log records, readable in key order.
//
// A table is a sorted directory of leaves, each an unsorted array of partition versions. A write
// appends a version to a leaf and reads no other partition. A leaf is sorted when it splits or is
// iterated, and the versions of a key are merged when it has several. The first version of a key is
// in an arena, if it is small. A version that reaches a maximum number of blocks, or has a row far
// larger than the write, stays as it is, which bounds the time of a write or a deallocation.
// Ownership: one core. The views of a key are valid until the next write of that key.
class Memtable {
 public:
  Memtable() = default;
  Memtable(const Memtable&) = delete;
  Memtable& operator=(const Memtable&) = delete;
  ~Memtable();

  // Starts loading what a write or a lookup of `key` touches.
  void prefetch_leaf(const PartitionKey& key) const;
  void apply_mutation(const Mutation& mutation);

  void collect_versions(const PartitionKey& key, PartitionVersions& versions) const;
  // Appends the versions of `key` to `frozen`. A small one is copied. A large one is shared, and
  // takes no writes meanwhile. For `owned_bytes`, see FrozenVersion.
  void freeze_versions(const PartitionKey& key, size_t& owned_bytes, FrozenVersions& frozen);
  // Returns the least timestamp of the whole memtable if it has `key`, or else kMaxTimestamp.
  Timestamp find_min_timestamp(const PartitionKey& key) const;
  // Returns the greatest DataItem::get_client_timestamp() that was written to the table.
  Timestamp find_max_timestamp(TableId table_id) const;
  // Returns the least key that is greater than `key`.
  std::optional<PartitionKey> find_next_key(const PartitionKey& key) const;

  // Frees a bounded part. Returns false if the memtable was empty.
  bool free_some_memory();
  size_t get_memory_bytes() const { return memory_bytes_ + arena_.get_memory_bytes(); }

  class Cursor;

 private:
  static constexpr size_t kLeafCapacity = 128;

  struct Slot {
    Token token;
    // Whether the arena owns the partition is known without loading it.
    uintptr_t address : 63;
    uintptr_t is_in_arena : 1;

    PackedPartition& get_partition() const {
      return *reinterpret_cast<PackedPartition*>(static_cast<uintptr_t>(address));
    }
  };
  struct LeafData {
    // The low bits of each slot's token, so that a lookup reads four cache lines.
    std::array<uint16_t, kLeafCapacity> tags;
    std::array<Slot, kLeafCapacity> slots;
  };
  struct Leaf {
    std::unique_ptr<LeafData> data = std::make_unique_for_overwrite<LeafData>();
    uint32_t size = 0;
    mutable bool is_sorted = true;

    std::span<Slot> get_slots() const { return {data->slots.data(), size}; }
    size_t count_tags(Token token) const;
    void append_slot(Slot slot);
    void sort_slots() const;
  };
  // Leaf i has tokens from first_tokens[i] up to and including first_tokens[i + 1].
  struct Table {
    std::vector<Token> first_tokens;
    std::vector<Leaf> leaves;
    Timestamp max_timestamp = kMissingTimestamp;
    // Recent results of find_last_leaf(), by token, since an access repeats its prefetch's search.
    mutable std::array<uint32_t, 64> leaf_hints{};

    // The first and the last leaf that may have `token`. The last one takes insertions.
    size_t find_first_leaf(Token token) const;
    size_t find_last_leaf(Token token) const;
  };

  Slot create_version(const PartitionKey& key, Bytes partition, bool may_use_arena);
  void destroy_version(Slot slot);
  // Returns null unless `version` is shared.
  std::shared_ptr<FrozenVersion> find_frozen_version(const PackedPartition& version) const;
  Leaf& insert_leaf(Table& table, size_t index, Token first_token);
  // Returns the half that takes insertions of `token`.
  Leaf& split_leaf(Table& table, size_t index, Token token);
  // Merges the mutation and the key's small versions in `leaf` into its largest one, if at least
  // `version_limit` of them can take the mutation.
  bool try_consolidate(Leaf& leaf, const Mutation& mutation, size_t version_limit);

  std::map<TableId, Table> tables_;
  Arena arena_;
  std::map<const PackedPartition*, std::weak_ptr<FrozenVersion>> frozen_versions_;
  size_t memory_bytes_ = 0;  // Outside of the arena.
  Timestamp min_timestamp_ = kMaxTimestamp;
  ByteBuffer merged_changes_;
  ByteBuffer scratch_;
};

// Iterates the partitions of a memtable, which must not change meanwhile, in key order.
class Memtable::Cursor {
 public:
  explicit Cursor(const Memtable& memtable)
      : table_(memtable.tables_.begin()), tables_end_(memtable.tables_.end()) {
    enter_next_leaf();
  }

  // Overwrites the arguments with the next partition. Returns false at the end.
  bool read_next(PartitionKey& key, PartitionVersions& versions);

 private:
  void enter_next_leaf();
  void collect_next_token();

  std::map<TableId, Table>::const_iterator table_;
  const std::map<TableId, Table>::const_iterator tables_end_;
  size_t next_leaf_index_ = 0;
  std::span<const Slot> unread_slots_;  // Empty at the end.
  // The versions of the current token that were not returned yet, in descending key order.
  std::vector<const PackedPartition*> token_versions_;
};

}  // namespace widecore::storage
