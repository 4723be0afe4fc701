#include "cluster/membership/address_tracker.h"

#include "base/logging.h"
#include "cluster/membership/replica_sets.h"
#include "cluster/membership/seed_resolution.h"
#include "runtime/position_file.h"
#include "runtime/process.h"
#include "runtime/unix_time.h"

namespace widecore::cluster {
namespace {

constexpr Duration kRetryDelay = 200ms;
constexpr Duration kSeedPeriod = 1s;
constexpr Duration kSeedConnectionPeriod = 100ms;
// A claim version tells on which machine it was made, without a commit to the metadata log.
constexpr uint64_t kMachineTagCount = 65536;
// Only the fence tells the peers that the position file of the earlier process is outdated.
constexpr std::string_view kMoveAssertion =
    "the earlier process has stopped and its machine will not start this node again before a "
    "reboot";

}  // namespace

void AddressTracker::start(uint64_t disk_claim_version, bool continues_claim,
                           uint64_t machine_fingerprint,
                           std::function<Task<>(uint64_t)> save_attempt) {
  save_attempt_ = std::move(save_attempt);
  disk_claim_version_ = disk_claim_version;
  machine_tag_ = (machine_fingerprint >> 1) % kMachineTagCount;  // Its lowest bit is constant.
  if (continues_claim) claim_version_ = disk_claim_version;
  is_predecessor_vote_fenced_ = continues_claim;
  handle_publication();
  transport_.register_call_handler<AddressRequest>(
      std::bind_front(&AddressTracker::answer_request, this));
  transport_.register_call_handler<ClaimQuery>(
      [this](rpc::Endpoint, ClaimQuery query) -> Task<Result<AddressClaim>> {
        co_return answer_claim_query(query);
      });
  rpc_.allow_across_diverged_logs(ClaimQuery::kVerb);
  rpc_.set_address_conflict_listener(
      [this](const SocketAddress& address) { request_exchange({address}); });
}

bool AddressTracker::owns_identity() const {
  return get_local_node().address_version == claim_version_ &&
         get_local_node().address == transport_.get_local_address() &&
         get_local_node().client_address == options_.client_address;
}

Task<Result<>> AddressTracker::claim_identity() {
  while (!owns_identity()) {
    CO_ASSIGN_OR_RETURN(ProbeResult probe, co_await probe_for_other_process());
    // A copy that was started in isolation must not displace the original when it is connected.
    if (probe.peers.empty() && replica_.get_topology().count_participants() > 1 &&
        !progress_.is_predecessor_stopped()) {
      progress_.report_takeover_wait(fmt::format(
          "the address of this node was {}; waiting for another member or seed; if no other member "
          "has its data and {}, run confirm-disks on this node",
          format_socket_address(get_local_node().address), kMoveAssertion));
      co_await sleep_for(kRetryDelay);
    } else {
      co_await attempt_claim(std::move(probe.peers));
    }
  }
  progress_.end_wait();
  co_return Result<>();
}

Task<Result<>> AddressTracker::fence_predecessor(bool has_data,
                                                 BannedNodeSource list_banned_nodes) {
  is_predecessor_vote_fenced_ = false;
  invalidate_position_file();
  // Nodes that have moved find each other only by their claims. The early claim of an empty node
  // would stop a predecessor that has completed writes with other superseded nodes.
  if (has_data) CO_RETURN_IF_ERROR(co_await claim_identity());
  std::set<NodeId> banned_nodes;
  while (!progress_.is_predecessor_stopped()) {
    const bool has_claimed = owns_identity();
    CO_ASSIGN_OR_RETURN(ProbeResult probe, co_await probe_for_other_process());
    // An empty node does not share the vote of its predecessor.
    std::set<NodeId> missing_nodes;
    if (has_data) missing_nodes = list_missing_voters(probe.confirming_nodes);
    is_predecessor_vote_fenced_ =
        has_claimed && owns_identity() && (is_predecessor_vote_fenced_ || missing_nodes.empty());
    missing_nodes.merge(co_await list_missing_replicas(probe.confirming_nodes, banned_nodes));
    if (!missing_nodes.empty()) {
      progress_.report_takeover_wait(fmt::format(
          "waiting for {}, with which an earlier process of host id {} could form a quorum; if "
          "they will not return{}, and {}, run confirm-disks",
          format_node_addresses(replica_.get_topology(), missing_nodes),
          format_uuid(get_local_node().host_id),
          has_data ? "" : " or are empty nodes in the same wait", kMoveAssertion));
      if (is_predecessor_vote_fenced_) banned_nodes = co_await list_banned_nodes();
      co_await sleep_for(kRetryDelay);
    } else if (!owns_identity()) {
      co_await attempt_claim(std::move(probe.peers));
    } else if (has_claimed) {
      break;
    }
  }
  CO_RETURN_IF_ERROR(co_await claim_identity());
  is_predecessor_vote_fenced_ = true;
  co_return Result<>();
}

std::set<NodeId> AddressTracker::list_missing_voters(const std::set<NodeId>& fenced_nodes) const {
  const std::set<NodeId> voters = replica_.get_state().list_voter_nodes();
  if (!voters.contains(local_node_id_)) return {};
  return list_unfenced_quorum_peers(replica_.get_topology(), {voters}, local_node_id_,
                                    fenced_nodes);
}

Task<std::set<NodeId>> AddressTracker::list_missing_replicas(const std::set<NodeId>& fenced_nodes,
                                                             const std::set<NodeId>& banned_nodes) {
  const ReplicaSets replica_sets = co_await list_replica_sets(replica_.get_state(), local_node_id_);
  std::set<NodeId> missing_nodes = list_unfenced_quorum_peers(replica_.get_topology(), replica_sets,
                                                              local_node_id_, fenced_nodes);
  // Any other unfenced replica could coordinate a request on the earlier process and a banned node.
  for (const NodeId id : replica_sets | std::views::join) {
    if (id != local_node_id_ && replica_.get_topology().nodes[id].is_participant() &&
        !fenced_nodes.contains(id) && !banned_nodes.contains(id)) {
      co_return missing_nodes;
    }
  }
  co_return std::set<NodeId>();
}

// The successor's disk has all later writes, and a claim of this one would lock it out. If the
// successor ran at this address, or in this directory of this machine, this disk has replaced it.
bool AddressTracker::is_disk_superseded() const {
  const NodeInfo& member = get_local_node();
  return member.address_version > disk_claim_version_ &&
         member.address != transport_.get_local_address() && !is_claim_from_this_machine();
}

bool AddressTracker::is_claim_from_this_machine() const {
  return get_local_node().address_version % kMachineTagCount == machine_tag_;
}

Task<> AddressTracker::attempt_claim(std::vector<rpc::Endpoint> peers) {
  if (progress_.is_takeover_forced() || !is_disk_superseded()) {
    co_return co_await publish_claim(std::move(peers));
  }
  progress_.report_takeover_wait(fmt::format(
      "this disk is superseded, because host id {} has since run at {} with another one; start "
      "that "
      "node, and stop this one; if that disk is lost, start this node with an empty data directory "
      "and that host_id, or run accept-data-loss on it to keep its outdated rows",
      format_uuid(get_local_node().host_id), format_socket_address(get_local_node().address)));
  co_await sleep_for(kRetryDelay);
}

Task<> AddressTracker::publish_claim(std::vector<rpc::Endpoint> peers) {
  // The wall time usually exceeds the claims that an old disk and these peers have missed.
  const uint64_t min_version = std::max<uint64_t>(get_local_node().address_version,
                                                  std::max<int64_t>(0, get_wall_microseconds()));
  const uint64_t version = (min_version / kMachineTagCount + 1) * kMachineTagCount + machine_tag_;
  const uint64_t known_version = get_local_node().address_version;
  // After a crash, this disk must not take its own claim for that of a successor.
  co_await save_attempt_(version);
  if (get_local_node().address_version != known_version) co_return;  // The caller probes again.
  claim_version_ = disk_claim_version_ = version;
  superseded_claim_version_ = known_version;
  co_await replica_.merge_address_claims(
      {{local_node_id_, version, transport_.get_local_address(), options_.client_address}});
  co_await exchange_with_peers(std::move(peers));
}

Task<Result<AddressTracker::ProbeResult>> AddressTracker::probe_for_other_process() {
  std::set<rpc::Endpoint> candidates;
  for (const SocketAddress& seed :
       co_await resolve_seeds(options_, transport_.get_local_address().port)) {
    candidates.insert({seed});
  }
  for (const NodeInfo& node : replica_.get_topology().nodes) {
    if (node.is_participant()) candidates.insert({node.address});
  }
  candidates.erase({transport_.get_local_address()});
  std::vector<Task<Result<AddressResponse>>> calls;
  calls.reserve(candidates.size());
  for (const rpc::Endpoint& peer : candidates)
    calls.push_back(exchange_claims(peer, local_node_id_));
  ProbeResult probe;
  auto peer = candidates.begin();
  for (const Result<AddressResponse>& response : co_await when_all(std::move(calls))) {
    if (response && response->is_probed_node_running) {
      co_return make_error(
          ErrorCode::invalid_configuration,
          "host id {} is running at {}, so {} is a copy of its data directory; stop that process "
          "first, or empty this data directory to add a further node",
          format_uuid(get_local_node().host_id), format_socket_address(get_local_node().address),
          options_.directory);
    }
    if (response) probe.peers.push_back(*peer);
    const NodeInfo* member = replica_.get_topology().find_node_by_address(peer->address);
    if (response && response->is_confirmation && member != nullptr) {
      probe.confirming_nodes.insert(response->responder.value_or(member->id));
    }
    ++peer;
  }
  co_return probe;
}

void AddressTracker::enforce_ownership() {
  is_ownership_enforced_ = true;
  handle_publication();
  spawn(SchedulingClass::system, run_seed_loop());
  const auto is_remote = [this](const SocketAddress& seed) { return !transport_.is_local({seed}); };
  if (std::ranges::any_of(options_.seeds, is_remote)) {
    spawn(SchedulingClass::system, run_seed_connection_loop());
  }
}

void AddressTracker::handle_publication() {
  for (const NodeInfo& node : replica_.get_topology().nodes) {
    if (node.id == logged_addresses_.size()) logged_addresses_.push_back(node.address);
    if (logged_addresses_[node.id] == node.address) continue;
    log_warning("host id {} has moved from {} to {}", format_uuid(node.host_id),
                format_socket_address(std::exchange(logged_addresses_[node.id], node.address)),
                format_socket_address(node.address));
    address_changes_.increment();
  }
  if (!is_ownership_enforced_ || owns_identity()) return;
  is_ownership_enforced_ = false;
  // This process has the lock of the data directory, so the claim's process has ended. It may not
  // have fenced its own predecessor, which only a start can repeat.
  if (is_claim_from_this_machine()) {
    log_warning(
        "restarting: this disk predates the last address claim of host id {}, which was made on "
        "this machine",
        format_uuid(get_local_node().host_id));
    spawn(SchedulingClass::system, reexecute_process());
    return;
  }
  log_error(
      "stopping: another process has started as host id {} at {}; only one copy of a data "
      "directory may run",
      format_uuid(get_local_node().host_id), format_socket_address(get_local_node().address));
  spawn(SchedulingClass::system, exit_process(EXIT_FAILURE));
}

void AddressTracker::request_exchange(const rpc::Endpoint& peer) {
  if (!transport_.is_local(peer) && pending_peers_.insert(peer).second) {
    spawn(SchedulingClass::system, run_requested_exchange(peer));
  }
}

Task<> AddressTracker::run_requested_exchange(rpc::Endpoint peer) {
  co_await yield_now();  // The request may come from within a connection that is closing.
  const Result<AddressResponse> response = co_await exchange_claims(peer);
  if (!response && response.error().code == ErrorCode::not_ready) co_await query_own_claim(peer);
  pending_peers_.erase(peer);
  exchange_ended_.notify_all();
}

// Node ids differ between diverged logs, so such a peer can tell only of the local host id.
Task<> AddressTracker::query_own_claim(rpc::Endpoint peer) {
  const ClaimQuery query{get_local_node().host_id, get_local_node().address_version};
  Result<AddressClaim> claim =
      co_await transport_.call(peer, query, options_.failure_detector.probe_timeout);
  if (!claim || claim->version <= get_local_node().address_version) co_return;
  log_error(
      "a copy of this node runs at {}, and the metadata log of {} has diverged from the local one; "
      "keep this data directory, which may have the only copy of some writes",
      format_socket_address(claim->address), format_socket_address(peer.address));
  claim->node = local_node_id_;
  co_await replica_.merge_address_claims({*claim});
}

Result<AddressClaim> AddressTracker::answer_claim_query(const ClaimQuery& query) const {
  const NodeInfo* member = replica_.get_topology().find_node_by_host_id(query.host_id);
  if (member == nullptr) {
    return make_error(ErrorCode::not_found, "host id {} is no member", format_uuid(query.host_id));
  }
  if (member->address_version > query.known_version) {
    log_error(
        "an earlier process of host id {} has run with a diverged metadata log, and now stops; the "
        "writes that it has acknowledged may be only in its data directory",
        format_uuid(query.host_id));
  }
  return member->get_address_claim();
}

Task<> AddressTracker::wait_for_exchanges() {
  for (const rpc::Endpoint& peer : std::set(pending_peers_)) {
    while (pending_peers_.contains(peer)) co_await exchange_ended_.wait();
  }
}

Task<size_t> AddressTracker::exchange_with_peers(std::vector<rpc::Endpoint> peers) {
  size_t answer_count = 0;
  const auto exchange_with_peer = [&](rpc::Endpoint peer) -> Task<> {
    if (co_await exchange_claims(peer)) ++answer_count;
  };
  WaitGroup exchanges;
  for (const rpc::Endpoint& peer : peers) exchanges.spawn(exchange_with_peer(peer));
  co_await exchanges.wait();
  co_return answer_count;
}

Task<Result<AddressResponse>> AddressTracker::exchange_claims(rpc::Endpoint peer,
                                                              std::optional<NodeId> probed_node) {
  AddressRequest request{replica_.get_epoch(), replica_.get_address_claims().list_claims(),
                         probed_node};
  // The peer may save claims and probe a node.
  const Duration timeout = (probed_node ? 3 : 2) * options_.failure_detector.probe_timeout;
  CO_ASSIGN_OR_RETURN(AddressResponse response,
                      co_await transport_.call(peer, std::move(request), timeout));
  replica_.request_epoch(peer, response.epoch);
  co_await replica_.merge_address_claims(std::exchange(response.claims, {}));
  co_return response;
}

Task<Result<AddressResponse>> AddressTracker::answer_request(rpc::Endpoint source,
                                                             AddressRequest request) {
  replica_.request_epoch(source, request.epoch);
  co_await replica_.merge_address_claims(std::move(request.claims));
  const bool is_running =
      request.probed_node && co_await is_running_elsewhere(*request.probed_node, source.address);
  co_return AddressResponse{replica_.get_epoch(), replica_.get_address_claims().list_claims(),
                            is_running, owns_identity() && replica_.has_saved_address_claims(),
                            local_node_id_};
}

Task<bool> AddressTracker::is_running_elsewhere(NodeId id, SocketAddress address) {
  if (id == local_node_id_) co_return owns_identity();
  const std::vector<NodeInfo>& nodes = replica_.get_topology().nodes;
  if (id >= nodes.size() || nodes[id].address == address) co_return false;
  co_return (co_await transport_.call(nodes[id].get_endpoint(), AddressRequest(),
                                      options_.failure_detector.probe_timeout))
      .has_value();
}

// Two nodes that have both moved can find each other only by name.
Task<> AddressTracker::run_seed_loop() {
  while (true) {
    co_await sleep_for(kSeedPeriod);
    if (!needs_seeds()) continue;
    const std::vector<SocketAddress> seeds =
        co_await resolve_seeds(options_, transport_.get_local_address().port);
    for (const SocketAddress& seed : seeds) {
      const NodeInfo* node = replica_.get_topology().find_node_by_address(seed);
      if (node == nullptr || !failure_detector_.is_node_up(node->id)) request_exchange({seed});
    }
  }
}

// If all seeds have lost their disks, they learn of the cluster only if a member connects soon.
Task<> AddressTracker::run_seed_connection_loop() {
  while (true) {
    co_await sleep_for(kSeedConnectionPeriod);
    if (std::ranges::count(replica_.get_state().voters, get_local_node().incarnation) == 0)
      continue;
    for (const SocketAddress& address : options_.seeds) {
      const rpc::Endpoint seed{address};
      if (!transport_.is_local(seed) && !rpc_.get_peer(seed, rpc::Lane::control).is_connected()) {
        request_exchange(seed);
      }
    }
  }
}

// The others find a node that has never moved, unless it joined after they stopped. All seeds may
// have restarted without their disks at other addresses. A suspicion suffices then, because they
// can found a cluster before the failure detector marks them down.
bool AddressTracker::needs_seeds() const {
  size_t up_count = 0;
  bool is_member_unresponsive = false;
  bool is_seed_responsive = false;
  for (const NodeInfo& node : replica_.get_topology().nodes) {
    if (!node.is_participant()) continue;
    const bool is_up = failure_detector_.is_node_up(node.id);
    up_count += is_up;
    if (!is_up || failure_detector_.is_node_suspected(node.id)) {
      is_member_unresponsive = true;
    } else if (std::ranges::count(options_.seeds, node.address) != 0) {
      is_seed_responsive = true;
    }
  }
  if (is_member_unresponsive && !is_seed_responsive) return true;
  return up_count < replica_.get_topology().count_participants() &&
         (up_count <= 1 || options_.seeds.size() == 1 ||
          replica_.get_address_claims().get_digest() != 0);
}

}  // namespace widecore::cluster
