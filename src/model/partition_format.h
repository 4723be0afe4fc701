#pragma once

#include "base/encoding.h"
#include "base/result.h"
#include "model/cell.h"
#include "model/position.h"

// Readers of the encoded partition, which docs/internals/partition-format.md specifies.
//
//   partition = header (partition tombstone, static cells), entries
//   entries   = rows and range markers, in ascending order of position
//
// An entry carries the range tombstone that covers the interval from the previous entry up to and
// including itself. A deleted range is thus a marker without a tombstone at its start, and a marker
// with one at its end. A *block* is the entries of some position range, with a range tombstone that
// crosses either end cut there by a marker, so that a block is valid by itself.
//
// Writers emit a canonical form: equal content gives equal bytes, and nothing that a tombstone of
// the same encoded partition covers is present. The readers do not check bounds: data must come
// from a writer, under a checksum, or pass validate_partition(). Views point into the input.
namespace widecore {

enum HeaderFlag : uint8_t { kHasPartitionTombstone = 1, kHasStaticCells = 2 };
enum EntryFlag : uint8_t {
  kIsRow = 1,
  kHasRangeTombstone = 2,
  kHasRowTombstone = 4,
  kHasRowMarker = 8,
  kRowMarkerHasExpiry = 16,
};
enum CellFlag : uint8_t {
  kCellIsDeleted = 1,
  kCellHasExpiry = 2,
  kCellInheritsLiveness = 4,  // Equal to that of the previous cell, or else of the row marker.
  kCellHasPath = 8,
};

inline constexpr size_t kEncodedTombstoneSize = 12;
inline constexpr uint16_t kLongEntryEscape = 0xffff;

inline Tombstone load_tombstone(const char* source) {
  return {load_little_endian<Timestamp>(source), load_little_endian<WallSeconds>(source + 8)};
}

inline Liveness consume_liveness(const char*& source, bool has_expiry) {
  Liveness liveness{load_little_endian<Timestamp>(source)};
  source += 8;
  if (has_expiry) {
    liveness.expiry = load_little_endian<WallSeconds>(source);
    liveness.ttl_seconds = load_little_endian<uint32_t>(source + 4);
    source += 8;
  }
  return liveness;
}

inline Bytes consume_sized_bytes(const char*& source) {
  const size_t size = consume_varint(source);
  source += size;
  return {source - size, size};
}

// Iterates cells in (column_id, path) order: `for (Cell cell; cursor.read_next(cell);)`.
class CellCursor {
 public:
  explicit CellCursor(Bytes cells, Liveness row_marker = {})
      : next_(cells.data()), end_(next_ + cells.size()), liveness_(row_marker) {}

  bool read_next(Cell& cell) {
    if (next_ == end_) return false;
    cell.column_id = static_cast<ColumnId>(consume_varint(next_));
    const auto flags = static_cast<uint8_t>(*next_++);
    if (!(flags & kCellInheritsLiveness))
      liveness_ = consume_liveness(next_, flags & kCellHasExpiry);
    cell.liveness = liveness_;
    cell.is_deleted = flags & kCellIsDeleted;
    cell.path = flags & kCellHasPath ? consume_sized_bytes(next_) : Bytes();
    cell.value = cell.is_deleted ? Bytes() : consume_sized_bytes(next_);
    return true;
  }

  size_t get_remaining_size() const { return end_ - next_; }
  // Tells whether any cell that was not read yet is live.
  bool has_live_cell(WallSeconds now) const {
    CellCursor cursor = *this;
    for (Cell cell; cursor.read_next(cell);) {
      if (cell.is_live(now)) return true;
    }
    return false;
  }

 private:
  const char* next_;
  const char* end_;
  Liveness liveness_;
};

struct Row {
  Tombstone tombstone;
  Liveness marker;
  Bytes cells;

  CellCursor get_cells() const { return CellCursor(cells, marker); }
  bool is_live(WallSeconds now) const {
    return marker.is_live(now) || get_cells().has_live_cell(now);
  }
};

// Iterates entries: `for (EntryCursor entry(entries); entry.is_valid(); entry.advance())`. A copy
// stays at its entry. The getters require is_valid().
class EntryCursor {
 public:
  explicit EntryCursor(Bytes entries)
      : entry_end_(entries.data()), end_(entry_end_ + entries.size()) {
    advance();
  }

  bool is_valid() const { return entry_start_ != end_; }
  void advance() {
    entry_start_ = entry_end_;
    if (!is_valid()) return;
    const char* source = entry_start_ + 2;
    size_t size = load_little_endian<uint16_t>(entry_start_);
    if (size == kLongEntryEscape) [[unlikely]] {
      size = load_little_endian<uint32_t>(source);
      source += 4;
    }
    entry_end_ = source + size;
    position_ = consume_sized_bytes(source);
  }
  // Advances to the first entry whose position is greater than `boundary`.
  void advance_past(Bytes boundary) {
    while (is_valid() && compare_positions(position_, boundary) <= 0) advance();
  }

  Bytes get_position() const { return position_; }
  bool is_row() const { return get_flags() & kIsRow; }
  Tombstone get_range_tombstone() const {
    return get_flags() & kHasRangeTombstone ? load_tombstone(get_body()) : Tombstone();
  }
  // Requires is_row().
  Row get_row() const {
    const uint8_t flags = get_flags();
    const char* source = get_body() + (flags & kHasRangeTombstone ? kEncodedTombstoneSize : 0);
    Row row;
    if (flags & kHasRowTombstone) {
      row.tombstone = load_tombstone(source);
      source += kEncodedTombstoneSize;
    }
    if (flags & kHasRowMarker) row.marker = consume_liveness(source, flags & kRowMarkerHasExpiry);
    row.cells = Bytes(source, entry_end_);
    return row;
  }
  // The encoding of the current entry.
  Bytes get_bytes() const { return {entry_start_, entry_end_}; }
  // The current entry and all later ones. Empty if !is_valid().
  Bytes get_remaining() const { return {entry_start_, end_}; }

 private:
  uint8_t get_flags() const { return *(position_.data() + position_.size()); }
  const char* get_body() const { return position_.data() + position_.size() + 1; }

  const char* entry_start_ = nullptr;
  const char* entry_end_;
  const char* end_;
  Bytes position_;
};

struct PartitionHeader {
  Tombstone tombstone;
  Bytes static_cells;  // Read them with CellCursor.

  bool is_empty() const { return !tombstone && static_cells.empty(); }
};

struct PartitionView {
  PartitionHeader header;
  Bytes entries;

  bool is_empty() const { return header.is_empty() && entries.empty(); }
};

// Zero bytes are read as an empty partition. A header alone is a valid partition.
inline PartitionView parse_partition(Bytes partition) {
  if (partition.empty()) return {};
  const char* source = partition.data();
  const auto flags = static_cast<uint8_t>(*source++);
  PartitionView view;
  if (flags & kHasPartitionTombstone) {
    view.header.tombstone = load_tombstone(source);
    source += kEncodedTombstoneSize;
  }
  if (flags & kHasStaticCells) view.header.static_cells = consume_sized_bytes(source);
  view.entries = Bytes(source, partition.data() + partition.size());
  return view;
}

// Checks the bounds and order of untrusted input. Errors: corruption.
Result<> validate_partition(Bytes partition);
Result<> validate_entries(Bytes entries);

}  // namespace widecore
