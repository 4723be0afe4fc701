#include <gmock/gmock.h>

#include "cluster/clock/clock_gate.h"
#include "convergence/purge/purge_service.h"
#include "convergence/recovery/recovery_service.h"
#include "convergence/repair/repair_service.h"
#include "runtime/unix_time.h"
#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

using server::CoreServices;

constexpr Bytes kReplayedWrites = "widecore_catch_up_replayed_writes_total";
constexpr Bytes kLostObservations = "has lost its observations";

// Node 1 is the one whose disk fails.
class RecoveryTest : public RepairFixture {
 protected:
  void SetUp() override { start_cluster({1, 1, 1}); }

  SimulatedDisk& get_disk() { return machines_[1]->get_disk(); }
  void stop_for_rollback(size_t index) {
    keeps_position_file_ ? machines_[index]->kill_process() : machines_[index]->cut_power();
  }
  void restore_disk(const SimulatedDisk::Snapshot& snapshot, size_t index = 1) {
    stop_for_rollback(index);
    machines_[index]->get_disk().restore_snapshot(snapshot);
  }

  // Checks whether the node waits for a replica that has lost data, and if so confirms its disk.
  void confirm_intact_disk(size_t index, bool expects_wait = true) {
    run_on_node(index, 0, [&](CoreServices& node) {
      const std::string wait_reason = node.recovery->get_status().wait_reason;
      EXPECT_EQ(wait_reason.contains(kLostObservations), expects_wait)
          << "node " << index << ": " << wait_reason;
      if (expects_wait) node.recovery->trust_disk();
    });
    if (expects_wait) simulation_.run_for(2s);
  }
  // Like confirm_intact_disk(), in the background, once the starting node reports its wait.
  void spawn_disk_confirmation(size_t index) {
    machines_[index]->spawn_task([this, index]() -> Task<> {
      const auto is_waiting = [&] {
        if (nodes_[index] == nullptr || nodes_[index]->get_state() != server::NodeState::serving)
          return false;
        return nodes_[index]->get_services().recovery->get_status().wait_reason.contains(
            kLostObservations);
      };
      while (!is_waiting()) co_await sleep_for(10ms);
      nodes_[index]->get_services().recovery->trust_disk();
      ++confirmation_count_;
    });
  }

  bool can_serve_key(Bytes key) {
    const Token token = compute_token(key);
    return run_on_node(1, 0, [&](CoreServices& node) {
      return node.recovery_gate->can_serve_reads(table_id_, token, token);
    });
  }
  convergence::RecoveryStatus get_status() {
    return run_on_node(1, 0, [](CoreServices& node) { return node.recovery->get_status(); });
  }
  double count_disk_losses() { return read_metric(1, "widecore_recovery_disk_losses_total"); }

  Result<> write_at_quorum(size_t coordinator, Bytes key) {
    return write_at_level(coordinator, key, ConsistencyLevel::quorum);
  }
  Result<> write_at_level(size_t coordinator, Bytes key, ConsistencyLevel consistency) {
    return run_on_node(coordinator, 0, [&](CoreServices& node) {
      return node.coordinator->write(*node.cluster->get_metadata()->find_replica_map("ks"),
                                     {{table_id_, compute_token(key), key}, row_},
                                     {.consistency = consistency,
                                      .deadline = get_monotonic_time() + 2s,
                                      .creation_time = get_wall_seconds()});
    });
  }

  // Writes in the middle of a long outage of node 1.
  void write_backlog(int key_count) {
    ASSERT_OK(write_at_quorum(0, "first"));
    simulation_.run_for(30s);
    for (int key = 0; key < key_count; ++key) {
      ASSERT_OK(write_at_quorum(0, fmt::format("backlog {}", key)));
    }
    simulation_.run_for(30s);
  }

  // Leaves what remains of a deletion of all rows after its tombstones were purged.
  void discard_all_rows(size_t index) {
    ASSERT_OK(run_on_node(index, 0, [](CoreServices& node) { return node.store->discard_span(); }));
  }
  // As if node 2, which must be down, lacked data that no log of the node tracks.
  void mark_third_node_for_repair(size_t index, NodeId third_node_id) {
    run_on_node(index, 0,
                [&](CoreServices& node) { node.coordinator->request_repair(third_node_id); });
    simulation_.run_for(3s);
  }
  // Damages nodes 0 and 1, and starts all three.
  void restart_with_two_damaged_nodes() {
    for (SimulatedMachine* machine : machines_) machine->cut_power();
    for (const size_t index : {0, 1}) {
      machines_[index]->get_disk().corrupt_byte("/data/recovery_state", 14);
      start_node(index);
    }
    restart_node(2);
    // The others have lost their observations of this disk.
    run_on_node(2, 0, [](CoreServices& node) { node.recovery->trust_disk(); });
    simulation_.run_for(3s);
  }

  // Nodes 0 and 1 are a quorum, so neither can tell whether an acknowledged write is gone.
  void accept_loss_of_two_damaged_nodes() {
    EXPECT_THAT(get_status().wait_reason, testing::HasSubstr("a quorum has lost its data"));
    EXPECT_FALSE(can_serve_key("key"));
    for (const size_t index : {0, 1}) {
      // The first one fails, because the other replica is no source before its discard.
      std::ignore = run_on_node(
          index, 0, [](CoreServices& node) { return node.recovery->accept_data_loss(); });
    }
    simulation_.run_for(5s);
  }

  // Restarts node 1, and checks that it has `key` whenever it would answer a read of it.
  void restart_and_watch_key(Bytes key, bool accepts_missing_replica = false) {
    start_node(1);
    const Token token = compute_token(key);
    simulation_.run_until([&] { return nodes_[1] != nullptr; }, 1s);
    const auto wait_until_served = [&](CoreServices& node) -> Task<> {
      while (!node.recovery_gate || !node.recovery_gate->can_serve_reads(table_id_, token, token)) {
        co_await sleep_for(20us);
        if (accepts_missing_replica && node.recovery &&
            !node.recovery->get_context().peer_losses.empty()) {
          std::ignore = co_await node.recovery->accept_data_loss();
        }
      }
    };
    run_on_node(1, 0, wait_until_served);
    EXPECT_EQ(read_from_store(1, key), row_);
  }

