#include "model/partition_writer.h"
#include "storage/memory/memtable.h"
#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

constexpr uint32_t kElementCount = 6000;

// One collection element, of the only row or of the static cells.
ByteBuffer encode_element(uint32_t index, bool is_static) {
  const std::string path = fmt::format("{:08}", index * 7919 % 100'003);
  Cell cell{.column_id = 1, .liveness = {index + 1}, .path = path, .value = "a value of 19 bytes"};
  ByteBuffer partition;
  append_header(partition, {}, {&cell, is_static});
  EntryWriter writer(partition);
  writer.append_row(make_row_position(0, 0), {}, {&cell, !is_static});
  writer.finish();
  return partition;
}

class LargeRowTest : public StoreFixture, public testing::WithParamInterface<bool> {
 protected:
  void append_elements(uint32_t count) {
    run_task([&]() -> Task<> {
      for (uint32_t index = 0; index < count; ++index) {
        const ByteBuffer element = encode_element(element_count_++, GetParam());
        EXPECT_OK(co_await store_->apply_mutation({make_key("key"), element}));
      }
    });
  }

  size_t count_stored_elements() {
    const ReadCommand command{.key = make_key("key")};
    ReadResult result;
    EXPECT_OK(run_task([&] { return store_->read_partition(command, result); }));
    const PartitionView view = parse_partition(result.partition);
    CellCursor cells = GetParam() ? CellCursor(view.header.static_cells)
                                  : EntryCursor(view.entries).get_row().get_cells();
    size_t count = 0;
    for (Cell cell; cells.read_next(cell);) ++count;
    return count;
  }

  uint32_t element_count_ = 0;
};

TEST_P(LargeRowTest, MemtableDoesNotRewriteTheRowForAnAppend) {
  Memtable memtable;
  const PartitionKey key = make_key("key");
  for (uint32_t index = 0; index < kElementCount; ++index) {
    memtable.apply_mutation({key, encode_element(index, GetParam())});
  }
  PartitionVersions versions;
  memtable.collect_versions(key, versions);
  ASSERT_FALSE(versions.is_empty());
  for (const PackedPartition* version : versions.get_versions()) {
    EXPECT_LT(version->get_memory_bytes(), 64_KiB);
  }
}

TEST_P(LargeRowTest, RowStaysCachedOnlyWhileItIsRead) {
  options_.memory_bytes = 64_MiB;
  ASSERT_OK(reopen_store());
  append_elements(kElementCount);
  for (int round = 0; round < 10; ++round) {
    EXPECT_EQ(count_stored_elements(), element_count_);
    append_elements(3);
  }
  EXPECT_EQ(get_statistics().cache_miss_count, 1);
  append_elements(20);
  EXPECT_EQ(get_statistics().cached_partition_count, 0);
  ASSERT_OK(flush_memtables());
  EXPECT_EQ(count_stored_elements(), element_count_);
}

INSTANTIATE_TEST_SUITE_P(RegularAndStatic, LargeRowTest, testing::Bool());

}  // namespace
}  // namespace widecore::storage
