#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "cluster/cluster_metadata.h"
#include "model/features.h"
#include "runtime/metrics.h"
#include "server/node.h"
#include "simulation/framework/settings.h"

namespace widecore::simulation {

// Unmodified server::Node processes on simulated machines, and a machine for clients.
class SimulatedCluster {
 public:
  static constexpr std::string_view kDataDirectory = "/data";

  SimulatedCluster(Simulation& simulation, const Settings& settings);

  Simulation& get_simulation() { return simulation_; }
  size_t get_node_count() const { return members_.size(); }
  SimulatedMachine& get_machine(size_t index) { return *members_[index].machine; }
  SimulatedMachine& get_client_machine() { return client_machine_; }
  // Their names, which resolve to their present addresses.
  std::vector<std::string> list_hosts() const;
  // Whether `node` is, or was before its removal, the node with `index`.
  bool is_same_node(const cluster::NodeInfo& node, size_t index) const;
  // With address faults, nodes have the setting host_id, so that they survive a move without data.
  bool has_configured_host_id(size_t index) const { return members_[index].host_id.has_value(); }

  // Adds and starts a node, and returns its index.
  size_t add_node(std::optional<size_t> replaced_node);
  // Like add_node(), at the address of the unused machine `address_owner`.
  size_t add_node_at(SimulatedMachine& address_owner, bool has_configured_host_id);
  // Returns a machine like that of the node, with a new address and an empty disk.
  SimulatedMachine& add_spare_machine(size_t index);
  // Makes `machine` that of the node. The process of the former one goes on as a copy.
  void replace_machine(size_t index, SimulatedMachine& machine);
  // Starts a process with the settings of the node, of which the cluster keeps no track.
  void start_copy(size_t index, SimulatedMachine& machine);
  // Starts such a process without a host id, which shares only the settings with the node.
  void start_stranger(size_t index, SimulatedMachine& machine);
  uint16_t get_max_feature_level(size_t index) const { return members_[index].max_feature_level; }
  // Requires that the node is stopped.
  void set_max_feature_level(size_t index, uint16_t level) {
    members_[index].max_feature_level = level;
  }
  // Stops the node for good.
  void retire_node(size_t index);
  bool is_active(size_t index) const { return !members_[index].is_retired; }
  std::vector<size_t> list_active_nodes() const;

  // Does nothing if the node's process runs or the node is retired.
  void start_node(size_t index);
  void start_all_nodes();
  // While a node is stopped, ends the waits of moved nodes for it, as an operator would.
  void force_takeovers_beside_stopped_nodes();
  // Has the effect of accept-data-loss on a node whose start waits for it, if its wait reason
  // starts with `reason_prefix`.
  void force_takeover(size_t index, std::string_view reason_prefix = {});
  // Ends the waits of rebooted nodes for one that will not return, as an operator would.
  void confirm_disks_beside_lost_nodes();
  // Sends SIGTERM.
  void terminate_node(size_t index);
  // Ends the waits of restarted voters for a Raft state that is lost, as an operator would.
  void confirm_disks_beside_lost_voters();
  void reset_internode_connections(size_t index);
  // Blocks the links between one node and all others, including those that are added later.
  void isolate_node(size_t index);
  void end_isolations();
  bool is_isolated(size_t index) const { return isolated_nodes_.contains(index); }

  bool is_serving(size_t index) const;
  // It answers as a witness, which a joining node does too, and was not told to terminate.
  bool is_witness(size_t index) const;
  // The newest metadata of any node does not list it: it waits for admission, or was removed.
  bool is_non_member(size_t index) const;
  // Its ids that the newest metadata lists as removed, or as being removed.
  std::set<NodeId> list_removed_ids(size_t index) const;
  // The id of its running process, once that has started its services.
  std::optional<NodeId> find_node_id(size_t index) const;
  // All serving nodes consider it up.
  bool is_up_everywhere(size_t index) const;
  // Verified by its witnesses.
  bool is_verified(size_t index) const;
  // Serving, verified, and without a range to copy.
  bool has_recovered(size_t index) const;
  // Requires is_serving(). The node's functions must be called on its machine.
  server::Node& get_node(size_t index) { return *members_[index].node; }
  const server::CoreServices& get_first_core(size_t index) const {
    return *members_[index].first_core;
  }
  // Spawns `task` on every core of the node, if it is serving.
  void spawn_on_cores(size_t index, const std::function<Task<>(server::CoreServices&)>& task);

  // Starts to flush the memtables and to empty the row caches, if the node is serving.
  void evict_cached_rows(size_t index);
  // Runs `operation` on every core of a serving node. Errors: the first of a core.
  Result<> run_on_stores(size_t index, Task<Result<>> (storage::Store::*operation)());
  // Sums a metric over the cores of a running node.
  double read_metric(size_t index, std::string_view name, const MetricLabels& labels = {});

 private:
  struct Member {
    SimulatedMachine* machine = nullptr;
    server::Node* node = nullptr;  // Of the current process, once that has run.
    const server::CoreServices* first_core = nullptr;
    std::optional<size_t> replaced_node;
    bool is_retired = false;
    // As of the last confirm_disks_beside_lost_voters().
    std::shared_ptr<std::string> cluster_problems = std::make_shared<std::string>();
    bool is_terminating = false;
    std::optional<Uuid> host_id{};
    Duration start_time{};
    uint16_t max_feature_level = kLatestFeatureLevel;
  };

  void add_machine(uint32_t core_count);
  MachineOptions make_machine_options(std::string name, IpAddress address,
                                      uint32_t core_count) const;
  size_t declare_node();
  // Null unless the node has started its recovery service.
  const server::CoreServices* find_started_services(size_t index) const;
  const cluster::ClusterMetadata* find_newest_metadata() const;
  const cluster::NodeInfo* find_participant(const cluster::ClusterMetadata& metadata,
                                            size_t index) const;
  server::Configuration make_configuration(size_t index) const;
  void start_untracked_process(size_t index, SimulatedMachine& machine,
                               std::optional<Uuid> host_id);

  Simulation& simulation_;
  const Settings& settings_;
  std::deque<Member> members_;
  SimulatedMachine& client_machine_;
  std::set<size_t> isolated_nodes_;
  size_t spare_machine_count_ = 0;
  bool has_founder_started_ = false;
};

}  // namespace widecore::simulation
