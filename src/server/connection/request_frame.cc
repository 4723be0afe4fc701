#include "server/connection/request_frame.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "protocol/handshake.h"
#include "protocol/notation.h"

namespace widecore::server {
namespace {

Result<std::optional<int64_t>> find_long_value(Bytes custom_payload, std::string_view key) {
  const std::optional<Bytes> value = protocol::find_custom_payload_value(custom_payload, key);
  if (!value) return std::nullopt;
  if (value->size() != sizeof(int64_t)) {
    return make_error(ErrorCode::protocol_error, "custom payload {} has {} bytes; expected {}", key,
                      value->size(), sizeof(int64_t));
  }
  return load_big_endian<int64_t>(value->data());
}

}  // namespace

Result<> check_frame_boundary(const protocol::FrameHeader& header, size_t max_body_size) {
  if (header.version != protocol::kRequestVersion) [[unlikely]] {
    // Drivers match this exact text in order to retry with a lower version.
    return make_error(ErrorCode::protocol_error, "Invalid or unsupported protocol version: {}",
                      header.version);
  }
  if (header.body_size > max_body_size) [[unlikely]] {
    return make_error(ErrorCode::protocol_error,
                      "frame body of {} bytes exceeds the limit of {} bytes", header.body_size,
                      max_body_size);
  }
  return {};
}

Result<> check_frame_header(const protocol::FrameHeader& header, bool uses_compression) {
  if (header.stream < 0) [[unlikely]] {
    return make_error(ErrorCode::protocol_error, "request has negative stream id {}",
                      header.stream);
  }
  if ((header.flags & protocol::kCompressedFlag) && !uses_compression) [[unlikely]] {
    return make_error(ErrorCode::protocol_error,
                      "frame is compressed, but STARTUP selected no compression");
  }
  return {};
}

size_t get_uncompressed_size(const QueuedRequest& request) {
  return is_compressed(request) ? protocol::get_decompressed_size(request.body)
                                : request.body.size();
}

Result<> decompress_request(QueuedRequest& request, size_t max_body_size) {
  if (!is_compressed(request)) [[likely]]
    return {};
  ByteBuffer body;
  RETURN_IF_ERROR(protocol::decompress_body(request.body, max_body_size, body));
  request.body = std::move(body);
  request.header.flags &= ~protocol::kCompressedFlag;
  return {};
}

Result<Bytes> get_message(const QueuedRequest& request) {
  if (!(request.header.flags & protocol::kCustomPayloadFlag)) [[likely]]
    return request.body.view();
  ASSIGN_OR_RETURN(const protocol::FrameBody parts,
                   protocol::split_frame_body(request.header, request.body));
  return parts.message;
}

bool may_be_use_statement(const QueuedRequest& request) {
  if (request.header.opcode != protocol::Opcode::query) return false;
  if (is_compressed(request)) return true;
  ByteReader reader(get_message(request).value_or(Bytes()));
  const Bytes body = protocol::read_long_string(reader);
  const absl::string_view text = absl::StripLeadingAsciiWhitespace({body.data(), body.size()});
  // A comment may precede the keyword.
  return text.empty() || !absl::ascii_isalpha(text[0]) || absl::StartsWithIgnoreCase(text, "use");
}

Result<> read_custom_payload(QueuedRequest& request) {
  ASSIGN_OR_RETURN(const protocol::FrameBody parts,
                   protocol::split_frame_body(request.header, request.body));
  ASSIGN_OR_RETURN(const auto change_count,
                   find_long_value(parts.custom_payload, protocol::kSchemaPayloadKey));
  if (change_count) request.socket_arrival.schema_change_count = *change_count;
  ASSIGN_OR_RETURN(const auto time,
                   find_long_value(parts.custom_payload, protocol::kFirstAttemptPayloadKey));
  if (!time) return {};
  // No TTL is longer, and the difference of two such times does not overflow.
  constexpr int64_t kLimit = to_microseconds(std::chrono::years(100));
  request.socket_arrival.first_attempt_time =
      MonotonicTime(std::clamp(*time, -kLimit, kLimit) * 1us);
  return {};
}

}  // namespace widecore::server
