#pragma once

#include <set>

#include "cluster/metadata_log/metadata_replica.h"

namespace widecore::cluster {

// Nodes whose metadata logs have diverged refuse each other's requests. This reports such peers,
// and ends the process if they are a majority of the voters, or if a recovery of the quorum has
// replaced the local log. It runs on core 0.
class ForkDetector {
 public:
  ForkDetector(rpc::RpcService& rpc, const MetadataReplica& replica);

  // Describes each diverged member. The texts follow the local node's name.
  std::vector<std::string> list_problems() const;

 private:
  void record_comparison(const rpc::Endpoint& peer, const rpc::LogHistory& history,
                         bool has_conflict);
  // `other_log` completes "has diverged from".
  void exit_as_diverged(std::string_view other_log);

  const MetadataReplica& replica_;
  std::set<Uuid> diverged_host_ids_;
  bool is_exiting_ = false;
};

}  // namespace widecore::cluster