  std::string row_{storage::encode_changes({{.position = storage::make_row_position(0, 0),
                                             .liveness = {1},
                                             .value = std::string(100, 'v')}})
                       .view()};
  bool keeps_position_file_ = false;
  int confirmation_count_ = 0;
};

class DiskRollbackTest : public RecoveryTest, public WithPositionFileParameter {
 protected:
  DiskRollbackTest() { keeps_position_file_ = GetParam(); }
};
INSTANTIATE_POSITION_FILE_TESTS(DiskRollbackTest);

TEST_F(RecoveryTest, IntactNodeOfARestartedClusterServesOnceBothOtherReplicasHaveVerifiedIt) {
  ASSERT_OK(write_at_quorum(0, "key"));
  for (SimulatedMachine* machine : machines_) machine->cut_power();
  restart_node(1);
  EXPECT_FALSE(can_serve_key("key"));
  restart_node(2);
  EXPECT_FALSE(can_serve_key("key"));
  restart_node(0);
  EXPECT_TRUE(can_serve_key("key"));
  EXPECT_EQ(count_disk_losses(), 0);
}

TEST_F(RecoveryTest, EmptyDiskIsRebuiltFromAllOtherReplicas) {
  write_to_store(0, "first", row_);
  write_to_store(2, "second", row_);
  machines_[1]->cut_power();
  get_disk().wipe_contents();
  restart_and_watch_key("first");
  simulation_.run_for(5s);
  EXPECT_EQ(read_from_store(1, "second"), row_);
  EXPECT_FALSE(get_status().is_recovering());
}

TEST_P(DiskRollbackTest, CopyFromTheSameBootIsDetectedAndWaitsForEveryReplica) {
  const auto snapshot = get_disk().take_snapshot();
  for (const size_t index : {1, 2}) write_to_store(index, "key", row_);
  simulation_.run_for(2s);
  machines_[2]->cut_power();
  restore_disk(snapshot);
  for (int restart = 0; restart < 2; ++restart) {
    restart_node(1);
    EXPECT_FALSE(can_serve_key("key"));
    EXPECT_THAT(get_status().wait_reason, testing::HasSubstr("10.0.0.3:7000 is down"));
  }
  restart_node(2);
  confirm_intact_disk(2);
  EXPECT_TRUE(can_serve_key("key"));
  EXPECT_EQ(read_from_store(1, "key"), row_);
}

TEST_P(DiskRollbackTest, CrashLoopNeitherHidesARollbackNorCountsAsOne) {
  const auto snapshot = get_disk().take_snapshot();
  for (const size_t index : {1, 2}) write_to_store(index, "key", row_);
  for (const bool is_rolled_back : {false, true}) {
    simulation_.run_for(2s);
    if (is_rolled_back) restore_disk(snapshot);
    simulation_.isolate_machine(*machines_[1]);
    for (size_t boot = 0; boot < convergence::RecoveryState::kMaxBootCount + 2; ++boot)
      restart_node(1);
    machines_[1]->cut_power();
    simulation_.heal_network();
    restart_and_watch_key("key");
    EXPECT_EQ(count_disk_losses(), is_rolled_back ? 1 : 0);
  }
}

// No witness has observed the lost position, so only the replay can restore the write.
TEST_P(DiskRollbackTest, WritesOfTheLastMomentAreReplayedBeforeReads) {
  machines_[2]->cut_power();
  for (const size_t coordinator : {0, 1}) {
    for (const bool does_witness_crash : {false, true}) {
      const std::string key = fmt::format("key {} {}", coordinator, does_witness_crash);
      simulation_.run_for(5s);
      const auto snapshot = get_disk().take_snapshot();
      ASSERT_OK(write_at_quorum(coordinator, key));
      simulation_.run_for(5ms);
      restore_disk(snapshot);
      if (does_witness_crash) restart_process(0);
      if (keeps_position_file_) {
        start_node(2);  // A detected loss needs all replicas.
        if (coordinator == 0 && !does_witness_crash) spawn_disk_confirmation(2);
      }
      restart_and_watch_key(key, /*accepts_missing_replica=*/!keeps_position_file_);
      EXPECT_EQ(count_disk_losses(), keeps_position_file_ ? 1 : 0);
      if (keeps_position_file_) {
        simulation_.run_for(10s);
        machines_[2]->kill_process();
      }
    }
  }
  // Only the first start of node 2 follows a reboot.
  EXPECT_EQ(confirmation_count_, keeps_position_file_ ? 1 : 0);
}

TEST_P(DiskRollbackTest, WriteBeforeTheFirstObservationAfterAnOutageIsReplayedBeforeReads) {
  int unobserved_rollback_count = 0;
  for (int attempt = 0; attempt < 4; ++attempt) {
    const std::string key = std::to_string(attempt);
    simulation_.isolate_machine(*machines_[1]);
    write_backlog(100);
    const auto snapshot = get_disk().take_snapshot();
    simulation_.heal_network();
    while (!write_at_level(0, key, ConsistencyLevel::all)) simulation_.run_for(5ms);
    restore_disk(snapshot);
    restart_and_watch_key(key);
    unobserved_rollback_count += count_disk_losses() == 0;
    simulation_.run_for(10s);
  }
  EXPECT_EQ(unobserved_rollback_count == 0, keeps_position_file_);
}

TEST_F(RecoveryTest, RestartedClusterServesBeforeABacklogIsReplayed) {
  constexpr int kKeyCount = 80'000;
  machines_[1]->cut_power();
  write_backlog(kKeyCount);
  ASSERT_OK(write_at_quorum(0, "recent"));
  for (const size_t index : {0, 2}) machines_[index]->cut_power();
  simulation_.set_link_delay(*machines_[0], *machines_[1], 40ms);
  start_node(0);
  restart_and_watch_key("recent", /*accepts_missing_replica=*/true);
  EXPECT_LT(read_metric(0, kReplayedWrites), kKeyCount / 2);
  simulation_.run_for(20s);
  for (int key = 0; key < kKeyCount; key += 7) {
    ASSERT_EQ(read_from_store(1, fmt::format("backlog {}", key)), row_);
  }
}

