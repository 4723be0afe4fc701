#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "model/merge.h"
#include "model/result_builder.h"
#include "storage/lsm/lsm_tree.h"
#include "storage/retained_blocks.h"
#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

// Rows descend by index, so this separates the rows from `index` on from the later, lower ones.
std::string make_boundary(uint16_t index) {
  return std::string(get_row_prefix(make_row_position(0, index))) + kAfterSuffix;
}

ByteBuffer encode_deletion(uint16_t first_index, uint16_t end_index, Timestamp timestamp) {
  return encode_changes({{.kind = Change::Kind::range_deletion,
                          .position = make_boundary(end_index),
                          .end_position = make_boundary(first_index),
                          .liveness = {timestamp, 1}}});
}

ByteBuffer encode_partition_deletion(Timestamp timestamp) {
  return encode_changes({{.kind = Change::Kind::partition_deletion, .liveness = {timestamp, 1}}});
}

class DeletedRangeTest : public StoreFixture {
 protected:
  static constexpr uint16_t kRowCount = 3000;

  void SetUp() override {
    options_.memory_bytes = 16_MiB;
    ASSERT_OK(reopen_store());
    select_format_version(SSTableIndex::kLatestFormatVersion);
  }
  void select_format_version(uint32_t version) {
    store_->get_tree().get_context().select_format = [version](TableId) {
      return SSTableFormat{version};
    };
  }
  void store_rows(size_t value_size) {
    for (uint16_t index = 0; index < kRowCount; ++index) {
      ASSERT_OK(write_partition(key_, encode_row(0, index, value_size)));
    }
    ASSERT_OK(run_task([&] { return store_->compact_sstables(); }));
  }
  uint64_t count_disk_reads() {
    return store_->get_tree().get_context().foreground_read_count.get_value();
  }

  const PartitionKey key_ = make_key("key");
  SimulatedDisk& disk_ = machine_.get_disk();
};

class DeletedRangeFormatTest : public DeletedRangeTest,
                               public testing::WithParamInterface<uint32_t> {
 protected:
  void SetUp() override {
    DeletedRangeTest::SetUp();
    select_format_version(GetParam());
  }
};

INSTANTIATE_TEST_SUITE_P(Versions, DeletedRangeFormatTest,
                         testing::Range<uint32_t>(3, SSTableIndex::kLatestFormatVersion + 1));

TEST_P(DeletedRangeFormatTest, ReadSkipsTheBlocksThatATombstoneCovers) {
  store_rows(4_KiB);
  ASSERT_OK(write_partition(key_, encode_deletion(2, kRowCount - 3, kRowCount + 1)));
  for (const bool is_flushed : {false, true}) {
    if (is_flushed) ASSERT_OK(flush_memtables());
    for (const bool is_reversed : {false, true}) {
      const uint64_t initial_count = count_disk_reads();
      const ReadCommand command{
          .key = key_, .slice = {.is_reversed = is_reversed}, .bypass_cache = true};
      ReadResult result;
      ASSERT_OK(run_task([&] { return store_->read_partition(command, result); }));
      EXPECT_EQ(result.live_row_count, 5);
      EXPECT_FALSE(result.has_more);
      EXPECT_THAT(count_disk_reads() - initial_count,
                  testing::AllOf(testing::Gt(0), testing::Le(4)));
    }
  }
}

