#include "cql/execution/batch_log.h"

#include <algorithm>

#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "cql/execution/execution_services.h"
#include "cql/parser/parser.h"
#include "model/cql_text.h"
#include "model/key_codec.h"
#include "model/partition_writer.h"
#include "replication/coordinator.h"
#include "runtime/cross_core.h"
#include "runtime/unix_time.h"

namespace widecore::cql {
namespace {

// Rows ascend by time, so a replay skips the tombstones of the batches that it has seen.
constexpr std::string_view kTableDefinition =
    "(bucket tinyint, time bigint, nonce bigint, mutations blob, PRIMARY KEY (bucket, time, "
    "nonce)) "
    "WITH gc_grace_seconds = 0";
constexpr int kBucketCount = 256;
constexpr Duration kReplayInterval = 5s;
// A younger batch is usually still being applied by its coordinator.
constexpr Duration kReplayDelay = 5s;
// A row may arrive this long after its time, and still be found by the next pass.
constexpr Duration kArrivalMargin = 60s;
// Every this many passes reads all rows, which finds those that arrived later still.
constexpr int kPassesPerFullPass = 120;

void append_number_component(ByteBuffer& position, int64_t number) {
  char bytes[sizeof(number)];
  store_big_endian(bytes, number);
  append_key_component(position, {TypeKind::bigint}, /*is_descending=*/false,
                       {bytes, sizeof(bytes)});
}

// The cell and the tombstone of a row have one timestamp, so the tombstone always wins.
constexpr Timestamp kRowTimestamp = 0;

ByteBuffer encode_row(Bytes position, std::span<Cell> cells, Tombstone tombstone) {
  ByteBuffer partition;
  append_header(partition);
  EntryWriter writer(partition);
  writer.append_row(position, {}, cells, tombstone);
  writer.finish();
  return partition;
}

}  // namespace

struct BatchLog::StoredMutation {
  Bytes keyspace;
  Bytes table;
  TableId table_id = 0;
  Bytes key;
  Bytes partition;
  WIDECORE_FIELDS(keyspace, table, table_id, key, partition)
};

struct BatchLog::StoredBatch {
  WallSeconds creation_time = 0;
  std::vector<StoredMutation> mutations;
  WIDECORE_FIELDS(creation_time, mutations)
};

BatchLog::BatchLog(cluster::ClusterService& cluster, replication::Coordinator& coordinator,
                   const QueryOptions& options)
    : cluster_(cluster), coordinator_(coordinator), write_timeout_(options.write_timeout) {
  spawn(SchedulingClass::catch_up, replay_periodically());
}

ConsistencyLevel BatchLog::raise_consistency(ConsistencyLevel requested) {
  if (requested == ConsistencyLevel::local_one) return ConsistencyLevel::local_quorum;
  return requested <= ConsistencyLevel::one ? ConsistencyLevel::quorum : requested;
}

replication::RequestOptions BatchLog::make_background_options() const {
  return {.deadline = get_monotonic_time() + write_timeout_, .creation_time = get_wall_seconds()};
}

Task<Result<std::shared_ptr<const TableSchema>>> BatchLog::ensure_table(std::string keyspace) {
  const auto find_table = [&] {
    return cluster_.get_metadata()->get_schema().find_table(keyspace, kBatchLogTableName);
  };
  if (auto table = find_table()) co_return table;
  CO_ASSIGN_OR_RETURN(
      const ParsedStatement create,
      parse_statement(fmt::format("CREATE TABLE {}.{} {}", format_identifier(keyspace),
                                  kBatchLogTableName, kTableDefinition)));
  const Result<> status =
      co_await cluster_.change_schema(std::get<SchemaStatement>(create.statement).change);
  if (auto table = find_table()) co_return table;
  co_return make_error(ErrorCode::unavailable, "cannot create the batch log of keyspace {}: {}",
                       keyspace, status ? "the keyspace was dropped" : status.error().message);
}

Task<Result<>> BatchLog::write_row(const Record& record, Bytes partition,
                                   replication::RequestOptions options) {
  const auto replica_map = cluster_.get_metadata()->find_replica_map(record.keyspace);
  if (replica_map == nullptr)
    co_return make_invalid_error("keyspace {} was dropped", record.keyspace);
  const PartitionKey key{record.table_id, compute_token(record.bucket_key), record.bucket_key};
  co_return co_await coordinator_.write(*replica_map, {key, partition}, options);
}

Task<Result<BatchLog::Record>> BatchLog::store_batch(std::span<const TableMutation> mutations,
                                                     replication::RequestOptions options) {
  const TableMutation& most_replicated =
      *std::ranges::max_element(mutations, {}, [](const TableMutation& item) {
        return item.replica_map->get_settings().get_total_factor();
      });
  CO_ASSIGN_OR_RETURN(const auto table, co_await ensure_table(most_replicated.table->keyspace));
  StoredBatch batch{.creation_time = options.creation_time};
  for (const TableMutation& item : mutations) {
    batch.mutations.push_back({item.table->keyspace, item.table->name, item.mutation.key.table_id,
                               item.mutation.key.bytes, item.mutation.partition});
  }
  ByteBuffer position;
  append_number_component(position, get_wall_microseconds());
  append_number_component(position, static_cast<int64_t>(get_random()()));
  position.push_back(kRowSuffix);
  Record record{table->keyspace, table->table_id,
                std::string(1, static_cast<char>(get_random().draw_below(kBucketCount))),
                std::string(position.view())};
  const ByteBuffer value = serialize(batch);
  Cell cell{.column_id = table->columns.back().id, .liveness = {kRowTimestamp}, .value = value};
  CO_RETURN_IF_ERROR(co_await write_row(record, encode_row(position, {&cell, 1}, {}), options));
  co_return record;
}

Task<Result<>> BatchLog::delete_record(Record record) {
  const replication::RequestOptions options = make_background_options();
  co_return co_await write_row(
      record, encode_row(record.position, {}, {kRowTimestamp, options.creation_time}), options);
}

Task<Result<>> BatchLog::replay_mutation(const StoredMutation& stored, WallSeconds creation_time) {
  const auto metadata = cluster_.get_metadata();
  const auto table = metadata->get_schema().find_table(stored.keyspace, stored.table);
  if (table == nullptr || table->table_id != stored.table_id) {
    if (stored.table_id < metadata->get_schema().next_table_id) co_return Result<>();
    co_return make_error(ErrorCode::not_ready, "table id {} is not known yet", stored.table_id);
  }
  const auto replica_map = metadata->find_replica_map(stored.keyspace);
  const Mutation mutation{{stored.table_id, compute_token(stored.key), stored.key},
                          stored.partition};
  replication::RequestOptions options = make_background_options();
  options.creation_time = creation_time;
  const Result<> status = co_await coordinator_.write(*replica_map, mutation, options);
  if (status || status.error().code != ErrorCode::replica_failure) co_return status;

  // The replicas may refuse the mutation as older than their purge fence. It is still safe as a new
  // one while no later tombstone can have been purged, if every replica gets it.
  options = make_background_options();
  if (int64_t{options.creation_time} - creation_time < table->options.gc_grace_seconds) {
    options.consistency = ConsistencyLevel::all;
    co_return co_await coordinator_.write(*replica_map, mutation, options);
  }
  if (std::chrono::seconds(int64_t{options.creation_time} - creation_time) < 24h) co_return status;
  log_warning("discarding a mutation of table {}.{} from a logged batch of time {}: {}",
              stored.keyspace, stored.table, creation_time, status.error().message);
  discarded_mutation_count_.increment();
  co_return Result<>();
}

Task<Result<>> BatchLog::replay_batch(Record record, Bytes encoded_batch) {
  CO_ASSIGN_OR_RETURN(const StoredBatch batch, deserialize<StoredBatch>(encoded_batch));
  for (const StoredMutation& mutation : batch.mutations) {
    CO_RETURN_IF_ERROR(co_await replay_mutation(mutation, batch.creation_time));
  }
  replayed_batch_count_.increment();
  co_return co_await delete_record(std::move(record));
}

// The read repairs the row to a quorum first, so a replay that has begun is always completed.
Task<Result<>> BatchLog::replay_bucket(Record record, const ReplicaMap& replica_map, Bytes ranges) {
  ReadCommand command{.key = {record.table_id, compute_token(record.bucket_key), record.bucket_key},
                      .slice = {.ranges = ranges},
                      .now = get_wall_seconds(),
                      .bypass_cache = true};
  Result<> status;
  ByteBuffer unread_ranges;
  while (true) {
    CO_ASSIGN_OR_RETURN(
        const ReadResult result,
        co_await coordinator_.read(replica_map, command, make_background_options()));
    for (EntryCursor entry(parse_partition(result.partition).entries); entry.is_valid();
         entry.advance()) {
      Cell cell;
      if (!entry.is_row() || !entry.get_row().get_cells().read_next(cell)) continue;
      record.position = entry.get_position();
      if (Result<> outcome = co_await replay_batch(record, cell.value); !outcome) status = outcome;
    }
    if (!result.has_more) co_return status;
    unread_ranges.clear();
    intersect_ranges(ranges, {.start = result.resume_position}, unread_ranges);
    command.slice.ranges = unread_ranges;
    co_await yield_if_needed();
  }
}

Task<Result<>> BatchLog::replay_table(const TableSchema& table, int64_t first_time,
                                      int64_t end_time) {
  ByteBuffer start;
  ByteBuffer end;
  ByteBuffer ranges;
  append_number_component(start, first_time);
  append_number_component(end, end_time);
  append_range(ranges, {start, end});
  Result<> status;
  for (int bucket = 0; bucket < kBucketCount; ++bucket) {
    const auto metadata = cluster_.get_metadata();
    const auto replica_map = metadata->find_replica_map(table.keyspace);
    if (replica_map == nullptr) break;
    Record record{table.keyspace, table.table_id, std::string(1, static_cast<char>(bucket))};
    const Token token = compute_token(record.bucket_key);
    const NodeId node = metadata->get_local_node_id();
    if (std::ranges::count(replica_map->get_replicas(token), node) == 0 ||
        metadata->get_owning_core(node, token) != get_core_id()) {
      continue;
    }
    if (Result<> outcome = co_await replay_bucket(std::move(record), *replica_map, ranges);
        !outcome) {
      status = outcome;
    }
    co_await yield_if_needed();
  }
  co_return status;
}

Task<> BatchLog::replay_periodically() {
  cluster::Epoch topology_epoch = 0;
  for (int pass_count = 0;; ++pass_count) {
    co_await sleep_for(kReplayInterval);
    const auto metadata = cluster_.get_metadata();
    const bool has_new_buckets = std::exchange(topology_epoch, metadata->get_topology().epoch) !=
                                 metadata->get_topology().epoch;
    if (has_new_buckets || pass_count % kPassesPerFullPass == 0) replayed_times_.clear();
    for (const auto& [name, keyspace] : metadata->get_schema().keyspaces) {
      const auto table = keyspace->tables.find(kBatchLogTableName);
      if (table == keyspace->tables.end()) continue;
      int64_t& replayed_time = replayed_times_[table->second->table_id];
      const int64_t end_time = get_wall_microseconds() - to_microseconds(kReplayDelay);
      if (const Result<> status = co_await replay_table(*table->second, replayed_time, end_time)) {
        replayed_time = end_time - to_microseconds(kArrivalMargin);
      } else {
        log_debug("replay of the batch log of keyspace {}: {}", name, status.error().message);
      }
    }
  }
}

}  // namespace widecore::cql
