#include "protocol/frame.h"

#include <lz4.h>

#include "protocol/notation.h"

namespace widecore::protocol {
namespace {

constexpr size_t kTracingIdSize = 16;

// Reads a [bytes map] and returns the value of `key`.
std::optional<Bytes> read_bytes_map(ByteReader& reader, std::string_view key) {
  std::optional<Bytes> match;
  for (uint16_t count = read_short(reader); count > 0 && !reader.has_failed(); --count) {
    const Bytes entry_key = read_string(reader);
    const Value value = read_value(reader);
    if (entry_key == key) match = value.get_bytes();
  }
  return reader.has_failed() ? std::nullopt : match;
}

}  // namespace

Result<FrameBody> split_frame_body(const FrameHeader& header, Bytes body) {
  ByteReader reader(body);
  if (header.version == kResponseVersion) {
    if (header.flags & kTracingFlag) reader.read_bytes(kTracingIdSize);
    if (header.flags & kWarningFlag) read_string_list(reader);
  }
  const Bytes suffix = reader.get_remaining();
  if (header.flags & kCustomPayloadFlag) read_bytes_map(reader, {});
  if (reader.has_failed()) {
    return make_error(ErrorCode::protocol_error, "frame body is too short for its flags {:#04x}",
                      header.flags);
  }
  const Bytes message = reader.get_remaining();
  return FrameBody{suffix.substr(0, suffix.size() - message.size()), message};
}

void append_custom_payload(ByteBuffer& output, std::string_view key, Bytes value) {
  append_short(output, 1);
  append_string(output, key);
  append_value(output, value);
}

std::optional<Bytes> find_custom_payload_value(Bytes custom_payload, std::string_view key) {
  ByteReader reader(custom_payload);
  return read_bytes_map(reader, key);
}

void compress_body(Bytes body, ByteBuffer& output) {
  append_int(output, body.size());
  const size_t block_offset = output.size();
  const int capacity = LZ4_compressBound(body.size());
  const int block_size =
      LZ4_compress_default(body.data(), output.extend(capacity), body.size(), capacity);
  output.resize(block_offset + block_size);
}

size_t get_decompressed_size(Bytes compressed_body) {
  return ByteReader(compressed_body).read_big_endian<uint32_t>();
}

Result<> decompress_body(Bytes compressed_body, size_t max_size, ByteBuffer& output) {
  if (compressed_body.size() < sizeof(uint32_t)) return make_malformed_message_error("LZ4");
  const size_t size = get_decompressed_size(compressed_body);
  if (size > max_size) {
    return make_error(ErrorCode::protocol_error,
                      "decompressed frame body of {} bytes exceeds the limit of {} bytes", size,
                      max_size);
  }
  output.clear();
  if (size == 0) return {};
  const Bytes block = compressed_body.substr(sizeof(uint32_t));
  const int decoded_size =
      LZ4_decompress_safe(block.data(), output.extend(size), block.size(), size);
  if (decoded_size != static_cast<int>(size)) return make_malformed_message_error("LZ4");
  return {};
}

}  // namespace widecore::protocol
