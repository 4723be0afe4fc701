#pragma once

#include <functional>
#include <set>

#include "cluster/membership/failure_detector.h"
#include "cluster/metadata_log/voter_recovery.h"

namespace widecore::cluster {

// Performs the I/O of a VoterRecovery: it asks the other voters whether the Raft state with which
// this process started was rolled back.
class RaftWitnesses {
 public:
  // `record` is the present one of the local server.
  RaftWitnesses(VoterRecovery& recovery, const RaftRecord& record, Transport& transport,
                MetadataReplica& replica, const FailureDetector& failure_detector)
      : recovery_(recovery),
        record_(record),
        transport_(transport),
        replica_(replica),
        failure_detector_(failure_detector) {}

  // Ends when the state is verified and all witnesses have answered, or the server has another id.
  Task<> run_recovery(std::function<void()> on_phase_change);
  // Serves a request that has WitnessRequest::relay_target.
  Task<Result<WitnessResponse>> relay_request(WitnessRequest request);

 private:
  struct RequestStatus {
    bool is_running = false;
    bool has_completed = false;   // At least once.
    bool is_unreachable = false;  // The last request got no response.
  };

  // Whether the recovery must wait for `witness` even if the other answers suffice.
  bool is_pending(NodeId witness);
  Task<> ask_witness(NodeId witness);
  std::optional<NodeId> choose_relay() const;
  Task<Result<WitnessResponse>> send_request(NodeId node, WitnessRequest request);

  VoterRecovery& recovery_;
  const RaftRecord& record_;
  Transport& transport_;
  MetadataReplica& replica_;
  const FailureDetector& failure_detector_;
  std::map<NodeId, RequestStatus> requests_;
  MonotonicTime start_time_;
  ConditionVariable request_completed_;
};

// Before Feature::strict_verification, the answer of one voter suffices if that can have missed no
// commit. This class infers that from the failures that the local node has seen.
class VoterFailureTracker {
 public:
  VoterFailureTracker(NodeId local_node_id, const MetadataReplica& replica,
                      const FailureDetector& failure_detector)
      : local_node_id_(local_node_id), replica_(replica), failure_detector_(failure_detector) {}

  // Must be called at each tick of the local server.
  void track_voter_failures(bool has_leader);
  // Whether a majority of the voters has failed since the local server last had a leader. It may
  // have been cut off from them instead, so it cannot tell that one of them was not rolled back.
  // The same holds for the voters that were up before a pause of this process.
  bool may_have_missed_commits() const;

 private:
  bool has_missed_ticks() const;

  const NodeId local_node_id_;
  const MetadataReplica& replica_;
  const FailureDetector& failure_detector_;
  std::set<NodeId> up_voters_;          // At the last tick.
  std::set<NodeId> unobserved_voters_;  // See may_have_missed_commits().
  std::optional<MonotonicTime> last_tick_time_;
  int stale_leader_tick_count_ = 0;  // While positive, the leader may be one from before a pause.
};

}  // namespace widecore::cluster
