#include "runtime/position_file.h"

#include "runtime/record_file.h"
#include "runtime/simulation.h"
#include "support/coroutine_test.h"

namespace widecore {
namespace {

constexpr RecordFormat kFormat{"TEST", 1};

// The disk has one file, which holds the id of the last boot.
class PositionEvidenceTest : public testing::Test {
 protected:
  void SetUp() override {
    restart_process();
    simulation_.run_task(machine_, [] {
      record_unverified_spans("spans");
      record_raft_state_verified();
    });
  }

  PositionEvidence restart_process() {
    machine_.kill_process();
    return simulation_.run_task(machine_, [&]() -> Task<PositionEvidence> {
      const Result<uint64_t> boot_id = co_await load_record_file<uint64_t>(kFormat, "/boot");
      options_.disk_boot_id = boot_id.value_or(0);
      const Result<> opened = co_await open_position_file(options_);
      EXPECT_TRUE(opened);
      if (co_await save_record_file(kFormat, "/boot", ++boot_id_)) record_boot(boot_id_);
      co_return get_position_evidence();
    });
  }

  // The process after the next one must not inherit a verification either.
  void expect_invalidation(PositionVerdict expected_verdict) {
    EXPECT_EQ(restart_process().verdict, expected_verdict);
    simulation_.run_task(machine_, record_rollback_handled);
    const PositionEvidence evidence = restart_process();
    EXPECT_EQ(evidence.verdict, PositionVerdict::valid);
    EXPECT_FALSE(evidence.unverified_spans);
    EXPECT_FALSE(evidence.is_raft_state_verified);
  }

  Simulation simulation_{1};
  SimulatedMachine& machine_ = simulation_.add_machine();
  PositionFileOptions options_{.path = "/run/position", .tracked_paths = {"/boot"}};
  uint64_t boot_id_ = 0;
};

TEST_F(PositionEvidenceTest, VerificationSurvivesKillsAndFailedSaves) {
  machine_.get_disk().get_options().sync_error_probability = 0.4;
  for (int count = 0; count < 100; ++count) {
    const PositionEvidence evidence = restart_process();
    ASSERT_EQ(evidence.verdict, PositionVerdict::valid);
    ASSERT_TRUE(evidence.unverified_spans && evidence.is_raft_state_verified);
    EXPECT_EQ(evidence.unverified_spans->view(), "spans");
  }
}

TEST_F(PositionEvidenceTest, SpansThatDoNotFitCountAsAllSpans) {
  simulation_.run_task(machine_, [] { record_unverified_spans(std::string(1_MiB, 's')); });
  EXPECT_FALSE(restart_process().unverified_spans);
}

TEST_F(PositionEvidenceTest, UnsavedStateInvalidatesTheFile) {
  simulation_.run_task(machine_, [] {
    record_unsaved_state(UnsavedState::loss, true);
    record_unsaved_state(UnsavedState::address_claims, true);
    record_unsaved_state(UnsavedState::loss, false);
  });
  expect_invalidation(PositionVerdict::absent);
}

TEST_F(PositionEvidenceTest, UnsavedMetadataEpochIsRequiredUntilItIsSaved) {
  simulation_.run_task(machine_, [] { record_unsaved_metadata_epoch(7); });
  EXPECT_EQ(restart_process().min_metadata_epoch, 7);
  simulation_.run_task(machine_, [] {
    record_unsaved_metadata_epoch(6);
    record_saved_metadata_epoch(6);
  });
  const PositionEvidence evidence = restart_process();
  EXPECT_EQ(evidence.verdict, PositionVerdict::valid);
  EXPECT_EQ(evidence.min_metadata_epoch, 7);
  simulation_.run_task(machine_, [] { record_saved_metadata_epoch(7); });
  EXPECT_EQ(restart_process().min_metadata_epoch, 0);
}

TEST_F(PositionEvidenceTest, AnotherFingerprintInvalidatesTheFile) {
  options_.machine_fingerprint = 2;
  expect_invalidation(PositionVerdict::absent);
}

TEST_F(PositionEvidenceTest, StartOnAnotherVolumeInvalidatesTheFile) {
  machine_.kill_process();
  const SimulatedDisk::Snapshot snapshot = machine_.get_disk().take_snapshot();
  machine_.get_disk().wipe_contents();
  EXPECT_EQ(restart_process().verdict, PositionVerdict::absent);
  machine_.kill_process();
  machine_.get_disk().restore_snapshot(snapshot);
  expect_invalidation(PositionVerdict::absent);
}

TEST_F(PositionEvidenceTest, DiskThatHasRunElsewhereIsNoRollback) {
  const std::string path = std::exchange(options_.path, "/run/other");
  EXPECT_EQ(restart_process().verdict, PositionVerdict::absent);
  options_.path = path;
  expect_invalidation(PositionVerdict::absent);
}

TEST_F(PositionEvidenceTest, RollbackInvalidatesTheFile) {
  const SimulatedDisk::Snapshot snapshot = machine_.get_disk().take_snapshot();
  restart_process();
  machine_.kill_process();
  machine_.get_disk().restore_snapshot(snapshot);
  expect_invalidation(PositionVerdict::rolled_back);
}

}  // namespace
}  // namespace widecore
