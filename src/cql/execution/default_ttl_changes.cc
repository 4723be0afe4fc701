#include "cql/execution/default_ttl_changes.h"

#include <algorithm>

#include "cluster/cluster_service.h"
#include "model/list_assignment.h"
#include "model/partition_writer.h"
#include "runtime/unix_time.h"

namespace widecore::cql {
namespace {

// By how much a client's clock may be ahead. All writes of the table need a read for this long.
constexpr Duration kMaxClientLead = 1s;
// TCP gives up a connection much sooner.
constexpr Duration kMaxWriteDelay = 1h;

// The copies of a list assignment have different paths, so its elements all get one key.
Bytes get_repeatable_path(const Cell& cell) {
  return get_assignment_id(cell.path).empty() ? cell.path : kAssignmentIdPrefix;
}

std::vector<Cell> copy_cell_expiries(CellCursor written, CellCursor stored) {
  std::map<std::tuple<ColumnId, Bytes, Timestamp, Bytes>, Liveness> stored_cells;
  const auto make_key = [](const Cell& cell) {
    return std::tuple(cell.column_id, get_repeatable_path(cell), cell.liveness.timestamp,
                      cell.value);
  };
  for (Cell cell; stored.read_next(cell);) {
    if (!cell.is_deleted) stored_cells.emplace(make_key(cell), cell.liveness);
  }
  std::vector<Cell> cells;
  for (Cell cell; written.read_next(cell);) {
    const auto stored_cell = stored_cells.find(make_key(cell));
    if (!cell.is_deleted && stored_cell != stored_cells.end()) cell.liveness = stored_cell->second;
    cells.push_back(cell);
  }
  return cells;
}

}  // namespace

DefaultTtlChanges::DefaultTtlChanges(cluster::ClusterService& cluster) {
  cluster.add_metadata_listener([this](const cluster::ClusterMetadata& old_metadata,
                                       const cluster::ClusterMetadata& new_metadata) {
    record_changes(old_metadata.get_schema(), new_metadata.get_schema());
  });
}

void DefaultTtlChanges::record_changes(const Schema& old_schema, const Schema& new_schema) {
  if (old_schema.change_count == new_schema.change_count) return;
  const MonotonicTime now = get_monotonic_time();
  std::erase_if(changes_,
                [&](const auto& entry) { return now - entry.second.time > kMaxWriteDelay; });
  for (const auto& [keyspace_name, keyspace] : new_schema.keyspaces) {
    for (const auto* tables : {&keyspace->tables, &keyspace->aliases}) {
      for (const auto& [name, table] : *tables) {
        const int32_t ttl_seconds = table->options.default_ttl_seconds;
        if (ttl_seconds == 0 || table->version <= old_schema.change_count) continue;
        const auto old_table = old_schema.find_table_or_alias(keyspace_name, name);
        if (old_table == nullptr || old_table->options.default_ttl_seconds == ttl_seconds) continue;
        const Timestamp max_send_time = get_wall_microseconds() + to_microseconds(kMaxClientLead);
        changes_[table->uuid] = {now, max_send_time};
        max_send_time_ = std::max(max_send_time_, max_send_time);
      }
    }
  }
}

bool DefaultTtlChanges::has_later_change(const TableSchema& table, const Session& session,
                                         Timestamp send_time) const {
  const auto entry = changes_.find(table.uuid);
  if (entry == changes_.end() || table.options.default_ttl_seconds == 0) return false;
  const Change& change = entry->second;
  return send_time <= change.max_send_time && session.connect_time <= change.time &&
         get_monotonic_time() - change.time <= kMaxWriteDelay;
}

ByteBuffer copy_stored_expiries(Bytes write, Bytes stored) {
  const PartitionView written_view = parse_partition(write);
  const PartitionView stored_view = parse_partition(stored);
  ByteBuffer output;
  std::vector<Cell> cells = copy_cell_expiries(CellCursor(written_view.header.static_cells),
                                               CellCursor(stored_view.header.static_cells));
  append_header(output, written_view.header.tombstone, cells);
  EntryWriter writer(output);
  EntryCursor stored_entry(stored_view.entries);
  for (EntryCursor entry(written_view.entries); entry.is_valid(); entry.advance()) {
    if (!entry.is_row()) {
      writer.append_marker(entry.get_position(), entry.get_range_tombstone());
      continue;
    }
    stored_entry.advance_past(get_row_prefix(entry.get_position()));
    const bool is_stored =
        stored_entry.is_valid() && stored_entry.get_position() == entry.get_position();
    const Row stored_row = is_stored ? stored_entry.get_row() : Row();
    const Row row = entry.get_row();
    cells = copy_cell_expiries(row.get_cells(), stored_row.get_cells());
    writer.append_row(
        entry.get_position(),
        row.marker.timestamp == stored_row.marker.timestamp ? stored_row.marker : row.marker, cells,
        row.tombstone, entry.get_range_tombstone());
  }
  writer.finish();
  return output;
}

}  // namespace widecore::cql
