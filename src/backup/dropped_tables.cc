#include "backup/dropped_tables.h"

#include <algorithm>

#include "backup/backup_context.h"
#include "backup/snapshot.h"
#include "backup/snapshot_erasure.h"
#include "backup/snapshot_format.h"
#include "backup/unfinished_batches.h"
#include "base/logging.h"
#include "cluster/clock/clock_gate.h"
#include "cluster/cluster_service.h"
#include "convergence/purge/purge_service.h"
#include "convergence/recovery/recovery_service.h"
#include "cql/execution/batch_log_rows.h"
#include "model/table_options.h"
#include "runtime/cross_core.h"
#include "runtime/metrics.h"
#include "runtime/preemptible_serialization.h"
#include "runtime/record_file.h"
#include "runtime/unix_time.h"
#include "storage/store.h"

namespace widecore::backup {
namespace {

constexpr RecordFormat kStateFormat{"WCDROPPD", 6};
constexpr Duration kSaveRetryDelay = 1s;
constexpr Duration kSnapshotRetryDelay = 1min;
constexpr Duration kWitnessRetryDelay = 1s;
constexpr Duration kObservationTimeout = 3s;
constexpr Duration kSnapshotPollInterval = 20ms;
// A snapshot that is still unwritten at this age is unlikely to end within a caller's deadline.
constexpr WallSeconds kMaxAwaitedSnapshotAgeSeconds = 10;

// Returns the ids in ascending order.
std::vector<TableId> list_table_ids(const Schema& schema) {
  std::vector<TableId> table_ids;
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    for (const auto& [name, table] : keyspace->tables) table_ids.push_back(table->table_id);
  }
  std::ranges::sort(table_ids);
  return table_ids;
}

// This node may have missed the last changes of `table`, which `schema` no longer has.
std::shared_ptr<const TableSchema> remove_dropped_columns(std::shared_ptr<const TableSchema> table,
                                                          const Schema& schema) {
  if (schema.type_history == nullptr) return table;
  const auto& ids_by_table = schema.type_history->dropped_column_ids;
  const auto dropped = std::ranges::find_if(
      ids_by_table, [&](const auto& entry) { return entry.first == table->table_id; });
  if (dropped == ids_by_table.end()) return table;
  auto result = std::make_shared<TableSchema>(*table);
  for (const auto& [start, end] : dropped->second) {
    std::erase_if(result->columns, [&](const ColumnSchema& column) {
      return column.id >= start && column.id < end;
    });
  }
  result->static_count =
      std::ranges::count(result->columns, ColumnKind::static_column, &ColumnSchema::kind);
  return result;
}

DroppedTable describe_dropped_table(const Schema& last_schema, const KeyspaceSchema& keyspace,
                                    const std::shared_ptr<const TableSchema>& table,
                                    std::shared_ptr<const TableSchema> batch_log,
                                    WallSeconds drop_time) {
  Schema schema{.feature_level = last_schema.feature_level,
                .timestamp_floors = std::make_shared<TimestampFloors>(
                    last_schema.timestamp_floors->select_table(table->table_id))};
  KeyspaceSchema saved_keyspace{
      keyspace.name, keyspace.replication, {{table->name, table}}, keyspace.user_types};
  if (batch_log != nullptr) saved_keyspace.tables.emplace(kBatchLogTableName, std::move(batch_log));
  schema.keyspaces[keyspace.name] = std::make_shared<KeyspaceSchema>(std::move(saved_keyspace));
  return {table->table_id,
          fmt::format("dropped-{:.90}-{:.90}-{}", keyspace.name, table->name, table->table_id),
          drop_time, std::make_shared<Schema>(std::move(schema))};
}

// Returns whether `table` has changed.
bool apply_loss(DroppedTable& table, const convergence::Loss& loss) {
  if (!table.schema ||
      (loss.table_id != table.table_id && loss.table_id != convergence::Loss::kAllTables) ||
      std::ranges::count(table.lost_spans, loss.span) != 0) {
    return false;
  }
  table.intact_placement_epoch.reset();
  table.lost_spans.push_back(loss.span);
  return true;
}

}  // namespace

std::shared_ptr<const TableSchema> DroppedBatchLog::get_table() const {
  return cql::list_batch_logs(*schema).front();
}

std::optional<MetadataEpoch> find_intact_placement_epoch(BackupContext& context) {
  const BackupServices& services = context.get_services();
  const cluster::Topology& topology = services.cluster.get_metadata()->get_topology();
  if (topology.is_moving_data() || context.recovery.get_status().lost_span_count != 0) {
    return std::nullopt;
  }
  return topology.placement_epoch;
}

