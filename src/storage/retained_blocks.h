#pragma once

#include "storage/lsm/partition_reader.h"
#include "storage/memory/block_list.h"

namespace widecore::storage {

// The merged blocks that a read keeps for its repetitions. Adjacent small ones are combined, so a
// deleted range of any length takes one block.
class RetainedBlocks {
 public:
  // `block` includes `point`, at which find_block() returns nothing.
  void add_block(BlockView block, ReadPoint point);
  // The views are valid until the next add_block().
  std::optional<BlockView> find_block(ReadPoint point) const;

 private:
  BlockList blocks_;
  // The block that is still growing, and the boundary at which it was started.
  ByteBuffer last_entries_;
  OwnedRange last_range_;
  std::string last_boundary_;
};

}  // namespace widecore::storage
