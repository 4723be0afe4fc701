// Clocks that are wrong by more than the purge margin, also across restarts.
#include <gtest/gtest-spi.h>

#include "backup/dropped_tables.h"
#include "cluster/clock/clock_gate.h"
#include "convergence/recovery/recovery_service.h"
#include "cql/query_processor.h"
#include "runtime/unix_time.h"
#include "server/admin/admin_command.h"
#include "server/admin/health.h"
#include "server/data_directory.h"
#include "simulation/fixtures/purge_fixture.h"

namespace widecore::replication {
namespace {

using server::CoreServices;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kInsert = "INSERT INTO t (k, c, v) VALUES ('a', 0, 'live')";

class WrongClockTest : public PurgeFixture {
 protected:
  void restart_nodes(std::initializer_list<size_t> nodes, Duration clock_error) {
    for (const size_t node : nodes) {
      cluster.get_machine(node).kill_process();
      set_clock_error(node, clock_error);
    }
    start_nodes();
  }
  void step_all_clocks(Duration clock_error) {
    for (size_t node = 0; node < kNodeCount; ++node) set_clock_error(node, clock_error);
    simulation.run_for(3s);
  }
  // The nodes are paused for most of that time, which their monotonic clocks count.
  void advance_days(int day_count) {
    for (int day = 0; day < day_count; ++day) {
      for (size_t node = 0; node < kNodeCount; ++node) cluster.get_machine(node).pause_process();
      simulation.run_for(24h);
      for (size_t node = 0; node < kNodeCount; ++node) cluster.get_machine(node).resume_process();
      simulation.run_for(1min);
    }
  }
  // Makes `node` replay its whole commit log to peers that have forgotten its writes.
  void replay_whole_log(size_t node) {
    restart_nodes({(node + 1) % kNodeCount}, 0s);
    restart_nodes({(node + 2) % kNodeCount}, 0s);
    cluster.get_machine(node).kill_process();
    cluster.get_machine(node).get_disk().corrupt_byte(
        server::get_store_directory(std::string(simulation::SimulatedCluster::kDataDirectory), 0) +
            "/catch_up_cursors",
        20);
    start_nodes();
  }
  Duration measure_horizon_age(size_t node) {
    const int64_t now = run_on_node(node, [](CoreServices&) { return get_wall_seconds(); });
    return (now - get_range_state(node, "a").horizon.time) * 1s;
  }
  Duration measure_purge_time_lag(size_t node) {
    return run_on_node(node, [](CoreServices& services) {
      return (int64_t{get_wall_seconds()} - services.clock->get_purge_seconds()) * 1s;
    });
  }
  // Purges by the present clocks, corrects them, and counts the values of the key "a".
  size_t count_values_after_purge() {
    simulation.run_for(35s);
    EXPECT_OK(run_round("a"));
    compact_all_nodes();
    step_all_clocks(0s);
    const auto values = execute_query(0, "SELECT v FROM t WHERE k = 'a'", ConsistencyLevel::all);
    EXPECT_OK(values);
    return values ? values->size() : 0;
  }
  void damage_purge_time(size_t node) {
    cluster.get_machine(node).kill_process();
    cluster.get_machine(node).get_disk().corrupt_byte(
        server::get_clock_state_path(std::string(simulation::SimulatedCluster::kDataDirectory)),
        14);
  }
  Result<server::Json> confirm_clock(size_t node) {
    server::AdminCall call{.node = cluster.get_node(node)};
    return run_on_node(
        node, [&](CoreServices&) { return server::make_confirm_clock_command().execute(call); });
  }
  Result<bool> reset_cutoffs() {
    return run_on_node(0, [](CoreServices& services) { return services.purge->reset_cutoffs(); });
  }
  std::vector<std::string> list_problems(size_t node) {
    return run_on_node(node,
                       [&](CoreServices&) { return server::assess_health(cluster.get_node(node)); })
        .problems;
  }
};

class FastFounderClockTest : public WrongClockTest {
 protected:
  void SetUp() override {
    set_clock_error(0, 48h);
    start_nodes();
    step_all_clocks(0s);
    WrongClockTest::SetUp();
  }
  size_t count_values_after_forward_step() {
    write_to_all(fmt::format("{} USING TTL 43200", kInsert));
    step_all_clocks(25h);
    return count_values_after_purge();
  }
};

TEST_F(FastFounderClockTest, LaterStepOfAllClocksPurgesNoUnexpiredValue) {
  EXPECT_EQ(count_values_after_forward_step(), 1U);
}

TEST_F(FastFounderClockTest, CorrectionSurvivesARestartOfAllNodes) {
  write_to_all(fmt::format("{} USING TTL 43200", kInsert));
  restart_nodes({0, 1, 2}, 25h);
  EXPECT_EQ(count_values_after_purge(), 1U);
}

TEST_F(WrongClockTest, NodeThatMissedACorrectionDoesNotUndoIt) {
  advance_clocks(48h);
  simulation.run_for(3s);
  cluster.get_machine(0).kill_process();
  clock_offset = {};
  step_all_clocks(0s);
  ASSERT_OK(execute_query(1, fmt::format("{} USING TTL 43200", kInsert)));
  step_all_clocks(25h);
  start_nodes();
  EXPECT_EQ(count_values_after_purge(), 1U);
}

TEST_F(WrongClockTest, SmallStepsBetweenRestartsDoNotAccumulate) {
  write_to_all(fmt::format("{} USING TTL 600", kInsert));
  for (int step_count = 1; step_count <= 6; ++step_count)
    restart_nodes({0, 1, 2}, step_count * 4min);
  EXPECT_EQ(count_values_after_purge(), 1U);
}

TEST_F(WrongClockTest, BriefBackwardStepOfAllClocksLeavesNoLag) {
  for (const bool restarts : {false, true}) {
    ASSERT_OK(run_round("a"));
    step_all_clocks(-1000h);
    if (restarts) restart_nodes({0, 1, 2}, -1000h);
    step_all_clocks(0s);
    ASSERT_OK(run_round("a"));
    EXPECT_LT(measure_purge_time_lag(0), 1min) << restarts;
  }
}

// No round has raised a fence, so the cell is accepted although it expires before the older value
// was written.
class BackwardStepTest : public WrongClockTest {
 protected:
  void overwrite_with_backdated_cell(bool restarts) {
    const Timestamp timestamp =
        run_on_node(0, [](CoreServices&) { return get_wall_microseconds(); });
    write_to_all(fmt::format("{} USING TIMESTAMP {}", kInsert, timestamp));
    old_disk_ = cluster.get_machine(1).get_disk().take_snapshot();
    clock_offset -= 1h;
    if (restarts) restart_nodes({0, 1, 2}, 0s);
    step_all_clocks(0s);
    write_to_all(fmt::format("{} USING TTL 1 AND TIMESTAMP {}", kInsert, timestamp + 1));
    set_floor(timestamp + 1);
  }
  // An expired cell is purged only below the floor.
  void set_floor(Timestamp floor) {
    floor_ = floor;
    ASSERT_OK(run_on_node(0, [&](CoreServices& services) -> Task<Result<>> {
      const auto table = services.cluster->get_metadata()->get_schema().find_table("ks", "t");
      const SchemaChange change = FloorChange{.raised_floors = {{table->table_id, floor}}};
      co_return co_await services.cluster->change_schema(change);
    }));
  }
  void purge_after(Duration duration) {
    for (size_t node = 0; node < kNodeCount; ++node) cluster.get_machine(node).pause_process();
    simulation.run_for(duration);
    for (size_t node = 0; node < kNodeCount; ++node) cluster.get_machine(node).resume_process();
    simulation.run_for(1min);
    ASSERT_OK(run_round("a"));
    for (const size_t node : {0, 2, 0, 2}) compact_node(node);
  }
  // That disk replays the older value, which its peers have forgotten.
  void restore_old_disk() {
    simulation.run_for(1min);
    restart_nodes({0, 2}, 0s);
    cluster.get_machine(1).cut_power();
    cluster.get_machine(1).get_disk().restore_snapshot(old_disk_);
    start_nodes();
    simulation.run_for(1min);
  }

