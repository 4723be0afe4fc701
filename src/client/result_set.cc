#include "client/result_set.h"

namespace widecore::client {

std::vector<Bytes> decode_collection(Value value) {
  ByteReader reader(value.get_bytes());
  protocol::read_int(reader);
  std::vector<Bytes> elements;
  while (!reader.is_at_end()) elements.push_back(protocol::read_value(reader).get_bytes());
  return elements;
}

Result<ResultSet> ResultSet::decode(ByteBuffer message) {
  ResultSet result;
  result.message_ = std::move(message);
  ASSIGN_OR_RETURN(result.kind_, protocol::decode_result_kind(result.message_));
  if (result.kind_ != protocol::ResultKind::rows) return result;
  ASSIGN_OR_RETURN(result.rows_, protocol::decode_rows_result(result.message_));
  const size_t value_count = size_t{result.rows_.row_count} * result.rows_.column_count;
  if (value_count > result.rows_.values.size())
    return protocol::make_malformed_message_error("Rows");
  result.values_.resize(value_count);
  ByteReader reader(result.rows_.values);
  for (Value& value : result.values_) value = protocol::read_value(reader);
  if (reader.has_failed()) return protocol::make_malformed_message_error("Rows");
  return result;
}

}  // namespace widecore::client
