#include "model/quorum_rule.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <ranges>

namespace widecore {
namespace {

constexpr size_t kMaxMemberCount = 8;

// Returns every subset of `member_count` members, as bit masks.
auto list_subsets(size_t member_count) { return std::views::iota(0U, 1U << member_count); }

size_t count_members(unsigned subset) { return std::popcount(subset); }

bool has_more_members_than_complement(unsigned subset, size_t member_count) {
  return count_members(subset) > member_count - count_members(subset);
}

TEST(QuorumRuleTest, QuorumSizeIsTheSmallestMajority) {
  EXPECT_EQ(get_quorum_size(1), 1U);
  EXPECT_EQ(get_quorum_size(2), 2U);
  EXPECT_EQ(get_quorum_size(3), 2U);
  EXPECT_EQ(get_quorum_size(4), 3U);
  EXPECT_EQ(get_quorum_size(5), 3U);
}

TEST(QuorumRuleTest, EmptySetHasNoQuorum) {
  EXPECT_EQ(get_quorum_size(0), 1U);
  EXPECT_FALSE(is_quorum(0, 0));
}

TEST(QuorumRuleTest, QuorumHasMoreMembersThanItsComplement) {
  for (size_t member_count = 0; member_count <= kMaxMemberCount; ++member_count) {
    for (const unsigned subset : list_subsets(member_count)) {
      EXPECT_EQ(is_quorum(count_members(subset), member_count),
                has_more_members_than_complement(subset, member_count))
          << "subset " << subset << " of " << member_count;
    }
  }
}

TEST(QuorumRuleTest, IntersectionWithEveryQuorumMatchesEnumeration) {
  for (size_t member_count = 0; member_count <= kMaxMemberCount; ++member_count) {
    for (const unsigned subset : list_subsets(member_count)) {
      const bool expected = std::ranges::none_of(list_subsets(member_count), [&](unsigned other) {
        return has_more_members_than_complement(other, member_count) && (subset & other) == 0;
      });
      EXPECT_EQ(intersects_every_quorum(count_members(subset), member_count), expected)
          << "subset " << subset << " of " << member_count;
    }
  }
}

TEST(QuorumRuleTest, QuorumsIntersectOnlyIfTheirSizesExceedTheMemberCount) {
  EXPECT_TRUE(do_quorums_intersect(2, 2, 3));
  EXPECT_TRUE(do_quorums_intersect(1, 3, 3));
  EXPECT_FALSE(do_quorums_intersect(1, 2, 3));
  EXPECT_FALSE(do_quorums_intersect(2, 2, 4));
}

}  // namespace
}  // namespace widecore
