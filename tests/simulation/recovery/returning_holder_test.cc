#include <gmock/gmock.h>

#include "replication/coordinator.h"
#include "runtime/unix_time.h"
#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

enum class Absence : uint8_t { partition, pause, restart };

constexpr size_t kHolder = 0;
constexpr size_t kRolledBack = 1;
constexpr size_t kLagging = 2;
constexpr int kWrittenKeyCount = 24;

// Two nodes acknowledge version 2 of each key. One is then rolled back while the other, the holder,
// is unreachable, and serves version 1 at the operator's command. The parameters are how the holder
// is absent, whether it has observed the lost writes, and whether reads miss the caches.
class ReturningHolderTest : public SafetyFixture,
                            public testing::WithParamInterface<std::tuple<Absence, bool, bool>> {
 protected:
  void SetUp() override {
    const auto [absence, are_writes_observed, are_caches_cold] = GetParam();
    start_cluster({2, 1, 2});
    write_keys(1);
    simulation_.run_for(5s);
    const auto old_disk = machines_[kRolledBack]->get_disk().take_snapshot();
    machines_[kLagging]->cut_power();
    write_keys(2);
    simulation_.run_for(are_writes_observed ? 3s : 20ms);
    if (are_caches_cold) compact_node(kHolder);

    simulation_.isolate_machine(*machines_[kHolder]);
    if (absence == Absence::pause) machines_[kHolder]->pause_process();
    if (absence == Absence::restart) machines_[kHolder]->cut_power();
    restore_disk(kRolledBack, old_disk, /*keeps_position_file=*/false);
    start_node(kRolledBack);
    start_node(kLagging);
    simulation_.run_for(10s);
    for (const size_t index : {kRolledBack, kLagging}) {
      ASSERT_FALSE(has_recovered(index));
      accept_data_loss(index);
    }
    for (int key = 0; key < kWrittenKeyCount && !are_caches_cold; ++key) {
      ASSERT_EQ(read_partition(kRolledBack, key, ConsistencyLevel::quorum), make_partition(key, 1));
    }
    ASSERT_TRUE(has_recovered(kRolledBack));
  }

  void write_keys(int version) {
    for (int key = 0; key < kWrittenKeyCount; ++key) {
      ASSERT_OK(write_partition(key % 2, key, make_partition(key, version)));
    }
  }

  void end_absence() {
    if (std::get<Absence>(GetParam()) == Absence::pause) machines_[kHolder]->resume_process();
    if (std::get<Absence>(GetParam()) == Absence::restart) start_node(kHolder);
  }

  // A node that has noticed its loss copies from all other replicas, so reads may fail until then.
  void expect_only_new_version(const std::vector<size_t>& coordinators) {
    read_repeatedly(coordinators, 1500ms, 5ms);
    if (!machines_[kLagging]->is_running()) start_node(kLagging);
    read_repeatedly(coordinators, 5s, 100ms);
    simulation_.run_for(2s);
    EXPECT_EQ(stale_count_, 0);
    EXPECT_GT(success_count_, 0);
  }

 private:
  void read_repeatedly(const std::vector<size_t>& coordinators, Duration duration,
                       Duration period) {
    for (Duration elapsed{}; elapsed < duration; elapsed += period) {
      for (const size_t index : coordinators) {
        if (!is_serving(index)) continue;
        machines_[index]->spawn_task([this, index] { return read_all_keys(index); });
      }
      confirm_disks_beside_restored_ones();
      simulation_.run_for(period);
    }
  }

  // Looks all keys up at once, and scans the first ones.
  Task<> read_all_keys(size_t index) {
    server::CoreServices& node = nodes_[index]->get_services();
    const auto map = node.cluster->get_metadata()->find_replica_map("ks");
    const RequestOptions options{.consistency = ConsistencyLevel::quorum,
                                 .deadline = get_monotonic_time() + 1s,
                                 .creation_time = get_wall_seconds()};
    const auto read_key = [&](int key) -> Task<> {
      const std::string bytes = std::to_string(key);
      const ReadCommand command{.key = {table_id_, compute_token(bytes), bytes}};
      const Result<ReadResult> result = co_await node.coordinator->read(*map, command, options);
      if (result) record_result(key, *result);
    };
    WaitGroup reads;
    for (int key = 0; key < kWrittenKeyCount; ++key) reads.spawn(read_key(key));
    const ScanCommand command{.table_id = table_id_, .row_limit = 4};
    if (const Result<ScanResult> scan = co_await node.coordinator->scan(*map, command, options)) {
      for (const ScannedPartition& partition : scan->partitions) {
        record_result(std::stoi(partition.key), partition.result);
      }
    }
    co_await reads.wait();
  }

  void record_result(int key, const ReadResult& result) {
    ++(result.partition.view() == make_partition(key, 2) ? success_count_ : stale_count_);
  }

  int success_count_ = 0;
  int stale_count_ = 0;
};

TEST_P(ReturningHolderTest, QuorumWithTheHolderReturnsTheWrite) {
  machines_[kLagging]->cut_power();
  simulation_.heal_network();
  end_absence();
  expect_only_new_version({kHolder, kRolledBack});
}

// The other two replicas would answer a hedge before the holder's own disk.
TEST_P(ReturningHolderTest, HolderDoesNotLeaveItsReadsToTheOtherReplicas) {
  DiskOptions& disk = machines_[kHolder]->get_disk().get_options();
  disk.min_latency = disk.max_latency = 5ms;
  simulation_.heal_network();
  end_absence();
  expect_only_new_version({kHolder});
}

// The holder's watermarks claim that the rolled-back node has the writes.
TEST_P(ReturningHolderTest, ReplicaThatGetsTheWriteFromTheHolderReturnsIt) {
  simulation_.heal_network();
  simulation_.partition_machines(*machines_[kHolder], *machines_[kRolledBack]);
  end_absence();
  simulation_.run_for(20s);
  for (int key = 0; key < kWrittenKeyCount; ++key) {
    ASSERT_EQ(read_from_store(kLagging, std::to_string(key)), make_partition(key, 2));
  }
  expect_only_new_version({kRolledBack, kLagging});
}

INSTANTIATE_TEST_SUITE_P(, ReturningHolderTest,
                         testing::Combine(testing::Values(Absence::partition, Absence::pause,
                                                          Absence::restart),
                                          testing::Bool(), testing::Bool()));

}  // namespace
}  // namespace widecore::replication
