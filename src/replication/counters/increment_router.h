#pragma once

#include "replication/counters/counter_leader.h"

namespace widecore::replication {

// Passes the deltas of a request to one replica, which becomes their leader. Deltas are not
// idempotent, so unlike Forwarder it never hedges, and it asks another replica only after an
// explicit refusal. The contracts are those of Coordinator::write(). One instance per core.
class IncrementRouter {
 public:
  IncrementRouter(cluster::ClusterService& cluster, ReplicaDirectory& directory, RequestGate& gate,
                  RequestPlanner& planner, HotKeyMonitor& hot_keys, CounterLeader& leader)
      : cluster_(cluster),
        directory_(directory),
        gate_(gate),
        planner_(planner),
        hot_keys_(hot_keys),
        leader_(leader) {}

  // For a client's request. It prefers the local replica.
  Task<Result<>> route_deltas(const ReplicaMap& replica_map, Mutation mutation,
                              RequestOptions options);
  // For a request from another node. A replica does not pass it on.
  Task<Result<>> accept_deltas(const ReplicaMap& replica_map, Mutation mutation,
                               RequestOptions options);

 private:
  // Whether `node` may be about to exit or be unreachable, which would leave the outcome of an
  // increment unknown.
  bool should_avoid(NodeId node) const;
  bool needs_probe(const PlannedReplica& target) const;
  // Returns whether `target` has answered. Otherwise it is avoided.
  Task<bool> probe_leader(const PlannedReplica& target, MonotonicTime request_deadline);
  rpc::Verb get_increment_verb() const;
  Task<Result<>> send_deltas(const PlannedReplica& target, const ReplicaMap& replica_map,
                             Mutation mutation, RequestOptions options);

  cluster::ClusterService& cluster_;
  ReplicaDirectory& directory_;
  RequestGate& gate_;
  RequestPlanner& planner_;
  HotKeyMonitor& hot_keys_;
  CounterLeader& leader_;
  std::map<NodeId, MonotonicTime> refusal_times_;
  std::map<const Replica*, MonotonicTime> answer_times_;
};

}  // namespace widecore::replication
