#include "backup/snapshot.h"
#include "convergence/recovery/recovery_service.h"
#include "simulation/fixtures/repair_fixture.h"
#include "support/foreground_reads.h"

namespace widecore::replication {
namespace {

using server::CoreServices;

constexpr int kPartitionCount = 400;
constexpr size_t kValueBytes = 16_KiB;
// With the allowance of work that nobody waits for, the factor is 5 to 9.
constexpr double kMaxSlowdownFactor = 3;

// The nodes share their device with another user, whose bursts make foreground reads late whatever
// the nodes do. So the budget of background work falls to its floor.
class BusyDeviceTest : public RepairFixture {
 protected:
  void SetUp() override {
    start_cluster({1, 1, 1});
    Random random(1);
    for (int key = 0; key < kPartitionCount; ++key) {
      std::string value(kValueBytes, 0);
      for (char& byte : value) byte = static_cast<char>(random());
      const ByteBuffer row = storage::encode_changes(
          {{.position = storage::make_row_position(0, 0), .liveness = {1}, .value = value}});
      for (const size_t index : {0, 1, 2}) write_to_store(index, std::to_string(key), row);
    }
    for (const size_t index : {0, 1, 2}) {
      ASSERT_OK(
          run_on_node(index, 0, [](CoreServices& node) { return node.store->compact_sstables(); }));
      machines_[index]->get_disk().get_options().device = device_;
    }
    SimulatedMachine& other_user = simulation_.add_machine({});
    other_user.start_process([this] { return occupy_device(); });
    simulation_.run_for(5s);
  }

  Task<> occupy_device() {
    while (true) {
      device_->busy_until = std::max(device_->busy_until, get_monotonic_time()) + 4ms;
      co_await sleep_for(6ms);
    }
  }

  void start_reads(size_t index) {
    if (has_foreground_reads_) machines_[index]->spawn_task(start_foreground_reads);
  }

  // Compares the duration of `run_work` beside foreground reads with that without any, when
  // background work is not paced.
  void expect_no_starvation(const std::function<void()>& run_work) {
    const auto measure_seconds = [&] {
      const Duration start_time = simulation_.get_elapsed_time();
      run_work();
      return to_seconds(simulation_.get_elapsed_time() - start_time);
    };
    const double unpaced_seconds = measure_seconds();
    has_foreground_reads_ = true;
    for (const size_t index : {0, 1, 2}) start_reads(index);
    simulation_.run_for(5s);
    ASSERT_GT(read_metric(1, "widecore_disk_late_requests_total"), 100);
    const double paced_seconds = measure_seconds();
    fmt::print("unpaced: {:.2f} s, paced: {:.2f} s\n", unpaced_seconds, paced_seconds);
    EXPECT_LT(paced_seconds, kMaxSlowdownFactor * unpaced_seconds);
  }

  const std::shared_ptr<SimulatedDevice> device_ =
      std::make_shared<SimulatedDevice>(SimulatedDevice{50'000, 500.0 * 1_MiB});
  bool has_foreground_reads_ = false;
};

TEST_F(BusyDeviceTest, RequestedRepairDoesNotStarve) {
  // The syncs of a purge round, which follows a repair of all tables, would hide the difference.
  expect_no_starvation([&] {
    ASSERT_OK(simulation_.run_task(*machines_[1], [&] {
      return nodes_[1]->get_repair_scheduler().synchronize_ring({.table_ids = {table_id_}});
    }));
  });
}

TEST_F(BusyDeviceTest, SnapshotDoesNotStarve) {
  int snapshot_count = 0;
  expect_no_starvation([&] {
    ASSERT_OK(simulation_.run_task(*machines_[1], [&] {
      const std::string name = fmt::format("snapshot{}", ++snapshot_count);
      // Admin commands run in this class.
      return run_in_class(SchedulingClass::scan,
                          backup::create_snapshot(nodes_[1]->get_backup_context(),
                                                  nodes_[1]->get_dropped_tables(), {name}));
    }));
  });
}

TEST_F(BusyDeviceTest, RebuildAfterARollbackDoesNotStarve) {
  SimulatedDisk& disk = machines_[1]->get_disk();
  const SimulatedDisk::Snapshot old_disk = disk.take_snapshot();
  write_to_store(1, "lost", read_from_store(1, "0"));
  simulation_.run_for(5s);
  expect_no_starvation([&] {
    machines_[1]->cut_power();
    disk.restore_snapshot(old_disk);
    start_node(1);
    start_reads(1);
    const auto is_rebuilt = [&] {
      return nodes_[1] != nullptr && nodes_[1]->get_state() == server::NodeState::serving &&
             !first_cores_[1]->recovery->get_status().is_recovering();
    };
    ASSERT_TRUE(simulation_.run_until(is_rebuilt, 10min));
    ASSERT_GT(read_metric(1, "widecore_recovery_rebuilt_spans_total"), 0);
  });
}

}  // namespace
}  // namespace widecore::replication
