#include "simulation/framework/direct_request.h"

#include "protocol/error.h"
#include "protocol/frame.h"
#include "protocol/handshake.h"
#include "runtime/simulation.h"

namespace widecore::simulation {
namespace {

constexpr uint16_t kCqlPort = 9042;
constexpr int32_t kWriteTimeoutCode = 0x1100;

std::string read_write_type(Bytes error_message) {
  ByteReader reader(error_message);
  if (protocol::read_int(reader) != kWriteTimeoutCode) return {};
  protocol::read_string(reader);
  // The consistency level and two replica counts.
  reader.read_bytes(sizeof(uint16_t) + 2 * sizeof(int32_t));
  return std::string(protocol::read_string(reader));
}

DirectReply decode_reply(const protocol::FrameHeader& header, Bytes body) {
  const Bytes message = protocol::split_frame_body(header, body).value().message;
  if (header.opcode != protocol::Opcode::error) {
    return {.message = ByteBuffer(message), .end_time = get_simulation_time()};
  }
  return {std::unexpected(protocol::decode_error(message)), read_write_type(message),
          get_simulation_time()};
}

}  // namespace

Duration get_simulation_time() { return get_monotonic_time() - kSimulationStartTime; }

Task<std::vector<DirectReply>> send_direct_requests(IpAddress address,
                                                    std::vector<ByteBuffer> frames,
                                                    Duration timeout) {
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  std::vector<DirectReply> replies(frames.size());
  for (DirectReply& reply : replies)
    reply.message = make_error(ErrorCode::connection_failed, "no reply");
  Result<Socket> socket = co_await connect_to({address, kCqlPort}, {.timeout = timeout});
  if (!socket) co_return replies;
  // Without a round trip for STARTUP, a paused node has the requests as soon as it resumes.
  const auto startup_stream = static_cast<int16_t>(frames.size());
  protocol::append_startup_frame(socket->get_output(), startup_stream,
                                 {.accepts_rate_limit_error = true});
  for (size_t index = 0; index < frames.size(); ++index) {
    protocol::append_frame_copy(socket->get_output(), static_cast<int16_t>(index), frames[index]);
  }
  for (size_t count = 0; count <= frames.size(); ++count) {
    if (!co_await socket->wait_for_input(protocol::kFrameHeaderSize, deadline)) break;
    const protocol::FrameHeader header = protocol::decode_frame_header(socket->get_input());
    const size_t frame_size = protocol::kFrameHeaderSize + header.body_size;
    if (!co_await socket->wait_for_input(frame_size, deadline)) break;
    if (header.stream != startup_stream) {
      replies.at(header.stream) = decode_reply(
          header, socket->get_input().substr(protocol::kFrameHeaderSize, header.body_size));
    } else if (header.opcode != protocol::Opcode::ready) {
      break;
    }
    socket->consume_input(frame_size);
  }
  co_return replies;
}

Task<DirectReply> send_direct_request(IpAddress address, ByteBuffer frame, Duration timeout) {
  std::vector<ByteBuffer> frames;
  frames.push_back(std::move(frame));
  co_return std::move((co_await send_direct_requests(address, std::move(frames), timeout))[0]);
}

}  // namespace widecore::simulation
