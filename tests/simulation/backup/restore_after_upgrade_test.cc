#include <gtest/gtest-spi.h>

#include "base/sealed_record.h"
#include "cluster/cluster_service.h"
#include "cluster/metadata_log/node_storage.h"
#include "convergence/purge/purge_gate.h"
#include "convergence/purge/purge_service.h"
#include "model/features.h"
#include "server/data_directory.h"
#include "simulation/backup/backup_fixture.h"

namespace widecore::server {
namespace {

using convergence::PurgeState;

constexpr uint32_t kEarlierStateVersion = 2;
constexpr uint32_t kCurrentStateVersion = 3;
constexpr uint16_t kEarlierFeatureLevel = 3;

Task<Result<>> lower_stored_feature_level() {
  cluster::NodeStorage storage(get_metadata_directory("/data"));
  CO_ASSIGN_OR_RETURN(cluster::StoredNodeState stored, co_await storage.load_state());
  storage.set_local_node_id(stored.local_node_id.value());
  auto schema = std::make_shared<Schema>(*stored.metadata.value().schema);
  schema->feature_level = kEarlierFeatureLevel;
  stored.metadata->schema = std::move(schema);
  co_return co_await storage.save_metadata(*stored.metadata);
}

// The snapshot has one row. ks.t is another table, which has only a deletion of that row.
class RestoreAfterUpgradeTest : public BackupFixture {
 protected:
  void SetUp() override {
    BackupFixture::SetUp();
    execute_queries({"CREATE TABLE ks.t (k int PRIMARY KEY) WITH gc_grace_seconds = 90",
                     "CREATE TABLE ks.unwritten (k int PRIMARY KEY) WITH gc_grace_seconds = 90",
                     "INSERT INTO ks.t (k) VALUES (1)"});
    run_on_all_nodes("snapshot", {{"name", "backup"}, {"table", "ks.t"}});
    execute_queries({"TRUNCATE ks.t", "DELETE FROM ks.t WHERE k = 1"});
    simulation_.run_for(60s);
  }

  // Stops the nodes, and leaves only what an earlier release stores or sends in their purge states.
  void emulate_earlier_release(uint32_t state_version, bool has_hold = false) {
    const TableId table_id = get_metadata().get_schema().find_table("ks", "t")->table_id;
    for (const size_t index : {0, 1, 2}) {
      SimulatedMachine& machine = cluster_.get_machine(index);
      const PurgeState state = cluster_.get_first_core(index).purge_gate->get_state();
      PurgeState old_state;
      old_state.raise_min_write_time(state.get_min_write_time());
      std::get<1>(old_state.get_fields()) = std::get<1>(state.get_fields());  // The ranges.
      if (has_hold) old_state.raise_hold_time(table_id, state.get_min_write_time());
      ASSERT_OK(simulation_.run_task(machine, lower_stored_feature_level));
      machine.cut_power();
      machine.get_disk().write_file("/data/purge_state",
                                    seal_record({"WCPURGES", state_version}, old_state));
    }
  }

  void complete_upgrade() {
    cluster_.start_all_nodes();
    for (const size_t index : {0, 1, 2}) start_node(index);
    ASSERT_TRUE(simulation_.run_until(
        [&] { return get_metadata().get_schema().feature_level == kLatestFeatureLevel; }, 30s));
  }

  void purge_deletion() {
    simulation_.run_for(60s);
    run_on_all_nodes("compact");
  }

