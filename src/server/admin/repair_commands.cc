#include "cluster/cluster_service.h"
#include "convergence/purge/purge_service.h"
#include "convergence/repair/repair_scheduler.h"
#include "server/admin/admin_command.h"
#include "server/admin/table_selection.h"
#include "server/node.h"

namespace widecore::server {
namespace {

using convergence::RepairMode;
using convergence::RepairSummary;

constexpr Duration kProgressInterval = 1s;

std::vector<AdminParameter> list_parameters() {
  return {{"keyspace", "Only the tables of this keyspace"},
          {"table", "Only this table of the keyspace, or KEYSPACE.TABLE"},
          {"local", "Only the ranges of which this node is a replica", AdminParameter::Kind::flag}};
}

Json describe_differences(const RepairSummary& summary, const cluster::ClusterMetadata& metadata) {
  constexpr std::array kKindNames = {"header", "row", "range_tombstone"};
  std::map<TableId, std::string> table_names;
  for (const auto& [keyspace_name, keyspace] : metadata.get_schema().keyspaces) {
    for (const auto& [name, table] : keyspace->tables) {
      table_names[table->table_id] = fmt::format("{}.{}", keyspace_name, name);
    }
  }
  Json differences = Json::array();
  for (const convergence::ReplicaDifference& difference : summary.differences) {
    differences.push_back(
        {{"table", table_names[difference.table_id]},
         {"token", difference.token},
         {"key", format_hex(difference.key)},
         {"kind", kKindNames.at(std::to_underlying(difference.kind))},
         {"position", format_hex(difference.position)},
         {"holder", format_socket_address(metadata.get_node(difference.holder).address)},
         {"other", format_socket_address(metadata.get_node(difference.other).address)}});
  }
  return differences;
}

Task<Result<Json>> synchronize_ring(AdminCall& call, RepairMode mode) {
  const cluster::ClusterService& cluster = *call.node.get_services().cluster;
  const MonotonicTime start_time = get_monotonic_time();
  MonotonicTime report_time = start_time;
  convergence::RingRepairRequest request{
      .mode = mode,
      .is_local_only = call.arguments.contains("local"),
      .report_progress = [&](size_t count, size_t total_count, const RepairSummary& summary) {
        if (count != total_count && get_monotonic_time() - report_time < kProgressInterval) return;
        report_time = get_monotonic_time();
        call.report_progress(fmt::format("{} of {} ranges: {} compared, {} differences", count,
                                         total_count, format_byte_count(summary.compared_bytes),
                                         summary.difference_count));
      }};
  CO_ASSIGN_OR_RETURN(request.table_ids,
                      select_tables(cluster.get_metadata()->get_schema(), call.arguments));
  CO_ASSIGN_OR_RETURN(const RepairSummary summary,
                      co_await call.node.get_repair_scheduler().synchronize_ring(request));
  Json result{{"duration_s", to_seconds(get_monotonic_time() - start_time)},
              {"compared_bytes", summary.compared_bytes},
              {"difference_count", summary.difference_count}};
  if (mode == RepairMode::compare) {
    result["differences"] = describe_differences(summary, *cluster.get_metadata());
  }
  co_return result;
}

std::string format_totals(const Json& result, std::string_view action) {
  return fmt::format("Compared {} in {:.1f} s, and {} {} differences.\n",
                     format_byte_count(result.at("compared_bytes")),
                     result.at("duration_s").get<double>(), action,
                     result.at("difference_count").get<uint64_t>());
}

std::string format_comparison(const Json& result) {
  std::vector<std::vector<std::string>> rows{
      {"TABLE", "TOKEN", "KEY", "KIND", "POSITION", "STORED ON", "NOT ON"}};
  for (const Json& difference : result.at("differences")) {
    rows.push_back({difference.at("table"), difference.at("token").dump(), difference.at("key"),
                    difference.at("kind"), difference.at("position"), difference.at("holder"),
                    difference.at("other")});
  }
  return (rows.size() > 1 ? format_table(rows) : "") + format_totals(result, "found");
}

Task<Result<Json>> reset_purge_fence(AdminCall& call) {
  CO_ASSIGN_OR_RETURN(const bool is_lowered,
                      co_await call.node.get_services().purge->reset_cutoffs());
  co_return Json{{"lowered", is_lowered}};
}

Task<Result<Json>> confirm_clock(AdminCall& call) {
  CO_ASSIGN_OR_RETURN(const std::optional<Duration> step,
                      co_await call.node.get_services().clock->confirm_wall_clock());
  co_return Json{{"step_seconds", step.value_or(0s) / 1s}, {"had_purge_time", step.has_value()}};
}

}  // namespace

AdminCommand make_repair_command() {
  return {.name = "repair",
          .description = "Give every replica the rows that any other replica has",
          .parameters = list_parameters(),
          .execute = [](AdminCall& call) { return synchronize_ring(call, RepairMode::repair); },
          .format_result = [](const Json& result) { return format_totals(result, "repaired"); }};
}

AdminCommand make_compare_replicas_command() {
  return {.name = "compare-replicas",
          .description = "Compare the stored rows of all replicas, and list the differences",
          .parameters = list_parameters(),
          .execute = [](AdminCall& call) { return synchronize_ring(call, RepairMode::compare); },
          .format_result = format_comparison};
}

AdminCommand make_reset_purge_fence_command() {
  return {
      .name = "reset-purge-fence",
      .description = "Lower purge fences that fast clocks have left in the future, on all nodes",
      .execute = reset_purge_fence,
      .format_result = [](const Json& result) -> std::string {
        return result.at("lowered") ? "Lowered the purge fences of all nodes.\n"
                                    : "No purge fence is in the future.\n";
      }};
}

AdminCommand make_confirm_clock_command() {
  return {.name = "confirm-clock",
          .description = "Assert that this node's clock is right, and let all nodes purge by it",
          .execute = confirm_clock,
          .format_result = [](const Json& result) -> std::string {
            if (!result.value("had_purge_time", true))
              return "Set the purge time to this node's clock.\n";
            return fmt::format("Advanced the purge time by {} s.\n",
                               result.at("step_seconds").get<int64_t>());
          }};
}

}  // namespace widecore::server
