#pragma once

#include <map>

#include "convergence/recovery/witness.h"

namespace widecore::convergence {

// Verifies the peers for the PeerVerification of each core: when a core first needs one, and again
// whenever the peer may have restarted. One instance per node, on core 0.
class PeerVerifier {
 public:
  PeerVerifier(RecoveryContext& context, Witness& witness) : context_(context), witness_(witness) {}

  // Call once the recovery state is loaded, before the node connects to any other.
  Task<> enable_verification();
  // Call once the node has cluster metadata.
  Task<> start();
  // Completes when one attempt has ended for each neighbor that was up at start(), or at
  // `deadline`.
  Task<> wait_for_first_attempts(MonotonicTime deadline);

 private:
  struct PeerState {
    bool is_requested = false;
    bool is_running = false;
    Event state_changed;  // A further request, or a change of liveness.
    Event has_attempted;
  };

  void request_verification(NodeId peer);
  Task<> run_verification(NodeId peer);
  Task<Result<>> verify_peer(NodeId peer);

  RecoveryContext& context_;
  Witness& witness_;
  Event has_started_;
  std::map<NodeId, PeerState> peers_;
  std::vector<NodeId> first_peers_;
};

}  // namespace widecore::convergence
