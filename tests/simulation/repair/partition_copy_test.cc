#include <gmock/gmock.h>

#include "convergence/repair/repair_service.h"
#include "model/merge.h"
#include "replication/coordinator.h"
#include "simulation/fixtures/repair_fixture.h"
#include "storage/lsm/lsm_tree.h"

namespace widecore::replication {
namespace {

using convergence::RepairSummary;
using server::CoreServices;
using storage::Change;

constexpr Bytes kKey = "key";
// The partition has 1.6 MB, which is 100 chunks.
constexpr int kBatchCount = 200;

// A batch writes one row in the first half of the partition and one in the second.
ByteBuffer encode_batch(int batch_index, Timestamp timestamp) {
  std::vector<Change> changes;
  for (const uint8_t group : {0, 1}) {
    changes.push_back({.position = storage::make_row_position(group, batch_index),
                       .liveness = {timestamp},
                       .value = std::string(4_KiB, 'v')});
  }
  return storage::encode_changes(changes);
}

bool has_only_whole_batches(Bytes partition) {
  std::array<std::map<Bytes, Timestamp>, 2> halves;
  const std::string prefix = storage::make_group_prefix(0);
  for (EntryCursor entry(parse_partition(partition).entries); entry.is_valid(); entry.advance()) {
    Cell cell;
    entry.get_row().get_cells().read_next(cell);
    const Bytes position = entry.get_position();
    halves[position.starts_with(prefix) ? 0 : 1][position.substr(prefix.size())] =
        cell.liveness.timestamp;
  }
  return halves[0] == halves[1];
}

// Each node reads its replica continuously, with and without the row cache.
class PartitionCopyTest : public RepairFixture {
 protected:
  void SetUp() override {
    start_cluster({1, 1, 1});
    for (size_t index = 0; index < nodes_.size(); ++index) {
      write_batches(index, kBatchCount, 1);
      start_reads(index);
    }
  }
  void TearDown() override {
    EXPECT_GT(read_count_, 0);
    EXPECT_EQ(partial_read_count_, 0);
  }

  void write_batches(size_t index, int batch_count, Timestamp timestamp) {
    for (int batch_index = 0; batch_index < batch_count; ++batch_index) {
      write_to_store(index, kKey, encode_batch(batch_index, timestamp));
    }
  }
  PartitionKey get_key() const { return {table_id_, compute_token(kKey), kKey}; }

  void start_reads(size_t index) {
    machines_[index]->spawn_task([this, index] { return read_repeatedly(index); });
  }
  Task<> read_repeatedly(size_t index) {
    storage::Store& store = *nodes_[index]->get_services().store;
    for (bool bypass_cache = false;; bypass_cache = !bypass_cache) {
      const ReadCommand command{
          .key = get_key(), .byte_limit = UINT32_MAX, .bypass_cache = bypass_cache};
      ReadResult result;
      CO_ASSERT_OK(co_await store.read_partition(command, result));
      ++read_count_;
      partial_read_count_ += !has_only_whole_batches(result.partition);
      // Reads are rare between copies, to save the test's time.
      co_await sleep_for(1ms);
      for (int count = 0; count < 200 && !is_copying_; ++count) co_await sleep_for(1ms);
    }
  }

  // Node 0 starts to pull from node 1.
  void start_pull() {
    const NodeId source = get_node_id(1);
    outcome_.reset();
    is_copying_ = true;
    machines_[0]->spawn_task([this, source] { return pull_from_node(source); });
  }
  Task<> pull_from_node(NodeId source) {
    outcome_ = co_await nodes_[0]->get_services().repair->pull_from_peer(source);
    is_copying_ = false;
  }
  Result<RepairSummary> wait_for_pull() {
    EXPECT_TRUE(simulation_.run_until([&] { return outcome_.has_value(); }, 5min));
    return outcome_.value();
  }
  // Returns once node 0 has received `byte_count` further bytes.
  void wait_for_transfer(double byte_count) {
    const double end_bytes = get_transferred_bytes(0) + byte_count;
    while (get_transferred_bytes(0) < end_bytes && !outcome_) simulation_.run_for(100us);
    ASSERT_FALSE(outcome_);
  }
  double get_transferred_bytes(std::optional<size_t> index) {
    return read_metric(index, "widecore_repair_transferred_bytes_total");
  }

  bool has_marks() { return read_metric({}, "widecore_catch_up_peers_needing_repair") != 0; }
  // A tracked read treats replicas without marks or pending writes as identical.
  void expect_convergence() {
    for (int attempt = 0; attempt < 600 && has_marks(); ++attempt) simulation_.run_for(100ms);
    EXPECT_FALSE(has_marks());
    const std::string expected = read_from_store(1, kKey);
    for (const size_t index : {0, 2})
      EXPECT_TRUE(read_from_store(index, kKey) == expected) << index;
  }

  std::optional<Result<RepairSummary>> outcome_;
  bool is_copying_ = false;
  int read_count_ = 0;
  int partial_read_count_ = 0;
};

// The parameter is the number of batches that only node 1 has. The smaller difference is logged,
// and the larger one is staged as an SSTable.
class PartitionDifferenceTest : public PartitionCopyTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    PartitionCopyTest::SetUp();
    write_batches(1, GetParam(), 2);
  }
};

