#include <gtest/gtest-spi.h>

#include "client/result_set.h"
#include "simulation/cluster_fixture.h"
#include "simulation/framework/direct_request.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

class SupersededNodeTest : public testing::Test, protected ClusterFixture {
 protected:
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

// A known issue: the original has the same input as an isolated node without a copy.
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
  const bool is_row_missing =
      reply && client::ResultSet::decode(std::move(*reply))->get_row_count() == 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_row_missing), "is_row_missing");
}

}  // namespace
}  // namespace widecore::simulation
