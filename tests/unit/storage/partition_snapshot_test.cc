#include "storage/partition_snapshot.h"

#include "runtime/metrics.h"
#include "runtime/synchronization.h"
#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

class PartitionSnapshotTest : public StoreFixture {
 protected:
  void SetUp() override {
    options_.memory_bytes = 32_MiB;
    ASSERT_OK(reopen_store());
  }

  // Each row has 1 KiB.
  Task<> write_rows(uint16_t row_count, Timestamp timestamp) {
    for (uint16_t index = 0; index < row_count; ++index) {
      const ByteBuffer row = encode_changes({{.position = make_row_position(0, index),
                                              .liveness = {timestamp},
                                              .value = std::string(1_KiB, 'v')}});
      CO_ASSERT_OK(co_await store_->apply_mutation({key_, row}));
    }
  }

  Task<> expect_result(const PartitionSnapshot& snapshot, const ReadResult& expected) {
    for (const bool is_reversed : {false, true}) {
      ReadCommand command = command_;
      command.slice.is_reversed = is_reversed;
      ReadResult result;
      CO_ASSERT_OK(co_await snapshot.read_slice(command, result));
      EXPECT_TRUE(result.partition.view() == expected.partition.view());
    }
  }

  static double get_snapshot_bytes() {
    return get_metric_value("widecore_partition_snapshot_bytes");
  }

  const PartitionKey key_ = make_key("key");
  const ReadCommand command_{.key = key_, .byte_limit = 64_MiB};
};

// The row counts give an inline version, a copied one with blocks, and a shared one.
TEST_F(PartitionSnapshotTest, KeepsItsStateThroughWritesFlushesAndCompaction) {
  run_task([&]() -> Task<> {
    Timestamp timestamp = 0;
    for (const uint16_t row_count : {0, 2, 50, 600}) {
      co_await write_rows(row_count + row_count / 2, ++timestamp);
      CO_ASSERT_OK(co_await store_->flush_memtables());
      co_await write_rows(row_count, ++timestamp);
      const auto snapshot = store_->open_partition_snapshot(key_).value();
      ReadResult expected;
      CO_ASSERT_OK(co_await store_->read_partition(command_, expected));
      co_await expect_result(*snapshot, expected);

      co_await write_rows(row_count + 1, ++timestamp);
      co_await expect_result(*snapshot, expected);
      CO_ASSERT_OK(co_await store_->compact_sstables());
      co_await expect_result(*snapshot, expected);

      ReadResult current;
      CO_ASSERT_OK(co_await store_->read_partition(command_, current));
      EXPECT_FALSE(current.partition.view() == expected.partition.view());
    }
    EXPECT_EQ(get_snapshot_bytes(), 0);
  });
}

TEST_F(PartitionSnapshotTest, WriteDuringAReadFromDiskIsNotReturned) {
  run_task([&]() -> Task<> {
    co_await write_rows(3000, 1);
    CO_ASSERT_OK(co_await store_->compact_sstables());
  });
  ASSERT_OK(reopen_store());
  run_task([&]() -> Task<> {
    ReadCommand uncached_command = command_;
    uncached_command.bypass_cache = true;
    ReadResult expected;
    CO_ASSERT_OK(co_await store_->read_partition(uncached_command, expected));
    const auto snapshot = store_->open_partition_snapshot(key_).value();
    WaitGroup writer;
    writer.spawn(write_rows(100, 2));
    co_await expect_result(*snapshot, expected);
    co_await writer.wait();
  });
}

TEST_F(PartitionSnapshotTest, ExhaustedBudgetRefusesSnapshotsAndDelaysNoWrite) {
  run_task([&]() -> Task<> {
    std::vector<std::unique_ptr<PartitionSnapshot>> snapshots;
    for (Timestamp timestamp = 1; timestamp <= 20; ++timestamp) {
      co_await write_rows(600, timestamp);
      if (auto snapshot = store_->open_partition_snapshot(key_)) {
        snapshots.push_back(std::move(*snapshot));
      } else {
        EXPECT_EQ(snapshot.error().code, ErrorCode::overloaded);
      }
    }
    EXPECT_LT(snapshots.size(), 20);
    EXPECT_LT(get_snapshot_bytes(), 2 * options_.memtable_fraction * options_.memory_bytes);
    snapshots.clear();
    EXPECT_OK(store_->open_partition_snapshot(key_));
  });
}

}  // namespace
}  // namespace widecore::storage
