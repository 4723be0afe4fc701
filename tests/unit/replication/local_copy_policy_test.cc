#include "replication/routing/local_copy_policy.h"

#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "base/random.h"

namespace widecore::replication {
namespace {

constexpr size_t kMemoryBytes = 32_MiB;
constexpr TableId kTableId{1};

PartitionKey make_key(uint64_t rank) {
  return {.table_id = kTableId, .token = static_cast<Token>(Random(rank)())};
}

// Returns the ranks of the keys that get a copy in a million reads. A copy is never evicted.
template <typename DrawRank>
std::set<uint64_t> list_copied_ranks(size_t result_bytes, DrawRank draw_rank) {
  LocalCopyPolicy policy(kMemoryBytes, [] { return size_t{0}; });
  Random random(1);
  std::set<uint64_t> copied_ranks;
  for (int count = 0; count < 1'000'000; ++count) {
    const uint64_t rank = draw_rank(random);
    if (copied_ranks.contains(rank)) continue;
    if (policy.should_load_locally(make_key(rank))) {
      copied_ranks.insert(rank);
    } else {
      policy.record_result_size(kTableId, result_bytes);
    }
  }
  return copied_ranks;
}

// Approximates Zipf 0.8 over 100,000 keys.
uint64_t draw_zipf_rank(Random& random) {
  const double fraction = static_cast<double>(random.draw_below(1'000'000)) / 1'000'000;
  return static_cast<uint64_t>(std::pow(1 + 9 * fraction, 5));
}

TEST(LocalCopyPolicyTest, MostFrequentKeysGetCopiesWithinASmallPartOfMemory) {
  constexpr size_t kResultBytes = 1800;
  const std::set<uint64_t> ranks = list_copied_ranks(kResultBytes, draw_zipf_rank);
  for (uint64_t rank = 1; rank <= 50; ++rank) EXPECT_TRUE(ranks.contains(rank)) << rank;
  EXPECT_LT(ranks.size() * kResultBytes, kMemoryBytes / 32);
}

TEST(LocalCopyPolicyTest, UniformReadsOfManyKeysCauseNoCopy) {
  EXPECT_TRUE(
      list_copied_ranks(1800, [](Random& random) { return random.draw_below(50'000); }).empty());
}

TEST(LocalCopyPolicyTest, AllKeysOfASmallWorkingSetGetCopies) {
  EXPECT_EQ(list_copied_ranks(1800, [](Random& random) { return random.draw_below(200); }).size(),
            200);
}

TEST(LocalCopyPolicyTest, TableWithSmallResultsGetsMoreCopies) {
  EXPECT_GT(list_copied_ranks(100, draw_zipf_rank).size(),
            4 * list_copied_ranks(1800, draw_zipf_rank).size());
}

TEST(LocalCopyPolicyTest, OnlyFrequentKeysUseTheirCopiesInALargeCache) {
  for (const size_t cache_bytes : {kMemoryBytes / 8, kMemoryBytes / 2}) {
    LocalCopyPolicy policy(kMemoryBytes, [&] { return cache_bytes; });
    policy.record_result_size(kTableId, 1800);
    Random random(1);
    int hot_bypass_count = 0;
    int cold_bypass_count = 0;
    for (int count = 0; count < 10'000; ++count) {
      hot_bypass_count += policy.should_bypass_cache(make_key(0));
      cold_bypass_count += policy.should_bypass_cache(make_key(1 + random.draw_below(1'000'000)));
    }
    EXPECT_LT(hot_bypass_count, 10);
    EXPECT_EQ(cold_bypass_count, cache_bytes == kMemoryBytes / 2 ? 10'000 : 0);
  }
}

}  // namespace
}  // namespace widecore::replication
