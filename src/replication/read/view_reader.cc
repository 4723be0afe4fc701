#include "replication/read/view_reader.h"

#include "replication/read/reconciliation.h"
#include "replication/read/replica_subsets.h"
#include "replication/read/view_round.h"

namespace widecore::replication {
namespace {

// The next failure of a view is returned to the caller.
constexpr uint32_t kMaxLossCount = 3;

void exclude_avoided_nodes(const ReadView& view, ReadPlan& plan) {
  for (size_t index = 0; index < plan.replicas.size(); ++index) {
    if (!view.avoided_nodes.contains(plan.replicas[index].node)) continue;
    if (std::optional<ReplicaPlan> others = exclude_replica(plan, index)) {
      plan = {std::move(*others), /*is_tracked=*/false};
    }
  }
}

// Moves the snapshots of the replicas that have returned a result out of `snapshot_ids`.
SnapshotIds extract_used_snapshots(const ReplicaPlan& plan, const PartitionRound& round,
                                   SnapshotIds& snapshot_ids) {
  SnapshotIds used;
  for (size_t index = 0; index < plan.replicas.size(); ++index) {
    if (round.find_result(index)) used.insert(snapshot_ids.extract(plan.replicas[index].node));
  }
  return used;
}

}  // namespace

Task<Result<ReadResult>> ViewReader::execute_read(const ReplicaMap& replica_map,
                                                  const ReadCommand& command,
                                                  RequestOptions options) {
  ReadView& view = *options.view;
  PartitionRead read{replica_map, command, options};
  CO_RETURN_IF_ERROR(planner_.plan_read(replica_map, command, options, Operation::read, read.plan));
  view.is_lost = false;
  if (!view.is_open() || view.placement_version == replica_map.get_version()) {
    Result<ReadResult> result = co_await (view.is_open() ? read_open_view(read) : open_view(read));
    // An opening has tried all replicas.
    if (result || !view.is_open()) co_return result;
    if (result.error().code == ErrorCode::stale_metadata || view.loss_count++ >= kMaxLossCount ||
        get_monotonic_time() >= options.deadline) {
      co_return metrics_.report_failure(std::move(result.error()));
    }
  }
  lost_views_.increment();
  close_snapshots(command.key.token, std::exchange(view.snapshot_ids, {}));
  view.is_lost = true;
  co_return ReadResult();
}

Task<Result<ReadResult>> ViewReader::open_view(PartitionRead& read) {
  ReadView& view = *read.options.view;
  const PartitionKey& key = read.command.key;
  ReadPlan plan = read.plan;
  exclude_avoided_nodes(view, plan);
  view.placement_version = read.replica_map.get_version();
  opened_views_.increment();
  const ReadRepairer::ReadStart start = repairer_.start_read(key);
  std::optional<ReadResult> expected_result;
  if (view.expected_result != nullptr) expected_result = copy_result(*view.expected_result);
  // A check covers the whole partition, so a confirmed view has only the local snapshot.
  for (bool is_tracked = plan.is_tracked;; is_tracked = false) {
    const TrackedReadRule::View checked_state = rule_.open_view(key);
    is_tracked &= rule_.is_synced(checked_state);
    RoundSettings settings{
        .verb = kReadVerb, .deadline = read.options.deadline, .trace = read.options.trace};
    if (is_tracked) settings.data_replica_timeout = ReplicaSelector::get_data_replica_timeout();
    PartitionRound round(rounds_, local_replica_, plan, settings,
                         {.command = read.command, .coordinator = plan.replicas[0].node},
                         read.local_result);
    if (is_tracked) {
      round.request_checks(rule_, checked_state);
    } else if (expected_result) {
      round.set_expected_result(*expected_result);
    }
    SnapshotIds opened;
    round.use_snapshots(opened, /*are_new=*/true, read.options.deadline);
    const bool is_complete = co_await round.run_round();
    const Result<> decoded = is_complete ? round.decode_answers() : Result<>();
    if (is_complete && decoded) view.snapshot_ids = extract_used_snapshots(plan, round, opened);
    close_snapshots(key.token, opened);
    CO_RETURN_IF_ERROR(decoded);
    if (!is_complete) {
      if (is_tracked && !round.get_round().is_data_replica_overloaded()) continue;
      co_return round.get_round().report_failure();
    }

    if (round.get_checkers().empty()) {
      metrics_.digest_reads.increment();
      if (ReadResult* result = round.find_common_result()) co_return std::move(*result);
      co_return co_await repairer_.resolve_mismatch(read, start, round);
    }
    if (view.snapshot_ids.size() == 1 &&
        rule_.is_confirmed(key, checked_state, round.get_checkers(),
                           !round.get_round().has_unverified_answer())) {
      metrics_.local_tracked_reads.increment();
      co_return std::move(read.local_result);
    }
    close_snapshots(key.token, std::exchange(view.snapshot_ids, {}));
  }
}

Task<Result<ReadResult>> ViewReader::read_open_view(const PartitionRead& read) {
  const ReadRepairer::ReadStart start = repairer_.start_read(read.command.key);
  ViewRound round(rounds_, local_replica_, read.plan, read.command, read.options);
  CO_RETURN_IF_ERROR(co_await round.run_round());
  metrics_.view_reads.increment();
  if (ReadResult* result = round.get_answers().find_common_result()) co_return std::move(*result);
  co_return co_await repairer_.resolve_mismatch(read, start, round.get_answers());
}

void ViewReader::close_snapshots(Token token, const SnapshotIds& snapshot_ids) {
  const cluster::ClusterMetadata& metadata = *cluster_.get_metadata();
  for (const auto& [node, id] : snapshot_ids) {
    if (node == metadata.get_local_node_id()) {
      local_replica_.close_snapshot(id);
    } else if (node < metadata.get_nodes().size()) {
      // The snapshot expires if the message is lost.
      rpc_.send_message(metadata.get_node(node).get_endpoint(metadata.get_owning_core(node, token)),
                        CloseSnapshot{id});
    }
  }
}

}  // namespace widecore::replication
