#include "replication/catch_up/catch_up_service.h"
#include "replication/coordinator.h"
#include "runtime/unix_time.h"
#include "simulation/fixtures/repair_fixture.h"

namespace widecore::replication {
namespace {

constexpr Duration kWriteInterval = 300us;  // On each of three nodes: 10,000 writes/s.
constexpr Duration kMaxStall = 100ms;

// Reads of all partitions that were written after a cursor are digest reads, so the cursors between
// the two healthy replicas must keep up with their logs, whatever happens to the third.
class SurvivorCursorTest : public RepairFixture {
 protected:
  void SetUp() override {
    start_cluster({1, 1, 1});
    node_ids_ = {get_node_id(0), get_node_id(1)};
    // A peer counts as healthy some seconds after its first write.
    run_on_node(0, 0, [&](server::CoreServices& node) { return write_key(node, "first"); });
    simulation_.run_for(5s);
    for (const size_t index : {0, 1, 2}) {
      machines_[index]->spawn_task([this, index] { return write_continually(index); });
    }
    simulation_.run_for(500ms);
  }

  Task<> write_continually(size_t index) {
    while (true) {
      spawn(write_key(*first_cores_[index], std::to_string(++write_count_)));
      co_await sleep_for(kWriteInterval);
    }
  }
  Task<> write_key(const server::CoreServices& node, std::string key) {
    const auto replica_map = node.cluster->get_metadata()->find_replica_map("ks");
    std::ignore = co_await node.coordinator->write(
        *replica_map, {{table_id_, compute_token(key), key}, row_},
        {.deadline = get_monotonic_time() + 1s, .creation_time = get_wall_seconds()});
  }

  // Returns the longest time for which the cursor of one survivor for the other stood still.
  Duration measure_max_stall(Duration duration) {
    Duration max_stall{};
    std::array<LogSequence, 2> cursors{};
    std::array<Duration, 2> progress_times{};
    for (Duration elapsed{}; elapsed < duration; elapsed += 5ms) {
      simulation_.run_for(5ms);
      for (const size_t index : {0, 1}) {
        const LogSequence cursor =
            first_cores_[index]->coordinator->get_catch_up().get_cursor(node_ids_[1 - index]);
        if (std::exchange(cursors[index], cursor) != cursor) progress_times[index] = elapsed;
        max_stall = std::max(max_stall, elapsed - progress_times[index]);
      }
    }
    return max_stall;
  }

  const std::string row_{
      storage::encode_changes(
          {{.position = storage::make_row_position(0, 0), .liveness = {1}, .value = "value"}})
          .view()};
  std::array<NodeId, 2> node_ids_{};
  uint64_t write_count_ = 0;
};

TEST_F(SurvivorCursorTest, CursorsAdvanceWhileTheThirdNodeLeavesAndReturnsOneLinkAtATime) {
  EXPECT_LE(measure_max_stall(300ms), 10ms);
  EXPECT_EQ(read_metric({}, "widecore_catch_up_replayed_writes_total"), 0);
  simulation_.isolate_machine(*machines_[2]);
  EXPECT_LT(measure_max_stall(1s), kMaxStall);
  simulation_.run_for(3s);
  simulation_.heal_network();
  simulation_.partition_machines(*machines_[1], *machines_[2]);
  EXPECT_LT(measure_max_stall(1s), kMaxStall);
  simulation_.heal_network();
  EXPECT_LT(measure_max_stall(1s), kMaxStall);
}

// Its watermarks wait for its own syncs, and duplicates would only add to its load.
TEST_F(SurvivorCursorTest, NodeWithASlowDiskStallsNoOtherCursorAndIsSentNoDuplicates) {
  DiskOptions& disk = machines_[2]->get_disk().get_options();
  disk.min_latency = disk.max_latency = 150ms;
  EXPECT_LT(measure_max_stall(1s), kMaxStall);
  EXPECT_EQ(read_metric(2, "widecore_catch_up_duplicate_writes_total"), 0);
}

}  // namespace
}  // namespace widecore::replication
