#include "runtime/file.h"
#include "server/core_redistribution.h"
#include "simulation/fixtures/topology_fixture.h"

namespace widecore::replication {
namespace {

constexpr std::string_view kDiskLosses = "widecore_recovery_disk_losses_total";
constexpr std::string_view kRebuiltSpans = "widecore_recovery_rebuilt_spans_total";

class CoreCountTest : public TopologyFixture {
 protected:
  static constexpr size_t kNode = 2;

  void SetUp() override {
    start_cluster({1, 1, 2});
    write_all_keys(1);
    compact_node(kNode);
  }

  void start_with_cores(uint32_t core_count) {
    if (machines_[kNode]->is_running()) machines_[kNode]->cut_power();
    machines_[kNode]->set_core_count(core_count);
    start_node(kNode);
  }
  void wait_for_recovery() {
    ASSERT_TRUE(simulation_.run_until([&] { return has_recovered(kNode); }, 1min));
  }
  bool has_retired_files() {
    return std::ranges::any_of(machines_[kNode]->get_disk().list_files(),
                               [](const std::string& path) { return path.contains("/retir"); });
  }
  // Returns the directory of a file in `subdirectory` of a retired generation, or an empty string.
  std::string find_retired_directory(std::string_view subdirectory) {
    for (const std::string& path : machines_[kNode]->get_disk().list_files()) {
      if (path.starts_with("/data/retired") && path.contains(subdirectory)) {
        return get_parent_directory(path);
      }
    }
    return "";
  }
  void kill_after_import() {
    start_with_cores(3);
    ASSERT_TRUE(simulation_.run_until([&] { return has_retired_files(); }, 1min));
    ASSERT_TRUE(simulation_.run_until([&] { return !has_retired_files(); }, 1min));
    machines_[kNode]->kill_process();
  }
  void remove_directory_durably(const std::string& directory) {
    ASSERT_OK(simulation_.run_task(*machines_[kNode], [&]() -> Task<Result<>> {
      CO_RETURN_IF_ERROR(co_await sync_directory("/data"));
      CO_RETURN_IF_ERROR(co_await remove_directory_tree(directory));
      co_return co_await sync_directory(get_parent_directory(directory));
    }));
  }
  void expect_rebuild(uint32_t core_count, int version) {
    start_with_cores(core_count);
    wait_for_recovery();
    ASSERT_GT(read_metric(kNode, kRebuiltSpans), 0);
    expect_stored_keys(kNode, version);
  }
};

TEST_F(CoreCountTest, NodeKeepsItsDataAndServesWithTheNewCount) {
  int version = 1;
  for (const uint32_t core_count : {3, 1, 4}) {
    write_all_keys(++version);
    simulation_.run_for(5s);
    start_with_cores(core_count);
    wait_for_recovery();
    EXPECT_EQ(read_metric(kNode, kDiskLosses) + read_metric(kNode, kRebuiltSpans), 0);
    EXPECT_FALSE(has_retired_files());
    expect_stored_keys(kNode, version);
    for (int key = 0; key < kKeyCount; key += 10) {
      EXPECT_EQ(read_partition(0, key, ConsistencyLevel::all), make_partition(key, version));
    }
  }
}

TEST_F(CoreCountTest, PowerLossAtAnyTimeLosesNothing) {
  write_all_keys(2);
  simulation_.run_for(5s);
  simulation_.isolate_machine(*machines_[kNode]);
  Random& random = simulation_.get_random();
  int interruption_count = 0;
  int completion_count = 0;
  for (int start_count = 0; interruption_count < 40 || completion_count < 3; ++start_count) {
    ASSERT_LT(start_count, 2000) << "too few power losses interrupt the move, or follow its end";
    const bool was_moving = has_retired_files();
    start_with_cores(random.draw_between(1, 4));
    // A move starts after 0.1 to 0.2 s, and takes 0.3 s. The uptime is up to 1.6 s.
    simulation_.run_for(100us * random.draw_between(1, uint64_t{1} << random.draw_between(1, 14)));
    interruption_count += has_retired_files();
    completion_count += was_moving && !has_retired_files();
  }
  simulation_.heal_network();
  wait_for_recovery();
  EXPECT_EQ(read_metric(kNode, kDiskLosses) + read_metric(kNode, kRebuiltSpans), 0);
  EXPECT_EQ(read_metric(kNode, "widecore_repair_stored_bytes_total"), 0);
  expect_stored_keys(kNode, 2);
}

TEST_F(CoreCountTest, WritesThatAPeerMissedStillReachIt) {
  int version = 1;
  for (const bool is_flushed : {false, true}) {
    ++version;
    simulation_.run_for(5s);
    compact_node(kNode);
    simulation_.isolate_machine(*machines_[kNode]);
    const int key_count = 50;
    for (int key = 0; key < key_count; ++key) {
      ASSERT_OK(write_partition(kNode, key, make_partition(key, version), ConsistencyLevel::one));
    }
    if (is_flushed) compact_node(kNode);
    start_with_cores(is_flushed ? 1 : 3);
    simulation_.run_for(10s);
    simulation_.heal_network();
    wait_for_recovery();
    simulation_.run_for(20s);
    for (int key = 0; key < key_count; ++key) {
      ASSERT_TRUE(read_from_store(0, std::to_string(key)) == make_partition(key, version)) << key;
    }
  }
}

TEST_F(CoreCountTest, CorruptBlockIsCopiedFromTheOtherReplicas) {
  simulation_.run_for(5s);
  SimulatedDisk& disk = machines_[kNode]->get_disk();
  for (const std::string& path : disk.list_files()) {
    if (path.ends_with(".sst")) disk.corrupt_byte(path, 10);
  }
  start_with_cores(3);
  wait_for_recovery();
  EXPECT_GT(read_metric(kNode, kRebuiltSpans), 0);
  expect_stored_keys(kNode, 1);
}

TEST_F(CoreCountTest, LostLayoutFileIsInferredFromTheStores) {
  simulation_.run_for(5s);
  machines_[kNode]->get_disk().corrupt_byte("/data/sharding", 20);
  start_with_cores(3);
  wait_for_recovery();
  EXPECT_EQ(read_metric(kNode, kRebuiltSpans), 0);
  expect_stored_keys(kNode, 1);
}

TEST_F(CoreCountTest, CorruptLayoutFileAtAnyTimeOfTheMoveLosesNothing) {
  simulation_.run_for(5s);
  SimulatedDisk& disk = machines_[kNode]->get_disk();
  Random& random = simulation_.get_random();
  for (int round = 0; round < 40; ++round) {
    const uint32_t core_count = round % 2 == 0 ? 3 : 2;
    start_with_cores(core_count);
    ASSERT_TRUE(simulation_.run_until([&] { return has_retired_files(); }, 1min));
    simulation_.run_for(20us * random.draw_between(0, uint64_t{1} << random.draw_between(1, 9)));
    machines_[kNode]->cut_power();
    std::vector<std::string> paths = disk.list_files();
    std::erase_if(paths, [](const std::string& path) { return !path.ends_with("/sharding"); });
    if (!paths.empty()) disk.corrupt_byte(paths[random.draw_below(paths.size())], 20);
    start_with_cores(core_count);
    ASSERT_NO_FATAL_FAILURE(wait_for_recovery());
    EXPECT_EQ(read_metric(kNode, kRebuiltSpans), 0);
  }
  expect_stored_keys(kNode, 1);
}

TEST_F(CoreCountTest, StoreThatIsLostDuringAnInterruptedMoveIsCopiedAgain) {
  simulation_.run_for(5s);
  SimulatedDisk& disk = machines_[kNode]->get_disk();
  const auto find_retired_store = [&]() -> std::optional<std::string> {
    for (const std::string& path : disk.list_files()) {
      const size_t offset = path.find("/core0/");
      if (path.starts_with("/data/retired") && offset != std::string::npos) {
        return path.substr(0, offset) + "/core0";
      }
    }
    return std::nullopt;
  };
  start_with_cores(3);
  ASSERT_TRUE(simulation_.run_until([&] { return find_retired_store().has_value(); }, 1min));
  machines_[kNode]->kill_process();
  const std::string store = *find_retired_store();
  remove_directory_durably(store);
  start_with_cores(3);
  wait_for_recovery();
  EXPECT_GT(read_metric(kNode, kRebuiltSpans), 0);
  expect_stored_keys(kNode, 1);
}

TEST_F(CoreCountTest, StoreThatIsEmptiedDuringAnInterruptedMoveIsCopiedAgain) {
  simulation_.run_for(5s);
  std::string store;
  const auto find_retired_store = [&] {
    for (const std::string& path : machines_[kNode]->get_disk().list_files()) {
      if (path.starts_with("/data/retired") && path.contains("/core0/")) {
        store = path.substr(0, path.find("/core0/")) + "/core0";
      }
    }
    return !store.empty();
  };
  start_with_cores(3);
  ASSERT_TRUE(simulation_.run_until(find_retired_store, 1min));
  machines_[kNode]->kill_process();
  ASSERT_OK(simulation_.run_task(*machines_[kNode], [&]() -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await sync_directory("/data"));
    CO_RETURN_IF_ERROR(co_await remove_directory_tree(store));
    CO_RETURN_IF_ERROR(co_await create_directories(store));
    co_return co_await sync_directory(get_parent_directory(store));
  }));
  start_with_cores(3);
  wait_for_recovery();
  EXPECT_GT(read_metric(kNode, kRebuiltSpans), 0);
  expect_stored_keys(kNode, 1);
}

