#pragma once

#include <memory>
#include <vector>

#include "cql/execution/select_execution.h"
#include "cql/session.h"
#include "cql/statement_runner.h"
#include "protocol/handshake.h"
#include "server/admission/admission_queue.h"
#include "server/admission/frame_receiver.h"
#include "server/admission/rejection_frames.h"
#include "server/connection/congestion_monitor.h"
#include "server/connection/cql_metrics.h"
#include "server/connection/output_limiter.h"
#include "server/connection/request_classifier.h"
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
namespace widecore::rpc {
class RpcService;
}
namespace widecore::cql {
class PauseDetector;
class QueryProcessor;
}  // namespace widecore::cql

namespace widecore::server {

class Authenticator;
class RequestExecutor;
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
  replication::LookupLoadMonitor* lookup_load = nullptr;
  rpc::RpcService* rpc = nullptr;
};

// The buffers of one request. They are recycled, so a request normally allocates nothing.
struct RequestState final : cql::RequestListener, cql::RequestMemory::Source {
  // These call `executor`, which takes back the ownership of this object if the request ends.
  ByteBuffer acquire_body_buffer() override;
  void finish_request(const Result<>& result) override;
  void continue_request(Task<Result<>> remainder) override;
  bool try_grow_permit(size_t bytes) override;
  bool can_leave_ordinary_class() const override;

  RequestExecutor* executor = nullptr;
  std::unique_ptr<AdmissionQueue::Request> request;
  AdmissionQueue::Permit permit;
  RequestClassifier::SizeEstimate size_estimate;  // At the admission.
  MonotonicTime start_time;
  cql::Response response;
  // Of an EXECUTE request.
  MetadataEpoch metadata_epoch;
  protocol::ExecuteRequest execute_request;
  std::optional<cql::SelectExecution> select;
};

// Which requests a stopping node answers with IsBootstrapping.
enum class RefusalScope : uint8_t { none, retrying_clients, all_clients };

// What the connections of one core share.
// Ownership: the constructing core, until the process ends.
class RequestServices {
 public:
  RequestServices(cql::QueryProcessor& query_processor, cluster::ClusterService& cluster_service,
                  replication::HotKeyMonitor& hot_key_monitor, CqlServerOptions server_options);

  std::unique_ptr<RequestState> acquire_request_state();
  // Releases the permit of `state` too.
  void release_request_state(std::unique_ptr<RequestState> state);
  // Returns an empty buffer. Responses that are written and sent without a suspension all use the
  // same one, which stays in the CPU cache.
  ByteBuffer acquire_body_buffer() { return std::move(spare_body_); }

  cql::QueryProcessor& processor;
  cql::StatementRunner statement_runner;
  cql::PauseDetector& pause_detector;
  cluster::ClusterService& cluster;
  replication::HotKeyMonitor& hot_keys;
  const CqlServerOptions options;
  AdmissionQueue admission;
  FrameReceiver frame_receiver{options.max_frame_size};
  OutputMemory output_memory{options.request_memory_bytes, frame_receiver};
  CongestionMonitor congestion_monitor{options.request_memory_bytes / 2};
  RequestClassifier classifier{processor, hot_keys};
  WaitGroup requests_in_flight;
  RefusalScope refusal_scope = RefusalScope::none;
  const RejectionFrames rejection_frames;
  const CqlMetrics metrics;
  SlowRequestLog slow_requests{cluster, processor, options.slow_request_threshold};

 private:
  std::vector<std::unique_ptr<RequestState>> free_request_states_;
  ByteBuffer spare_body_;
};

}  // namespace widecore::server
