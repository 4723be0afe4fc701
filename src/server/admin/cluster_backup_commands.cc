#include "server/admin/cluster_backup_commands.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "backup/cluster/cluster_restore.h"
#include "model/table_options.h"
#include "server/admin/backup_arguments.h"
#include "server/node.h"

namespace widecore::server {
namespace {

constexpr uint64_t kMinSegmentBytes = 4_KiB;

AdminParameter get_location_parameter() {
  return {"location", "s3://BUCKET[/PREFIX], or file:///DIRECTORY that all nodes share",
          AdminParameter::Kind::required};
}

AdminParameter get_name_parameter() { return {"name", "Default: the latest complete backup"}; }

backup::BackupProgressListener make_segment_listener(const AdminCall& call) {
  return [&call](const backup::BackupProgress& progress) {
    call.report_progress(fmt::format("{} of {} segments, {}", progress.finished_segment_count,
                                     progress.segment_count,
                                     format_byte_count(progress.totals.byte_count)));
  };
}

Json describe_backup(const backup::BackupDescription& backup) {
  const backup::BackupManifest& manifest = backup.manifest;
  if (const std::optional<Error>& error = backup.read_error) {
    return {{"name", backup.name},
            {"state", error->code == ErrorCode::io_error ? "unreadable" : "damaged"},
            {"error", error->message}};
  }
  Json description{{"name", backup.name},
                   {"state", backup.is_complete ? "complete" : "incomplete"},
                   {"cluster_id", format_uuid(manifest.plan.cluster_id)},
                   {"consistency", get_consistency_level_name(manifest.plan.consistency)},
                   {"start_time", manifest.plan.start_microseconds / 1'000'000},
                   {"table_count", manifest.plan.segment_counts.size()}};
  if (!backup.is_complete) return description;
  description.update({{"end_time", manifest.end_microseconds / 1'000'000},
                      {"byte_count", manifest.totals.byte_count},
                      {"partition_count", manifest.totals.partition_count}});
  return description;
}

std::string format_start_time(const Json& backup) {
  if (!backup.contains("start_time")) return "-";
  return fmt::format("{:%F %T} UTC", fmt::gmtime(backup.at("start_time").get<std::time_t>()));
}

std::string format_backup(std::string_view verb, const Json& backup) {
  return fmt::format("{} backup {}, as of {}: {} tables, {} partitions, {}.\n", verb,
                     backup.at("name").get<std::string>(), format_start_time(backup),
                     backup.at("table_count").get<uint64_t>(),
                     backup.at("partition_count").get<uint64_t>(),
                     format_byte_count(backup.at("byte_count")));
}

Result<ConsistencyLevel> parse_consistency(std::string_view text) {
  using enum ConsistencyLevel;
  for (const ConsistencyLevel level : {quorum, local_quorum, each_quorum, all}) {
    if (text == get_consistency_level_name(level)) return level;
  }
  return make_error(ErrorCode::invalid_argument,
                    "'consistency' must be QUORUM, LOCAL_QUORUM, EACH_QUORUM or ALL, not '{:.100}'",
                    text);
}

Task<Result<Json>> execute_create(AdminCall& call) {
  backup::BackupRequest request{.location = call.arguments.at("location"),
                                .name = find_argument(call, "name"),
                                .selection = get_table_selection(call),
                                .report_progress = make_segment_listener(call)};
  if (const auto text = find_argument(call, "consistency")) {
    CO_ASSIGN_OR_RETURN(request.consistency, parse_consistency(*text));
  }
  if (const auto text = find_argument(call, "segment_bytes")) {
    request.segment_bytes = parse_option_number<uint64_t>(*text).value_or(0);
    if (request.segment_bytes < kMinSegmentBytes) {
      co_return make_error(ErrorCode::invalid_argument,
                           "'segment_bytes' must be a number of at least {}, not '{:.100}'",
                           kMinSegmentBytes, *text);
    }
  }
  CO_ASSIGN_OR_RETURN(
      const backup::BackupDescription backup,
      co_await backup::create_backup(call.node.get_backup_context(), std::move(request)));
  co_return describe_backup(backup);
}

Task<Result<Json>> execute_list(AdminCall& call) {
  CO_ASSIGN_OR_RETURN(
      const auto backups,
      co_await backup::list_backups(call.node.get_backup_context(), call.arguments.at("location")));
  Json entries = Json::array();
  for (const backup::BackupDescription& backup : backups) {
    entries.push_back(describe_backup(backup));
    co_await yield_if_needed();
  }
  co_return Json{{"backups", std::move(entries)}};
}

std::string format_list(const Json& result) {
  std::vector<std::vector<std::string>> rows = {{"NAME", "STATE", "STARTED", "TABLES", "SIZE"}};
  for (const Json& backup : result.at("backups")) {
    rows.push_back(
        {backup.at("name"), backup.at("state"), format_start_time(backup),
         backup.contains("table_count") ? backup.at("table_count").dump() : "-",
         backup.contains("byte_count") ? format_byte_count(backup.at("byte_count")) : "-"});
  }
  return format_table(rows);
}

Task<Result<Json>> execute_verify(AdminCall& call) {
  CO_ASSIGN_OR_RETURN(
      const backup::BackupDescription backup,
      co_await backup::verify_backup(call.node.get_backup_context(), call.arguments.at("location"),
                                     find_argument(call, "name"), make_segment_listener(call)));
  co_return describe_backup(backup);
}

Task<Result<Json>> execute_restore(AdminCall& call) {
  backup::ClusterRestoreRequest request{
      .location = call.arguments.at("location"),
      .name = find_argument(call, "name"),
      .tables = {.selection = get_table_selection(call),
                 .target_table = find_argument(call, "into"),
                 .skips_missing_columns = call.arguments.contains("skip_missing_columns"),
                 .allows_purged_deletions = call.arguments.contains("allow_purged_deletions")},
      .includes_roles = call.arguments.contains("roles"),
      .report_progress = make_segment_listener(call)};
  CO_ASSIGN_OR_RETURN(
      const backup::ClusterRestoreSummary summary,
      co_await backup::restore_backup(call.node.get_backup_context(),
                                      call.node.get_restore_ledger(), std::move(request)));
  Json tables = Json::array();
  for (const auto& table : summary.tables.targets)
    tables.push_back(backup::format_table_name(*table));
  co_return Json{{"backup", describe_backup(summary.backup)},
                 {"tables", std::move(tables)},
                 {"byte_count", summary.totals.byte_count},
                 {"partition_count", summary.totals.partition_count},
                 {"resumed_segment_count", summary.resumed_segment_count},
                 {"skipped_columns", summary.tables.skipped_columns},
                 {"has_restored_roles", summary.has_restored_roles}};
}

std::string format_restore(const Json& result) {
  const Json& backup = result.at("backup");
  std::string text = fmt::format(
      "Restored {} tables of backup {}, as of {}, {} its roles. This command wrote {} "
      "partitions.\n",
      result.at("tables").size(), backup.at("name").get<std::string>(), format_start_time(backup),
      result.at("has_restored_roles") == true ? "with" : "without",
      result.at("partition_count").get<uint64_t>());
  const auto skipped_columns = result.at("skipped_columns").get<std::vector<std::string>>();
  if (skipped_columns.empty()) return text;
  return fmt::format("{}NOT restored, because these columns are missing: {}\n", text,
                     fmt::join(skipped_columns, ", "));
}

}  // namespace

AdminCommand make_backup_create_command() {
  return {.name = "backup-create",
          .description = "Save the schema, the roles and one copy of all rows",
          .parameters = {get_location_parameter(),
                         {"name", "A recently failed backup is resumed. Default: the current time"},
                         get_keyspace_parameter(),
                         get_table_parameter(),
                         {"consistency",
                          "Of the reads: QUORUM (default), LOCAL_QUORUM, EACH_QUORUM or ALL"},
                         {"segment_bytes", "The work that a failure repeats. Default: 268435456"}},
          .execute = execute_create,
          .format_result = [](const Json& result) { return format_backup("Created", result); }};
}

AdminCommand make_backup_list_command() {
  return {.name = "backup-list",
          .description = "List the backups of a location",
          .parameters = {get_location_parameter()},
          .execute = execute_list,
          .format_result = format_list};
}

AdminCommand make_backup_verify_command() {
  return {.name = "backup-verify",
          .description = "Read a whole backup, and check its checksums",
          .parameters = {get_location_parameter(), get_name_parameter()},
          .execute = execute_verify,
          .format_result = [](const Json& result) { return format_backup("Verified", result); }};
}

AdminCommand make_backup_restore_command() {
  constexpr auto kFlag = AdminParameter::Kind::flag;
  return {
      .name = "backup-restore",
      .description = "Create the missing tables of a backup, and write its rows to this cluster",
      .parameters =
          {get_location_parameter(),
           get_name_parameter(),
           get_keyspace_parameter(),
           get_table_parameter(),
           {"into", "Write the only selected table to this existing one: KEYSPACE.TABLE"},
           {"roles", "Restore the roles also into their own cluster, or with a selection", kFlag},
           {"skip_missing_columns", "Omit the columns that the target lacks", kFlag},
           {"allow_purged_deletions",
            "Merge into tables that are in use. Newer writes win, and deleted rows may return",
            kFlag}},
      .execute = execute_restore,
      .format_result = format_restore};
}

}  // namespace widecore::server
