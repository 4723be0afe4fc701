// Requests through a node that is no replica, while a replica restarts.

#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

using RestartedReplicaTest = SafetyFixture;

TEST_F(RestartedReplicaTest, ForwardedWriteSkipsAReplicaWithAnUnverifiedDisk) {
  constexpr size_t kRebooted = 5;
  start_datacenters(4, 3, make_settings(0, 3));
  const auto is_leader = [&](size_t index) {
    return read_metric(index, "widecore_metadata_leader");
  };
  const size_t coordinator = is_leader(0) != 0 ? 1 : 0;
  // Without its witnesses and the metadata leader, the node counts in no write quorum.
  machines_[kRebooted]->cut_power();
  for (size_t index = 0; index < machines_.size(); ++index) {
    if (index == coordinator || index == kRebooted) continue;
    simulation_.partition_machines(*machines_[index], *machines_[kRebooted]);
  }
  start_node(kRebooted);
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(kRebooted); }, 1min));
  simulation_.run_for(1s);
  const Result<> refusal = write_partition(kRebooted, 0, make_partition(0, 1));
  ASSERT_FALSE(refusal);
  ASSERT_THAT(refusal.error().message, testing::HasSubstr("may be an old copy"));
  write_all_keys(1, coordinator);
}

}  // namespace
}  // namespace widecore::replication
