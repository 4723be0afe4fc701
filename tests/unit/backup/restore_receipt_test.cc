#include <gtest/gtest-spi.h>

#include "unit/backup/backup_fixture.h"

namespace widecore::server {
namespace {

constexpr int kRowCount = 30;

class RestoreReceiptTest : public BackupFixture {
 protected:
  RestoreReceiptTest() : BackupFixture(3, 1) {}

  // Restores the snapshot of node 2 through `restoring_index`, and then wipes the disk of node 2.
  void restore_and_wipe_disk(size_t restoring_index) {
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
    cluster_.get_machine(2).cut_power();
    disk.wipe_contents();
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

// A known issue: an accepted data loss invalidates no receipt of another node.
TEST_F(RestoreReceiptTest, KnownIssueRestoreThroughAnotherNodeIsCompleteAfterADataLoss) {
  ASSERT_NO_FATAL_FAILURE(restore_and_wipe_disk(0));
  const std::string error = get_command_error(0, "check-restore");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(error, ""), "error");
}

}  // namespace
}  // namespace widecore::server
