// An overload of the disks costs about its excess, and ends with its cause.
#include "cluster/cluster_service.h"
#include "cql/query_processor.h"
#include "replication/coordinator.h"
#include "simulation/fixtures/lookup_fixture.h"

namespace widecore::simulation {
namespace {

// The parameter is whether the client routes like a stock driver.
class DiskOverloadTest : public LookupFixture, public testing::WithParamInterface<bool> {
 protected:
  // The commit logs need this many once they batch. Their further writes and those of compaction
  // add up to 25% to a sample, but yield under overload, so they are no part of the demand.
  static constexpr double kLogWritesPerSecond = 500;

  DiskOverloadTest() : LookupFixture(1us, /*seed=*/1, /*memory_factor=*/5) {
    if (!GetParam()) return;
    options.prefers_one_replica = false;
    options.min_hedge_delay.reset();
    options.limits_concurrency = false;
  }

  // Raises the load, and gives the nodes one device, which is then 75% busy.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(LookupFixture::SetUp());
    requests_per_second = 100'000;
    write_fraction = 0.01;
    run_period(200ms);
    device_ = share_device(1e6);
    const double read_count = count_lookup_disk_reads();
    healthy = run_period(500ms);
    demand_per_second_ = (count_lookup_disk_reads() - read_count) / 0.5 + kLogWritesPerSecond;
    device_->operations_per_second = demand_per_second_ / 0.75;
    healthy = run_period(500ms);
  }

  double count_lookup_disk_reads() {
    double count = 0;
    for (size_t node = 0; node < kNodeCount; ++node) {
      count += cluster.read_metric(node, "widecore_disk_requests_total", {{"class", "read"}});
    }
    return count;
  }

  // Pauses each node for 5 ms, at random times and ten times a second.
  Period run_period_with_stalls(Duration duration) {
    Random random(1);
    current = {};
    add_counters(current, -1);
    std::array<int, kNodeCount> remaining_stall_ms{};
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      for (size_t node = 0; node < kNodeCount; ++node) {
        if (remaining_stall_ms[node] != 0) {
          if (--remaining_stall_ms[node] == 0) cluster.get_machine(node).resume_process();
        } else if (duration - elapsed > 10ms && random.draw_below(95) == 0) {
          remaining_stall_ms[node] = 5;
          cluster.get_machine(node).pause_process();
        }
      }
      simulation.run_for(1ms);
    }
    return finish_period(duration);
  }

  // Like a cgroup limit or a cloud volume: the device is fast until it has served the quota of 100
  // ms.
  Period run_period_with_quota(Duration duration, double reads_per_second) {
    device_->operations_per_second = 1e6;
    current = {};
    add_counters(current, -1);
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      const double max_count = count_lookup_disk_reads() + reads_per_second / 10;
      Duration remaining = 100ms;
      for (; remaining > 0ms && count_lookup_disk_reads() < max_count; remaining -= 250us)
        simulation.run_for(250us);
      device_->busy_until += remaining;
      simulation.run_for(remaining);
    }
    return finish_period(duration);
  }

  void expect_recovery() {
    run_period(700ms);
    const Period after = run_period(300ms);
    EXPECT_LT(after.get_late_share(), healthy.get_late_share() + 0.005);
    EXPECT_EQ(after.failure_count + after.late_write_count, 0);
    EXPECT_LT(after.get_disk_reads_per_read(), 1.1 * healthy.get_disk_reads_per_read());
  }

  std::shared_ptr<SimulatedDevice> device_;
  double demand_per_second_ = 0;
};

TEST_P(DiskOverloadTest, SlowDeviceDelaysFewRequests) {
  device_->operations_per_second = 0.88 * demand_per_second_;
  const Period onset = run_period(1s);
  EXPECT_LT(onset.get_late_share(), healthy.get_disk_reads_per_read());
  const Period overload = run_period(1s);
  EXPECT_LT(overload.get_late_share(), 0.1);
  EXPECT_LT(onset.late_write_count + overload.late_write_count,
            0.01 * write_fraction * overload.read_count);
  device_->operations_per_second = demand_per_second_ / 0.75;
  expect_recovery();
}

