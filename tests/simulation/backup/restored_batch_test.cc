#include <fmt/format.h>

#include "simulation/backup/cluster_backup_fixture.h"

namespace widecore::server {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

// Each partition of ks.p has row 0 from a plain write, and row 1 from a logged batch that backups
// and snapshots save apart from their other data.
class RestoredBatchTest : public ClusterBackupTest {
 protected:
  static constexpr int kPartitionCount = 40;

  // More cores than the 8 segments of the ring, so that some are free for those of batches.
  RestoredBatchTest()
      : ClusterBackupTest(/*node_count=*/4, /*replication_factor=*/3, /*core_count=*/3) {}

  void SetUp() override {
    ClusterBackupTest::SetUp();
    execute_queries({"CREATE TABLE ks.p (k int, c int, PRIMARY KEY (k, c))"});
    for (int key = 0; key < kPartitionCount; ++key) {
      ASSERT_OK(send_query(fmt::format("INSERT INTO ks.p (k, c) VALUES ({}, 0)", key)));
    }
  }
  void send_batches() {
    for (int key = 0; key < kPartitionCount; key += 2) {
      ASSERT_OK(
          send_query(fmt::format("BEGIN BATCH INSERT INTO ks.p (k, c) VALUES ({}, 1); INSERT INTO "
                                 "ks.p (k, c) VALUES ({}, 1); APPLY BATCH",
                                 key, key + 1)));
    }
  }
  // The first snapshot acquires the hold, so the second ones have the batches.
  void take_snapshots() {
    ASSERT_OK(run_command(0, "snapshot", {{"name", "monday"}}));
    ASSERT_OK(run_command(0, "delete-snapshot", {{"name", "monday"}}));
    send_batches();
    run_on_all_nodes("snapshot", {{"name", "monday"}});
    execute_queries({"TRUNCATE ks.p"});
  }
  // Leaves an incomplete backup with a segment of ks.p, which the resumption reuses.
  void interrupt_backup() {
    start_command(1, "backup-create", add_location());
    while (list_objects("/index").empty() && !result_) simulation_.run_for(100us);
    cluster_.get_machine(1).kill_process();
    ASSERT_FALSE(wait_for_result());
    start_node(1);
    simulation_.run_for(10s);
  }
  void complete_backup_after_batches() {
    send_batches();
    ASSERT_OK(run_command(2, "backup-create", add_location()));
    execute_queries({"TRUNCATE ks.p"});
  }
  // Only the segments of the ring have an object `index`.
  void delete_data_objects(bool is_ring_segment) {
    for (const std::filesystem::path& path : list_objects(".data")) {
      if (exists(path.parent_path() / "index") == is_ring_segment) std::filesystem::remove(path);
    }
  }
  std::string get_backup_restore_error() {
    return get_command_error(0, "backup-restore", add_location());
  }

  // Returns the keys of the partitions that have row `row`, and lack their other row.
  std::vector<int> list_keys_with_only_row(int row) {
    std::vector<int> keys;
    for (int key = 0; key < kPartitionCount; ++key) {
      if (select_rows(fmt::format("SELECT JSON c FROM ks.p WHERE k = {}", key)) ==
          std::vector{fmt::format("{{\"c\": {}}}", row)}) {
        keys.push_back(key);
      }
    }
    return keys;
  }
};

TEST_F(RestoredBatchTest, FailedBackupRestoreWritesNoBatchWithoutItsPartition) {
  interrupt_backup();
  complete_backup_after_batches();
  delete_data_objects(/*is_ring_segment=*/true);
  EXPECT_THAT(get_backup_restore_error(), HasSubstr("is missing"));
  EXPECT_THAT(list_keys_with_only_row(1), IsEmpty());
}

TEST_F(RestoredBatchTest, FailedSnapshotRestoreWritesNoBatchWithoutItsPartition) {
  take_snapshots();
  SimulatedDisk& disk = cluster_.get_machine(0).get_disk();
  const std::string path = "/data/snapshots/monday/core0.data";
  std::string content = *disk.read_file(path);
  content[100] ^= 1;  // In the first record.
  disk.write_file(path, content);
  EXPECT_THAT(get_command_error(0, "restore", {{"name", "monday"}}), HasSubstr("checksum"));
  EXPECT_THAT(list_keys_with_only_row(1), IsEmpty());
}

TEST_F(RestoredBatchTest, SnapshotWritesNoBatchBeforeThePartitionOfAnotherNode) {
  take_snapshots();
  ASSERT_OK(run_command(0, "restore", {{"name", "monday"}}));
  EXPECT_THAT(list_keys_with_only_row(1), IsEmpty());
  run_on_all_nodes("restore", {{"name", "monday"}});
  EXPECT_EQ(select_rows("SELECT JSON c FROM ks.p").size(), 2 * kPartitionCount);
}

TEST_F(RestoredBatchTest, PartitionIsNotVisibleBeforeItsLaterBatches) {
  interrupt_backup();
  complete_backup_after_batches();
  delete_data_objects(/*is_ring_segment=*/false);
  EXPECT_THAT(get_backup_restore_error(), HasSubstr("is missing"));
  EXPECT_THAT(list_keys_with_only_row(0), IsEmpty());
}

TEST_F(RestoredBatchTest, BackupHasTheDeletionThatPrecededABatch) {
  interrupt_backup();
  for (int key = 0; key < kPartitionCount; ++key) {
    ASSERT_OK(send_query(fmt::format("DELETE FROM ks.p WHERE k = {}", key)));
  }
  complete_backup_after_batches();
  ASSERT_EQ(get_backup_restore_error(), "");
  // No partition has ever had both rows.
  EXPECT_EQ(select_rows("SELECT JSON c FROM ks.p").size(), kPartitionCount);
  EXPECT_EQ(list_keys_with_only_row(1).size(), kPartitionCount);
}

}  // namespace
}  // namespace widecore::server