TEST_F(CoreCountTest, NewStoreThatIsLostAfterTheImportIsCopiedAgain) {
  simulation_.run_for(5s);
  kill_after_import();
  remove_directory_durably("/data/core1");
  expect_rebuild(3, 1);
}

TEST_F(CoreCountTest, NewLogThatIsLostAfterTheImportIsCopiedAgain) {
  int version = 1;
  for (const uint32_t core_count : {2, 3}) {
    write_all_keys(++version);
    simulation_.run_for(5s);
    kill_after_import();
    remove_directory_durably("/data/core1/log");
    expect_rebuild(core_count, version);
  }
}

TEST_F(CoreCountTest, RetiredLogThatIsLostBeforeTheImportIsCopiedAgain) {
  // The checkpoint of a store that has flushed would reveal the loss, so this creates new stores.
  simulation_.run_for(5s);
  start_with_cores(4);
  wait_for_recovery();
  write_all_keys(2);
  simulation_.run_for(5s);
  start_with_cores(3);
  ASSERT_TRUE(
      simulation_.run_until([&] { return !find_retired_directory("/core1/log/").empty(); }, 1min));
  machines_[kNode]->kill_process();
  remove_directory_durably(find_retired_directory("/core1/log/"));
  expect_rebuild(3, 2);
}

