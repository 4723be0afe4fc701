#include "runtime/unix_time.h"
#include "server/data_directory.h"
#include "simulation/fixtures/purge_fixture.h"
#include "storage/store.h"

namespace widecore::replication {
namespace {

using server::CoreServices;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class PurgeRoundTest : public PurgeFixture {
 protected:
  void insert_row(std::string_view key) {
    write_to_all(fmt::format("INSERT INTO t (k, c, v) VALUES ('{}', 1, 'old')", key));
  }
  void delete_row(std::string_view key) {
    write_to_all(fmt::format("DELETE FROM t WHERE k = '{}' AND c = 1", key));
  }
  void expect_purged_everywhere(std::string_view key) {
    EXPECT_THAT(select_values(key), IsEmpty()) << key;
    for (size_t node = 0; node < kNodeCount; ++node)
      EXPECT_TRUE(is_purged(node, key)) << key << " on " << node;
  }
  int64_t get_time_us() {
    return run_on_node(0, [](CoreServices&) { return get_wall_microseconds(); });
  }
  void restart_node(size_t node) {
    cluster.get_machine(node).cut_power();
    start_nodes();
  }
};

TEST_F(PurgeRoundTest, PurgesEachKindOfDeletionOnlyAfterRound) {
  for (const std::string_view deletion :
       {"DELETE FROM t WHERE k = 'a'", "DELETE FROM t WHERE k = 'a' AND c = 1",
        "DELETE FROM t WHERE k = 'a' AND c > 0", "DELETE v FROM t WHERE k = 'a' AND c = 1",
        "UPDATE t USING TTL 5 SET v = 'new' WHERE k = 'a' AND c = 1"}) {
    SCOPED_TRACE(deletion);
    write_to_all("UPDATE t SET v = 'old' WHERE k = 'a' AND c = 1");
    compact_all_nodes();
    write_to_all(deletion);
    ASSERT_OK(run_round("a"));
    advance_clocks(1h);
    compact_all_nodes();
    EXPECT_FALSE(is_purged(0, "a"));
    advance_horizon("a");
    compact_all_nodes();
    expect_purged_everywhere("a");
  }
}

TEST_F(PurgeRoundTest, KeepsTombstoneForGracePeriod) {
  write_to_all("ALTER TABLE t WITH gc_grace_seconds = 3600");
  delete_row("a");
  advance_horizon("a");
  compact_all_nodes();
  write_to_all("INSERT INTO t (k, c, v) VALUES ('a', 1, 'backfill') USING TIMESTAMP 1");
  EXPECT_THAT(select_values("a"), IsEmpty());
  advance_clocks(1h);
  advance_horizon("a");
  compact_all_nodes();
  expect_purged_everywhere("a");
}

TEST_F(PurgeRoundTest, ReadRepairDoesNotRestorePurgedTombstone) {
  write_to_all("INSERT INTO t (k, c, v) VALUES ('a', 2, 'live')");
  delete_row("a");
  advance_horizon("a");
  compact_node(1);
  const std::string purged = read_stored_partition(1, "a");
  ASSERT_NE(purged, read_stored_partition(0, "a"));
  EXPECT_THAT(select_values("a"), ElementsAre("live"));
  EXPECT_THAT(execute_query(0, "SELECT v FROM t", ConsistencyLevel::all).value(),
              ElementsAre("live"));
  ASSERT_OK(run_round("a"));
  EXPECT_EQ(read_stored_partition(1, "a"), purged);
}

TEST_F(PurgeRoundTest, LongAbsenceDelaysPurgeAndResurrectsNothing) {
  insert_row("a");
  cluster.get_machine(2).cut_power();
  ASSERT_OK(execute_query(0, "DELETE FROM t WHERE k = 'a'"));
  advance_clocks(365 * 24h);
  EXPECT_FALSE(run_round("a"));
  simulation.run_for(2min);
  for (const size_t node : {0, 1}) {
    compact_node(node);
    EXPECT_FALSE(is_purged(node, "a"));
  }
  // The automatic repair is overdue, and completes the round by itself.
  start_nodes();
  simulation.run_for(2min);
  EXPECT_GT(get_range_state(0, "a").horizon.time, get_time_us() / 1'000'000 - 3600);
  // The timestamp floor is raised and confirmed.
  simulation.run_for(5 * kMargin);
  compact_all_nodes();
  expect_purged_everywhere("a");
}

// Only node 1 has the tombstone, and no catch-up knows of it.
TEST_F(PurgeRoundTest, FailureAtAnyStepNeverPurgesUnrepairedTombstone) {
  size_t failure_count = 0;
  size_t success_count = 0;
  // The floor is already above the tombstones below, so only the horizon delays their purge.
  write_to_all("INSERT INTO t (k, c, v) VALUES ('row', 1, 'old') USING TIMESTAMP 1");
  const std::string row = read_stored_partition(0, "row");
  delete_row("row");
  advance_horizon("row");
  simulation.run_for(kMargin);
  for (Duration delay = 50us; delay < 5s; delay = delay * 3 / 2) {
    // A round that relies on delivery cursors is valid only for writes that catch-up knows of.
    // None runs within half of the margin after a start.
    for (const size_t node : {0, 1, 2}) restart_node(node);
    const std::string key = fmt::format("key{}", delay.count());
    for (size_t node = 0; node < kNodeCount; ++node) store_partition(node, key, row);
    write_to_all("DELETE FROM t USING TIMESTAMP 2 WHERE k = 'template' AND c = 1");
    store_partition(1, key, read_stored_partition(1, "template"));
    const int64_t deletion_time = get_time_us() / 1'000'000;
    advance_clocks(1h);
    std::optional<Result<>> outcome;
    cluster.get_machine(0).spawn_task([&]() -> Task<> { outcome = co_await lead_round(0, key); });
    simulation.run_for(delay);
    cluster.get_machine(2).cut_power();
    ASSERT_TRUE(simulation.run_until([&] { return outcome.has_value(); }, 5min));
    ++(*outcome ? success_count : failure_count);
    compact_node(1);
    const bool has_horizon = get_range_state(1, key).horizon.time > deletion_time;
    EXPECT_EQ(is_purged(1, key), has_horizon) << key;
    start_nodes();
    for (size_t node = 0; node < kNodeCount; ++node) {
      ASSERT_EQ(cluster.read_metric(node, "widecore_purge_delivery_rounds_total"), 0) << key;
    }
    if (has_horizon) EXPECT_GT(get_range_state(2, key).min_replay_time, deletion_time) << key;
    EXPECT_THAT(select_values(key), IsEmpty()) << key;
  }
  EXPECT_GT(failure_count, 10U);
  EXPECT_GT(success_count, 0U);
}

TEST_F(PurgeRoundTest, RestartOfReplicaFailsRound) {
  const Token token = compute_token("a");
  const convergence::PurgeRound round = run_on_node(0, [&](CoreServices& services) {
                                          return services.purge->begin_round(token, token);
                                        }).value();
  restart_node(2);
  EXPECT_EQ(get_error_code(run_on_node(
                0, [&](CoreServices& services) { return services.purge->complete_round(round); })),
            ErrorCode::conflict);
  for (size_t node = 0; node < kNodeCount; ++node)
    EXPECT_EQ(get_range_state(node, "a").horizon.time, 0U);
}

TEST_F(PurgeRoundTest, RefusesDelayedCopyAlsoAfterRestartAndDamage) {
  insert_row("a");
  const std::string old_partition = read_stored_partition(0, "a");
  const Mutation old_copy{make_key("a"), old_partition};
  const MutationStamp stamp{.source = MutationSource::read_repair,
                            .purge_epoch = get_range_state(0, "a").epoch};
  delete_row("a");
  advance_horizon("a");
  compact_all_nodes();
  const auto deliver_copy = [&] {
    return get_error_code(run_on_owner(2, "a", [&](CoreServices& services) {
      return services.coordinator->store_repaired_mutation(old_copy, stamp);
    }));
  };
  EXPECT_EQ(deliver_copy(), ErrorCode::conflict);
  restart_node(2);
  EXPECT_EQ(deliver_copy(), ErrorCode::conflict);
  cluster.get_machine(2).get_disk().corrupt_byte(
      server::get_purge_state_path(std::string(simulation::SimulatedCluster::kDataDirectory)), 20);
  restart_node(2);
  EXPECT_EQ(deliver_copy(), ErrorCode::conflict);
  expect_purged_everywhere("a");
}

TEST_F(PurgeRoundTest, RefusesCoordinatorWithSlowClock) {
  ASSERT_OK(run_round("a"));
  set_clock_error(1, -kMargin + 5s);
  EXPECT_OK(execute_query(1, "DELETE FROM t WHERE k = 'a'"));
  set_clock_error(1, -kMargin - 1min);
  const auto refused = execute_query(1, "DELETE FROM t WHERE k = 'a'");
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("purge_margin"));
}

TEST_F(PurgeRoundTest, LeaderWithFastClockNeitherPurgesEarlyNorBlocksWrites) {
  write_to_all("INSERT INTO t (k, c, v) VALUES ('a', 1, 'live') USING TTL 3600");
  set_clock_error(1, 10h);
  ASSERT_OK(run_round("a", 1));
  compact_all_nodes();
  set_clock_error(1, 0s);
  EXPECT_THAT(select_values("a", 1, ConsistencyLevel::one), ElementsAre("live"));
  insert_row("a");
}

TEST_F(PurgeRoundTest, PowerLossDuringPurgeResurrectsNothing) {
  write_to_all("CREATE TABLE idle (k int PRIMARY KEY)");
  for (Duration delay = 100us; delay < 50ms; delay = delay * 3 / 2) {
    // The idle table's write shares a log segment with the row.
    write_to_all("INSERT INTO idle (k) VALUES (1)");
    insert_row("a");
    flush_node(1);
    delete_row("a");
    flush_node(1);
    advance_horizon("a");
    cluster.spawn_on_cores(1, [](CoreServices& services) -> Task<> {
      EXPECT_OK(co_await services.store->compact_sstables());
    });
    simulation.run_for(delay);
    restart_node(1);
    ASSERT_THAT(select_values("a"), IsEmpty()) << delay.count();
  }
  EXPECT_TRUE(is_purged(1, "a"));
}

TEST_F(PurgeRoundTest, PurgeableTombstoneStillCoversOlderRowInMemory) {
  delete_row("a");
  compact_all_nodes();
  write_to_all("INSERT INTO t (k, c, v) VALUES ('a', 1, 'older') USING TIMESTAMP 1");
  advance_horizon("a");
  for (size_t step = 0; step < 2 * kNodeCount; ++step) {
    simulation.run_for(10s);  // Background compaction looks for purgeable data.
    for (size_t node = 0; node < kNodeCount; ++node) {
      EXPECT_THAT(select_values("a", node, ConsistencyLevel::one), IsEmpty());
    }
    step < kNodeCount ? flush_node(step) : compact_node(step - kNodeCount);
  }
  expect_purged_everywhere("a");
}

// A deletion beats an expiring value, which beats a permanent one, which beats a smaller one.
TEST_F(PurgeRoundTest, EqualTimestampsResolveAlikeInEveryOrder) {
  std::vector<std::string> writes = {"DELETE v FROM t USING TIMESTAMP 7 WHERE k = '{}' AND c = 3"};
  for (const std::string_view change : {"SET v = 'x'", "SET v = 'y'"}) {
    writes.push_back(
        fmt::format("UPDATE t USING TIMESTAMP 7 {} WHERE k = '{{}}' AND c IN (1, 2, 3)", change));
  }
  writes.emplace_back(
      "UPDATE t USING TIMESTAMP 7 AND TTL 60 SET v = 'expiring' WHERE k = '{}' AND c IN (2, 3)");
  std::ranges::sort(writes);
  std::vector<std::string> keys;
  do {
    keys.push_back(fmt::format("key{}", keys.size()));
    for (const std::string& write : writes) {
      write_to_all(fmt::format(fmt::runtime(write), keys.back()));
      flush_node(simulation.get_random().draw_below(kNodeCount));
    }
  } while (std::ranges::next_permutation(writes).found);
  const auto expect_values = [&](const std::vector<std::string>& expected) {
    for (const std::string& key : keys) {
      for (size_t node = 0; node < kNodeCount; ++node) {
        EXPECT_EQ(select_values(key, node, ConsistencyLevel::one), expected) << key;
      }
    }
  };
  expect_values({"y", "expiring"});
  advance_clocks(2min);
  expect_values({"y"});
  for (const std::string& key : keys) advance_horizon(key);
  compact_all_nodes();
  expect_values({"y"});
}

TEST_F(PurgeRoundTest, RefusesTimestampInNanoseconds) {
  const int64_t now_us = get_time_us();
  EXPECT_EQ(get_error_code(execute_query(
                0, fmt::format("DELETE FROM t USING TIMESTAMP {} WHERE k = 'a'", now_us * 1000))),
            ErrorCode::invalid_argument);
  insert_row("a");
  EXPECT_THAT(select_values("a"), ElementsAre("old"));
}

TEST_F(PurgeRoundTest, DiskFromBeforePurgeIsRebuiltAndNotMerged) {
  insert_row("a");
  SimulatedMachine& machine = cluster.get_machine(2);
  const SimulatedDisk::Snapshot old_disk = machine.get_disk().take_snapshot();
  delete_row("a");
  advance_horizon("a");
  compact_all_nodes();
  machine.cut_power();
  machine.get_disk().restore_snapshot(old_disk);
  start_nodes();
  simulation.run_for(1min);
  ASSERT_OK(run_round("a"));
  expect_purged_everywhere("a");
}

TEST_F(PurgeRoundTest, LossOfTombstoneThatPeersPurgedResurrectsNothing) {
  SimulatedMachine& machine = cluster.get_machine(2);
  insert_row("a");
  flush_node(2);
  const std::vector<std::string> old_files = machine.get_disk().list_files();
  delete_row("a");
  flush_node(2);
  advance_horizon("a");
  machine.cut_power();
  compact_node(0);
  compact_node(1);
  ASSERT_TRUE(is_purged(0, "a"));
  std::vector<std::string> new_sstables;
  std::ranges::set_difference(machine.get_disk().list_files(), old_files,
                              std::back_inserter(new_sstables));
  std::erase_if(new_sstables, [](const std::string& path) { return !path.ends_with(".sst"); });
  ASSERT_EQ(new_sstables.size(), 1U);
  machine.get_disk().remove_file(new_sstables[0]);
  start_nodes();
  simulation.run_for(1min);
  ASSERT_OK(run_round("a"));
  expect_purged_everywhere("a");
}

}  // namespace
}  // namespace widecore::replication
