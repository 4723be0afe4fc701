#include "replication/catch_up/catch_up_service.h"
#include "simulation/fixtures/purge_fixture.h"

namespace widecore::replication {
namespace {

using server::CoreServices;
using testing::IsEmpty;

class DeliveryRoundTest : public PurgeFixture {
 protected:
  // The clocks pass both margins, but no automatic repair becomes due.
  void wait_for_rounds() {
    advance_clocks(2 * kMargin + 1s);
    simulation.run_for(kMargin / 2 + 30s);
    if (!raise_floors()) return;
    skip_floor_delay();
    simulation.run_for(kMargin / 2 + 30s);
  }
};

TEST_F(DeliveryRoundTest, PurgesWithoutRepair) {
  write_to_all("INSERT INTO t (k, c, v) VALUES ('a', 1, 'old')");
  write_to_all("DELETE FROM t WHERE k = 'a'");
  wait_for_rounds();
  compact_all_nodes();
  for (size_t node = 0; node < kNodeCount; ++node) {
    EXPECT_TRUE(is_purged(node, "a")) << node;
    EXPECT_EQ(cluster.read_metric(node, "widecore_repair_compared_bytes_total"), 0);
  }
}

TEST_F(DeliveryRoundTest, WaitsForAReplicaThatCannotStoreTheTombstone) {
  write_to_all("INSERT INTO t (k, c, v) VALUES ('a', 1, 'old')");
  cluster.get_machine(2).cut_power();
  ASSERT_OK(execute_query(0, "DELETE FROM t WHERE k = 'a'"));
  wait_for_rounds();
  compact_node(0);
  EXPECT_FALSE(is_purged(0, "a"));
  start_nodes();
  wait_for_rounds();
  compact_all_nodes();
  for (size_t node = 0; node < kNodeCount; ++node) EXPECT_TRUE(is_purged(node, "a")) << node;
}

// Only node 1 has the tombstone, as after a dropped backlog, and its repair does not succeed.
TEST_F(DeliveryRoundTest, WaitsForARequestedRepair) {
  write_to_all("INSERT INTO t (k, c, v) VALUES ('a', 1, 'old')");
  write_to_all("DELETE FROM t WHERE k = 'template'");
  store_partition(1, "a", read_stored_partition(1, "template"));
  run_on_owner(1, "a", [](CoreServices& services) {
    services.coordinator->set_repair_function([](NodeId) -> Task<Result<>> {
      co_return make_error(ErrorCode::unavailable, "the test fails this repair");
    });
    const cluster::ClusterMetadata& metadata = *services.cluster->get_metadata();
    services.coordinator->request_repair((metadata.get_local_node_id() + 1) % kNodeCount);
  });
  wait_for_rounds();
  compact_all_nodes();
  EXPECT_FALSE(is_purged(1, "a"));
  EXPECT_THAT(select_values("a"), IsEmpty());
}

}  // namespace
}  // namespace widecore::replication
