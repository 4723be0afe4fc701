#include "model/replica_order.h"
#include "simulation/framework/simulated_cluster.h"
#include "simulation/framework/workload.h"
#include "support/coroutine_test.h"

// One attempt of a write is applied, and each other node drains while the client prepares the
// statement there. The client must report an unknown outcome, not the last node's refusal.
namespace widecore::simulation {
namespace {

class ClientOutcomeTest : public testing::Test {
 protected:
  // Leaves the statement prepared only on the first node of its route.
  void SetUp() override {
    cluster.start_all_nodes();
    simulation.run_for(3s);
    ASSERT_OK(simulation.run_task(client, [&] { return prepare_write(); }));
    const client::Topology& topology = session->get_topology();
    const Token token = compute_token(key);
    const NodeId preferred =
        get_replica_order(topology.replica_maps.find(kKeyspace)->second, token).get_replica(0);
    while (cluster.get_machine(first_node).get_address() != topology.addresses[preferred].ip) {
      ++first_node;
    }
    std::erase(other_nodes, first_node);
    for (const size_t node : other_nodes) {
      cluster.get_machine(node).kill_process();
      cluster.start_node(node);
      simulation.set_link_delay(cluster.get_machine(node), client, 5ms);
    }
    simulation.run_for(10s);
  }

  Task<Result<>> prepare_write() {
    CO_RETURN_IF_ERROR(co_await workload.set_up(cluster.list_hosts()));
    CO_ASSIGN_OR_RETURN(auto connected,
                        co_await client::Session::connect({.hosts = cluster.list_hosts()}));
    session = connected.release();
    CO_ASSIGN_OR_RETURN(statement, co_await session->prepare_statement(
                                       "INSERT INTO simulation.cold_keys (id) VALUES (?)"));
    co_return co_await execute_write();
  }

  Task<Result<>> execute_write() {
    const std::array<client::Value, 1> values = {Bytes(key)};
    CO_RETURN_IF_ERROR(
        co_await session->execute_prepared(statement, values, {.is_idempotent = true}));
    co_return {};
  }

  // The first node applies the write and drains. Its response takes 100 ms.
  void start_write() {
    simulation.set_link_delay(cluster.get_machine(first_node), client, 100ms);
    client.spawn_task([this]() -> Task<> { outcome = co_await execute_write(); });
    simulation.run_for(2ms);
    cluster.terminate_node(first_node);
  }

  void drain_other_nodes_and_expect_timeout() {
    while (!outcome) {
      simulation.run_for(1ms);
      std::erase_if(other_nodes, [&](size_t node) {
        if (cluster.read_metric(node, "widecore_cql_unknown_statement_ids_total") == 0)
          return false;
        cluster.terminate_node(node);
        return true;
      });
    }
    EXPECT_TRUE(other_nodes.empty());
    ASSERT_FALSE(*outcome);
    EXPECT_EQ(outcome->error().code, ErrorCode::timeout) << outcome->error().message;
  }

  Simulation simulation{1};
  const Settings settings{.core_counts = {1, 1, 1},
                          .storage_memory_percent = 2,
                          .max_disk_latency = 100us,
                          .request_timeout = 500ms};
  History history{{}};
  SimulatedCluster cluster{simulation, settings};
  SimulatedMachine& client = cluster.get_client_machine();
  // Both are abandoned with the client process.
  Workload& workload = *new Workload(settings, history);
  client::Session* session = nullptr;
  client::PreparedStatement statement;
  const std::string key = encode_integer(1);
  size_t first_node = 0;
  std::vector<size_t> other_nodes = cluster.list_active_nodes();
  std::optional<Result<>> outcome;
};

TEST_F(ClientOutcomeTest, RefusedPreparationAfterALostConnectionIsATimeout) {
  start_write();
  simulation.reset_connections(client, cluster.get_machine(first_node));
  drain_other_nodes_and_expect_timeout();
}

TEST_F(ClientOutcomeTest, RefusedPreparationOfAHedgeIsATimeout) {
  start_write();
  drain_other_nodes_and_expect_timeout();
}

}  // namespace
}  // namespace widecore::simulation