DroppedTableService::DroppedTableService(BackupContext& context) : context_(context) {
  convergence::RecoveryContext& recovery = context.recovery.get_context();
  startup_losses_ = recovery.state.losses;
  recovery.loss_listener = std::bind_front(&DroppedTableService::record_data_loss, this);
}

std::string DroppedTableService::get_state_path() const {
  return context_.data_directory + "/dropped_tables";
}

WallSeconds DroppedTableService::get_expiry_time(const DroppedTable& table) const {
  const int64_t start_time =
      cluster::postpone_start_time(table.drop_time, context_.clock.get_time_skips());
  return std::min<int64_t>(start_time + context_.dropped_table_retention.count(),
                           std::numeric_limits<WallSeconds>::max());
}

size_t DroppedTableService::count_pending_snapshots() const {
  return std::ranges::count_if(state_.tables,
                               [](const auto& table) { return table.schema != nullptr; });
}

bool DroppedTableService::is_snapshot_pending(TableId table_id) const {
  const auto table = std::ranges::find(state_.tables, table_id, &DroppedTable::table_id);
  return table != state_.tables.end() && table->schema != nullptr;
}

std::optional<NodeId> DroppedTableService::find_awaited_witness() const {
  if (awaited_witnesses_.empty()) return std::nullopt;
  return awaited_witnesses_.begin()->second;
}

bool DroppedTableService::is_snapshot_unverified(std::string_view name) const {
  return std::ranges::any_of(state_.tables, [&](const DroppedTable& table) {
    return table.schema && table.snapshot_name == name &&
           !verified_table_ids_.contains(table.table_id);
  });
}

Task<bool> DroppedTableService::wait_for_snapshot(TableId table_id, MonotonicTime deadline) const {
  while (true) {
    if (table_id < state_.schema.next_table_id &&
        !std::ranges::binary_search(list_table_ids(state_.schema), table_id)) {
      const auto table = std::ranges::find(state_.tables, table_id, &DroppedTable::table_id);
      if (table == state_.tables.end() || table->schema == nullptr) co_return true;
      const auto write_time = next_write_times_.find(table_id);
      if (write_time != next_write_times_.end() && write_time->second == MonotonicTime::max()) {
        co_return true;
      }
      if (get_wall_seconds() > table->drop_time + kMaxAwaitedSnapshotAgeSeconds) co_return false;
    }
    if (get_monotonic_time() >= deadline) co_return false;
    co_await sleep_for(kSnapshotPollInterval);
  }
}

Task<Result<>> DroppedTableService::start_service() {
  Result<State> state = co_await load_record_file<State>(kStateFormat, get_state_path());
  if (state) {
    state_ = std::move(*state);
  } else if (state.error().code == ErrorCode::corruption) {
    log_warning("{}; earlier snapshots of dropped tables will not expire", state.error().message);
  } else if (state.error().code != ErrorCode::not_found) {
    co_return std::unexpected(state.error());
  }
  cluster::ClusterService& cluster = context_.get_services().cluster;
  apply_metadata(*cluster.get_metadata());
  const std::vector<convergence::Loss> losses = *std::exchange(startup_losses_, std::nullopt);
  for (const convergence::Loss& loss : losses) record_data_loss(loss);
  cluster.add_metadata_listener([this](const auto& old_metadata, const auto& metadata) {
    if (&old_metadata.get_schema() != &metadata.get_schema() ||
        metadata.get_topology().placement_epoch != state_.placement_epoch) {
      apply_metadata(metadata);
    }
  });
  register_metric_function("widecore_pending_snapshots",
                           "Dropped or truncated tables whose snapshot is not written yet.",
                           [this] { return count_pending_snapshots(); });
  register_saved_batch_handler(context_, *this);
  register_snapshot_digest_handler(context_, *this);
  spawn(SchedulingClass::system, run_publication_loop());
  spawn(SchedulingClass::scan, run_snapshot_loop());
  co_return Result<>();
}

