#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "convergence/recovery/recovery_service.h"
#include "replication/catch_up/cursor_file.h"
#include "runtime/file.h"
#include "runtime/unix_time.h"
#include "simulation/fixtures/repair_fixture.h"

namespace widecore::replication {
namespace {

using server::CoreServices;

Task<Result<>> unblock_state_file(CoreServices&) {
  CO_RETURN_IF_ERROR(co_await remove_directory_tree("/data/recovery_state.tmp"));
  co_return co_await sync_directory("/data");
}

// Node 0 founded the cluster, so it leads the metadata log when its disk fails.
class FailedDiskTest : public RepairFixture {
 protected:
  void SetUp() override {
    start_cluster({2, 1, 1});
    ASSERT_EQ(get_leader(), get_node_id(0));
    ASSERT_OK(write_key(1, "early", ConsistencyLevel::all));
  }

  DiskOptions& get_disk_options(size_t index = 0) {
    return machines_[index]->get_disk().get_options();
  }
  void fill_disk(size_t index = 0) {
    get_disk_options(index).capacity_bytes = machines_[index]->get_disk().get_used_bytes();
    simulation_.run_for(2s);
  }
  // Not even the reserves of the state files can be renewed.
  void overfill_disk() {
    get_disk_options().capacity_bytes = 0;
    simulation_.run_for(2s);
  }
  void stall_disk() { get_disk_options().min_latency = get_disk_options().max_latency = 1h; }

  std::optional<NodeId> get_leader() {
    return run_on_node(1, 0,
                       [](CoreServices& node) { return node.cluster->get_consensus_status(); })
        .leader;
  }
  Result<> change_schema(size_t index, const SchemaChange& change) {
    return run_on_node(index, 0,
                       [&](CoreServices& node) { return node.cluster->change_schema(change); });
  }
  Result<> write_key(size_t index, Bytes key,
                     ConsistencyLevel consistency = ConsistencyLevel::quorum) {
    return run_on_node(index, 0, [&](CoreServices& node) {
      return node.coordinator->write(*node.cluster->get_metadata()->find_replica_map("ks"),
                                     {{table_id_, compute_token(key), key}, row_},
                                     {.consistency = consistency,
                                      .deadline = get_monotonic_time() + 2s,
                                      .creation_time = get_wall_seconds()});
    });
  }
  bool is_recovering(size_t index) {
    return run_on_node(index, 0, [](CoreServices& node) { return node.recovery->get_status(); })
        .is_recovering();
  }
  void wait_for_recovery(size_t index) {
    for (int second = 0; second < 20 && is_recovering(index); ++second) simulation_.run_for(1s);
    ASSERT_FALSE(is_recovering(index)) << "node " << index;
  }

  // Wipes the disk of node `index`, and returns as soon as its rebuild has reduced the number of
  // lost spans to `max_lost_span_count`.
  void rebuild_node_until(size_t index, size_t max_lost_span_count) {
    machines_[index]->cut_power();
    machines_[index]->get_disk().wipe_contents();
    start_node(index);
    ASSERT_TRUE(simulation_.run_until(
        [&] {
          return nodes_[index] != nullptr &&
                 nodes_[index]->get_state() == server::NodeState::serving;
        },
        1min));
    const auto count_lost_spans = [&] {
      return first_cores_[index]->recovery->get_status().lost_span_count;
    };
    ASSERT_TRUE(
        simulation_.run_until([&] { return count_lost_spans() > max_lost_span_count; }, 30s));
    ASSERT_TRUE(
        simulation_.run_until([&] { return count_lost_spans() <= max_lost_span_count; }, 30s));
  }

