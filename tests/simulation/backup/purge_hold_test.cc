#include <gtest/gtest.h>

#include "backup/partition_converter.h"
#include "convergence/purge/purge_state.h"
#include "model/partition_writer.h"

namespace widecore::server {
namespace {

constexpr WallSeconds kRestoreTime = 1'000'000'000;
constexpr WallSeconds kDaySeconds = 24 * 3600;

TEST(PurgeHoldTest, HoldOfOneTableEndsAfterItsGracePeriodAndADay) {
  convergence::PurgeState state;
  state.raise_hold_time(TableId(1), kRestoreTime);
  const auto raise_horizon = [&](WallSeconds time) {
    state.raise_range_state(kMinToken, kMaxToken,
                            {.horizon = {.time = time, .table_id_limit = TableId(3)}});
  };
  raise_horizon(kRestoreTime + kDaySeconds);
  EXPECT_EQ(state.get_purge_horizon(TableId(1), 0, 0), 0);
  EXPECT_EQ(state.get_purge_horizon(TableId(2), 0, 0), kRestoreTime + kDaySeconds);
  raise_horizon(kRestoreTime + 2 * kDaySeconds);
  EXPECT_EQ(state.get_purge_horizon(TableId(1), 0, 0), kRestoreTime + 2 * kDaySeconds);
  EXPECT_EQ(state.get_purge_horizon(TableId(1), 0, 2 * kDaySeconds), 0);
}

TEST(PurgeHoldTest, WithoutAHoldOnlyPastExpiryTimesAreRaised) {
  const TableSchema table{.columns = {{.name = "s", .kind = ColumnKind::static_column}}};
  const backup::PartitionConverter converter =
      backup::PartitionConverter::create(Schema(), table, table, true, false).value();
  const auto encode_cell = [](Liveness liveness, Bytes value) {
    Cell cell{.liveness = liveness, .value = value};
    ByteBuffer partition;
    append_header(partition, {}, {&cell, 1});
    return std::string(partition.view());
  };
  const auto convert_partition = [&](Bytes partition) {
    return std::string(
        converter.convert_partition(partition, kRestoreTime + kDaySeconds, kRestoreTime).view());
  };
  const std::string live_cell = encode_cell({5, kRestoreTime + 1, 60}, "value");
  EXPECT_EQ(convert_partition(live_cell), live_cell);
  EXPECT_EQ(convert_partition(encode_cell({5, kRestoreTime - 1, 60}, "value")),
            encode_cell({5, kRestoreTime, Liveness::kValueDropped}, ""));
}

}  // namespace
}  // namespace widecore::server
