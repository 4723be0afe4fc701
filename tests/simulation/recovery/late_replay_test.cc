#include "simulation/fixtures/topology_fixture.h"

namespace widecore::replication {
namespace {

class LateReplayTest : public TopologyFixture {};

TEST_F(LateReplayTest, FormerReplicaStoresNoReplayedWrite) {
  constexpr size_t kFormerReplica = 1;
  constexpr size_t kSender = 2;
  locations_ = {{"dc", "rack0"}, {"dc", "rack1"}, {"dc", "rack2"}, {"dc", "rack1"}};
  replication_ = {.strategy = ReplicationStrategy::network_topology,
                  .datacenter_factors = {{"dc", 3}}};
  start_cluster({1, 1, 1});
  write_all_keys(1);
  stop_node(kSender);
  const size_t new_node = add_node();
  ASSERT_TRUE(simulation_.run_until(
      [&] { return is_serving(new_node) && !get_topology().transition; }, 2min));
  // With another core count, the node no longer recognizes the writes as duplicates.
  machines_[kFormerReplica]->cut_power();
  machines_[kFormerReplica]->set_core_count(2);
  configuration_.assume_no_disk_rollback = true;
  for (const size_t index : {kFormerReplica, kSender}) {
    start_node(index);
    ASSERT_TRUE(simulation_.run_until([&] { return has_recovered(index); }, 2min));
  }
  simulation_.run_for(20s);
  for (size_t index = 0; index <= new_node; ++index) expect_stored_keys(index, 1);
}

}  // namespace
}  // namespace widecore::replication
