#include "simulation/fixtures/topology_fixture.h"

namespace widecore::replication {
namespace {

constexpr std::string_view kReceivedBytes = "widecore_streaming_received_bytes_total";
constexpr std::string_view kStoredRowBytes = "widecore_repair_stored_bytes_total";

// The parameter is the core count of the node that copies; the sources have two cores.
class StreamingTest : public TopologyFixture, public testing::WithParamInterface<uint32_t> {
 protected:
  // Version 1 is in the base runs, and version 2 partly in upper runs and partly in memtables.
  void SetUp() override {
    start_cluster({2, 2, 2});
    write_all_keys(1);
    for (size_t index = 0; index < nodes_.size(); ++index) compact_node(index);
    write_all_keys(2);
    simulation_.run_for(5s);
  }

  // The node keeps its metadata, and so its vote.
  void start_with_empty_stores(size_t index) {
    if (machines_[index]->is_running()) machines_[index]->cut_power();
    SimulatedDisk& disk = machines_[index]->get_disk();
    for (const std::string& path : disk.list_files()) {
      if (path.starts_with("/data/core")) disk.remove_file(path);
    }
    machines_[index]->set_core_count(GetParam());
    start_node(index);
  }
};

TEST_P(StreamingTest, EmptyStoresAreRebuiltFromTheFilesOfOneReplica) {
  start_with_empty_stores(2);
  ASSERT_TRUE(simulation_.run_until([&] { return has_recovered(2); }, 1min));
  EXPECT_GT(read_metric(2, kReceivedBytes), kKeyCount * 2_KiB);
  EXPECT_LT(read_metric(2, kStoredRowBytes), kKeyCount * 2_KiB / 4);
  restart_node(2);
  expect_stored_keys(2, 2);
}

TEST_P(StreamingTest, RowsThatOnlyTheFileSourceHadReachTheOtherReplica) {
  simulation_.partition_machines(*machines_[0], *machines_[1]);
  machines_[2]->cut_power();
  for (int key = 0; key < kKeyCount; ++key) {
    ASSERT_OK(write_partition(0, key, make_partition(key, 3), ConsistencyLevel::one));
  }
  start_with_empty_stores(2);
  ASSERT_TRUE(simulation_.run_until([&] { return has_recovered(2); }, 1min));
  simulation_.run_for(20s);
  expect_stored_keys(1, 3);
}

TEST_P(StreamingTest, WritesThatTheFileSourceLacksAreCopiedFromTheOtherReplica) {
  simulation_.isolate_machine(*machines_[1]);
  write_all_keys(3);
  simulation_.run_for(10s);  // After this time, node 0 does not replay the writes to node 2.
  machines_[2]->cut_power();
  simulation_.heal_network();
  simulation_.partition_machines(*machines_[0], *machines_[1]);
  start_with_empty_stores(2);
  ASSERT_TRUE(simulation_.run_until([&] { return has_recovered(2); }, 1min));
  simulation_.isolate_machine(*machines_[2]);  // From a later repair.
  EXPECT_GT(read_metric(2, kReceivedBytes), 0);
  expect_stored_keys(2, 3);
}

TEST_P(StreamingTest, SourcesLimitTheirRateWhileTheyServeLookups) {
  configuration_.streaming_bytes_per_second = {64_KiB};
  for (const size_t source : {0, 1}) {
    compact_node(source);
    restart_node(source);
  }
  start_with_empty_stores(2);
  const Duration start_time = simulation_.get_elapsed_time();
  for (int key = 0; !has_recovered(2); key = (key + 1) % kKeyCount) {
    ASSERT_LT(simulation_.get_elapsed_time() - start_time, 1min);
    for (const size_t source : {0, 1}) read_from_store(source, std::to_string(key));
    simulation_.run_for(5ms);
  }
  // Four cores send 1.2 MiB.
  EXPECT_GT(simulation_.get_elapsed_time() - start_time, 2s);
  expect_stored_keys(2, 2);
}

TEST_P(StreamingTest, ReadsThroughTheCopyingNodeUseTheStorageOfOneReplica) {
  machines_[2]->get_disk().get_options().max_latency = 20ms;
  start_with_empty_stores(2);
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(2); }, 1min));
  constexpr int kReadCount = 100;
  for (int key = 0; key < kReadCount; ++key) {
    ASSERT_TRUE(read_partition(2, key, ConsistencyLevel::quorum).value() == make_partition(key, 2));
  }
  ASSERT_FALSE(has_recovered(2));
  EXPECT_LT(read_metric({}, "widecore_coordinator_reads_total", {{"protocol", "classic"}}),
            kReadCount / 4);
}

TEST_P(StreamingTest, CorruptBlockOfASourceIsNotCopied) {
  for (const std::string& path : machines_[1]->get_disk().list_files()) {
    if (path.ends_with(".sst")) machines_[1]->get_disk().corrupt_byte(path, 10);
  }
  const size_t joining = add_node(GetParam());
  ASSERT_TRUE(simulation_.run_until([&] { return has_recovered(joining); }, 1min));
  expect_stored_keys(joining, 2);
  EXPECT_EQ(read_metric(joining, "widecore_lsm_corruptions_total"), 0);
}

TEST_P(StreamingTest, CopySurvivesPowerLossesOfBothSides) {
  const size_t joining = add_node(GetParam());
  for (const size_t victim : {joining, size_t{1}, joining}) {
    while (read_metric(joining, kReceivedBytes) == 0 && !is_serving(joining)) {
      simulation_.run_for(1ms);
    }
    machines_[victim]->cut_power();
    start_node(victim);
  }
  ASSERT_TRUE(simulation_.run_until([&] { return has_recovered(joining); }, 1min));
  expect_stored_keys(joining, 2);
}

TEST_P(StreamingTest, CompressedFilesAreStreamed) {
  const NameMap<OptionValue> options = {
      {"compression", NameMap<std::string>{{"class", "ZstdCompressor"}}}};
  ASSERT_OK(run_on_node(0, 0, [&](server::CoreServices& node) {
    return node.cluster->change_schema({AlterTable{.target = {"ks", "rows"}, .options = options}});
  }));
  // Only a span with enough stored bytes is streamed as files.
  std::map<std::string, std::string> partitions;
  for (int key = 0; key < kKeyCount; ++key) {
    std::string value(8_KiB, ' ');
    std::generate_n(value.begin(), 3_KiB, std::ref(simulation_.get_random()));
    const ByteBuffer partition = storage::encode_changes(
        {{.position = storage::make_row_position(0, 0), .liveness = {1}, .value = value}});
    const std::string name = fmt::format("compressed-{}", key);
    for (size_t index = 0; index < 2; ++index) write_to_store(index, name, partition);
    partitions[name] = partition.view();
  }
  for (size_t index = 0; index < 2; ++index) compact_node(index);
  start_with_empty_stores(2);
  ASSERT_TRUE(simulation_.run_until([&] { return has_recovered(2); }, 1min));
  EXPECT_GT(read_metric(2, kReceivedBytes), kKeyCount * 3_KiB);
  EXPECT_LT(read_metric(2, kReceivedBytes), kKeyCount * 4_KiB);
  restart_node(2);
  expect_stored_keys(2, 2);
  for (const auto& [name, partition] : partitions)
    EXPECT_TRUE(read_from_store(2, name) == partition);
}

INSTANTIATE_TEST_SUITE_P(CoreCounts, StreamingTest, testing::Values(2, 3));

}  // namespace
}  // namespace widecore::replication
