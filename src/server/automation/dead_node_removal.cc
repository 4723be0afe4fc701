#include "server/automation/dead_node_removal.h"

#include <map>

#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "convergence/topology/topology_service.h"
#include "server/admin/health.h"
#include "server/node.h"

namespace widecore::server {
namespace {

using cluster::ClusterMetadata;
using cluster::NodeInfo;

constexpr Duration kPollPeriod = 5s;
// More nodes than this are down for a common cause, such as a rack's power or a partition.
constexpr size_t kMaxDownNodeCount = 2;

// The local monotonic time from which each member has been down, in an otherwise healthy cluster.
using DownTimes = std::map<NodeId, MonotonicTime>;

DownTimes update_down_times(const cluster::ClusterService& cluster, const DownTimes& old_times) {
  DownTimes times;
  for (const NodeInfo& member : cluster.get_metadata()->get_nodes()) {
    if (!member.is_participant() || cluster.is_node_up(member.id)) continue;
    times[member.id] =
        old_times.contains(member.id) ? old_times.at(member.id) : get_monotonic_time();
  }
  return times.size() <= kMaxDownNodeCount ? times : DownTimes();
}

// Returns the nodes that supply the ranges of `dead_node`, and those of its rack, which gain them.
Task<Result<std::set<NodeId>>> list_involved_nodes(const cluster::ClusterService& cluster,
                                                   const ClusterMetadata& metadata,
                                                   const NodeInfo& dead_node) {
  std::set<NodeId> ids;
  for (const NodeInfo& member : metadata.get_nodes()) {
    if (member.is_participant() && cluster.is_node_up(member.id) &&
        member.datacenter == dead_node.datacenter && member.rack == dead_node.rack) {
      ids.insert(member.id);
    }
  }
  if (ids.empty()) {
    co_return make_error(ErrorCode::unavailable, "rack {} has no other live node", dead_node.rack);
  }
  for (const auto& [name, keyspace] : metadata.get_schema().keyspaces) {
    const std::shared_ptr<const ReplicaMap> replica_map = metadata.find_replica_map(name);
    for (const size_t range : replica_map->list_node_ranges(dead_node.id)) {
      std::ranges::copy(replica_map->get_range_replicas(range), std::inserter(ids, ids.end()));
    }
    co_await yield_if_needed();
  }
  ids.erase(dead_node.id);
  co_return ids;
}

Task<Result<>> remove_if_safe(Node& node, NodeId id) {
  CoreServices& services = node.get_services();
  CO_RETURN_IF_ERROR(co_await services.cluster->catch_up_with_log());
  const std::shared_ptr<const ClusterMetadata> metadata = services.cluster->get_metadata();
  if (metadata->get_topology().transition) {
    co_return make_error(ErrorCode::conflict, "another topology change is in progress");
  }
  CO_ASSIGN_OR_RETURN(
      const std::set<NodeId> involved_ids,
      co_await list_involved_nodes(*services.cluster, *metadata, metadata->get_node(id)));
  CO_RETURN_IF_ERROR(co_await check_nodes_are_healthy_without(node, involved_ids, id));
  if (services.cluster->is_node_up(id) ||
      services.cluster->get_metadata()->get_topology().epoch != metadata->get_topology().epoch) {
    co_return make_error(ErrorCode::conflict, "the cluster has changed during the check");
  }
  node.get_automation_status().removal_wait_reason.clear();
  CO_RETURN_IF_ERROR(co_await services.topology->execute_change(
      cluster::RemoveNodes{{id}}, [&](std::string_view progress) {
        log_warning("removing the dead node {}: {}",
                    format_ip_address(metadata->get_node(id).address.ip), progress);
      }));
  co_return {};
}

}  // namespace

Task<> run_dead_node_removal(Node& node) {
  cluster::ClusterService& cluster = *node.get_services().cluster;
  std::string& wait_reason = node.get_automation_status().removal_wait_reason;
  DownTimes down_times;
  while (true) {
    co_await sleep_for(kPollPeriod);
    const Duration delay = node.get_configuration().remove_dead_node_after_s;
    if (delay == Duration::zero()) {
      down_times.clear();
      wait_reason.clear();
      continue;
    }
    const std::optional<NodeId> leader = (co_await cluster.get_consensus_status()).leader;
    // Every node keeps the times, so that they survive a change of the leader.
    down_times = update_down_times(cluster, down_times);
    std::string reasons;
    for (auto& [id, down_time] : down_times) {
      if (leader != cluster.get_metadata()->get_local_node_id() ||
          get_monotonic_time() - down_time < delay) {
        continue;
      }
      const MetadataEpoch epoch = cluster.get_metadata()->get_topology().epoch;
      const Result<> removed = co_await remove_if_safe(node, id);
      // This loop has observed no node during a removal, even one that the operator has cancelled.
      if (cluster.get_metadata()->get_topology().epoch != epoch) {
        down_times.clear();
        break;
      }
      if (removed) break;
      reasons +=
          fmt::format("{}does not remove the dead node {} yet: {}", reasons.empty() ? "" : "; ",
                      format_ip_address(cluster.get_metadata()->get_node(id).address.ip),
                      removed.error().message);
    }
    wait_reason = std::move(reasons);
  }
}

}  // namespace widecore::server
