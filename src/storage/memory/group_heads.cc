#include "storage/memory/group_heads.h"

#include "model/merge.h"

namespace widecore::storage {
namespace {

// Rows that expire sooner are not heads, so with a shorter TTL the heads are the whole partition.
constexpr WallSeconds kValiditySeconds = 600;
// Each write moves half of the heads.
constexpr uint32_t kMaxHeadsSize = 32_KiB;
// A read with a lower limit may need only a few of the groups.
constexpr uint32_t kMinLoadRowLimit = 100;

}  // namespace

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

ReadCommand GroupHeads::make_command() const {
  return {.slice = {.group_component_count = group_component_count_},
          .byte_limit = kMaxHeadsSize,
          .now = valid_until_};
}

bool GroupHeads::should_load(const ReadCommand& command) const {
  return can_serve_slice(command.slice) && command.slice.row_limit >= kMinLoadRowLimit &&
         (state_ == State::incomplete || should_build(command));
}

ReadCommand GroupHeads::start_build(const ReadCommand& command) {
  valid_until_ = command.now + std::min(kValiditySeconds, UINT32_MAX - command.now);
  group_component_count_ = command.slice.group_component_count;
  return make_command();
}

bool GroupHeads::build_heads(const PackedPartition& partition, const ReadCommand& command,
                             ReadResult& heads) {
  const ReadCommand heads_command = start_build(command);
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

bool GroupHeads::try_splice_row(PackedPartition& partition, Bytes change, ByteBuffer& scratch) {
  const PartitionView view = parse_partition(change);
  const PartitionView heads = parse_partition(partition.get_contents());
  const std::optional<EntryCursor> row = find_single_row(view.entries);
  if (!row || live_row_count_ == 0 || heads.header.tombstone ||
      !has_only_live_rows(view, valid_until_) || !row->get_row().is_live(valid_until_)) {
    return false;
  }
  // Each entry is the first row of its group.
  const Bytes group = get_prefix(row->get_position(), group_component_count_);
  EntryCursor head(heads.entries);
  head.advance_past(group);
  const bool has_group = head.is_valid() && head.get_position().starts_with(group);
  std::optional<Splice> splice = Splice{head.get_remaining().substr(0, 0), row->get_bytes()};
  if (has_group) {
    const int order = compare_positions(row->get_position(), head.get_position());
    if (order > 0) return true;
    splice->removed = head.get_bytes();
    if (order == 0) splice = plan_row_splice(head.get_bytes(), *row, scratch);
  }
  if (!splice || splice->get_new_size(partition.get_contents().size()) >= kMaxHeadsSize ||
      !partition.try_splice_contents(*splice)) {
    return false;
  }
  if (!has_group) ++live_row_count_;
  return true;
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
