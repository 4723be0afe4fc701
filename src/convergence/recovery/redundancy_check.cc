#include "convergence/recovery/redundancy_check.h"

#include "convergence/repair/repair_service.h"
#include "replication/catch_up/catch_up_service.h"

namespace widecore::convergence {
namespace {

using replication::DeliveryState;

constexpr Duration kDeliveryTimeout = 1s;
constexpr Duration kDeliveryPollPeriod = 2ms;

// Everything that a core stores is delivered, pending in its log, or covered by a repair mark. With
// a mark, only a comparison can show that nothing is missing.
Task<Result<bool>> check_redundancy(const RecoveryCore& core, const Loss& loss, NodeId holder) {
  CO_RETURN_IF_ERROR(co_await wait_for_cursor(core, holder));
  const replication::CatchUpService& catch_up = core.coordinator->get_catch_up();
  const uint64_t mark_count = catch_up.count_repair_marks(holder);
  if (mark_count == 0) co_return true;
  CO_ASSIGN_OR_RETURN(const RepairSummary summary, co_await core.repair->check_inclusion_in_peer(
                                                       holder, {loss.span, {loss.table_id}}));
  if (summary.difference_count != 0) co_return false;
  CO_RETURN_IF_ERROR(co_await wait_for_cursor(core, holder));
  if (catch_up.count_repair_marks(holder) == mark_count) co_return true;
  co_return make_error(ErrorCode::not_ready, "writes for node {} were dropped during a comparison",
                       holder);
}

// One complete source is enough, so a source with a full disk does not delay the rebuild.
// With `first_sequence`, a source is incomplete only if a record from that one on was lost.
Task<Result<bool>> wait_for_source_cursors(
    const RecoveryCore& core, std::span<const NodeId> sources,
    std::optional<storage::LogSequence> first_sequence = {}) {
  const storage::LogSequence last_sequence = core.store->get_durable_sequence();
  const replication::CatchUpService& catch_up = core.coordinator->get_catch_up();
  const auto has_no_backlog = [&](NodeId id) {
    return catch_up.get_delivery_state(id, last_sequence) != DeliveryState::pending;
  };
  const auto has_all_writes = [&](NodeId id) {
    if (first_sequence) {
      return has_no_backlog(id) && catch_up.get_lost_records_end(id) <= *first_sequence;
    }
    return catch_up.get_delivery_state(id, last_sequence) > DeliveryState::dropped_writes;
  };
  const MonotonicTime deadline = get_monotonic_time() + kDeliveryTimeout;
  while (std::ranges::none_of(sources, has_all_writes) &&
         !std::ranges::all_of(sources, has_no_backlog)) {
    if (get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::not_ready,
                           "no other replica has received all writes of the commit log yet");
    }
    co_await sleep_for(kDeliveryPollPeriod);
  }
  co_return std::ranges::any_of(sources, has_all_writes);
}

}  // namespace

Task<Result<DeliveryState>> wait_for_cursor(const RecoveryCore& core, NodeId holder) {
  const storage::LogSequence last_sequence = core.store->get_durable_sequence();
  const MonotonicTime deadline = get_monotonic_time() + kDeliveryTimeout;
  while (true) {
    const DeliveryState state =
        core.coordinator->get_catch_up().get_delivery_state(holder, last_sequence);
    if (state != DeliveryState::pending) co_return state;
    if (get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::not_ready, "node {} has not caught up yet", holder);
    }
    co_await sleep_for(kDeliveryPollPeriod);
  }
}

Task<Result<>> wait_for_delivery(RecoveryContext& context, const Loss& loss, NodeId holder) {
  CO_RETURN_IF_ERROR(co_await run_on_core(
      loss.core, [&] { return wait_for_cursor(context.cores[loss.core], holder); }));
  co_return Result<>();
}

Task<Result<bool>> wait_for_delivery_to_sources(RecoveryContext& context, const Loss& loss,
                                                std::span<const NodeId> sources) {
  co_return co_await run_on_core(
      loss.core, [&] { return wait_for_source_cursors(context.cores[loss.core], sources); });
}

Task<Result<bool>> wait_for_delivery_since_rollback(RecoveryContext& context, const Loss& loss,
                                                    std::span<const NodeId> sources) {
  co_return co_await run_on_core(loss.core, [&] {
    return wait_for_source_cursors(context.cores[loss.core], sources,
                                   loss.first_unrepaired_sequence);
  });
}

Task<Result<bool>> is_span_redundant(RecoveryContext& context, const Loss& loss, NodeId holder) {
  co_return co_await run_on_core(
      loss.core, [&] { return check_redundancy(context.cores[loss.core], loss, holder); });
}

}  // namespace widecore::convergence
