#include "server/connection/request_executor.h"

#include "cluster/cluster_service.h"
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

// The estimated memory of a request in the coordinator, apart from its body and its response.
constexpr size_t kRequestOverheadBytes = 8_KiB;
// A result exists as disk blocks or a replica's message, as rows, as a response and as output.
constexpr size_t kResponseCopyCount = 4;
// A statement that has had no response yet is assumed to return a full page.
constexpr size_t kUnknownResponseSize = 1_MiB;
// A response of this size needs output memory, and a scan reads as much in each step.
constexpr size_t kMinLargeResponseSize = OutputLimiter::kMinAccountedOutputBytes;
// A longer QUERY is not compiled twice in order to be classified.
constexpr size_t kMaxClassifiedQuerySize = 16_KiB;
// Bounds the temporary copy of a compressed EXECUTE that has not been admitted.
constexpr size_t kMaxInspectedBodySize = 64_KiB;
// Bounds the output of a client without credentials.
constexpr size_t kMaxUnsentHandshakeBytes = 4_KiB;
// A read whose estimate was this many times too small may be executed again.
constexpr size_t kMaxUnderestimate = 2;

bool is_read(const cql::Response& response) {
  return response.error_context.operation == OperationKind::read;
}

size_t find_size_entry(const QueuedRequest& request) {
  return ResponseSizeEstimator::find_entry(request.header.opcode, request.body,
                                           request.statement_kind == StatementKind::scan);
}

// `request` is an uncompressed EXECUTE.
Bytes read_statement_id(const QueuedRequest& request) {
  ByteReader reader(get_message(request).value_or(Bytes()));
  return protocol::read_string(reader);
}

bool may_return_rows(const QueuedRequest& request) {
  return request.statement_kind != StatementKind::without_rows &&
         request.statement_kind != StatementKind::metadata_change;
}

bool is_long_query(const QueuedRequest& request) {
  return request.header.opcode == Opcode::query &&
         get_uncompressed_size(request) > kMaxClassifiedQuerySize;
}

// Such a request is admitted as ordinary for its compilation, and classified afterwards.
bool is_unclassified_query(const QueuedRequest& request) {
  return request.header.opcode == Opcode::query && !request.statement_kind &&
         !is_long_query(request);
}

}  // namespace

RequestExecutor::RequestExecutor(RequestServices& services, Socket& socket, Handshake& handshake,
                                 ResponseWriter& writer)
    : services_(services),
      socket_(socket),
      handshake_(handshake),
      writer_(writer),
      output_limiter_(socket, services.output_memory, services.admission, *this, pending_tasks_) {}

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
  services_.admission.enqueue_request(*this, std::move(request));
}

const HeavyKey* RequestExecutor::find_heavy_key(const QueuedRequest& queued) {
  if (!services_.hot_keys.has_heavy_key() || queued.header.opcode != Opcode::execute ||
      is_compressed(queued)) [[likely]] {
    return nullptr;
  }
  const Result<Bytes> message = get_message(queued);
  protocol::ExecuteRequest request;
  if (!message || !protocol::decode_request(*message, request)) return nullptr;
  ByteBuffer buffer;
  const std::optional<cql::PartitionAccess> access =
      services_.processor.find_partition(request, buffer);
  if (!access || !services_.hot_keys.is_heavy(access->key.table_id, access->key.token)) {
    return nullptr;
  }
  HeavyKey& key = services_.heavy_key;
  key.table_id = access->key.table_id;
  key.token = access->key.token;
  key.bytes = access->key.bytes;
  key.is_write = access->is_write;
  return &key;
}

std::optional<StatementKind> RequestExecutor::find_statement_kind(const QueuedRequest& request) {
  if (request.header.opcode != Opcode::execute) return StatementKind::without_rows;
  if (is_compressed(request)) return std::nullopt;
  return services_.processor.find_statement_kind(read_statement_id(request));
}

