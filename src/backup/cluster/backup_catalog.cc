#include "backup/cluster/backup_catalog.h"

#include <fmt/ranges.h>

#include "backup/cluster/backup_choice.h"
#include "cluster/clock/clock_service.h"
#include "cluster/cluster_service.h"
#include "model/features.h"

namespace widecore::backup {
namespace {

constexpr size_t kMaxDamageReportBytes = 1_MiB;
constexpr size_t kMaxScriptBytes = 256_MiB;

// Errors: not_found: the directory has no plan.
Task<Result<BackupDescription>> describe_directory(BackupLocation& location, std::string name,
                                                   std::string directory) {
  Result<BackupManifest> manifest =
      co_await location.get_record<BackupManifest>(get_manifest_name(directory));
  if (manifest) {
    co_return BackupDescription{name, directory, std::move(*manifest), /*is_complete=*/true};
  }
  if (manifest.error().code != ErrorCode::not_found) co_return std::unexpected(manifest.error());
  CO_ASSIGN_OR_RETURN(BackupPlan plan,
                      co_await location.get_record<BackupPlan>(get_plan_name(directory)));
  co_return BackupDescription{name, directory, {std::move(plan)}};
}

// Returns the newest complete backup with `name`, or else the newest one. Errors: not_found.
Task<Result<BackupDescription>> describe_backup(BackupLocation& location, std::string name) {
  CO_ASSIGN_OR_RETURN(auto backups, co_await list_backups_with_name(location, name));
  if (backups.empty())
    co_return make_error(ErrorCode::not_found, "no backup has the name {}", name);
  co_return std::move(*std::ranges::max_element(backups, {}, [](const BackupDescription& backup) {
    return std::tie(backup.is_complete, backup.manifest.plan.start_microseconds, backup.directory);
  }));
}

void summarize_schema(BackupDescription& backup) {
  Schema& schema = backup.manifest.plan.schema;
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    for (const auto& [name, table] : keyspace->tables) {
      if (name == kBatchLogTableName) {
        backup.has_batch_log = true;
      } else {
        backup.table_names.emplace(keyspace_name, name);
      }
    }
  }
  schema = {.change_count = schema.change_count};
}

Task<Result<>> verify_plan(BackupLocation& location, const BackupDescription& backup) {
  const std::string name = get_plan_name(backup.directory);
  CO_ASSIGN_OR_RETURN(const BackupPlan plan, co_await location.get_record<BackupPlan>(name));
  if (plan.backup_id == backup.manifest.plan.backup_id) co_return Result<>();
  co_return make_error(ErrorCode::corruption, "it belongs to another backup");
}

Task<Result<>> verify_script(BackupLocation& location, const BackupDescription& backup) {
  CO_ASSIGN_OR_RETURN(
      const ByteBuffer script,
      co_await location.get_object(get_schema_script_name(backup.directory), kMaxScriptBytes));
  co_return co_await run_on_auxiliary_thread([&]() -> Result<> {
    const BackupManifest& manifest = backup.manifest;
    if (manifest.script_checksum ? manifest.script_checksum == compute_crc32c(script)
                                 : describe_schema(manifest.plan.schema) == script.view()) {
      return {};
    }
    return make_error(ErrorCode::corruption, "it differs from the manifest");
  });
}

// Describes the damage of the objects that no segment job reads.
Task<Result<std::vector<std::string>>> verify_metadata_objects(BackupContext& context,
                                                               const std::string& location_url,
                                                               const BackupDescription& backup) {
  CO_ASSIGN_OR_RETURN(BackupLocation location,
                      co_await BackupLocation::open(location_url, context.s3_config_file));
  std::map<std::string, Result<>> outcomes;
  outcomes[get_plan_name(backup.directory)] = co_await verify_plan(location, backup);
  outcomes[get_schema_script_name(backup.directory)] = co_await verify_script(location, backup);
  std::vector<std::string> damage;
  for (const auto& [name, status] : outcomes) {
    if (status) continue;
    if (status.error().code == ErrorCode::io_error) co_return std::unexpected(status.error());
    damage.push_back(fmt::format("{} is missing or damaged, but a restore does not need it: {}",
                                 location.format_url(name), status.error().message));
  }
  co_return damage;
}

}  // namespace

Task<Result<std::vector<BackupDescription>>> list_backups_with_name(BackupLocation& location,
                                                                    std::string name) {
  CO_ASSIGN_OR_RETURN(const DirectoryListing listing, co_await location.list_directory(name + "/"));
  std::vector<std::string> directories = {name};
  for (const std::string& entry : listing.directories) {
    if (const auto id = parse_backup_id(entry))
      directories.push_back(get_backup_directory(name, *id));
  }
  std::ranges::sort(directories);
  std::vector<BackupDescription> backups;
  for (const std::string& directory : directories) {
    Result<BackupDescription> backup = co_await describe_directory(location, name, directory);
    if (backup) {
      backups.push_back(std::move(*backup));
    } else if (backup.error().code != ErrorCode::not_found) {
      co_return std::unexpected(backup.error());
    }
  }
  co_return backups;
}

