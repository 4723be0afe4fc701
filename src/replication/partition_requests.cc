#include "replication/partition_requests.h"

#include "replication/read_round.h"
#include "replication/reconciliation.h"
#include "replication/write_round.h"

namespace widecore::replication {
namespace {

// Holds a typical result without growing.
constexpr size_t kInitialResultCapacity = 3_KiB;
// A blocking read repair that takes longer is also sent to the replicas that were not read.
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

// Sends each replica that was read what it lacks of `reconciled`. A blocking repair completes when
// the consistency level's number of replicas have all of `reconciled`.
Task<Result<>> repair_replicas(CoordinatorContext& context, const ReplicaPlan& plan,
                               PartitionKey key, const ReadResult& reconciled,
                               const ReplicaResults& results, RequestOptions options) {
  std::vector<ByteBuffer> repairs(results.size());
  size_t repair_bytes = 0;
  for (size_t index = 0; index < results.size(); ++index) {
    if (!results[index]) continue;
    repairs[index] = compute_repair(reconciled, *results[index]);
    repair_bytes = std::max(repair_bytes, repairs[index].size());
    co_await yield_if_needed();
  }
  if (repair_bytes == 0) co_return {};

  context.metrics.read_repairs.increment();
  Result<WriteRound::Handle> created =
      WriteRound::create(context, plan, repair_bytes, options.deadline);
  if (!created && options.has_blocking_read_repair) co_return std::unexpected(created.error());
  if (!created) co_return {};
  WriteRound& round = **created;
  for (size_t index = 0; index < results.size(); ++index) {
    if (!repairs[index].empty()) {
      round.send_mutation(index, {key, repairs[index]});
    } else if (results[index]) {
      round.add_known_acknowledgement(index);
    }
  }
  if (!options.has_blocking_read_repair) co_return {};

  co_await round.wait_for_outcome(get_monotonic_time() + kRepairHedgeDelay);
  if (!round.has_succeeded() && get_monotonic_time() < options.deadline) {
    for (size_t index = 0; index < results.size(); ++index) {
      if (!results[index] && plan.replicas[index].group != Quorum::kNoGroup) {
        round.send_mutation(index, {key, reconciled.partition});
      }
    }
    co_await round.wait_for_outcome();
  }
  if (!round.has_succeeded()) co_return round.report_failure();
  co_return {};
}

// Produces the result of `command` from replica results that differ.
Task<Result<ReadResult>> resolve_mismatch(CoordinatorContext& context, const ReplicaPlan& plan,
                                          const ReadCommand& command, ReplicaResults results,
                                          RequestOptions options) {
  context.metrics.read_mismatches.increment();
  ReadRequest request{command};
  const auto append_request = [&](ByteBuffer& output) { append_read_request(output, request); };
  while (true) {
    std::vector<const ReadResult*> versions;
    for (const std::optional<ReadResult>& result : results) {
      if (result) versions.push_back(&*result);
    }
    co_await yield_if_needed();
    ReadResult reconciled = reconcile_results(command, request.command.slice, versions);
    // If one replica deleted all that another returned, continuing with the same limits could
    // advance by a single row per round.
    if (reconciled.live_row_count != 0 || !reconciled.has_more ||
        !widen_slice(request.command.slice, versions)) {
      CO_RETURN_IF_ERROR(
          co_await repair_replicas(context, plan, command.key, reconciled, results, options));
      co_return reconciled;
    }
    context.metrics.short_read_retries.increment();
    ReadRound round(context, plan, kReadVerb, append_request, options.deadline);
    CO_RETURN_IF_ERROR(co_await round);
    CO_ASSIGN_OR_RETURN(results, decode_answers(round, plan, {}));
  }
}

}  // namespace

Task<Result<>> coordinate_write(CoordinatorContext& context, const ReplicaMap& replica_map,
                                Mutation mutation, RequestOptions options) {
  ReplicaPlan plan;
  CO_RETURN_IF_ERROR(
      context.plan_request(replica_map, mutation.key.token, options, Operation::write, plan));
  CO_ASSIGN_OR_RETURN(
      const WriteRound::Handle round,
      WriteRound::create(context, plan, mutation.key.bytes.size() + mutation.partition.size(),
                         options.deadline));
  // Replicas that are considered down are tried too, so that a returning node misses nothing.
  for (size_t index = 0; index < plan.replicas.size(); ++index) {
    round->send_mutation(index, mutation);
  }
  co_await round->wait_for_outcome();
  if (!round->has_succeeded()) co_return round->report_failure();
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
  ReadRound round(context, plan, kReadVerb, append_request, options.deadline);

  // After a cache miss the peers are asked for data, so that all disks are read concurrently.
  ReadResult local_result;
  if (plan.replicas.front().replica->is_local()) {
    local_result.partition.reserve(kInitialResultCapacity);
    if (context.local_replica.try_read_cached(command, local_result)) {
      round.add_known_answer(0);
      if (!round.is_complete()) request.expected_digest = compute_digest(local_result);
    }
  }
  CO_RETURN_IF_ERROR(co_await round);
  if (const ByteBuffer* answer = find_common_answer(round, plan)) [[likely]] {
    if (answer->empty()) co_return local_result;
    co_return deserialize<ReadResult>(*answer);
  }
  CO_ASSIGN_OR_RETURN(ReplicaResults results, decode_answers(round, plan, local_result));
  co_return co_await resolve_mismatch(context, plan, command, std::move(results), options);
}

}  // namespace widecore::replication