TEST_P(PartitionDifferenceTest, RepairOfAllReplicasShowsOnlyWholeBatches) {
  is_copying_ = true;
  ASSERT_OK(run_on_node(0, 0, [](CoreServices& node) {
    return node.repair->synchronize_replicas(convergence::RepairMode::repair, {});
  }));
  is_copying_ = false;
  for (const size_t index : {0, 2}) {
    EXPECT_TRUE(read_from_store(index, kKey) == read_from_store(1, kKey)) << index;
    EXPECT_EQ(read_metric(index, "widecore_repair_staged_sstables_total"),
              GetParam() == kBatchCount ? 1 : 0);
  }
  expect_convergence();
  // Hashes do not tell which version is newer. So if node 0 already has the new rows when it pulls
  // from node 2, it also receives their old versions.
  const auto replica_map = get_metadata()->find_replica_map("ks");
  const std::span<const NodeId> replicas = replica_map->get_replicas(compute_token(kKey));
  const bool receives_old_versions =
      std::ranges::find(replicas, get_node_id(1)) < std::ranges::find(replicas, get_node_id(2));
  const double expected_bytes = GetParam() * 8_KiB * (receives_old_versions ? 3 : 2);
  EXPECT_GE(get_transferred_bytes({}), expected_bytes);
  EXPECT_LT(get_transferred_bytes({}), expected_bytes * 1.2);
}

TEST_P(PartitionDifferenceTest, RepairOfAPairReachesTheThirdReplicaWithoutOtherPartitions) {
  write_to_store(0, "other", encode_batch(0, 1));
  write_to_store(1, "other", encode_batch(0, 1));
  const NodeId peer = get_node_id(0);
  is_copying_ = true;
  ASSERT_OK(
      run_on_node(1, 0, [&](CoreServices& node) { return node.repair->repair_with_peer(peer); }));
  EXPECT_TRUE(read_from_store(0, kKey) == read_from_store(1, kKey));
  expect_convergence();
  EXPECT_TRUE(parse_partition(read_from_store(2, "other")).is_empty());
}

TEST_P(PartitionDifferenceTest, PullUnderWritesShowsOnlyWholeBatches) {
  start_pull();
  for (Timestamp timestamp = 3; !outcome_; ++timestamp) write_batches(1, 1, timestamp);
  ASSERT_OK(*outcome_);
  EXPECT_TRUE(has_only_whole_batches(read_from_store(0, kKey)));
}

TEST_P(PartitionDifferenceTest, CopyReachesAReplicaThatWasDownAlsoAfterARestart) {
  machines_[2]->cut_power();
  start_pull();
  ASSERT_OK(wait_for_pull());
  machines_[0]->cut_power();
  start_node(2);
  restart_node(0);
  expect_convergence();
}

TEST_P(PartitionDifferenceTest, RollbackDirectlyAfterACopyIsRepaired) {
  simulation_.run_for(3s);
  const SimulatedDisk::Snapshot image = machines_[0]->get_disk().take_snapshot();
  start_pull();
  ASSERT_OK(wait_for_pull());
  machines_[0]->cut_power();
  machines_[0]->get_disk().restore_snapshot(image);
  restart_node(0);
  expect_convergence();
}

TEST_P(PartitionDifferenceTest, RollbackLongAfterACopyIsDetected) {
  simulation_.run_for(3s);
  const SimulatedDisk::Snapshot image = machines_[0]->get_disk().take_snapshot();
  start_pull();
  ASSERT_OK(wait_for_pull());
  expect_convergence();
  simulation_.run_for(5s);
  machines_[0]->cut_power();
  machines_[0]->get_disk().restore_snapshot(image);
  restart_node(0);
  expect_convergence();
}

INSTANTIATE_TEST_SUITE_P(BatchCounts, PartitionDifferenceTest, testing::Values(5, kBatchCount));

// A difference against node 0 lacks the first row of the batch, which node 0 has overwritten.
TEST_F(PartitionCopyTest, DifferenceIsNotReplayedToTheThirdReplica) {
  const auto encode_rows = [](std::initializer_list<uint8_t> groups, Timestamp timestamp) {
    std::vector<Change> changes;
    for (const uint8_t group : groups) {
      changes.push_back({.position = storage::make_row_position(group, 0),
                         .liveness = {timestamp},
                         .value = fmt::format("group {} at {}", group, timestamp)});
    }
    return storage::encode_changes(changes);
  };
  for (size_t index = 0; index < nodes_.size(); ++index) {
    for (int row = 1; row < 50; ++row) write_to_store(index, "other", encode_batch(row, 1));
  }
  write_to_store(1, "other", encode_rows({0, 1}, 2));
  write_to_store(0, "other", encode_rows({0}, 3));
  start_pull();
  std::string rows;
  for (int attempt = 0; attempt < 5000 && !rows.contains("group 1 at 2"); ++attempt) {
    simulation_.run_for(1ms);
    rows = read_from_store(2, "other");
  }
  EXPECT_TRUE(rows.contains("group 1 at 2"));
  EXPECT_TRUE(rows.contains("group 0 at 3"));
}

