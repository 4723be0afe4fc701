#include "replication/partition_requests.h"

#include "model/merge.h"
#include "replication/read_round.h"
#include "replication/reconciliation.h"
#include "replication/write_round.h"

namespace widecore::replication {
namespace {

// Holds a typical result without growing.
constexpr size_t kInitialResultCapacity = 3_KiB;
// A blocking read repair that takes longer writes the whole result, so that any replicas count.
constexpr Duration kRepairHedgeDelay = 2ms;

// The results of one round, by index in the plan. Replicas that were not read have none.
using ReplicaResults = std::vector<std::optional<ReadResult>>;

// Returns the response on which all answers of `round` agree, or null.
const ByteBuffer* find_common_answer(const ReadRound& round, const ReplicaPlan& plan) {
  const ByteBuffer* common = nullptr;
  for (size_t index = 0; index < plan.replicas.size(); ++index) {
    const ByteBuffer* answer = round.find_answer(index);
    if (answer == nullptr) continue;
    if (common != nullptr && common->view() != answer->view()) return nullptr;
    common = answer;
  }
  return common;
}

// An empty answer stands for `local_result`.
Result<ReplicaResults> decode_answers(const ReadRound& round, const ReplicaPlan& plan,
                                      const ReadResult& local_result) {
  ReplicaResults results(plan.replicas.size());
  for (size_t index = 0; index < results.size(); ++index) {
    const ByteBuffer* answer = round.find_answer(index);
    if (answer == nullptr) continue;
    ASSIGN_OR_RETURN(results[index], answer->empty()
                                         ? deserialize<ReadResult>(serialize(local_result))
                                         : deserialize<ReadResult>(*answer));
  }
  return results;
}

// The state of a read whose replicas returned different results.
class MismatchResolver {
 public:
  // `purge_epoch` and `fence_count` are the values from before the first round.
  MismatchResolver(CoordinatorContext& context, const ReplicaPlan& plan, const ReadCommand& command,
                   RequestOptions options, uint64_t purge_epoch, uint64_t fence_count)
      : context_(context),
        plan_(plan),
        command_(command),
        options_(options),
        stamp_{MutationSource::read_repair, false, command.now, purge_epoch},
        fence_count_(fence_count) {}

  Task<Result<ReadResult>> resolve_results(ReplicaResults results) {
    context_.metrics.read_mismatches.increment();
    ReadRequest request{command_};
    const auto append_request = [&](ByteBuffer& output) { append_read_request(output, request); };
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
        const Result<> repaired = co_await repair_replicas(reconciled, results);
        if (!options_.has_blocking_read_repair) co_return reconciled;
        CO_RETURN_IF_ERROR(repaired);
        // A replica that was counted may have lost its copy since.
        if (std::exchange(fence_count_, context_.fence_count) == context_.fence_count) {
          co_return reconciled;
        }
      }
      ReadRound round(context_, plan_, {kReadVerb, &context_.hedge_policy}, append_request,
                      options_.deadline);
      CO_RETURN_IF_ERROR(co_await round);
      CO_ASSIGN_OR_RETURN(results, decode_answers(round, plan_, {}));
    }
  }

 private:
  // Writes what any replica that was read lacks of `reconciled`. A blocking repair completes when
  // the consistency level's number of replicas have all of it.
  Task<Result<>> repair_replicas(const ReadResult& reconciled, const ReplicaResults& results) {
    const PartitionKey& key = command_.key;
    const ByteBuffer required = purge_partition(
        reconciled.partition,
        context_.local_replica.get_purge_hooks().get_purge_horizon(key.table_id, key.token));
    // Only the acknowledgement of a stale replica proves anything: one that was not read may lack
    // more.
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
    CO_ASSIGN_OR_RETURN(
        WriteRound::Handle round,
        WriteRound::start_round(context_, repair_plan, {key, repair}, stamp_, options_.deadline));
    if (!options_.has_blocking_read_repair) co_return {};
    const bool has_spare = std::ranges::any_of(results, [](const auto& result) { return !result; });
    co_await round->wait_for_outcome(has_spare ? get_monotonic_time() + kRepairHedgeDelay
                                               : kNoDeadline);
    if (!round->has_succeeded() && has_spare) {
      CO_ASSIGN_OR_RETURN(round, WriteRound::start_round(context_, plan_, {key, required}, stamp_,
                                                         options_.deadline));
      co_await round->wait_for_outcome();
    }
    if (!round->has_succeeded()) co_return round->report_failure();
    co_return {};
  }

  CoordinatorContext& context_;
  const ReplicaPlan& plan_;
  const ReadCommand& command_;
  const RequestOptions options_;
  const MutationStamp stamp_;
  uint64_t fence_count_;
};

uint64_t get_purge_epoch(const CoordinatorContext& context, const PartitionKey& key) {
  return context.local_replica.get_purge_hooks().get_purge_epoch(key.table_id, key.token);
}

}  // namespace

Task<Result<>> coordinate_write(CoordinatorContext& context, const ReplicaMap& replica_map,
                                Mutation mutation, RequestOptions options) {
  ReplicaPlan plan;
  CO_RETURN_IF_ERROR(
      context.plan_request(replica_map, mutation.key.token, options, Operation::write, plan));
  const MutationStamp stamp{MutationSource::client, false, options.creation_time,
                            get_purge_epoch(context, mutation.key)};
  WriteRound::Handle round;
  // A replica that acknowledged before a fence may have lost the write, so it is repeated.
  for (std::optional<uint64_t> fence_count; fence_count != context.fence_count;) {
    fence_count = context.fence_count;
    CO_ASSIGN_OR_RETURN(round,
                        WriteRound::start_round(context, plan, mutation, stamp, options.deadline));
    co_await round->wait_for_outcome();
    if (!round->has_succeeded()) co_return round->report_failure();
  }
  if (const Duration delay = round->get_throttle_delay(); delay != Duration::zero()) {
    context.metrics.throttled_writes.increment();
    co_await sleep_until(std::min(options.deadline, get_monotonic_time() + delay));
  }
  co_return {};
}

Task<Result<ReadResult>> coordinate_read(CoordinatorContext& context, const ReplicaMap& replica_map,
                                         const ReadCommand& command, RequestOptions options) {
  ReplicaPlan plan;
  CO_RETURN_IF_ERROR(
      context.plan_request(replica_map, command.key.token, options, Operation::read, plan));
  ReadRequest request{command};
  const auto append_request = [&](ByteBuffer& output) { append_read_request(output, request); };
  ReadRound round(context, plan, {kReadVerb, &context.hedge_policy}, append_request,
                  options.deadline);
  const uint64_t purge_epoch = get_purge_epoch(context, command.key);
  const uint64_t fence_count = context.fence_count;

  // After a cache miss the peers are asked for data, so that all disks are read concurrently.
  ReadResult local_result;
  local_result.partition.reserve(kInitialResultCapacity);
  if (context.local_replica.try_read_cached(command, local_result)) {
    round.add_known_answer(0);
    if (!round.is_complete()) request.expected_digest = compute_digest(local_result);
  }
  CO_RETURN_IF_ERROR(co_await round);
  if (const ByteBuffer* answer = find_common_answer(round, plan)) [[likely]] {
    if (answer->empty()) co_return local_result;
    co_return deserialize<ReadResult>(*answer);
  }
  CO_ASSIGN_OR_RETURN(ReplicaResults results, decode_answers(round, plan, local_result));
  MismatchResolver resolver(context, plan, command, options, purge_epoch, fence_count);
  co_return co_await resolver.resolve_results(std::move(results));
}

}  // namespace widecore::replication
