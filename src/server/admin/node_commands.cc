#include <fmt/format.h>

#include <algorithm>

#include "backup/backup_hold.h"
#include "cluster/cluster_service.h"
#include "cluster/membership/start_progress.h"
#include "cluster/tokens/replica_groups.h"
#include "cluster/tokens/token_regrouping.h"
#include "convergence/recovery/recovery_service.h"
#include "convergence/topology/topology_service.h"
#include "runtime/cross_core.h"
#include "runtime/unix_time.h"
#include "server/admin/admin_command.h"
#include "server/admin/health.h"
#include "server/node.h"
#include "storage/store.h"

namespace widecore::server {
namespace {

using cluster::Liveness;
using storage::StoreStatistics;

constexpr Duration kStartPollInterval = 50ms;
constexpr std::string_view kRingStateNames[] = {"normal", "joining", "leaving", "removing"};

Task<Json> describe_members(cluster::ClusterService& cluster) {
  const cluster::ConsensusStatus consensus = co_await cluster.get_consensus_status();
  const std::shared_ptr<const cluster::ClusterMetadata> metadata = cluster.get_metadata();
  Json members = Json::array();
  for (const cluster::NodeInfo& node : metadata->get_nodes()) {
    if (node.state == cluster::MemberState::removed) continue;
    const bool is_voter = std::ranges::count(consensus.voters, node.id) > 0;
    members.push_back({{"address", format_ip_address(node.address.ip)},
                       {"host_id", format_uuid(node.host_id)},
                       {"datacenter", node.datacenter},
                       {"rack", node.rack},
                       {"core_count", node.core_count},
                       {"token_count", node.tokens.size()},
                       {"ring_state", kRingStateNames[std::to_underlying(node.state)]},
                       {"is_up", cluster.is_node_up(node.id)},
                       {"is_serving", cluster.get_liveness(node.id) == Liveness::serving},
                       {"is_suspended", metadata->get_topology().suspensions.contains(node.id)},
                       {"metadata_role", consensus.leader == node.id ? "leader"
                                         : is_voter                  ? "voter"
                                                                     : "follower"}});
    co_await yield_if_needed();
  }
  co_return members;
}

// The nodes that share ranges with this one in any keyspace.
size_t count_peers(const cluster::ClusterMetadata& metadata) {
  std::set<const ReplicaMap*> replica_maps;
  for (const auto& [name, keyspace] : metadata.get_schema().keyspaces) {
    replica_maps.insert(metadata.find_replica_map(name).get());
  }
  std::set<NodeId> peers;
  for (const ReplicaMap* replica_map : replica_maps) {
    peers.merge(cluster::list_peers(*replica_map, metadata.get_local_node_id()));
  }
  return peers.size();
}

Task<Json> describe_storage(Node& node) {
  const std::vector<StoreStatistics> cores =
      co_await run_on_all_cores([&] { return node.get_services().store->get_statistics(); });
  const auto compute_total = [&](uint64_t StoreStatistics::* member) {
    uint64_t total = 0;
    for (const StoreStatistics& statistics : cores) total += statistics.*member;
    return total;
  };
  co_return Json{{"sstable_count", compute_total(&StoreStatistics::sstable_count)},
                 {"sstable_bytes", compute_total(&StoreStatistics::sstable_bytes)},
                 {"log_bytes", compute_total(&StoreStatistics::log_bytes)},
                 {"memtable_bytes", compute_total(&StoreStatistics::memtable_bytes)},
                 {"cache_bytes", compute_total(&StoreStatistics::cache_bytes)},
                 {"cache_hit_count", compute_total(&StoreStatistics::cache_hit_count)},
                 {"cache_miss_count", compute_total(&StoreStatistics::cache_miss_count)}};
}

Task<Result<Json>> execute_status(AdminCall& call) {
  Node& node = call.node;
  const Configuration& configuration = node.get_configuration();
  Json status = {{"address", format_ip_address(configuration.get_advertised_address())},
                 {"state", get_node_state_name(node.get_state())},
                 {"version", WIDECORE_VERSION},
                 {"cluster_name", configuration.cluster_name},
                 {"data_directory", configuration.data_directory}};
  if (node.get_services().topology != nullptr) {
    status["topology_change"] = co_await node.get_services().topology->describe_transition();
  }
  if (node.get_state() == NodeState::starting) {
    if (const auto& cluster = node.get_services().cluster) {
      status["start_wait_reason"] = cluster->get_start_progress().get_wait_reason();
    }
    co_return status;
  }
  cluster::ClusterService& cluster = *node.get_services().cluster;
  status["metadata_epoch"] = cluster.get_metadata()->get_epoch().get_value();
  const convergence::RecoveryStatus recovery = node.get_services().recovery->get_status();
  status["is_recovering"] = recovery.is_recovering();
  status["recovery"] = {{"is_verified", recovery.is_verified},
                        {"lost_span_count", recovery.lost_span_count},
                        {"wait_reason", recovery.wait_reason}};
  const HealthReport health = co_await assess_health(node);
  status["problems"] = health.problems;
  status["is_safe_to_stop"] = health.stop_hazards.empty();
  status["stop_hazards"] = health.stop_hazards;
  status["cluster_id"] = format_uuid(cluster.get_metadata()->get_topology().cluster_id);
  status["token_regrouping"] = cluster::describe_token_regrouping(cluster);
  status["backup_holds"] =
      backup::describe_backup_holds(cluster.get_metadata()->get_schema(), get_wall_seconds());
  status["peer_count"] = count_peers(*cluster.get_metadata());
  status["storage"] = co_await describe_storage(node);
  status["nodes"] = co_await describe_members(cluster);
  co_return status;
}

std::string format_recovery(const Json& recovery) {
  const size_t span_count = recovery.at("lost_span_count");
  const std::string wait_reason = recovery.at("wait_reason");
  if (span_count == 0) {
    if (recovery.at("is_verified")) return "complete";
    return fmt::format("waiting for another replica to verify the disk{}{}",
                       wait_reason.empty() ? "" : ": ", wait_reason);
  }
  return fmt::format("recovering, {} spans left{}{}", span_count, wait_reason.empty() ? "" : ": ",
                     wait_reason);
}

std::string format_status(const Json& status) {
  std::vector<std::vector<std::string>> summary = {{"Node", status.at("address")},
                                                   {"State", status.at("state")},
                                                   {"Version", status.at("version")},
                                                   {"Cluster", status.at("cluster_name")}};
  if (status.contains("cluster_id")) summary.push_back({"Cluster id", status.at("cluster_id")});
  if (!status.value("topology_change", "").empty()) {
    summary.push_back({"Topology", status.at("topology_change")});
  }
  if (!status.value("token_regrouping", "").empty()) {
    summary.push_back({"Regrouping", status.at("token_regrouping")});
  }
  if (!status.value("start_wait_reason", "").empty()) {
    summary.push_back({"Start", status.at("start_wait_reason")});
  }
  if (!status.contains("nodes")) return format_table(summary);
  const auto format_size = [&](const char* key) {
    return format_byte_count(status.at("storage").at(key));
  };
  summary.push_back({"Disk", fmt::format("{} in SSTables, {} in the commit log",
                                         format_size("sstable_bytes"), format_size("log_bytes"))});
  summary.push_back(
      {"Memory", fmt::format("{} in memtables, {} in the row cache", format_size("memtable_bytes"),
                             format_size("cache_bytes"))});
  summary.push_back({"Data", format_recovery(status.at("recovery"))});
  if (status.contains("peer_count")) {
    summary.push_back({"Peers", fmt::format("{} nodes share ranges with each core",
                                            status.at("peer_count").get<size_t>())});
  }
  const auto join_texts = [&](const char* key) {
    return fmt::format("{}", fmt::join(status.at(key).get<std::vector<std::string>>(), "; "));
  };
  if (!status.value("backup_holds", Json::array()).empty()) {
    summary.push_back({"Backup holds", "purging and erase-deleted-data wait for these: " +
                                           join_texts("backup_holds")});
  }
  summary.push_back({"Problems", status.at("problems").empty() ? "none" : join_texts("problems")});
  summary.push_back({"Safe to stop", status.at("is_safe_to_stop")
                                         ? "yes"
                                         : "NO, these would fail: " + join_texts("stop_hazards")});
  std::vector<std::vector<std::string>> members = {
      {"ADDRESS", "STATUS", "RING", "DATACENTER", "RACK", "CORES", "METADATA", "HOST ID"}};
  for (const Json& node : status.at("nodes")) {
    std::string liveness = node.at("is_serving") ? "up" : node.at("is_up") ? "starting" : "DOWN";
    if (node.value("is_suspended", false)) liveness += ", suspended";
    members.push_back({node.at("address"), liveness, node.at("ring_state"), node.at("datacenter"),
                       node.at("rack"), node.at("core_count").dump(), node.at("metadata_role"),
                       node.at("host_id")});
  }
  return format_table(summary) + '\n' + format_table(members);
}

Task<Result<Json>> execute_check_ready(AdminCall& call) {
  if (const std::optional<std::string> reason =
          co_await find_unreadiness_reason(call.node, Readiness::serves_all_ranges)) {
    co_return make_error(ErrorCode::not_ready, "the node {}", *reason);
  }
  co_return Json::object();
}

Task<Result<Json>> execute_check_safe_to_stop(AdminCall& call) {
  const HealthReport health = co_await assess_health(call.node);
  if (call.arguments.contains("allow_local_quorum_outage") ? !health.has_avoidable_hazard
                                                           : health.stop_hazards.empty()) {
    co_return Json{{"accepted_hazards", health.stop_hazards}};
  }
  co_return make_error(ErrorCode::unavailable, "without this node, these would fail: {}{}",
                       fmt::join(health.stop_hazards, "; "),
                       health.has_avoidable_hazard
                           ? ""
                           : ". They have fewer than three replicas, so waiting does not "
                             "help; --allow-local-quorum-outage accepts that");
}

std::string format_safe_to_stop(const Json& result) {
  const auto hazards = result.value("accepted_hazards", std::vector<std::string>());
  if (hazards.empty()) return "The node is safe to stop.\n";
  return fmt::format("Only these will fail without the node: {}.\n", fmt::join(hazards, "; "));
}

Task<Result<Json>> execute_drain(AdminCall& call) {
  co_await call.node.drain();
  co_return Json{{"state", get_node_state_name(call.node.get_state())}};
}

Task<Result<Json>> execute_accept_data_loss(AdminCall& call) {
  // The witnesses of a node that has only just started may be waiting for the same command.
  const bool is_takeover = call.node.get_state() == NodeState::starting;
  if (is_takeover) {
    const auto& cluster = call.node.get_services().cluster;
    if (cluster == nullptr || !cluster->get_start_progress().force_takeover()) {
      co_return make_error(ErrorCode::not_ready, "the node is still starting");
    }
    call.report_progress("the node takes the place of the member, and completes its start");
    while (call.node.get_state() == NodeState::starting) co_await sleep_for(kStartPollInterval);
  }
  CO_ASSIGN_OR_RETURN(const size_t span_count,
                      co_await call.node.get_services().recovery->accept_data_loss(!is_takeover));
  co_return Json{{"incomplete_span_count", span_count}};
}

}  // namespace

AdminCommand make_status_command() {
  return {.name = "status",
          .description = "Show this node's state and its view of the cluster",
          .execute = execute_status,
          .format_result = format_status,
          .is_available_while_starting = true};
}

AdminCommand make_check_ready_command() {
  return {.name = "check-ready",
          .description =
              "Fail unless this node serves clients, and has all of its data, a loaded cache, a "
              "verified clock and a working commit log",
          .execute = execute_check_ready,
          .format_result = [](const Json&) { return std::string("The node is ready.\n"); }};
}

AdminCommand make_check_safe_to_stop_command() {
  return {.name = "check-safe-to-stop",
          .description =
              "Fail unless every quorum remains available without this node, and its neighbors "
              "have loaded their caches",
          .parameters = {{"allow_local_quorum_outage",
                          "Disregard the quorums that have only one or two replicas, in total or "
                          "in this datacenter",
                          AdminParameter::Kind::flag}},
          .execute = execute_check_safe_to_stop,
          .format_result = format_safe_to_stop};
}

AdminCommand make_accept_data_loss_command() {
  return {
      .name = "accept-data-loss",
      .description = "Serve lost ranges again, without what only a missing replica could supply",
      .execute = execute_accept_data_loss,
      .format_result =
          [](const Json& result) {
            return fmt::format("{} spans are served again without a complete copy.\n",
                               result.at("incomplete_span_count").get<size_t>());
          },
      .is_available_while_starting = true};
}

AdminCommand make_drain_command() {
  return {.name = "drain",
          .description = "Complete the requests in flight and stop serving, until a restart",
          .execute = execute_drain,
          .format_result = [](const Json&) { return std::string("The node is drained.\n"); }};
}

}  // namespace widecore::server
