#include "convergence/repair/repair_service.h"
#include "replication/coordinator.h"
#include "replication/messages/messages.h"
#include "replication/messages/replicated_write.h"
#include "rpc/rpc_service.h"
#include "runtime/unix_time.h"
#include "simulation/fixtures/repair_fixture.h"

namespace widecore::replication {
namespace {

using server::CoreServices;

class TransitionTest : public RepairFixture {
 protected:
  static constexpr int kKeyCount = 40;

  // Each key is stored on two of its three replicas, as after a write at QUORUM.
  void SetUp() override {
    start_cluster({1, 2, 1, 1});
    for (int number = 0; number < kKeyCount; ++number) {
      const std::string key = std::to_string(number);
      for (size_t index = 0, copy_count = 0; copy_count < 2; ++index) {
        if (!is_replica(index, key)) continue;
        write_to_store(index, key, row_);
        ++copy_count;
      }
    }
  }

  // Changes the replication factor, and returns as soon as no node copies any more.
  void run_copy_stage(uint32_t replication_factor) {
    const SchemaChange change =
        AlterKeyspace{"ks", ReplicationSettings{.replication_factor = replication_factor}};
    run_copy_stage([&](CoreServices& node) { return node.cluster->change_schema(change); });
  }
  template <typename Function>
  void run_copy_stage(Function start_change)
    requires std::invocable<Function, CoreServices&>
  {
    const auto alter_and_wait = [&](CoreServices& node) -> Task<> {
      CO_ASSERT_OK(co_await start_change(node));
      while (node.cluster->get_metadata()->get_topology().transition->stage ==
             cluster::TransitionStage::copy) {
        co_await sleep_for(100us);
      }
      // What the nodes have now, they have from the copy and not from a later repair.
      for (SimulatedMachine* machine : machines_) simulation_.isolate_machine(*machine);
    };
    run_on_node(0, 0, alter_and_wait);
  }

  // Raises the replication factor. Node 3 is paused, so no node starts its copy.
  void start_blocked_transition() {
    machines_[3]->pause_process();
    machines_[0]->spawn_task([this]() -> Task<> {
      const SchemaChange change = AlterKeyspace{"ks", ReplicationSettings{.replication_factor = 4}};
      std::ignore = co_await nodes_[0]->get_services().cluster->change_schema(change);
    });
    simulation_.run_for(100ms);
    ASSERT_TRUE(get_metadata()->get_topology().is_moving_data());
  }

