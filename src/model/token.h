#pragma once

#include <compare>
#include <cstdint>
#include <limits>

#include "base/bytes.h"
#include "model/ids.h"

namespace widecore {

using Token = int64_t;

// No key has kMinToken.
inline constexpr Token kMinToken = std::numeric_limits<Token>::min();
inline constexpr Token kMaxToken = std::numeric_limits<Token>::max();

// The Murmur3Partitioner token of a serialized partition key.
Token compute_token(Bytes partition_key);

// The drivers' `biased-token-round-robin` function: the ring has 2^ignore_msb equal stripes, and
// a core owns the same sub-range of each. An offset is a fraction of a stripe, scaled to 2^64.
constexpr uint64_t get_stripe_offset(Token token, uint32_t ignore_msb) {
  return (static_cast<uint64_t>(token) + (uint64_t{1} << 63)) << ignore_msb;
}
constexpr uint32_t get_core_at_offset(uint64_t stripe_offset, uint32_t core_count) {
  return static_cast<uint32_t>((static_cast<__uint128_t>(stripe_offset) * core_count) >> 64);
}
constexpr uint32_t get_owning_core(Token token, uint32_t core_count, uint32_t ignore_msb) {
  return get_core_at_offset(get_stripe_offset(token, ignore_msb), core_count);
}

// Identifies a partition. The comparison is the storage order. `bytes` is not owned.
struct PartitionKey {
  TableId table_id;
  Token token = 0;
  Bytes bytes;

  auto operator<=>(const PartitionKey&) const = default;
};

}  // namespace widecore
