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

}  // namespace
}  // namespace widecore::storage
