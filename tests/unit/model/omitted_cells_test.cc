#include "model/omitted_cells.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "model/merge.h"

namespace widecore {
namespace {

constexpr WallSeconds kNow = 100;
constexpr ColumnId kCollection = 1;
constexpr ColumnId kSimpleColumn = 2;
constexpr Bytes kPaths[] = {"aa", "bb", "cc"};
constexpr Bytes kValue = "a value that is longer than its placeholder";

ByteBuffer encode_row(std::vector<Cell> cells, Tombstone tombstone = {}) {
  ByteBuffer partition;
  append_header(partition);
  EntryWriter writer(partition);
  writer.append_row({&kRowSuffix, 1}, {}, cells, tombstone);
  writer.finish();
  return partition;
}

ByteBuffer merge_two(Bytes left, Bytes right) {
  ByteBuffer merged;
  merge_partitions(std::array{left, right}, merged);
  return merged;
}

CellCursor get_cells(Bytes partition) {
  const EntryCursor entry(parse_partition(partition).entries);
  return entry.is_valid() ? entry.get_row().get_cells() : CellCursor({});
}

bool has_live_cell(Bytes partition, ColumnId column_id) {
  CellCursor cells = get_cells(partition);
  for (Cell cell; cells.read_next(cell);) {
    if (cell.column_id == column_id && cell.is_live(kNow)) return true;
  }
  return false;
}

ByteBuffer draw_write(Random& random, Timestamp timestamp) {
  if (random.draw_bool(0.05)) return encode_row({}, {timestamp, 1});
  Cell cell{.column_id = random.draw_bool(0.7) ? kCollection : kSimpleColumn,
            .is_deleted = random.draw_bool(0.3),
            .liveness = {timestamp}};
  if (cell.is_deleted || random.draw_bool(0.3)) {
    cell.liveness.expiry = random.draw_between(1, 2 * kNow);
  }
  if (!cell.is_deleted) cell.value = kValue;
  if (cell.column_id == kCollection && (!cell.is_deleted || random.draw_bool(0.8))) {
    cell.path = kPaths[random.draw_below(std::size(kPaths))];
  }
  return encode_row({cell});
}

TEST(OmittedCellsTest, OmitsOnlyTheLargestColumns) {
  const std::string large_value(1000, 'v');
  const Cell small_cell{.column_id = kSimpleColumn, .liveness = {1}, .value = kValue};
  const ByteBuffer partition = encode_row(
      {{.column_id = kCollection, .liveness = {1}, .path = kPaths[0], .value = large_value},
       {.column_id = kCollection, .liveness = {2}, .path = kPaths[1], .value = large_value},
       small_cell});
  EXPECT_EQ(omit_largest_columns(partition, partition.size(), kNow).view(), partition.view());

  ByteBuffer result = omit_largest_columns(partition, 500, kNow);
  EXPECT_LT(result.size(), 500);
  const std::vector<OmittedColumn> columns = list_omitted_columns(get_cells(result), kNow);
  ASSERT_EQ(columns.size(), 1);
  EXPECT_EQ(columns[0].column_id, kCollection);
  EXPECT_EQ(columns[0].state, OmittedColumn::State::has_value);
  EXPECT_EQ(remove_placeholders(std::move(result)).view(), encode_row({small_cell}).view());
}

// One or both replicas omit all of their columns, and each may have missed any write.
TEST(OmittedCellsTest, MergeWithAnotherReplicaIsRightOrUnknown) {
  Random random(1);
  size_t known_count = 0;
  size_t unknown_count = 0;
  for (int trial = 0; trial < 100'000; ++trial) {
    std::array<ByteBuffer, 2> replicas;
    const bool are_equal = trial % 4 == 0;
    for (Timestamp timestamp = random.draw_between(1, 8); timestamp > 0; --timestamp) {
      const ByteBuffer write = draw_write(random, timestamp);
      for (ByteBuffer& replica : replicas) {
        if (are_equal || random.draw_bool(0.6)) replica = merge_two(replica, write);
      }
    }
    const ByteBuffer expected = merge_two(replicas[0], replicas[1]);
    const ByteBuffer omitted = omit_largest_columns(replicas[0], 0, kNow);
    ByteBuffer actual =
        merge_two(omitted, trial % 2 == 0 ? omit_largest_columns(replicas[1], 0, kNow).view()
                                          : replicas[1].view());
    std::array<bool, kSimpleColumn + 1> is_unknown{};
    for (const auto [column_id, state] : list_omitted_columns(get_cells(actual), kNow)) {
      is_unknown[column_id] = state == OmittedColumn::State::is_unknown;
      ++(is_unknown[column_id] ? unknown_count : known_count);
      ASSERT_FALSE(are_equal && is_unknown[column_id]);
    }
    for (const ColumnId column_id : {kCollection, kSimpleColumn}) {
      if (is_unknown[column_id]) continue;
      ASSERT_EQ(has_live_cell(actual, column_id), has_live_cell(expected, column_id)) << trial;
    }
    // A read repair must add nothing that no replica had.
    ASSERT_EQ(merge_two(expected, remove_placeholders(std::move(actual))).view(), expected.view());
  }
  EXPECT_GT(known_count, unknown_count);
  EXPECT_GT(unknown_count, 0);
}

}  // namespace
}  // namespace widecore
