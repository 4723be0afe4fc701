#pragma once

#include <map>

#include "cluster/cluster_service.h"
#include "rpc/rpc_service.h"
#include "storage/store.h"

namespace widecore::replication {

// The largest mutation that a client may write to each node, which follows that node's memory.
// Peers are asked only for large mutations. One instance per core.
class SizeLimits {
 public:
  // Registers the handler of the peers' requests.
  SizeLimits(rpc::RpcService& rpc, cluster::ClusterService& cluster, const storage::Store& store);

  // Whether `mutation` fits the smallest commit log segment that any setting gives.
  static bool is_within_all_limits(const Mutation& mutation) {
    return get_mutation_size(mutation) <= 63_KiB;
  }
  // A replica that has never told its limit does not count. It stores the mutation nevertheless.
  // Errors: invalid_argument.
  Task<Result<>> validate_size(const ReplicaMap& replica_map, Mutation mutation,
                               MonotonicTime deadline);

 private:
  struct PeerLimit {
    std::optional<size_t> size_bytes;  // Set once a request has ended.
    MonotonicTime expiry_time;
  };

  static size_t get_mutation_size(const Mutation& mutation) {
    return mutation.key.bytes.size() + mutation.partition.size();
  }
  Task<size_t> get_peer_limit(NodeId node, size_t mutation_size, MonotonicTime deadline);
  Task<> refresh_limit(NodeId node, Duration timeout);

  rpc::RpcService& rpc_;
  cluster::ClusterService& cluster_;
  const size_t local_limit_;
  std::map<NodeId, PeerLimit> peer_limits_;
};

}  // namespace widecore::replication
