#include "model/group_tokens.h"

#include <algorithm>

namespace widecore {
namespace {

// From the low bits: the token's offset in its range, the permutation, the group id, the marker.
constexpr int kPermutationShift = 2;
constexpr int kGroupShift = 5;
constexpr int kMarkerShift = 23;
constexpr int kPositionShift = 32;
constexpr uint64_t kMarker = 0x167;

constexpr uint64_t extract_bits(uint64_t value, int first_bit, int end_bit) {
  return (value & ((uint64_t{1} << end_bit) - 1)) >> first_bit;
}

}  // namespace

Token GroupRange::get_token(uint32_t member_index) const {
  const auto& permutation = kPermutations[permutation_index];
  const uint64_t offset = std::ranges::find(permutation, member_index) - permutation.begin();
  return static_cast<Token>(position | kMarker << kMarkerShift | uint64_t{group_id} << kGroupShift |
                            permutation_index << kPermutationShift | offset);
}

uint64_t get_range_position(uint64_t token) { return token >> kPositionShift << kPositionShift; }

uint64_t find_unused_position(uint64_t token, const std::set<uint64_t>& used_positions) {
  uint64_t position = get_range_position(token);
  while (used_positions.contains(position)) position = get_range_position(position - 1);
  return position;
}

std::optional<GroupToken> decode_group_token(Token token) {
  const uint64_t offset = extract_bits(token, 0, kPermutationShift);
  const uint32_t permutation_index = extract_bits(token, kPermutationShift, kGroupShift);
  const uint32_t group_id = extract_bits(token, kGroupShift, kMarkerShift);
  if (extract_bits(token, kMarkerShift, kPositionShift) != kMarker || offset >= kGroupSize ||
      permutation_index >= kPermutations.size()) {
    return std::nullopt;
  }
  return GroupToken{{get_range_position(token), group_id, permutation_index},
                    kPermutations[permutation_index][offset]};
}

Token get_group_end(Token token) {
  if (!decode_group_token(token)) return token;
  return token + static_cast<Token>(kGroupSize - 1 - extract_bits(token, 0, kPermutationShift));
}

}  // namespace widecore
