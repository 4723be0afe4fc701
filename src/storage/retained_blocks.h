#pragma once

#include <vector>

#include "storage/lsm/partition_reader.h"
#include "storage/memory/block_list.h"

namespace widecore::storage {

// The merged blocks that a read keeps for its repetitions. Adjacent small ones are combined, so a
// deleted range of any length takes one block. Rows that the read skips are omitted, so the blocks
// are about as large as its result.
class RetainedBlocks {
 public:
  // The bytes of `command` must outlive this object.
  explicit RetainedBlocks(const ReadCommand& command);

  // `block` includes `point`, which is in the command's slice and at which find_block() returns
  // nothing.
  void add_block(BlockView block, ReadPoint point);
  // The views are valid until the next add_block().
  std::optional<BlockView> find_block(ReadPoint point) const;

 private:
  // Adds `range` of `entries`, without the rows behind the first live one of each large group.
  void add_group_heads(Bytes entries, PositionRange range);
  void add_range(Bytes entries, PositionRange range);
  void add_clipped_block(BlockView block, ReadPoint point);

  const bool is_reversed_;
  const size_t group_component_count_;
  const WallSeconds now_;
  std::vector<PositionRange> slice_ranges_;  // Ascending.
  BlockList blocks_;
  // The block that is still growing, and the boundary at which it was started.
  ByteBuffer last_entries_;
  OwnedRange last_range_;
  std::string last_boundary_;
};

}  // namespace widecore::storage
