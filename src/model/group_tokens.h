#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <set>

#include "model/placement.h"

namespace widecore {

constexpr uint32_t kGroupSize = 3;

// The members of a replica group. An empty one is a vacancy.
using ReplicaGroup = std::array<std::optional<NodeId>, kGroupSize>;

// The member index at each token of a range. Each half has every member at every token once.
constexpr std::array<std::array<uint32_t, kGroupSize>, 6> kPermutations = {
    {{0, 1, 2}, {1, 2, 0}, {2, 0, 1}, {0, 2, 1}, {2, 1, 0}, {1, 0, 2}}};

// A range of the ring that ends with adjacent tokens, one for each member of a replica group. Every
// driver's ring walk therefore places the range on these members.
struct GroupRange {
  uint64_t position = 0;  // The high bits of the tokens as an unsigned number; the others are 0.
  uint32_t group_id = 0;
  uint32_t permutation_index = 0;

  Token get_token(uint32_t member_index) const;
};

// The low bits of a token describe its group, so the ring is the only state of the allocation.
struct GroupToken {
  GroupRange range;
  uint32_t member_index = 0;
};

// Returns nullopt unless GroupRange::get_token() can return `token`.
std::optional<GroupToken> decode_group_token(Token token);
// Returns the last token of the GroupRange that has `token`, also if that one is vacant. Any other
// token is returned unchanged.
Token get_group_end(Token token);
// Rounds `token` down to a GroupRange::position.
uint64_t get_range_position(uint64_t token);
// Returns the nearest GroupRange::position at or before `token` that is not in `used_positions`.
uint64_t find_unused_position(uint64_t token, const std::set<uint64_t>& used_positions);

}  // namespace widecore
