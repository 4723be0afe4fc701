#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "model/consistency_level.h"

// The ERROR message and its mapping to and from Error.
namespace widecore::protocol {

// The code that this server announces for its rate-limit error.
constexpr int32_t kRateLimitErrorCode = 0xF000;
// The message of `overloaded` from a core that has no CPU time for the request.
constexpr std::string_view kCoreOverloadedMessage = "the core is overloaded";

enum class OperationKind : uint8_t {
  read,
  write,
  counter_write,  // A statement or batch that is not idempotent.
  unlogged_batch,
  batch_log,  // A logged batch before its record is stored.
  logged_batch,
  truncate,
  login,
  other,
};

// What an ERROR message reports in addition to an Error. Whoever executes a request fills in the
// members that apply to it.
struct ErrorContext {
  OperationKind operation = OperationKind::other;
  ConsistencyLevel consistency = ConsistencyLevel::one;
  bool accepts_rate_limit_error = false;  // From the connection's STARTUP.
  std::string keyspace;                   // For already_exists.
  std::string table;                      // For already_exists; empty for a keyspace.
  Bytes statement_id;                     // For unprepared.
  // For unprepared, if a table is newer than the request's kSchemaPayloadKey: the count with which
  // to repeat the request. The client then gets stale_metadata.
  std::optional<uint64_t> schema_change_count{};
};

// Returns a function_failure, whose message begins with the signature that the ERROR message
// reports. `argument_types` are names of native types.
std::unexpected<Error> make_function_failure(std::string_view name,
                                             std::span<const std::string> argument_types,
                                             std::string_view reason);

// Appends a whole frame. The wire code follows from `error.code` and `context.operation`.
void append_error_frame(ByteBuffer& output, int16_t stream, const Error& error,
                        const ErrorContext& context = {});

// Converts the body of an ERROR message. A malformed body gives protocol_error.
Error decode_error(Bytes body);
// Returns the ErrorContext::schema_change_count of the body of an ERROR message.
std::optional<uint64_t> find_schema_change_count(Bytes body);

}  // namespace widecore::protocol