  void check_healthy_nodes_restart(std::optional<ErrorCode> truncation_error = std::nullopt) {
    for (const size_t index : {1, 2, 1, 2}) {
      ASSERT_OK(write_key(index, "late"));
      // A stalled witness cannot replay, which a rebooted node would wait for.
      get_disk_options().min_latency == 1h ? restart_process(index) : restart_node(index);
      ASSERT_NO_FATAL_FAILURE(wait_for_recovery(index));
    }
    EXPECT_EQ(get_error_code(change_schema(1, TruncateTable{{"ks", "rows"}})), truncation_error);
    simulation_.run_for(1s);
    EXPECT_NE(get_metadata(0)->get_schema().find_table("ks", "rows")->table_id, table_id_);
  }

  void check_dropped_writes_are_copied(bool can_save_state) {
    // As if node 1 had acknowledged it after the last observation, and lost it in a rollback.
    write_to_store(0, "only copy", row_);
    fill_disk();
    ASSERT_OK(write_key(1, "missed"));
    for (SimulatedMachine* machine : machines_) machine->cut_power();
    for (const char* directory : {"/data/core0", "/data/core1"}) {
      machines_[0]->get_disk().corrupt_byte(get_cursor_path(directory), 14);
    }
    restart_node(0);
    // A directory in place of the temporary file fails every save after that of the start.
    if (!can_save_state) machines_[0]->get_disk().write_file("/data/recovery_state.tmp/file", "");
    for (const size_t index : {1, 2}) start_node(index);
    simulation_.run_for(10s);
    ASSERT_NO_FATAL_FAILURE(wait_for_recovery(1));
    EXPECT_TRUE(is_recovering(0));
    EXPECT_EQ(read_from_store(1, "only copy"), row_);
  }

  // Node 0 accepts up to `write_count` large records before it notices that its disk is full.
  void restart_healthy_nodes_after_burst(int write_count) {
    const ByteBuffer partition =
        storage::encode_changes({{.position = storage::make_row_position(0, 0),
                                  .liveness = {1},
                                  .value = std::string(100_KiB, 'v')}});
    simulation_.run_for(3s);
    get_disk_options().capacity_bytes = 0;
    run_on_node(0, 0, [&](CoreServices& node) -> Task<> {
      std::string key = "key";
      while (!node.store->owns_token(compute_token(key))) key += 'x';
      const auto replica_map = node.cluster->get_metadata()->find_replica_map("ks");
      WaitGroup writes;
      for (int count = 0; count < write_count; ++count) {
        writes.spawn(node.coordinator->write(*replica_map,
                                             {{table_id_, compute_token(key), key}, partition},
                                             {.consistency = ConsistencyLevel::quorum,
                                              .deadline = get_monotonic_time() + 2s,
                                              .creation_time = get_wall_seconds()}));
      }
      co_await writes.wait();
    });
    simulation_.run_for(2s);
    for (const size_t index : {1, 2}) machines_[index]->cut_power();
    for (const size_t index : {1, 2}) start_node(index);
    simulation_.run_for(20s);
  }

