#include <gtest/gtest.h>

#include "client/result_set.h"
#include "simulation/cluster_fixture.h"
#include "simulation/framework/direct_request.h"
#include "support/coroutine_test.h"

// Writes through node 0, which misses a TRUNCATE or a DROP.
namespace widecore::simulation {
namespace {

constexpr std::string_view kCreateTable =
    "CREATE TABLE simulation.t (id int PRIMARY KEY, kept int, value int)";
constexpr std::string_view kInsertRow =
    "INSERT INTO simulation.t (id, kept, value) VALUES (1, 2, 3)";
constexpr std::string_view kSelectRow =
    "SELECT id FROM simulation.t WHERE id = 1 AND kept = 2 AND value = 3 ALLOW FILTERING";

class MissedRemovalTest : public testing::Test, protected ClusterFixture {
 protected:
  void SetUp() override {
    cluster.start_all_nodes();
    simulation.run_for(3s);
    ASSERT_OK(simulation.run_task(client, [&] { return workload.set_up(cluster.list_hosts()); }));
    ASSERT_OK(execute_query(1, kCreateTable));
    ASSERT_OK(execute_query(0, "INSERT INTO simulation.t (id) VALUES (0)", ConsistencyLevel::one));
  }

  Task<DirectReply> send_query(size_t node, std::string_view text, ConsistencyLevel consistency) {
    ByteBuffer frame;
    protocol::append_request_frame(frame, 0,
                                   protocol::QueryRequest{text, {.consistency = consistency}});
    return send_direct_request(cluster.get_machine(node).get_address(), std::move(frame), 20s);
  }
  Result<ByteBuffer> execute_query(size_t node, std::string_view text,
                                   ConsistencyLevel consistency = ConsistencyLevel::quorum) {
    return simulation.run_task(client, [&] { return send_query(node, text, consistency); }).message;
  }

  // Node 0 gets the write before any packet of its peers, and its disk is faster than they are.
  Result<ByteBuffer> write_after_pause(std::span<const std::string_view> changes,
                                       ConsistencyLevel consistency) {
    cluster.get_machine(0).pause_process();
    cluster.isolate_node(0);
    simulation.run_for(10s);
    for (const std::string_view change : changes) EXPECT_OK(execute_query(1, change));
    for (const size_t peer : {1, 2}) {
      simulation.set_link_delay(cluster.get_machine(0), cluster.get_machine(peer), 5ms);
    }
    cluster.reset_internode_connections(0);
    cluster.end_isolations();
    cluster.get_machine(0).resume_process();
    return execute_query(0, kInsertRow, consistency);
  }

  size_t count_rows_after_healing(std::string_view query) {
    cluster.end_isolations();
    simulation.run_for(10s);
    return client::ResultSet::decode(execute_query(1, query, ConsistencyLevel::all).value())
        ->get_row_count();
  }
};

class MissedRemovalLevelTest : public MissedRemovalTest,
                               public testing::WithParamInterface<ConsistencyLevel> {};

INSTANTIATE_TEST_SUITE_P(Levels, MissedRemovalLevelTest,
                         testing::Values(ConsistencyLevel::any, ConsistencyLevel::one,
                                         ConsistencyLevel::local_one));

TEST_P(MissedRemovalLevelTest, WriteReachesARecreatedTable) {
  const std::string_view changes[] = {"DROP TABLE simulation.t", kCreateTable};
  ASSERT_OK(write_after_pause(changes, GetParam()));
  EXPECT_EQ(count_rows_after_healing(kSelectRow), 1U);
}

TEST_P(MissedRemovalLevelTest, WriteReachesAColumnThatWasAddedAgain) {
  const std::string_view changes[] = {"ALTER TABLE simulation.t DROP value",
                                      "ALTER TABLE simulation.t ADD value int"};
  ASSERT_OK(write_after_pause(changes, GetParam()));
  EXPECT_EQ(count_rows_after_healing(kSelectRow), 1U);
}

TEST_P(MissedRemovalLevelTest, WriteOfADroppedColumnFailsAndStoresNothing) {
  const std::string_view changes[] = {"ALTER TABLE simulation.t DROP value"};
  const Result<ByteBuffer> reply = write_after_pause(changes, GetParam());
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::replica_failure);
  EXPECT_EQ(count_rows_after_healing("SELECT id FROM simulation.t WHERE id = 1"), 0U);
}

TEST_F(MissedRemovalTest, QuorumWriteOfADroppedColumnEndsWithAnUnknownOutcome) {
  const std::string_view changes[] = {"ALTER TABLE simulation.t DROP value"};
  const Result<ByteBuffer> reply = write_after_pause(changes, ConsistencyLevel::quorum);
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::replica_failure);
}

TEST_F(MissedRemovalTest, TruncateIsRefusedWhileAnIsolatedNodeAcknowledgesWrites) {
  cluster.isolate_node(0);
  simulation.run_for(10s);
  const Result<ByteBuffer> truncation = execute_query(1, "TRUNCATE simulation.t");
  ASSERT_OK(execute_query(0, kInsertRow, ConsistencyLevel::one));
  EXPECT_EQ(count_rows_after_healing(kSelectRow), 1U);
  ASSERT_FALSE(truncation);
  EXPECT_EQ(truncation.error().code, ErrorCode::unavailable);
}

TEST_F(MissedRemovalTest, TruncateDoesNotSucceedJustAfterANodeIsIsolated) {
  cluster.isolate_node(0);
  EXPECT_FALSE(execute_query(1, "TRUNCATE simulation.t"));
}

TEST_F(MissedRemovalTest, IsolatedNodeAcknowledgesWritesAtOneThroughout) {
  cluster.isolate_node(0);
  for (int step = 0; step < 50; ++step) {
    ASSERT_OK(execute_query(0, kInsertRow, ConsistencyLevel::one));
    simulation.run_for(200ms);
  }
  const Duration start_time = simulation.get_elapsed_time();
  ASSERT_OK(execute_query(0, kInsertRow, ConsistencyLevel::one));
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 20ms);
}

}  // namespace
}  // namespace widecore::simulation
