// Steps of the wall clock, and pauses, on whole nodes.
#include "backup/dropped_tables.h"
#include "client/session.h"
#include "cluster/clock/clock_gate.h"
#include "cql/query_processor.h"
#include "runtime/unix_time.h"
#include "simulation/fixtures/purge_fixture.h"

namespace widecore::replication {
namespace {

using server::CoreServices;
using testing::ElementsAre;
using testing::IsEmpty;

class ClockStepTest : public PurgeFixture {
 protected:
  void update_row(size_t node, std::string_view value, std::string_view using_clause = "") {
    ASSERT_OK(execute_query(
        node, fmt::format("UPDATE t {} SET v = '{}' WHERE k = 'a' AND c = 0", using_clause, value),
        ConsistencyLevel::all));
  }
  void set_all_clock_errors(Duration error) {
    for (size_t node = 0; node < kNodeCount; ++node) set_clock_error(node, error);
    simulation.run_for(2s);  // Each node compares its step with its peers.
  }
  int64_t get_client_time() {
    return simulation.run_task(cluster.get_client_machine(), get_wall_microseconds);
  }
  std::unique_ptr<client::Session> connect_client(std::vector<std::string> hosts) {
    return simulation
        .run_task(cluster.get_client_machine(),
                  [&] { return client::Session::connect({.hosts = hosts}); })
        .value();
  }
  // Sends a request to `node` as a driver does that attaches `timestamp`.
  Result<> execute_with_timestamp(size_t node, std::string_view text, Timestamp timestamp) {
    cql::Session session{.keyspace = "ks"};
    return execute_in_session(session, node, text, timestamp);
  }
  Result<> execute_in_session(cql::Session& session, size_t node, std::string_view text,
                              Timestamp timestamp) {
    cql::Response response;
    const protocol::QueryRequest request{
        text, {.consistency = ConsistencyLevel::quorum, .default_timestamp = timestamp}};
    return run_on_node(node, [&](CoreServices& services) {
      return services.query_processor->execute_request(session, request, response);
    });
  }
};

TEST_F(ClockStepTest, CorrectedForwardStepDoesNotBeatLaterWrites) {
  set_clock_error(0, kMargin - 1min);
  write_to_all("INSERT INTO t (k, c, v) VALUES ('other', 0, 'x')");
  set_clock_error(0, 0s);
  update_row(0, "earlier");
  update_row(1, "later");
  EXPECT_THAT(select_values("a"), ElementsAre("later"));
}

TEST_F(ClockStepTest, CorrectionIsFollowedWhenMostOfTheStepHasElapsed) {
  set_clock_error(0, 3s);
  write_to_all("INSERT INTO t (k, c, v) VALUES ('other', 0, 'x')");
  set_clock_error(0, 0s);
  simulation.run_for(2500ms);
  update_row(0, "earlier");
  update_row(1, "later");
  EXPECT_THAT(select_values("a"), ElementsAre("later"));
}

TEST_F(ClockStepTest, CorrectedForwardStepDoesNotReorderAppends) {
  write_to_all("CREATE TABLE lists (k int PRIMARY KEY, xs list<int>)");
  set_clock_error(0, kMargin - 1min);
  write_to_all("UPDATE lists SET xs = xs + [0] WHERE k = 0");
  set_clock_error(0, 0s);
  ASSERT_OK(
      execute_with_timestamp(0, "UPDATE lists SET xs = xs + [1] WHERE k = 1", get_client_time()));
  ASSERT_OK(execute_query(1, "UPDATE lists SET xs = xs + [2] WHERE k = 1"));
  EXPECT_THAT(execute_query(0, "SELECT to_json(xs) FROM lists WHERE k = 1").value(),
              ElementsAre("[1, 2]"));
}

TEST_F(ClockStepTest, TimestampsIncreaseAcrossALeapSecond) {
  update_row(0, "z");
  set_clock_error(0, -1s);
  update_row(0, "y");
  update_row(0, "x");
  EXPECT_THAT(select_values("a"), ElementsAre("x"));
}

TEST_F(ClockStepTest, ClientFollowsACorrectedForwardStep) {
  SimulatedMachine& machine = cluster.get_client_machine();
  std::unique_ptr<client::Session> session = connect_client(cluster.list_hosts());
  const auto insert_row = [&](std::string_view key) {
    const std::string text = fmt::format("INSERT INTO ks.t (k, c, v) VALUES ('{}', 0, 'x')", key);
    EXPECT_OK(simulation.run_task(machine, [&] { return session->execute_query(text); }));
  };
  machine.set_clock_skew(1h);
  insert_row("other");
  machine.set_clock_skew(0s);
  insert_row("a");
  update_row(0, "later");
  EXPECT_THAT(select_values("a"), ElementsAre("later"));
  simulation.run_task(machine, [&]() -> Task<> {
    co_await session->close();
    session.reset();
  });
}

TEST_F(ClockStepTest, RoundDuringAForwardStepOfAllClocksLosesNothingAndRefusesNothing) {
  update_row(0, "live", "USING TTL 3600");
  set_all_clock_errors(48h);
  ASSERT_OK(run_round("a"));
  compact_all_nodes();
  set_all_clock_errors(0s);
  EXPECT_THAT(select_values("a"), ElementsAre("live"));
  update_row(0, "later");
}

// The simulated time is that of the slewed clocks, so the value has 5 minutes left in real time.
TEST_F(ClockStepTest, RoundAfterASlewOfAllClocksLosesNothing) {
  update_row(0, "live", "USING TTL 1200");
  for (Duration slew = 5s; slew <= 15min; slew += 5s) {
    simulation.run_for(10s);
    for (size_t node = 0; node < kNodeCount; ++node) cluster.get_machine(node).set_clock_slew(slew);
  }
  simulation.run_for(2s);
  ASSERT_OK(run_round("a"));
  compact_all_nodes();
  set_all_clock_errors(-15min);
  EXPECT_THAT(select_values("a"), ElementsAre("live"));
  update_row(0, "later");
}

TEST_F(ClockStepTest, CorrectionsOfAnOscillatorDelayNoPurge) {
  const double initial_lag = cluster.read_metric(0, "widecore_purge_time_lag_seconds");
  for (int step = 0; step < 100; ++step) {
    simulation.run_for(2s);
    for (size_t node = 0; node < kNodeCount; ++node) {
      cluster.get_machine(node).set_clock_slew(step * 1ms + step % 2 * 500ms);
    }
  }
  EXPECT_EQ(cluster.read_metric(0, "widecore_purge_time_lag_seconds"), initial_lag);
}

TEST_F(ClockStepTest, ForwardStepKeepsTheSnapshotOfADroppedTable) {
  update_row(0, "x");
  write_to_all("DROP TABLE t");
  simulation.run_for(10s);
  set_all_clock_errors(48h);
  simulation.run_for(2min);
  EXPECT_EQ(cluster.get_node(0).get_dropped_tables().get_tables().size(), 1U);
}

TEST_F(ClockStepTest, CopyThatWaitedAtAPausedNodeDoesNotRestartItsTtl) {
  constexpr std::string_view kInsert = "INSERT INTO t (k, c, v) VALUES ('a', 0, 'x') USING TTL 5";
  cluster.get_machine(0).pause_process();
  const Timestamp timestamp = get_client_time();
  ASSERT_OK(execute_with_timestamp(1, kInsert, timestamp));
  simulation.run_for(20s);
  EXPECT_THAT(select_values("a", 1, ConsistencyLevel::quorum), IsEmpty());
  cluster.get_machine(0).resume_process();
  // A request that was sent after the pause, or has an unrelated timestamp, gets its whole TTL.
  const std::pair<const char*, Timestamp> kOthers[] = {{"new", get_client_time()}, {"old", 1000}};
  std::ignore = execute_with_timestamp(0, kInsert, timestamp);
  for (const auto& [key, other_timestamp] : kOthers) {
    std::ignore = execute_with_timestamp(
        0, fmt::format("INSERT INTO t (k, c, v) VALUES ('{}', 0, 'x') USING TTL 5", key),
        other_timestamp);
  }
  simulation.run_for(2s);
  EXPECT_THAT(select_values("a"), IsEmpty());
  for (const auto& [key, _] : kOthers) EXPECT_THAT(select_values(key), ElementsAre("x")) << key;
}

TEST_F(ClockStepTest, SlowClientClockDoesNotShortenATtl) {
  simulation.run_for(1min);
  ASSERT_OK(execute_with_timestamp(0, "INSERT INTO t (k, c, v) VALUES ('a', 0, 'x') USING TTL 5",
                                   get_client_time() - to_microseconds(30s)));
  EXPECT_THAT(select_values("a"), ElementsAre("x"));
}

TEST_F(ClockStepTest, SlowClientClockDoesNotShortenATtlAfterAPause) {
  const auto insert_row = [&](cql::Session& session, std::string_view key) {
    return execute_in_session(
        session, 0, fmt::format("INSERT INTO t (k, c, v) VALUES ('{}', 0, 'x') USING TTL 10", key),
        get_client_time() - to_microseconds(15s));
  };
  simulation.run_for(1min);
  cql::Session old_session{.keyspace = "ks"};
  ASSERT_OK(insert_row(old_session, "before"));
  cluster.get_machine(0).pause_process();
  simulation.run_for(20s);
  cluster.get_machine(0).resume_process();
  simulation.run_for(1s);
  cql::Session new_session{.keyspace = "ks", .client_clock = {.connect_time = get_client_time()}};
  ASSERT_OK(insert_row(old_session, "old"));
  ASSERT_OK(insert_row(new_session, "new"));
  simulation.run_for(2s);
  for (const char* key : {"old", "new"}) EXPECT_THAT(select_values(key), ElementsAre("x")) << key;
}

// The parameter is the error of the founder's clock, in hours.
class FounderClockTest : public testing::TestWithParam<int> {
 protected:
  // Returns as soon as the founder considers the second new member up.
  void SetUp() override {
    cluster.get_machine(0).set_clock_skew(GetParam() * 1h);
    cluster.start_node(0);
    ASSERT_TRUE(simulation.run_until([&] { return cluster.is_serving(0); }, 1min));
    simulation.run_for(3s);  // The measurement loop finds no peers.
    // All waits from the start of that loop add up to less than its interval of 30 s.
    cluster.add_node({});
    ASSERT_TRUE(simulation.run_until([&] { return cluster.is_serving(1); }, 8s));
    cluster.add_node({});
    ASSERT_TRUE(simulation.run_until(
        [&] { return cluster.find_node_id(2) && cluster.is_up_everywhere(2); }, 8s));
  }
  bool is_clock_accepted(size_t node) {
    return simulation.run_task(cluster.get_machine(node), [&] {
      return cluster.get_node(node)
          .get_services()
          .cluster->get_clock_gate()
          .check_local_clock()
          .has_value();
    });
  }

  Simulation simulation{1};
  simulation::Settings settings{.core_counts = {1},
                                .storage_memory_percent = 10,
                                .max_disk_latency = 400us,
                                .request_timeout = 1s};
  simulation::SimulatedCluster cluster{simulation, settings};
};

TEST_P(FounderClockTest, IsComparedWithNewMembersBeforeThePeriodicMeasurement) {
  ASSERT_TRUE(simulation.run_until([&] { return cluster.is_serving(2); }, 8s));
  simulation.run_for(2s);
  EXPECT_EQ(is_clock_accepted(0), GetParam() == 0);
  for (const size_t node : {1, 2}) EXPECT_TRUE(is_clock_accepted(node)) << node;
}

INSTANTIATE_TEST_SUITE_P(ClockErrors, FounderClockTest, testing::Values(-1, 0, 1));

class WrongFounderClockTest : public FounderClockTest {};

TEST_P(WrongFounderClockTest, IsRefusedAsSoonAsMostLiveMembersMayDisagree) {
  EXPECT_FALSE(is_clock_accepted(0));
}

INSTANTIATE_TEST_SUITE_P(ClockErrors, WrongFounderClockTest, testing::Values(-1, 1));

}  // namespace
}  // namespace widecore::replication
