#pragma once

#include <new>

#include "storage/memory/allocation.h"
#include "storage/memory/arena.h"
#include "storage/memory/block_list.h"
#include "storage/memory/row_splice.h"

namespace widecore::storage {

// A partition in a memtable or in the row cache, as one allocation: the object, the key and the
// *contents*. For a small partition those are all of it. A large one has a BlockList after the
// object, and its contents are the header, optionally followed by entries that the owner defines.
// `T` below is this class, or a class that has it as its first base.
class PackedPartition {
 public:
  static constexpr size_t kMaxInlineSize = 8_KiB;

  PackedPartition() = default;
  PackedPartition(const PackedPartition&) = delete;
  ~PackedPartition() {
    if (has_blocks_) get_blocks()->~BlockList();
  }

  // Moves from `blocks`, which is null for a small partition.
  template <typename T>
  static T* create(const PartitionKey& key, Bytes contents, BlockList* blocks,
                   AllocationSource source) {
    static_assert(alignof(T) <= SlabAllocator::kAlignment);
    const size_t key_offset = sizeof(T) + (blocks != nullptr ? sizeof(BlockList) : 0);
    const auto [address, size] =
        SlabAllocator::allocate_bytes(source, key_offset + key.bytes.size() + contents.size());
    T* partition = new (address) T();
    partition->initialize(key_offset, size, key, contents, blocks);
    return partition;
  }
  // Stores a whole encoded partition of any size.
  template <typename T>
  static T* create(const PartitionKey& key, Bytes partition, AllocationSource source = {}) {
    if (partition.size() <= kMaxInlineSize) return create<T>(key, partition, nullptr, source);
    const Bytes entries = parse_partition(partition).entries;
    BlockList blocks(source);
    blocks.fill_gap({entries});
    return create<T>(key, partition.substr(0, partition.size() - entries.size()), &blocks, source);
  }
  // Returns null if it is too large for an arena. Such a partition is never destroyed.
  static PackedPartition* create_in_arena(const PartitionKey& key, Bytes partition, Arena& arena);
  template <typename T>
  static void destroy(T* partition) {
    partition->~T();
    SlabAllocator::free_bytes(partition);
  }

  // If the next two need another allocation, they return the replacement, and the caller destroys
  // `partition`. Otherwise they return null.
  template <typename T>
  static T* replace_contents(T& partition, Bytes contents, AllocationSource source) {
    if (partition.try_set_contents(contents)) return nullptr;
    return create<T>(partition.get_key(), contents, partition.get_blocks(), source);
  }
  // Merges the encoded partition `change`. It alters the contents of a large partition only if
  // `change` has a header, and they are then the header alone. A small partition is split once it
  // exceeds `max_unsplit_size`.
  template <typename T>
  static T* merge_change(T& partition, Bytes change, ByteBuffer& scratch,
                         AllocationSource source = {}, size_t max_unsplit_size = kMaxInlineSize) {
    if (!partition.merge_contents(change, scratch, max_unsplit_size)) return nullptr;
    if (partition.has_blocks_ || scratch.size() <= max_unsplit_size) {
      return replace_contents(partition, scratch, source);
    }
    return create<T>(partition.get_key(), scratch, source);
  }

  // Tells whether merge_change() may rewrite a row, or static cells, far larger than `change`.
  bool is_merge_expensive(Bytes change) const;

  // Applies `splice` to the contents, unless that needs another allocation.
  bool try_splice_contents(const Splice& splice);

  PartitionKey get_key() const { return {table_id_, token_, {get_data(), key_size_}}; }
  Bytes get_contents() const { return {get_data() + key_size_, contents_size_}; }
  PartitionHeader get_header() const { return parse_partition(get_contents()).header; }
  // Null for a small partition.
  BlockList* get_blocks() const {
    if (!has_blocks_) return nullptr;
    return std::launder(reinterpret_cast<BlockList*>(get_data() - sizeof(BlockList)));
  }
  // Tells whether it is stored as a small partition although it is large.
  bool is_unsplit() const { return !has_blocks_ && contents_size_ > kMaxInlineSize; }
  size_t get_block_count() const { return has_blocks_ ? get_blocks()->get_block_count() : 0; }
  // `point` must not be in a gap.
  BlockView get_block(ReadPoint point) const {
    return has_blocks_ ? *get_blocks()->find_block(point)
                       : BlockView{parse_partition(get_contents()).entries};
  }
  // Passes blocks to `builder` until it is finished (true) or needs a gap (false).
  bool feed_builder(ResultBuilder& builder, const Slice& slice) const;
  void prefetch_contents() const { prefetch_bytes(get_data(), key_size_ + contents_size_); }
  size_t get_memory_bytes() const {
    return allocation_size_ + (has_blocks_ ? get_blocks()->get_memory_bytes() : 0);
  }

 private:
  void initialize(size_t key_offset, size_t allocation_size, const PartitionKey& key,
                  Bytes contents, BlockList* blocks);
  // Updates the blocks. Returns true if the contents must change, with the new ones in `scratch`.
  bool merge_contents(Bytes change, ByteBuffer& scratch, size_t max_unsplit_size);
  bool try_splice_row(const PartitionView& change, ByteBuffer& scratch, size_t max_size);
  bool try_set_contents(Bytes contents);
  void set_contents(Bytes contents);
  char* get_data() const {
    return reinterpret_cast<char*>(const_cast<PackedPartition*>(this)) + key_offset_;
  }

  TableId table_id_;
  Token token_ = 0;
  uint32_t allocation_size_ = 0;
  uint32_t contents_size_ = 0;
  uint32_t key_size_ = 0;
  uint8_t key_offset_ = 0;
  bool has_blocks_ = false;
};

}  // namespace widecore::storage
