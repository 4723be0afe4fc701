#include "cql/value/json.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "cql/parser/parser.h"
#include "cql/value/native_text.h"
#include "cql/value/number.h"
#include "cql/value/temporal.h"
#include "cql/value/value_limits.h"
#include "cql/value/value_order.h"
#include "model/cql_text.h"
#include "model/cql_value.h"
#include "model/key_codec.h"

namespace widecore::cql {
namespace {

using Kind = JsonNode::Kind;

// A node takes about 50 times the memory of the shortest value.
constexpr size_t kMaxJsonValueCount = 1'000'000;

class JsonTreeBuilder final : public nlohmann::json::json_sax_t {
 public:
  JsonNode take_root() { return std::move(open_nodes_[0].children[0]); }
  const std::string& get_error_message() const { return error_message_; }

  bool null() override { return add_leaf(Kind::null, {}); }
  bool boolean(bool value) override { return add_leaf(Kind::boolean, value ? "true" : "false"); }
  bool number_integer(number_integer_t value) override {
    return add_leaf(Kind::number, std::to_string(value));
  }
  bool number_unsigned(number_unsigned_t value) override {
    return add_leaf(Kind::number, std::to_string(value));
  }
  bool number_float(number_float_t, const string_t& text) override {
    return add_leaf(Kind::number, text);
  }
  bool string(string_t& text) override { return add_leaf(Kind::string, std::move(text)); }
  bool binary(binary_t&) override { return false; }
  bool key(string_t& text) override {
    key_ = std::move(text);
    return true;
  }
  bool start_object(size_t) override { return open_node(Kind::object); }
  bool end_object() override { return close_node(); }
  bool start_array(size_t) override { return open_node(Kind::array); }
  bool end_array() override { return close_node(); }
  bool parse_error(size_t offset, const std::string&, const nlohmann::json::exception&) override {
    error_message_ = fmt::format("syntax error at offset {}", offset);
    return false;
  }

 private:
  bool add_leaf(Kind kind, std::string text) {
    open_nodes_.back().children.push_back({kind, std::move(text), std::exchange(key_, {})});
    return count_value();
  }
  bool count_value() {
    if (++value_count_ <= kMaxJsonValueCount) return true;
    error_message_ = fmt::format("the number of values exceeds {}", kMaxJsonValueCount);
    return false;
  }
  bool open_node(Kind kind) {
    open_nodes_.push_back({.kind = kind, .key = std::exchange(key_, {})});
    if (open_nodes_.size() <= kMaxNestingDepth + 1) return count_value();
    error_message_ = fmt::format("the nesting depth exceeds {}", kMaxNestingDepth);
    return false;
  }
  bool close_node() {
    JsonNode node = std::move(open_nodes_.back());
    open_nodes_.pop_back();
    open_nodes_.back().children.push_back(std::move(node));
    return true;
  }