  const std::string row_{
      storage::encode_changes(
          {{.position = storage::make_row_position(0, 0), .liveness = {1}, .value = "value"}})
          .view()};
};

TEST_F(TransitionTest, NewReplicasHaveTheDataBeforeTheyAreRead) {
  std::map<std::string, size_t> gaining_nodes;
  for (int number = 0; number < kKeyCount; ++number) {
    const std::string key = std::to_string(number);
    while (is_replica(gaining_nodes[key], key)) ++gaining_nodes[key];
  }
  run_copy_stage(4);
  for (const auto& [key, index] : gaining_nodes)
    ASSERT_EQ(read_from_store(index, key), row_) << key;
}

TEST_F(TransitionTest, NewOwnerHasTheWritesThatWereHeldForARemovedNode) {
  const cluster::RemoveNodes removal{{get_node_id(3)}};
  machines_[3]->cut_power();
  simulation_.run_for(10s);
  const auto make_key = [](int number) { return fmt::format("held {}", number); };
  for (int number = 0; number < kKeyCount; ++number) {
    const std::string key = make_key(number);
    ASSERT_OK(run_on_node(0, 0, [&](CoreServices& node) {
      return node.coordinator->write(
          *node.cluster->get_metadata()->find_replica_map("ks"),
          {{table_id_, compute_token(key), key}, row_},
          {.deadline = get_monotonic_time() + 2s, .creation_time = get_wall_seconds()});
    }));
  }
  ASSERT_GT(read_metric(0, "widecore_catch_up_pending_records"), 0);
  run_copy_stage([&](CoreServices& node) { return node.cluster->change_topology(removal); });
  for (size_t index = 0; index < 3; ++index) {
    for (int number = 0; number < kKeyCount; ++number) {
      ASSERT_EQ(read_from_store(index, make_key(number)), row_) << index << " " << number;
    }
  }
}

TEST_F(TransitionTest, NewReplicasCopyRowsWhileAnotherReplicaIsSuspended) {
  const cluster::DecommissionNode decommission{get_node_id(3)};
  machines_[2]->cut_power();
  simulation_.run_for(10s);
  run_copy_stage([&](CoreServices& node) { return node.cluster->change_topology(decommission); });
  ASSERT_EQ(get_metadata()->get_topology().suspensions.size(), 1);
  for (const size_t index : {0, 1}) {
    for (int number = 0; number < kKeyCount; ++number) {
      ASSERT_EQ(read_from_store(index, std::to_string(number)), row_) << index << " " << number;
    }
  }
}

TEST_F(TransitionTest, GainingReplicaIsNoSourceOfItsResidualRows) {
  std::string key = "deleted";
  while (is_replica(2, key)) key += "+";
  write_to_store(2, key, row_);
  start_blocked_transition();
  const NodeId gaining_node = get_node_id(2);
  run_on_node(0, 0, [&](CoreServices& node) -> Task<> {
    std::ignore = co_await node.repair->pull_from_peer(gaining_node);
    std::ignore = co_await node.repair->repair_with_peer(gaining_node);
  });
  EXPECT_NE(read_from_store(0, key), row_);
}

// The gaining replica may have copied the range already, and a read may then return the write.
TEST_F(TransitionTest, ReadRepairReachesAGainingReplica) {
  std::string key = "repaired";
  while (is_replica(2, key)) key += "+";
  write_to_store(1, key, row_);
  start_blocked_transition();
  ASSERT_OK(run_on_node(0, 0, [&](CoreServices& node) -> Task<Result<ReadResult>> {
    const auto map = node.cluster->get_metadata()->find_replica_map("ks");
    const ReadCommand command{.key = {table_id_, compute_token(key), key}, .bypass_cache = true};
    co_return co_await node.coordinator->read(*map, command, {});
  }));
  simulation_.run_for(100ms);
  EXPECT_EQ(read_from_store(2, key), row_);
}

TEST_F(TransitionTest, LateWriteOfTheOldPlacementReachesAGainingReplica) {
  std::string key = "late";
  while (is_replica(2, key)) key += "+";
  const WallSeconds now = run_on_node(1, 0, [](CoreServices&) { return get_wall_seconds(); });
  ByteBuffer request;
  append_replicated_write(
      request, {{{table_id_, compute_token(key), key}, row_}, {.stamp = {.creation_time = now}}});
  const rpc::Endpoint receiver = get_metadata()->get_local_node().get_endpoint();
  start_blocked_transition();
  ASSERT_OK(run_on_node(1, 0, [&](CoreServices& node) {
    return node.rpc->call_raw(receiver, kWriteVerb, std::move(request), get_monotonic_time() + 1s);
  }));
  simulation_.run_for(1s);
  EXPECT_EQ(read_from_store(2, key), row_);
}

// A slow disk keeps node 2 in the handover while the other replicas already write without it.
TEST_F(TransitionTest, LeavingReplicaWithOldMetadataReadsWritesOfTheNewPlacement) {
  constexpr size_t kLeavingNode = 2;
  const auto is_in_stage = [&](size_t index, cluster::TransitionStage stage) {
    const auto& transition = get_metadata(index)->get_topology().transition;
    return transition && transition->stage == stage;
  };
  std::string key = "new";
  const auto replica_map = get_metadata()->find_replica_map("ks");
  while (replica_map->get_replicas(compute_token(key))[2] != get_node_id(kLeavingNode)) {
    key += "+";
    ASSERT_LT(key.size(), 1000);
  }
  const PartitionKey partition_key{table_id_, compute_token(key), key};
  const auto count_rows = [&](CoreServices& node) -> Task<size_t> {
    const auto map = node.cluster->get_metadata()->find_replica_map("ks");
    const Result<ReadResult> result =
        co_await node.coordinator->read(*map, {.key = partition_key}, {});
    co_return result.value().live_row_count;
  };
  ASSERT_EQ(run_on_node(kLeavingNode, 0, count_rows), 0);

  DiskOptions& disk = machines_[kLeavingNode]->get_disk().get_options();
  disk.min_latency = disk.max_latency = 200ms;
  const SchemaChange change = AlterKeyspace{"ks", ReplicationSettings{.replication_factor = 2}};
  ASSERT_OK(
      run_on_node(0, 0, [&](CoreServices& node) { return node.cluster->change_schema(change); }));
  for (int poll = 0; poll < 60'000 && !is_in_stage(0, cluster::TransitionStage::cleanup); ++poll) {
    simulation_.run_for(1ms);
  }
  ASSERT_OK(run_on_node(0, 0, [&](CoreServices& node) -> Task<Result<>> {
    const auto map = node.cluster->get_metadata()->find_replica_map("ks");
    co_return co_await node.coordinator->write(*map, {partition_key, row_},
                                               {.creation_time = get_wall_seconds()});
  }));
  ASSERT_TRUE(is_in_stage(kLeavingNode, cluster::TransitionStage::handover));
  EXPECT_EQ(run_on_node(kLeavingNode, 0, count_rows), 1);
}

TEST_F(TransitionTest, OnlyTheRemainingReplicaKeepsTheData) {
  run_copy_stage(1);
  simulation_.heal_network();
  simulation_.run_for(10s);
  EXPECT_FALSE(get_metadata()->get_topology().transition);
  for (size_t index = 0; index < nodes_.size(); ++index) {
    for (int number = 0; number < kKeyCount; ++number) {
      const std::string key = std::to_string(number);
      ASSERT_EQ(read_from_store(index, key) == row_, is_replica(index, key)) << index << " " << key;
    }
  }
}

}  // namespace
}  // namespace widecore::replication
