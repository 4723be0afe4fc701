#include "cluster/tokens/token_regrouping.h"

#include "base/logging.h"
#include "model/features.h"

namespace widecore::cluster {
namespace {

constexpr Duration kPollPeriod = 1s;
// After a cancellation, the operator has this long to start another operation or to stop a node.
constexpr Duration kRetryDelay = 1min;

bool needs_regrouping(const Topology& topology) {
  return topology.replica_groupings != 0 && topology.token_grouping != TokenGrouping::grouped;
}

// Nearly every node gives up a token, so the transition could not suspend one that is down.
Result<> check_regrouping_can_start(const ClusterService& cluster) {
  const auto& metadata = cluster.get_metadata();
  const Topology& topology = metadata->get_topology();
  if (topology.transition) {
    return make_error(ErrorCode::not_ready, "waiting for the topology change to end");
  }
  for (const NodeInfo& node : topology.nodes) {
    if (!node.is_participant() || (topology.is_active(node.id) && cluster.is_node_up(node.id))) {
      continue;
    }
    return make_error(ErrorCode::not_ready,
                      "waiting for {} to return, or to be replaced or removed",
                      format_socket_address(node.address));
  }
  if (!is_feature_enabled(metadata->get_schema(), Feature::grouped_tokens)) {
    return make_error(ErrorCode::not_ready, "waiting for all nodes to be upgraded");
  }
  return {};
}

}  // namespace

Task<> run_token_regrouping_loop(ClusterService& cluster) {
  MonotonicTime next_start_time = get_monotonic_time();
  while (needs_regrouping(cluster.get_metadata()->get_topology())) {
    co_await sleep_for(kPollPeriod);
    const ConsensusStatus consensus = co_await cluster.get_consensus_status();
    const auto metadata = cluster.get_metadata();
    const Topology& topology = metadata->get_topology();
    if (topology.token_grouping != TokenGrouping::ungrouped) {
      next_start_time = get_monotonic_time() + kRetryDelay;
    }
    if (consensus.leader != metadata->get_local_node_id() ||
        get_monotonic_time() < next_start_time || !check_regrouping_can_start(cluster)) {
      continue;
    }
    if (co_await cluster.change_topology(GroupTokens{topology.epoch})) {
      log_info("topology change: moving the tokens of each replica group into its range");
      next_start_time = get_monotonic_time() + kRetryDelay;
    }
  }
}

std::string describe_token_regrouping(const ClusterService& cluster) {
  if (!needs_regrouping(cluster.get_metadata()->get_topology())) return {};
  const Result<> can_start = check_regrouping_can_start(cluster);
  return can_start ? "waiting for the metadata leader to start the topology change"
                   : can_start.error().message;
}

}  // namespace widecore::cluster
