#include <gmock/gmock.h>

#include "client/result_set.h"
#include "protocol/request.h"
#include "runtime/unix_time.h"
#include "simulation/fixtures/cluster_fixture.h"
#include "simulation/framework/direct_request.h"
#include "support/coroutine_test.h"

// Changes of an alias that node 0 misses, or that overlap its requests.
namespace widecore::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kAddNewTable = "ALTER ALIAS ks.a FOR v1 ALSO WRITE v2";
constexpr std::string_view kSwitch = "ALTER ALIAS ks.a FOR v2 ALSO WRITE v1";
constexpr std::string_view kInsert = "INSERT INTO ks.a (k, v) VALUES (1, 'written')";

class AliasTest : public testing::Test, protected ClusterFixture {
 protected:
  void SetUp() override { create_alias(/*replication_factor=*/3); }

  void create_alias(int replication_factor) {
    cluster.start_all_nodes();
    simulation.run_for(3s);
    ASSERT_OK(execute_query(1, fmt::format("CREATE KEYSPACE ks WITH replication = {{'class': "
                                           "'SimpleStrategy', 'replication_factor': {}}}",
                                           replication_factor)));
    for (const std::string_view table : {"v1", "v2"}) {
      ASSERT_OK(
          execute_query(1, fmt::format("CREATE TABLE ks.{} (k int PRIMARY KEY, v text)", table)));
    }
    load_table("v1");
    ASSERT_OK(execute_query(1, "CREATE ALIAS ks.a FOR v1"));
  }
  void load_table(std::string_view table) {
    ASSERT_OK(execute_query(1, fmt::format("INSERT INTO ks.{0} (k, v) VALUES (0, '{0}')", table)));
  }

  Task<DirectReply> send_query(size_t node, std::string_view text, ConsistencyLevel consistency,
                               std::optional<int64_t> timestamp = {}) {
    ByteBuffer frame;
    protocol::append_request_frame(
        frame, 0,
        protocol::QueryRequest{text, {.consistency = consistency, .default_timestamp = timestamp}});
    return send_direct_request(cluster.get_machine(node).get_address(), std::move(frame), 60s);
  }
  Result<ByteBuffer> execute_query(size_t node, std::string_view text,
                                   ConsistencyLevel consistency = ConsistencyLevel::quorum,
                                   std::optional<int64_t> timestamp = {}) {
    return simulation
        .run_task(client, [&] { return send_query(node, text, consistency, timestamp); })
        .message;
  }
  // Returns the first column of each row.
  std::vector<std::string> select_values(size_t node, std::string_view text) {
    Result<ByteBuffer> reply = execute_query(node, text);
    if (!reply) return {"error: " + reply.error().message};
    const client::ResultSet rows = client::ResultSet::decode(std::move(*reply)).value();
    std::vector<std::string> values(rows.get_row_count());
    for (size_t index = 0; index < values.size(); ++index) {
      values[index] = rows.get_row(index)[0].get_bytes();
    }
    return values;
  }
  std::vector<std::string> list_read_tables() {
    return select_values(1, "SELECT read_table FROM system_schema.aliases");
  }

  // Node 0 gets the next request before any packet of its peers.
  void change_alias_during_pause(std::string_view change) {
    cluster.get_machine(0).pause_process();
    cluster.isolate_node(0);
    simulation.run_for(10s);
    EXPECT_OK(execute_query(1, change));
    for (const size_t peer : {1, 2}) {
      simulation.set_link_delay(cluster.get_machine(0), cluster.get_machine(peer), 5ms);
    }
    cluster.reset_internode_connections(0);
    cluster.end_isolations();
    cluster.get_machine(0).resume_process();
  }
};

TEST_F(AliasTest, TableIsAddedWhileThePlacementChanges) {
  for (const size_t peer : {1, 2}) {
    simulation.set_link_delay(cluster.get_machine(0), cluster.get_machine(peer), 10ms);
  }
  for (int round = 0; round < 30; ++round) {
    ASSERT_OK(execute_query(1, fmt::format("ALTER KEYSPACE ks WITH replication = {{'class': "
                                           "'SimpleStrategy', 'replication_factor': {}}}",
                                           2 + round % 2)));
    simulation.run_for(round * 20ms);
    EXPECT_OK(execute_query(0, kAddNewTable));
    simulation.run_for(20s);
    ASSERT_OK(execute_query(1, "ALTER ALIAS ks.a FOR v1"));
  }
}

class AliasReadTest : public AliasTest, public testing::WithParamInterface<std::string_view> {};

INSTANTIATE_TEST_SUITE_P(Restrictions, AliasReadTest,
                         testing::Values("WHERE k = 0", "WHERE k IN (0, 1)",
                                         "WHERE k IN (0, 1) ALLOW PARTIAL RESULTS", ""));