void DroppedTableService::apply_metadata(const cluster::ClusterMetadata& metadata) {
  const Schema& schema = metadata.get_schema();
  std::optional<MetadataEpoch> intact_epoch = find_intact_placement_epoch(context_);
  if (intact_epoch != state_.placement_epoch) intact_epoch.reset();
  state_.placement_epoch = metadata.get_topology().placement_epoch;
  const std::vector<TableId> live_ids = list_table_ids(schema);
  // Slow clocks must not shorten the retention.
  const WallSeconds drop_time =
      std::max(get_wall_seconds(), context_.clock.get_retention_start_seconds());
  const auto needs_snapshot = [&](const TableSchema& table) {
    return table.table_id < schema.next_table_id &&
           !std::ranges::binary_search(live_ids, table.table_id) &&
           table.name != kBatchLogTableName && allows_auto_snapshot(table.options) &&
           context_.dropped_table_retention != 0s &&
           std::ranges::count(state_.tables, table.table_id, &DroppedTable::table_id) == 0;
  };
  for (const auto& [keyspace_name, keyspace] : state_.schema.keyspaces) {
    for (const auto& [name, table] : keyspace->tables) {
      if (!needs_snapshot(*table)) continue;
      auto batch_log = state_.schema.find_table(keyspace_name, kBatchLogTableName);
      if (batch_log == nullptr) batch_log = schema.find_table(keyspace_name, kBatchLogTableName);
      state_.tables.push_back(describe_dropped_table(state_.schema, *keyspace,
                                                     remove_dropped_columns(table, schema),
                                                     std::move(batch_log), drop_time));
      state_.tables.back().intact_placement_epoch = intact_epoch;
      // Until the service has started, the verification may have been of a schema without the
      // table.
      if (!startup_losses_ && context_.recovery.get_status().is_verified) {
        verified_table_ids_.insert(table->table_id);
      }
      for (const convergence::Loss& loss : context_.recovery.get_context().state.losses) {
        apply_loss(state_.tables.back(), loss);
      }
      has_new_tables_.set();
    }
  }
  add_dropped_batch_logs(schema);
  state_.schema = {.keyspaces = schema.keyspaces,
                   .next_table_id = schema.next_table_id,
                   .feature_level = schema.feature_level,
                   .timestamp_floors = schema.timestamp_floors};
  has_unpublished_change_.set();
}

void DroppedTableService::add_dropped_batch_logs(const Schema& schema) {
  const auto add_logs = [&](const Schema& earlier_schema) {
    for (const auto& log : cql::list_batch_logs(earlier_schema)) {
      const auto live_log = schema.find_table(log->keyspace, kBatchLogTableName);
      if (log->table_id >= schema.next_table_id ||
          (live_log != nullptr && live_log->table_id == log->table_id) ||
          std::ranges::any_of(state_.batch_logs, [&](const DroppedBatchLog& known_log) {
            return known_log.get_table()->table_id == log->table_id;
          })) {
        continue;
      }
      Schema saved_schema{.feature_level = earlier_schema.feature_level};
      saved_schema.keyspaces[log->keyspace] = std::make_shared<KeyspaceSchema>(
          KeyspaceSchema{log->keyspace,
                         earlier_schema.find_keyspace(log->keyspace)->replication,
                         {{log->name, log}}});
      DroppedBatchLog dropped_log{std::make_shared<Schema>(std::move(saved_schema)),
                                  list_table_ids(schema)};
      for (const DroppedTable& table : state_.tables) {
        if (table.schema) dropped_log.pending_table_ids.push_back(table.table_id);
      }
      state_.batch_logs.push_back(std::move(dropped_log));
      has_new_tables_.set();
    }
  };
  add_logs(state_.schema);
  if (!startup_losses_) return;
  // Format version 5 has a dropped log only in the schemas of its keyspace's pending tables.
  for (const DroppedTable& table : state_.tables) {
    if (table.schema) add_logs(*table.schema);
  }
}

void DroppedTableService::release_batch_logs() {
  for (DroppedBatchLog& log : state_.batch_logs) {
    std::erase_if(log.pending_table_ids,
                  [&](TableId table_id) { return !is_snapshot_pending(table_id); });
  }
  std::erase_if(state_.batch_logs, [](const DroppedBatchLog& log) {
    return log.is_checked && log.pending_table_ids.empty();
  });
}

Task<> DroppedTableService::check_batch_logs() {
  for (const DroppedBatchLog& log : std::vector(state_.batch_logs)) {
    if (log.is_checked) continue;
    const Semaphore::Permit permit = co_await context_.snapshot_mutex.acquire();
    if (const Result<> result = co_await mark_snapshots_with_lost_records(context_, log); !result) {
      log_warning("batch log of the dropped keyspace {}, will retry: {}", log.get_table()->keyspace,
                  result.error().message);
      continue;
    }
    std::ranges::find(state_.batch_logs, log.schema, &DroppedBatchLog::schema)->is_checked = true;
    has_unpublished_change_.set();
  }
}

