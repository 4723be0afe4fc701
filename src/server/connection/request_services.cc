#include "server/connection/request_services.h"

#include "cql/query_processor.h"

namespace widecore::server {
namespace {

constexpr size_t kMaxFreeRequestStates = 256;
constexpr size_t kMaxRecycledBufferBytes = 16_KiB;
constexpr size_t kMaxSpareBodyBytes = 256_KiB;

}  // namespace

RequestServices::RequestServices(cql::QueryProcessor& query_processor,
                                 cluster::ClusterService& cluster_service,
                                 replication::HotKeyMonitor& hot_key_monitor,
                                 CqlServerOptions server_options)
    : processor(query_processor),
      statement_runner(cluster_service, query_processor),
      pause_detector(query_processor.get_pause_detector()),
      cluster(cluster_service),
      hot_keys(hot_key_monitor),
      options(server_options),
      admission({.max_executing_bytes = options.request_memory_bytes,
                 .max_queued_bytes = options.request_memory_bytes / 2,
                 .max_queue_delay = options.max_queue_delay,
                 .lookup_load = options.lookup_load}) {}

std::unique_ptr<RequestState> RequestServices::acquire_request_state() {
  if (free_request_states_.empty()) return std::make_unique<RequestState>();
  std::unique_ptr<RequestState> state = std::move(free_request_states_.back());
  free_request_states_.pop_back();
  return state;
}

void RequestServices::release_request_state(std::unique_ptr<RequestState> state) {
  admission.release_permit(state->permit);
  state->select.reset();
  state->request.reset();
  ByteBuffer& body = state->response.body;
  body.clear();
  if (body.capacity() > spare_body_.capacity() && body.capacity() <= kMaxSpareBodyBytes) {
    body.swap(spare_body_);
  }
  if (free_request_states_.size() == kMaxFreeRequestStates ||
      body.capacity() > kMaxRecycledBufferBytes) {
    return;
  }
  state->response.warnings.clear();
  state->response.is_partition_hot = false;
  state->response.is_replica_behind = false;
  state->response.error_context.operation = protocol::OperationKind::other;
  free_request_states_.push_back(std::move(state));
}

}  // namespace widecore::server
