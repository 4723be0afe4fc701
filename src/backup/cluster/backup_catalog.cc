#include "backup/cluster/backup_catalog.h"

#include <fmt/ranges.h>

#include "cluster/cluster_service.h"
#include "model/features.h"

namespace widecore::backup {
namespace {

constexpr size_t kMaxReportedDamageCount = 20;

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
  SegmentId segment;
  if (table)
    segment = {.table_id = table->table_id, .count = plan.segment_counts.at(table->table_id)};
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
    co_await scheduler.add_segments(
        make_segment_job(SegmentJob::Kind::verify, location, backup, table),
        backup.manifest.list_segments(table->table_id));
  }
  size_t damaged_count = 0;
  std::vector<std::string> damage;
  CO_RETURN_IF_ERROR(co_await scheduler.run_jobs(
      [&](const SegmentId& segment, const Result<SegmentResult>& result) -> Task<Result<>> {
        if (result) co_return Result<>();
        if (result.error().code != ErrorCode::corruption) co_return std::unexpected(result.error());
        if (damaged_count++ < kMaxReportedDamageCount) {
          damage.push_back(
              fmt::format("  table {}: {}", table_names[segment.table_id], result.error().message));
        }
        co_return Result<>();
      }));
  if (damaged_count == 0) co_return backup;
  co_return make_error(ErrorCode::corruption, "backup {} has {} damaged segments:\n{}", backup.name,
                       damaged_count, fmt::join(damage, "\n"));
}

}  // namespace widecore::backup
