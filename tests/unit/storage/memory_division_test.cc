#include "runtime/metrics.h"
#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

class MemoryDivisionTest : public StoreFixture {
 protected:
  static constexpr size_t kMemoryBytes = 8_MiB;
  static constexpr int kPartitionCount = 8000;

  // The values are incompressible.
  void write_partitions(int count, uint16_t row_index) {
    run_task([&]() -> Task<> {
      for (int index = 0; index < count; ++index) {
        std::string value(2000, '\0');
        std::ranges::generate(value, std::ref(random_));
        const ByteBuffer row = encode_changes(
            {{.position = make_row_position(0, row_index), .liveness = {1}, .value = value}});
        const std::string key_bytes = std::to_string(index);
        CO_ASSERT_OK(co_await store_->apply_mutation({make_key(key_bytes), row}));
      }
    });
  }

  void read_partitions() {
    for (int index = 0; index < kPartitionCount; ++index)
      ASSERT_GE(count_rows(make_key(std::to_string(index))), 1);
  }

  double get_metric(std::string_view name) {
    return run_task([&] { return get_metric_value(name); });
  }

  Random random_{1};
};

TEST_F(MemoryDivisionTest, CacheBorrowsWhatResidentRunsDoNotNeedAndReturnsIt) {
  options_.memory_bytes = kMemoryBytes;
  const double resident_share_bytes = options_.resident_run_fraction * kMemoryBytes;
  ASSERT_OK(reopen_store());
  write_partitions(kPartitionCount, 0);
  ASSERT_OK(flush_memtables());
  ASSERT_OK(run_task([&] { return store_->compact_sstables(); }));
  simulation_.run_for(100s);
  read_partitions();
  EXPECT_GT(get_statistics().cache_bytes, kMemoryBytes - resident_share_bytes);

  write_partitions(0.6 * resident_share_bytes / 2000, 1);
  ASSERT_OK(flush_memtables());
  simulation_.run_for(3s);
  read_partitions();
  const double resident_bytes = get_metric("widecore_lsm_resident_bytes");
  EXPECT_GT(resident_bytes, 0.55 * resident_share_bytes);
  EXPECT_LT(resident_bytes + get_statistics().cache_bytes, 0.9 * kMemoryBytes);
}

}  // namespace
}  // namespace widecore::storage
