// The network delivers the first copy of a hedged write after a change of its table.
#include <gtest/gtest-spi.h>

#include "model/replica_order.h"
#include "runtime/unix_time.h"
#include "simulation/fixtures/cluster_fixture.h"
#include "simulation/framework/direct_request.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

constexpr std::string_view kCreateTable = "CREATE TABLE simulation.t (id int PRIMARY KEY, v int)";
constexpr std::string_view kInsert = "INSERT INTO simulation.t (id, v) VALUES (?, 1)";

class AbandonedWriteTest : public testing::Test, protected ClusterFixture {
 protected:
  AbandonedWriteTest() : ClusterFixture(3) {}

  void SetUp() override {
    cluster.start_all_nodes();
    simulation.run_for(3s);
    ASSERT_OK(simulation.run_task(client, [&] { return prepare_write(); }));
    const client::Topology& topology = session_->get_topology();
    const NodeId preferred =
        get_replica_order(topology.replica_maps.find(kKeyspace)->second, compute_token(key_))
            .get_replica(0);
    while (cluster.get_machine(first_node_).get_address() != topology.addresses[preferred].ip) {
      ++first_node_;
    }
    change_schema({});
    ASSERT_OK(write_row());
  }

  Task<Result<>> prepare_write() {
    CO_RETURN_IF_ERROR(co_await workload.set_up(cluster.list_hosts()));
    CO_ASSIGN_OR_RETURN(auto session,
                        co_await client::Session::connect({.hosts = cluster.list_hosts()}));
    session_ = session.release();
    CO_RETURN_IF_ERROR(co_await session_->execute_query(kCreateTable));
    CO_ASSIGN_OR_RETURN(statement_, co_await session_->prepare_statement(std::string(kInsert)));
    co_return {};
  }

  Result<client::ResultSet> write_row(client::RequestOptions options = {.is_idempotent = true}) {
    const std::array<client::Value, 1> values = {Bytes(key_)};
    const client::BoundStatement entries[] = {{&statement_, {values.begin(), values.end()}}};
    return simulation.run_task(client, [&] {
      return uses_batch_ ? session_->execute_batch(entries, options)
                         : session_->execute_prepared(statement_, values, options);
    });
  }

  // As another client, on a new connection to the first node.
  Result<ByteBuffer> send_request(const auto& request) {
    ByteBuffer frame;
    protocol::append_request_frame(frame, 0, request);
    const auto send_frame = [&] {
      return send_direct_request(cluster.get_machine(first_node_).get_address(), std::move(frame),
                                 20s);
    };
    return simulation.run_task(cluster.get_machine((first_node_ + 1) % 3), send_frame).message;
  }

  void change_schema(std::initializer_list<std::string_view> texts) {
    for (const std::string_view text : texts)
      ASSERT_OK(send_request(protocol::QueryRequest{text, {}}));
    ASSERT_OK(send_request(protocol::PrepareRequest{kInsert}));
  }

  void deliver_copy_after(std::initializer_list<std::string_view> texts) {
    simulation.block_link(client, cluster.get_machine(first_node_));
    ASSERT_OK(write_row());
    change_schema(texts);
    simulation.heal_network();
    simulation.run_for(10s);
  }

  size_t count_values() {
    Result<ByteBuffer> rows = send_request(
        protocol::QueryRequest{"SELECT id FROM simulation.t WHERE v = 1 ALLOW FILTERING",
                               {.consistency = ConsistencyLevel::all}});
    return client::ResultSet::decode(std::move(rows.value()))->get_row_count();
  }

  client::Session* session_ = nullptr;  // It is abandoned with the client process.
  client::PreparedStatement statement_;
  const std::string key_ = encode_integer(1);
  size_t first_node_ = 0;
  bool uses_batch_ = false;
};

TEST_F(AbandonedWriteTest, TruncatedRowDoesNotReturn) {
  deliver_copy_after({"TRUNCATE simulation.t"});
  EXPECT_EQ(count_values(), 0U);
}

TEST_F(AbandonedWriteTest, TruncatedRowOfABatchDoesNotReturn) {
  uses_batch_ = true;
  deliver_copy_after({"TRUNCATE simulation.t"});
  EXPECT_EQ(count_values(), 0U);
}

TEST_F(AbandonedWriteTest, ColumnThatIsAddedAgainStaysEmpty) {
  deliver_copy_after({"ALTER TABLE simulation.t DROP v", "ALTER TABLE simulation.t ADD v int"});
  EXPECT_EQ(count_values(), 0U);
}

TEST_F(AbandonedWriteTest, LaterDefaultTtlDoesNotApply) {
  deliver_copy_after({"ALTER TABLE simulation.t WITH default_time_to_live = 2"});
  EXPECT_EQ(count_values(), 1U);
}

TEST_F(AbandonedWriteTest, AwaitedWriteSucceedsWhateverItsTimestamp) {
  for (const int64_t timestamp : {3, 2, 1}) {
    change_schema({"TRUNCATE simulation.t"});
    ASSERT_OK(write_row({.timestamp = timestamp, .is_idempotent = true}));
    EXPECT_EQ(count_values(), 1U);
  }
}

TEST_F(AbandonedWriteTest, RewriteWithTheSameTimestampGetsANewDefaultTtl) {
  const Timestamp timestamp = simulation.run_task(client, [] { return get_wall_microseconds(); });
  ASSERT_OK(write_row({.timestamp = timestamp}));
  change_schema({"ALTER TABLE simulation.t WITH default_time_to_live = 2"});
  ASSERT_OK(write_row({.timestamp = timestamp}));
  simulation.run_for(10s);
  EXPECT_EQ(count_values(), 0U);
}

TEST_F(AbandonedWriteTest, KnownIssueCopyOfAStockDriverGetsALaterDefaultTtl) {
  const Timestamp timestamp = simulation.run_task(client, [] { return get_wall_microseconds(); });
  simulation.block_link(client, cluster.get_machine(first_node_));
  ASSERT_FALSE(write_row({.timeout = 100ms, .timestamp = timestamp}));
  ASSERT_OK(send_request(protocol::QueryRequest{
      "INSERT INTO simulation.t (id, v) VALUES (1, 1)",
      {.consistency = ConsistencyLevel::all, .default_timestamp = timestamp}}));
  change_schema({"ALTER TABLE simulation.t WITH default_time_to_live = 2"});
  simulation.heal_network();
  simulation.run_for(10s);
  const size_t value_count = count_values();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value_count, 1U), "value_count");
}

// A known issue: for a node, the delayed copy of a stock driver equals a backfill.
TEST_F(AbandonedWriteTest, KnownIssueCopyOfAStockDriverReturnsATruncatedRow) {
  simulation.block_link(client, cluster.get_machine(first_node_));
  const protocol::QueryRequest hedge{
      "INSERT INTO simulation.t (id, v) VALUES (1, 1)",
      {.consistency = ConsistencyLevel::all, .default_timestamp = 1}};
  // Without is_idempotent, the first copy has only what a stock driver sends.
  ASSERT_FALSE(write_row({.timeout = 100ms, .timestamp = 1}));
  ASSERT_OK(send_request(hedge));
  change_schema({"TRUNCATE simulation.t"});
  simulation.heal_network();
  simulation.run_for(10s);
  const size_t value_count = count_values();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value_count, 0U), "value_count");
}

}  // namespace
}  // namespace widecore::simulation
