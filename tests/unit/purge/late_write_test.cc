// Writes that reach their coordinator long after their timestamp, or twice.
#include <gtest/gtest-spi.h>

#include "cql/query_processor.h"
#include "purge_fixture.h"
#include "runtime/unix_time.h"

namespace widecore::replication {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::string_view kInsert = "INSERT INTO t (k, c, v) VALUES ('a', 0, 'x')";
constexpr std::string_view kExpiringInsert =
    "INSERT INTO t (k, c, v) VALUES ('a', 0, 'x') USING TTL 5";

class LateWriteTest : public PurgeFixture {
 protected:
  void SetUp() override {
    PurgeFixture::SetUp();
    simulation.run_for(10s);
    start_time_ = get_client_time();
  }

  Timestamp get_client_time() {
    return simulation.run_task(cluster.get_client_machine(), get_wall_microseconds);
  }
  // Uses one connection for each node.
  void send_write(size_t node, std::string_view text, Timestamp timestamp) {
    cql::Response response;
    sessions_[node].keyspace = "ks";
    const protocol::QueryRequest request{
        text, {.consistency = ConsistencyLevel::all, .default_timestamp = timestamp}};
    ASSERT_OK(run_on_node(node, [&](server::CoreServices& services) {
      return services.query_processor->execute_request(sessions_[node], request, response);
    }));
  }
  void synchronize_connection(size_t node) {
    send_write(node, "DELETE FROM t WHERE k = 'other'", get_client_time());
  }
  void write_and_expire(std::string_view text, Timestamp timestamp) {
    send_write(0, text, timestamp);
    ASSERT_THAT(select_values("a"), ElementsAre("x"));
    simulation.run_for(7s);
    ASSERT_THAT(select_values("a"), IsEmpty());
  }
  void purge_on_all_nodes() {
    advance_horizon("a");
    compact_all_nodes();
    ASSERT_TRUE(is_purged(0, "a"));
  }
  void expect_revived_row() {
    const std::vector<std::string> values = select_values("a");
    EXPECT_NONFATAL_FAILURE(EXPECT_THAT(values, IsEmpty()), "\"x\"");
  }

  std::array<cql::Session, kNodeCount> sessions_{};
  Timestamp start_time_ = 0;
};

TEST_F(LateWriteTest, NewWriteWithTheTimestampOfAnExpiredRowGetsItsWholeTtl) {
  write_and_expire(kExpiringInsert, start_time_);
  send_write(0, "UPDATE t USING TTL 5 SET v = 'y' WHERE k = 'a' AND c = 0", start_time_);
  simulation.run_for(3s);
  EXPECT_THAT(select_values("a"), ElementsAre("y"));
}

TEST_F(LateWriteTest, RepeatedBackfillGetsItsWholeTtlEachTime) {
  synchronize_connection(0);
  for (int count = 0; count < 2; ++count) {
    write_and_expire(kExpiringInsert, start_time_ - to_microseconds(1min));
  }
}

TEST_F(LateWriteTest, ExplicitTimestampOrAnotherTtlRenewsARow) {
  write_and_expire(kExpiringInsert, start_time_);
  write_and_expire(fmt::format("{} USING TTL 4", kInsert), start_time_);
  const Timestamp timestamp = get_client_time();
  write_and_expire(kExpiringInsert, timestamp);
  write_and_expire(fmt::format("{} AND TIMESTAMP {}", kExpiringInsert, timestamp), timestamp + 1);
}

TEST_F(LateWriteTest, WriteWithAnOldTimestampReadsNothing) {
  const double initial_read_count = cluster.read_metric(0, "widecore_coordinator_reads_total");
  for (int count = 0; count < 2; ++count) {
    send_write(0, kExpiringInsert, get_client_time() - to_microseconds(3s));
    simulation.run_for(4s);
  }
  EXPECT_EQ(cluster.read_metric(0, "widecore_coordinator_reads_total"), initial_read_count);
}

// Known issues: no node can tell a late write from a backfill.
TEST_F(LateWriteTest, DelayedCopyRevivesAnExpiredRow) {
  synchronize_connection(1);
  write_and_expire(kExpiringInsert, start_time_ + 1000);
  send_write(1, kExpiringInsert, start_time_ + 1000);
  expect_revived_row();
}

TEST_F(LateWriteTest, RetryAfterThePurgeRevivesAnExpiredRow) {
  write_and_expire(kExpiringInsert, start_time_);
  purge_on_all_nodes();
  send_write(0, kExpiringInsert, start_time_);
  expect_revived_row();
}

TEST_F(LateWriteTest, WriteAfterThePurgeRevivesADeletedRow) {
  send_write(0, "DELETE FROM t WHERE k = 'a'", start_time_ + 1);
  purge_on_all_nodes();
  send_write(0, kInsert, start_time_);
  expect_revived_row();
}

TEST_F(LateWriteTest, WriteAfterThePurgeOnOneReplicaMakesReplicasDifferUntilAllHavePurged) {
  send_write(0, "DELETE FROM t WHERE k = 'a'", start_time_ + 1);
  advance_horizon("a");
  compact_node(0);
  ASSERT_TRUE(is_purged(0, "a"));
  ASSERT_FALSE(is_purged(1, "a"));
  send_write(0, kInsert, start_time_);
  const auto repair_and_compare = [&] {
    EXPECT_OK(run_round("a"));
    return read_stored_partition(0, "a") == read_stored_partition(1, "a");
  };
  const bool are_replicas_equal = repair_and_compare();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_replicas_equal), "are_replicas_equal");
  compact_all_nodes();
  EXPECT_TRUE(repair_and_compare());
}

}  // namespace
}  // namespace widecore::replication
