#pragma once

#include "model/read_command.h"
#include "replication/batched_read.h"
#include "replication/delivery/delivery_tracker.h"
#include "replication/request/request_planner.h"

namespace widecore::replication {

// The replicas of a single-partition read, this core first, and the protocol that it tries first.
struct ReadPlan : ReplicaPlan {
  // If set, the plan has one group, and one replica's storage suffices unless a write is pending.
  bool is_tracked = false;
};

// A single-partition read on the owning core of a replica.
struct PartitionRead {
  const ReplicaMap& replica_map;
  const ReadCommand& command;
  RequestOptions options;
  ReadPlan plan;
  ReadResult local_result;
};

// Whether the range of `token` needs a quorum in two placements.
inline bool is_being_handed_over(const ReplicaMap& replica_map, Token token) {
  return replica_map.are_reads_joint() &&
         replica_map.is_range_moving(replica_map.get_ring().find_range_index(token));
}

// Requires is_being_handed_over().
bool is_in_both_placements(const ReplicaMap& replica_map, Token token, NodeId node);

// One instance per core.
class ReadPlanner {
 public:
  ReadPlanner(const ReplicationOptions& options, RequestPlanner& planner,
              ReplicaDirectory& directory, DeliveryTracker& deliveries)
      : options_(options), planner_(planner), directory_(directory), deliveries_(deliveries) {}

  // Fills the empty `plan`. Errors: those of RequestPlanner::plan_request().
  Result<> plan_read(const ReplicaMap& replica_map, const ReadCommand& command,
                     const RequestOptions& request, Operation operation, ReadPlan& plan);

  // Whether other reads may use the tracked `plan` of `read`, if can_reuse_plan() agrees.
  bool is_plan_reusable(const BatchedRead& read, const ReadPlan& plan) const;
  // Whether the tracked `plan` of `planned` is also that of `read`, except for changes in the
  // liveness of its replicas since it was made. Requires is_plan_reusable().
  bool can_reuse_plan(const BatchedRead& planned, const ReadPlan& plan, const BatchedRead& read);

  // During a handover, tells whether the responsive replicas that are in both placements satisfy
  // `consistency` in both, so that Operation::common_replica_read can succeed.
  bool do_common_replicas_suffice(const ReplicaMap& replica_map, Token token,
                                  ConsistencyLevel consistency);

 private:
  bool can_track_read(const ReplicaMap& replica_map, const ReadCommand& command,
                      ConsistencyLevel consistency, const ReplicaPlan& plan) const;
  void prefer_repaired_checkers(ReplicaPlan& plan) const;

  const ReplicationOptions& options_;
  RequestPlanner& planner_;
  ReplicaDirectory& directory_;
  DeliveryTracker& deliveries_;
};

}  // namespace widecore::replication
