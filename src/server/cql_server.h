#pragma once

#include <memory>
#include <vector>

#include "cql/session.h"
#include "cql/system/node_inspector.h"
#include "protocol/event.h"
#include "protocol/handshake.h"
#include "runtime/metrics.h"
#include "runtime/socket.h"
#include "server/admission/admission_queue.h"
#include "server/admission/frame_receiver.h"
#include "server/admission/rejection_frames.h"
#include "server/admission/response_size_estimator.h"
#include "server/slow_request_log.h"

namespace widecore::security {
class TlsContext;
}
namespace widecore::cluster {
class ClusterService;
}
namespace widecore::replication {
class HotKeyMonitor;
}
namespace widecore::cql {
class PauseDetector;
class QueryProcessor;
}  // namespace widecore::cql

namespace widecore::server {

class Authenticator;
class CqlConnection;
class TableMetrics;

struct CqlServerOptions {
  protocol::ShardingInfo sharding;
  // Bounds the requests in flight. Unsent responses get as much, and queued requests half of it.
  size_t request_memory_bytes = 32_MiB;
  // The largest frame body, before and after decompression.
  size_t max_frame_size = 16_MiB;
  Duration batching_interval = 600us;  // See BatchingIntervals.
  // See AdmissionQueue::Options.
  Duration max_queue_delay = 50ms;
  Authenticator* authenticator = nullptr;  // Null: clients need not log in.
  security::TlsContext* tls = nullptr;     // Null: plaintext.
  Duration slow_request_threshold{};
  TableMetrics* table_metrics = nullptr;
};

// The CQL connections of one core, and the resources that they share.
// Ownership: the constructing core, until the process ends.
class CqlServer {
 public:
  CqlServer(cql::QueryProcessor& processor, const cluster::ClusterService& cluster,
            replication::HotKeyMonitor& hot_keys, CqlServerOptions options);

  // Adopts `accepted` on this core, and completes when it is closed and its requests have ended.
  Task<> serve_connection(AcceptedConnection accepted);
  // Sends `event` to the connections that registered for its type.
  void publish_event(const protocol::ServerEvent& event);

  AdmissionQueue& get_admission_queue() { return admission_; }
  SlowRequestLog& get_slow_request_log() { return slow_requests_; }
  Task<std::vector<cql::ClientInfo>> list_clients() const;

  // Answers all further requests with IsBootstrapping, and waits for those in flight. Drivers that
  // would not retry them on another node are served until their connections can be closed.
  Task<> drain_requests(MonotonicTime deadline);
  // Sends the buffered responses, then closes every connection.
  Task<> close_connections(MonotonicTime deadline);

 private:
  friend class CqlConnection;

  // The buffers of one request. They are recycled, so a request normally allocates nothing.
  struct RequestState {
    std::unique_ptr<AdmissionQueue::Request> request;
    AdmissionQueue::Permit permit;
    size_t size_entry = 0;  // In `response_sizes_`.
    MonotonicTime start_time;
    cql::Response response;
  };

  struct Metrics {
    Metrics();
    Histogram& read_latency;
    Histogram& write_latency;
    Histogram& other_latency;
    Counter& shed_requests;
    Counter& request_errors;
    Counter& protocol_errors;
  };

  bool is_output_memory_full() const { return unsent_bytes_ > options_.request_memory_bytes; }
  std::unique_ptr<RequestState> acquire_request_state();
  void release_request_state(std::unique_ptr<RequestState> state);

  cql::QueryProcessor& processor_;
  cql::PauseDetector& pause_detector_;
  const cluster::ClusterService& cluster_;
  replication::HotKeyMonitor& hot_keys_;
  const CqlServerOptions options_;
  AdmissionQueue admission_;
  FrameReceiver frame_receiver_;
  ResponseSizeEstimator response_sizes_;
  HeavyKey heavy_key_;  // Of the request that is being enqueued.
  // Of the connections that are far behind in sending.
  size_t unsent_bytes_ = 0;
  ConditionVariable output_memory_available_;
  std::vector<std::unique_ptr<RequestState>> free_request_states_;
  std::vector<CqlConnection*> connections_;  // Each connection knows its index.
  WaitGroup requests_in_flight_;
  const RejectionFrames rejection_frames_;
  bool is_draining_ = false;
  bool refuses_all_requests_ = false;
  Metrics metrics_;
  SlowRequestLog slow_requests_{cluster_, processor_, options_.slow_request_threshold};
};

}  // namespace widecore::server
