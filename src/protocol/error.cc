#include "protocol/error.h"

#include <fmt/format.h>

#include <ranges>

#include "protocol/frame.h"
#include "protocol/notation.h"

namespace widecore::protocol {
namespace {

enum class WireCode : int32_t {
  server_error = 0x0000,
  protocol_error = 0x000A,
  bad_credentials = 0x0100,
  unavailable = 0x1000,
  overloaded = 0x1001,
  is_bootstrapping = 0x1002,
  truncate_error = 0x1003,
  write_timeout = 0x1100,
  read_timeout = 0x1200,
  read_failure = 0x1300,
  function_failure = 0x1400,
  write_failure = 0x1500,
  syntax_error = 0x2000,
  unauthorized = 0x2100,
  invalid = 0x2200,
  configuration_error = 0x2300,
  already_exists = 0x2400,
  unprepared = 0x2500,
  rate_limit = kRateLimitErrorCode,
  // With a [byte] that tells whether the write may have been applied, and a [long] change count.
  schema_changed = 0xF001,
};

constexpr size_t kMaxMessageSize = 4_KiB;

bool is_write(OperationKind operation) {
  return operation >= OperationKind::write && operation <= OperationKind::logged_batch;
}

// Selects the code of an error that has a read form and a write form.
WireCode select_by_operation(OperationKind operation, WireCode read_code, WireCode write_code) {
  if (operation == OperationKind::read) return read_code;
  if (operation == OperationKind::truncate) return WireCode::truncate_error;
  return operation == OperationKind::other ? WireCode::server_error : write_code;
}

WireCode convert_error_code(ErrorCode code, const ErrorContext& context) {
  switch (code) {
    case ErrorCode::invalid_argument:
    case ErrorCode::not_found:
      return WireCode::invalid;
    case ErrorCode::invalid_configuration:
      return WireCode::configuration_error;
    case ErrorCode::function_failure:
      return WireCode::function_failure;
    case ErrorCode::syntax_error:
      return WireCode::syntax_error;
    case ErrorCode::protocol_error:
      return WireCode::protocol_error;
    case ErrorCode::already_exists:
      return WireCode::already_exists;
    case ErrorCode::unprepared:
      return WireCode::unprepared;
    case ErrorCode::unauthorized:
      return context.operation == OperationKind::login ? WireCode::bad_credentials
                                                       : WireCode::unauthorized;
    case ErrorCode::unavailable:
      return WireCode::unavailable;
    case ErrorCode::overloaded:
      return WireCode::overloaded;
    case ErrorCode::not_ready:
      return WireCode::is_bootstrapping;
    case ErrorCode::rate_limited:
      // Drivers retry Overloaded on every host, but not a configuration error.
      return context.accepts_rate_limit_error ? WireCode::rate_limit
                                              : WireCode::configuration_error;
    case ErrorCode::timeout:
    case ErrorCode::connection_failed:
    case ErrorCode::stale_metadata:
      return select_by_operation(context.operation, WireCode::read_timeout,
                                 WireCode::write_timeout);
    case ErrorCode::replica_failure:
    case ErrorCode::disk_full:
      return select_by_operation(context.operation, WireCode::read_failure,
                                 WireCode::write_failure);
    default:
      return WireCode::server_error;
  }
}

// Every standard code except write_timeout and write_failure tells a client that its write was not
// applied.
WireCode get_wire_code(const Error& error, const ErrorContext& context) {
  if (error.code == ErrorCode::unprepared && context.schema_change_count)
    return WireCode::schema_changed;
  const WireCode code = convert_error_code(error.code, context);
  if (!error.may_be_applied() || !is_write(context.operation)) return code;
  // Only a timeout of type BATCH tells a client that the batch will be completed.
  if (context.operation == OperationKind::logged_batch) return WireCode::write_timeout;
  const bool is_transient = code == WireCode::write_timeout || code == WireCode::unavailable ||
                            code == WireCode::overloaded || error.code == ErrorCode::rate_limited;
  return is_transient ? WireCode::write_timeout : WireCode::write_failure;
}

// The protocol requires that fewer replicas are alive than required. An error that does not count
// replicas reports one missing node.
void append_unavailable_details(ByteBuffer& output, const ReplicaCounts& replicas,
                                const ErrorContext& context) {
  const int required_count = std::max<int>(replicas.required, 1);
  append_short(output, std::to_underlying(context.consistency));
  append_int(output, required_count);
  append_int(output, std::min<int>(replicas.received, required_count - 1));
}

ErrorCode get_error_code(WireCode code) {
  switch (code) {
    case WireCode::protocol_error:
      return ErrorCode::protocol_error;
    case WireCode::bad_credentials:
    case WireCode::unauthorized:
      return ErrorCode::unauthorized;
    case WireCode::unavailable:
      return ErrorCode::unavailable;
    case WireCode::overloaded:
      return ErrorCode::overloaded;
    case WireCode::is_bootstrapping:
      return ErrorCode::not_ready;
    case WireCode::write_timeout:
    case WireCode::read_timeout:
      return ErrorCode::timeout;
    case WireCode::read_failure:
    case WireCode::write_failure:
      return ErrorCode::replica_failure;
    case WireCode::syntax_error:
      return ErrorCode::syntax_error;
    case WireCode::invalid:
    case WireCode::function_failure:
      return ErrorCode::invalid_argument;
    case WireCode::configuration_error:
      return ErrorCode::invalid_configuration;
    case WireCode::already_exists:
      return ErrorCode::already_exists;
    case WireCode::unprepared:
      return ErrorCode::unprepared;
    case WireCode::rate_limit:
      return ErrorCode::rate_limited;
    case WireCode::schema_changed:
      return ErrorCode::stale_metadata;
    default:
      return ErrorCode::internal;
  }
}

// Returns the length of the valid UTF-8 sequence at the start of `text`, or 0.
size_t get_utf8_sequence_size(Bytes text) {
  const auto lead = static_cast<uint8_t>(text[0]);
  if (lead < 0x80) return 1;
  const size_t size = std::countl_one(lead);
  if (size < 2 || size > 4 || size > text.size()) return 0;
  uint32_t code_point = lead & (0x7f >> size);
  for (const char byte : text.substr(1, size - 1)) {
    if ((byte & 0xc0) != 0x80) return 0;
    code_point = code_point << 6 | (byte & 0x3f);
  }
  constexpr uint32_t kMinCodePoints[] = {0, 0, 0x80, 0x800, 0x10000};
  const bool is_surrogate = code_point >= 0xd800 && code_point <= 0xdfff;
  return code_point >= kMinCodePoints[size] && code_point <= 0x10ffff && !is_surrogate ? size : 0;
}

// A message may quote client input, and drivers close the connection on invalid UTF-8.
std::string sanitize_message(Bytes message) {
  message = message.substr(0, kMaxMessageSize);
  std::string text;
  while (!message.empty()) {
    const size_t size = get_utf8_sequence_size(message);
    text += size == 0 ? "?" : message.substr(0, size);
    message.remove_prefix(std::max<size_t>(size, 1));
  }
  return text;
}

void append_replica_details(ByteBuffer& output, WireCode code, const Error& error,
                            const ErrorContext& context) {
  ReplicaCounts replicas = error.replicas;
  if (error.code == ErrorCode::unavailable) replicas.received = 0;  // It counts live replicas.
  append_short(output, std::to_underlying(context.consistency));
  append_int(output, replicas.received);
  append_int(output, replicas.required);
  if (code == WireCode::read_failure || code == WireCode::write_failure) {
    append_int(output, replicas.failed);
  }
  if (context.operation == OperationKind::read) {
    output.push_back(replicas.received > 0 ? 1 : 0);
  } else if (context.operation == OperationKind::write) {
    append_string(output, "SIMPLE");
  } else if (context.operation == OperationKind::counter_write) {
    append_string(output, "COUNTER");
  } else if (context.operation == OperationKind::batch_log) {
    append_string(output, "BATCH_LOG");
  } else {
    append_string(output,
                  context.operation == OperationKind::logged_batch ? "BATCH" : "UNLOGGED_BATCH");
  }
}

// `message` is from make_function_failure().
void append_function_signature(ByteBuffer& output, std::string_view message) {
  const size_t name_size = message.find('(');
  const std::string_view types = message.substr(0, message.find(')')).substr(name_size + 1);
  std::vector<std::string> argument_types;
  for (const auto type : std::views::split(types, std::string_view(", "))) {
    argument_types.emplace_back(type.begin(), type.end());
  }
  append_string(output, "system");
  append_string(output, message.substr(0, name_size));
  append_string_list(output, argument_types);
}

}  // namespace

std::unexpected<Error> make_function_failure(std::string_view name,
                                             std::span<const std::string> argument_types,
                                             std::string_view reason) {
  return make_error(ErrorCode::function_failure, "{}({}) failed: {}", name,
                    fmt::join(argument_types, ", "), reason);
}

void append_error_frame(ByteBuffer& output, int16_t stream, const Error& error,
                        const ErrorContext& context) {
  const size_t offset = begin_response_frame(output, stream, Opcode::error);
  const WireCode code = get_wire_code(error, context);
  append_int(output, std::to_underlying(code));
  append_string(output, sanitize_message(error.message));
  switch (code) {
    case WireCode::unavailable:
      append_unavailable_details(output, error.replicas, context);
      break;
    case WireCode::read_timeout:
    case WireCode::write_timeout:
    case WireCode::read_failure:
    case WireCode::write_failure:
      append_replica_details(output, code, error, context);
      break;
    case WireCode::function_failure:
      append_function_signature(output, error.message);
      break;
    case WireCode::already_exists:
      append_string(output, context.keyspace);
      append_string(output, context.table);
      break;
    case WireCode::unprepared:
      append_string(output, context.statement_id);
      break;
    case WireCode::rate_limit:
      output.push_back(context.operation == OperationKind::read ? 0 : 1);
      output.push_back(1);  // Rejected by the coordinator.
      break;
    case WireCode::schema_changed:
      output.push_back(error.may_be_applied() ? 1 : 0);
      append_big_endian(output, *context.schema_change_count);
      break;
    default:
      break;
  }
  finish_frame(output, offset);
}

Error decode_error(Bytes body) {
  ByteReader reader(body);
  const auto wire_code = static_cast<WireCode>(read_int(reader));
  Error error{get_error_code(wire_code), std::string(read_string(reader))};
  if (error.code == ErrorCode::unavailable) {
    read_short(reader);
    error.replicas.required = read_int(reader);
    error.replicas.received = read_int(reader);
  } else if (error.code == ErrorCode::timeout || error.code == ErrorCode::replica_failure) {
    read_short(reader);
    error.replicas.received = read_int(reader);
    error.replicas.required = read_int(reader);
    if (error.code == ErrorCode::replica_failure) error.replicas.failed = read_int(reader);
  } else if (error.code == ErrorCode::stale_metadata) {
    const bool may_be_applied = reader.read_big_endian<uint8_t>() != 0;
    error.outcome = may_be_applied ? WriteOutcome::unknown : WriteOutcome::not_applied;
    reader.read_big_endian<uint64_t>();
  }
  return reader.has_failed() ? make_malformed_message_error("ERROR").error() : error;
}

std::optional<uint64_t> find_schema_change_count(Bytes body) {
  ByteReader reader(body);
  if (static_cast<WireCode>(read_int(reader)) != WireCode::schema_changed) return std::nullopt;
  read_string(reader);
  reader.read_big_endian<uint8_t>();
  const auto change_count = reader.read_big_endian<uint64_t>();
  return reader.has_failed() ? std::nullopt : std::optional(change_count);
}

}  // namespace widecore::protocol
