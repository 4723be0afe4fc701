#include <gmock/gmock.h>

#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

constexpr int kKeyCount = 100;

class DataLossTest : public StoreFixture {
 protected:
  void SetUp() override {
    ASSERT_OK(reopen_store());
    write_keys(0);
    ASSERT_OK(run_task([&] { return store_->compact_sstables(); }));
  }

  void write_keys(uint16_t row, TableId table_id = kTestTable) {
    for (int index = 0; index < kKeyCount; ++index) {
      ASSERT_OK(
          write_partition(make_key(std::to_string(index), table_id), encode_row(0, row, 3000)));
    }
  }
  Result<> read_key(int index) {
    const std::string key_bytes = std::to_string(index);
    const ReadCommand command{.key = make_key(key_bytes)};
    ReadResult result;
    return run_task([&] { return store_->read_partition(command, result); });
  }
  int count_failed_reads() {
    int count = 0;
    for (int index = 0; index < kKeyCount; ++index) count += read_key(index) ? 0 : 1;
    return count;
  }
  // Corrupts each SSTable file at `find_offset(contents)`, if that is within the file.
  void corrupt_sstables(size_t (*find_offset)(const std::string&)) {
    for (const std::string& path : disk_.list_files("/data/sstables")) {
      const std::string contents = *disk_.read_file(path);
      const size_t offset = find_offset(contents);
      if (path.ends_with(".sst") && offset < contents.size()) disk_.corrupt_byte(path, offset);
    }
  }
  void scrub_sstables() {
    ASSERT_OK(run_task([&] { return store_->scrub_sstables(); }));
  }

  SimulatedDisk& disk_ = machine_.get_disk();
};

TEST_F(DataLossTest, ScrubQuarantinesCorruptBlocksUntilTheyAreCleared) {
  std::vector<LostSpan> reported;
  store_->set_loss_listener([&](LostSpan lost) { reported.push_back(lost); });
  scrub_sstables();
  EXPECT_THAT(reported, testing::IsEmpty());
  corrupt_sstables([](const std::string&) { return size_t{100}; });
  scrub_sstables();
  ASSERT_EQ(reported.size(), get_statistics().sstable_count);

  ASSERT_OK(reopen_store());
  EXPECT_FALSE(store_->has_lost_data());
  EXPECT_EQ(store_->list_lost_spans(), reported);
  EXPECT_EQ(count_failed_reads(), reported.size());
  for (const LostSpan& lost : reported) {
    ASSERT_OK(run_task([&] { return store_->clear_lost_span(lost); }));
  }
  ASSERT_OK(reopen_store());
  EXPECT_EQ(count_failed_reads(), 0);
}

TEST_F(DataLossTest, ScrubFindsCorruptIndexes) {
  corrupt_sstables([](const std::string& contents) { return contents.find("WCSSTABL"); });
  scrub_sstables();
  EXPECT_EQ(count_failed_reads(), kKeyCount);
}

TEST_F(DataLossTest, LostManifestQuarantinesEverything) {
  machine_.cut_power();
  disk_.corrupt_byte("/data/sstables/manifest-0", 30);
  disk_.remove_file("/data/sstables/manifest-1");
  for (int restart = 0; restart < 2; ++restart) {
    ASSERT_OK(reopen_store());
    EXPECT_TRUE(store_->has_lost_data());
    EXPECT_EQ(count_failed_reads(), kKeyCount);
  }
  ASSERT_OK(run_task([&] { return store_->discard_span(); }));
  EXPECT_TRUE(store_->has_lost_data());
  write_keys(1);
  ASSERT_OK(run_task([&] { return store_->clear_data_loss(); }));
  ASSERT_OK(reopen_store());
  EXPECT_EQ(count_rows(make_key("0")), 1);
}

TEST_F(DataLossTest, DiscardRemovesASpanFromRunsMemtablesCacheAndCompaction) {
  const TokenSpan span{.first = compute_token("7")};
  write_keys(0, kTestTable + 1);
  write_keys(1);
  EXPECT_EQ(count_failed_reads(), 0);
  machine_.spawn_task([&]() -> Task<> { EXPECT_OK(co_await store_->compact_sstables()); });
  simulation_.run_for(4ms);
  ASSERT_OK(run_task([&] { return store_->discard_span(span); }));
  for (int restart = 0; restart < 2; ++restart) {
    simulation_.run_for(1s);
    for (int index = 0; index < kKeyCount; ++index) {
      const std::string key_bytes = std::to_string(index);
      const bool is_kept = !span.contains_token(compute_token(key_bytes));
      EXPECT_EQ(count_rows(make_key(key_bytes)), is_kept ? 2 : 0);
      EXPECT_EQ(count_rows(make_key(key_bytes, kTestTable + 1)), is_kept ? 1 : 0);
    }
    ASSERT_OK(reopen_store());
  }
}

TEST_F(DataLossTest, DiskThatFillsAtOnceLosesNoAcknowledgedWrite) {
  disk_.get_options().capacity_bytes = disk_.get_used_bytes();
  const ByteBuffer row = encode_row(0, 0, 3000);
  int end_index = kKeyCount;
  Result<> written;
  while ((written = write_partition(make_key(std::to_string(end_index)), row))) ++end_index;
  EXPECT_EQ(written.error().code, ErrorCode::disk_full);
  EXPECT_EQ(count_failed_reads(), 0);

  disk_.get_options().capacity_bytes = 1_GiB;
  simulation_.run_for(3s);
  EXPECT_OK(write_partition(make_key("later"), row));
  ASSERT_OK(reopen_store());
  for (int index = 0; index < end_index; ++index) {
    EXPECT_EQ(count_rows(make_key(std::to_string(index))), 1);
  }
}

}  // namespace
}  // namespace widecore::storage
