#include "replication/read/replica_subsets.h"

namespace widecore::replication {

std::optional<ReplicaPlan> exclude_replica(const ReplicaPlan& plan, size_t excluded_index) {
  ReplicaPlan others{.replicas = plan.replicas, .versions = plan.versions};
  others.quorum.reset(plan.quorum.get_consistency());
  for (Quorum::GroupIndex group = 0; group < plan.quorum.get_group_count(); ++group) {
    others.quorum.add_group(plan.quorum.get_missing_count(group));
  }
  for (size_t index = 0; index < others.replicas.size(); ++index) {
    PlannedReplica& target = others.replicas[index];
    if (index == excluded_index || !target.is_live) target.group = Quorum::kNoGroup;
    target.is_preferred = others.quorum.add_member(target.group, target.is_live);
  }
  if (!others.quorum.is_available()) return std::nullopt;
  return others;
}

ReplicaPlan make_view_plan(const ReplicaPlan& plan, const ReadView& view) {
  ReplicaPlan members{.replicas = plan.replicas, .versions = plan.versions};
  members.quorum.reset(plan.quorum.get_consistency());
  members.quorum.add_group(view.snapshot_ids.size());
  for (PlannedReplica& target : members.replicas) {
    target.group = view.snapshot_ids.contains(target.node) ? 0 : Quorum::kNoGroup;
    target.is_preferred = members.quorum.add_member(target.group, target.is_live);
  }
  return members;
}

}  // namespace widecore::replication