// A backlog that is served at once uses up the quota of newer misses.
TEST_P(DiskOverloadTest, DeviceWithAQuotaDelaysFewRequests) {
  const double reads_per_second = 0.88 * (demand_per_second_ - kLogWritesPerSecond);
  run_period_with_quota(2s, reads_per_second);
  EXPECT_LT(run_period_with_quota(5s, reads_per_second).get_late_share(), 0.075);
  expect_recovery();
}

// The device then needs as long as the stall to serve the backlog.
TEST_P(DiskOverloadTest, BacklogOfADeviceStallIsServedBehindNewerMisses) {
  device_->operations_per_second = demand_per_second_ / 0.5;
  device_->busy_until += 100ms;
  const Period stall = run_period(1s);
  // A coordinator lends no request memory for the misses of another node.
  EXPECT_LE(stall.failure_count, GetParam() ? 0.008 * stall.read_count : 0);
  EXPECT_LT(stall.get_late_share(), 0.04);
  expect_recovery();
}

TEST_P(DiskOverloadTest, ShortStallsAddFewDiskReads) {
  const Period stalls = run_period_with_stalls(2s);
  EXPECT_LT(stalls.get_late_share(), 0.1);
  EXPECT_EQ(stalls.failure_count, 0);
  EXPECT_LT(stalls.get_disk_reads_per_read(), 1.1 * healthy.get_disk_reads_per_read());
  expect_recovery();
}

// The device is 40% busy, and could not serve the reads of a whole node from cold caches.
TEST_P(DiskOverloadTest, RollingRestartMakesFewReadsLate) {
  requests_per_second /= 4;
  device_->operations_per_second = demand_per_second_ / 4 / 0.4;
  run_period(500ms);
  current = {};
  for (size_t node = 0; node < kNodeCount; ++node) {
    cluster.terminate_node(node);
    ASSERT_TRUE(
        simulation.run_until([&] { return !cluster.get_machine(node).is_running(); }, 1min));
    cluster.start_node(node);
    ASSERT_TRUE(simulation.run_until(
        [&] { return cluster.has_recovered(node) && cluster.is_up_everywhere(node); }, 1min));
  }
  EXPECT_LT(current.get_late_share(), 0.005);
  EXPECT_EQ(current.failure_count, 0);
}

TEST_P(DiskOverloadTest, StoppingNodeKeepsServingRarelyReadKeys) {
  requests_per_second = 3600;
  run_period(1s);
  const auto count_own_disk_reads = [&] {
    const auto read_counter = [&] {
      return cluster.read_metric(kFaultyNode, "widecore_sstable_disk_reads_total");
    };
    const double initial_count = read_counter();
    simulation.run_for(500ms);
    return read_counter() - initial_count;
  };
  const double healthy_count = count_own_disk_reads();
  // A core hands over its reads only if it gets 100 in the first 100 ms. The mean would be 115.
  requests_per_second *= 2;
  cluster.terminate_node(kFaultyNode);
  simulation.run_for(100ms);
  requests_per_second /= 2;
  // The handover lasts 5 s, in which few of the keys that are not hot are read twice.
  simulation.run_for(4400ms);
  const double final_count = count_own_disk_reads();
  fmt::print("disk reads: {} healthy, {} at the end of the handover\n", healthy_count, final_count);
  EXPECT_GT(final_count, healthy_count / 3);
}

INSTANTIATE_TEST_SUITE_P(Routings, DiskOverloadTest, testing::Bool());

