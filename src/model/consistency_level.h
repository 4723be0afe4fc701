#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace widecore {

// The values are those of the CQL native protocol.
enum class ConsistencyLevel : uint16_t {
  any,
  one,
  two,
  three,
  quorum,
  all,
  local_quorum,
  each_quorum,
  serial,
  local_serial,
  local_one,
};

inline constexpr std::array<std::string_view, 11> kConsistencyLevelNames = {
    "ANY",          "ONE",         "TWO",    "THREE",        "QUORUM",   "ALL",
    "LOCAL_QUORUM", "EACH_QUORUM", "SERIAL", "LOCAL_SERIAL", "LOCAL_ONE"};

constexpr std::string_view get_consistency_level_name(ConsistencyLevel level) {
  return kConsistencyLevelNames[static_cast<size_t>(level)];
}

}  // namespace widecore
