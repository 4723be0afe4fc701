#include "replication/request/request_planner.h"

namespace widecore::replication {
namespace {

// From the time at which this core installs the admission.
constexpr Duration kNodeStartTimeout = 5s;
constexpr Duration kMinPollInterval = 1ms;
constexpr Duration kMaxPollInterval = 16ms;

}  // namespace

RequestPlanner::RequestPlanner(cluster::ClusterService& cluster, ReplicaDirectory& directory,
                               RequestGate& gate, ReplicationMetrics& metrics)
    : cluster_(cluster), directory_(directory), gate_(gate), metrics_(metrics) {
  cluster.add_metadata_listener([this](const cluster::ClusterMetadata& previous,
                                       const cluster::ClusterMetadata& current) {
    start_deadlines_.resize(previous.get_nodes().size(), MonotonicTime::min());
    start_deadlines_.resize(current.get_nodes().size(), get_monotonic_time() + kNodeStartTimeout);
  });
}

Task<> RequestPlanner::wait_for_admitted_nodes(const ReplicaMap& replica_map, Token token,
                                               RequestOptions request) {
  // The last quarter is left for the write itself.
  const MonotonicTime deadline = request.deadline - (request.deadline - get_cached_time()) / 4;
  for (Duration interval = kMinPollInterval;
       get_cached_time() + interval < deadline &&
       needs_starting_node(replica_map, token, request.consistency);
       interval = std::min(2 * interval, kMaxPollInterval)) {
    co_await sleep_for(interval);
  }
}

bool RequestPlanner::have_equal_core_counts(const ReplicaPlan& plan) const {
  return std::ranges::all_of(plan.replicas, [&](const PlannedReplica& target) {
    return cluster_.get_metadata()->get_node(target.node).core_count == get_core_count();
  });
}

// A new node accepts connections before it serves requests, and is marked up only afterwards.
bool RequestPlanner::is_starting(const PlannedReplica& target) const {
  return get_cached_time() < start_deadlines_[target.node] &&
         cluster_.get_metadata()->get_node(target.node).state == cluster::MemberState::joining &&
         !(target.is_live && cluster_.is_node_up(target.node));
}

bool RequestPlanner::needs_starting_node(const ReplicaMap& replica_map, Token token,
                                         ConsistencyLevel consistency) {
  if (start_deadlines_.empty() || get_cached_time() >= start_deadlines_.back()) return false;
  // The plan is complete also if too few replicas are live.
  ReplicaPlan plan;
  std::ignore = directory_.plan_request(replica_map, token, consistency, Operation::write, plan);
  bool has_starting_node = false;
  for (const PlannedReplica& target : plan.replicas) {
    if (is_starting(target)) {
      has_starting_node = true;
    } else if (target.is_live) {
      plan.quorum.record_answer(target.group);
    }
  }
  return has_starting_node && !plan.quorum.is_reached();
}

}  // namespace widecore::replication
