#include "server/backup/range_extender.h"

#include "model/partition_writer.h"

namespace widecore::server {

bool RangeExtender::can_extend(Bytes mutation) {
  const PartitionView view = parse_partition(mutation);
  size_t marker_count = 0;
  for (EntryCursor entry(view.entries); entry.is_valid(); entry.advance(), ++marker_count) {
    if (entry.is_row() || static_cast<bool>(entry.get_range_tombstone()) != (marker_count == 1)) {
      return false;
    }
  }
  return view.header.is_empty() && marker_count == 2;
}

void RangeExtender::add_part(Bytes part) {
  Bytes start = kMinPosition;
  for (EntryCursor entry(parse_partition(part).entries); entry.is_valid(); entry.advance()) {
    if (entry.is_row()) continue;
    if (const Tombstone tombstone = entry.get_range_tombstone()) {
      ranges_[std::string(start)] = {std::string(entry.get_position()), tombstone};
    }
    start = entry.get_position();
  }
}

ByteBuffer RangeExtender::extend_mutation(Bytes mutation) const {
  EntryCursor entry(parse_partition(mutation).entries);
  PositionRange range{.start = entry.get_position()};
  entry.advance();
  range.end = entry.get_position();
  const Tombstone tombstone = entry.get_range_tombstone();

  const auto successor = ranges_.upper_bound(range.start);
  Bytes boundary = range.start;
  for (auto next = successor; next != ranges_.begin();) {
    const auto& [start, previous] = *--next;
    if (previous.end < boundary || !previous.tombstone.covers(tombstone.timestamp)) break;
    boundary = start;
    if (boundary.size() < range.start.size()) range.start = boundary;
  }
  boundary = range.end;
  for (auto next = successor == ranges_.begin() ? successor : std::prev(successor);
       next != ranges_.end(); ++next) {
    if (next->first > boundary || !next->second.tombstone.covers(tombstone.timestamp)) break;
    if (next->second.end <= boundary) continue;
    boundary = next->second.end;
    if (boundary.size() < range.end.size()) range.end = boundary;
  }

  ByteBuffer extended;
  append_header(extended);
  EntryWriter writer(extended);
  writer.append_range_tombstone(range, tombstone);
  writer.finish();
  return extended;
}

}  // namespace widecore::server
