#pragma once

#include <span>

#include "model/partition_format.h"

// Writers of the encoded partition. Build one with append_header() and then an EntryWriter; combine
// changes that are not in position order with merge_partitions().
namespace widecore {

// Copies an existing header, or writes one without static cells.
void append_header(ByteBuffer& output, const PartitionHeader& header = {});

// `static_cells` may be in any order and have duplicates; it is reordered and overwritten.
void append_header(ByteBuffer& output, Tombstone tombstone, std::span<Cell> static_cells);

// Appends entries to `output` in canonical form. Positions must ascend, and finish() must be called
// last. Nothing else may append to `output` in between.
class EntryWriter {
 public:
  explicit EntryWriter(ByteBuffer& output) : output_(&output) {}

  // `cells` may be in any order and have duplicates, which resolve by last-write-wins; it is
  // reordered and overwritten. Whatever a tombstone covers is omitted, as is a row left empty.
  void append_row(Bytes position, Liveness marker, std::span<Cell> cells,
                  Tombstone row_tombstone = {}, Tombstone range_tombstone = {});
  // Deletes `range`, in which no other entry may be written. An empty range writes nothing.
  void append_range_tombstone(PositionRange range, Tombstone tombstone);
  // A marker at the position of the previous marker is ignored, so adjacent blocks concatenate.
  void append_marker(Bytes position, Tombstone range_tombstone);
  // Copies consecutive encoded rows, all of which carry `range_tombstone`.
  void append_encoded_rows(Bytes rows, Tombstone range_tombstone) {
    remove_redundant_marker(range_tombstone);
    output_->append(rows);
  }
  void finish() { remove_redundant_marker({}); }

 private:
  static constexpr size_t kNoMarker = SIZE_MAX;

  // A marker is redundant if the interval after it has the same tombstone as the one before it.
  void remove_redundant_marker(Tombstone next_tombstone) {
    if (marker_offset_ == kNoMarker) [[likely]]
      return;
    if (marker_tombstone_ == next_tombstone) output_->resize(marker_offset_);
    marker_offset_ = kNoMarker;
  }

  ByteBuffer* output_;
  size_t marker_offset_ = kNoMarker;  // Set while the last entry is a marker.
  Tombstone marker_tombstone_;
};

}  // namespace widecore
