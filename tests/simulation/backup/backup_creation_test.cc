#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "simulation/backup/cluster_backup_fixture.h"

namespace widecore::server {
namespace {

namespace fs = std::filesystem;

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

constexpr std::string_view kSelectAll = "SELECT JSON * FROM ks.t";

class BackupCreationTest : public ClusterBackupTest {
 protected:
  explicit BackupCreationTest(size_t node_count = 3) : ClusterBackupTest(node_count) {}

  // Leaves an incomplete backup with some saved segments.
  void interrupt_backup(const AdminArguments& arguments) {
    start_command(1, "backup-create", arguments);
    wait_for_saved_segments(20);
    cluster_.get_machine(1).kill_process();
    ASSERT_FALSE(wait_for_result());
    start_node(1);
    simulation_.run_for(10s);
  }

  // Pauses `node` after it has saved some data of a segment, and before its index.
  void pause_node_in_a_job(size_t node) {
    while (!result_) {
      cluster_.get_machine(node).pause_process();
      const std::vector<fs::path> objects = list_objects(".data");
      simulation_.run_for(1s);
      const auto lacks_index = [](const fs::path& path) {
        return !fs::exists(path.parent_path() / "index");
      };
      if (std::ranges::any_of(objects, lacks_index)) return;
      cluster_.get_machine(node).resume_process();
      simulation_.run_for(100ms);
    }
    FAIL() << "the backup has ended before the pause";
  }

