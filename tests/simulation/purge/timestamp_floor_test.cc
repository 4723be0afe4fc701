// No write revives a deleted row, however late it arrives.
#include "runtime/unix_time.h"
#include "simulation/fixtures/purge_fixture.h"

namespace widecore::replication {
namespace {

using server::CoreServices;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class TimestampFloorTest : public PurgeFixture {
 protected:
  void SetUp() override {
    PurgeFixture::SetUp();
    start_time_ = get_time();
  }

  Timestamp get_time() {
    return simulation.run_task(cluster.get_machine(0), get_wall_microseconds);
  }
  Timestamp get_floor(size_t node = 0) {
    return run_on_node(node, [table_id = make_key("a").table_id](CoreServices& services) {
      return services.cluster->get_metadata()->get_schema().timestamp_floors->get_floor(table_id);
    });
  }
  static std::string format_insert(std::string_view key, Timestamp timestamp) {
    return fmt::format("INSERT INTO t (k, c, v) VALUES ('{}', 0, 'value') USING TIMESTAMP {}", key,
                       timestamp);
  }
  void delete_partition(Timestamp timestamp) {
    write_to_all(fmt::format("DELETE FROM t USING TIMESTAMP {} WHERE k = 'a'", timestamp));
  }
  bool try_purge() {
    advance_horizon("a");
    compact_all_nodes();
    return is_purged(0, "a");
  }
  void expect_refusal(std::string_view text, size_t node = 0) {
    const auto result = execute_query(node, text);
    ASSERT_EQ(get_error_code(result), ErrorCode::invalid_argument);
    EXPECT_THAT(result.error().message, HasSubstr("max_write_age_seconds"));
  }

  Timestamp start_time_ = 0;
};

// The parameter is a deletion, with a placeholder for its timestamp.
class DeletionFloorTest : public TimestampFloorTest,
                          public testing::WithParamInterface<std::string_view> {};

TEST_P(DeletionFloorTest, WriteBelowAPurgedDeletionIsRefused) {
  write_to_all(fmt::format(fmt::runtime(GetParam()), start_time_));
  ASSERT_TRUE(try_purge());
  for (size_t node = 0; node < kNodeCount; ++node) {
    expect_refusal(format_insert("a", start_time_), node);
  }
  expect_refusal(
      fmt::format("INSERT INTO t (k, c) VALUES ('a', 0) USING TIMESTAMP {}", start_time_));
  EXPECT_THAT(select_values("a"), IsEmpty());
  write_to_all(format_insert("a", start_time_ + 1));
  EXPECT_THAT(select_values("a"), ElementsAre("value"));
}

TEST_P(DeletionFloorTest, TombstoneWithinTheWriteAgeStaysAndHidesALateWrite) {
  write_to_all("ALTER TABLE t WITH max_write_age_seconds = 86400");
  write_to_all(fmt::format(fmt::runtime(GetParam()), start_time_));
  EXPECT_FALSE(try_purge());
  write_to_all(fmt::format("UPDATE t USING TIMESTAMP {} SET v = 'value' WHERE k = 'a' AND c = 0",
                           start_time_));
  EXPECT_THAT(select_values("a"), IsEmpty());
  EXPECT_FALSE(try_purge());
  EXPECT_THAT(read_stored_partition(0, "a"), Not(HasSubstr("value")));
  advance_clocks(24h);
  EXPECT_TRUE(try_purge());
}

INSTANTIATE_TEST_SUITE_P(
    Deletions, DeletionFloorTest,
    testing::Values("DELETE FROM t USING TIMESTAMP {} WHERE k = 'a'",
                    "DELETE FROM t USING TIMESTAMP {} WHERE k = 'a' AND c = 0",
                    "DELETE FROM t USING TIMESTAMP {} WHERE k = 'a' AND c < 9",
                    "UPDATE t USING TIMESTAMP {} SET v = null WHERE k = 'a' AND c = 0"));

TEST_F(TimestampFloorTest, RefreshWithTheTimestampOfMidnightSucceedsThreeHoursLater) {
  write_to_all("DROP TABLE t");
  write_to_all(
      "CREATE TABLE t (k text, c int, v text, w text, s set<int>, PRIMARY KEY (k, c)) "
      "WITH gc_grace_seconds = 0 AND default_time_to_live = 7200");
  delete_partition(get_time());
  advance_clocks(11 * 24h);
  ASSERT_TRUE(try_purge());
  const Timestamp midnight = get_time();
  write_to_all("INSERT INTO t (k, c, v) VALUES ('a', 9, 'expires')");
  advance_clocks(1h);
  write_to_all("DELETE FROM t WHERE k = 'a' AND c = 0");
  advance_clocks(2h);
  for (const int row : {1, 0, 2}) {
    EXPECT_FALSE(try_purge());
    write_to_all(
        fmt::format("INSERT INTO t (k, c, v, w, s) VALUES ('a', {0}, 'row{0}', null, {{1}}) USING "
                    "TIMESTAMP {1}",
                    row, midnight));
  }
  EXPECT_THAT(select_values("a"), ElementsAre("row1", "row2"));
}

TEST_F(TimestampFloorTest, ExpiredCellsAndTombstonesWithinTheGracePeriodRaiseNoFloor) {
  write_to_all("ALTER TABLE t WITH gc_grace_seconds = 86400");
  write_to_all("INSERT INTO t (k, c, v) VALUES ('a', 0, 'expires') USING TTL 1");
  simulation.run_for(3s);
  ASSERT_FALSE(try_purge());
  delete_partition(start_time_);
  ASSERT_FALSE(try_purge());
  write_to_all(format_insert("b", 1));
  EXPECT_THAT(select_values("b"), ElementsAre("value"));
}

TEST_F(TimestampFloorTest, ExpiredCellWithAVersionNumberRaisesNoFloor) {
  write_to_all("INSERT INTO t (k, c, v) VALUES ('a', 0, 'x') USING TTL 1 AND TIMESTAMP 1000");
  simulation.run_for(3s);
  ASSERT_FALSE(try_purge());
  for (const char* key : {"a", "b"}) write_to_all(format_insert(key, 1));
  EXPECT_THAT(select_values("a"), IsEmpty());
  EXPECT_THAT(select_values("b"), ElementsAre("value"));
}

TEST_F(TimestampFloorTest, ExpiredCellWithATimestampInSecondsIsPurged) {
  write_to_all("INSERT INTO t (k, c, v) VALUES ('a', 0, 'x') USING TTL 1 AND TIMESTAMP 1700000000");
  simulation.run_for(3s);
  EXPECT_TRUE(try_purge());
}

TEST_F(TimestampFloorTest, WriteAgeAppliesToTimestampsInMilliseconds) {
  write_to_all("ALTER TABLE t WITH max_write_age_seconds = 86400");
  const Timestamp now_ms = get_time() / 1000;
  write_to_all(format_insert("a", now_ms) + " AND TTL 1");
  simulation.run_for(3s);
  EXPECT_FALSE(try_purge());
  write_to_all(format_insert("b", now_ms - 3'600'000));
  EXPECT_THAT(select_values("b"), ElementsAre("value"));
}

// The parameter divides a time in microseconds to give a timestamp in another unit.
class StrayTimestampTest : public TimestampFloorTest, public testing::WithParamInterface<int64_t> {
 protected:
  void insert_lasting_row(int row, Timestamp timestamp) {
    write_to_all(fmt::format(
        "INSERT INTO t (k, c, v) VALUES ('a', {}, 'x') USING TTL 86400 AND TIMESTAMP {}", row,
        timestamp));
  }
};

TEST_P(StrayTimestampTest, DoesNotRefuseTheTimestampsThatFollowedIt) {
  write_to_all(format_insert("a", get_time()) + " AND TTL 1");
  for (int row = 1; row <= 5; ++row) insert_lasting_row(row, get_time() / GetParam());
  simulation.run_for(3s);
  try_purge();
  write_to_all(format_insert("b", get_time() / GetParam()));
  EXPECT_THAT(select_values("b"), ElementsAre("value"));
}

TEST_P(StrayTimestampTest, DoesNotCountForTheDeletionsOfTheSameSecond) {
  write_to_all("DELETE FROM t WHERE k = 'a' AND c = 0");
  for (int row = 1; row <= 20; ++row) {
    write_to_all(fmt::format("DELETE FROM t USING TIMESTAMP {} WHERE k = 'a' AND c = {}",
                             get_time() / GetParam(), row));
  }
  simulation.run_for(3s);
  try_purge();
  write_to_all(format_insert("b", get_time() / GetParam() + 1));
  EXPECT_THAT(select_values("b"), ElementsAre("value"));
}

TEST_P(StrayTimestampTest, InACoarserUnitDoesNotStopPurging) {
  insert_lasting_row(0, get_time() / GetParam());
  for (int row = 1; row <= 20; ++row) {
    write_to_all(fmt::format("DELETE FROM t WHERE k = 'a' AND c = {}", row));
  }
  simulation.run_for(3s);
  try_purge();
  EXPECT_GE(get_floor(), start_time_);
}

INSTANTIATE_TEST_SUITE_P(Units, StrayTimestampTest,
                         testing::Values(1'000, 1'000'000, 1'000'000'000'000));

// The parameter divides a time in microseconds to give one in milliseconds or seconds.
class CoarseUnitTest : public StrayTimestampTest {
 protected:
  void delete_with_default_timestamp() {
    write_to_all("DELETE FROM t WHERE k = 'a' AND c = 0");
    simulation.run_for(2s);
  }
};

TEST_P(CoarseUnitTest, OnlyDeletionInAFinerUnitDoesNotRefuseLaterWrites) {
  delete_with_default_timestamp();
  write_to_all(fmt::format("INSERT INTO t (k, c, v) VALUES ('a', 1, 'x') USING TIMESTAMP {}",
                           get_time() / GetParam()));
  try_purge();
  write_to_all(format_insert("b", get_time() / GetParam()));
  EXPECT_THAT(select_values("b"), ElementsAre("value"));
}

TEST_P(CoarseUnitTest, UnflushedLaterWriteKeepsItsUnit) {
  delete_with_default_timestamp();
  for (size_t node = 0; node < kNodeCount; ++node) flush_node(node);
  write_to_all(fmt::format("INSERT INTO t (k, c, v) VALUES ('a', 1, 'x') USING TIMESTAMP {}",
                           get_time() / GetParam()));
  advance_clocks(2 * kMargin + 1s);
  ASSERT_OK(run_round("a"));
  for (size_t node = 0; node < kNodeCount; ++node) {
    std::ignore = run_on_node(node, [](CoreServices& services) {
      return services.purge->get_floor_service().raise_floors();
    });
  }
  write_to_all(format_insert("b", get_time() / GetParam()));
}

// Partition c is on another core than the deletion.
TEST_P(CoarseUnitTest, KnownIssueLaterWriteOnAnotherCoreDoesNotKeepItsUnit) {
  delete_with_default_timestamp();
  write_to_all(format_insert("c", get_time() / GetParam()));
  ASSERT_TRUE(try_purge());
  expect_refusal(format_insert("b", get_time() / GetParam()));
}

TEST_P(CoarseUnitTest, StrayDeletionThatOutlivesTheOthersDoesNotRefuseLaterWrites) {
  delete_with_default_timestamp();
  for (int row = 1; row <= 20; ++row) {
    write_to_all(fmt::format("DELETE FROM t USING TIMESTAMP {} WHERE k = 'a' AND c = {}",
                             get_time() / GetParam(), row));
  }
  for (int round = 0; round < 3; ++round) try_purge();
  EXPECT_GE(get_floor(), start_time_ / GetParam());
  write_to_all(format_insert("b", get_time() / GetParam()));
  EXPECT_THAT(select_values("b"), ElementsAre("value"));
}

TEST_P(CoarseUnitTest, TableThatChangesToMicrosecondsIsPurged) {
  write_to_all(format_insert("b", get_time() / GetParam()));
  write_to_all(format_insert("c", 5 * get_time() / GetParam()));
  delete_with_default_timestamp();
  EXPECT_TRUE(try_purge());
}

INSTANTIATE_TEST_SUITE_P(Units, CoarseUnitTest, testing::Values(1'000, 1'000'000));

TEST_F(TimestampFloorTest, DeletionBelowTheFloorIsAccepted) {
  write_to_all(format_insert("b", 1));
  delete_partition(start_time_);
  ASSERT_TRUE(try_purge());
  write_to_all("DELETE FROM t USING TIMESTAMP 2 WHERE k = 'b'");
  EXPECT_THAT(select_values("b"), IsEmpty());
}

TEST_F(TimestampFloorTest, BatchWithOneLateValueIsAppliedNowhere) {
  delete_partition(start_time_);
  ASSERT_TRUE(try_purge());
  for (const std::string_view kind : {"", "UNLOGGED"}) {
    expect_refusal(fmt::format("BEGIN {} BATCH {}; {} APPLY BATCH", kind,
                               format_insert("b", get_time()), format_insert("a", start_time_)));
  }
  simulation.run_for(30s);
  EXPECT_THAT(select_values("a"), IsEmpty());
  EXPECT_THAT(select_values("b"), IsEmpty());
}

TEST_F(TimestampFloorTest, FloorSurvivesARestartButNotATruncation) {
  delete_partition(start_time_);
  ASSERT_TRUE(try_purge());
  for (size_t node = 0; node < kNodeCount; ++node) cluster.get_machine(node).cut_power();
  start_nodes();
  expect_refusal(format_insert("a", start_time_));
  write_to_all("TRUNCATE t");
  write_to_all(format_insert("a", start_time_));
}

TEST_F(TimestampFloorTest, HoldKeepsTheFloorFromRising) {
  delete_partition(start_time_);
  ASSERT_OK(run_on_node(0, [table_id = make_key("a").table_id](CoreServices& services) {
    return services.purge->suspend_purging({table_id});
  }));
  EXPECT_FALSE(try_purge());
  write_to_all(format_insert("b", 1));
}

// The collection of the floors waits for node 2.
TEST_F(TimestampFloorTest, FloorOfAnEarlierWriteAgeIsNotCommitted) {
  delete_partition(start_time_);
  advance_clocks(2 * kMargin + 1s);
  ASSERT_OK(run_round("a"));
  for (size_t node = 0; node < kNodeCount; ++node) flush_node(node);
  simulation.set_link_delay(cluster.get_machine(2), cluster.get_machine(0), 900ms);
  std::optional<Result<>> status;
  cluster.get_machine(0).spawn_task([&]() -> Task<> {
    status = co_await cluster.get_node(0).get_services().purge->get_floor_service().raise_floors();
  });
  simulation.run_for(10ms);
  ASSERT_OK(execute_query(1, "ALTER TABLE t WITH max_write_age_seconds = 2147483647"));
  ASSERT_TRUE(simulation.run_until([&] { return status.has_value(); }, 1min));
  EXPECT_EQ(get_error_code(*status), ErrorCode::conflict);
  EXPECT_EQ(get_floor(), kMissingTimestamp);
}

TEST_F(TimestampFloorTest, ReplicaThatMissedTheRaiseDelaysThePurge) {
  delete_partition(start_time_);
  advance_clocks(2 * kMargin + 1s);
  ASSERT_OK(run_round("a"));
  cluster.isolate_node(2);
  simulation.run_for(20s);
  ASSERT_TRUE(raise_floors());
  simulation.run_for(3 * kMargin + 5s);
  ASSERT_OK(execute_query(2, format_insert("a", start_time_), ConsistencyLevel::one));
  compact_all_nodes();
  EXPECT_FALSE(is_purged(0, "a"));
  cluster.end_isolations();
  simulation.run_for(30s);
  // The write is on all replicas, but a repetition of its replay is not fenced yet.
  ASSERT_EQ(get_floor(2), start_time_);
  ASSERT_OK(run_round("a"));
  compact_all_nodes();
  EXPECT_FALSE(is_purged(0, "a"));
  EXPECT_TRUE(try_purge());
  EXPECT_THAT(select_values("a"), IsEmpty());
}

TEST_F(TimestampFloorTest, ReplicasRefuseAWriteThatWasCheckedAgainstAnEarlierFloor) {
  write_to_all(format_insert("a", start_time_));
  const std::string partition = read_stored_partition(0, "a");
  const MetadataEpoch epoch = run_on_node(
      0, [](CoreServices& services) { return services.cluster->get_metadata()->get_epoch(); });
  delete_partition(start_time_);
  ASSERT_TRUE(try_purge());
  const Mutation mutation{make_key("a"), partition};
  const Result<> status = run_on_owner(0, "a", [&](CoreServices& services) {
    return services.coordinator->write(*services.cluster->get_metadata()->find_replica_map("ks"),
                                       mutation,
                                       {.consistency = ConsistencyLevel::one,
                                        .deadline = get_monotonic_time() + 1s,
                                        .creation_time = get_wall_seconds(),
                                        .schema_epoch = epoch});
  });
  EXPECT_EQ(get_error_code(status), ErrorCode::stale_metadata);
  simulation.run_for(5s);
  EXPECT_THAT(select_values("a"), IsEmpty());
}

TEST_F(TimestampFloorTest, ReplicaWithADiskFromBeforeTheRaiseStoresNoLateWrite) {
  SimulatedMachine& machine = cluster.get_machine(2);
  simulation.run_for(5s);
  const SimulatedDisk::Snapshot old_disk = machine.get_disk().take_snapshot();
  delete_partition(start_time_);
  ASSERT_TRUE(try_purge());
  machine.cut_power();
  machine.get_disk().restore_snapshot(old_disk);
  cluster.isolate_node(2);
  cluster.start_node(2);
  ASSERT_TRUE(simulation.run_until([&] { return cluster.is_serving(2); }, 5min));
  ASSERT_OK(run_on_node(
      2, [](CoreServices& services) { return services.purge->get_clock().confirm_wall_clock(); }));
  EXPECT_FALSE(execute_query(2, format_insert("a", start_time_), ConsistencyLevel::one));
  EXPECT_OK(execute_query(2, format_insert("b", get_time()), ConsistencyLevel::one));
  cluster.end_isolations();
  simulation.run_for(2min);
  EXPECT_THAT(select_values("a"), IsEmpty());
  EXPECT_THAT(select_values("b"), ElementsAre("value"));
}

// The parameters are whether the position file survives, and whether node 1 stays reachable.
class LoweredWriteAgeTest : public TimestampFloorTest,
                            public testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(LoweredWriteAgeTest, ReplicaWithADiskFromBeforeTheChangeStoresNoLateWrite) {
  const auto [keeps_position_file, reaches_peer] = GetParam();
  write_to_all("ALTER TABLE t WITH max_write_age_seconds = 864000");
  SimulatedMachine& machine = cluster.get_machine(2);
  simulation.run_for(5s);
  const SimulatedDisk::Snapshot old_disk = machine.get_disk().take_snapshot();
  write_to_all("ALTER TABLE t WITH max_write_age_seconds = 0");
  delete_partition(start_time_);
  ASSERT_TRUE(try_purge());
  keeps_position_file ? machine.kill_process() : machine.cut_power();
  machine.get_disk().restore_snapshot(old_disk);
  cluster.isolate_node(reaches_peer ? 0 : 2);
  cluster.start_node(2);
  ASSERT_TRUE(simulation.run_until([&] { return cluster.is_serving(2); }, 5min));
  ASSERT_OK(run_on_node(
      2, [](CoreServices& services) { return services.purge->get_clock().confirm_wall_clock(); }));
  const std::string insert = format_insert("a", start_time_);
  // The attempts cover each stage of the recovery.
  for (int attempt = 0; attempt < 100; ++attempt) {
    ASSERT_FALSE(execute_query(2, insert, ConsistencyLevel::one)) << "attempt " << attempt;
    simulation.run_for(attempt * 10ms);
  }
  EXPECT_FALSE(execute_query(
      2, fmt::format("BEGIN BATCH {}; {} APPLY BATCH", insert, format_insert("b", start_time_)),
      ConsistencyLevel::one));
  cluster.end_isolations();
  simulation.run_for(2min);
  EXPECT_THAT(select_values("a"), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Restarts, LoweredWriteAgeTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(TimestampFloorTest, RebuiltReplicaGetsTheTombstonesAboveTheFloor) {
  write_to_all("ALTER TABLE t WITH max_write_age_seconds = 86400");
  delete_partition(start_time_);
  ASSERT_FALSE(try_purge());
  cluster.get_machine(2).cut_power();
  cluster.get_machine(2).get_disk().restore_snapshot(
      cluster.get_client_machine().get_disk().take_snapshot());
  start_nodes();
  simulation.run_for(1min);
  EXPECT_EQ(read_stored_partition(2, "a"), read_stored_partition(0, "a"));
}

TEST_F(TimestampFloorTest, FloorRisesAtMostTenTimesInTheWriteAge) {
  write_to_all("ALTER TABLE t WITH max_write_age_seconds = 864000");
  std::set<Timestamp> floors;
  for (Timestamp timestamp = 1; timestamp <= 4; ++timestamp) {
    delete_partition(timestamp);
    advance_horizon("a");
    floors.insert(get_floor());
  }
  EXPECT_LE(floors.size(), 2U);
  advance_clocks(24h);
  EXPECT_TRUE(try_purge());
  EXPECT_EQ(get_floor(), 4);
}

TEST_F(TimestampFloorTest, TombstoneIsPurgedWithoutACommand) {
  delete_partition(start_time_);
  flush_node(0);
  for (int minute = 0; minute < 60 && !is_purged(0, "a"); ++minute) simulation.run_for(1min);
  EXPECT_TRUE(is_purged(0, "a"));
  expect_refusal(format_insert("a", start_time_));
}

TEST_F(TimestampFloorTest, ResetLowersAFloorThatFastClocksHaveRaised) {
  advance_clocks(24h);
  delete_partition(get_time());
  ASSERT_TRUE(try_purge());
  advance_clocks(-24h);
  ASSERT_OK(run_on_node(0, [](CoreServices& services) { return services.purge->reset_cutoffs(); }));
  write_to_all(format_insert("a", get_time()));
  EXPECT_THAT(select_values("a"), ElementsAre("value"));
}

}  // namespace
}  // namespace widecore::replication