  std::vector<JsonNode> open_nodes_{1};  // The first one receives the root.
  std::string key_;
  std::string error_message_;
  size_t value_count_ = 0;
};

std::unexpected<Error> make_mismatch_error(const CqlType& type) {
  return make_error(ErrorCode::invalid_argument, "JSON value is not a value of type {}",
                    format_type(type));
}

Result<> append_value(ByteBuffer& output, const CqlType& type, const JsonNode& node,
                      size_t& work_bytes);

Result<> append_child(ByteBuffer& output, const CqlType& type, const JsonNode* node,
                      bool is_nullable, size_t& work_bytes) {
  if (node == nullptr || node->kind == Kind::null) {
    if (!is_nullable) {
      return make_error(ErrorCode::invalid_argument, "null is not supported inside collections");
    }
    append_element(output, std::nullopt);
    return {};
  }
  Result<> status;
  append_element_with(output, [&] { status = append_value(output, type, *node, work_bytes); });
  RETURN_IF_ERROR(std::move(status));
  return check_value_size(output.size());
}

Result<> append_native_value(ByteBuffer& output, const CqlType& type, const JsonNode& node) {
  const bool is_accepted =
      node.kind == Kind::string || (node.kind == Kind::boolean && type.kind == TypeKind::boolean) ||
      (node.kind == Kind::number && (is_number(type.kind) || type.kind == TypeKind::timestamp));
  std::string_view text = node.text;
  if (!is_accepted || (type.kind == TypeKind::blob && !text.starts_with("0x"))) {
    return make_mismatch_error(type);
  }
  return parse_native_value(output, type, type.kind == TypeKind::blob ? text.substr(2) : text);
}

Result<> append_user_type_value(ByteBuffer& output, const CqlType& type, const JsonNode& node,
                                size_t& work_bytes) {
  std::vector<const JsonNode*> fields(type.parameters.size());
  for (const JsonNode& child : node.children) {
    const auto index = type.find_field(parse_json_identifier(child.key));
    if (!index) {
      return make_error(ErrorCode::invalid_argument, "unknown field '{}' in value of type {}",
                        child.key, type.name);
    }
    if (fields[*index] != nullptr) {
      return make_error(ErrorCode::invalid_argument, "field '{}' is repeated in a value of type {}",
                        child.key, type.name);
    }
    fields[*index] = &child;
  }
  for (size_t index = 0; index < fields.size(); ++index) {
    RETURN_IF_ERROR(append_child(output, type.parameters[index], fields[index], true, work_bytes));
  }
  return {};
}

Result<> append_vector_value(ByteBuffer& output, const CqlType& type, const JsonNode& node) {
  if (node.children.size() != type.get_dimension()) return make_mismatch_error(type);
  for (const JsonNode& child : node.children) {
    RETURN_IF_ERROR(append_native_value(output, type.parameters[0], child));
  }
  return {};
}

// `previous_keys` has the key components of the map's other keys.
Result<> append_map_key(ByteBuffer& output, const CqlType& type, const std::string& text,
                        absl::flat_hash_set<std::string>& previous_keys, size_t& work_bytes) {
  ByteBuffer key;
  RETURN_IF_ERROR(convert_from_json(key, type, {Kind::string, text}, work_bytes));
  append_element(output, key.view());
  RETURN_IF_ERROR(charge_key_encoding(type, key, work_bytes));
  ByteBuffer component;
  append_key_component(component, type, /*is_descending=*/false, key);
  if (previous_keys.emplace(component.view()).second) return {};
  return make_error(ErrorCode::invalid_argument, "key '{:.80}' is repeated in a JSON object", text);
}

Result<> append_value(ByteBuffer& output, const CqlType& type, const JsonNode& node,
                      size_t& work_bytes) {
  if (type.is_native()) return append_native_value(output, type, node);
  if (node.kind == Kind::string) {
    ASSIGN_OR_RETURN(const JsonNode nested, parse_json(node.text));
    if (nested.kind == Kind::string) return make_mismatch_error(type);
    return append_value(output, type, nested, work_bytes);
  }
  const bool is_object = type.kind == TypeKind::map || type.kind == TypeKind::user_type;
  const bool is_tuple = type.kind == TypeKind::tuple;
  if (node.kind != (is_object ? Kind::object : Kind::array) ||
      (is_tuple && node.children.size() != type.parameters.size())) {
    return make_mismatch_error(type);
  }
  if (type.kind == TypeKind::user_type)
    return append_user_type_value(output, type, node, work_bytes);
  if (type.kind == TypeKind::vector) return append_vector_value(output, type, node);
  if (!is_tuple) append_big_endian<int32_t>(output, node.children.size());
  absl::flat_hash_set<std::string> map_keys;
  for (size_t index = 0; index < node.children.size(); ++index) {
    const JsonNode& child = node.children[index];
    if (type.kind == TypeKind::map) {
      RETURN_IF_ERROR(append_map_key(output, type.parameters[0], child.key, map_keys, work_bytes));
    }
    RETURN_IF_ERROR(append_child(output, is_tuple ? type.parameters[index] : type.parameters.back(),
                                 &child, is_tuple, work_bytes));
  }
  return {};
}

// Returns the letter after the backslash that escapes `byte`, or 0 if it needs none.
constexpr char get_escape_letter(char byte) {
  if (byte == '"' || byte == '\\') return byte;
  constexpr std::string_view kControlLetters = "uuuuuuuubtnufruuuuuuuuuuuuuuuuuu";
  return static_cast<uint8_t>(byte) < kControlLetters.size() ? kControlLetters[byte] : 0;
}

// Appends the UTF-8 `text` with quotes and escapes. The size is checked first, because nested
// strings double it at each level.
Result<> append_json_string(ByteBuffer& output, std::string_view text) {
  size_t size = text.size() + 2;
  for (const char byte : text) {
    const char letter = get_escape_letter(byte);
    size += letter == 'u' ? 5 : letter != 0 ? 1 : 0;
  }
  RETURN_IF_ERROR(check_value_size(output.size() + size));
  char* destination = output.extend(size);
  *destination++ = '"';
  for (const char byte : text) {
    const char letter = get_escape_letter(byte);
    if (letter != 0) *destination++ = '\\';
    *destination++ = letter != 0 ? letter : byte;
    if (letter == 'u') destination = fmt::format_to(destination, "{:04X}", int{byte});
  }
  *destination = '"';
  return {};
}

Result<> convert_native_value_to_json(ByteBuffer& output, TypeKind kind, Bytes value) {
  if (is_floating_point(kind) && !value.empty() && !std::isfinite(decode_floating_point(value))) {
    output.append("null");
    return {};
  }
  ASSIGN_OR_RETURN(std::string text, format_native_value(kind, value));
  if (kind == TypeKind::blob) text.insert(0, "0x");
  if (kind == TypeKind::timestamp) std::ranges::replace(text, 'T', ' ');
  if (value.empty() || !(is_number(kind) || kind == TypeKind::boolean)) {
    return append_json_string(output, text);
  }
  output.append(text);
  return {};
}

Result<> convert_vector_to_json(ByteBuffer& output, TypeKind element_kind, Bytes value) {
  const size_t size = get_fixed_size(element_kind);
  for (size_t offset = 0; offset < value.size(); offset += size) {
    output.append(offset == 0 ? "[" : ", ");
    RETURN_IF_ERROR(convert_native_value_to_json(output, element_kind, value.substr(offset, size)));
  }
  output.push_back(']');
  return {};
}

Result<> convert_map_key_to_json(ByteBuffer& output, const CqlType& type,
                                 std::optional<Bytes> key) {
  ByteBuffer text;
  RETURN_IF_ERROR(convert_to_json(text, type, key));
  if (!text.view().starts_with('"')) return append_json_string(output, text);
  output.append(text);
  return {};
}

}  // namespace

Result<JsonNode> parse_json(std::string_view text) {
  // The parser would take a zero byte as the end of the input.
  if (text.contains('\0')) {
    return make_error(ErrorCode::invalid_argument, "could not decode JSON: it has a zero byte");
  }
  JsonTreeBuilder builder;
  if (!nlohmann::json::sax_parse(text, &builder)) {
    return make_error(ErrorCode::invalid_argument, "could not decode JSON: {}",
                      builder.get_error_message());
  }
  return builder.take_root();
}

std::string parse_json_identifier(std::string_view key) {
  const bool is_quoted = key.size() >= 2 && key.starts_with('"') && key.ends_with('"');
  if (is_quoted) key = key.substr(1, key.size() - 2);
  std::string name;
  for (size_t index = 0; index < key.size(); ++index) {
    name.push_back(is_quoted ? key[index] : std::tolower(static_cast<uint8_t>(key[index])));
    if (is_quoted && key.substr(index, 2) == "\"\"") ++index;
  }
  return name;
}

std::string format_json_identifier(std::string_view name) {
  return parse_json_identifier(name) == name ? std::string(name) : format_identifier(name);
}

Result<> convert_from_json(ByteBuffer& output, const CqlType& type, const JsonNode& node,
                           size_t& work_bytes) {
  ByteBuffer value;
  RETURN_IF_ERROR(append_value(value, type, node, work_bytes));
  RETURN_IF_ERROR(charge_normalization(type, value, work_bytes));
  append_normalized_value(output, type, value);
  return {};
}

Result<> convert_to_json(ByteBuffer& output, const CqlType& type, std::optional<Bytes> value) {
  RETURN_IF_ERROR(check_value_size(output.size()));
  if (!value) {
    output.append("null");
    return {};
  }
  if (type.is_native()) return convert_native_value_to_json(output, type.kind, *value);
  if (type.kind == TypeKind::vector) {
    return convert_vector_to_json(output, type.parameters[0].kind, *value);
  }
  const bool is_object = type.kind == TypeKind::map || type.kind == TypeKind::user_type;
  ByteReader reader(*value);
  const size_t count =
      type.is_collection() ? reader.read_big_endian<uint32_t>() : type.parameters.size();
  output.push_back(is_object ? '{' : '[');
  for (size_t index = 0; index < count; ++index) {
    if (index > 0) output.append(", ");
    if (type.kind == TypeKind::map) {
      RETURN_IF_ERROR(convert_map_key_to_json(output, type.parameters[0], read_element(reader)));
    } else if (is_object) {
      RETURN_IF_ERROR(append_json_string(output, format_json_identifier(type.field_names[index])));
    }
    if (is_object) output.append(": ");
    RETURN_IF_ERROR(convert_to_json(
        output, type.is_collection() ? type.parameters.back() : type.parameters[index],
        reader.is_at_end() ? std::nullopt : read_element(reader)));
  }
  output.push_back(is_object ? '}' : ']');
  return {};
}

}  // namespace widecore::cql
