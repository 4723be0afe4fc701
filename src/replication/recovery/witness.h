#pragma once

#include <map>
#include <optional>

#include "replication/recovery/recovery_context.h"

namespace widecore::replication {

// Lets the peers notice that they have lost writes. It durably records their disk positions about
// once a second, and less often while nothing is written. For the writes that a peer acknowledged
// since, it holds the catch-up cursors back, and sends them again if the peer restarts.
class Witness {
 public:
  explicit Witness(RecoveryContext& context) : context_(context) {}

  void start();

 private:
  struct Cursors {
    MonotonicTime capture_time;
    // The catch-up cursors of each core, by peer.
    std::vector<std::map<NodeId, storage::LogSequence>> by_core;
  };

  struct PeerState {
    bool is_being_observed = false;  // By the periodic loop.
    // The local positions and the peer's cursors at the last observation, if that found no change.
    LogPositions idle_progress;
    Semaphore observation_mutex{1};
    // Cursors from before this time describe an earlier process of the peer.
    MonotonicTime rewind_time = MonotonicTime::min();
    std::optional<MonotonicTime> down_time;
    // The local positions once the peer had been down for long: it acknowledged no later write.
    std::optional<LogPositions> outage_positions;
    std::optional<LogPositions> replay_limit;  // `outage_positions` at the peer's last restart.
    // Up to where the peer's present boot waits for a replay.
    std::optional<LogPositions> replay_positions;
  };

  Task<> run_observation_loop();
  void track_outage(NodeId peer, const LogPositions& local_positions);
  Task<> observe_in_background(NodeId peer, std::shared_ptr<const Cursors> cursors,
                               LogPositions progress);
  std::optional<DiskPosition> find_witnessed_position(NodeId peer) const;
  // `cursors` are from before the call.
  Task<Result<>> observe_peer(NodeId peer, std::shared_ptr<const Cursors> cursors);
  Task<std::shared_ptr<const Cursors>> capture_cursors();
  // Returns the last positions to be replayed.
  Task<LogPositions> rewind_cursors(NodeId peer, std::optional<LogPositions> last_positions);

  Task<Result<FenceResponse>> handle_fence(FenceRequest request);
  Task<Result<ReplayWaitResponse>> handle_replay_wait(ReplayWaitRequest request);
  Task<Result<std::vector<Loss>>> handle_delivery_wait(DeliveryWaitRequest request);
  // Waits until `peer` has the log up to `positions`.
  // Errors: not_ready: `deadline` has expired.
  Task<Result<>> wait_for_delivery(NodeId peer, LogPositions positions, MonotonicTime deadline);
  Task<bool> holds_on_any_core(bool (CatchUpService::*predicate)(NodeId) const, NodeId peer);

  RecoveryContext& context_;
  std::map<NodeId, PeerState> peers_;
};

}  // namespace widecore::replication
