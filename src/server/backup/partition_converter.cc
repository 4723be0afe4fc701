#include "server/backup/partition_converter.h"

#include "model/partition_writer.h"

namespace widecore::server {
namespace {

Tombstone renew_tombstone(Tombstone tombstone, WallSeconds now) {
  return tombstone ? Tombstone{tombstone.timestamp, now} : tombstone;
}

// The result is live at `now` exactly if `liveness` is.
Liveness renew_liveness(Liveness liveness, WallSeconds now) {
  if (liveness.expiry != 0) liveness.expiry = std::max(liveness.expiry, now);
  return liveness;
}

}  // namespace

Result<PartitionConverter> PartitionConverter::create(const TableSchema& source,
                                                      const TableSchema& target) {
  if (source.partition_key_count != target.partition_key_count ||
      source.clustering_count != target.clustering_count) {
    return make_error(ErrorCode::invalid_argument,
                      "table {}.{} has another primary key in the snapshot", source.keyspace,
                      source.name);
  }
  PartitionConverter converter;
  for (ColumnSchema column : source.columns) {
    const ColumnSchema* match = target.find_column(column.name);
    if (match != nullptr) {
      converter.target_ids_[column.id] = match->id;
      column.id = match->id;
    }
    if (match == nullptr || *match != column) {
      return make_error(ErrorCode::invalid_argument,
                        "table {}.{} lacks the column {} as the snapshot defines it",
                        source.keyspace, source.name, column.name);
    }
  }
  return converter;
}

std::vector<Cell> PartitionConverter::convert_cells(CellCursor cursor, WallSeconds now) const {
  std::vector<Cell> cells;
  for (Cell cell; cursor.read_next(cell);) {
    const auto target_id = target_ids_.find(cell.column_id);
    if (target_id == target_ids_.end()) continue;
    cell.column_id = target_id->second;
    // As a tombstone, an expired cell is also dead for a node whose clock is behind.
    if (!cell.is_live(now))
      cell = {cell.column_id, true, {cell.liveness.timestamp, now}, cell.path};
    cells.push_back(cell);
  }
  return cells;
}

ByteBuffer PartitionConverter::convert_partition(Bytes partition, WallSeconds now) const {
  const PartitionView view = parse_partition(partition);
  ByteBuffer output;
  std::vector<Cell> cells = convert_cells(CellCursor(view.header.static_cells), now);
  append_header(output, renew_tombstone(view.header.tombstone, now), cells);
  EntryWriter writer(output);
  for (EntryCursor entry(view.entries); entry.is_valid(); entry.advance()) {
    const Tombstone range_tombstone = renew_tombstone(entry.get_range_tombstone(), now);
    if (!entry.is_row()) {
      writer.append_marker(entry.get_position(), range_tombstone);
      continue;
    }
    const Row row = entry.get_row();
    cells = convert_cells(row.get_cells(), now);
    writer.append_row(entry.get_position(), renew_liveness(row.marker, now), cells,
                      renew_tombstone(row.tombstone, now), range_tombstone);
  }
  writer.finish();
  return output;
}

}  // namespace widecore::server
