#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/uuid.h"
#include "model/features.h"
#include "runtime/clock.h"
#include "runtime/socket_address.h"

namespace widecore::cluster {

struct FailureDetectorOptions {
  // A node probes one peer in each period, whatever the size of the cluster.
  Duration probe_period = 200ms;
  Duration probe_timeout = 500ms;
  // A suspected node is marked down unless it refutes the suspicion within this time. The time
  // grows with the logarithm of the size from 100 nodes, and has doubled at 1,000.
  Duration suspicion_timeout = 2s;
};

struct ClusterOptions {
  // Holds the node's identity and the metadata. It is created if it is missing.
  std::string directory;
  std::string cluster_name;
  std::optional<Uuid> cluster_id;  // If set, the node founds no cluster, and joins only this one.
  // Internode addresses. A new cluster forms once all of them run; afterwards one is enough. An
  // empty list stands for the node's own address.
  std::vector<SocketAddress> seeds;
  // What `seeds` were resolved from, if anything. A name may resolve to another address later.
  std::vector<std::string> seed_names;
  // If set, the node has this host id. Without data, it is then the member with that id, or else a
  // new one. Otherwise a node without data is the member with its address and its machine.
  std::optional<Uuid> host_id;
  SocketAddress client_address;
  // When the node first joins, it takes over the tokens of the dead node with this address.
  std::optional<SocketAddress> replaced_address;
  std::optional<Uuid> replaced_host_id;  // Instead of `replaced_address`.
  // Set if the name of `replaced_address` could not be resolved. A member does not need it; any
  // other node fails to start with this error.
  std::optional<Error> resolution_error;
  // Set if `seeds` lacks one of `seed_names`. A new node fails to start with this error unless
  // another seed has a cluster.
  std::optional<Error> unresolved_seed_error;
  // Whether the stores have rows. Their table ids belong to some cluster, so a node without
  // metadata then neither founds a cluster nor joins as a new member.
  bool has_stored_data = false;
  // The node founds a cluster only after StartProgress::permit_founding().
  bool needs_founding_permission = false;
  // The position file of the last process may exist where this one cannot invalidate it. The start
  // then counts as a move.
  bool has_hidden_position_file = false;
  bool allows_fields_after_recovery = false;  // Skips check_no_lost_field_is_reused().
  // Every start ends the wait for other voters as ClusterService::confirm_disk() does.
  bool assume_no_disk_rollback = false;
  // The lowest seed waits this long for a member to connect before it founds a cluster. A member
  // may first have to time out a connection attempt from before the start of the seed's machine.
  Duration founding_delay = 3s;
  // Only a simulation lowers it, to run a cluster whose upgrade is incomplete.
  uint16_t max_feature_level = kLatestFeatureLevel;
  std::string datacenter = "datacenter1";
  std::string rack = "rack1";

  // Only the founder's values count: read the cluster's from ClusterMetadata.
  uint32_t replica_groupings = 2;
  uint32_t tokens_per_node = 12;  // Without replica groups.

  uint32_t ignore_msb = 20;  // The cluster admits no node with another value.

  // A Raft election starts after 10 to 20 ticks without a leader.
  Duration raft_tick_period = 100ms;
  // Bounds the wait for the metadata quorum in change_schema() and catch_up_with_log().
  Duration metadata_timeout = 8s;
  // Bounds the wait for live peers to apply a committed schema change.
  Duration schema_agreement_timeout = 2s;
  // A voter that is down for this long is replaced, if a node without a vote is up.
  Duration voter_replacement_delay = 30s;
  FailureDetectorOptions failure_detector;
};

}  // namespace widecore::cluster
