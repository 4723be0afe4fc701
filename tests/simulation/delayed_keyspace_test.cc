#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "client/result_set.h"
#include "protocol/handshake.h"
#include "protocol/request.h"
#include "runtime/unix_time.h"
#include "simulation/fixtures/cluster_fixture.h"
#include "simulation/framework/direct_request.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

class DelayedKeyspaceTest : public testing::Test, protected ClusterFixture {
 protected:
  // Without a `delay`, the request has no client timestamp.
  Result<ByteBuffer> execute_query(std::string_view text, std::optional<Duration> delay = {}) {
    const auto send_request = [&] {
      protocol::QueryRequest request{text, {.consistency = ConsistencyLevel::quorum}};
      if (delay) {
        request.parameters.default_timestamp = get_wall_microseconds() - to_microseconds(*delay);
      }
      ByteBuffer frame;
      protocol::append_request_frame(frame, 0, request);
      return send_direct_request(cluster.get_machine(0).get_address(), std::move(frame), 20s);
    };
    return simulation.run_task(client, send_request).message;
  }

  // Only the CREATE KEYSPACE has a client timestamp.
  void SetUp() override {
    cluster.start_all_nodes();
    simulation.run_for(20s);
    ASSERT_OK(
        execute_query("CREATE KEYSPACE ks WITH replication = "
                      "{'class': 'SimpleStrategy', 'replication_factor': 3}",
                      0s));
    ASSERT_OK(execute_query("CREATE TABLE ks.t (k int PRIMARY KEY, v int)"));
    ASSERT_OK(execute_query("INSERT INTO ks.t (k) VALUES (1)"));
  }

  size_t count_rows() {
    return client::ResultSet::decode(execute_query("SELECT v FROM ks.t").value())->get_row_count();
  }
};

TEST_F(DelayedKeyspaceTest, StatementFromBeforeTheKeyspaceDiscardsNothing) {
  for (const std::string_view text :
       {"TRUNCATE ks.t", "ALTER TABLE ks.t DROP v", "DROP TABLE ks.t"}) {
    const Result<ByteBuffer> response = execute_query(text, 4s);
    ASSERT_FALSE(response) << text;
    EXPECT_THAT(response.error().message, testing::HasSubstr("delayed or repeated"));
  }
  EXPECT_EQ(count_rows(), 1U);
}

TEST_F(DelayedKeyspaceTest, SlowClockIsAcceptedOnceItPassesTheCreationOfTheKeyspace) {
  simulation.run_for(4s);
  ASSERT_OK(execute_query("TRUNCATE ks.t", 4s));
  EXPECT_EQ(count_rows(), 0U);
}

// A known issue: only a timestamp within 1 s of its arrival disregards a creation in the future.
TEST_F(DelayedKeyspaceTest, KnownIssueFastCreatorOfTheKeyspaceBlocksAnotherClient) {
  ASSERT_OK(
      execute_query("CREATE KEYSPACE fast WITH replication = "
                    "{'class': 'SimpleStrategy', 'replication_factor': 3}",
                    -10min));
  ASSERT_OK(execute_query("CREATE TABLE fast.t (k int PRIMARY KEY)", 2s));
  const Result<ByteBuffer> response = execute_query("TRUNCATE fast.t", 2s);
  const bool is_refused = !response && response.error().message.contains("delayed or repeated");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_refused), "is_refused");
  EXPECT_OK(execute_query("TRUNCATE fast.t", 0s));
}

}  // namespace
}  // namespace widecore::simulation
