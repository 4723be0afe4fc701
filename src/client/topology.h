#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/connection.h"
#include "model/placement.h"

namespace widecore::client {

// A cluster as one node's system tables describe it.
struct Topology {
  // Both are indexed by NodeId. Node 0 is the one that was asked.
  std::vector<SocketAddress> addresses;
  std::shared_ptr<const TokenRing> ring;
  std::map<std::string, ReplicaMap, std::less<>> replica_maps;  // By keyspace.
  bool has_schema_agreement = true;
};

Task<Result<std::string>> fetch_cluster_name(Connection& connection, MonotonicTime deadline);

// `port` is the CQL port, which all nodes share.
Task<Result<Topology>> fetch_topology(std::shared_ptr<Connection> connection, uint16_t port,
                                      MonotonicTime deadline);

}  // namespace widecore::client
