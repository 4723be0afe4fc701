#include "storage/retired_store.h"
#include "support/foreground_reads.h"
#include "support/freed_bytes.h"
#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

class RunWritingTest : public StoreFixture {
 protected:
  void SetUp() override {
    options_.memory_bytes = 64_MiB;
    ASSERT_OK(reopen_store());
  }
};

TEST_F(RunWritingTest, RetiredRecordAboveTheSegmentSizeBecomesAnSSTable) {
  ASSERT_OK(write_partition(make_key("key"), encode_row(0, 0, 500_KiB)));
  ASSERT_OK(write_partition(make_key("key"), encode_row(0, 1)));
  options_.directory = "/new";
  options_.memory_bytes = 4_MiB;
  ASSERT_OK(reopen_store());
  run_task([&]() -> Task<> {
    const auto record_loss = [](std::string reason) -> Task<Result<>> {
      co_return make_error(ErrorCode::corruption, "{}", reason);
    };
    CO_ASSERT_OK_AND_ASSIGN(const RetiredLogBounds bounds,
                            co_await inspect_retired_store("/data", record_loss));
    EXPECT_GT(bounds.max_record_size, store_->get_max_record_size());
    CO_ASSERT_OK(co_await import_retired_store("/data", *store_));
  });
  ASSERT_OK(reopen_store());
  EXPECT_EQ(count_rows(make_key("key")), 2);
}

TEST_F(RunWritingTest, FlushesOfOverwrittenRowsAllocateNoExcessSpace) {
  const auto write_until_flush_count = [&](double flush_count) -> Task<> {
    const ByteBuffer row = encode_row(0, 0, 1);
    while (get_metric_value("widecore_memtable_flushes_total") < flush_count) {
      std::array<std::string, 100> keys;
      std::vector<Task<Result<>>> writes;
      for (std::string& key : keys) {
        key = std::to_string(get_random()());
        // Only the memtable has both versions.
        for (int count = 0; count < 2; ++count)
          writes.push_back(store_->apply_mutation({make_key(key), row}));
      }
      CO_ASSERT_OK(co_await when_all_succeed(std::move(writes)));
    }
  };
  run_task([&] { return write_until_flush_count(1); });
  uint64_t freed_bytes = 0;
  machine_.spawn_task([&] { return count_freed_bytes(machine_.get_disk(), freed_bytes); });
  run_task([&] { return write_until_flush_count(4); });
  EXPECT_LT(freed_bytes, 1_MiB);
}

// Imports three tables from /data into /new.
class InterruptedImportTest : public StoreFixture {
 protected:
  static constexpr int kKeyCount = 1500;
  static constexpr size_t kValueBytes = 8_KiB;
  static constexpr uint64_t kDataBytes = kKeyCount * kValueBytes;

  void SetUp() override {
    ASSERT_OK(reopen_store());
    for (int index = 0; index < kKeyCount; ++index) {
      std::string value(kValueBytes, 0);
      for (char& byte : value) byte = static_cast<char>(simulation_.get_random()());
      ASSERT_OK(write_partition(
          make_key(std::to_string(index), TableId(1 + index % 3)),
          encode_changes(
              {{.position = make_row_position(0, 0), .liveness = {1}, .value = value}})));
    }
    ASSERT_OK(run_task([&] { return store_->compact_sstables(); }));
    options_.directory = "/new";
    ASSERT_OK(reopen_store());
  }

  void interrupt_import(uint64_t copied_bytes) {
    const uint64_t used_bytes = disk_.get_used_bytes() + copied_bytes;
    machine_.spawn_task(
        [&]() -> Task<> { EXPECT_OK(co_await import_retired_store("/data", *store_)); });
    ASSERT_TRUE(simulation_.run_until([&] { return disk_.get_used_bytes() > used_bytes; }, 1min));
    ASSERT_OK(reopen_store());
  }
  Result<std::vector<LostSpan>> finish_import() {
    return run_task([&] { return import_retired_store("/data", *store_, {.is_resumed = true}); });
  }

  SimulatedDisk& disk_ = machine_.get_disk();
};

TEST_F(InterruptedImportTest, NeedsNoSpaceForASecondCopy) {
  disk_.get_options().capacity_bytes = disk_.get_used_bytes() + kDataBytes * 5 / 4;
  for (int count = 0; count < 2; ++count)
    ASSERT_NO_FATAL_FAILURE(interrupt_import(kDataBytes * 2 / 5));
  ASSERT_OK(finish_import());
  for (int index = 0; index < kKeyCount; ++index) {
    ASSERT_EQ(count_rows(make_key(std::to_string(index), TableId(1 + index % 3))), 1) << index;
  }
}

TEST_F(RunWritingTest, FlushWritesTheFilesOfManyTablesConcurrently) {
  constexpr uint64_t kTableCount = 200;
  constexpr Duration kLatency = 10ms;
  for (TableId table_id{1}; table_id <= TableId(kTableCount); ++table_id) {
    ASSERT_OK(write_partition(make_key("key", table_id), encode_row(0, 0)));
  }
  DiskOptions& disk_options = machine_.get_disk().get_options();
  disk_options.min_latency = disk_options.max_latency = kLatency;
  const Duration start_time = simulation_.get_elapsed_time();
  ASSERT_OK(flush_memtables());
  EXPECT_LT(simulation_.get_elapsed_time() - start_time, 2 * kTableCount * kLatency);
  ASSERT_OK(reopen_store());
  for (TableId table_id{1}; table_id <= TableId(kTableCount); ++table_id) {
    EXPECT_EQ(count_rows(make_key("key", table_id)), 1);
  }
}

TEST_F(RunWritingTest, FlushBecomesUrgentWhenTheMemtablesFillDuringIt) {
  // The variation makes foreground requests late, which keeps the budget at its floor.
  DiskOptions& disk_options = machine_.get_disk().get_options();
  disk_options.min_latency = 100us;
  disk_options.max_latency = 6ms;
  run_task(start_foreground_reads);
  simulation_.run_for(5s);
  Duration max_latency{};
  for (int index = 0; index < 200; ++index) {
    const Duration start_time = simulation_.get_elapsed_time();
    ASSERT_OK(write_partition(make_key(std::to_string(index)), encode_row(0, 0, 200_KiB)));
    max_latency = std::max(max_latency, simulation_.get_elapsed_time() - start_time);
  }
  EXPECT_LT(max_latency, 250ms);
}

TEST_F(RunWritingTest, FilesOfAFailedCommitDoNotKeepTheDiskFull) {
  SimulatedDisk& disk = machine_.get_disk();
  ASSERT_OK(write_partition(make_key("flushed-key"), encode_row(0, 0)));
  simulation_.run_for(1s);
  machine_.spawn_task([&]() -> Task<> {
    const Result<> flushed = co_await store_->flush_memtables();
    EXPECT_TRUE(!flushed && flushed.error().message.contains("manifest"));
  });
  const auto has_row = [&](const std::string& path) {
    return disk.read_file(path)->contains("flushed-key");
  };
  ASSERT_TRUE(simulation_.run_until(
      [&] { return std::ranges::any_of(disk.list_files("/data/sstables"), has_row); }, 1s));
  disk.get_options().write_error_probability = 1;
  simulation_.run_for(500ms);
  disk.get_options().write_error_probability = 0;
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  simulation_.run_for(5s);
  ASSERT_OK(flush_memtables());
  ASSERT_OK(reopen_store());
  EXPECT_EQ(count_rows(make_key("flushed-key")), 1);
}

}  // namespace
}  // namespace widecore::storage
