#pragma once

#include <functional>
#include <map>
#include <set>

#include "convergence/recovery/recovery_context.h"

namespace widecore::convergence {

// Lets a witness that has started while a peer is down continue the observation of another witness,
// whose writes it has all received. The peer then does not need that other one after its start.
class WitnessHandover {
 public:
  // Completes when the node has all writes that the local one has logged for it.
  using DeliveryWait = std::function<Task<Result<>>(NodeId)>;

  explicit WitnessHandover(RecoveryContext& context) : context_(context) {}

  void start(DeliveryWait wait_for_delivery);
  // Asks each of `sources`, until it has answered once, about the other `neighbors` that this
  // ObservationRun has not observed, or so briefly that their disks may not show the run. The
  // result completes with the requests.
  WaitGroup& request_handovers(const std::set<NodeId>& neighbors, const std::set<NodeId>& sources);
  void record_observation(NodeId peer, const DiskPosition& position);
  std::vector<InheritedObservation> list_inherited_observations(NodeId peer);
  // The first call of each ObservationRun in which the disk is verified records `neighbors`. After
  // a pause or isolation they may be outdated, so it records those of the metadata log instead, and
  // the next call retries if the log has no quorum.
  void record_initial_neighbors(const std::set<NodeId>& neighbors);
  // Whether this run began before the node shared a range with `peer`, and so needs no handover.
  bool is_new_neighbor(NodeId peer);

 private:
  struct ObservationInterval {
    MonotonicTime first_time;
    MonotonicTime last_time;
  };

  struct RunState {
    uint64_t pause_count = 0;
    std::optional<std::set<NodeId>> initial_neighbors;
    bool is_catching_up = false;  // While record_neighbors_after_catch_up() runs.
    std::map<NodeId, ObservationInterval> observed_peers;
    std::map<NodeId, std::set<NodeId>> requested_peers_by_source;
    std::map<NodeId, std::vector<InheritedObservation>> observations_by_peer;
  };

  // A pause of the process replaces the state.
  std::shared_ptr<RunState> get_run_state();
  Task<> record_neighbors_after_catch_up(std::shared_ptr<RunState> run);
  Task<> request_handover(NodeId source, std::vector<NodeId> peers);
  Task<Result<HandoverRequest::Response>> handle_handover(HandoverRequest request);

  RecoveryContext& context_;
  DeliveryWait wait_for_delivery_;
  std::shared_ptr<RunState> run_state_ = std::make_shared<RunState>();
  WaitGroup requests_;
};

}  // namespace widecore::convergence
