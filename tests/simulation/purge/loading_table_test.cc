// A table that an alias writes, and has not read yet, still awaits rows with earlier timestamps.
#include "runtime/unix_time.h"
#include "simulation/fixtures/purge_fixture.h"

namespace widecore::replication {
namespace {

using testing::IsEmpty;

class LoadingTableTest : public PurgeFixture,
                         public testing::WithParamInterface<std::string_view> {};

INSTANTIATE_TEST_SUITE_P(
    DeadRows, LoadingTableTest,
    testing::Values("DELETE FROM current WHERE k = 'a'",
                    "INSERT INTO current (k, c, v) VALUES ('a', 0, 'expiring') USING TTL 1"));

TEST_P(LoadingTableTest, PurgesOnlyAfterTheSwitch) {
  write_to_all("CREATE TABLE old (k text, c int, v text, PRIMARY KEY (k, c))");
  write_to_all("CREATE ALIAS current FOR old ALSO WRITE t");
  const Timestamp load_timestamp =
      simulation.run_task(cluster.get_client_machine(), get_wall_microseconds) - 1'000'000;
  write_to_all(GetParam());
  simulation.run_for(3s);
  advance_horizon("a");
  compact_all_nodes();

  write_to_all(fmt::format("INSERT INTO t (k, c, v) VALUES ('a', 0, 'loaded') USING TIMESTAMP {}",
                           load_timestamp));
  EXPECT_THAT(select_values("a"), IsEmpty());

  write_to_all("ALTER ALIAS current FOR t ALSO WRITE old");
  advance_horizon("a");
  compact_all_nodes();
  EXPECT_TRUE(is_purged(0, "a"));
}

}  // namespace
}  // namespace widecore::replication
