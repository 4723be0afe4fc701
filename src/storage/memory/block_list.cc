#include "storage/memory/block_list.h"

#include <absl/container/inlined_vector.h>

#include "model/merge.h"
#include "storage/memory/allocation.h"

namespace widecore::storage {
namespace {

// Above the target size, so that a block takes several appends between splits.
constexpr size_t kMaxBlockSize = BlockList::kTargetBlockSize * 3 / 2;
// A grouped read needs only the boundaries and the first row of a block.
constexpr size_t kBlockPrefetchSize = 256;

}  // namespace

// One allocation: this header, the start and end boundaries, and the entries.
class BlockList::Block {
 public:
  Block(BlockView contents, size_t allocation_size)
      : allocation_size_(allocation_size),
        start_size_(contents.range.start.size()),
        end_size_(contents.range.end.size()) {
    std::ranges::copy(contents.range.end, std::ranges::copy(contents.range.start, get_data()).out);
    set_entries(contents.entries);
  }

  static size_t get_required_size(BlockView contents) {
    return sizeof(Block) + contents.range.start.size() + contents.range.end.size() +
           contents.entries.size();
  }

  size_t get_allocation_size() const { return allocation_size_; }
  PositionRange get_range() const {
    return {{get_data(), start_size_}, {get_data() + start_size_, end_size_}};
  }
  Bytes get_entries() const { return {get_data() + start_size_ + end_size_, entries_size_}; }
  void set_entries(Bytes entries) {
    std::ranges::copy(entries, get_data() + start_size_ + end_size_);
    entries_size_ = entries.size();
  }

  bool is_used = false;
  // How many blocks further the last read that skipped from this block continued. It spares a
  // repeated grouped read the binary searches.
  uint16_t skip_distance = 1;

 private:
  char* get_data() { return reinterpret_cast<char*>(this + 1); }
  const char* get_data() const { return reinterpret_cast<const char*>(this + 1); }

  uint32_t allocation_size_;
  uint32_t start_size_;
  uint32_t end_size_;
  uint32_t entries_size_ = 0;
};

BlockList::BlockPointer BlockList::create_block(BlockView contents, bool is_used) {
  const size_t size = get_allocation_size(Block::get_required_size(contents));
  BlockPointer block(new (::operator new(size)) Block(contents, size));
  block->is_used = is_used;
  block_bytes_ += size;
  return block;
}

size_t BlockList::insert_split_blocks(size_t index, BlockView contents, bool is_used) {
  absl::InlinedVector<BlockPointer, 8> parts;
  split_block(contents.entries, contents.range, kTargetBlockSize,
              [&](PositionRange range, Bytes entries) {
                parts.push_back(create_block({entries, range}, is_used));
              });
  blocks_.insert(blocks_.begin() + index, std::make_move_iterator(parts.begin()),
                 std::make_move_iterator(parts.end()));
  return parts.size();
}

void BlockList::fill_gap(BlockView block, ReadPoint point) {
  const size_t index = find_index(point);
  if (is_block_at(index, point)) return;
  const PositionRange gap{
      index == 0 ? kMinPosition : blocks_[index - 1]->get_range().end,
      index == blocks_.size() ? kMaxPosition : blocks_[index]->get_range().start};
  const PositionRange range = intersect_range(block.range, gap);
  ByteBuffer clipped;
  if (range != block.range) {
    widecore::merge_entries({&block.entries, 1}, {.range = range}, clipped);
    block = {clipped, range};
  }
  insert_split_blocks(index, block, true);
}

size_t BlockList::replace_entries(size_t index, Bytes entries) {
  Block& block = *blocks_[index];
  const BlockView contents{entries, block.get_range()};
  if (entries.size() > kMaxBlockSize) {
    const size_t count = insert_split_blocks(index + 1, contents, block.is_used);
    block_bytes_ -= block.get_allocation_size();
    blocks_.erase(blocks_.begin() + index);
    return count;
  }
  if (is_allocation_reusable(block.get_allocation_size(), Block::get_required_size(contents))) {
    block.set_entries(entries);
  } else {
    BlockPointer replacement = create_block(contents, block.is_used);
    replacement->skip_distance = block.skip_distance;
    block_bytes_ -= block.get_allocation_size();
    blocks_[index] = std::move(replacement);
  }
  return 1;
}

void BlockList::merge_entries(Bytes entries, ByteBuffer& scratch) {
  EntryCursor entry(entries);
  size_t index = 0;
  while (entry.is_valid()) {
    // A range tombstone covers the interval before its entry, so no block is skipped for it.
    if (!entry.get_range_tombstone()) index = find_index({entry.get_position()});
    if (index == blocks_.size()) return;
    const Block& block = *blocks_[index];
    const PositionRange range = block.get_range();
    if (entry.get_position() <= range.start) {
      entry.advance_past(range.start);
      continue;
    }
    prefetch_bytes(&block, block.get_allocation_size());
    const Bytes inputs[] = {block.get_entries(), entry.get_remaining()};
    scratch.clear();
    widecore::merge_entries(inputs, {.range = range}, scratch);
    entry.advance_past(range.end);
    index += replace_entries(index, scratch);
  }
}

size_t BlockList::find_index(ReadPoint point) const {
  const auto is_before_point = [&](const BlockPointer& block) {
    const int order = compare_positions(block->get_range().end, point.boundary);
    return point.is_reversed ? order < 0 : order <= 0;
  };
  return std::ranges::partition_point(blocks_, is_before_point) - blocks_.begin();
}

bool BlockList::is_block_at(size_t index, ReadPoint point) const {
  if (index >= blocks_.size()) return false;
  const PositionRange range = blocks_[index]->get_range();
  const int start_order = compare_positions(range.start, point.boundary);
  const int end_order = compare_positions(point.boundary, range.end);
  return point.is_reversed ? start_order < 0 && end_order <= 0 : start_order <= 0 && end_order < 0;
}

bool BlockList::feed_builder(ResultBuilder& builder, bool is_reversed) {
  Block* previous = nullptr;
  size_t previous_index = 0;
  while (!builder.is_finished()) {
    const ReadPoint point = get_read_point(builder, is_reversed);
    const bool is_skipping = previous && previous->get_range().end != point.boundary;
    size_t index = previous_index + (is_skipping ? previous->skip_distance : previous != nullptr);
    if (!is_block_at(index, point)) {
      index = find_index(point);
      if (!is_block_at(index, point)) return false;
      if (is_skipping && !is_reversed) previous->skip_distance = index - previous_index;
    }
    Block& block = *blocks_[index];
    if (index + block.skip_distance < blocks_.size()) {
      prefetch_bytes(blocks_[index + block.skip_distance].get(), kBlockPrefetchSize);
    }
    block.is_used = true;
    builder.consume_block(block.get_entries(), block.get_range());
    previous = &block;
    previous_index = index;
  }
  return true;
}

std::optional<BlockView> BlockList::find_block(ReadPoint point) const {
  const size_t index = find_index(point);
  if (!is_block_at(index, point)) return std::nullopt;
  return BlockView{blocks_[index]->get_entries(), blocks_[index]->get_range()};
}

void BlockList::remove_unused_blocks() {
  std::erase_if(blocks_, [&](const BlockPointer& block) {
    if (std::exchange(block->is_used, false)) return false;
    block_bytes_ -= block->get_allocation_size();
    return true;
  });
}

size_t BlockList::get_memory_bytes() const {
  return get_allocation_size(sizeof(BlockList)) +
         get_allocation_size(blocks_.capacity() * sizeof(BlockPointer)) + block_bytes_;
}

}  // namespace widecore::storage
