#pragma once

#include <span>

#include "base/bytes.h"
#include "base/result.h"
#include "model/cql_type.h"

// Converts CQL values in wire form to and from keys.
//
// A key component is the self-delimiting, byte-comparable form of one value, as framed by
// model/position.h: a clustering column in a position, or a set element or map key as a cell's
// path. Components compare as compare_values() orders their values, and equal values have equal
// components. So decoding returns a canonical form: a decimal without trailing zeros in its
// fraction, one NaN, a varint of minimal size, and all fields of a tuple.
namespace widecore {

// The limit of the native protocol's routing key, also applied to clustering keys.
constexpr size_t kMaxKeySize = 65535;

// How the order of a type relates to the bytes of its wire form.
enum class KeyOrder : uint8_t { unsigned_bytes, signed_integer, transformed };

constexpr KeyOrder get_key_order(TypeKind kind) {
  switch (kind) {
    case TypeKind::ascii:
    case TypeKind::text:
    case TypeKind::blob:
    case TypeKind::inet:
    case TypeKind::date:
    case TypeKind::time:
    case TypeKind::duration:
      return KeyOrder::unsigned_bytes;
    case TypeKind::tinyint:
    case TypeKind::smallint:
    case TypeKind::int32:
    case TypeKind::bigint:
    case TypeKind::counter:
    case TypeKind::timestamp:
      return KeyOrder::signed_integer;
    default:
      return KeyOrder::transformed;
  }
}

// Appends the component of `value`, which must have passed validate_value(). Sets and maps in it
// must be normalized.
void append_key_component(ByteBuffer& output, const CqlType& type, bool is_descending, Bytes value);

// Removes the first component from `input` and appends its value in wire form, without a size.
// The component must have been encoded with the same `type`, or with another form of a user type.
// Fields that `type` lacks keep their ordered form, so has_unknown_field() finds them.
void decode_key_component(ByteBuffer& output, const CqlType& type, Bytes& input);

// Appends the partition key that has the values `components`: the bytes that drivers hash.
// Errors: invalid_argument: the key is empty or exceeds kMaxKeySize.
Result<void> append_partition_key(ByteBuffer& output, std::span<const Bytes> components);

// Sets each of `components`, one per partition key column, to a view into `key`.
// Returns false if `key` is not a key with that many components.
bool split_partition_key(Bytes key, std::span<Bytes> components);

}  // namespace widecore
