#include "runtime/clock.h"
#include "server/admin/admin_command.h"
#include "server/backup/snapshot.h"

namespace widecore::server {
namespace {

using SnapshotOperation = Task<Result<SnapshotSummary>> (*)(Node&, SnapshotRequest);

Task<Result<Json>> run_snapshot_operation(AdminCall& call, SnapshotOperation operation) {
  // The default is the current Unix time, so that each call makes a new snapshot.
  const auto default_name = std::to_string(get_wall_time().time_since_epoch() / 1s);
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

}  // namespace widecore::server
