#include "base/checksum.h"
#include "unit/storage/lsm/lsm_test_support.h"

namespace widecore::storage {
namespace {

constexpr int kUserCount = 200;

class LsmCorruptionTest : public LsmTest {
 protected:
  void SetUp() override {
    ASSERT_OK(restart_tree());
    ASSERT_OK(flush(make_user_batch(kUserCount, 12)));
    const RunFile& file = tree_->get_snapshot(kTable)->runs[0]->files[0];
    descriptor_ = file.sstable->get_descriptor();
    file_span_ = file.span;
    path_ = list_sstable_paths().front();
  }

  static std::string get_manifest_path(int index) {
    return fmt::format("{}/manifest-{}", kDirectory, index);
  }

  // Expects that every lookup is either right or fails, and returns the number that fail.
  size_t count_failed_lookups() {
    size_t count = 0;
    for (const auto& [key, expected] : model_) {
      const auto actual = run_task([&] { return read_whole_partition(*tree_, key); });
      EXPECT_TRUE(actual ? *actual == expected : actual.error().code == ErrorCode::corruption);
      count += actual ? 0 : 1;
    }
    return count;
  }

  std::vector<TokenSpan> get_lost_spans() { return tree_->get_snapshot(kTable)->lost_spans; }

  void expect_file_is_lost_at_restart() {
    ASSERT_OK(restart_tree());
    EXPECT_EQ(get_lost_spans(), std::vector{file_span_});
    const size_t failed_count = count_failed_lookups();
    EXPECT_GT(failed_count, 0);
    EXPECT_LT(failed_count, kUserCount);
    ASSERT_OK(flush(make_user_batch(kUserCount, 1, 1)));
    ASSERT_OK(restart_tree());
    EXPECT_EQ(count_failed_lookups(), failed_count);
  }

  // Sets the version at `offset` + 8 to 2, and corrects the checksum that ends at `end`.
  void set_future_version(const std::string& path, size_t offset, size_t end, uint32_t seed) {
    std::string contents = *disk_.read_file(path);
    contents[offset + 8] = 99;
    const size_t size = end - kChecksumSize - offset;
    store_little_endian(&contents[offset + size],
                        compute_crc32c(Bytes(contents).substr(offset, size), seed));
    disk_.write_file(path, contents);
  }

