#include "unit/backup/backup_fixture.h"

namespace widecore::server {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kSelectAll = "SELECT JSON * FROM ks.t";
constexpr std::string_view kOutdatedMessage = "may lack deletions";

class PurgeBetweenSnapshotsTest : public BackupFixture {
 protected:
  void create_row() {
    execute_queries({"CREATE TABLE ks.t (k int PRIMARY KEY, v int) WITH gc_grace_seconds = 0",
                     "INSERT INTO ks.t (k, v) VALUES (1, 1)"});
  }
  void take_snapshot(size_t index) {
    ASSERT_OK(run_command(index, "snapshot", {{"name", "backup"}}));
  }
  // Node 2 already has its snapshot.
  void finish_backup_after_purge_and_restore() {
    simulation_.run_for(60s);
    for (const size_t index : {0, 1}) take_snapshot(index);
    execute_queries({"TRUNCATE ks.t"});
    run_on_all_nodes("restore", {{"name", "backup"}});
  }
};

TEST_F(PurgeBetweenSnapshotsTest, OverwrittenCollectionIsNotComplete) {
  execute_queries({"CREATE TABLE ks.t (k int PRIMARY KEY, v set<int>) WITH gc_grace_seconds = 0",
                   "CREATE TABLE ks.unpurged (k int PRIMARY KEY, v set<int>)",
                   "INSERT INTO ks.t (k, v) VALUES (1, {1})"});
  take_snapshot(2);
  execute_queries({"UPDATE ks.t SET v = {2} WHERE k = 1"});
  finish_backup_after_purge_and_restore();
  EXPECT_THAT(get_command_error(0, "check-restore"), HasSubstr(kOutdatedMessage));
  EXPECT_EQ(get_command_error(0, "check-restore", {{"table", "ks.unpurged"}}), "");

  execute_queries({"TRUNCATE ks.t"});
  for (const size_t index : {0, 1}) ASSERT_OK(run_command(index, "restore", {{"name", "backup"}}));
  EXPECT_THAT(get_command_error(0, "check-restore"), HasSubstr("every QUORUM write"));
  EXPECT_THAT(select_rows(kSelectAll), ElementsAre(R"({"k": 1, "v": [2]})"));
}

TEST_F(PurgeBetweenSnapshotsTest, SnapshotWithoutConfirmedDeliveryIsNotComplete) {
  create_row();
  cluster_.terminate_node(0);
  simulation_.run_for(20s);
  take_snapshot(2);
  start_node(0);
  finish_backup_after_purge_and_restore();
  EXPECT_THAT(get_command_error(0, "check-restore"), HasSubstr(kOutdatedMessage));
}

TEST_F(PurgeBetweenSnapshotsTest, SlowBackupOfAHealthyClusterIsComplete) {
  create_row();
  execute_queries({"DELETE FROM ks.t WHERE k = 1"});
  take_snapshot(2);
  finish_backup_after_purge_and_restore();
  EXPECT_EQ(get_command_error(0, "check-restore"), "");
  EXPECT_THAT(select_rows(kSelectAll), IsEmpty());
}

TEST_F(PurgeBetweenSnapshotsTest, RestoreOverAnEarlierBackupIsNotComplete) {
  create_row();
  run_on_all_nodes("snapshot", {{"name", "earlier"}});
  execute_queries({"DELETE FROM ks.t WHERE k = 1"});
  simulation_.run_for(60s);
  take_snapshot(2);
  finish_backup_after_purge_and_restore();
  run_on_all_nodes("restore", {{"name", "earlier"}});
  EXPECT_THAT(get_command_error(0, "check-restore"), HasSubstr(kOutdatedMessage));
}

}  // namespace
}  // namespace widecore::server
