#pragma once

#include <map>
#include <optional>
#include <set>

#include "convergence/recovery/disk_checker.h"
#include "convergence/recovery/recovery_context.h"
#include "replication/catch_up/catch_up_service.h"

namespace widecore::convergence {

// Lets the peers notice that they have lost writes. It durably records their disk positions about
// once a second, and less often while nothing is written. For the writes that a peer acknowledged
// since, it holds the catch-up cursors back, and sends them again if the peer restarts.
class Witness {
 public:
  Witness(RecoveryContext& context, DiskChecker& checker) : context_(context), checker_(checker) {}

  // Answers fences until start(), which a changed core count delays until the metadata has it.
  void register_startup_handler();
  void start();
  // Call before a planned stop. It exchanges observations with the peers that are up and saves the
  // cursors, so that the next start replays only later writes. It waits for a bounded time.
  Task<> prepare_stop();
  // Completes when `peer` has noticed any loss of what this node has witnessed, and has been sent
  // the later writes if it has restarted. Errors: those of the call. not_ready: the replay is long.
  Task<Result<>> observe_and_replay(NodeId peer);

 private:
  struct Cursors {
    MonotonicTime capture_time;
    std::vector<replication::CursorSnapshot> by_core;
  };

  struct PeerState {
    bool is_being_observed = false;  // By the periodic loop.
    // The local positions and the peer's cursors at the last observation, if that found no change.
    LogPositions idle_progress;
    Semaphore observation_mutex{1};
    // The end of the first failed observation since the last successful one.
    std::optional<MonotonicTime> first_failure_time;
    // From before the last observation, until that is saved.
    std::shared_ptr<const Cursors> unconfirmed_cursors;
    bool is_confirming = false;
    WaitGroup confirmation;
    // Cursors from before this time describe an earlier process of the peer.
    MonotonicTime rewind_time = MonotonicTime::min();
    // The local positions at the last rewind for the peer's present boot. Empty if there was none.
    LogPositions rewound_positions;
    bool has_requested_replay = false;
    std::set<NodeId> relayed_sources;  // Their writes are in the replay for the present boot.
  };

  Task<> run_observation_loop();
  Task<> exchange_final_observations();
  Task<> observe_in_background(NodeId peer, std::shared_ptr<const Cursors> cursors,
                               LogPositions progress);
  std::optional<DiskPosition> find_witnessed_position(NodeId peer) const;
  Task<Result<ObservationResponse>> request_position(NodeId peer);
  // `cursors` are from before the call. The observation is saved in the background if that is slow.
  Task<Result<>> observe_peer(NodeId peer, std::shared_ptr<const Cursors> cursors);
  // Like observe_peer(), without waiting for the save.
  Task<Result<>> record_observation(NodeId peer, std::shared_ptr<const Cursors> cursors);
  // Whether `peer` is down, or is up by indirect probes while its observations fail.
  bool is_peer_absent(NodeId peer);
  Task<> save_and_confirm(NodeId peer);
  Task<std::shared_ptr<const Cursors>> capture_cursors();
  // Covers the records after PeerState::rewound_positions. The caller holds `observation_mutex`.
  Task<> rewind_cursors(NodeId peer);

  Task<> fence_peer_acknowledgements(NodeId peer);
  // Runs `wait`, which completes after a sync of the commit logs.
  Task<> track_log_wait(Task<> wait);
  // Errors: replica_failure: a wait of track_log_wait() has lasted for too long.
  Result<> check_log_progress() const;

  Task<Result<AcknowledgementFenceResponse>> handle_startup_fence(
      AcknowledgementFenceRequest request);
  Task<Result<AcknowledgementFenceResponse>> decline_fence(NodeId peer, Error reason);
  Task<Result<ReplayWaitResponse>> handle_relay(RelayRequest request);
  Task<Result<WitnessReport>> handle_report(WitnessReportRequest request);
  Task<Result<AcknowledgementFenceResponse>> handle_acknowledgement_fence(
      AcknowledgementFenceRequest request);
  Task<Result<ReplayWaitResponse>> handle_replay_wait(ReplayWaitRequest request);
  Task<Result<std::vector<Loss>>> handle_delivery_wait(DeliveryWaitRequest request);
  // Errors: not_ready: `deadline` has expired.
  Task<Result<>> wait_on_all_cores(
      std::function<bool(const replication::CatchUpService&)> is_delivered, MonotonicTime deadline);
  Task<bool> is_disk_full();
  Task<Result<>> wait_for_restart_replay(NodeId peer, MonotonicTime deadline);
  Task<bool> holds_on_any_core(bool (replication::CatchUpService::*predicate)(NodeId) const,
                               NodeId peer);

  RecoveryContext& context_;
  DiskChecker& checker_;
  std::map<NodeId, PeerState> peers_;
  std::set<NodeId> neighbors_;  // As of the last period.
  std::multiset<MonotonicTime> log_wait_start_times_;
  WaitGroup final_observations_;
  bool has_started_ = false;
  std::optional<MonotonicTime> first_startup_fence_time_;
};

}  // namespace widecore::convergence
