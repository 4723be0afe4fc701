#include <gtest/gtest-spi.h>

#include "backup/snapshot_format.h"
#include "convergence/purge/purge_gate.h"
#include "convergence/purge/purge_service.h"
#include "runtime/unix_time.h"
#include "simulation/backup/backup_fixture.h"

namespace widecore::server {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kSelectAll = "SELECT JSON * FROM ks.t";
constexpr std::string_view kOutdatedMessage = "may lack deletions";

// Gives the snapshot "backup" the content of format version 4.
Task<Result<>> remove_snapshot_horizons() {
  CO_ASSIGN_OR_RETURN(backup::Snapshot snapshot, co_await backup::load_snapshot("/data", "backup"));
  snapshot.manifest.origin->gc_grace_seconds.clear();
  for (backup::ReplicatedRange& range : snapshot.manifest.origin->placements.at("ks").ranges) {
    range = {range.span, range.replicas};
  }
  co_return co_await backup::write_snapshot_manifest(snapshot);
}

// Copies the snapshot "backup" to "legacy", with the content of format version 1.
Task<Result<>> copy_snapshot_without_origin(uint32_t replication_factor) {
  CO_ASSIGN_OR_RETURN(const backup::Snapshot snapshot,
                      co_await backup::load_snapshot("/data", "backup"));
  backup::Snapshot copy{"/data/snapshots/legacy",
                        {snapshot.manifest.schema, snapshot.manifest.data_file_sizes}};
  auto keyspace = std::make_shared<KeyspaceSchema>(*copy.manifest.schema.keyspaces.at("ks"));
  keyspace->replication.replication_factor = replication_factor;
  copy.manifest.schema.keyspaces["ks"] = std::move(keyspace);
  CO_RETURN_IF_ERROR(co_await create_directories(copy.directory));
  CO_ASSIGN_OR_RETURN(auto input,
                      co_await backup::SnapshotFile<backup::SnapshotRecord>::open(snapshot, 0));
  CO_ASSIGN_OR_RETURN(auto output,
                      co_await backup::SnapshotFile<backup::SnapshotRecord>::create(copy, 0));
  while (!input.is_at_end()) {
    CO_ASSIGN_OR_RETURN(backup::SnapshotRecord record, co_await input.read_next_record());
    CO_RETURN_IF_ERROR(co_await output.append_record(std::move(record)));
  }
  co_return co_await backup::write_snapshot_manifest(copy);
}

class PurgeBetweenSnapshotsTest : public BackupFixture {
 protected:
  void create_row() {
    execute_queries(
        {"CREATE TABLE ks.t (k int PRIMARY KEY, v int) WITH gc_grace_seconds = 0 AND "
         "max_write_age_seconds = 0",
         "INSERT INTO ks.t (k, v) VALUES (1, 1)"});
  }
  void take_snapshot(size_t index) {
    ASSERT_OK(run_command(index, "snapshot", {{"name", "backup"}}));
  }
  void purge_row() {
    execute_queries({"DELETE FROM ks.t WHERE k = 1"});
    run_on_all_nodes("flush");
    simulation_.run_for(20s);
    run_on_all_nodes("compact");
  }
  // Node 2 already has its snapshot.
  void finish_backup_after_purge_and_restore() {
    simulation_.run_for(60s);
    for (const size_t index : {0, 1}) take_snapshot(index);
    execute_queries({"TRUNCATE ks.t"});
    run_on_all_nodes("restore", {{"name", "backup"}});
  }
  // Updates ks.u during two of its snapshots. An earlier release neither freezes nor records their
  // horizons.
  void take_slow_backup(bool is_earlier_release) {
    create_table(1500, 50'000);
    // The slow snapshots read this table last.
    execute_queries(
        {"CREATE TABLE ks.u (k int PRIMARY KEY, a int, b int, s set<int>) WITH gc_grace_seconds = "
         "0 AND max_write_age_seconds = 0",
         "INSERT INTO ks.u (k, a, b, s) VALUES (1, 1, 1, {1})"});
    run_on_all_nodes("compact");
    take_snapshot(2);
    int finished_count = 0;
    for (const size_t index : {0, 1}) {
      // With a higher latency, the requests of purge rounds time out at random.
      cluster_.get_machine(index).get_disk().get_options().max_latency = 30ms;
      cluster_.get_client_machine().spawn_task([&, index]() -> Task<> {
        AdminArguments arguments = {{"name", "backup"}};
        EXPECT_OK(co_await call_command(index, "snapshot", arguments));
        ++finished_count;
      });
    }
    simulation_.run_for(500ms);
    // These copies keep the frozen gates alive for the reads in progress.
    std::vector<convergence::PurgeGate> gate_copies;
    if (is_earlier_release) {
      for (const size_t index : {0, 1}) {
        convergence::PurgeGate& gate = *cluster_.get_first_core(index).purge_gate;
        gate_copies.push_back(gate);
        gate.unfreeze_horizons();
      }
    }
    const Timestamp time_before_update =
        simulation_.run_task(cluster_.get_client_machine(), get_wall_microseconds);
    execute_queries({"UPDATE ks.u SET a = 2, b = null, s = {2} WHERE k = 1"});
    ASSERT_OK(run_command(2, "flush"));
    const TableId table_id = get_metadata().get_schema().find_table("ks", "u")->table_id;
    const Token token = compute_token(std::string_view("\0\0\0\1", 4));
    const auto can_purge_update = [&](size_t index) {
      const CleanupRule rule = simulation_.run_task(cluster_.get_machine(index), [&] {
        return cluster_.get_first_core(index).purge_gate->get_cleanup_rule(table_id, token);
      });
      return rule.timestamp_floor >= time_before_update &&
             rule.replicated_horizon > time_before_update / 1'000'000 + 1;
    };
    for (Duration elapsed{}; !can_purge_update(0) || !can_purge_update(1); elapsed += 10ms) {
      ASSERT_LT(elapsed, 1min);
      simulation_.run_for(10ms);
    }
    for (const size_t index : {0, 1}) ASSERT_OK(run_command(index, "compact"));
    ASSERT_EQ(finished_count, 0);
    ASSERT_TRUE(simulation_.run_until([&] { return finished_count == 2; }, 5min));
    for (const size_t index : {0, 1}) {
      cluster_.get_machine(index).get_disk().get_options().max_latency = 100us;
    }
    if (is_earlier_release) {
      for (const size_t index : {0, 1, 2}) {
        ASSERT_OK(simulation_.run_task(cluster_.get_machine(index), remove_snapshot_horizons));
      }
    }
    execute_queries({"TRUNCATE ks.u"});
  }
};

TEST_F(PurgeBetweenSnapshotsTest, OverwrittenCollectionIsNotComplete) {
  execute_queries(
      {"CREATE TABLE ks.t (k int PRIMARY KEY, v set<int>) WITH gc_grace_seconds = 0 AND "
       "max_write_age_seconds = 0",
       "CREATE TABLE ks.unpurged (k int PRIMARY KEY, v set<int>)",
       "INSERT INTO ks.t (k, v) VALUES (1, {1})"});
  take_snapshot(2);
  execute_queries({"UPDATE ks.t SET v = {2} WHERE k = 1"});
  finish_backup_after_purge_and_restore();
  EXPECT_THAT(get_command_error(0, "check-restore"), HasSubstr(kOutdatedMessage));
  EXPECT_EQ(get_command_error(0, "check-restore", {{"table", "ks.unpurged"}}), "");

  execute_queries({"TRUNCATE ks.t"});
  for (const size_t index : {0, 1}) ASSERT_OK(run_command(index, "restore", {{"name", "backup"}}));
  EXPECT_THAT(get_command_error(0, "check-restore"), HasSubstr("every QUORUM write"));
  EXPECT_THAT(select_rows(kSelectAll), ElementsAre(R"({"k": 1, "v": [2]})"));
}

TEST_F(PurgeBetweenSnapshotsTest, SnapshotWithoutConfirmedDeliveryIsNotComplete) {
  create_row();
  cluster_.terminate_node(0);
  simulation_.run_for(20s);
  take_snapshot(2);
  start_node(0);
  finish_backup_after_purge_and_restore();
  EXPECT_THAT(get_command_error(0, "check-restore"), HasSubstr(kOutdatedMessage));
}

TEST_F(PurgeBetweenSnapshotsTest, SlowBackupOfAHealthyClusterIsComplete) {
  create_row();
  execute_queries({"DELETE FROM ks.t WHERE k = 1"});
  take_snapshot(2);
  finish_backup_after_purge_and_restore();
  EXPECT_EQ(get_command_error(0, "check-restore"), "");
  EXPECT_THAT(select_rows(kSelectAll), IsEmpty());
}

TEST_F(PurgeBetweenSnapshotsTest, RestoreOverAnEarlierBackupIsNotComplete) {
  create_row();
  run_on_all_nodes("snapshot", {{"name", "earlier"}});
  execute_queries({"DELETE FROM ks.t WHERE k = 1"});
  simulation_.run_for(60s);
  take_snapshot(2);
  finish_backup_after_purge_and_restore();
  run_on_all_nodes("restore", {{"name", "earlier"}});
  EXPECT_THAT(get_command_error(0, "check-restore"), HasSubstr(kOutdatedMessage));
}

TEST_F(PurgeBetweenSnapshotsTest, OutdatedSnapshotCountsAfterTheLossOfItsNode) {
  create_row();
  ASSERT_OK(run_command(2, "snapshot", {{"name", "earlier"}}));
  purge_row();
  run_on_all_nodes("snapshot", {{"name", "backup"}});
  execute_queries({"TRUNCATE ks.t"});
  SimulatedDisk& disk = cluster_.get_machine(2).get_disk();
  const std::string directory = "/data/snapshots/backup";
  for (const std::string& path : disk.list_files(directory)) {
    cluster_.get_machine(0).get_disk().write_file(
        "/data/snapshots/copy" + path.substr(directory.size()), *disk.read_file(path));
  }
  for (const size_t index : {0, 1}) ASSERT_OK(run_command(index, "restore", {{"name", "backup"}}));
  ASSERT_OK(run_command(0, "restore", {{"name", "copy"}}));
  ASSERT_EQ(get_command_error(0, "check-restore"), "");
  ASSERT_OK(run_command(2, "restore", {{"name", "earlier"}}));
  cluster_.get_machine(2).cut_power();
  EXPECT_THAT(get_command_error(0, "check-restore"), HasSubstr("did not answer"));
  disk.wipe_contents();
  start_node(2);
  simulation_.run_for(5s);
  EXPECT_THAT(get_command_error(0, "check-restore"), HasSubstr(kOutdatedMessage));
}

TEST_F(PurgeBetweenSnapshotsTest, StatementWithoutItsNullIsNotComplete) {
  execute_queries(
      {"CREATE TABLE ks.t (k int PRIMARY KEY, a int, b int) WITH gc_grace_seconds = 0 AND "
       "max_write_age_seconds = 0",
       "INSERT INTO ks.t (k, a, b) VALUES (1, 1, 1)"});
  take_snapshot(2);
  execute_queries({"UPDATE ks.t SET a = 2, b = null WHERE k = 1"});
  finish_backup_after_purge_and_restore();
  EXPECT_THAT(get_command_error(0, "check-restore"), HasSubstr(kOutdatedMessage));
}

TEST_F(PurgeBetweenSnapshotsTest, SlowSnapshotsThatStartTogetherKeepTheirTombstones) {
  ASSERT_NO_FATAL_FAILURE(take_slow_backup(/*is_earlier_release=*/false));
  run_on_all_nodes("restore", {{"name", "backup"}, {"table", "ks.u"}});
  EXPECT_THAT(select_rows("SELECT JSON * FROM ks.u"),
              ElementsAre(R"({"k": 1, "a": 2, "b": null, "s": [2]})"));
  EXPECT_EQ(get_command_error(0, "check-restore", {{"table", "ks.u"}}), "");
}

// The manifest of an earlier release does not record when its snapshot ended.
TEST_F(PurgeBetweenSnapshotsTest, PurgeDuringASnapshotOfAnEarlierReleaseNeedsTheOverride) {
  ASSERT_NO_FATAL_FAILURE(take_slow_backup(/*is_earlier_release=*/true));
  for (const size_t index : {0, 1, 2}) {
    EXPECT_THAT(get_command_error(index, "restore", {{"name", "backup"}, {"table", "ks.u"}}),
                HasSubstr("--allow-purged-deletions"));
  }
  EXPECT_THAT(select_rows("SELECT JSON * FROM ks.u"), IsEmpty());

  run_on_all_nodes("restore",
                   {{"name", "backup"}, {"table", "ks.u"}, {"allow_purged_deletions", "true"}});
  ASSERT_THAT(select_rows("SELECT JSON * FROM ks.u"),
              ElementsAre(R"({"k": 1, "a": 2, "b": 1, "s": [1, 2]})"));
  const std::string error = get_command_error(0, "check-restore", {{"table", "ks.u"}});
  EXPECT_THAT(error, HasSubstr("UNKNOWN"));
  EXPECT_THAT(error, HasSubstr("do not record when they ended"));
}

TEST_F(PurgeBetweenSnapshotsTest, BackupOfAnEarlierReleaseIsCompleteWithinTheGracePeriod) {
  execute_queries({"CREATE TABLE ks.t (k int PRIMARY KEY, a int, b int)",
                   "INSERT INTO ks.t (k, a, b) VALUES (1, 1, 1)"});
  for (const size_t index : {0, 1, 2}) {
    take_snapshot(index);
    ASSERT_OK(simulation_.run_task(cluster_.get_machine(index), remove_snapshot_horizons));
  }
  execute_queries({"TRUNCATE ks.t"});
  simulation_.run_for(60s);
  run_on_all_nodes("restore", {{"name", "backup"}});
  EXPECT_EQ(get_command_error(0, "check-restore"), "");
}

TEST_F(PurgeBetweenSnapshotsTest, SnapshotWithoutAnOriginReturnsNoPurgedRow) {
  create_row();
  take_snapshot(0);
  ASSERT_OK(simulation_.run_task(cluster_.get_machine(0),
                                 [] { return copy_snapshot_without_origin(1); }));
  purge_row();
  EXPECT_THAT(get_command_error(0, "restore", {{"name", "legacy"}}),
              HasSubstr("--allow-purged-deletions"));
  EXPECT_THAT(select_rows(kSelectAll), IsEmpty());
  execute_queries({"TRUNCATE ks.t"});
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    simulation_.run_for(20s);
    ASSERT_OK(run_command(0, "restore", {{"name", "legacy"}}));
  }
  EXPECT_THAT(select_rows(kSelectAll), testing::SizeIs(1));
}

TEST_F(PurgeBetweenSnapshotsTest, ReplicatedSnapshotWithoutAnOriginNeedsTheOverride) {
  create_row();
  take_snapshot(0);
  ASSERT_OK(simulation_.run_task(cluster_.get_machine(0),
                                 [] { return copy_snapshot_without_origin(3); }));
  execute_queries({"TRUNCATE ks.t"});
  EXPECT_THAT(get_command_error(0, "restore", {{"name", "legacy"}}),
              HasSubstr("does not record when it ended"));
  EXPECT_THAT(select_rows(kSelectAll), IsEmpty());
  ASSERT_OK(run_command(0, "restore", {{"name", "legacy"}, {"allow_purged_deletions", "true"}}));
  EXPECT_THAT(select_rows(kSelectAll), testing::SizeIs(1));
}

TEST_F(PurgeBetweenSnapshotsTest, BackupUnderTheSnapshotOfALaterTruncateIsNotComplete) {
  create_row();
  run_on_all_nodes("snapshot", {{"name", "backup"}});
  purge_row();
  execute_queries({"TRUNCATE ks.t"});
  simulation_.run_for(5s);
  run_on_all_nodes("restore", {{"name", "dropped-ks-t-1"}});
  EXPECT_EQ(get_command_error(0, "check-restore"), "");
  run_on_all_nodes("restore", {{"name", "backup"}});
  EXPECT_THAT(get_command_error(0, "check-restore"), HasSubstr(kOutdatedMessage));
}

TEST_F(PurgeBetweenSnapshotsTest, RestoreIntoTheLiveTableReturnsNoPurgedRow) {
  create_row();
  run_on_all_nodes("snapshot", {{"name", "backup"}});
  purge_row();
  EXPECT_THAT(get_command_error(0, "restore", {{"name", "backup"}}),
              HasSubstr("--allow-purged-deletions"));
  EXPECT_THAT(select_rows(kSelectAll), IsEmpty());
  run_on_all_nodes("restore", {{"name", "backup"}, {"allow_purged_deletions", "true"}});
  EXPECT_THAT(select_rows(kSelectAll), testing::SizeIs(1));
}

TEST_F(PurgeBetweenSnapshotsTest, RestoreAfterTheEndOfTheHoldReturnsNoPurgedRow) {
  create_row();
  run_on_all_nodes("snapshot", {{"name", "backup"}});
  execute_queries({"TRUNCATE ks.t"});
  run_on_all_nodes("restore", {{"name", "backup"}});
  execute_queries({"DELETE FROM ks.t WHERE k = 1"});
  simulation_.run_for(20s);
  run_on_all_nodes("restore", {{"name", "backup"}});
  for (const size_t index : {0, 1, 2}) cluster_.get_machine(index).set_clock_skew(25h);
  for (const size_t index : {0, 1, 2}) {
    simulation_.run_task(cluster_.get_machine(index), [&] {
      return cluster_.get_first_core(index).purge->get_clock().reset_offsets();
    });
  }
  purge_row();
  EXPECT_THAT(get_command_error(0, "restore", {{"name", "backup"}}),
              HasSubstr("--allow-purged-deletions"));
  // A new hold does not hide that purge.
  run_on_all_nodes("snapshot", {{"name", "later"}});
  run_on_all_nodes("restore", {{"name", "later"}, {"allow_purged_deletions", "true"}});
  EXPECT_THAT(get_command_error(0, "restore", {{"name", "backup"}}),
              HasSubstr("--allow-purged-deletions"));
  EXPECT_THAT(select_rows(kSelectAll), IsEmpty());
}

TEST_F(PurgeBetweenSnapshotsTest, PurgeUnderATemporaryGraceIsRemembered) {
  execute_queries(
      {"CREATE TABLE ks.t (k int PRIMARY KEY, v int)", "INSERT INTO ks.t (k, v) VALUES (1, 1)"});
  run_on_all_nodes("snapshot", {{"name", "earlier"}});
  execute_queries({"ALTER TABLE ks.t WITH gc_grace_seconds = 0 AND max_write_age_seconds = 0"});
  purge_row();
  execute_queries({"ALTER TABLE ks.t WITH gc_grace_seconds = 864000"});
  simulation_.run_for(1s);
  for (const size_t index : {0, 1, 2}) {
    cluster_.get_machine(index).cut_power();
    start_node(index);
  }
  run_on_all_nodes("snapshot", {{"name", "later"}});
  EXPECT_THAT(get_command_error(0, "restore", {{"name", "earlier"}}),
              HasSubstr("--allow-purged-deletions"));
  for (const char* name : {"later", "dropped-ks-t-1"}) {
    execute_queries({"TRUNCATE ks.t"});
    simulation_.run_for(5s);
    run_on_all_nodes("restore", {{"name", name}});
    EXPECT_EQ(get_command_error(0, "check-restore"), "");
    run_on_all_nodes("restore", {{"name", "earlier"}});
    EXPECT_THAT(get_command_error(0, "check-restore"), HasSubstr(kOutdatedMessage)) << name;
  }
}

TEST_F(PurgeBetweenSnapshotsTest, HoldDoesNotHideAPurgeUnderATemporaryGrace) {
  execute_queries({"CREATE TABLE ks.t (k int PRIMARY KEY, v int)",
                   "INSERT INTO ks.t (k, v) VALUES (1, 1)",
                   "CREATE TABLE ks.other (k int PRIMARY KEY, v int)"});
  run_on_all_nodes("snapshot", {{"name", "backup"}});
  execute_queries({"ALTER TABLE ks.t WITH gc_grace_seconds = 0 AND max_write_age_seconds = 0"});
  purge_row();
  run_on_all_nodes("restore", {{"name", "backup"},
                               {"table", "ks.other"},
                               {"into", "ks.t"},
                               {"allow_purged_deletions", "true"}});
  execute_queries({"ALTER TABLE ks.t WITH gc_grace_seconds = 864000"});
  simulation_.run_for(1s);
  EXPECT_THAT(get_command_error(0, "restore", {{"name", "backup"}, {"table", "ks.t"}}),
              HasSubstr("--allow-purged-deletions"));
  EXPECT_THAT(select_rows(kSelectAll), IsEmpty());
}

TEST_F(PurgeBetweenSnapshotsTest, HoldWithoutARecordedHorizonHidesNoPurge) {
  execute_queries(
      {"CREATE TABLE ks.t (k int PRIMARY KEY, v int) WITH gc_grace_seconds = 1 AND "
       "max_write_age_seconds = 0",
       "INSERT INTO ks.t (k, v) VALUES (1, 1)"});
  simulation_.run_for(20s);
  execute_queries({"ALTER TABLE ks.t WITH gc_grace_seconds = 2"});
  simulation_.run_for(20s);
  run_on_all_nodes("snapshot", {{"name", "backup"}});
  purge_row();
  // Below feature level 4, a hold adds only its time to the state.
  const TableId table_id = get_metadata().get_schema().keyspaces.at("ks")->tables.at("t")->table_id;
  for (const size_t index : {0, 1, 2}) {
    convergence::PurgeGate& gate = *cluster_.get_first_core(index).purge_gate;
    convergence::PurgeState state = gate.get_state();
    state.raise_hold_time(table_id, state.get_min_write_time());
    gate.install_state(std::move(state));
  }
  EXPECT_THAT(get_command_error(0, "restore", {{"name", "backup"}}),
              HasSubstr("--allow-purged-deletions"));
  EXPECT_THAT(select_rows(kSelectAll), IsEmpty());
  // The tombstone is gone, so only the refusal has kept the row deleted.
  run_on_all_nodes("restore", {{"name", "backup"}, {"allow_purged_deletions", "true"}});
  EXPECT_THAT(select_rows(kSelectAll), testing::SizeIs(1));
}

// A known issue: the purge state does not show whether a hold has recorded its horizon.
TEST_F(PurgeBetweenSnapshotsTest, KnownIssueRestoreIntoTheLiveTableIsRefusedUnderItsHold) {
  execute_queries(
      {"CREATE TABLE ks.t (k int PRIMARY KEY, v int) WITH gc_grace_seconds = 10 AND "
       "max_write_age_seconds = 0",
       "INSERT INTO ks.t (k, v) VALUES (1, 1)"});
  run_on_all_nodes("snapshot", {{"name", "backup"}});
  ASSERT_EQ(get_command_error(0, "restore", {{"name", "backup"}}), "");
  purge_row();
  // Without the hold, the grace period and the rise of the floor would have ended by then.
  simulation_.run_for(60s);
  run_on_all_nodes("compact");
  const std::string error = get_command_error(1, "restore", {{"name", "backup"}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error, ""), "may have purged deletions");
  for (const size_t index : {1, 2}) {
    ASSERT_OK(
        run_command(index, "restore", {{"name", "backup"}, {"allow_purged_deletions", "true"}}));
    EXPECT_THAT(select_rows(kSelectAll), IsEmpty()) << "the hold has not kept the tombstone";
    purge_row();
  }
  EXPECT_EQ(get_command_error(0, "check-restore"), "");
  EXPECT_THAT(select_rows(kSelectAll), IsEmpty());
}

// Without a purge round, only the first write bounds the age of a deletion that a snapshot lacks.
TEST_F(PurgeBetweenSnapshotsTest, SnapshotBesideAnIsolatedReplicaIsRestoredAfterTheFirstRound) {
  execute_queries(
      {"CREATE TABLE ks.t (k int PRIMARY KEY, v int)", "INSERT INTO ks.t (k, v) VALUES (1, 1)"});
  cluster_.isolate_node(2);
  simulation_.run_for(5s);
  take_snapshot(0);
  cluster_.end_isolations();
  simulation_.run_for(20s);
  EXPECT_EQ(get_command_error(0, "restore", {{"name", "backup"}}), "");
}

TEST_F(PurgeBetweenSnapshotsTest, SnapshotBeforeTheFirstPurgeRoundIsRestored) {
  execute_queries(
      {"CREATE TABLE ks.t (k int PRIMARY KEY, v int)", "INSERT INTO ks.t (k, v) VALUES (1, 1)"});
  cluster_.get_machine(2).cut_power();
  simulation_.run_for(5s);
  take_snapshot(0);
  start_node(2);
  simulation_.run_for(20s);
  EXPECT_EQ(get_command_error(0, "restore", {{"name", "backup"}}), "");
}

// The later snapshot records that bound.
TEST_F(PurgeBetweenSnapshotsTest, SnapshotsAroundTheFirstPurgeRoundAreComplete) {
  execute_queries(
      {"CREATE TABLE ks.t (k int PRIMARY KEY, v int)", "INSERT INTO ks.t (k, v) VALUES (1, 1)"});
  cluster_.get_machine(2).cut_power();
  simulation_.run_for(5s);
  for (const size_t index : {0, 1}) take_snapshot(index);
  start_node(2);
  simulation_.run_for(20s);
  take_snapshot(2);
  execute_queries({"TRUNCATE ks.t"});
  run_on_all_nodes("restore", {{"name", "backup"}});
  ASSERT_THAT(select_rows(kSelectAll), ElementsAre(R"({"k": 1, "v": 1})"));
  EXPECT_EQ(get_command_error(0, "check-restore"), "");
}

TEST_F(PurgeBetweenSnapshotsTest, SnapshotFromBeforeTheFirstPurgeRoundCanBeOutdated) {
  create_row();
  cluster_.get_machine(1).cut_power();
  simulation_.run_for(5s);
  take_snapshot(2);
  start_node(1);
  purge_row();
  finish_backup_after_purge_and_restore();
  EXPECT_THAT(get_command_error(0, "check-restore"), HasSubstr(kOutdatedMessage));
}

// A known issue: a purged tombstone leaves no trace.
TEST_F(PurgeBetweenSnapshotsTest, SnapshotsThatStartFarApartAreStillIncompleteWithoutDeletions) {
  execute_queries(
      {"CREATE TABLE ks.t (k int PRIMARY KEY, a int, b int) WITH gc_grace_seconds = 0 AND "
       "max_write_age_seconds = 0",
       "INSERT INTO ks.t (k, a, b) VALUES (1, 1, 1)"});
  take_snapshot(2);
  finish_backup_after_purge_and_restore();
  const std::string error = get_command_error(0, "check-restore");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error, ""), "may lack deletions");
}

