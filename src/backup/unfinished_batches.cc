#include "backup/unfinished_batches.h"

#include "backup/backup_hold.h"
#include "backup/dropped_tables.h"
#include "backup/table_selection.h"
#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "convergence/purge/purge_gate.h"
#include "cql/execution/batch_log_rows.h"
#include "cql/execution/stored_batch.h"
#include "model/features.h"
#include "rpc/rpc_service.h"
#include "runtime/unix_time.h"
#include "storage/store.h"

namespace widecore::backup {
namespace {

constexpr size_t kRecordBytes = 128_KiB;
constexpr Duration kQueryTimeout = 2s;

struct SavedBatchQuery {
  static constexpr rpc::Verb kVerb{248, rpc::Lane::control, SchedulingClass::system};
  using Response = bool;

  TableId table_id;
  WIDECORE_FIELDS(table_id)
};

// Returns the buckets of the log of `keyspace` that this node replicates. Any other bucket may have
// a record whose deletion went to other nodes. A dropped log has a `saved_origin`.
std::vector<std::string> list_local_buckets(const cluster::ClusterMetadata& metadata,
                                            const std::optional<SnapshotOrigin>& saved_origin,
                                            const std::string& keyspace) {
  const auto is_replica = [&](Token token) {
    if (saved_origin) return saved_origin->has_replicated_token(keyspace, token);
    const auto replica_map = metadata.find_replica_map(keyspace);
    return std::ranges::count(replica_map->get_replicas(token), metadata.get_local_node_id()) != 0;
  };
  std::vector<std::string> keys;
  for (int bucket = 0; bucket < cql::kBucketCount; ++bucket) {
    std::string key = cql::make_bucket_key(bucket);
    if (is_replica(compute_token(key))) keys.push_back(std::move(key));
  }
  return keys;
}

using BatchVisitor = absl::FunctionRef<Task<Result<>>(const cql::StoredBatch&)>;

Task<Result<>> visit_bucket(BackupContext& context, PartitionKey bucket, BatchVisitor visit_batch) {
  ByteBuffer ranges;
  // The rows with negative times are completed batches.
  cql::append_time_range(ranges, 0);
  while (true) {
    const ReadCommand command{.key = bucket,
                              .slice = {.ranges = ranges},
                              .now = get_wall_seconds(),
                              .bypass_cache = true};
    ReadResult result;
    CO_RETURN_IF_ERROR(co_await run_on_owning_core(context.get_services(), bucket.token, [&] {
      return context.get_services().store.read_partition(command, result,
                                                         storage::LostSpanPolicy::ignore);
    }));
    for (EntryCursor entry(parse_partition(result.partition).entries); entry.is_valid();
         entry.advance()) {
      Cell cell;
      if (!entry.is_row() || !entry.get_row().get_cells().read_next(cell)) continue;
      CO_ASSIGN_OR_RETURN(const cql::StoredBatch batch, co_await cql::decode_batch(cell.value));
      CO_RETURN_IF_ERROR(co_await visit_batch(batch));
    }
    if (!result.has_more) co_return Result<>();
    const ByteBuffer previous_ranges = std::exchange(ranges, {});
    intersect_ranges(previous_ranges, {.start = result.resume_position}, ranges);
    co_await yield_if_needed();
  }
}

// Visits this node's records of `log`. `saved_schema` is null unless `metadata` has dropped it.
Task<Result<>> visit_local_records(BackupContext& context, const cluster::ClusterMetadata& metadata,
                                   const TableSchema& log, const Schema* saved_schema,
                                   BatchVisitor visit_batch) {
  std::optional<SnapshotOrigin> saved_origin;
  if (saved_schema != nullptr) {
    saved_origin = co_await describe_origin(metadata, *saved_schema, "", 0);
  }
  for (const std::string& key : list_local_buckets(metadata, saved_origin, log.keyspace)) {
    CO_RETURN_IF_ERROR(
        co_await visit_bucket(context, {log.table_id, compute_token(key), key}, visit_batch));
  }
  co_return Result<>();
}

// Afterwards the stores have each record that was accepted before `epoch`.
Task<> wait_for_accepted_records(BackupContext& context, MetadataEpoch epoch) {
  co_await run_on_all_cores([&]() -> Task<> {
    const BackupServices& services = context.get_services();
    co_await services.cluster.wait_for_epoch(epoch, kNoDeadline);
    co_await services.store.wait_for_accepted_writes();
  });
}

// A dropped log is not replayed. So if a table of `batch` has outlived it, only the row in that
// table's keyspace decides whether the batch is applied.
Task<bool> has_surviving_table(const cql::StoredBatch& batch, const DroppedBatchLog& log) {
  for (const cql::StoredMutation& mutation : batch.mutations) {
    co_await yield_if_needed();
    if (std::ranges::binary_search(log.surviving_table_ids, mutation.table_id)) co_return true;
  }
  co_return false;
}

class BatchFileWriter {
 public:
  BatchFileWriter(Snapshot& snapshot, const TableSchema& table)
      : snapshot_(snapshot),
        table_id_(table.table_id),
        rule_{.dropped_columns = convergence::list_dropped_columns(table)} {}

