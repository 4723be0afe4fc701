#include "server/legacy_key_mover.h"

#include "backup/partition_restorer.h"
#include "backup/table_selection.h"
#include "cluster/cluster_service.h"
#include "model/features.h"
#include "model/merge.h"
#include "model/omitted_cells.h"
#include "model/partition_writer.h"
#include "replication/coordinator.h"
#include "replication/messages/read_view.h"
#include "runtime/unix_time.h"
#include "server/node.h"

namespace widecore::server {
namespace {

constexpr Duration kRetryDelay = 1s;
// Each attempt reads the whole row, which delays the other requests of its cores.
constexpr Duration kLargeRowRetryDelay = 1min;
constexpr Duration kRequestTimeout = 10s;
// A view ends at the deadline of its first read, so this bounds the size of a partition.
constexpr Duration kViewTimeout = 30min;

// Reads and writes one definition of a table at ALL. Replicas refuse the reads once the table
// has other columns or another stage, so a delayed copy cannot read the final tombstones.
class TableClient {
 public:
  // `table` must be that of the present metadata.
  TableClient(CoreServices& services, backup::BackupContext& context, const TableSchema& table)
      : context_(context),
        coordinator_(*services.coordinator),
        table_(table),
        replica_map_(services.cluster->get_metadata()->find_replica_map(table.keyspace)),
        schema_epoch_(services.cluster->get_metadata()->get_epoch()) {}

  Task<Result<ScanResult>> scan_keys(Token first_token, Bytes after_key) {
    const ScanCommand command{.table_id = table_.table_id,
                              .first_token = first_token,
                              .after_key = after_key,
                              .slice = {.row_limit = 1},
                              .now = get_wall_seconds()};
    co_return co_await coordinator_.scan(*replica_map_, command, make_options());
  }

  // Tombstones and expired cells are copied too, because they must still hide delayed writes.
  Task<Result<>> copy_partition(Bytes source_key, Bytes target_key) {
    CO_ASSIGN_OR_RETURN(
        const backup::PartitionConverter converter,
        backup::PartitionConverter::create(Schema(), table_, table_, /*is_same_table=*/true,
                                           /*skips_missing_columns=*/false));
    backup::PartitionRestorer restorer(context_, /*min_expiry=*/0);
    restorer.begin_partition(table_, converter, std::string(target_key));
    replication::ReadView view;
    Result<> status = co_await read_parts(make_key(source_key), view, restorer);
    coordinator_.close_view(compute_token(source_key), view);
    if (status) status = co_await restorer.finish_partition();
    const Result<> write_status = co_await restorer.wait_for_writes();
    CO_RETURN_IF_ERROR(status);
    CO_RETURN_IF_ERROR(write_status);
    if (restorer.get_oversized_partition().empty()) co_return Result<>();
    co_return make_error(ErrorCode::invalid_argument, "a value is too large to be copied: {}",
                         restorer.get_oversized_partition());
  }

  Task<Result<>> delete_partition(Bytes key) {
    ByteBuffer partition;
    append_header(partition, {Tombstone{kRetiredKeyTimestamp, get_wall_seconds()}});
    co_return co_await coordinator_.write(*replica_map_, {make_key(key), partition},
                                          make_options());
  }

 private:
  PartitionKey make_key(Bytes key) const { return {table_.table_id, compute_token(key), key}; }

  replication::RequestOptions make_options(Duration timeout = kRequestTimeout) const {
    return {.consistency = ConsistencyLevel::all,
            .deadline = get_monotonic_time() + timeout,
            .creation_time = get_wall_seconds(),
            .schema_epoch = schema_epoch_};
  }

  Task<Result<>> read_parts(PartitionKey key, replication::ReadView& view,
                            backup::PartitionRestorer& restorer) {
    replication::RequestOptions options = make_options(kViewTimeout);
    options.view = &view;
    ReadCommand command{.key = key, .now = get_wall_seconds(), .bypass_cache = true};
    ByteBuffer unread_ranges;
    while (true) {
      CO_ASSIGN_OR_RETURN(ReadResult result,
                          co_await coordinator_.read(*replica_map_, command, options));
      if (view.is_lost)
        co_return make_error(ErrorCode::timeout, "the view of the partition at token {} was lost",
                             key.token);
      if (has_placeholders(result.partition)) {
        co_return make_error(ErrorCode::invalid_argument,
                             "the partition with token {} has a row of more than {} bytes, which "
                             "cannot be copied; make the row smaller",
                             key.token, kMaxResultBytes);
      }
      CO_RETURN_IF_ERROR(co_await restorer.add_part(std::move(result.partition)));
      if (!result.has_more) co_return Result<>();
      unread_ranges.clear();
      append_range(unread_ranges, {.start = result.resume_position});
      command.slice.ranges = unread_ranges;
    }
  }

