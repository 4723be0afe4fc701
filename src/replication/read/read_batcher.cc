#include "replication/read/read_batcher.h"

#include "replication/read/read_round.h"

namespace widecore::replication {
namespace {

// Above this ratio, as while a peer replays writes to this core, reads skip the batch, because a
// round of their own falls back to a classic read without a second round trip.
constexpr double kMaxFailureRatio = 0.25;
constexpr double kCheckedReadWeight = 1.0 / 256;
// Skipped reads lower the ratio, so that about one read in 50 still tests it.
constexpr double kSkippedReadWeight = 1.0 / 4096;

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
  // That of the first read, which waits for the batch.
  const ReplicaPlan& plan;
  MonotonicTime deadline;
  absl::InlinedVector<Read*, kMaxCheckCount> reads;
  // Set once waiting for further reads gains nothing.
  Event is_due;
};

bool ReadBatcher::should_skip_batch() {
  if (is_background(get_scheduling_class())) return true;
  if (failure_ratio_ <= kMaxFailureRatio) return false;
  failure_ratio_ -= failure_ratio_ * kSkippedReadWeight;
  return true;
}

void ReadBatcher::add_read(Read& read) {
  context_.store.prefetch_read(read.command, storage::PrefetchStage::bucket);
  if (open_cache_batch_ == nullptr || open_cache_batch_->size() == kMaxCacheBatchSize) {
    return spawn(read_cache_batch(read));
  }
  open_cache_batch_->push_back(&read);
}

Task<> ReadBatcher::read_cache_batch(Read& first_read) {
  CacheBatch reads{&first_read};
  open_cache_batch_ = &reads;
  co_await wait_for_phase_end();
  if (open_cache_batch_ == &reads) open_cache_batch_ = nullptr;

  const storage::Store& store = context_.store;
  // A single read has no other work with which to overlap its CPU cache misses.
  if (reads.size() > 1) {
    for (const Read* read : reads)
      store.prefetch_read(read->command, storage::PrefetchStage::entry);
    for (const Read* read : reads)
      store.prefetch_read(read->command, storage::PrefetchStage::index);
    store.prefetch_read(reads[0]->command, storage::PrefetchStage::rows);
  }
  for (size_t index = 0; index < reads.size(); ++index) {
    if (index + 1 < reads.size()) {
      store.prefetch_read(reads[index + 1]->command, storage::PrefetchStage::rows);
    }
    if (read_from_cache(*reads[index])) {
      add_check(*reads[index]);
    } else {
      reads[index]->waiter.wake();
    }
    if (index % 4 == 3) co_await yield_if_needed();
  }
}

bool ReadBatcher::read_from_cache(Read& read) {
  DeliveryTracker& deliveries = context_.deliveries;
  read.last_write = deliveries.get_last_write(read.command.key);
  const auto may_lack_write = [&](const PlannedReplica& target) {
    return target.is_preferred && target.is_live && !target.replica->is_local() &&
           !deliveries.is_delivered(target.node, read.last_write);
  };
  if (read.last_write > context_.store.get_durable_sequence() ||
      std::ranges::any_of(read.plan.replicas, may_lack_write))
    return false;
  if (context_.local_replica.try_read_cached(read.command, read.result)) return true;
  read.outcome = Outcome::uncached;
  return false;
}

// The check of a heavy key already serves many coalesced reads, all of which would wait.
bool ReadBatcher::is_urgent(const Read& read) const {
  return context_.hot_keys.is_heavy(read.command.key.table_id, read.command.key.token);
}

void ReadBatcher::add_check(Read& read) {
  const auto open_batch = std::ranges::find_if(open_check_batches_, [&](const CheckBatch* batch) {
    return batch->reads.size() < kMaxCheckCount && have_same_replicas(batch->plan, read.plan);
  });
  if (open_batch == open_check_batches_.end()) return spawn(run_check_batch(read));
  CheckBatch& batch = **open_batch;
  batch.deadline = std::min(batch.deadline, read.options.deadline);
  batch.reads.push_back(&read);
  if (batch.reads.size() == kMaxCheckCount || is_urgent(read)) {
    batch.is_due.set();
  }
}

Task<> ReadBatcher::run_check_batch(Read& first_read) {
  CheckBatch batch{first_read.plan, first_read.options.deadline, {&first_read}};
  open_check_batches_.push_back(&batch);
  const MonotonicTime check_time = std::min(get_check_time(batch.plan), batch.deadline);
  if (check_time > get_cached_time() && !is_urgent(first_read)) {
    co_await batch.is_due.wait_until(check_time);
  }
  co_await wait_for_phase_end();
  std::erase(open_check_batches_, &batch);

  const auto append_request = [&](ByteBuffer& output, NodeId receiver) {
    const auto target = std::ranges::find(batch.plan.replicas, receiver, &PlannedReplica::node);
    append_check_header(output, {batch.plan.replicas[0].node, batch.plan.versions},
                        target->replica->peer->get_protocol_version());
    for (const Read* read : batch.reads) append_checked_key(output, read->command.key);
  };
  ReadRound round(
      context_, batch.plan,
      {.verb = kCheckVerb, .hedge_policy = &context_.hedge_policy, .is_expedited = true},
      append_request, batch.deadline);
  round.add_known_answer(0);
  co_await round;
  complete_reads(batch, round);
}

void ReadBatcher::complete_reads(const CheckBatch& batch, const ReadRound& round) {
  CheckMask mask = round.is_complete() && !round.has_unverified_answer() ? ~CheckMask{0} : 0;
  absl::InlinedVector<NodeId, 2> checkers;
  for (size_t index = 1; index < batch.plan.replicas.size(); ++index) {
    if (const ByteBuffer* answer = round.find_answer(index)) {
      mask &= deserialize<CheckMask>(*answer).value_or(0);
      checkers.push_back(batch.plan.replicas[index].node);
    }
  }
  DeliveryTracker& deliveries = context_.deliveries;
  for (Read* read : batch.reads) {
    round.record_wait(read->options.trace);
    const auto has_last_write = [&](NodeId checker) {
      return deliveries.is_delivered(checker, read->last_write);
    };
    const bool is_confirmed = (mask & 1) != 0 && std::ranges::all_of(checkers, has_last_write) &&
                              deliveries.get_last_write(read->command.key) == read->last_write &&
                              context_.local_replica.can_serve_reads(read->command.key);
    mask >>= 1;
    failure_ratio_ += ((is_confirmed ? 0 : 1) - failure_ratio_) * kCheckedReadWeight;
    context_.metrics.unconfirmed_reads.increment(is_confirmed ? 0 : 1);
    if (is_confirmed) read->outcome = Outcome::confirmed;
    read->waiter.wake();
  }
}

}  // namespace widecore::replication