void DroppedTableService::record_data_loss(const convergence::Loss& loss) {
  if (startup_losses_) return startup_losses_->push_back(loss);
  ++loss_count_;
  for (DroppedTable& table : state_.tables) {
    if (apply_loss(table, loss)) has_unpublished_change_.set();
  }
}

Task<> DroppedTableService::run_publication_loop() {
  while (true) {
    co_await has_unpublished_change_.wait();
    has_unpublished_change_.reset();
    std::vector<TableId> table_ids = list_table_ids(state_.schema);
    for (const DroppedTable& table : state_.tables) {
      if (table.schema)
        std::ranges::copy(list_table_ids(*table.schema), std::back_inserter(table_ids));
    }
    release_batch_logs();
    for (const DroppedBatchLog& log : state_.batch_logs) {
      table_ids.push_back(log.get_table()->table_id);
    }
    const TableId next_table_id = state_.schema.next_table_id;
    ByteBuffer serialized = co_await serialize_preemptibly<TableSchema>(state_);
    // A full disk may refuse the state until the stores have discarded something.
    co_await run_on_all_cores(
        [&] { context_.get_services().store.retain_tables(table_ids, next_table_id); });
    const Result<> saved =
        co_await save_serialized_record(kStateFormat, get_state_path(), std::move(serialized));
    if (!saved) {
      log_warning("cannot save the dropped tables, will retry: {}", saved.error().message);
      co_await sleep_for(kSaveRetryDelay);
      has_unpublished_change_.set();
    }
  }
}

Task<> DroppedTableService::run_snapshot_loop() {
  for (bool was_verified = false;;) {
    has_new_tables_.reset();
    // A verified disk needs fewer witnesses.
    const bool is_verified = context_.recovery.get_status().is_verified;
    if (std::exchange(was_verified, is_verified) != is_verified) awaited_witnesses_.clear();
    // The check of a log precedes the snapshots of the tables that were dropped with it.
    std::vector<DroppedTable> tables = state_.tables;
    co_await check_batch_logs();
    for (DroppedTable& entry : tables) {
      const DroppedTable table = std::move(entry);  // Each iteration frees one schema.
      Result<> result;
      if (get_expiry_time(table) <= context_.clock.get_purge_seconds()) {
        result = co_await delete_expired_snapshot(table);
      } else if (table.schema && co_await consult_witnesses(table)) {
        result = co_await write_pending_snapshot(table.table_id, true);
      } else if (table.schema) {
        result = co_await write_unverified_snapshot(table);
      }
      if (!result) {
        log_warning("snapshot {}, will retry: {}", table.snapshot_name, result.error().message);
      }
    }
    const auto is_finished = [&](TableId table_id) { return !is_snapshot_pending(table_id); };
    std::erase_if(verified_table_ids_, is_finished);
    std::erase_if(awaited_witnesses_, [&](const auto& entry) { return is_finished(entry.first); });
    std::erase_if(next_write_times_, [&](const auto& entry) { return is_finished(entry.first); });
    Duration delay = awaited_witnesses_.empty() ? kSnapshotRetryDelay : kWitnessRetryDelay;
    for (const DroppedTable& table : state_.tables) {
      const WallSeconds remaining_seconds =
          get_expiry_time(table) - context_.clock.get_purge_seconds();
      delay = std::min<Duration>(delay, std::max<WallSeconds>(remaining_seconds, 1) * 1s);
    }
    co_await has_new_tables_.wait_for(delay);
  }
}