  backup::BackupContext& context_;
  replication::Coordinator& coordinator_;
  const TableSchema& table_;
  const std::shared_ptr<const ReplicaMap> replica_map_;
  const MetadataEpoch schema_epoch_;
};

std::shared_ptr<const TableSchema> find_unfinished_table(const Schema& schema) {
  for (const auto& table : backup::list_tables(schema)) {
    if (get_legacy_key_stage(*table) < LegacyKeyStage::deleted) return table;
  }
  return nullptr;
}

bool is_first_ring_member(const cluster::ClusterMetadata& metadata) {
  const auto& nodes = metadata.get_nodes();
  const auto first = std::ranges::find_if(nodes, &cluster::NodeInfo::is_in_next_ring);
  return first != nodes.end() && first->id == metadata.get_local_node().id;
}

}  // namespace

LegacyKeyMover::LegacyKeyMover(CoreServices& services, backup::BackupContext& context)
    : services_(services), context_(context) {
  spawn(SchedulingClass::scan, run_loop());
}

std::optional<std::string> LegacyKeyMover::describe_progress() const {
  if (!cursor_) return std::nullopt;
  return fmt::format(
      "is moving the partition keys with omitted fields in table {}, at token {}{}{}",
      cursor_->table_name, cursor_->token,
      cursor_->last_error.empty() ? "" : ", which needs all replicas: ", cursor_->last_error);
}

Task<> LegacyKeyMover::run_loop() {
  while (true) {
    const auto metadata = services_.cluster->get_metadata();
    if (is_feature_enabled(metadata->get_schema(), Feature::legacy_key_migration)) {
      std::shared_ptr<const TableSchema> table = find_unfinished_table(metadata->get_schema());
      if (table == nullptr) break;
      if (is_first_ring_member(*metadata)) {
        const Result<> status = co_await complete_stage(std::move(table));
        if (status) continue;
        cursor_.value().last_error = status.error().message;
        if (status.error().code == ErrorCode::invalid_argument)
          co_await sleep_for(kLargeRowRetryDelay);
      } else {
        cursor_.reset();
      }
    }
    co_await sleep_for(kRetryDelay);
  }
  cursor_.reset();
}

Task<Result<>> LegacyKeyMover::complete_stage(std::shared_ptr<const TableSchema> table) {
  using enum LegacyKeyStage;
  const LegacyKeyStage stage = table->legacy_key_stage;
  if (!cursor_ || cursor_->table_id != table->table_id || cursor_->stage != stage) {
    cursor_ = Cursor{table->table_id, stage, backup::format_table_name(*table)};
  }
  if (stage == stored) co_return co_await enter_stage(*table, copying);
  // The change that began the stage may have timed out before all replicas had it.
  CO_RETURN_IF_ERROR(co_await enter_stage(*table, stage));
  const Schema& schema = services_.cluster->get_metadata()->get_schema();
  CO_RETURN_IF_ERROR(backup::check_table_is_unchanged(schema, *table, "the move"));
  table = schema.find_table(table->keyspace, table->name);
  CO_RETURN_IF_ERROR(co_await process_partitions(*table));
  const size_t partition_count = cursor_.value().legacy_partition_count;
  log_info("{} {} partitions of table {} whose key has an omitted field",
           stage == copying ? "copied" : "deleted", partition_count,
           backup::format_table_name(*table));
  if (stage == copied) co_return co_await enter_stage(*table, deleted);
  co_return co_await enter_stage(*table, partition_count == 0 ? absent : copied);
}

Task<Result<>> LegacyKeyMover::enter_stage(const TableSchema& table, LegacyKeyStage stage) {
  return services_.cluster->change_schema(SetLegacyKeyStage{
      {table.keyspace, table.name}, table.table_id, table.legacy_key_stage, stage});
}

Task<Result<>> LegacyKeyMover::process_partitions(const TableSchema& table) {
  TableClient client(services_, context_, table);
  Cursor& cursor = cursor_.value();
  while (true) {
    CO_ASSIGN_OR_RETURN(const ScanResult scan,
                        co_await client.scan_keys(cursor.token, cursor.after_key));
    for (const ScannedPartition& partition : scan.partitions) {
      if (const auto normalized_key = normalize_legacy_key(table, partition.key)) {
        CO_RETURN_IF_ERROR(co_await (table.legacy_key_stage == LegacyKeyStage::copying
                                         ? client.copy_partition(partition.key, *normalized_key)
                                         : client.delete_partition(partition.key)));
        ++cursor.legacy_partition_count;
      }
      cursor.token = partition.token;
      cursor.after_key = partition.key;
      cursor.last_error.clear();
      co_await yield_if_needed();
    }
    if (!scan.has_more) co_return Result<>();
  }
}

}  // namespace widecore::server
