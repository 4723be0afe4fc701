// Random absences, restarts and rollbacks in two datacenters, which the simulation's seeds lack.

#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

constexpr size_t kEastNodeCount = 4;
constexpr size_t kNodeCount = 7;
constexpr int kStepCount = 14;
constexpr int kWritesPerStep = 6;

// Each datacenter has three replicas. Only one node's disk is rolled back, so each write keeps a
// copy. The parameter seeds the schedule.
class DatacenterRollbackTest : public SafetyFixture, public testing::WithParamInterface<int> {
 protected:
  struct Write {
    std::string key;
    std::vector<size_t> replicas;  // Those of which a majority has acknowledged it.
  };

  size_t draw_node() { return random_.draw_below(kNodeCount); }
  void stop_process(size_t index) {
    random_.draw_bool(0.3) ? machines_[index]->kill_process() : machines_[index]->cut_power();
  }

  void end_absences() {
    simulation_.heal_network();
    for (size_t index = 0; index < kNodeCount; ++index) {
      if (!machines_[index]->is_running()) start_node(index);
    }
  }
  void begin_absence(size_t index) {
    if (random_.draw_bool(0.4)) return stop_process(index);
    simulation_.isolate_machine(*machines_[index]);
    for (const SimulatedMachine* peer : machines_) {
      simulation_.reset_connections(*machines_[index], *peer);
    }
  }

  void write_new_key() {
    const size_t coordinator = random_.draw_bool(0.5) ? restored_node_ : draw_node();
    if (!is_serving(coordinator)) return;
    const bool is_local = random_.draw_bool(0.7);
    const int key = next_key_++;
    if (!write_partition(coordinator, key, make_partition(key, 1),
                         is_local ? ConsistencyLevel::local_quorum : ConsistencyLevel::quorum)) {
      return;
    }
    Write& write = writes_.emplace_back(std::to_string(key), replicas_by_key_[key]);
    std::erase_if(write.replicas, [&](size_t index) {
      return is_local && locations_[index] != locations_[coordinator];
    });
  }

  bool serves_without_key(size_t index, const std::string& key) {
    const Token token = compute_token(key);
    const auto is_served = [&] {
      return is_serving(index) &&
             first_cores_[index]->recovery_gate->can_serve_reads(table_id_, token, token);
    };
    return is_served() && parse_partition(read_from_store(index, key)).is_empty() && is_served();
  }
  void expect_no_stale_quorum() {
    for (const Write& write : writes_) {
      const size_t stale_count = std::ranges::count_if(
          write.replicas, [&](size_t index) { return serves_without_key(index, write.key); });
      ASSERT_LE(2 * stale_count, write.replicas.size()) << "key " << write.key;
    }
  }

  Random random_{static_cast<uint64_t>(GetParam())};
  const size_t restored_node_ = draw_node();
  std::map<int, std::vector<size_t>> replicas_by_key_;
  std::vector<Write> writes_;
  int next_key_ = 0;
};

TEST_P(DatacenterRollbackTest, NoQuorumOfServingReplicasLacksAnAcknowledgedWrite) {
  start_datacenters(kEastNodeCount, kNodeCount - kEastNodeCount, make_settings(3, 3));
  for (int key = 0; key < kStepCount * kWritesPerStep; ++key) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      if (is_replica(index, std::to_string(key))) replicas_by_key_[key].push_back(index);
    }
  }
  std::vector<SimulatedDisk::Snapshot> copies;
  for (int step = 0; step < kStepCount; ++step) {
    end_absences();
    for (int64_t count = random_.draw_between(0, 2); count > 0; --count) begin_absence(draw_node());
    // The longest absence leads to a suspension.
    simulation_.run_for(std::array{2s, 7s, 7s, 25s}[random_.draw_below(4)]);
    ASSERT_NO_FATAL_FAILURE(expect_no_stale_quorum());
    copies.push_back(machines_[restored_node_]->get_disk().take_snapshot());
    for (int count = 0; count < kWritesPerStep; ++count) write_new_key();
    if (random_.draw_bool(0.5)) continue;
    const size_t age = random_.draw_below(std::min<size_t>(copies.size(), 3));
    restore_disk(restored_node_, copies[copies.size() - 1 - age], random_.draw_bool(0.2));
  }
  end_absences();
  for (size_t index = 0; index < kNodeCount; ++index) {
    ASSERT_NO_FATAL_FAILURE(wait_for_recovery(index));
  }
  EXPECT_FALSE(writes_.empty());
  expect_no_stale_quorum();
}

INSTANTIATE_TEST_SUITE_P(Seeds, DatacenterRollbackTest, testing::Range(1, 61));

}  // namespace
}  // namespace widecore::replication
