#include "cql/execution/late_write.h"

#include "cluster/cluster_service.h"
#include "model/overriding_items.h"
#include "replication/coordinator.h"
#include "runtime/synchronization.h"
#include "runtime/unix_time.h"
#include "storage/data_item.h"

namespace widecore::cql {
namespace {

constexpr size_t kMaxConcurrentReads = 16;

// Reads the items that override `write` in its own table, from `min_timestamp` on.
class OverridingItemCursor {
 public:
  OverridingItemCursor(const TableMutation& write, Timestamp min_timestamp)
      : write_(write),
        timestamps_{min_timestamp, storage::find_max_timestamp(write.mutation.partition)},
        ranges_(encode_written_ranges(write.mutation.partition)) {}

  bool has_more_pages() const { return has_more_pages_; }
  Task<Result<ByteBuffer>> read_page(replication::Coordinator& coordinator,
                                     replication::RequestOptions options);

 private:
  const TableMutation& write_;
  const TimestampRange timestamps_;
  ByteBuffer ranges_;  // Those that are not read yet.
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
                            .now = options.creation_time,
                            .bypass_cache = true};
  CO_ASSIGN_OR_RETURN(const ReadResult result,
                      co_await coordinator.read(*write_.replica_map, command, options));
  ByteBuffer unread_ranges;
  has_more_pages_ = result.has_more &&
                    intersect_ranges(ranges_, {.start = result.resume_position}, unread_ranges);
  ranges_ = std::move(unread_ranges);
  co_return select_overriding_items(write_.mutation.partition, timestamps_, result.partition,
                                    options.creation_time);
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
  for (OverridingItemCursor cursor(*source, write.min_timestamp); cursor.has_more_pages();) {
    CO_ASSIGN_OR_RETURN(const ByteBuffer items,
                        co_await cursor.read_page(services_.coordinator, options_));
    CO_RETURN_IF_ERROR(add_mutations(write, *source->table, items));
  }
  co_return Result<>();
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

Task<Result<>> copy_overriding_items(replication::Coordinator& coordinator, TableMutation write,
                                     const TableSchema& target, Duration timeout) {
  const Timestamp min_timestamp = storage::find_min_timestamp(write.mutation.partition);
  if (min_timestamp > target.max_missed_timestamp) co_return Result<>();
  CO_RETURN_IF_ERROR(
      co_await coordinator.wait_for_table_release(target.table_id, get_monotonic_time() + timeout));
  PartitionKey key = write.mutation.key;
  key.table_id = target.table_id;
  for (OverridingItemCursor cursor(write, min_timestamp); cursor.has_more_pages();) {
    replication::RequestOptions options{.deadline = get_monotonic_time() + timeout,
                                        .creation_time = get_wall_seconds()};
    CO_ASSIGN_OR_RETURN(const ByteBuffer items, co_await cursor.read_page(coordinator, options));
    const ByteBuffer partition = convert_column_ids(*write.table, target, items).partition;
    if (parse_partition(partition).is_empty()) continue;
    options.deadline = get_monotonic_time() + timeout;
    options.is_replay = true;
    CO_RETURN_IF_ERROR(co_await coordinator.write(*write.replica_map, {key, partition}, options));
  }
  co_return Result<>();
}

}  // namespace widecore::cql
