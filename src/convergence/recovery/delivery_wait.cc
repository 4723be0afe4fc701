#include "convergence/recovery/delivery_wait.h"

#include <algorithm>
#include <functional>
#include <map>

#include "convergence/recovery/recovery_messages.h"
#include "model/quorum_rule.h"
#include "runtime/synchronization.h"
#include "runtime/timer.h"

namespace widecore::convergence {
namespace {

// Longer than the holder waits for its cursors.
constexpr Duration kRequestTimeout = 8s;
constexpr Duration kRetryDelay = 200ms;
constexpr size_t kMaxConcurrentRequests = 256;

using ReplicaPair = std::pair<NodeId, NodeId>;  // The holder of writes, and its peer.
using PairPredicate = std::function<bool(ReplicaPair)>;
using NodeGroup = std::vector<NodeId>;

class DeliveryWait {
 public:
  DeliveryWait(rpc::RpcService& rpc, cluster::ClusterService& cluster, DeliveryScope scope,
               MonotonicTime deadline)
      : rpc_(rpc), cluster_(cluster), scope_(scope), deadline_(deadline) {}

  Task<Result<>> wait_for_keyspaces(const std::set<std::string>& keyspaces) {
    const PairPredicate is_up = std::bind_front(&DeliveryWait::are_both_up, this);
    const PairPredicate is_confirmed = [&](ReplicaPair pair) {
      return confirmed_pairs_.contains(pair) ||
             (scope_ == DeliveryScope::live_replicas && !is_up(pair));
    };
    for (Duration delay{};; delay = kRetryDelay) {
      metadata_ = cluster_.get_metadata();
      if (scope_ == DeliveryScope::all_datacenters) {
        const std::set<ReplicaPair> pairs = co_await list_awaited_pairs(keyspaces, is_up);
        if (!pairs.empty()) co_return describe_down_node(*pairs.begin());
      }
      const std::set<ReplicaPair> pairs = co_await list_awaited_pairs(keyspaces, is_confirmed);
      if (pairs.empty()) co_return Result<>();
      if (get_monotonic_time() + delay >= deadline_) co_return describe_timeout(pairs);
      co_await sleep_for(delay);
      co_await confirm_pairs(pairs);
    }
  }

 private:
  bool is_node_up(NodeId id) const {
    return id == metadata_->get_local_node_id() || cluster_.is_node_up(id);
  }
  bool are_both_up(ReplicaPair pair) const {
    return is_node_up(pair.first) && is_node_up(pair.second);
  }

  // Returns the pairs without `is_confirmed` of the ranges that do not satisfy the scope yet.
  Task<std::set<ReplicaPair>> list_awaited_pairs(const std::set<std::string>& keyspaces,
                                                 const PairPredicate& is_confirmed) const {
    std::set<ReplicaPair> pairs;
    for (const std::string& keyspace : keyspaces) {
      const auto replica_map = metadata_->find_replica_map(keyspace);
      if (replica_map == nullptr) continue;
      for (size_t index = 0; index < replica_map->get_ring().get_tokens().size(); ++index) {
        const std::vector<NodeGroup> groups = group_replicas(*replica_map, index);
        for (const NodeGroup& holders : groups) {
          for (const NodeGroup& peers : groups) {
            if (&holders != &peers) add_awaited_pairs(holders, peers, is_confirmed, pairs);
          }
        }
        co_await yield_if_needed();
      }
    }
    co_return pairs;
  }

  // Each quorum of one group must get the writes of each quorum of another.
  std::vector<NodeGroup> group_replicas(const ReplicaMap& replica_map, size_t range_index) const {
    const bool has_datacenters =
        replica_map.get_settings().strategy == ReplicationStrategy::network_topology;
    std::vector<NodeGroup> groups;
    for (const NodeId id : replica_map.get_range_replicas(range_index)) {
      if (groups.empty() || scope_ == DeliveryScope::live_replicas ||
          (has_datacenters && metadata_->get_node(id).datacenter !=
                                  metadata_->get_node(groups.back().front()).datacenter)) {
        groups.emplace_back();
      }
      groups.back().push_back(id);
    }
    return groups;
  }

  static void add_awaited_pairs(const NodeGroup& holders, const NodeGroup& peers,
                                const PairPredicate& is_confirmed, std::set<ReplicaPair>& pairs) {
    const auto has_all_writes = [&](NodeId peer) {
      return intersects_every_quorum(
          std::ranges::count_if(holders,
                                [&](NodeId holder) { return is_confirmed({holder, peer}); }),
          holders.size());
    };
    if (intersects_every_quorum(std::ranges::count_if(peers, has_all_writes), peers.size())) return;
    for (const NodeId holder : holders) {
      for (const NodeId peer : peers) {
        if (!is_confirmed({holder, peer})) pairs.emplace(holder, peer);
      }
    }
  }

  Task<> confirm_pairs(const std::set<ReplicaPair>& pairs) {
    Semaphore request_slots(kMaxConcurrentRequests);
    WaitGroup requests;
    for (const ReplicaPair& pair : pairs) {
      if (are_both_up(pair)) requests.spawn(confirm_pair(pair, co_await request_slots.acquire()));
    }
    co_await requests.wait();
  }

  Task<> confirm_pair(ReplicaPair pair, Semaphore::Permit /*slot*/) {
    const Result<std::vector<Loss>> losses =
        co_await rpc_.call(metadata_->get_node(pair.first).get_endpoint(),
                           DeliveryWaitRequest{metadata_->get_topology().cluster_id, pair.second},
                           std::min(deadline_, get_monotonic_time() + kRequestTimeout));
    if (losses && losses->empty()) {
      confirmed_pairs_.insert(pair);
    } else {
      failures_[pair] = losses ? "the former is recovering data" : losses.error().message;
    }
  }

  std::string format_node(NodeId id) const {
    const cluster::NodeInfo& node = metadata_->get_node(id);
    return fmt::format("node {} of datacenter {}", format_ip_address(node.address.ip),
                       node.datacenter);
  }

  std::unexpected<Error> describe_down_node(ReplicaPair pair) const {
    return make_error(ErrorCode::unavailable,
                      "a quorum of a datacenter is down, and may have acknowledged writes that no "
                      "other has; {} is down",
                      format_node(is_node_up(pair.first) ? pair.second : pair.first));
  }

  std::unexpected<Error> describe_timeout(const std::set<ReplicaPair>& pairs) const {
    const auto failed_pair =
        std::ranges::find_if(pairs, [&](ReplicaPair pair) { return failures_.contains(pair); });
    const ReplicaPair pair = failed_pair != pairs.end() ? *failed_pair : *pairs.begin();
    return make_error(ErrorCode::timeout, "{} has not delivered its writes to {}: {}",
                      format_node(pair.first), format_node(pair.second),
                      failed_pair != pairs.end() ? failures_.at(pair) : "the deadline has passed");
  }

  rpc::RpcService& rpc_;
  cluster::ClusterService& cluster_;
  const DeliveryScope scope_;
  const MonotonicTime deadline_;
  std::shared_ptr<const cluster::ClusterMetadata> metadata_;
  std::set<ReplicaPair> confirmed_pairs_;
  std::map<ReplicaPair, std::string> failures_;
};

}  // namespace

Task<Result<>> wait_for_delivery(rpc::RpcService& rpc, cluster::ClusterService& cluster,
                                 std::set<std::string> keyspaces, DeliveryScope scope,
                                 MonotonicTime deadline) {
  DeliveryWait wait(rpc, cluster, scope, deadline);
  co_return co_await wait.wait_for_keyspaces(keyspaces);
}

}  // namespace widecore::convergence
