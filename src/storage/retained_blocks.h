#pragma once

#include <vector>

#include "storage/lsm/partition_reader.h"
#include "storage/memory/block_list.h"

namespace widecore::storage {

// The merged blocks that a read keeps for its repetitions. Adjacent small ones are combined, so a
// deleted range of any length takes one block. Rows that the read skips are omitted, so the blocks
// are proportional to its result. A few *spare* rows behind the head of each group remain, since a
// write may delete the head.
class RetainedBlocks {
 public:
  // The bytes of `command` must outlive this object.
  explicit RetainedBlocks(const ReadCommand& command);

  // `block` includes `point`, which is in the command's slice and at which find_block() returns
  // nothing.
  void add_block(BlockView block, ReadPoint point);
  // Call after a pass that had to be discarded although it used these blocks. Writes that delete a
  // group's retained rows are likely to continue, so the next pass retains more.
  void increase_spare_row_count();
  // The views are valid until the next add_block().
  std::optional<BlockView> find_block(ReadPoint point) const;

 private:
  static constexpr size_t kMinSpareRowCount = 2;

  // Adds `range` of `entries`, without the rows behind the spare ones of each large group.
  void add_group_heads(Bytes entries, PositionRange range);
  void add_range(Bytes entries, PositionRange range);
  void add_clipped_block(BlockView block, ReadPoint point);

  const bool is_reversed_;
  const size_t group_component_count_;
  const WallSeconds now_;
  std::vector<PositionRange> slice_ranges_;  // Ascending.
  size_t spare_row_count_ = kMinSpareRowCount;
  size_t refilled_bytes_ = 0;  // Added with more than kMinSpareRowCount spare rows.
  BlockList blocks_;
  // The block that is still growing, and the boundary at which it was started.
  ByteBuffer last_entries_;
  OwnedRange last_range_;
  std::string last_boundary_;
};

}  // namespace widecore::storage