  size_t count_rows_after_restore() {
    EXPECT_THAT(get_command_error(0, "restore", {{"name", "backup"}}),
                testing::AnyOf("", testing::HasSubstr("--allow-purged-deletions")));
    return select_rows("SELECT JSON * FROM ks.t").size();
  }
};

// A new node saves the state that it has learned from an earlier release in the current format.
TEST_F(RestoreAfterUpgradeTest, ReplacedNodesReturnNoPurgedRow) {
  ASSERT_NO_FATAL_FAILURE(emulate_earlier_release(kCurrentStateVersion));
  ASSERT_NO_FATAL_FAILURE(complete_upgrade());
  execute_queries({"TRUNCATE ks.unwritten"});  // Until then it equals one that was purged.
  purge_deletion();
  EXPECT_EQ(count_rows_after_restore(), 0);
  EXPECT_OK(run_command(0, "restore", {{"name", "backup"}, {"into", "unwritten"}}));
}

// A restore may follow that round before the upgrade ends.
TEST_F(RestoreAfterUpgradeTest, RoundDuringTheUpgradeDatesCopiedDataAtTimeZero) {
  PurgeState addition;
  simulation_.run_task(cluster_.get_machine(0), [&]() -> Task<> {
    const CoreServices& services = cluster_.get_first_core(0);
    Schema schema = get_metadata().get_schema();
    schema.feature_level = kEarlierFeatureLevel;
    PurgeState learned_state;
    learned_state.raise_min_write_time(services.purge_gate->get_state().get_min_write_time());
    convergence::FirstWriteTracker tracker({services.store.get()}, "/data/unused");
    co_await tracker.collect_first_write_times(learned_state, schema, addition);
  });
  const TableId table_id = get_metadata().get_schema().find_table("ks", "t")->table_id;
  EXPECT_EQ(addition.find_first_write_time(table_id), WallSeconds{0});
}

// The table looks like one that was never written.
TEST_F(RestoreAfterUpgradeTest, TableThatWasEmptyAtTheUpgradeReturnsNoPurgedRow) {
  purge_deletion();
  ASSERT_NO_FATAL_FAILURE(emulate_earlier_release(kEarlierStateVersion));
  ASSERT_NO_FATAL_FAILURE(complete_upgrade());
  EXPECT_EQ(count_rows_after_restore(), 0);
  execute_queries({"TRUNCATE ks.t"});
  EXPECT_EQ(count_rows_after_restore(), 1);
}

TEST_F(RestoreAfterUpgradeTest, EmptyTableIsRecordedBeforeTheUpgradeEnds) {
  purge_deletion();
  ASSERT_NO_FATAL_FAILURE(emulate_earlier_release(kEarlierStateVersion));
  cluster_.start_node(0);
  ASSERT_TRUE(simulation_.run_until([&] { return cluster_.is_serving(0); }, 2min));
  ASSERT_EQ(get_metadata().get_schema().feature_level, kEarlierFeatureLevel);
  const TableId table_id = get_metadata().get_schema().find_table("ks", "t")->table_id;
  EXPECT_EQ(cluster_.get_first_core(0).purge_gate->get_state().find_first_write_time(table_id),
            WallSeconds{0});
}

// A known issue: the table looks like one that an earlier release has purged.
TEST_F(RestoreAfterUpgradeTest, KnownIssueUnwrittenTableRefusesAnOldSnapshot) {
  ASSERT_NO_FATAL_FAILURE(emulate_earlier_release(kEarlierStateVersion));
  ASSERT_NO_FATAL_FAILURE(complete_upgrade());
  purge_deletion();
  const std::string error =
      get_command_error(0, "restore", {{"name", "backup"}, {"into", "unwritten"}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error, ""), "TRUNCATE it first");
}

// The table looks like one that only a restore has written.
TEST_F(RestoreAfterUpgradeTest, TableThatWasHeldAtTheUpgradeReturnsNoPurgedRow) {
  execute_queries({"INSERT INTO ks.t (k) VALUES (2)"});
  purge_deletion();
  ASSERT_NO_FATAL_FAILURE(emulate_earlier_release(kEarlierStateVersion, /*has_hold=*/true));
  ASSERT_NO_FATAL_FAILURE(complete_upgrade());
  EXPECT_EQ(count_rows_after_restore(), 1);
}

}  // namespace
}  // namespace widecore::server
