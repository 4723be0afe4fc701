#include "replication/read/read_planner.h"

#include "replication/routing/replica_selector.h"

namespace widecore::replication {

bool is_in_both_placements(const ReplicaMap& replica_map, Token token, NodeId node) {
  return std::ranges::count(replica_map.get_replicas(token), node) != 0 &&
         std::ranges::count(replica_map.get_next_placement()->get_replicas(token), node) != 0;
}

Result<> ReadPlanner::plan_read(const ReplicaMap& replica_map, const ReadCommand& command,
                                const RequestOptions& request, Operation operation,
                                ReadPlan& plan) {
  RETURN_IF_ERROR(planner_.plan_request(replica_map, command.key, request, operation, plan));
  plan.is_tracked = can_track_read(replica_map, command, request.consistency, plan);
  if (plan.is_tracked && !deliveries_.get_repair_marks().empty()) [[unlikely]] {
    prefer_repaired_checkers(plan);
  }
  return {};
}

bool ReadPlanner::is_plan_reusable(const BatchedRead& read, const ReadPlan& plan) const {
  return read.replica_map->get_next_placement() == nullptr &&
         read.options.required_replica_mask == 0 && planner_.have_equal_core_counts(plan);
}

bool ReadPlanner::can_reuse_plan(const BatchedRead& planned, const ReadPlan& plan,
                                 const BatchedRead& read) {
  const RequestOptions& options = read.options;
  if (read.replica_map != planned.replica_map ||
      options.consistency != planned.options.consistency ||
      options.schema_epoch != plan.versions.schema || options.required_replica_mask != 0 ||
      read.command.bypass_cache) {
    return false;
  }
  const std::span<const NodeId> nodes = read.replica_map->get_replicas(read.command.key.token);
  const auto is_replica = [&](const PlannedReplica& target) {
    return std::ranges::find(nodes, target.node) != nodes.end();
  };
  return nodes.size() == plan.replicas.size() && std::ranges::all_of(plan.replicas, is_replica) &&
         planner_.is_admissible(read.command.key.table_id, options, plan.versions);
}

bool ReadPlanner::can_track_read(const ReplicaMap& replica_map, const ReadCommand& command,
                                 ConsistencyLevel consistency, const ReplicaPlan& plan) const {
  const Token token = command.key.token;
  // A checker that has finished the handover has nothing pending for a replica that is leaving.
  if (is_being_handed_over(replica_map, token)) [[unlikely]] {
    for (const PlannedReplica& target : plan.replicas) {
      if (target.group == Quorum::kNoGroup && !target.replica->is_local()) continue;
      if (!is_in_both_placements(replica_map, token, target.node)) return false;
    }
  }
  // ALL and BYPASS CACHE compare the stored rows, so that they can serve to verify them.
  return options_.uses_tracked_reads && !command.bypass_cache &&
         consistency != ConsistencyLevel::all && plan.quorum.get_group_count() == 1 &&
         plan.quorum.get_missing_count(0) > 1;
}

// A pair of replicas that awaits a repair, as after a topology change, reads the storage of both.
void ReadPlanner::prefer_repaired_checkers(ReplicaPlan& plan) const {
  for (PlannedReplica& target : plan.replicas) {
    if (!target.is_preferred || !deliveries_.needs_repair(target.node)) continue;
    for (PlannedReplica& spare : plan.replicas) {
      if (spare.is_preferred || !spare.is_live || spare.group != target.group ||
          deliveries_.needs_repair(spare.node)) {
        continue;
      }
      std::swap(target.is_preferred, spare.is_preferred);
      break;
    }
  }
}

bool ReadPlanner::do_common_replicas_suffice(const ReplicaMap& replica_map, Token token,
                                             ConsistencyLevel consistency) {
  ReplicaPlan plan;
  if (!directory_.plan_request(replica_map, token, consistency, Operation::common_replica_read,
                               plan)) {
    return false;
  }
  const auto is_usable = [](const PlannedReplica& target) {
    return target.group == Quorum::kNoGroup ||
           ReplicaSelector::is_responsive(*target.replica, get_cached_time());
  };
  const auto is_leaving = [&](NodeId node) {
    return !is_in_both_placements(replica_map, token, node);
  };
  // If this node leaves, no other may, or the two could forward a read to each other.
  return std::ranges::all_of(plan.replicas, is_usable) &&
         (!is_leaving(plan.replicas[0].node) ||
          std::ranges::count_if(replica_map.get_replicas(token), is_leaving) == 1);
}

}  // namespace widecore::replication
