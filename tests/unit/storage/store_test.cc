#include <gmock/gmock.h>

#include "runtime/metrics.h"
#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

class StoreTest : public StoreFixture {
 protected:
  void SetUp() override { ASSERT_OK(reopen_store()); }

  // Appends one row to each of `group_count` groups for each index. Later rows sort first.
  void append_rows(const PartitionKey& key, uint8_t group_count, uint16_t first_index,
                   uint16_t end_index) {
    run_task([&]() -> Task<> {
      for (uint16_t index = first_index; index < end_index; ++index) {
        for (uint8_t group = 0; group < group_count; ++group) {
          const ByteBuffer row = encode_row(group, index);
          CO_ASSERT_OK(co_await store_->apply_mutation({key, row}));
        }
      }
    });
  }
};

TEST_F(StoreTest, CachesAbsentPartitionOnSecondMissAndWritesThrough) {
  const PartitionKey key = make_key("key");
  EXPECT_EQ(count_rows(key), 0);
  EXPECT_EQ(get_statistics().cached_partition_count, 0);
  EXPECT_EQ(count_rows(key), 0);
  EXPECT_EQ(count_rows(key), 0);
  append_rows(key, 4, 0, 100);
  EXPECT_EQ(count_rows(key), 400);
  EXPECT_EQ(get_statistics().cache_miss_count, 2);
  EXPECT_EQ(get_statistics().cache_hit_count, 2);
}

TEST_F(StoreTest, AnswersUnknownKeyWithoutSuspending) {
  append_rows(make_key("flushed"), 1, 0, 1);
  ASSERT_OK(flush_memtables());
  append_rows(make_key("unflushed"), 1, 0, 1);
  run_task([&] {
    ReadResult result{.live_row_count = 1};
    EXPECT_FALSE(store_->try_read_cached({make_key("flushed")}, result));
    EXPECT_FALSE(store_->try_read_cached({make_key("unflushed")}, result));
    EXPECT_TRUE(store_->try_read_cached({make_key("unknown")}, result));
    EXPECT_EQ(result.live_row_count, 0);
  });
}

TEST_F(StoreTest, ConcurrentMissesShareOneDiskRead) {
  const PartitionKey key = make_key("key");
  append_rows(key, 4, 0, 2);
  ASSERT_OK(flush_memtables());
  ASSERT_OK(reopen_store());
  run_task([&]() -> Task<> {
    const ReadCommand command{.key = key};
    std::vector<ReadResult> results(10);
    std::vector<Task<Result<>>> reads;
    reads.reserve(results.size());
    for (ReadResult& result : results) reads.push_back(store_->read_partition(command, result));
    EXPECT_OK(co_await when_all_succeed(std::move(reads)));
    for (const ReadResult& result : results) EXPECT_EQ(result.live_row_count, 8);
    EXPECT_EQ(get_metric_value("widecore_sstable_disk_reads_total"), 1);
  });
  EXPECT_EQ(get_statistics().shared_miss_count, 9);
}

TEST_F(StoreTest, RestartReloadsCacheUnlessKeyFileIsDamaged) {
  const auto read_partitions = [&] {
    EXPECT_EQ(count_rows(make_key("small")), 8);
    EXPECT_EQ(count_rows(make_key("large"), {.group_component_count = 1}), 8);
  };
  append_rows(make_key("small"), 4, 0, 2);
  append_rows(make_key("large"), 8, 0, 300);
  ASSERT_OK(flush_memtables());
  read_partitions();
  read_partitions();
  simulation_.run_for(3min);
  for (const bool is_damaged : {false, true}) {
    if (is_damaged) machine_.get_disk().corrupt_byte("/data/hot_keys", 20);
    ASSERT_OK(reopen_store());
    simulation_.run_for(1s);
    read_partitions();
    EXPECT_EQ(get_statistics().cache_hit_count, is_damaged ? 0 : 2);
  }
}