  void expect_backup_has_present_rows() {
    const std::vector<std::string> expected_rows = select_rows(kSelectAll);
    EXPECT_OK(run_command(0, "backup-verify", add_location()));
    execute_queries({"DROP TABLE ks.t"});
    ASSERT_OK(run_command(0, "backup-restore", add_location()));
    EXPECT_TRUE(select_rows(kSelectAll) == expected_rows);
  }
};

// The latencies of the location order the commands differently in each round.
TEST_F(BackupCreationTest, ConcurrentCommandsCompleteOneBackup) {
  create_table(40, 1000);
  for (int round = 0; round < 10; ++round) {
    fs::remove_all(directory_ / "monday");
    std::vector<Result<Json>> results;
    for (const size_t node : {0, 1, 2}) {
      cluster_.get_client_machine().spawn_task([&, node]() -> Task<> {
        Result<Json> result = co_await call_command(node, "backup-create", get_create_arguments());
        results.push_back(std::move(result));
      });
    }
    ASSERT_TRUE(simulation_.run_until([&] { return results.size() == 3; }, 10min));
    for (const Result<Json>& result : results) EXPECT_OK(result);
    EXPECT_THAT(list_objects("/manifest"), SizeIs(1));
    EXPECT_THAT(get_metadata().get_schema().backup_holds, IsEmpty());
    expect_backup_has_present_rows();
  }
}

TEST_F(BackupCreationTest, AbandonedJobsDoNotDamageALaterBackupOfTheirName) {
  create_segmented_table();
  start_command(0, "backup-create", get_create_arguments());
  wait_for_saved_segments(5);
  pause_node_in_a_job(2);
  ASSERT_OK(wait_for_result());
  fs::remove_all(directory_ / "monday");
  ASSERT_OK(run_command(0, "backup-create", get_create_arguments()));
  cluster_.get_machine(2).resume_process();
  simulation_.run_for(30s);
  expect_backup_has_present_rows();
}

TEST_F(BackupCreationTest, CompleteBackupNeedsNoIndexOfALaterAttempt) {
  create_segmented_table();
  ASSERT_OK(run_command(0, "backup-create", get_create_arguments()));
  for (const fs::path& path : list_objects("/index")) fs::resize_file(path, 1);
  expect_backup_has_present_rows();
}

TEST_F(BackupCreationTest, OldIncompleteBackupIsNotResumed) {
  create_segmented_table();
  interrupt_backup(get_create_arguments());
  EXPECT_THAT(get_metadata().get_schema().backup_holds, SizeIs(1));
  for (const size_t node : {0, 1, 2}) cluster_.get_machine(node).set_clock_skew(3h);
  simulation_.run_for(1min);
  EXPECT_THAT(get_metadata().get_schema().backup_holds, IsEmpty());
  for (int key = 0; key < 400; key += 2) {
    ASSERT_OK(send_query(fmt::format("UPDATE ks.t SET v = 'later' WHERE k = {}", key)));
  }
  ASSERT_OK(run_command(2, "backup-create", get_create_arguments()));
  expect_backup_has_present_rows();
}

TEST_F(BackupCreationTest, ResumptionSavesASegmentWithADeletedObjectAgain) {
  create_segmented_table();
  interrupt_backup(get_create_arguments());
  const std::vector<fs::path> objects = list_objects(".data");
  for (size_t index = 0; index < objects.size(); index += 5) fs::remove(objects[index]);
  ASSERT_OK(run_command(2, "backup-create", get_create_arguments()));
  expect_backup_has_present_rows();
}

TEST_F(BackupCreationTest, ResumptionNeedsTheSameSelection) {
  create_segmented_table();
  AdminArguments arguments = get_create_arguments();
  arguments["table"] = "ks.t";
  interrupt_backup(arguments);
  execute_queries({"CREATE TABLE ks.newer (k int PRIMARY KEY)"});
  AdminArguments wider_arguments = arguments;
  wider_arguments["table"] = "ks.t,ks.newer";
  EXPECT_THAT(get_command_error(2, "backup-create", wider_arguments),
              HasSubstr("cannot be resumed"));
  EXPECT_OK(run_command(2, "backup-create", arguments));
}

TEST_F(BackupCreationTest, LaterColumnsAndFieldsAreSaved) {
  create_segmented_table();
  execute_queries({"CREATE TYPE ks.pair (a int)", "ALTER TABLE ks.t ADD p frozen<pair>"});
  interrupt_backup(get_create_arguments());
  execute_queries({"ALTER TABLE ks.t ADD w int", "ALTER TYPE ks.pair ADD b int"});
  for (int key = 0; key < 400; ++key) {
    ASSERT_OK(send_query(
        fmt::format("UPDATE ks.t SET v = null, w = 1, p = {{a: 2, b: 3}} WHERE k = {}", key)));
  }
  ASSERT_OK(run_command(2, "backup-create", get_create_arguments()));
  execute_queries({"DROP KEYSPACE ks"});
  ASSERT_OK(run_command(0, "backup-restore", add_location()));
  const std::vector<std::string> rows = select_rows("SELECT JSON v, w, p FROM ks.t");
  const auto old_count = std::ranges::count_if(
      rows, [](const std::string& row) { return row.starts_with(R"({"v": "value)"); });
  const auto new_count = std::ranges::count(rows, R"({"v": null, "w": 1, "p": {"a": 2, "b": 3}})");
  EXPECT_GT(new_count, 0);
  EXPECT_EQ(old_count + new_count, 400);
}

TEST_F(BackupCreationTest, DroppedColumnIsNotSaved) {
  execute_queries({"CREATE TABLE ks.t (k int PRIMARY KEY, v text, email text)",
                   "INSERT INTO ks.t (k, v, email) VALUES (0, 'kept', 'erased@host')",
                   "ALTER TABLE ks.t DROP email"});
  ASSERT_OK(run_command(0, "backup-create", add_location()));
  std::stringstream content;
  for (const fs::path& path : list_objects(".data")) content << std::ifstream(path).rdbuf();
  EXPECT_THAT(content.str(), HasSubstr("kept"));
  EXPECT_THAT(content.str(), Not(HasSubstr("erased")));
}

TEST_F(BackupCreationTest, NodeWithAFastClockCreatesNoBackup) {
  create_table(1);
  cluster_.get_machine(2).set_clock_skew(24h);
  simulation_.run_for(30s);
  EXPECT_THAT(get_command_error(2, "backup-create", add_location()), HasSubstr("clock"));
  EXPECT_THAT(list_objects("/plan"), IsEmpty());
}

class LargeClusterBackupTest : public BackupCreationTest {
 protected:
  LargeClusterBackupTest() : BackupCreationTest(/*node_count=*/14) {}
};

TEST_F(LargeClusterBackupTest, SegmentWithoutItsLevelEndsTheCommand) {
  execute_queries({"CREATE TABLE ks.t (k int PRIMARY KEY)"});
  cluster_.get_machine(13).kill_process();
  simulation_.run_for(10s);
  start_command(0, "backup-create", add_location({{"consistency", "ALL"}}));
  ASSERT_TRUE(simulation_.run_until([this] { return result_.has_value(); }, 80s));
  EXPECT_THAT(wait_for_error(), HasSubstr("repeat the command"));
}

}  // namespace
}  // namespace widecore::server
