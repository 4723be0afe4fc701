#include "simulation/fixtures/topology_fixture.h"

namespace widecore::replication {
namespace {

// The parameters are the directory whose files are lost, and the core count of the next start.
class MissingStoreTest : public TopologyFixture,
                         public testing::WithParamInterface<std::tuple<std::string, uint32_t>> {};

TEST_P(MissingStoreTest, ImportedFilesAreCopiedAgain) {
  constexpr size_t kNode = 2;
  const auto restart_with_cores = [&](uint32_t core_count) {
    machines_[kNode]->set_core_count(core_count);
    start_node(kNode);
    ASSERT_TRUE(simulation_.run_until([&] { return has_recovered(kNode); }, 1min));
  };
  start_cluster({1, 1, 1});
  write_all_keys(1);
  simulation_.run_for(20s);
  compact_node(kNode);
  machines_[kNode]->cut_power();
  restart_with_cores(2);
  simulation_.run_for(5s);

  const auto& [directory, core_count] = GetParam();
  machines_[kNode]->cut_power();
  SimulatedDisk& disk = machines_[kNode]->get_disk();
  for (const std::string& path : disk.list_files(directory)) disk.remove_file(path);
  restart_with_cores(core_count);
  expect_stored_keys(kNode, 1);
}

INSTANTIATE_TEST_SUITE_P(, MissingStoreTest,
                         testing::Combine(testing::Values("/data/core0/sstables", "/data/core0"),
                                          testing::Values(2, 3)));

}  // namespace
}  // namespace widecore::replication