TEST_P(DiskRollbackTest, RollbackDuringCatchUpLosesNoWrite) {
  constexpr int kKeyCount = 80'000;
  simulation_.isolate_machine(*machines_[1]);
  write_backlog(kKeyCount);
  simulation_.heal_network();
  simulation_.set_link_delay(*machines_[0], *machines_[1], 100ms);
  simulation_.run_for(4s);
  // An observation after the snapshot would reveal the rollback, and cause a rebuild instead.
  const auto get_witnessed_positions = [this] {
    return std::pair(first_cores_[0]->recovery->get_context().state.witnessed_positions,
                     first_cores_[2]->recovery->get_context().state.witnessed_positions);
  };
  for (int attempt = 0;; ++attempt) {
    ASSERT_LT(attempt, 10);
    const std::string key = fmt::format("recent {}", attempt);
    const auto positions = get_witnessed_positions();
    const auto snapshot = get_disk().take_snapshot();
    ASSERT_OK(write_at_level(0, key, ConsistencyLevel::all));
    if (get_witnessed_positions() != positions) continue;
    restore_disk(snapshot);
    restart_and_watch_key(key);
    break;
  }
  ASSERT_EQ(count_disk_losses(), keeps_position_file_ ? 1 : 0);
  if (!keeps_position_file_) {
    EXPECT_NE(read_from_store(1, fmt::format("backlog {}", kKeyCount - 1)), row_);
  }
  simulation_.run_for(30s);
  for (int key = 0; key < kKeyCount; key += 7) {
    ASSERT_EQ(read_from_store(1, fmt::format("backlog {}", key)), row_);
  }
}

TEST_F(RecoveryTest, PlannedRestartReplaysNoEarlierWrite) {
  for (int key = 0; key < 300; ++key) ASSERT_OK(write_at_quorum(key % 3, std::to_string(key)));
  simulation_.run_for(10ms);
  machines_[1]->send_termination_signal();
  ASSERT_TRUE(simulation_.run_until([&] { return !machines_[1]->is_running(); }, 1min));
  restart_node(1);
  EXPECT_EQ(read_metric(std::nullopt, kReplayedWrites), 0);
}

// Neither node 1 nor a witness has recorded a position that includes the write.
TEST_F(RecoveryTest, DamageToTheLastLogBatchIsDetectedWhileTheOtherHolderIsDown) {
  constexpr Bytes kKey = "the last key";
  machines_[2]->cut_power();
  ASSERT_OK(write_at_quorum(0, kKey));
  for (const size_t index : {0, 1}) machines_[index]->cut_power();
  for (const std::string& path : get_disk().list_files("/data/core0/log")) {
    const size_t offset = get_disk().read_file(path)->find(kKey);
    if (offset != std::string::npos) get_disk().corrupt_byte(path, offset);
  }
  start_node(2);
  restart_node(1);
  EXPECT_FALSE(can_serve_key(kKey));
  restart_node(0);
  for (const size_t index : {0, 2}) confirm_intact_disk(index);
  EXPECT_TRUE(can_serve_key(kKey));
  EXPECT_EQ(read_from_store(1, kKey), row_);
}

TEST_F(RecoveryTest, NodeWithATornWriteServesWhileOnePeerIsDead) {
  configuration_.assume_no_disk_rollback = true;
  machines_[2]->cut_power();
  get_disk().get_options().min_latency = get_disk().get_options().max_latency = 1ms;
  const ByteBuffer row = storage::encode_changes({{.position = storage::make_row_position(0, 0),
                                                   .liveness = {1},
                                                   .value = std::string(30_KiB, 'v')}});
  for (int attempt = 0; attempt < 8; ++attempt) {
    run_on_node(1, 0, [&](CoreServices& node) {
      EXPECT_OK(
          node.store->submit_write({{table_id_, compute_token("key"), "key"}, row}, {}, nullptr));
    });
    simulation_.run_for(500us);
    restart_node(1);
    EXPECT_TRUE(can_serve_key("key"));
  }
}

TEST_F(RecoveryTest, NodeWhoseDiskWasFullServesSoonAfterARestart) {
  configuration_.assume_no_disk_rollback = true;
  machines_[2]->cut_power();
  get_disk().get_options().capacity_bytes = get_disk().get_used_bytes();
  int key_count = 0;
  Result<> written;
  while ((written = write_at_quorum(0, std::to_string(key_count)))) ++key_count;
  EXPECT_THAT(written.error().message,
              testing::AnyOf(testing::HasSubstr("space"), testing::HasSubstr("reserve")));
  machines_[1]->cut_power();
  get_disk().get_options().capacity_bytes = 1_GiB;
  const Duration start_time = simulation_.get_elapsed_time();
  restart_and_watch_key("0");
  EXPECT_LT(simulation_.get_elapsed_time() - start_time, 5s);
  for (int key = 0; key < key_count; ++key)
    ASSERT_EQ(read_from_store(1, std::to_string(key)), row_);
  simulation_.run_for(1s);
  EXPECT_OK(write_at_quorum(0, "later"));
}

TEST_P(DiskRollbackTest, RollbackIsDetectedWhenTheOnlyWitnessReturns) {
  machines_[2]->cut_power();
  const auto snapshot = get_disk().take_snapshot();
  for (const size_t index : {0, 1}) write_to_store(index, "key", row_);
  simulation_.run_for(2s);
  machines_[0]->cut_power();
  restore_disk(snapshot);
  restart_node(2);
  restart_node(1);
  EXPECT_EQ(count_disk_losses(), keeps_position_file_ ? 1 : 0);
  restart_node(0);
  EXPECT_EQ(count_disk_losses(), 1);
  confirm_intact_disk(0);
  // Without the position file, node 1 has answered node 2 before it learned of its loss.
  confirm_intact_disk(2, /*expects_wait=*/keeps_position_file_);
  EXPECT_EQ(read_from_store(1, "key"), row_);
}

