#include <gtest/gtest-spi.h>

#include <algorithm>

#include "simulation/fixtures/purge_fixture.h"
#include "storage/store.h"

namespace widecore::replication {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// Nothing is purged, because the grace period outlasts each test.
class DeadDataTest : public PurgeFixture {
 protected:
  static constexpr int kRowCount = 6000;

  void SetUp() override {
    PurgeFixture::SetUp();
    write_to_all("ALTER TABLE t WITH gc_grace_seconds = 864000");
  }
  // Writes the rows from `first` to before `end` of the partition 'a'.
  void insert_rows(int first, int end, std::string_view options, int step = 1) {
    for (int row = first; row < end;) {
      std::string batch = "BEGIN UNLOGGED BATCH ";
      for (int count = 0; count < 100 && row < end; ++count, row += step) {
        batch += fmt::format("INSERT INTO t (k, c, v) VALUES ('a', {}, '{:0100}') {};", row, row,
                             options);
      }
      write_to_all(batch + "APPLY BATCH");
    }
  }
  void insert_live_row(int row, std::string_view options = "") {
    write_to_all(fmt::format("INSERT INTO t (k, c, v) VALUES ('a', {0}, '{0}') {1}", row, options));
  }
  void flush_all_nodes() {
    for (size_t node = 0; node < kNodeCount; ++node) flush_node(node);
  }
  void expire_rows() {
    advance_clocks(1min);
    advance_horizon("a");
  }
  std::string read_from_disk(size_t node) {
    cluster.evict_cached_rows(node);
    simulation.run_for(1s);
    return read_stored_partition(node, "a");
  }
  double sum_metric(std::string_view name) {
    double sum = 0;
    for (size_t node = 0; node < kNodeCount; ++node) sum += cluster.read_metric(node, name);
    return sum;
  }
  // Returns the dead rows that `query` reads.
  double count_dead_rows(std::string_view query, const std::vector<std::string>& expected_values) {
    const double initial_count = sum_metric("widecore_cql_dead_rows_total");
    EXPECT_EQ(execute_query(0, query, ConsistencyLevel::one).value(), expected_values) << query;
    return sum_metric("widecore_cql_dead_rows_total") - initial_count;
  }
  void expect_no_repairs() {
    select_values("a");
    ASSERT_OK(execute_query(0, "SELECT k FROM t", ConsistencyLevel::all));
    ASSERT_OK(run_round("a"));
    EXPECT_EQ(sum_metric("widecore_coordinator_read_repairs_total"), 0);
    EXPECT_EQ(sum_metric("widecore_repair_differences_total"), 0);
  }
};

TEST_F(DeadDataTest, DropsAnExpiredValueWithoutARoundAfterFourMargins) {
  write_to_all("INSERT INTO t (k, c, v) VALUES ('a', 1, 'secret') USING TTL 5");
  advance_clocks(5 * kMargin);
  compact_node(1);
  EXPECT_THAT(read_from_disk(1), Not(HasSubstr("secret")));
  expect_no_repairs();
}

TEST_F(DeadDataTest, DropsARecentlyExpiredValueOnlyAfterARound) {
  write_to_all("INSERT INTO t (k, c, v) VALUES ('a', 1, 'secret') USING TTL 5");
  advance_clocks(4 * kMargin - 1min);
  compact_node(1);
  EXPECT_THAT(read_stored_partition(1, "a"), HasSubstr("secret"));
  ASSERT_OK(run_round("a"));
  compact_node(1);
  EXPECT_THAT(read_from_disk(1), Not(HasSubstr("secret")));
  expect_no_repairs();
}

// The key of an expired row is purged only after a round.
TEST_F(DeadDataTest, KnownIssueFullReplicaThatMissedAWriteStopsRounds) {
  SimulatedDisk& disk = cluster.get_machine(2).get_disk();
  disk.get_options().capacity_bytes = disk.get_used_bytes() + 1_MiB;
  simulation.run_for(2s);
  ASSERT_OK(execute_query(0, "INSERT INTO t (k, c) VALUES ('a', 1) USING TTL 5"));
  advance_clocks(1h);
  const bool is_round_complete = run_round("a").has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_round_complete), "is_round_complete");
  disk.get_options().capacity_bytes = 1_GiB;
  simulation.run_for(30s);
  EXPECT_OK(run_round("a"));
}