TEST_F(PartitionCopyTest, PowerLossDuringACopyLeavesAllOfItOrNothing) {
  Timestamp timestamp = 1;
  std::set<bool> installation_outcomes;
  // The delays span the last chunks, the sync of the file and the manifest commit.
  for (const Duration delay : {0ms, 2ms, 4ms, 6ms, 8ms, 12ms, 100ms}) {
    const std::string previous = read_from_store(0, kKey);
    write_batches(1, kBatchCount, ++timestamp);
    start_pull();
    wait_for_transfer((kBatchCount - 4) * 8_KiB);
    simulation_.run_for(delay);
    is_copying_ = false;
    // The isolation keeps the peers from repairing the node before it is read.
    simulation_.isolate_machine(*machines_[0]);
    machines_[0]->cut_power();
    start_node(0);
    ASSERT_TRUE(simulation_.run_until(
        [&] { return nodes_[0] != nullptr && first_cores_[0]->store != nullptr; }, 1min));
    const std::string recovered = read_from_store(0, kKey);
    const bool is_installed = recovered == read_from_store(1, kKey);
    EXPECT_TRUE(is_installed || recovered == previous);
    installation_outcomes.insert(is_installed);
    simulation_.heal_network();
    restart_node(0);
    start_pull();
    ASSERT_OK(wait_for_pull());
    expect_convergence();
  }
  EXPECT_THAT(installation_outcomes, testing::ElementsAre(false, true));

  ASSERT_OK(run_on_node(0, 0, [](CoreServices& node) { return node.store->compact_sstables(); }));
  simulation_.run_for(1s);
  run_on_node(0, 0, [](CoreServices& node) { return node.store->get_tree().remove_free_files(); });
  const auto is_sstable = [](const std::string& path) { return path.ends_with(".sst"); };
  EXPECT_EQ(std::ranges::count_if(machines_[0]->get_disk().list_files(), is_sstable), 1);
}

TEST_F(PartitionCopyTest, CrashOfTheSourceInstallsNothing) {
  const std::string previous = read_from_store(0, kKey);
  write_batches(1, kBatchCount, 2);
  start_pull();
  wait_for_transfer(kBatchCount * 4_KiB);
  is_copying_ = false;
  machines_[1]->kill_process();
  EXPECT_FALSE(wait_for_pull());
  EXPECT_TRUE(read_from_store(0, kKey) == previous);
}

// The first half of the difference omits rows that node 0 then no longer has.
TEST_F(PartitionCopyTest, DiscardDuringACopyRestartsIt) {
  for (int batch_index = 0; batch_index < kBatchCount; batch_index += 2) {
    write_to_store(1, kKey, encode_batch(batch_index, 2));
  }
  start_pull();
  wait_for_transfer(kBatchCount * 1_KiB);
  ASSERT_OK(run_on_node(0, 0, [](CoreServices& node) { return node.store->discard_span(); }));
  ASSERT_OK(wait_for_pull());
  EXPECT_TRUE(read_from_store(0, kKey) == read_from_store(1, kKey));
}

TEST_F(PartitionCopyTest, PurgeFenceDuringACopyRestartsIt) {
  struct EpochFence : PurgeHooks {
    PurgeEpoch get_purge_epoch(TableId, Token) const override { return epoch; }
    Result<> admit_mutation(const PartitionKey&, const MutationStamp& stamp) const override {
      if (stamp.purge_epoch == epoch) return {};
      ++refusal_count;
      return make_error(ErrorCode::conflict, "purge epoch {} is fenced", stamp.purge_epoch);
    }
    PurgeEpoch epoch;
    mutable int refusal_count = 0;
  } fence;
  run_on_node(0, 0, [&](CoreServices& node) { node.coordinator->set_purge_hooks(fence); });
  write_batches(1, kBatchCount, 2);
  start_pull();
  wait_for_transfer(kBatchCount * 4_KiB);
  ++fence.epoch;
  ASSERT_OK(wait_for_pull());
  EXPECT_EQ(fence.refusal_count, 1);
  EXPECT_TRUE(read_from_store(0, kKey) == read_from_store(1, kKey));
}

TEST_F(PartitionCopyTest, CopyMayLastLongerThanARequestTimeout) {
  write_batches(1, kBatchCount, 2);
  simulation_.set_link_delay(*machines_[1], *machines_[0], 100ms);
  const NodeId peer = get_node_id(0);
  const Token token = compute_token(kKey);
  const Duration start_time = simulation_.get_elapsed_time();
  ASSERT_OK(run_on_node(1, 0, [&](CoreServices& node) {
    return node.repair->repair_with_peer(peer, {.span = {token, token}});
  }));
  EXPECT_GT(simulation_.get_elapsed_time() - start_time,
            2 * convergence::RepairOptions().request_timeout);
  EXPECT_TRUE(read_from_store(0, kKey) == read_from_store(1, kKey));
}

}  // namespace
}  // namespace widecore::replication
