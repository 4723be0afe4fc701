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
  // A connection that is avoided does not come first.
  Route select_route(std::string_view keyspace, Token token, RequestClass request_class);
  // Whether another connection of `route` is expected to be faster than `connection`, despite its
  // cold cache. The keys of a core that is slow for reads return to it gradually.
  bool is_slow(const Route& route, const Connection& connection, RequestClass request_class) const;
  // Call when a request that was first sent at `start_time` has succeeded.
  void record_result(RequestClass request_class, MonotonicTime start_time);
  // A lower latency is never slow.
  Duration get_min_hedge_delay(RequestClass request_class) const;
  // For a while, reads of `token` go to any core of any of its replicas.
  void spread_reads(Token token);
  // Returns a connection to the core that owns `token` on its preferred replica, or null.
  const Connection* find_owner(std::string_view keyspace, Token token) const;
  // Measures the round trip to the nearest of a few nodes in the background, unless that is recent.
  void refresh_round_trip();
  // Zero before the first measurement.
  Duration get_round_trip() const { return round_trip_; }
  // Whether the thread has not yielded for so long that a node may have drained and closed its
  // connections unnoticed. The event loop reads them during wait_for_input_poll().
  bool is_input_stale() const;
  static Task<> wait_for_input_poll();
  Task<Result<>> refresh_topology();
  const Topology& get_topology() const { return topology_; }
  // Requires a successful start().
  bool has_cluster_id() const { return connector_->has_cluster_id(); }

 private:
  struct HotKey {
    Token token = 0;
    MonotonicTime expiry_time;
    uint32_t read_count = 0;
    uint32_t destination = 0;  // Random; it selects the replica and the core.
  };

  // Returns 0 unless `token` is spread.
  uint32_t select_spread_destination(Token token);
  // `missing_count` replicas have no connection.
  void move_avoided_connections_back(Route& route, size_t missing_count, Token token,
                                     RequestClass request_class) const;
  // Opens another control connection if necessary.
  Task<Result<Topology>> fetch_topology_from_any_node();
  // Makes the first of `candidates` that answers the control connection.
  Task<Result<Topology>> open_control_connection(std::vector<SocketAddress> candidates);
  // Closes the control connection if it fails.
  Task<Result<Topology>> query_control_connection();
  void handle_event(const protocol::ServerEvent& event);
  Task<> maintain_connections();
  Task<> measure_round_trip();
  // Returns false, and discards the result, if the thread did not poll for over a quarter of it.
  Task<bool> probe_round_trip();

  const SessionOptions& options_;
  std::shared_ptr<Connector> connector_;
  std::vector<SocketAddress> contact_points_;  // Those that the last resolution found.
  std::string local_datacenter_;
  Topology topology_;
  std::vector<std::shared_ptr<NodePool>> pools_;  // By NodeId; null in other datacenters.
  std::shared_ptr<Connection> control_connection_;
  std::vector<HotKey> hot_keys_;
  const PathThrottleFactory throttle_factory_{};
  // Of all cores, by RequestClass. They stand in for a core that has no recent latency.
  LatencyTracker session_latencies_[2];
  Semaphore refresh_mutex_{1};
  MonotonicTime next_refresh_time_;
  MonotonicTime input_poll_time_ = get_monotonic_time();
  Duration round_trip_{};
  MonotonicTime next_round_trip_time_ = MonotonicTime::min();
  Event is_closing_;
  WaitGroup maintenance_;
};

}  // namespace widecore::client
