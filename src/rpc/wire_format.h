#pragma once

#include "base/checksum.h"
#include "base/encoding.h"
#include "base/result.h"
#include "rpc/endpoint.h"
#include "rpc/verb.h"

// The internode byte format, which docs/internals/internode-protocol.md specifies.
namespace widecore::rpc {

inline constexpr uint16_t kProtocolVersion = 8;
inline constexpr uint16_t kMinProtocolVersion = 6;     // Release 0.3.0.
inline constexpr uint16_t kTimingProtocolVersion = 8;  // The first with FrameKind::timing.
inline constexpr size_t kPreambleSize = 128;
inline constexpr size_t kFrameHeaderSize = 18;
inline constexpr size_t kMaxPayloadSize = 128_MiB;

enum class SecurityMode : uint8_t { none, secret, tls };

// All zeros for an anonymous endpoint.
struct PreambleIdentities {
  uint64_t cluster_id_hash = 0;
  Uuid source_host_id;
  Uuid target_host_id;
  WIDECORE_FIELDS(cluster_id_hash, source_host_id.bytes, target_host_id.bytes)
};

// The first bytes that the connecting side sends.
struct Preamble {
  uint16_t min_version = kMinProtocolVersion;
  uint16_t max_version = kProtocolVersion;
  uint64_t cluster_name_hash = 0;
  Endpoint source;
  // Drawn at random when the source starts.
  uint64_t instance_id = 0;
  // Increases with each connection of the source instance.
  uint64_t connection_id = 0;
  CoreId target_core = 0;
  Lane lane = Lane::foreground;
  SecurityMode security_mode = SecurityMode::none;
  // These follow the record, because every version must compute the same MAC of it. The Acceptance
  // repeats them after the authentication.
  PreambleIdentities identities{};
  WIDECORE_FIELDS(min_version, max_version, cluster_name_hash, source, instance_id, connection_id,
                  target_core, lane, security_mode)
};

void append_preamble(ByteBuffer& output, const Preamble& preamble);
// Errors: protocol_error: wrong size, magic number, checksum or lane.
Result<Preamble> parse_preamble(Bytes input);

// The payload of the accepting side's first frame.
struct Acceptance {
  uint16_t version = kProtocolVersion;
  uint64_t instance_id = 0;
  // Both are nil on an anonymous connection.
  Uuid host_id{};
  Uuid source_host_id{};
  WIDECORE_FIELDS(version, instance_id, host_id, source_host_id)
};

enum class FrameKind : uint8_t {
  call,
  message,
  response,
  error,
  ping,
  pong,
  accept,
  reject,
  challenge,
  proof,
  history,
  timing
};

struct Frame {
  FrameKind kind;
  uint8_t verb_id = 0;
  uint64_t call_id = 0;
  Bytes payload;
};

// Appends a frame with the fields of `header` and the payload that `append_payload(output)`
// appends. Returns false, and appends nothing, if the payload exceeds kMaxPayloadSize.
template <typename Serializer>
bool append_frame(ByteBuffer& output, const Frame& header, Serializer&& append_payload) {
  const size_t start = output.size();
  output.extend(kFrameHeaderSize);
  append_payload(output);
  const size_t frame_size = output.size() - start;
  if (frame_size > kFrameHeaderSize + kMaxPayloadSize) [[unlikely]] {
    output.resize(start);
    return false;
  }
  char* frame = output.data() + start;
  store_little_endian<uint32_t>(frame + 4, frame_size - kFrameHeaderSize);
  store_little_endian(frame + 8, header.call_id);
  frame[16] = static_cast<char>(header.kind);
  frame[17] = static_cast<char>(header.verb_id);
  store_little_endian(frame, compute_crc32c({frame + 4, frame_size - 4}));
  return true;
}

// Returns the size of the frame that `input` starts with, or kFrameHeaderSize if it is shorter.
inline size_t get_frame_size(Bytes input) {
  if (input.size() < kFrameHeaderSize) return kFrameHeaderSize;
  return kFrameHeaderSize + load_little_endian<uint32_t>(input.data() + 4);
}

// `input` is exactly one frame. Returns nothing if its checksum is wrong.
inline std::optional<Frame> parse_frame(Bytes input) {
  if (load_little_endian<uint32_t>(input.data()) != compute_crc32c(input.substr(4))) return {};
  return Frame{static_cast<FrameKind>(input[16]), static_cast<uint8_t>(input[17]),
               load_little_endian<uint64_t>(input.data() + 8), input.substr(kFrameHeaderSize)};
}

// The payload of `error` and `reject` frames.
void append_error(ByteBuffer& output, const Error& error);
Error parse_error(Bytes payload);

}  // namespace widecore::rpc
