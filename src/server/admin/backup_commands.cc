#include "runtime/clock.h"
#include "runtime/unix_time.h"
#include "server/admin/admin_command.h"
#include "server/backup/dropped_tables.h"
#include "server/backup/snapshot.h"
#include "server/backup/snapshot_format.h"
#include "server/node.h"

namespace widecore::server {
namespace {

using SnapshotOperation = Task<Result<SnapshotSummary>> (*)(Node&, SnapshotRequest);

Task<Result<Json>> run_snapshot_operation(AdminCall& call, SnapshotOperation operation) {
  // The default is the current Unix time, so that each call makes a new snapshot.
  const auto default_name = std::to_string(get_wall_seconds());
  SnapshotRequest request{call.arguments.emplace("name", default_name).first->second,
                          [&](uint64_t count) { call.report_progress(format_byte_count(count)); }};
  CO_ASSIGN_OR_RETURN(const SnapshotSummary summary,
                      co_await operation(call.node, std::move(request)));
  co_return Json{{"directory", summary.directory}, {"byte_count", summary.byte_count}};
}

std::string format_summary(const Json& result) {
  return fmt::format("Completed {} ({}).\n", result.at("directory").get<std::string>(),
                     format_byte_count(result.at("byte_count")));
}

Task<Result<Json>> execute_list_snapshots(AdminCall& call) {
  const std::string root = get_snapshots_directory(call.node.get_configuration().data_directory);
  CO_RETURN_IF_ERROR(co_await create_directories(root));
  CO_ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> entries, co_await list_directory(root));
  Json snapshots = Json::object();
  for (const DirectoryEntry& entry : entries) {
    const std::string directory = root + "/" + entry.name;
    const Result<std::vector<DirectoryEntry>> files = co_await list_directory(directory);
    if (!files) continue;
    uint64_t byte_count = 0;
    for (const DirectoryEntry& file : *files) byte_count += file.size_bytes;
    CO_ASSIGN_OR_RETURN(const bool is_complete, co_await check_snapshot_is_complete(directory));
    snapshots[entry.name] = {{"state", is_complete ? "complete" : "incomplete"},
                             {"byte_count", byte_count}};
  }
  const DroppedTableService& dropped_tables = call.node.get_dropped_tables();
  for (const DroppedTable& table : dropped_tables.get_tables()) {
    if (!table.schema && !snapshots.contains(table.snapshot_name)) continue;
    Json& snapshot = snapshots[table.snapshot_name];
    if (table.schema) snapshot["state"] = "pending";
    snapshot["remaining_seconds"] =
        dropped_tables.get_expiry_time(table) - int64_t{get_wall_seconds()};
  }
  co_return snapshots;
}

std::string format_snapshots(const Json& snapshots) {
  std::vector<std::vector<std::string>> rows = {{"NAME", "STATE", "SIZE", "EXPIRES IN"}};
  for (const auto& [name, snapshot] : snapshots.items()) {
    rows.push_back({name, snapshot.at("state"),
                    format_byte_count(snapshot.value("byte_count", uint64_t{0})),
                    snapshot.contains("remaining_seconds")
                        ? fmt::format("{:.1f} h", snapshot.value("remaining_seconds", 0.0) / 3600)
                        : "never"});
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
  return {.name = "snapshot",
          .description = "Write this node's data to DATA_DIRECTORY/snapshots/NAME",
          .parameters = {{"name", "Default: the current Unix time"}},
          .execute = [](AdminCall& call) { return run_snapshot_operation(call, create_snapshot); },
          .format_result = format_summary};
}

AdminCommand make_restore_command() {
  return {.name = "restore",
          .description = "Write the rows of DATA_DIRECTORY/snapshots/NAME to this cluster",
          .parameters = {{"name", "The snapshot", AdminParameter::Kind::required}},
          .execute = [](AdminCall& call) { return run_snapshot_operation(call, restore_snapshot); },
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
