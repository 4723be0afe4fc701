#pragma once

#include <vector>

#include "cql/system/node_inspector.h"
#include "protocol/event.h"
#include "server/connection/datagram_server.h"
#include "server/connection/request_services.h"

namespace widecore::server {

class CqlConnection;
struct PendingLogin;

// The CQL connections of one core.
// Ownership: the constructing core, until the process ends.
class CqlServer {
 public:
  // `datagram_port` is this core's UDP port, or 0.
  CqlServer(cql::QueryProcessor& processor, cluster::ClusterService& cluster,
            replication::HotKeyMonitor& hot_keys, CqlServerOptions options, uint16_t datagram_port);

  // Adopts `accepted` on this core, and completes when it is closed and its requests have ended.
  Task<> serve_connection(AcceptedConnection accepted, const PendingLogin& pending_login);
  // Sends `event` to the connections that registered for its type.
  void publish_event(const protocol::ServerEvent& event);

  AdmissionQueue& get_admission_queue() { return services_.admission; }
  SlowRequestLog& get_slow_request_log() { return services_.slow_requests; }
  Task<std::vector<cql::ClientInfo>> list_clients() const;

  // Answers all further requests with IsBootstrapping, and waits for those in flight. Clients that
  // may not retry them on another node are served until their connections can be closed.
  Task<> drain_requests(MonotonicTime deadline);
  // Sends the buffered responses, then closes every connection.
  Task<> close_connections(MonotonicTime deadline);

 private:
  // Whether the node is suspended or being removed. It then accepts no connections.
  bool is_node_inactive() const;
  Task<> close_connections_while_inactive();
  // Counts a failed TLS handshake, and logs the reason of at most one a minute.
  void report_failed_handshake(const Error& error);
  // See CqlConnection::continue_draining(). `elapsed` is the time since the first call.
  bool continue_draining(Duration elapsed);

  RequestServices services_;
  DatagramServer datagrams_;
  std::vector<CqlConnection*> connections_;  // Each connection knows its index.
  bool is_closing_connections_ = false;
  MonotonicTime next_handshake_log_time_;
};

}  // namespace widecore::server
