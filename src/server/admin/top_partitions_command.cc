#include <algorithm>

#include "cluster/cluster_service.h"
#include "replication/coordinator.h"
#include "runtime/cross_core.h"
#include "server/admin/admin_command.h"
#include "server/node.h"
#include "server/table_names.h"

namespace widecore::server {
namespace {

using replication::PartitionRate;

constexpr size_t kListedPartitionCount = 10;

Task<Result<Json>> list_top_partitions(AdminCall& call) {
  const std::vector<std::vector<PartitionRate>> lists = co_await run_on_all_cores(
      [&] { return call.node.get_services().coordinator->list_top_partitions(); });
  std::vector<std::pair<size_t, const PartitionRate*>> partitions;
  for (size_t core = 0; core < lists.size(); ++core) {
    for (const PartitionRate& partition : lists[core]) partitions.emplace_back(core, &partition);
  }
  std::ranges::sort(partitions, std::greater(),
                    [](const auto& entry) { return entry.second->get_total_rate(); });
  partitions.resize(std::min(partitions.size(), kListedPartitionCount));

  const Schema& schema = call.node.get_services().cluster->get_metadata()->get_schema();
  Json rows = Json::array();
  for (const auto& [core, partition] : partitions) {
    rows.push_back({{"table", find_table_name(schema, partition->table_id)},
                    {"key", format_hex(partition->key)},
                    {"token", partition->token},
                    {"core", core},
                    {"reads_per_second", partition->reads_per_second},
                    {"writes_per_second", partition->writes_per_second},
                    {"rejections_per_second", partition->rejections_per_second}});
  }
  co_return Json{{"partitions", std::move(rows)}};
}

std::string format_top_partitions(const Json& result) {
  const auto format_rate = [](const Json& rate) {
    return fmt::format("{:.0f}", rate.get<double>());
  };
  std::vector<std::vector<std::string>> rows{
      {"Table", "Key", "Token", "Core", "Reads/s", "Writes/s", "Rejected/s"}};
  for (const Json& partition : result.at("partitions")) {
    rows.push_back({partition.at("table"), "0x" + partition.at("key").get<std::string>(),
                    partition.at("token").dump(), partition.at("core").dump(),
                    format_rate(partition.at("reads_per_second")),
                    format_rate(partition.at("writes_per_second")),
                    format_rate(partition.at("rejections_per_second"))});
  }
  return format_table(rows);
}

}  // namespace

AdminCommand make_top_partitions_command() {
  return {
      .name = "top-partitions",
      .description = "List the partitions that the node has received most often in the last 250 ms",
      .execute = list_top_partitions,
      .format_result = format_top_partitions};
}

}  // namespace widecore::server
