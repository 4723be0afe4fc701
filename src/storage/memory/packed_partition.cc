#include "storage/memory/packed_partition.h"

#include "model/merge.h"
#include "runtime/aligned_buffer.h"

namespace widecore::storage {

void PackedPartition::initialize(size_t key_offset, size_t allocation_size, const PartitionKey& key,
                                 Bytes contents, BlockList* blocks) {
  table_id_ = key.table_id;
  token_ = key.token;
  allocation_size_ = allocation_size;
  key_size_ = key.bytes.size();
  key_offset_ = key_offset;
  has_blocks_ = blocks != nullptr;
  if (has_blocks_) new (get_data() - sizeof(BlockList)) BlockList(std::move(*blocks));
  std::ranges::copy(key.bytes, get_data());
  set_contents(contents);
}

PackedPartition* PackedPartition::create_in_arena(const PartitionKey& key, Bytes partition,
                                                  Arena& arena) {
  const size_t size =
      align_up(sizeof(PackedPartition) + key.bytes.size() + partition.size(), Arena::kAlignment);
  if (size > Arena::kMaxAllocationSize) return nullptr;
  auto* packed = new (arena.allocate_bytes(size)) PackedPartition();
  packed->initialize(sizeof(PackedPartition), size, key, partition, nullptr);
  return packed;
}

void PackedPartition::set_contents(Bytes contents) {
  if (!contents.empty()) std::memcpy(get_data() + key_size_, contents.data(), contents.size());
  contents_size_ = contents.size();
}

bool PackedPartition::try_set_contents(Bytes contents) {
  if (!is_allocation_reusable(allocation_size_, key_offset_ + key_size_ + contents.size())) {
    return false;
  }
  set_contents(contents);
  return true;
}

bool PackedPartition::is_merge_expensive(Bytes change) const {
  constexpr size_t kMaxCheapSize = 32_KiB;
  constexpr size_t kMaxAmplification = 8;
  if (!has_blocks_) return false;
  const size_t limit = std::max(kMaxCheapSize, kMaxAmplification * change.size());
  return get_blocks()->get_max_block_size() > limit ||
         (contents_size_ > limit && get_header().static_cells.size() > limit);
}

bool PackedPartition::try_splice_contents(const Splice& splice) {
  const size_t new_size = splice.get_new_size(contents_size_);
  if (!is_allocation_reusable(allocation_size_, key_offset_ + key_size_ + new_size)) return false;
  splice.apply_to(get_data() + key_size_, contents_size_);
  contents_size_ = new_size;
  return true;
}

bool PackedPartition::try_splice_row(const PartitionView& change, ByteBuffer& scratch,
                                     size_t max_size) {
  const std::optional<EntryCursor> row = find_single_row(change.entries);
  const PartitionView current = parse_partition(get_contents());
  if (!row || !change.header.is_empty() || contents_size_ == 0 || current.header.tombstone)
    return false;
  const std::optional<Splice> splice = plan_row_splice(current.entries, *row, scratch);
  return splice && splice->get_new_size(contents_size_) <= max_size && try_splice_contents(*splice);
}

bool PackedPartition::merge_contents(Bytes change, ByteBuffer& scratch, size_t max_unsplit_size) {
  const PartitionView view = parse_partition(change);
  if (!has_blocks_) {
    if (try_splice_row(view, scratch, max_unsplit_size)) return false;
    const Bytes versions[] = {get_contents(), change};
    scratch.clear();
    merge_partitions(versions, scratch);
    return true;
  }
  get_blocks()->merge_entries(view.entries, scratch);
  if (view.header.is_empty()) return false;
  const PartitionHeader headers[] = {get_header(), view.header};
  scratch.clear();
  merge_headers(headers, scratch);
  return true;
}

bool PackedPartition::feed_builder(ResultBuilder& builder, const Slice& slice) const {
  if (has_blocks_) return get_blocks()->feed_builder(builder, slice);
  if (!builder.is_finished()) builder.consume_block(parse_partition(get_contents()).entries);
  return true;
}

}  // namespace widecore::storage
