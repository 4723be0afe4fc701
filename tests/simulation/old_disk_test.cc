#include "client/result_set.h"
#include "simulation/framework/cold_key_workload.h"
#include "simulation/framework/workload.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

// Reads the 16 initial cold keys at ONE for 5 s, and returns the number of empty results.
Task<int> count_empty_reads(IpAddress address) {
  Socket socket = (co_await connect_to({address, 9042})).value();
  const auto connection =
      (co_await client::Connection::open(std::move(socket), {}, get_monotonic_time() + 1s)).value();
  int empty_count = 0;
  const auto read_key = [&](int key) -> Task<> {
    const std::string text = fmt::format("SELECT id FROM simulation.cold_keys WHERE id = {}", key);
    ByteBuffer frame;
    protocol::append_request_frame(
        frame, 0, protocol::QueryRequest{text, {.consistency = ConsistencyLevel::one}});
    auto response = co_await connection->call(frame, get_monotonic_time() + 1s);
    if (!response) co_return;
    empty_count += client::ResultSet::decode(std::move(response->message))->get_row_count() == 0;
  };
  WaitGroup reads;
  for (int round = 0; round < 2500; ++round) {
    for (int key = 0; key < 16; ++key) reads.spawn(read_key(key));
    co_await sleep_for(2ms);
  }
  co_await reads.wait();
  co_return empty_count;
}

class OldDiskTest : public testing::TestWithParam<int> {};

TEST_P(OldDiskTest, ClientOfANodeWithAnObsoletePlacementGetsNoEmptyRead) {
  Simulation simulation(GetParam());
  const Settings settings{.core_counts = {1, 1, 1},
                          .storage_memory_percent = 2,
                          .max_disk_latency = 100us,
                          .request_timeout = 500ms};
  History history{{}};
  TestCluster cluster(simulation, settings);
  SimulatedMachine& client = cluster.get_client_machine();
  Workload& workload = *new Workload(settings, history);
  ColdKeyWorkload cold_keys(cluster, settings);
  cluster.start_all_nodes();
  simulation.run_for(3s);
  ASSERT_OK(simulation.run_task(client, [&] { return workload.set_up(cluster.list_hosts()); }));
  ASSERT_TRUE(simulation.run_task(client, [&] { return cold_keys.write_initial_keys(); }));
  simulation.run_for(3s);
  const auto old_disk = cluster.get_machine(1).get_disk().take_snapshot();
  cluster.add_node({});
  simulation.run_for(11min);  // The former replicas stop refusing their released ranges.
  cluster.get_machine(1).cut_power();
  cluster.get_machine(1).get_disk().restore_snapshot(old_disk);
  cluster.isolate_node(1);
  cluster.start_node(1);
  ASSERT_TRUE(simulation.run_until([&] { return cluster.is_serving(1); }, 1min));
  cluster.end_isolations();
  EXPECT_EQ(simulation.run_task(
                client, [&] { return count_empty_reads(cluster.get_machine(1).get_address()); }),
            0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OldDiskTest, testing::Range(1, 11));

}  // namespace
}  // namespace widecore::simulation