  SimulatedDisk::Snapshot old_disk_;
  Timestamp floor_ = 0;
};

TEST_F(BackwardStepTest, ReplayReturnsNoValueUnderABackdatedCell) {
  overwrite_with_backdated_cell(/*restarts=*/false);
  restart_nodes({0, 1, 2}, 0s);
  purge_after(3 * kMargin);
  restore_old_disk();
  EXPECT_THAT(select_values("a", 0, ConsistencyLevel::all), IsEmpty());
}

TEST_F(BackwardStepTest, OppositeErrorsWithinTheMarginReturnNoValue) {
  const Timestamp timestamp = run_on_node(0, [](CoreServices&) { return get_wall_microseconds(); });
  const auto write_with_clock_error = [&](Duration error, std::string_view options) {
    set_clock_error(0, error);
    simulation.run_for(3s);
    ASSERT_OK(
        execute_query(0, fmt::format("{} USING {}", kInsert, options), ConsistencyLevel::all));
  };
  write_with_clock_error(kMargin - 10s, fmt::format("TIMESTAMP {}", timestamp));
  old_disk_ = cluster.get_machine(1).get_disk().take_snapshot();
  write_with_clock_error(10s - kMargin, fmt::format("TTL 1 AND TIMESTAMP {}", timestamp + 1));
  set_clock_error(0, 0s);
  set_floor(timestamp + 1);
  // A round confirms the floor three margins after its installation. Rounds are a minute apart.
  const Duration deadline = simulation.get_elapsed_time() + 3 * kMargin + 1min;
  while (!is_purged(0, "a") && simulation.get_elapsed_time() < deadline) purge_after(0s);
  ASSERT_TRUE(is_purged(0, "a"));
  EXPECT_LE(simulation.get_elapsed_time(), deadline);
  restore_old_disk();
  EXPECT_THAT(select_values("a", 0, ConsistencyLevel::all), IsEmpty());
}

TEST_F(BackwardStepTest, PurgingResumesWhenTheCutoffPassesTheStep) {
  overwrite_with_backdated_cell(/*restarts=*/true);
  purge_after(3 * kMargin);
  EXPECT_FALSE(is_purged(0, "a"));
  EXPECT_THAT(list_problems(0), Contains(HasSubstr("most clocks have stepped back")));
  purge_after(1h);
  EXPECT_TRUE(is_purged(0, "a"));
  EXPECT_THAT(list_problems(0), IsEmpty());
}

TEST_F(BackwardStepTest, ResetEndsTheWait) {
  overwrite_with_backdated_cell(/*restarts=*/false);
  ASSERT_TRUE(reset_cutoffs().value());
  EXPECT_THAT(list_problems(0), IsEmpty());
  set_floor(floor_);  // The reset has lowered it.
  purge_after(3 * kMargin);
  EXPECT_TRUE(is_purged(0, "a"));
  restore_old_disk();
  EXPECT_THAT(select_values("a", 0, ConsistencyLevel::all), IsEmpty());
}

TEST_F(WrongClockTest, PeersReplaceADamagedPurgeTime) {
  step_all_clocks(48h);
  damage_purge_time(1);
  start_nodes();
  EXPECT_LT(std::chrono::abs(measure_purge_time_lag(1) - 48h), 3s);
}

// Data from before release 0.3.0 has no purge time either, and may have such a horizon.
TEST_F(WrongClockTest, StoredHorizonFromFastClocksPurgesNothing) {
  write_to_all(fmt::format("{} USING TTL 43200", kInsert));
  advance_clocks(48h);
  ASSERT_OK(run_round("a"));
  for (size_t node = 0; node < kNodeCount; ++node) damage_purge_time(node);
  start_nodes();
  EXPECT_THAT(list_problems(0), Contains(HasSubstr("no purge time")).Times(kNodeCount));
  compact_all_nodes();
  clock_offset = {};
  step_all_clocks(0s);
  ASSERT_OK(confirm_clock(0));
  simulation.run_for(1s);
  compact_all_nodes();
  ASSERT_OK(reset_cutoffs());
  EXPECT_THAT(select_values("a"), ElementsAre("live"));
  EXPECT_THAT(list_problems(0), IsEmpty());
}

TEST_F(WrongClockTest, NodeThatStartsWithAWrongClockDatesNoWrite) {
  write_to_all(fmt::format("{} USING TIMESTAMP 1", kInsert));
  for (const Duration clock_error : {-1h, 1h}) {
    restart_nodes({1}, clock_error);
    for (const char* text : {"UPDATE t USING TTL 1800 SET v = 'x' WHERE k = 'a' AND c = 0",
                             "DELETE FROM t WHERE k = 'a'"}) {
      EXPECT_EQ(get_error_code(execute_query(1, text, ConsistencyLevel::one)),
                ErrorCode::not_ready);
    }
    EXPECT_THAT(list_problems(1), Contains(HasSubstr("purge_margin_s")));
    write_to_all("INSERT INTO t (k, c, v) VALUES ('b', 0, 'x')");
    simulation.run_for(10s);
    EXPECT_THAT(select_values("a"), ElementsAre("live"));
  }
}

TEST_F(WrongClockTest, WriteRightAfterAStepIsStoredNowhere) {
  for (const Duration clock_error : {-1h, 1h}) {
    set_clock_error(1, clock_error);
    EXPECT_FALSE(execute_query(1, kInsert, ConsistencyLevel::one));
    set_clock_error(1, 0s);
    simulation.run_for(10s);
    EXPECT_THAT(select_values("a"), IsEmpty());
  }
}

TEST_F(WrongClockTest, CorrectionValidatesNoTimestampOfTheWrongClock) {
  for (const Duration clock_error : std::initializer_list<Duration>{-1h, 1h, 0s}) {
    cql::Session session{.keyspace = "ks"};
    set_clock_error(1, clock_error);
    simulation.run_for(3s);
    const cql::ArrivalInterval arrival = run_on_node(1, [&](CoreServices& services) {
      cql::ArrivalInterval interval{get_monotonic_time(), get_monotonic_time()};
      services.query_processor->assign_timestamp(session, interval);
      return interval;
    });
    set_clock_error(1, 0s);
    cql::Response response;
    const protocol::QueryRequest request{kInsert, {.consistency = ConsistencyLevel::all}};
    const Result<> outcome = run_on_node(1, [&](CoreServices& services) {
      return services.query_processor->execute_request(session, request, response, {arrival});
    });
    if (clock_error == 0s) {
      EXPECT_OK(outcome);
    } else {
      EXPECT_EQ(get_error_code(outcome), ErrorCode::not_ready);
      EXPECT_THAT(select_values("a"), IsEmpty());
    }
  }
}

// Correct clocks step like this when suspended virtual machines resume.
TEST_F(WrongClockTest, StepOfAllClocksFailsNoWrite) {
  const std::string batch = fmt::format(
      "BEGIN BATCH {}; INSERT INTO t (k, c, v) VALUES ('b', 0, 'live'); APPLY BATCH", kInsert);
  write_to_all(batch);
  for (int step_count = 0; step_count < 60; ++step_count) {
    clock_offset += 1h;
    for (size_t node = 0; node < kNodeCount; ++node) set_clock_error(node, 0s);
    ASSERT_OK(execute_query(step_count % kNodeCount, step_count % 2 == 0 ? kInsert : batch,
                            ConsistencyLevel::all))
        << step_count;
    simulation.run_for(730ms);
  }
}

// Only the comparison of node 1 waits for a timeout, so node 0 has the new time long before it.
TEST_F(WrongClockTest, WritesWaitUntilTheReplicasHaveComparedTheirSteppedClocks) {
  simulation.partition_machines(cluster.get_machine(1), cluster.get_machine(2));
  for (size_t node = 0; node < kNodeCount; ++node) set_clock_error(node, 1h);
  const auto insert_row = [](CoreServices& services, Duration delay) -> Task<Result<>> {
    co_await sleep_for(delay);
    cql::Session session{.keyspace = "ks"};
    cql::Response response;
    const protocol::QueryRequest request{kInsert, {.consistency = ConsistencyLevel::all}};
    co_return co_await services.query_processor->execute_request(session, request, response);
  };
  const std::vector<Result<>> outcomes = run_on_node(0, [&](CoreServices& services) {
    std::vector<Task<Result<>>> writes;
    for (const Duration delay : {0ms, 200ms}) writes.push_back(insert_row(services, delay));
    return when_all(std::move(writes));
  });
  for (const Result<>& outcome : outcomes) EXPECT_OK(outcome);
}

TEST_F(WrongClockTest, ClockThatStepsLosesATie) {
  for (size_t node = 0; node < kNodeCount; ++node) cluster.get_machine(node).kill_process();
  for (const size_t node : {0, 1}) cluster.start_node(node);
  simulation.run_for(30s);
  for (const Duration clock_error : {-1h, 1h}) {
    set_clock_error(1, clock_error);
    simulation.run_for(1min);
    for (const size_t node : {0, 1}) {
      const Result<> outcome = run_on_node(node, [](CoreServices& services) {
        return services.cluster->get_clock_gate().check_local_clock();
      });
      EXPECT_EQ(outcome.has_value(), node == 0);
    }
  }
}

TEST_F(WrongClockTest, ReplicaChecksTheTimeOfANewWriteAndNotOfAReplay) {
  run_on_node(0, [](CoreServices& services) {
    for (const int error_seconds : {-310, -290, 290, 310}) {
      MutationStamp stamp{.creation_time = get_wall_seconds() + error_seconds};
      EXPECT_EQ(services.purge_gate->admit_mutation({}, stamp).has_value(),
                std::abs(error_seconds) < 300);
      stamp.is_replayed = true;
      EXPECT_OK(services.purge_gate->admit_mutation({}, stamp));
    }
  });
}

TEST_F(WrongClockTest, WriteDuringAStepOfAllClocksIsNotReplayedPastItsDeletion) {
  step_all_clocks(10h);
  write_to_all(fmt::format("{} USING TIMESTAMP 1", kInsert));
  step_all_clocks(0s);
  write_to_all("DELETE FROM t WHERE k = 'a'");
  advance_horizon("a");
  for (const size_t node : {0, 2, 0, 2}) compact_node(node);
  ASSERT_TRUE(is_purged(0, "a"));
  replay_whole_log(1);
  EXPECT_THAT(select_values("a", 0, ConsistencyLevel::one), IsEmpty());
  EXPECT_THAT(select_values("a"), IsEmpty());
}

TEST_F(WrongClockTest, JumpAcrossRestartsPurgesNothing) {
  write_to_all(fmt::format("{} USING TTL 2592000", kInsert));
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    restart_nodes({0, 1, 2}, 40 * 24h);
    ASSERT_OK(run_round("a"));
    compact_all_nodes();
  }
  restart_nodes({0, 1, 2}, 0s);
  EXPECT_THAT(select_values("a"), ElementsAre("live"));
  write_to_all(kInsert);
}

TEST_F(WrongClockTest, EmptyNodeDoesNotConfirmTheJumpOfItsPeers) {
  write_to_all(fmt::format("{} USING TTL 2592000", kInsert));
  restart_nodes({0, 1, 2}, 40 * 24h);
  cluster.get_machine(2).kill_process();
  cluster.get_machine(2).get_disk().wipe_contents();
  start_nodes();
  simulation.run_for(1min);
  ASSERT_OK(run_round("a"));
  EXPECT_GT(measure_horizon_age(0), 40 * 24h);
}

TEST_F(WrongClockTest, PeersConfirmTheTimeOfAnOutage) {
  cluster.get_machine(1).kill_process();
  advance_clocks(100h);
  start_nodes();
  ASSERT_OK(run_round("a"));
  EXPECT_LT(measure_horizon_age(0), 3 * kMargin);
}

TEST_F(WrongClockTest, CorrectedSlowStartKeepsPurgingAndTheSnapshotOfADroppedTable) {
  write_to_all("CREATE TABLE removed (k int PRIMARY KEY)");
  simulation.run_for(5s);
  cluster.get_machine(1).kill_process();
  simulation.run_for(10s);
  ASSERT_OK(execute_query(0, "DROP TABLE removed"));
  set_clock_error(1, -48h);
  start_nodes();
  set_clock_error(1, 0s);
  simulation.run_for(3s);
  ASSERT_OK(run_round("a"));
  EXPECT_LT(measure_horizon_age(0), 3 * kMargin);
  restart_nodes({1}, 0s);
  EXPECT_EQ(cluster.get_node(1).get_dropped_tables().get_tables().size(), 1U);
}

TEST_F(WrongClockTest, ResetOfAFutureFenceAdmitsOnlyNewWrites) {
  EXPECT_FALSE(reset_cutoffs().value());
  advance_clocks(40 * 24h);
  write_to_all(fmt::format("{} USING TIMESTAMP 1", kInsert));
  write_to_all("DELETE FROM t USING TIMESTAMP 2 WHERE k = 'a'");
  advance_horizon("a");
  for (const size_t node : {0, 2, 0, 2}) compact_node(node);
  ASSERT_TRUE(is_purged(0, "a"));
  advance_clocks(-clock_offset);
  EXPECT_FALSE(execute_query(0, kInsert));
  EXPECT_THAT(list_problems(0), Contains(HasSubstr("reset-purge-fence")));

  const convergence::RangePurgeState old_state = get_range_state(0, "a");
  EXPECT_TRUE(reset_cutoffs().value());
  EXPECT_FALSE(run_on_node(0, [&](CoreServices& services) {
    return services.purge_gate->admit_mutation({.token = compute_token("a")},
                                               {.is_replayed = true,
                                                .creation_time = old_state.horizon.time,
                                                .purge_epoch = old_state.epoch});
  }));
  replay_whole_log(1);
  EXPECT_THAT(select_values("a", 0, ConsistencyLevel::one), IsEmpty());
  write_to_all(fmt::format("{} USING TTL 3600", kInsert));
  ASSERT_OK(run_round("a"));
  compact_all_nodes();
  restart_nodes({0, 1, 2}, 0s);
  EXPECT_THAT(select_values("a"), ElementsAre("live"));
  EXPECT_THAT(list_problems(0), IsEmpty());
}

TEST_F(WrongClockTest, StepAfterAResetIsNotTrusted) {
  for (const bool restarts : {false, true}) {
    SCOPED_TRACE(restarts);
    advance_clocks(40 * 24h);
    simulation.run_for(1min);
    ASSERT_OK(run_round("a"));
    clock_offset = {};
    step_all_clocks(0s);
    ASSERT_TRUE(reset_cutoffs().value());
    if (restarts) restart_nodes({0, 1, 2}, 0s);
    step_all_clocks(20 * 24h);
    ASSERT_OK(run_round("a"));
    step_all_clocks(0s);
    ASSERT_GT(measure_horizon_age(0), 0s);
  }
}

TEST_F(WrongClockTest, NodeThatCopiesNoRangeLearnsTheReset) {
  advance_clocks(40 * 24h);
  ASSERT_OK(run_round("a"));
  advance_clocks(-clock_offset);
  EXPECT_TRUE(reset_cutoffs().value());
  write_to_all("DROP TABLE t");
  for (const size_t node : {2, 0}) {
    cluster.get_machine(node).kill_process();
    cluster.get_machine(node).get_disk().wipe_contents();
    start_nodes();
  }
  write_to_all("CREATE TABLE other (k int PRIMARY KEY)");
  for (const size_t node : {2, 0})
    EXPECT_OK(execute_query(node, "INSERT INTO other (k) VALUES (1)"));
}

TEST_F(WrongClockTest, ClocksThatStayFastForDaysExpireNoValue) {
  write_to_all(fmt::format("{} USING TTL 2592000", kInsert));
  step_all_clocks(40 * 24h);
  advance_days(3);
  ASSERT_OK(run_round("a"));
  compact_all_nodes();
  compact_all_nodes();
  restart_nodes({0, 1, 2}, 0s);
  EXPECT_THAT(select_values("a"), ElementsAre("live"));
  EXPECT_THAT(list_problems(0), IsEmpty());
  write_to_all(kInsert);
}

// The parameter is the number of nodes that join behind one partition.
class IsolatedJoinClockTest : public WrongClockTest, public testing::WithParamInterface<size_t> {};

TEST_P(IsolatedJoinClockTest, NewNodeConfirmsNoStep) {
  write_to_all(fmt::format("{} USING TTL 2592000", kInsert));
  step_all_clocks(40 * 24h);
  const std::string metadata_path =
      server::get_metadata_directory(std::string(simulation::SimulatedCluster::kDataDirectory)) +
      "/metadata";
  std::vector<size_t> new_nodes;
  while (new_nodes.size() < GetParam()) {
    SimulatedMachine& machine = cluster.get_machine(new_nodes.emplace_back(cluster.add_node({})));
    set_clock_error(new_nodes.back(), 40 * 24h);
    const auto is_admitted = [&] {
      return machine.get_disk().read_file(metadata_path).has_value();
    };
    ASSERT_TRUE(simulation.run_until(is_admitted, 1min));
    machine.kill_process();
    for (size_t node = 0; node < kNodeCount; ++node) {
      simulation.partition_machines(machine, cluster.get_machine(node));
    }
  }
  // The second process loads what the first has saved.
  for (int start_count = 0; start_count < 2; ++start_count) {
    for (const size_t node : new_nodes) {
      cluster.get_machine(node).kill_process();
      cluster.start_node(node);
    }
    simulation.run_for(30s);
  }
  simulation.heal_network();
  for (const size_t node : new_nodes) {
    ASSERT_TRUE(simulation.run_until([&] { return cluster.is_serving(node); }, 10min));
  }
  simulation.run_for(2min);
  run_on_node(0, [](CoreServices& services) {
    EXPECT_GT((get_wall_seconds() - services.clock->get_purge_seconds()) * 1s, 39 * 24h);
  });
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, IsolatedJoinClockTest, testing::Values(1, 2));

TEST_F(WrongClockTest, OperatorConfirmsTheTimeOfAnOutageOfAllNodes) {
  restart_nodes({0, 1, 2}, 10h);
  advance_days(2);
  ASSERT_OK(run_round("a"));
  EXPECT_GT(measure_horizon_age(0), 10h);
  EXPECT_THAT(list_problems(0), Contains(HasSubstr("confirm-clock")).Times(kNodeCount));
  set_clock_error(1, 20h);
  EXPECT_EQ(get_error_code(confirm_clock(1)), ErrorCode::not_ready);
  set_clock_error(1, 10h);
  ASSERT_OK(confirm_clock(1));
  simulation.run_for(1min);
  EXPECT_THAT(list_problems(0), IsEmpty());
  restart_nodes({0, 1, 2}, 10h);
  advance_days(2);
  ASSERT_OK(run_round("a"));
  EXPECT_LT(measure_horizon_age(0), 3 * kMargin);
  EXPECT_THAT(list_problems(0), IsEmpty());
}

TEST_F(WrongClockTest, NodeThatStartsIsolatedDatesNoWrite) {
  const std::string insert = fmt::format("{} USING TTL 1800", kInsert);
  simulation.isolate_machine(cluster.get_machine(1));
  restart_nodes({1}, -1h);
  simulation.run_for(30s);
  EXPECT_EQ(get_error_code(execute_query(1, insert, ConsistencyLevel::one)), ErrorCode::not_ready);
  EXPECT_THAT(list_problems(1), Contains(HasSubstr("compared its clock with a peer's")));
  simulation.heal_network();
  set_clock_error(1, 0s);
  simulation.run_for(1min);
  ASSERT_OK(execute_query(1, insert, ConsistencyLevel::one));
  EXPECT_THAT(select_values("a"), ElementsAre("live"));
}

TEST_F(WrongClockTest, StatusReportsAHoldFromFastClocks) {
  const TableId table_id = make_key("a").table_id;
  step_all_clocks(72h);
  ASSERT_OK(run_on_node(
      0, [&](CoreServices& services) { return services.purge->suspend_purging({table_id}); }));
  step_all_clocks(0s);
  EXPECT_THAT(list_problems(0), Contains(HasSubstr("purge hold is dated in the future")));
  ASSERT_OK(reset_cutoffs());
  EXPECT_THAT(list_problems(0), IsEmpty());
}

TEST_F(WrongClockTest, SoleReplicaThatStartsIsolatedDatesNoWrite) {
  write_to_all(
      "CREATE KEYSPACE sole WITH replication = {'class': 'SimpleStrategy', 'replication_factor': "
      "1}");
  write_to_all("CREATE TABLE sole.t (k int PRIMARY KEY, v text)");
  simulation.run_for(3s);
  simulation.isolate_machine(cluster.get_machine(1));
  restart_nodes({1}, -1h);
  simulation.run_for(30s);
  const auto insert_row = [&](int key) {
    return execute_query(
        1, fmt::format("INSERT INTO sole.t (k, v) VALUES ({}, 'live') USING TTL 1800", key),
        ConsistencyLevel::one);
  };
  for (int key = 0; key < 20; ++key) {
    EXPECT_EQ(get_error_code(insert_row(key)), ErrorCode::not_ready);
  }
}

TEST_F(WrongClockTest, OperatorLetsANodeThatStartsIsolatedDateWrites) {
  simulation.isolate_machine(cluster.get_machine(1));
  restart_nodes({1}, 0s);
  ASSERT_OK(
      run_on_node(1, [](CoreServices& services) { return services.recovery->accept_data_loss(); }));
  EXPECT_OK(execute_query(1, kInsert, ConsistencyLevel::one));
}

TEST(ClockMajorityTest, MinorityWithConsecutiveIdsOutvotesNoNode) {
  constexpr size_t kNodeCount = 7;
  Simulation simulation{1};
  const simulation::Settings settings{.core_counts = {1, 1, 1, 1, 1, 1, 1},
                                      .storage_memory_percent = 10,
                                      .max_disk_latency = 400us,
                                      .request_timeout = 1s};
  simulation::SimulatedCluster cluster{simulation, settings};
  cluster.start_all_nodes();
  for (size_t node = 0; node < kNodeCount; ++node) {
    ASSERT_TRUE(simulation.run_until([&] { return cluster.is_serving(node); }, 5min));
  }
  simulation.run_for(5s);
  const auto has_correct_clock = [&](size_t node) {
    return cluster.get_first_core(node).cluster->get_metadata()->get_local_node_id() >= 3;
  };
  for (size_t node = 0; node < kNodeCount; ++node) {
    if (!has_correct_clock(node)) cluster.get_machine(node).set_clock_skew(-1h);
  }
  simulation.run_for(35s);
  for (size_t node = 0; node < kNodeCount; ++node) {
    const Result<> outcome = simulation.run_task(cluster.get_machine(node), [&] {
      return cluster.get_first_core(node).cluster->get_clock_gate().check_local_clock();
    });
    EXPECT_EQ(outcome.has_value(), has_correct_clock(node)) << node;
  }
}

// Nodes 0 and 1 of five are cut off together.
class MinorityClockTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.start_all_nodes();
    simulation.run_for(10s);
    for (const size_t node : {0, 1}) {
      for (const size_t other : {2, 3, 4}) {
        simulation.partition_machines(cluster.get_machine(node), cluster.get_machine(other));
      }
    }
  }
  void restart_nodes(std::initializer_list<size_t> nodes, Duration clock_error) {
    for (const size_t node : nodes) {
      cluster.get_machine(node).kill_process();
      cluster.get_machine(node).set_clock_skew(clock_error);
    }
    cluster.start_all_nodes();
    simulation.run_for(30s);
  }
  Result<> check_clock(size_t node) {
    return simulation.run_task(cluster.get_machine(node), [&] {
      return cluster.get_first_core(node).cluster->get_clock_gate().check_local_clock();
    });
  }
  Result<std::optional<Duration>> confirm_clock(size_t node) {
    return simulation.run_task(cluster.get_machine(node), [&] {
      return cluster.get_first_core(node).clock->confirm_wall_clock();
    });
  }
  std::string get_unreadiness_reason(size_t node) {
    return simulation
        .run_task(cluster.get_machine(node),
                  [&] {
                    return server::find_unreadiness_reason(cluster.get_node(node),
                                                           server::Readiness::serves_clients);
                  })
        .value_or("");
  }

  Simulation simulation{1};
  const simulation::Settings settings{.core_counts = {1, 1, 1, 1, 1},
                                      .storage_memory_percent = 10,
                                      .max_disk_latency = 400us,
                                      .request_timeout = 1s};
  simulation::SimulatedCluster cluster{simulation, settings};
};

