#include "backup/snapshot_format.h"
#include "model/partition_writer.h"
#include "simulation/backup/backup_fixture.h"

namespace widecore::server {
namespace {

using testing::AnyOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr int kLargeRowCount = 300;
constexpr std::string_view kSelectAll = "SELECT JSON * FROM ks.t";

// A batch writes the first and the last row of a partition, with rows of 10 KB between them.
class BatchIsolationTest : public BackupFixture {
 protected:
  void create_empty_table(std::string_view name) {
    ASSERT_OK(
        send_query(fmt::format("CREATE TABLE {} (k int, c int, version int, padding text, s int "
                               "STATIC, PRIMARY KEY (k, c)) WITH compression = {{}}",
                               name)));
  }
  void create_partition(int row_count) {
    create_empty_table("ks.t");
    for (int row = 1; row <= row_count; ++row) write_padding(row, /*timestamp=*/row);
    write_batch(1);
  }
  void write_padding(int row, int timestamp) {
    ASSERT_OK(send_query(fmt::format(
        "UPDATE ks.t USING TIMESTAMP {1} SET padding = '{1:10000}' WHERE k = 0 AND c = {0}", row,
        timestamp)));
  }
  void write_batch(int version) {
    ASSERT_OK(send_query(
        fmt::format("BEGIN UNLOGGED BATCH UPDATE ks.t SET version = {0}, s = {0} WHERE k = 0 AND c "
                    "= 0; UPDATE ks.t SET version = {0} WHERE k = 0 AND c = 9999; APPLY BATCH",
                    version)));
  }
  std::vector<std::string> select_batch_rows(std::string_view table = "ks.t") {
    return select_rows(
        fmt::format("SELECT JSON version FROM {} WHERE k = 0 AND c IN (0, 9999)", table));
  }
  // Runs the command on node 0, and calls `send_request` repeatedly until it has succeeded.
  void run_command_under_load(const std::string& name, const AdminArguments& arguments,
                              const std::function<void()>& send_request) {
    std::optional<Result<Json>> result;
    cluster_.get_client_machine().spawn_task(
        [&]() -> Task<> { result = co_await call_command(0, name, arguments); });
    while (!result) send_request();
    ASSERT_OK(*result);
  }
  void restore_under_reads(const std::string& name) {
    run_command_under_load("restore", {{"name", name}},
                           [&] { EXPECT_THAT(select_batch_rows(), AnyOf(IsEmpty(), SizeIs(2))); });
  }
  void take_snapshot(AdminArguments arguments = {{"name", "backup"}}) {
    ASSERT_OK(run_command(0, "snapshot", std::move(arguments)));
  }
};

class PartitionSizeTest : public BatchIsolationTest, public testing::WithParamInterface<int> {};

TEST_P(PartitionSizeTest, ReadDuringARestoreShowsOnlyWholeBatches) {
  create_partition(GetParam());
  const std::vector<std::string> expected_rows = select_rows(kSelectAll);
  take_snapshot();
  execute_queries({"TRUNCATE ks.t"});
  restore_under_reads("backup");
  EXPECT_TRUE(select_rows(kSelectAll) == expected_rows);
}

// One record of a snapshot, several records, above the size of a mutation, and above any buffer.
INSTANTIATE_TEST_SUITE_P(RowCounts, PartitionSizeTest, testing::Values(20, 40, 80, kLargeRowCount));

TEST_F(BatchIsolationTest, FailedRestoreWritesNoPartOfAPartition) {
  create_partition(kLargeRowCount);
  take_snapshot();
  execute_queries({"TRUNCATE ks.t"});
  SimulatedDisk& disk = cluster_.get_machine(0).get_disk();
  const std::string path = "/data/snapshots/backup/core0.data";
  std::string content = *disk.read_file(path);
  content[content.size() * 3 / 4] ^= 1;
  disk.write_file(path, content);
  EXPECT_THAT(get_command_error(0, "restore", {{"name", "backup"}}), HasSubstr("checksum"));
  EXPECT_THAT(select_rows("SELECT JSON c FROM ks.t"), IsEmpty());
}

TEST_F(BatchIsolationTest, PartsOfAnIncrementalSnapshotAndItsBasesAreInstalledTogether) {
  create_partition(kLargeRowCount);
  take_snapshot({{"name", "first"}});
  write_padding(kLargeRowCount / 2, 1000);
  take_snapshot({{"name", "second"}, {"base", "first"}});
  write_padding(1, 1001);
  take_snapshot({{"name", "third"}, {"base", "second"}});
  const std::vector<std::string> expected_rows = select_rows(kSelectAll);
  ASSERT_LT(
      cluster_.get_machine(0).get_disk().read_file("/data/snapshots/third/core0.data")->size(),
      1_MiB);
  execute_queries({"TRUNCATE ks.t"});
  restore_under_reads("third");
  EXPECT_TRUE(select_rows(kSelectAll) == expected_rows);
}

TEST_F(BatchIsolationTest, PartitionOfATruncatedTableIsInstalledAtomically) {
  create_partition(kLargeRowCount);
  const std::vector<std::string> expected_rows = select_rows(kSelectAll);
  execute_queries({"TRUNCATE ks.t"});
  ASSERT_TRUE(simulation_.run_until(
      [&] {
        return cluster_.get_machine(0)
            .get_disk()
            .read_file("/data/snapshots/dropped-ks-t-1/manifest")
            .has_value();
      },
      1min));
  simulation_.run_for(5s);
  restore_under_reads("dropped-ks-t-1");
  EXPECT_TRUE(select_rows(kSelectAll) == expected_rows);
}

TEST_F(BatchIsolationTest, EachReplicaHasALargePartitionAfterItsRestore) {
  create_partition(kLargeRowCount);
  ASSERT_OK(run_command(1, "snapshot", {{"name", "backup"}}));
  execute_queries({"TRUNCATE ks.t"});
  ASSERT_OK(run_command(1, "restore", {{"name", "backup"}}));
  for (const size_t index : {1, 2}) cluster_.get_machine(index).cut_power();
  const Result<ByteBuffer> reply =
      send_query("SELECT padding FROM ks.t WHERE k = 0 AND c = 7", ConsistencyLevel::one);
  ASSERT_OK(reply);
  EXPECT_GT(reply->size(), 10'000);
}

TEST_F(BatchIsolationTest, NodeThatIsNoReplicaRestoresALargePartition) {
  create_partition(kLargeRowCount);
  run_on_all_nodes("snapshot", {{"name", "backup"}});
  execute_queries(
      {"CREATE KEYSPACE single WITH replication = {'class': 'SimpleStrategy', "
       "'replication_factor': 1}"});
  for (const size_t index : {0, 1, 2}) {
    const std::string table = fmt::format("single.t{}", index);
    create_empty_table(table);
    ASSERT_OK(run_command(index, "restore", {{"name", "backup"}, {"into", table}}));
    EXPECT_THAT(select_rows("SELECT JSON c FROM " + table), SizeIs(kLargeRowCount + 2));
  }
}

TEST_F(BatchIsolationTest, SnapshotUnderBatchesHoldsOnlyWholeBatches) {
  create_partition(kLargeRowCount);
  int version = 1;
  run_command_under_load("snapshot", {{"name", "backup"}}, [&] { write_batch(++version); });
  ASSERT_GT(version, 4);
  execute_queries({"TRUNCATE ks.t"});
  ASSERT_OK(run_command(0, "restore", {{"name", "backup"}}));
  const std::vector<std::string> rows = select_batch_rows();
  ASSERT_THAT(rows, SizeIs(2));
  EXPECT_EQ(rows[0], rows[1]);
  EXPECT_THAT(select_rows("SELECT JSON c FROM ks.t"), SizeIs(kLargeRowCount + 2));
}

// Copies the snapshot "backup" to "earlier". Its last part gets a partition tombstone, as if an
// earlier release had read that part after a deletion with the timestamp kLargeRowCount.
Task<Result<>> copy_snapshot_with_late_tombstone() {
  CO_ASSIGN_OR_RETURN(const backup::Snapshot snapshot,
                      co_await backup::load_snapshot("/data", "backup"));
  backup::Snapshot copy{"/data/snapshots/earlier", snapshot.manifest};
  CO_RETURN_IF_ERROR(co_await create_directories(copy.directory));
  CO_ASSIGN_OR_RETURN(auto input,
                      co_await backup::SnapshotFile<backup::SnapshotRecord>::open(snapshot, 0));
  CO_ASSIGN_OR_RETURN(auto output,
                      co_await backup::SnapshotFile<backup::SnapshotRecord>::create(copy, 0));
  while (!input.is_at_end()) {
    CO_ASSIGN_OR_RETURN(backup::SnapshotRecord record, co_await input.read_next_record());
    if (input.is_at_end()) {
      ByteBuffer part;
      append_header(part, {.tombstone = {.timestamp = kLargeRowCount, .deletion_time = 1}});
      const convergence::ChunkPartition& last = record.partitions.back();
      record.partitions.push_back({last.token, last.key, std::move(part)});
    }
    CO_RETURN_IF_ERROR(co_await output.append_record(std::move(record)));
  }
  copy.manifest.data_file_sizes = {output.get_offset()};
  co_return co_await backup::write_snapshot_manifest(copy);
}

TEST_F(BatchIsolationTest, PartitionTombstoneInALaterPartIsRestored) {
  create_partition(kLargeRowCount);
  take_snapshot();
  ASSERT_OK(simulation_.run_task(cluster_.get_machine(0), copy_snapshot_with_late_tombstone));
  execute_queries({"TRUNCATE ks.t"});
  ASSERT_OK(run_command(0, "restore", {{"name", "earlier"}}));
  EXPECT_THAT(select_rows("SELECT JSON c FROM ks.t"), ElementsAre(R"({"c": 0})", R"({"c": 9999})"));
}

}  // namespace
}  // namespace widecore::server
