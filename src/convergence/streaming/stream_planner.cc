#include "convergence/streaming/stream_planner.h"

#include "base/logging.h"
#include "convergence/streaming/stream_receiver.h"

namespace widecore::convergence {
namespace {

constexpr Duration kDeliveryTimeout = 8s;

// Returns the replica that gives the range to the local node, if nothing else changes in the range.
std::optional<NodeId> find_predecessor(const ReplicatedSpan& range) {
  if (!range.is_gained) return std::nullopt;
  const std::span<const NodeId> current = range.placement->get_replicas(range.span.last);
  const std::span<const NodeId> next =
      range.placement->get_next_placement()->get_replicas(range.span.last);
  const auto is_leaving = [&](NodeId id) { return std::ranges::count(next, id) == 0; };
  if (current.size() != next.size() || std::ranges::count_if(current, is_leaving) != 1)
    return std::nullopt;
  return *std::ranges::find_if(current, is_leaving);
}

}  // namespace

Task<std::vector<NodeId>> StreamPlanner::stream_span(const Loss& loss, const ReplicatedSpan& range,
                                                     std::vector<NodeId> sources) {
  if (sources.empty()) co_return sources;
  ReplicatedSpan part = range;
  part.span = loss.span;
  const auto run_receiver = [&](NodeId source, auto step) {
    using StepTask = std::invoke_result_t<decltype(step), StreamReceiver&>;
    return run_on_core(loss.core, [&, source, step]() -> StepTask {
      StreamReceiver receiver(context_.cores[loss.core], source, part);
      co_return co_await run_in_class(SchedulingClass::catch_up, (receiver.*step)());
    });
  };
  // Without a predecessor, a random order spreads the load over the sources.
  const std::optional<NodeId> predecessor = find_predecessor(range);
  const auto first_source = std::ranges::find(sources, predecessor);
  std::ranges::rotate(sources, first_source != sources.end()
                                   ? first_source
                                   : sources.begin() + get_random().draw_below(sources.size()));
  for (const NodeId source : sources) {
    if (std::ranges::count(range.gaining_replicas, source) != 0) continue;
    if (!(co_await run_receiver(source, &StreamReceiver::check_should_stream)).value_or(false))
      break;
    // Even a predecessor is not enough: a waiver lets this node stand in for each other source.
    std::vector<NodeId> remaining_sources;
    for (const NodeId other : sources) {
      if (other == source) continue;
      if (!co_await check_delivery(other, source, loss)) remaining_sources.push_back(other);
    }
    const Result<> copied = co_await run_receiver(source, &StreamReceiver::copy_files);
    if (copied) co_return remaining_sources;
    log_debug("cannot stream tokens {} to {} from {}: {}", loss.span.first, loss.span.last,
              context_.format_node(source), copied.error().message);
  }
  co_return sources;
}

Task<bool> StreamPlanner::check_delivery(NodeId holder, NodeId peer, const Loss& loss) {
  const Semaphore::Permit permit = co_await delivery_mutex_.acquire();
  const auto [entry, is_new] = deliveries_.try_emplace({holder, peer});
  std::optional<TableSpans>& holder_losses = entry->second;
  if (is_new) {
    const DeliveryWaitRequest request{.peer = peer, .accepts_new_partner = true};
    const Result<std::vector<Loss>> losses =
        co_await context_.call_node(holder, request, kDeliveryTimeout);
    if (!losses) co_return false;
    holder_losses.emplace();
    for (const Loss& lost : *losses) holder_losses->add_span(lost.table_id, lost.span);
  }
  co_return holder_losses && !holder_losses->overlaps_span(loss.table_id, loss.span);
}

}  // namespace widecore::convergence
