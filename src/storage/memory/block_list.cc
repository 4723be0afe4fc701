#include "storage/memory/block_list.h"

#include <absl/container/inlined_vector.h>

#include "model/merge.h"
#include "storage/memory/allocation.h"
#include "storage/memory/row_splice.h"

namespace widecore::storage {
namespace {

// Above the target size, so that a block takes several appends between splits.
constexpr size_t kMaxBlockSize = BlockList::kTargetBlockSize * 3 / 2;
// A longer index costs less with the dependent loads of a binary search.
constexpr size_t kMaxPrefetchedIndexSize = 4_KiB;
// A read without groups loads blocks ahead, by an estimate from its row limit.
constexpr size_t kEstimatedRowsPerBlock = 6;
constexpr size_t kMaxPrefetchedBlockCount = 6;

// Boundaries with different prefixes order as their prefixes do.
__uint128_t get_boundary_prefix(Bytes boundary) {
  char bytes[sizeof(__uint128_t)] = {};
  boundary.copy(bytes, sizeof(bytes));
  return __uint128_t{load_big_endian<uint64_t>(bytes)} << 64 | load_big_endian<uint64_t>(bytes + 8);
}

size_t estimate_block_count(const Slice& slice) {
  return std::min(slice.row_limit / kEstimatedRowsPerBlock + 1, kMaxPrefetchedBlockCount);
}

}  // namespace

// One allocation: this header, the start and end boundaries, and the entries.
class BlockList::Block {
 public:
  explicit Block(BlockView contents)
      : start_size_(contents.range.start.size()), end_size_(contents.range.end.size()) {
    std::ranges::copy(contents.range.end, std::ranges::copy(contents.range.start, get_data()).out);
    set_entries(contents.entries);
  }

  static size_t get_required_size(BlockView contents) {
    return sizeof(Block) + contents.range.start.size() + contents.range.end.size() +
           contents.entries.size();
  }

  PositionRange get_range() const {
    return {{get_data(), start_size_}, {get_data() + start_size_, end_size_}};
  }
  Bytes get_entries() const { return {get_data() + start_size_ + end_size_, entries_size_}; }
  void set_entries(Bytes entries) {
    entries_size_ = entries.copy(get_data() + start_size_ + end_size_, entries.size());
  }
  // Applies `splice` to the entries if they then fit `allocation_size` and need no split.
  bool try_splice_entries(const Splice& splice, size_t allocation_size) {
    const size_t new_size = splice.get_new_size(entries_size_);
    if (new_size > kMaxBlockSize ||
        !is_allocation_reusable(allocation_size,
                                sizeof(Block) + start_size_ + end_size_ + new_size)) {
      return false;
    }
    splice.apply_to(get_data() + start_size_ + end_size_, entries_size_);
    entries_size_ = new_size;
    return true;
  }

 private:
  char* get_data() { return reinterpret_cast<char*>(this + 1); }
  const char* get_data() const { return reinterpret_cast<const char*>(this + 1); }

