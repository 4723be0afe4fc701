#pragma once

#include <memory>

#include "storage/memory/allocation.h"
#include "storage/memory/block_list.h"

namespace widecore::storage {

// A partition in a memtable or in the row cache. A small one is a single allocation: the object,
// the key and the encoded partition. A large one has only its header there, and its entries in a
// BlockList. `T` below is this class, or a class that has it as its first base.
class PackedPartition {
 public:
  static constexpr size_t kMaxInlineSize = 8_KiB;

  // `contents` is a whole encoded partition, or with `blocks` its header.
  template <typename T>
  static T* create(const PartitionKey& key, Bytes contents, std::unique_ptr<BlockList> blocks) {
    const size_t size = get_allocation_size(sizeof(T) + key.bytes.size() + contents.size());
    T* partition = new (::operator new(size)) T();
    partition->initialize(sizeof(T), size, key, contents, std::move(blocks));
    return partition;
  }
  // Stores a whole encoded partition of any size.
  template <typename T>
  static T* create(const PartitionKey& key, Bytes partition) {
    std::unique_ptr<BlockList> blocks = extract_blocks(partition);
    return create<T>(key, partition, std::move(blocks));
  }
  template <typename T>
  static void destroy(T* partition) {
    partition->~T();
    ::operator delete(partition);
  }
  // Merges the encoded partition `change` into `partition`. If that needs another allocation, it
  // returns the replacement, and the caller destroys `partition`. Otherwise it returns null.
  template <typename T>
  static T* merge_change(T& partition, Bytes change, ByteBuffer& scratch) {
    if (partition.try_merge_in_place(change, scratch)) return nullptr;
    return create<T>(partition.get_key(), scratch, std::move(partition.blocks_));
  }

  PartitionKey get_key() const { return {table_id_, token_, {get_data(), key_size_}}; }
  // The encoded partition if it is small, and otherwise its header.
  Bytes get_contents() const { return {get_data() + key_size_, contents_size_}; }
  PartitionHeader get_header() const { return parse_partition(get_contents()).header; }
  // Null for a small partition.
  BlockList* get_blocks() const { return blocks_.get(); }
  size_t get_block_count() const { return blocks_ ? blocks_->get_block_count() : 0; }
  // `point` must not be in a gap.
  BlockView get_block(ReadPoint point) const {
    return blocks_ ? *blocks_->find_block(point)
                   : BlockView{parse_partition(get_contents()).entries};
  }
  // Passes blocks to `builder` until it is finished (true) or needs a gap (false).
  bool feed_builder(ResultBuilder& builder, bool is_reversed) const;
  void prefetch_contents() const { prefetch_bytes(get_data(), key_size_ + contents_size_); }
  size_t get_memory_bytes() const {
    return allocation_size_ + (blocks_ ? blocks_->get_memory_bytes() : 0);
  }

 private:
  // If `partition` is large, returns its entries and reduces it to its header.
  static std::unique_ptr<BlockList> extract_blocks(Bytes& partition);
  void initialize(size_t object_size, size_t allocation_size, const PartitionKey& key,
                  Bytes contents, std::unique_ptr<BlockList> blocks);
  // On failure the new contents are in `scratch`.
  bool try_merge_in_place(Bytes change, ByteBuffer& scratch);
  char* get_data() { return reinterpret_cast<char*>(this) + object_size_; }
  const char* get_data() const { return reinterpret_cast<const char*>(this) + object_size_; }
  void set_contents(Bytes contents);

  TableId table_id_ = 0;
  Token token_ = 0;
  std::unique_ptr<BlockList> blocks_;
  uint32_t allocation_size_ = 0;
  uint32_t contents_size_ = 0;
  uint32_t key_size_ = 0;
  uint8_t object_size_ = 0;
};

}  // namespace widecore::storage
