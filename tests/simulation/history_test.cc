#include "simulation/framework/history.h"

#include <algorithm>

#include "simulation/framework/selection.h"
#include "support/coroutine_test.h"

// Shows that each check accepts what the guarantees allow and rejects what they forbid.
namespace widecore::simulation {
namespace {

constexpr CellIndex kCell = get_cell_index({0, 0}, 0);
constexpr std::nullopt_t kAbsent = std::nullopt;
constexpr int kOne = 1;
constexpr int kQuorum = 2;
constexpr int kAll = 3;

class HistoryTest : public testing::Test {
 protected:
  MonotonicTime advance_time() { return now += 1ms; }

  WriteId start_write(int replica_count, bool is_deletion = false, Duration ttl = 0s) {
    Write write{.timestamp = static_cast<int64_t>(history.get_write_count()),
                .ttl = ttl,
                .replica_count = replica_count,
                .start_time = advance_time()};
    (is_deletion ? write.deleted_cells : write.written_cells).push_back(kCell);
    return history.start_write(write);
  }

  WriteId complete_write(int replica_count, bool is_deletion = false, Duration ttl = 0s) {
    const WriteId id = start_write(replica_count, is_deletion, ttl);
    history.acknowledge_write(id, advance_time());
    return id;
  }

  bool accepts_read(int replica_count, std::optional<WriteId> writer) {
    return history
        .record_read({0,
                      replica_count,
                      advance_time(),
                      advance_time(),
                      {{kCell, writer.has_value(), writer}}})
        .has_value();
  }

  bool accepts_disks(const std::vector<std::optional<WriteId>>& writers) {
    std::vector<std::vector<Observation>> replicas;
    replicas.reserve(writers.size());
    for (const auto& writer : writers) replicas.push_back({{kCell, writer.has_value(), writer}});
    return history.check_durability(0, advance_time(), replicas).has_value();
  }

