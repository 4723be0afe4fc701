#include "base/checksum.h"
#include "model/partition_writer.h"
#include "unit/storage/lsm/lsm_test_support.h"

namespace widecore::storage {
namespace {

constexpr int kUserCount = 400;

// Each user has one value of 5,000 bytes, of which `random_fraction` is random.
PartitionMap make_blob_batch(int first_user, int user_count, double random_fraction) {
  Random random(first_user);
  PartitionMap batch;
  for (int user = first_user; user < first_user + user_count; ++user) {
    std::string value(5000, 'v');
    std::generate_n(value.begin(), random_fraction * value.size(), std::ref(random));
    Cell cell{.column_id = 1, .liveness = {1}, .value = value};
    ByteBuffer partition;
    append_header(partition);
    EntryWriter writer(partition);
    writer.append_row({&kRowSuffix, 1}, {}, {&cell, 1});
    writer.finish();
    batch[make_user_key(user)] = partition.view();
  }
  return batch;
}

class CompressionTest : public LsmTest {
 protected:
  void SetUp() override {
    options_.resident_budget_bytes = 0;
    options_.min_file_size = 16_MiB;
    select_format_ = [this](TableId) { return SSTableFormat{3, compression_}; };
    ASSERT_OK(restart_tree());
  }

  const SSTable& get_only_file() const {
    const TableSnapshot& snapshot = tree_->get_snapshot(kTable);
    EXPECT_EQ(snapshot->runs.size(), 1);
    EXPECT_EQ(snapshot->runs[0]->files.size(), 1);
    return *snapshot->runs[0]->files[0].sstable;
  }
  double get_saved_fraction() const {
    const SSTableIndex& index = get_only_file().get_index();
    return static_cast<double>(index.saved_size) / index.get_uncompressed_size();
  }
  double get_tried_fraction() {
    return get_metric("widecore_sstable_compression_input_bytes_total") /
           get_only_file().get_index().get_uncompressed_size();
  }

  Compression compression_ = Compression::automatic;
};

TEST_F(CompressionTest, IncompressibleDataIsOnlySampledAndDoesNotGrow) {
  compression_ = Compression::zstd;
  ASSERT_OK(flush(make_blob_batch(0, 2000, 1)));
  EXPECT_EQ(get_saved_fraction(), 0);
  EXPECT_GT(get_tried_fraction(), 0);
  EXPECT_LT(get_tried_fraction(), 0.02);
  EXPECT_OK(check_model());
}

TEST_F(CompressionTest, DefaultIgnoresASmallSaving) {
  ASSERT_OK(flush(make_blob_batch(0, 2000, 0.75)));
  EXPECT_LT(get_tried_fraction(), 0.02);
  EXPECT_OK(check_model());
}

TEST_F(CompressionTest, NamedCodecTakesASmallSaving) {
  compression_ = Compression::lz4;
  ASSERT_OK(flush(make_blob_batch(0, kUserCount, 0.75)));
  EXPECT_GT(get_saved_fraction(), 0.2);
  EXPECT_OK(check_model());
}

TEST_F(CompressionTest, CompressionResumesAfterIncompressibleData) {
  PartitionMap batch = make_blob_batch(0, 2000, 0);
  const std::string random_partition = make_blob_batch(0, 1, 1).begin()->second;
  for (auto& [key, partition] : batch | std::views::take(20)) partition = random_partition;
  ASSERT_OK(flush(batch));
  EXPECT_GT(get_saved_fraction(), 0.9);
  EXPECT_OK(check_model());
}

TEST_F(CompressionTest, LookupIsOneDiskRead) {
  ASSERT_OK(flush(make_blob_batch(0, kUserCount, 0.5)));
  EXPECT_GT(get_saved_fraction(), 0.45);
  const double read_count = get_metric("widecore_sstable_disk_reads_total");
  const double read_bytes = get_metric("widecore_sstable_disk_read_bytes_total");
  for (const auto& [key, expected] : model_) {
    EXPECT_EQ(run_task([&] { return read_whole_partition(*tree_, key); }).value(), expected);
  }
  EXPECT_EQ(get_metric("widecore_sstable_disk_reads_total") - read_count, kUserCount);
  EXPECT_LT(get_metric("widecore_sstable_disk_read_bytes_total") - read_bytes, kUserCount * 2750);
}

TEST_F(CompressionTest, FilesKeepTheirFormatUntilTheSettingIsKnown) {
  compression_ = Compression::zstd;
  ASSERT_OK(flush(make_blob_batch(0, kUserCount, 0.5)));
  select_format_ = {};
  ASSERT_OK(restart_tree());
  ASSERT_OK(flush(make_blob_batch(kUserCount, kUserCount, 0.5)));
  ASSERT_OK(run_task([&] { return tree_->compact_all(); }));
  EXPECT_EQ(get_only_file().get_index().compression, Compression::zstd);
  EXPECT_GT(get_saved_fraction(), 0.45);
}

class CompressedCorruptionTest : public CompressionTest,
                                 public testing::WithParamInterface<Compression> {
 protected:
  void SetUp() override {
    CompressionTest::SetUp();
    compression_ = GetParam();
    ASSERT_OK(flush(make_blob_batch(0, kUserCount, 0.5)));
    ASSERT_TRUE(get_only_file().get_index().has_flag(kBlock, kIsCompressed));
  }

  void expect_only_the_block_is_lost() {
    const Token token = get_only_file().get_index().first_tokens[kBlock];
    for (const auto& [key, expected] : model_) {
      const auto actual = run_task([&] { return read_whole_partition(*tree_, key); });
      if (key.token == token) {
        EXPECT_EQ(get_error_code(actual), ErrorCode::corruption);
      } else {
        EXPECT_TRUE(actual && *actual == expected);
      }
    }
    simulation_.run_for(1s);
    EXPECT_EQ(tree_->get_snapshot(kTable)->lost_spans, (std::vector<TokenSpan>{{token, token}}));
  }

  static constexpr BlockIndex kBlock = 100;
};

TEST_P(CompressedCorruptionTest, ChecksumMismatch) {
  disk_.corrupt_byte(get_only_file().get_path(),
                     get_only_file().get_index().get_offset(kBlock) + 10);
  expect_only_the_block_is_lost();
}

TEST_P(CompressedCorruptionTest, WrongPayloadSizeUnderAValidChecksum) {
  const SSTable& file = get_only_file();
  const uint64_t offset = file.get_index().get_offset(kBlock);
  const size_t size = file.get_index().get_size({kBlock, kBlock + 1}) - kChecksumSize;
  std::string contents = *disk_.read_file(file.get_path());
  contents[offset] ^= 1;
  store_little_endian(&contents[offset + size],
                      compute_crc32c(Bytes(contents).substr(offset, size),
                                     get_checksum_seed(file.get_descriptor().salt, offset)));
  disk_.write_file(file.get_path(), contents);
  expect_only_the_block_is_lost();
}

INSTANTIATE_TEST_SUITE_P(Codecs, CompressedCorruptionTest,
                         testing::Values(Compression::lz4, Compression::zstd));

}  // namespace
}  // namespace widecore::storage