// A change that an earlier release began has no file `core_change` either.
TEST_F(CoreCountTest, RetiredLogThatIsLostWithItsPositionsIsCopiedAgain) {
  simulation_.run_for(5s);
  start_with_cores(4);
  wait_for_recovery();
  write_all_keys(2);
  simulation_.run_for(5s);
  start_with_cores(3);
  ASSERT_TRUE(
      simulation_.run_until([&] { return !find_retired_directory("/core1/log/").empty(); }, 1min));
  machines_[kNode]->kill_process();
  const std::string log_directory = find_retired_directory("/core1/log/");
  remove_directory_durably(log_directory);
  ASSERT_OK(simulation_.run_task(*machines_[kNode], [&]() -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await remove_file("/data/core_change"));
    co_return co_await sync_directory("/data");
  }));
  expect_rebuild(3, 2);
}

TEST_F(CoreCountTest, RemovedGenerationIsCopiedAgain) {
  write_all_keys(2);
  simulation_.run_for(5s);
  start_with_cores(3);
  ASSERT_TRUE(simulation_.run_until(
      [&] { return find_retired_directory("/core1/log/").contains("/retired"); }, 1min));
  machines_[kNode]->kill_process();
  const std::string log_directory = find_retired_directory("/core1/log/");
  remove_directory_durably(log_directory.substr(0, log_directory.find("/core1/")));
  expect_rebuild(3, 2);
}

