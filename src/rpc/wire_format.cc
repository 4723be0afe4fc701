#include "rpc/wire_format.h"

#include "base/assert.h"

namespace widecore::rpc {
namespace {

constexpr Bytes kMagic = "WCRP";
constexpr size_t kChecksumOffset = kPreambleSize - sizeof(uint32_t);

}  // namespace

void append_preamble(ByteBuffer& output, const Preamble& preamble) {
  const size_t start = output.size();
  output.append(kMagic);
  serialize_into(output, preamble);
  serialize_into(output, preamble.identities);
  WIDECORE_ASSERT(output.size() - start <= kChecksumOffset);
  while (output.size() - start < kChecksumOffset) output.push_back(0);
  append_little_endian(output, compute_crc32c(output.view().substr(start)));
}

Result<Preamble> parse_preamble(Bytes input) {
  if (input.size() != kPreambleSize || !input.starts_with(kMagic)) {
    return make_error(ErrorCode::protocol_error, "this port expects the internode protocol");
  }
  const Bytes content = input.substr(0, kChecksumOffset);
  ByteReader reader(content.substr(kMagic.size()));
  Preamble preamble;
  deserialize_from(reader, preamble);
  deserialize_from(reader, preamble.identities);
  if (load_little_endian<uint32_t>(input.data() + kChecksumOffset) != compute_crc32c(content) ||
      reader.has_failed() || static_cast<size_t>(preamble.lane) >= kLaneCount) {
    return make_error(ErrorCode::protocol_error, "malformed internode preamble");
  }
  return preamble;
}

void append_error(ByteBuffer& output, const Error& error) {
  serialize_into(output, std::tie(error.code, error.message, error.replicas.required,
                                  error.replicas.received, error.replicas.failed));
}

Error parse_error(Bytes payload) {
  Error error;
  auto fields = std::tie(error.code, error.message, error.replicas.required,
                         error.replicas.received, error.replicas.failed);
  ByteReader reader(payload);
  deserialize_from(reader, fields);
  if (reader.has_failed()) return {ErrorCode::protocol_error, "malformed internode error frame"};
  return error;
}

}  // namespace widecore::rpc