Task<Result<Semaphore::Permit>> begin_backup_command(BackupContext& context) {
  Semaphore::Permit permit = context.cluster_backup_mutex.try_acquire();
  if (!permit) {
    co_return make_error(ErrorCode::conflict,
                         "this node is running another backup command, which continues even if its "
                         "client has disconnected");
  }
  cluster::ClusterService& cluster = context.get_services().cluster;
  CO_RETURN_IF_ERROR(co_await cluster.catch_up_with_log());
  if (is_feature_enabled(cluster.get_metadata()->get_schema(), Feature::backup_holds)) {
    co_return permit;
  }
  co_return make_error(ErrorCode::invalid_argument,
                       "a cluster backup needs an upgrade of all nodes");
}

SegmentJob make_segment_job(SegmentJob::Kind kind, const std::string& location,
                            const BackupDescription& backup,
                            std::shared_ptr<const TableSchema> table) {
  const BackupPlan& plan = backup.manifest.plan;
  const SegmentId segment{.table_id = table->table_id,
                          .count = plan.segment_counts.at(table->table_id)};
  return {.kind = kind,
          .location = location,
          .directory = backup.directory,
          .backup_id = plan.backup_id,
          .segment = segment,
          .source = std::move(table),
          .consistency = plan.consistency,
          .object_bytes = plan.object_bytes};
}

Task<Result<std::vector<BackupDescription>>> list_backups(BackupContext& context,
                                                          std::string location_url) {
  CO_ASSIGN_OR_RETURN(BackupLocation location,
                      co_await BackupLocation::open(location_url, context.s3_config_file));
  CO_ASSIGN_OR_RETURN(const DirectoryListing listing, co_await location.list_directory(""));
  std::vector<BackupDescription> backups;
  for (const std::string& name : listing.directories) {
    if (!validate_backup_name(name)) continue;
    Result<BackupDescription> backup = co_await describe_backup(location, name);
    if (backup) {
      summarize_schema(*backup);
      backups.push_back(std::move(*backup));
    } else if (backup.error().code != ErrorCode::not_found) {
      backups.push_back({.name = name, .read_error = backup.error()});
    }
  }
  std::ranges::sort(backups, {}, [](const BackupDescription& backup) {
    return std::tie(backup.manifest.plan.start_microseconds, backup.name);
  });
  co_return backups;
}

Task<Result<BackupDescription>> load_backup(BackupContext& context, std::string location_url,
                                            std::optional<std::string> name,
                                            std::optional<TableSelection> restored_tables) {
  if (!name) {
    CO_ASSIGN_OR_RETURN(const auto backups, co_await list_backups(context, location_url));
    const WallSeconds max_time = context.clock.get_median_seconds() + context.purge_margin.count();
    CO_ASSIGN_OR_RETURN(name, choose_latest_backup(backups, restored_tables, max_time));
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
  CO_ASSIGN_OR_RETURN(
      BackupDescription backup,
      co_await load_backup(context, location, name, /*restored_tables=*/std::nullopt));
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit permit, co_await begin_backup_command(context));
  const BackupPlan& plan = backup.manifest.plan;
  SegmentScheduler scheduler(context, std::move(report_progress));
  std::map<TableId, std::string> table_names;
  for (const auto& table : list_tables(plan.schema)) {
    table_names[table->table_id] = format_table_name(*table);
    co_await scheduler.add_segments(
        make_segment_job(SegmentJob::Kind::verify, location, backup, table),
        backup.manifest.list_segments(table->table_id));
  }
  CO_ASSIGN_OR_RETURN(std::vector<std::string> damage,
                      co_await verify_metadata_objects(context, location, backup));
  size_t damaged_segment_count = 0;
  size_t report_bytes = 0;
  CO_RETURN_IF_ERROR(co_await scheduler.run_jobs(
      [&](const SegmentId& segment, const Result<SegmentResult>& result) -> Task<Result<>> {
        if (result) co_return Result<>();
        if (result.error().code != ErrorCode::corruption) co_return std::unexpected(result.error());
        ++damaged_segment_count;
        if (report_bytes >= kMaxDamageReportBytes) co_return Result<>();
        damage.push_back(
            fmt::format("table {}: {}", table_names[segment.table_id], result.error().message));
        report_bytes += damage.back().size();
        if (report_bytes >= kMaxDamageReportBytes) damage.emplace_back("(the report ends here)");
        co_return Result<>();
      }));
  if (damage.empty()) co_return backup;
  co_return make_error(ErrorCode::corruption,
                       "backup {} has damaged objects, in {} segments:\n  {}", backup.name,
                       damaged_segment_count, fmt::join(damage, "\n  "));
}

}  // namespace widecore::backup
