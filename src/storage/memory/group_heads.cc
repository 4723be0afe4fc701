#include "storage/memory/group_heads.h"

#include "model/merge.h"

namespace widecore::storage {
namespace {

// Rows that expire sooner are not heads, so with a shorter TTL the heads are the whole partition.
constexpr WallSeconds kValiditySeconds = 600;
// Each write rewrites the heads.
constexpr uint32_t kMaxHeadsSize = 16_KiB;

// Such a change cannot make a head dead, which would need the rows after it.
bool has_only_live_rows(const PartitionView& change, WallSeconds time) {
  if (!change.header.is_empty()) return false;
  for (EntryCursor entry(change.entries); entry.is_valid(); entry.advance()) {
    if (!entry.is_row() || entry.get_range_tombstone()) return false;
    const Row row = entry.get_row();
    if (row.tombstone || (row.marker && !row.marker.is_live(time))) return false;
    CellCursor cursor = row.get_cells();
    for (Cell cell; cursor.read_next(cell);) {
      if (!cell.is_live(time)) return false;
    }
  }
  return true;
}

}  // namespace

ReadCommand GroupHeads::make_command() const {
  return {.slice = {.group_component_count = group_component_count_},
          .byte_limit = kMaxHeadsSize,
          .now = valid_until_};
}

bool GroupHeads::build_heads(const PackedPartition& partition, const ReadCommand& command,
                             ReadResult& heads) {
  valid_until_ = command.now + std::min(kValiditySeconds, UINT32_MAX - command.now);
  group_component_count_ = command.slice.group_component_count;
  const ReadCommand heads_command = make_command();
  ResultBuilder builder(heads_command, partition.get_header(), heads);
  if (partition.feed_builder(builder, heads_command.slice)) return accept_heads(heads);
  state_ = State::incomplete;
  return false;
}

bool GroupHeads::merge_change(Bytes old_heads, Bytes change, ByteBuffer& scratch,
                              ReadResult& heads) {
  if (!has_only_live_rows(parse_partition(change), valid_until_)) {
    state_ = State::absent;
    return false;
  }
  const Bytes versions[] = {old_heads, change};
  scratch.clear();
  merge_partitions(versions, scratch);
  select_from_partition(make_command(), scratch, heads);
  return accept_heads(heads);
}

bool GroupHeads::accept_heads(const ReadResult& heads) {
  size_t entry_count = 0;
  for (EntryCursor entry(parse_partition(heads.partition).entries); entry.is_valid();
       entry.advance()) {
    ++entry_count;
  }
  live_row_count_ = entry_count == heads.live_row_count ? entry_count : 0;
  state_ = heads.has_more ? State::too_large : State::valid;
  return is_valid();
}

void GroupHeads::read_heads(const ReadCommand& command, Bytes heads, ReadResult& result) const {
  if (live_row_count_ == 0 || live_row_count_ >= command.slice.row_limit ||
      heads.size() >= command.byte_limit) {
    return select_from_partition(command, heads, result);
  }
  result.partition.assign(heads);
  result.live_row_count = live_row_count_;
  result.has_more = false;
  result.resume_position.clear();
}

}  // namespace widecore::storage