TEST_P(DeletedRangeFormatTest, ReadDuringWritesReturnsOneStateOfThePartition) {
  store_rows(200);
  ReadResult result;
  const ReadCommand whole_read{.key = key_, .byte_limit = 64_MiB, .bypass_cache = true};
  ASSERT_OK(run_task([&] { return store_->read_partition(whole_read, result); }));
  std::vector<ByteBuffer> states;
  states.push_back(std::exchange(result.partition, {}));
  Random& random = simulation_.get_random();
  // Some tombstones cover whole SSTables, and others only their older rows.
  const auto write_changes = [&]() -> Task<> {
    for (int count = 0; count < 3; ++count) {
      const uint16_t index = random.draw_below(kRowCount);
      const ByteBuffer change =
          random.draw_bool(0.2)
              ? encode_deletion(index, index + random.draw_between(1, 300),
                                random.draw_between(1, 2 * kRowCount))
              : encode_changes(
                    {{.position = make_row_position(0, index),
                      .liveness = {static_cast<Timestamp>(random.draw_between(1, kRowCount + 500))},
                      .value = std::string(200, 'w')}});
      EXPECT_OK(co_await store_->apply_mutation({key_, change}));
      ByteBuffer state;
      merge_partitions(std::array{states.back().view(), change.view()}, state);
      states.push_back(std::move(state));
    }
  };
  for (int round = 0; round < 100; ++round) {
    states.erase(states.begin(), states.end() - 1);
    const ReadCommand command{.key = key_,
                              .slice = {.is_reversed = random.draw_bool(0.5)},
                              .byte_limit = 64_MiB,
                              .bypass_cache = round < 90};
    run_task([&]() -> Task<> {
      WaitGroup writer;
      writer.spawn(write_changes());
      EXPECT_OK(co_await store_->read_partition(command, result));
      co_await writer.wait();
    });
    ASSERT_GT(std::ranges::count(states, result.partition.view(), &ByteBuffer::view), 0) << round;
    if (random.draw_bool(0.1)) ASSERT_OK(flush_memtables());
  }
}

TEST_F(DeletedRangeTest, ReadOfDeletedRowsFailsInsteadOfBlockingWrites) {
  select_format_version(3);
  store_rows(8_KiB);
  // The last rows are newer than the tombstone, so no block of that version can be skipped.
  ASSERT_OK(write_partition(key_, encode_deletion(0, kRowCount - 3, kRowCount - 3)));
  disk_.get_options().min_latency = disk_.get_options().max_latency = 10ms;
  std::optional<Result<>> outcome;
  machine_.spawn_task([&]() -> Task<> {
    ReadResult result;
    outcome = co_await store_->read_partition({.key = key_, .bypass_cache = true}, result);
  });
  for (uint16_t index = 0; !outcome; ++index) {
    ASSERT_OK(write_partition(make_key("other"), encode_row(0, index, 200_KiB)));
  }
  EXPECT_EQ(get_error_code(*outcome), ErrorCode::overloaded);
  ASSERT_OK(flush_memtables());
  EXPECT_EQ(count_rows(key_), 3);
}

TEST_P(DeletedRangeFormatTest, CompactionStartsForDeletedRowsAndNeedsSpaceOnlyForTheOthers) {
  store_rows(4_KiB);
  run_task([&] { store_->set_purge_horizon([](TableId, Token) { return 0; }); });
  ASSERT_OK(write_partition(key_, encode_deletion(0, kRowCount - 300, kRowCount + 1)));
  ASSERT_OK(flush_memtables());
  run_task([&] { return store_->get_tree().remove_free_files(); });
  disk_.get_options().capacity_bytes = disk_.get_used_bytes() + 4_MiB;
  simulation_.run_for(20s);
  EXPECT_LT(get_statistics().sstable_bytes, 2_MiB);
  EXPECT_EQ(count_rows(key_), 300);
}

TEST_F(DeletedRangeTest, RequestedCompactionPurgesATombstoneThatNoSampleFinds) {
  const ByteBuffer deletion = encode_deletion(0, 1, 1);
  Token last_token = kMinToken;
  for (const Bytes key_bytes : {"a", "b", "c"}) {
    ASSERT_OK(write_partition(make_key(key_bytes), deletion));
    last_token = std::max(last_token, make_key(key_bytes).token);
  }
  run_task([&] {
    store_->set_purge_horizon([=](TableId, Token token) { return token == last_token ? 100 : 0; });
  });
  ASSERT_OK(run_task([&] { return store_->compact_sstables(); }));
  const ScanCommand command{.table_id = kTestTable};
  EXPECT_EQ(run_task([&] { return store_->scan_partitions(command); })->partitions.size(), 2);
}

