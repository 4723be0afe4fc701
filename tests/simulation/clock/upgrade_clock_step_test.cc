#include "cluster/cluster_service.h"
#include "simulation/framework/direct_request.h"
#include "simulation/framework/rolling_upgrade.h"
#include "simulation/framework/workload.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

class UpgradeClockStepTest : public testing::Test {
 protected:
  Result<> execute_query(std::string_view text) {
    const protocol::QueryRequest request{text, {.consistency = ConsistencyLevel::quorum}};
    const auto send_request = [&] {
      ByteBuffer frame;
      protocol::append_request_frame(frame, 0, request);
      return send_direct_request(cluster.get_machine(0).get_address(), std::move(frame), 20s);
    };
    RETURN_IF_ERROR(simulation.run_task(client, send_request).message);
    return {};
  }
  void set_clock_errors(Duration error) {
    for (const size_t node : {0, 1, 2}) cluster.get_machine(node).set_clock_skew(error);
  }

  Simulation simulation{1};
  const Settings settings{.core_counts = {1, 1, 1},
                          .storage_memory_percent = 2,
                          .max_disk_latency = 100us,
                          .request_timeout = 500ms,
                          .has_fast_purging = true,
                          .fault_kinds = {FaultKind::rolling_upgrade}};
  SimulatedCluster cluster{simulation, settings};
  SimulatedMachine& client = cluster.get_client_machine();
};

TEST_F(UpgradeClockStepTest, EstimatedFloorDoesNotFollowAForwardStep) {
  cluster.start_all_nodes();
  simulation.run_for(5s);
  ASSERT_OK(
      execute_query("CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', "
                    "'replication_factor': 3}"));
  ASSERT_OK(execute_query("CREATE TABLE ks.t (id int PRIMARY KEY) WITH gc_grace_seconds = 0"));
  ASSERT_OK(execute_query("INSERT INTO ks.t (id) VALUES (1)"));
  simulation.run_for(30s);  // For a purge round.
  set_clock_errors(24h);
  RollingUpgrade upgrade(cluster);
  for (int second = 0; second < 60 && !upgrade.finish_upgrade(); ++second) simulation.run_for(1s);
  ASSERT_OK(upgrade.finish_upgrade());
  simulation.run_for(10s);
  set_clock_errors(0s);
  simulation.run_for(1min);
  EXPECT_OK(execute_query("INSERT INTO ks.t (id) VALUES (2)"));
  EXPECT_FALSE(cluster.get_first_core(0)
                   .cluster->get_metadata()
                   ->get_schema()
                   .timestamp_floors->get_pending_estimation());
}

}  // namespace
}  // namespace widecore::simulation
