#include "runtime/position_file.h"

#include "replication/coordinator.h"
#include "simulation/fixtures/repair_fixture.h"

namespace widecore::replication {
namespace {

using server::CoreServices;

// Node 1 restarts.
class PositionFileTest : public RepairFixture {
 protected:
  void SetUp() override {
    start_cluster({1, 2, 1});
    simulation_.run_for(5s);
  }

  SimulatedMachine& get_machine() { return *machines_[1]; }
  SimulatedDisk& get_disk() { return get_machine().get_disk(); }

  // Kills the process, and returns the verdict of the next one, before that has cluster metadata.
  PositionVerdict restart_process() {
    get_machine().kill_process();
    start_node(1);
    EXPECT_TRUE(simulation_.run_until([&] { return nodes_[1] != nullptr; }, 1s));
    return run_on_node(1, 0, [](CoreServices& node) -> Task<PositionVerdict> {
      while (!node.recovery) co_await sleep_for(20us);
      co_return get_position_evidence().verdict;
    });
  }

  using Files = std::map<std::string, std::string>;
  Files read_files(std::string_view prefix) {
    Files files;
    for (const std::string& path : get_disk().list_files()) {
      if (path.starts_with(prefix)) files[path] = *get_disk().read_file(path);
    }
    EXPECT_FALSE(files.empty()) << prefix;
    return files;
  }
  void restore_files(const Files& files) {
    get_machine().kill_process();
    for (const auto& [path, contents] : files) get_disk().write_file(path, contents);
  }

  void write_rows() {
    const ByteBuffer row = storage::encode_changes(
        {{.position = storage::make_row_position(0, 0), .liveness = {1}, .value = "value"}});
    for (int key = 0; key < 8; ++key) write_to_store(1, std::to_string(key), row.view());
  }
};

TEST_F(PositionFileTest, KillDuringAStartKeepsTheFileValid) {
  for (Duration delay = 200us; delay < 1s; delay = delay * 9 / 8) {
    get_machine().kill_process();
    start_node(1);
    simulation_.run_for(delay);
    ASSERT_EQ(restart_process(), PositionVerdict::valid) << to_microseconds(delay);
    simulation_.run_for(1s);
    write_rows();
  }
}

TEST_F(PositionFileTest, PowerLossLeavesNoEvidence) {
  get_machine().cut_power();
  EXPECT_EQ(restart_process(), PositionVerdict::absent);
}

TEST_F(PositionFileTest, StartAtAnotherAddressRemovesTheEarlierFile) {
  get_machine().kill_process();
  const SimulatedDisk::Snapshot snapshot = get_disk().take_snapshot();
  SimulatedMachine& other_machine = simulation_.add_machine();
  simulation_.swap_addresses(get_machine(), other_machine);
  EXPECT_EQ(restart_process(), PositionVerdict::absent);
  get_machine().kill_process();
  simulation_.swap_addresses(get_machine(), other_machine);
  get_disk().restore_snapshot(snapshot);
  EXPECT_EQ(restart_process(), PositionVerdict::absent);
}

TEST_F(PositionFileTest, EmptyDiskIsNoRollback) {
  get_machine().kill_process();
  get_disk().wipe_contents();
  EXPECT_EQ(restart_process(), PositionVerdict::absent);
}

TEST_F(PositionFileTest, ChangeOfCoreCountIsNoRollback) {
  for (const uint32_t core_count : {3, 2}) {
    write_rows();
    get_machine().set_core_count(core_count);
    EXPECT_EQ(restart_process(), PositionVerdict::absent);
    simulation_.run_for(5s);
    EXPECT_EQ(restart_process(), PositionVerdict::valid);
    simulation_.run_for(5s);
  }
}

TEST_F(PositionFileTest, DamagedStateFileIsNoRollback) {
  get_machine().kill_process();
  get_disk().corrupt_byte("/data/metadata/raft", 14);
  EXPECT_EQ(restart_process(), PositionVerdict::absent);
}

TEST_F(PositionFileTest, DetectsADiskFromAnEarlierBoot) {
  const SimulatedDisk::Snapshot snapshot = get_disk().take_snapshot();
  ASSERT_EQ(restart_process(), PositionVerdict::valid);
  simulation_.run_for(1s);
  get_machine().kill_process();
  get_disk().restore_snapshot(snapshot);
  EXPECT_EQ(restart_process(), PositionVerdict::rolled_back);
}

TEST_F(PositionFileTest, DetectsAnOldLogUntilTheNodeHasHandledIt) {
  write_rows();
  const Files files = read_files("/data/core1/log");
  write_rows();
  restore_files(files);
  EXPECT_EQ(restart_process(), PositionVerdict::rolled_back);
  EXPECT_EQ(restart_process(), PositionVerdict::rolled_back);
  simulation_.run_for(30s);
  EXPECT_EQ(restart_process(), PositionVerdict::valid);
}

TEST_F(PositionFileTest, DetectsAnOldManifest) {
  write_rows();
  const Files files = read_files("/data/core1/sstables/manifest");
  ASSERT_OK(run_on_node(1, 1, [](CoreServices& node) { return node.store->flush_memtables(); }));
  restore_files(files);
  EXPECT_EQ(restart_process(), PositionVerdict::rolled_back);
}

TEST_F(PositionFileTest, DetectsALostRepairMark) {
  const NodeId peer = get_node_id(2);
  machines_[2]->cut_power();
  const Files files = read_files("/data/core1/catch_up_cursors");
  run_on_node(1, 1, [&](CoreServices& node) { node.coordinator->request_repair(peer); });
  simulation_.run_for(3s);
  restore_files(files);
  EXPECT_EQ(restart_process(), PositionVerdict::rolled_back);
}

TEST_F(PositionFileTest, DetectsOldRaftState) {
  const Files files = read_files("/data/metadata/raft");
  ASSERT_OK(run_on_node(1, 0, [&](CoreServices& node) -> Task<Result<>> {
    const SchemaChange change = CreateKeyspace{"other", replication_};
    co_return co_await node.cluster->change_schema(change);
  }));
  simulation_.run_for(1s);
  restore_files(files);
  EXPECT_EQ(restart_process(), PositionVerdict::rolled_back);
}

}  // namespace
}  // namespace widecore::replication