TEST_P(DiskRollbackTest, RolledBackWitnessOfAnEarlierDiskCausesNoFurtherRebuild) {
  simulation_.run_for(3s);
  const auto witness_snapshot = machines_[0]->get_disk().take_snapshot();
  restart_node(1);
  machines_[1]->cut_power();
  get_disk().wipe_contents();
  restart_node(1);
  restart_node(1);
  restore_disk(witness_snapshot, /*index=*/0);
  restart_node(0);
  EXPECT_EQ(count_disk_losses(), 0);
}

TEST_P(DiskRollbackTest, RollbackToACopyOfAnotherDiskIsDetectedInBothDirections) {
  auto snapshot = get_disk().take_snapshot();
  machines_[1]->cut_power();
  get_disk().wipe_contents();
  restart_node(1);
  for (int count = 0; count < 2; ++count) {
    restore_disk(std::exchange(snapshot, get_disk().take_snapshot()));
    restart_node(1);
    EXPECT_EQ(count_disk_losses(), 1);
  }
}

TEST_P(DiskRollbackTest, DiskFromBeforeThePurgeHorizonIsRebuiltNotMerged) {
  write_to_store(1, "deleted", row_);
  const auto snapshot = get_disk().take_snapshot();
  discard_all_rows(1);
  write_to_store(0, "live", row_);
  ASSERT_OK(synchronize_ring(0));
  restore_disk(snapshot);
  restart_node(1);
  EXPECT_FALSE(get_status().is_recovering());
  EXPECT_EQ(read_from_store(1, "deleted"), read_from_store(0, "deleted"));
  EXPECT_EQ(read_from_store(1, "live"), row_);
}

TEST_F(RecoveryTest, BadBlockQuarantinesOnlyItsSpan) {
  constexpr int kKeyCount = 500;
  const auto count_served_keys = [&] {
    int count = 0;
    for (int key = 0; key < kKeyCount; ++key) count += can_serve_key(std::to_string(key));
    return count;
  };
  for (int key = 0; key < kKeyCount; ++key) ASSERT_OK(write_at_quorum(1, std::to_string(key)));
  ASSERT_OK(run_on_node(1, 0, [](CoreServices& node) { return node.store->flush_memtables(); }));
  machines_[2]->cut_power();
  for (const std::string& path : get_disk().list_files("/data/core0/sstables")) {
    if (path.ends_with(".sst") && get_disk().read_file(path)->size() > 10000) {
      get_disk().corrupt_byte(path, 10000);
    }
  }
  ASSERT_OK(run_on_node(1, 0, [](CoreServices& node) { return node.store->scrub_sstables(); }));
  simulation_.run_for(5s);
  EXPECT_THAT(count_served_keys(),
              testing::AllOf(testing::Gt(kKeyCount / 2), testing::Lt(kKeyCount)));
  restart_node(2);
  EXPECT_EQ(count_served_keys(), kKeyCount);
  for (int key = 0; key < kKeyCount; ++key)
    ASSERT_EQ(read_from_store(1, std::to_string(key)), row_);
}

TEST_P(DiskRollbackTest, OldCopyOfARebuildIsComparedWithThePurgeHorizon) {
  write_to_store(0, "deleted", row_);
  machines_[1]->cut_power();
  get_disk().wipe_contents();
  start_node(1);
  ASSERT_TRUE(simulation_.run_until(
      [&] { return nodes_[1] != nullptr && nodes_[1]->get_state() == server::NodeState::serving; },
      1min));
  machines_[2]->pause_process();
  write_to_store(1, "deleted", row_);
  ASSERT_TRUE(get_status().is_recovering());
  const auto snapshot = get_disk().take_snapshot();
  machines_[2]->resume_process();
  simulation_.run_for(20s);
  for (const size_t index : {0, 1, 2}) discard_all_rows(index);
  ASSERT_OK(synchronize_ring(0));
  restore_disk(snapshot);
  restart_node(1);
  EXPECT_FALSE(get_status().is_recovering());
  EXPECT_NE(read_from_store(1, "deleted"), row_);
}

TEST_P(DiskRollbackTest, OldDiskWithADamagedPurgeStateIsRebuiltNotMerged) {
  ASSERT_OK(synchronize_ring(0));
  write_to_store(1, "deleted", row_);
  const auto snapshot = get_disk().take_snapshot();
  discard_all_rows(1);
  write_to_store(1, "live", row_);
  ASSERT_OK(synchronize_ring(0));
  restore_disk(snapshot);
  get_disk().corrupt_byte("/data/purge_state", 20);
  restart_node(1);
  EXPECT_FALSE(get_status().is_recovering());
  EXPECT_NE(read_from_store(1, "deleted"), row_);
  EXPECT_EQ(read_from_store(1, "live"), row_);
}

// An empty disk accepts writes before any witness has seen its boot.
TEST_P(DiskRollbackTest, OldCopyOfAnUnwitnessedEmptyDiskIsComparedWithThePurgeHorizon) {
  machines_[1]->cut_power();
  get_disk().wipe_contents();
  simulation_.isolate_machine(*machines_[1]);
  start_node(1);
  simulation_.run_for(1s);
  write_to_store(1, "deleted", row_);
  const auto snapshot = get_disk().take_snapshot();
  simulation_.heal_network();
  simulation_.run_for(30s);
  for (const size_t index : {0, 1, 2}) discard_all_rows(index);
  ASSERT_OK(synchronize_ring(0));
  restore_disk(snapshot);
  restart_node(1);
  EXPECT_FALSE(get_status().is_recovering());
  EXPECT_NE(read_from_store(1, "deleted"), row_);
}

