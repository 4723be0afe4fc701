#include "replication/read/read_batcher.h"

#include "model/replica_order.h"
#include "replication/read/data_replica_round.h"

namespace widecore::replication {
namespace {

// Holds a typical result without growing.
constexpr size_t kInitialResultCapacity = 4_KiB;
// Above this ratio, as while a peer replays writes to this core, reads skip the batch, because a
// round of their own falls back to a digest read without a second round trip.
constexpr double kMaxFailureRatio = 0.25;
constexpr double kCheckedReadWeight = 1.0 / 256;
// Skipped reads lower the ratio, so that about one read in 50 still tests it.
constexpr double kSkippedReadWeight = 1.0 / 4096;

Task<Result<ReadResult>> make_failed_read(Error error) {
  co_return std::unexpected(std::move(error));
}

bool is_local_answer_sufficient(const ReplicaPlan& plan) {
  return plan.quorum.get_group_count() == 1 && plan.quorum.get_missing_count(0) == 1 &&
         plan.replicas[0].group == 0;
}

bool have_same_replicas(const ReplicaPlan& left, const ReplicaPlan& right) {
  return left.versions == right.versions &&
         left.quorum.get_missing_count(0) == right.quorum.get_missing_count(0) &&
         std::ranges::equal(left.replicas, right.replicas,
                            [](const PlannedReplica& first, const PlannedReplica& second) {
                              return first.replica == second.replica && first.group == second.group;
                            });
}

// When the first of the plan's probable checkers can be sent a check without an additional send.
MonotonicTime get_check_time(const ReplicaPlan& plan) {
  MonotonicTime time = kNoDeadline;
  for (const PlannedReplica& target : plan.replicas) {
    if (target.replica->is_local() || !target.is_live) continue;
    const MonotonicTime send_time = target.replica->peer->get_read_send_time();
    if (target.is_preferred) return send_time;
    time = std::min(time, send_time);
  }
  return time;
}

}  // namespace

struct ReadBatcher::CheckBatch {
  const ReadPlan& plan;
  bool is_plan_reusable;
  ConsistencyLevel consistency;
  MonotonicTime deadline;
  absl::InlinedVector<CheckedRead, kMaxCheckCount> reads;
  // Set once waiting for further reads gains nothing.
  Event is_due;
};

struct ReadBatcher::PendingMiss {
  BatchedRead* read;  // Null once it has been left to SingleReader.
  Replica& local_replica;
  MonotonicTime start_time;
  bool is_loaded = false;
  // Absent unless the check has succeeded. The batch refers to `read` until `is_checked` is set.
  std::optional<NodeList> checkers{};
  Event is_checked{};
  Timer slow_read_timer{};
};

void ReadBatcher::add_read(BatchedRead& read, Operation operation) {
  rule_.prefetch_view(read.command.key);
  local_replica_.prefetch_read(read.command, storage::PrefetchStage::bucket);
  if (open_cache_batch_ == nullptr || open_cache_batch_->size() == kMaxCacheBatchSize) {
    return spawn(SchedulingClass::read, run_cache_batch({&read, operation}));
  }
  open_cache_batch_->push_back({&read, operation});
}

Task<> ReadBatcher::run_cache_batch(NewRead first_read) {
  CacheBatch reads{first_read};
  open_cache_batch_ = &reads;
  co_await wait_for_phase_end();
  if (open_cache_batch_ == &reads) open_cache_batch_ = nullptr;

  using storage::PrefetchStage;
  const auto prefetch_read = [&](const NewRead& entry, PrefetchStage stage) {
    local_replica_.prefetch_read(entry.read->command, stage);
  };
  for (const NewRead& entry : reads) prefetch_read(entry, PrefetchStage::entry);
  // A single read has no other work with which to overlap this stage.
  if (reads.size() > 1) {
    for (const NewRead& entry : reads) prefetch_read(entry, PrefetchStage::index);
  }
  prefetch_read(reads[0], PrefetchStage::rows);
  for (size_t index = 0; index < reads.size(); ++index) {
    if (index + 1 < reads.size()) prefetch_read(reads[index + 1], PrefetchStage::rows);
    start_read(*reads[index].read, reads[index].operation);
    if (index % 4 == 3) co_await yield_if_needed();
  }
}

void ReadBatcher::start_read(BatchedRead& read, Operation operation) {
  if (CheckBatch* batch = find_batch_with_plan(read))
    return start_planned_read(read, batch->plan, batch);
  ReadPlan plan;
  if (Result<> status =
          planner_.plan_read(*read.replica_map, read.command, read.options, operation, plan);
      !status) [[unlikely]] {
    return read.continue_read(make_failed_read(std::move(status.error())));
  }
  if (is_local_answer_sufficient(plan)) {
    if (complete_from_cache(read, metrics_.digest_reads)) return;
    return run_single_read(read, plan, CacheState::missed);
  }
  start_planned_read(read, plan, nullptr);
}

ReadBatcher::CheckBatch* ReadBatcher::find_batch_with_plan(const BatchedRead& read) {
  for (CheckBatch* batch : open_check_batches_) {
    if (batch->is_plan_reusable && batch->reads.size() < kMaxCheckCount &&
        planner_.can_reuse_plan(*batch->reads[0].read, batch->plan, read)) {
      return batch;
    }
  }
  return nullptr;
}

void ReadBatcher::start_planned_read(BatchedRead& read, const ReadPlan& plan, CheckBatch* batch) {
  if (const size_t index = single_reader_.choose_remote_data_replica(
          *read.replica_map, plan, read.command.key, CacheState::unread)) {
    run_remote_read(read, plan, index);
    return;
  }
  CheckedRead checked{&read, rule_.open_view(read.command.key)};
  if (!plan.is_tracked || !should_check_in_batch(plan, checked.view)) [[unlikely]] {
    return run_single_read(read, plan, CacheState::unread);
  }
  // A hit is read after the check, by when its rows have reached the CPU cache. If only a read can
  // tell, that happens now, so that a miss does not start its disk read a round trip late.
  checked.has_early_result = !local_replica_.is_cache_hit_expected(read.command);
  if (checked.has_early_result) {
    cached_result_.partition.reserve(kInitialResultCapacity);
    if (!local_replica_.try_read_cached(read.command, cached_result_)) {
      return start_miss(checked, plan, batch);
    }
    if (const size_t size = cached_result_.partition.size();
        size > ResultMemory::kMaxUnreservedBytes) [[unlikely]] {
      read.early_result_permit_ =
          single_reader_.get_result_memory().select_pool(plan).try_acquire(size);
      // Without memory, the cache is read again after the check.
      checked.has_early_result = static_cast<bool>(read.early_result_permit_);
    }
    if (checked.has_early_result) read.early_result_ = std::move(cached_result_);
  }
  add_check(checked, plan, batch);
}

bool ReadBatcher::should_check_in_batch(const ReplicaPlan& plan, TrackedReadRule::View view) {
  if (failure_ratio_ > kMaxFailureRatio) {
    failure_ratio_ -= failure_ratio_ * kSkippedReadWeight;
    return false;
  }
  const auto may_lack_write = [&](const PlannedReplica& target) {
    return target.is_preferred && target.is_live && !target.replica->is_local() &&
           !rule_.is_delivered(view, target.node);
  };
  return rule_.is_synced(view) && std::ranges::none_of(plan.replicas, may_lack_write);
}

bool ReadBatcher::complete_from_cache(BatchedRead& read, Counter& protocol_count) {
  cached_result_.partition.reserve(kInitialResultCapacity);
  if (!local_replica_.try_read_cached(read.command, cached_result_)) return false;
  protocol_count.increment();
  read.handle_result(cached_result_);
  return true;
}

void ReadBatcher::run_single_read(BatchedRead& read, const ReadPlan& plan, CacheState state) {
  read.continue_read(
      single_reader_.execute_read({*read.replica_map, read.command, read.options, plan}, state));
}

// The check of a heavy key already serves many coalesced reads, all of which would wait.
bool ReadBatcher::is_urgent(const BatchedRead& read) const {
  return hot_keys_.is_heavy(read.command.key.table_id, read.command.key.token);
}

void ReadBatcher::add_check(CheckedRead checked, const ReadPlan& plan, CheckBatch* batch) {
  const RequestOptions& options = checked.read->options;
  if (batch == nullptr) {
    const auto open_batch = std::ranges::find_if(open_check_batches_, [&](const CheckBatch* other) {
      return other->reads.size() < kMaxCheckCount && other->consistency == options.consistency &&
             have_same_replicas(other->plan, plan);
    });
    if (open_batch == open_check_batches_.end()) return spawn(run_check_batch(checked, plan));
    batch = *open_batch;
  }
  batch->deadline = std::min(batch->deadline, options.deadline);
  batch->reads.push_back(checked);
  if (batch->reads.size() == kMaxCheckCount || is_urgent(*checked.read)) batch->is_due.set();
}

Task<> ReadBatcher::run_check_batch(CheckedRead first_read, ReadPlan plan) {
  const RequestOptions& first_options = first_read.read->options;
  CheckBatch batch{plan,
                   planner_.is_plan_reusable(*first_read.read, plan),
                   first_options.consistency,
                   first_options.deadline,
                   {first_read}};
  open_check_batches_.push_back(&batch);
  const MonotonicTime check_time = std::min(get_check_time(plan), batch.deadline);
  if (check_time > get_cached_time() && !is_urgent(*first_read.read)) {
    co_await batch.is_due.wait_until(check_time);
  }
  co_await wait_for_phase_end();
  // The reads of this iteration would otherwise open a batch that is due at once, and needs a send.
  if (open_cache_batch_ != nullptr) co_await wait_for_phase_end();
  std::erase(open_check_batches_, &batch);

  RemoteRequest request([&](ByteBuffer& output, const PlannedReplica& /*receiver*/) {
    append_check_header(output, {plan.replicas[0].node, plan.versions});
    for (const CheckedRead& checked : batch.reads)
      append_checked_key(output, checked.read->command.key);
  });
  ReadRound round = rounds_.create_round(
      plan, {.verb = kCheckVerb, .deadline = batch.deadline, .is_expedited = true}, request);
  round.add_known_answer(0);
  CheckMask mask = co_await round ? ~CheckMask{0} : 0;
  NodeList checkers;
  for (size_t index = 1; index < plan.replicas.size(); ++index) {
    if (const ByteBuffer* answer = round.find_answer(index)) {
      mask &= deserialize<CheckMask>(*answer).value_or(0);
      checkers.push_back(plan.replicas[index].node);
    }
  }
  for (size_t index = 0; index < batch.reads.size(); ++index) {
    const CheckedRead& checked = batch.reads[index];
    // The wait for the check has evicted much from the nearest CPU caches.
    if (index + 1 < batch.reads.size() && !batch.reads[index + 1].has_early_result) {
      local_replica_.prefetch_read(batch.reads[index + 1].read->command,
                                   storage::PrefetchStage::rows);
    }
    const bool is_confirmed =
        (mask & 1) != 0 && rule_.is_confirmed(checked.read->command.key, checked.view, checkers,
                                              !round.has_unverified_answer());
    failure_ratio_ += ((is_confirmed ? 0 : 1) - failure_ratio_) * kCheckedReadWeight;
    round.record_wait(checked.read->options.trace);
    if (checked.miss == nullptr) {
      complete_read(checked, plan, is_confirmed);
    } else {
      record_check(*checked.miss, checkers, is_confirmed);
    }
    mask >>= 1;
    co_await yield_if_needed();
  }
}

void ReadBatcher::start_miss(const CheckedRead& checked, const ReadPlan& plan, CheckBatch* batch) {
  BatchedRead& read = *checked.read;
  if (is_data_replica(read, plan)) {
    run_miss(checked, plan, batch);
  } else if (const size_t index = single_reader_.choose_remote_data_replica(
                 *read.replica_map, plan, read.command.key, CacheState::missed)) {
    run_remote_read(read, plan, index);
  } else {
    run_single_read(read, plan, CacheState::local_only);
  }
}

DetachedTask ReadBatcher::run_remote_read(BatchedRead& read, ReadPlan plan, size_t index) {
  DataReplicaRound round(rounds_, plan, index, read.command, read.options);
  co_await round.run_round();
  Result<std::optional<ReadResult>> result = round.decode_result();
  if (!result) [[unlikely]]
    co_return read.continue_read(make_failed_read(std::move(result.error())));
  if (!*result) [[unlikely]]
    co_return run_single_read(read, plan, CacheState::local_only);
  metrics_.remote_tracked_reads.increment();
  read.handle_result(**result);
}

bool ReadBatcher::is_data_replica(const BatchedRead& read, const ReadPlan& plan) {
  const ReplicaMap& replica_map = *read.replica_map;
  const Token token = read.command.key.token;
  // restart_read() cannot repeat the plans of a handover.
  return get_replica_order(replica_map, token).get_replica(0) == plan.replicas[0].node &&
         !is_being_handed_over(replica_map, token) &&
         local_replica_.can_serve_reads(read.command.key) &&
         selector_.choose_data_replica(replica_map, plan, read.command.key) == 0;
}

DetachedTask ReadBatcher::run_miss(CheckedRead checked, const ReadPlan& plan, CheckBatch* batch) {
  BatchedRead& read = *checked.read;
  PendingMiss miss{&read, *plan.replicas[0].replica, get_cached_time()};
  checked.miss = &miss;
  // `plan` is valid only until the first suspension.
  ResultMemory::Pool& memory_pool = single_reader_.get_result_memory().select_pool(plan);
  add_check(checked, plan, batch);
  Result<ReadResult> result = co_await local_replica_.read_partition(
      {.command = read.command, .coordinator = plan.replicas[0].node, .versions = plan.versions});
  if (miss.read == nullptr) co_return;
  miss.is_loaded = true;
  miss.slow_read_timer.cancel();
  const Duration duration = get_cached_time() - miss.start_time;
  if (result) selector_.record_data_replica_answer(miss.local_replica, duration, get_cached_time());
  if (duration >= RequestTrace::kMinWait && read.options.trace != nullptr &&
      miss.is_checked.is_set()) [[unlikely]] {
    read.options.trace->record_wait(duration, nullptr);
  }
  Semaphore::Permit permit;
  if (result && result->partition.size() > ResultMemory::kMaxUnreservedBytes &&
      !miss.is_checked.is_set()) [[unlikely]] {
    permit = memory_pool.try_acquire(result->partition.size());
    if (!permit) {
      *result = {};
      co_await miss.is_checked.wait();
      co_return restart_read(read, /*may_be_tracked=*/true);
    }
  }
  co_await miss.is_checked.wait();
  permit.release();
  if (!result) [[unlikely]] {
    // The other replicas' disks would have to do more than the excess of this one.
    if (result.error().code != ErrorCode::overloaded)
      co_return restart_read(read, /*may_be_tracked=*/false);
    co_return read.continue_read(
        make_failed_read(metrics_.report_failure(std::move(result.error())).error()));
  }
  // A write may have arrived between the answer and the end of the disk read.
  if (!miss.checkers || !rule_.is_confirmed(read.command.key, checked.view, *miss.checkers,
                                            /*are_checkers_verified=*/true)) [[unlikely]] {
    metrics_.unconfirmed_reads.increment();
    co_return restart_read(read, /*may_be_tracked=*/true);
  }
  metrics_.local_tracked_reads.increment();
  read.handle_result(*result);
}

void ReadBatcher::record_check(PendingMiss& miss, const NodeList& checkers, bool is_confirmed) {
  if (is_confirmed) miss.checkers = checkers;
  miss.is_checked.set();
  if (miss.is_loaded) return;
  miss.slow_read_timer.set_callback([this, &miss] { handle_slow_miss(miss); });
  miss.slow_read_timer.arm_at(std::min(
      miss.read->options.deadline, miss.start_time + ReplicaSelector::get_data_replica_timeout()));
}

void ReadBatcher::handle_slow_miss(PendingMiss& miss) {
  const MonotonicTime now = get_cached_time();
  const MonotonicTime deadline = miss.read->options.deadline;
  const Duration elapsed = now - miss.start_time;
  if (now < deadline) {
    if (!selector_.should_abandon_data_replica(miss.local_replica, elapsed, now)) {
      return miss.slow_read_timer.arm_at(std::min(deadline, now + elapsed));
    }
    metrics_.hedges.increment();
  }
  BatchedRead& read = *std::exchange(miss.read, nullptr);
  if (read.options.trace != nullptr) read.options.trace->record_wait(elapsed, nullptr);
  spawn(SchedulingClass::read,
        invoke_as_task([this, &read] { restart_read(read, /*may_be_tracked=*/false); }));
}

void ReadBatcher::restart_read(BatchedRead& read, bool may_be_tracked) {
  ReadPlan plan;
  if (Result<> status =
          planner_.plan_read(*read.replica_map, read.command, read.options, Operation::read, plan);
      !status) {
    return read.continue_read(make_failed_read(std::move(status.error())));
  }
  plan.is_tracked &= may_be_tracked;
  run_single_read(read, plan, CacheState::unread);
}

void ReadBatcher::complete_read(const CheckedRead& checked, const ReadPlan& plan,
                                bool is_confirmed) {
  BatchedRead& read = *checked.read;
  read.early_result_permit_.release();
  if (!is_confirmed) [[unlikely]] {
    metrics_.unconfirmed_reads.increment();
    read.early_result_ = {};
    run_single_read(read, plan, CacheState::unread);
  } else if (checked.has_early_result) {
    metrics_.local_tracked_reads.increment();
    ReadResult result = std::move(read.early_result_);
    read.handle_result(result);
  } else if (!complete_from_cache(read, metrics_.local_tracked_reads)) [[unlikely]] {
    run_single_read(read, plan, CacheState::missed);
  }
}

}  // namespace widecore::replication
