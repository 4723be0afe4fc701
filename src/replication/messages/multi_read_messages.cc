#include "replication/messages/multi_read_messages.h"

#include <algorithm>

#include "rpc/wire_format.h"

namespace widecore::replication {
namespace {

constexpr Duration kMaxTimeout = 24h;

struct RequestHeader {
  ConsistencyLevel consistency = ConsistencyLevel::quorum;
  Duration timeout{};
  bool has_blocking_read_repair = true;
  MetadataEpoch placement_version;
  MetadataEpoch schema_epoch;
  uint32_t expected_result_bytes = 0;
  bool retains_first_result = false;
  bool is_expedited = false;
  WIDECORE_FIELDS(consistency, timeout, has_blocking_read_repair, placement_version, schema_epoch,
                  expected_result_bytes, retains_first_result, is_expedited)
};

enum class OutcomeKind : uint8_t { result, error, discarded };

}  // namespace

void append_multi_read_request(ByteBuffer& output, const MultiRead& read,
                               std::span<const uint32_t> indexes, Duration timeout) {
  const RequestOptions& options = read.options;
  serialize_into(output,
                 RequestHeader{options.consistency, timeout, options.has_blocking_read_repair,
                               read.replica_map->get_version(), options.schema_epoch,
                               static_cast<uint32_t>(read.expected_result_bytes),
                               read.retains_first_result && indexes[0] == 0, read.is_expedited});
  append_read_command(output, read.command);
  append_varint(output, indexes.size());
  for (const uint32_t index : indexes) append_sized_bytes(output, read.keys[index].key);
}

Result<MultiReadRequest> parse_multi_read_request(Bytes payload, MonotonicTime now) {
  ByteReader reader(payload);
  RequestHeader header;
  deserialize_from(reader, header);
  MultiRead read{
      .command = read_read_command(reader),
      .options = {.consistency = header.consistency,
                  .deadline = now + std::clamp(header.timeout, Duration::zero(), kMaxTimeout),
                  .has_blocking_read_repair = header.has_blocking_read_repair,
                  .schema_epoch = header.schema_epoch},
      .expected_result_bytes = header.expected_result_bytes,
      .retains_first_result = header.retains_first_result,
      .is_expedited = header.is_expedited};
  const uint64_t key_count = reader.read_varint();
  read.keys.resize(std::min<uint64_t>(key_count, MultiRead::kMaxKeyCount));
  for (KeyRead& key_read : read.keys) {
    key_read.key = reader.read_sized_bytes();
    key_read.token = compute_token(key_read.key);
  }
  if (reader.has_failed() || !reader.is_at_end() || key_count != read.keys.size() ||
      read.command.slice.row_limit == 0 || header.consistency > ConsistencyLevel::local_one) {
    return make_error(ErrorCode::protocol_error,
                      "malformed multi-partition read of {} bytes with key_count={}",
                      payload.size(), key_count);
  }
  return MultiReadRequest{std::move(read), {header.placement_version, header.schema_epoch}};
}

void append_key_outcome(ByteBuffer& output, const KeyRead& read) {
  const Result<ReadResult>& result = *read.result;
  if (!result) [[unlikely]] {
    ByteBuffer error;
    rpc::append_error(error, result.error());
    serialize_into(output, OutcomeKind::error);
    append_sized_bytes(output, error);
  } else if (read.discarded_bytes != 0) [[unlikely]] {
    serialize_into(output, OutcomeKind::discarded);
    append_varint(output, read.discarded_bytes);
  } else {
    serialize_into(output, OutcomeKind::result);
    serialize_into(output, *result);
  }
}

KeyOutcome read_key_outcome(ByteReader& reader) {
  KeyOutcome outcome;
  switch (static_cast<OutcomeKind>(reader.read_byte())) {
    case OutcomeKind::result:
      deserialize_from(reader, *outcome.result);
      return outcome;
    case OutcomeKind::error:
      return {std::unexpected(rpc::parse_error(reader.read_sized_bytes()))};
    case OutcomeKind::discarded:
      outcome.discarded_bytes = reader.read_varint();
      if (outcome.discarded_bytes != 0) return outcome;
  }
  reader.mark_failed();
  return outcome;
}

}  // namespace widecore::replication
