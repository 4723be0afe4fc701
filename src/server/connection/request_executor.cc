#include "server/connection/request_executor.h"

#include "cluster/cluster_service.h"
#include "cluster/request_refusal.h"
#include "cql/access/authorization.h"
#include "cql/query_processor.h"
#include "protocol/request.h"
#include "replication/hot_keys/hot_key_monitor.h"
#include "runtime/heap_pressure.h"
#include "server/monitoring/table_metrics.h"

namespace widecore::server {
namespace {

using cql::StatementKind;
using protocol::Opcode;
using protocol::OperationKind;

// Bounds the output of a client without credentials.
constexpr size_t kMaxUnsentHandshakeBytes = 4_KiB;
// A read whose estimate was this many times too small may be executed again.
constexpr size_t kMaxUnderestimate = 2;
// A request that needs up to this multiple of its own size, as a batch of small statements does, is
// never executed again for lack of memory.
constexpr size_t kMaxOverdraftFactor = 16;
// A connection with more writes for each of its reads is a bulk load.
constexpr uint32_t kMaxWritesPerRead = 16;
constexpr uint32_t kMaxReadCredit = 16 * kMaxWritesPerRead;

bool is_read(const cql::Response& response) {
  return response.error_context.operation == OperationKind::read;
}

// A QUERY has no kind before its compilation, and a compressed EXECUTE is probably a write.
bool is_write(const QueuedRequest& request) {
  if (!request.statement_kind) return request.header.opcode == Opcode::execute;
  return request.statement_kind == StatementKind::without_rows &&
         request.header.opcode != Opcode::prepare && !request.is_use_statement;
}

}  // namespace

RequestExecutor::RequestExecutor(RequestServices& services, Socket& socket, Handshake& handshake,
                                 ResponseWriter& writer)
    : services_(services),
      socket_(socket),
      handshake_(handshake),
      writer_(writer),
      output_limiter_(socket, services.output_memory, services.admission, *this, pending_tasks_),
      throttle_(socket, services.congestion_monitor, *this) {}

bool RequestExecutor::can_accept_request() {
  if (!handshake_.is_complete()) [[unlikely]]
    return socket_.get_unsent_bytes() <= kMaxUnsentHandshakeBytes;
  // The connection itself may have answered the previous frame.
  output_limiter_.account_unsent_output();
  return services_.admission.has_space_for(*this) && !output_limiter_.is_backlogged();
}

Task<> RequestExecutor::wait_for_capacity() {
  if (!handshake_.is_complete()) co_return co_await output_limiter_.wait_for_backlog(0);
  while (!services_.admission.has_space_for(*this)) co_await wait_for_dequeue();
  if (output_limiter_.is_backlogged()) co_await output_limiter_.wait_for_backlog();
}

void RequestExecutor::submit_request(std::unique_ptr<QueuedRequest> request) {
  pending_tasks_.add_pending();
  if (request->header.opcode != Opcode::prepare)
    requests_without_timestamp_.push_back(request->frame_order_node);
  enqueue_request(std::move(request));
}

void RequestExecutor::enqueue_request(std::unique_ptr<QueuedRequest> request) {
  if (needs_throttling(*request)) [[unlikely]]
    return throttle_.add_lookup(std::move(request));
  services_.admission.enqueue_request(*this, std::move(request));
}

// A large frame holds memory that other connections wait for.
bool RequestExecutor::needs_throttling(const QueuedRequest& request) {
  if (!services_.admission.is_shedding_enabled() || !throttle_.detect_congestion()) [[likely]]
    return false;
  return !request.window_slot && !request.frame_permit &&
         (request.header.opcode == Opcode::query
              ? request.statement_kind
              : services_.classifier.find_statement_kind(request)) == StatementKind::lookup;
}

void RequestExecutor::release_lookup(std::unique_ptr<QueuedRequest> request) {
  services_.admission.enqueue_request(*this, std::move(request));
}

void RequestExecutor::reject_lookup(const QueuedRequest& request) {
  services_.metrics.shed_requests.increment();
  writer_.add_rejection(request.header.stream, services_.rejection_frames.get_congestion_frame());
  pending_tasks_.mark_done();
}

const HeavyKey* RequestExecutor::find_heavy_key(const QueuedRequest& queued) {
  return services_.classifier.find_heavy_key(queued);
}

RequestClass RequestExecutor::classify_request(QueuedRequest& request) {
  // Until here, QUERY and BATCH requests keep their order relative to a USE.
  if (request.header.opcode != Opcode::execute && !request.keyspace) {
    request.keyspace = handshake_.get_session().keyspace;
    request.must_keep_order = may_be_use_statement(request);
  }
  if (cql::Session& session = handshake_.get_session(); session.login) {
    cql::refresh_service_level(services_.cluster.get_metadata()->get_schema(), session);
  }
  const RequestClass request_class = services_.classifier.classify_request(request);
  const bool may_be_bulk = request_class == RequestClass::ordinary ||
                           (request_class == RequestClass::large && is_write(request) &&
                            request.required_memory_bytes != 0);
  return may_be_bulk && is_bulk_request(request) ? RequestClass::bulk : request_class;
}

bool RequestExecutor::is_bulk_request(const QueuedRequest& request) {
  const WorkloadType workload_type = handshake_.get_session().service_level.workload_type;
  if (workload_type == WorkloadType::batch) [[unlikely]]
    return is_write(request) || request.statement_kind == StatementKind::lookup;
  if (!request.statement_kind && request.header.opcode == Opcode::query) return false;
  const bool is_bulk_load =
      read_credit_ == 0 && workload_type == WorkloadType::unspecified && is_write(request);
  services_.admission.set_bulk_load(*this, is_bulk_load);
  // A connection with a single request in flight is never delayed.
  return is_bulk_load && pending_tasks_.get_pending_count() > 1 &&
         services_.options.lookup_load->get_max_load() != replication::LookupLoad::none;
}

size_t RequestExecutor::prepare_request(const QueuedRequest& request) {
  const RequestClassifier::MemoryEstimate estimate = services_.classifier.estimate_memory(request);
  output_limiter_.suspend_client_if_needed(request.request_class, estimate.response_bytes);
  // The estimates of the executing requests may have been too low, and so may this one.
  return is_heap_exhausted() ? SIZE_MAX : estimate.total_bytes;
}

void RequestExecutor::execute_request(std::unique_ptr<QueuedRequest> request,
                                      AdmissionQueue::Permit permit) {
  std::unique_ptr<RequestState> state = services_.acquire_request_state();
  state->request = std::move(request);
  state->permit = permit;
  state->executor = this;
  state->response.memory = {*state, permit.bytes};
  if (const Result<> result = start_request(state); !result) [[unlikely]] {
    writer_.send_error(state->request->header.stream, result.error());
    services_.release_request_state(std::move(state));
    pending_tasks_.mark_done();
  }
}

void RequestExecutor::reject_request(const QueuedRequest& request, const HeavyKey* heavy_key) {
  Bytes rejection = services_.rejection_frames.get_overloaded_frame();
  if (heavy_key == nullptr) {
    services_.metrics.shed_requests.increment();
    if (!services_.admission.is_low_latency_mode_enabled()) writer_.record_overload();
  } else {
    services_.hot_keys.record_rejection({heavy_key->table_id, heavy_key->token, heavy_key->bytes},
                                        heavy_key->is_write);
    rejection = services_.rejection_frames.get_rate_limit_frame(
        heavy_key->is_write ? OperationKind::write : OperationKind::read,
        handshake_.get_startup_options().accepts_rate_limit_error);
  }
  writer_.add_rejection(request.header.stream, rejection);
  pending_tasks_.mark_done();
}

Duration RequestExecutor::find_timeout(const QueuedRequest& request) {
  return services_.classifier.find_timeout(handshake_.get_session(), request);
}

void RequestExecutor::expire_request(const QueuedRequest& request) {
  services_.metrics.shed_requests.increment();
  writer_.send_error(request.header.stream,
                     {ErrorCode::overloaded,
                      fmt::format("the request was not executed: other requests held the memory "
                                  "of its class during its timeout of {} ms",
                                  *request.timeout / 1ms)});
  pending_tasks_.mark_done();
}

void RequestExecutor::assign_timestamps(QueuedRequest& request) {
  const auto may_write = [](std::optional<StatementKind> kind) {
    return !kind || kind == StatementKind::without_rows;
  };
  if (!may_write(request.statement_kind)) return request.frame_order_node.unlink();
  while (request.frame_order_node.is_linked()) {
    QueuedRequest& oldest = requests_without_timestamp_.pop_front().request;
    if (&oldest == &request || oldest.header.opcode == Opcode::query ||
        may_write(services_.classifier.find_statement_kind(oldest))) {
      services_.processor.assign_timestamp(handshake_.get_session(), oldest.socket_arrival);
    }
  }
}

Result<> RequestExecutor::start_request(std::unique_ptr<RequestState>& state) {
  if (is_client_disconnected()) [[unlikely]]
    return std::unexpected(socket_.get_error());
  if (services_.refusal_scope != RefusalScope::none &&
      (services_.refusal_scope == RefusalScope::all_clients || does_client_retry_refusals()))
      [[unlikely]] {
    return make_error(ErrorCode::not_ready, "the node is draining; send requests to another node");
  }
  if (const cluster::RequestRefusal& refusal = services_.cluster.get_request_refusal();
      refusal.is_active()) [[unlikely]] {
    return refusal.describe_refusal();
  }
  QueuedRequest& request = *state->request;
  state->size_estimate = services_.classifier.get_size_estimate(request);
  RETURN_IF_ERROR(decompress_request(request, services_.options.max_frame_size));
  // The admission permit covers the body from here on.
  request.frame_permit.release();
  ASSIGN_OR_RETURN(const Bytes message, get_message(request));
  if (request.header.flags & protocol::kCustomPayloadFlag) [[unlikely]]
    RETURN_IF_ERROR(read_custom_payload(request));
  services_.requests_in_flight.add_pending();
  state->start_time = get_monotonic_time();
  switch (request.header.opcode) {
    case Opcode::execute:
      start_prepared_request(message, std::move(state));
      break;
    case Opcode::query:
      serve_request<protocol::QueryRequest>(message, std::move(state));
      break;
    case Opcode::prepare:
      serve_request<protocol::PrepareRequest>(message, std::move(state));
      break;
    default:
      serve_request<protocol::BatchRequest>(message, std::move(state));
  }
  return {};
}

template <typename Request>
DetachedTask RequestExecutor::serve_request(Bytes message, std::unique_ptr<RequestState> state) {
  cql::Response& response = state->response;
  Request request;
  Result<> result = protocol::decode_request(message, request);
  if constexpr (requires { request.keyspace; }) request.keyspace = state->request->keyspace;
  const MetadataEpoch epoch = services_.cluster.get_metadata()->get_epoch();
  if (result) {
    if constexpr (!std::is_same_v<Request, protocol::PrepareRequest>) {
      assign_timestamps(*state->request);
    }
    const cql::ArrivalInterval arrival = state->request->socket_arrival;
    cql::QueryProcessor& processor = services_.processor;
    cql::Session& session = handshake_.get_session();
    if constexpr (std::is_same_v<Request, protocol::QueryRequest>) {
      auto statement = co_await processor.compile_query(session, request, response);
      if (!statement) {
        finish_request(std::move(state), std::unexpected(statement.error()));
        co_return;
      }
      QueuedRequest& queued = *state->request;
      const bool needs_classification = RequestClassifier::is_unclassified_query(queued);
      queued.statement_kind = cql::get_statement_kind(**statement);
      queued.is_use_statement = queued.statement_kind == StatementKind::without_rows &&
                                (*statement)->plan->tables.empty();
      const bool changes_class =
          needs_classification && classify_request(queued) != RequestClass::ordinary;
      // Only these can return to the queue.
      if (changes_class || queued.statement_kind != StatementKind::without_rows) {
        queued.timeout = processor.find_timeout(session, **statement, request.parameters);
      }
      if (changes_class || (needs_classification && needs_throttling(queued))) {
        requeue_request(std::move(state));
        co_return;
      }
      result = co_await processor.execute_statement(std::move(*statement), session,
                                                    request.parameters, response, {arrival});
    } else {
      result = co_await processor.execute_request(session, request, response, {arrival});
    }
    if (!result && cql::StatementRunner::can_replan(result.error())) [[unlikely]] {
      // An execution that may have had an effect cannot return to the queue.
      response.memory = {};
      result = co_await services_.statement_runner.replan_request(
          session, request, {std::move(result.error()), epoch, arrival}, response);
    }
  }
  finish_request(std::move(state), result);
}

void RequestExecutor::start_prepared_request(Bytes message, std::unique_ptr<RequestState> state) {
  state->execute_request = {};
  if (const Result<> status = protocol::decode_request(message, state->execute_request); !status)
      [[unlikely]] {
    return finish_request(std::move(state), status);
  }
  assign_timestamps(*state->request);
  state->metadata_epoch = services_.cluster.get_metadata()->get_epoch();
  std::optional<Task<Result<>>> execution = services_.processor.start_request(
      handshake_.get_session(), state->execute_request, state->response,
      state->request->socket_arrival, state->select, *state);
  if (is_read(state->response)) ++unfinished_read_count_;
  if (execution) {
    await_prepared_request(std::move(state), std::move(*execution));
  } else {
    // It returns through the functions of cql::RequestListener.
    std::ignore = state.release();
  }
}

ByteBuffer RequestState::acquire_body_buffer() { return executor->services_.acquire_body_buffer(); }

bool RequestState::try_grow_permit(size_t bytes) {
  const size_t request_bytes = RequestClassifier::estimate_request_memory(*request);
  return executor->services_.admission.try_grow_permit(
      permit, request_bytes + bytes, bytes <= kMaxOverdraftFactor * request_bytes);
}

bool RequestState::can_leave_ordinary_class() const {
  return request->request_class == RequestClass::ordinary && request->required_memory_bytes == 0 &&
         (request->body.size() <= FrameReceiver::kMaxSmallBodySize ||
          executor->services_.admission.can_requeue_large_request());
}

// Only a replica or a plan refuses a read as stale, and both lead to continue_request().
void RequestState::finish_request(const Result<>& result) {
  --executor->unfinished_read_count_;
  executor->finish_request(std::unique_ptr<RequestState>(this), result);
}

void RequestState::continue_request(Task<Result<>> remainder) {
  executor->await_prepared_request(std::unique_ptr<RequestState>(this), std::move(remainder));
}

DetachedTask RequestExecutor::await_prepared_request(std::unique_ptr<RequestState> state,
                                                     Task<Result<>> execution) {
  Result<> result = co_await execution;
  if (is_read(state->response)) --unfinished_read_count_;
  if (!result && cql::StatementRunner::can_replan(result.error())) [[unlikely]] {
    state->select.reset();
    state->response.memory = {};
    result = co_await services_.statement_runner.replan_request(
        handshake_.get_session(), state->execute_request,
        {std::move(result.error()), state->metadata_epoch, state->request->socket_arrival},
        state->response);
  }
  finish_request(std::move(state), result);
}

void RequestExecutor::finish_request(std::unique_ptr<RequestState> state, const Result<>& result) {
  cql::Response& response = state->response;
  const QueuedRequest& request = *state->request;
  services_.classifier.record_response_size(request, state->size_estimate, response,
                                            result.has_value());
  if (result) [[likely]] {
    if (output_limiter_.would_exceed_limit(response.body.size()) && is_read(response) &&
        request.known_response_size == 0 &&
        response.body.size() > kMaxUnderestimate * state->size_estimate.bytes) [[unlikely]] {
      state->request->known_response_size = response.body.size();
      services_.metrics.requeued_reads.increment();
      return requeue_request(std::move(state));
    }
    if (request.header.flags & protocol::kTracingFlag) [[unlikely]] {
      response.warnings.push_back(services_.slow_requests.format_trace(
          {state->start_time - request.arrival_time, get_monotonic_time() - state->start_time,
           response, result, socket_.get_remote_address()}));
    }
    writer_.send_result(request.header.stream, response);
  } else if (const size_t required_bytes = response.memory.get_required_bytes();
             required_bytes != 0 && (request.body.size() <= FrameReceiver::kMaxSmallBodySize ||
                                     services_.admission.can_requeue_large_request())) {
    state->request->required_memory_bytes = required_bytes;
    services_.metrics.requeued_reads.increment();
    return requeue_request(std::move(state));
  } else {
    writer_.send_error(request.header.stream, result.error(), response.error_context);
  }
  output_limiter_.account_unsent_output();
  if (is_read(response)) {
    throttle_.record_response(request, response.body.size());
    writer_.expedite_read_response(state->start_time, unfinished_read_count_ != 0);
    read_credit_ = std::min(read_credit_ + kMaxWritesPerRead, kMaxReadCredit);
  } else if (read_credit_ != 0) {
    --read_credit_;
  }
  record_latency(*state, result);
  last_response_time_ = get_cached_time();
  services_.release_request_state(std::move(state));
  services_.requests_in_flight.mark_done();
  pending_tasks_.mark_done();
}

void RequestExecutor::requeue_request(std::unique_ptr<RequestState> state) {
  std::unique_ptr<QueuedRequest> request = std::move(state->request);
  services_.release_request_state(std::move(state));
  services_.requests_in_flight.mark_done();
  enqueue_request(std::move(request));
}

void RequestExecutor::record_latency(const RequestState& state, const Result<>& result) {
  const RequestKind kind = get_request_kind(state.response);
  const MonotonicTime now = get_monotonic_time();
  // `socket_arrival` covers the time in a backlogged socket, and the earlier turns in the queue.
  const MonotonicTime arrival_time =
      std::min(state.request->arrival_time, state.request->socket_arrival.latest);
  const Duration latency = now - arrival_time;
  services_.metrics.latencies[std::to_underlying(kind)]->record_value(to_microseconds(latency));
  ++request_count_;
  if (const TableId table_id = state.response.trace.table_id;
      table_id != TableId() && kind != RequestKind::other) {
    services_.options.table_metrics->record_request(table_id, kind == RequestKind::write, latency,
                                                    !result);
    if (is_read(state.response) && state.request->request_class == RequestClass::ordinary) {
      services_.options.lookup_load->record_lookup_latency(latency);
    }
  }
  if (services_.slow_requests.is_slow(latency)) [[unlikely]] {
    services_.slow_requests.record_request({state.start_time - arrival_time, now - state.start_time,
                                            state.response, result, socket_.get_remote_address()});
  }
}

}  // namespace widecore::server