// The old disk has no purge state, and learns it only when all other replicas are up.
TEST_P(DiskRollbackTest, DiskFromBeforeTheFirstPurgeRoundIsNoSourceOfCopies) {
  write_to_store(1, "deleted", row_);
  const auto snapshot = get_disk().take_snapshot();
  discard_all_rows(1);
  ASSERT_OK(synchronize_ring(0));
  machines_[2]->cut_power();
  restore_disk(snapshot);
  simulation_.run_for(5s);
  restart_node(1);
  const NodeId old_node_id = get_node_id(1);
  const Result<convergence::RepairSummary> pull = run_on_node(
      0, 0, [&](CoreServices& node) { return node.repair->pull_from_peer(old_node_id); });
  EXPECT_EQ(get_error_code(pull), ErrorCode::not_ready);
  EXPECT_NE(read_from_store(0, "deleted"), row_);
}

// Node 0 gets the write by a replay, whose record does not name node 1 as a peer.
TEST_P(DiskRollbackTest, RolledBackNodeGetsBackAWriteThatItHadReplayed) {
  machines_[2]->cut_power();
  int unobserved_rollback_count = 0;
  for (int attempt = 0; attempt < 4; ++attempt) {
    const std::string key = std::to_string(attempt);
    simulation_.run_for(5s + attempt * 250ms);
    const auto snapshot = get_disk().take_snapshot();
    simulation_.block_link(*machines_[1], *machines_[0]);
    ASSERT_OK(write_at_level(1, key, ConsistencyLevel::one));
    simulation_.reset_connections(*machines_[1], *machines_[0]);
    simulation_.heal_network();
    for (int poll = 0; poll < 1000 && read_from_store(0, key) != row_; ++poll) {
      simulation_.run_for(5ms);
    }
    restore_disk(snapshot);
    start_node(1);
    simulation_.run_for(5s);
    if (count_disk_losses() == 0) {
      ++unobserved_rollback_count;
      EXPECT_EQ(read_from_store(1, key), row_);
    }
    // Node 1 acknowledges the next write only after node 2 has verified its disk.
    restart_node(2);
    EXPECT_EQ(read_from_store(1, key), row_);
    machines_[2]->cut_power();
  }
  EXPECT_EQ(unobserved_rollback_count == 0, keeps_position_file_);
}

// Without its cursor file, a node replays all that its log holds.
TEST_F(RecoveryTest, FormerReplicaDoesNotReplayTheWritesOfItsOldRange) {
  constexpr int kKeyCount = 20;
  for (int key = 0; key < kKeyCount; ++key) ASSERT_OK(write_at_quorum(1, std::to_string(key)));
  const SchemaChange change = AlterKeyspace{"ks", ReplicationSettings{.replication_factor = 2}};
  ASSERT_OK(
      run_on_node(0, 0, [&](CoreServices& node) { return node.cluster->change_schema(change); }));
  simulation_.run_for(20s);
  ASSERT_FALSE(get_metadata()->get_topology().transition);
  for (const size_t index : {0, 1, 2}) discard_all_rows(index);
  machines_[1]->cut_power();
  get_disk().remove_file("/data/core0/catch_up_cursors");
  restart_node(1);
  int released_key_count = 0;
  for (int number = 0; number < kKeyCount; ++number) {
    const std::string key = std::to_string(number);
    if (is_replica(1, key)) continue;
    ++released_key_count;
    EXPECT_NE(read_from_store(0, key), row_) << key;
  }
  EXPECT_GT(released_key_count, 0);
}

TEST_F(RecoveryTest, TwoDamagedReplicasKeepTheirLastWritesAndDropPurgedRows) {
  ASSERT_OK(synchronize_ring(0));
  machines_[2]->cut_power();
  ASSERT_OK(write_at_quorum(0, "key"));
  write_to_store(1, "deleted", row_);
  restart_with_two_damaged_nodes();
  accept_loss_of_two_damaged_nodes();
  EXPECT_FALSE(get_status().is_recovering());
  for (const size_t index : {0, 1, 2}) {
    EXPECT_EQ(read_from_store(index, "key"), row_);
    EXPECT_NE(read_from_store(index, "deleted"), row_);
  }
}

TEST_F(RecoveryTest, DamagedReplicasWithADroppedBacklogProceedIfAnIntactOneHasTheirRows) {
  write_to_store(0, "key", row_);
  ASSERT_OK(synchronize_ring(0));
  const NodeId third_node_id = get_node_id(2);
  machines_[2]->cut_power();
  for (const size_t index : {0, 1}) mark_third_node_for_repair(index, third_node_id);
  restart_with_two_damaged_nodes();
  accept_loss_of_two_damaged_nodes();
  EXPECT_FALSE(get_status().is_recovering());
  for (const size_t index : {0, 1}) EXPECT_EQ(read_from_store(index, "key"), row_);
}

// Node 1 is the only damaged replica. Without its cursors, it marks both others for repair.
class DroppedBacklogRecoveryTest : public RecoveryTest {
 protected:
  void restart_with_damage() {
    machines_[1]->cut_power();
    get_disk().corrupt_byte("/data/core0/catch_up_cursors", 14);
    get_disk().corrupt_byte("/data/recovery_state", 14);
    restart_node(1);
    simulation_.run_for(10s);
  }
};

TEST_F(DroppedBacklogRecoveryTest, KeepsTheLastCopyOfAWriteAtOne) {
  ASSERT_OK(synchronize_ring(0));
  write_to_store(1, "key", row_);
  restart_with_damage();
  EXPECT_EQ(read_from_store(1, "key"), row_);
  EXPECT_THAT(get_status().wait_reason, testing::HasSubstr("accept-data-loss"));
  EXPECT_OK(
      run_on_node(1, 0, [](CoreServices& node) { return node.recovery->accept_data_loss(); }));
  simulation_.run_for(10s);
  for (const size_t index : {0, 1, 2}) EXPECT_EQ(read_from_store(index, "key"), row_);
}

TEST_F(DroppedBacklogRecoveryTest, ProceedsIfAnIntactReplicaHasItsRows) {
  ASSERT_OK(synchronize_ring(0));
  for (const size_t index : {1, 2}) write_to_store(index, "key", row_);
  restart_with_damage();
  EXPECT_FALSE(get_status().is_recovering());
  EXPECT_EQ(read_from_store(1, "key"), row_);
}

