#include "replication/read_batcher.h"

#include "replication/read_round.h"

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
         std::ranges::is_permutation(left.replicas, right.replicas,
                                     [](const PlannedReplica& first, const PlannedReplica& second) {
                                       return first.replica == second.replica &&
                                              first.group == second.group;
                                     });
}

// In a small cluster every node follows every other one somewhere on the ring. The order of node
// ids is as balanced, and gives a node fewer checkers, so that fewer sends carry its checks.
void prefer_next_node_id(const CoordinatorContext& context, ReplicaPlan& plan) {
  if (context.cluster.get_metadata()->get_nodes().size() > 2 * plan.replicas.size()) return;
  const NodeId local_node = plan.replicas[0].node;
  const auto get_rank = [&](NodeId node) { return std::pair(node < local_node, node); };
  for (PlannedReplica& spare : plan.replicas) {
    if (!spare.is_live || context.deliveries.needs_repair(spare.node)) continue;
    for (PlannedReplica& target : plan.replicas) {
      if (target.is_preferred && !spare.is_preferred && spare.group == target.group &&
          get_rank(spare.node) < get_rank(target.node)) {
        std::swap(target.is_preferred, spare.is_preferred);
      }
    }
  }
}

}  // namespace

struct ReadBatcher::Batch {
  ReplicaPlan plan;
  MonotonicTime deadline;
  absl::InlinedVector<Read*, kMaxCheckCount> reads;
};

bool ReadBatcher::should_skip_batch() {
  if (is_background(get_scheduling_class())) return true;
  if (failure_ratio_ <= kMaxFailureRatio) return false;
  failure_ratio_ -= failure_ratio_ * kSkippedReadWeight;
  return true;
}

void ReadBatcher::add_read(Read& read) {
  context_.store.prefetch_read(read.command, storage::PrefetchStage::bucket);
  for (Batch* batch : open_batches_) {
    if (batch->reads.size() < kMaxCheckCount && have_same_replicas(batch->plan, read.plan)) {
      batch->deadline = std::min(batch->deadline, read.options.deadline);
      return batch->reads.push_back(&read);
    }
  }
  spawn(run_batch(read));
}

Task<> ReadBatcher::run_batch(Read& first_read) {
  Batch batch{first_read.plan, first_read.options.deadline, {&first_read}};
  prefer_next_node_id(context_, batch.plan);
  open_batches_.push_back(&batch);
  co_await wait_for_phase_end();
  std::erase(open_batches_, &batch);

  auto& reads = batch.reads;
  for (const Read* read : reads) {
    context_.store.prefetch_read(read->command, storage::PrefetchStage::entry);
  }
  for (const Read* read : reads) {
    context_.store.prefetch_read(read->command, storage::PrefetchStage::index);
  }
  size_t cached_count = 0;
  context_.store.prefetch_read(reads[0]->command, storage::PrefetchStage::rows);
  for (size_t index = 0; index < reads.size(); ++index) {
    if (index + 1 < reads.size()) {
      context_.store.prefetch_read(reads[index + 1]->command, storage::PrefetchStage::rows);
    }
    if (read_from_cache(*reads[index], batch.plan)) {
      reads[cached_count++] = reads[index];
    } else {
      reads[index]->waiter.wake();
    }
    if (index % 4 == 3) co_await yield_if_needed();
  }
  reads.resize(cached_count);
  if (!reads.empty()) co_await check_reads(batch);
}

bool ReadBatcher::read_from_cache(Read& read, const ReplicaPlan& plan) {
  DeliveryTracker& deliveries = context_.deliveries;
  read.last_write = deliveries.get_last_write(read.command.key);
  const auto may_lack_write = [&](const PlannedReplica& target) {
    return target.is_preferred && target.is_live && !target.replica->is_local() &&
           !deliveries.is_delivered(target.node, read.last_write);
  };
  if (read.last_write > context_.store.get_durable_sequence() ||
      std::ranges::any_of(plan.replicas, may_lack_write))
    return false;
  if (context_.local_replica.try_read_cached(read.command, read.result)) return true;
  read.outcome = Outcome::uncached;
  return false;
}

Task<> ReadBatcher::check_reads(const Batch& batch) {
  const auto append_request = [&](ByteBuffer& output, NodeId receiver) {
    const auto target = std::ranges::find(batch.plan.replicas, receiver, &PlannedReplica::node);
    append_check_header(output, {batch.plan.replicas[0].node, batch.plan.versions},
                        target->replica->peer->get_protocol_version());
    for (const Read* read : batch.reads) append_checked_key(output, read->command.key);
  };
  RoundSettings settings{kCheckVerb, &context_.hedge_policy};
  // The check of a hot key already serves many reads, all of which would wait for the next send.
  settings.is_expedited = std::ranges::any_of(batch.reads, [this](const Read* read) {
    return context_.hot_keys.is_hot(read->command.key);
  });
  ReadRound round(context_, batch.plan, settings, append_request, batch.deadline);
  round.add_known_answer(0);
  CheckMask mask = co_await round && !round.has_unverified_answer() ? ~CheckMask{0} : 0;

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