TEST_P(AliasReadTest, StaleCoordinatorReadsTheNewTable) {
  const std::string select = fmt::format("SELECT v FROM ks.a {}", GetParam());
  ASSERT_OK(execute_query(1, kAddNewTable));
  load_table("v2");
  ASSERT_THAT(select_values(0, select), ElementsAre("v1"));
  change_alias_during_pause(kSwitch);
  EXPECT_THAT(select_values(0, select), ElementsAre("v2"));
}

class AliasLevelTest : public AliasTest, public testing::WithParamInterface<ConsistencyLevel> {};

INSTANTIATE_TEST_SUITE_P(Levels, AliasLevelTest,
                         testing::Values(ConsistencyLevel::any, ConsistencyLevel::one,
                                         ConsistencyLevel::local_one, ConsistencyLevel::quorum,
                                         ConsistencyLevel::all));

TEST_P(AliasLevelTest, StaleCoordinatorWritesTheAddedTable) {
  change_alias_during_pause(kAddNewTable);
  ASSERT_OK(execute_query(0, kInsert, GetParam()));
  simulation.run_for(10s);
  EXPECT_THAT(select_values(1, "SELECT v FROM ks.v1 WHERE k = 1"), ElementsAre("written"));
  EXPECT_THAT(select_values(1, "SELECT v FROM ks.v2 WHERE k = 1"), ElementsAre("written"));
}

TEST_P(AliasLevelTest, IsolatedCoordinatorAcknowledgesNoWrite) {
  cluster.isolate_node(0);
  simulation.run_for(10s);
  ASSERT_OK(execute_query(1, kAddNewTable));
  EXPECT_FALSE(execute_query(0, kInsert, GetParam()));
}

class OverlappingAliasWriteTest : public AliasTest,
                                  public testing::WithParamInterface<std::string_view> {};

INSTANTIATE_TEST_SUITE_P(
    Writes, OverlappingAliasWriteTest,
    testing::Values(
        "INSERT INTO ks.a (k, v) VALUES (1, '{0}') USING TIMEOUT 30s",
        "BEGIN UNLOGGED BATCH USING TIMEOUT 30s INSERT INTO ks.a (k, v) VALUES (1, '{0}'); "
        "INSERT INTO ks.v1 (k, v) VALUES (2, '{0}'); APPLY BATCH",
        "BEGIN BATCH USING TIMEOUT 30s INSERT INTO ks.a (k, v) VALUES (1, '{0}'); "
        "INSERT INTO ks.v1 (k, v) VALUES (2, '{0}'); APPLY BATCH"));

// The coordinator is paused when a replica has received the write, so no replica refuses it.
TEST_P(OverlappingAliasWriteTest, WriteThatEndsAfterTheChangeReachesTheAddedTable) {
  ASSERT_OK(execute_query(0, fmt::format(fmt::runtime(GetParam()), "first")));
  simulation.run_for(1s);
  const auto count_writes = [&] {
    return cluster.read_metric(1, "widecore_replica_requests_total", {{"operation", "write"}});
  };
  const double initial_count = count_writes();
  std::optional<DirectReply> reply;
  const std::string text = fmt::format(fmt::runtime(GetParam()), "second");
  client.spawn_task(
      [&]() -> Task<> { reply = co_await send_query(0, text, ConsistencyLevel::quorum); });
  while (count_writes() == initial_count) simulation.run_for(5us);
  cluster.get_machine(0).pause_process();
  ASSERT_FALSE(reply);
  ASSERT_OK(execute_query(1, kAddNewTable));
  cluster.get_machine(0).resume_process();
  ASSERT_TRUE(simulation.run_until([&] { return reply.has_value(); }, 60s));
  ASSERT_OK(reply->message);
  EXPECT_THAT(select_values(1, "SELECT v FROM ks.v2 WHERE k = 1"), ElementsAre("second"));
  EXPECT_THAT(select_values(1, "SELECT v FROM ks.v2 WHERE k = 2"), IsEmpty());
}

// Its confirmation is refused, and the new column must not fail the write.
TEST_F(AliasTest, JsonInsertThatEndsAfterANewColumnSucceeds) {
  ASSERT_OK(execute_query(0, kInsert));
  simulation.run_for(1s);
  const auto count_writes = [&] {
    return cluster.read_metric(1, "widecore_replica_requests_total", {{"operation", "write"}});
  };
  const double initial_count = count_writes();
  std::optional<DirectReply> reply;
  client.spawn_task([&]() -> Task<> {
    reply = co_await send_query(0, R"(INSERT INTO ks.a JSON '{"k": 1}' USING TIMEOUT 30s)",
                                ConsistencyLevel::quorum);
  });
  while (count_writes() == initial_count) simulation.run_for(5us);
  cluster.get_machine(0).pause_process();
  ASSERT_OK(execute_query(1, "ALTER TABLE ks.v1 ADD other int"));
  cluster.get_machine(0).resume_process();
  ASSERT_TRUE(simulation.run_until([&] { return reply.has_value(); }, 60s));
  EXPECT_OK(reply->message);
}