TEST_F(StoreTest, GroupedReadCachesOnlyGroupHeadsOfLargePartition) {
  const PartitionKey key = make_key("key");
  append_rows(key, 16, 0, 500);
  ASSERT_OK(flush_memtables());
  const uint64_t empty_cache_bytes = get_statistics().cache_bytes;
  EXPECT_EQ(count_rows(key, {.group_component_count = 1}), 16);
  EXPECT_LT(get_statistics().cache_bytes - empty_cache_bytes, 4_KiB);
  append_rows(key, 16, 500, 550);
  EXPECT_EQ(count_rows(key, {.group_component_count = 1}), 16);
  EXPECT_EQ(get_statistics().cache_miss_count, 1);
  EXPECT_EQ(count_rows(key), 16 * 550);
}

TEST_F(StoreTest, GroupedReadOfOversizedHeadsIsCachedAsBlocks) {
  const PartitionKey key = make_key("key");
  for (uint8_t group = 0; group < 50; ++group) {
    for (uint16_t index = 0; index < 2; ++index)
      ASSERT_OK(write_partition(key, encode_row(group, index, 1000)));
  }
  ASSERT_OK(flush_memtables());
  for (int count = 0; count < 3; ++count)
    EXPECT_EQ(count_rows(key, {.group_component_count = 1}), 50);
  EXPECT_EQ(get_statistics().cache_miss_count, 1);
}

TEST_F(StoreTest, PartitionSpansSeveralMemtableVersions) {
  options_.memory_bytes = 100_MiB;
  ASSERT_OK(reopen_store());
  const PartitionKey key = make_key("key");
  append_rows(key, 8, 0, 2500);
  const Change deletion{.kind = Change::Kind::range_deletion,
                        .position = make_group_prefix(2),
                        .end_position = make_group_prefix(5),
                        .liveness = {2000}};
  ASSERT_OK(write_partition(key, encode_changes({deletion})));
  ASSERT_EQ(get_statistics().flush_count, 0);
  EXPECT_EQ(count_rows(key), 5 * 2500 + 3 * 500);
  ASSERT_OK(flush_memtables());
  ASSERT_OK(reopen_store());
  EXPECT_EQ(count_rows(key, {.is_reversed = true}), 5 * 2500 + 3 * 500);
}

// Each mutation overwrites the first and the last row of a partition that takes several disk reads.
TEST_F(StoreTest, ReadUnderConstantWritesEndsAndSeesWholeMutations) {
  const PartitionKey key = make_key("key");
  append_rows(key, 16, 0, 400);
  ASSERT_OK(flush_memtables());
  machine_.spawn_task([&]() -> Task<> {
    for (Timestamp timestamp = 1000;; ++timestamp) {
      const ByteBuffer mutation =
          encode_changes({{.position = make_row_position(0, 399), .liveness = {timestamp}},
                          {.position = make_row_position(15, 0), .liveness = {timestamp}}});
      EXPECT_OK(store_->submit_write({key, mutation}, {}, nullptr));
      co_await sleep_for(50us);
    }
  });
  simulation_.run_for(10ms);
  ReadResult result;
  const ReadCommand command{.key = key, .byte_limit = 2_MiB, .bypass_cache = true};
  ASSERT_OK(
      simulation_.run_task(machine_, [&] { return store_->read_partition(command, result); }, 1s));
  const LiveData data = decode_live_data(result.partition, 0);
  ASSERT_EQ(data.rows.size(), 16 * 400);
  EXPECT_EQ(data.rows.front().cells, data.rows.back().cells);
}

// The writes delete the newest rows of groups, which reveals rows that the read has skipped.
TEST_F(StoreTest, PartialReadUnderConstantWritesReturnsTheCurrentState) {
  constexpr uint8_t kGroupCount = 60;
  constexpr uint16_t kVersionCount = 100;
  const PartitionKey key = make_key("key");
  append_rows(key, kGroupCount, 0, kVersionCount);
  ASSERT_OK(flush_memtables());
  ByteBuffer ranges;
  for (uint8_t group = 0; group < kGroupCount; ++group) {
    append_range(ranges, {get_row_prefix(make_row_position(group, 90)),
                          get_row_prefix(make_row_position(group, 80))});
  }
  bool is_writing = false;
  machine_.spawn_task([&]() -> Task<> {
    for (uint16_t count = 0;; co_await sleep_for(300us)) {
      if (!is_writing) continue;
      const uint16_t index = kVersionCount - 1 - count / kGroupCount % kVersionCount;
      const ByteBuffer mutation =
          encode_changes({{.kind = Change::Kind::row_deletion,
                           .position = make_row_position(count++ * 7 % kGroupCount, index),
                           .liveness = {1'000'000, 1}}});
      EXPECT_OK(store_->submit_write({key, mutation}, {}, nullptr));
    }
  });
  for (const Slice& slice : {Slice{.group_component_count = 1}, Slice{.ranges = ranges},
                             Slice{.ranges = ranges, .is_reversed = true}}) {
    const ReadCommand command{.key = key, .slice = slice, .bypass_cache = true};
    run_task([&]() -> Task<> {
      ReadResult result;
      ReadResult expected;
      is_writing = true;
      EXPECT_OK(co_await store_->read_partition(command, result));
      is_writing = false;
      EXPECT_OK(co_await store_->read_partition(command, expected));
      EXPECT_GT(expected.live_row_count, 0);
      EXPECT_EQ(result.partition.view(), expected.partition.view());
    });
  }
}

