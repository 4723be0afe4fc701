#include "replication/read/view_round.h"

#include "replication/read/replica_subsets.h"

namespace widecore::replication {
namespace {

bool has_spare_replica(const ReplicaPlan& plan, const ReadView& view) {
  for (size_t index = 0; index < plan.replicas.size(); ++index) {
    if (view.snapshot_ids.contains(plan.replicas[index].node) && exclude_replica(plan, index)) {
      return true;
    }
  }
  return false;
}

}  // namespace

ViewRound::ViewRound(ReadRoundFactory& rounds, LocalReplica& local_replica, const ReplicaPlan& plan,
                     const ReadCommand& command, const RequestOptions& options)
    : view_(*options.view),
      plan_(make_view_plan(plan, view_)),
      round_(rounds, local_replica, plan_,
             {.verb = kReadVerb,
              .deadline = options.deadline,
              .abandons_silent_replica = has_spare_replica(plan, view_),
              .trace = options.trace},
             {command}, local_result_) {
  round_.use_snapshots(view_.snapshot_ids, /*are_new=*/false, options.deadline);
}

Task<Result<>> ViewRound::run_round() {
  if (co_await round_.run_round()) co_return round_.decode_answers();
  for (size_t index = 0; index < plan_.replicas.size(); ++index) {
    if (round_.get_round().has_replica_failed(index)) {
      view_.avoided_nodes.insert(plan_.replicas[index].node);
    }
  }
  co_return std::unexpected(round_.get_round().describe_failure());
}

}  // namespace widecore::replication
