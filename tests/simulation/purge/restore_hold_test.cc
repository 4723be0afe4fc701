// The duration of a restore's hold of the purge, when the confirmed time lags or a clock is wrong.
#include <gtest/gtest-spi.h>

#include "simulation/fixtures/purge_fixture.h"

namespace widecore::replication {
namespace {

class RestoreHoldTest : public PurgeFixture {
 protected:
  void hold_table() {
    const TableId table_id = make_key("a").table_id;
    ASSERT_OK(run_on_node(0, [&](server::CoreServices& services) {
      return services.purge->suspend_purging({table_id});
    }));
  }
  size_t count_purged_replicas_after(Duration duration) {
    advance_clocks(duration);
    advance_horizon("a");
    compact_all_nodes();
    size_t replica_count = 0;
    for (size_t node = 0; node < kNodeCount; ++node) replica_count += is_purged(node, "a");
    return replica_count;
  }
  void expect_hold_of_one_day() {
    EXPECT_EQ(count_purged_replicas_after(23h), 0U);
    EXPECT_EQ(count_purged_replicas_after(2h), kNodeCount);
  }
};

TEST_F(RestoreHoldTest, HoldAfterAnOutageOfAllNodesLastsOneDay) {
  write_to_all("DELETE FROM t WHERE k = 'a'");
  for (size_t node = 0; node < kNodeCount; ++node) cluster.get_machine(node).kill_process();
  advance_clocks(72h);
  start_nodes();
  hold_table();
  expect_hold_of_one_day();
}

TEST_F(RestoreHoldTest, FastClockOfOneReplicaDoesNotExtendAHold) {
  write_to_all("DELETE FROM t WHERE k = 'a'");
  set_clock_error(1, 72h);
  simulation.run_for(3s);
  hold_table();
  expect_hold_of_one_day();
}

TEST_F(RestoreHoldTest, SlowClocksDoNotShortenAHold) {
  write_to_all("DELETE FROM t WHERE k = 'a'");
  advance_horizon("b");
  for (size_t node = 0; node < kNodeCount; ++node) set_clock_error(node, -72h);
  simulation.run_for(3s);
  hold_table();
  for (size_t node = 0; node < kNodeCount; ++node) set_clock_error(node, 0h);
  simulation.run_for(3s);
  expect_hold_of_one_day();
}

// Without a purge round, nothing keeps the purge time from following the slow clocks.
TEST_F(RestoreHoldTest, ConfirmationAfterSlowClocksDoesNotShortenAHold) {
  write_to_all("DELETE FROM t WHERE k = 'a'");
  for (size_t node = 0; node < kNodeCount; ++node) set_clock_error(node, -72h);
  simulation.run_for(3s);
  hold_table();
  for (size_t node = 0; node < kNodeCount; ++node) set_clock_error(node, 0h);
  simulation.run_for(3s);
  ASSERT_OK(run_on_node(0, [](auto& services) { return services.clock->confirm_wall_clock(); }));
  simulation.run_for(3s);
  expect_hold_of_one_day();
}

// A known issue: only reset-purge-fence lowers a hold.
TEST_F(RestoreHoldTest, KnownIssueFastClocksExtendAHold) {
  write_to_all("DELETE FROM t WHERE k = 'a'");
  for (size_t node = 0; node < kNodeCount; ++node) set_clock_error(node, 72h);
  simulation.run_for(3s);
  hold_table();
  for (size_t node = 0; node < kNodeCount; ++node) set_clock_error(node, 0h);
  simulation.run_for(3s);
  const size_t purged_count = count_purged_replicas_after(25h);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(purged_count, kNodeCount), "purged_count");
  EXPECT_EQ(count_purged_replicas_after(72h), kNodeCount);
}

TEST_F(RestoreHoldTest, ResetLowersAHoldFromFastClocks) {
  const auto reset_cutoffs = [&] {
    return run_on_node(0, [](auto& services) { return services.purge->reset_cutoffs(); }).value();
  };
  write_to_all("DELETE FROM t WHERE k = 'a'");
  for (const Duration clock_error : {72h, 0h}) {
    for (size_t node = 0; node < kNodeCount; ++node) set_clock_error(node, clock_error);
    simulation.run_for(3s);
    hold_table();
  }
  EXPECT_TRUE(reset_cutoffs());
  EXPECT_FALSE(reset_cutoffs());
  expect_hold_of_one_day();
  // The reset does not limit a later hold.
  write_to_all("DELETE FROM t WHERE k = 'a'");
  hold_table();
  EXPECT_FALSE(reset_cutoffs());
  expect_hold_of_one_day();
}

}  // namespace
}  // namespace widecore::replication
