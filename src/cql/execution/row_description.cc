#include "cql/execution/row_description.h"

#include <fmt/ranges.h>

#include "cql/value/json.h"
#include "model/key_codec.h"
#include "model/position.h"
#include "model/token.h"

namespace widecore::cql {
namespace {

constexpr size_t kMaxDescribedSize = 128;

std::string describe_value(const ColumnSchema& column, Bytes value) {
  ByteBuffer text;
  if (value.size() > kMaxDescribedSize || !convert_to_json(text, column.type, value)) {
    return fmt::format("{} = 0x{}...", column.name, format_hex(value.substr(0, kMaxDescribedSize)));
  }
  return fmt::format("{} = {}", column.name, text.view());
}

}  // namespace

std::string describe_row(const TableSchema& table, Bytes partition_key, Bytes position) {
  std::vector<std::string> values;
  std::vector<Bytes> components(table.partition_key_count);
  split_partition_key(partition_key, components);
  for (const ColumnSchema& column : table.get_partition_key_columns()) {
    values.push_back(describe_value(column, components[column.key_index]));
  }
  for (const ColumnSchema& column : table.get_clustering_columns()) {
    if (get_component_size(position) == 0) break;
    ByteBuffer value;
    decode_key_component(value, column.type, position);
    values.push_back(describe_value(column, value));
  }
  return fmt::format("the row with {} (token {} and key 0x{})", fmt::join(values, ", "),
                     compute_token(partition_key),
                     format_hex(partition_key.substr(0, kMaxDescribedSize)));
}

}  // namespace widecore::cql
