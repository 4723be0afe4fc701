// Node 0 has larger commit log segments than its two peers.
#include "convergence/repair/repair_scheduler.h"
#include "unit/cql/node_group.h"

namespace widecore::cql {
namespace {

using enum ConsistencyLevel;

// These give segments of 768 KiB and 192 KiB.
constexpr uint32_t kLargeMemoryPercent = 82;
constexpr uint32_t kSmallMemoryPercent = 20;

class UnequalMemoryTest : public NodeGroupTest {
 protected:
  void SetUp() override {
    configurations_.resize(1, {.storage_memory_percent = kLargeMemoryPercent});
    configurations_.resize(3, {.storage_memory_percent = kSmallMemoryPercent});
    start_nodes();
    ASSERT_OK(
        execute_query("CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', "
                      "'replication_factor': 3}"));
    ASSERT_OK(execute_query("CREATE TABLE k.t (p int PRIMARY KEY, v text)"));
  }

  static std::string format_insert(int key, size_t value_size = 256_KiB) {
    return fmt::format(" INSERT INTO k.t (p, v) VALUES ({}, '{}')", key,
                       std::string(value_size, 'x'));
  }
  void restart_peers(uint32_t memory_percent) {
    for (const int node : {1, 2}) {
      configurations_[node].storage_memory_percent = memory_percent;
      if (machines_[node]->is_running()) machines_[node]->cut_power();
      machines_[node]->restart_process();
      simulation_.run_for(20s);
    }
  }
};

TEST_F(UnequalMemoryTest, WriteAboveTheSmallestLimitStoresNothing) {
  const std::string statements = format_insert(0, 1) + format_insert(1) + " APPLY BATCH";
  // Only the record of the last batch is too large.
  for (const std::string& text :
       {format_insert(1), "BEGIN BATCH" + statements, "BEGIN UNLOGGED BATCH" + statements,
        "BEGIN BATCH" + format_insert(0, 128_KiB) + format_insert(1, 128_KiB) + " APPLY BATCH"}) {
    EXPECT_EQ(get_error_code(execute_query(text)), ErrorCode::invalid_argument);
  }
  simulation_.run_for(20s);
  EXPECT_EQ(count_rows("k.t", all), 0);
}

TEST_F(UnequalMemoryTest, LimitFollowsTheSetting) {
  EXPECT_EQ(get_error_code(execute_query(format_insert(1))), ErrorCode::invalid_argument);
  restart_peers(kLargeMemoryPercent);
  EXPECT_OK(execute_query(format_insert(1), all));
  restart_peers(kSmallMemoryPercent);
  EXPECT_OK(execute_query(format_insert(2, 100_KiB), all));
  simulation_.run_for(1s);
  EXPECT_EQ(get_error_code(execute_query(format_insert(3))), ErrorCode::invalid_argument);
}

TEST_F(UnequalMemoryTest, ReplicasStoreAnAcceptedWriteThatExceedsTheirLimit) {
  for (const int node : {1, 2}) machines_[node]->kill_process();
  simulation_.run_for(20s);
  ASSERT_OK(execute_query(format_insert(1, 700_KiB), one));
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    restart_peers(kSmallMemoryPercent);
    for (const int node : {1, 2}) EXPECT_EQ(count_rows("k.t WHERE p = 1", one, node), 1);
    EXPECT_EQ(count_rows("k.t", all), 1);
  }
  EXPECT_OK(simulation_.run_task(
      *machines_[0], [&] { return nodes_[0]->get_repair_scheduler().synchronize_ring({}); }));
}

}  // namespace
}  // namespace widecore::cql