TEST_F(AliasTest, RefreshWorksBesideADeadNode) {
  cluster.get_machine(0).kill_process();
  for (const std::string_view statement :
       {kAddNewTable, std::string_view("INSERT INTO ks.v2 (k, v) VALUES (0, 'v2')"), kInsert,
        kSwitch, std::string_view("ALTER ALIAS ks.a FOR v2"),
        std::string_view("DROP TABLE ks.v1")}) {
    ASSERT_OK(execute_query(1, statement)) << statement;
  }
  cluster.start_node(0);
  ASSERT_TRUE(simulation.run_until([&] { return cluster.has_recovered(0); }, 60s));
  EXPECT_THAT(select_values(0, "SELECT v FROM ks.a WHERE k IN (0, 1)"),
              ElementsAre("v2", "written"));
}

TEST_F(AliasTest, ChangeDoesNotTransferTheTombstonesOfCompletedBatches) {
  cluster.get_machine(0).kill_process();
  simulation.run_for(10s);
  constexpr size_t kBatchCount = 2000;
  for (size_t count = 0; count < kBatchCount; ++count) {
    ASSERT_OK(execute_query(1, "BEGIN BATCH DELETE FROM ks.a WHERE k IN (1, 2); APPLY BATCH"));
  }
  ASSERT_OK(execute_query(1, kAddNewTable));
  ASSERT_OK(execute_query(1, kSwitch));
  // The tombstones would take several seconds.
  for (const size_t node : {1, 2}) simulation.set_send_bandwidth(cluster.get_machine(node), 20_KiB);
  const Duration start_time = simulation.get_elapsed_time();
  ASSERT_OK(execute_query(1, "ALTER ALIAS ks.a FOR v2"));
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 1s);
}

TEST_F(AliasTest, DelayedStatementDoesNotUndoASwitch) {
  const int64_t now = simulation.run_task(client, get_wall_microseconds);
  ASSERT_OK(execute_query(1, kAddNewTable, ConsistencyLevel::quorum, now + 1));
  ASSERT_OK(execute_query(1, kSwitch, ConsistencyLevel::quorum, now + 2));
  EXPECT_EQ(get_error_code(execute_query(2, kAddNewTable, ConsistencyLevel::quorum, now)),
            ErrorCode::unavailable);
  EXPECT_THAT(list_read_tables(), ElementsAre("v2"));
}

// Node 0 is then a quorum of its ranges by itself.
class UnreplicatedAliasTest : public AliasTest {
 protected:
  void SetUp() override { create_alias(/*replication_factor=*/1); }
};

TEST_F(UnreplicatedAliasTest, ChangeWithoutAQuorumOfEachRangeIsNotApplied) {
  ASSERT_OK(execute_query(1, kAddNewTable));
  cluster.isolate_node(0);
  EXPECT_EQ(get_error_code(execute_query(1, kSwitch)), ErrorCode::unavailable);
  EXPECT_THAT(list_read_tables(), ElementsAre("v1"));
}

TEST_F(UnreplicatedAliasTest, ChangeWaitsUntilEveryQuorumHasThePreviousOne) {
  // Without its reserves, a full node cannot save its metadata.
  SimulatedDisk& disk = cluster.get_machine(0).get_disk();
  for (const std::string& path : disk.list_files()) {
    if (path.ends_with(".reserve")) disk.remove_file(path);
  }
  uint64_t& capacity_bytes = disk.get_options().capacity_bytes;
  const uint64_t initial_capacity_bytes = std::exchange(capacity_bytes, 0);
  const Result<ByteBuffer> first = execute_query(1, kAddNewTable);
  ASSERT_FALSE(first);
  ASSERT_THAT(first.error().message, HasSubstr("is committed"));
  const Result<ByteBuffer> second = execute_query(1, kSwitch);
  ASSERT_EQ(get_error_code(second), ErrorCode::unavailable);
  EXPECT_THAT(second.error().message, HasSubstr("previous change of the alias"));
  EXPECT_THAT(list_read_tables(), ElementsAre("v1"));

  capacity_bytes = initial_capacity_bytes;
  simulation.run_for(10s);
  EXPECT_OK(execute_query(1, kSwitch));
}

}  // namespace
}  // namespace widecore::simulation
