#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "simulation/backup/cluster_backup_fixture.h"

namespace widecore::server {
namespace {

namespace fs = std::filesystem;

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::string_view kSelectAll = "SELECT JSON * FROM ks.t";

TEST_F(ClusterBackupTest, DeletionsAndExpiryTimesAreRestored) {
  execute_queries({"CREATE TABLE ks.t (k int, c int, v text, PRIMARY KEY (k, c))",
                   "DELETE FROM ks.t USING TIMESTAMP 20 WHERE k = 0",
                   "DELETE FROM ks.t USING TIMESTAMP 20 WHERE k = 1 AND c > 0",
                   "INSERT INTO ks.t (k, c, v) VALUES (2, 1, 'a') USING TIMESTAMP 20 AND TTL 100"});
  ASSERT_OK(run_command(0, "backup-create", add_location()));
  execute_queries({"DROP KEYSPACE ks"});
  ASSERT_OK(run_command(1, "backup-restore", add_location()));
  for (const int key : {0, 1, 2}) {
    execute_queries(
        {fmt::format("INSERT INTO ks.t (k, c, v) VALUES ({}, 1, 'old') USING TIMESTAMP 10", key)});
  }
  EXPECT_THAT(select_rows(kSelectAll), ElementsAre(R"({"k": 2, "c": 1, "v": "a"})"));
  simulation_.run_for(101s);
  EXPECT_THAT(select_rows(kSelectAll), IsEmpty());
}

TEST_F(ClusterBackupTest, LargePartitionIsSavedAsOfOneMoment) {
  constexpr int kRowCount = 600;
  execute_queries({"CREATE TABLE ks.t (k int, c int, s text STATIC, v text, PRIMARY KEY (k, c))",
                   "INSERT INTO ks.t (k, s) VALUES (0, 'static')",
                   "DELETE FROM ks.t WHERE k = 0 AND c >= 0"});
  for (int row = 0; row < kRowCount; ++row) {
    ASSERT_OK(send_query(
        fmt::format("INSERT INTO ks.t (k, c, v) VALUES (0, {}, '{:6000}')", row, "value")));
  }
  const std::string_view kSelectInner =
      "SELECT JSON * FROM ks.t WHERE k = 0 AND c >= 0 AND c < 600";
  const std::vector<std::string> expected_rows = select_rows(kSelectInner);
  start_command(1, "backup-create", get_create_arguments());
  for (int version = 0; !result_; ++version) {
    ASSERT_OK(send_query(fmt::format(
        "BEGIN BATCH UPDATE ks.t SET v = '{0}' WHERE k = 0 AND c = -1; UPDATE ks.t SET v = '{0}' "
        "WHERE k = 0 AND c = 1000; APPLY BATCH",
        version)));
    simulation_.run_for(10ms);
  }
  ASSERT_OK(*result_);
  execute_queries({"DROP TABLE ks.t"});
  ASSERT_OK(run_command(2, "backup-restore", add_location()));
  execute_queries({"INSERT INTO ks.t (k, c, v) VALUES (0, 700, 'deleted') USING TIMESTAMP 10"});
  EXPECT_TRUE(select_rows(kSelectInner) == expected_rows);
  const auto versions = select_rows("SELECT v FROM ks.t WHERE k = 0 AND c IN (-1, 700, 1000)");
  ASSERT_THAT(versions, SizeIs(2));
  EXPECT_EQ(versions[0], versions[1]);
}

TEST_F(ClusterBackupTest, ResumptionOnAnotherNodeKeepsTheSavedSegments) {
  create_segmented_table();
  const std::vector<std::string> expected_rows = select_rows(kSelectAll);
  start_command(1, "backup-create", get_create_arguments());
  wait_for_saved_segments(20);
  cluster_.get_machine(1).kill_process();
  ASSERT_FALSE(wait_for_result());
  EXPECT_THAT(get_command_error(0, "backup-restore", add_location()), HasSubstr("is incomplete"));
  simulation_.run_for(10s);
  const size_t saved_count = list_objects("/index").size();
  ASSERT_OK(run_command(2, "backup-create", get_create_arguments()));
  std::map<fs::path, std::set<std::string>> attempts;
  for (const fs::path& path : list_objects(".data")) {
    attempts[path.parent_path()].insert(path.filename().string().substr(0, 16));
  }
  EXPECT_GT(list_objects("/index").size(), saved_count);
  EXPECT_LE(std::ranges::count_if(attempts, [](auto& entry) { return entry.second.size() > 1; }),
            1);
  start_node(1);
  execute_queries({"TRUNCATE ks.t"});
  ASSERT_OK(run_command(1, "backup-restore", add_location()));
  EXPECT_TRUE(select_rows(kSelectAll) == expected_rows);
}

TEST_F(ClusterBackupTest, BackupWithoutAQuorumIsIncomplete) {
  create_segmented_table();
  start_command(0, "backup-create", get_create_arguments());
  wait_for_saved_segments(5);
  for (const size_t node : {1, 2}) cluster_.get_machine(node).kill_process();
  EXPECT_THAT(wait_for_error(), HasSubstr("repeat the command with --name monday"));
  EXPECT_THAT(list_objects("/manifest"), IsEmpty());
}

TEST_F(ClusterBackupTest, TruncationDuringABackupEndsItForGood) {
  create_segmented_table();
  start_command(0, "backup-create", get_create_arguments());
  wait_for_saved_segments(5);
  execute_queries({"TRUNCATE ks.t"});
  EXPECT_THAT(wait_for_error(), HasSubstr("take another one"));
  EXPECT_THAT(list_objects("/manifest"), IsEmpty());
  const Result<Json> result = run_command(1, "backup-create", get_create_arguments());
  ASSERT_OK(result);
  EXPECT_EQ(result->at("partition_count"), 0);
}

TEST_F(ClusterBackupTest, RestoreResumesUnlessItsTableWasTruncated) {
  create_segmented_table();
  const std::vector<std::string> expected_rows = select_rows(kSelectAll);
  ASSERT_OK(run_command(0, "backup-create", get_create_arguments()));
  const fs::path object = list_objects(".data").back();
  const fs::path moved_object = directory_ / "moved";
  for (const bool is_truncated : {false, true}) {
    execute_queries({"TRUNCATE ks.t"});
    fs::rename(object, moved_object);
    EXPECT_THAT(get_command_error(1, "backup-restore", add_location()), HasSubstr("is missing"));
    fs::rename(moved_object, object);
    if (is_truncated) execute_queries({"TRUNCATE ks.t"});
    const Result<Json> result = run_command(1, "backup-restore", add_location());
    ASSERT_OK(result);
    EXPECT_EQ(result->at("resumed_segment_count") == 0, is_truncated);
    EXPECT_TRUE(select_rows(kSelectAll) == expected_rows);
  }
}

TEST_F(ClusterBackupTest, VerificationNamesEveryKindOfDamage) {
  create_table(40, 1000);
  ASSERT_OK(run_command(0, "backup-create", get_create_arguments()));
  const std::vector<fs::path> indexes = list_objects(".index");
  const fs::path intact_copy = directory_ / "intact";
  const std::function<void(const fs::path&)> damages[] = {
      [](const fs::path& path) { fs::remove(path); },
      [](const fs::path& path) { fs::resize_file(path, fs::file_size(path) - 1); },
      [](const fs::path& path) { fs::resize_file(path, fs::file_size(path) + 1); },
      [](const fs::path& path) {
        std::fstream file(path);
        const int byte = file.seekg(-2, std::ios::end).get();
        file.seekp(-2, std::ios::end).put(static_cast<char>(byte ^ 1));
      },
      [&](const fs::path& path) {
        fs::copy_file(indexes.back(), path, fs::copy_options::overwrite_existing);
      }};
  for (const fs::path& path : {list_objects(".data").front(), indexes.front()}) {
    for (const auto& apply_damage : damages) {
      fs::copy_file(path, intact_copy);
      apply_damage(path);
      EXPECT_THAT(get_command_error(1, "backup-verify", add_location()), HasSubstr(path.string()));
      fs::rename(intact_copy, path);
    }
  }
  EXPECT_OK(run_command(1, "backup-verify", add_location()));
}

TEST_F(ClusterBackupTest, RestoreIsRefusedAfterTheDeletionOfARowWasPurged) {
  create_table(2);
  ASSERT_OK(run_command(0, "backup-create", add_location()));
  execute_queries({"DELETE FROM ks.t WHERE k = 1"});
  simulation_.run_for(30s);
  run_on_all_nodes("repair");
  simulation_.run_for(30s);
  run_on_all_nodes("compact");
  EXPECT_THAT(get_command_error(0, "backup-restore", add_location()), HasSubstr("purged"));
  EXPECT_THAT(select_rows(kSelectAll), SizeIs(1));
}

// The parameter is the seed of the writes and of the faults.
class ClusterBackupFaultTest : public ClusterBackupTest, public testing::WithParamInterface<int> {
 protected:
  ClusterBackupFaultTest() : ClusterBackupTest(/*node_count=*/4) {}

