#include "model/partition_writer.h"

#include "model/cell_merge.h"

namespace widecore {
namespace {

void append_tombstone(ByteBuffer& output, Tombstone tombstone) {
  if (!tombstone) return;
  append_little_endian(output, tombstone.timestamp);
  append_little_endian(output, tombstone.deletion_time);
}

void append_liveness(ByteBuffer& output, const Liveness& liveness) {
  append_little_endian(output, liveness.timestamp);
  if (liveness.expiry == 0) return;
  append_little_endian(output, liveness.expiry);
  append_little_endian(output, liveness.ttl_seconds);
}

void append_cells(ByteBuffer& output, std::span<const Cell> cells, Liveness previous_liveness) {
  for (const Cell& cell : cells) {
    const bool inherits_liveness = cell.liveness == previous_liveness;
    uint8_t flags = (cell.is_deleted ? kCellIsDeleted : 0) | (cell.path.empty() ? 0 : kCellHasPath);
    if (inherits_liveness) {
      flags |= kCellInheritsLiveness;
    } else if (cell.liveness.expiry != 0) {
      flags |= kCellHasExpiry;
    }
    append_varint(output, cell.column_id);
    output.push_back(static_cast<char>(flags));
    if (!inherits_liveness) append_liveness(output, cell.liveness);
    if (!cell.path.empty()) append_sized_bytes(output, cell.path);
    if (!cell.is_deleted) append_sized_bytes(output, cell.value);
    previous_liveness = cell.liveness;
  }
}

// Returns the entry's offset, for end_entry().
size_t begin_entry(ByteBuffer& output, Bytes position, uint8_t flags, Tombstone range_tombstone) {
  const size_t offset = output.size();
  output.extend(sizeof(uint16_t));
  append_sized_bytes(output, position);
  output.push_back(static_cast<char>(flags | (range_tombstone ? kHasRangeTombstone : 0)));
  append_tombstone(output, range_tombstone);
  return offset;
}

void end_entry(ByteBuffer& output, size_t offset) {
  const size_t size = output.size() - offset - sizeof(uint16_t);
  store_little_endian<uint16_t>(output.data() + offset, std::min<size_t>(size, kLongEntryEscape));
  if (size < kLongEntryEscape) [[likely]]
    return;
  output.extend(sizeof(uint32_t));
  char* body = output.data() + offset + sizeof(uint16_t);
  std::memmove(body + sizeof(uint32_t), body, size);
  store_little_endian<uint32_t>(body, size);
}

}  // namespace

void append_header(ByteBuffer& output, const PartitionHeader& header) {
  output.push_back(static_cast<char>((header.tombstone ? kHasPartitionTombstone : 0) |
                                     (header.static_cells.empty() ? 0 : kHasStaticCells)));
  append_tombstone(output, header.tombstone);
  if (!header.static_cells.empty()) append_sized_bytes(output, header.static_cells);
}

void append_header(ByteBuffer& output, Tombstone tombstone, std::span<Cell> static_cells) {
  ByteBuffer encoded_cells;
  append_cells(encoded_cells, reconcile_cells(static_cells, tombstone), {});
  append_header(output, {tombstone, encoded_cells});
}

void EntryWriter::append_row(Bytes position, Liveness marker, std::span<Cell> cells,
                             Tombstone row_tombstone, Tombstone range_tombstone) {
  if (range_tombstone.covers(row_tombstone.timestamp)) row_tombstone = {};
  const Tombstone covering_tombstone = std::max(row_tombstone, range_tombstone);
  if (covering_tombstone.covers(marker.timestamp)) marker = {};
  cells = reconcile_cells(cells, covering_tombstone);
  if (!row_tombstone && !marker && cells.empty()) return;

  remove_redundant_marker(range_tombstone);
  const uint8_t flags = kIsRow | (row_tombstone ? kHasRowTombstone : 0) |
                        (marker ? kHasRowMarker : 0) | (marker.expiry ? kRowMarkerHasExpiry : 0);
  const size_t offset = begin_entry(*output_, position, flags, range_tombstone);
  append_tombstone(*output_, row_tombstone);
  if (marker) append_liveness(*output_, marker);
  append_cells(*output_, cells, marker);
  end_entry(*output_, offset);
}

void EntryWriter::append_range_tombstone(PositionRange range, Tombstone tombstone) {
  if (range.is_empty()) return;
  append_marker(range.start, {});
  append_marker(range.end, tombstone);
}

void EntryWriter::append_marker(Bytes position, Tombstone range_tombstone) {
  if (marker_offset_ != kNoMarker &&
      EntryCursor(output_->view().substr(marker_offset_)).get_position() == position) {
    return;
  }
  remove_redundant_marker(range_tombstone);
  marker_offset_ = begin_entry(*output_, position, 0, range_tombstone);
  marker_tombstone_ = range_tombstone;
  end_entry(*output_, marker_offset_);
}

}  // namespace widecore
