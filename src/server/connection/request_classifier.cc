#include "server/connection/request_classifier.h"

#include "replication/hot_keys/hot_key_monitor.h"
#include "server/connection/output_limiter.h"

namespace widecore::server {
namespace {

using cql::StatementKind;
using protocol::Opcode;

// The estimated memory of a request in the coordinator, apart from its body and its response.
constexpr size_t kRequestOverheadBytes = 8_KiB;
// A statement that has had no response yet is assumed to return a full page.
constexpr size_t kUnknownResponseSize = 1_MiB;
// A response of this size needs output memory, and a scan reads as much in each step.
constexpr size_t kMinLargeResponseSize = OutputLimiter::kMinAccountedOutputBytes;
// A longer QUERY is not compiled twice in order to be classified.
constexpr size_t kMaxClassifiedQuerySize = 16_KiB;
// Bounds the temporary copy of a compressed EXECUTE that has not been admitted.
constexpr size_t kMaxInspectedBodySize = 64_KiB;

size_t find_size_entry(const QueuedRequest& request) {
  const Bytes body =
      is_compressed(request) ? request.body.view() : get_message(request).value_or(Bytes());
  return ResponseSizeEstimator::find_entry(request.header.opcode, body,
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

}  // namespace

bool RequestClassifier::is_unclassified_query(const QueuedRequest& request) {
  return request.header.opcode == Opcode::query && !request.statement_kind &&
         !is_long_query(request);
}

const HeavyKey* RequestClassifier::find_heavy_key(const QueuedRequest& queued) {
  if (!hot_keys_.has_heavy_key() || queued.header.opcode != Opcode::execute ||
      is_compressed(queued)) [[likely]] {
    return nullptr;
  }
  const Result<Bytes> message = get_message(queued);
  protocol::ExecuteRequest request;
  if (!message || !protocol::decode_request(*message, request)) return nullptr;
  ByteBuffer buffer;
  const std::optional<cql::PartitionAccess> access = processor_.find_partition(request, buffer);
  if (!access || !hot_keys_.is_heavy(access->key.table_id, access->key.token)) {
    return nullptr;
  }
  HeavyKey& key = heavy_key_;
  key.table_id = access->key.table_id;
  key.token = access->key.token;
  key.bytes = access->key.bytes;
  key.is_write = access->is_write;
  return &key;
}

std::optional<StatementKind> RequestClassifier::find_statement_kind(const QueuedRequest& request) {
  if (request.header.opcode != Opcode::execute) return StatementKind::without_rows;
  if (is_compressed(request)) return std::nullopt;
  return processor_.find_statement_kind(read_statement_id(request));
}

std::optional<size_t> RequestClassifier::estimate_response_size(
    const QueuedRequest& request) const {
  if (!may_return_rows(request)) return 0;
  if (request.known_response_size != 0) return request.known_response_size;
  return response_sizes_.estimate_size(find_size_entry(request));
}

RequestClass RequestClassifier::classify_request(QueuedRequest& request) {
  if (request.header.opcode != Opcode::query) request.statement_kind = find_statement_kind(request);
  const RequestClass request_class = select_request_class(request);
  // PREPARE requests are ordinary, so any number of them can overtake this request.
  if (request_class != RequestClass::ordinary && request.header.opcode == Opcode::execute &&
      !is_compressed(request)) {
    request.statement_reservation = processor_.reserve_statement(read_statement_id(request));
  }
  return request_class;
}

RequestClass RequestClassifier::select_request_class(const QueuedRequest& request) const {
  if (request.statement_kind == StatementKind::scan) return RequestClass::scan;
  if (request.statement_kind == StatementKind::metadata_change)
    return RequestClass::metadata_change;
  if (request.required_memory_bytes != 0) return RequestClass::large;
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

RequestClassifier::MemoryEstimate RequestClassifier::estimate_memory(
    const QueuedRequest& request) const {
  std::optional<size_t> estimate = estimate_response_size(request);
  if (is_unclassified_query(request) && estimate.value_or(SIZE_MAX) >= kMinLargeResponseSize) {
    estimate = 0;
  }
  const size_t response_size =
      std::max(estimate.value_or(kUnknownResponseSize),
               request.request_class == RequestClass::scan ? kMinLargeResponseSize : 0);
  return {estimate.value_or(0), estimate_request_memory(request) +
                                    std::max(cql::RequestMemory::kResultCopyCount * response_size,
                                             request.required_memory_bytes)};
}

size_t RequestClassifier::estimate_request_memory(const QueuedRequest& request) {
  return get_uncompressed_size(request) + kRequestOverheadBytes;
}

RequestClassifier::SizeEstimate RequestClassifier::get_size_estimate(
    const QueuedRequest& request) const {
  return {find_size_entry(request), estimate_response_size(request).value_or(0)};
}

void RequestClassifier::record_response_size(const QueuedRequest& request, SizeEstimate estimate,
                                             const cql::Response& response, bool is_successful) {
  // A long QUERY is admitted by its estimate, before its kind is known.
  if (!may_return_rows(request) && !is_long_query(request)) return;
  const bool is_read = response.error_context.operation == protocol::OperationKind::read;
  const size_t read_bytes = is_read ? response.trace.max_read_bytes : 0;
  if (is_successful || read_bytes > estimate.bytes) {
    response_sizes_.record_size(estimate.entry, std::max(read_bytes, response.body.size()));
  }
}

Duration RequestClassifier::find_timeout(const cql::Session& session,
                                         const QueuedRequest& request) {
  // Drivers fail all executions of a statement that they could not prepare.
  if (request.header.opcode == Opcode::prepare) return Duration::max();
  if (request.header.opcode != Opcode::execute) return processor_.get_default_timeout(session);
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
    return processor_.find_timeout(session, execute);
  }
  return processor_.get_default_timeout(session);
}

}  // namespace widecore::server
