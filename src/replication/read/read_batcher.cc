#include "replication/read/read_batcher.h"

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
  absl::InlinedVector<Entry*, kMaxCheckCount> entries;
  // Set once waiting for further reads gains nothing.
  Event is_due;
};

bool ReadBatcher::should_batch(const PartitionRead& read) {
  if (!read.plan.is_tracked || is_background(get_scheduling_class())) return false;
  if (failure_ratio_ <= kMaxFailureRatio) return true;
  failure_ratio_ -= failure_ratio_ * kSkippedReadWeight;
  return false;
}

void ReadBatcher::add_read(Entry& entry) {
  rule_.prefetch_view(entry.read_.command.key);
  local_replica_.prefetch_read(entry.read_.command, storage::PrefetchStage::bucket);
  if (open_cache_batch_ == nullptr || open_cache_batch_->size() == kMaxCacheBatchSize) {
    return spawn(read_cache_batch(entry));
  }
  open_cache_batch_->push_back(&entry);
}

Task<> ReadBatcher::read_cache_batch(Entry& first_entry) {
  CacheBatch entries{&first_entry};
  open_cache_batch_ = &entries;
  co_await wait_for_phase_end();
  if (open_cache_batch_ == &entries) open_cache_batch_ = nullptr;

  using storage::PrefetchStage;
  const auto prefetch_read = [&](const Entry* entry, PrefetchStage stage) {
    local_replica_.prefetch_read(entry->read_.command, stage);
  };
  // A single read has no other work with which to overlap its CPU cache misses.
  if (entries.size() > 1) {
    for (const Entry* entry : entries) prefetch_read(entry, PrefetchStage::entry);
    for (const Entry* entry : entries) prefetch_read(entry, PrefetchStage::index);
    prefetch_read(entries[0], PrefetchStage::rows);
  }
  for (size_t index = 0; index < entries.size(); ++index) {
    if (index + 1 < entries.size()) prefetch_read(entries[index + 1], PrefetchStage::rows);
    read_from_cache(*entries[index]);
    if (index % 4 == 3) co_await yield_if_needed();
  }
}

void ReadBatcher::read_from_cache(Entry& entry) {
  PartitionRead& read = entry.read_;
  entry.view_ = rule_.open_view(read.command.key);
  const auto may_lack_write = [&](const PlannedReplica& target) {
    return target.is_preferred && target.is_live && !target.replica->is_local() &&
           !rule_.is_delivered(entry.view_, target.node);
  };
  // The check would probably be in vain.
  if (!rule_.is_synced(entry.view_) || std::ranges::any_of(read.plan.replicas, may_lack_write)) {
    return entry.handle_outcome(Outcome::unconfirmed);
  }
  if (!local_replica_.try_read_cached(read.command, read.local_result)) {
    return entry.handle_outcome(Outcome::uncached);
  }
  add_check(entry);
}

// The check of a heavy key already serves many coalesced reads, all of which would wait.
bool ReadBatcher::is_urgent(const Entry& entry) const {
  const PartitionKey& key = entry.read_.command.key;
  return hot_keys_.is_heavy(key.table_id, key.token);
}

void ReadBatcher::add_check(Entry& entry) {
  const auto open_batch = std::ranges::find_if(open_check_batches_, [&](const CheckBatch* batch) {
    return batch->entries.size() < kMaxCheckCount &&
           have_same_replicas(batch->plan, entry.read_.plan);
  });
  if (open_batch == open_check_batches_.end()) return spawn(run_check_batch(entry));
  CheckBatch& batch = **open_batch;
  batch.deadline = std::min(batch.deadline, entry.read_.options.deadline);
  batch.entries.push_back(&entry);
  if (batch.entries.size() == kMaxCheckCount || is_urgent(entry)) batch.is_due.set();
}

Task<> ReadBatcher::run_check_batch(Entry& first_entry) {
  CheckBatch batch{first_entry.read_.plan, first_entry.read_.options.deadline, {&first_entry}};
  open_check_batches_.push_back(&batch);
  const MonotonicTime check_time = std::min(get_check_time(batch.plan), batch.deadline);
  if (check_time > get_cached_time() && !is_urgent(first_entry)) {
    co_await batch.is_due.wait_until(check_time);
  }
  co_await wait_for_phase_end();
  std::erase(open_check_batches_, &batch);

  RemoteRequest request([&](ByteBuffer& output, const PlannedReplica& receiver) {
    append_check_header(output, {batch.plan.replicas[0].node, batch.plan.versions},
                        receiver.replica->peer->get_protocol_version());
    for (const Entry* entry : batch.entries) append_checked_key(output, entry->read_.command.key);
  });
  ReadRound round = rounds_.create_round(
      batch.plan, {.verb = kCheckVerb, .deadline = batch.deadline, .is_expedited = true}, request);
  round.add_known_answer(0);
  co_await round;
  complete_reads(batch, round);
}

void ReadBatcher::complete_reads(const CheckBatch& batch, const ReadRound& round) {
  CheckMask mask = round.is_complete() ? ~CheckMask{0} : 0;
  NodeList checkers;
  for (size_t index = 1; index < batch.plan.replicas.size(); ++index) {
    if (const ByteBuffer* answer = round.find_answer(index)) {
      mask &= deserialize<CheckMask>(*answer).value_or(0);
      checkers.push_back(batch.plan.replicas[index].node);
    }
  }
  for (Entry* entry : batch.entries) {
    round.record_wait(entry->read_.options.trace);
    const bool is_confirmed =
        (mask & 1) != 0 && rule_.is_confirmed(entry->read_.command.key, entry->view_, checkers,
                                              !round.has_unverified_answer());
    mask >>= 1;
    failure_ratio_ += ((is_confirmed ? 0 : 1) - failure_ratio_) * kCheckedReadWeight;
    (is_confirmed ? metrics_.local_tracked_reads : metrics_.unconfirmed_reads).increment();
    entry->handle_outcome(is_confirmed ? Outcome::confirmed : Outcome::unconfirmed);
  }
}

}  // namespace widecore::replication