TEST_P(DiskRollbackTest, DiskFromBeforeAPurgeRoundDropsPurgedRows) {
  write_to_store(1, "deleted", row_);
  const auto snapshot = get_disk().take_snapshot();
  discard_all_rows(1);
  ASSERT_OK(synchronize_ring(0));
  restore_disk(snapshot);
  get_disk().corrupt_byte("/data/core0/catch_up_cursors", 14);
  restart_node(1);
  simulation_.run_for(10s);
  EXPECT_FALSE(get_status().is_recovering());
  for (const size_t index : {0, 1, 2}) EXPECT_NE(read_from_store(index, "deleted"), row_);
}

// The rebuild waits for node 2, while node 1 learns the purge state of node 0.
class OldDiskWithoutCursorsTest : public DiskRollbackTest {
 protected:
  void SetUp() override {
    RecoveryTest::SetUp();
    write_to_store(1, "deleted", row_);
    const auto snapshot = get_disk().take_snapshot();
    discard_all_rows(1);
    ASSERT_OK(synchronize_ring(0));
    const NodeId first_node_id = get_node_id(0);
    machines_[2]->cut_power();
    restore_disk(snapshot);
    restart_node(1);
    ASSERT_OK(run_on_node(
        1, 0, [&](CoreServices& node) { return node.purge->learn_from_peer(first_node_id); }));
  }
  void restart_without_cursors() {
    machines_[1]->cut_power();
    get_disk().corrupt_byte("/data/core0/catch_up_cursors", 14);
    restart_node(1);
    restart_node(2);
    confirm_intact_disk(2, keeps_position_file_ && !configuration_.assume_no_disk_rollback);
    simulation_.run_for(10s);
  }
};
INSTANTIATE_POSITION_FILE_TESTS(OldDiskWithoutCursorsTest);

TEST_P(OldDiskWithoutCursorsTest, DropsPurgedRowsAfterAnotherRestart) {
  restart_without_cursors();
  EXPECT_FALSE(get_status().is_recovering());
  for (const size_t index : {0, 1, 2}) EXPECT_NE(read_from_store(index, "deleted"), row_);
}

TEST_P(OldDiskWithoutCursorsTest, KeepsALaterWriteThatNoLogHolds) {
  write_to_store(1, "key", row_);
  restart_without_cursors();
  ASSERT_EQ(read_from_store(1, "key"), row_);
  EXPECT_THAT(get_status().wait_reason, testing::HasSubstr("accept-data-loss"));
  EXPECT_OK(
      run_on_node(1, 0, [](CoreServices& node) { return node.recovery->accept_data_loss(); }));
  simulation_.run_for(10s);
  for (const size_t index : {0, 1, 2}) EXPECT_EQ(read_from_store(index, "key"), row_);
}

// Node 1 returns to a copy that was taken during the rebuild of an earlier copy.
class RepeatedRollbackTest : public OldDiskWithoutCursorsTest {
 protected:
  void SetUp() override {
    // The boot of the copy must count as verified, although node 2 is down.
    configuration_.assume_no_disk_rollback = true;
    OldDiskWithoutCursorsTest::SetUp();
    write_to_store(1, "deleted later", row_);
    const auto snapshot = get_disk().take_snapshot();
    restart_node(2);
    simulation_.run_for(20s);
    ASSERT_FALSE(get_status().is_recovering());
    for (const size_t index : {0, 1, 2}) discard_all_rows(index);
    ASSERT_OK(synchronize_ring(0));
    machines_[2]->cut_power();
    restore_disk(snapshot);
    restart_node(1);
  }
};
INSTANTIATE_POSITION_FILE_TESTS(RepeatedRollbackTest);

TEST_P(RepeatedRollbackTest, DropsRowsOfTheCopyThatNoLogHolds) {
  restart_without_cursors();
  EXPECT_FALSE(get_status().is_recovering()) << get_status().wait_reason;
  for (const size_t index : {0, 1, 2}) EXPECT_NE(read_from_store(index, "deleted later"), row_);
}

TEST_P(RepeatedRollbackTest, KeepsALaterWriteThatNoLogHolds) {
  write_to_store(1, "key", row_);
  restart_without_cursors();
  EXPECT_EQ(read_from_store(1, "key"), row_);
  EXPECT_THAT(get_status().wait_reason, testing::HasSubstr("accept-data-loss"));
}