  SSTableDescriptor descriptor_;
  TokenSpan file_span_;
  std::string path_;
};

TEST_F(LsmCorruptionTest, RecordBlockLosesOnlyItsSpanUntilCleared) {
  std::vector<TokenSpan> reported;
  tree_->set_loss_listener([&](LostSpan lost) { reported.push_back(lost.span); });
  disk_.corrupt_byte(path_, 20'000);
  const size_t failed_count = count_failed_lookups();
  EXPECT_GE(failed_count, 1);
  EXPECT_LE(failed_count, 3);
  simulation_.run_for(1s);
  ASSERT_EQ(reported.size(), 1);

  ASSERT_OK(restart_tree());
  EXPECT_EQ(get_lost_spans(), reported);
  EXPECT_EQ(count_failed_lookups(), failed_count);
  EXPECT_EQ(get_error_code(run_task([&] { return scan_table(*tree_, kTable); })),
            ErrorCode::corruption);
  const auto remaining =
      run_task([&] { return scan_table(*tree_, kTable, {}, LostSpanPolicy::ignore); });
  ASSERT_OK(remaining);
  EXPECT_EQ(remaining->size(), kUserCount - failed_count);

  ASSERT_OK(flush(make_user_batch(kUserCount, 12)));
  ASSERT_OK(run_task([&] { return tree_->clear_lost_span({kTable, reported[0]}); }));
  EXPECT_OK(check_model());
}

TEST_F(LsmCorruptionTest, RowBlockLosesOnlyItsToken) {
  const OwnedKey key = make_user_key(kUserCount);
  ASSERT_OK(flush({{key, make_partition(10, 400)}}));
  disk_.corrupt_byte(list_sstable_paths().back(), 200'000);
  ASSERT_OK(restart_tree());
  EXPECT_EQ(count_failed_lookups(), 1);
  simulation_.run_for(1s);
  EXPECT_EQ(get_lost_spans(), std::vector{(TokenSpan{key.token, key.token})});
}

TEST_F(LsmCorruptionTest, CompactionRecordsTheLossAndContinues) {
  disk_.corrupt_byte(path_, 20'000);
  for (int row = 1; row < 12; ++row) ASSERT_OK(flush(make_user_batch(kUserCount, 6, row)));
  wait_until_idle();
  ASSERT_OK(run_task([&] { return tree_->compact_all(); }));
  EXPECT_EQ(tree_->get_snapshot(kTable)->runs.size(), 1);
  EXPECT_EQ(get_lost_spans().size(), 1);
  EXPECT_LE(count_failed_lookups(), 3);
}

TEST_F(LsmCorruptionTest, BlocksOfAnEarlierUseOfTheFileAreInvalid) {
  // An equal SSTable of another table has equal offsets, and differs only in its salt.
  const std::vector<std::string> old_paths = list_sstable_paths();
  PartitionMap batch;
  for (const auto& [key, partition] : model_) batch[{kTable + 1, key.token, key.bytes}] = partition;
  ASSERT_OK(run_task([&] { return flush_batch(*tree_, batch); }));
  std::string contents = *disk_.read_file(path_);
  contents.replace(0, descriptor_.index_offset,
                   *disk_.read_file(list_sstable_paths()[old_paths.size()]), 0,
                   descriptor_.index_offset);
  disk_.write_file(path_, contents);
  ASSERT_OK(restart_tree());
  EXPECT_GT(count_failed_lookups(), 0);
}

TEST_F(LsmCorruptionTest, CorruptIndexLosesTheFile) {
  disk_.corrupt_byte(path_, descriptor_.index_offset + descriptor_.index_size / 2);
  expect_file_is_lost_at_restart();
}

TEST_F(LsmCorruptionTest, TruncationLosesTheFile) {
  disk_.write_file(path_, disk_.read_file(path_)->substr(0, 8_KiB));
  expect_file_is_lost_at_restart();
}

TEST_F(LsmCorruptionTest, RemovalLosesTheFile) {
  disk_.remove_file(path_);
  expect_file_is_lost_at_restart();
}

TEST_F(LsmCorruptionTest, EitherManifestCopyIsRestored) {
  for (const int index : {0, 1}) {
    disk_.corrupt_byte(get_manifest_path(index), 30);
    ASSERT_OK(restart_tree());
    disk_.remove_file(get_manifest_path(1 - index));
    ASSERT_OK(restart_tree());
    EXPECT_OK(check_model());
  }
}

TEST_F(LsmCorruptionTest, LossOfBothManifestCopiesIsAnError) {
  for (const int index : {0, 1}) disk_.corrupt_byte(get_manifest_path(index), 30);
  EXPECT_EQ(get_error_code(restart_tree()), ErrorCode::corruption);
  for (const int index : {0, 1}) disk_.remove_file(get_manifest_path(index));
  EXPECT_EQ(get_error_code(restart_tree()), ErrorCode::corruption);
}

TEST_F(LsmCorruptionTest, FutureManifestVersionIsRefused) {
  const std::string path = get_manifest_path(0);
  const auto body_size = load_little_endian<uint32_t>(disk_.read_file(path)->data() + 20);
  set_future_version(path, 0, 24 + body_size + kChecksumSize, 0);
  EXPECT_EQ(get_error_code(restart_tree()), ErrorCode::unsupported_version);
}

TEST_F(LsmCorruptionTest, FutureSSTableVersionIsRefused) {
  const uint64_t offset = descriptor_.index_offset;
  set_future_version(path_, offset, offset + descriptor_.index_size,
                     get_checksum_seed(descriptor_.salt, offset));
  EXPECT_EQ(get_error_code(restart_tree()), ErrorCode::unsupported_version);
}

TEST_F(LsmCorruptionTest, UnreadableSectorLosesOnlyItsSpanAndCompactionContinues) {
  disk_.make_sector_unreadable(path_, 20'000);
  for (int row = 1; row < 12; ++row) ASSERT_OK(flush(make_user_batch(kUserCount, 6, row)));
  wait_until_idle();
  ASSERT_OK(run_task([&] { return tree_->compact_all(); }));
  EXPECT_EQ(tree_->get_snapshot(kTable)->runs.size(), 1);
  EXPECT_FALSE(get_lost_spans().empty());
  // A sector of 4 KiB may overlap two blocks.
  EXPECT_LE(count_failed_lookups(), 6);
}

TEST_F(LsmCorruptionTest, UnreadableIndexLosesTheFile) {
  disk_.make_sector_unreadable(path_, descriptor_.index_offset + descriptor_.index_size / 2);
  expect_file_is_lost_at_restart();
}

TEST_F(LsmCorruptionTest, UnreadableManifestCopyIsRestored) {
  disk_.make_sector_unreadable(get_manifest_path(0), 30);
  ASSERT_OK(restart_tree());
  EXPECT_OK(check_model());
}

TEST_F(LsmCorruptionTest, FrequentReadErrorsLoseNothing) {
  disk_.get_options().read_error_probability = 0.5;
  for (int round = 0; round < 10; ++round) {
    for (const auto& [key, expected] : model_) {
      const auto actual = run_task([&] { return read_whole_partition(*tree_, key); });
      EXPECT_TRUE(actual ? *actual == expected : actual.error().code == ErrorCode::io_error);
    }
  }
  disk_.get_options().read_error_probability = 0;
  EXPECT_OK(check_model());
}

TEST_F(LsmCorruptionTest, ReadErrorLosesNothing) {
  disk_.get_options().read_error_probability = 1;
  EXPECT_EQ(get_error_code(check_model()), ErrorCode::io_error);
  disk_.get_options().read_error_probability = 0;
  EXPECT_OK(check_model());
}

TEST_F(LsmCorruptionTest, FullDiskFailsTheFlushAndKeepsServingReads) {
  const PartitionMap batch = make_user_batch(kUserCount, 12, 1);
  disk_.get_options().capacity_bytes = disk_.get_used_bytes() + 150_KiB;
  EXPECT_EQ(get_error_code(flush(batch)), ErrorCode::disk_full);
  EXPECT_OK(check_model());
  ASSERT_OK(restart_tree());
  EXPECT_OK(check_model());
  disk_.get_options().capacity_bytes = 1_GiB;
  ASSERT_OK(flush(batch));
  EXPECT_OK(check_model());
}

}  // namespace
}  // namespace widecore::storage
