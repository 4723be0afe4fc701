#include "replication/read/mismatch_resolver.h"

#include "model/merge.h"
#include "model/omitted_cells.h"
#include "model/result_builder.h"
#include "replication/messages/repair_mutation.h"
#include "replication/read/reconciliation.h"

namespace widecore::replication {
namespace {

constexpr Duration kSpareReplicaTimeout = 100ms;
// Enough to omit any two of six replicas.
constexpr int kMaxAlternativeReadCount = 21;
// Fits the smallest commit log segment.
constexpr size_t kRepairPartBytes = 16_KiB;
constexpr Duration kOversizedRetryInterval = 1s;
constexpr size_t kMaxOversizedPartitionCount = 1024;

std::vector<const ReadResult*> list_versions(std::span<const std::optional<ReadResult>> results) {
  std::vector<const ReadResult*> versions;
  for (const std::optional<ReadResult>& result : results) {
    if (result) versions.push_back(&*result);
  }
  return versions;
}

bool has_whole_partition(const Slice& slice, std::span<const ReadResult* const> versions) {
  return slice.ranges.empty() && slice.group_component_count == 0 &&
         std::ranges::none_of(versions, &ReadResult::has_more);
}

// Whether reconciliation ended `result` before a limit of `command` did.
bool is_short_read(const ReadCommand& command, const ReadResult& result) {
  return result.has_more && result.live_row_count < command.slice.row_limit &&
         result.partition.size() < command.byte_limit;
}

// Whether a version has reached the byte limit of `command` only with data that another has deleted
// or replaced, and some version is complete.
bool may_shrink_by_repair(const ReadCommand& command, std::span<const ReadResult* const> versions) {
  const auto partial_count = std::ranges::count_if(versions, &ReadResult::has_more);
  return partial_count != 0 && partial_count != std::ssize(versions) &&
         is_short_read(command, reconcile_results(command, command.slice, versions));
}

}  // namespace

Task<Result<ReadResult>> ReadRepairer::resolve_mismatch(const PartitionRead& read, ReadStart start,
                                                        const PartitionRound& first_round) {
  metrics_.read_mismatches.increment();
  MismatchResolver resolver(*this, read.plan, read.command, read.options, start);
  co_return co_await resolver.resolve_answers(first_round);
}

Task<Result<ReadResult>> MismatchResolver::resolve_answers(const PartitionRound& first_round) {
  ReplicaResults results = copy_results(first_round);
  while (true) {
    CO_ASSIGN_OR_RETURN(Attempt attempt, co_await complete_short_read(std::move(results)));
    // A replica has filled its byte limit with outdated data. Only the whole partition gives the
    // caller one state of it.
    bool is_repaired = false;
    if (is_short_read(command_, attempt.reconciled)) {
      is_repaired = (co_await repair_whole_partition(attempt.reconciled)).value_or(false);
    }
    if (!is_repaired && !options_.has_blocking_read_repair) {
      ReadResult reconciled = copy_result(attempt.reconciled);
      if (Semaphore::Permit permit = repairer_.background_repair_slots_.try_acquire()) {
        ByteBuffer encoded_command;
        append_read_command(encoded_command, command_);
        spawn(repair_in_background(repairer_, plan_, std::move(encoded_command), options_, start_,
                                   std::move(attempt), std::move(permit)));
      }
      co_return reconciled;
    }
    if (!is_repaired) {
      const Result<> repaired =
          co_await repair_result(attempt.reconciled, attempt.results, attempt.slice);
      if (!repaired) {
        // Replicas whose disks are full refuse the repair, but still serve reads.
        int read_count =
            repaired.error().code == ErrorCode::replica_failure ? kMaxAlternativeReadCount : 0;
        std::optional<ReadResult> result = co_await read_agreeing_replicas(0, read_count);
        if (!result) co_return std::unexpected(repaired.error());
        attempt.reconciled = std::move(*result);
      }
    }
    // A replica that was counted may have lost its copy since.
    const uint64_t fence_count = repairer_.write_rounds_.get_fence_count();
    if (std::exchange(start_.fence_count, fence_count) == fence_count) {
      co_return std::move(attempt.reconciled);
    }
    CO_ASSIGN_OR_RETURN(results, co_await read_replicas({command_}, RequestKind::read));
  }
}

// If the caller continued after a short result, it would combine two states of the partition and
// could return a part of a batch. So each repetition starts at the beginning of the slice.
Task<Result<MismatchResolver::Attempt>> MismatchResolver::complete_short_read(
    ReplicaResults results) {
  ReadRequest request{command_};
  std::optional<Attempt> longest;
  while (true) {
    Attempt attempt{request.command.slice, std::exchange(results, {})};
    const std::vector<const ReadResult*> versions = list_versions(attempt.results);
    co_await yield_if_needed();
    attempt.reconciled = reconcile_results(command_, attempt.slice, versions);
    if (!is_short_read(command_, attempt.reconciled)) co_return attempt;
    const bool is_widened = widen_slice(request.command.slice, versions);
    // Without grouping, the byte limit may end a read of a large partition earlier than before.
    if (!longest || attempt.reconciled.live_row_count >= longest->reconciled.live_row_count) {
      longest = std::move(attempt);
    }
    if (!is_widened) co_return std::move(*longest);
    repairer_.metrics_.short_read_retries.increment();
    CO_ASSIGN_OR_RETURN(results, co_await read_replicas(request, RequestKind::read));
  }
}

Task<Result<MismatchResolver::ReplicaResults>> MismatchResolver::read_replicas(ReadRequest request,
                                                                               RequestKind kind) {
  ReadResult local_result;
  PartitionRound round(
      repairer_.read_rounds_, repairer_.local_replica_, plan_,
      {.verb = kReadVerb, .kind = kind, .deadline = options_.deadline, .trace = options_.trace},
      request, local_result);
  if (!co_await round.run_round()) co_return round.get_round().report_failure();
  CO_RETURN_IF_ERROR(round.decode_answers());
  co_return copy_results(round);
}

MismatchResolver::ReplicaResults MismatchResolver::copy_results(const PartitionRound& round) const {
  ReplicaResults results(plan_.replicas.size());
  for (size_t index = 0; index < results.size(); ++index) {
    if (const ReadResult* result = round.find_result(index)) results[index] = copy_result(*result);
  }
  return results;
}

Task<> MismatchResolver::repair_in_background(ReadRepairer& repairer, ReplicaPlan plan,
                                              ByteBuffer encoded_command, RequestOptions options,
                                              ReadStart start, Attempt attempt,
                                              Semaphore::Permit /*permit*/) {
  ByteReader reader(encoded_command);
  const ReadCommand command = read_read_command(reader);
  options.trace = nullptr;
  MismatchResolver resolver(repairer, plan, command, options, start);
  attempt.slice.ranges = command.slice.ranges;
  std::ignore = co_await resolver.repair_result(attempt.reconciled, attempt.results, attempt.slice);
}

// A slice may hold only some rows of a write, which must not reach a replica without the others.
Task<Result<>> MismatchResolver::repair_result(ReadResult& reconciled,
                                               const ReplicaResults& results, Slice slice) {
  const ByteBuffer required = get_required_data(reconciled.partition);
  const Differences differences = co_await compute_differences(required, results);
  if (std::ranges::all_of(differences, &ByteBuffer::empty)) co_return {};
  const bool is_partial =
      reconciled.has_more || !has_whole_partition(command_.slice, list_versions(results));
  if (is_partial) {
    // Most mismatches are writes in flight, which need no repair once they are synced.
    CO_ASSIGN_OR_RETURN(const bool is_stored,
                        co_await check_result_is_stored(slice, required, results, differences));
    if (is_stored) co_return {};
  }
  if (repairer_.budget_.is_exhausted(get_cached_time())) {
    if (co_await check_other_replicas(slice, required, results, differences)) co_return {};
  }
  repairer_.budget_.record_start(get_cached_time());
  if (is_partial) {
    CO_ASSIGN_OR_RETURN(const bool is_repaired, co_await repair_whole_partition(reconciled));
    if (is_repaired) co_return {};
  }
  co_return co_await repair_replicas(required, results, differences);
}

Task<Result<bool>> MismatchResolver::check_result_is_stored(Slice slice, Bytes required,
                                                            const ReplicaResults& results,
                                                            const Differences& differences) {
  ReadRequest request{.command = command_, .mode = ReadMode::after_sync};
  request.command.slice = slice;
  CO_ASSIGN_OR_RETURN(const ReplicaResults later_results,
                      co_await read_replicas(request, RequestKind::repair_read));
  for (size_t index = 0; index < results.size(); ++index) {
    if (!later_results[index] || (results[index] && differences[index].empty())) continue;
    if (!compute_repair(results[index] ? differences[index] : required, *later_results[index])
             .empty()) {
      co_return false;
    }
    co_await yield_if_needed();
  }
  co_return true;
}

// Every later read at the same level meets one of these replicas, and catch-up or a scheduled
// repair completes the stale one.
Task<bool> MismatchResolver::check_other_replicas(Slice slice, Bytes required,
                                                  const ReplicaResults& results,
                                                  const Differences& differences) {
  const size_t stalest_index =
      std::ranges::max_element(differences, {}, &ByteBuffer::size) - differences.begin();
  std::optional<ReplicaPlan> others = exclude_replica(stalest_index);
  if (!others) co_return false;
  for (size_t index = 0; index < results.size(); ++index) {
    others->replicas[index].is_preferred = results[index].has_value();
  }
  // The repair must still succeed if a replica that was not read is unresponsive.
  const MonotonicTime now = get_cached_time();
  RequestOptions options = options_;
  options.deadline = now + std::min(kSpareReplicaTimeout, (options_.deadline - now) / 4);
  MismatchResolver resolver(repairer_, *others, command_, options, start_);
  const Result<bool> is_stored =
      co_await resolver.check_result_is_stored(slice, required, results, differences);
  co_return is_stored.value_or(false);
}

std::optional<ReplicaPlan> MismatchResolver::exclude_replica(size_t excluded_index) const {
  ReplicaPlan others{.replicas = plan_.replicas, .versions = plan_.versions};
  for (Quorum::GroupIndex group = 0; group < plan_.quorum.get_group_count(); ++group) {
    others.quorum.add_group(plan_.quorum.get_missing_count(group));
  }
  for (size_t index = 0; index < others.replicas.size(); ++index) {
    PlannedReplica& target = others.replicas[index];
    if (index == excluded_index || !target.is_live) target.group = Quorum::kNoGroup;
    target.is_preferred = others.quorum.add_member(target.group, target.is_live);
  }
  if (!others.quorum.is_available()) return std::nullopt;
  return others;
}

// Each of these reads satisfies the level by itself, and every later read meets one of its
// replicas.
Task<std::optional<ReadResult>> MismatchResolver::read_agreeing_replicas(
    size_t first_index, int& remaining_read_count) {
  for (size_t index = first_index; index < plan_.replicas.size(); ++index) {
    if (remaining_read_count == 0 || get_monotonic_time() >= options_.deadline) break;
    if (plan_.replicas[index].group == Quorum::kNoGroup || !plan_.replicas[index].is_live) continue;
    const std::optional<ReplicaPlan> others = exclude_replica(index);
    if (!others) continue;
    --remaining_read_count;
    MismatchResolver resolver(repairer_, *others, command_, options_, start_);
    Result<ReplicaResults> results =
        co_await resolver.read_replicas({command_}, RequestKind::repair_read);
    if (!results) continue;
    Result<Attempt> attempt = co_await resolver.complete_short_read(std::move(*results));
    if (!attempt) continue;
    const ByteBuffer required = get_required_data(attempt->reconciled.partition);
    const Differences differences = co_await compute_differences(required, attempt->results);
    if (std::ranges::all_of(differences, &ByteBuffer::empty))
      co_return std::move(attempt->reconciled);
    if (auto result = co_await resolver.read_agreeing_replicas(index + 1, remaining_read_count)) {
      co_return result;
    }
  }
  co_return std::nullopt;
}

Task<Result<bool>> MismatchResolver::repair_whole_partition(ReadResult& reconciled) {
  const ReadCommand command{.key = command_.key,
                            .byte_limit = kMaxAtomicRepairBytes,
                            .now = command_.now,
                            .bypass_cache = command_.bypass_cache};
  CO_ASSIGN_OR_RETURN(ReplicaResults results,
                      co_await read_replicas({command}, RequestKind::repair_read));
  if (may_shrink_by_repair(command, list_versions(results))) {
    CO_RETURN_IF_ERROR(co_await repair_complete_versions(results));
    // The repair may have reached its quorum before the large replica has synced it.
    const ReadRequest request{.command = command, .mode = ReadMode::after_sync};
    CO_ASSIGN_OR_RETURN(results, co_await read_replicas(request, RequestKind::repair_read));
  }
  Semaphore::Permit permit;
  if (!has_whole_partition(command.slice, list_versions(results))) {
    CO_ASSIGN_OR_RETURN(permit, co_await read_large_versions(command, results));
    if (!permit) co_return false;
  }
  CO_ASSIGN_OR_RETURN(const ByteBuffer merged, co_await repair_complete_versions(results));
  select_from_partition(command_, merged, reconciled);
  co_return true;
}

// Each read starts at the beginning, because two pages could hold a part of a concurrent batch.
Task<Result<Semaphore::Permit>> MismatchResolver::read_large_versions(const ReadCommand& command,
                                                                      ReplicaResults& results) {
  auto& oversized = repairer_.oversized_partitions_;
  const auto is_same_partition = [&](const ReadRepairer::OversizedPartition& partition) {
    return partition.table_id == command.key.table_id && partition.token == command.key.token;
  };
  Semaphore::Permit permit;
  for (ReadRequest request{command};;) {
    co_await yield_if_needed();
    const ReadResult merged = reconcile_results(command, command.slice, list_versions(results));
    if (!merged.has_more) co_return permit;
    if (!is_short_read(command, merged)) break;
    while (!oversized.empty() && oversized.front().retry_time <= get_cached_time()) {
      oversized.pop_front();
    }
    if (std::ranges::any_of(oversized, is_same_partition)) break;
    if (request.command.byte_limit >= kMaxAtomicVersionBytes) {
      if (oversized.size() == kMaxOversizedPartitionCount) oversized.pop_front();
      oversized.push_back(
          {command.key.table_id, command.key.token, get_cached_time() + kOversizedRetryInterval});
      break;
    }
    request.command.byte_limit *= 2;
    results.clear();
    permit = {};
    permit =
        co_await repairer_.large_read_bytes_.acquire(request.command.byte_limit, options_.deadline);
    if (!permit) {
      co_return make_error(ErrorCode::overloaded,
                           "read repair found no memory for a read of {} bytes before the deadline",
                           request.command.byte_limit);
    }
    CO_ASSIGN_OR_RETURN(results, co_await read_replicas(request, RequestKind::repair_read));
  }
  co_return Semaphore::Permit();
}

Task<Result<ByteBuffer>> MismatchResolver::repair_complete_versions(const ReplicaResults& results) {
  std::vector<Bytes> partitions;
  for (const ReadResult* version : list_versions(results)) {
    if (!version->has_more) partitions.push_back(version->partition);
  }
  ByteBuffer merged;
  merge_partitions(partitions, merged);
  co_await yield_if_needed();
  const ByteBuffer required = get_required_data(merged);
  const Differences differences = co_await compute_differences(required, results);
  CO_RETURN_IF_ERROR(co_await repair_replicas(required, results, differences));
  co_return merged;
}

ByteBuffer MismatchResolver::get_required_data(Bytes partition) const {
  const PartitionKey& key = command_.key;
  return remove_placeholders(repairer_.local_replica_.get_purge_hooks().normalize_result(
      key.table_id, key.token, partition));
}

Task<MismatchResolver::Differences> MismatchResolver::compute_differences(
    Bytes required, const ReplicaResults& results) {
  Differences differences(results.size());
  for (size_t index = 0; index < results.size(); ++index) {
    co_await yield_if_needed();
    if (results[index]) differences[index] = compute_repair(required, *results[index]);
  }
  co_return differences;
}

// Completes when the consistency level's number of replicas have all of `required`.
Task<Result<>> MismatchResolver::repair_replicas(Bytes required, const ReplicaResults& results,
                                                 const Differences& differences) {
  ReplicaPlan repair_plan = plan_;
  std::vector<Bytes> missing_parts;
  for (size_t index = 0; index < results.size(); ++index) {
    if (!differences[index].empty()) {
      missing_parts.push_back(differences[index]);
    } else if (results[index]) {
      repair_plan.quorum.record_answer(
          std::exchange(repair_plan.replicas[index].group, Quorum::kNoGroup));
    }
  }
  if (missing_parts.empty()) co_return {};
  repairer_.metrics_.read_repairs.increment();

  for (const NodeId node : repairer_.directory_.list_gaining_replicas(command_.key)) {
    if (std::ranges::count(plan_.replicas, node, &PlannedReplica::node) != 0) continue;
    const CoreId core =
        repairer_.cluster_.get_metadata()->get_owning_core(node, command_.key.token);
    repair_plan.replicas.push_back({.replica = &repairer_.directory_.get_remote_replica(node, core),
                                    .node = node,
                                    .group = Quorum::kNoGroup,
                                    .is_live = repairer_.cluster_.is_node_up(node)});
  }
  // Every replica gets the repair, and one that was not read may lack more than the others.
  ByteBuffer difference;
  if (repair_plan.replicas.size() == results.size() &&
      std::ranges::all_of(results, &std::optional<ReadResult>::has_value)) {
    merge_partitions(missing_parts, difference);
    required = difference;
  }
  repairer_.budget_.record_bytes(required.size(), get_cached_time());
  Result<> written;
  if (required.size() <=
      get_atomic_repair_limit(repairer_.store_, repairer_.cluster_.get_metadata()->get_schema())) {
    written = co_await write_repair(repair_plan, {&required, 1});
    // A replica of an earlier release with smaller log segments may have refused it.
    if (!written && required.size() > kRepairPartBytes &&
        written.error().code == ErrorCode::invalid_argument) {
      written = co_await write_repair_in_parts(repair_plan, required);
    }
  } else {
    written = co_await write_repair_in_parts(repair_plan, required);
  }
  if (!written) co_return repairer_.metrics_.report_failure(std::move(written.error()));
  co_return {};
}

Task<Result<>> MismatchResolver::write_repair_in_parts(const ReplicaPlan& plan, Bytes partition) {
  const std::vector<ByteBuffer> parts = split_partition(partition, kRepairPartBytes);
  co_return co_await write_repair(plan, std::vector<Bytes>(parts.begin(), parts.end()));
}

Task<Result<>> MismatchResolver::write_repair(const ReplicaPlan& plan,
                                              std::span<const Bytes> parts) {
  const MutationStamp stamp{MutationSource::read_repair, false, command_.now, start_.purge_epoch};
  size_t total_bytes = 0;
  for (const Bytes part : parts) total_bytes += part.size();
  const Semaphore::Permit permit =
      co_await repairer_.write_rounds_.acquire_memory(total_bytes, options_.deadline);
  if (!permit) co_return std::unexpected(repairer_.write_rounds_.describe_memory_timeout());
  std::vector<WriteRound::Handle> rounds;
  rounds.reserve(parts.size());
  for (const Bytes part : parts) {
    rounds.push_back(
        repairer_.write_rounds_.start_round(plan, {command_.key, part}, stamp, options_.deadline));
  }
  for (const WriteRound::Handle& round : rounds) {
    const MonotonicTime start_time = get_cached_time();
    co_await round->wait_for_outcome();
    round->record_wait(options_.trace, start_time);
    if (!round->has_succeeded()) co_return std::unexpected(round->describe_failure());
  }
  co_return {};
}

}  // namespace widecore::replication
