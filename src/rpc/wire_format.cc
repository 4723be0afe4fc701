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

// Release 0.3.0 ignores the last two fields. It has the outcome of stale_metadata in the replica
// counts, and derives any other from the code.
void append_error(ByteBuffer& output, const Error& error) {
  ReplicaCounts replicas = error.replicas;
  if (error.code == ErrorCode::stale_metadata) {
    replicas.received = error.outcome == WriteOutcome::unknown_under_lease;
    replicas.failed = error.outcome == WriteOutcome::not_applied;
  }
  serialize_into(output, std::tie(error.code, error.message, replicas.required, replicas.received,
                                  replicas.failed, error.outcome, error.retry_action));
}

Error parse_error(Bytes payload) {
  ErrorCode code = ErrorCode::internal;
  std::string message;
  ReplicaCounts replicas;
  auto fields = std::tie(code, message, replicas.required, replicas.received, replicas.failed);
  ByteReader reader(payload);
  deserialize_from(reader, fields);
  Error error{code, std::move(message), replicas};
  if (code == ErrorCode::stale_metadata) {
    error.outcome = replicas.received != 0 ? WriteOutcome::unknown_under_lease
                    : replicas.failed != 0 ? WriteOutcome::not_applied
                                           : WriteOutcome::unknown;
    error.replicas = {.required = replicas.required};
  } else if (code == ErrorCode::timeout && replicas.failed != 0) {
    error.retry_action = RetryAction::resend;
  }
  if (!reader.is_at_end()) {
    auto explicit_fields = std::tie(error.outcome, error.retry_action);
    deserialize_from(reader, explicit_fields);
  }
  if (reader.has_failed() || error.outcome > WriteOutcome::unknown_under_lease ||
      error.retry_action > RetryAction::refresh_schema) {
    return {
        ErrorCode::protocol_error, "malformed internode error frame", {}, WriteOutcome::unknown};
  }
  return error;
}

}  // namespace widecore::rpc
