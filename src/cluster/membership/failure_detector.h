#pragma once

#include <set>
#include <vector>

#include "cluster/cluster_options.h"
#include "cluster/metadata_log/metadata_replica.h"

namespace widecore::cluster {

// SWIM-style failure detection and gossip, on core 0. A node probes and forwards news to a fixed
// number of neighbors, so its traffic and its connections do not grow with the cluster. Gossip also
// carries the metadata epoch, which is how nodes outside the Raft group follow the log.
// See journal/design/failure-detection.md.
class FailureDetector {
 public:
  FailureDetector(const FailureDetectorOptions& options, NodeId local_node_id, Transport& transport,
                  MetadataReplica& replica, CorePublisher& publisher);

  // All peers are down until they are heard of. `on_different_addresses` is called for each
  // message of a peer that has other address claims.
  void start(std::function<void(const rpc::Endpoint&)> on_different_addresses);

  // Exchanges entries with the neighbors, and completes when the result is on all local cores.
  Task<> announce_liveness(Liveness liveness);
  // Gossips the local schema version and epoch. See MetadataReplica::Listener.
  void announce_metadata(const Schema& schema, uint64_t saved_change_count);

  // Whether the node is known to have a schema with at least `change_count` on all cores and on
  // disk.
  bool has_schema(NodeId id, uint64_t change_count) const;
  // The greatest count for which has_schema() holds for every node whose removal is not final.
  uint64_t get_min_change_count() const;
  // Waits until every participant that is up and not suspected uses a schema with at least
  // `change_count`, saved or not, or until `deadline`.
  Task<> wait_for_schema_agreement(uint64_t change_count, MonotonicTime deadline);
  // Waits until has_schema() holds for a majority of the voters. Returns false if `deadline`
  // expires first.
  Task<bool> wait_for_saved_schema(uint64_t change_count, MonotonicTime deadline);

  bool is_node_up(NodeId id) const;
  // Whether a probe of the node has failed, and the node has not refuted that suspicion.
  bool is_node_suspected(NodeId id) const;
  // Whether the last news of the node is its own announcement of a planned stop.
  bool has_announced_stop(NodeId id) const;
  // Zero for a node that is up.
  Duration get_downtime(NodeId id) const;

 private:
  static constexpr size_t kNeighborCount = 6;
  static constexpr size_t kIndirectProbeCount = 2;

  struct Member {
    GossipEntry entry;  // Version 0 until the node is heard of.
    NodeStatus status;
    std::optional<MonotonicTime> down_time;
    // Counted in probe periods, so that a pause of the local process expires no suspicion.
    uint32_t remaining_suspicion_periods = 0;
  };

  // Like has_schema(), saved or not. `change_count` must not exceed that of the local schema.
  bool uses_schema(NodeId id, uint64_t change_count) const;
  Task<> run_probe_loop();
  Task<> run_gossip_loop();
  void expire_suspicions();
  Task<> probe_neighbor(NodeId target);
  Task<Result<>> exchange_entries(NodeId target);
  ProbeResponse answer_probe(const rpc::Endpoint& source, const ProbeRequest& request);
  void merge_gossip(const rpc::Endpoint& source, const GossipMessage& gossip);

  const GossipEntry& get_local_entry() const { return members_[local_node_id_].entry; }
  uint64_t get_change_count(NodeId id) const;
  void merge_entry(const GossipEntry& entry);
  void store_entry(const GossipEntry& entry);
  void update_local_entry(GossipEntry entry, uint64_t superseded_version);
  void set_status(NodeId id, const NodeStatus& status);
  uint32_t count_suspicion_periods() const;
  Member& get_member(NodeId id);
  std::vector<GossipEntry> list_entries() const;
  // With `skips_down_nodes`, the next node that is up stands in for a neighbor that is down.
  std::vector<NodeId> list_neighbors(bool skips_down_nodes) const;
  bool is_removed(NodeId id) const;
  rpc::Endpoint get_endpoint(NodeId id) const;
  GossipMessage make_gossip(std::vector<GossipEntry> entries = {}) const;

  const FailureDetectorOptions options_;
  const NodeId local_node_id_;
  Transport& transport_;
  MetadataReplica& replica_;
  CorePublisher& publisher_;
  std::function<void(const rpc::Endpoint&)> on_different_addresses_;
  const MonotonicTime start_time_ = get_monotonic_time();
  std::vector<Member> members_;  // By NodeId. It may be shorter or longer than the topology.
  uint64_t digest_ = 0;          // The XOR of the hashes of all entries.
  std::set<NodeId> unsent_nodes_;
  Event state_changed_;
  ConditionVariable status_changed_;
};

}  // namespace widecore::cluster
