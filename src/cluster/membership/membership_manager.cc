#include "cluster/membership/membership_manager.h"

#include <limits>
#include <set>

#include "base/logging.h"
#include "cluster/membership/replica_sets.h"
#include "cluster/metadata_log/voter_policy.h"
#include "cluster/tokens/token_allocator.h"
#include "model/features.h"

namespace widecore::cluster {
namespace {

constexpr size_t kMaxNodeCount = std::numeric_limits<NodeId>::max();
constexpr Duration kRelayTimeout = 5s;
// A check of the voters takes time in proportion to the number of nodes.
constexpr Duration kVoterCheckPeriodPerNode = 1ms;
// Every node fetches the tokens of all nodes after they are replaced.
constexpr Duration kTokenReplacementPeriodPerNode = 1ms;

std::string describe_settings(const NodeInfo& node) {
  return fmt::format("datacenter={} rack={}", node.datacenter, node.rack);
}

// Returns the member that the requester was until it lost its disk.
const NodeInfo* find_predecessor(const Topology& topology, const JoinRequest& request) {
  return request.has_configured_host_id ? topology.find_node_by_host_id(request.node.host_id)
                                        : topology.find_node_by_address(request.node.address);
}

const NodeInfo* find_replaced_node(const Topology& topology, const JoinRequest& request) {
  if (request.replaced_host_id) return topology.find_node_by_host_id(*request.replaced_host_id);
  return request.replaced_address ? topology.find_node_by_address(*request.replaced_address)
                                  : nullptr;
}

// Groups are complete, and span the racks, if they are formed with all nodes known. So a datacenter
// gets new tokens at each join while the cluster has no data.
bool can_replace_tokens(const MetadataState& state, std::span<const JoinRequest> requests) {
  const Topology& topology = *state.topology;
  return topology.replica_groupings != 0 && !has_tables(*state.schema) && !topology.transition &&
         topology.suspensions.empty() &&
         std::ranges::none_of(requests, [&](const JoinRequest& request) {
           return request.replaced_address || find_predecessor(topology, request);
         });
}

// A node that has lost its disk takes its predecessor's id and tokens. It claims its addresses
// later.
AdmissionCommand plan_admission(const Topology& topology, std::vector<JoinRequest> requests,
                                bool replaces_tokens) {
  AdmissionCommand command{topology.epoch};
  std::vector<RingNode> ring_nodes = topology.list_ring_nodes();
  for (const NodeInfo& node : topology.nodes) {
    if (!node.is_in_next_ring()) ring_nodes[node.id].tokens.clear();
  }
  for (JoinRequest& request : requests) {
    NodeInfo& node = request.node;
    const NodeInfo* predecessor = find_predecessor(topology, request);
    if (predecessor != nullptr) node.host_id = predecessor->host_id;
    if (std::ranges::count(command.nodes, node.host_id, &NodeInfo::host_id) != 0) continue;
    if (predecessor != nullptr) {
      node.id = predecessor->id;
      node.set_address_claim(predecessor->get_address_claim());
      node.state = predecessor->state;
      node.has_rejoined = true;
    } else if (ring_nodes.size() < kMaxNodeCount) {
      node.id = ring_nodes.size();
      ring_nodes.push_back({node.datacenter, node.rack});
      if (const NodeInfo* owner = topology.find_node_by_address(node.address)) {
        node.address_version = owner->address_version + 1;
      }
      predecessor = find_replaced_node(topology, request);
      if (predecessor != nullptr) {
        command.replaced_nodes.push_back(predecessor->id);
        // The successor of a leaving node gets new tokens: a joining node may have taken the old.
        std::swap(ring_nodes[predecessor->id].tokens, ring_nodes[node.id].tokens);
      }
    } else {
      continue;
    }
    if (predecessor != nullptr) node.tokens = predecessor->tokens;
    command.nodes.push_back(std::move(node));
  }
  // Nodes that have left the ring must not get tokens again.
  std::vector<NodeId> ring_ids;
  std::vector<RingNode> members;
  for (size_t id = 0; id < ring_nodes.size(); ++id) {
    if (id < topology.nodes.size() && ring_nodes[id].tokens.empty()) continue;
    ring_ids.push_back(id);
    members.push_back(std::move(ring_nodes[id]));
  }
  if (replaces_tokens) {
    std::set<std::string> datacenters;
    for (const NodeInfo& node : command.nodes) datacenters.insert(node.datacenter);
    for (size_t index = 0; index < members.size() && ring_ids[index] < topology.nodes.size();
         ++index) {
      if (!datacenters.contains(members[index].datacenter)) continue;
      members[index].tokens.clear();
      command.nodes.push_back(topology.nodes[ring_ids[index]]);
    }
  }
  allocate_tokens(members, {topology.replica_groupings, topology.tokens_per_node});
  for (NodeInfo& node : command.nodes) {
    if (node.id < topology.nodes.size() && !replaces_tokens) continue;
    node.tokens = members[std::ranges::find(ring_ids, node.id) - ring_ids.begin()].tokens;
  }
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
      [this](rpc::Endpoint, JoinRequest request) { return admit_node(std::move(request)); });
  spawn(SchedulingClass::system, run_voter_loop());
}

Result<> MembershipManager::check_admissible(const JoinRequest& request,
                                             const MetadataState& state) const {
  NodeInfo node = request.node;
  const std::string address = format_socket_address(node.address);
  const auto refuse_node = [&](std::string_view reason) {
    return make_error(ErrorCode::invalid_configuration, "{} cannot join: {}", address, reason);
  };
  if (node.core_count == 0 || node.incarnation == raft::kNoServer) {
    return refuse_node("it has no cores or no identity");
  }
  // Its connection may be from before the last upgrade.
  if (request.feature_level < state.schema->feature_level) {
    return refuse_node("it runs an older version, and all nodes of the cluster have been upgraded");
  }
  if (std::ranges::count(state.topology->nodes, node.incarnation, &NodeInfo::incarnation) != 0) {
    return refuse_node("it has been removed; start it with an empty data directory");
  }
  if (request.ignore_msb && request.ignore_msb != state.topology->ignore_msb) {
    return refuse_node(fmt::format("setting 'sharding_ignore_msb' is {}, but the cluster uses {}",
                                   *request.ignore_msb, state.topology->ignore_msb));
  }
  const NodeInfo* member = find_predecessor(*state.topology, request);
  if (member == nullptr && request.has_stored_data) {
    return refuse_node(
        "it has data but no metadata; set host_id if it is a member, or else start it with an "
        "empty data directory");
  }
  if (member != nullptr && member->address != node.address &&
      failure_detector_.is_node_up(member->id)) {
    return make_error(ErrorCode::conflict, "host id {} is running at {}",
                      format_uuid(member->host_id), format_socket_address(member->address));
  }
  if (member != nullptr && member->is_participant()) return check_settings_unchanged(*member, node);
  if (member != nullptr ||
      !can_admit_nodes(*state.topology, request.replaced_address.has_value())) {
    return make_error(ErrorCode::conflict, "another topology change is ending");
  }
  if (!request.replaced_address) return {};
  const NodeInfo* replaced = find_replaced_node(*state.topology, request);
  if (replaced == nullptr) return refuse_node("the node to replace is not a member");
  if (!replaced->is_participant()) return refuse_node("the node to replace is being removed");
  if (failure_detector_.is_node_up(replaced->id)) return refuse_node("the node to replace is up");
  if (replaced->datacenter != node.datacenter || replaced->rack != node.rack) {
    return refuse_node("the node to replace is in another datacenter or rack");
  }
  node.id = state.topology->nodes.size();
  node.tokens = replaced->tokens;
  const Result<MetadataVersion> version =
      apply_admission({state.schema, state.topology}, {node}, {replaced->id}, state.epoch + 1);
  return version ? Result<>() : refuse_node(version.error().message);
}

Task<Result<MetadataState>> MembershipManager::admit_node(JoinRequest request) {
  const NodeInfo& node = request.node;
  const auto is_member = [&] {
    return replica_.get_topology().find_node_by_incarnation(node.incarnation) != nullptr;
  };
  const Topology& topology = replica_.get_topology();
  if (const NodeInfo* leader = topology.find_node_by_incarnation(raft_.get_server().get_leader());
      std::exchange(request.needs_relay, false) && leader != nullptr) {
    co_return co_await transport_.call(leader->get_endpoint(), request, kRelayTimeout);
  }
  if (const std::set<NodeId> voters = raft_.list_awaited_voters(); !voters.empty()) {
    // The response to its admission was lost, and it is no witness until it has one.
    const NodeInfo* member = topology.find_node_by_incarnation(node.incarnation);
    if (member != nullptr && voters.contains(member->id)) co_return replica_.get_state();
    co_return make_error(ErrorCode::not_ready,
                         "voter {} has restarted, and waits for the Raft state of {}; if that is "
                         "lost, see the status of that voter",
                         format_socket_address(transport_.get_local_address()),
                         format_node_addresses(topology, voters));
  }
  CO_RETURN_IF_ERROR(co_await raft_.confirm_read());
  if (is_member()) co_return replica_.get_state();
  if (const NodeInfo* predecessor = find_predecessor(replica_.get_topology(), request)) {
    co_await fetch_address_claims(predecessor->id);
  }
  CO_RETURN_IF_ERROR(co_await check_takeover_by_address(request));
  if (is_member()) co_return replica_.get_state();
  CO_RETURN_IF_ERROR(check_admissible(request, replica_.get_state()));
  waiting_nodes_[node.address] = request;
  const Semaphore::Permit permit = co_await admission_mutex_.acquire();
  if (!is_member()) CO_RETURN_IF_ERROR(co_await admit_waiting_nodes());
  if (is_member()) co_return replica_.get_state();
  co_return make_error(ErrorCode::conflict, "the cluster changed during the admission of {}",
                       format_socket_address(node.address));
}

// An address does not tell a member that has lost its disk from a new node, whose takeover discards
// the member's intact disk. The fingerprint does, but the disk may merely be unmounted, and a
// rebuild restores only ranges with another replica.
Task<Result<>> MembershipManager::check_takeover_by_address(const JoinRequest& request) const {
  const std::shared_ptr<const Topology> topology = replica_.get_state().topology;
  const NodeInfo* member = find_predecessor(*topology, request);
  if (member == nullptr || request.has_configured_host_id || request.is_takeover_forced ||
      find_replaced_node(*topology, request) == member) {
    co_return Result<>();
  }
  const ReplicaSets replica_sets = co_await list_replica_sets(replica_.get_state(), member->id);
  if (!request.has_stored_data && replica_sets.contains({member->id})) {
    co_return make_error(
        ErrorCode::already_exists,
        "this node has no data and the address of host id {}, which has the only replica of some "
        "ranges; waiting for that member to start at another address; if its data is lost, run "
        "accept-data-loss on this node",
        format_uuid(member->host_id));
  }
  if (member->machine_fingerprint == 0 ||
      member->machine_fingerprint != request.node.machine_fingerprint) {
    co_return make_error(
        ErrorCode::already_exists,
        "this node has the address of host id {}, but is not known to have that member's machine "
        "and data directory; to become that member, set host_id to its id, or run accept-data-loss "
        "on this node; to join as a new one, set another host_id",
        format_uuid(member->host_id));
  }
  co_return Result<>();
}

// The predecessor may have moved while this node was unreachable.
Task<> MembershipManager::fetch_address_claims(NodeId predecessor) {
  std::vector<rpc::Endpoint> voters;
  for (const raft::ServerId voter : replica_.get_state().voters) {
    const NodeInfo* node = replica_.get_topology().find_node_by_incarnation(voter);
    if (node != nullptr && node->id != predecessor) voters.push_back(node->get_endpoint());
  }
  co_await address_tracker_.exchange_with_peers(std::move(voters));
}

Task<Result<>> MembershipManager::admit_waiting_nodes() {
  if (get_monotonic_time() < next_admission_time_) co_await sleep_until(next_admission_time_);
  const std::shared_ptr<const Topology> topology = replica_.get_state().topology;
  std::vector<JoinRequest> nodes;
  for (auto& [address, request] : std::exchange(waiting_nodes_, {})) {
    co_await yield_if_needed();
    if (!check_admissible(request, replica_.get_state())) continue;
    log_info("admitting node {}", format_socket_address(address));
    // Nodes of an earlier release would apply the entry without it.
    if (!is_feature_enabled(*replica_.get_state().schema, Feature::machine_fingerprints)) {
      request.node.machine_fingerprint = 0;
    }
    nodes.push_back(std::move(request));
  }
  if (nodes.empty()) co_return Result<>();
  const bool replaces_tokens = can_replace_tokens(replica_.get_state(), nodes);
  std::string command = co_await run_on_auxiliary_thread(
      [&] { return encode_command(plan_admission(*topology, nodes, replaces_tokens)); });
  for (const JoinRequest& request : nodes) {
    if (request.feature_level >= kLatestFeatureLevel) continue;
    // An entry that is not yet applied may end the upgrade. Nothing yields before the append.
    const Result<MetadataState> state = raft_.compute_log_end_state();
    if (!state || state->epoch.get_value() != raft_.get_server().get_log().get_last_index() ||
        !check_admissible(request, *state)) {
      co_return Result<>();
    }
  }
  if (replaces_tokens) {
    // The command must directly follow a state without tables. It is proposed without yielding.
    if (raft_.get_server().get_log().get_last_index() != replica_.get_epoch().get_value() ||
        has_tables(*replica_.get_state().schema)) {
      co_return Result<>();
    }
    next_admission_time_ =
        get_monotonic_time() + std::ssize(topology->nodes) * kTokenReplacementPeriodPerNode;
  }
  co_return co_await raft_.commit_command(std::move(command));
}

Task<> MembershipManager::run_voter_loop() {
  const auto get_health = [&](NodeId id) {
    if (failure_detector_.is_node_up(id)) return NodeHealth::up;
    const bool has_failed = failure_detector_.get_downtime(id) >= options_.voter_replacement_delay;
    return has_failed ? NodeHealth::failed : NodeHealth::down;
  };
  const auto is_caught_up = [&](raft::ServerId id) { return raft_.get_server().is_caught_up(id); };
  while (true) {
    co_await raft_.wait_for_activity();
    if (!raft_.get_server().is_leader()) continue;
    co_await sleep_for(std::ssize(replica_.get_topology().nodes) * kVoterCheckPeriodPerNode);
    const raft::RaftServer& server = raft_.get_server();
    // With an older topology, a new voter would look like the lost incarnation of a node.
    if (!server.can_change_configuration() ||
        replica_.get_epoch() < MetadataEpoch(server.get_commit_index())) {
      continue;
    }
    std::set<NodeId> drained_nodes;
    for (const auto& [id, suspension] : replica_.get_topology().suspensions) {
      if (failure_detector_.has_announced_stop(id)) drained_nodes.insert(id);
    }
    const auto configuration =
        plan_configuration_change(replica_.get_topology(), server.get_log().get_configuration(),
                                  get_health, is_caught_up, drained_nodes);
    // An entry that is not applied yet may remove the node that would get a vote.
    if (configuration &&
        configuration->voters.size() > server.get_log().get_configuration().voters.size() &&
        replica_.get_epoch() < MetadataEpoch(server.get_log().get_last_index())) {
      continue;
    }
    if (configuration && raft_.propose_configuration(*configuration)) {
      log_info("changing the metadata group to voter_count={} learner_count={}",
               configuration->voters.size(), configuration->learners.size());
    }
  }
}

}  // namespace widecore::cluster