// Several heads are deleted during each disk read.
TEST_F(StoreTest, GroupedReadEndsWhileItsHeadsAreDeleted) {
  constexpr uint8_t kGroupCount = 200;
  constexpr uint16_t kVersionCount = 100;
  const PartitionKey key = make_key("key");
  append_rows(key, kGroupCount, 0, kVersionCount);
  ASSERT_OK(flush_memtables());
  DiskOptions& disk = machine_.get_disk().get_options();
  disk.min_latency = disk.max_latency = 1ms;
  const ReadCommand command{
      .key = key, .slice = {.group_component_count = 1}, .bypass_cache = true};
  bool is_reading = true;
  int deletion_count = 0;
  const auto delete_heads = [&]() -> Task<> {
    for (; is_reading && deletion_count < kGroupCount * (kVersionCount - 1); ++deletion_count) {
      const ByteBuffer mutation = encode_changes(
          {{.kind = Change::Kind::row_deletion,
            .position = make_row_position(deletion_count * 77 % kGroupCount,
                                          kVersionCount - 1 - deletion_count / kGroupCount),
            .liveness = {1'000'000, 1}}});
      EXPECT_OK(store_->submit_write({key, mutation}, {}, nullptr));
      store_->expedite_sync();
      co_await sleep_for(250us);
    }
  };
  run_task([&]() -> Task<> {
    WaitGroup writer;
    writer.spawn(delete_heads());
    ReadResult result;
    EXPECT_OK(co_await store_->read_partition(command, result));
    is_reading = false;
    EXPECT_LT(deletion_count, 10 * kGroupCount);
    EXPECT_EQ(result.live_row_count, kGroupCount);
    co_await writer.wait();
  });
}

TEST_F(StoreTest, HoldsFourTimesItsMemoryWithinBudget) {
  constexpr int kPartitionCount = 2000;
  const ByteBuffer row = encode_row(0, 0, 4200);
  for (int index = 0; index < kPartitionCount; ++index) {
    ASSERT_OK(write_partition(make_key(std::to_string(index)), row));
    EXPECT_LT(get_statistics().memtable_bytes,
              options_.memory_bytes * options_.memtable_fraction + 8_KiB);
  }
  for (int index = 0; index < kPartitionCount; ++index) {
    EXPECT_EQ(count_rows(make_key(std::to_string(index))), 1);
  }
  EXPECT_GT(get_statistics().cache_bytes, options_.memory_bytes * 0.5);
  EXPECT_LT(get_statistics().cache_bytes, options_.memory_bytes * 0.66);
}

TEST_F(StoreTest, SlowDiskEndsInOverloadedErrors) {
  machine_.get_disk().get_options().min_latency = 50ms;
  machine_.get_disk().get_options().max_latency = 50ms;
  const ByteBuffer row = encode_row(0, 0, 1000);
  run_task([&]() -> Task<> {
    for (int index = 0; index < 20'000; ++index) {
      const auto sequence =
          store_->submit_write({make_key(std::to_string(index)), row}, {}, nullptr);
      EXPECT_TRUE(sequence || sequence.error().code == ErrorCode::overloaded);
      EXPECT_LT(store_->get_statistics().memtable_bytes,
                options_.memory_bytes * options_.memtable_fraction + 32_KiB);
      co_await sleep_for(1ms);
    }
    EXPECT_GT(get_metric_value("widecore_storage_write_stalls_total"), 0);
  });
  EXPECT_GT(get_statistics().rejected_write_count, 0);
  EXPECT_GT(get_statistics().flush_count, 1);
}

