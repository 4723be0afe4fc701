// Requests through a node that is no replica, while a replica restarts.

#include "replication/messages/forwarded_request.h"
#include "replication/messages/messages.h"
#include "runtime/unix_time.h"
#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

class RestartedReplicaTest : public SafetyFixture {
 protected:
  static constexpr size_t kRebooted = 5;

  void start_with_unverified_replica() {
    start_datacenters(4, 3, make_settings(0, 3));
    const auto is_leader = [&](size_t index) {
      return read_metric(index, "widecore_metadata_leader");
    };
    coordinator_ = is_leader(0) != 0 ? 1 : 0;
    // Without its witnesses and the metadata leader, the node counts in no write quorum.
    machines_[kRebooted]->cut_power();
    for (size_t index = 0; index < machines_.size(); ++index) {
      if (index == coordinator_ || index == kRebooted) continue;
      simulation_.partition_machines(*machines_[index], *machines_[kRebooted]);
    }
    start_node(kRebooted);
    ASSERT_TRUE(simulation_.run_until([&] { return is_serving(kRebooted); }, 1min));
    simulation_.run_for(1s);
    const Result<> refusal = write_partition(kRebooted, 0, make_partition(0, 1));
    ASSERT_FALSE(refusal);
    ASSERT_THAT(refusal.error().message, testing::HasSubstr("may be an old copy"));
  }

  size_t coordinator_ = 0;
};

TEST_F(RestartedReplicaTest, ForwardedWriteSkipsAReplicaWithAnUnverifiedDisk) {
  ASSERT_NO_FATAL_FAILURE(start_with_unverified_replica());
  write_all_keys(1, coordinator_);
}

// The forwarder of release 0.3.0 asks another replica only after an RPC error.
TEST_F(RestartedReplicaTest, UnverifiedReplicaRefusesWithAnRpcErrorDuringAnUpgrade) {
  max_feature_level_ = 4;
  ASSERT_NO_FATAL_FAILURE(start_with_unverified_replica());
  const auto metadata = get_metadata(coordinator_);
  const rpc::Endpoint replica = metadata->get_node(get_node_id(kRebooted)).get_endpoint();
  const std::string partition(make_partition(0, 1));
  ByteBuffer operation;
  append_mutation(operation, {{table_id_, compute_token("0"), "0"}, partition});
  const Result<ByteBuffer> response = run_on_node(coordinator_, 0, [&](auto& node) {
    const ForwardedRequest request{.timeout = 1s,
                                   .is_write = true,
                                   .creation_time = get_wall_seconds(),
                                   .placement_version = metadata->get_topology().epoch,
                                   .operation = operation};
    return node.rpc->call_raw(replica, kForwardVerb, serialize(request), get_monotonic_time() + 2s);
  });
  ASSERT_FALSE(response);
  EXPECT_THAT(response.error().message, testing::HasSubstr("may be an old copy"));
}

// The peers would refuse its read repairs, which it would then record as dropped writes.
TEST_F(RestartedReplicaTest, EmptyReplicaCoordinatesNoForwardedReadWithoutThePurgeState) {
  constexpr size_t kEmptied = 5;
  start_datacenters(4, 3, make_settings(0, 3));
  write_all_keys(1);
  ASSERT_OK(synchronize_ring(0));
  for (int key = 0; key < kKeyCount; ++key) {
    write_to_store(4, std::to_string(key), make_partition(key, 2));
  }
  const NodeId emptied_id = get_node_id(kEmptied);
  machines_[kEmptied]->cut_power();
  SimulatedDisk& disk = machines_[kEmptied]->get_disk();
  disk.wipe_contents();
  disk.get_options().min_latency = disk.get_options().max_latency = 20ms;
  simulation_.run_for(5s);
  start_node(kEmptied);
  ASSERT_TRUE(simulation_.run_until(
      [&] { return first_cores_[0]->cluster->is_node_up(emptied_id); }, 1min));
  for (int key = 0; key < kKeyCount; ++key)
    ASSERT_OK(read_partition(0, key, ConsistencyLevel::quorum));
  wait_for_recovery(kEmptied);
  simulation_.run_for(5s);
  for (const size_t index : {4, 6}) {
    EXPECT_EQ(read_metric(index, "widecore_purge_refused_mutations_total"), 0);
  }
}

}  // namespace
}  // namespace widecore::replication
