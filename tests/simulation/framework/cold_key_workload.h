#pragma once

#include <map>
#include <set>
#include <vector>

#include "client/connection.h"
#include "model/consistency_level.h"
#include "simulation/framework/simulated_cluster.h"

namespace widecore::simulation {

// Writes each partition of a table of its own once. On the few partitions of Workload,
// the next write or read repair hides a missing copy within milliseconds; here nothing does.
// Ownership: core 0 of the client machine.
class ColdKeyWorkload {
 public:
  ColdKeyWorkload(SimulatedCluster& cluster, const Settings& settings)
      : cluster_(cluster), settings_(settings) {}

  static std::string get_schema_statement(const Settings& settings);

  // Writes some keys at ALL, which therefore no replica may ever lack. Later ones use QUORUM.
  Task<bool> write_initial_keys();
  // From now on, whenever the NodeProgress of a node changes, keys are read and written through
  // that node, and its own store is checked. The repair after a transition would hide a wrong copy.
  void start_monitoring();
  // Starts to write new keys through `node` or a random one, and to read some whose writes have
  // failed.
  void start_writes(int key_count, std::optional<size_t> node = {});
  // Starts reads and writes through a second process of `node`.
  void start_requests_to_copy(size_t node, const IpAddress& address);
  // The store of `node` counts as no replica while a copy may have superseded its process. Quorum
  // reads through either process are still checked.
  void set_superseded_node(std::optional<size_t> node) { superseded_node_ = node; }

  // Reads the store of each replica. All nodes must have recovered, and no transition may run.
  // Errors: internal: a replica lacks an acknowledged key.
  Result<> check_all_replicas();
  // The first violation that monitoring has found.
  const Result<>& get_verdict() const { return verdict_; }

 private:
  // Changes at each step of a restart, a reconnection, a rebuild or a transition.
  struct NodeProgress {
    bool is_serving = false;
    MetadataEpoch topology_epoch;
    bool is_verified = false;
    size_t lost_span_count = 0;
    size_t live_node_count = 0;
    bool operator==(const NodeProgress&) const = default;
  };
  struct AcknowledgedKey {
    int32_t key = 0;
    Duration time{};
    MetadataEpoch topology_epoch;  // The newest of any node at that time.
    bool is_from_read = false;

    // Whether a quorum of the newest placement that reads use must have the key.
    bool is_required_in(const cluster::Topology& topology) const;
  };

  NodeProgress get_progress(size_t node) const;
  Task<> monitor_nodes();
  Task<> send_requests(size_t node, int read_count, int write_count,
                       std::optional<IpAddress> address = {});
  Task<> write_new_key(client::Connection& connection);
  void acknowledge_key(int32_t key, bool is_from_read);
  Task<> read_acknowledged_key(client::Connection& connection, size_t node);
  // A key that a quorum read has returned counts as acknowledged.
  Task<> read_unacknowledged_key(client::Connection& connection);
  void start_store_check(size_t node);
  // Returns the number of rows in the result.
  Task<Result<size_t>> execute_query(client::Connection& connection, std::string text,
                                     ConsistencyLevel consistency) const;
  // These run on a core of `node`. The latter returns the indexes of keys that the core would serve
  // and lacks. It reads the initial keys, the last `recent_key_count`, and a sample of the others.
  Task<> check_store(size_t node);
  Task<std::vector<size_t>> list_missing_keys(size_t node, size_t recent_key_count);
  Result<> report_missing_key(size_t index, const std::set<size_t>& nodes) const;

  SimulatedCluster& cluster_;
  const Settings& settings_;
  int32_t next_key_ = 0;
  std::vector<AcknowledgedKey> acknowledged_keys_;
  std::vector<int32_t> unacknowledged_keys_;
  // By topology epoch and index of the key.
  std::map<std::pair<MetadataEpoch, size_t>, std::set<size_t>> lacking_nodes_;
  std::optional<size_t> superseded_node_;
  Result<> verdict_;
};

}  // namespace widecore::simulation
