// The steps of a refresh run between the snapshots of one backup.
#include <fmt/format.h>

#include "simulation/backup/backup_fixture.h"

namespace widecore::server {
namespace {

using testing::HasSubstr;

class AliasBetweenSnapshotsTest : public BackupFixture {
 protected:
  void SetUp() override {
    BackupFixture::SetUp();
    for (const std::string_view name : {"monday", "tuesday", "audit"}) {
      ASSERT_OK(send_query(fmt::format("CREATE TABLE ks.{} (k int PRIMARY KEY)", name)));
    }
  }
  void create_alias() {
    execute_queries({"CREATE ALIAS ks.f FOR monday", "INSERT INTO ks.f (k) VALUES (1)"});
  }
  void add_table() { execute_queries({"ALTER ALIAS ks.f FOR monday ALSO WRITE tuesday"}); }
  void load_and_switch() {
    execute_queries({"INSERT INTO ks.tuesday (k) VALUES (1)",
                     "ALTER ALIAS ks.f FOR tuesday ALSO WRITE monday"});
  }
  void take_snapshots(std::initializer_list<size_t> nodes) {
    for (const size_t node : nodes) ASSERT_OK(run_command(node, "snapshot", {{"name", "nightly"}}));
  }
  void restore_snapshots() {
    execute_queries(
        {"DROP ALIAS ks.f", "TRUNCATE ks.monday", "TRUNCATE ks.tuesday", "TRUNCATE ks.audit"});
    run_on_all_nodes("restore", {{"name", "nightly"}});
  }
  // Returns the error of check-restore while the alias reads `table`.
  std::string check_restore_with_alias(std::string_view table) {
    EXPECT_OK(send_query(fmt::format("CREATE ALIAS ks.f FOR {}", table)));
    std::string error = get_command_error(0, "check-restore");
    execute_queries({"DROP ALIAS ks.f"});
    return error;
  }
};

TEST_F(AliasBetweenSnapshotsTest, SwitchLeavesOnlyTheEarlierTableComplete) {
  create_alias();
  add_table();
  take_snapshots({0, 1});
  load_and_switch();
  take_snapshots({2});
  restore_snapshots();
  EXPECT_THAT(check_restore_with_alias("tuesday"), HasSubstr("Its alias switched to it"));
  EXPECT_EQ(check_restore_with_alias("monday"), "");
}

TEST_F(AliasBetweenSnapshotsTest, WholeRefreshWithoutBatchesLeavesTheEarlierTableComplete) {
  create_alias();
  take_snapshots({0, 1});
  add_table();
  load_and_switch();
  execute_queries({"ALTER ALIAS ks.f FOR tuesday"});
  take_snapshots({2});
  restore_snapshots();
  EXPECT_THAT(check_restore_with_alias("tuesday"), HasSubstr("Its alias switched to it"));
  EXPECT_EQ(check_restore_with_alias("monday"), "");
}

TEST_F(AliasBetweenSnapshotsTest, RemovalAfterAnEarlierSwitchLeavesOnlyTheLaterTableComplete) {
  create_alias();
  add_table();
  load_and_switch();
  take_snapshots({0, 1});
  execute_queries({"ALTER ALIAS ks.f FOR tuesday",
                   "BEGIN BATCH INSERT INTO ks.f (k) VALUES (2); INSERT INTO ks.audit (k) VALUES "
                   "(2); APPLY BATCH"});
  take_snapshots({2});
  restore_snapshots();
  EXPECT_THAT(check_restore_with_alias("monday"), HasSubstr("Its alias stopped writing it"));
  EXPECT_EQ(check_restore_with_alias("tuesday"), "");
}

TEST_F(AliasBetweenSnapshotsTest, CreationOfAnAliasAndAdditionOfATableAreHarmless) {
  take_snapshots({0});
  create_alias();
  take_snapshots({1});
  add_table();
  take_snapshots({2});
  restore_snapshots();
  EXPECT_EQ(check_restore_with_alias("monday"), "");
}

}  // namespace
}  // namespace widecore::server