TEST_F(MinorityClockTest, NodesThatStartTogetherDoNotConfirmEachOther) {
  restart_nodes({0, 1}, -1h);
  for (const size_t node : {0, 1}) EXPECT_FALSE(check_clock(node));
  simulation.heal_network();
  for (const size_t node : {0, 1}) cluster.get_machine(node).set_clock_skew(0s);
  simulation.run_for(5s);
  for (const size_t node : {0, 1}) EXPECT_OK(check_clock(node));
}

// No node can distinguish this run from that of the previous test.
TEST_F(MinorityClockTest, KnownIssueNodesThatStartTogetherWithCorrectClocksRefuseWrites) {
  restart_nodes({0, 1}, 0s);
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(check_clock(0)), "until it has compared its clock");
  simulation.heal_network();
  simulation.run_for(5s);
  EXPECT_OK(check_clock(0));
}

TEST_F(MinorityClockTest, NodeThatDatesNoWriteIsNotReady) {
  cluster.get_machine(1).set_clock_skew(-1h);
  restart_nodes({0}, -1h);
  EXPECT_THAT(get_unreadiness_reason(0), HasSubstr("until it has compared its clock"));
  EXPECT_THAT(get_unreadiness_reason(1), HasSubstr("purge_margin_s"));
  restart_nodes({0, 1}, 0s);
  EXPECT_THAT(get_unreadiness_reason(0), HasSubstr("until it has compared its clock"));
  simulation.heal_network();
  simulation.run_for(5s);
  for (const size_t node : {0, 1}) EXPECT_THAT(get_unreadiness_reason(node), IsEmpty());
}

