// The exported prediction of a failover matches the failover.
#include "replication/failover_load.h"

#include "simulation/fixtures/lookup_fixture.h"

namespace widecore::simulation {
namespace {

using FailoverLoadTest = LookupFixture;

TEST_F(FailoverLoadTest, PredictsTheLoadAfterAKill) {
  // The keys stay uncached for seconds only at a low rate.
  requests_per_second = 2000;
  const auto measure_rates = [&](Duration duration, std::vector<std::string_view> names) {
    std::vector<double> rates;
    rates.reserve(names.size());
    for (const std::string_view name : names) rates.push_back(-cluster.read_metric(0, name));
    simulation.run_for(duration);
    for (size_t index = 0; index < names.size(); ++index) {
      rates[index] = (rates[index] + cluster.read_metric(0, names[index])) / to_seconds(duration);
    }
    return rates;
  };
  constexpr std::string_view kLookups = "widecore_coordinator_reads_total";
  constexpr std::string_view kDiskReads = "widecore_sstable_disk_reads_total";
  const std::vector<double> before =
      measure_rates(3s, {kLookups, kDiskReads, "widecore_failover_disk_reads_total"});
  const double ratio = cluster.read_metric(0, "widecore_failover_lookup_ratio");
  EXPECT_NEAR(ratio, 0.5, 0.001);

  cluster.get_machine(kFaultyNode).kill_process();
  const std::vector<double> after = measure_rates(1s, {kLookups, kDiskReads});
  EXPECT_NEAR(after[0] / before[0], 1 + ratio, 0.2);
  // This table has one run, so a moved lookup costs less than the prediction assumes.
  EXPECT_GT(after[1], 1.5 * before[1]);
  EXPECT_GT(before[2], after[1]);
  EXPECT_NEAR(before[2], before[1] + 2.2 * ratio * before[0], 1);
}

TEST_F(FailoverLoadTest, OnlyEligibleReplicasTakeOverLookups) {
  const auto metadata = cluster.get_first_core(0).cluster->get_metadata();
  const auto compute_ratio = [&](NodeId eligible_count) {
    return replication::compute_failover_lookup_ratio(
        *metadata->find_replica_map("test"), 0, [&](NodeId node) { return node < eligible_count; });
  };
  EXPECT_EQ(compute_ratio(1), 0);
  EXPECT_NEAR(compute_ratio(2), 1, 0.001);
}

class StockFailoverTest : public LookupFixture {
 protected:
  StockFailoverTest() {
    options.prefers_one_replica = false;
    options.min_hedge_delay.reset();
  }
};

TEST_F(StockFailoverTest, OneSurvivorLoadsEachKeyOfADeadNode) {
  run_period(2s);
  const Period before = run_period(1s);
  cluster.get_machine(kFaultyNode).kill_process();
  is_faulty_node_stopped = true;
  run_period(1s);
  const Period after = run_period(2s);
  // The factor is 1.85 if each coordinator loads those keys.
  EXPECT_LT(after.get_disk_reads_per_read(), 1.55 * before.get_disk_reads_per_read());
  EXPECT_EQ(after.late_count, 0);
}

}  // namespace
}  // namespace widecore::simulation
