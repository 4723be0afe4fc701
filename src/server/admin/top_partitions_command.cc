#include <fmt/format.h>

#include <algorithm>

#include "cluster/cluster_service.h"
#include "replication/coordinator.h"
#include "rpc/rpc_service.h"
#include "runtime/cross_core.h"
#include "server/admin/admin_command.h"
#include "server/node.h"
#include "server/table_names.h"

namespace widecore::server {
namespace {

using replication::PartitionRate;

constexpr size_t kListedPartitionCount = 10;
// A node reports more, because the requests of one key may be divided among the nodes.
constexpr size_t kReportedPartitionCount = 32;
// The first sample is the window of the HotKeyMonitor that ended before the command.
constexpr int kSampleCount = 4;
constexpr Duration kSampleInterval = 250ms;
constexpr Duration kQueryTimeout = 5s;

struct PartitionLoad {
  TableId table_id;
  Token token = 0;
  std::string key;
  double reads_per_second = 0;
  double writes_per_second = 0;
  double rejections_per_second = 0;
  // The core that receives most of the requests, and their rate.
  NodeId node = 0;
  uint32_t core = 0;
  double core_rate = 0;
  WIDECORE_FIELDS(table_id, token, key, reads_per_second, writes_per_second, rejections_per_second,
                  node, core, core_rate)
};

struct TopPartitionsQuery {
  static constexpr rpc::Verb kVerb{245, rpc::Lane::bulk, SchedulingClass::system};
  using Response = std::vector<PartitionLoad>;
  WIDECORE_FIELDS()
};

class LoadAccumulator {
 public:
  void add_load(const PartitionLoad& load) {
    const auto [entry, is_new] = loads_.try_emplace({load.table_id, load.token}, load);
    if (is_new) return;
    PartitionLoad& total = entry->second;
    total.reads_per_second += load.reads_per_second;
    total.writes_per_second += load.writes_per_second;
    total.rejections_per_second += load.rejections_per_second;
    if (load.core_rate <= total.core_rate) return;
    std::tie(total.node, total.core, total.core_rate) =
        std::tie(load.node, load.core, load.core_rate);
  }

  Task<std::vector<PartitionLoad>> list_highest_loads(size_t count) const {
    const auto get_rate = [](const PartitionLoad& load) {
      return load.reads_per_second + load.writes_per_second;
    };
    std::vector<PartitionLoad> highest;
    for (const auto& [key, load] : loads_) {
      highest.insert(std::ranges::upper_bound(highest, get_rate(load), std::greater(), get_rate),
                     load);
      if (highest.size() > count) highest.pop_back();
      co_await yield_if_needed();
    }
    co_return highest;
  }

