#include <gmock/gmock.h>

#include "storage/lsm/lsm_tree.h"
#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

// Compares reads of a partition that has long stretches of expired rows with the reference model.
class DeadBlockModelTest : public StoreFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr WallSeconds kHorizon = WorkloadGenerator::kMaxNow / 2;
  static constexpr uint8_t kGroupCount = 4;
  static constexpr uint16_t kGroupSize = 400;

  DeadBlockModelTest() : StoreFixture(GetParam()) {}

  void SetUp() override {
    options_.memory_bytes = 16_MiB;
    ASSERT_OK(reopen_store());
    run_task([&] {
      SSTableContext& context = store_->get_tree().get_context();
      context.get_cleanup_rule = [](TableId, Token) { return CleanupRule{kHorizon}; };
      context.select_format = [this](TableId) {
        if (random_.draw_bool(0.1)) return SSTableFormat();
        return SSTableFormat{random_.draw_bool(0.5) ? 3 : SSTableIndex::kLatestFormatVersion,
                             static_cast<Compression>(random_.draw_below(4))};
      };
      // Compaction then drops expired values, and purges nothing.
      if (GetParam() % 3 == 0) store_->set_purge_horizon([](TableId, Token) { return 0; });
    });
  }

  void apply_changes(std::vector<Change> changes) {
    for (Change& change : changes) {
      change.liveness.timestamp = (random_.draw_below(1000) << 32) + ++change_count_;
    }
    model_.apply_changes(changes);
    ASSERT_OK(write_partition(key_, encode_changes(changes)));
  }

  void flush_expired_rows() {
    for (uint8_t group = 0; group < kGroupCount; ++group) {
      const uint16_t first = random_.draw_below(kGroupSize / 2);
      const uint16_t end = random_.draw_between(first, kGroupSize);
      std::vector<Change> changes;
      for (uint16_t index = first; index <= end; index += random_.draw_between(1, 2)) {
        changes.push_back({.position = make_row_position(group, index),
                           .liveness = {0, kHorizon - 1, 1},
                           .column_id = 1,
                           .value = std::string(100, 'v')});
      }
      apply_changes(std::move(changes));
    }
    ASSERT_OK(flush_memtables());
  }

  void check_read() {
    ByteBuffer ranges;
    const ReadCommand command{.key = key_,
                              .slice = generator_.draw_slice(kGroupCount, kGroupSize, ranges),
                              .byte_limit = 64_MiB,
                              .now = kHorizon};
    ReadResult result;
    ASSERT_OK(run_task([&] { return store_->read_partition(command, result); }));
    ASSERT_OK(validate_partition(result.partition));
    ASSERT_EQ(decode_live_data(result.partition, command.now).rows,
              model_.select_live_data(command.slice, command.now).rows);
  }

  const PartitionKey key_ = make_key("key");
  Random random_{GetParam()};
  WorkloadGenerator generator_{GetParam()};
  ReferencePartition model_;
  int64_t change_count_ = 0;
};

TEST_P(DeadBlockModelTest, ReadsMatchTheModel) {
  for (int step = 0; step < 150 && !HasFailure(); ++step) {
    const double selector = random_.draw_fraction();
    if (step == 0 || selector < 0.03) {
      flush_expired_rows();
    } else if (selector < 0.08) {
      ASSERT_OK(flush_memtables());
    } else if (selector < 0.09) {
      ASSERT_OK(run_task([&] { return store_->compact_sstables(); }));
    } else if (selector < 0.25) {
      // A discard in any table empties the cache.
      ASSERT_OK(run_task([&] { return store_->discard_span({}, kTestTable + 1); }));
    } else if (selector < 0.26) {
      apply_changes({{.kind = Change::Kind::partition_deletion}});
    } else {
      apply_changes(generator_.draw_changes(kGroupCount, kGroupSize));
    }
    check_read();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, DeadBlockModelTest, testing::Range<uint64_t>(1, 31));

}  // namespace
}  // namespace widecore::storage
