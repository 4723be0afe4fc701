#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "base/result.h"
#include "model/consistency_level.h"
#include "protocol/notation.h"

// The bodies of QUERY, PREPARE, EXECUTE and BATCH. All views of a decoded request point into the
// frame body. Decoding is safe on untrusted input, and fails only with protocol_error.
namespace widecore::protocol {

// Up to 12 values need no allocation.
using ValueList = absl::InlinedVector<Value, 12>;

struct QueryParameters {
  ConsistencyLevel consistency = ConsistencyLevel::one;
  bool skip_metadata = false;
  int32_t page_size = 0;  // 0: no paging.
  Bytes paging_state;     // Empty: the first page.
  std::optional<int64_t> default_timestamp;
  ValueList values;
  std::vector<std::string_view> value_names;  // Empty, or one name for each value.
};

struct QueryRequest {
  std::string_view text;
  QueryParameters parameters;
  // Not on the wire. A server sets it to replace the connection's keyspace.
  std::optional<std::string_view> keyspace;
};

struct PrepareRequest {
  std::string_view text;
};

struct ExecuteRequest {
  Bytes statement_id;
  QueryParameters parameters;
};

enum class BatchType : uint8_t { logged = 0, unlogged = 1, counter = 2 };

struct BatchEntry {
  bool is_prepared = false;
  Bytes statement;  // The statement id if `is_prepared`, else the statement text.
  ValueList values;
};

struct BatchRequest {
  BatchType type = BatchType::unlogged;
  std::vector<BatchEntry> entries;
  ConsistencyLevel consistency = ConsistencyLevel::one;
  std::optional<int64_t> default_timestamp;
  std::optional<std::string_view> keyspace;  // As in QueryRequest.
};

// `request` must be default-constructed.
Result<> decode_request(Bytes body, QueryRequest& request);
Result<> decode_request(Bytes body, PrepareRequest& request);
Result<> decode_request(Bytes body, ExecuteRequest& request);
Result<> decode_request(Bytes body, BatchRequest& request);

// Each appends a whole frame.
void append_request_frame(ByteBuffer& output, int16_t stream, const QueryRequest& request);
void append_request_frame(ByteBuffer& output, int16_t stream, const PrepareRequest& request);
void append_request_frame(ByteBuffer& output, int16_t stream, const ExecuteRequest& request);
void append_request_frame(ByteBuffer& output, int16_t stream, const BatchRequest& request);

}  // namespace widecore::protocol