  const std::string row_{storage::encode_changes({{.position = storage::make_row_position(0, 0),
                                                   .liveness = {1},
                                                   .value = std::string(100, 'v')}})
                             .view()};
};

TEST_F(FailedDiskTest, FullNodeDoesNotStopTheRestartOfOthers) {
  fill_disk();
  check_healthy_nodes_restart();
}

TEST_F(FailedDiskTest, NodeThatCanSaveNothingDoesNotStopTheRestartOfOthers) {
  overfill_disk();
  check_healthy_nodes_restart();
}

TEST_F(FailedDiskTest, StalledDiskDoesNotStopTheRestartOfOthers) {
  stall_disk();
  // The node cannot save the TRUNCATE, but applies it.
  check_healthy_nodes_restart(ErrorCode::timeout);
}

TEST_F(FailedDiskTest, RestartedFullNodeThatDroppedItsBacklogDoesNotStopTheRestartOfOthers) {
  fill_disk();
  ASSERT_OK(write_key(1, "missed"));
  machines_[0]->cut_power();
  machines_[0]->get_disk().corrupt_byte(get_cursor_path("/data/core0"), 14);
  restart_node(0);
  ASSERT_TRUE(is_recovering(0));
  check_healthy_nodes_restart();
}

TEST_F(FailedDiskTest, FullNodeThatDroppedItsBacklogDoesNotStopARestartOfTheCluster) {
  fill_disk();
  ASSERT_OK(write_key(1, "missed"));
  for (SimulatedMachine* machine : machines_) machine->cut_power();
  machines_[0]->get_disk().corrupt_byte(get_cursor_path("/data/core0"), 14);
  restart_node(0);
  for (const size_t index : {1, 2}) start_node(index);
  simulation_.run_for(10s);
  for (const size_t index : {1, 2}) ASSERT_NO_FATAL_FAILURE(wait_for_recovery(index));
  EXPECT_OK(write_key(1, "late"));
}

TEST_F(FailedDiskTest, WritesThatAFullNodeDroppedAreCopiedAfterARestartOfTheCluster) {
  check_dropped_writes_are_copied(/*can_save_state=*/true);
}

TEST_F(FailedDiskTest, DroppedWritesAreCopiedFromAFullNodeThatCannotSaveItsState) {
  ASSERT_NO_FATAL_FAILURE(check_dropped_writes_are_copied(/*can_save_state=*/false));
  get_disk_options().capacity_bytes = 1_GiB;
  ASSERT_OK(run_on_node(0, 0, unblock_state_file));
  machines_[0]->cut_power();
  restart_node(0);
  wait_for_recovery(0);
  EXPECT_EQ(read_metric(0, "widecore_recovery_disk_losses_total"), 0);
  EXPECT_EQ(read_from_store(0, "missed"), row_);
}

// A witness forgets its evidence once it has an answer, so the node gives none before the save. Its
// disk then stays unchecked, and the writes that it has dropped cannot be copied.
TEST_F(FailedDiskTest, KnownIssueNodeThatCannotSaveItsLossStopsARestartOfTheCluster) {
  const auto snapshot = machines_[0]->get_disk().take_snapshot();
  ASSERT_OK(write_key(1, "lost", ConsistencyLevel::all));
  simulation_.run_for(3s);
  for (SimulatedMachine* machine : machines_) machine->cut_power();
  machines_[0]->get_disk().restore_snapshot(snapshot);
  for (const char* directory : {"/data/core0", "/data/core1"}) {
    machines_[0]->get_disk().corrupt_byte(get_cursor_path(directory), 14);
  }
  restart_node(0);
  machines_[0]->get_disk().write_file("/data/recovery_state.tmp/file", "");
  for (const size_t index : {1, 2}) start_node(index);
  simulation_.run_for(30s);
  ASSERT_EQ(read_metric(0, "widecore_recovery_disk_losses_total"), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_recovering(1)), "is_recovering");
  ASSERT_OK(run_on_node(0, 0, unblock_state_file));
  // They have rebooted beside an old disk.
  for (const size_t index : {1, 2}) {
    run_on_node(index, 0, [](CoreServices& node) { node.recovery->trust_disk(); });
  }
  for (const size_t index : {0, 1, 2}) wait_for_recovery(index);
}

// The accepted records exceed the free part of the log's segments. The witness answers no fence
// before it has synced them.
TEST_F(FailedDiskTest, KnownIssueUnsyncedWritesOnAFullDiskStopAJointRestartOfOthers) {
  restart_healthy_nodes_after_burst(/*write_count=*/8);
  const std::string wait_reason = first_cores_[1]->recovery->get_status().wait_reason;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_recovering(1)) << wait_reason, "cannot replay");
  get_disk_options().capacity_bytes = 1_GiB;
  for (const size_t index : {1, 2}) wait_for_recovery(index);
}

TEST_F(FailedDiskTest, FullNodeThatHasSyncedItsWritesDoesNotStopAJointRestartOfOthers) {
  restart_healthy_nodes_after_burst(/*write_count=*/1);
  for (const size_t index : {1, 2}) EXPECT_FALSE(is_recovering(index));
}

