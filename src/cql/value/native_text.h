#pragma once

#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"
#include "model/cql_type.h"

// The text form of values of the native types, without quotes. A blob is hexadecimal digits.
namespace widecore::cql {

// Appends the wire form of `text`. The empty text is valid only for ascii, text and blob.
// Errors: invalid_argument: `text` is not a value of `type`.
Result<> parse_native_value(ByteBuffer& output, const CqlType& type, std::string_view text);

// `value` must be valid.
// Errors: invalid_argument: a stored time is outside the day.
Result<std::string> format_native_value(TypeKind kind, Bytes value);

}  // namespace widecore::cql