TEST_F(StoreTest, FullDiskRefusesWritesServesReadsAndRecovers) {
  DiskOptions& disk_options = machine_.get_disk().get_options();
  disk_options.capacity_bytes = 4_MiB;
  const ByteBuffer row = encode_row(0, 0, 2000);
  int row_count = 0;
  Result<> written;
  for (; (written = write_partition(make_key(std::to_string(row_count)), row)); ++row_count) {
    simulation_.run_for(10ms);
  }
  EXPECT_EQ(written.error().code, ErrorCode::disk_full);
  ASSERT_OK(reopen_store());
  for (int index = 0; index < row_count; ++index) {
    ASSERT_EQ(count_rows(make_key(std::to_string(index))), 1);
  }
  disk_options.capacity_bytes = 1_GiB;
  simulation_.run_for(3s);
  EXPECT_OK(write_partition(make_key("later"), row));
}

TEST_F(StoreTest, FailedFlushIsReportedAndRetried) {
  append_rows(make_key("key"), 2, 0, 5);
  machine_.get_disk().get_options().write_error_probability = 1;
  EXPECT_EQ(get_error_code(flush_memtables()), ErrorCode::io_error);
  EXPECT_TRUE(get_statistics().has_flush_error);
  EXPECT_EQ(count_rows(make_key("key")), 10);
  machine_.get_disk().get_options().write_error_probability = 0;
  EXPECT_OK(flush_memtables());
  ASSERT_OK(reopen_store());
  EXPECT_EQ(count_rows(make_key("key")), 10);
}

TEST_F(StoreTest, DiscardsDroppedTablesAndKeepsUnknownOnes) {
  for (TableId table_id{1}; table_id <= TableId(3); ++table_id) {
    append_rows(make_key("key", table_id), 1, 0, 1);
    EXPECT_EQ(count_rows(make_key("key", table_id)), 1);
  }
  ASSERT_OK(flush_memtables());
  run_task([&] { store_->retain_tables({TableId(2)}, TableId(3)); });
  append_rows(make_key("key", TableId(1)), 1, 1, 2);
  EXPECT_EQ(count_rows(make_key("key", TableId(1))), 0);
  ASSERT_OK(flush_memtables());
  simulation_.run_for(2s);
  ASSERT_OK(reopen_store());
  EXPECT_EQ(count_rows(make_key("key", TableId(1))), 0);
  EXPECT_EQ(count_rows(make_key("key", TableId(2))), 1);
  EXPECT_EQ(count_rows(make_key("key", TableId(3))), 1);
}

TEST_F(StoreTest, ListsTokensOfLogAndSSTables) {
  append_rows(make_key("flushed"), 1, 0, 1);
  ASSERT_OK(flush_memtables());
  append_rows(make_key("logged"), 2, 0, 1000);
  append_rows(make_key("last"), 1, 0, 1);
  machine_.cut_power();
  const auto tokens = run_task([] { return list_stored_tokens("/data"); });
  ASSERT_OK(tokens);
  EXPECT_THAT(*tokens,
              testing::UnorderedElementsAre(compute_token("flushed"), compute_token("logged"),
                                            compute_token("last")));
}

TEST_F(StoreTest, TokenOfAnotherCoreAborts) {
  machine_.set_core_count(2);
  ASSERT_OK(reopen_store());
  std::string key_bytes = "key";
  while (store_->owns_token(compute_token(key_bytes))) key_bytes += 'x';
  EXPECT_DEATH(count_rows(make_key(key_bytes)), "does not belong to core 0");
}

TEST_F(StoreTest, RefusesInvalidOptions) {
  for (const StoreOptions& options :
       {StoreOptions{.memory_bytes = 1000}, StoreOptions{.memtable_fraction = 0.8},
        StoreOptions{.log_segment_bytes = 5000}, StoreOptions{.log_alignment = 1000}}) {
    options_ = options;
    EXPECT_EQ(get_error_code(reopen_store()), ErrorCode::invalid_configuration);
  }
}

}  // namespace
}  // namespace widecore::storage
