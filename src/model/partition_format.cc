#include "model/partition_format.h"

#include <optional>
#include <utility>

namespace widecore {
namespace {

void skip_liveness(ByteReader& reader, bool has_expiry) { reader.read_bytes(has_expiry ? 16 : 8); }

// Consumes the rest of `reader`, and marks it failed if the cells are malformed or out of order.
void check_cells(ByteReader& reader) {
  std::optional<std::pair<uint64_t, Bytes>> previous_key;
  while (!reader.is_at_end()) {
    const uint64_t column_id = reader.read_varint();
    const uint8_t flags = reader.read_byte();
    if (!(flags & kCellInheritsLiveness)) skip_liveness(reader, flags & kCellHasExpiry);
    const std::pair key(column_id, flags & kCellHasPath ? reader.read_sized_bytes() : Bytes());
    if (!(flags & kCellIsDeleted)) reader.read_sized_bytes();
    if (previous_key && key <= *previous_key) reader.mark_failed();
    previous_key = key;
  }
}

}  // namespace

Result<> validate_entries(Bytes entries) {
  ByteReader reader(entries);
  std::optional<Bytes> previous_position;
  while (!reader.is_at_end()) {
    const size_t offset = entries.size() - reader.get_remaining().size();
    size_t size = reader.read_little_endian<uint16_t>();
    if (size == kLongEntryEscape) size = reader.read_little_endian<uint32_t>();
    ByteReader entry(reader.read_bytes(size));
    const Bytes position = entry.read_sized_bytes();
    const uint8_t flags = entry.read_byte();
    if (flags & kHasRangeTombstone) entry.read_bytes(kEncodedTombstoneSize);
    if (flags & kIsRow) {
      if (!position.ends_with(kRowSuffix)) entry.mark_failed();
      if (flags & kHasRowTombstone) entry.read_bytes(kEncodedTombstoneSize);
      if (flags & kHasRowMarker) skip_liveness(entry, flags & kRowMarkerHasExpiry);
      check_cells(entry);
    }
    if (entry.has_failed() || !entry.is_at_end() || position > kMaxPosition ||
        (previous_position && position <= *previous_position)) {
      return make_error(ErrorCode::corruption, "malformed partition entry at offset {}", offset);
    }
    previous_position = position;
  }
  return {};
}

Result<> validate_partition(Bytes partition) {
  if (partition.empty()) return {};
  ByteReader reader(partition);
  const uint8_t flags = reader.read_byte();
  if (flags & kHasPartitionTombstone) reader.read_bytes(kEncodedTombstoneSize);
  ByteReader static_cells(flags & kHasStaticCells ? reader.read_sized_bytes() : Bytes());
  check_cells(static_cells);
  if (reader.has_failed() || static_cells.has_failed()) {
    return make_error(ErrorCode::corruption, "malformed partition header");
  }
  return validate_entries(reader.get_remaining());
}

}  // namespace widecore
