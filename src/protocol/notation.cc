#include "protocol/notation.h"

namespace widecore::protocol {
namespace {

template <typename Map, typename AppendValue>
void append_map(ByteBuffer& output, const Map& map, AppendValue append_mapped_value) {
  append_short(output, map.size());
  for (const auto& [key, value] : map) {
    append_string(output, key);
    append_mapped_value(output, value);
  }
}

template <typename Map, typename ReadValue>
Map read_map(ByteReader& reader, ReadValue read_mapped_value) {
  Map map;
  for (uint16_t count = read_short(reader); count > 0 && !reader.has_failed(); --count) {
    std::string key(read_string(reader));
    map[std::move(key)] = read_mapped_value(reader);
  }
  return map;
}

}  // namespace

void append_string_list(ByteBuffer& output, const std::vector<std::string>& strings) {
  append_short(output, strings.size());
  for (const std::string& text : strings) append_string(output, text);
}

void append_string_map(ByteBuffer& output, const StringMap& map) {
  append_map(output, map, append_string);
}

void append_string_multimap(ByteBuffer& output, const StringMultimap& map) {
  append_map(output, map, append_string_list);
}

std::vector<std::string> read_string_list(ByteReader& reader) {
  std::vector<std::string> strings;
  for (uint16_t count = read_short(reader); count > 0 && !reader.has_failed(); --count) {
    strings.emplace_back(read_string(reader));
  }
  return strings;
}

StringMap read_string_map(ByteReader& reader) { return read_map<StringMap>(reader, read_string); }

StringMultimap read_string_multimap(ByteReader& reader) {
  return read_map<StringMultimap>(reader, read_string_list);
}

std::unexpected<Error> make_malformed_message_error(std::string_view message_name) {
  return make_error(ErrorCode::protocol_error, "malformed or truncated {} message", message_name);
}

}  // namespace widecore::protocol
