#include "server/automation/safe_restart.h"

#include <fmt/ranges.h>

#include "base/logging.h"
#include "runtime/process.h"
#include "server/admin/health.h"
#include "server/node.h"

namespace widecore::server {
namespace {

constexpr Duration kMinRetryDelay = 500ms;
constexpr Duration kMaxRetryJitter = 1s;

// Each node announces its stop before its last check. So of the nodes that one quorum cannot spare
// together, the last to announce sees the others, and withdraws.
Task<> announce_stop_when_safe(Node& node) {
  AutomationStatus& status = node.get_automation_status();
  while (node.get_state() == NodeState::serving) {
    const HealthReport report = co_await assess_health(node);
    if (report.stop_hazards.empty()) {
      if (std::exchange(status.has_announced_stop, true)) break;
      continue;
    }
    status.has_announced_stop = false;
    std::string reason = fmt::format("waits to restart, because that would now stop {}",
                                     fmt::join(report.stop_hazards, "; "));
    if (reason != status.restart_wait_reason) log_info("this node {}", reason);
    status.restart_wait_reason = std::move(reason);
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
