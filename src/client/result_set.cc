#include "client/result_set.h"

#include <algorithm>

namespace widecore::client {

std::vector<Bytes> decode_collection(Value value) {
  ByteReader reader(value.get_bytes());
  protocol::read_int(reader);
  std::vector<Bytes> elements;
  while (!reader.is_at_end()) elements.push_back(protocol::read_value(reader).get_bytes());
  return elements;
}

Result<ResultSet> ResultSet::decode(ByteBuffer message, std::vector<std::string> warnings) {
  ResultSet result;
  result.warnings_ = std::move(warnings);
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

Result<> ResultSet::project_columns(std::span<const protocol::ColumnSpec> expected) {
  if (rows_.columns.empty() || expected.empty() || std::ranges::equal(rows_.columns, expected)) {
    return {};
  }
  std::vector<protocol::ColumnSpec> columns;
  std::vector<Value> values(rows_.row_count * expected.size());
  for (size_t index = 0; index < expected.size(); ++index) {
    // Aliases need not be unique, but only SELECT * can move a column.
    auto source = rows_.columns.begin() + std::min(index, rows_.columns.size() - 1);
    if (source->name != expected[index].name) {
      source = std::ranges::find(rows_.columns, expected[index].name, &protocol::ColumnSpec::name);
    }
    if (source == rows_.columns.end() ||
        !protocol::is_type_extension(expected[index].type, source->type)) {
      return make_error(ErrorCode::unprepared,
                        "column {} was dropped, renamed or given another type; call "
                        "prepare_statement again",
                        expected[index].name);
    }
    columns.push_back(*source);
    for (size_t row = 0; row < rows_.row_count; ++row) {
      values[row * expected.size() + index] = get_row(row)[source - rows_.columns.begin()];
    }
  }
  rows_.column_count = columns.size();
  rows_.columns = std::move(columns);
  values_ = std::move(values);
  return {};
}

}  // namespace widecore::client
