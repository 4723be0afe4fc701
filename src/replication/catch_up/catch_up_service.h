#pragma once

#include <set>

#include "replication/catch_up/cursor_file.h"
#include "replication/coordinator.h"
#include "replication/coordinator_context.h"

namespace widecore::replication {

// Makes every write in this core's commit log reach the other replicas. It keeps the peers' cursors
// durable, retains the log for them within a quota, starts replays, and requests a repair for what
// was dropped. One instance per core; its tasks start at construction.
class CatchUpService {
 public:
  explicit CatchUpService(CoordinatorContext& context);

  void set_repair_function(Coordinator::RepairFunction repair_with_peer) {
    repair_with_peer_ = std::move(repair_with_peer);
  }

 private:
  Task<> run_service();
  Task<Result<>> recover_pending_writes(LogSequence end_sequence);
  void mark_all_peers_for_repair(std::string_view reason);
  void start_peer_tasks();
  Task<> run_replay(NodeId peer);
  Task<> run_repair(NodeId peer);
  Task<> run_checkpoint_loop();
  Task<> enforce_quota();
  CursorState capture_state();

  CoordinatorContext& context_;
  DeliveryTracker& deliveries_;
  const std::string path_;
  // The records below it are from earlier processes.
  const LogSequence start_sequence_;
  Coordinator::RepairFunction repair_with_peer_;
  std::set<NodeId> replaying_peers_;
  std::set<NodeId> repairing_peers_;
};

}  // namespace widecore::replication
