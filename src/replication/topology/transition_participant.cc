#include "replication/topology/transition_participant.h"

#include "replication/catch_up/catch_up_service.h"
#include "replication/recovery/concurrent_copies.h"
#include "replication/repair/repair_service.h"

namespace widecore::replication {
namespace {

using cluster::TransitionStage;

constexpr Duration kResponseDelay = 500ms;
constexpr Duration kRetryDelay = 50ms;
// Reads that were planned with the old placement have expired after this time.
constexpr Duration kReleasedRangeGuardTime = 10min;

// A node that is removed while it is alive must not complete writes with the placement that it has.
void ban_removed_nodes(rpc::RpcService& rpc, const cluster::ClusterMetadata& metadata) {
  std::set<SocketAddress> addresses;
  for (const cluster::NodeInfo& node : metadata.get_nodes()) {
    if (!node.is_participant()) addresses.insert(node.address);
  }
  for (const cluster::NodeInfo& node : metadata.get_nodes()) {
    if (node.is_participant()) addresses.erase(node.address);
  }
  rpc.set_banned_addresses(std::move(addresses));
}

// Returns the tokens of each table that the local node does not replicate.
std::map<TableId, std::vector<TokenSpan>> list_foreign_spans(
    const cluster::ClusterMetadata& metadata) {
  std::map<TableId, std::vector<TokenSpan>> spans;
  for (const auto& [keyspace_name, keyspace] : metadata.get_schema().keyspaces) {
    for (const auto& [table_name, table] : keyspace->tables) spans[table->table_id] = {TokenSpan{}};
  }
  for (const ReplicatedSpan& part : list_replicated_spans(metadata)) {
    std::vector<TokenSpan>& table_spans = spans[part.table_id];
    const TokenSpan remainder = table_spans.back();
    table_spans.pop_back();
    remainder.subtract_span(part.span, [&](TokenSpan span) { table_spans.push_back(span); });
  }
  return spans;
}

Task<Result<>> pull_span(RepairService& repair, const ReplicatedSpan& part) {
  for (const NodeId source : part.other_replicas) {
    CO_RETURN_IF_ERROR(co_await repair.pull_from_peer(source, {part.span, {part.table_id}}));
  }
  co_return Result<>();
}

// The nodes that share a range with the local node, if either of them is new to that range.
std::set<NodeId> list_new_partners(const cluster::ClusterMetadata& metadata) {
  std::set<NodeId> partners;
  for (const ReplicatedSpan& part : list_replicated_spans(metadata)) {
    const std::vector<NodeId>& nodes = part.is_gained ? part.other_replicas : part.gaining_replicas;
    partners.insert(nodes.begin(), nodes.end());
  }
  return partners;
}

}  // namespace

Task<> TransitionParticipant::start() {
  co_await context_.run_on_cores([](const RecoveryCore& core) {
    ban_removed_nodes(*core.rpc, *core.cluster->get_metadata());
    core.cluster->add_metadata_listener([&core](const auto& old_metadata, const auto& metadata) {
      if (old_metadata.get_topology().epoch == metadata.get_topology().epoch) return;
      ban_removed_nodes(*core.rpc, metadata);
    });
  });
  context_.rpc.register_call_handler<StageRequest>(
      [this](rpc::Endpoint, StageRequest request) -> Task<Result<std::monostate>> {
        CO_RETURN_IF_ERROR(context_.check_sender(request.cluster_id));
        co_return co_await complete_step(request);
      });
}

Task<Result<std::monostate>> TransitionParticipant::complete_step(StageRequest request) {
  CO_RETURN_IF_ERROR(co_await pass_barrier(request.stage_epoch));
  if (request.step == StageStep::barrier) co_return std::monostate();
  if (!find_stage_metadata(request.stage_epoch)) {
    co_return make_error(ErrorCode::conflict, "the stage has ended");
  }
  if (!work_ || work_->stage_epoch != request.stage_epoch) {
    work_ = std::make_shared<Work>();
    work_->stage_epoch = request.stage_epoch;
    spawn(run_work(work_));
  }
  const std::shared_ptr<Work> work = work_;
  if (co_await work->completion.wait_for(kResponseDelay)) co_return std::monostate();
  co_return make_error(ErrorCode::not_ready, "{}",
                       work->last_error.empty() ? "the node is working" : work->last_error);
}

// A write that used an earlier placement and is still unfinished is repeated by its coordinator.
Task<Result<>> TransitionParticipant::pass_barrier(cluster::Epoch stage_epoch) {
  const auto epochs =
      co_await context_.run_on_cores([](const RecoveryCore& core) -> Task<cluster::Epoch> {
        const cluster::Epoch epoch = core.cluster->get_metadata()->get_epoch();
        co_await core.coordinator->wait_for_accepted_writes();
        co_return epoch;
      });
  if (std::ranges::min(epochs) >= stage_epoch) co_return Result<>();
  co_return make_error(ErrorCode::not_ready, "the node lacks metadata epoch {}", stage_epoch);
}

Task<> TransitionParticipant::run_work(std::shared_ptr<Work> work) {
  // The work of an ended stage must not overlap that of the next.
  const Semaphore::Permit permit = co_await work_mutex_.acquire();
  while (const Metadata metadata = find_stage_metadata(work->stage_epoch)) {
    const TransitionStage stage = metadata->get_topology().transition->stage;
    const Result<> outcome =
        co_await (stage == TransitionStage::copy       ? copy_ranges(metadata)
                  : stage == TransitionStage::handover ? hand_over_ranges(metadata)
                                                       : discard_released_ranges(metadata));
    if (outcome) co_return work->completion.set();
    work->last_error = outcome.error().message;
    co_await sleep_for(kRetryDelay);
  }
}

// A gained range is a loss that recovery fills. It counts as damaged, because late writes from when
// the node last had the range may have survived its cleanup.
Task<Result<>> TransitionParticipant::copy_ranges(Metadata metadata) {
  const cluster::Transition& transition = *metadata->get_topology().transition;
  RecoveryState& state = context_.state;
  if (std::exchange(state.copying_transition_epoch, transition.start_epoch) !=
      transition.start_epoch) {
    for (const ReplicatedSpan& part : list_replicated_spans(*metadata)) {
      for (uint32_t core = 0; part.is_gained && core < context_.cores.size(); ++core) {
        context_.add_loss({core, part.table_id, part.span, true});
      }
    }
    context_.released = {};
    context_.has_new_losses.set();
    co_await context_.publish_restrictions();
  }
  CO_RETURN_IF_ERROR(co_await context_.save_state());
  if (!state.losses.empty() || !context_.unverified.is_empty()) {
    co_return make_error(ErrorCode::not_ready, "{} spans are left to copy", state.losses.size());
  }
  // With a lower replication factor, the replicas that stay may not intersect every old quorum.
  const std::vector<ReplicatedSpan> parts = list_replicated_spans(*metadata);
  for (const auto& [keyspace, settings] : transition.old_replication) {
    const std::vector<TableId> table_ids =
        RepairScope().select_tables(*metadata->get_schema().find_keyspace(keyspace));
    std::vector<ReplicatedSpan> shrinking_parts;
    std::ranges::copy_if(
        parts, std::back_inserter(shrinking_parts), [&](const ReplicatedSpan& part) {
          return part.is_shrinking && std::ranges::count(table_ids, part.table_id) != 0;
        });
    for (const Result<>& result : co_await context_.run_on_cores([&](const RecoveryCore& core) {
           return run_concurrently(
               std::span(std::as_const(shrinking_parts)),
               [&core](const ReplicatedSpan& part) { return pull_span(*core.repair, part); });
         })) {
      CO_RETURN_IF_ERROR(result);
    }
  }
  // Tracked reads between a new pair of replicas need a repair first.
  const std::set<NodeId> partners = list_new_partners(*metadata);
  co_await context_.run_on_cores([&](const RecoveryCore& core) {
    for (const NodeId partner : partners) core.coordinator->request_repair(partner);
  });
  co_return Result<>();
}

// A read of the old replicas may have returned a write that a new one has not received yet.
Task<Result<>> TransitionParticipant::hand_over_ranges(Metadata metadata) {
  const std::vector<ReplicatedSpan> parts = list_replicated_spans(*metadata);
  std::set<NodeId> peers;
  for (const ReplicatedSpan& part : parts) {
    if (part.is_moving) peers.insert(part.other_replicas.begin(), part.other_replicas.end());
  }
  const cluster::Transition& transition = *metadata->get_topology().transition;
  if (std::ranges::none_of(parts, &ReplicatedSpan::is_moving)) {
    unrelated_transition_epoch_ = transition.start_epoch;
  }
  const LogPositions positions = (co_await context_.capture_position()).log_positions;
  const auto is_delivered = [&](const RecoveryCore& core) -> uint8_t {
    return std::ranges::all_of(peers, [&](NodeId peer) {
      return core.coordinator->get_catch_up().get_cursor(peer) > positions[get_core_id()];
    });
  };
  while (std::ranges::min(co_await context_.run_on_cores(is_delivered)) == 0) {
    if (!find_stage_metadata(transition.stage_epoch)) {
      co_return make_error(ErrorCode::conflict, "the stage has ended");
    }
    co_await sleep_for(kRetryDelay);
  }
  co_return Result<>();
}

Task<Result<>> TransitionParticipant::discard_released_ranges(Metadata metadata) {
  const cluster::Transition& transition = *metadata->get_topology().transition;
  // After this stage the peers refuse a leaving node, which would fail its unfinished requests.
  if (metadata->get_local_node().state == cluster::MemberState::leaving && !are_clients_drained_) {
    co_return make_error(ErrorCode::not_ready, "the node is draining its clients");
  }
  if (unrelated_transition_epoch_ == transition.start_epoch) co_return Result<>();
  const auto foreign_spans = list_foreign_spans(*metadata);
  context_.released = {};
  for (const auto& [table_id, spans] : foreign_spans) {
    for (const TokenSpan span : spans) context_.released.add_span(table_id, span);
  }
  co_await context_.publish_restrictions();
  guard_timer_.arm_after(kReleasedRangeGuardTime);
  const auto discard_spans = [&](const RecoveryCore& core) -> Task<Result<>> {
    for (const auto& [table_id, spans] : foreign_spans) {
      for (const TokenSpan span : spans) {
        // A later transition may be giving the span back.
        if (core.cluster->get_metadata()->get_topology().is_moving_data()) co_return Result<>();
        CO_RETURN_IF_ERROR(co_await core.store->discard_span(span, table_id));
      }
    }
    co_return Result<>();
  };
  for (const Result<>& result : co_await context_.run_on_cores(discard_spans)) {
    CO_RETURN_IF_ERROR(result);
  }
  co_return Result<>();
}

TransitionParticipant::Metadata TransitionParticipant::find_stage_metadata(
    cluster::Epoch stage_epoch) const {
  const Metadata metadata = context_.get_metadata();
  const std::optional<cluster::Transition>& transition = metadata->get_topology().transition;
  return transition && transition->stage_epoch == stage_epoch ? metadata : nullptr;
}

}  // namespace widecore::replication
