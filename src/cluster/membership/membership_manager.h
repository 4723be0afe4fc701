#pragma once

#include <map>

#include "cluster/membership/address_tracker.h"
#include "cluster/membership/failure_detector.h"
#include "cluster/metadata_log/raft_driver.h"

namespace widecore::cluster {

// The leader's duties: admits nodes and keeps the set of voters healthy. It runs on core 0 of every
// node, and is idle unless that node leads.
class MembershipManager {
 public:
  MembershipManager(const ClusterOptions& options, Transport& transport, RaftDriver& raft,
                    MetadataReplica& replica, FailureDetector& failure_detector,
                    AddressTracker& address_tracker)
      : options_(options),
        transport_(transport),
        raft_(raft),
        replica_(replica),
        failure_detector_(failure_detector),
        address_tracker_(address_tracker) {}

  void start();

 private:
  Task<Result<MetadataState>> admit_node(JoinRequest request);
  Result<> check_admissible(const JoinRequest& request, const MetadataState& state) const;
  Task<Result<>> check_takeover_by_address(const JoinRequest& request) const;
  Task<> fetch_address_claims(NodeId predecessor);
  Task<Result<>> admit_waiting_nodes();
  Task<> run_voter_loop();

  const ClusterOptions& options_;
  Transport& transport_;
  RaftDriver& raft_;
  MetadataReplica& replica_;
  FailureDetector& failure_detector_;
  AddressTracker& address_tracker_;
  // The nodes that asked to join while an admission was running. They share the next entry.
  std::map<SocketAddress, JoinRequest> waiting_nodes_;
  Semaphore admission_mutex_{1};
  MonotonicTime next_admission_time_;
};

// Checks that `node` has the settings with which it became `member`.
// Errors: invalid_configuration.
Result<> check_settings_unchanged(const NodeInfo& member, const NodeInfo& node);

}  // namespace widecore::cluster
