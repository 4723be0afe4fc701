#include "convergence/recovery/waiver_recorder.h"

#include "base/logging.h"
#include "convergence/recovery/verification_evidence.h"
#include "model/features.h"

namespace widecore::convergence {
namespace {

constexpr Duration kBarrierTimeout = 2s;
constexpr Duration kDeliveryTimeout = 7s;
constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 1s;

}  // namespace

void WaiverRecorder::start() {
  context_.rpc.register_call_handler<ExclusionBarrierRequest>(
      [this](rpc::Endpoint, ExclusionBarrierRequest request) -> Task<Result<std::monostate>> {
        CO_RETURN_IF_ERROR(context_.check_sender(request.cluster_id));
        CO_RETURN_IF_ERROR(co_await check_local_barrier(request.epoch));
        co_return std::monostate();
      });
  register_metric_function("widecore_recovery_waived_exclusions",
                           "Suspensions and removals, once this node has saved all their waivers.",
                           [this] { return static_cast<double>(waived_exclusion_count_); });
  spawn(SchedulingClass::system, run_recording_loop());
}

Task<> WaiverRecorder::run_recording_loop() {
  for (Duration delay = kMinRetryDelay;;) {
    const auto metadata = context_.get_metadata();
    const std::set<Exclusion> exclusions = list_exclusions(metadata->get_topology());
    Result<> recorded;
    if (!exclusions.empty() &&
        is_feature_enabled(metadata->get_schema(), Feature::strict_verification)) {
      const std::vector<ReplicatedSpan> parts = list_replicated_spans(*metadata);
      std::vector<Task<Result<>>> tasks;
      tasks.reserve(exclusions.size());
      for (const Exclusion exclusion : exclusions) {
        tasks.push_back(record_waiver(*metadata, parts, exclusion));
      }
      recorded = co_await when_all_succeed(std::move(tasks));
    }
    waived_exclusion_count_ = recorded ? exclusions.size() : 0;
    if (!recorded) log_debug("cannot save a waiver yet: {}", recorded.error().message);
    const bool has_new_metadata = co_await context_.get_cluster().wait_for_epoch(
        metadata->get_epoch() + 1, recorded ? kNoDeadline : get_monotonic_time() + delay);
    delay = has_new_metadata ? kMinRetryDelay : std::min(2 * delay, kMaxRetryDelay);
  }
}

// Any replica can complete a write with the acknowledgements of this node and of the excluded one,
// even if its own log fails. So the barrier on all of them precedes the sync and the deliveries.
Task<Result<>> WaiverRecorder::record_waiver(const cluster::ClusterMetadata& metadata,
                                             std::span<const ReplicatedSpan> parts,
                                             Exclusion exclusion) {
  const cluster::Topology& topology = metadata.get_topology();
  bool is_neighbor = false;
  std::set<NodeId> active_replicas;
  for (const ReplicatedSpan& part : parts) {
    if (std::ranges::count(part.other_replicas, exclusion.node) == 0 &&
        std::ranges::count(part.dead_replicas, exclusion.node) == 0) {
      continue;
    }
    if (context_.unverified.overlaps_span(part.table_id, part.span) ||
        !context_.unknown.is_empty() || !context_.pending_pull_sources.empty()) {
      co_return make_error(ErrorCode::not_ready, "the disk has not been verified");
    }
    is_neighbor = true;
    active_replicas.insert(part.other_replicas.begin(), part.other_replicas.end());
  }
  if (!is_neighbor || !topology.is_active(metadata.get_local_node_id())) co_return Result<>();
  std::erase_if(active_replicas, [&](NodeId peer) { return !topology.is_active(peer); });
  CO_RETURN_IF_ERROR(co_await request_barriers(active_replicas, topology.epoch));

  std::map<Exclusion, Waiver>& waivers = context_.state.waivers;
  if (!waivers.contains(exclusion)) {
    co_await sync_commit_logs();
    // A node that has resumed may still need the deliveries of its last exclusion.
    const std::set<Exclusion> exclusions = list_exclusions(topology);
    std::erase_if(waivers, [&](const auto& entry) {
      const NodeId node = entry.first.node;
      return !exclusions.contains(entry.first) &&
             (node == exclusion.node || node >= topology.nodes.size() ||
              !topology.nodes[node].is_participant());
    });
    waivers.try_emplace(exclusion);
  }
  CO_RETURN_IF_ERROR(co_await context_.save_state());
  if (!topology.nodes[exclusion.node].is_participant()) co_return Result<>();

  // The excluded node need not wait for the replay of the delivered writes, so they must be on a
  // quorum of its datacenter.
  if (!metadata.is_in_local_datacenter(exclusion.node)) co_return Result<>();
  std::vector<Task<Result<>>> deliveries;
  for (const NodeId source : active_replicas) {
    if (waivers.at(exclusion).delivered_sources.contains(source)) continue;
    deliveries.push_back(record_delivery(exclusion, source));
  }
  co_return co_await when_all_succeed(std::move(deliveries));
}

Task<Result<>> WaiverRecorder::record_delivery(Exclusion exclusion, NodeId source) {
  const DeliveryWaitRequest request{.peer = context_.get_metadata()->get_local_node_id(),
                                    .accepts_new_partner = true};
  CO_ASSIGN_OR_RETURN(const std::vector<Loss> losses,
                      co_await context_.call_node(source, request, kDeliveryTimeout));
  if (!losses.empty()) co_return make_error(ErrorCode::not_ready, "node {} is recovering", source);
  co_await sync_commit_logs();
  context_.state.waivers.at(exclusion).delivered_sources.insert(source);
  co_return co_await context_.save_state();
}

Task<Result<>> WaiverRecorder::request_barriers(const std::set<NodeId>& peers,
                                                MetadataEpoch epoch) {
  CO_RETURN_IF_ERROR(co_await check_local_barrier(epoch));
  const auto request_barrier = [this, epoch](NodeId peer) -> Task<Result<>> {
    if (barrier_epochs_[peer] >= epoch) co_return Result<>();
    const ExclusionBarrierRequest request{.epoch = epoch};
    CO_RETURN_IF_ERROR(co_await context_.call_node(peer, request, kBarrierTimeout));
    barrier_epochs_[peer] = epoch;
    co_return Result<>();
  };
  std::vector<Task<Result<>>> requests;
  std::ranges::transform(peers, std::back_inserter(requests), std::cref(request_barrier));
  co_return co_await when_all_succeed(std::move(requests));
}

// A core repeats each unfinished write that it had planned with an earlier topology.
Task<Result<>> WaiverRecorder::check_local_barrier(MetadataEpoch epoch) {
  const std::vector<MetadataEpoch> core_epochs = co_await context_.run_on_cores(
      [](const RecoveryCore& core) { return core.cluster->get_metadata()->get_epoch(); });
  if (std::min(std::ranges::min(core_epochs), context_.get_cluster().get_saved_epoch()) < epoch) {
    co_return make_error(ErrorCode::not_ready, "the node has not saved metadata epoch {}", epoch);
  }
  co_return Result<>();
}

Task<> WaiverRecorder::sync_commit_logs() {
  co_await context_.run_on_cores(
      [](const RecoveryCore& core) { return core.coordinator->wait_for_accepted_writes(); });
  co_await context_.capture_position();
}

}  // namespace widecore::convergence