TEST_F(DeadDataTest, DropsExpiredValuesWithoutACommand) {
  insert_rows(0, kRowCount, "USING TTL 5");
  flush_all_nodes();
  const double initial_bytes = sum_metric("widecore_lsm_data_bytes");
  expire_rows();
  simulation.run_for(30s);
  EXPECT_LT(sum_metric("widecore_lsm_data_bytes"), initial_bytes / 3);
  const double written_bytes = sum_metric("widecore_sstable_written_bytes_total");
  simulation.run_for(11min);
  EXPECT_EQ(sum_metric("widecore_sstable_written_bytes_total"), written_bytes);
}

TEST_F(DeadDataTest, ACellWithoutItsValueHidesOlderVersionsAndKeepsItsRank) {
  for (const int row : {1, 2, 3}) insert_live_row(row, "USING TTL 5 AND TIMESTAMP 10");
  expire_rows();
  compact_all_nodes();
  insert_live_row(1, "USING TIMESTAMP 9");
  insert_live_row(2, "USING TIMESTAMP 10");
  insert_live_row(3, "USING TTL 1000 AND TIMESTAMP 10");
  EXPECT_THAT(select_values("a"), ElementsAre("3"));
}

TEST_F(DeadDataTest, ASlowClockNeverSeesARowWithoutItsValue) {
  insert_live_row(1, "USING TTL 5");
  expire_rows();
  compact_all_nodes();
  cluster.evict_cached_rows(0);
  set_clock_error(0, -1h);
  simulation.run_for(1s);
  EXPECT_THAT(select_values("a", 0, ConsistencyLevel::one), IsEmpty());
}

TEST_F(DeadDataTest, AFastClockDropsNoValue) {
  insert_live_row(1, "USING TTL 3600");
  set_clock_error(1, 2h);
  trust_clock(1);
  ASSERT_OK(run_round("a", 1));
  compact_node(1);
  EXPECT_EQ(read_stored_partition(1, "a"), read_stored_partition(0, "a"));
}

TEST_F(DeadDataTest, CompactionRemovesADroppedColumn) {
  write_to_all("ALTER TABLE t ADD (extra text, shared text STATIC)");
  write_to_all("INSERT INTO t (k, c, v, extra, shared) VALUES ('a', 1, 'kept', 'gone', 'gone')");
  compact_all_nodes();
  write_to_all("ALTER TABLE t DROP (extra, shared)");
  write_to_all("ALTER TABLE t ADD extra text");
  write_to_all("UPDATE t SET extra = 'added' WHERE k = 'a' AND c = 1");
  compact_node(1);
  expect_no_repairs();
  const std::string partition = read_from_disk(1);
  EXPECT_THAT(partition, Not(HasSubstr("gone")));
  EXPECT_THAT(partition, HasSubstr("kept"));
  EXPECT_THAT(partition, HasSubstr("added"));
}

// The rows have no values, so that compaction has no reason to merge the runs.
class DeadBlockTest : public DeadDataTest {
 protected:
  static constexpr int kDeadRowCount = 30'000;

  void insert_expiring_rows(int first, int step) {
    for (int row = first; row < kDeadRowCount;) {
      std::string batch = "BEGIN UNLOGGED BATCH ";
      for (int count = 0; count < 250; ++count, row += step) {
        batch += fmt::format("INSERT INTO t (k, c, v) VALUES ('a', {}, '') USING TTL 50;", row);
      }
      write_to_all(batch + "APPLY BATCH");
    }
    flush_all_nodes();
  }
};