TEST_F(DeletedRangeTest, ReadSkipsDeletedRowsBesideNewerOnes) {
  store_rows(4_KiB);
  ASSERT_OK(write_partition(key_, encode_deletion(0, kRowCount - 3, kRowCount - 3)));
  const uint64_t initial_count = count_disk_reads();
  EXPECT_EQ(count_rows(key_), 3);
  EXPECT_LE(count_disk_reads() - initial_count, 4);
}

TEST_F(DeletedRangeTest, ReadSkipsTheBlocksThatAPartitionTombstoneCovers) {
  for (const uint16_t index : {1000, 2000}) {
    ASSERT_OK(write_partition(key_, encode_changes({{.position = make_row_position(0, index),
                                                     .liveness = {kRowCount + 2},
                                                     .value = "new"}})));
  }
  store_rows(4_KiB);
  ASSERT_OK(write_partition(key_, encode_partition_deletion(kRowCount - 3)));
  for (const bool is_flushed : {false, true}) {
    if (is_flushed) ASSERT_OK(flush_memtables());
    for (const bool is_reversed : {false, true}) {
      const uint64_t initial_count = count_disk_reads();
      const ReadCommand command{
          .key = key_, .slice = {.is_reversed = is_reversed}, .bypass_cache = true};
      ReadResult result;
      ASSERT_OK(run_task([&] { return store_->read_partition(command, result); }));
      EXPECT_EQ(result.live_row_count, 5);
      EXPECT_LE(count_disk_reads() - initial_count, 8);
    }
  }
  ASSERT_OK(run_task([&] { return store_->compact_sstables(); }));
  EXPECT_EQ(count_rows(key_), 5);
}

TEST_F(DeletedRangeTest, ReadUnderAPartitionTombstoneFailsInsteadOfBlockingWrites) {
  select_format_version(3);
  store_rows(8_KiB);
  ASSERT_OK(write_partition(key_, encode_partition_deletion(kRowCount - 3)));
  disk_.get_options().min_latency = disk_.get_options().max_latency = 10ms;
  std::optional<Result<>> outcome;
  machine_.spawn_task([&]() -> Task<> {
    ReadResult result;
    outcome = co_await store_->read_partition({.key = key_, .bypass_cache = true}, result);
  });
  for (uint16_t index = 0; !outcome; ++index) {
    ASSERT_OK(write_partition(make_key("other"), encode_row(0, index, 200_KiB)));
  }
  EXPECT_EQ(get_error_code(*outcome), ErrorCode::overloaded);
}

TEST_F(DeletedRangeTest, ReadFindsNewerRowsAmongTheSkippedOnes) {
  for (const uint16_t index : {1000, 2000}) {
    ASSERT_OK(write_partition(key_, encode_changes({{.position = make_row_position(0, index),
                                                     .liveness = {kRowCount + 2},
                                                     .value = "new"}})));
  }
  store_rows(4_KiB);
  ASSERT_OK(write_partition(key_, encode_deletion(0, kRowCount, kRowCount + 1)));
  for (const bool is_flushed : {false, true}) {
    if (is_flushed) ASSERT_OK(flush_memtables());
    for (const bool is_reversed : {false, true}) {
      const uint64_t initial_count = count_disk_reads();
      const ReadCommand command{
          .key = key_, .slice = {.is_reversed = is_reversed}, .bypass_cache = true};
      ReadResult result;
      ASSERT_OK(run_task([&] { return store_->read_partition(command, result); }));
      EXPECT_EQ(result.live_row_count, 2);
      EXPECT_LE(count_disk_reads() - initial_count, 6);
    }
  }
}

TEST_F(DeletedRangeTest, RestartKeepsTheSizeOfDeletedRows) {
  store_rows(4_KiB);
  ASSERT_OK(write_partition(key_, encode_deletion(0, kRowCount, kRowCount + 1)));
  ASSERT_OK(flush_memtables());
  ASSERT_OK(reopen_store());
  run_task([&] { store_->set_purge_horizon([](TableId, Token) { return 0; }); });
  simulation_.run_for(20s);
  EXPECT_LT(get_statistics().sstable_bytes, 2_MiB);
}

