#include "simulation/cluster_fixture.h"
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

}  // namespace
}  // namespace widecore::simulation