TEST_F(FailedDiskTest, FullNodeIsASourceOfARebuild) {
  write_to_store(0, "only copy", row_);
  machines_[1]->cut_power();
  machines_[1]->get_disk().wipe_contents();
  fill_disk();
  restart_node(1);
  wait_for_recovery(1);
  EXPECT_EQ(read_from_store(1, "only copy"), row_);
}

// A repeated rebuild would need both other replicas, of which one may lose its disk next.
TEST_F(FailedDiskTest, ReportedEndOfARebuildSurvivesAPowerLoss) {
  ASSERT_NO_FATAL_FAILURE(rebuild_node_until(/*index=*/1, /*max_lost_span_count=*/0));
  for (const size_t index : {1, 2}) machines_[index]->cut_power();
  start_node(1);
  simulation_.run_for(10s);
  EXPECT_EQ(first_cores_[1]->recovery->get_status().lost_span_count, 0);
  EXPECT_EQ(read_from_store(1, "early"), row_);
}

TEST_F(FailedDiskTest, RebuildEndsIfTheStateCannotBeSaved) {
  ASSERT_NO_FATAL_FAILURE(rebuild_node_until(/*index=*/1, /*max_lost_span_count=*/1));
  // A directory in place of the temporary file fails every later save.
  machines_[1]->get_disk().write_file("/data/recovery_state.tmp/file", "");
  wait_for_recovery(1);
  EXPECT_TRUE(first_cores_[1]->recovery->get_context().has_save_error());
  EXPECT_EQ(read_from_store(1, "early"), row_);
}

TEST_F(FailedDiskTest, WitnessThatCannotSaveStillReplaysAfterItsOwnRestart) {
  const auto snapshot = machines_[1]->get_disk().take_snapshot();
  machines_[2]->cut_power();
  // A directory in place of the temporary file fails the saves of this state, but not of the
  // cursors.
  machines_[0]->get_disk().write_file("/data/recovery_state.tmp/file", "");
  ASSERT_OK(write_key(0, "key"));
  simulation_.run_for(5s);
  ASSERT_OK(run_on_node(0, 0, unblock_state_file));
  machines_[0]->cut_power();
  machines_[1]->cut_power();
  machines_[1]->get_disk().restore_snapshot(snapshot);
  start_node(0);
  start_node(1);
  simulation_.run_for(10s);
  ASSERT_EQ(read_metric(1, "widecore_recovery_disk_losses_total"), 0);
  ASSERT_OK(
      run_on_node(1, 0, [](CoreServices& node) { return node.recovery->accept_data_loss(); }));
  wait_for_recovery(1);
  EXPECT_EQ(read_from_store(1, "key"), row_);
}

TEST_F(FailedDiskTest, FullNodeThatMissedWritesRestartsAndVotesButServesOnlyOnceItHasSpace) {
  fill_disk();
  ASSERT_OK(write_key(1, "missed"));
  restart_node(0);
  EXPECT_TRUE(is_recovering(0));
  restart_node(1);
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(1));
  machines_[2]->cut_power();
  EXPECT_OK(change_schema(0, CreateKeyspace{"other", replication_}));
  get_disk_options().capacity_bytes = 1_GiB;
  restart_node(2);
  wait_for_recovery(0);
  EXPECT_EQ(read_from_store(0, "missed"), row_);
}

TEST_F(FailedDiskTest, FullNodeThatMissedNothingRestartsAndServesReads) {
  simulation_.run_for(5s);
  fill_disk();
  for (int restart = 0; restart < 3; ++restart) {
    restart_node(0);
    ASSERT_NO_FATAL_FAILURE(wait_for_recovery(0));
  }
  EXPECT_EQ(read_from_store(0, "early"), row_);
}

TEST_F(FailedDiskTest, TableCanBeDroppedWhenAllDisksAreFull) {
  for (const size_t index : {0, 1, 2}) fill_disk(index);
  EXPECT_OK(change_schema(1, DropTable{{"ks", "rows"}}));
}

}  // namespace
}  // namespace widecore::replication
