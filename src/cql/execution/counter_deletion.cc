#include "cql/execution/counter_deletion.h"

#include <algorithm>

#include "model/overriding_items.h"
#include "model/partition_format.h"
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

Task<Result<>> check_partition(replication::Coordinator& coordinator, const TableMutation& pending,
                               replication::RequestOptions options, uint32_t byte_limit) {
  const PartitionView write = parse_partition(pending.mutation.partition);
  bool has_deletion = false;
  storage::visit_items(write,
                       [&](const storage::DataItem& item) { has_deletion |= item.is_tombstone; });
  if (!has_deletion) co_return Result<>();
  EntryCursor write_entry(write.entries);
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
    const Duration lag =
        co_await measure_page_lag(write, write_entry, parse_partition(page->partition));
    if (lag > Duration()) {
      co_return make_error(
          ErrorCode::not_ready,
          "the timestamp of a deletion in counter table {}.{} is {} ms before that of an increment "
          "which it must remove; send the deletion again after that time, and correct the clocks "
          "of the clients",
          pending.table->keyspace, pending.table->name,
          std::chrono::ceil<std::chrono::milliseconds>(lag).count());
    }
    ByteBuffer unread_ranges;
    if (!page->has_more ||
        !intersect_ranges(ranges, {.start = page->resume_position}, unread_ranges)) {
      co_return Result<>();
    }
    ranges = std::move(unread_ranges);
  }
}

}  // namespace

Task<Result<>> check_counter_deletions(replication::Coordinator& coordinator,
                                       std::span<const TableMutation> mutations,
                                       replication::RequestOptions options) {
  // This level finds the increments at QUORUM, and at LOCAL_QUORUM in any datacenter.
  options.consistency = ConsistencyLevel::each_quorum;
  options.has_blocking_read_repair = false;
  options.is_increment = false;
  while (!mutations.empty()) {
    const size_t read_count = std::min(mutations.size(), kMaxConcurrentReads);
    std::vector<Task<Result<>>> checks;
    checks.reserve(read_count);
    for (const TableMutation& pending : mutations.first(read_count)) {
      checks.push_back(check_partition(coordinator, pending, options, kMaxPageBytes / read_count));
    }
    CO_RETURN_IF_ERROR(co_await when_all_succeed(std::move(checks)));
    mutations = mutations.subspan(read_count);
  }
  co_return Result<>();
}

}  // namespace widecore::cql
