#include "server/cql_server.h"

#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "cluster/request_refusal.h"
#include "cql/execution/pause_detector.h"
#include "server/connection/cql_connection.h"
#include "server/node_security.h"

namespace widecore::server {
namespace {

constexpr Duration kOutputPollInterval = 1ms;
// A connection that was idle for this long is unlikely to have a request in transit. The required
// time falls to 0 in kMaxCloseDelay.
constexpr Duration kCloseIdleTime = 20ms;
constexpr Duration kMaxCloseDelay = 1s;
constexpr Duration kInactivePollInterval = 100ms;

}  // namespace

CqlServer::CqlServer(cql::QueryProcessor& processor, cluster::ClusterService& cluster,
                     replication::HotKeyMonitor& hot_keys, CqlServerOptions options,
                     uint16_t datagram_port)
    : services_(processor, cluster, hot_keys, options),
      datagrams_(datagram_port, options.tls != nullptr) {
  services_.pause_detector.set_pause_handler([this](MonotonicTime start_time) {
    for (CqlConnection* connection : connections_) {
      connection->get_arrival_tracker().record_pause(start_time);
    }
  });
  cluster.add_metadata_listener([this](const auto&, const auto&) {
    if (is_node_inactive() && !std::exchange(is_closing_connections_, true)) {
      spawn(SchedulingClass::system, close_connections_while_inactive());
    }
  });
  register_metric_function("widecore_cql_connections", "Open CQL connections.",
                           [this] { return connections_.size(); });
  register_metric_function("widecore_cql_congested_connections",
                           "CQL connections whose responses wait for the network.",
                           [this] { return services_.congestion_monitor.get_connection_count(); });
  register_metric_function("widecore_cql_requests_in_flight", "CQL requests being executed.",
                           [this] { return services_.requests_in_flight.get_pending_count(); });
}

// Port scans and health checks close their connections, which is not worth a line.
void CqlServer::report_failed_handshake(const Error& error) {
  constexpr Duration kMinLogInterval = 1min;
  services_.metrics.protocol_errors.increment();
  if (error.code != ErrorCode::unauthorized || get_cached_time() < next_handshake_log_time_) return;
  next_handshake_log_time_ = get_cached_time() + kMinLogInterval;
  log_warning("refused a CQL connection: {}", error.message);
}

Task<> CqlServer::serve_connection(AcceptedConnection accepted, const PendingLogin& pending_login) {
  Result<Socket> socket = co_await open_server_socket(std::move(accepted), services_.options.tls);
  if (!socket) report_failed_handshake(socket.error());
  if (!socket || services_.refusal_scope != RefusalScope::none || is_node_inactive()) co_return;
  CqlConnection connection(services_, datagrams_, std::move(*socket));
  connection.index_in_server = connections_.size();
  connections_.push_back(&connection);
  co_await connection.serve_frames(pending_login);
  connections_.back()->index_in_server = connection.index_in_server;
  connections_[connection.index_in_server] = connections_.back();
  connections_.pop_back();
}

Task<std::vector<cql::ClientInfo>> CqlServer::list_clients() const {
  std::vector<cql::ClientInfo> clients;
  // A connection that closes is replaced by the last one, so descending indexes omit none.
  for (size_t count = connections_.size(); count > 0;
       count = std::min(count - 1, connections_.size())) {
    clients.push_back(connections_[count - 1]->describe_client());
    co_await yield_if_needed();
  }
  co_return clients;
}

void CqlServer::publish_event(const protocol::ServerEvent& event) {
  for (CqlConnection* connection : connections_) connection->send_event(event);
}

bool CqlServer::is_node_inactive() const {
  return services_.cluster.get_request_refusal().has_reason(cluster::RefusalReason::inactive_node);
}

// Some drivers do not retry IsBootstrapping, and all keep sending to a node that has connections.
Task<> CqlServer::close_connections_while_inactive() {
  const MonotonicTime start = get_monotonic_time();
  do {
    co_await sleep_for(kInactivePollInterval);
  } while (is_node_inactive() && continue_draining(get_monotonic_time() - start));
  is_closing_connections_ = false;
}

bool CqlServer::continue_draining(Duration elapsed) {
  const double progress = to_seconds(elapsed) / to_seconds(kMaxCloseDelay);
  bool should_wait = false;
  for (CqlConnection* connection : connections_) {
    should_wait |= connection->continue_draining(
        std::chrono::duration_cast<Duration>(kCloseIdleTime * (1 - progress)));
  }
  return should_wait;
}

Task<> CqlServer::drain_requests(MonotonicTime deadline) {
  services_.refusal_scope = std::max(services_.refusal_scope, RefusalScope::retrying_clients);
  const MonotonicTime start = get_monotonic_time();
  const MonotonicTime close_deadline = std::min(deadline, start + 2 * kMaxCloseDelay);
  while (get_monotonic_time() < close_deadline) {
    if (!continue_draining(get_monotonic_time() - start)) break;
    co_await sleep_for(kOutputPollInterval);
  }
  services_.refusal_scope = RefusalScope::all_clients;
  co_await services_.requests_in_flight.wait_until(deadline);
}

Task<> CqlServer::close_connections(MonotonicTime deadline) {
  while (!connections_.empty() && get_monotonic_time() < deadline) {
    for (CqlConnection* connection : connections_) connection->close_if_idle();
    co_await sleep_for(kOutputPollInterval);
  }
}

}  // namespace widecore::server
