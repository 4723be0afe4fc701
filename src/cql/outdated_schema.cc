#include "cql/outdated_schema.h"

#include "cluster/cluster_service.h"

namespace widecore::cql {
namespace {

constexpr size_t kQueriedReplicaCount = 3;

// Returns up to kQueriedReplicaCount nodes.
std::vector<NodeId> select_live_replicas(const cluster::ClusterService& cluster,
                                         const ReplicaMap& replica_map) {
  std::vector<NodeId> nodes;
  for (size_t index = 0; index < replica_map.get_ring().get_tokens().size(); ++index) {
    for (const NodeId id : replica_map.get_range_replicas(index)) {
      if (cluster.is_node_up(id) && std::ranges::count(nodes, id) == 0) nodes.push_back(id);
      if (nodes.size() == kQueriedReplicaCount) return nodes;
    }
  }
  return nodes;
}

}  // namespace

Task<Result<>> fetch_later_schema(cluster::ClusterService& cluster, MetadataEpoch refused_epoch,
                                  Error error) {
  if (const Result<> status = co_await cluster.catch_up_with_voters(); !status) {
    // Drivers try another node after Unavailable, but not after Invalid.
    error.code = ErrorCode::unavailable;
    error.message += fmt::format(" (the schema may be outdated: {})", status.error().message);
  } else if (cluster.get_metadata()->get_epoch() != refused_epoch) {
    co_return Result<>();
  }
  error.retry_action = RetryAction::none;
  co_return std::unexpected(std::move(error));
}

// A RENAME succeeds only when all replicas of its keyspace have saved it.
Task<Result<>> fetch_missed_renames(cluster::ClusterService& cluster,
                                    const ReplicaMap& replica_map) {
  if (replica_map.get_range_replicas(0).empty() ||
      !replica_map.list_node_ranges(cluster.get_metadata()->get_local_node_id()).empty()) {
    co_return Result<>();
  }
  const Result<> status =
      co_await cluster.catch_up_with_any_node(select_live_replicas(cluster, replica_map));
  if (status) co_return status;
  co_return make_error(
      ErrorCode::unavailable,
      "this node is no replica of the keyspace, and no replica has confirmed its field names: {}",
      status.error().message);
}

}  // namespace widecore::cql
