#include "cluster/membership_manager.h"

#include <limits>

#include "base/logging.h"
#include "cluster/token_allocator.h"
#include "cluster/voter_policy.h"

namespace widecore::cluster {
namespace {

constexpr size_t kMaxNodeCount = std::numeric_limits<NodeId>::max();

std::string describe_settings(const NodeInfo& node) {
  return fmt::format("address={} client_address={} core_count={} datacenter={} rack={}",
                     format_socket_address(node.address),
                     format_socket_address(node.client_address), node.core_count, node.datacenter,
                     node.rack);
}

Result<> check_admissible(const MetadataState& state, const NodeInfo& node) {
  const NodeInfo* member = state.topology->find_node_by_address(node.address);
  const std::string address = format_socket_address(node.address);
  if (node.core_count == 0 || node.incarnation == raft::kNoServer) {
    return make_error(ErrorCode::invalid_configuration, "{} has no cores or no identity", address);
  }
  if (member != nullptr) return check_settings_unchanged(*member, node);
  if (!state.has_tables()) return {};
  return make_error(ErrorCode::invalid_configuration,
                    "{} cannot join a cluster that already has tables: moving token ranges to a "
                    "new node is not supported",
                    address);
}

// A node at a member's address has lost its disk, and takes that member's id and tokens.
AdmissionCommand plan_admission(const Topology& topology, std::vector<NodeInfo> nodes) {
  AdmissionCommand command{topology.epoch};
  std::vector<RingNode> ring_nodes = topology.list_ring_nodes();
  for (NodeInfo& node : nodes) {
    if (const NodeInfo* member = topology.find_node_by_address(node.address)) {
      node.id = member->id;
      node.host_id = member->host_id;
      node.has_rejoined = true;
    } else if (ring_nodes.size() < kMaxNodeCount) {
      node.id = ring_nodes.size();
      ring_nodes.push_back({node.datacenter, node.rack});
    } else {
      continue;
    }
    command.nodes.push_back(std::move(node));
  }
  allocate_tokens(ring_nodes, topology.tokens_per_node);
  for (NodeInfo& node : command.nodes) node.tokens = ring_nodes[node.id].tokens;
  return command;
}

}  // namespace

Result<> check_settings_unchanged(const NodeInfo& member, const NodeInfo& node) {
  if (describe_settings(member) == describe_settings(node)) return {};
  return make_error(ErrorCode::invalid_configuration,
                    "the node joined with {}, which cannot be changed to {}",
                    describe_settings(member), describe_settings(node));
}

void MembershipManager::start() {
  transport_.register_call_handler<JoinRequest>(
      [this](SocketAddress, JoinRequest request) { return admit_node(std::move(request.node)); });
  spawn(SchedulingClass::system, run_voter_loop());
}

Task<Result<MetadataState>> MembershipManager::admit_node(NodeInfo node) {
  const auto is_member = [&] {
    return replica_.get_topology().find_node_by_incarnation(node.incarnation) != nullptr;
  };
  CO_RETURN_IF_ERROR(co_await raft_.confirm_read());
  if (is_member()) co_return replica_.get_state();
  CO_RETURN_IF_ERROR(check_admissible(replica_.get_state(), node));
  waiting_nodes_[node.address] = node;
  const Semaphore::Permit permit = co_await admission_mutex_.acquire();
  if (!is_member()) CO_RETURN_IF_ERROR(co_await admit_waiting_nodes());
  if (is_member()) co_return replica_.get_state();
  co_return make_error(ErrorCode::conflict, "the cluster changed during the admission of {}",
                       format_socket_address(node.address));
}

Task<Result<>> MembershipManager::admit_waiting_nodes() {
  const std::shared_ptr<const Topology> topology = replica_.get_state().topology;
  std::vector<NodeInfo> nodes;
  for (auto& [address, node] : std::exchange(waiting_nodes_, {})) {
    if (topology->find_node_by_incarnation(node.incarnation)) continue;
    log_info("admitting node {}", format_socket_address(address));
    nodes.push_back(std::move(node));
  }
  if (nodes.empty()) co_return Result<>();
  co_return co_await raft_.commit_command(co_await run_on_auxiliary_thread(
      [&] { return encode_command(plan_admission(*topology, nodes)); }));
}

Task<> MembershipManager::run_voter_loop() {
  const auto get_health = [&](NodeId id) {
    if (failure_detector_.is_node_up(id)) return NodeHealth::up;
    const bool has_failed = failure_detector_.get_downtime(id) >= voter_replacement_delay_;
    return has_failed ? NodeHealth::failed : NodeHealth::down;
  };
  const auto is_caught_up = [&](raft::ServerId id) { return raft_.get_server().is_caught_up(id); };
  while (true) {
    co_await raft_.wait_for_activity();
    const raft::RaftServer& server = raft_.get_server();
    // With an older topology, a new voter would look like the lost incarnation of a node.
    if (!server.can_change_configuration() || replica_.get_epoch() < server.get_commit_index()) {
      continue;
    }
    const auto configuration = plan_configuration_change(
        replica_.get_topology(), server.get_log().get_configuration(), get_health, is_caught_up);
    if (configuration && raft_.propose_configuration(*configuration)) {
      log_info("changing the metadata group to voter_count={} learner_count={}",
               configuration->voters.size(), configuration->learners.size());
    }
  }
}

}  // namespace widecore::cluster