TEST_F(DeletedRangeTest, RowDeletionsStartACompaction) {
  store_rows(4_KiB);
  run_task([&] { store_->set_purge_horizon([](TableId, Token) { return 100; }); });
  for (uint16_t index = 300; index < kRowCount; ++index) {
    ASSERT_OK(write_partition(key_, encode_changes({{.kind = Change::Kind::row_deletion,
                                                     .position = make_row_position(0, index),
                                                     .liveness = {kRowCount + 1, 1}}})));
  }
  ASSERT_OK(flush_memtables());
  simulation_.run_for(20s);
  EXPECT_EQ(count_rows(key_), 300);
  EXPECT_LT(get_statistics().sstable_bytes, 2_MiB);
}

TEST_F(DeletedRangeTest, RangeDeletionBesideANewerRowStartsACompaction) {
  store_rows(4_KiB);
  run_task([&] { store_->set_purge_horizon([](TableId, Token) { return 100; }); });
  ASSERT_OK(write_partition(key_, encode_deletion(0, kRowCount - 300, kRowCount - 1)));
  ASSERT_OK(flush_memtables());
  simulation_.run_for(20s);
  EXPECT_EQ(count_rows(key_), 300);
  EXPECT_LT(get_statistics().sstable_bytes, 2_MiB);
}

ByteBuffer encode_expired_row() {
  return encode_changes(
      {{.position = make_row_position(1, 0), .liveness = {1, 1, 1}, .value = "expired-value"}});
}

class GarbageSweepTest : public DeletedRangeTest {
 protected:
  void enable_purging() {
    run_task([&] { store_->set_purge_horizon([](TableId, Token) { return 100; }); });
  }
  // Returns the sizes of the live SSTables that have an expired item, by salt.
  std::map<uint64_t, uint64_t> list_expired_sstables() {
    std::map<uint64_t, uint64_t> sizes;
    for (const auto& [table_id, version] : store_->get_tree().get_tables()) {
      for (const auto& run : version->runs) {
        for (const RunFile& file : run->files) {
          const SSTableIndex& index = file.sstable->get_index();
          if (index.purge_statistics.min_purge_time >= 100) continue;
          sizes[file.sstable->get_descriptor().salt] = index.data_size;
        }
      }
    }
    return sizes;
  }
  uint64_t sum_expired_sstable_bytes() {
    uint64_t size_bytes = 0;
    for (const auto& [salt, size] : list_expired_sstables()) size_bytes += size;
    return size_bytes;
  }
};

TEST_F(GarbageSweepTest, FewExpiredValuesLeaveBaseAndUpperRunsAndThenRewritesEnd) {
  ASSERT_OK(write_partition(key_, encode_expired_row()));
  store_rows(100);
  const PartitionKey other_key = make_key("other");
  ASSERT_OK(write_partition(other_key, encode_expired_row()));
  ASSERT_OK(write_partition(other_key, encode_row(0, 0, 8_KiB)));
  ASSERT_OK(flush_memtables());
  enable_purging();
  simulation_.run_for(1min);
  ASSERT_EQ(list_expired_sstables().size(), 2);
  simulation_.run_for(15min);
  EXPECT_THAT(list_expired_sstables(), testing::IsEmpty());
  EXPECT_EQ(count_rows(key_), kRowCount);
  EXPECT_EQ(count_rows(other_key), 1);
  const TableSnapshot version = store_->get_tree().get_snapshot(kTestTable);
  simulation_.run_for(30min);
  EXPECT_TRUE(store_->get_tree().get_snapshot(kTestTable) == version);
}

