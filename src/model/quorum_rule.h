// The majority arithmetic of replica sets, metadata voters and clock comparisons. Nodes use it
// when they apply the metadata log, so its results must be equal in all releases.
#pragma once

#include <cstddef>

namespace widecore {

// Returns the size of the smallest majority of `member_count` members, or 1 if there are none.
constexpr size_t get_quorum_size(size_t member_count) { return member_count / 2 + 1; }

// Whether `count` of `member_count` members are a majority. Any two majorities intersect.
constexpr bool is_quorum(size_t count, size_t member_count) {
  return count >= get_quorum_size(member_count);
}

// Whether `count` of `member_count` members include a member of every majority, so that the others
// are no quorum. Exactly half of the members suffice.
constexpr bool intersects_every_quorum(size_t count, size_t member_count) {
  return count + get_quorum_size(member_count) > member_count;
}

// Whether every quorum of `first_size` members intersects every quorum of `second_size` members,
// where both are subsets of the same `member_count` members.
constexpr bool do_quorums_intersect(size_t first_size, size_t second_size, size_t member_count) {
  return first_size + second_size > member_count;
}

}  // namespace widecore
