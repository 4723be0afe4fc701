#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/serialization.h"

namespace widecore {

// The values are the option ids of the CQL native protocol.
enum class TypeKind : uint8_t {
  ascii = 0x01,
  bigint = 0x02,
  blob = 0x03,
  boolean = 0x04,
  counter = 0x05,  // Only as the type of a column; see model/counter_cells.h.
  decimal = 0x06,
  float64 = 0x07,
  float32 = 0x08,
  int32 = 0x09,
  timestamp = 0x0b,
  uuid = 0x0c,
  text = 0x0d,
  varint = 0x0e,
  timeuuid = 0x0f,
  inet = 0x10,
  date = 0x11,
  time = 0x12,
  smallint = 0x13,
  tinyint = 0x14,
  duration = 0x15,
  list = 0x20,
  map = 0x21,
  set = 0x22,
  user_type = 0x30,
  tuple = 0x31,
  vector = 0x32,  // Has no id; the protocol sends it as a custom type.
};

// A CQL type, as a value. The parser returns user types with only their name; resolve_type() in
// model/schema.h adds the fields. Every type inside a Schema is resolved.
struct CqlType {
  TypeKind kind = TypeKind::blob;
  // Set for collections and user types that are stored as one cell. In a resolved type it is also
  // set for every tuple, and for everything that is nested in a frozen type.
  bool is_frozen = false;
  // list, set, vector: the element. map: the key and the value. tuple, user_type: the fields.
  std::vector<CqlType> parameters;
  // Only for user_type, except that `name` has the digits of a vector's dimension. Another member
  // would change the bytes of every type, from which nodes of all versions derive schema versions.
  std::string keyspace;
  std::string name;
  std::vector<std::string> field_names;
  WIDECORE_FIELDS(kind, is_frozen, parameters, keyspace, name, field_names)

  bool is_native() const { return kind < TypeKind::list; }
  bool is_collection() const { return kind >= TypeKind::list && kind <= TypeKind::set; }
  // Whether a column of this type has one cell per element or field.
  bool is_multi_cell() const {
    return !is_frozen && (is_collection() || kind == TypeKind::user_type);
  }
  // Whether this type is, or has a nested type, of `nested_kind`.
  bool contains_kind(TypeKind nested_kind) const;
  std::optional<size_t> find_field(std::string_view field_name) const;
  // The number of elements of a vector.
  size_t get_dimension() const;

  bool operator==(const CqlType&) const = default;
};

CqlType make_list_type(CqlType element, bool is_frozen);
CqlType make_set_type(CqlType element, bool is_frozen);
CqlType make_map_type(CqlType key, CqlType value, bool is_frozen);
CqlType make_tuple_type(std::vector<CqlType> fields);
CqlType make_vector_type(CqlType element, size_t dimension);

// Returns the size of every non-empty value of `kind`, or 0 if the size varies.
constexpr size_t get_fixed_size(TypeKind kind) {
  switch (kind) {
    case TypeKind::boolean:
    case TypeKind::tinyint:
      return 1;
    case TypeKind::smallint:
      return 2;
    case TypeKind::int32:
    case TypeKind::float32:
    case TypeKind::date:
      return 4;
    case TypeKind::bigint:
    case TypeKind::counter:
    case TypeKind::float64:
    case TypeKind::timestamp:
    case TypeKind::time:
      return 8;
    case TypeKind::uuid:
    case TypeKind::timeuuid:
      return 16;
    default:
      return 0;
  }
}

// Looks up a native type by its lower-case CQL name, such as "int" or "varchar".
std::optional<TypeKind> find_native_type(std::string_view name);

// Returns the CQL text form, such as "map<text, frozen<address>>".
std::string format_type(const CqlType& type);

}  // namespace widecore
