#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "model/cql_type.h"

// The JSON form of CQL values, as in INSERT JSON, SELECT JSON, from_json() and to_json().
// Errors of all functions: invalid_argument, also for a repeated key or an output above
// get_max_computed_bytes().
namespace widecore::cql {

// A JSON document whose numbers keep their text, so that no precision is lost.
struct JsonNode {
  enum class Kind : uint8_t { null, boolean, number, string, array, object };

  Kind kind = Kind::null;
  std::string text;
  std::string key;  // Of a member of an object.
  std::vector<JsonNode> children;
};

// `text` is untrusted. The nesting depth is at most kMaxNestingDepth.
Result<JsonNode> parse_json(std::string_view text);

// Returns the column or field that a key names: it is case-sensitive only in double quotes.
std::string parse_json_identifier(std::string_view key);
// The inverse of parse_json_identifier().
std::string format_json_identifier(std::string_view name);

// Appends the normalized wire form of `node`, which must not be null. See add_work().
Result<> convert_from_json(ByteBuffer& output, const CqlType& type, const JsonNode& node,
                           size_t& work_bytes);

// Appends the JSON text of the valid `value`; nullopt is null.
Result<> convert_to_json(ByteBuffer& output, const CqlType& type, std::optional<Bytes> value);

}  // namespace widecore::cql
