#include "storage/memory/row_subset.h"

#include <gtest/gtest.h>

#include "model/merge.h"
#include "model/result_builder.h"
#include "support/reference_partition.h"

namespace widecore::storage {
namespace {

constexpr uint8_t kGroupCount = 5;
constexpr uint16_t kGroupSize = 16;

void merge_change(ByteBuffer& partition, Bytes change) {
  ByteBuffer merged;
  merge_partitions(std::array<Bytes, 2>{partition, change}, merged);
  partition = std::move(merged);
}

ByteBuffer serialize_result(const ReadCommand& command, Bytes partition) {
  ReadResult result;
  select_from_partition(command, partition, result);
  return serialize(result);
}

// The partitions have tombstones of rows and ranges, expiring cells and static cells.
TEST(RowSubsetTest, ServesReadsLikeTheWholePartition) {
  size_t direct_read_count = 0;
  size_t leading_read_count = 0;
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    Random random(seed);
    WorkloadGenerator generator(seed);
    ByteBuffer partition = encode_changes({});
    for (int count = 0; count < 40; ++count)
      merge_change(partition, encode_changes(generator.draw_changes(kGroupCount, kGroupSize)));
    if (parse_partition(partition).header.tombstone) continue;
    const RowSubset subset{
        .valid_until = static_cast<WallSeconds>(random.draw_below(WorkloadGenerator::kMaxNow)),
        .group_component_count = static_cast<uint8_t>(random.draw_bool(0.8) ? 1 : seed % 4),
        .group_depth = static_cast<uint8_t>(random.draw_between(1, 5)),
        .leading_row_count = static_cast<uint8_t>(random.draw_below(20))};
    ByteBuffer rows;
    subset.select_rows(partition, rows);
    ASSERT_EQ(rows.size(), subset.measure_sizes(partition).subset_bytes);
    if (rows.size() == partition.size()) continue;

    ByteBuffer ranges;
    ByteBuffer leading_ranges;
    for (int count = 0; count < 300; ++count) {
      const ByteBuffer change = encode_changes(generator.draw_changes(kGroupCount, kGroupSize));
      if (random.draw_bool(0.3) && subset.can_merge_change(change)) {
        merge_change(partition, change);
        merge_change(rows, change);
        if (random.draw_bool(0.1)) subset.select_rows(ByteBuffer(rows.view()), rows);
      }
      ReadCommand command{
          .slice = generator.draw_slice(kGroupCount, kGroupSize, ranges),
          .now = static_cast<WallSeconds>(random.draw_below(WorkloadGenerator::kMaxNow))};
      if (random.draw_bool(0.4)) command.slice.row_limit = random.draw_between(1, 6);
      if (random.draw_bool(0.1)) command.byte_limit = random.draw_between(1, 1000);
      ReadResult leading_rows;
      Bytes source = rows;
      if (subset.can_serve_read(command)) {
        ++direct_read_count;
      } else if (const auto leading_read = subset.make_leading_read(command, leading_ranges)) {
        select_from_partition(*leading_read, rows, leading_rows);
        if (leading_rows.has_more) continue;
        source = leading_rows.partition;
        ++leading_read_count;
      } else {
        continue;
      }
      ASSERT_EQ(serialize_result(command, source).view(),
                serialize_result(command, partition).view())
          << "seed " << seed << ", read " << count;
    }
  }
  EXPECT_GT(direct_read_count, 2000);
  EXPECT_GT(leading_read_count, 2000);
}

}  // namespace
}  // namespace widecore::storage
