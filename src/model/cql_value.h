#pragma once

#include <compare>
#include <optional>
#include <span>

#include "base/encoding.h"
#include "base/result.h"
#include "model/cql_type.h"

// Operations on CQL values in the wire form of protocol v4. A list or set is an int32 count and its
// elements, a map an int32 count and alternating keys and values, a tuple or user type its fields,
// of which the last may be absent. An element or field is an int32 size (-1: null) and its bytes.
// A vector is its fixed-size elements without sizes.
namespace widecore {

constexpr int64_t kNanosecondsPerDay = 86'400'000'000'000;

// Checks an untrusted value. As in Cassandra, most native types also allow the empty value.
// Errors: invalid_argument: the message names the type and the defect.
Result<void> validate_value(const CqlType& type, Bytes value);

// Whether `value`, which is valid for `type` or for a later form of its user types, has a field
// that `type` lacks.
bool has_unknown_field(const CqlType& type, Bytes value);
// Whether a user type in the valid `value` ends before its last field.
bool has_missing_field(const CqlType& type, Bytes value);

// Compares two valid values in the order of `type`. The empty value sorts first.
std::weak_ordering compare_values(const CqlType& type, Bytes left, Bytes right);

// Appends the valid `value` with all of its sets and maps sorted and free of duplicates, which is
// the form that must be stored. Of map entries with equal keys the last is kept.
void append_normalized_value(ByteBuffer& output, const CqlType& type, Bytes value);

// Any negative size denotes a null field. This sets those of the valid `value` to -1, and returns
// whether one had another size.
bool normalize_null_fields(const CqlType& type, std::span<char> value);

// Appends an element or field; nullopt is null.
inline void append_element(ByteBuffer& output, std::optional<Bytes> element) {
  append_big_endian<int32_t>(output, element ? static_cast<int32_t>(element->size()) : -1);
  if (element) output.append(*element);
}

// Reads an element or field; nullopt is null.
inline std::optional<Bytes> read_element(ByteReader& reader) {
  const auto size = reader.read_big_endian<int32_t>();
  if (size < 0) return std::nullopt;
  return reader.read_bytes(size);
}

// Returns the type of the element or field at `index`. A stored value may have fields that were
// added to a user type after `type` was copied; they are blobs.
const CqlType& get_element_type(const CqlType& type, size_t index);

// Calls `visit_element(element_type, element)` for each element of a collection, alternating keys
// and values for a map, or for each present field of a tuple or user type. `value` must be valid.
template <typename Visitor>
void visit_elements(const CqlType& type, Bytes value, Visitor visit_element) {
  ByteReader reader(value);
  if (type.is_collection()) reader.read_big_endian<int32_t>();
  for (size_t index = 0; !reader.is_at_end(); ++index) {
    visit_element(get_element_type(type, index), read_element(reader));
  }
}

// Appends an element whose bytes `append_bytes()` appends to `output`.
template <typename AppendBytes>
void append_element_with(ByteBuffer& output, AppendBytes append_bytes) {
  const size_t start = output.size();
  output.extend(sizeof(int32_t));
  append_bytes();
  store_big_endian<int32_t>(output.data() + start, output.size() - start - sizeof(int32_t));
}

// Reads the protocol's [vint]: zigzag, with the number of extra bytes as leading one bits.
int64_t read_signed_vint(ByteReader& reader);

bool is_valid_utf8(Bytes text);

}  // namespace widecore