std::optional<size_t> RequestExecutor::estimate_response_size(const QueuedRequest& request) const {
  if (!may_return_rows(request)) return 0;
  if (request.known_response_size != 0) return request.known_response_size;
  return services_.response_sizes.estimate_size(find_size_entry(request));
}

void RequestExecutor::record_response_size(const RequestState& state, bool is_successful) {
  // A long QUERY is admitted by its estimate, before its kind is known.
  if (!may_return_rows(*state.request) && !is_long_query(*state.request)) return;
  const cql::Response& response = state.response;
  const size_t read_bytes = is_read(response) ? response.trace.max_read_bytes : 0;
  if (is_successful || read_bytes > state.expected_response_size) {
    services_.response_sizes.record_size(state.size_entry,
                                         std::max(read_bytes, response.body.size()));
  }
}

RequestClass RequestExecutor::classify_request(QueuedRequest& request) {
  // Until here, QUERY and BATCH requests keep their order relative to a USE.
  if (request.header.opcode != Opcode::execute && !request.keyspace) {
    request.keyspace = handshake_.get_session().keyspace;
  }
  if (request.header.opcode != Opcode::query) request.statement_kind = find_statement_kind(request);
  const RequestClass request_class = select_request_class(request);
  // PREPARE requests are ordinary, so any number of them can overtake this request.
  if (request_class != RequestClass::ordinary && request.header.opcode == Opcode::execute &&
      !is_compressed(request)) {
    request.statement_reservation =
        services_.processor.reserve_statement(read_statement_id(request));
  }
  return request_class;
}

RequestClass RequestExecutor::select_request_class(const QueuedRequest& request) const {
  if (request.statement_kind == StatementKind::scan) return RequestClass::scan;
  if (request.statement_kind == StatementKind::metadata_change)
    return RequestClass::metadata_change;
  // A long QUERY may be a write. Behind slow reads it would hold frame memory that all classes
  // need.
  if (!request.statement_kind && request.header.opcode == Opcode::query) {
    return RequestClass::ordinary;
  }
  // A compressed EXECUTE of unknown kind is probably a write, which later ones should not overtake.
  const size_t default_size = request.statement_kind ? kUnknownResponseSize : 0;
  return estimate_response_size(request).value_or(default_size) < kMinLargeResponseSize
             ? RequestClass::ordinary
             : RequestClass::large;
}

size_t RequestExecutor::prepare_request(const QueuedRequest& request) {
  std::optional<size_t> estimate = estimate_response_size(request);
  if (is_unclassified_query(request) && estimate.value_or(SIZE_MAX) >= kMinLargeResponseSize) {
    estimate = 0;
  }
  output_limiter_.suspend_client_if_needed(request.request_class, estimate.value_or(0));
  const size_t response_size =
      std::max(estimate.value_or(kUnknownResponseSize),
               request.request_class == RequestClass::scan ? kMinLargeResponseSize : 0);
  // The estimates of the executing requests may have been too low, and so may this one.
  if (is_heap_exhausted()) [[unlikely]]
    return SIZE_MAX;
  return get_uncompressed_size(request) + kRequestOverheadBytes +
         kResponseCopyCount * response_size;
}

