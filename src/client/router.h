#pragma once

#include <optional>

#include "client/node_pool.h"
#include "client/session_options.h"
#include "client/topology.h"

namespace widecore::client {

// Connections to different nodes, in the order in which a request tries them.
using Route = absl::InlinedVector<std::shared_ptr<Connection>, 3>;

// Follows the cluster's topology, and keeps connections to every core of the local datacenter.
class Router {
 public:
  explicit Router(const SessionOptions& options) : options_(options) {}

  // Fails if no contact point answers. After success, close() must complete before destruction.
  Task<Result<>> start();
  Task<> close();

  // The replicas of `token` come first. `keyspace` is empty for a request without a known key.
  // Connections that have been silent for `max_silence` come last.
  Route select_route(std::string_view keyspace, Token token, Duration max_silence);
  Task<Result<>> refresh_topology();
  const Topology& get_topology() const { return topology_; }

 private:
  Task<Result<>> open_control_connection();
  Task<> maintain_connections();

  const SessionOptions& options_;
  std::shared_ptr<Connector> connector_;
  std::vector<SocketAddress> contact_points_;
  std::string local_datacenter_;
  Topology topology_;
  std::vector<std::shared_ptr<NodePool>> pools_;  // By NodeId; null in other datacenters.
  std::shared_ptr<Connection> control_connection_;
  Semaphore refresh_mutex_{1};
  MonotonicTime next_refresh_time_;
  Event is_closing_;
  WaitGroup maintenance_;
};

}  // namespace widecore::client
