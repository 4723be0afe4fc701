#include "cql/execution/late_write.h"

#include <set>

#include "cluster/cluster_service.h"
#include "model/merge.h"
#include "model/partition_transform.h"
#include "replication/coordinator.h"
#include "runtime/synchronization.h"
#include "storage/data_item.h"

namespace widecore::cql {
namespace {

constexpr size_t kMaxConcurrentReads = 16;

// `verified_time` may be one margin ahead of the other nodes' clocks.
CopyTimes make_copy_times(WallSeconds verified_time, Duration purge_margin) {
  return {.now = verified_time,
          .min_expiry = static_cast<WallSeconds>(
              std::max<int64_t>(0, int64_t{verified_time} - purge_margin / 1s))};
}

// Reads the items that override `write` in its own table, from `min_timestamp` on.
class OverridingItemCursor {
 public:
  OverridingItemCursor(const TableMutation& write, Timestamp min_timestamp, CopyTimes times)
      : write_(write),
        timestamps_{min_timestamp, storage::find_max_timestamp(write.mutation.partition)},
        times_(times),
        ranges_(encode_written_ranges(write.mutation.partition)) {}

  bool has_more_pages() const { return has_more_pages_; }
  Task<Result<ByteBuffer>> read_page(replication::Coordinator& coordinator,
                                     replication::RequestOptions options);
  // Call after a page. See select_overriding_tombstone().
  Bytes get_tombstone() const { return tombstone_; }
  ByteBuffer take_tombstone() { return std::move(tombstone_); }

 private:
  const TableMutation& write_;
  const TimestampRange timestamps_;
  const CopyTimes times_;
  ByteBuffer ranges_;  // Those that are not read yet.
  // That of the first page, because the items of all pages are kept above it.
  ByteBuffer tombstone_;
  bool has_more_pages_ = true;
};

Task<Result<ByteBuffer>> OverridingItemCursor::read_page(replication::Coordinator& coordinator,
                                                         replication::RequestOptions options) {
  // An item that the read misses stays missing, whatever the level of the write. This level
  // intersects the QUORUM and the LOCAL_QUORUM of every earlier write.
  options.consistency = ConsistencyLevel::each_quorum;
  // A read through the cache may omit old tombstones.
  const ReadCommand command{.key = write_.mutation.key,
                            .slice = {.ranges = ranges_},
                            .now = times_.min_expiry,
                            .bypass_cache = true};
  CO_ASSIGN_OR_RETURN(const ReadResult result,
                      co_await coordinator.read(*write_.replica_map, command, options));
  ByteBuffer unread_ranges;
  has_more_pages_ = result.has_more &&
                    intersect_ranges(ranges_, {.start = result.resume_position}, unread_ranges);
  ranges_ = std::move(unread_ranges);
  const Bytes partition = write_.mutation.partition;
  if (tombstone_.empty()) {
    tombstone_ =
        select_overriding_tombstone(partition, timestamps_.min, result.partition, times_.now);
  }
  co_return select_overriding_items(partition, timestamps_, result.partition, times_);
}

// Returns the timestamps of the statements that were merged into `partition`, in ascending order.
// The assignment of a collection has two consecutive ones, so a range ends only at a gap.
std::vector<TimestampRange> list_statement_timestamps(Bytes partition) {
  std::set<Timestamp> timestamps;
  storage::visit_items(parse_partition(partition),
                       [&](const storage::DataItem& item) { timestamps.insert(item.timestamp); });
  std::vector<TimestampRange> ranges;
  for (const Timestamp timestamp : timestamps) {
    if (ranges.empty() || ranges.back().max + 1 != timestamp) ranges.push_back({timestamp});
    ranges.back().max = timestamp;
  }
  return ranges;
}

// Returns the ids of the non-frozen lists of `table` of which `items` has an element.
std::set<ColumnId> list_copied_lists(const TableSchema& table, Bytes items) {
  std::set<ColumnId> column_ids;
  storage::visit_items(parse_partition(items), [&](const storage::DataItem& item) {
    if (item.column_id && !item.is_tombstone) column_ids.insert(*item.column_id);
  });
  std::set<ColumnId> list_ids;
  for (const ColumnSchema& column : table.columns) {
    if (column.type.kind == TypeKind::list && column.type.is_multi_cell() &&
        column_ids.contains(column.id)) {
      list_ids.insert(column.id);
    }
  }
  return list_ids;
}

ByteBuffer merge_parts(Bytes partition, std::span<const ByteBuffer> parts) {
  std::vector<Bytes> versions{partition};
  versions.insert(versions.end(), parts.begin(), parts.end());
  ByteBuffer merged;
  merge_partitions(versions, merged);
  return merged;
}

// Prepares the items of a stored batch for a write that is created at `times.now`.
ByteBuffer renew_items(Bytes partition, CopyTimes times) {
  return transform_partition(
      parse_partition(partition),
      {[&](Cell& cell) {
         renew_cell(cell, times.now, times.min_expiry);
         return true;
       },
       [&](Tombstone tombstone) { return renew_tombstone(tombstone, times.now); },
       [&](Liveness marker) { return raise_expiry(marker, times.min_expiry); }});
}

class OverridingItemReader {
 public:
  OverridingItemReader(ExecutionServices& services, replication::RequestOptions options,
                       size_t max_bytes, ValueArena& arena)
      : services_(services), options_(options), remaining_bytes_(max_bytes), arena_(arena) {}

