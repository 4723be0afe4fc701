#include "replication/failover_load.h"

#include <map>
#include <set>

#include "model/replica_order.h"
#include "runtime/metrics.h"

namespace widecore::replication {
namespace {

// A replica has neither cached nor merged the keys that it takes over. See
// journal/measurements/failover-load.md.
constexpr double kDiskReadsPerMovedLookup = 2.2;

class FailoverPredictor {
 public:
  explicit FailoverPredictor(const cluster::ClusterService& cluster) : cluster_(cluster) {}

  // The maximum over all keyspaces.
  double get_lookup_ratio() {
    const auto metadata = cluster_.get_metadata();
    if (std::exchange(epoch_, metadata->get_epoch()) == metadata->get_epoch()) return lookup_ratio_;
    const auto& nodes = metadata->get_nodes();
    const NodeId local_node = metadata->get_local_node_id();
    const auto is_in_local_datacenter = [&](NodeId node) {
      return nodes[node].datacenter == nodes[local_node].datacenter;
    };
    lookup_ratio_ = 0;
    std::set<const ReplicaMap*> visited_maps;
    for (const auto& [name, keyspace] : metadata->get_schema().keyspaces) {
      const auto map = metadata->find_replica_map(name);
      if (map == nullptr || !visited_maps.insert(map.get()).second) continue;
      lookup_ratio_ = std::max(
          lookup_ratio_, compute_failover_lookup_ratio(*map, local_node, is_in_local_datacenter));
    }
    return lookup_ratio_;
  }

  // It never decreases, also if the ratio does.
  double count_predicted_disk_reads() {
    const double lookup_count = get_metric_value("widecore_coordinator_reads_total");
    moved_lookup_count_ +=
        get_lookup_ratio() * (lookup_count - std::exchange(lookup_count_, lookup_count));
    return get_metric_value("widecore_sstable_disk_reads_total") +
           kDiskReadsPerMovedLookup * moved_lookup_count_;
  }

 private:
  const cluster::ClusterService& cluster_;
  MetadataEpoch epoch_;
  double lookup_ratio_ = 0;
  double lookup_count_ = 0;
  double moved_lookup_count_ = 0;
};

}  // namespace

double compute_failover_lookup_ratio(const ReplicaMap& replica_map, NodeId node,
                                     const std::function<bool(NodeId)>& is_eligible) {
  double own_width = 0;
  std::map<NodeId, double> moved_width_by_peer;
  const std::span<const Token> tokens = replica_map.get_ring().get_tokens();
  for (const size_t range_index : replica_map.list_node_ranges(node)) {
    // A replacement has the tokens of the node that it replaces, which makes empty ranges.
    if (range_index != 0 && tokens[range_index - 1] == tokens[range_index]) continue;
    const size_t replica_count = replica_map.get_range_replicas(range_index).size();
    const RangeDivision division(replica_map.get_ring(), range_index, replica_count);
    for (size_t half_index = 0; half_index < 2 * replica_count; ++half_index) {
      const uint64_t offset = half_index * division.half_part_width;
      if (offset > division.max_offset) break;
      const ReplicaOrder order =
          get_replica_order(replica_map, static_cast<Token>(division.first_token + offset));
      std::vector<NodeId> replicas;
      for (size_t rank = 0; rank < replica_count && replicas.size() < 2; ++rank) {
        if (is_eligible(order.get_replica(rank))) replicas.push_back(order.get_replica(rank));
      }
      const auto width = static_cast<double>(division.half_part_width);
      if (!replicas.empty() && replicas[0] == node) own_width += width;
      if (replicas.size() == 2 && replicas[1] == node) moved_width_by_peer[replicas[0]] += width;
    }
  }
  if (own_width == 0 || moved_width_by_peer.empty()) return 0;
  return std::ranges::max(std::views::values(moved_width_by_peer)) / own_width;
}

void register_failover_metrics(const cluster::ClusterService& cluster) {
  const auto predictor = std::make_shared<FailoverPredictor>(cluster);
  register_metric_function("widecore_failover_lookup_ratio",
                           "The most lookups that the failure of one peer would add, relative to "
                           "the present ones.",
                           [predictor] { return predictor->get_lookup_ratio(); });
  register_metric_function("widecore_failover_disk_reads_total",
                           "An estimate of the disk reads if that peer had just failed.",
                           [predictor] { return predictor->count_predicted_disk_reads(); });
}

}  // namespace widecore::replication
