#include "backup/cluster/cluster_backup.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "cluster/cluster_service.h"
#include "model/features.h"
#include "model/legacy_keys.h"
#include "runtime/unix_time.h"

namespace widecore::backup {
namespace {

constexpr uint64_t kMaxObjectBytes = 4_MiB;
constexpr uint64_t kMinObjectsPerSegment = 4;
constexpr uint64_t kMaxSegmentCount = 1 << 20;
// A smaller table is divided so that all cores get segments, if those are at least this large.
constexpr uint64_t kMinParallelSegmentBytes = 1_MiB;
constexpr uint64_t kSegmentsPerCore = 4;
// Unflushed data has no size, but may fill the memtables.
constexpr uint64_t kMinSegmentCountWithData = 8;
constexpr size_t kMaxReportedDamageCount = 20;

Task<std::map<TableId, uint32_t>> choose_segment_counts(BackupContext& context,
                                                        const Schema& schema,
                                                        uint64_t segment_bytes) {
  const cluster::ClusterService& cluster = context.get_services().cluster;
  uint64_t core_count = 0;
  std::vector<Task<Result<TableSizesRequest::Response>>> calls;
  for (const cluster::NodeInfo& node : cluster.get_metadata()->get_nodes()) {
    if (!cluster.is_node_up(node.id)) continue;
    core_count += node.core_count;
    calls.push_back(fetch_table_sizes(context, node.id));
  }
  std::map<TableId, uint64_t> stored_bytes;
  for (const auto& sizes : co_await when_all(std::move(calls))) {
    if (!sizes) continue;
    for (const auto& [table_id, size] : *sizes) stored_bytes[table_id] += size;
    co_await yield_if_needed();
  }
  std::map<TableId, uint32_t> counts;
  for (const auto& table : list_tables(schema)) {
    const uint32_t factor = schema.find_keyspace(table->keyspace)->replication.get_total_factor();
    const uint64_t total_bytes = stored_bytes[table->table_id];
    const uint64_t bytes = total_bytes / std::max(factor, 1U);
    const uint64_t count =
        std::max({bytes / segment_bytes, total_bytes == 0 ? 1 : kMinSegmentCountWithData,
                  std::min(bytes / kMinParallelSegmentBytes, kSegmentsPerCore * core_count)});
    counts[table->table_id] = std::min(count, kMaxSegmentCount);
  }
  co_return counts;
}

Task<Result<BackupPlan>> make_plan(BackupContext& context, const BackupRequest& request) {
  const auto metadata = context.get_services().cluster.get_metadata();
  BackupPlan plan{
      .backup_id = get_random()(),
      .cluster_id = metadata->get_topology().cluster_id,
      .start_microseconds = get_wall_microseconds(),
      .consistency = request.consistency,
      .object_bytes = std::min(kMaxObjectBytes, request.segment_bytes / kMinObjectsPerSegment)};
  CO_ASSIGN_OR_RETURN(plan.schema,
                      select_tables(metadata->get_schema(), request.selection, "the cluster"));
  plan.schema.roles = metadata->get_schema().roles;
  plan.schema.service_levels = metadata->get_schema().service_levels;
  plan.schema.type_history = nullptr;
  for (const auto& table : list_tables(plan.schema)) {
    if (!are_legacy_keys_read(get_legacy_key_stage(*table))) continue;
    co_return make_error(ErrorCode::not_ready,
                         "an upgrade is still moving the partition keys of table {}",
                         format_table_name(*table));
  }
  plan.segment_counts = co_await choose_segment_counts(context, plan.schema, request.segment_bytes);
  co_return plan;
}

// Without a selection, a backup is resumed although tables have been created since its start.
Result<> check_resumption(const BackupPlan& plan, const cluster::ClusterMetadata& metadata,
                          const BackupRequest& request) {
  if (plan.cluster_id != metadata.get_topology().cluster_id) {
    return make_error(ErrorCode::conflict, "another cluster has started it");
  }
  if (plan.consistency != request.consistency) {
    return make_error(ErrorCode::conflict, "it was started with the consistency level {}",
                      get_consistency_level_name(plan.consistency));
  }
  RETURN_IF_ERROR(check_schema_was_stable(metadata.get_schema(), plan.schema, "the backup"));
  ASSIGN_OR_RETURN(const Schema selected,
                   select_tables(metadata.get_schema(), request.selection, "the cluster"));
  for (const auto& table : list_tables(selected)) {
    if (table->table_id >= plan.schema.next_table_id ||
        plan.segment_counts.contains(table->table_id)) {
      continue;
    }
    return make_error(ErrorCode::conflict, "it was started without table {}",
                      format_table_name(*table));
  }
  return {};
}

// Errors: not_found: the backup has no plan.
Task<Result<BackupDescription>> describe_backup(BackupLocation& location, std::string name) {
  Result<BackupManifest> manifest =
      co_await location.get_record<BackupManifest>(get_manifest_name(name));
  if (manifest) co_return BackupDescription{name, std::move(*manifest), /*is_complete=*/true};
  if (manifest.error().code != ErrorCode::not_found) co_return std::unexpected(manifest.error());
  CO_ASSIGN_OR_RETURN(BackupPlan plan,
                      co_await location.get_record<BackupPlan>(get_plan_name(name)));
  co_return BackupDescription{name, {std::move(plan)}};
}

Task<Result<BackupPlan>> load_or_create_plan(BackupContext& context, BackupLocation& location,
                                             const std::string& name,
                                             const BackupRequest& request) {
  Result<BackupDescription> existing = co_await describe_backup(location, name);
  if (!existing) {
    if (existing.error().code != ErrorCode::not_found) co_return std::unexpected(existing.error());
    CO_ASSIGN_OR_RETURN(BackupPlan plan, co_await make_plan(context, request));
    CO_RETURN_IF_ERROR(co_await location.put_record(get_plan_name(name), plan));
    co_return plan;
  }
  if (existing->is_complete) {
    co_return make_error(ErrorCode::already_exists, "backup {} already exists, and is complete",
                         location.format_url(name));
  }
  const auto metadata = context.get_services().cluster.get_metadata();
  if (const Result<> status = check_resumption(existing->manifest.plan, *metadata, request);
      !status) {
    co_return make_error(status.error().code, "the incomplete backup {} cannot be resumed: {}",
                         location.format_url(name), status.error().message);
  }
  co_return std::move(existing->manifest.plan);
}

Task<Result<BackupManifest>> complete_backup(BackupContext& context, BackupLocation& location,
                                             const std::string& name, BackupPlan plan,
                                             BackupProgressListener report_progress) {
  CO_RETURN_IF_ERROR(
      co_await location.put_record(get_identity_name(name), BackupIdentity{plan.backup_id}));
  CO_ASSIGN_OR_RETURN(const std::string script, co_await run_on_auxiliary_thread([&] {
                        return format_schema_script(plan.schema);
                      }));
  CO_RETURN_IF_ERROR(co_await location.put_object(get_schema_script_name(name), script));
  SegmentScheduler scheduler(context, std::move(report_progress));
  for (const auto& table : list_tables(plan.schema)) {
    co_await scheduler.add_table(
        make_segment_job(SegmentJob::Kind::save, location.get_url(), name, plan, table));
  }
  CO_ASSIGN_OR_RETURN(const BackupTotals totals, co_await scheduler.run_jobs());
  cluster::ClusterService& cluster = context.get_services().cluster;
  CO_RETURN_IF_ERROR(co_await cluster.catch_up_with_log());
  const Schema& schema = cluster.get_metadata()->get_schema();
  CO_RETURN_IF_ERROR(check_schema_was_stable(schema, plan.schema, "the backup"));
  // Compaction may have used floors that were raised during the backup.
  plan.schema.timestamp_floors = schema.timestamp_floors;
  BackupManifest manifest{std::move(plan), get_wall_microseconds(), totals};
  CO_RETURN_IF_ERROR(co_await location.put_record(get_manifest_name(name), manifest));
  co_return manifest;
}

}  // namespace

Task<Result<Semaphore::Permit>> begin_backup_command(BackupContext& context) {
  Semaphore::Permit permit = context.cluster_backup_mutex.try_acquire();
  if (!permit) {
    co_return make_error(ErrorCode::conflict,
                         "this node is running another backup command, which continues even if its "
                         "client has disconnected");
  }
  cluster::ClusterService& cluster = context.get_services().cluster;
  CO_RETURN_IF_ERROR(co_await cluster.catch_up_with_log());
  if (is_feature_enabled(cluster.get_metadata()->get_schema(), Feature::cluster_backups)) {
    co_return permit;
  }
  co_return make_error(ErrorCode::invalid_argument,
                       "a cluster backup needs an upgrade of all nodes");
}

SegmentJob make_segment_job(SegmentJob::Kind kind, const std::string& location,
                            const std::string& backup_name, const BackupPlan& plan,
                            std::shared_ptr<const TableSchema> table) {
  const SegmentId segment{.table_id = table->table_id,
                          .count = plan.segment_counts.at(table->table_id)};
  return {.kind = kind,
          .location = location,
          .backup_name = backup_name,
          .backup_id = plan.backup_id,
          .segment = segment,
          .source = std::move(table),
          .consistency = plan.consistency,
          .object_bytes = plan.object_bytes};
}

Task<Result<BackupDescription>> create_backup(BackupContext& context, BackupRequest request) {
  const std::string name = request.name.value_or(
      fmt::format("{:%Y%m%d-%H%M%S}", fmt::gmtime(std::time_t{get_wall_seconds()})));
  CO_RETURN_IF_ERROR(validate_backup_name(name));
  CO_ASSIGN_OR_RETURN(BackupLocation location,
                      co_await BackupLocation::open(request.location, context.s3_config_file));
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit permit, co_await begin_backup_command(context));
  CO_ASSIGN_OR_RETURN(BackupPlan plan,
                      co_await load_or_create_plan(context, location, name, request));
  Result<BackupManifest> manifest =
      co_await complete_backup(context, location, name, std::move(plan), request.report_progress);
  if (manifest) co_return BackupDescription{name, std::move(*manifest), /*is_complete=*/true};
  const Error& error = manifest.error();
  co_return make_error(error.code, "backup {} is incomplete: {}; {}", name, error.message,
                       error.code == ErrorCode::conflict
                           ? "take another one"
                           : "repeat the command with --name " + name + " to resume it");
}

