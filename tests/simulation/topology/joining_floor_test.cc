#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

using JoiningFloorTest = SafetyFixture;

// The timestamps of the fixture's writes are far older than purge_margin_s.
TEST_F(JoiningFloorTest, NewNodeWithoutAMetadataLeaderAcceptsOldTimestamps) {
  constexpr size_t kEastCount = 2;
  constexpr size_t kWestCount = 5;
  start_datacenters(kEastCount, kWestCount, make_settings(2, 2));
  write_all_keys(1);
  locations_.push_back({"east", "rack1"});
  add_node();
  ASSERT_TRUE(
      simulation_.run_until([this] { return get_topology().transition.has_value(); }, 1min));
  for (size_t west_index = kEastCount; west_index < kEastCount + kWestCount; ++west_index) {
    machines_[west_index]->pause_process();
  }
  for (int key = 0; key < kKeyCount; ++key) {
    ASSERT_OK(write_partition(0, key, make_partition(key, 2), ConsistencyLevel::local_quorum));
    simulation_.run_for(20ms);
  }
}

}  // namespace
}  // namespace widecore::replication
