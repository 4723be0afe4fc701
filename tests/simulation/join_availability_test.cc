#include "cluster/cluster_service.h"
#include "protocol/handshake.h"
#include "protocol/request.h"
#include "simulation/fixtures/cluster_fixture.h"
#include "simulation/framework/direct_request.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

class JoinAvailabilityTest : public testing::Test, protected ClusterFixture {
 protected:
  Task<> create_table() {
    // The session is abandoned with the client process.
    session = (co_await client::Session::connect({.hosts = {"node0"}})).value().release();
    EXPECT_OK(co_await session->execute_query(
        "CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', "
        "'replication_factor': 3}"));
    EXPECT_OK(co_await session->execute_query("CREATE TABLE ks.t (k int PRIMARY KEY)"));
    insert = (co_await session->prepare_statement("INSERT INTO ks.t (k) VALUES (?)")).value();
  }
  // The writes are not marked as idempotent, so the client repeats none after a timeout.
  Task<> write_keys_until_serving(size_t node) {
    while (!cluster.is_serving(node)) {
      const client::IntegerValue key(write_count++);
      const client::Value values[] = {key};
      EXPECT_OK(co_await session->execute_prepared(insert, values));
    }
  }

  client::Session* session = nullptr;
  client::PreparedStatement insert;
  int write_count = 0;
};

// A new node refuses every schema epoch from before its admission.
TEST_F(JoinAvailabilityTest, WritesThatSpanTheAdmissionSucceed) {
  cluster.start_all_nodes();
  simulation.run_for(60s);
  simulation.run_task(client, [&] { return create_table(); });
  for (int join_count = 0; join_count < 3; ++join_count) {
    const size_t node = cluster.add_node({});
    // Its refusal follows the others' schema leases, and precedes their acknowledgements.
    for (size_t member = 0; member < node; ++member) {
      DiskOptions& disk = cluster.get_machine(member).get_disk().get_options();
      disk.min_latency = 4ms;
      disk.max_latency = 8ms;
      simulation.set_link_delay(cluster.get_machine(member), cluster.get_machine(node), 1ms);
    }
    simulation.run_task(client, [&]() -> Task<> {
      WaitGroup writers;
      for (int index = 0; index < 32; ++index) writers.spawn(write_keys_until_serving(node));
      co_await writers.wait();
    });
    simulation.run_for(10s);
  }
  EXPECT_GT(write_count, 100);
}

// Writes at ALL need the new node. Direct requests are not retried after Unavailable.
class RequiredJoiningNodeTest : public JoinAvailabilityTest {
 protected:
  void SetUp() override {
    cluster.start_all_nodes();
    simulation.run_for(60s);
    simulation.run_task(client, [&] { return create_table(); });
  }
  Task<DirectReply> write_key(size_t coordinator) {
    const std::string text = fmt::format("INSERT INTO ks.t (k) VALUES ({})", write_count++);
    ByteBuffer frame;
    protocol::append_request_frame(
        frame, 0, protocol::QueryRequest{text, {.consistency = ConsistencyLevel::all}});
    return send_direct_request(cluster.get_machine(coordinator).get_address(), std::move(frame),
                               20s);
  }
  Task<> write_keys_during_join(size_t coordinator, size_t node) {
    while (!cluster.is_serving(node) && !HasFailure()) {
      EXPECT_OK((co_await write_key(coordinator)).message);
      co_await sleep_for(10ms);
    }
  }
  // A slow disk prolongs the time between its admission and its first gossip entry.
  size_t add_slow_node() {
    const size_t node = cluster.add_node({});
    DiskOptions& disk = cluster.get_machine(node).get_disk().get_options();
    disk.min_latency = 4ms;
    disk.max_latency = 8ms;
    return node;
  }
};

// In the second join, some coordinators are no replicas.
TEST_F(RequiredJoiningNodeTest, WritesWaitForItsStart) {
  for (int join_count = 0; join_count < 2; ++join_count) {
    const size_t node = add_slow_node();
    simulation.run_task(client, [&]() -> Task<> {
      WaitGroup writers;
      for (size_t index = 0; index < 16; ++index) {
        writers.spawn(write_keys_during_join(index % node, node));
      }
      co_await writers.wait();
    });
    simulation.run_for(10s);
  }
  EXPECT_GT(write_count, 100);
}

TEST_F(RequiredJoiningNodeTest, WritesAreUnavailableIfItCrashesAtItsAdmission) {
  const size_t node = add_slow_node();
  ASSERT_TRUE(simulation.run_until(
      [&] { return cluster.get_first_core(0).cluster->get_metadata()->get_nodes().size() > node; },
      1min));
  cluster.get_machine(node).cut_power();
  const auto measure_refusal_latency = [&] {
    while (write_count < 100) {
      const Duration start_time = simulation.get_elapsed_time();
      const DirectReply reply = simulation.run_task(client, [&] { return write_key(0); });
      if (reply.message) continue;
      EXPECT_EQ(reply.message.error().code, ErrorCode::unavailable);
      return reply.end_time - start_time;
    }
    return Duration::max();
  };
  EXPECT_LT(measure_refusal_latency(), settings.request_timeout);
  simulation.run_for(10s);
  EXPECT_LT(measure_refusal_latency(), 50ms);
}

}  // namespace
}  // namespace widecore::simulation
