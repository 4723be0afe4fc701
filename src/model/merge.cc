#include "model/merge.h"

#include <absl/container/inlined_vector.h>

#include "model/cell_merge.h"

namespace widecore {
namespace {

using CellVector = absl::InlinedVector<Cell, 16>;

// merge_entries() finds the next entry by linear search, so more inputs are merged in halves.
constexpr size_t kMaxMergeWidth = 8;

void collect_cells(CellCursor cursor, CellVector& cells) {
  for (Cell cell; cursor.read_next(cell);) cells.push_back(cell);
}

Tombstone purge_tombstone(Tombstone tombstone, PurgeBound purge_bound) {
  return purge_bound.includes_tombstone(tombstone) ? Tombstone() : tombstone;
}

bool is_purgeable(const Liveness& liveness, PurgeBound purge_bound) {
  return liveness.expiry != 0 && liveness.expiry < purge_bound.time &&
         liveness.timestamp <= purge_bound.timestamp_floor;
}

// Returns the cells that remain after shadowing and then purging.
std::span<Cell> purge_cells(CellVector& cells, Tombstone covering_tombstone,
                            PurgeBound purge_bound) {
  const std::span<Cell> reconciled = reconcile_cells(cells, covering_tombstone);
  const auto removed = std::ranges::remove_if(
      reconciled, [&](const Cell& cell) { return is_purgeable(cell.liveness, purge_bound); });
  return reconciled.first(reconciled.size() - removed.size());
}

bool has_purgeable_data(const EntryCursor& entry, PurgeBound purge_bound) {
  const Row row = entry.get_row();
  if (purge_tombstone(row.tombstone, purge_bound) != row.tombstone) return true;
  if (is_purgeable(row.marker, purge_bound)) return true;
  CellCursor cursor = row.get_cells();
  for (Cell cell; cursor.read_next(cell);) {
    if (is_purgeable(cell.liveness, purge_bound)) return true;
  }
  return false;
}

class EntryMerger {
 public:
  EntryMerger(std::span<const Bytes> blocks, const MergeOptions& options, EntryWriter& writer)
      : options_(options), writer_(writer) {
    for (const Bytes block : blocks) {
      EntryCursor cursor(block);
      cursor.advance_past(options.range.start);
      if (cursor.is_valid()) cursors_.push_back(cursor);
    }
  }

  void merge_all() {
    for (bool is_first = true; !cursors_.empty(); is_first = false) {
      find_next_entry();
      if (is_first && output_tombstone_) writer_.append_marker(options_.range.start, {});
      const Bytes position = next_->get_position();
      if (compare_positions(position, options_.range.end) >= 0) {
        if (output_tombstone_) writer_.append_marker(options_.range.end, output_tombstone_);
        return;
      }
      if (!next_->is_row()) {
        writer_.append_marker(position, output_tombstone_);
        advance_cursors_at(position);
      } else if (!copy_unchanged_rows()) {
        merge_row(position);
        advance_cursors_at(position);
      }
      const auto finished = std::ranges::remove(cursors_, false, &EntryCursor::is_valid);
      cursors_.erase(finished.begin(), finished.end());
    }
  }

 private:
  // Every cursor is at or after the next entry, so each one's range tombstone covers that entry.
  void find_next_entry() {
    next_ = nullptr;
    run_limit_ = options_.range.end;
    range_tombstone_ = {};
    for (EntryCursor& cursor : cursors_) {
      range_tombstone_ = std::max(range_tombstone_, cursor.get_range_tombstone());
      EntryCursor* later = &cursor;
      if (!next_ || compare_positions(cursor.get_position(), next_->get_position()) < 0) {
        std::swap(later, next_);
      }
      if (later && compare_positions(later->get_position(), run_limit_) < 0) {
        run_limit_ = later->get_position();
      }
    }
    output_tombstone_ = options_.partition_tombstone.covers(range_tombstone_.timestamp)
                            ? Tombstone()
                            : purge_tombstone(range_tombstone_, options_.purge_bound);
  }

  // Copies the rows that only one input has and that nothing else affects. Returns false if the
  // next row is not such a row.
  bool copy_unchanged_rows() {
    if (options_.partition_tombstone || range_tombstone_ != output_tombstone_ ||
        next_->get_range_tombstone() != range_tombstone_) {
      return false;
    }
    EntryCursor entry = *next_;
    while (entry.is_valid() && entry.is_row() &&
           compare_positions(entry.get_position(), run_limit_) < 0 &&
           (options_.purge_bound.time == 0 || !has_purgeable_data(entry, options_.purge_bound))) {
      entry.advance();
    }
    const Bytes rows(next_->get_remaining().data(), entry.get_remaining().data());
    if (rows.empty()) return false;
    writer_.append_encoded_rows(rows, output_tombstone_);
    *next_ = entry;
    return true;
  }

