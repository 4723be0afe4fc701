#include <gtest/gtest-spi.h>

#include "client/result_set.h"
#include "protocol/handshake.h"
#include "protocol/request.h"
#include "runtime/unix_time.h"
#include "simulation/cluster_fixture.h"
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
};

// An expected failure: see journal/bug-late-schema-statement.md.
TEST_F(DelayedKeyspaceTest, KnownIssueTruncationFromBeforeTheKeyspaceDiscardsRows) {
  cluster.start_all_nodes();
  simulation.run_for(20s);
  ASSERT_OK(execute_query(
      "CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}",
      0s));
  ASSERT_OK(execute_query("CREATE TABLE ks.t (k int PRIMARY KEY)"));
  ASSERT_OK(execute_query("INSERT INTO ks.t (k) VALUES (1)"));
  std::ignore = execute_query("TRUNCATE ks.t", 4s);
  const size_t row_count =
      client::ResultSet::decode(execute_query("SELECT k FROM ks.t").value())->get_row_count();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(row_count, 1U), "row_count");
}

}  // namespace
}  // namespace widecore::simulation