  Task<Result<>> read_items(const LateWrite& write);
  std::vector<TableMutation> take_mutations() { return std::move(mutations_); }

 private:
  Task<Result<>> wait_for_earlier_writes(const LateWrite& write) const;
  Result<> add_mutations(const LateWrite& write, const TableSchema& source, Bytes items);

  ExecutionServices& services_;
  replication::RequestOptions options_;
  size_t remaining_bytes_;
  ValueArena& arena_;
  std::vector<TableMutation> mutations_;
};

bool may_lack_items(const LateWrite& write, const TableMutation& copy) {
  return write.min_timestamp <= copy.table->max_missed_timestamp;
}

// Returns the first copy whose table has all writes that can override `write`.
Result<const TableMutation*> find_complete_table(const LateWrite& write) {
  Timestamp limit = kUnmeasuredTimestamp;
  for (const TableMutation& copy : write.copies) {
    if (!may_lack_items(write, copy)) return &copy;
    limit = std::min(limit, copy.table->max_missed_timestamp);
  }
  return make_invalid_error(
      "timestamp {} is not above {}, the greatest timestamp of the writes that alias {}.{} has "
      "stored only in a table that it no longer has, so the write could override newer values or "
      "deletions; use a later timestamp",
      write.min_timestamp, limit, write.alias->keyspace, write.alias->name);
}

// An added table is blocked while a coordinator can still acknowledge a write without it.
Task<Result<>> OverridingItemReader::wait_for_earlier_writes(const LateWrite& write) const {
  for (const TableMutation& copy : write.copies) {
    if (copy.table->max_missed_timestamp != kUnmeasuredTimestamp) continue;
    CO_RETURN_IF_ERROR(co_await services_.coordinator.wait_for_table_release(copy.table->table_id,
                                                                             options_.deadline));
  }
  co_return Result<>();
}

Task<Result<>> OverridingItemReader::read_items(const LateWrite& write) {
  CO_ASSIGN_OR_RETURN(const TableMutation* source, find_complete_table(write));
  CO_RETURN_IF_ERROR(co_await wait_for_earlier_writes(write));
  OverridingItemCursor cursor(
      *source, write.min_timestamp,
      make_copy_times(options_.creation_time, services_.options.purge_margin));
  while (cursor.has_more_pages()) {
    CO_ASSIGN_OR_RETURN(const ByteBuffer items,
                        co_await cursor.read_page(services_.coordinator, options_));
    CO_RETURN_IF_ERROR(add_mutations(write, *source->table, items));
  }
  co_return add_mutations(write, *source->table, cursor.take_tombstone());
}

Result<> OverridingItemReader::add_mutations(const LateWrite& write, const TableSchema& source,
                                             Bytes items) {
  if (parse_partition(items).is_empty()) return {};
  if (items.size() > remaining_bytes_) {
    return make_invalid_error(
        "the write with timestamp {} exceeds the size limit of {} bytes together with the newer "
        "data of table {}.{} that alias {} must copy with it; use a later timestamp, or write "
        "fewer rows",
        write.min_timestamp, services_.options.max_write_bytes, source.keyspace, source.name,
        write.alias->name);
  }
  remaining_bytes_ -= items.size();
  for (TableMutation copy : write.copies) {
    if (!may_lack_items(write, copy)) continue;
    copy.mutation.partition =
        arena_.store_buffer(convert_column_ids(source, *copy.table, items).partition);
    mutations_.push_back(copy);
  }
  return {};
}

}  // namespace

Task<Result<std::vector<TableMutation>>> read_overriding_items(ExecutionServices& services,
                                                               std::span<const LateWrite> writes,
                                                               replication::RequestOptions options,
                                                               size_t max_bytes,
                                                               ValueArena& arena) {
  OverridingItemReader reader(services, options, max_bytes, arena);
  while (!writes.empty()) {
    std::vector<Task<Result<>>> reads;
    for (; !writes.empty() && reads.size() < kMaxConcurrentReads; writes = writes.subspan(1)) {
      reads.push_back(reader.read_items(writes.front()));
    }
    for (Result<>& status : co_await when_all(std::move(reads))) {
      if (status) continue;
      status.error().outcome = WriteOutcome::not_applied;
      co_return std::unexpected(std::move(status.error()));
    }
  }
  co_return reader.take_mutations();
}

// An overriding item is kept just above its statement. One range for all statements would raise it
// above the load whenever any of them has the present time.
Task<Result<ByteBuffer>> LateWriteReplay::complete_write(TableMutation write,
                                                         const TableSchema& target) {
  const Bytes partition = write.mutation.partition;
  PendingItems pending;
  for (const TimestampRange timestamps : list_statement_timestamps(partition)) {
    if (timestamps.min > target.max_missed_timestamp) break;
    const ByteBuffer statement = select_items_in_range(partition, timestamps);
    write.mutation.partition = statement;
    CO_RETURN_IF_ERROR(co_await copy_overriding_items(write, target, pending));
  }
  write.mutation.partition = partition;
  if (pending.tombstones.empty()) {
    co_return convert_column_ids(*write.table, target, partition).partition;
  }
  ByteBuffer changes = merge_parts(partition, pending.tombstones);
  if (retained_bytes_ + pending.page_bytes <= kMaxRetainedBytes) {
    retained_bytes_ += pending.page_bytes;
    changes = merge_parts(changes, pending.pages);
  } else {
    ByteBuffer items = merge_parts({}, pending.pages);
    // No item remains, so the whole write can take effect at once.
    if (!list_copied_lists(*write.table, items).empty()) {
      items = merge_parts(renew_items(changes, get_copy_times()), {&items, 1});
    }
    CO_RETURN_IF_ERROR(co_await store_items(write, target, items));
  }
  co_return convert_column_ids(*write.table, target, changes).partition;
}

Task<Result<>> LateWriteReplay::copy_overriding_items(const TableMutation& statement,
                                                      const TableSchema& target,
                                                      PendingItems& pending) {
  CO_RETURN_IF_ERROR(time_);
  const CopyTimes times = get_copy_times();
  CO_RETURN_IF_ERROR(co_await coordinator_.wait_for_table_release(target.table_id, get_deadline()));
  const Bytes partition = statement.mutation.partition;
  OverridingItemCursor cursor(statement, storage::find_min_timestamp(partition), times);
  while (cursor.has_more_pages()) {
    CO_ASSIGN_OR_RETURN(ByteBuffer items,
                        co_await cursor.read_page(coordinator_, {.deadline = get_deadline()}));
    if (parse_partition(items).is_empty()) continue;
    if (pending.page_bytes + items.size() <= kMaxRetainedBytes) {
      pending.page_bytes += items.size();
      pending.pages.push_back(std::move(items));
      continue;
    }
    if (const auto list_ids = list_copied_lists(*statement.table, items); !list_ids.empty()) {
      const ByteBuffer tombstone(cursor.get_tombstone());
      const ByteBuffer changes =
          select_column_changes(merge_parts(partition, {&tombstone, 1}), items, list_ids);
      items = merge_parts(renew_items(changes, times), {&items, 1});
    }
    CO_RETURN_IF_ERROR(co_await store_items(statement, target, items));
  }
  pending.tombstones.push_back(cursor.take_tombstone());
  co_return Result<>();
}

// Every quorum must have these items before it has the tombstone or the statement.
Task<Result<>> LateWriteReplay::store_items(const TableMutation& write, const TableSchema& target,
                                            Bytes items) {
  PartitionKey key = write.mutation.key;
  key.table_id = target.table_id;
  const ByteBuffer partition = convert_column_ids(*write.table, target, items).partition;
  co_return co_await coordinator_.write(*write.replica_map, {key, partition},
                                        {.consistency = ConsistencyLevel::each_quorum,
                                         .deadline = get_deadline(),
                                         .creation_time = get_copy_times().now,
                                         .is_replay = true});
}

CopyTimes LateWriteReplay::get_copy_times() const {
  return make_copy_times(std::max(time_->get_seconds(), creation_time_), purge_margin_);
}

}  // namespace widecore::cql
