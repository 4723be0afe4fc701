// The time of a table's first write, which bounds what the table can have purged.
#include <gtest/gtest-spi.h>

#include "unit/backup/backup_fixture.h"

namespace widecore::server {
namespace {

class FirstWriteTimeTest : public BackupFixture {};

// A known issue: the creation time of a table is not durable.
TEST_F(FirstWriteTimeTest, KnownIssueRestartBeforeTheFirstPurgeRoundFailsARestore) {
  execute_queries(
      {"CREATE TABLE ks.t (k int PRIMARY KEY, v int)", "INSERT INTO ks.t (k, v) VALUES (1, 1)"});
  // No purge round runs while node 2 is isolated.
  cluster_.isolate_node(2);
  simulation_.run_for(5s);
  ASSERT_OK(run_command(0, "snapshot", {{"name", "backup"}}));
  simulation_.run_for(5min);
  execute_queries(
      {"CREATE TABLE ks.target (k int PRIMARY KEY, v int) WITH gc_grace_seconds = 120"});
  ASSERT_OK(send_query("INSERT INTO ks.target (k, v) VALUES (2, 2)", ConsistencyLevel::quorum));
  cluster_.get_machine(1).kill_process();
  cluster_.end_isolations();
  for (const size_t index : {1, 2}) start_node(index);
  simulation_.run_for(20s);
  const std::string error =
      get_command_error(0, "restore", {{"name", "backup"}, {"table", "ks.t"}, {"into", "target"}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error, ""), "may have purged deletions");
}

}  // namespace
}  // namespace widecore::server
