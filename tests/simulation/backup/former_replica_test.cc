#include <gtest/gtest-spi.h>

#include "backup/snapshot_origin.h"
#include "simulation/backup/backup_fixture.h"
#include "storage/store.h"

// Rows on a node that does not replicate them, and that therefore misses their deletion.
namespace widecore::server {
namespace {

constexpr int kRowCount = 100;

class FormerReplicaTest : public BackupFixture {
 protected:
  std::vector<ScannedPartition> scan_store(size_t index) {
    const ScanCommand command{.table_id = get_table_id()};
    const auto scan_partitions = [&] {
      return cluster_.get_first_core(index).store->scan_partitions(command);
    };
    return simulation_.run_task(cluster_.get_machine(index), scan_partitions).value().partitions;
  }

  TableId get_table_id() const {
    return get_metadata().get_schema().find_table("ks", "t")->table_id;
  }

  void join_node() {
    start_node(cluster_.add_node({}));
    ASSERT_TRUE(
        simulation_.run_until([&] { return !get_metadata().get_topology().transition; }, 1min));
  }

  // Node 0 gets all rows again after the cleanup of a join, as from a replay of an earlier release.
  void store_and_delete_foreign_rows() {
    create_table(kRowCount);
    const std::vector<ScannedPartition> partitions = scan_store(0);
    ASSERT_EQ(partitions.size(), kRowCount);
    join_node();
    ASSERT_LT(scan_store(0).size(), kRowCount);
    for (const ScannedPartition& partition : partitions) {
      const Mutation mutation{{get_table_id(), partition.token, partition.key},
                              partition.result.partition};
      ASSERT_OK(simulation_.run_task(cluster_.get_machine(0), [&] {
        return cluster_.get_first_core(0).store->apply_mutation(mutation);
      }));
    }
    for (int key = 0; key < kRowCount; ++key) {
      ASSERT_OK(send_query(fmt::format("DELETE FROM ks.t WHERE k = {}", key)));
    }
  }

  std::vector<std::string> list_files_with_values(std::string_view directory) {
    const SimulatedDisk& disk = cluster_.get_machine(0).get_disk();
    std::vector<std::string> paths = disk.list_files(directory);
    std::erase_if(paths,
                  [&](const auto& path) { return !disk.read_file(path)->contains("value  "); });
    return paths;
  }
};

TEST_F(FormerReplicaTest, SnapshotsReviveNoRow) {
  store_and_delete_foreign_rows();
  simulation_.run_for(30s);
  run_on_all_nodes("repair");
  run_on_all_nodes("compact");
  run_on_all_nodes("snapshot", {{"name", "backup"}});
  EXPECT_THAT(list_files_with_values("/data/snapshots"), testing::IsEmpty());
  execute_queries({"TRUNCATE ks.t"});
  simulation_.run_for(5s);
  for (const char* name : {"backup", "dropped-ks-t-1"})
    run_on_all_nodes("restore", {{"name", name}});
  EXPECT_THAT(select_rows("SELECT JSON k FROM ks.t"), testing::IsEmpty());
}

TEST_F(FormerReplicaTest, ErasureLeavesNoValue) {
  store_and_delete_foreign_rows();
  ASSERT_OK(run_command(0, "erase-deleted-data"));
  EXPECT_THAT(list_files_with_values("/data"), testing::IsEmpty());
}

TEST_F(FormerReplicaTest, DamagedSnapshotRevivesNoRow) {
  store_and_delete_foreign_rows();
  simulation_.run_for(30s);
  run_on_all_nodes("compact");
  cluster_.isolate_node(0);
  simulation_.run_for(10s);
  run_on_all_nodes("snapshot", {{"name", "backup"}, {"allow_stale_schema", "true"}});
  cluster_.end_isolations();
  simulation_.run_for(10s);
  execute_queries({"TRUNCATE ks.t"});
  EXPECT_EQ(run_command(0, "restore", {{"name", "backup"}}).value().at("has_skipped_damaged_spans"),
            true);
  EXPECT_THAT(select_rows("SELECT JSON k FROM ks.t"), testing::IsEmpty());
  ASSERT_OK(run_command(0, "restore", {{"name", "backup"}, {"include_damaged_spans", "true"}}));
  EXPECT_THAT(select_rows("SELECT JSON k FROM ks.t"), testing::Not(testing::IsEmpty()));
}

TEST(FormerReplicaOriginTest, RowsOfANodeWithoutRangesAreDamagedIfTheyHaveOtherReplicas) {
  backup::SnapshotOrigin origin{.is_intact = false};
  origin.placements["ks"].replica_nodes = {1, 2, 3};
  EXPECT_TRUE(origin.is_damaged_token("ks", 0, 3));
  EXPECT_FALSE(origin.is_damaged_token("ks", 0, 1));
}

TEST_F(FormerReplicaTest, RolledBackNodeDiscardsTheRowsOfReleasedRanges) {
  create_table(kRowCount);
  SimulatedDisk& disk = cluster_.get_machine(0).get_disk();
  const SimulatedDisk::Snapshot old_disk = disk.take_snapshot();
  join_node();
  const size_t expected_count = scan_store(0).size();
  ASSERT_LT(expected_count, kRowCount);
  cluster_.get_machine(0).cut_power();
  disk.restore_snapshot(old_disk);
  start_node(0);
  simulation_.run_for(1min);
  EXPECT_EQ(scan_store(0).size(), expected_count);
  EXPECT_THAT(select_rows("SELECT JSON k FROM ks.t"), testing::SizeIs(kRowCount));
}

// A known issue: the saved metadata no longer shows that the cleanup is missing.
TEST_F(FormerReplicaTest, KnownIssueSecondRestartAfterARollbackKeepsTheRowsOfReleasedRanges) {
  create_table(kRowCount);
  SimulatedDisk& disk = cluster_.get_machine(0).get_disk();
  const SimulatedDisk::Snapshot old_disk = disk.take_snapshot();
  join_node();
  simulation_.run_for(5s);
  const size_t expected_count = scan_store(0).size();
  cluster_.get_machine(0).cut_power();
  std::map<std::string, std::string> metadata_files;
  for (const std::string& path : disk.list_files("/data/metadata")) {
    metadata_files[path] = *disk.read_file(path);
  }
  disk.restore_snapshot(old_disk);
  // The state after a start that has saved the metadata, and has ended before the cleanup.
  for (const auto& [path, contents] : metadata_files) disk.write_file(path, contents);
  start_node(0);
  simulation_.run_for(1min);
  const size_t row_count = scan_store(0).size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(row_count, expected_count), "row_count");
  ASSERT_OK(run_command(0, "erase-deleted-data"));
  EXPECT_EQ(scan_store(0).size(), expected_count);
}

}  // namespace
}  // namespace widecore::server
