#include "cql/value/exact_key.h"

#include <algorithm>

#include "model/cql_value.h"
#include "model/key_codec.h"
#include "model/position.h"

namespace widecore::cql {

bool may_have_exact_key(const CqlType& type) {
  return type.kind == TypeKind::decimal || type.kind == TypeKind::user_type ||
         std::ranges::any_of(type.parameters, may_have_exact_key);
}

bool may_have_exact_keys(const TableSchema& table) {
  return std::ranges::any_of(table.get_clustering_columns(), may_have_exact_key,
                             &ColumnSchema::type);
}

bool needs_exact_key(const CqlType& type, Bytes key) {
  ByteBuffer component;
  append_key_component(component, type, /*is_descending=*/false, key);
  Bytes input = component;
  ByteBuffer decoded;
  decode_key_component(decoded, type, input);
  return decoded.view() != key;
}

ByteBuffer encode_exact_element(const CqlType& type, Bytes key, Bytes mapped_value) {
  ByteBuffer cell_value;
  append_variable_component(cell_value, mapped_value, /*is_descending=*/false);
  if (needs_exact_key(type.parameters[0], key)) cell_value.append(key);
  return cell_value;
}

void decode_exact_element(ByteBuffer& output, const CqlType& type, Bytes path, Bytes cell_value) {
  const Bytes exact_key = cell_value.substr(get_component_size(cell_value));
  if (exact_key.empty()) {
    append_element_with(output, [&] { decode_key_component(output, type.parameters[0], path); });
  } else {
    append_element(output, exact_key);
  }
  if (type.kind == TypeKind::map) {
    append_element_with(output, [&] { consume_component(cell_value, output); });
  }
}

}  // namespace widecore::cql
