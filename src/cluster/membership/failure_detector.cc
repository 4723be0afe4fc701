#include "cluster/membership/failure_detector.h"

#include <cmath>

#include "base/checksum.h"
#include "base/logging.h"
#include "model/quorum_rule.h"
#include "runtime/metrics.h"
#include "runtime/unix_time.h"

namespace widecore::cluster {
namespace {

// News that arrives within one period of a gossip round is batched into the next. A larger cluster
// has more news, so its period is longer.
constexpr Duration kGossipPeriodPerNode = 100us;
constexpr Duration kMaxGossipPeriod = 20ms;

uint64_t hash_entry(const GossipEntry& entry) {
  return entry.version == 0 ? 0 : compute_hash(serialize(entry));
}

}  // namespace

FailureDetector::FailureDetector(const FailureDetectorOptions& options, NodeId local_node_id,
                                 Transport& transport, MetadataReplica& replica,
                                 CorePublisher& publisher)
    : options_(options),
      local_node_id_(local_node_id),
      transport_(transport),
      replica_(replica),
      publisher_(publisher) {
  // The wall time usually exceeds the versions of earlier processes. If not, a refutation does.
  update_local_entry({.node = local_node_id_,
                      .liveness = Liveness::up,
                      .schema_version = replica_.get_state().schema->version,
                      .schema_change_count = replica_.get_state().schema->change_count},
                     std::max<int64_t>(0, get_wall_microseconds()));
}

void FailureDetector::start(std::function<void(const rpc::Endpoint&)> on_different_addresses) {
  on_different_addresses_ = std::move(on_different_addresses);
  register_metric_function("widecore_nodes_down", "Nodes that this node considers down.", [this] {
    return static_cast<double>(std::ranges::count_if(
        replica_.get_topology().nodes,
        [&](const NodeInfo& node) { return node.is_participant() && !is_node_up(node.id); }));
  });
  register_metric_function(
      "widecore_nodes_serving", "Nodes that this node knows to accept CQL connections.", [this] {
        return static_cast<double>(
            std::ranges::count_if(replica_.get_topology().nodes, [&](const NodeInfo& node) {
              return node.is_participant() &&
                     get_member(node.id).status.liveness == Liveness::serving;
            }));
      });
  transport_.register_message_handler<GossipMessage>(
      [this](const rpc::Endpoint& source, GossipMessage gossip) { merge_gossip(source, gossip); });
  transport_.register_call_handler<ProbeRequest>(
      [this](rpc::Endpoint source, ProbeRequest request) -> Task<Result<ProbeResponse>> {
        co_return answer_probe(source, request);
      });
  transport_.register_call_handler<IndirectProbeRequest>(
      [this](rpc::Endpoint, IndirectProbeRequest request) -> Task<Result<std::monostate>> {
        if (request.target >= replica_.get_topology().nodes.size()) {
          co_return make_error(ErrorCode::not_found, "node {} is unknown", request.target);
        }
        CO_RETURN_IF_ERROR(co_await exchange_entries(request.target));
        co_return std::monostate();
      });
  spawn(SchedulingClass::system, run_probe_loop());
  spawn(SchedulingClass::system, run_gossip_loop());
}

Task<> FailureDetector::announce_liveness(Liveness liveness) {
  GossipEntry entry = get_local_entry();
  entry.liveness = liveness;
  update_local_entry(entry, entry.version);
  // The first announcement does not know yet which nodes are up.
  const bool skips_down_nodes = !list_neighbors(true).empty();
  const auto announce_to_neighbor = [this](NodeId id) -> Task<> {
    const uint64_t version = get_local_entry().version;
    // The neighbor may have had a greater version, from an earlier process, and ignored this one.
    if (co_await exchange_entries(id) && get_local_entry().version != version) {
      static_cast<void>(co_await exchange_entries(id));
    }
  };
  WaitGroup exchanges;
  for (const NodeId id : list_neighbors(skips_down_nodes))
    exchanges.spawn(announce_to_neighbor(id));
  co_await exchanges.wait();
  co_await publisher_.flush_statuses();
}

void FailureDetector::announce_metadata(const Schema& schema, uint64_t saved_change_count) {
  GossipEntry entry = get_local_entry();
  if (entry.schema_version != schema.version)
    log_info("applied schema change {}", schema.change_count);
  entry.schema_version = schema.version;
  entry.schema_change_count = saved_change_count;
  if (entry != get_local_entry()) update_local_entry(entry, entry.version);
  state_changed_.set();
}

uint64_t FailureDetector::get_change_count(NodeId id) const {
  return id < members_.size() ? members_[id].entry.schema_change_count : 0;
}

bool FailureDetector::has_schema(NodeId id, uint64_t change_count) const {
  return get_change_count(id) >= change_count;
}

bool FailureDetector::uses_schema(NodeId id, uint64_t change_count) const {
  return has_schema(id, change_count) ||
         (id < members_.size() &&
          members_[id].entry.schema_version == replica_.get_state().schema->version);
}

uint64_t FailureDetector::get_min_change_count() const {
  uint64_t change_count = get_change_count(local_node_id_);
  for (const NodeInfo& node : replica_.get_topology().nodes) {
    if (node.state == MemberState::removed) continue;
    change_count = std::min(change_count, get_change_count(node.id));
  }
  return change_count;
}

Task<> FailureDetector::wait_for_schema_agreement(uint64_t change_count, MonotonicTime deadline) {
  const auto is_awaited = [&](NodeId id) {
    return replica_.get_topology().nodes[id].is_participant() && is_node_up(id) &&
           !members_[id].entry.is_suspected && !uses_schema(id, change_count);
  };
  for (size_t id = 0; id < replica_.get_topology().nodes.size(); ++id) {
    while (is_awaited(id)) {
      if (!co_await status_changed_.wait_until(deadline)) co_return;
    }
  }
}

Task<bool> FailureDetector::wait_for_saved_schema(uint64_t change_count, MonotonicTime deadline) {
  const MetadataState& state = replica_.get_state();
  const auto has_saved = [&](raft::ServerId voter) {
    const NodeInfo* node = state.topology->find_node_by_incarnation(voter);
    return node != nullptr && has_schema(node->id, change_count);
  };
  while (!is_quorum(std::ranges::count_if(state.voters, has_saved), state.voters.size())) {
    if (!co_await status_changed_.wait_until(deadline)) co_return false;
  }
  co_return true;
}

void FailureDetector::merge_entry(const GossipEntry& entry) {
  if (entry.version == 0 || entry <= get_member(entry.node).entry) return;
  if (entry.node == local_node_id_) {
    update_local_entry(get_local_entry(), entry.version);
  } else {
    store_entry(entry);
  }
}

bool FailureDetector::is_node_up(NodeId id) const {
  return id < members_.size() && members_[id].status.liveness != Liveness::down;
}

bool FailureDetector::is_node_suspected(NodeId id) const {
  return id < members_.size() && members_[id].entry.is_suspected;
}

bool FailureDetector::has_announced_stop(NodeId id) const {
  return id < members_.size() && members_[id].entry.version != 0 &&
         members_[id].entry.liveness == Liveness::down;
}

Duration FailureDetector::get_downtime(NodeId id) const {
  if (is_node_up(id)) return {};
  return get_monotonic_time() -
         (id < members_.size() ? members_[id].down_time.value_or(start_time_) : start_time_);
}

Task<> FailureDetector::run_probe_loop() {
  for (uint64_t period = 0;; ++period) {
    co_await sleep_for(options_.probe_period);
    expire_suspicions();
    if (const std::vector<NodeId> neighbors = list_neighbors(true); !neighbors.empty()) {
      spawn(probe_neighbor(neighbors[period % neighbors.size()]));
    }
    // A probe of a random node, if it is down, finds the other side of a healed partition. A node
    // that is down is probed about once per period by the cluster as a whole.
    NodeId candidate = 0;
    do {
      candidate = get_random().draw_below(replica_.get_topology().nodes.size());
    } while (candidate != local_node_id_ && is_removed(candidate));
    if (!is_node_up(candidate)) spawn(exchange_entries(candidate));
  }
}

Task<> FailureDetector::run_gossip_loop() {
  while (true) {
    co_await state_changed_.wait();
    state_changed_.reset();
    GossipMessage gossip = make_gossip();
    for (const NodeId id : std::exchange(unsent_nodes_, {})) {
      gossip.entries.push_back(members_[id].entry);
    }
    for (const NodeId id : list_neighbors(true)) {
      transport_.send_message(get_endpoint(id), gossip);
      co_await yield_if_needed();
    }
    const auto node_count = std::ssize(replica_.get_topology().nodes);
    co_await sleep_for(std::min(node_count * kGossipPeriodPerNode, kMaxGossipPeriod));
  }
}

void FailureDetector::expire_suspicions() {
  for (Member& member : members_) {
    if (member.remaining_suspicion_periods == 0) continue;
    if (--member.remaining_suspicion_periods == 0) {
      set_status(member.entry.node, {Liveness::down, member.status.schema_version});
    }
  }
}

Task<> FailureDetector::probe_neighbor(NodeId target) {
  GossipEntry probed_entry = get_member(target).entry;
  if (co_await exchange_entries(target)) co_return;
  std::vector<NodeId> relays = list_neighbors(true);
  std::erase(relays, target);
  std::vector<Task<Result<std::monostate>>> probes;
  while (!relays.empty() && probes.size() < kIndirectProbeCount) {
    std::swap(relays[get_random().draw_below(relays.size())], relays.back());
    probes.push_back(transport_.call(get_endpoint(relays.back()), IndirectProbeRequest{target},
                                     2 * options_.probe_timeout));
    relays.pop_back();
  }
  for (const auto& result : co_await when_all(std::move(probes))) {
    if (result) co_return;
  }
  probed_entry.is_suspected = true;
  merge_entry(probed_entry);
}

// The request includes the local entry for `target`, so that it can refute it in its response.
Task<Result<>> FailureDetector::exchange_entries(NodeId target) {
  const rpc::Endpoint endpoint = get_endpoint(target);
  const GossipEntry target_entry = get_member(target).entry;
  ProbeRequest request{make_gossip({get_local_entry(), target_entry}), digest_};
  CO_ASSIGN_OR_RETURN(
      const ProbeResponse response,
      co_await transport_.call(endpoint, std::move(request), options_.probe_timeout));
  merge_gossip(endpoint, response.gossip);
  if (!response.has_all_entries) co_return Result<>();
  GossipMessage missing = make_gossip();
  std::ranges::set_difference(list_entries(), response.gossip.entries,
                              std::back_inserter(missing.entries));
  if (!missing.entries.empty()) transport_.send_message(endpoint, std::move(missing));
  co_return Result<>();
}

ProbeResponse FailureDetector::answer_probe(const rpc::Endpoint& source,
                                            const ProbeRequest& request) {
  merge_gossip(source, request.gossip);
  if (request.digest == digest_) return {make_gossip(), false};
  return {make_gossip(list_entries()), true};
}

void FailureDetector::merge_gossip(const rpc::Endpoint& source, const GossipMessage& gossip) {
  for (const GossipEntry& entry : gossip.entries) merge_entry(entry);
  replica_.request_epoch(source, gossip.epoch);
  if (gossip.address_digest != replica_.get_address_claims().get_digest()) {
    on_different_addresses_(source);
  }
}

// Only suspicions are gossiped, and each node expires them itself. So a node that was isolated
// cannot mark others down with its stale view: they have the suspicion timeout to refute it.
void FailureDetector::store_entry(const GossipEntry& entry) {
  Member& member = get_member(entry.node);
  digest_ ^= hash_entry(member.entry) ^ hash_entry(entry);
  member.entry = entry;
  member.remaining_suspicion_periods = entry.is_suspected ? count_suspicion_periods() : 0;
  Liveness liveness = entry.liveness;
  if (entry.is_suspected && !is_node_up(entry.node)) liveness = Liveness::down;
  if (entry.node == local_node_id_) liveness = std::max(liveness, Liveness::up);
  set_status(entry.node, {liveness, entry.schema_version, has_announced_stop(entry.node)});
  unsent_nodes_.insert(entry.node);
  state_changed_.set();
}

void FailureDetector::update_local_entry(GossipEntry entry, uint64_t superseded_version) {
  entry.version = superseded_version + 1;
  store_entry(entry);
}

void FailureDetector::set_status(NodeId id, const NodeStatus& status) {
  Member& member = members_[id];
  status_changed_.notify_all();
  if (status == member.status) return;
  const bool was_up = is_node_up(id);
  member.status = status;
  publisher_.update_status(id, status);
  if (was_up == is_node_up(id)) return;
  const bool has_been_down = member.down_time.has_value();
  if (was_up) member.down_time = get_monotonic_time();
  if ((was_up || has_been_down) && id < replica_.get_topology().nodes.size()) {
    log_info("node {} is {}", format_socket_address(get_endpoint(id).address),
             was_up ? "down" : "up");
  }
}

// A suspicion and its refutation each cross the cluster, in a logarithmic number of hops.
uint32_t FailureDetector::count_suspicion_periods() const {
  const double factor = std::max(1.0, std::log10(replica_.get_topology().nodes.size()) - 1);
  return static_cast<uint32_t>(factor * options_.suspicion_timeout / options_.probe_period) + 1;
}

FailureDetector::Member& FailureDetector::get_member(NodeId id) {
  if (id >= members_.size()) members_.resize(id + 1);
  return members_[id];
}

std::vector<GossipEntry> FailureDetector::list_entries() const {
  std::vector<GossipEntry> entries;
  for (const Member& member : members_) {
    if (member.entry.version != 0) entries.push_back(member.entry);
  }
  return entries;
}

// The neighbors are spread around the ids, so that the nodes of a failed block of ids have live
// ones. Offsets that grow geometrically keep paths short: at most 10 hops at 1,000 nodes. In a
// cluster of up to kNeighborCount + 1 nodes, all peers are neighbors.
std::vector<NodeId> FailureDetector::list_neighbors(bool skips_down_nodes) const {
  const size_t node_count = replica_.get_topology().nodes.size();
  const double spacing = static_cast<double>(node_count) / (kNeighborCount + 1);
  std::vector<NodeId> neighbors;
  for (size_t distance = 1; distance < node_count && neighbors.size() < kNeighborCount;) {
    const NodeId id = (local_node_id_ + distance++) % node_count;
    if (is_removed(id) || (skips_down_nodes && !is_node_up(id))) continue;
    neighbors.push_back(id);
    const auto rank = static_cast<double>(neighbors.size());
    distance =
        std::max<size_t>(distance, rank * spacing + std::pow(spacing, rank / (kNeighborCount - 1)));
  }
  return neighbors;
}

bool FailureDetector::is_removed(NodeId id) const {
  return replica_.get_topology().nodes[id].state == MemberState::removed;
}

rpc::Endpoint FailureDetector::get_endpoint(NodeId id) const {
  return replica_.get_topology().nodes[id].get_endpoint();
}

GossipMessage FailureDetector::make_gossip(std::vector<GossipEntry> entries) const {
  return {replica_.get_epoch(), std::move(entries), replica_.get_address_claims().get_digest()};
}

}  // namespace widecore::cluster