// Node 1 has a disk from before a purge round, and is cut off while its rebuild waits for node 2.
// The parameters are whether it restarts before the rebuild, and whether it keeps its position
// file.
class OldDiskBacklogTest : public RecoveryTest,
                           public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  static bool restarts_before_rebuild() { return std::get<0>(GetParam()); }
  void SetUp() override {
    keeps_position_file_ = std::get<1>(GetParam());
    configuration_.max_backlog_size = {0};
    configuration_.purge_margin_s = 5s;
    RecoveryTest::SetUp();
    // An old disk may lack a timestamp floor, so its isolated node refuses old timestamps.
    const Timestamp timestamp =
        simulation_.run_task(*machines_[0], get_wall_microseconds) + to_microseconds(1h);
    row_ = storage::encode_changes(
               {{.position = storage::make_row_position(0, 0), .liveness = {timestamp}}})
               .view();
    third_node_id_ = get_node_id(2);
    // The old disk replays this write, which the fence refuses, so it marks both peers for repair.
    ASSERT_OK(write_at_quorum(1, "deleted"));
    old_disk_ = get_disk().take_snapshot();
    simulation_.run_for(60s);
    for (const size_t index : {0, 1, 2}) discard_all_rows(index);
    ASSERT_OK(synchronize_ring(0));
    machines_[2]->cut_power();
    restore_disk(old_disk_);
    restart_node(1);
    simulation_.run_for(5s);
    simulation_.isolate_machine(*machines_[1]);
    simulation_.run_for(10s);
    ASSERT_OK(write_at_level(1, "key", ConsistencyLevel::one));
  }
  void exceed_backlog_quota() {
    const std::string key(60'000, 'k');
    for (int count = 0; count < 200; ++count) {
      ASSERT_OK(write_at_level(1, key, ConsistencyLevel::one));
    }
    ASSERT_OK(run_on_node(1, 0, [](CoreServices& node) { return node.store->flush_memtables(); }));
    simulation_.run_for(20s);
  }
  bool has_lost_records(NodeId peer) {
    return run_on_node(1, 0, [&](CoreServices& node) {
      return node.coordinator->get_catch_up().get_lost_records_end(peer) != storage::LogSequence();
    });
  }
  // Leaves less free space than the backlog takes, until it is dropped.
  void exceed_free_space() {
    exceed_backlog_quota();
    uint64_t& capacity_bytes = get_disk().get_options().capacity_bytes;
    const uint64_t original_capacity_bytes =
        std::exchange(capacity_bytes, get_disk().get_used_bytes() + 1_MiB);
    simulation_.run_for(5s);
    capacity_bytes = original_capacity_bytes;
    ASSERT_TRUE(has_lost_records(third_node_id_));
  }
  // After a reboot, the first rollback leaves the observations of node 1 intact.
  void resume_rebuild(bool follows_second_rollback = false) {
    simulation_.heal_network();
    simulation_.run_for(10s);
    if (restarts_before_rebuild()) {
      machines_[1]->cut_power();
      // With a new core count, the start ends only once node 2 has restored the metadata quorum.
      start_node(1);
      simulation_.run_for(10s);
    }
    restart_node(2);
    confirm_intact_disk(2, keeps_position_file_ || follows_second_rollback);
    simulation_.run_for(10s);
  }
  void expect_complete_rebuild() {
    EXPECT_FALSE(get_status().is_recovering());
    for (const size_t index : {0, 1}) {
      EXPECT_EQ(read_from_store(index, "key"), row_);
      EXPECT_NE(read_from_store(index, "deleted"), row_);
    }
  }

  NodeId third_node_id_ = 0;
  SimulatedDisk::Snapshot old_disk_;
};

TEST_P(OldDiskBacklogTest, ReplaysABacklogThatExceedsTheQuota) {
  exceed_backlog_quota();
  resume_rebuild();
  expect_complete_rebuild();
}

TEST_P(OldDiskBacklogTest, ReplaysABacklogThatExceedsTheQuotaBeforeTheVerification) {
  // The log limits a write's time to the confirmed time plus this, which must pass the fence.
  configuration_.purge_margin_s = 300s;
  restore_disk(old_disk_);
  restart_node(1);
  ASSERT_OK(write_at_level(1, "key", ConsistencyLevel::one));
  exceed_backlog_quota();
  ASSERT_FALSE(get_status().is_verified);
  resume_rebuild(/*follows_second_rollback=*/true);
  expect_complete_rebuild();
}

TEST_P(OldDiskBacklogTest, KeepsAWriteAfterTheCorrectionOfASlowClock) {
  resume_rebuild();
  // The purge cutoff must exceed the confirmed time of `old_disk_` until the write.
  simulation_.run_for(200s);
  ASSERT_OK(synchronize_ring(0));
  machines_[2]->cut_power();
  restore_disk(old_disk_);
  machines_[1]->set_clock_skew(-600s);
  restart_node(1);
  simulation_.run_for(5s);
  simulation_.isolate_machine(*machines_[1]);
  simulation_.run_for(5s);
  machines_[1]->set_clock_skew(0s);
  simulation_.run_for(10s);
  ASSERT_OK(write_at_level(1, "later", ConsistencyLevel::one));
  simulation_.run_for(20s);
  resume_rebuild(/*follows_second_rollback=*/true);
  EXPECT_FALSE(get_status().is_recovering());
  for (const size_t index : {0, 1}) {
    EXPECT_EQ(read_from_store(index, "later"), row_);
    EXPECT_NE(read_from_store(index, "deleted"), row_);
  }
}

TEST_P(OldDiskBacklogTest, KeepsAWriteAfterASkippedVerification) {
  restore_disk(old_disk_);
  restart_node(1);
  const auto check_clock = [](CoreServices& node) {
    return node.cluster->get_clock_gate().check_local_clock();
  };
  ASSERT_FALSE(run_on_node(1, 0, check_clock));
  ASSERT_OK(
      run_on_node(1, 0, [](CoreServices& node) { return node.recovery->accept_data_loss(); }));
  ASSERT_OK(run_on_node(1, 0, check_clock));
  ASSERT_OK(write_at_level(1, "key", ConsistencyLevel::one));
  simulation_.run_for(20s);
  resume_rebuild(/*follows_second_rollback=*/true);
  EXPECT_EQ(read_from_store(1, "key"), row_);
  // The process that has accepted the loss serves its rows, so deleted ones may return.
  if (!restarts_before_rebuild()) return;
  for (const size_t index : {0, 2}) EXPECT_NE(read_from_store(index, "deleted"), row_);
}

TEST_P(OldDiskBacklogTest, KeepsAWriteAtOneWhoseBacklogWasDropped) {
  exceed_free_space();
  resume_rebuild();
  EXPECT_EQ(read_from_store(1, "key"), row_);
  EXPECT_THAT(get_status().wait_reason,
              testing::ContainsRegex("lost the backlog of later writes.*accept-data-loss"));
  // A merge would spread this purged row.
  EXPECT_EQ(read_from_store(1, "deleted"), row_);
  EXPECT_FALSE(can_serve_key("deleted"));
  for (const size_t index : {0, 2}) EXPECT_NE(read_from_store(index, "deleted"), row_);
}

TEST_P(OldDiskBacklogTest, ProceedsIfTheBacklogIsIntact) {
  resume_rebuild();
  expect_complete_rebuild();
}

TEST_P(OldDiskBacklogTest, ReplaysAFlushedBacklogAfterACoreCountChange) {
  ASSERT_OK(run_on_node(1, 0, [](CoreServices& node) { return node.store->flush_memtables(); }));
  simulation_.run_for(3s);
  machines_[1]->cut_power();
  machines_[1]->set_core_count(2);
  start_node(1);
  resume_rebuild();
  simulation_.run_for(60s);
  expect_complete_rebuild();
  ASSERT_OK(synchronize_ring(0));
  for (const size_t index : {0, 1, 2}) EXPECT_NE(read_from_store(index, "deleted"), row_);
}

