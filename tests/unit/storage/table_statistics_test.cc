#include "storage/table_statistics.h"

#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

using TableStatisticsTest = StoreFixture;

TEST_F(TableStatisticsTest, CountsEachPartitionOnceOverSpansAndRuns) {
  constexpr int kPartitionCount = 1000;
  constexpr Token kSpanWidth = Token{1} << 56;
  std::vector<TokenSpan> spans;
  for (Token index = -128; index < 128; ++index) {
    spans.push_back({index * kSpanWidth, index * kSpanWidth + (kSpanWidth - 1)});
  }
  options_.memory_bytes = 32_MiB;
  ASSERT_OK(reopen_store());
  for (uint16_t flush_index = 0; flush_index < 3; ++flush_index) {
    for (int key = 0; key < kPartitionCount; ++key) {
      ASSERT_OK(write_partition(make_key(std::to_string(key)), encode_row(0, flush_index, 1)));
    }
    ASSERT_OK(flush_memtables());
    double partition_count = 0;
    for (const SizeEstimate& estimate :
         run_task([&] { return estimate_sizes(*store_, kTestTable, spans); })) {
      partition_count += estimate.partition_count;
    }
    EXPECT_NEAR(partition_count, kPartitionCount, 0.1 * kPartitionCount) << flush_index;
  }
}

TEST_F(TableStatisticsTest, PrefixHasTheRequestedSizeAlsoIfTokensAreClustered) {
  constexpr Token kPartitionCount = 4000;
  options_.memory_bytes = 32_MiB;
  ASSERT_OK(reopen_store());
  for (uint16_t flush_index = 0; flush_index < 3; ++flush_index) {
    for (Token token = 0; token < kPartitionCount; ++token) {
      ASSERT_OK(write_partition({kTestTable, token, "key"}, encode_row(0, flush_index, 1)));
    }
    ASSERT_OK(flush_memtables());
    run_task([&]() -> Task<> {
      const auto total_bytes =
          static_cast<uint64_t>(estimate_volume(*store_, kTestTable, {}).uncompressed_bytes);
      EXPECT_NEAR(find_prefix_end(*store_, kTestTable, {}, total_bytes / 2), 2000, 200);
      EXPECT_NEAR(find_prefix_end(*store_, kTestTable, {1000}, total_bytes / 4), 2000, 200);
      EXPECT_EQ(find_prefix_end(*store_, kTestTable, {0, 100}, total_bytes / 2), 100);
      EXPECT_EQ(find_prefix_end(*store_, kTestTable, {}, 2 * total_bytes), kMaxToken);
      co_return;
    });
  }
}

}  // namespace
}  // namespace widecore::storage
