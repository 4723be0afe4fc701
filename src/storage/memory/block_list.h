#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "model/result_builder.h"
#include "storage/memory/slab_allocator.h"

namespace widecore::storage {

// A block and the positions that it covers.
struct BlockView {
  Bytes entries;
  PositionRange range;
};

// Where a read continues: at the positions after `boundary`, or before it if `is_reversed`.
struct ReadPoint {
  Bytes boundary = kMinPosition;
  bool is_reversed = false;
};

inline ReadPoint get_read_point(const ResultBuilder& builder, bool is_reversed) {
  const PositionRange needed = builder.get_needed_range();
  return {is_reversed ? needed.end : needed.start, is_reversed};
}

// The entries of a large partition, as small blocks with ascending, disjoint ranges. There may be
// gaps, about which nothing is known. Views are valid until the next modification.
class BlockList {
 public:
  static constexpr size_t kTargetBlockSize = 1_KiB;

  explicit BlockList(AllocationSource source = {}) : source_(source) {}

  BlockList copy_blocks() const;

  // If `point` lies in a gap, adds the part of `block` in that gap, split as needed. The range of
  // `block` must include `point`.
  void fill_gap(BlockView block, ReadPoint point = {});
  // Merges `entries` into the blocks that they affect, and ignores what falls into gaps.
  void merge_entries(Bytes entries, ByteBuffer& scratch);

  // Passes blocks to `builder` until it is finished (true) or needs a gap (false).
  bool feed_builder(ResultBuilder& builder, const Slice& slice);
  // Returns nothing if `point` lies in a gap.
  std::optional<BlockView> find_block(ReadPoint point) const;

  // Each of these starts loading what the next step of an access needs.
  void prefetch_index() const;
  void prefetch_block(ReadPoint point) const { prefetch_blocks(find_index(point), 1); }
  void prefetch_slice(const Slice& slice) const;

  // Removes the blocks that were neither inserted nor read since the previous call.
  void remove_unused_blocks();
  // Moves the blocks that the source's allocator evacuates, and returns their size.
  size_t relocate_blocks();
  size_t get_block_count() const { return slots_.size(); }
  size_t get_memory_bytes() const;
  // The most that a block has ever allocated. Only a large row makes a large block.
  size_t get_max_block_size() const { return max_block_size_; }

 private:
  class Block;
  struct BlockDeleter {
    void operator()(Block* block) const { SlabAllocator::free_bytes(block); }
  };
  // Has what a search and a prefetch need, so that neither touches a block.
  struct Slot {
    __uint128_t end_prefix = 0;  // The first bytes of the end boundary, big-endian.
    std::unique_ptr<Block, BlockDeleter> block;
    uint32_t allocation_size = 0;
    bool is_used = false;
  };

  Slot create_block(BlockView contents, bool is_used);
  void prefetch_blocks(size_t first_index, size_t count) const;
  // Returns the number of blocks that were inserted before `index`.
  size_t insert_split_blocks(size_t index, BlockView contents, bool is_used);
  // Returns the number of blocks that now cover the range of the block at `index`.
  size_t replace_entries(size_t index, Bytes entries);
  // Returns the index of the block at `point`, or else of the first block after it.
  size_t find_index(ReadPoint point) const;
  bool is_block_at(size_t index, ReadPoint point) const;

  AllocationSource source_;
  std::vector<Slot> slots_;
  size_t block_bytes_ = 0;
  size_t max_block_size_ = 0;
};

}  // namespace widecore::storage