  // Node 0 coordinates the statements.
  size_t draw_other_node() { return 1 + random_.draw_below(3); }

  // Each one is acknowledged by a quorum.
  void execute_random_writes(int count) {
    for (int index = 0; index < count; ++index) {
      const uint64_t key = random_.draw_below(300);
      const uint64_t row = random_.draw_below(4);
      const std::string text =
          random_.draw_bool(0.8)
              ? fmt::format("UPDATE ks.t SET v = '{:600}' WHERE k = {} AND c = {}", random_(), key,
                            row)
              : fmt::format("DELETE FROM ks.t WHERE k = {} AND c >= {}", key, row);
      for (int attempt = 0; !send_query(text, ConsistencyLevel::quorum); ++attempt) {
        ASSERT_LT(attempt, 100);
        simulation_.run_for(100ms);
      }
    }
  }

  void inject_fault(size_t node) {
    SimulatedMachine& machine = cluster_.get_machine(node);
    switch (random_.draw_below(5)) {
      case 0:
        machine.kill_process();
        break;
      case 1:
        machine.cut_power();
        break;
      case 2:
        machine.pause_process();
        break;
      case 3:
        cluster_.isolate_node(node);
        break;
      default:
        cluster_.reset_internode_connections(node);
    }
    simulation_.run_for(random_.draw_bool(0.5) ? 100ms : 8s);
    cluster_.end_isolations();
    machine.resume_process();
    start_node(node);
  }

