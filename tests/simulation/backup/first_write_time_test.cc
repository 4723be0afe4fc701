// The time of a table's first write, which bounds what the table can have purged.
#include "convergence/purge/purge_gate.h"
#include "runtime/record_file.h"
#include "simulation/backup/backup_fixture.h"

namespace widecore::server {
namespace {

class FirstWriteTimeTest : public BackupFixture {};

// The replicas joined during the upgrade, and lost power before they had recorded its end.
TEST_F(FirstWriteTimeTest, DeletionBeforeAnInterruptedUpgradeReturnsNoPurgedRow) {
  execute_queries({"CREATE TABLE ks.t (k int PRIMARY KEY) WITH gc_grace_seconds = 90",
                   "INSERT INTO ks.t (k) VALUES (1)"});
  run_on_all_nodes("snapshot", {{"name", "backup"}});
  execute_queries({"TRUNCATE ks.t", "DELETE FROM ks.t WHERE k = 1"});
  simulation_.run_for(60s);
  for (const size_t index : {0, 1, 2}) {
    const convergence::PurgeState state = cluster_.get_first_core(index).purge_gate->get_state();
    convergence::PurgeState copied_state;
    copied_state.raise_min_write_time(state.get_min_write_time());
    std::get<1>(copied_state.get_fields()) = std::get<1>(state.get_fields());  // The ranges.
    SimulatedMachine& machine = cluster_.get_machine(index);
    ASSERT_OK(simulation_.run_task(machine, []() -> Task<Result<>> {
      CO_RETURN_IF_ERROR(co_await remove_file("/data/purge_state_tracked"));
      co_return co_await sync_directory("/data");
    }));
    machine.cut_power();
    machine.get_disk().write_file("/data/purge_state", seal_record({"WCPURGES", 3}, copied_state));
  }
  cluster_.start_all_nodes();
  for (const size_t index : {0, 1, 2}) start_node(index);
  simulation_.run_for(60s);
  run_on_all_nodes("compact");
  EXPECT_THAT(get_command_error(0, "restore", {{"name", "backup"}}),
              testing::HasSubstr("--allow-purged-deletions"));
  EXPECT_THAT(select_rows("SELECT JSON * FROM ks.t"), testing::IsEmpty());
}

TEST_F(FirstWriteTimeTest, RestartBeforeTheFirstPurgeRoundFailsNoRestore) {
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
  EXPECT_EQ(error, "");
}

}  // namespace
}  // namespace widecore::server
