#include "model/partition_writer.h"
#include "model/result_builder.h"
#include "unit/storage/lsm/lsm_test_support.h"

namespace widecore::storage {
namespace {

std::string make_rows(int row_count, size_t key_size, Bytes static_value = {}) {
  Cell static_cell{.column_id = 1, .liveness = {1}, .value = static_value};
  ByteBuffer partition;
  append_header(partition, {}, {&static_cell, static_value.empty() ? 0U : 1U});
  EntryWriter writer(partition);
  for (int row = 0; row < row_count; ++row) {
    ByteBuffer position;
    append_variable_component(position, fmt::format("{:0{}}", row, key_size), false);
    position.push_back(kRowSuffix);
    writer.append_row(position, {1}, {});
  }
  writer.finish();
  return std::string(partition.view());
}

TEST_F(LsmTest, IndexDoesNotHoldEveryLongClusteringKey) {
  ASSERT_OK(restart_tree());
  for (int round = 0; round < 2; ++round) {
    ASSERT_OK(flush({{make_user_key(0), make_rows(200, 60'000)}}));
  }
  ASSERT_OK(run_task([&] { return tree_->compact_all(); }));
  const SSTableIndex& index = tree_->get_snapshot(kTable)->runs[0]->files[0].sstable->get_index();
  EXPECT_LT(index.get_memory_size(), index.data_size / 8);
  EXPECT_OK(check_model());
}

TEST(LargeHeaderTest, ReadReturnsManyRows) {
  ReadResult result;
  select_from_partition({}, make_rows(100, 8, std::string(1_MiB, 'v')), result);
  EXPECT_EQ(result.live_row_count, 100);
}

}  // namespace
}  // namespace widecore::storage
