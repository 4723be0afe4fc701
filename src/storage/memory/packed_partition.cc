#include "storage/memory/packed_partition.h"

#include "model/merge.h"

namespace widecore::storage {

std::unique_ptr<BlockList> PackedPartition::extract_blocks(Bytes& partition) {
  if (partition.size() <= kMaxInlineSize) return nullptr;
  const Bytes entries = parse_partition(partition).entries;
  auto blocks = std::make_unique<BlockList>();
  blocks->fill_gap({entries});
  partition.remove_suffix(entries.size());
  return blocks;
}

void PackedPartition::initialize(size_t object_size, size_t allocation_size,
                                 const PartitionKey& key, Bytes contents,
                                 std::unique_ptr<BlockList> blocks) {
  table_id_ = key.table_id;
  token_ = key.token;
  blocks_ = std::move(blocks);
  allocation_size_ = allocation_size;
  key_size_ = key.bytes.size();
  object_size_ = object_size;
  std::ranges::copy(key.bytes, get_data());
  set_contents(contents);
}

void PackedPartition::set_contents(Bytes contents) {
  std::ranges::copy(contents, get_data() + key_size_);
  contents_size_ = contents.size();
}

bool PackedPartition::try_merge_in_place(Bytes change, ByteBuffer& scratch) {
  if (blocks_) {
    const PartitionView view = parse_partition(change);
    blocks_->merge_entries(view.entries, scratch);
    if (view.header.is_empty()) return true;
    const PartitionHeader headers[] = {get_header(), view.header};
    scratch.clear();
    merge_headers(headers, scratch);
  } else {
    prefetch_contents();
    const Bytes versions[] = {get_contents(), change};
    scratch.clear();
    merge_partitions(versions, scratch);
    Bytes contents = scratch;
    blocks_ = extract_blocks(contents);
    scratch.resize(contents.size());
  }
  if (!is_allocation_reusable(allocation_size_, object_size_ + key_size_ + scratch.size())) {
    return false;
  }
  set_contents(scratch);
  return true;
}

bool PackedPartition::feed_builder(ResultBuilder& builder, bool is_reversed) const {
  if (blocks_) return blocks_->feed_builder(builder, is_reversed);
  if (!builder.is_finished()) builder.consume_block(parse_partition(get_contents()).entries);
  return true;
}

}  // namespace widecore::storage
