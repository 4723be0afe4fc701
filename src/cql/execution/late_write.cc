#include "cql/execution/late_write.h"

#include "cluster/cluster_service.h"
#include "model/overriding_items.h"
#include "replication/coordinator.h"
#include "runtime/synchronization.h"
#include "storage/data_item.h"

namespace widecore::cql {
namespace {

constexpr size_t kMaxConcurrentReads = 16;

class OverridingItemReader {
 public:
  OverridingItemReader(ExecutionServices& services, replication::RequestOptions options,
                       size_t max_bytes, ValueArena& arena)
      : services_(services), options_(options), remaining_bytes_(max_bytes), arena_(arena) {
    // An item that the read misses stays missing, whatever the level of the write. This level
    // intersects the QUORUM and the LOCAL_QUORUM of every earlier write.
    options_.consistency = ConsistencyLevel::each_quorum;
  }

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
  const Bytes partition = source->mutation.partition;
  const ByteBuffer ranges = encode_written_ranges(partition);
  const TimestampRange timestamps{write.min_timestamp, storage::find_max_timestamp(partition)};
  // A read through the cache may omit old tombstones.
  ReadCommand command{.key = source->mutation.key,
                      .slice = {.ranges = ranges},
                      .now = options_.creation_time,
                      .bypass_cache = true};
  ByteBuffer unread_ranges;
  while (true) {
    CO_ASSIGN_OR_RETURN(const ReadResult result, co_await services_.coordinator.read(
                                                     *source->replica_map, command, options_));
    CO_ASSIGN_OR_RETURN(
        const ByteBuffer items,
        select_overriding_items(partition, timestamps, result.partition, options_.creation_time));
    CO_RETURN_IF_ERROR(add_mutations(write, *source->table, items));
    unread_ranges.clear();
    if (!result.has_more ||
        !intersect_ranges(ranges, {.start = result.resume_position}, unread_ranges)) {
      co_return Result<>();
    }
    command.slice.ranges = unread_ranges;
  }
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

}  // namespace widecore::cql