TEST_F(GarbageSweepTest, RateIsLimited) {
  for (TableId table_id = kTestTable; table_id < kTestTable + 8; ++table_id) {
    const PartitionKey key = make_key("key", table_id);
    ASSERT_OK(write_partition(key, encode_expired_row()));
    for (uint16_t index = 0; index < 256; ++index) {
      ASSERT_OK(write_partition(key, encode_row(0, index, 8_KiB)));
    }
  }
  ASSERT_OK(run_task([&] { return store_->compact_sstables(); }));
  const uint64_t initial_bytes = sum_expired_sstable_bytes();
  ASSERT_GT(initial_bytes, 16_MiB);
  enable_purging();
  simulation_.run_for(10min + 100s);
  EXPECT_LE(initial_bytes - sum_expired_sstable_bytes(), 100 * 64_KiB + initial_bytes / 8);
  simulation_.run_for(5min);
  EXPECT_EQ(sum_expired_sstable_bytes(), 0);
}

// A known issue: only later writes overwrite the commit log and the free SSTable files.
TEST_F(GarbageSweepTest, KnownIssueExpiredValuesStayInRecycledFiles) {
  ASSERT_OK(write_partition(key_, encode_expired_row()));
  store_rows(100);
  enable_purging();
  simulation_.run_for(30min);
  const bool is_on_disk = std::ranges::any_of(
      disk_.list_files("/data"),
      [&](const std::string& path) { return disk_.read_file(path)->contains("expired-value"); });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_on_disk), "is_on_disk");
}

TEST(RetainedBlocksTest, SkippedRowsAreOmitted) {
  std::vector<Change> changes;
  changes.reserve(300);
  for (uint16_t count = 0; count < 300; ++count) {
    changes.push_back({.position = make_row_position(count / 100, count % 100), .liveness = {1}});
  }
  const ByteBuffer partition = encode_changes(changes);
  const std::string skipped_row = make_row_position(1, 50);
  const std::string head = make_row_position(1, 99);
  ByteBuffer ranges;
  append_range(ranges, {kMinPosition, get_row_prefix(make_row_position(1, 98))});
  for (const Slice& slice : {Slice{.group_component_count = 1}, Slice{.ranges = ranges}}) {
    RetainedBlocks blocks({.slice = slice});
    blocks.add_block({parse_partition(partition).entries}, {});
    EXPECT_TRUE(blocks.find_block({get_row_prefix(head)}));
    EXPECT_FALSE(blocks.find_block({get_row_prefix(skipped_row)}));
  }
}

TEST(RetainedBlocksTest, SpareRowsIncreaseAfterADiscardedPass) {
  std::vector<Change> changes;
  changes.reserve(100);
  for (uint16_t index = 0; index < 100; ++index) {
    changes.push_back({.position = make_row_position(0, index), .liveness = {1}});
  }
  const ByteBuffer partition = encode_changes(changes);
  for (const uint16_t spare_count : {2, 8}) {
    RetainedBlocks blocks({.slice = {.group_component_count = 1}});
    if (spare_count > 2) blocks.increase_spare_row_count();
    blocks.add_block({parse_partition(partition).entries}, {});
    EXPECT_TRUE(blocks.find_block({get_row_prefix(make_row_position(0, 99 - spare_count))}));
    EXPECT_FALSE(blocks.find_block({get_row_prefix(make_row_position(0, 98 - spare_count))}));
  }
}

TEST(RetainedBlocksTest, DeletedRangeTakesOneBlock) {
  for (const bool is_reversed : {false, true}) {
    RetainedBlocks blocks({.slice = {.is_reversed = is_reversed}});
    for (uint16_t count = 0; count < 1000; ++count) {
      const uint16_t index = is_reversed ? count : 999 - count;
      const std::string start = make_boundary(index + 1);
      const std::string end = make_boundary(index);
      blocks.add_block(
          {parse_partition(encode_deletion(index, index + 1, 1)).entries, {start, end}},
          {is_reversed ? end : start, is_reversed});
    }
    EXPECT_EQ(blocks.find_block({make_boundary(500), is_reversed}).value_or(BlockView()).entries,
              parse_partition(encode_deletion(0, 1000, 1)).entries);
  }
}

}  // namespace
}  // namespace widecore::storage