TEST_F(MinorityClockTest, RunningPeerConfirmsARestartedNode) {
  for (const size_t node : {0, 1, 0}) {
    restart_nodes({node}, 0s);
    EXPECT_OK(check_clock(node));
  }
}

class StaleClockReadingTest : public MinorityClockTest {
 protected:
  void SetUp() override {
    cluster.start_all_nodes();
    simulation.run_for(45s);
  }
  void step_clocks(std::initializer_list<size_t> nodes, Duration clock_error = 1h) {
    for (const size_t node : nodes) cluster.get_machine(node).set_clock_skew(clock_error);
    simulation.run_for(35s);
  }
  void kill_nodes(std::initializer_list<size_t> nodes) {
    for (const size_t node : nodes) cluster.get_machine(node).kill_process();
  }
  // Returns how many of the uncorrected nodes 0 and 1 then date writes.
  size_t correct_and_stop_majority() {
    step_clocks({2, 3, 4}, 0s);
    for (const size_t node : {0, 1}) EXPECT_FALSE(check_clock(node));
    kill_nodes({2, 3, 4});
    simulation.run_for(35s);
    return size_t{check_clock(0).has_value()} + size_t{check_clock(1).has_value()};
  }
};

// The others cannot distinguish this run from that of InitiallyWrongClockTest.
TEST_F(StaleClockReadingTest, StoppedMajorityWithSteppedClocksOutvotesTheOthersUntilItReturns) {
  step_clocks({2, 3, 4});
  EXPECT_FALSE(check_clock(0));
  kill_nodes({2, 3, 4});
  simulation.run_for(35s);
  for (const size_t node : {0, 1}) EXPECT_FALSE(check_clock(node));
  cluster.get_machine(2).set_clock_skew(0s);
  cluster.start_node(2);
  simulation.run_for(5s);
  for (const size_t node : {0, 1}) EXPECT_OK(check_clock(node));
}

