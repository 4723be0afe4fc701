// Late writes through an alias, whose order against earlier writes only other nodes know.
#include "model/alias.h"
#include "model/partition_writer.h"
#include "simulation/fixtures/alias_fixture.h"
#include "storage/store.h"

namespace widecore::simulation {
namespace {

using LateWriteTest = TwoDatacenterAliasTest;

// The remote node learns of the added table last, and acknowledges deletions without it meanwhile.
TEST_F(LateWriteTest, WaitsUntilNoWriteCanMissTheAddedTable) {
  constexpr int kKeyCount = 200;
  constexpr int kDeletionLag = 7;  // In keys. It is just over the delay of the links.
  delay_remote_links(30ms);
  std::optional<Result<ByteBuffer>> alteration;
  spawn_query(0, std::string(kAddNewTable), alteration);
  std::vector<std::optional<Result<ByteBuffer>>> insertions(kKeyCount);
  std::vector<std::optional<Result<ByteBuffer>>> deletions(kKeyCount);
  for (int key = 0; key < kKeyCount + kDeletionLag; ++key) {
    if (key < kKeyCount) {
      spawn_query(0, fmt::format("INSERT INTO ks.a (k) VALUES ({})", key), insertions[key]);
    }
    if (const int index = key - kDeletionLag; index >= 0) {
      spawn_query(kRemoteNode, fmt::format("DELETE FROM ks.a WHERE k = {}", index),
                  deletions[index]);
    }
    simulation_.run_for(5ms);
  }
  simulation_.run_for(10s);
  ASSERT_OK(alteration.value());
  for (int key = 0; key < kKeyCount; ++key) {
    ASSERT_OK(insertions[key].value());
    ASSERT_OK(deletions[key].value());
  }
  EXPECT_EQ(count_rows(0, "SELECT k FROM ks.v1"), 0);
  EXPECT_EQ(count_rows(0, "SELECT k FROM ks.v2"), 0);
}

TEST_F(LateWriteTest, NeedsAQuorumOfEachDatacenterUnlikeOtherWrites) {
  ASSERT_OK(execute_query(kRemoteNode, "DELETE FROM ks.a WHERE k = 1"));
  ASSERT_OK(execute_query(0, kAddNewTable));
  machines_[kRemoteNode]->kill_process();
  simulation_.run_for(10s);
  EXPECT_OK(execute_query(0, "INSERT INTO ks.a (k) VALUES (2)"));
  const Result<ByteBuffer> reply =
      execute_query(0, "INSERT INTO ks.a (k) VALUES (3) USING TIMESTAMP 1", ConsistencyLevel::one);
  ASSERT_EQ(get_error_code(reply), ErrorCode::unavailable);
  EXPECT_FALSE(reply.error().may_be_applied());
  EXPECT_EQ(count_rows(0, "SELECT k FROM ks.v1"), 1);
}

// The first query of the remote node times out, and only that node has the deletion.
TEST_F(LateWriteTest, MeasurementWaitsForAQuorumOfEachDatacenter) {
  const Timestamp future_time =
      simulation_.run_task(*machines_[0], get_wall_microseconds) + to_microseconds(1h);
  const size_t leader = find_leader();
  ASSERT_NE(leader, kRemoteNode);
  const size_t coordinator = (leader + 1) % kRemoteNode;
  ASSERT_OK(simulation_.run_task(*machines_[kRemoteNode], [&]() -> Task<Result<>> {
    const server::CoreServices& services = nodes_[kRemoteNode]->get_services();
    const TableId id =
        services.cluster->get_metadata()->get_schema().find_table("ks", "v1")->table_id;
    ByteBuffer partition;
    append_header(partition, {Tombstone{future_time, get_wall_seconds()}});
    co_return co_await services.store->apply_mutation(
        {{id, compute_token("key"), "key"}, partition});
  }));
  delay_remote_link(leader, 150ms);
  ASSERT_OK(execute_query(coordinator, kAddNewTable));
  simulation_.run_for(10s);
  EXPECT_EQ(get_missed_timestamp(coordinator), future_time);
}

TEST_F(LateWriteTest, NextLeaderCompletesTheMeasurement) {
  ASSERT_OK(execute_query(0, "DELETE FROM ks.a USING TIMESTAMP 30 WHERE k = 1"));
  const size_t leader = find_leader();
  ASSERT_NE(leader, kRemoteNode);
  const size_t survivor = (leader + 1) % kRemoteNode;
  delay_remote_links(30ms);
  std::optional<Result<ByteBuffer>> alteration;
  spawn_query(leader, std::string(kAddNewTable), alteration);
  while (get_missed_timestamp(survivor) == kMissingTimestamp) simulation_.run_for(1ms);
  machines_[leader]->kill_process();

  ASSERT_OK(execute_query(survivor, "INSERT INTO ks.a (k) VALUES (1) USING TIMESTAMP 20"));
  ASSERT_EQ(get_missed_timestamp(survivor), kUnmeasuredTimestamp);
  EXPECT_EQ(count_rows(survivor, "SELECT k FROM ks.v2"), 0);
  simulation_.run_for(30s);
  EXPECT_EQ(get_missed_timestamp(survivor), 30);
}

TEST_F(LateWriteTest, FastClockWithinTheMarginKeepsANewerValueAlive) {
  machines_[1]->set_clock_skew(200s);
  simulation_.run_for(30s);
  execute_statements({"INSERT INTO ks.a (k) VALUES (1) USING TTL 180", kAddNewTable});
  ASSERT_OK(execute_query(1, "INSERT INTO ks.a (k) VALUES (1) USING TIMESTAMP 20"));
  execute_statements({"INSERT INTO ks.v2 (k) VALUES (1) USING TIMESTAMP 10"});
  EXPECT_EQ(count_rows(0, "SELECT k FROM ks.v2"), 1);
  simulation_.run_for(180s);
  EXPECT_EQ(count_rows(0, "SELECT k FROM ks.v2"), 0);
}

TEST_F(LateWriteTest, FastCoordinatorKeepsATableWithAFutureTimestamp) {
  execute_statements({fmt::format("DELETE FROM ks.a USING TIMESTAMP {} WHERE k = 1",
                                  get_time() + to_microseconds(150s)),
                      kAddNewTable, "ALTER ALIAS ks.a FOR v2 ALSO WRITE v1"});
  for (const Duration skew : {Duration(200s), Duration(3h)}) {
    machines_[1]->set_clock_skew(skew);
    simulation_.run_for(30s);
    EXPECT_FALSE(execute_query(1, "ALTER ALIAS ks.a FOR v2"));
    EXPECT_OK(execute_query(0, "INSERT INTO ks.a (k) VALUES (2)"));
  }
}

}  // namespace
}  // namespace widecore::simulation