TEST_F(PurgeBetweenSnapshotsTest, FirstRestoreIntoAnotherTableReturnsNoPurgedRow) {
  create_row();
  run_on_all_nodes("snapshot", {{"name", "backup"}});
  execute_queries({"TRUNCATE ks.t"});
  purge_row();
  for (const size_t index : {0, 1, 2}) {
    cluster_.get_machine(index).cut_power();
    start_node(index);
  }
  EXPECT_THAT(get_command_error(0, "restore", {{"name", "backup"}}),
              HasSubstr("--allow-purged-deletions"));
  EXPECT_THAT(select_rows(kSelectAll), IsEmpty());

  // Purge rounds over a table without data do not count.
  execute_queries({"TRUNCATE ks.t"});
  simulation_.run_for(60s);
  run_on_all_nodes("restore", {{"name", "backup"}});
  EXPECT_EQ(get_command_error(0, "check-restore"), "");
  EXPECT_THAT(select_rows(kSelectAll), testing::SizeIs(1));
}

TEST_F(PurgeBetweenSnapshotsTest, DeletionBeforeTheUpgradeReturnsNoPurgedRow) {
  execute_queries({"CREATE TABLE ks.t (k int PRIMARY KEY) WITH gc_grace_seconds = 90",
                   "CREATE TABLE ks.flushed (k int PRIMARY KEY) WITH gc_grace_seconds = 90",
                   "CREATE TABLE ks.unwritten (k int PRIMARY KEY) WITH gc_grace_seconds = 90",
                   "INSERT INTO ks.t (k) VALUES (1)"});
  run_on_all_nodes("snapshot", {{"name", "backup"}, {"table", "ks.t"}});
  execute_queries({"TRUNCATE ks.t", "DELETE FROM ks.flushed WHERE k = 1"});
  simulation_.run_for(5s);
  run_on_all_nodes("flush");
  execute_queries({"DELETE FROM ks.t WHERE k = 1"});
  simulation_.run_for(60s);
  // Format version 2 has no times of first writes.
  for (const size_t index : {0, 1, 2}) {
    const convergence::PurgeState state = cluster_.get_first_core(index).purge_gate->get_state();
    convergence::PurgeState old_state;
    old_state.raise_min_write_time(state.get_min_write_time());
    std::get<1>(old_state.get_fields()) = std::get<1>(state.get_fields());  // The ranges.
    cluster_.get_machine(index).cut_power();
    SimulatedDisk& disk = cluster_.get_machine(index).get_disk();
    ASSERT_TRUE(disk.read_file("/data/purge_state"));
    disk.write_file("/data/purge_state", seal_record({"WCPURGES", 2}, old_state));
  }
  cluster_.start_all_nodes();
  for (const size_t index : {0, 1, 2}) start_node(index);
  simulation_.run_for(60s);
  run_on_all_nodes("compact");
  for (const char* table : {"t", "flushed"}) {
    EXPECT_THAT(get_command_error(0, "restore", {{"name", "backup"}, {"into", table}}),
                HasSubstr("--allow-purged-deletions"));
    EXPECT_THAT(select_rows(fmt::format("SELECT JSON * FROM ks.{}", table)), IsEmpty());
  }
  EXPECT_OK(run_command(0, "restore", {{"name", "backup"}, {"into", "unwritten"}}));
}

