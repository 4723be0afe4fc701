#include <gmock/gmock.h>

#include "replication/hot_keys/hot_key_monitor.h"
#include "runtime/idle_polling.h"
#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

using enum HotKeyMonitor::Verdict;

constexpr Bytes kViralKey = "viral";

// Offers 50,000 requests per second for one key, and `other_rate` for distinct keys, for one
// second.
Task<> offer_requests(HotKeyMonitor& monitor, int other_rate, bool rejects_key = false) {
  for (int millisecond = 0; millisecond < 1000; ++millisecond) {
    for (int index = 0; index < 50; ++index) {
      if (rejects_key) {
        monitor.record_rejection(make_partition_key(kViralKey), index % 5 == 0);
      } else {
        monitor.classify_request(make_partition_key(kViralKey), index % 5 == 0);
      }
    }
    for (int index = 0; index < other_rate / 1000; ++index) {
      const std::string key = std::to_string(get_random()());
      EXPECT_EQ(monitor.classify_request(make_partition_key(key), false), ordinary);
    }
    co_await sleep_for(1ms);
  }
}

bool is_viral_key_heavy(HotKeyMonitor& monitor) {
  const PartitionKey key = make_partition_key(kViralKey);
  return monitor.has_heavy_key() && monitor.is_heavy(key.table_id, key.token);
}

