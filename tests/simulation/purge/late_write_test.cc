// Writes that reach their coordinator long after their timestamp, or twice.
#include "cql/query_processor.h"
#include "runtime/unix_time.h"
#include "simulation/fixtures/purge_fixture.h"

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

// CQL counts a TTL from the execution, and no node can tell these requests from new writes.
TEST_F(LateWriteTest, CopyWithoutTheTimeOfItsFirstAttemptGetsItsWholeTtl) {
  synchronize_connection(1);
  write_and_expire(kExpiringInsert, start_time_ + 1000);
  send_write(1, kExpiringInsert, start_time_ + 1000);
  EXPECT_THAT(select_values("a"), ElementsAre("x"));
  simulation.run_for(7s);
  EXPECT_THAT(select_values("a"), IsEmpty());
}

TEST_F(LateWriteTest, ExpiredCellHidesAnOlderWriteUntilTheFloorRefusesIt) {
  write_and_expire(kExpiringInsert, start_time_ + 1);
  send_write(0, kInsert, start_time_);
  EXPECT_THAT(select_values("a"), IsEmpty());
  advance_clocks(2 * kMargin + 1s);
  ASSERT_OK(run_round("a"));
  compact_all_nodes();
  send_write(0, kInsert, start_time_);
  EXPECT_THAT(select_values("a"), IsEmpty());
  purge_on_all_nodes();
  const auto late_write =
      execute_query(0, fmt::format("{} USING TIMESTAMP {}", kInsert, start_time_));
  EXPECT_EQ(get_error_code(late_write), ErrorCode::invalid_argument);
  EXPECT_THAT(select_values("a"), IsEmpty());
}

// The parameter is the node that leads the repair.
class PartialPurgeTest : public LateWriteTest, public testing::WithParamInterface<size_t> {};

TEST_P(PartialPurgeTest, RepairCopiesAPurgeableCellThatCoversALateWrite) {
  const size_t leader = GetParam();
  send_write(0, kInsert, start_time_);
  const std::string late_write = read_stored_partition(0, "a");
  send_write(0, kExpiringInsert, start_time_ + 1);
  simulation.run_for(7s);
  advance_horizon("a");
  compact_node(0);
  compact_node(2);
  ASSERT_TRUE(is_purged(0, "a"));
  ASSERT_FALSE(is_purged(1, "a"));
  ASSERT_OK(run_round("a", leader));
  ASSERT_TRUE(is_purged(0, "a")) << "the expired cell covers nothing yet";
  // The floor refuses it now, but release 0.4.0 has accepted such a write.
  for (size_t node = 0; node < kNodeCount; ++node) store_partition(node, "a", late_write);
  ASSERT_THAT(select_values("a", 0, ConsistencyLevel::one), ElementsAre("x"));
  ASSERT_OK(run_round("a", leader));
  simulation.run_for(1s);
  for (size_t node = 0; node < kNodeCount; ++node) {
    EXPECT_THAT(select_values("a", node, ConsistencyLevel::one), IsEmpty()) << node;
  }
  compact_all_nodes();
  for (size_t node = 0; node < kNodeCount; ++node) EXPECT_TRUE(is_purged(node, "a")) << node;
}

INSTANTIATE_TEST_SUITE_P(Leaders, PartialPurgeTest, testing::Values(0, 1));

}  // namespace
}  // namespace widecore::replication