TEST_F(PurgeBetweenSnapshotsTest, OldSnapshotIsRestoredIntoATableWithOnlyRecentWrites) {
  execute_queries({"CREATE TABLE ks.t (k int PRIMARY KEY, v int) WITH gc_grace_seconds = 60",
                   "INSERT INTO ks.t (k, v) VALUES (1, 1)"});
  run_on_all_nodes("snapshot", {{"name", "backup"}});
  execute_queries({"TRUNCATE ks.t"});
  simulation_.run_for(120s);
  execute_queries({"INSERT INTO ks.t (k, v) VALUES (2, 2)"});
  simulation_.run_for(20s);
  run_on_all_nodes("restore", {{"name", "backup"}});
  EXPECT_EQ(get_command_error(0, "check-restore"), "");
  EXPECT_THAT(select_rows(kSelectAll), testing::SizeIs(2));
}

class PartialHoldTest : public BackupFixture {
 protected:
  PartialHoldTest() : BackupFixture(3, 1) {}
};

TEST_F(PartialHoldTest, HoldThatIsLearnedFromAPeerHidesNoPurge) {
  constexpr int kRowCount = 30;
  execute_queries({"CREATE TABLE ks.t (k int PRIMARY KEY)"});
  for (int key = 0; key < kRowCount; ++key) {
    ASSERT_OK(send_query(fmt::format("INSERT INTO ks.t (k) VALUES ({})", key)));
  }
  run_on_all_nodes("snapshot", {{"name", "backup"}});
  // A restore through node 1 is interrupted when only node 0 has stored its hold.
  const NodeId holder = get_metadata().get_local_node_id();
  const convergence::PurgeStateRequest request{
      {get_metadata().get_schema().find_table("ks", "t")->table_id}};
  ASSERT_OK(simulation_.run_task(cluster_.get_machine(1), [&] {
    return cluster_.get_first_core(1).rpc->call(get_metadata().get_node(holder).get_endpoint(),
                                                request, get_monotonic_time() + 10s);
  }));
  execute_queries({"ALTER TABLE ks.t WITH gc_grace_seconds = 0 AND max_write_age_seconds = 0"});
  for (int key = 0; key < kRowCount; ++key) {
    ASSERT_OK(send_query(fmt::format("DELETE FROM ks.t WHERE k = {}", key)));
  }
  simulation_.run_for(20s);
  run_on_all_nodes("compact");
  for (const size_t index : {1, 2}) {
    ASSERT_OK(simulation_.run_task(cluster_.get_machine(index), [&] {
      return cluster_.get_first_core(index).purge->learn_from_peer(holder);
    }));
  }
  execute_queries({"ALTER TABLE ks.t WITH gc_grace_seconds = 864000"});
  simulation_.run_for(1s);
  EXPECT_THAT(get_command_error(1, "restore", {{"name", "backup"}}),
              HasSubstr("--allow-purged-deletions"));
  EXPECT_THAT(select_rows(kSelectAll), IsEmpty());
}

}  // namespace
}  // namespace widecore::server