// The verification at the start covers only the tables that still exist. A replica that has taken
// part in a purge after the time of an old disk has also seen a later position of that disk.
Task<bool> DroppedTableService::consult_witnesses(const DroppedTable& table) {
  if (verified_table_ids_.contains(table.table_id)) co_return true;
  convergence::RecoveryContext& recovery = context_.recovery.get_context();
  const auto metadata = context_.get_services().cluster.get_metadata();
  // This avoids a placement of each table in each second of an outage.
  if (const auto awaited = awaited_witnesses_.find(table.table_id);
      awaited != awaited_witnesses_.end() &&
      metadata->get_node(awaited->second).state == cluster::MemberState::normal &&
      !context_.get_services().cluster.is_node_up(awaited->second)) {
    co_return false;
  }
  const SnapshotOrigin origin = co_await describe_origin(*metadata, *table.schema, "", 0);
  std::set<NodeId> witnesses = list_other_replicas(origin);
  // A replica of another keyspace may be the only one that knows of a rollback.
  if (!recovery.is_disk_verified()) witnesses.merge(convergence::list_replica_neighbors(*metadata));
  for (const NodeId peer : witnesses) {
    const auto has_observed_boot = [&] {
      const auto boots = recovery.state.boots_by_witness.find(metadata->get_node(peer).host_id);
      return boots != recovery.state.boots_by_witness.end() &&
             boots->second.second == recovery.state.boots.back().boot_id;
    };
    if (!has_observed_boot() && context_.get_services().cluster.is_node_up(peer)) {
      // Its handler first observes this node.
      const convergence::DeliveryWaitRequest request{.peer = origin.node_id, .is_log_only = true};
      std::ignore = co_await recovery.call_node(peer, request, kObservationTimeout);
    }
    if (has_observed_boot()) continue;
    awaited_witnesses_[table.table_id] = peer;
    co_return false;
  }
  awaited_witnesses_.erase(table.table_id);
  co_return true;
}

Task<Result<>> DroppedTableService::write_unverified_snapshot(const DroppedTable& table) {
  if (get_monotonic_time() < next_write_times_[table.table_id]) co_return Result<>();
  const Result<> result = co_await write_pending_snapshot(table.table_id, false);
  next_write_times_[table.table_id] =
      result ? MonotonicTime::max() : get_monotonic_time() + kSnapshotRetryDelay;
  co_return result;
}

Task<Result<>> DroppedTableService::write_pending_snapshot(TableId table_id, bool is_verified) {
  // Entries are removed only under this mutex.
  const Semaphore::Permit permit = co_await context_.snapshot_mutex.acquire();
  const auto find_table = [&] {
    return std::ranges::find(state_.tables, table_id, &DroppedTable::table_id);
  };
  if (find_table() == state_.tables.end()) co_return Result<>();
  const DroppedTable table = *find_table();
  CO_RETURN_IF_ERROR(co_await create_dropped_table_snapshot(context_, *this, table, is_verified));
  if (!is_verified) co_return Result<>();
  log_info("wrote snapshot {}, which is kept for dropped_table_retention_s={}", table.snapshot_name,
           context_.dropped_table_retention.count());
  find_table()->schema.reset();
  has_unpublished_change_.set();
  co_return Result<>();
}

Task<Result<>> DroppedTableService::delete_expired_snapshot(const DroppedTable& table) {
  Semaphore::Permit permit = co_await context_.snapshot_mutex.acquire();
  CO_RETURN_IF_ERROR(co_await rename_foreign_snapshot(context_, table));
  permit.release();
  co_return co_await delete_snapshot(table.snapshot_name);
}

Task<Result<>> DroppedTableService::check_is_no_base(std::string name) {
  const std::string& data_directory = context_.data_directory;
  const Result<Snapshot> snapshot = co_await load_snapshot(data_directory, name);
  if (!snapshot) co_return Result<>();
  const std::optional<SnapshotOrigin>& origin = snapshot->manifest.origin;
  if (!origin) co_return Result<>();
  CO_ASSIGN_OR_RETURN(const auto others, co_await load_all_snapshots(data_directory));
  for (const Snapshot& other : others) {
    if (other.manifest.base_id != origin->compute_snapshot_id()) continue;
    co_return make_error(
        ErrorCode::conflict,
        "snapshot {} is the base of the incremental snapshot {}; delete that first", name,
        other.directory);
  }
  co_return Result<>();
}

Task<Result<>> DroppedTableService::delete_snapshot(std::string name) {
  CO_ASSIGN_OR_RETURN(const std::string directory,
                      get_snapshot_directory(context_.data_directory, name));
  const Semaphore::Permit permit = co_await context_.snapshot_mutex.acquire();
  CO_ASSIGN_OR_RETURN(const bool is_present, co_await check_path_exists(directory));
  if (is_present) {
    CO_RETURN_IF_ERROR(co_await check_is_no_base(name));
    CO_RETURN_IF_ERROR(co_await remove_directory_tree(directory));
    CO_RETURN_IF_ERROR(co_await sync_directory(get_parent_directory(directory)));
  }
  if (std::erase_if(state_.tables,
                    [&](const auto& table) { return table.snapshot_name == name; })) {
    has_unpublished_change_.set();
  } else if (!is_present) {
    co_return make_error(ErrorCode::not_found, "snapshot {} does not exist", name);
  }
  log_info("deleted snapshot {}", name);
  co_return Result<>();
}

}  // namespace widecore::backup