  History history{{}};
  MonotonicTime now;
};

TEST_F(HistoryTest, OnlyOverlappingLevelsMustSeeAnAcknowledgedWrite) {
  const WriteId first = complete_write(kQuorum);
  const WriteId second = complete_write(kQuorum);
  const WriteId third = complete_write(kOne);
  EXPECT_TRUE(accepts_read(kOne, kAbsent));
  EXPECT_TRUE(accepts_read(kOne, first));
  EXPECT_FALSE(accepts_read(kQuorum, kAbsent));
  EXPECT_FALSE(accepts_read(kQuorum, first));
  EXPECT_TRUE(accepts_read(kQuorum, second));
  EXPECT_FALSE(accepts_read(kAll, second));
  EXPECT_TRUE(accepts_read(kAll, third));
}

TEST_F(HistoryTest, ValuesMustHaveBeenWrittenAndNotRejected) {
  EXPECT_FALSE(accepts_read(kOne, 0));
  const WriteId rejected = start_write(kQuorum);
  EXPECT_OK(history.reject_write(rejected));
  EXPECT_FALSE(accepts_read(kOne, rejected));
  const WriteId rejected_later = start_write(kQuorum);
  EXPECT_TRUE(accepts_read(kOne, rejected_later));
  EXPECT_FALSE(history.reject_write(rejected_later));
}

TEST_F(HistoryTest, QuorumReadsAreMonotonic) {
  const WriteId acknowledged = complete_write(kQuorum);
  const WriteId timed_out = start_write(kQuorum);
  EXPECT_TRUE(accepts_read(kOne, timed_out));
  EXPECT_TRUE(accepts_read(kQuorum, acknowledged));
  EXPECT_TRUE(accepts_read(kQuorum, timed_out));
  EXPECT_FALSE(accepts_read(kQuorum, acknowledged));
  start_write(kQuorum, /*is_deletion=*/true);
  EXPECT_TRUE(accepts_read(kQuorum, kAbsent));
  EXPECT_FALSE(accepts_read(kQuorum, timed_out));
}

TEST_F(HistoryTest, DeletedValueMustNotReturn) {
  const WriteId value = complete_write(kQuorum);
  complete_write(kQuorum, /*is_deletion=*/true);
  EXPECT_TRUE(accepts_read(kQuorum, kAbsent));
  EXPECT_FALSE(accepts_read(kQuorum, value));
}

TEST_F(HistoryTest, ValueExpiresNeitherEarlyNorLateAndHidesOlderOnes) {
  const WriteId permanent = complete_write(kQuorum);
  const WriteId expiring = complete_write(kQuorum, false, 10s);
  EXPECT_FALSE(accepts_read(kQuorum, kAbsent));
  now += 10s;
  EXPECT_TRUE(accepts_read(kQuorum, kAbsent));
  EXPECT_TRUE(accepts_read(kQuorum, expiring));
  now += 2s;
  EXPECT_FALSE(accepts_read(kQuorum, expiring));
  EXPECT_FALSE(accepts_read(kQuorum, permanent));
}

TEST_F(HistoryTest, ClockErrorAffectsOnlyTheExpiryInItsPeriod) {
  const WriteId permanent = complete_write(kQuorum);
  const WriteId expiring = complete_write(kQuorum, false, 10s);
  history.begin_clock_error(advance_time());
  EXPECT_TRUE(accepts_read(kQuorum, kAbsent));
  EXPECT_FALSE(accepts_read(kQuorum, permanent));
  history.end_clock_error(advance_time());
  EXPECT_FALSE(accepts_read(kQuorum, kAbsent));
  EXPECT_TRUE(accepts_read(kQuorum, expiring));
}

TEST_F(HistoryTest, AtomicReadMustShowAllCellsOfAWriteOrNone) {
  constexpr CellIndex kOtherCell = get_cell_index({1, 0}, 0);
  const auto accepts_cells = [this](std::optional<WriteId> writer,
                                    std::optional<WriteId> other_writer, bool is_atomic = true) {
    const std::vector<Observation> cells = {{kCell, writer.has_value(), writer},
                                            {kOtherCell, other_writer.has_value(), other_writer}};
    return history.record_read({0, kOne, advance_time(), advance_time(), cells, is_atomic})
        .has_value();
  };
  const WriteId batch = history.start_write({.written_cells = {kCell, kOtherCell}});
  EXPECT_TRUE(accepts_cells(kAbsent, kAbsent));
  EXPECT_TRUE(accepts_cells(batch, batch));
  EXPECT_FALSE(accepts_cells(kAbsent, batch));
  EXPECT_TRUE(accepts_cells(kAbsent, batch, /*is_atomic=*/false));
  const WriteId replacement = history.start_write(
      {.written_cells = {kCell}, .deleted_cells = {kOtherCell}, .timestamp = 1});
  EXPECT_TRUE(accepts_cells(replacement, kAbsent));
  EXPECT_FALSE(accepts_cells(replacement, batch));
  EXPECT_TRUE(accepts_cells(start_write(kOne), batch));
}

TEST_F(HistoryTest, AcknowledgedWriteMustBeOnEnoughDisks) {
  const WriteId acknowledged = complete_write(kQuorum);
  const WriteId newer = start_write(kQuorum);
  EXPECT_TRUE(accepts_disks({acknowledged, newer, kAbsent}));
  EXPECT_FALSE(accepts_disks({acknowledged, kAbsent, kAbsent}));
}

// Returns the rows that the result shows to be absent, or nothing if it is invalid.
std::optional<std::vector<RowKey>> list_absent_rows(const Selection& selection,
                                                    const std::vector<RowKey>& keys) {
  std::vector<ResultRow> rows;
  rows.reserve(keys.size());
  for (const RowKey key : keys) rows.push_back({.key = key});
  const auto observations = derive_observations(selection, rows);
  if (!observations) return std::nullopt;
  std::vector<RowKey> absent_rows = RowRange().list_rows();
  std::erase_if(absent_rows, [&](RowKey key) {
    return std::ranges::count(*observations, Observation{get_cell_index(key, kMarkerColumn)}) == 0;
  });
  return absent_rows;
}

TEST(SelectionTest, ResultImpliesAbsenceOnlyOfTheRowsThatItPassed) {
  using Keys = std::vector<RowKey>;
  EXPECT_EQ(list_absent_rows({.row_limit = 1}, {{0, 2}}), (Keys{{0, 0}, {0, 1}}));
  EXPECT_EQ(list_absent_rows({.row_limit = 2}, {{0, 2}}).value().size(), 11);
  EXPECT_EQ(list_absent_rows({.is_reversed = true, .row_limit = 1}, {{2, 2}}), (Keys{{2, 3}}));
  EXPECT_EQ(list_absent_rows({.has_descending_items = true, .is_grouped = true},
                             {{0, 3}, {1, 2}, {2, 3}}),
            (Keys{{1, 3}}));
}

TEST(SelectionTest, RejectsMisorderedDuplicateAndExcessRows) {
  EXPECT_FALSE(list_absent_rows({}, {{1, 0}, {0, 0}}));
  EXPECT_FALSE(list_absent_rows({}, {{1, 0}, {1, 0}}));
  EXPECT_FALSE(list_absent_rows({.row_limit = 1}, {{0, 0}, {1, 0}}));
  EXPECT_FALSE(list_absent_rows({.is_grouped = true}, {{0, 0}, {0, 1}}));
  EXPECT_FALSE(list_absent_rows({.range = {{1, 0}, {1, 3}, true}}, {{2, 0}}));
}

}  // namespace
}  // namespace widecore::simulation