 private:
  std::map<std::pair<TableId, Token>, PartitionLoad> loads_;
};

Task<Result<std::vector<PartitionLoad>>> sample_local_partitions(Node& node) {
  if (node.get_state() == NodeState::starting) {
    co_return make_error(ErrorCode::not_ready, "the node is starting");
  }
  const NodeId node_id = node.get_services().cluster->get_metadata()->get_local_node_id();
  LoadAccumulator loads;
  for (int sample = 0; sample < kSampleCount; ++sample) {
    if (sample > 0) co_await sleep_for(kSampleInterval);
    const std::vector<std::vector<PartitionRate>> lists = co_await run_on_all_cores(
        [&] { return node.get_services().coordinator->list_top_partitions(); });
    for (uint32_t core = 0; core < lists.size(); ++core) {
      for (const PartitionRate& rate : lists[core]) {
        loads.add_load({rate.table_id, rate.token, rate.key, rate.reads_per_second / kSampleCount,
                        rate.writes_per_second / kSampleCount,
                        rate.rejections_per_second / kSampleCount, node_id, core,
                        rate.get_total_rate()});
      }
      co_await yield_if_needed();
    }
  }
  co_return co_await loads.list_highest_loads(kReportedPartitionCount);
}

Task<Result<std::vector<PartitionLoad>>> query_partitions(Node& node,
                                                          const cluster::NodeInfo& peer) {
  CoreServices& services = node.get_services();
  if (peer.id == services.cluster->get_metadata()->get_local_node_id()) {
    co_return co_await sample_local_partitions(node);
  }
  if (!services.cluster->is_node_up(peer.id))
    co_return make_error(ErrorCode::unavailable, "it is down");
  co_return co_await services.rpc->call(peer.get_endpoint(), TopPartitionsQuery(),
                                        get_monotonic_time() + kQueryTimeout);
}

Task<Result<Json>> list_top_partitions(AdminCall& call) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is held across an await.
  const auto metadata = call.node.get_services().cluster->get_metadata();
  std::vector<const cluster::NodeInfo*> nodes;
  std::vector<Task<Result<std::vector<PartitionLoad>>>> queries;
  for (const cluster::NodeInfo& node : metadata->get_nodes()) {
    if (call.arguments.contains("local") ? node.id != metadata->get_local_node_id()
                                         : !node.is_participant())
      continue;
    nodes.push_back(&node);
    queries.push_back(query_partitions(call.node, node));
  }
  const auto responses = co_await when_all(std::move(queries));
  LoadAccumulator loads;
  Json missing_nodes = Json::array();
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!responses[index]) {
      missing_nodes.push_back({{"node", format_ip_address(nodes[index]->address.ip)},
                               {"error", responses[index].error().message}});
      continue;
    }
    for (PartitionLoad load : *responses[index]) {
      load.node = nodes[index]->id;
      loads.add_load(load);
    }
    co_await yield_if_needed();
  }
  Json rows = Json::array();
  for (const PartitionLoad& load : co_await loads.list_highest_loads(kListedPartitionCount)) {
    rows.push_back({{"table", find_table_name(metadata->get_schema(), load.table_id)},
                    {"key", format_hex(load.key)},
                    {"token", load.token},
                    {"node", format_ip_address(metadata->get_node(load.node).address.ip)},
                    {"core", load.core},
                    {"reads_per_second", load.reads_per_second},
                    {"writes_per_second", load.writes_per_second},
                    {"rejections_per_second", load.rejections_per_second}});
  }
  co_return Json{{"partitions", std::move(rows)}, {"missing_nodes", std::move(missing_nodes)}};
}

std::string format_top_partitions(const Json& result) {
  const auto format_rate = [](const Json& rate) {
    return fmt::format("{:.0f}", rate.get<double>());
  };
  std::vector<std::vector<std::string>> rows{
      {"Table", "Key", "Token", "Node", "Core", "Reads/s", "Writes/s", "Rejected/s"}};
  for (const Json& partition : result.at("partitions")) {
    rows.push_back({partition.at("table"), "0x" + partition.at("key").get<std::string>(),
                    partition.at("token").dump(), partition.value("node", "-"),
                    partition.at("core").dump(), format_rate(partition.at("reads_per_second")),
                    format_rate(partition.at("writes_per_second")),
                    format_rate(partition.at("rejections_per_second"))});
  }
  std::vector<std::vector<std::string>> omissions;
  for (const Json& node : result.value("missing_nodes", Json::array())) {
    omissions.push_back({"Not included:", node.at("node"), node.at("error")});
  }
  return format_table(rows) + format_table(omissions);
}

}  // namespace

void register_top_partitions_handler(Node& node) {
  node.get_services().rpc->register_call_handler<TopPartitionsQuery>(
      [&node](rpc::Endpoint, TopPartitionsQuery) { return sample_local_partitions(node); });
}

AdminCommand make_top_partitions_command() {
  return {
      .name = "top-partitions",
      .description = "List the partitions that the cluster receives most often, over one second",
      .parameters = {{"local", "Only the requests of this node", AdminParameter::Kind::flag}},
      .execute = list_top_partitions,
      .format_result = format_top_partitions};
}

}  // namespace widecore::server