  // Adds the table's mutations.
  Task<Result<>> add_batch(const cql::StoredBatch& batch) {
    for (const cql::StoredMutation& mutation : batch.mutations) {
      co_await yield_if_needed();
      if (mutation.table_id != table_id_) continue;
      ByteBuffer partition = clean_partition(parse_partition(mutation.partition), rule_);
      if (parse_partition(partition).is_empty()) continue;
      record_bytes_ += sizeof(TableId) + mutation.key.size() + partition.size();
      record_.parts.push_back({table_id_, std::string(mutation.key), std::move(partition)});
      if (record_bytes_ >= kRecordBytes) CO_RETURN_IF_ERROR(co_await append_record());
    }
    co_return Result<>();
  }

  Task<Result<>> finish_file() {
    if (record_bytes_ != 0) CO_RETURN_IF_ERROR(co_await append_record());
    if (!file_) co_return Result<>();
    snapshot_.manifest.batch_file_sizes = {file_->get_offset()};
    // The mutations may have any token, and are dated like the rest of the snapshot.
    snapshot_.manifest.origin->batch_ranges = {ReplicatedRange()};
    snapshot_.manifest.origin->batch_table_ids = {table_id_};
    CO_RETURN_IF_ERROR(co_await file_->sync_data());
    co_return co_await sync_directory(snapshot_.directory);
  }

 private:
  Task<Result<>> append_record() {
    if (!file_) {
      CO_ASSIGN_OR_RETURN(file_, co_await SnapshotFile<SnapshotBatchRecord>::create(snapshot_, 0));
    }
    record_bytes_ = 0;
    co_return co_await file_->append_record(std::exchange(record_, {}));
  }

