#pragma once

#include <memory>
#include <vector>

#include "cql/session.h"
#include "protocol/event.h"
#include "protocol/handshake.h"
#include "runtime/metrics.h"
#include "runtime/socket.h"
#include "server/overload_detector.h"
#include "server/rejection_frames.h"
#include "server/slow_request_log.h"

namespace widecore::security {
class TlsContext;
}
namespace widecore::cluster {
class ClusterService;
}
namespace widecore::cql {
class QueryProcessor;
}

namespace widecore::server {

class Authenticator;
class CqlConnection;

struct CqlServerOptions {
  protocol::ShardingInfo sharding;
  // Bounds the requests in flight. A connection whose next request does not fit is not read.
  size_t request_memory_bytes = 32_MiB;
  // The largest frame body, before and after decompression.
  size_t max_frame_size = 16_MiB;
  Duration batching_interval = 600us;  // See BatchingIntervals.
  // See OverloadDetector.
  Duration max_queue_delay = 50ms;
  Authenticator* authenticator = nullptr;  // Null: clients need not log in.
  security::TlsContext* tls = nullptr;     // Null: plaintext.
  Duration slow_request_threshold{};
};

// The CQL connections of one core, and the resources that they share.
// Ownership: the constructing core, until the process ends.
class CqlServer {
 public:
  CqlServer(cql::QueryProcessor& processor, const cluster::ClusterService& cluster,
            CqlServerOptions options);

  // Adopts `accepted` on this core, and completes when it is closed and its requests have ended.
  Task<> serve_connection(AcceptedConnection accepted);
  // Sends `event` to the connections that registered for its type.
  void publish_event(const protocol::ServerEvent& event);

  OverloadDetector& get_overload_detector() { return overload_detector_; }
  SlowRequestLog& get_slow_request_log() { return slow_requests_; }

  // Answers all further requests with IsBootstrapping, which every driver retries on another node,
  // and waits for those in flight.
  Task<> drain_requests(MonotonicTime deadline);
  // Sends the buffered responses, then closes every connection.
  Task<> close_connections(MonotonicTime deadline);

 private:
  friend class CqlConnection;

  // The buffers of one request. They are recycled, so a request normally allocates nothing.
  struct RequestState {
    int16_t stream = 0;
    MonotonicTime arrival_time;
    MonotonicTime start_time;
    Semaphore::Permit memory_permit;
    Semaphore::Permit large_frame_permit;
    ByteBuffer body;
    cql::Response response;
  };

  struct Metrics {
    Metrics();
    Histogram& read_latency;
    Histogram& write_latency;
    Histogram& other_latency;
    Histogram& queue_delay;
    Counter& shed_requests;
    Counter& request_errors;
    Counter& protocol_errors;
    Counter& admission_waits;
  };

  size_t count_queued_requests() const;
  std::unique_ptr<RequestState> acquire_request_state();
  void release_request_state(std::unique_ptr<RequestState> state);

  cql::QueryProcessor& processor_;
  const cluster::ClusterService& cluster_;
  const CqlServerOptions options_;
  Semaphore request_memory_;
  // Taken before a large body is received. It is separate from `request_memory_`, so that clients
  // that stall inside large frames cannot block small requests.
  Semaphore large_frame_memory_;
  std::vector<std::unique_ptr<RequestState>> free_request_states_;
  std::vector<CqlConnection*> connections_;  // Each connection knows its index.
  WaitGroup requests_in_flight_;
  OverloadDetector overload_detector_;
  const RejectionFrames rejection_frames_;
  bool is_draining_ = false;
  Metrics metrics_;
  SlowRequestLog slow_requests_{cluster_, options_.slow_request_threshold};
};

}  // namespace widecore::server
