// Late writes through an alias, whose order against earlier writes only other nodes know.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "client/result_set.h"
#include "cluster/cluster_service.h"
#include "cql/query_processor.h"
#include "model/alias.h"
#include "model/partition_writer.h"
#include "runtime/unix_time.h"
#include "server/node.h"
#include "storage/store.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

constexpr std::string_view kAddNewTable = "ALTER ALIAS ks.a FOR v1 ALSO WRITE v2";

// Nodes 0 to 2 are the replicas of one datacenter, and node 3 is that of another.
class LateWriteTest : public testing::Test {
 protected:
  static constexpr size_t kRemoteNode = 3;

  void SetUp() override {
    for (SimulatedMachine*& machine : machines_) machine = &simulation_.add_machine({});
    for (size_t index = 0; index < machines_.size(); ++index) {
      server::Configuration configuration;
      configuration.listen_address = machines_[index]->get_address();
      configuration.seeds = {machines_[0]->get_name()};
      configuration.datacenter = index == kRemoteNode ? "west" : "east";
      ASSERT_OK(simulation_.run_task(*machines_[index], [&] {
        nodes_[index] = new server::Node(configuration);
        return nodes_[index]->start();
      }));
    }
    simulation_.run_for(20s);
    for (const std::string_view text :
         {"CREATE KEYSPACE ks WITH replication = "
          "{'class': 'NetworkTopologyStrategy', 'east': 3, 'west': 1}",
          "CREATE TABLE ks.v1 (k int PRIMARY KEY)", "CREATE TABLE ks.v2 (k int PRIMARY KEY)",
          "CREATE ALIAS ks.a FOR v1"}) {
      ASSERT_OK(execute_query(0, text));
    }
  }

  // Call on the machine of `node`.
  Task<Result<ByteBuffer>> send_query(size_t node, std::string text,
                                      ConsistencyLevel level = ConsistencyLevel::local_quorum) {
    cql::Session session;
    cql::Response response;
    CO_RETURN_IF_ERROR(co_await nodes_[node]->get_services().query_processor->execute_request(
        session, protocol::QueryRequest{text, {.consistency = level}}, response));
    co_return ByteBuffer(response.body.view());
  }
  Result<ByteBuffer> execute_query(size_t node, std::string_view text,
                                   ConsistencyLevel level = ConsistencyLevel::local_quorum) {
    return simulation_.run_task(*machines_[node],
                                [&] { return send_query(node, std::string(text), level); });
  }
  void spawn_query(size_t node, std::string text, std::optional<Result<ByteBuffer>>& reply) {
    machines_[node]->spawn_task(
        [this, node, text, &reply]() -> Task<> { reply = co_await send_query(node, text); });
  }
  size_t count_rows(size_t node, std::string_view text) {
    return client::ResultSet::decode(execute_query(node, text).value()).value().get_row_count();
  }
  Timestamp get_missed_timestamp(size_t node) {
    return simulation_.run_task(*machines_[node], [&] {
      const Schema& schema = nodes_[node]->get_services().cluster->get_metadata()->get_schema();
      return schema.find_table("ks", "v2")->max_missed_timestamp;
    });
  }
  size_t find_leader() {
    return simulation_
        .run_task(*machines_[0],
                  [&] { return nodes_[0]->get_services().cluster->get_consensus_status(); })
        .leader.value();
  }
  void delay_remote_link(size_t node, Duration delay) {
    simulation_.set_link_delay(*machines_[node], *machines_[kRemoteNode], delay);
    simulation_.set_link_delay(*machines_[kRemoteNode], *machines_[node], delay);
  }
  void delay_remote_links(Duration delay) {
    for (size_t node = 0; node < kRemoteNode; ++node) delay_remote_link(node, delay);
  }

  Simulation simulation_{1};
  std::array<SimulatedMachine*, 4> machines_{};
  std::array<server::Node*, 4> nodes_{};  // Abandoned with their processes.
};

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

// The coordinator dies while its writes to node 2 are delayed. The record of the batch names only
// `v1`, and the job copies that table before the replay.
TEST_F(LateWriteTest, KnownIssueLoadCopiesAPartOfAFailedLoggedBatch) {
  constexpr size_t kKeyCount = 20;
  for (const std::string_view text :
       {"CREATE KEYSPACE one WITH replication = {'class': 'NetworkTopologyStrategy', 'east': 1}",
        "CREATE TABLE one.v1 (k int PRIMARY KEY)", "CREATE TABLE one.v2 (k int PRIMARY KEY)",
        "CREATE ALIAS one.a FOR v1"}) {
    ASSERT_OK(execute_query(kRemoteNode, text));
  }
  std::string batch = "BEGIN BATCH ";
  for (size_t key = 0; key < kKeyCount; ++key) {
    batch += fmt::format("INSERT INTO one.a (k) VALUES ({}); ", key);
  }
  simulation_.run_for(5s);
  delay_remote_link(2, 30s);
  machines_[kRemoteNode]->spawn_task([&]() -> Task<> {
    std::ignore = co_await send_query(kRemoteNode, batch + "APPLY BATCH", ConsistencyLevel::quorum);
  });
  simulation_.run_for(100ms);
  machines_[kRemoteNode]->kill_process();

  ASSERT_OK(execute_query(0, "ALTER ALIAS one.a FOR v1 ALSO WRITE v2"));
  for (size_t key = 0; key < kKeyCount; ++key) {
    if (count_rows(0, fmt::format("SELECT k FROM one.v1 WHERE k = {}", key)) == 0) continue;
    ASSERT_OK(
        execute_query(0, fmt::format("INSERT INTO one.v2 (k) VALUES ({}) USING TIMESTAMP 1", key)));
  }
  simulation_.run_for(25s);
  ASSERT_EQ(count_rows(0, "SELECT k FROM one.a"), kKeyCount);
  ASSERT_OK(execute_query(0, "ALTER ALIAS one.a FOR v2 ALSO WRITE v1"));
  const size_t row_count = count_rows(0, "SELECT k FROM one.a");
  ASSERT_GT(row_count, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(row_count, kKeyCount), "row_count");
}

}  // namespace
}  // namespace widecore::simulation