TEST_F(CoreCountTest, RemovalOfOldStoresAtAnyTimeOfTheMoveLosesNothing) {
  SimulatedDisk& disk = machines_[kNode]->get_disk();
  Random& random = simulation_.get_random();
  for (int version = 2; version < 22; ++version) {
    write_all_keys(version);
    simulation_.run_for(5s);
    const uint32_t core_count = version % 2 == 0 ? 3 : 2;
    start_with_cores(core_count);
    ASSERT_TRUE(simulation_.run_until([&] { return has_retired_files(); }, 1min));
    simulation_.run_for(20us * random.draw_between(0, uint64_t{1} << random.draw_between(4, 11)));
    machines_[kNode]->cut_power();
    std::set<std::string> generations;
    for (const std::string& path : disk.list_files()) {
      if (path.starts_with("/data/retir")) generations.insert(path.substr(0, path.find('/', 6)));
    }
    for (const std::string& generation : generations) remove_directory_durably(generation);
    start_with_cores(core_count);
    ASSERT_NO_FATAL_FAILURE(wait_for_recovery());
    ASSERT_NO_FATAL_FAILURE(expect_stored_keys(kNode, version));
  }
}

TEST_F(CoreCountTest, CrashesAndPowerLossesRecordNoLoss) {
  write_all_keys(2);
  simulation_.run_for(5s);
  simulation_.isolate_machine(*machines_[kNode]);
  Random& random = simulation_.get_random();
  for (int start_count = 0; start_count < 200; ++start_count) {
    start_with_cores(random.draw_between(1, 4));
    simulation_.run_for(100us * random.draw_between(1, uint64_t{1} << random.draw_between(4, 11)));
    if (random.draw_below(2) == 0) machines_[kNode]->kill_process();
  }
  start_with_cores(3);
  simulation_.heal_network();
  wait_for_recovery();
  EXPECT_EQ(read_metric(kNode, kDiskLosses) + read_metric(kNode, kRebuiltSpans), 0);
  expect_stored_keys(kNode, 2);
}

// The new stores have no files yet when they are retired too.
TEST_F(CoreCountTest, SecondChangeBeforeTheNewStoresAreCreatedRecordsNoLoss) {
  simulation_.run_for(5s);
  const auto has_new_layout = [&] {
    const std::vector<std::string> paths = machines_[kNode]->get_disk().list_files();
    const auto is_retired = [](const std::string& path) { return path.contains("/retired"); };
    return std::ranges::any_of(paths, is_retired) &&
           std::ranges::count(paths, "/data/sharding") != 0;
  };
  start_with_cores(3);
  ASSERT_TRUE(simulation_.run_until(has_new_layout, 1min));
  machines_[kNode]->kill_process();
  start_with_cores(4);
  wait_for_recovery();
  EXPECT_EQ(read_metric(kNode, kDiskLosses) + read_metric(kNode, kRebuiltSpans), 0);
  expect_stored_keys(kNode, 1);
}

TEST_F(CoreCountTest, OldDiskIsStillDetected) {
  SimulatedDisk& disk = machines_[kNode]->get_disk();
  const SimulatedDisk::Snapshot old_disk = disk.take_snapshot();
  write_all_keys(2);
  simulation_.run_for(10s);
  machines_[kNode]->cut_power();
  disk.restore_snapshot(old_disk);
  start_with_cores(3);
  wait_for_recovery();
  EXPECT_EQ(read_metric(kNode, kDiskLosses), 1);
  expect_stored_keys(kNode, 2);
}

TEST_F(CoreCountTest, MoveWithoutSpaceIsRefusedBeforeAnythingChanges) {
  simulation_.run_for(5s);
  SimulatedDisk& disk = machines_[kNode]->get_disk();
  disk.get_options().capacity_bytes = disk.get_used_bytes() + 64_KiB;
  machines_[kNode]->cut_power();
  const Result<> retired = simulation_.run_task(*machines_[kNode], []() -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(server::ShardingLayout layout,
                        co_await server::read_sharding_layout("/data"));
    layout.core_count = 3;
    co_return co_await server::retire_outdated_stores("/data", layout);
  });
  EXPECT_EQ(get_error_code(retired), ErrorCode::disk_full);
  ASSERT_FALSE(has_retired_files());
  start_with_cores(2);
  wait_for_recovery();
  expect_stored_keys(kNode, 1);
}

}  // namespace
}  // namespace widecore::replication
