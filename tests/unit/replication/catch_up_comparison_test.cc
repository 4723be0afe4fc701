#include <ctime>

#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

// Prints the costs of an outage of node 2 with each catch-up design.
void measure_outage(bool uses_hint_files, int writes_per_second, Duration duration,
                    bool kills_coordinator) {
  ReplicaCluster cluster({{1}, {1}, {1}}, {.replication_factor = 3}, 1,
                         {.uses_hint_files = uses_hint_files});
  Simulation& simulation = cluster.simulation;
  cluster.get_machine(2).kill_process();
  simulation.run_for(10s);
  const std::string row = make_row_write(1, 1, 10, std::string(72, 'x'));
  std::vector<std::string> keys;
  int issued_count = 0;
  bool is_running = true;
  const auto write_key = [&](size_t node, std::string key) -> Task<> {
    if (co_await cluster.get_node(node).coordinators[0]->write(
            cluster.get_replica_map(), {make_partition_key(key), row},
            ReplicaCluster::make_options(ConsistencyLevel::quorum))) {
      keys.push_back(key);
    }
  };
  for (const size_t node : {0, 1}) {
    cluster.get_machine(node).spawn_task([&, node]() -> Task<> {
      for (MonotonicTime next = get_monotonic_time();; next += Duration(2s) / writes_per_second) {
        co_await sleep_until(next);
        if (!is_running) co_return;
        spawn(write_key(node, std::to_string(issued_count++)));
      }
    });
  }
  const auto read_disk_bytes = [&](const char* operation) {
    return cluster.read_metric(1, "widecore_disk_bytes_total", {{"operation", operation}});
  };
  const std::clock_t start_clock = std::clock();
  simulation.run_for(duration + 125ms);
  is_running = false;
  if (kills_coordinator) cluster.get_machine(0).cut_power();
  simulation.run_for(15s);
  const std::clock_t outage_clock = std::clock();
  const double written_bytes = read_disk_bytes("write");
  const double read_bytes = read_disk_bytes("read");
  uint64_t backlog_bytes =
      uses_hint_files ? 0 : cluster.read_metric(1, "widecore_catch_up_retained_log_bytes");
  SimulatedDisk& disk = cluster.get_machine(1).get_disk();
  for (const std::string& path : disk.list_files("/core0")) {
    if (path.contains("hints-")) backlog_bytes += disk.read_file(path)->size();
  }
  if (kills_coordinator) cluster.start_node(0);
  cluster.start_node(2);
  simulation.run_for(30s);
  const std::clock_t replay_clock = std::clock();
  const auto count = static_cast<double>(keys.size());
  const size_t missing_count = std::ranges::count_if(
      keys, [&](const std::string& key) { return cluster.read_from_store(2, key).empty(); });
  fmt::print(
      "hints={} rate={} crash={}: writes={} missing={} replayed={} per write: written={:.0f} "
      "backlog={:.0f} read={:.0f} outage_cpu={:.1f}us replay_cpu={:.1f}us\n",
      uses_hint_files, writes_per_second, kills_coordinator, keys.size(), missing_count,
      cluster.read_metric(0, "widecore_catch_up_replayed_writes_total") +
          cluster.read_metric(1, "widecore_catch_up_replayed_writes_total"),
      written_bytes / count, backlog_bytes / count, (read_disk_bytes("read") - read_bytes) / count,
      (outage_clock - start_clock) / count, (replay_clock - outage_clock) / count);
  if (!uses_hint_files) EXPECT_EQ(missing_count, 0);
}

TEST(CatchUpComparisonTest, DISABLED_MeasuresBothDesigns) {
  for (const bool uses_hint_files : {false, true}) {
    measure_outage(uses_hint_files, 1200, 60s, false);
    measure_outage(uses_hint_files, 20000, 5s, false);
    measure_outage(uses_hint_files, 20000, 5s, true);
  }
}

}  // namespace
}  // namespace widecore::replication
