#include "base/sealed_record.h"
#include "support/foreground_reads.h"
#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

constexpr TableId kNextTable{2};

struct KeySet {
  int count = 0;
  int stride = 1;
};
constexpr KeySet kAllKeys{2000};
constexpr KeySet kHotKeys{100, 4};

std::vector<std::string> list_keys(KeySet keys) {
  std::vector<std::string> texts(keys.count);
  for (int index = 0; index < keys.count; ++index) {
    texts[index] = fmt::format("user-{:016}", index * keys.stride);
  }
  return texts;
}

// Each table is several times as large as the cache, which is full of the first one.
class TableWarmUpTest : public StoreFixture {
 protected:
  void SetUp() override {
    ASSERT_OK(reopen_store());
    for (const std::string& key : list_keys(kAllKeys)) {
      for (const TableId table_id : {kTestTable, kNextTable}) {
        ASSERT_OK(write_partition(make_key(key, table_id), encode_row(0, 0, 2000)));
      }
    }
    ASSERT_OK(flush_memtables());
    read_keys(kTestTable, {kHotKeys.count * kHotKeys.stride});
    for (int count = 0; count < 20; ++count) read_keys(kTestTable, kHotKeys);
    read_keys(kTestTable, kAllKeys);
  }

  void read_keys(TableId table_id, KeySet keys) {
    for (const std::string& key : list_keys(keys))
      EXPECT_EQ(count_rows(make_key(key, table_id)), 1);
  }
  int64_t count_cached_keys(TableId table_id, KeySet keys) {
    return run_task([&] {
      return std::ranges::count_if(list_keys(keys), [&](const std::string& key) {
        return store_->is_cache_hit_expected({make_key(key, table_id)});
      });
    });
  }
};

// The cache evicts the worst of a sample, so it may lose a few hot keys.
constexpr int kMinCachedHotKeyCount = kHotKeys.count * 9 / 10;

TEST_F(TableWarmUpTest, LoadsTheMostReadKeysBesideThoseOfTheSource) {
  const int64_t cached_count = count_cached_keys(kTestTable, kAllKeys);
  ASSERT_GT(cached_count, 3 * kHotKeys.count);
  ASSERT_LT(cached_count, kAllKeys.count / 2);
  const uint64_t key_count = run_task([&] { return store_->warm_table(kTestTable, kNextTable); });
  EXPECT_GT(key_count, kHotKeys.count);
  EXPECT_LT(key_count, cached_count * 6 / 10);
  // The loaded keys outlast those that are read less often.
  for (int count = 0; count < 2; ++count) read_keys(kTestTable, kAllKeys);
  EXPECT_GE(count_cached_keys(kNextTable, kHotKeys), kMinCachedHotKeyCount);
  EXPECT_GE(count_cached_keys(kTestTable, kHotKeys), kMinCachedHotKeyCount);
}

TEST_F(TableWarmUpTest, TableWithResetCountsIsEvictedFirst) {
  read_keys(kNextTable, kAllKeys);
  ASSERT_GE(count_cached_keys(kTestTable, kHotKeys), kMinCachedHotKeyCount);
  run_task([&] { return store_->reset_read_counts(kTestTable); });
  read_keys(kNextTable, kAllKeys);
  EXPECT_LT(count_cached_keys(kTestTable, kHotKeys), kHotKeys.count / 10);
}

class CacheReloadTest : public TableWarmUpTest {
 protected:
  void restart_store() {
    run_task([&] { return store_->save_cache_keys(); });
    ASSERT_OK(reopen_store());
  }
  // Returns the time that this took.
  Duration wait_until_warm() {
    const Duration start_time = simulation_.get_elapsed_time();
    while (!run_task([&] { return store_->is_cache_warm(); })) simulation_.run_for(10ms);
    return simulation_.get_elapsed_time() - start_time;
  }
};

TEST_F(CacheReloadTest, LoadedKeysKeepTheirReadCounts) {
  restart_store();
  wait_until_warm();
  for (int count = 0; count < 2; ++count) read_keys(kNextTable, kAllKeys);
  EXPECT_GE(count_cached_keys(kTestTable, kHotKeys), kMinCachedHotKeyCount);
}

TEST_F(CacheReloadTest, LoadsAFileWithoutReadCounts) {
  ByteBuffer items;
  for (const std::string& key : list_keys(kHotKeys)) {
    append_partition_key(items, make_key(key));
    items.push_back(0);
  }
  const ByteBuffer contents = seal_record({"WCHOTKEY", 1}, items);
  ASSERT_OK(run_task([&] { return replace_file("/data/hot_keys", contents); }));
  ASSERT_OK(reopen_store());
  wait_until_warm();
  EXPECT_EQ(count_cached_keys(kTestTable, kAllKeys), kHotKeys.count);
}

// Late foreground reads keep the budget of background work at its floor.
TEST_F(CacheReloadTest, LoadGetsMoreOfABusyDiskOnceItsDeadlineHasPassed) {
  machine_.get_disk().get_options().max_latency = 4ms;
  const auto measure_load = [&](bool has_deadline) {
    restart_store();
    run_task(start_foreground_reads);
    if (has_deadline) run_task([&] { return store_->wait_for_warm_cache(get_monotonic_time()); });
    return to_seconds(wait_until_warm());
  };
  const double background_seconds = measure_load(/*has_deadline=*/false);
  const double awaited_seconds = measure_load(/*has_deadline=*/true);
  fmt::print("background: {:.2f} s, awaited: {:.2f} s\n", background_seconds, awaited_seconds);
  EXPECT_LT(awaited_seconds, 0.7 * background_seconds);
}

}  // namespace
}  // namespace widecore::storage