TEST_F(StaleClockReadingTest, StoppedMajorityWithCorrectedClocksOutvotesTheOthers) {
  step_clocks({0, 1, 2, 3, 4});
  EXPECT_EQ(correct_and_stop_majority(), 0U);
  EXPECT_THAT(get_unreadiness_reason(0), HasSubstr("unreachable"));
  step_clocks({0}, 0s);
  EXPECT_OK(check_clock(0));
  EXPECT_FALSE(check_clock(1));
}

TEST_F(StaleClockReadingTest, CorrectionIsRecognizedAfterManyStepsWithinTheMargin) {
  for (int step_count = 1; step_count <= 20; ++step_count) {
    step_clocks({0, 1, 2, 3, 4}, step_count * -200s);
  }
  EXPECT_EQ(correct_and_stop_majority(), 0U);
}

TEST_F(StaleClockReadingTest, CorrectionIsRecognizedAfterARollingRestartWithWrongClocks) {
  for (const size_t node : {0, 1, 2, 3, 4}) restart_nodes({node}, -1h);
  EXPECT_EQ(correct_and_stop_majority(), 0U);
}

TEST_F(StaleClockReadingTest, CorrectionIsRecognizedAfterARestartOfAllNodesWithWrongClocks) {
  restart_nodes({0, 1, 2, 3, 4}, 1h);
  EXPECT_EQ(correct_and_stop_majority(), 0U);
}

