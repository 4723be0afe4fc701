#include <gmock/gmock.h>

#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

const std::string kRow = make_row_write(1, 1, 10, "value");

// Node 0 forwards `key_` to its replicas, the nodes 1 to 3.
class WriteOutcomeTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    while (cluster_.is_replica(0, key_)) key_ += "x";
    ASSERT_OK(cluster_.write_partition(0, key_, kRow, ConsistencyLevel::all));
  }

  Error write_at_all(Bytes row) {
    const Result<> result = cluster_.write_partition(GetParam(), key_, row, ConsistencyLevel::all);
    return result ? Error() : result.error();
  }

  ReplicaCluster cluster_{{{1}, {1}, {1}, {1}}};
  std::string key_ = "key";
};

TEST_P(WriteOutcomeTest, CoordinatorWithoutALeaseAppliesNothing) {
  cluster_.simulation.run_for(1s);
  cluster_.get_machine(2).pause_process();
  cluster_.get_machine(3).pause_process();
  const Result<> result = cluster_.write_partition(
      GetParam(), key_, make_row_write(2, 1, 10, "other"), ConsistencyLevel::two);
  ASSERT_EQ(get_error_code(result), ErrorCode::timeout);
  // A forwarding node has also asked a paused replica, which may still coordinate the write.
  EXPECT_EQ(result.error().may_be_applied(), GetParam() == 0);
  EXPECT_THAT(cluster_.read_from_store(1, key_), testing::ElementsAre("value"));
}

TEST_P(WriteOutcomeTest, TimeoutAfterTheLogAppendMayBeApplied) {
  cluster_.get_machine(3).pause_process();
  const Error error = write_at_all(make_row_write(2, 1, 10, "other"));
  EXPECT_EQ(error.code, ErrorCode::timeout);
  EXPECT_TRUE(error.may_be_applied());
  EXPECT_THAT(cluster_.read_from_store(1, key_), testing::Contains("other"));
}

TEST_P(WriteOutcomeTest, UnavailableWriteIsNotApplied) {
  cluster_.get_machine(3).kill_process();
  cluster_.simulation.run_for(10s);
  const Error error = write_at_all(make_row_write(2, 1, 10, "other"));
  EXPECT_EQ(error.code, ErrorCode::unavailable);
  EXPECT_EQ(error.outcome, WriteOutcome::not_applied);
  EXPECT_THAT(cluster_.read_from_store(1, key_), testing::ElementsAre("value"));
}

INSTANTIATE_TEST_SUITE_P(Coordinators, WriteOutcomeTest, testing::Values(0, 1));

}  // namespace
}  // namespace widecore::replication
