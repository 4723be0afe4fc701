
#include "cluster/cluster_metadata.h"
#include "simulation/backup/backup_fixture.h"

namespace widecore::server {
namespace {

constexpr int kRowCount = 30;

class RestoreReceiptTest : public BackupFixture {
 protected:
  RestoreReceiptTest() : BackupFixture(3, 1) {}

  // Restores the snapshot of node 2 through `restoring_index`, and the others where they are.
  void restore_snapshots(size_t restoring_index) {
    create_table(kRowCount);
    run_on_all_nodes("snapshot", {{"name", "backup"}});
    execute_queries({"TRUNCATE ks.t"});
    SimulatedDisk& disk = cluster_.get_machine(2).get_disk();
    const std::string directory = "/data/snapshots/backup";
    for (const std::string& path : disk.list_files(directory)) {
      cluster_.get_machine(0).get_disk().write_file(
          "/data/snapshots/copy" + path.substr(directory.size()), *disk.read_file(path));
    }
    for (const size_t index : {0, 1})
      ASSERT_OK(run_command(index, "restore", {{"name", "backup"}}));
    ASSERT_OK(run_command(restoring_index, "restore",
                          {{"name", restoring_index == 2 ? "backup" : "copy"}}));
    ASSERT_EQ(get_command_error(0, "check-restore"), "");
  }

  void restore_and_wipe_disk(size_t restoring_index) {
    ASSERT_NO_FATAL_FAILURE(restore_snapshots(restoring_index));
    cluster_.get_machine(2).cut_power();
    cluster_.get_machine(2).get_disk().wipe_contents();
    cluster_.start_node(2);
    simulation_.run_for(15s);
    ASSERT_OK(run_command(2, "accept-data-loss"));
    start_node(2);
    simulation_.run_for(5s);
    ASSERT_LT(select_rows("SELECT JSON k FROM ks.t").size(), kRowCount);
  }
};

TEST_F(RestoreReceiptTest, SnapshotIsMissingAfterTheLossOfItsOnlyReplica) {
  ASSERT_NO_FATAL_FAILURE(restore_and_wipe_disk(2));
  EXPECT_THAT(get_command_error(0, "check-restore"), testing::HasSubstr("Missing token ranges"));
  ASSERT_OK(run_command(0, "restore", {{"name", "copy"}}));
  EXPECT_EQ(get_command_error(0, "check-restore"), "");
  EXPECT_EQ(select_rows("SELECT JSON k FROM ks.t").size(), kRowCount);
}

TEST_F(RestoreReceiptTest, DataLossInvalidatesTheRestoreThroughAnotherNode) {
  ASSERT_NO_FATAL_FAILURE(restore_and_wipe_disk(0));
  EXPECT_THAT(get_command_error(0, "check-restore"), testing::HasSubstr("Missing token ranges"));
  // The record of the loss is durable, and moves with the ranges.
  cluster_.get_machine(2).cut_power();
  start_node(2);
  simulation_.run_for(5s);
  ASSERT_OK(run_command(2, "decommission"));
  simulation_.run_for(5s);
  EXPECT_THAT(get_command_error(0, "check-restore"), testing::HasSubstr("Missing token ranges"));
  ASSERT_OK(run_command(0, "restore", {{"name", "copy"}}));
  EXPECT_EQ(get_command_error(0, "check-restore"), "");
  EXPECT_EQ(select_rows("SELECT JSON k FROM ks.t").size(), kRowCount);
}

TEST_F(RestoreReceiptTest, LossOfTheOnlyReplicaInvalidatesARestoreBeforeItIsAccepted) {
  ASSERT_NO_FATAL_FAILURE(restore_snapshots(0));
  cluster_.get_machine(2).cut_power();
  SimulatedDisk& disk = cluster_.get_machine(2).get_disk();
  for (const std::string& path : disk.list_files("/data/core0")) disk.remove_file(path);
  cluster_.start_node(2);
  ASSERT_TRUE(simulation_.run_until([&] { return cluster_.is_serving(2); }, 2min));
  simulation_.run_for(15s);
  ASSERT_FALSE(cluster_.has_recovered(2));
  for (const size_t index : {0, 2}) {
    EXPECT_THAT(get_command_error(index, "check-restore"),
                testing::HasSubstr("Missing token ranges"));
  }
  ASSERT_OK(run_command(2, "accept-data-loss"));
  ASSERT_OK(run_command(0, "restore", {{"name", "copy"}}));
  EXPECT_EQ(get_command_error(0, "check-restore"), "");
}

// Node 0 has restored all snapshots.
class TwoReplicaReceiptTest : public BackupFixture {
 protected:
  TwoReplicaReceiptTest() : BackupFixture(5, 2) {}

  void SetUp() override {
    BackupFixture::SetUp();
    create_table(10 * kRowCount);
    execute_queries(
        {"CREATE KEYSPACE other WITH replication = {'class': 'SimpleStrategy', "
         "'replication_factor': 3}",
         "CREATE TABLE other.t (k int PRIMARY KEY)"});
    run_on_all_nodes("snapshot", {{"name", "backup"}});
    execute_queries({"TRUNCATE ks.t"});
    const std::string directory = "/data/snapshots/backup";
    for (const size_t index : cluster_.list_active_nodes()) {
      const SimulatedDisk& disk = cluster_.get_machine(index).get_disk();
      const std::string name = fmt::format("copy{}", index);
      for (const std::string& path : disk.list_files(directory)) {
        cluster_.get_machine(0).get_disk().write_file(
            "/data/snapshots/" + name + path.substr(directory.size()), *disk.read_file(path));
      }
      ASSERT_OK(run_command(0, "restore", {{"name", name}}));
    }
  }

