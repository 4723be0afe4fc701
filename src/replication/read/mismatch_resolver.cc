#include "replication/read/mismatch_resolver.h"

#include "model/features.h"
#include "model/merge.h"
#include "model/omitted_cells.h"
#include "model/result_builder.h"
#include "replication/messages/repair_hooks.h"
#include "replication/messages/repair_mutation.h"
#include "replication/read/reconciliation.h"
#include "replication/read/replica_subsets.h"
#include "replication/read/view_round.h"

namespace widecore::replication {
namespace {

constexpr Duration kSpareReplicaTimeout = 100ms;
// Enough to omit any two of six replicas.
constexpr int kMaxAlternativeReadCount = 21;
// A result can exceed its byte limit, by static cells, without has_more.
constexpr size_t kMaxWholeVersionBytes = 2 * size_t{kMaxAtomicRepairBytes};
// A copy compares the whole partition, so a write that is merely late gets this long to arrive.
constexpr Duration kCopyDelay = 20ms;
// A read that waits for a copy checks at growing intervals whether it still needs it.
constexpr Duration kMinCheckInterval = 2ms;
constexpr Duration kMaxCheckInterval = 256ms;

std::vector<const ReadResult*> list_versions(std::span<const std::optional<ReadResult>> results) {
  std::vector<const ReadResult*> versions;
  for (const std::optional<ReadResult>& result : results) {
    if (result) versions.push_back(&*result);
  }
  return versions;
}

// Whether `version`, which answers a read of all rows, is complete and fits one mutation.
bool is_whole_version(const ReadResult* version) {
  const Bytes partition = version->partition;
  return !version->has_more && partition.size() <= kMaxWholeVersionBytes &&
         remove_placeholders(ByteBuffer(partition)).size() == partition.size();
}

bool has_whole_partition(const Slice& slice, std::span<const ReadResult* const> versions) {
  return slice.ranges.empty() && slice.group_component_count == 0 &&
         std::ranges::all_of(versions, is_whole_version);
}

// Whether reconciliation ended `result` before a limit of `command` did.
bool is_short_read(const ReadCommand& command, const ReadResult& result) {
  return result.has_more && result.live_row_count < command.slice.row_limit &&
         result.partition.size() < command.byte_limit;
}

// Whether a version has reached the byte limit of `command` only with data that another has deleted
// or replaced, and some version is complete.
bool may_shrink_by_repair(const ReadCommand& command, std::span<const ReadResult* const> versions) {
  const auto partial_count = std::ranges::count_if(versions, std::not_fn(is_whole_version));
  return partial_count != 0 && partial_count != std::ssize(versions) &&
         is_short_read(command, reconcile_results(command, command.slice, versions));
}

// Once it has started, it continues after the deadlines of its reads, so that later ones succeed.
Task<> copy_partition(ReadRepairQueue& queue, RepairHooks& hooks, ReplicationMetrics& metrics,
                      std::unique_ptr<ReadRepairQueue::Lease> lease, OwnedPartitionKey key,
                      std::vector<NodeId> nodes) {
  co_await sleep_for(kCopyDelay);
  if (!lease->get_repair()->is_needed()) co_return;
  const Semaphore::Permit slot = co_await queue.acquire_copy_slot();
  if (!lease->get_repair()->is_needed()) co_return;
  metrics.read_repairs.increment();
  metrics.read_repair_copies.increment();
  lease->get_repair()->copy_outcome =
      co_await hooks.synchronize_partition(std::move(key), std::move(nodes));
}

Error describe_copy_failure(const Error& cause, const ReplicaPlan& plan) {
  const bool is_refused = cause.code == ErrorCode::disk_full || cause.code == ErrorCode::io_error ||
                          cause.code == ErrorCode::corruption;
  return {is_refused ? ErrorCode::replica_failure : ErrorCode::conflict,
          "the repair of a large partition failed: " + cause.message,
          {.required = static_cast<uint8_t>(plan.quorum.get_missing_count(0)), .failed = 1}};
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
    // A replica has filled its byte limit with outdated data. Without views, only the whole
    // partition gives the caller one state of it.
    bool is_repaired = false;
    if (!is_enabled(Feature::partition_views) && is_short_read(command_, attempt.reconciled)) {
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
    Result<> repaired;
    if (!is_repaired) repaired = co_await repair_result(attempt);
    if (!repaired && repaired.error().code == ErrorCode::replica_failure) {
      repaired = co_await handle_refused_repair(attempt, repaired.error());
    }
    if (!repaired && repaired.error().code != ErrorCode::conflict) {
      co_return std::unexpected(repaired.error());
    }
    // A replica that was counted may have lost its copy since.
    const uint64_t fence_count = repairer_.write_rounds_.get_acknowledgement_fence_count();
    if (std::exchange(start_.acknowledgement_fence_count, fence_count) == fence_count && repaired) {
      co_return std::move(attempt.reconciled);
    }
    CO_ASSIGN_OR_RETURN(results, co_await repeat_read(command_));
  }
}

bool MismatchResolver::is_enabled(Feature feature) const {
  return is_feature_enabled(repairer_.cluster_.get_metadata()->get_schema(), feature);
}

// After a short result, the caller would open a view, or combine two states of the partition if
// views are not enabled. So each repetition starts at the beginning of the slice.
Task<Result<MismatchResolver::Attempt>> MismatchResolver::complete_short_read(
    ReplicaResults results) {
  ReadCommand command = command_;
  std::optional<Attempt> longest;
  Semaphore::Permit memory;
  while (true) {
    Attempt attempt{.results = std::exchange(results, {}), .memory = std::exchange(memory, {})};
    const std::vector<const ReadResult*> versions = list_versions(attempt.results);
    co_await yield_if_needed();
    attempt.reconciled = reconcile_results(command_, command.slice, versions);
    // A view may be older than `start_`, so a purge cutoff would not refuse a write of its rows.
    attempt.is_whole_partition = options_.view == nullptr && !attempt.reconciled.has_more &&
                                 has_whole_partition(command_.slice, versions);
    if (!is_short_read(command_, attempt.reconciled)) co_return attempt;
    bool is_widened = widen_slice(command.slice, versions);
    if (!is_widened && !is_enabled(Feature::partition_views) &&
        command.byte_limit < ReadRepairQueue::kMaxWidenedReadBytes) {
      command.byte_limit = std::min(2 * command.byte_limit, ReadRepairQueue::kMaxWidenedReadBytes);
      is_widened = true;
    }
    if (is_widened && command.byte_limit != command_.byte_limit) {
      // A read that waited while it held memory could deadlock with another.
      attempt = {};
      longest.reset();
      CO_ASSIGN_OR_RETURN(memory, co_await repairer_.queue_.acquire_read_bytes(command.byte_limit,
                                                                               options_.deadline));
    } else if (!longest ||
               attempt.reconciled.live_row_count >= longest->reconciled.live_row_count) {
      // Without grouping, the byte limit may end a read of a large partition earlier than before.
      longest = std::move(attempt);
    }
    if (!is_widened) co_return std::move(*longest);
    repairer_.metrics_.short_read_retries.increment();
    CO_ASSIGN_OR_RETURN(results, co_await repeat_read(command));
  }
}

Task<Result<MismatchResolver::ReplicaResults>> MismatchResolver::repeat_read(
    const ReadCommand& command) {
  if (options_.view == nullptr)
    co_return co_await read_replicas(plan_, {command}, RequestKind::read);
  ViewRound round(repairer_.read_rounds_, repairer_.local_replica_, plan_, command, options_);
  CO_RETURN_IF_ERROR(co_await round.run_round());
  co_return copy_results(round.get_answers());
}

Task<Result<MismatchResolver::ReplicaResults>> MismatchResolver::read_replicas(
    const ReplicaPlan& plan, ReadRequest request, RequestKind kind) {
  request.sync_timeout_ms = compute_replica_timeout_ms(options_.deadline);
  ReadResult local_result;
  PartitionRound round(
      repairer_.read_rounds_, repairer_.local_replica_, plan,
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

// Each of these reads satisfies the level by itself, and every later read meets one of its
// replicas.
Task<std::optional<ReadResult>> MismatchResolver::read_agreeing_replicas(
    const ReplicaPlan& whole_plan, size_t first_index, int& remaining_read_count) {
  for (size_t index = first_index; index < plan_.replicas.size(); ++index) {
    if (remaining_read_count == 0 || get_monotonic_time() >= options_.deadline) break;
    if (plan_.replicas[index].group == Quorum::kNoGroup || !plan_.replicas[index].is_live) continue;
    const std::optional<ReplicaPlan> others = exclude_replica(plan_, index);
    if (!others) continue;
    --remaining_read_count;
    MismatchResolver resolver(repairer_, *others, command_, options_, start_);
    Result<ReplicaResults> results =
        co_await read_replicas(*others, {command_}, RequestKind::repair_read);
    if (!results) continue;
    Result<Attempt> attempt = co_await resolver.complete_short_read(std::move(*results));
    if (!attempt) continue;
    const Requirement requirement =
        co_await make_requirement(attempt->reconciled.partition, attempt->results);
    if (requirement.is_met() || co_await check_result_is_superseded(whole_plan, requirement)) {
      co_return std::move(attempt->reconciled);
    }
    if (auto result =
            co_await resolver.read_agreeing_replicas(whole_plan, index + 1, remaining_read_count)) {
      co_return result;
    }
  }
  co_return std::nullopt;
}

// If disks fill one after the other, the replicas that were not read have later versions.
Task<bool> MismatchResolver::check_result_is_superseded(const ReplicaPlan& whole_plan,
                                                        const Requirement& requirement) {
  std::optional<ReplicaPlan> others = whole_plan;
  for (size_t index = 0; others && index < requirement.differences.size(); ++index) {
    if (!requirement.differences[index].empty()) others = exclude_replica(*others, index);
  }
  if (!others) co_return false;
  co_return (co_await check_result_is_stored(*others, requirement)).value_or(false);
}

// Replicas whose disks are full refuse a repair, but still serve reads. Their reserve for essential
// repairs is small, so it is the last resort.
Task<Result<>> MismatchResolver::handle_refused_repair(Attempt& attempt, Error refusal) {
  const auto escalate_repair = [&] {
    if (!std::exchange(is_repair_essential_, true)) refusal.code = ErrorCode::conflict;
    return std::unexpected(std::move(refusal));
  };
  if (options_.view == nullptr) {
    if (is_repair_essential_) co_return std::unexpected(std::move(refusal));
    attempt = {};  // The following reads may need its memory.
    int read_count = kMaxAlternativeReadCount;
    std::optional<ReadResult> result = co_await read_agreeing_replicas(plan_, 0, read_count);
    if (!result) co_return escalate_repair();
    attempt.reconciled = std::move(*result);
    co_return {};
  }
  const Requirement requirement =
      co_await make_requirement(attempt.reconciled.partition, attempt.results);
  if (co_await check_other_replicas(requirement)) co_return {};
  if (!is_repair_essential_ && !options_.view->avoided_nodes.empty()) co_return escalate_repair();
  // No quorum has the result, so the next view omits the replicas that do.
  for (size_t index = 0; index < attempt.results.size(); ++index) {
    if (attempt.results[index] && requirement.differences[index].empty()) {
      options_.view->avoided_nodes.insert(plan_.replicas[index].node);
    }
  }
  co_return std::unexpected(std::move(refusal));
}

Task<MismatchResolver::Requirement> MismatchResolver::make_requirement(
    Bytes partition, const ReplicaResults& results) const {
  const PartitionKey& key = command_.key;
  const PurgeHooks& purge_hooks = repairer_.local_replica_.get_purge_hooks();
  Requirement requirement{
      remove_placeholders(purge_hooks.normalize_result(key.table_id, key.token, partition)),
      results, Differences(results.size())};
  for (size_t index = 0; index < results.size(); ++index) {
    co_await yield_if_needed();
    if (!results[index]) continue;
    requirement.differences[index] = compute_repair(requirement.partition, *results[index]);
  }
  co_return requirement;
}

// A repetition of the read's own slice would miss a row that a newer one has displaced from a limit
// or a group.
Task<Result<bool>> MismatchResolver::check_result_is_stored(const ReplicaPlan& plan,
                                                            const Requirement& requirement) {
  const auto& [required, results, differences] = requirement;
  const ByteBuffer ranges = make_exact_ranges(required);
  ReadRequest request{.command = command_, .mode = ReadMode::after_sync};
  request.command.slice = {.ranges = ranges};
  // A newer deleted range adds two markers to each of `ranges`.
  request.command.byte_limit =
      std::min<size_t>(kDefaultByteLimit + required.size() + 4 * ranges.size(), kMaxResultBytes);
  CO_ASSIGN_OR_RETURN(const ReplicaResults later_results,
                      co_await read_replicas(plan, request, RequestKind::repair_read));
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
Task<bool> MismatchResolver::check_other_replicas(const Requirement& requirement) {
  const Differences& differences = requirement.differences;
  const size_t stalest_index =
      std::ranges::max_element(differences, {}, &ByteBuffer::size) - differences.begin();
  std::optional<ReplicaPlan> others = exclude_replica(plan_, stalest_index);
  if (!others) co_return false;
  for (size_t index = 0; index < differences.size(); ++index) {
    others->replicas[index].is_preferred = requirement.results[index].has_value();
  }
  // The repair must still succeed if a replica that was not read is unresponsive.
  const MonotonicTime now = get_cached_time();
  RequestOptions options = options_;
  options.deadline = now + std::min(kSpareReplicaTimeout, (options_.deadline - now) / 4);
  MismatchResolver resolver(repairer_, plan_, command_, options, start_);
  co_return (co_await resolver.check_result_is_stored(*others, requirement)).value_or(false);
}

Task<> MismatchResolver::repair_in_background(ReadRepairer& repairer, ReplicaPlan plan,
                                              ByteBuffer encoded_command, RequestOptions options,
                                              ReadStart start, Attempt attempt,
                                              Semaphore::Permit /*permit*/) {
  ByteReader reader(encoded_command);
  const ReadCommand command = read_read_command(reader);
  options.trace = nullptr;
  options.view = nullptr;
  MismatchResolver resolver(repairer, plan, command, options, start);
  std::ignore = co_await resolver.repair_result(attempt);
}

Task<Result<>> MismatchResolver::repair_result(Attempt& attempt) {
  const Requirement requirement =
      co_await make_requirement(attempt.reconciled.partition, attempt.results);
  if (requirement.is_met()) co_return {};
  for (bool has_waited = false;; has_waited = true) {
    // Most mismatches are writes in flight, which need no repair once they are synced.
    if (has_waited || !attempt.is_whole_partition) {
      CO_ASSIGN_OR_RETURN(const bool is_stored,
                          co_await check_result_is_stored(plan_, requirement));
      if (is_stored) co_return {};
    }
    if (!has_waited && repairer_.budget_.is_exhausted(get_cached_time())) {
      if (co_await check_other_replicas(requirement)) co_return {};
    }
    RepairPointer repair = repairer_.queue_.find_repair(command_.key);
    const bool is_shared = repair != nullptr;
    if (!is_shared) {
      CO_ASSIGN_OR_RETURN(repair, co_await start_repair(attempt, requirement));
      if (repair == nullptr) co_return {};
    }
    repairer_.metrics_.shared_read_repairs.increment(is_shared && !has_waited);
    CO_ASSIGN_OR_RETURN(const bool is_stored, co_await wait_for_repair(*repair, requirement));
    if (is_stored) co_return {};
    if (!repair->copy_outcome) {
      co_return std::unexpected(describe_copy_failure(repair->copy_outcome.error(), plan_));
    }
    // The repair of another read may have preceded these rows, or have used other replicas.
    if (!is_shared) co_return {};
  }
}

// A slice may hold only some rows of a write, which must not reach a replica without the others.
Task<Result<MismatchResolver::RepairPointer>> MismatchResolver::start_repair(
    Attempt& attempt, const Requirement& requirement) {
  ReadRepairQueue& queue = repairer_.queue_;
  auto lease = std::make_unique<ReadRepairQueue::Lease>(queue, command_.key);
  const Result<Semaphore::Permit> slot = co_await queue.acquire_repair_slot(options_.deadline);
  if (!slot) co_return repairer_.metrics_.report_failure(slot.error());
  repairer_.budget_.record_start(get_cached_time());
  if (attempt.is_whole_partition) {
    CO_RETURN_IF_ERROR(co_await repair_replicas(requirement));
    co_return nullptr;
  }
  CO_ASSIGN_OR_RETURN(const bool is_repaired, co_await repair_whole_partition(attempt.reconciled));
  if (is_repaired) co_return nullptr;
  // A node of release 0.3.0 refuses the copy. The read is then repeated until catch-up has
  // delivered the rows, other replicas have them, or its deadline has passed.
  std::vector<NodeId> nodes;
  for (size_t index = 0; index < attempt.results.size(); ++index) {
    if (attempt.results[index]) nodes.push_back(plan_.replicas[index].node);
  }
  RepairPointer repair = lease->get_repair();
  repair->is_copy = true;
  spawn(copy_partition(queue, repairer_.deliveries_.get_repair_hooks(), repairer_.metrics_,
                       std::move(lease), OwnedPartitionKey::copy_from(command_.key),
                       std::move(nodes)));
  co_return repair;
}

Task<Result<bool>> MismatchResolver::wait_for_repair(ReadRepairQueue::Repair& repair,
                                                     const Requirement& requirement) {
  ++repair.dependent_read_count;
  for (Duration interval = kMinCheckInterval;;
       interval = std::min(2 * interval, kMaxCheckInterval)) {
    if (co_await repair.is_finished.wait_until(
            std::min(options_.deadline, get_cached_time() + interval))) {
      co_return false;
    }
    if (get_monotonic_time() >= options_.deadline) {
      co_return repairer_.metrics_.report_failure(
          {ErrorCode::timeout,
           "the replicas of the partition differ, and their repair did not end before the deadline",
           {.required = static_cast<uint8_t>(plan_.quorum.get_missing_count(0))}});
    }
    if (!repair.is_copy) continue;
    CO_ASSIGN_OR_RETURN(bool is_stored, co_await check_result_is_stored(plan_, requirement));
    // The copy remains useful if only the other replicas have the rows.
    repair.dependent_read_count -= is_stored;
    if (!is_stored) is_stored = co_await check_other_replicas(requirement);
    if (is_stored) co_return true;
  }
}

Task<Result<bool>> MismatchResolver::repair_whole_partition(ReadResult& reconciled) {
  // The result of a view cannot be replaced, and only the view's replicas are sure to have it.
  const ReplicaPlan plan = options_.view == nullptr ? plan_ : make_view_plan(plan_, *options_.view);
  const ReadCommand command{.key = command_.key,
                            .byte_limit = kMaxAtomicRepairBytes,
                            .now = command_.now,
                            .bypass_cache = command_.bypass_cache};
  CO_ASSIGN_OR_RETURN(ReplicaResults results,
                      co_await read_replicas(plan, {command}, RequestKind::repair_read));
  if (may_shrink_by_repair(command, list_versions(results))) {
    CO_RETURN_IF_ERROR(co_await repair_complete_versions(results));
    // The repair may have reached its quorum before the large replica has synced it.
    const ReadRequest request{.command = command, .mode = ReadMode::after_sync};
    CO_ASSIGN_OR_RETURN(results, co_await read_replicas(plan, request, RequestKind::repair_read));
  }
  if (!has_whole_partition(command.slice, list_versions(results))) co_return false;
  CO_ASSIGN_OR_RETURN(const ByteBuffer merged, co_await repair_complete_versions(results));
  if (options_.view == nullptr) select_from_partition(command_, merged, reconciled);
  co_return true;
}

Task<Result<ByteBuffer>> MismatchResolver::repair_complete_versions(const ReplicaResults& results) {
  std::vector<Bytes> partitions;
  for (const ReadResult* version : list_versions(results)) {
    if (is_whole_version(version)) partitions.push_back(version->partition);
  }
  ByteBuffer merged;
  merge_partitions(partitions, merged);
  const Requirement requirement = co_await make_requirement(merged, results);
  CO_RETURN_IF_ERROR(co_await repair_replicas(requirement));
  co_return merged;
}

// Completes when the consistency level's number of replicas meet `requirement`.
Task<Result<>> MismatchResolver::repair_replicas(const Requirement& requirement) {
  const auto& [partition, results, differences] = requirement;
  Bytes required = partition;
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
  // The difference of an incomplete version has cells of that version, without their whole writes.
  ByteBuffer difference;
  if (repair_plan.replicas.size() == results.size() &&
      std::ranges::all_of(
          results, [](const auto& result) { return result && is_whole_version(&*result); })) {
    merge_partitions(missing_parts, difference);
    required = difference;
  }
  repairer_.budget_.record_bytes(required.size(), get_cached_time());
  repairer_.metrics_.read_repair_bytes.increment(required.size());
  Result<> written = co_await write_repair(repair_plan, required);
  if (!written) co_return repairer_.metrics_.report_failure(std::move(written.error()));
  co_return {};
}

Task<Result<>> MismatchResolver::write_repair(const ReplicaPlan& plan, Bytes partition) {
  const MutationStamp stamp{MutationSource::read_repair, false, command_.now, start_.purge_epoch,
                            is_repair_essential_};
  CO_ASSIGN_OR_RETURN(
      const Semaphore::Permit repair_bytes,
      co_await repairer_.queue_.acquire_write_bytes(partition.size(), options_.deadline));
  const Semaphore::Permit permit =
      co_await repairer_.write_rounds_.acquire_memory(partition.size(), options_.deadline);
  if (!permit) co_return std::unexpected(repairer_.write_rounds_.describe_memory_timeout());
  const WriteRound::Handle round = repairer_.write_rounds_.start_round(
      plan, {command_.key, partition}, stamp, options_.deadline);
  const MonotonicTime start_time = get_cached_time();
  co_await round->wait_for_outcome();
  round->record_wait(options_.trace, start_time);
  if (!round->has_succeeded()) co_return std::unexpected(round->describe_failure());
  co_return {};
}

}  // namespace widecore::replication
