#include "server/admin/confirm_disks_command.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/cluster_service.h"
#include "cluster/membership/start_progress.h"
#include "convergence/recovery/recovery_service.h"
#include "server/node.h"

namespace widecore::server {
namespace {

constexpr Duration kRequestTimeout = 1s;
constexpr Duration kPollInterval = 100ms;
// Longer than a trusted disk waits for its witnesses.
constexpr Duration kCompletionTimeout = 30s;
constexpr std::string_view kAssertion =
    "no disk was restored from a copy unless its node reports lost data, that no earlier process "
    "of a node runs, and that no machine "
    "from which a node has moved will start that node again before a reboot";

struct DiskConfirmation {
  static constexpr rpc::Verb kVerb{141, rpc::Lane::control, SchedulingClass::system};
  using Response = std::string;  // What the receiver still waits for, or empty.

  Uuid cluster_id;
  WIDECORE_FIELDS(cluster_id)
};

// By node. Those that have never answered are absent.
using WaitReasons = std::map<NodeId, std::string>;

Result<std::shared_ptr<const cluster::Topology>> get_known_topology(Node& node) {
  const CoreServices& services = node.get_services();
  if (services.recovery != nullptr) {
    if (auto topology = services.cluster->get_known_topology()) return topology;
  }
  return make_error(ErrorCode::not_ready,
                    "the node does not know its cluster yet; run the command on a node that has "
                    "its data directory");
}

std::string confirm_local_disk(Node& node) {
  CoreServices& services = node.get_services();
  services.cluster->confirm_disk();
  services.recovery->trust_disk();
  if (node.get_state() == NodeState::starting) {
    const std::string& reason = services.cluster->get_start_progress().get_wait_reason();
    return reason.empty() ? "the node is starting" : reason;
  }
  convergence::RecoveryStatus status = services.recovery->get_status();
  return status.is_verified ? std::string() : std::move(status.wait_reason);
}

// Sends a DiskConfirmation to all members. Returns true if one waits or answers for the first time.
Task<bool> confirm_member_disks(Node& node, const cluster::Topology& topology,
                                WaitReasons& reasons) {
  rpc::RpcService& rpc = *node.get_services().rpc;
  const std::string local_reason = confirm_local_disk(node);
  bool needs_repetition = !local_reason.empty();
  const auto confirm_disk = [&](const cluster::NodeInfo& member) -> Task<> {
    Result<std::string> reason = local_reason;
    if (member.address != rpc.get_local_endpoint().address) {
      const DiskConfirmation request{topology.cluster_id};
      reason =
          co_await rpc.call(member.get_endpoint(), request, get_monotonic_time() + kRequestTimeout);
    }
    if (!reason) co_return;
    needs_repetition |= !reason->empty() || !reasons.contains(member.id);
    reasons[member.id] = std::move(*reason);
  };
  WaitGroup requests;
  for (const cluster::NodeInfo& member : topology.nodes) {
    if (member.is_participant()) requests.spawn(confirm_disk(member));
  }
  co_await requests.wait();
  co_return needs_repetition;
}

// A node that completes its start may reveal the new addresses of others.
Task<Result<Json>> execute_confirm_disks(AdminCall& call) {
  const MonotonicTime deadline = get_monotonic_time() + kCompletionTimeout;
  WaitReasons reasons;
  CO_ASSIGN_OR_RETURN(auto topology, get_known_topology(call.node));
  while (co_await confirm_member_disks(call.node, *topology, reasons) &&
         get_monotonic_time() < deadline) {
    co_await sleep_for(kPollInterval);
    CO_ASSIGN_OR_RETURN(topology, get_known_topology(call.node));
  }
  Json nodes = Json::array();
  for (const cluster::NodeInfo& member : topology->nodes) {
    if (!member.is_participant()) continue;
    const bool is_confirmed = reasons.contains(member.id);
    nodes.push_back({{"address", format_ip_address(member.address.ip)},
                     {"host_id", format_uuid(member.host_id)},
                     {"is_confirmed", is_confirmed},
                     {"wait_reason", reasons[member.id]}});
  }
  co_return Json{{"nodes", std::move(nodes)}};
}

std::string format_confirmations(const Json& result) {
  std::vector<std::vector<std::string>> rows = {{"ADDRESS", "DISK"}};
  for (const Json& node : result.at("nodes")) {
    const std::string wait_reason = node.at("wait_reason");
    std::string outcome = node.at("is_confirmed") ? "confirmed" : "not reached";
    if (!wait_reason.empty()) outcome += ", but still waiting: " + wait_reason;
    rows.push_back({node.at("address"), std::move(outcome)});
  }
  return fmt::format("{}\nYou have stated that {}.\n", format_table(rows), kAssertion);
}

}  // namespace

AdminCommand make_confirm_disks_command() {
  return {.name = "confirm-disks",
          .description = fmt::format(
              "State that {}. Restarted nodes then stop waiting for absent ones", kAssertion),
          .execute = execute_confirm_disks,
          .format_result = format_confirmations,
          .is_available_while_starting = true};
}

void register_disk_confirmation_handler(Node& node) {
  node.get_services().rpc->register_call_handler<DiskConfirmation>(
      [&node](rpc::Endpoint, DiskConfirmation request) -> Task<Result<std::string>> {
        CO_ASSIGN_OR_RETURN(const auto topology, get_known_topology(node));
        if (request.cluster_id == topology->cluster_id) co_return confirm_local_disk(node);
        co_return make_error(ErrorCode::unauthorized, "the sender belongs to cluster {}, not to {}",
                             format_uuid(request.cluster_id), format_uuid(topology->cluster_id));
      });
}

}  // namespace widecore::server