  // Returns the indexes of the replicas of a range of ks that node 0 does not replicate.
  std::vector<size_t> find_remote_replicas() const {
    const auto replica_map = get_metadata().find_replica_map("ks");
    for (const Token token : replica_map->get_ring().get_tokens()) {
      std::vector<size_t> indexes = {1, 2, 3, 4};
      std::erase_if(indexes, [&](size_t index) {
        return std::ranges::count(replica_map->get_replicas(token),
                                  get_metadata(index).get_local_node_id()) == 0;
      });
      if (indexes.size() == 2) return indexes;
    }
    return {};
  }

  void wipe_disks(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) {
      cluster_.get_machine(index).cut_power();
      cluster_.get_machine(index).get_disk().wipe_contents();
    }
    cluster_.start_all_nodes();
    if (indexes.size() > 1) {
      simulation_.run_for(20s);
      for (const size_t index : indexes) std::ignore = run_command(index, "accept-data-loss");
    }
    for (const size_t index : indexes) start_node(index);
    simulation_.run_for(5s);
  }

  void remove_core_directories(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) {
      cluster_.get_machine(index).cut_power();
      SimulatedDisk& disk = cluster_.get_machine(index).get_disk();
      for (const std::string& path : disk.list_files("/data")) {
        if (path.starts_with("/data/core")) disk.remove_file(path);
      }
    }
    cluster_.start_all_nodes();
    for (const size_t index : indexes) {
      ASSERT_TRUE(simulation_.run_until([&] { return cluster_.is_serving(index); }, 2min));
    }
    simulation_.run_for(20s);
  }
};

TEST_F(TwoReplicaReceiptTest, OnlyTheLossOfAllReplicasInvalidatesARestore) {
  wipe_disks({1});
  EXPECT_EQ(get_command_error(0, "check-restore"), "");
  wipe_disks(find_remote_replicas());
  ASSERT_LT(select_rows("SELECT JSON k FROM ks.t").size(), 10 * kRowCount);
  EXPECT_THAT(get_command_error(0, "check-restore"), testing::HasSubstr("Missing token ranges"));
  EXPECT_EQ(get_command_error(0, "check-restore", {{"keyspace", "other"}}), "");
}

TEST_F(TwoReplicaReceiptTest, PendingLossBesideAnIntactReplicaLeavesARestoreComplete) {
  const std::vector<size_t> indexes = find_remote_replicas();
  simulation_.partition_machines(cluster_.get_machine(indexes[0]),
                                 cluster_.get_machine(indexes[1]));
  ASSERT_NO_FATAL_FAILURE(remove_core_directories({indexes[0]}));
  EXPECT_EQ(get_command_error(0, "check-restore"), "");
  EXPECT_FALSE(cluster_.has_recovered(indexes[0]));
}

TEST_F(TwoReplicaReceiptTest, PendingLossOfAllReplicasInvalidatesARestore) {
  simulation_.run_for(6min);  // Until a purge round has run.
  const std::vector<size_t> indexes = find_remote_replicas();
  ASSERT_NO_FATAL_FAILURE(remove_core_directories(indexes));
  for (const size_t index : {size_t{0}, indexes[0]}) {
    EXPECT_THAT(get_command_error(index, "check-restore"),
                testing::HasSubstr("Missing token ranges"));
  }
  ASSERT_FALSE(cluster_.has_recovered(indexes[0]) || cluster_.has_recovered(indexes[1]));
  // The first command accepts the loss, but its repair fails beside the other recovering replica.
  for (const size_t index : indexes) std::ignore = run_command(index, "accept-data-loss");
  for (const size_t index : indexes) start_node(index);
  ASSERT_LT(select_rows("SELECT JSON k FROM ks.t").size(), 10 * kRowCount);
  EXPECT_THAT(get_command_error(0, "check-restore"), testing::HasSubstr("Missing token ranges"));
}

TEST_F(TwoReplicaReceiptTest, RebuildBesideUnverifiedReplicasLeavesARestoreComplete) {
  for (const size_t index : {0, 2, 3, 4}) cluster_.get_machine(index).cut_power();
  // Node 1 starts its rebuild while these two wait for each other's verification.
  simulation_.partition_machines(cluster_.get_machine(2), cluster_.get_machine(3));
  cluster_.get_machine(1).cut_power();
  cluster_.get_machine(1).get_disk().wipe_contents();
  cluster_.start_all_nodes();
  simulation_.run_for(30s);
  simulation_.heal_network();
  // Node 1 has lost its observations of the other disks.
  ASSERT_OK(run_command(0, "confirm-disks"));
  for (const size_t index : cluster_.list_active_nodes()) start_node(index);
  ASSERT_EQ(select_rows("SELECT JSON k FROM ks.t").size(), 10 * kRowCount);
  EXPECT_EQ(get_command_error(0, "check-restore"), "");
}

}  // namespace
}  // namespace widecore::server
