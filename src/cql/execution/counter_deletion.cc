#include "cql/execution/counter_deletion.h"

#include <algorithm>
#include <map>

#include "model/merge.h"
#include "model/overriding_items.h"
#include "model/partition_writer.h"
#include "replication/coordinator.h"
#include "runtime/synchronization.h"
#include "storage/data_item.h"

namespace widecore::cql {
namespace {

constexpr size_t kMaxConcurrentReads = 256;
// The concurrent reads share this size.
constexpr size_t kMaxPageBytes = 1_MiB;

// One row of a partition, or its static cells.
struct CounterRow {
  Timestamp deletion_timestamp = kMissingTimestamp;  // Of the partition, a range or the row.
  Bytes cells;

  Timestamp find_deletion_timestamp(ColumnId column_id) const {
    CellCursor cursor(cells);
    for (Cell cell; cursor.read_next(cell) && cell.column_id <= column_id;) {
      if (cell.column_id == column_id && cell.is_deleted) {
        return std::max(deletion_timestamp, cell.liveness.timestamp);
      }
    }
    return deletion_timestamp;
  }
};

// Advances `entry`, a cursor of `partition`, to the row at `position`, which it need not have.
CounterRow seek_row(const PartitionView& partition, EntryCursor& entry, Bytes position) {
  CounterRow row{partition.header.tombstone.timestamp};
  entry.advance_past(get_row_prefix(position));
  if (!entry.is_valid()) return row;
  row.deletion_timestamp = std::max(row.deletion_timestamp, entry.get_range_tombstone().timestamp);
  if (entry.get_position() != position) return row;
  return {std::max(row.deletion_timestamp, entry.get_row().tombstone.timestamp),
          entry.get_row().cells};
}

// Returns by how much the deletions of `write` precede the counters of `stored` that they name.
Duration measure_row_lag(const CounterRow& write, const CounterRow& stored) {
  Duration lag{};
  CellCursor cursor(stored.cells);
  for (Cell cell; cursor.read_next(cell);) {
    const Timestamp timestamp = write.find_deletion_timestamp(cell.column_id);
    if (!cell.is_deleted && timestamp != kMissingTimestamp && cell.liveness.timestamp > timestamp &&
        stored.find_deletion_timestamp(cell.column_id) != timestamp) {
      lag = std::max<Duration>(lag, (cell.liveness.timestamp - timestamp) * 1us);
    }
  }
  return lag;
}

// `write_entry` is a cursor of `write` that is not beyond the first row of `page`.
Task<Duration> measure_page_lag(PartitionView write, EntryCursor& write_entry, PartitionView page) {
  Duration lag = measure_row_lag({write.header.tombstone.timestamp, write.header.static_cells},
                                 {page.header.tombstone.timestamp, page.header.static_cells});
  for (EntryCursor entry(page.entries); entry.is_valid(); entry.advance()) {
    if (!entry.is_row()) continue;
    const Bytes position = entry.get_position();
    lag = std::max(lag, measure_row_lag(seek_row(write, write_entry, position),
                                        seek_row(page, entry, position)));
    co_await yield_if_needed();
  }
  co_return lag;
}

// The greatest tombstones of a write and of the stored data that cover some position or cell.
struct TombstonePair {
  Tombstone written;
  Tombstone stored;

