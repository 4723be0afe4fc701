// Which backup a command without a name uses, and what its verification reports.
#include <fstream>
#include <sstream>

#include "backup/cluster/backup_format.h"
#include "simulation/backup/cluster_backup_fixture.h"

namespace widecore::server {
namespace {

namespace fs = std::filesystem;

using testing::HasSubstr;

class BackupChoiceTest : public ClusterBackupTest {
 protected:
  void create_backup(const std::string& name, AdminArguments arguments = {}) {
    arguments["name"] = name;
    ASSERT_OK(run_command(0, "backup-create", add_location(std::move(arguments))));
    simulation_.run_for(1s);
  }

  // Returns the name of the restored backup, or the error.
  std::string restore_latest(AdminArguments arguments = {}) {
    execute_queries({"DROP KEYSPACE IF EXISTS ks"});
    arguments["location"] = "file://" + directory_.string();
    const Result<Json> result = run_command(0, "backup-restore", std::move(arguments));
    return result ? result->at("backup").at("name").get<std::string>() : result.error().message;
  }

  // Makes the last backup by name look as if a fast clock had dated it.
  void advance_start_time(Duration clock_error) {
    const fs::path path = list_objects("/manifest").back();
    std::stringstream content;
    content << std::ifstream(path).rdbuf();
    constexpr RecordFormat kFormat = backup::BackupManifest::kFormat;
    auto manifest = unseal_record<backup::BackupManifest>(kFormat, content.str(), path.string());
    ASSERT_OK(manifest);
    manifest->plan.start_microseconds += to_microseconds(clock_error);
    std::ofstream(path) << seal_record(kFormat, *manifest).view();
  }
};

TEST_F(BackupChoiceTest, BackupOfASelectionIsNotTheLatestOfOtherTables) {
  create_table(1);
  execute_queries({"CREATE TABLE ks.other (k int PRIMARY KEY)"});
  create_backup("whole");
  create_backup("partial", {{"table", "ks.t"}});
  EXPECT_THAT(restore_latest(), HasSubstr("lacks ks.other of backup whole"));
  EXPECT_THAT(restore_latest({{"keyspace", "ks"}}), HasSubstr("--name"));
  EXPECT_EQ(restore_latest({{"table", "ks.t"}}), "partial");
  create_backup("after_drop", {{"keyspace", "ks"}});
  EXPECT_EQ(restore_latest(), "after_drop");
}

TEST_F(BackupChoiceTest, ClockWithinTheMarginHidesNoBackup) {
  create_table(1);
  create_backup("skewed");
  advance_start_time(10s);
  create_backup("later");
  simulation_.run_for(20s);
  EXPECT_THAT(restore_latest(), HasSubstr("backup later has a later schema"));
}

TEST_F(BackupChoiceTest, BackupFromTheFutureIsNotTheLatest) {
  create_table(1);
  create_backup("skewed");
  advance_start_time(24h);
  EXPECT_THAT(restore_latest(), HasSubstr("dated in the future"));
  EXPECT_EQ(restore_latest({{"name", "skewed"}}), "skewed");
}

TEST_F(BackupChoiceTest, VerificationNamesAllDamagedObjects) {
  create_table(100, 1000);
  ASSERT_OK(run_command(0, "backup-create", get_create_arguments()));
  std::vector<fs::path> paths = list_objects(".data");
  ASSERT_GT(paths.size(), 2 * list_objects("/index").size());
  for (const char* suffix : {"/plan", "/schema.cql"}) paths.push_back(list_objects(suffix).at(0));
  for (const bool is_removed : {false, true}) {
    for (const fs::path& path : paths) {
      fs::resize_file(path, fs::file_size(path) / 2);
      if (is_removed) fs::remove(path);
    }
    const std::string error = get_command_error(1, "backup-verify", add_location());
    for (const fs::path& path : paths) ASSERT_TRUE(error.contains(path.string())) << path;
  }
}

}  // namespace
}  // namespace widecore::server
