#include <ranges>

#include "convergence/topology/topology_service.h"
#include "server/admin/admin_command.h"
#include "server/node.h"

namespace widecore::server {
namespace {

Task<Result<Json>> execute_change(AdminCall& call, cluster::TopologyChange change) {
  CoreServices& services = call.node.get_services();
  CO_RETURN_IF_ERROR(co_await run_in_class(
      SchedulingClass::system,
      services.topology->execute_change(std::move(change), call.report_progress)));
  const auto nodes = services.cluster->get_metadata()->get_nodes();
  co_return Json{{"node_count", std::ranges::count_if(nodes, &cluster::NodeInfo::is_participant)}};
}

Task<Result<Json>> execute_decommission(AdminCall& call) {
  // Its peers consider a drained node down, and would wait for it.
  if (call.node.get_state() != NodeState::serving) {
    co_return make_error(ErrorCode::not_ready, "this node is {}; restart it first",
                         get_node_state_name(call.node.get_state()));
  }
  const NodeId id = call.node.get_services().cluster->get_metadata()->get_local_node_id();
  co_return co_await execute_change(call, cluster::DecommissionNode{id});
}

// A node that is down may have the address that another has claimed since.
Result<NodeId> find_member(const cluster::ClusterService& cluster, std::string_view text) {
  const std::optional<Uuid> host_id = parse_uuid(text);
  const Result<IpAddress> address = parse_ip_address(text);
  if (!host_id && !address) {
    return make_error(ErrorCode::invalid_argument,
                      "'{}' is neither a numeric IP address nor a host id", text);
  }
  std::vector<NodeId> matches;
  for (const cluster::NodeInfo& node : cluster.get_metadata()->get_nodes()) {
    if (node.is_participant() &&
        (host_id ? node.host_id == host_id : node.address.ip == *address)) {
      matches.push_back(node.id);
    }
  }
  if (matches.empty()) {
    return make_error(ErrorCode::not_found, "no member has the {} {}",
                      host_id ? "host id" : "address", text);
  }
  if (matches.size() > 1) {
    return make_error(ErrorCode::invalid_argument,
                      "{} members have the address {}: give the host id that status shows",
                      matches.size(), text);
  }
  return matches[0];
}

// `list` has addresses or host ids, separated by commas. `advice` ends the error for a live node.
Result<std::vector<NodeId>> parse_dead_nodes(const cluster::ClusterService& cluster,
                                             std::string_view list, std::string_view advice) {
  std::vector<NodeId> nodes;
  for (const auto item : std::views::split(list, ',')) {
    const std::string_view text(item.begin(), item.end());
    ASSIGN_OR_RETURN(nodes.emplace_back(), find_member(cluster, text));
    if (cluster.is_node_up(nodes.back())) {
      return make_error(ErrorCode::invalid_argument, "{} is up: {}", text, advice);
    }
  }
  return nodes;
}

Task<Result<Json>> execute_remove_node(AdminCall& call) {
  CO_ASSIGN_OR_RETURN(std::vector<NodeId> nodes,
                      parse_dead_nodes(*call.node.get_services().cluster, call.arguments.at("node"),
                                       "run decommission on it instead"));
  if (nodes.empty()) co_return make_error(ErrorCode::invalid_argument, "--node names no node");
  co_return co_await execute_change(call, cluster::RemoveNodes{std::move(nodes)});
}

Task<Result<Json>> execute_quorum_recovery(AdminCall& call) {
  cluster::ClusterService& cluster = *call.node.get_services().cluster;
  CO_ASSIGN_OR_RETURN(const std::vector<NodeId> nodes,
                      parse_dead_nodes(cluster, call.arguments["lost_nodes"], "it is not lost"));
  CO_RETURN_IF_ERROR(
      co_await cluster.recover_metadata_quorum(std::set(nodes.begin(), nodes.end())));
  co_return Json{{"metadata_epoch", cluster.get_metadata()->get_epoch().get_value()}};
}

Task<Result<Json>> execute_cancellation(AdminCall& call) {
  const auto& transition =
      call.node.get_services().cluster->get_metadata()->get_topology().transition;
  return execute_change(
      call, cluster::CancelTransition{transition ? transition->start_epoch : MetadataEpoch()});
}

std::string format_node_count(const Json& result) {
  return fmt::format("Done. The cluster has {} nodes.\n", result.at("node_count").get<size_t>());
}

}  // namespace

AdminCommand make_decommission_command() {
  return {.name = "decommission",
          .description = "Move this node's ranges to the other nodes, and leave the cluster",
          .execute = execute_decommission,
          .format_result = format_node_count};
}

AdminCommand make_remove_node_command() {
  return {
      .name = "remove-node",
      .description = "Rebuild the ranges of dead nodes on the other nodes, and remove them",
      .parameters = {{"node", "The addresses or host ids of all dead nodes, separated by commas",
                      AdminParameter::Kind::required}},
      .execute = execute_remove_node,
      .format_result = format_node_count};
}

AdminCommand make_cancel_topology_change_command() {
  return {.name = "cancel-topology-change",
          .description = "Undo the running join, decommission, removal or replication change",
          .execute = execute_cancellation,
          .format_result = format_node_count};
}

AdminCommand make_recover_metadata_quorum_command() {
  return {.name = "recover-metadata-quorum",
          .description = "Start a new metadata quorum after the loss of a majority of its voters",
          .parameters = {{"lost_nodes",
                          "The addresses or host ids of all members that are down, separated by "
                          "commas; none of them may be running with its data"}},
          .execute = execute_quorum_recovery,
          .format_result = [](const Json&) {
            return std::string("The metadata log has a quorum again.\n");
          }};
}

}  // namespace widecore::server
