#include "storage/staged_partition.h"

#include "model/merge.h"
#include "runtime/synchronization.h"
#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

class StagedPartitionTest : public StoreFixture {
 protected:
  void SetUp() override {
    options_.memory_bytes = 32_MiB;
    ASSERT_OK(reopen_store());
  }

  static ByteBuffer encode_row(uint16_t index, Timestamp timestamp) {
    return encode_changes({{.position = make_row_position(0, index),
                            .liveness = {timestamp},
                            .value = std::string(1_KiB, 'v')}});
  }

  Task<Result<>> import_staged(const PartitionKey& key, StagedPartition& staged) {
    CO_ASSIGN_OR_RETURN(const auto sstable, co_await staged.finish_sstable());
    co_return co_await store_->import_partition(key, sstable, [] { return Result<>(); });
  }

  Task<std::string> read_whole_partition(PartitionKey key) {
    const ReadCommand command{.key = key, .byte_limit = 64_MiB};
    ReadResult result;
    EXPECT_OK(co_await store_->read_partition(command, result));
    co_return std::string(result.partition.view());
  }
};

// The stored version is cached, and the parts have static cells and all kinds of tombstones.
TEST_F(StagedPartitionTest, ImportAddsTheMergeOfAllParts) {
  run_task([&]() -> Task<> {
    for (uint64_t seed = 0; seed < 20; ++seed) {
      WorkloadGenerator generator(seed);
      const std::string key_bytes = std::to_string(seed);
      const PartitionKey key = make_key(key_bytes);
      std::vector<ByteBuffer> mutations;
      for (int count = 0; count < 200; ++count) {
        const ByteBuffer mutation = encode_changes(generator.draw_changes(8, 200));
        CO_ASSERT_OK(co_await store_->apply_mutation({key, mutation}));
        mutations.push_back(encode_changes(generator.draw_changes(8, 200)));
      }
      ByteBuffer added;
      merge_partitions(std::vector<Bytes>(mutations.begin(), mutations.end()), added);
      const PartitionView view = parse_partition(added);
      std::vector<ByteBuffer> parts(1);
      append_header(parts.back(), view.header);
      split_block(view.entries, {}, 500, [&](PositionRange /*range*/, Bytes block) {
        append_header(parts.emplace_back(), view.header.tombstone, {});
        parts.back().append(block);
      });

      const std::string stored = co_await read_whole_partition(key);
      StagedPartition staged(store_->get_tree(), key, added.size() / 3);
      for (const ByteBuffer& part : parts) {
        CO_ASSERT_OK(co_await staged.add_part(part, find_first_boundary(part)));
      }
      EXPECT_FALSE(staged.is_in_memory());
      EXPECT_TRUE(co_await read_whole_partition(key) == stored);
      CO_ASSERT_OK(co_await import_staged(key, staged));
      ByteBuffer expected;
      merge_partitions(std::array<Bytes, 2>{stored, added}, expected);
      EXPECT_TRUE(co_await read_whole_partition(key) == expected.view()) << seed;
    }
  });
}

TEST_F(StagedPartitionTest, RefusesAPartBeforeWrittenRows) {
  run_task([&]() -> Task<> {
    StagedPartition staged(store_->get_tree(), make_key("key"), 0);
    // Positions descend by index.
    const ByteBuffer later = encode_row(1, 1);
    const ByteBuffer earlier = encode_row(2, 1);
    CO_ASSERT_OK(co_await staged.add_part(later, find_first_boundary(later)));
    const Result<> added = co_await staged.add_part(earlier, find_first_boundary(earlier));
    EXPECT_TRUE(!added && added.error().code == ErrorCode::conflict);
  });
}

TEST_F(StagedPartitionTest, ReadThatOverlapsAnImportIncludesIt) {
  run_task([&]() -> Task<> {
    const PartitionKey key = make_key("key");
    for (uint16_t index = 0; index < 16'000; ++index) {
      const ByteBuffer row = encode_row(index, 1);
      CO_ASSERT_OK(co_await store_->apply_mutation({key, row}));
    }
    CO_ASSERT_OK(co_await store_->compact_sstables());
    StagedPartition staged(store_->get_tree(), key, 0);
    CO_ASSERT_OK(co_await staged.add_part(encode_row(0, 2), kMinPosition));
    const auto sstable = (co_await staged.finish_sstable()).value();

    std::optional<std::string> result;
    const auto read_partition = [&]() -> Task<> { result = co_await read_whole_partition(key); };
    WaitGroup reads;
    reads.spawn(read_partition());
    EXPECT_OK(co_await store_->import_partition(key, sstable, [] { return Result<>(); }));
    EXPECT_FALSE(result.has_value());
    co_await reads.wait();
    EXPECT_TRUE(result == co_await read_whole_partition(key));
  });
}

}  // namespace
}  // namespace widecore::storage
