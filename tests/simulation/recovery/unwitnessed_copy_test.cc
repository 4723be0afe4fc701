#include "convergence/repair/repair_service.h"
#include "replication/catch_up/catch_up_service.h"
#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

using server::CoreServices;

constexpr Bytes kKey = "key";
constexpr size_t kRestoredNode = 1;

// Node 1 gets rows that no witness logs, and reboots from an image from just before that. The
// parameter shifts the copy against the witnesses' period, since an observation detects the image.
class UnwitnessedCopyTest : public SafetyFixture, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    start_cluster({1, 1, 1});
    // A node observes a peer at once when it first sends it a write.
    for (const size_t index : {0, 1, 2}) ASSERT_OK(write_partition(index, 0, make_partition(0, 1)));
    simulation_.run_for(5s + GetParam() * 250ms);
    restored_id_ = get_node_id(kRestoredNode);
    image_ = machines_[kRestoredNode]->get_disk().take_snapshot();
  }

  void write_rows(size_t index, int row_count) {
    for (int row = 0; row < row_count; ++row) {
      write_to_store(index, kKey,
                     storage::encode_changes({{.position = storage::make_row_position(0, row),
                                               .liveness = {1},
                                               .value = std::string(8_KiB, 'v')}}));
    }
    expected_partition_ = read_from_store(index, kKey);
  }
  // As after a pull of node 1, which precedes the repairs of its peers.
  void repair_pulled_row(RepairCause cause) {
    for (const size_t index : {0, 1, 2}) write_rows(index, 1);
    for (const size_t index : {0, 2}) {
      run_on_node(index, 0, [&](CoreServices& node) {
        node.coordinator->get_catch_up().mark_for_repair(restored_id_, cause);
      });
    }
    wait_for_repairs();
  }
  void copy_large_partition(size_t source, std::vector<NodeId> replicas) {
    write_rows(source, 64);
    ASSERT_OK(run_on_node(source, 0, [&](CoreServices& node) {
      return node.repair->synchronize_partition(
          OwnedPartitionKey::copy_from({table_id_, compute_token(kKey), kKey}), replicas);
    }));
  }
  void wait_for_repairs() {
    for (int count = 0; read_metric({}, "widecore_catch_up_peers_needing_repair") != 0; ++count) {
      ASSERT_LT(count, 3000);
      simulation_.run_for(10ms);
    }
  }

  void roll_back_disk() {
    restore_disk(kRestoredNode, image_, /*keeps_position_file=*/false);
    start_node(kRestoredNode);
    ASSERT_TRUE(simulation_.run_until([&] { return nodes_[kRestoredNode] != nullptr; }, 1s));
  }
  void restart_peers() {
    for (const size_t index : {0, 2}) {
      machines_[index]->cut_power();
      start_node(index);
    }
  }
  void expect_rows_in_first_read() {
    const Token token = compute_token(kKey);
    const auto can_serve_key = [&] {
      const auto& gate = first_cores_[kRestoredNode]->recovery_gate;
      return gate != nullptr && gate->can_serve_reads(table_id_, token, token);
    };
    ASSERT_TRUE(run_with_confirmations_until(can_serve_key, 1min));
    EXPECT_TRUE(read_from_store(kRestoredNode, kKey) == expected_partition_);
  }

  NodeId restored_id_ = 0;
  SimulatedDisk::Snapshot image_;
  std::string expected_partition_;
};
INSTANTIATE_TEST_SUITE_P(Phases, UnwitnessedCopyTest, testing::Range(0, 4));

TEST_P(UnwitnessedCopyTest, PullsDroppedWritesAgain) {
  repair_pulled_row(RepairCause::dropped_writes);
  roll_back_disk();
  expect_rows_in_first_read();
}

TEST_P(UnwitnessedCopyTest, PullsDroppedWritesAgainAfterAPowerLossOfAllNodes) {
  repair_pulled_row(RepairCause::dropped_writes);
  for (const size_t index : {0, 2}) {
    ASSERT_OK(run_on_node(index, 0, [](CoreServices& node) {
      return node.coordinator->get_catch_up().save_checkpoint();
    }));
  }
  restart_peers();
  roll_back_disk();
  expect_rows_in_first_read();
}

TEST_P(UnwitnessedCopyTest, RepairsACopiedRangeAgain) {
  repair_pulled_row(RepairCause::copied_range);
  roll_back_disk();
  wait_for_recovery(kRestoredNode);
  wait_for_repairs();
  EXPECT_TRUE(read_from_store(kRestoredNode, kKey) == expected_partition_);
}

TEST_P(UnwitnessedCopyTest, SourceOfAPartitionPullsItBack) {
  copy_large_partition(kRestoredNode, {0, 1, 2});
  wait_for_repairs();
  roll_back_disk();
  expect_rows_in_first_read();
}

TEST_P(UnwitnessedCopyTest, DestinationOfAPartitionPullsItAgain) {
  copy_large_partition(0, {0, 1, 2});
  roll_back_disk();
  expect_rows_in_first_read();
}

TEST_P(UnwitnessedCopyTest, PartitionOnAQuorumSurvivesAPowerLossOfAllNodes) {
  copy_large_partition(kRestoredNode, {get_node_id(0), restored_id_});
  restart_peers();
  roll_back_disk();
  expect_rows_in_first_read();
}

TEST_P(UnwitnessedCopyTest, ObservedPartitionCopyCausesNoPullAfterAReboot) {
  copy_large_partition(0, {0, 1, 2});
  wait_for_repairs();
  simulation_.run_for(3s);
  restart_node(kRestoredNode);
  EXPECT_EQ(read_metric(kRestoredNode, "widecore_repair_compared_bytes_total"), 0);
}

}  // namespace
}  // namespace widecore::replication
