#include "server/cql_server.h"

#include "cql/execution/pause_detector.h"
#include "cql/query_options.h"
#include "cql/query_processor.h"
#include "server/cql_connection.h"
#include "server/node_security.h"

namespace widecore::server {
namespace {

constexpr size_t kMaxFreeRequestStates = 256;
constexpr size_t kMaxRecycledBufferBytes = 16_KiB;
constexpr Duration kOutputPollInterval = 1ms;
// A connection that was idle for this long is unlikely to have a request in transit. The required
// time falls to 0 in kMaxCloseDelay.
constexpr Duration kCloseIdleTime = 20ms;
constexpr Duration kMaxCloseDelay = 1s;

Histogram& register_latency_histogram(std::string operation) {
  return register_histogram("widecore_cql_request_latency_seconds",
                            "Time from the admission of a CQL request to its response.",
                            {{"operation", std::move(operation)}});
}

}  // namespace

CqlServer::Metrics::Metrics()
    : read_latency(register_latency_histogram("read")),
      write_latency(register_latency_histogram("write")),
      other_latency(register_latency_histogram("other")),
      shed_requests(register_counter("widecore_cql_shed_requests_total",
                                     "Requests rejected because of their queueing delay.")),
      request_errors(register_counter("widecore_cql_errors_total", "CQL error responses.")),
      protocol_errors(register_counter("widecore_cql_protocol_errors_total",
                                       "Malformed or unexpected CQL frames.")) {}

CqlServer::CqlServer(cql::QueryProcessor& processor, const cluster::ClusterService& cluster,
                     replication::HotKeyMonitor& hot_keys, CqlServerOptions options)
    : processor_(processor),
      pause_detector_(processor.get_pause_detector()),
      cluster_(cluster),
      hot_keys_(hot_keys),
      options_(options),
      admission_({.max_executing_bytes = options.request_memory_bytes,
                  .max_queued_bytes = options.request_memory_bytes / 2,
                  .max_queue_delay = options.max_queue_delay}),
      frame_receiver_(options.max_frame_size),
      response_sizes_(cql::QueryOptions().page_bytes) {
  pause_detector_.set_pause_handler([this](MonotonicTime start_time) {
    for (CqlConnection* connection : connections_) {
      connection->get_arrival_tracker().record_pause(start_time);
    }
  });
  register_metric_function("widecore_cql_connections", "Open CQL connections.",
                           [this] { return connections_.size(); });
  register_metric_function("widecore_cql_requests_in_flight", "CQL requests being executed.",
                           [this] { return requests_in_flight_.get_pending_count(); });
}

Task<> CqlServer::serve_connection(AcceptedConnection accepted) {
  Result<Socket> socket = co_await open_server_socket(std::move(accepted), options_.tls);
  if (!socket) metrics_.protocol_errors.increment();
  if (!socket || is_draining_) co_return;
  CqlConnection connection(*this, std::move(*socket));
  connection.index_in_server = connections_.size();
  connections_.push_back(&connection);
  co_await connection.serve_frames();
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

Task<> CqlServer::drain_requests(MonotonicTime deadline) {
  is_draining_ = true;
  const MonotonicTime start = get_monotonic_time();
  const MonotonicTime close_deadline = std::min(deadline, start + 2 * kMaxCloseDelay);
  while (get_monotonic_time() < close_deadline &&
         !std::ranges::all_of(connections_, &CqlConnection::retries_refused_requests)) {
    const double progress = to_seconds(get_monotonic_time() - start) / to_seconds(kMaxCloseDelay);
    for (CqlConnection* connection : connections_) {
      if (connection->retries_refused_requests()) continue;
      connection->close_if_idle(
          std::chrono::duration_cast<Duration>(kCloseIdleTime * (1 - progress)));
    }
    co_await sleep_for(kOutputPollInterval);
  }
  refuses_all_requests_ = true;
  co_await requests_in_flight_.wait_until(deadline);
}

Task<> CqlServer::close_connections(MonotonicTime deadline) {
  while (!connections_.empty() && get_monotonic_time() < deadline) {
    for (CqlConnection* connection : connections_) connection->close_if_idle();
    co_await sleep_for(kOutputPollInterval);
  }
}

std::unique_ptr<CqlServer::RequestState> CqlServer::acquire_request_state() {
  if (free_request_states_.empty()) return std::make_unique<RequestState>();
  std::unique_ptr<RequestState> state = std::move(free_request_states_.back());
  free_request_states_.pop_back();
  return state;
}

void CqlServer::release_request_state(std::unique_ptr<RequestState> state) {
  admission_.release_permit(state->permit);
  state->request.reset();
  if (free_request_states_.size() == kMaxFreeRequestStates ||
      state->response.body.capacity() > kMaxRecycledBufferBytes) {
    return;
  }
  state->response.body.clear();
  state->response.warnings.clear();
  state->response.is_partition_hot = false;
  state->response.is_replica_behind = false;
  state->response.error_context.operation = protocol::OperationKind::other;
  free_request_states_.push_back(std::move(state));
}

}  // namespace widecore::server
