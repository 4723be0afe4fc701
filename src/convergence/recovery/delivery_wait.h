#pragma once

#include <set>
#include <string>

#include "cluster/cluster_service.h"
#include "rpc/rpc_service.h"

namespace widecore::convergence {

enum class DeliveryScope : uint8_t {
  // Each replica that is up has every write that another such replica had at the call.
  live_replicas,
  // A read at QUORUM or LOCAL_QUORUM finds every write that any datacenter had acknowledged at
  // either level before the call. A keyspace with one datacenter needs no message for that.
  all_datacenters,
};

// Waits until catch-up has delivered the writes of `keyspaces` in `scope`. It runs on any core,
// with that core's services.
// Errors: unavailable: with all_datacenters, a quorum of some datacenter is down. timeout, with a
//         replica that is awaited.
Task<Result<>> wait_for_delivery(rpc::RpcService& rpc, cluster::ClusterService& cluster,
                                 std::set<std::string> keyspaces, DeliveryScope scope,
                                 MonotonicTime deadline);

}  // namespace widecore::convergence