Task<Result<std::vector<BackupDescription>>> list_backups(BackupContext& context,
                                                          std::string location_url) {
  CO_ASSIGN_OR_RETURN(BackupLocation location,
                      co_await BackupLocation::open(location_url, context.s3_config_file));
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> names, co_await location.list_directories());
  std::vector<BackupDescription> backups;
  for (const std::string& name : names) {
    if (!validate_backup_name(name)) continue;
    Result<BackupDescription> backup = co_await describe_backup(location, name);
    if (backup) {
      backup->manifest.plan.schema = {};
      backups.push_back(std::move(*backup));
    } else if (backup.error().code == ErrorCode::io_error) {
      co_return std::unexpected(backup.error());
    } else if (backup.error().code != ErrorCode::not_found) {
      backups.push_back({.name = name, .damage = backup.error().message});
    }
  }
  std::ranges::sort(backups, {}, [](const BackupDescription& backup) {
    return std::tie(backup.manifest.plan.start_microseconds, backup.name);
  });
  co_return backups;
}

Task<Result<BackupDescription>> load_backup(BackupContext& context, std::string location_url,
                                            std::optional<std::string> name) {
  if (!name) {
    CO_ASSIGN_OR_RETURN(const auto backups, co_await list_backups(context, location_url));
    for (const BackupDescription& backup : backups) {
      if (backup.is_complete) name = backup.name;
      if (backup.damage.empty()) continue;
      co_return make_error(
          ErrorCode::corruption,
          "backup {} may be the latest, but is damaged: {}; choose one with --name", backup.name,
          backup.damage);
    }
    if (!name)
      co_return make_error(ErrorCode::not_found, "{} has no complete backup", location_url);
  }
  CO_RETURN_IF_ERROR(validate_backup_name(*name));
  CO_ASSIGN_OR_RETURN(BackupLocation location,
                      co_await BackupLocation::open(location_url, context.s3_config_file));
  Result<BackupDescription> backup = co_await describe_backup(location, *name);
  if (backup ? backup->is_complete : backup.error().code != ErrorCode::not_found) co_return backup;
  co_return make_error(ErrorCode::not_found, "backup {} {}", location.format_url(*name),
                       backup ? "is incomplete" : "does not exist");
}

