#include "replication/read_repair.h"

#include "model/merge.h"
#include "replication/reconciliation.h"
#include "replication/repair/data_chunk.h"
#include "replication/write_round.h"

namespace widecore::replication {
namespace {

// A blocking read repair that takes longer writes the whole result, so that any replicas count.
constexpr Duration kRepairHedgeDelay = 2ms;
// Fits the smallest commit log segment.
constexpr size_t kRepairPartBytes = 16_KiB;

}  // namespace

Task<Result<ReadResult>> MismatchResolver::resolve_answers(const ReadRound& first_round,
                                                           const ReadResult& local_result) {
  context_.metrics.read_mismatches.increment();
  CO_ASSIGN_OR_RETURN(ReplicaResults results, decode_answers(first_round, local_result));
  ReadRequest request{command_};
  const auto append_request = [&](ByteBuffer& output, NodeId /*receiver*/) {
    append_read_request(output, request);
  };
  while (true) {
    std::vector<const ReadResult*> versions;
    for (const std::optional<ReadResult>& result : results) {
      if (result) versions.push_back(&*result);
    }
    co_await yield_if_needed();
    ReadResult reconciled = reconcile_results(command_, request.command.slice, versions);
    // If one replica deleted all that another returned, continuing with the same limits could
    // advance by a single row per round.
    if (reconciled.live_row_count == 0 && reconciled.has_more &&
        widen_slice(request.command.slice, versions)) {
      context_.metrics.short_read_retries.increment();
    } else {
      Result<> repaired = co_await repair_replicas(reconciled, results);
      if (!options_.has_blocking_read_repair) co_return reconciled;
      if (!repaired) co_return context_.report_failure(std::move(repaired.error()));
      // A replica that was counted may have lost its copy since.
      if (std::exchange(start_.fence_count, context_.fence_count) == context_.fence_count) {
        co_return reconciled;
      }
    }
    ReadRound round(context_, plan_, {kReadVerb, &context_.hedge_policy}, append_request,
                    options_.deadline);
    if (!co_await round) co_return round.report_failure();
    CO_ASSIGN_OR_RETURN(results, decode_answers(round, {}));
  }
}

Result<MismatchResolver::ReplicaResults> MismatchResolver::decode_answers(
    const ReadRound& round, const ReadResult& local_result) const {
  ReplicaResults results(plan_.replicas.size());
  for (size_t index = 0; index < results.size(); ++index) {
    const ByteBuffer* answer = round.find_answer(index);
    if (answer == nullptr) continue;
    if (answer->empty()) {
      results[index] = copy_result(local_result);
    } else {
      ASSIGN_OR_RETURN(results[index], deserialize<ReadResult>(*answer));
    }
  }
  return results;
}

// Writes what any replica that was read lacks of `reconciled`. A blocking repair completes when the
// consistency level's number of replicas have all of it.
Task<Result<>> MismatchResolver::repair_replicas(const ReadResult& reconciled,
                                                 const ReplicaResults& results) {
  const PartitionKey& key = command_.key;
  const ByteBuffer required = purge_partition(
      reconciled.partition,
      context_.local_replica.get_purge_hooks().get_purge_horizon(key.table_id, key.token));
  // Only the acknowledgement of a stale replica counts: one that was not read may lack more.
  ReplicaPlan repair_plan = plan_;
  std::vector<ByteBuffer> differences;
  for (size_t index = 0; index < results.size(); ++index) {
    const Quorum::GroupIndex group =
        std::exchange(repair_plan.replicas[index].group, Quorum::kNoGroup);
    if (!results[index]) continue;
    co_await yield_if_needed();
    ByteBuffer difference = compute_repair(required, *results[index]);
    if (difference.empty()) {
      repair_plan.quorum.record_answer(group);
    } else {
      repair_plan.replicas[index].group = group;
      differences.push_back(std::move(difference));
    }
  }
  if (differences.empty()) co_return {};

  context_.metrics.read_repairs.increment();
  ByteBuffer repair;
  merge_partitions(std::vector<Bytes>(differences.begin(), differences.end()), repair);
  if (std::ranges::all_of(results, &std::optional<ReadResult>::has_value)) {
    co_return co_await write_repair(repair_plan, repair, kNoDeadline);
  }
  if (co_await write_repair(repair_plan, repair, get_monotonic_time() + kRepairHedgeDelay))
    co_return {};
  co_return co_await write_repair(plan_, required, kNoDeadline);
}

Task<Result<>> MismatchResolver::write_repair(const ReplicaPlan& plan, Bytes partition,
                                              MonotonicTime wake_time) {
  const MutationStamp stamp{MutationSource::read_repair, false, command_.now, start_.purge_epoch};
  std::vector<WriteRound::Handle> rounds;
  for (const ByteBuffer& part : split_partition(partition, kRepairPartBytes)) {
    CO_ASSIGN_OR_RETURN(
        rounds.emplace_back(),
        WriteRound::start_round(context_, plan, {command_.key, part}, stamp, options_.deadline));
  }
  if (!options_.has_blocking_read_repair) co_return {};
  for (const WriteRound::Handle& round : rounds) {
    co_await round->wait_for_outcome(wake_time);
    if (!round->has_succeeded()) co_return std::unexpected(round->describe_failure());
  }
  co_return {};
}

}  // namespace widecore::replication
