#include "convergence/topology/topology_service.h"

#include "base/logging.h"
#include "cluster/membership/start_progress.h"
#include "cluster/membership/suspension.h"
#include "cluster/messages.h"
#include "cluster/tokens/token_regrouping.h"
#include "cluster/transport.h"

namespace widecore::convergence {
namespace {

using cluster::MemberState;

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kProgressPeriod = 2s;
constexpr Duration kCleanupWaitTimeout = 10s;
// A starting node that cannot end its suspension in this time opens its ports anyway.
constexpr Duration kResumptionWaitTimeout = 10s;
constexpr Duration kProbeTimeout = 1s;

std::vector<NodeId> list_departing_nodes(const cluster::TopologyChange& change) {
  if (const auto* removal = std::get_if<cluster::RemoveNodes>(&change)) return removal->nodes;
  if (const auto* leave = std::get_if<cluster::DecommissionNode>(&change)) return {leave->node};
  return {};
}

}  // namespace

Task<> TopologyService::start_service() {
  context_.get_cluster().add_metadata_listener(
      [this](const auto&, const auto&) { metadata_changed_.notify_all(); });
  // A suspended node may have gained ranges that are not among its losses yet.
  co_await context_.run_on_cores([](const RecoveryCore& core) {
    core.gate->set_suspended(is_local_node_suspended(*core.cluster->get_metadata()));
    core.cluster->add_metadata_listener([&core](const auto&, const auto& metadata) {
      core.gate->set_suspended(is_local_node_suspended(metadata));
    });
  });
  co_await report_core_count();
  spawn(SchedulingClass::system, run_resumption_loop());
}

Task<> TopologyService::report_core_count() {
  while (true) {
    const auto metadata = context_.get_metadata();
    const cluster::NodeInfo& node = metadata->get_local_node();
    cluster::StartProgress& progress = context_.get_cluster().get_start_progress();
    if (node.core_count == get_core_count() || !node.is_participant())
      co_return progress.end_wait();
    const Result<> reported = co_await context_.get_cluster().change_topology(
        cluster::ChangeCoreCount{node.id, get_core_count()});
    if (reported) continue;
    std::string reason =
        fmt::format("cannot report cores={} yet: {}", get_core_count(), reported.error().message);
    for (const std::string& problem : context_.get_cluster().list_problems()) {
      reason += "; this node " + problem;
    }
    progress.report_wait(std::move(reason));
    co_await sleep_for(kRetryDelay);
  }
}

// Newer metadata may also show that an earlier process reported another core count.
Task<> TopologyService::run_resumption_loop() {
  while (true) {
    co_await report_core_count();
    if (!is_local_node_suspended(*context_.get_metadata())) {
      co_await metadata_changed_.wait();
    } else if (const Result<> resumed = co_await suspensions_.resume_local_node(); !resumed) {
      log_debug("cannot end the suspension yet: {}", resumed.error().message);
      co_await sleep_for(kRetryDelay);
    }
  }
}

Task<Result<>> TopologyService::join_ring() {
  participant_.start();
  leader_.start();
  spawn(participant_.repeat_missed_cleanup(metadata_changed_));
  const auto is_joining = [this] {
    return context_.get_metadata()->get_local_node().state == MemberState::joining;
  };
  const bool was_joining = is_joining();
  while (is_joining()) {
    if (!co_await metadata_changed_.wait_for(5 * kProgressPeriod)) {
      log_info("joining: {}", co_await describe_transition());
    }
  }
  // The operator's next change needs the cleanup to have ended.
  if (was_joining) co_await wait_for_cleanup();
  const MonotonicTime deadline = get_monotonic_time() + kResumptionWaitTimeout;
  while (is_local_node_suspended(*context_.get_metadata())) {
    if (!co_await metadata_changed_.wait_until(deadline)) break;
  }
  suspensions_.start();
  spawn(SchedulingClass::system, cluster::run_token_regrouping_loop(context_.get_cluster()));
  if (context_.get_metadata()->get_local_node().is_participant()) co_return Result<>();
  co_return make_error(ErrorCode::invalid_configuration,
                       "this node has been removed from the cluster; to add it again, start it "
                       "with an empty data directory");
}

Task<> TopologyService::wait_for_cleanup() {
  const MonotonicTime deadline = get_monotonic_time() + kCleanupWaitTimeout;
  while (is_cleaning_up(*context_.get_metadata())) {
    if (!co_await metadata_changed_.wait_until(deadline)) break;
  }
}

// Other refusals are left to the metadata log, which decides them on the newest state.
Result<> TopologyService::check_live_nodes_suffice(const cluster::TopologyChange& change,
                                                   const std::set<NodeId>& starting_nodes) const {
  const auto metadata = context_.get_metadata();
  const auto* decommission = std::get_if<cluster::DecommissionNode>(&change);
  const Result<cluster::MetadataVersion> version = cluster::apply_topology_change(
      {metadata->share_schema(), metadata->share_topology()},
      decommission ? cluster::ExtendTransition{*decommission} : change, metadata->get_epoch() + 1);
  if (!version) return {};
  cluster::Topology topology = *version->topology;
  topology.suspensions.clear();
  for (const cluster::NodeInfo& node : topology.nodes) {
    if (starting_nodes.contains(node.id)) continue;
    if (!context_.get_cluster().is_node_up(node.id)) topology.suspensions.try_emplace(node.id);
  }
  RETURN_IF_ERROR(cluster::check_ranges_can_move(topology, *version->schema));
  return cluster::check_copies_reach_quorum(topology, *version->schema);
}

// A node that has moved counts as down while it waits for a dead one, whose removal ends that wait.
Task<std::set<NodeId>> TopologyService::list_starting_nodes() {
  const auto metadata = context_.get_metadata();
  cluster::Transport transport(context_.rpc);
  transport.set_cluster_id(metadata->get_topology().cluster_id);
  std::set<NodeId> starting_nodes;
  const auto probe_node = [&](NodeId id) -> Task<> {
    if (co_await transport.call(metadata->get_node(id).get_endpoint(),
                                cluster::FeatureLevelRequest(), kProbeTimeout)) {
      starting_nodes.insert(id);
    }
  };
  WaitGroup probes;
  for (const cluster::NodeInfo& node : metadata->get_nodes()) {
    if (node.is_participant() && !context_.get_cluster().is_node_up(node.id)) {
      probes.spawn(probe_node(node.id));
    }
  }
  co_await probes.wait();
  co_return starting_nodes;
}

Task<Result<>> TopologyService::execute_change(cluster::TopologyChange change,
                                               ProgressCallback report_progress) {
  const std::vector<NodeId> departing_nodes = list_departing_nodes(change);
  if (!departing_nodes.empty()) {
    co_await wait_for_cleanup();
    std::set<NodeId> starting_nodes;
    if (std::holds_alternative<cluster::RemoveNodes>(change) && !check_live_nodes_suffice(change)) {
      starting_nodes = co_await list_starting_nodes();
    }
    CO_RETURN_IF_ERROR(check_live_nodes_suffice(change, starting_nodes));
  }
  CO_RETURN_IF_ERROR(co_await context_.get_cluster().change_topology(change));
  const auto get_start_epoch = [this]() -> std::optional<MetadataEpoch> {
    const auto& transition = context_.get_cluster().get_metadata()->get_topology().transition;
    return transition ? std::optional(transition->start_epoch) : std::nullopt;
  };
  const std::optional<MetadataEpoch> start_epoch = get_start_epoch();
  for (std::string last_report; start_epoch && get_start_epoch() == start_epoch;) {
    std::string report = co_await describe_transition();
    if (get_start_epoch() != start_epoch) break;
    if (report != last_report) report_progress(last_report = std::move(report));
    static_cast<void>(co_await metadata_changed_.wait_for(kProgressPeriod));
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

Task<std::string> TopologyService::describe_transition() {
  const std::optional<cluster::Transition> transition =
      context_.get_metadata()->get_topology().transition;
  if (!transition) co_return std::string();
  const std::string wait_reason = co_await leader_.fetch_wait_reason();
  co_return fmt::format("{}{}{}", describe_stage(transition->stage),
                        wait_reason.empty() ? "" : "; ", wait_reason);
}

}  // namespace widecore::convergence
