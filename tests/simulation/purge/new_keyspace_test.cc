// A keyspace whose replicas took no part in the earlier purge rounds.
#include "simulation/fixtures/purge_fixture.h"

namespace widecore::replication {
namespace {

using NewKeyspaceTest = PurgeFixture;

TEST_F(NewKeyspaceTest, ReadRepairNeedsNoEpochOfAnEarlierRound) {
  write_to_all("DROP TABLE t");
  write_to_all(
      "CREATE KEYSPACE single WITH replication = {'class': 'SimpleStrategy', 'replication_factor': "
      "1}");
  write_to_all("CREATE TABLE single.t (k text PRIMARY KEY)");
  ASSERT_OK(run_round("a"));
  write_to_all("CREATE TABLE t (k text, c int, v text, PRIMARY KEY (k, c))");
  for (size_t node = 0; node < kNodeCount; ++node) {
    write_to_all(fmt::format("INSERT INTO t (k, c, v) VALUES ('b', {}, 'x')", node));
    store_partition(node, "a", read_stored_partition(node, "b"));
    EXPECT_EQ(select_values("a", node), std::vector<std::string>(node + 1, "x"));
  }
}

}  // namespace
}  // namespace widecore::replication
