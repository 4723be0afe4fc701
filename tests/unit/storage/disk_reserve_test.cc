// What a store may still do when it has filled its disk.
#include "storage/lsm/lsm_tree.h"
#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

class DiskReserveTest : public StoreFixture {
 protected:
  static constexpr WallSeconds kExpiry = 1000;
  static constexpr size_t kValueBytes = 4_KiB;

  void SetUp() override {
    options_.memory_bytes = 8_MiB;
    ASSERT_OK(reopen_store());
    run_task([&] {
      store_->get_tree().get_context().get_cleanup_rule = [this](TableId, Token) {
        return CleanupRule{.expiry_horizon = expiry_horizon_};
      };
      store_->set_purge_horizon([](TableId, Token) { return 0; });
    });
  }

  // Every tenth key never expires.
  Result<> write_next_key(WriteKind kind = WriteKind::ordinary) {
    const std::string key = std::to_string(key_count_);
    const ByteBuffer partition =
        encode_changes({{.position = make_row_position(0, 0),
                         .liveness = key_count_ % 10 == 0 ? Liveness{1} : Liveness{1, kExpiry, 10},
                         .value = std::string(kValueBytes, 'v')}});
    RETURN_IF_ERROR(run_task([&]() -> Task<Result<>> {
      CO_RETURN_IF_ERROR(store_->submit_write({make_key(key), partition}, {}, nullptr, 0, kind));
      co_await store_->wait_for_accepted_writes();
      co_return {};
    }));
    ++key_count_;
    return {};
  }
  void write_until_refused(WriteKind kind) {
    for (uint64_t initial_count = UINT64_MAX; initial_count != key_count_;) {
      initial_count = key_count_;
      Result<> written;
      while (written) written = write_next_key(kind);
      ASSERT_EQ(get_error_code(written), ErrorCode::disk_full);
      simulation_.run_for(5s);
    }
  }
  void limit_free_space(uint64_t size_bytes) {
    disk_.get_options().capacity_bytes = disk_.get_used_bytes() + size_bytes;
  }
  uint64_t get_free_bytes() { return disk_.get_options().capacity_bytes - disk_.get_used_bytes(); }

  SimulatedDisk& disk_ = machine_.get_disk();
  WallSeconds expiry_horizon_ = 0;
  uint64_t key_count_ = 0;
};

TEST_F(DiskReserveTest, ExpiredValuesAreRemovedAfterAllWritesHaveStopped) {
  limit_free_space(24_MiB);
  write_until_refused(WriteKind::ordinary);
  const uint64_t ordinary_count = key_count_;
  write_until_refused(WriteKind::essential);
  EXPECT_GT(key_count_, ordinary_count);
  EXPECT_GT(get_free_bytes(), 256_KiB);
  EXPECT_FALSE(get_statistics().has_flush_error);

  expiry_horizon_ = kExpiry + 1;
  simulation_.run_for(1min);
  EXPECT_FALSE(get_statistics().is_disk_full);
  EXPECT_GT(get_free_bytes(), 16_MiB);
  ASSERT_OK(reopen_store());
  for (uint64_t index = 0; index < key_count_; index += 10) {
    ASSERT_EQ(count_rows(make_key(std::to_string(index))), 1) << index;
  }
}

TEST_F(DiskReserveTest, ExpiredValuesAreRemovedWithLessSpaceThanAMergeStepNeeds) {
  while (key_count_ < 5000) ASSERT_OK(write_next_key());
  // The store has nothing left that it could free at once.
  for (int round = 0; round < 5; ++round) {
    limit_free_space(200_KiB);
    simulation_.run_for(5s);
  }
  ASSERT_TRUE(get_statistics().is_disk_full);
  expiry_horizon_ = kExpiry + 1;
  simulation_.run_for(1min);
  EXPECT_FALSE(get_statistics().is_disk_full);
}

TEST_F(DiskReserveTest, RecycledFilesAreRemovedBeforeWritesStop) {
  while (key_count_ < 5000) ASSERT_OK(write_next_key());
  ASSERT_OK(run_task([&] { return store_->compact_sstables(); }));
  simulation_.run_for(5s);
  const auto get_free_file_bytes = [&] {
    return store_->get_tree().get_context().file_pool.get_free_bytes();
  };
  const uint64_t segment_bytes = options_.memory_bytes / 64;
  ASSERT_GT(get_free_file_bytes(), 0);
  ASSERT_GT(get_statistics().log_bytes, 3 * segment_bytes);

  limit_free_space(3_MiB);
  simulation_.run_for(5s);
  EXPECT_EQ(get_free_file_bytes(), 0);
  EXPECT_LE(get_statistics().log_bytes, 3 * segment_bytes);
  EXPECT_FALSE(get_statistics().is_disk_full);
}

}  // namespace
}  // namespace widecore::storage
