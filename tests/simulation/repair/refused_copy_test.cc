#include "replication/catch_up/catch_up_service.h"
#include "replication/coordinator.h"
#include "runtime/unix_time.h"
#include "simulation/fixtures/repair_fixture.h"

namespace widecore::replication {
namespace {

using server::CoreServices;

struct EpochFence : PurgeHooks {
  PurgeEpoch get_purge_epoch(TableId, Token) const override { return PurgeEpoch(1); }
  Result<> admit_mutation(const PartitionKey&, const MutationStamp& stamp) const override {
    if (stamp.source == MutationSource::client ? admits_client_writes
                                               : stamp.purge_epoch == PurgeEpoch(1)) {
      return {};
    }
    return make_error(ErrorCode::conflict, "the mutation precedes the fence");
  }
  bool admits_client_writes = true;
};

// Like a node with a new disk, node 0 logs a read repair before it knows the fence of node 1. The
// replay has that copy and a client's write in one request.
class RefusedCopyTest : public RepairFixture {
 protected:
  void replay_copy_and_write() {
    start_cluster({1, 1, 1});
    run_on_node(1, 0, [&](CoreServices& node) { node.coordinator->set_purge_hooks(fence_); });
    machines_[2]->kill_process();
    simulation_.isolate_machine(*machines_[1]);
    simulation_.run_for(5s);
    run_on_node(0, 0, [&](CoreServices& node) -> Task<> {
      node.coordinator->set_repair_function([](NodeId) -> Task<Result<>> {
        co_return make_error(ErrorCode::not_ready, "the test allows no repair of all ranges");
      });
      EXPECT_OK(co_await node.coordinator->store_repaired_mutation(
          {{table_id_, compute_token("copied"), "copied"}, row_},
          {.source = MutationSource::read_repair, .creation_time = get_wall_seconds()}));
      const auto replica_map = node.cluster->get_metadata()->find_replica_map("ks");
      EXPECT_OK(co_await node.coordinator->write(
          *replica_map, {{table_id_, compute_token("written"), "written"}, row_},
          {.consistency = ConsistencyLevel::one,
           .deadline = get_monotonic_time() + 1s,
           .creation_time = get_wall_seconds()}));
    });
    simulation_.run_for(15s);
    simulation_.reset_connections(*machines_[0], *machines_[1]);
    simulation_.heal_network();
    simulation_.run_for(15s);
  }

  DeliveryState get_delivery_state() {
    const NodeId peer = get_node_id(1);
    return run_on_node(0, 0, [&](CoreServices& node) {
      return node.coordinator->get_catch_up().get_delivery_state(
          peer, node.store->get_durable_sequence());
    });
  }

  EpochFence fence_;
  const ByteBuffer row_ = storage::encode_changes(
      {{.position = storage::make_row_position(0, 0), .liveness = {1}, .value = "v"}});
};

TEST_F(RefusedCopyTest, CostsOneCopyOfItsPartitionAndNoDroppedBacklog) {
  replay_copy_and_write();
  EXPECT_EQ(get_delivery_state(), DeliveryState::complete);
  for (const Bytes key : {"copied", "written"}) EXPECT_EQ(read_from_store(1, key), row_.view());
}

TEST_F(RefusedCopyTest, DoesNotHideARefusedClientWrite) {
  fence_.admits_client_writes = false;
  replay_copy_and_write();
  EXPECT_EQ(get_delivery_state(), DeliveryState::dropped_writes);
  EXPECT_EQ(read_from_store(1, "copied"), row_.view());
}

}  // namespace
}  // namespace widecore::replication
