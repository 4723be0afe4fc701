#include "client/result_set.h"
#include "simulation/fixtures/cluster_fixture.h"
#include "simulation/framework/direct_request.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

class SupersededNodeTest : public testing::Test, protected ClusterFixture {
 protected:
  explicit SupersededNodeTest(int node_count = 3) : ClusterFixture(node_count) {}

  Result<ByteBuffer> execute_query(const SimulatedMachine& machine, std::string_view text,
                                   ConsistencyLevel consistency) {
    const protocol::QueryRequest request{text, {.consistency = consistency}};
    const auto send_request = [&] {
      ByteBuffer frame;
      protocol::append_request_frame(frame, 0, request);
      return send_direct_request(machine.get_address(), std::move(frame), 20s);
    };
    return simulation.run_task(client, send_request).message;
  }
};

// The original has the same input as an isolated node without a copy.
TEST_F(SupersededNodeTest, IsolatedOriginalMissesAWriteAtAll) {
  cluster.start_all_nodes();
  simulation.run_for(3s);
  ASSERT_OK(simulation.run_task(client, [&] { return workload.set_up(cluster.list_hosts()); }));
  SimulatedMachine& original = cluster.get_machine(0);
  ASSERT_OK(execute_query(original, "CREATE TABLE simulation.t (id int PRIMARY KEY)",
                          ConsistencyLevel::all));
  SimulatedMachine& copy = cluster.add_spare_machine(0);
  copy.get_disk().restore_snapshot(original.get_disk().take_snapshot());
  for (const SimulatedMachine* peer : {&copy, &cluster.get_machine(1), &cluster.get_machine(2)}) {
    simulation.partition_machines(original, *peer);
  }
  cluster.replace_machine(0, copy);
  cluster.start_node(0);
  simulation.run_for(30s);
  ASSERT_OK(execute_query(copy, "INSERT INTO simulation.t (id) VALUES (1)", ConsistencyLevel::all));
  for (const size_t node : {0, 1, 2}) {
    Result<ByteBuffer> member_reply =
        execute_query(cluster.get_machine(node), "SELECT id FROM simulation.t WHERE id = 1",
                      ConsistencyLevel::one);
    ASSERT_OK(member_reply);
    EXPECT_EQ(client::ResultSet::decode(std::move(*member_reply))->get_row_count(), 1U) << node;
  }
  Result<ByteBuffer> reply =
      execute_query(original, "SELECT id FROM simulation.t WHERE id = 1", ConsistencyLevel::one);
  ASSERT_OK(reply);
  EXPECT_EQ(client::ResultSet::decode(std::move(*reply))->get_row_count(), 0U);
}

class SupersededQuorumTest : public SupersededNodeTest,
                             public testing::WithParamInterface<Duration> {
 protected:
  SupersededQuorumTest() : SupersededNodeTest(5) {}
};

// Node 1 is cut off with the original of node 0. It then reaches only node 2, which knows of the
// copy, but has missed the write.
TEST_P(SupersededQuorumTest, CoordinatorCountsNoSupersededOriginal) {
  cluster.start_all_nodes();
  simulation.run_for(10s);
  ASSERT_OK(simulation.run_task(client, [&] { return workload.set_up(cluster.list_hosts()); }));
  SimulatedMachine& original = cluster.get_machine(0);
  SimulatedMachine& coordinator = cluster.get_machine(1);
  SimulatedMachine& stale_replica = cluster.get_machine(2);
  ASSERT_OK(execute_query(original, "CREATE TABLE simulation.t (id int PRIMARY KEY)",
                          ConsistencyLevel::all));
  simulation.run_for(10s);
  SimulatedMachine& copy = cluster.add_spare_machine(0);
  copy.get_disk().restore_snapshot(original.get_disk().take_snapshot());
  const auto partition_from_writers = [&](const SimulatedMachine& machine) {
    for (const SimulatedMachine* peer : {&copy, &cluster.get_machine(3), &cluster.get_machine(4)}) {
      simulation.partition_machines(machine, *peer);
    }
  };
  for (const SimulatedMachine* machine : {&original, &coordinator}) {
    partition_from_writers(*machine);
    simulation.partition_machines(*machine, stale_replica);
  }
  cluster.replace_machine(0, copy);
  cluster.start_node(0);
  simulation.run_for(30s);
  partition_from_writers(stale_replica);
  ASSERT_OK(execute_query(cluster.get_machine(3), "INSERT INTO simulation.t (id) VALUES (1)",
                          ConsistencyLevel::quorum));

  simulation.heal_network();
  for (const SimulatedMachine* machine : {&original, &coordinator, &stale_replica}) {
    partition_from_writers(*machine);
  }
  simulation.partition_machines(original, stale_replica);
  simulation.set_link_delay(original, coordinator, GetParam());
  simulation.set_link_delay(stale_replica, coordinator, 3ms);
  // A node saves an address before it uses it.
  for (SimulatedMachine* machine : {&original, &coordinator}) {
    DiskOptions& options = machine->get_disk().get_options();
    options.min_latency = options.max_latency = 50ms;
  }
  const protocol::QueryRequest request{"SELECT id FROM simulation.t WHERE id = 1",
                                       {.consistency = ConsistencyLevel::quorum}};
  int missed_write_count = 0;
  for (int count = 0; count < 2000 && original.is_running(); ++count) {
    client.spawn_task([&]() -> Task<> {
      ByteBuffer frame;
      protocol::append_request_frame(frame, 0, request);
      DirectReply reply =
          co_await send_direct_request(coordinator.get_address(), std::move(frame), 1s);
      missed_write_count +=
          reply.message &&
          client::ResultSet::decode(std::move(*reply.message))->get_row_count() == 0;
    });
    simulation.run_for(5ms);
  }
  simulation.run_for(2s);
  EXPECT_FALSE(original.is_running());
  EXPECT_EQ(missed_write_count, 0);
}

// The original answers before or after node 2.
INSTANTIATE_TEST_SUITE_P(OriginalDelays, SupersededQuorumTest, testing::Values(0ms, 20ms));

}  // namespace
}  // namespace widecore::simulation