TEST_F(StaleClockReadingTest, OperatorOverridesOnlyAStoppedMajority) {
  step_clocks({0, 1, 2, 3, 4});
  step_clocks({0, 1, 2, 3, 4}, 0s);
  step_clocks({2, 3, 4});
  EXPECT_EQ(get_error_code(confirm_clock(0)), ErrorCode::not_ready);
  kill_nodes({2, 3, 4});
  simulation.run_for(35s);
  for (const size_t node : {0, 1}) {
    EXPECT_THAT(get_unreadiness_reason(node), HasSubstr("confirm-clock"));
    EXPECT_OK(confirm_clock(node));
  }
  simulation.run_for(35s);
  for (const size_t node : {0, 1}) EXPECT_OK(check_clock(node));
}

class InitiallyWrongClockTest : public StaleClockReadingTest {
 protected:
  void SetUp() override {
    step_clocks({0, 1, 2, 3, 4}, -1h);
    StaleClockReadingTest::SetUp();
  }
};

TEST_F(InitiallyWrongClockTest, UncorrectedClocksStayRefusedAfterTheCorrectedOnesStop) {
  EXPECT_EQ(correct_and_stop_majority(), 0U);
}

TEST_F(InitiallyWrongClockTest, CorrectionCountsBeforeThePeriodicComparison) {
  for (const size_t node : {2, 3, 4}) cluster.get_machine(node).set_clock_skew(0s);
  simulation.run_for(1500ms);
  kill_nodes({2, 3, 4});
  simulation.run_for(35s);
  for (const size_t node : {0, 1}) EXPECT_FALSE(check_clock(node));
}

