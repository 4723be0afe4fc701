#include "storage/memory/partition_versions.h"

#include "model/merge.h"

namespace widecore::storage {

std::optional<Bytes> PartitionVersions::merge_small_versions(ByteBuffer& buffer,
                                                             std::span<const Bytes> stored) const {
  absl::InlinedVector<Bytes, 8> inputs(stored.begin(), stored.end());
  for (const PackedPartition* version : versions_) {
    if (version->get_blocks() != nullptr) return std::nullopt;
    inputs.push_back(version->get_contents());
  }
  if (inputs.size() == 1) return inputs[0];
  buffer.clear();
  merge_partitions(inputs, buffer);
  return buffer;
}

void PartitionVersions::merge_headers(const PartitionHeader& base, ByteBuffer& output) const {
  absl::InlinedVector<PartitionHeader, 8> headers{base};
  for (const PackedPartition* version : versions_) headers.push_back(version->get_header());
  output.clear();
  widecore::merge_headers(headers, output);
}

BlockView PartitionVersions::merge_blocks(BlockView base, ReadPoint point,
                                          Tombstone partition_tombstone, ByteBuffer& buffer) const {
  absl::InlinedVector<Bytes, 8> inputs;
  PositionRange bounds;
  BlockView last_input;
  const auto add_input = [&](BlockView block) {
    bounds = intersect_range(bounds, block.range);
    if (block.entries.empty()) return;
    inputs.push_back(block.entries);
    last_input = block;
  };
  add_input(base);
  for (const PackedPartition* version : versions_) add_input(version->get_block(point));
  if (inputs.size() == 1 && last_input.range == bounds && !partition_tombstone) return last_input;
  buffer.clear();
  merge_entries(inputs, {.partition_tombstone = partition_tombstone, .range = bounds}, buffer);
  return {buffer, bounds};
}

}  // namespace widecore::storage
