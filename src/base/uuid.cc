#include "base/uuid.h"

#include <charconv>

namespace widecore {

Uuid generate_uuid(Random& random) {
  Uuid uuid;
  for (uint8_t& byte : uuid.bytes) byte = static_cast<uint8_t>(random());
  uuid.bytes[6] = (uuid.bytes[6] & 0x0f) | 0x40;
  uuid.bytes[8] = (uuid.bytes[8] & 0x3f) | 0x80;
  return uuid;
}

std::string format_uuid(const Uuid& uuid) {
  std::string text = format_hex(uuid.view());
  for (const size_t offset : {8, 13, 18, 23}) text.insert(offset, 1, '-');
  return text;
}

std::optional<Uuid> parse_uuid(std::string_view text) {
  if (text.size() != 36) return std::nullopt;
  Uuid uuid;
  const char* digits = text.data();
  for (size_t index = 0; index < uuid.bytes.size(); ++index, digits += 2) {
    const bool follows_hyphen = index == 4 || index == 6 || index == 8 || index == 10;
    if (follows_hyphen && *digits++ != '-') return std::nullopt;
    if (std::from_chars(digits, digits + 2, uuid.bytes[index], 16).ptr != digits + 2) {
      return std::nullopt;
    }
  }
  return uuid;
}

}  // namespace widecore