class RestartedClockReadingTest : public StaleClockReadingTest {};

TEST_F(RestartedClockReadingTest, RestartDoesNotEndTheRefusalUntilAPeerIsConfirmed) {
  step_clocks({2, 3, 4});
  restart_nodes({0}, 0s);
  EXPECT_FALSE(check_clock(0));
  kill_nodes({2, 3, 4});
  simulation.run_for(65s);
  kill_nodes({0});
  cluster.start_node(0);
  simulation.run_for(30s);
  for (const size_t node : {0, 1}) EXPECT_FALSE(check_clock(node));
  ASSERT_OK(confirm_clock(1));
  simulation.run_for(3s);
  for (const size_t node : {0, 1}) EXPECT_OK(check_clock(node));
}

TEST_F(RestartedClockReadingTest, PeerWithTheSameWrongClockConfirmsNoRestartedNode) {
  step_clocks({1});
  restart_nodes({0}, 1h);
  kill_nodes({2, 3, 4});
  simulation.run_for(65s);
  for (const size_t node : {0, 1}) EXPECT_FALSE(check_clock(node));
}

TEST_F(RestartedClockReadingTest, StoppedMajorityWithCorrectedClocksOutvotesARestartedNode) {
  step_clocks({0, 1, 2, 3, 4});
  step_clocks({2, 3, 4}, 0s);
  restart_nodes({0}, 1h);
  EXPECT_EQ(correct_and_stop_majority(), 0U);
}

