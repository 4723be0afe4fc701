#include "server/automation/safe_restart.h"

#include <fmt/ranges.h>

#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "runtime/process.h"
#include "server/admin/health.h"
#include "server/node.h"

namespace widecore::server {
namespace {

constexpr Duration kMinRetryDelay = 500ms;
constexpr Duration kMaxRetryJitter = 1s;

// Such a node has nothing to wait for.
bool is_only_member(Node& node) {
  return std::ranges::count_if(node.get_services().cluster->get_metadata()->get_nodes(),
                               [](const cluster::NodeInfo& member) {
                                 return member.state != cluster::MemberState::removed;
                               }) == 1;
}

// Each node announces its stop before its last check. So of the nodes that one quorum cannot spare
// together, the last to announce sees the others, and withdraws.
Task<> announce_stop_when_safe(Node& node) {
  AutomationStatus& status = node.get_automation_status();
  const auto set_wait_reason = [&](std::string reason) {
    if (reason != status.restart_wait_reason) log_info("this node {}", reason);
    status.restart_wait_reason = std::move(reason);
  };
  // All replicas of a quorum can be joining.
  while (node.get_state() == NodeState::starting && status.has_begun_join) {
    set_wait_reason("waits to restart until it has joined the ring");
    co_await sleep_for(kMinRetryDelay);
  }
  while (node.get_state() == NodeState::serving) {
    const HealthReport report = co_await assess_health(node);
    if (report.stop_hazards.empty() || is_only_member(node)) {
      if (std::exchange(status.has_announced_stop, true)) break;
      continue;
    }
    status.has_announced_stop = false;
    set_wait_reason(fmt::format(
        "waits to restart, because that would now stop {}{}", fmt::join(report.stop_hazards, "; "),
        report.has_avoidable_hazard
            ? ""
            : ". They have fewer than three replicas, so restart it by hand after "
              "check-safe-to-stop --allow-local-quorum-outage"));
    co_await sleep_for(kMinRetryDelay + Duration(get_random().draw_below(kMaxRetryJitter.count())));
  }
  status.restart_wait_reason.clear();
}

}  // namespace

Task<> serve_restart_request(Node& node, Event& request) {
  co_await request.wait();
  log_info("a restart is requested");
  co_await announce_stop_when_safe(node);
  // No peer has counted a node that is still starting.
  if (node.get_state() != NodeState::starting) co_await node.drain();
  log_info("node stopped for a restart");
  co_await exit_process(kRestartExitStatus);
}

}  // namespace widecore::server
