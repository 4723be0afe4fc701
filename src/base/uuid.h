#pragma once

#include <array>
#include <compare>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/random.h"
#include "base/serialization.h"

namespace widecore {

struct Uuid {
  std::array<uint8_t, 16> bytes{};
  WIDECORE_FIELDS(bytes)

  Bytes view() const { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }
  auto operator<=>(const Uuid&) const = default;
};

// Returns a version 4 UUID.
Uuid generate_uuid(Random& random);
// The text form is 8-4-4-4-12 hexadecimal digits.
std::string format_uuid(const Uuid& uuid);
std::optional<Uuid> parse_uuid(std::string_view text);

}  // namespace widecore
