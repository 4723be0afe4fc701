// Counts the messages and disk reads of lookups.
#include "simulation/fixtures/lookup_fixture.h"

namespace widecore::simulation {
namespace {

class BusyCoreTrafficTest : public LookupFixture {
 protected:
  BusyCoreTrafficTest() : LookupFixture(/*cost=*/5us, /*seed=*/1, /*memory_factor=*/5) {}
};

TEST_F(BusyCoreTrafficTest, SendsOneCheckMessageInEachInterval) {
  // Each node sends its checks to one peer and answers those of the other.
  constexpr int kFramesPerInterval = 2;
  // The default for two peers, at full load.
  constexpr Duration kSendInterval = 424us;
  write_fraction = 0;
  requests_per_second = 130'000;
  run_period(300ms);
  const double frame_count = cluster.read_metric(0, "widecore_rpc_sent_frames_total");
  const Period period = run_period(500ms);
  EXPECT_EQ(period.failure_count, 0);
  EXPECT_LT(cluster.read_metric(0, "widecore_rpc_sent_frames_total") - frame_count,
            1.1 * kFramesPerInterval * (500ms / kSendInterval));
}

class StockRoutingTrafficTest : public LookupFixture {
 protected:
  StockRoutingTrafficTest() {
    options.prefers_one_replica = false;
    options.min_hedge_delay.reset();
  }
};

TEST_F(StockRoutingTrafficTest, CopiesFromAnOutageStopDisplacingPreferredKeys) {
  healthy = run_period(2s);
  cluster.get_machine(kFaultyNode).pause_process();
  is_faulty_node_stopped = true;
  EXPECT_GT(run_period(3s).get_disk_reads_per_read(), healthy.get_disk_reads_per_read());
  cluster.get_machine(kFaultyNode).resume_process();
  is_faulty_node_stopped = false;
  run_period(15s);
  const Period after = run_period(2s);
  EXPECT_NEAR(after.remote_read_count / after.read_count,
              healthy.remote_read_count / healthy.read_count, 0.03);
  EXPECT_LT(after.get_disk_reads_per_cold_read(), 1.05 * healthy.get_disk_reads_per_cold_read());
}

}  // namespace
}  // namespace widecore::simulation
