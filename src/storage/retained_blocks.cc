#include "storage/retained_blocks.h"

#include "model/merge.h"

namespace widecore::storage {

void RetainedBlocks::add_block(BlockView block, ReadPoint point) {
  const bool has_last_block = !last_range_.get_view().is_empty();
  std::string& open_boundary = point.is_reversed ? last_range_.start : last_range_.end;
  if (has_last_block && open_boundary == point.boundary &&
      last_entries_.size() + block.entries.size() <=
          BlockList::kTargetBlockSize + 8 * point.boundary.size()) {
    open_boundary = point.is_reversed ? block.range.start : block.range.end;
    const ByteBuffer previous_entries = std::exchange(last_entries_, {});
    merge_entries(std::array{previous_entries.view(), block.entries},
                  {.range = last_range_.get_view()}, last_entries_);
    return;
  }
  if (has_last_block) {
    blocks_.fill_gap({last_entries_, last_range_.get_view()}, {last_boundary_, point.is_reversed});
  }
  last_entries_.assign(block.entries);
  last_range_ = {std::string(block.range.start), std::string(block.range.end)};
  last_boundary_ = point.boundary;
}

std::optional<BlockView> RetainedBlocks::find_block(ReadPoint point) const {
  if (!last_range_.includes_boundary(point.boundary, point.is_reversed)) {
    return blocks_.find_block(point);
  }
  return BlockView{last_entries_, last_range_.get_view()};
}

}  // namespace widecore::storage
