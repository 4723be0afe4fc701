#include <fmt/ranges.h>

#include <ranges>

#include "runtime/metrics.h"
#include "runtime/synchronization.h"
#include "unit/cql/node_group.h"

namespace widecore::cql {
namespace {

constexpr size_t kNodeCount = 4;
constexpr int kRowCount = 700;

// Three of four nodes store a partition of 700 KiB.
class ReplicatedIsolationTest : public NodeGroupTest {
 protected:
  void SetUp() override {
    configurations_.assign(kNodeCount, {.data_directory = "/data"});
    start_nodes();
    ASSERT_OK(
        execute_query("CREATE KEYSPACE test WITH replication = {'class': 'SimpleStrategy', "
                      "'replication_factor': 3}"));
    ASSERT_OK(execute_query(
        "CREATE TABLE test.t (k int, n int, v int, padding text, PRIMARY KEY (k, n))"));
    ASSERT_OK(execute_query(
        fmt::format("UPDATE test.t SET v = 0, padding = '{}' WHERE k = 1 AND n IN ({})",
                    std::string(1_KiB, 'x'), fmt::join(std::views::iota(0, kRowCount), ", ")),
        ConsistencyLevel::all));
  }

  // The sum of all values stays 0.
  Task<> write_opposite_values(size_t node) {
    for (int count = 0; count < 20; ++count) {
      EXPECT_OK(co_await send_query(
          node,
          fmt::format("BEGIN BATCH UPDATE test.t SET v = {0} WHERE k = 1 AND n = 0; "
                      "UPDATE test.t SET v = -{0} WHERE k = 1 AND n = {1}; APPLY BATCH",
                      ++value_, kRowCount - 1),
          ConsistencyLevel::one));
    }
  }

  Task<> expect_zero_sum(size_t node, std::string_view clauses, ConsistencyLevel consistency) {
    CO_ASSERT_OK(co_await send_query(
        node, fmt::format("SELECT count(*), sum(v) FROM test.t {}", clauses), consistency));
    EXPECT_EQ(decode_page(response_.body).rows.at(0), fmt::format("{} 0", kRowCount)) << clauses;
  }

  double read_metric(size_t node, std::string_view name) {
    return simulation_.run_task(*machines_[node], [&] { return get_metric_value(name); });
  }

  int value_ = 0;
};

TEST_F(ReplicatedIsolationTest, AggregateOfALargePartitionShowsEachBatchAsAWhole) {
  using enum ConsistencyLevel;
  for (size_t node = 0; node < kNodeCount; ++node) {
    simulation_.run_task(*machines_[node], [&]() -> Task<> {
      for (const ConsistencyLevel consistency : {one, quorum, all}) {
        for (const char* clauses : {"WHERE k = 1", "WHERE k IN (0, 1)", ""}) {
          WaitGroup writer;
          writer.spawn(write_opposite_values(node));
          while (writer.get_pending_count() != 0)
            co_await expect_zero_sum(node, clauses, consistency);
        }
      }
    });
  }
}

TEST_F(ReplicatedIsolationTest, PageStartsAgainIfAReplicaOfItsViewDies) {
  simulation_.set_network_options({.min_latency = 2ms, .max_latency = 2ms});
  bool is_finished = false;
  const auto run_read = [&]() -> Task<> {
    co_await expect_zero_sum(0, "WHERE k = 1 BYPASS CACHE", ConsistencyLevel::quorum);
    is_finished = true;
  };
  simulation_.run_task(*machines_[0], [&] { spawn(run_read()); });
  // Returns a node other than `excluded_node` on which the metric is not 0.
  const auto find_node = [&](std::string_view name, const MetricLabels& labels,
                             size_t excluded_node) -> std::optional<size_t> {
    for (size_t node = 0; node < kNodeCount; ++node) {
      const double value =
          simulation_.run_task(*machines_[node], [&] { return get_metric_value(name, labels); });
      if (node != excluded_node && value != 0) return node;
    }
    return std::nullopt;
  };
  std::optional<size_t> coordinator;
  while (!coordinator) {
    ASSERT_FALSE(is_finished);
    simulation_.run_for(1ms);
    coordinator = find_node("widecore_coordinator_reads_total", {{"protocol", "view"}}, kNodeCount);
  }
  const size_t member = find_node("widecore_replica_read_views", {}, *coordinator).value();
  ASSERT_NE(member, 0);
  machines_[member]->kill_process();
  ASSERT_TRUE(simulation_.run_until([&] { return is_finished; }, 10s));
  EXPECT_EQ(read_metric(*coordinator, "widecore_coordinator_lost_read_views_total"), 1);
}

}  // namespace
}  // namespace widecore::cql