TEST_F(DeadBlockTest, SkipsExpiredRowsOfSeveralRunsInBothDirections) {
  insert_expiring_rows(0, 2);
  insert_expiring_rows(1, 2);
  insert_live_row(-1);
  insert_live_row(15'000);
  flush_all_nodes();
  insert_live_row(20'000);
  insert_live_row(kDeadRowCount);
  advance_clocks(1min);
  const std::string query = "SELECT v FROM t WHERE k = 'a'";
  std::vector<std::string> values = {"-1", "15000", "20000", "30000"};
  EXPECT_EQ(count_dead_rows(query, values), kDeadRowCount - 2)
      << "a replica may still lack the expired rows";
  advance_horizon("a");
  // Each live row shares blocks with dead ones.
  constexpr int kMaxDeadRowCount = 1000;
  count_dead_rows(query, values);  // It finds the dead rows in the cache.
  EXPECT_LT(count_dead_rows(query, values), kMaxDeadRowCount);
  std::ranges::reverse(values);
  EXPECT_LT(count_dead_rows(query + " ORDER BY c DESC", values), kMaxDeadRowCount);
  EXPECT_LT(count_dead_rows(query + " AND c > 0 LIMIT 1", {"15000"}), kMaxDeadRowCount);
  expect_no_repairs();
}

TEST_F(DeadBlockTest, SkippedRowsStillHideOlderVersions) {
  insert_live_row(5'000, "USING TIMESTAMP 1");
  flush_all_nodes();
  insert_expiring_rows(0, 1);
  expire_rows();
  EXPECT_THAT(select_values("a"), IsEmpty());
  insert_live_row(10'000, "USING TIMESTAMP 1");
  EXPECT_THAT(select_values("a"), IsEmpty());
  EXPECT_THAT(execute_query(0, "SELECT v FROM t WHERE k = 'a' ORDER BY c DESC").value(), IsEmpty());
  flush_all_nodes();
  EXPECT_THAT(select_values("a"), IsEmpty());
}

// The grace period keeps the timestamp floor below the tombstones.
TEST_F(DeadBlockTest, SkippedTombstonesAboveTheFloorNeedNoRepair) {
  for (int row = 0; row < 4000;) {
    std::string batch = "BEGIN UNLOGGED BATCH ";
    for (int count = 0; count < 250; ++count, ++row) {
      batch += fmt::format("DELETE FROM t WHERE k = 'a' AND c = {};", row);
    }
    write_to_all(batch + "APPLY BATCH");
  }
  const std::string tombstones = read_stored_partition(1, "a");
  expire_rows();
  for (size_t node = 0; node < kNodeCount; ++node) cluster.evict_cached_rows(node);
  simulation.run_for(1s);
  // No read skips a block in which a memtable has entries.
  store_partition(1, "a", tombstones);
  expect_no_repairs();
}

TEST_F(DeadBlockTest, ARebuiltReplicaReceivesTheSkippedRows) {
  insert_expiring_rows(0, 1);
  expire_rows();
  cluster.get_machine(2).cut_power();
  cluster.get_machine(2).get_disk().wipe_contents();
  start_nodes();
  ASSERT_TRUE(simulation.run_until([this] { return cluster.has_recovered(2); }, 2min));
  insert_live_row(10'000, "USING TIMESTAMP 1");
  EXPECT_THAT(select_values("a", 2, ConsistencyLevel::one), IsEmpty());
}

TEST_F(DeadDataTest, SkipsADeletedPartition) {
  insert_rows(0, kRowCount, "");
  compact_all_nodes();
  write_to_all("DELETE FROM t WHERE k = 'a'");
  insert_live_row(kRowCount);
  const auto count_block_reads = [this] {
    return sum_metric("widecore_sstable_disk_reads_total") +
           sum_metric("widecore_sstable_resident_reads_total");
  };
  for (int pass = 0; pass < 2; ++pass) {
    const double initial_count = count_block_reads();
    count_dead_rows("SELECT v FROM t WHERE k = 'a' LIMIT 1 BYPASS CACHE", {"6000"});
    EXPECT_LE(count_block_reads() - initial_count, 2);
    flush_all_nodes();
  }
}

}  // namespace
}  // namespace widecore::replication