  void merge_row(Bytes position) {
    CellVector cells;
    Liveness marker;
    Tombstone row_tombstone;
    for (const EntryCursor& cursor : cursors_) {
      if (cursor.get_position() != position) continue;
      const Row row = cursor.get_row();
      row_tombstone = std::max(row_tombstone, row.tombstone);
      if (is_newer(row.marker, marker)) marker = row.marker;
      collect_cells(row.get_cells(), cells);
    }
    const Tombstone outer_tombstone = std::max(options_.partition_tombstone, range_tombstone_);
    if (outer_tombstone.covers(row_tombstone.timestamp)) row_tombstone = {};
    const Tombstone covering_tombstone = std::max(outer_tombstone, row_tombstone);
    if (covering_tombstone.covers(marker.timestamp) || is_purgeable(marker, options_.purge_bound)) {
      marker = {};
    }
    writer_.append_row(position, marker,
                       purge_cells(cells, covering_tombstone, options_.purge_bound),
                       purge_tombstone(row_tombstone, options_.purge_bound), output_tombstone_);
  }

  void advance_cursors_at(Bytes position) {
    for (EntryCursor& cursor : cursors_) {
      if (cursor.get_position() == position) cursor.advance();
    }
  }

  const MergeOptions& options_;
  EntryWriter& writer_;
  absl::InlinedVector<EntryCursor, kMaxMergeWidth> cursors_;
  EntryCursor* next_ = nullptr;
  Bytes run_limit_;             // The first position of another input, or the end of the range.
  Tombstone range_tombstone_;   // Covers the next entry.
  Tombstone output_tombstone_;  // The same, unless it is itself covered or purged.
};

bool has_equal_row(const EntryCursor& left, const EntryCursor& right) {
  const Row left_row = left.get_row();
  const Row right_row = right.get_row();
  return left_row.tombstone == right_row.tombstone && left_row.marker == right_row.marker &&
         left_row.cells == right_row.cells;
}

}  // namespace

void merge_entries(std::span<const Bytes> blocks, const MergeOptions& options,
                   EntryWriter& writer) {
  if (options.range.is_empty()) return;
  if (blocks.size() <= kMaxMergeWidth) return EntryMerger(blocks, options, writer).merge_all();
  ByteBuffer first_half;
  ByteBuffer second_half;
  merge_entries(blocks.first(blocks.size() / 2), {.range = options.range}, first_half);
  merge_entries(blocks.subspan(blocks.size() / 2), {.range = options.range}, second_half);
  const Bytes halves[] = {first_half, second_half};
  merge_entries(halves, options, writer);
}

void merge_entries(std::span<const Bytes> blocks, const MergeOptions& options, ByteBuffer& output) {
  EntryWriter writer(output);
  merge_entries(blocks, options, writer);
  writer.finish();
}

Tombstone merge_headers(std::span<const PartitionHeader> headers, ByteBuffer& output,
                        PurgeBound purge_bound) {
  Tombstone tombstone;
  CellVector cells;
  for (const PartitionHeader& header : headers) {
    tombstone = std::max(tombstone, header.tombstone);
    collect_cells(CellCursor(header.static_cells), cells);
  }
  if (cells.empty()) {
    append_header(output, {.tombstone = purge_tombstone(tombstone, purge_bound)});
  } else {
    append_header(output, purge_tombstone(tombstone, purge_bound),
                  purge_cells(cells, tombstone, purge_bound));
  }
  return tombstone;
}

void merge_partitions(std::span<const Bytes> partitions, ByteBuffer& output,
                      PurgeBound purge_bound) {
  absl::InlinedVector<PartitionHeader, kMaxMergeWidth> headers;
  absl::InlinedVector<Bytes, kMaxMergeWidth> blocks;
  for (const Bytes partition : partitions) {
    const PartitionView view = parse_partition(partition);
    headers.push_back(view.header);
    blocks.push_back(view.entries);
  }
  const Tombstone tombstone = merge_headers(headers, output, purge_bound);
  merge_entries(blocks, {.partition_tombstone = tombstone, .purge_bound = purge_bound}, output);
}

bool compute_difference(Bytes merged, Bytes version, ByteBuffer& output) {
  const PartitionView merged_view = parse_partition(merged);
  const PartitionView version_view = parse_partition(version);
  PartitionHeader header = merged_view.header;
  if (header.tombstone == version_view.header.tombstone) header.tombstone = {};
  if (header.static_cells == version_view.header.static_cells) header.static_cells = {};
  const size_t original_size = output.size();
  append_header(output, header);
  const size_t entries_offset = output.size();

  EntryWriter writer(output);
  EntryCursor old_entry(version_view.entries);
  for (EntryCursor entry(merged_view.entries); entry.is_valid();) {
    const int order = old_entry.is_valid()
                          ? compare_positions(entry.get_position(), old_entry.get_position())
                          : -1;
    Tombstone range_tombstone = entry.get_range_tombstone();
    if (old_entry.is_valid() && old_entry.get_range_tombstone() == range_tombstone) {
      range_tombstone = {};
    }
    const EntryCursor& next = order <= 0 ? entry : old_entry;
    if (!next.is_row()) {
      writer.append_marker(next.get_position(), range_tombstone);
    } else if (order < 0 || (order == 0 && !has_equal_row(entry, old_entry))) {
      const Row row = entry.get_row();
      CellVector cells;
      collect_cells(row.get_cells(), cells);
      writer.append_row(entry.get_position(), row.marker, cells, row.tombstone, range_tombstone);
    }
    if (order <= 0) entry.advance();
    if (order >= 0) old_entry.advance();
  }
  writer.finish();
  if (!header.is_empty() || output.size() != entries_offset) return true;
  output.resize(original_size);
  return false;
}

}  // namespace widecore