class BoundedConcurrencyTest : public LookupFixture {
 protected:
  void start_closed_loop(int concurrency, double device_operations_per_second) {
    requests_per_second = 1;
    write_fraction = 0;
    share_device(device_operations_per_second);
    for (int count = 0; count < concurrency; ++count) {
      cluster.get_client_machine().spawn_task([this]() -> Task<> {
        while (true) co_await send_request();
      });
    }
  }
};

TEST_F(BoundedConcurrencyTest, SlowDeviceServesAllReadsInTurn) {
  start_closed_loop(50, 500);
  const Period period = run_period(3s);
  EXPECT_GT(cluster.read_metric(0, "widecore_replica_queued_misses_total"), 0);
  EXPECT_EQ(period.failure_count, 0);
  EXPECT_LT(period.max_latency, 1s);
}

TEST_F(BoundedConcurrencyTest, SheddingEndsAfterABurst) {
  start_closed_loop(60, 2000);
  requests_per_second = 30'000;
  ASSERT_GT(run_period(2s).failure_count, 0);
  requests_per_second = 1;
  for (int count = 0; count < 15 && run_period(2s).failure_count != 0;) ++count;
  EXPECT_EQ(run_period(2s).failure_count, 0);
}

// Core 0 of the first node receives reads of a key that core 1 owns.
class RelayedReadTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.start_all_nodes();
    ASSERT_TRUE(simulation_.run_until([&] { return cluster_.has_recovered(0); }, 1min));
    simulation_.run_for(3s);
    for (const std::string_view text :
         {"CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', "
          "'replication_factor': 3}",
          "CREATE TABLE ks.t (k text PRIMARY KEY)"}) {
      ASSERT_OK(simulation_.run_task(cluster_.get_machine(0), [&]() -> Task<Result<>> {
        cql::Session session;
        cql::Response response;
        co_return co_await cluster_.get_first_core(0).query_processor->execute_request(
            session, protocol::QueryRequest{text}, response);
      }));
    }
  }

  // Each read is of another key, so that none is coalesced.
  Task<> read_from_other_core() {
    const server::CoreServices& services = cluster_.get_first_core(0);
    const auto metadata = services.cluster->get_metadata();
    std::string key;
    do {
      key = std::to_string(++key_count_);
    } while (metadata->get_owning_core(metadata->get_local_node_id(), compute_token(key)) != 1);
    const ReadCommand command{
        .key = {metadata->get_schema().find_table("ks", "t")->table_id, compute_token(key), key}};
    const Result<ReadResult> result = co_await services.coordinator->read(
        *metadata->find_replica_map("ks"), command, {.deadline = get_monotonic_time() + 2s});
    success_count_ += result.has_value();
    refusal_count_ += !result && result.error().code == ErrorCode::overloaded;
  }
  void send_reads(int count) {
    for (int index = 0; index < count; ++index) {
      cluster_.get_machine(0).spawn_task([this] { return read_from_other_core(); });
    }
  }

  const Settings settings_{.core_counts = {2, 1, 1},
                           .storage_memory_percent = 10,
                           .max_disk_latency = 200us,
                           .request_timeout = 2s};
  Simulation simulation_{1};
  SimulatedCluster cluster_{simulation_, settings_};
  int key_count_ = 0;
  int success_count_ = 0;
  int refusal_count_ = 0;
};

TEST_F(RelayedReadTest, ReadsForAFrozenCoreAreRefusedBeyondALimit) {
  cluster_.get_machine(0).pause_core(1);
  send_reads(1500);
  simulation_.run_for(100ms);
  EXPECT_EQ(refusal_count_, 0) << "a burst is no overload";
  send_reads(100);
  simulation_.run_for(1ms);
  EXPECT_EQ(refusal_count_, 100);
  cluster_.get_machine(0).resume_process();
  simulation_.run_for(100ms);
  send_reads(1);
  simulation_.run_for(100ms);
  EXPECT_EQ(success_count_, 1501);
}

}  // namespace
}  // namespace widecore::simulation