void RequestExecutor::execute_request(std::unique_ptr<QueuedRequest> request,
                                      AdmissionQueue::Permit permit) {
  std::unique_ptr<RequestState> state = services_.acquire_request_state();
  state->request = std::move(request);
  state->permit = permit;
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
    writer_.record_overload();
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
  // Drivers fail all executions of a statement that they could not prepare.
  if (request.header.opcode == Opcode::prepare) return Duration::max();
  if (request.header.opcode != Opcode::execute) return services_.processor.get_default_timeout();
  Bytes body = request.body.view();
  ByteBuffer decompressed_body;
  if (is_compressed(request)) {
    // The default could be shorter than its USING TIMEOUT.
    if (!protocol::decompress_body(body, kMaxInspectedBodySize, decompressed_body)) {
      return Duration::max();
    }
    body = decompressed_body.view();
  }
  const Result<protocol::FrameBody> parts = protocol::split_frame_body(request.header, body);
  protocol::ExecuteRequest execute;
  if (parts && protocol::decode_request(parts->message, execute)) {
    return services_.processor.find_timeout(execute);
  }
  return services_.processor.get_default_timeout();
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

void RequestExecutor::store_estimate(RequestState& state) const {
  state.size_entry = find_size_entry(*state.request);
  state.expected_response_size = estimate_response_size(*state.request).value_or(0);
}

void RequestExecutor::assign_timestamps(QueuedRequest& request) {
  const auto may_write = [](std::optional<StatementKind> kind) {
    return !kind || kind == StatementKind::without_rows;
  };
  if (!may_write(request.statement_kind)) return request.frame_order_node.unlink();
  while (request.frame_order_node.is_linked()) {
    QueuedRequest& oldest = requests_without_timestamp_.pop_front().request;
    if (&oldest == &request || oldest.header.opcode == Opcode::query ||
        may_write(find_statement_kind(oldest))) {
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
  QueuedRequest& request = *state->request;
  store_estimate(*state);
  RETURN_IF_ERROR(decompress_request(request, services_.options.max_frame_size));
  // The admission permit covers the body from here on.
  request.frame_permit.release();
  ASSIGN_OR_RETURN(const Bytes message, get_message(request));
  if (request.header.flags & protocol::kCustomPayloadFlag) [[unlikely]]
    RETURN_IF_ERROR(read_first_attempt_time(request));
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
  const cluster::Epoch epoch = services_.cluster.get_metadata()->get_epoch();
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
      const bool needs_classification = is_unclassified_query(queued);
      queued.statement_kind = cql::get_statement_kind(**statement);
      // Only these can return to the queue.
      if (queued.statement_kind != StatementKind::without_rows) {
        queued.timeout = processor.find_timeout(**statement, request.parameters);
      }
      if (needs_classification && classify_request(queued) != RequestClass::ordinary) {
        requeue_request(std::move(state));
        co_return;
      }
      result = co_await processor.execute_statement(std::move(*statement), session,
                                                    request.parameters, response, {arrival});
    } else {
      result = co_await processor.execute_request(session, request, response, {arrival});
    }
    if (!result && cql::StatementRunner::can_replan(result.error())) [[unlikely]] {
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
  state->executor = this;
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
  record_response_size(*state, result.has_value());
  if (result) [[likely]] {
    if (output_limiter_.would_exceed_limit(response.body.size()) && is_read(response) &&
        request.known_response_size == 0 &&
        response.body.size() > kMaxUnderestimate * state->expected_response_size) [[unlikely]] {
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
  } else {
    writer_.send_error(request.header.stream, result.error(), response.error_context);
  }
  output_limiter_.account_unsent_output();
  if (is_read(response)) {
    writer_.expedite_read_response(state->start_time, unfinished_read_count_ != 0);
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
  services_.admission.enqueue_request(*this, std::move(request));
}

void RequestExecutor::record_latency(const RequestState& state, const Result<>& result) {
  const OperationKind operation = state.response.error_context.operation;
  const CqlMetrics& metrics = services_.metrics;
  Histogram& histogram = operation == OperationKind::read           ? metrics.read_latency
                         : operation <= OperationKind::logged_batch ? metrics.write_latency
                                                                    : metrics.other_latency;
  const Duration latency = get_monotonic_time() - state.start_time;
  histogram.record_value(to_microseconds(latency));
  ++request_count_;
  if (const TableId table_id = state.response.trace.table_id;
      table_id != 0 && operation <= OperationKind::logged_batch) {
    services_.options.table_metrics->record_request(table_id, operation != OperationKind::read,
                                                    latency, !result);
  }
  const Duration queue_time = state.start_time - state.request->arrival_time;
  if (services_.slow_requests.is_slow(queue_time + latency)) [[unlikely]] {
    services_.slow_requests.record_request(
        {queue_time, latency, state.response, result, socket_.get_remote_address()});
  }
}

}  // namespace widecore::server