  uint32_t start_size_;
  uint32_t end_size_;
  uint32_t entries_size_ = 0;
};

BlockList::Slot BlockList::create_block(BlockView contents, bool is_used) {
  const auto [address, size] =
      SlabAllocator::allocate_bytes(source_, Block::get_required_size(contents));
  block_bytes_ += size;
  max_block_size_ = std::max(max_block_size_, size);
  return {get_boundary_prefix(contents.range.end),
          std::unique_ptr<Block, BlockDeleter>(new (address) Block(contents)),
          static_cast<uint32_t>(size), is_used};
}

BlockList BlockList::copy_blocks() const {
  BlockList copy(source_);
  copy.slots_.reserve(slots_.size());
  for (const Slot& slot : slots_) {
    copy.slots_.push_back(
        copy.create_block({slot.block->get_entries(), slot.block->get_range()}, slot.is_used));
  }
  return copy;
}

size_t BlockList::insert_split_blocks(size_t index, BlockView contents, bool is_used) {
  absl::InlinedVector<Slot, 8> parts;
  split_block(contents.entries, contents.range, kTargetBlockSize,
              [&](PositionRange range, Bytes entries) {
                parts.push_back(create_block({entries, range}, is_used));
              });
  slots_.insert(slots_.begin() + index, std::make_move_iterator(parts.begin()),
                std::make_move_iterator(parts.end()));
  return parts.size();
}

void BlockList::fill_gap(BlockView block, ReadPoint point) {
  const size_t index = find_index(point);
  if (is_block_at(index, point)) return;
  const PositionRange gap{
      index == 0 ? kMinPosition : slots_[index - 1].block->get_range().end,
      index == slots_.size() ? kMaxPosition : slots_[index].block->get_range().start};
  const PositionRange range = intersect_range(block.range, gap);
  ByteBuffer clipped;
  if (range != block.range) {
    widecore::merge_entries({&block.entries, 1}, {.range = range}, clipped);
    block = {clipped, range};
  }
  insert_split_blocks(index, block, true);
}

size_t BlockList::replace_entries(size_t index, Bytes entries) {
  Slot& slot = slots_[index];
  const BlockView contents{entries, slot.block->get_range()};
  if (entries.size() <= kMaxBlockSize &&
      is_allocation_reusable(slot.allocation_size, Block::get_required_size(contents))) {
    slot.block->set_entries(entries);
    return 1;
  }
  block_bytes_ -= slot.allocation_size;
  if (entries.size() <= kMaxBlockSize) {
    slot = create_block(contents, slot.is_used);
    return 1;
  }
  const size_t count = insert_split_blocks(index + 1, contents, slot.is_used);
  slots_.erase(slots_.begin() + index);
  return count;
}

void BlockList::merge_entries(Bytes entries, ByteBuffer& scratch) {
  EntryCursor entry(entries);
  size_t index = 0;
  while (entry.is_valid()) {
    // A range tombstone covers the interval before its entry, so no block is skipped for it.
    if (!entry.get_range_tombstone()) index = find_index({entry.get_position()});
    if (index == slots_.size()) return;
    prefetch_blocks(index, 1);
    Block& block = *slots_[index].block;
    const PositionRange range = block.get_range();
    if (entry.get_position() <= range.start) {
      entry.advance_past(range.start);
      continue;
    }
    if (const std::optional<EntryCursor> row = find_single_row(entries)) {
      const std::optional<Splice> splice = plan_row_splice(block.get_entries(), *row, scratch);
      if (splice && block.try_splice_entries(*splice, slots_[index].allocation_size)) return;
    }
    const Bytes inputs[] = {block.get_entries(), entry.get_remaining()};
    scratch.clear();
    widecore::merge_entries(inputs, {.range = range}, scratch);
    entry.advance_past(range.end);
    index += replace_entries(index, scratch);
  }
}

size_t BlockList::find_index(ReadPoint point) const {
  const __uint128_t prefix = get_boundary_prefix(point.boundary);
  const auto is_before_point = [&](const Slot& slot) {
    if (slot.end_prefix != prefix) return slot.end_prefix < prefix;
    const int order = compare_positions(slot.block->get_range().end, point.boundary);
    return point.is_reversed ? order < 0 : order <= 0;
  };
  return std::ranges::partition_point(slots_, is_before_point) - slots_.begin();
}

bool BlockList::is_block_at(size_t index, ReadPoint point) const {
  if (index >= slots_.size()) return false;
  const PositionRange range = slots_[index].block->get_range();
  const int start_order = compare_positions(range.start, point.boundary);
  const int end_order = compare_positions(point.boundary, range.end);
  return point.is_reversed ? start_order < 0 && end_order <= 0 : start_order <= 0 && end_order < 0;
}

void BlockList::prefetch_index() const {
  const size_t size = slots_.size() * sizeof(Slot);
  if (size <= kMaxPrefetchedIndexSize) prefetch_bytes(slots_.data(), size);
}

void BlockList::prefetch_blocks(size_t first_index, size_t count) const {
  for (size_t index = first_index; index < std::min(first_index + count, slots_.size()); ++index) {
    prefetch_bytes(slots_[index].block.get(),
                   std::min<size_t>(slots_[index].allocation_size, kMaxBlockSize));
  }
}

void BlockList::prefetch_slice(const Slice& slice) const {
  if (slice.is_reversed) return;
  ByteReader ranges(slice.ranges);
  prefetch_blocks(ranges.is_at_end() ? 0 : find_index({read_range(ranges).start}),
                  estimate_block_count(slice));
}

bool BlockList::feed_builder(ResultBuilder& builder, const Slice& slice) {
  const bool is_sequential = slice.group_component_count == 0 && !slice.is_reversed;
  const size_t prefetch_count = estimate_block_count(slice);
  if (!is_sequential || !slice.ranges.empty()) prefetch_index();
  for (size_t index = 0, prefetch_end = 0; !builder.is_finished(); ++index) {
    const ReadPoint point = get_read_point(builder, slice.is_reversed);
    // A sequential read usually continues in the next block, which it has prefetched.
    if (index >= prefetch_end || !is_block_at(index, point)) {
      index = point.boundary.empty() ? 0 : find_index(point);
      if (is_sequential) {
        prefetch_blocks(index, prefetch_count);
        prefetch_end = index + prefetch_count;
      }
      if (!is_block_at(index, point)) return false;
    }
    Slot& slot = slots_[index];
    slot.is_used = true;
    builder.consume_block(slot.block->get_entries(), slot.block->get_range());
  }
  return true;
}

std::optional<BlockView> BlockList::find_block(ReadPoint point) const {
  const size_t index = find_index(point);
  if (!is_block_at(index, point)) return std::nullopt;
  return BlockView{slots_[index].block->get_entries(), slots_[index].block->get_range()};
}

void BlockList::remove_unused_blocks() {
  std::erase_if(slots_, [&](Slot& slot) {
    if (std::exchange(slot.is_used, false)) return false;
    block_bytes_ -= slot.allocation_size;
    return true;
  });
  if (slots_.size() < slots_.capacity() / 4) slots_.shrink_to_fit();
}

size_t BlockList::relocate_blocks() {
  size_t moved_bytes = 0;
  for (Slot& slot : slots_) {
    if (!source_.allocator->must_relocate(slot.block.get())) continue;
    moved_bytes += slot.allocation_size;
    block_bytes_ -= slot.allocation_size;
    slot = create_block({slot.block->get_entries(), slot.block->get_range()}, slot.is_used);
  }
  return moved_bytes;
}

size_t BlockList::get_memory_bytes() const {
  return get_allocation_size(slots_.capacity() * sizeof(Slot)) + block_bytes_;
}

}  // namespace widecore::storage
