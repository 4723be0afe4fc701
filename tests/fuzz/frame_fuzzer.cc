#include <tuple>

#include "base/assert.h"
#include "protocol/datagram.h"
#include "protocol/error.h"
#include "protocol/frame.h"
#include "protocol/handshake.h"
#include "protocol/request.h"
#include "protocol/result_message.h"

// Passes a frame to the decoders of the server and the client library.
namespace widecore::protocol {
namespace {

// Whatever decodes must survive encoding and decoding unchanged.
template <typename Request>
void check_round_trip(Bytes message) {
  Request request;
  if (!decode_request(message, request)) return;
  ByteBuffer frame;
  append_request_frame(frame, 0, request);
  Request copy;
  WIDECORE_ASSERT(decode_request(frame.view().substr(kFrameHeaderSize), copy));
  ByteBuffer copy_frame;
  append_request_frame(copy_frame, 0, copy);
  WIDECORE_ASSERT(frame.view() == copy_frame.view());
}

void decode_message(Opcode opcode, Bytes message) {
  switch (opcode) {
    case Opcode::query:
      return check_round_trip<QueryRequest>(message);
    case Opcode::prepare:
      return check_round_trip<PrepareRequest>(message);
    case Opcode::execute:
      return check_round_trip<ExecuteRequest>(message);
    case Opcode::batch:
      return check_round_trip<BatchRequest>(message);
    case Opcode::result:
      std::ignore = decode_rows_result(message);
      std::ignore = decode_prepared_result(message);
      std::ignore = decode_schema_change_result(message);
      return;
    default:
      std::ignore = decode_startup(message);
      std::ignore = decode_register(message);
      std::ignore = decode_event(message);
      std::ignore = decode_error(message);
      std::ignore = decode_grant(message);
  }
}

void decode_frame(Bytes frame) {
  if (frame.size() < kFrameHeaderSize) return;
  const FrameHeader header = decode_frame_header(frame);
  Bytes body = frame.substr(kFrameHeaderSize);
  ByteBuffer decompressed;
  if ((header.flags & kCompressedFlag) != 0) {
    if (!decompress_body(body, 1_MiB, decompressed)) return;
    body = decompressed;
  }
  const Result<FrameBody> parts = split_frame_body(header, body);
  if (!parts) return;
  std::ignore = find_custom_payload_value(parts->custom_payload, "key");
  decode_message(header.opcode, parts->message);
}

// `input` is a sequence of datagrams, each after its size.
void assemble_datagrams(Bytes input) {
  FragmentAssembler assembler;
  for (ByteReader reader(input); !reader.is_at_end();) {
    const std::optional<Fragment> fragment = parse_fragment(read_string(reader));
    const std::optional<Bytes> message =
        fragment ? assembler.add_fragment(*fragment) : std::nullopt;
    if (message) std::ignore = parse_whole_frame(*message, kResponseVersion);
  }
}

}  // namespace
}  // namespace widecore::protocol

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  widecore::protocol::decode_frame({data, size});
  widecore::protocol::assemble_datagrams({data, size});
  return 0;
}
