#include "convergence/recovery/redundancy_check.h"

#include "convergence/repair/repair_service.h"
#include "replication/catch_up/catch_up_service.h"

namespace widecore::convergence {
namespace {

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

}  // namespace

Task<Result<>> wait_for_cursor(const RecoveryCore& core, NodeId holder) {
  const storage::LogSequence last_sequence = core.store->get_durable_sequence();
  const MonotonicTime deadline = get_monotonic_time() + kDeliveryTimeout;
  while (core.coordinator->get_catch_up().get_cursor(holder) <= last_sequence) {
    if (get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::not_ready, "node {} has not caught up yet", holder);
    }
    co_await sleep_for(kDeliveryPollPeriod);
  }
  co_return Result<>();
}

Task<Result<>> wait_for_delivery(RecoveryContext& context, const Loss& loss, NodeId holder) {
  co_return co_await run_on_core(loss.core,
                                 [&] { return wait_for_cursor(context.cores[loss.core], holder); });
}

Task<Result<bool>> is_span_redundant(RecoveryContext& context, const Loss& loss, NodeId holder) {
  co_return co_await run_on_core(
      loss.core, [&] { return check_redundancy(context.cores[loss.core], loss, holder); });
}

}  // namespace widecore::convergence