  Snapshot& snapshot_;
  const TableId table_id_;
  const CleanupRule rule_;
  std::optional<SnapshotFile<SnapshotBatchRecord>> file_;  // Created for the first record.
  SnapshotBatchRecord record_;
  size_t record_bytes_ = 0;
};

}  // namespace

Task<Result<>> save_unfinished_batches(BackupContext& context, const DroppedTableService& service,
                                       Snapshot& snapshot) {
  const Schema& saved_schema = snapshot.manifest.schema;
  if (cql::list_batch_logs(saved_schema).empty()) co_return Result<>();
  const auto metadata = context.get_services().cluster.get_metadata();
  const auto table = list_tables(saved_schema).front();
  // A batch over several keyspaces may have only the record of another one, which may have been
  // dropped since.
  std::vector<DroppedBatchLog> dropped_logs;
  for (const DroppedBatchLog& log : service.get_batch_logs()) {
    if (std::ranges::count(log.pending_table_ids, table->table_id) != 0)
      dropped_logs.push_back(log);
  }
  co_await wait_for_accepted_records(context, metadata->get_epoch());
  BatchFileWriter writer(snapshot, *table);
  for (const auto& log : cql::list_batch_logs(metadata->get_schema())) {
    CO_RETURN_IF_ERROR(co_await visit_local_records(
        context, *metadata, *log, nullptr,
        [&](const cql::StoredBatch& batch) { return writer.add_batch(batch); }));
  }
  for (const DroppedBatchLog& log : dropped_logs) {
    const auto add_batch = [&](const cql::StoredBatch& batch) -> Task<Result<>> {
      if (co_await has_surviving_table(batch, log)) co_return Result<>();
      co_return co_await writer.add_batch(batch);
    };
    CO_RETURN_IF_ERROR(co_await visit_local_records(context, *metadata, *log.get_table(),
                                                    log.schema.get(), add_batch));
  }
  co_return co_await writer.finish_file();
}

Task<Result<>> mark_snapshots_with_lost_records(BackupContext& context,
                                                const DroppedBatchLog& log) {
  const auto metadata = context.get_services().cluster.get_metadata();
  CO_ASSIGN_OR_RETURN(std::vector<Snapshot> snapshots,
                      co_await load_all_snapshots(context.data_directory));
  std::erase_if(snapshots, [&](const Snapshot& snapshot) {
    const std::optional<SnapshotOrigin>& origin = snapshot.manifest.origin;
    return !origin || !origin->is_automatic() || snapshot.manifest.batch_file_sizes.empty() ||
           origin->cluster_id != metadata->get_topology().cluster_id;
  });
  if (snapshots.empty()) co_return Result<>();
  co_await wait_for_accepted_records(context, metadata->get_epoch());
  std::set<TableId> table_ids;
  const auto add_table_ids = [&](const cql::StoredBatch& batch) -> Task<Result<>> {
    if (!co_await has_surviving_table(batch, log)) co_return Result<>();
    for (const cql::StoredMutation& mutation : batch.mutations) {
      co_await yield_if_needed();
      table_ids.insert(mutation.table_id);
    }
    co_return Result<>();
  };
  // An unreadable log may have a record of any table.
  const Result<> read_status = co_await visit_local_records(context, *metadata, *log.get_table(),
                                                            log.schema.get(), add_table_ids);
  for (Snapshot& snapshot : snapshots) {
    const auto table = list_tables(snapshot.manifest.schema).front();
    if (read_status && !table_ids.contains(table->table_id)) continue;
    snapshot.manifest.origin->hold_change_count = SnapshotOrigin::kMissingHold;
    snapshot.manifest.origin->batch_keyspaces.insert(table->keyspace);
    CO_RETURN_IF_ERROR(co_await write_snapshot_manifest(snapshot));
    log_warning(
        "snapshot {} may have parts of logged batches whose records the drop of keyspace {} has "
        "removed",
        snapshot.directory, log.get_table()->keyspace);
  }
  co_return Result<>();
}

void register_saved_batch_handler(BackupContext& context, const DroppedTableService& service) {
  context.get_services().rpc.register_call_handler<SavedBatchQuery>(
      [&service](rpc::Endpoint, SavedBatchQuery query) -> Task<Result<bool>> {
        co_return co_await service.wait_for_snapshot(query.table_id,
                                                     get_monotonic_time() + kQueryTimeout / 2);
      });
}

Task<Result<>> check_batches_are_saved(BackupContext& context, TableId table_id,
                                       std::string log_keyspace, Token bucket_token) {
  const BackupServices& services = context.get_services();
  const auto metadata = services.cluster.get_metadata();
  const auto replica_map = metadata->find_replica_map(log_keyspace);
  if (replica_map == nullptr ||
      !is_feature_enabled(metadata->get_schema(), Feature::backup_holds)) {
    co_return Result<>();
  }
  // The other replicas may have refused the record, and got it by catch-up after their snapshots.
  const auto query_replica = [&](NodeId id) -> Task<Result<>> {
    const cluster::NodeInfo& node = metadata->get_node(id);
    if (id == metadata->get_local_node_id() || services.cluster.is_node_up(id)) {
      const Result<bool> is_saved = co_await services.rpc.call(
          node.get_endpoint(), SavedBatchQuery{table_id}, get_monotonic_time() + kQueryTimeout);
      if (is_saved.value_or(false)) co_return Result<>();
    }
    co_return make_error(ErrorCode::not_ready,
                         "a logged batch has written the dropped or truncated table id {}, whose "
                         "snapshot replica {} of its record may not have written; the admin "
                         "command list-snapshots shows the pending ones",
                         table_id, format_ip_address(node.address.ip));
  };
  std::vector<Task<Result<>>> queries;
  for (const NodeId id : replica_map->get_replicas(bucket_token)) {
    queries.push_back(query_replica(id));
  }
  co_return co_await when_all_succeed(std::move(queries));
}

}  // namespace widecore::backup