  // Repeats the command until it succeeds, with faults during the first attempts.
  void run_command_with_faults(const std::string& name, const AdminArguments& arguments) {
    const size_t coordinator = random_.draw_below(4);
    for (int attempt = 0; attempt < 10; ++attempt) {
      start_command(coordinator, name, arguments);
      for (int count = 0; count < 2 && attempt < 2 && !result_; ++count) {
        simulation_.run_for(random_.draw_between(100, 1500) * 1ms);
        if (cluster_.get_node_count() == 4 && random_.draw_bool(0.15)) {
          cluster_.add_node({});
        } else {
          inject_fault(random_.draw_below(4));
        }
      }
      const std::string error = wait_for_error();
      if (error.empty() || error.contains("is complete")) return;
      ASSERT_LT(attempt, 9) << error;
      simulation_.run_for(5s);
    }
  }

  void wait_for_all_nodes() {
    for (const size_t node : cluster_.list_active_nodes()) start_node(node);
    simulation_.run_for(30s);
  }

  Random random_{static_cast<uint64_t>(GetParam())};
};

TEST_P(ClusterBackupFaultTest, RestoredTableHasAllAcknowledgedWrites) {
  execute_queries({"CREATE TABLE ks.t (k int, c int, v text, PRIMARY KEY (k, c))"});
  execute_random_writes(500);
  run_on_all_nodes("flush");
  const size_t stale_node = draw_other_node();
  cluster_.isolate_node(stale_node);
  simulation_.run_for(10s);
  execute_random_writes(200);
  cluster_.end_isolations();
  run_command_with_faults("backup-create", get_create_arguments());
  wait_for_all_nodes();
  const std::vector<std::string> expected_rows = select_rows(kSelectAll);
  ASSERT_GT(expected_rows.size(), 200);
  run_command_with_faults("backup-verify", add_location());
  wait_for_all_nodes();
  execute_queries({"DROP TABLE ks.t"});
  run_command_with_faults("backup-restore", add_location());
  wait_for_all_nodes();
  EXPECT_TRUE(select_rows(kSelectAll) == expected_rows);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClusterBackupFaultTest, testing::Range(1, 21));

}  // namespace
}  // namespace widecore::server
