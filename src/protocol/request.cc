#include "protocol/request.h"

#include "protocol/frame.h"

namespace widecore::protocol {
namespace {

constexpr uint8_t kValuesFlag = 0x01;
constexpr uint8_t kSkipMetadataFlag = 0x02;
constexpr uint8_t kPageSizeFlag = 0x04;
constexpr uint8_t kPagingStateFlag = 0x08;
constexpr uint8_t kSerialConsistencyFlag = 0x10;
constexpr uint8_t kDefaultTimestampFlag = 0x20;
constexpr uint8_t kValueNamesFlag = 0x40;

ConsistencyLevel read_consistency(ByteReader& reader) {
  const uint16_t code = read_short(reader);
  if (code <= std::to_underlying(ConsistencyLevel::local_one)) [[likely]] {
    return static_cast<ConsistencyLevel>(code);
  }
  reader.mark_failed();
  return ConsistencyLevel::one;
}

// Reads a name before each value if `names` is not null.
void read_values(ByteReader& reader, ValueList& values, std::vector<std::string_view>* names) {
  for (uint16_t count = read_short(reader); count > 0 && !reader.has_failed(); --count) {
    if (names != nullptr) names->push_back(read_string(reader));
    values.push_back(read_value(reader));
  }
}

// Reads the last two optional fields of a request. The serial consistency has no effect here.
std::optional<int64_t> read_default_timestamp(ByteReader& reader, uint8_t flags) {
  if (flags & kSerialConsistencyFlag) read_consistency(reader);
  if (!(flags & kDefaultTimestampFlag)) return std::nullopt;
  return reader.read_big_endian<int64_t>();
}

void read_parameters(ByteReader& reader, QueryParameters& parameters) {
  parameters.consistency = read_consistency(reader);
  const uint8_t flags = reader.read_byte();
  if (flags & kValuesFlag) {
    read_values(reader, parameters.values,
                flags & kValueNamesFlag ? &parameters.value_names : nullptr);
  }
  parameters.skip_metadata = flags & kSkipMetadataFlag;
  if (flags & kPageSizeFlag) parameters.page_size = std::max(0, read_int(reader));
  if (flags & kPagingStateFlag) parameters.paging_state = read_value(reader).get_bytes();
  parameters.default_timestamp = read_default_timestamp(reader, flags);
}

Result<> check_reader(const ByteReader& reader, std::string_view message_name) {
  if (reader.has_failed()) [[unlikely]]
    return make_malformed_message_error(message_name);
  return {};
}

void append_values(ByteBuffer& output, const ValueList& values,
                   const std::vector<std::string_view>& names) {
  append_short(output, values.size());
  for (size_t index = 0; index < values.size(); ++index) {
    if (!names.empty()) append_string(output, names[index]);
    append_value(output, values[index]);
  }
}

void append_parameters(ByteBuffer& output, const QueryParameters& parameters) {
  append_short(output, std::to_underlying(parameters.consistency));
  const uint8_t flags = (parameters.values.empty() ? 0 : kValuesFlag) |
                        (parameters.skip_metadata ? kSkipMetadataFlag : 0) |
                        (parameters.page_size > 0 ? kPageSizeFlag : 0) |
                        (parameters.paging_state.empty() ? 0 : kPagingStateFlag) |
                        (parameters.default_timestamp ? kDefaultTimestampFlag : 0) |
                        (parameters.value_names.empty() ? 0 : kValueNamesFlag);
  output.push_back(static_cast<char>(flags));
  if (flags & kValuesFlag) append_values(output, parameters.values, parameters.value_names);
  if (flags & kPageSizeFlag) append_int(output, parameters.page_size);
  if (flags & kPagingStateFlag) append_value(output, parameters.paging_state);
  if (flags & kDefaultTimestampFlag) append_big_endian(output, *parameters.default_timestamp);
}

}  // namespace

Result<> decode_request(Bytes body, QueryRequest& request) {
  ByteReader reader(body);
  request.text = read_long_string(reader);
  read_parameters(reader, request.parameters);
  return check_reader(reader, "QUERY");
}

Result<> decode_request(Bytes body, PrepareRequest& request) {
  ByteReader reader(body);
  request.text = read_long_string(reader);
  return check_reader(reader, "PREPARE");
}

Result<> decode_request(Bytes body, ExecuteRequest& request) {
  ByteReader reader(body);
  request.statement_id = read_string(reader);
  read_parameters(reader, request.parameters);
  return check_reader(reader, "EXECUTE");
}

Result<> decode_request(Bytes body, BatchRequest& request) {
  ByteReader reader(body);
  const uint8_t type = reader.read_byte();
  if (type > std::to_underlying(BatchType::counter)) reader.mark_failed();
  request.type = static_cast<BatchType>(type);
  for (uint16_t count = read_short(reader); count > 0 && !reader.has_failed(); --count) {
    BatchEntry& entry = request.entries.emplace_back();
    const uint8_t kind = reader.read_byte();
    if (kind > 1) reader.mark_failed();
    entry.is_prepared = kind == 1;
    entry.statement = entry.is_prepared ? read_string(reader) : read_long_string(reader);
    read_values(reader, entry.values, nullptr);
  }
  request.consistency = read_consistency(reader);
  const uint8_t flags = reader.read_byte();
  // The flags follow the values, so a batch with named values cannot be decoded.
  if (flags & kValueNamesFlag) reader.mark_failed();
  request.default_timestamp = read_default_timestamp(reader, flags);
  return check_reader(reader, "BATCH");
}

void append_request_frame(ByteBuffer& output, int16_t stream, const QueryRequest& request) {
  const size_t offset = begin_request_frame(output, stream, Opcode::query);
  append_value(output, request.text);
  append_parameters(output, request.parameters);
  finish_frame(output, offset);
}

void append_request_frame(ByteBuffer& output, int16_t stream, const PrepareRequest& request) {
  const size_t offset = begin_request_frame(output, stream, Opcode::prepare);
  append_value(output, request.text);
  finish_frame(output, offset);
}

void append_request_frame(ByteBuffer& output, int16_t stream, const ExecuteRequest& request) {
  const size_t offset = begin_request_frame(output, stream, Opcode::execute);
  append_string(output, request.statement_id);
  append_parameters(output, request.parameters);
  finish_frame(output, offset);
}

void append_request_frame(ByteBuffer& output, int16_t stream, const BatchRequest& request) {
  const size_t offset = begin_request_frame(output, stream, Opcode::batch);
  output.push_back(static_cast<char>(request.type));
  append_short(output, request.entries.size());
  for (const BatchEntry& entry : request.entries) {
    output.push_back(entry.is_prepared ? 1 : 0);
    if (entry.is_prepared) {
      append_string(output, entry.statement);
    } else {
      append_value(output, entry.statement);
    }
    append_values(output, entry.values, {});
  }
  append_parameters(
      output, {.consistency = request.consistency, .default_timestamp = request.default_timestamp});
  finish_frame(output, offset);
}

}  // namespace widecore::protocol