  TombstonePair add_tombstones(Tombstone other_written, Tombstone other_stored) const {
    return {std::max(written, other_written), std::max(stored, other_stored)};
  }
  // Returns the stored tombstone if it is later than the written one, and than `enclosing`.
  Tombstone select_later_tombstone(Tombstone enclosing) const {
    if (!written || stored.timestamp <= std::max(written, enclosing).timestamp) return {};
    return {stored.timestamp, std::max(stored.deletion_time, written.deletion_time)};
  }
};

// `row` covers both cursors, and `enclosing` is the tombstone that was selected for it.
std::vector<Cell> select_later_cell_tombstones(CellCursor written, CellCursor stored,
                                               TombstonePair row, Tombstone enclosing) {
  std::map<ColumnId, TombstonePair> columns;
  const auto add_cells = [&](CellCursor& cursor, Tombstone TombstonePair::* member) {
    for (Cell cell; cursor.read_next(cell);) {
      if (!cell.is_deleted) continue;
      columns[cell.column_id].*member = {cell.liveness.timestamp, cell.liveness.expiry};
    }
  };
  add_cells(written, &TombstonePair::written);
  add_cells(stored, &TombstonePair::stored);
  std::vector<Cell> cells;
  for (const auto& [column_id, column] : columns) {
    const Tombstone tombstone =
        row.add_tombstones(column.written, column.stored).select_later_tombstone(enclosing);
    if (!tombstone) continue;
    cells.push_back({.column_id = column_id,
                     .is_deleted = true,
                     .liveness = {tombstone.timestamp, tombstone.deletion_time}});
  }
  return cells;
}

// Returns a partition with the tombstones of `stored` that are later than those of a write,
// narrowed to what that deletes. `write_entry` is not beyond the first entry that `stored` covers.
Task<ByteBuffer> select_later_tombstones(PartitionHeader write_header, EntryCursor write_entry,
                                         PartitionView stored) {
  const TombstonePair partition{write_header.tombstone, stored.header.tombstone};
  const Tombstone partition_tombstone = partition.select_later_tombstone({});
  std::vector<Cell> cells = select_later_cell_tombstones(CellCursor(write_header.static_cells),
                                                         CellCursor(stored.header.static_cells),
                                                         partition, partition_tombstone);
  ByteBuffer output;
  append_header(output, partition_tombstone, cells);
  EntryWriter writer(output);
  EntryCursor stored_entry(stored.entries);
  while (stored_entry.is_valid() || (partition.stored && write_entry.is_valid())) {
    const bool is_write_first =
        !stored_entry.is_valid() ||
        (write_entry.is_valid() &&
         compare_positions(write_entry.get_position(), stored_entry.get_position()) < 0);
    const EntryCursor first_entry = is_write_first ? write_entry : stored_entry;
    const Bytes position = first_entry.get_position();
    const auto get_range_tombstone = [](const EntryCursor& entry) {
      return entry.is_valid() ? entry.get_range_tombstone() : Tombstone();
    };
    const TombstonePair range = partition.add_tombstones(get_range_tombstone(write_entry),
                                                         get_range_tombstone(stored_entry));
    const Tombstone range_tombstone = range.select_later_tombstone(partition_tombstone);
    const auto consume_row = [&](EntryCursor& entry) {
      if (!entry.is_valid() || entry.get_position() != position) return Row();
      const Row row = entry.is_row() ? entry.get_row() : Row();
      entry.advance();
      return row;
    };
    const Row written_row = consume_row(write_entry);
    const Row stored_row = consume_row(stored_entry);
    if (first_entry.is_row()) {
      const TombstonePair row = range.add_tombstones(written_row.tombstone, stored_row.tombstone);
      const Tombstone enclosing = std::max(partition_tombstone, range_tombstone);
      const Tombstone row_tombstone = row.select_later_tombstone(enclosing);
      cells = select_later_cell_tombstones(written_row.get_cells(), stored_row.get_cells(), row,
                                           std::max(enclosing, row_tombstone));
      writer.append_row(position, {}, cells, row_tombstone, range_tombstone);
    } else {
      writer.append_marker(position, range_tombstone);
    }
    co_await yield_if_needed();
  }
  writer.finish();
  co_return output;
}

Task<Result<>> complete_partition(replication::Coordinator& coordinator, TableMutation& pending,
                                  replication::RequestOptions options, uint32_t byte_limit,
                                  ValueArena& arena) {
  const PartitionView write = parse_partition(pending.mutation.partition);
  bool has_deletion = false;
  storage::visit_items(write,
                       [&](const storage::DataItem& item) { has_deletion |= item.is_tombstone; });
  if (!has_deletion) co_return Result<>();
  EntryCursor write_entry(write.entries);
  Tombstone partition_tombstone;
  std::vector<ByteBuffer> later_tombstones;
  size_t later_tombstone_bytes = 0;
  const auto add_later_tombstones = [&](ByteBuffer part) {
    if (parse_partition(part).is_empty()) return;
    later_tombstone_bytes += part.size();
    later_tombstones.push_back(std::move(part));
  };
  for (ByteBuffer ranges = encode_written_ranges(pending.mutation.partition);;) {
    const ReadCommand command{.key = pending.mutation.key,
                              .slice = {.ranges = ranges},
                              .byte_limit = byte_limit,
                              .now = options.creation_time};
    Result<ReadResult> page = co_await coordinator.read(*pending.replica_map, command, options);
    if (!page) {
      Error& error = page.error();
      if (error.code == ErrorCode::timeout) {
        error.message +=
            "; a deletion reads its counters first, so delete very many rows in several ranges";
      }
      error.outcome = WriteOutcome::not_applied;
      co_return std::unexpected(std::move(error));
    }
    const PartitionView stored = parse_partition(page->partition);
    // This one covers the entries of all pages.
    partition_tombstone = std::max(partition_tombstone, stored.header.tombstone);
    add_later_tombstones(co_await select_later_tombstones(
        write.header, write_entry, {{.static_cells = stored.header.static_cells}, stored.entries}));
    const Duration lag = co_await measure_page_lag(write, write_entry, stored);
    if (lag > Duration()) {
      // A concurrent deletion with a later timestamp leaves the same cells as a wrong clock.
      co_return make_error(
          ErrorCode::not_ready,
          "the timestamp of a deletion in counter table {}.{} is {} ms before that of an increment "
          "which it must remove, because a concurrent deletion has overtaken it or the clocks of "
          "the clients differ; send it again after that time, with a new timestamp",
          pending.table->keyspace, pending.table->name,
          std::chrono::ceil<std::chrono::milliseconds>(lag).count());
    }
    if (later_tombstone_bytes > byte_limit) {
      co_return make_error(
          ErrorCode::not_ready,
          "the timestamp of a deletion in counter table {}.{} is before those of over {} bytes of "
          "other deletions; send it again with a later timestamp, and correct the clocks of the "
          "clients",
          pending.table->keyspace, pending.table->name, byte_limit);
    }
    ByteBuffer unread_ranges;
    if (!page->has_more ||
        !intersect_ranges(ranges, {.start = page->resume_position}, unread_ranges)) {
      break;
    }
    ranges = std::move(unread_ranges);
  }
  add_later_tombstones(co_await select_later_tombstones(write.header, EntryCursor(write.entries),
                                                        {{partition_tombstone}}));
  if (later_tombstones.empty()) co_return Result<>();
  std::vector<Bytes> versions{pending.mutation.partition};
  versions.insert(versions.end(), later_tombstones.begin(), later_tombstones.end());
  ByteBuffer merged;
  merge_partitions(versions, merged);
  pending.mutation.partition = arena.store_buffer(std::move(merged));
  co_return co_await coordinator.validate_write(*pending.replica_map, pending.mutation,
                                                options.deadline);
}

}  // namespace

Task<Result<>> complete_counter_deletions(replication::Coordinator& coordinator,
                                          std::span<TableMutation> mutations,
                                          replication::RequestOptions options, ValueArena& arena) {
  // This level finds the increments at QUORUM, and at LOCAL_QUORUM in any datacenter.
  options.consistency = ConsistencyLevel::each_quorum;
  options.has_blocking_read_repair = false;
  options.is_increment = false;
  while (!mutations.empty()) {
    const size_t read_count = std::min(mutations.size(), kMaxConcurrentReads);
    std::vector<Task<Result<>>> checks;
    checks.reserve(read_count);
    for (TableMutation& pending : mutations.first(read_count)) {
      checks.push_back(
          complete_partition(coordinator, pending, options, kMaxPageBytes / read_count, arena));
    }
    CO_RETURN_IF_ERROR(co_await when_all_succeed(std::move(checks)));
    mutations = mutations.subspan(read_count);
  }
  co_return Result<>();
}

}  // namespace widecore::cql
