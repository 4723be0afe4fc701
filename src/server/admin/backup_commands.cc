#include "backup/dropped_tables.h"
#include "backup/snapshot.h"
#include "backup/snapshot_format.h"
#include "runtime/clock.h"
#include "runtime/unix_time.h"
#include "server/admin/backup_arguments.h"
#include "server/node.h"

namespace widecore::server {
namespace {

Task<Result<Json>> execute_snapshot(AdminCall& call) {
  backup::SnapshotRequest request{find_argument(call, "name"), get_table_selection(call),
                                  find_argument(call, "base"), make_progress_listener(call),
                                  call.arguments.contains("allow_stale_schema")};
  CO_ASSIGN_OR_RETURN(
      const backup::SnapshotSummary summary,
      co_await backup::create_snapshot(call.node.get_backup_context(),
                                       call.node.get_dropped_tables(), std::move(request)));
  co_return Json{{"directory", summary.directory}, {"byte_count", summary.byte_count}};
}

std::string format_summary(const Json& result) {
  return fmt::format("Completed {} ({}).\n", result.at("directory").get<std::string>(),
                     format_byte_count(result.at("byte_count")));
}

// The restore of an incremental snapshot also reads its index.
Task<Result<>> check_required_files(const backup::Snapshot& snapshot) {
  const backup::SnapshotManifest& manifest = snapshot.manifest;
  for (size_t index = 0; manifest.base_id && index < manifest.index_file_sizes.size(); ++index) {
    CO_RETURN_IF_ERROR(co_await backup::SnapshotIndexCursor::open(snapshot, index));
  }
  co_return co_await backup::check_data_files(snapshot);
}

Task<Result<Json>> execute_list_snapshots(AdminCall& call) {
  const std::string& data_directory = call.node.get_configuration().data_directory;
  const std::string root = backup::get_snapshots_directory(data_directory);
  Result<std::vector<DirectoryEntry>> entries = co_await list_directory(root);
  if (!entries && entries.error().code == ErrorCode::not_found) entries.emplace();
  CO_RETURN_IF_ERROR(entries);
  Json snapshots = Json::object();
  for (const DirectoryEntry& entry : *entries) {
    const std::string directory = root + "/" + entry.name;
    const Result<std::vector<DirectoryEntry>> files = co_await list_directory(directory);
    if (!files) continue;
    uint64_t byte_count = 0;
    for (const DirectoryEntry& file : *files) byte_count += file.size_bytes;
    const Result<backup::Snapshot> snapshot = co_await backup::load_snapshot_directory(directory);
    const bool is_complete = snapshot && co_await check_required_files(*snapshot);
    snapshots[entry.name] = {{"state", is_complete ? "complete" : "incomplete"},
                             {"byte_count", byte_count}};
    if (is_complete && snapshot->manifest.origin && snapshot->manifest.origin->is_pending) {
      snapshots[entry.name]["state"] = "unverified";
    }
    if (snapshot && snapshot->manifest.base_id) {
      snapshots[entry.name]["base"] = snapshot->manifest.base_name;
    }
  }
  const backup::DroppedTableService& dropped_tables = call.node.get_dropped_tables();
  for (const backup::DroppedTable& table : dropped_tables.get_tables()) {
    if (!table.schema && !snapshots.contains(table.snapshot_name)) continue;
    Json& snapshot = snapshots[table.snapshot_name];
    if (table.schema) snapshot["state"] = "pending";
    snapshot["remaining_seconds"] =
        dropped_tables.get_expiry_time(table) - int64_t{get_wall_seconds()};
  }
  co_return snapshots;
}

std::string format_snapshots(const Json& snapshots) {
  std::vector<std::vector<std::string>> rows = {{"NAME", "STATE", "SIZE", "EXPIRES IN", "BASE"}};
  for (const auto& [name, snapshot] : snapshots.items()) {
    rows.push_back({name, snapshot.at("state"),
                    format_byte_count(snapshot.value("byte_count", uint64_t{0})),
                    snapshot.contains("remaining_seconds")
                        ? fmt::format("{:.1f} h", snapshot.value("remaining_seconds", 0.0) / 3600)
                        : "never",
                    snapshot.value("base", "")});
  }
  return format_table(rows);
}

Task<Result<Json>> execute_delete_snapshot(AdminCall& call) {
  const std::string& name = call.arguments.at("name");
  CO_RETURN_IF_ERROR(co_await call.node.get_dropped_tables().delete_snapshot(name));
  co_return Json{{"name", name}};
}

}  // namespace

AdminCommand make_snapshot_command() {
  return {
      .name = "snapshot",
      .description = "Write this node's data to DATA_DIRECTORY/snapshots/NAME",
      .parameters = {{"name", "Use one name on all nodes. Default: the current Unix time"},
                     get_keyspace_parameter(),
                     get_table_parameter(),
                     {"base", "Write only the partitions that differ from this earlier snapshot"},
                     {"allow_stale_schema",
                      "Proceed without a quorum or a verified clock; dropped data and partial "
                      "batches may be included",
                      AdminParameter::Kind::flag}},
      .execute = execute_snapshot,
      .format_result = format_summary};
}

AdminCommand make_list_snapshots_command() {
  return {.name = "list-snapshots",
          .description = "List this node's snapshots, with those of dropped and truncated tables",
          .execute = execute_list_snapshots,
          .format_result = format_snapshots};
}

AdminCommand make_delete_snapshot_command() {
  return {.name = "delete-snapshot",
          .description = "Delete a snapshot of this node, also one that is pending",
          .parameters = {{"name", "The snapshot", AdminParameter::Kind::required}},
          .execute = execute_delete_snapshot,
          .format_result = [](const Json& result) {
            return fmt::format("Deleted {}.\n", result.at("name").get<std::string>());
          }};
}

}  // namespace widecore::server
