#pragma once

#include "replication/multi_read/local_multi_reader.h"
#include "replication/replica/request_gate.h"
#include "replication/replication_metrics.h"
#include "replication/routing/replica_selector.h"

namespace widecore::replication {

// Splits a MultiRead into *parts*, one for each of a few nodes that together are replicas of all
// its keys. It only routes: the owning core of a replica coordinates each key as a single read.
// The keys of a part that fails or is late go to other replicas, and finally through the routing of
// single reads. One instance per core. See journal/design/multi-partition-reads.md.
class MultiReadCoordinator {
 public:
  MultiReadCoordinator(const ReplicationOptions& options, cluster::ClusterService& cluster,
                       ReplicaDirectory& directory, RequestGate& gate, ReplicaSelector& selector,
                       LocalMultiReader& local_reader, ReplicationMetrics& metrics)
      : options_(options),
        cluster_(cluster),
        directory_(directory),
        gate_(gate),
        selector_(selector),
        local_reader_(local_reader),
        metrics_(metrics) {}

  // The contract is that of Coordinator::read_partitions().
  Task<> read_partitions(MultiRead& read);

 private:
  class Round;

  // In descending order of preference.
  enum class NodeHealth : uint8_t { healthy, suspect, unusable };

  // The core of `node` that receives the parts of this core.
  Replica& get_destination(NodeId node);
  NodeHealth get_node_health(NodeId node, MonotonicTime now);
  // Makes `node` suspect for some time.
  void avoid_node(NodeId node, MonotonicTime now);
  Duration get_hedge_delay(Duration timeout, MonotonicTime now) const;

  const ReplicationOptions& options_;
  cluster::ClusterService& cluster_;
  ReplicaDirectory& directory_;
  RequestGate& gate_;
  ReplicaSelector& selector_;
  LocalMultiReader& local_reader_;
  ReplicationMetrics& metrics_;
  // Separate from those of `selector_`, because a part takes longer than one read.
  LatencyTracker part_latencies_;
  std::vector<MonotonicTime> avoidance_end_times_;  // By node id.

  Counter& multi_reads_ = register_counter("widecore_coordinator_multi_reads_total",
                                           "Reads of several partitions that arrived here.");
  Counter& sent_parts_ =
      register_counter("widecore_coordinator_multi_read_parts_total",
                       "Messages that passed keys of multi-partition reads to other nodes.");
  Counter& single_keys_ =
      register_counter("widecore_coordinator_multi_read_single_keys_total",
                       "Keys of multi-partition reads that were routed one by one.");
};

}  // namespace widecore::replication
