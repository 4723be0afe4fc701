#pragma once

#include <cstdint>
#include <optional>

#include "base/encoding.h"
#include "base/result.h"

// The envelope of CQL native protocol v4: header, flags, custom payload and LZ4 compression.
namespace widecore::protocol {

constexpr uint8_t kRequestVersion = 0x04;
constexpr uint8_t kResponseVersion = 0x84;
constexpr size_t kFrameHeaderSize = 9;
constexpr int16_t kEventStream = -1;

enum class Opcode : uint8_t {
  error = 0x00,
  startup = 0x01,
  ready = 0x02,
  authenticate = 0x03,
  options = 0x05,
  supported = 0x06,
  query = 0x07,
  result = 0x08,
  prepare = 0x09,
  execute = 0x0A,
  register_events = 0x0B,
  event = 0x0C,
  batch = 0x0D,
  auth_challenge = 0x0E,
  auth_response = 0x0F,
  auth_success = 0x10,
};

constexpr uint8_t kCompressedFlag = 0x01;
constexpr uint8_t kTracingFlag = 0x02;
constexpr uint8_t kCustomPayloadFlag = 0x04;
constexpr uint8_t kWarningFlag = 0x08;

struct FrameHeader {
  uint8_t version = 0;
  uint8_t flags = 0;
  int16_t stream = 0;
  Opcode opcode = Opcode::error;
  uint32_t body_size = 0;
};

// `input` must hold at least kFrameHeaderSize bytes. The fields are not validated.
inline FrameHeader decode_frame_header(Bytes input) {
  return {.version = static_cast<uint8_t>(input[0]),
          .flags = static_cast<uint8_t>(input[1]),
          .stream = load_big_endian<int16_t>(input.data() + 2),
          .opcode = static_cast<Opcode>(input[4]),
          .body_size = load_big_endian<uint32_t>(input.data() + 5)};
}

inline void append_frame_header(ByteBuffer& output, const FrameHeader& header) {
  char* destination = output.extend(kFrameHeaderSize);
  destination[0] = static_cast<char>(header.version);
  destination[1] = static_cast<char>(header.flags);
  store_big_endian(destination + 2, header.stream);
  destination[4] = static_cast<char>(header.opcode);
  store_big_endian(destination + 5, header.body_size);
}

// Both append a header and return its offset in `output`. Append the body, then call finish_frame.
inline size_t begin_request_frame(ByteBuffer& output, int16_t stream, Opcode opcode) {
  append_frame_header(output, {.version = kRequestVersion, .stream = stream, .opcode = opcode});
  return output.size() - kFrameHeaderSize;
}
inline size_t begin_response_frame(ByteBuffer& output, int16_t stream, Opcode opcode,
                                   uint8_t flags = 0) {
  append_frame_header(
      output, {.version = kResponseVersion, .flags = flags, .stream = stream, .opcode = opcode});
  return output.size() - kFrameHeaderSize;
}

// Stores the body size of the last frame in `output`, whose header is at `frame_offset`.
inline void finish_frame(ByteBuffer& output, size_t frame_offset) {
  store_big_endian<uint32_t>(output.data() + frame_offset + 5,
                             output.size() - frame_offset - kFrameHeaderSize);
}

// Appends the whole `frame` under another stream id.
inline void append_frame_copy(ByteBuffer& output, int16_t stream, Bytes frame) {
  output.append(frame);
  store_big_endian(output.data() + output.size() - frame.size() + 2, stream);
}

// An uncompressed frame body, split into its optional prefix and its message.
struct FrameBody {
  Bytes custom_payload;  // An encoded [bytes map]; empty if the frame has none.
  Bytes message;
};

// Skips the tracing id and the warnings of a response.
// Errors: protocol_error: the prefix that `header.flags` announces is truncated.
Result<FrameBody> split_frame_body(const FrameHeader& header, Bytes body);

// Appends a [bytes map] with one entry. It precedes the message in a frame with kCustomPayloadFlag.
void append_custom_payload(ByteBuffer& output, std::string_view key, Bytes value);
std::optional<Bytes> find_custom_payload_value(Bytes custom_payload, std::string_view key);

// Appends the LZ4 form of `body` to `output`.
void compress_body(Bytes body, ByteBuffer& output);
// Returns the size that an LZ4 body declares for its content, or 0 if it is truncated.
size_t get_decompressed_size(Bytes compressed_body);
// Replaces the content of `output`.
// Errors: protocol_error: `compressed_body` is malformed or expands to more than `max_size` bytes.
Result<> decompress_body(Bytes compressed_body, size_t max_size, ByteBuffer& output);

}  // namespace widecore::protocol
