#include "model/merge.h"

namespace widecore {
namespace {

constexpr size_t kMaxSharedRowSize = 1_MiB;

struct CutPoint {
  Bytes prefix;
  bool is_after_prefix = false;
  // The entries from the first one after the cut. Empty if there is no cut.
  Bytes remaining;
};

// Returns the shortest prefix of the row `position` that the row `next_position` does not have.
Bytes get_distinguishing_prefix(Bytes position, Bytes next_position, size_t& component_count) {
  const size_t common_size = std::ranges::mismatch(position, next_position).in1 - position.begin();
  size_t size = 0;
  for (component_count = 0; size <= common_size; ++component_count) {
    const size_t component_size = get_component_size(position.substr(size));
    if (component_size == 0) break;
    size += component_size;
  }
  return position.substr(0, size);
}

// Among the cuts that leave a quarter of `target_size` to all of it, returns the last one with the
// fewest components, or else the first later cut.
CutPoint find_cut_point(Bytes entries, Bytes start, size_t target_size) {
  CutPoint best;
  size_t best_component_count = SIZE_MAX;
  EntryCursor entry(entries);
  entry.advance_past(start);
  for (EntryCursor previous = entry; entry.is_valid(); previous = entry) {
    entry.advance();
    const size_t offset = entry.get_remaining().data() - entries.data();
    if (!entry.is_valid() || (offset > target_size && !best.remaining.empty())) break;
    // A reader of the small rows before a much larger one should not have to load it.
    const bool precedes_large_row = entry.get_bytes().size() > kMaxSharedRowSize;
    if ((offset < target_size / 4 && !precedes_large_row) || (previous.is_row() && !entry.is_row()))
      continue;
    size_t component_count = SIZE_MAX;
    const Bytes prefix = previous.is_row()
                             ? get_distinguishing_prefix(previous.get_position(),
                                                         entry.get_position(), component_count)
                             : previous.get_position();
    if (component_count > best_component_count && !precedes_large_row) continue;
    best = {prefix, previous.is_row(), entry.get_remaining()};
    best_component_count = component_count;
  }
  return best;
}

}  // namespace

void split_block(Bytes block, PositionRange range, size_t target_size,
                 absl::FunctionRef<void(PositionRange, Bytes)> consume_block) {
  if (block.size() <= target_size) return consume_block(range, block);
  ByteBuffer start(range.start);
  ByteBuffer end;
  ByteBuffer clipped;
  while (!block.empty()) {
    const CutPoint cut =
        block.size() > target_size ? find_cut_point(block, start, target_size) : CutPoint();
    end.assign(cut.remaining.empty() ? range.end : cut.prefix);
    if (cut.is_after_prefix) end.push_back(kAfterSuffix);
    const PositionRange part{start, end};
    clipped.clear();
    merge_entries({&block, 1}, {.range = part}, clipped);
    consume_block(part, clipped);
    start.swap(end);
    block = cut.remaining;
  }
}

}  // namespace widecore