TEST_P(OldDiskBacklogTest, KeepsTheShorterBacklogInACoreCountChangeWithLittleSpace) {
  simulation_.heal_network();
  simulation_.run_for(10s);
  exceed_backlog_quota();
  simulation_.isolate_machine(*machines_[1]);
  simulation_.run_for(10s);
  ASSERT_OK(write_at_level(1, "last", ConsistencyLevel::one));
  ASSERT_OK(run_on_node(1, 0, [](CoreServices& node) { return node.store->flush_memtables(); }));
  simulation_.run_for(3s);
  machines_[1]->cut_power();
  uint64_t log_bytes = 0;
  for (const std::string& path : get_disk().list_files("/data/core0/log")) {
    log_bytes += get_disk().read_file(path)->size();
  }
  get_disk().get_options().capacity_bytes = get_disk().get_used_bytes() + 3 * log_bytes - 1;
  machines_[1]->set_core_count(2);
  start_node(1);
  resume_rebuild();
  simulation_.run_for(60s);
  expect_complete_rebuild();
  for (const size_t index : {0, 1}) EXPECT_EQ(read_from_store(index, "last"), row_);
}

TEST_P(OldDiskBacklogTest, ProceedsIfOnlyTheBacklogOfOneReplicaWasDropped) {
  simulation_.heal_network();
  simulation_.run_for(10s);
  exceed_free_space();
  resume_rebuild();
  expect_complete_rebuild();
}

TEST_P(OldDiskBacklogTest, EnforcesTheQuotaAfterTheRebuild) {
  resume_rebuild();
  ASSERT_FALSE(has_lost_records(third_node_id_));
  machines_[2]->cut_power();
  exceed_backlog_quota();
  EXPECT_TRUE(has_lost_records(third_node_id_));
}

INSTANTIATE_TEST_SUITE_P(Restarts, OldDiskBacklogTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

// The parameter is the number of replicas in the first of two datacenters, out of four.
class DatacenterRecoveryTest : public RecoveryTest, public testing::WithParamInterface<uint32_t> {
 protected:
  void SetUp() override {
    locations_.resize(GetParam(), {"east", "rack1"});
    locations_.resize(4, {"west", "rack1"});
    replication_ = {
        ReplicationStrategy::network_topology, 0, {{"east", GetParam()}, {"west", 4 - GetParam()}}};
    start_cluster({1, 1, 1, 1});
  }
};

TEST_P(DatacenterRecoveryTest, DamagedReplicasKeepTheLastCopiesOfALocalQuorum) {
  ASSERT_OK(synchronize_ring(0));
  const std::vector<NodeId> intact_node_ids = {get_node_id(2), get_node_id(3)};
  for (const size_t index : {2, 3}) machines_[index]->cut_power();
  for (const size_t index : {0, 1}) {
    write_to_store(index, "key", row_);
    for (const NodeId id : intact_node_ids) mark_third_node_for_repair(index, id);
  }
  for (const size_t index : {0, 1}) {
    machines_[index]->cut_power();
    machines_[index]->get_disk().corrupt_byte("/data/recovery_state", 14);
  }
  for (const size_t index : {0, 1, 2}) start_node(index);
  restart_node(3);
  simulation_.run_for(5s);
  EXPECT_FALSE(can_serve_key("key"));
  EXPECT_THAT(get_status().wait_reason, testing::HasSubstr("accept-data-loss"));
  for (const size_t index : {0, 1}) EXPECT_EQ(read_from_store(index, "key"), row_);
}

INSTANTIATE_TEST_SUITE_P(EastReplicaCounts, DatacenterRecoveryTest, testing::Values(1, 2));

TEST_F(RecoveryTest, DamagedReplicasWithTheLastCopiesOfARowWaitForTheOperator) {
  ASSERT_OK(synchronize_ring(0));
  const NodeId third_node_id = get_node_id(2);
  machines_[2]->cut_power();
  for (const size_t index : {0, 1}) {
    write_to_store(index, "key", row_);
    mark_third_node_for_repair(index, third_node_id);
  }
  restart_with_two_damaged_nodes();
  EXPECT_FALSE(can_serve_key("key"));
  EXPECT_THAT(get_status().wait_reason, testing::HasSubstr("accept-data-loss"));
  const auto accept_data_loss = [](CoreServices& node) {
    return node.recovery->accept_data_loss();
  };
  EXPECT_EQ(get_error_code(run_on_node(0, 0, accept_data_loss)), ErrorCode::not_ready);
  EXPECT_OK(run_on_node(1, 0, accept_data_loss));
  simulation_.run_for(5s);
  EXPECT_TRUE(can_serve_key("key"));
  for (const size_t index : {0, 1}) EXPECT_EQ(read_from_store(index, "key"), row_);
}

TEST_F(RecoveryTest, TableWithoutAnotherReplicaWaitsForTheOperator) {
  const SchemaChange changes[] = {
      {CreateKeyspace{"single", {.replication_factor = 1}}},
      {CreateTable{{"single", "rows"}, {{"key", CqlType(TypeKind::blob)}}, {"key"}}}};
  for (const SchemaChange& change : changes) {
    ASSERT_OK(
        run_on_node(0, 0, [&](CoreServices& node) { return node.cluster->change_schema(change); }));
  }
  machines_[1]->cut_power();
  get_disk().wipe_contents();
  restart_with_forced_takeover(1);
  EXPECT_TRUE(can_serve_key("key"));
  EXPECT_THAT(get_status().wait_reason, testing::HasSubstr("accept-data-loss"));
  const size_t span_count = get_status().lost_span_count;
  EXPECT_EQ(run_on_node(1, 0, [](CoreServices& node) { return node.recovery->accept_data_loss(); })
                .value_or(0),
            span_count);
  restart_node(1);
  EXPECT_FALSE(get_status().is_recovering());
}

}  // namespace
}  // namespace widecore::replication
