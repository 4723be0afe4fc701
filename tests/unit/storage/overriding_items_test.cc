#include "model/overriding_items.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "model/merge.h"
#include "model/omitted_cells.h"
#include "model/partition_transform.h"
#include "model/result_builder.h"
#include "storage/data_item.h"
#include "support/reference_partition.h"

namespace widecore::storage {
namespace {

constexpr WallSeconds kNow = WorkloadGenerator::kMaxNow / 2;

ByteBuffer merge_two(Bytes first, Bytes second) {
  ByteBuffer merged;
  merge_partitions(std::array{first, second}, merged);
  return merged;
}

// Returns what a batch job loads: the live items, with a timestamp below all others.
ByteBuffer backdate_live_items(Bytes partition) {
  return transform_partition(
      parse_partition(partition),
      {[](Cell& cell) {
         const bool is_live = cell.is_live(kNow);
         cell.liveness = {1};
         return is_live;
       },
       [](Tombstone) { return Tombstone(); },
       [](Liveness marker) { return marker.is_live(kNow) ? Liveness{1} : Liveness(); }});
}

// Reads `stored` in small pages, as a coordinator does.
ByteBuffer add_overriding_items(Bytes write, Bytes stored) {
  const ByteBuffer ranges = encode_written_ranges(write);
  ByteBuffer unread_ranges(ranges.view());
  ByteBuffer mutation(write);
  for (bool has_more = true; has_more;) {
    ReadResult result;
    select_from_partition({.slice = {unread_ranges}, .byte_limit = 500, .now = kNow}, stored,
                          result);
    const TimestampRange timestamps{find_min_timestamp(write), find_max_timestamp(write)};
    const ByteBuffer items = merge_two(
        select_overriding_items(write, timestamps, result.partition, {kNow, kNow}).value(),
        select_overriding_tombstone(write, timestamps.min, result.partition, kNow));
    EXPECT_TRUE(validate_partition(items));
    visit_items(parse_partition(items), [](const DataItem& item) {
      EXPECT_TRUE(item.purge_time == 0 || item.purge_time >= kNow) << item.purge_time;
    });
    mutation = merge_two(mutation, items);
    unread_ranges.clear();
    has_more = result.has_more &&
               intersect_ranges(ranges, {.start = result.resume_position}, unread_ranges);
  }
  return mutation;
}

TEST(OverridingItemsTest, LateWritesHaveTheSameEffectOnABackdatedCopy) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    WorkloadGenerator generator(seed);
    Random random(seed);
    std::vector<ByteBuffer> writes;
    while (writes.size() < 80) {
      std::vector<Change> changes = generator.draw_changes(2, 3);
      if (random.draw_bool(0.02)) changes[0].kind = Change::Kind::partition_deletion;
      if (random.draw_bool(0.1) && changes[0].kind == Change::Kind::cell) changes[0].position = "";
      writes.push_back(encode_changes(changes));
    }
    std::ranges::shuffle(writes, random);
    ByteBuffer original;
    for (const ByteBuffer& write : std::span(writes).first(50)) {
      original = merge_two(original, write);
    }
    ByteBuffer copy = backdate_live_items(original);
    for (const ByteBuffer& write : std::span(writes).subspan(50)) {
      copy = merge_two(copy, add_overriding_items(write, original));
      original = merge_two(original, write);
      ASSERT_EQ(backdate_live_items(copy).view(), backdate_live_items(original).view())
          << "seed " << seed;
    }
  }
}

TEST(OverridingItemsTest, ItemsWithTheChangesOfTheirColumnsGiveThoseTheirFinalValues) {
  std::set<ColumnId> column_ids;
  for (ColumnId id = 0; id < 16; ++id) column_ids.insert(id);
  for (uint64_t seed = 1; seed <= 1000; ++seed) {
    WorkloadGenerator generator(seed);
    const ByteBuffer stored = encode_changes(generator.draw_changes(20, 3));
    std::vector<Change> changes = generator.draw_changes(2, 3);
    if (seed % 5 == 0) changes[0].kind = Change::Kind::partition_deletion;
    const ByteBuffer write = encode_changes(changes);
    const TimestampRange timestamps{find_min_timestamp(write), find_max_timestamp(write)};
    ReadResult result;
    select_from_partition({.slice = {encode_written_ranges(write)}, .now = kNow}, stored, result);
    const ByteBuffer items =
        select_overriding_items(write, timestamps, result.partition, {kNow, kNow}).value();
    const ByteBuffer final_write = merge_two(
        write, select_overriding_tombstone(write, timestamps.min, result.partition, kNow));
    const ByteBuffer column_changes = select_column_changes(final_write, items, column_ids);
    ASSERT_TRUE(validate_partition(column_changes));

    const ByteBuffer copy = merge_two(backdate_live_items(stored), items);
    const ByteBuffer early_state = merge_two(copy, column_changes);
    const ByteBuffer final_state = merge_two(copy, final_write);
    ASSERT_EQ(backdate_live_items(select_column_changes(early_state, items, column_ids)).view(),
              backdate_live_items(select_column_changes(final_state, items, column_ids)).view())
        << "seed " << seed;
    ASSERT_EQ(merge_two(early_state, final_write).view(), final_state.view()) << "seed " << seed;
  }
}

TEST(OverridingItemsTest, RefusesARowWhoseColumnsTheReadHasOmitted) {
  const auto encode_cell = [](Timestamp timestamp, ColumnId column_id = 0) {
    return encode_changes({{.position = make_row_position(0, 0),
                            .liveness = {timestamp},
                            .column_id = column_id,
                            .value = std::string(1000, 'v')}});
  };
  const ByteBuffer stored = omit_largest_columns(encode_cell(20), 100, kNow);
  EXPECT_FALSE(select_overriding_items(encode_cell(10), {10, 10}, stored, {kNow, kNow}));
  EXPECT_TRUE(select_overriding_items(encode_cell(30), {30, 30}, stored, {kNow, kNow}));
  EXPECT_TRUE(select_overriding_items(encode_cell(10, 1), {10, 10}, stored, {kNow, kNow}));
}

}  // namespace
}  // namespace widecore::storage