TEST_F(StaleClockReadingTest, StoppedMinorityConfirmsNoLaterStep) {
  step_clocks({3, 4});
  kill_nodes({3, 4});
  step_clocks({2});
  for (const size_t node : {0, 1}) EXPECT_OK(check_clock(node));
  EXPECT_FALSE(check_clock(2));
}

TEST_F(StaleClockReadingTest, StoppedMajorityWithCorrectClocksOutvotesEarlierAndLaterSteps) {
  step_clocks({0});
  kill_nodes({2, 3, 4});
  step_clocks({1});
  for (const size_t node : {0, 1}) EXPECT_FALSE(check_clock(node));
}

TEST(PurgeResetTest, LimitsTheStateOfAnOldDiskInEitherOrder) {
  convergence::PurgeState old_state;
  old_state.raise_min_write_time(900);
  old_state.raise_range_state(
      0, 9, {.epoch = PurgeEpoch(900), .min_replay_time = 900, .horizon = {800, TableId(1)}});
  convergence::PurgeState new_state(
      {.epoch = PurgeEpoch(901), .max_horizon_time = 100, .max_cutoff_time = 200});
  new_state.raise_min_write_time(300);
  convergence::PurgeState merged_state = old_state;
  merged_state.merge_from(new_state);
  new_state.merge_from(old_state);
  EXPECT_EQ(merged_state, new_state);
  EXPECT_EQ(merged_state.get_min_write_time(), 300U);
  EXPECT_EQ(merged_state.get_range_state(0),
            (convergence::RangePurgeState{
                .epoch = PurgeEpoch(900), .min_replay_time = 200, .horizon = {100, TableId(1)}}));
}

}  // namespace
}  // namespace widecore::replication
