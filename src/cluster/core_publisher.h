#pragma once

#include <deque>
#include <map>
#include <vector>

#include "cluster/cluster_service.h"
#include "cluster/metadata_log/metadata_state.h"
#include "runtime/cross_core.h"
#include "runtime/synchronization.h"

namespace widecore::cluster {

struct Publication {
  MetadataState state;
  std::set<TableId> blocked_tables;
  uint64_t address_revision = 0;
};

// Copies the metadata and the node statuses from core 0 to the ClusterService of every core.
class CorePublisher {
 public:
  CorePublisher(std::vector<ClusterService*> services_by_core, NodeId local_node_id)
      : services_by_core_(std::move(services_by_core)),
        local_node_id_(local_node_id),
        cores_(services_by_core_.size()) {}

  // These complete when all cores have their arguments. Calls must not overlap.
  Task<> publish_metadata(const MetadataState& state, const std::set<TableId>& blocked_tables);
  Task<> publish_blocked_tables(const std::set<TableId>& blocked_tables);
  const std::set<TableId>& get_blocked_tables() const {
    return services_by_core_[0]->blocked_tables_;
  }
  // Call while one of those two waits for a core. Starts to publish `publication`, which must not
  // be older than their arguments, to the cores that have finished. Core 0 may accept a node at a
  // new address only after all others, so it exchanges no data with that node until then.
  void publish_to_idle_cores(const std::shared_ptr<const Publication>& publication);
  // From that until the next publish_metadata().
  bool has_partial_publication() const { return has_partial_publication_; }
  // Until this call, the cores exchange only control messages with other nodes. They must have
  // metadata.
  Task<> admit_peers();

  // Publishes `status` in the background.
  void update_status(NodeId id, const NodeStatus& status);
  // Completes when all cores have the earlier updates, or at `deadline`.
  Task<> flush_statuses(MonotonicTime deadline = kNoDeadline);

 private:
  // What core 0 tracks for each core, so that a frozen one delays no other.
  struct CoreState {
    Semaphore metadata_mutex{1};
    std::weak_ptr<const Publication> partial_publication;
    bool has_partial_publication = false;  // Since the start of the last publish_metadata().
    std::map<NodeId, NodeStatus> pending_statuses;
    Semaphore status_mutex{1};
  };

  bool has_new_addresses(const Topology& topology) const;
  Task<> publish_addresses(std::shared_ptr<const Topology> topology);
  // Adds the nodes of `topology` that have joined to `first_core_addresses_`. Returns false,
  // without a change, if banning the moved nodes would not keep core 0 from a process that is new.
  bool add_joined_nodes(const Topology& topology);
  Task<> publish_to_core(CoreId core, const MetadataState& state,
                         const std::set<TableId>& blocked_tables);
  template <typename Function>
  Task<> update_core(CoreId core, Function function);
  template <typename Function>
  Task<> update_all_cores(Function function);
  // Runs on the core that receives the arguments.
  Task<> install_metadata(const MetadataState& state, const std::set<TableId>& blocked_tables);
  Task<> flush_core_statuses(CoreId core);

  std::vector<ClusterService*> services_by_core_;
  NodeId local_node_id_;
  std::deque<CoreState> cores_;
  bool has_partial_publication_ = false;
  // All cores have these addresses, or later ones.
  std::shared_ptr<const Topology> common_addresses_;
  // What core 0 may accept: those, and the first published address of each further node.
  Topology first_core_addresses_;
};

}  // namespace widecore::cluster
