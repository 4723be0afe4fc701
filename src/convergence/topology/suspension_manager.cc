#include "convergence/topology/suspension_manager.h"

#include "base/logging.h"
#include "model/features.h"
#include "model/quorum_rule.h"

namespace widecore::convergence {
namespace {

constexpr Duration kPollPeriod = 1s;
constexpr Duration kSuspensionDelay = 10s;
// For a drained node while another is down or suspended. The cluster may be stopping, and two
// suspended replicas would leave a range without a quorum until most voters have started again.
constexpr Duration kClusterStopSuspensionDelay = 5min;
constexpr Duration kMaxResumptionCommitDuration = 1s;
// With fewer nodes, one more failure would usually leave no metadata quorum for the resumption.
constexpr ptrdiff_t kMinNodeCount = 5;
// The nodes of a failed rack return together, and each resumption is an entry of the metadata log.
constexpr size_t kMaxDownNodeCount = 2;
// One unreachable node has more likely failed, and its neighbors need waivers before they reboot.
constexpr size_t kMinPartitionedNodeCount = 2;

// Whether no transition has run, or is running, since node `id` was suspended.
bool is_placement_unchanged(const cluster::Topology& topology, NodeId id) {
  return !topology.transition && topology.placement_epoch < topology.suspensions.at(id).epoch;
}

bool can_suspend_nodes(const cluster::ClusterMetadata& metadata) {
  const cluster::Topology& topology = metadata.get_topology();
  const Feature feature =
      topology.transition ? Feature::blocking_suspensions : Feature::strict_verification;
  return is_feature_enabled(metadata.get_schema(), feature) &&
         std::ranges::count_if(topology.nodes, &cluster::NodeInfo::is_in_current_ring) >=
             kMinNodeCount &&
         cluster::has_tables(metadata.get_schema());
}

// Whether `down_node` may be serving LOCAL_QUORUM behind a network partition. A suspension would
// stop that when the link returns, until each node has resumed through the metadata quorum.
bool may_be_partitioned_quorum(const cluster::ClusterService& cluster,
                               const cluster::NodeInfo& down_node) {
  if (cluster.has_announced_stop(down_node.id)) return false;
  const std::string& datacenter = down_node.datacenter;
  const cluster::ClusterMetadata& metadata = *cluster.get_metadata();
  size_t active_node_count = 0;
  for (const cluster::NodeInfo& node : metadata.get_nodes()) {
    if (node.datacenter != datacenter || !metadata.get_topology().is_active(node.id)) continue;
    if (cluster.is_node_up(node.id)) return false;
    active_node_count += !cluster.has_announced_stop(node.id);
  }
  if (active_node_count < kMinPartitionedNodeCount) return false;
  return std::ranges::any_of(metadata.get_schema().keyspaces, [&](const auto& entry) {
    const ReplicationSettings& settings = entry.second->replication;
    if (entry.second->tables.empty() ||
        settings.strategy != ReplicationStrategy::network_topology) {
      return false;
    }
    const uint32_t factor = settings.get_datacenter_factor(datacenter);
    return factor != 0 && is_quorum(active_node_count, factor);
  });
}

// Whether the other nodes of its datacenter need `node` for LOCAL_QUORUM, and need another
// datacenter for the metadata quorum. If only they start, nothing could end a suspension.
bool is_needed_without_voters(const cluster::ClusterMetadata& metadata,
                              const std::vector<NodeId>& voters, const cluster::NodeInfo& node) {
  const auto is_local = [&](NodeId id) {
    return id < metadata.get_nodes().size() && metadata.get_node(id).datacenter == node.datacenter;
  };
  const auto is_local_peer = [&](const cluster::NodeInfo& peer) {
    return peer.id != node.id && peer.is_participant() && is_local(peer.id);
  };
  if (is_quorum(std::ranges::count_if(voters, is_local), voters.size()) ||
      std::ranges::none_of(metadata.get_nodes(), is_local_peer)) {
    return false;
  }
  return std::ranges::any_of(metadata.get_schema().keyspaces, [&](const auto& entry) {
    const ReplicationSettings& settings = entry.second->replication;
    if (entry.second->tables.empty() ||
        settings.strategy != ReplicationStrategy::network_topology) {
      return false;
    }
    const uint32_t factor = settings.get_datacenter_factor(node.datacenter);
    return factor != 0 && !is_quorum(factor - 1, factor);
  });
}

}  // namespace

bool is_local_node_suspended(const cluster::ClusterMetadata& metadata) {
  return metadata.get_local_node().is_participant() &&
         !metadata.get_topology().is_active(metadata.get_local_node_id());
}

void SuspensionManager::start() {
  is_started_ = true;
  spawn(SchedulingClass::system, run_loop());
}

Task<Result<>> SuspensionManager::resume_local_node() {
  // The leader would suspend a drained node again.
  if (context_.get_cluster().has_announced_stop(context_.get_metadata()->get_local_node_id())) {
    co_return make_error(ErrorCode::not_ready, "the node is drained");
  }
  // The verification of the disk must know that no earlier process has ended the suspension.
  CO_RETURN_IF_ERROR(co_await context_.pass_log_barrier());
  const auto metadata = context_.get_metadata();
  if (!is_local_node_suspended(*metadata)) co_return Result<>();
  if (co_await get_log_commit_duration() > kMaxResumptionCommitDuration) {
    co_return make_error(ErrorCode::not_ready, "the commit log is stalled");
  }
  if (!is_placement_unchanged(metadata->get_topology(), metadata->get_local_node_id())) {
    CO_RETURN_IF_ERROR(co_await participant_.prepare_resumption(metadata));
    // A read that was planned with an outdated placement must expire while the peers refuse it.
    if (is_started_) co_await sleep_for(read_timeout_);
  }
  CO_RETURN_IF_ERROR(co_await context_.get_cluster().change_topology(cluster::ResumeNode{
      metadata->get_local_node_id(), metadata->get_topology().placement_epoch}));
  log_info("this node has ended its suspension");
  co_return Result<>();
}

Task<> SuspensionManager::run_loop() {
  while (true) {
    co_await sleep_for(kPollPeriod);
    const auto consensus = co_await context_.get_cluster().get_consensus_status();
    const auto metadata = context_.get_metadata();
    const bool can_suspend = can_suspend_nodes(*metadata);
    if (can_suspend && consensus.leader == metadata->get_local_node_id()) {
      co_await suspend_down_nodes(consensus.voters);
    } else {
      down_times_.clear();
    }
    if (can_suspend) co_await suspend_local_node_if_stalled();
  }
}

Task<> SuspensionManager::suspend_down_nodes(std::vector<NodeId> voters) {
  cluster::ClusterService& cluster = context_.get_cluster();
  const auto metadata = context_.get_metadata();
  const MonotonicTime now = get_monotonic_time();
  cluster::SuspendNodes suspension{.topology_epoch = metadata->get_topology().epoch};
  for (const cluster::NodeInfo& node : metadata->get_nodes()) {
    if (!metadata->get_topology().is_active(node.id) || cluster.is_node_up(node.id) ||
        node.state == cluster::MemberState::joining || may_be_partitioned_quorum(cluster, node)) {
      down_times_.erase(node.id);
    } else {
      down_times_.try_emplace(node.id, now);
    }
  }
  const size_t absent_count = down_times_.size() + metadata->get_topology().suspensions.size();
  // A drained process of release 0.4.0 resumes, and would be suspended again every 10 s.
  const bool delays_drained_nodes =
      absent_count > 1 ||
      !is_feature_enabled(metadata->get_schema(), Feature::blocking_suspensions);
  for (const auto& [id, down_time] : down_times_) {
    const bool is_delayed = cluster.has_announced_stop(id) &&
                            (delays_drained_nodes ||
                             is_needed_without_voters(*metadata, voters, metadata->get_node(id)));
    if (now - down_time >= (is_delayed ? kClusterStopSuspensionDelay : kSuspensionDelay)) {
      suspension.nodes.push_back(id);
    }
  }
  if (suspension.nodes.empty() || down_times_.size() > kMaxDownNodeCount) co_return;
  if (!co_await cluster.change_topology(suspension)) co_return;
  for (const NodeId id : suspension.nodes) {
    log_info("suspended {}, which is down", context_.format_node(id));
  }
}

// A stalled node still serves reads, which a quorum may need if another node has failed.
Task<> SuspensionManager::suspend_local_node_if_stalled() {
  if (co_await get_log_commit_duration() < kSuspensionDelay) co_return;
  const auto metadata = context_.get_metadata();
  const cluster::Topology& topology = metadata->get_topology();
  const auto is_down = [this](const cluster::NodeInfo& node) {
    return node.is_participant() && !context_.get_cluster().is_node_up(node.id);
  };
  if (topology.transition || !topology.suspensions.empty() ||
      std::ranges::any_of(topology.nodes, is_down)) {
    co_return;
  }
  if (co_await context_.get_cluster().change_topology(
          cluster::SuspendNodes{{metadata->get_local_node_id()}, topology.epoch})) {
    log_warning("this node is suspended, because its commit log is stalled");
  }
}

Task<Duration> SuspensionManager::get_log_commit_duration() {
  co_return std::ranges::max(co_await context_.run_on_cores(
      [](const RecoveryCore& core) { return core.store->get_log_commit_duration(); }));
}

}  // namespace widecore::convergence
