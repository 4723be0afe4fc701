// The TTL of a write that client::Session retries or hedges counts from its first attempt.
#include "model/replica_order.h"
#include "protocol/handshake.h"
#include "simulation/fixtures/cluster_fixture.h"
#include "simulation/framework/direct_request.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

class ClientTtlTest : public testing::Test, protected ClusterFixture {
 protected:
  ClientTtlTest() : ClusterFixture(3) {}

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
  }

  Task<Result<>> prepare_write() {
    constexpr std::string_view kInsert = "INSERT INTO simulation.t (id) VALUES (?) USING TTL 10";
    CO_RETURN_IF_ERROR(co_await workload.set_up(cluster.list_hosts()));
    CO_ASSIGN_OR_RETURN(auto session,
                        co_await client::Session::connect({.hosts = cluster.list_hosts()}));
    session_ = session.release();
    CO_RETURN_IF_ERROR(
        co_await session_->execute_query("CREATE TABLE simulation.t (id int PRIMARY KEY)"));
    CO_ASSIGN_OR_RETURN(statement_, co_await session_->prepare_statement(std::string(kInsert)));
    for (const size_t node : cluster.list_active_nodes()) {
      ByteBuffer frame;
      protocol::append_request_frame(frame, 0, protocol::PrepareRequest{kInsert});
      co_await send_direct_request(cluster.get_machine(node).get_address(), std::move(frame), 1s);
    }
    co_return {};
  }

  // The first attempt is applied at once, but not answered. The others arrive after `delay`.
  void write_twice(Duration delay, bool resets_connection) {
    for (const size_t node : cluster.list_active_nodes()) {
      if (node != first_node_) simulation.block_link(client, cluster.get_machine(node));
    }
    simulation.block_link(cluster.get_machine(first_node_), client);
    bool is_finished = false;
    client.spawn_task([&]() -> Task<> {
      const std::array<client::Value, 1> values = {Bytes(key_)};
      EXPECT_OK(co_await session_->execute_prepared(statement_, values,
                                                    {.timeout = 1min, .is_idempotent = true}));
      is_finished = true;
    });
    simulation.run_for(2ms);
    if (resets_connection) simulation.reset_connections(client, cluster.get_machine(first_node_));
    simulation.run_for(1s);
    EXPECT_EQ(count_rows(), 1U);
    simulation.run_for(delay - 1s);
    for (const size_t node : cluster.list_active_nodes()) {
      simulation.unblock_link(client, cluster.get_machine(node));
    }
    ASSERT_TRUE(simulation.run_until([&] { return is_finished; }, 1s));
    simulation.heal_network();
  }

  Result<ByteBuffer> send_frame(ByteBuffer frame) {
    const auto send_request = [&] {
      return send_direct_request(cluster.get_machine(0).get_address(), std::move(frame), 1s);
    };
    return simulation.run_task(cluster.get_machine(1), send_request).message;
  }

  size_t count_rows() {
    ByteBuffer frame;
    protocol::append_request_frame(frame, 0,
                                   protocol::QueryRequest{"SELECT id FROM simulation.t",
                                                          {.consistency = ConsistencyLevel::all}});
    return client::ResultSet::decode(send_frame(std::move(frame)).value())->get_row_count();
  }

  void expect_ttl_of_first_attempt() {
    write_twice(5s, /*resets_connection=*/true);
    simulation.run_for(3s);
    EXPECT_EQ(count_rows(), 1U);
    simulation.run_for(3s);
    EXPECT_EQ(count_rows(), 0U);
  }

  client::Session* session_ = nullptr;  // It is abandoned with the client process.
  client::PreparedStatement statement_;
  const std::string key_ = encode_integer(1);
  size_t first_node_ = 0;
};

TEST_F(ClientTtlTest, LateHedgeRevivesNoExpiredRow) {
  write_twice(12s, /*resets_connection=*/false);
  EXPECT_EQ(count_rows(), 0U);
}

TEST_F(ClientTtlTest, LateRetryRevivesNoExpiredRow) {
  write_twice(12s, /*resets_connection=*/true);
  EXPECT_EQ(count_rows(), 0U);
}

TEST_F(ClientTtlTest, StepsOfTheWallClocksShortenNoTtl) {
  for (const size_t node : cluster.list_active_nodes())
    cluster.get_machine(node).set_clock_skew(1min);
  client.set_clock_skew(-1h);
  simulation.run_for(5s);
  expect_ttl_of_first_attempt();
}

// Without new readings, the allowance for the drift of the clocks would be 2 s.
TEST_F(ClientTtlTest, OldConnectionIsAsPreciseAsANewOne) {
  simulation.run_for(2000s);
  expect_ttl_of_first_attempt();
}

TEST_F(ClientTtlTest, InvalidFirstAttemptTimeIsRefusedOrLimited) {
  const auto send_write = [&](Bytes time) {
    ByteBuffer query;
    protocol::append_request_frame(
        query, 0,
        protocol::QueryRequest{"INSERT INTO simulation.t (id) VALUES (1) USING TTL 10", {}});
    ByteBuffer frame;
    protocol::append_frame_header(frame, {.version = protocol::kRequestVersion,
                                          .flags = protocol::kCustomPayloadFlag,
                                          .opcode = protocol::Opcode::query});
    protocol::append_custom_payload(frame, protocol::kFirstAttemptPayloadKey, time);
    frame.append(query.view().substr(protocol::kFrameHeaderSize));
    protocol::finish_frame(frame, 0);
    return send_frame(std::move(frame));
  };
  EXPECT_EQ(get_error_code(send_write("1")), ErrorCode::protocol_error);
  ASSERT_OK(send_write(std::string(8, '\x80')));
  EXPECT_EQ(count_rows(), 0U);
  ASSERT_OK(send_write(std::string(8, '\x7f')));
  EXPECT_EQ(count_rows(), 1U);
  simulation.run_for(11s);
  EXPECT_EQ(count_rows(), 0U);
}

}  // namespace
}  // namespace widecore::simulation