Task<Result<BackupDescription>> verify_backup(BackupContext& context, std::string location,
                                              std::optional<std::string> name,
                                              BackupProgressListener report_progress) {
  CO_ASSIGN_OR_RETURN(BackupDescription backup, co_await load_backup(context, location, name));
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit permit, co_await begin_backup_command(context));
  const BackupPlan& plan = backup.manifest.plan;
  SegmentScheduler scheduler(context, std::move(report_progress));
  std::map<TableId, std::string> table_names;
  for (const auto& table : list_tables(plan.schema)) {
    table_names[table->table_id] = format_table_name(*table);
    co_await scheduler.add_table(
        make_segment_job(SegmentJob::Kind::verify, location, backup.name, plan, table));
  }
  size_t damaged_count = 0;
  std::vector<std::string> damage;
  CO_RETURN_IF_ERROR(co_await scheduler.run_jobs(
      [&](const SegmentId& segment, const Result<BackupTotals>& totals) -> Task<Result<>> {
        if (totals) co_return Result<>();
        if (totals.error().code != ErrorCode::corruption) co_return std::unexpected(totals.error());
        if (damaged_count++ < kMaxReportedDamageCount) {
          damage.push_back(
              fmt::format("  table {}: {}", table_names[segment.table_id], totals.error().message));
        }
        co_return Result<>();
      }));
  if (damaged_count == 0) co_return backup;
  co_return make_error(ErrorCode::corruption, "backup {} has {} damaged segments:\n{}", backup.name,
                       damaged_count, fmt::join(damage, "\n"));
}

}  // namespace widecore::backup
