#include "client/result_set.h"
#include "simulation/framework/cold_key_workload.h"
#include "simulation/framework/workload.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

// Reads the 16 initial cold keys at ONE repeatedly, and returns the number of results that lack
// one.
Task<int> count_incomplete_reads(IpAddress address, bool is_scan) {
  Socket socket = (co_await connect_to({address, 9042})).value();
  const auto connection =
      (co_await client::Connection::open(std::move(socket), {}, get_monotonic_time() + 1s)).value();
  int incomplete_count = 0;
  const auto read_key = [&](int key) -> Task<> {
    const std::string text =
        is_scan ? std::string("SELECT id FROM simulation.cold_keys")
                : fmt::format("SELECT id FROM simulation.cold_keys WHERE id = {}", key);
    ByteBuffer frame;
    protocol::append_request_frame(
        frame, 0, protocol::QueryRequest{text, {.consistency = ConsistencyLevel::one}});
    auto response = co_await connection->call(frame, get_monotonic_time() + 1s);
    if (!response) co_return;
    const auto rows = client::ResultSet::decode(std::move(response->message));
    incomplete_count +=
        rows->get_paging_state().empty() && rows->get_row_count() < (is_scan ? 16U : 1U);
  };
  WaitGroup reads;
  for (int round = 0; round < (is_scan ? 1000 : 2500); ++round) {
    for (int key = 0; key < (is_scan ? 4 : 16); ++key) reads.spawn(read_key(key));
    co_await sleep_for(2ms);
  }
  co_await reads.wait();
  co_return incomplete_count;
}

// The parameters are the seed, and whether the reads are scans.
class OldDiskTest : public testing::TestWithParam<std::tuple<int, bool>> {};

TEST_P(OldDiskTest, ClientOfANodeWithAnObsoletePlacementMissesNoRow) {
  Simulation simulation(std::get<int>(GetParam()));
  const Settings settings{.core_counts = {1, 1, 1},
                          .storage_memory_percent = 2,
                          .max_disk_latency = 100us,
                          .request_timeout = 500ms};
  History history{{}};
  SimulatedCluster cluster(simulation, settings);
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
  EXPECT_EQ(simulation.run_task(client,
                                [&] {
                                  return count_incomplete_reads(
                                      cluster.get_machine(1).get_address(),
                                      std::get<bool>(GetParam()));
                                }),
            0);
}

INSTANTIATE_TEST_SUITE_P(Lookups, OldDiskTest,
                         testing::Combine(testing::Range(1, 11), testing::Values(false)));
INSTANTIATE_TEST_SUITE_P(Scans, OldDiskTest,
                         testing::Combine(testing::Range(1, 41), testing::Values(true)));

}  // namespace
}  // namespace widecore::simulation