TEST(HotKeyMonitorTest, NamesHeavyHitterAndCountsItsRejections) {
  run_in_simulation([]() -> Task<> {
    HotKeyMonitor monitor(4000);
    co_await offer_requests(monitor, 50'000);
    const PartitionRate top = monitor.list_top_partitions().at(0);
    EXPECT_EQ(top.key, kViralKey);
    EXPECT_NEAR(top.reads_per_second, 40'000, 8000);
    EXPECT_NEAR(top.writes_per_second, 10'000, 4000);

    co_await offer_requests(monitor, 50'000, /*rejects_key=*/true);
    EXPECT_NEAR(monitor.list_top_partitions().at(0).rejections_per_second, 50'000, 1000);
    EXPECT_TRUE(is_viral_key_heavy(monitor));

    co_await sleep_for(1s);
    EXPECT_THAT(monitor.list_top_partitions(), testing::IsEmpty());
    EXPECT_FALSE(monitor.has_heavy_key());
  });
}

TEST(HotKeyMonitorTest, ExtendsIdlePollingOnlyWhileAKeyIsHot) {
  run_in_simulation([]() -> Task<> {
    extend_idle_polling({});
    HotKeyMonitor monitor(4000);
    co_await offer_requests(monitor, 0);
    EXPECT_EQ(scale_idle_poll_duration(200us, get_monotonic_time()), 2ms);
    co_await sleep_for(1s);
    EXPECT_EQ(scale_idle_poll_duration(200us, get_monotonic_time()), 200us);
  });
}

TEST(HotKeyMonitorTest, FindsFloodThatStartsLateInAWindow) {
  run_in_simulation([]() -> Task<> {
    HotKeyMonitor monitor(4000);
    for (int index = 0; index < 10'000; ++index) {
      monitor.classify_request(make_partition_key(std::to_string(index)), false);
    }
    co_await sleep_for(240ms);
    for (int index = 0; index < 700; ++index) {
      monitor.classify_request(make_partition_key(kViralKey), true);
    }
    EXPECT_TRUE(is_viral_key_heavy(monitor));
  });
}

TEST(HotKeyMonitorTest, HotKeyWithASmallShareIsNotHeavy) {
  run_in_simulation([]() -> Task<> {
    HotKeyMonitor monitor(4000);
    co_await offer_requests(monitor, 700'000);
    EXPECT_TRUE(monitor.is_hot(make_partition_key(kViralKey)));
    EXPECT_FALSE(monitor.has_heavy_key());
  });
}

// The parameter is the core count of the node that reads, on all of its cores.
class ReadCoalescerTest : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(CoreCounts, ReadCoalescerTest, testing::Values(1, 3));

TEST_P(ReadCoalescerTest, SharedReadsAreFreshAndMatchTheirOwnCommand) {
  ReplicaCluster cluster({{GetParam()}, {1}, {1}});
  cluster.simulation.set_network_options({.spike_probability = 0.05, .max_spike = 3ms});
  int64_t acknowledged_value = 0;
  const auto write_value = [&](int64_t value) -> Task<> {
    const std::string rows = merge_changes({make_row_write(1, 1, value, std::to_string(value)),
                                            make_row_write(1, 2, value, "second")});
    EXPECT_OK(co_await cluster.get_node(1).coordinators[0]->write(
        cluster.get_replica_map(), {make_partition_key(kViralKey), rows},
        ReplicaCluster::make_options(ConsistencyLevel::quorum)));
    acknowledged_value = value;
  };
  const auto check_read = [&](uint32_t row_limit) -> Task<> {
    const int64_t min_value = acknowledged_value;
    const ReadCommand command{
        make_partition_key(kViralKey), {.row_limit = row_limit}, kDefaultByteLimit, kNow};
    CO_ASSERT_OK_AND_ASSIGN(const ReadResult result,
                            co_await cluster.get_node(0).coordinators[get_core_id()]->read(
                                cluster.get_replica_map(), command,
                                ReplicaCluster::make_options(ConsistencyLevel::quorum)));
    EXPECT_EQ(result.live_row_count, row_limit);
    EXPECT_GE(std::stoll(list_row_values({}, result).at(0)), min_value);
  };
  cluster.simulation.run_task(cluster.get_machine(1), [&] { return write_value(1); });
  cluster.get_machine(1).spawn_task([&]() -> Task<> {
    for (int64_t value = 2;; ++value) {
      co_await write_value(value);
      co_await sleep_for(5ms);
    }
  });
  constexpr int kReadCount = 120'000;
  const auto run_reads = [&]() -> Task<> {
    WaitGroup reads;
    for (uint32_t index = 0; index < kReadCount / get_core_count(); ++index) {
      reads.spawn(check_read(1 + index % 2));
      // Only reads that arrive together are coalesced.
      if (index % 8 == 0) co_await sleep_for(120us);
    }
    co_await reads.wait();
  };
  cluster.simulation.run_task(cluster.get_machine(0), [&] { return run_on_all_cores(run_reads); });
  EXPECT_GT(cluster.read_metric(0, "widecore_coordinator_coalesced_reads_total"), kReadCount / 2);
}

TEST(TieBreakerTest, HotReadsAreMonotonicAndDoNotWaitForTheSyncOfAWrite) {
  ReplicaCluster cluster({{1}, {1}, {1}});
  for (size_t node = 0; node < 3; ++node) {
    DiskOptions& disk = cluster.get_machine(node).get_disk().get_options();
    disk.min_latency = 3ms;
    disk.max_latency = 15ms;
  }
  int64_t min_value = 0;  // The highest that was acknowledged or read.
  const auto write_value = [&](int64_t value) -> Task<> {
    const std::string row = make_row_write(1, 1, value, std::to_string(value));
    EXPECT_OK(co_await cluster.get_node(0).coordinators[0]->write(
        cluster.get_replica_map(), {make_partition_key(kViralKey), row},
        ReplicaCluster::make_options(ConsistencyLevel::quorum)));
    min_value = std::max(min_value, value);
  };
  cluster.simulation.run_task(cluster.get_machine(0), [&] { return write_value(1); });
  cluster.get_machine(0).spawn_task([&]() -> Task<> {
    for (int64_t value = 2;; ++value) {
      co_await write_value(value);
      co_await sleep_for(30ms);
    }
  });
  int late_count = 0;
  const auto check_read = [&]() -> Task<> {
    const int64_t expected_min_value = min_value;
    const MonotonicTime start_time = get_monotonic_time();
    const ReadCommand command{make_partition_key(kViralKey), {}, kDefaultByteLimit, kNow};
    CO_ASSERT_OK_AND_ASSIGN(const ReadResult result,
                            co_await cluster.get_node(0).coordinators[0]->read(
                                cluster.get_replica_map(), command,
                                ReplicaCluster::make_options(ConsistencyLevel::quorum)));
    const int64_t value = std::stoll(list_row_values({}, result).at(0));
    EXPECT_GE(value, expected_min_value);
    min_value = std::max(min_value, value);
    late_count += get_monotonic_time() - start_time > 2ms;
  };
  cluster.simulation.run_task(cluster.get_machine(0), [&]() -> Task<> {
    WaitGroup reads;
    for (int index = 0; index < 30'000; ++index) {
      if (index == 10'000) late_count = 0;  // By now the key is hot, and cached everywhere.
      reads.spawn(check_read());
      co_await sleep_for(50us);
    }
    co_await reads.wait();
  });
  EXPECT_EQ(late_count, 0);
}

}  // namespace
}  // namespace widecore::replication
