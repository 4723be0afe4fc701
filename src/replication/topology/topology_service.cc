#include "replication/topology/topology_service.h"

#include "base/logging.h"

namespace widecore::replication {
namespace {

using cluster::MemberState;

constexpr Duration kStageRequestTimeout = 3s;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kLeaderPollPeriod = 200ms;
constexpr Duration kProgressPeriod = 2s;
constexpr Duration kCleanupWaitTimeout = 10s;

bool is_cleaning_up(const cluster::ClusterMetadata& metadata) {
  return metadata.get_topology().transition && !metadata.get_topology().is_moving_data();
}

std::string_view describe_stage(cluster::TransitionStage stage) {
  constexpr std::string_view kDescriptions[] = {"copying ranges", "handing ranges over",
                                                "cleaning up"};
  return kDescriptions[std::to_underlying(stage)];
}

}  // namespace

Task<Result<>> TopologyService::start_service() {
  context_.get_cluster().add_metadata_listener(
      [this](const auto&, const auto&) { metadata_changed_.notify_all(); });
  co_await participant_.start();
  spawn(SchedulingClass::system, run_leader_loop());
  const auto is_joining = [this] {
    return context_.get_metadata()->get_local_node().state == MemberState::joining;
  };
  const bool was_joining = is_joining();
  while (is_joining()) {
    if (!co_await metadata_changed_.wait_for(5 * kProgressPeriod)) {
      log_info("joining: {}; {} spans left", describe_transition(), context_.state.losses.size());
    }
  }
  // The operator's next change needs the cleanup to have ended.
  const MonotonicTime deadline = get_monotonic_time() + kCleanupWaitTimeout;
  while (was_joining && is_cleaning_up(*context_.get_metadata())) {
    if (!co_await metadata_changed_.wait_until(deadline)) break;
  }
  if (context_.get_metadata()->get_local_node().is_participant()) co_return Result<>();
  co_return make_error(ErrorCode::invalid_configuration,
                       "this node has been removed from the cluster; to add it again, start it "
                       "with an empty data directory");
}

Task<Result<>> TopologyService::execute_change(cluster::TopologyChange change,
                                               ProgressCallback report_progress) {
  CO_RETURN_IF_ERROR(co_await context_.get_cluster().change_topology(change));
  std::optional<cluster::Epoch> start_epoch;
  for (std::string last_report;;) {
    const auto metadata = context_.get_metadata();
    const std::optional<cluster::Transition>& transition = metadata->get_topology().transition;
    if (!transition || transition->start_epoch != start_epoch.value_or(transition->start_epoch))
      break;
    start_epoch = transition->start_epoch;
    if (const std::string report = describe_transition(); report != last_report) {
      report_progress(last_report = report);
    }
    static_cast<void>(co_await metadata_changed_.wait_for(kProgressPeriod));
  }
  std::vector<NodeId> departing_nodes;
  if (const auto* removal = std::get_if<cluster::RemoveNodes>(&change)) {
    departing_nodes = removal->nodes;
  } else if (const auto* decommission = std::get_if<cluster::DecommissionNode>(&change)) {
    departing_nodes = {decommission->node};
  }
  for (const NodeId id : departing_nodes) {
    if (context_.get_metadata()->get_node(id).state == MemberState::removed) continue;
    co_return make_error(ErrorCode::conflict, "the topology change was cancelled");
  }
  co_return Result<>();
}

Task<> TopologyService::wait_until_removed(std::function<Task<>()> drain_clients) {
  while (!context_.get_metadata()->get_local_node().tokens.empty()) {
    co_await metadata_changed_.wait();
  }
  co_await drain_clients();
  participant_.confirm_clients_drained();
  while (context_.get_metadata()->get_local_node().state != MemberState::removed) {
    co_await metadata_changed_.wait();
  }
}

std::string TopologyService::describe_transition() const {
  const auto metadata = context_.get_metadata();
  const std::optional<cluster::Transition>& transition = metadata->get_topology().transition;
  if (!transition) return {};
  std::string description(describe_stage(transition->stage));
  if (!wait_reason_.empty()) return fmt::format("{}; {}", description, wait_reason_);
  for (const cluster::NodeInfo& node : metadata->get_nodes()) {
    if (!node.is_participant() || context_.get_cluster().is_node_up(node.id)) continue;
    return fmt::format("{}; waiting for {}, which is down", description,
                       context_.format_node(node.id));
  }
  return description;
}

Task<> TopologyService::run_leader_loop() {
  while (true) {
    wait_reason_.clear();
    const std::optional<cluster::Transition> transition =
        context_.get_metadata()->get_topology().transition;
    if (!transition) {
      co_await metadata_changed_.wait();
      continue;
    }
    const cluster::Epoch stage_epoch = transition->stage_epoch;
    if (co_await complete_step(stage_epoch, StageStep::barrier) &&
        co_await complete_step(stage_epoch, StageStep::work) &&
        co_await context_.get_cluster().change_topology(cluster::AdvanceTransition{stage_epoch})) {
      log_info("topology change: finished {}", describe_stage(transition->stage));
    } else {
      static_cast<void>(co_await metadata_changed_.wait_for(kLeaderPollPeriod));
    }
  }
}

Task<bool> TopologyService::complete_step(cluster::Epoch stage_epoch, StageStep step) {
  std::set<NodeId> remaining_nodes;
  for (const cluster::NodeInfo& node : context_.get_metadata()->get_nodes()) {
    if (node.is_participant()) remaining_nodes.insert(node.id);
  }
  const auto request_step = [&](NodeId id) -> Task<> {
    const StageRequest request{.stage_epoch = stage_epoch, .step = step};
    const bool is_local = id == context_.get_metadata()->get_local_node_id();
    const Result<std::monostate> outcome =
        co_await (is_local ? participant_.complete_step(request)
                           : context_.call_node(id, request, kStageRequestTimeout));
    if (outcome) {
      remaining_nodes.erase(id);
    } else {
      wait_reason_ = fmt::format("{}: {}", context_.format_node(id), outcome.error().message);
      log_debug("the topology change waits for {}", wait_reason_);
    }
  };
  while (co_await is_leading_stage(stage_epoch)) {
    WaitGroup requests;
    for (const NodeId id : std::set(remaining_nodes)) requests.spawn(request_step(id));
    co_await requests.wait();
    if (remaining_nodes.empty()) co_return true;
    co_await sleep_for(kRetryDelay);
  }
  co_return false;
}

Task<bool> TopologyService::is_leading_stage(cluster::Epoch stage_epoch) {
  const cluster::ConsensusStatus consensus = co_await context_.get_cluster().get_consensus_status();
  const auto metadata = context_.get_metadata();
  const std::optional<cluster::Transition>& transition = metadata->get_topology().transition;
  co_return transition &&
      transition->stage_epoch == stage_epoch&& consensus.leader == metadata->get_local_node_id();
}

}  // namespace widecore::replication
