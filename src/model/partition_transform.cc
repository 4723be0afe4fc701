#include "model/partition_transform.h"

#include <vector>

#include "model/partition_writer.h"

namespace widecore {

ByteBuffer transform_partition(const PartitionView& partition,
                               const PartitionTransform& transform) {
  std::vector<Cell> cells;
  const auto transform_cells = [&](CellCursor cursor) -> std::span<Cell> {
    cells.clear();
    for (Cell cell; cursor.read_next(cell);) {
      if (transform.transform_cell(cell)) cells.push_back(cell);
    }
    return cells;
  };
  ByteBuffer output;
  append_header(output, transform.transform_tombstone(partition.header.tombstone),
                transform_cells(CellCursor(partition.header.static_cells)));
  EntryWriter writer(output);
  for (EntryCursor entry(partition.entries); entry.is_valid(); entry.advance()) {
    const Tombstone range_tombstone = transform.transform_tombstone(entry.get_range_tombstone());
    if (!entry.is_row()) {
      writer.append_marker(entry.get_position(), range_tombstone);
      continue;
    }
    const Row row = entry.get_row();
    writer.append_row(entry.get_position(), transform.transform_marker(row.marker),
                      transform_cells(row.get_cells()),
                      transform.transform_tombstone(row.tombstone), range_tombstone);
  }
  writer.finish();
  return output;
}

}  // namespace widecore
