#include "storage/lsm/span_export.h"
#include "unit/storage/lsm/lsm_test_support.h"

// The disk reads, memory and disk space that the tree uses.
namespace widecore::storage {
namespace {

constexpr int kUserCount = 2000;

class LsmCostTest : public LsmTest {
 protected:
  struct ReadCost {
    double read_count = 0;
    double read_bytes = 0;
  };

  void SetUp() override { ASSERT_OK(restart_as_only_replica()); }

  Result<> restart_as_only_replica() {
    RETURN_IF_ERROR(restart_tree());
    run_task([&] { tree_->set_expected_reads([](TableId) { return SpanList{TokenSpan()}; }); });
    simulation_.run_for(1ms);
    return {};
  }

  ReadCost get_total_cost() {
    return {get_metric("widecore_sstable_disk_reads_total"),
            get_metric("widecore_sstable_disk_read_bytes_total")};
  }

  // Returns the mean cost of a lookup.
  ReadCost measure_lookups(int first_user, int user_count, Slice slice = {}) {
    const ReadCost before = get_total_cost();
    run_task([&]() -> Task<> {
      for (int user = first_user; user < first_user + user_count; ++user) {
        const OwnedKey key = make_user_key(user);
        CO_ASSERT_OK(co_await read_partition(*tree_, {.key = key.view(), .slice = slice}));
      }
    });
    const ReadCost after = get_total_cost();
    return {(after.read_count - before.read_count) / user_count,
            (after.read_bytes - before.read_bytes) / user_count};
  }

  // Writes about 9 MB, in which every user is in every flush.
  void load_users() {
    for (int row = 0; row < 10; ++row) ASSERT_OK(flush(make_user_batch(kUserCount, 4, row)));
    wait_until_idle();
  }
};

TEST_F(LsmCostTest, LookupIsOneReadOfThePartitionAfterALoadAndAfterARestart) {
  load_users();
  ASSERT_OK(flush(make_user_batch(kUserCount, 1, 20)));
  for (int pass = 0; pass < 2; ++pass) {
    wait_until_idle();
    EXPECT_GT(tree_->get_resident_bytes(), 0);
    const ReadCost cost = measure_lookups(0, kUserCount);
    EXPECT_EQ(cost.read_count, 1);
    EXPECT_LT(cost.read_bytes, model_.begin()->second.size() + 32);
    EXPECT_LT(measure_lookups(kUserCount, kUserCount).read_count, 0.01);
    ASSERT_OK(restart_as_only_replica());
  }
  EXPECT_OK(check_model());
}

TEST_F(LsmCostTest, ImportedSpansThatCutBaseFilesLeaveNoCompactionBacklog) {
  load_users();
  ASSERT_OK(run_task([&] { return tree_->compact_all(); }));
  run_task([&]() -> Task<> {
    const TableSnapshot source = tree_->get_snapshot(kTable);
    TableVersion receiver;
    RunId last_run_id = 0;
    constexpr Token kSpanWidth = kMaxToken / 4;
    for (Token index = -4; index < 4; ++index) {
      SpanExport span_export(*tree_, *source, {index * kSpanWidth, (index + 1) * kSpanWidth - 1});
      while (std::optional<FileBatch> batch = (co_await span_export.prepare_batch()).value()) {
        add_batch_to_version(std::move(*batch), receiver, [&] { return ++last_run_id; });
      }
    }
    EXPECT_GT(receiver.get_size(), source->get_size() * 0.95);
    EXPECT_EQ(receiver.get_upper_size(), 0);
  });
}

TEST_F(LsmCostTest, ContinualAppendsKeepOneReadAndRecycleFiles) {
  load_users();
  ASSERT_OK(run_task([&] { return tree_->compact_all(); }));
  const double created_count = get_metric("widecore_sstable_files_created_total");
  const double recycled_count = get_metric("widecore_sstable_files_recycled_total");
  for (int row = 20; row < 50; ++row) {
    ASSERT_OK(flush(make_user_batch(kUserCount / 4, 1, row)));
    // The budget has 8 chunks, so the output of a tier merge may have to be loaded afterwards.
    EXPECT_LT(measure_lookups(row * 100 % kUserCount, 100).read_count, 1.05);
    simulation_.run_for(100ms);
    EXPECT_LT(disk_.get_used_bytes(), get_metric("widecore_lsm_data_bytes") * 1.3)
        << "row " << row << ", free file bytes " << get_metric("widecore_lsm_free_file_bytes");
  }
  EXPECT_GT(get_metric("widecore_sstable_files_recycled_total") - recycled_count,
            2 * (get_metric("widecore_sstable_files_created_total") - created_count));
}

TEST_F(LsmCostTest, LoadOfAnUnreadTableIsRewrittenLessAndMergedOnceItIsRead) {
  constexpr TableId kLoadedTable = kTable + 1;
  load_users();
  ASSERT_OK(run_task([&] { return tree_->compact_all(); }));
  ASSERT_OK(flush(make_user_batch(kUserCount, 1, 20)));
  for (int pass = 0; pass < 3; ++pass) measure_lookups(0, kUserCount);
  const double written_bytes = get_metric("widecore_compaction_written_bytes_total");
  PartitionMap batch;
  for (int row = 0; row < 40; ++row) {
    for (const auto& [key, partition] : make_user_batch(kUserCount * 3 / 4, 1, row)) {
      batch[{kLoadedTable, key.token, key.bytes}] = partition;
    }
    ASSERT_OK(flush(batch));
    EXPECT_EQ(measure_lookups(0, 100).read_count, 1);
    simulation_.run_for(100ms);
  }
  EXPECT_LT(get_metric("widecore_compaction_written_bytes_total") - written_bytes,
            2.5 * tree_->get_snapshot(kLoadedTable)->get_size());
  EXPECT_GT(tree_->get_snapshot(kLoadedTable)->get_upper_size(), options_.resident_budget_bytes);

  for (int pass = 0; pass < 2; ++pass) {
    for (const auto& [key, partition] : batch) {
      ASSERT_OK(run_task([&] { return read_whole_partition(*tree_, key); }));
      measure_lookups(0, 1);
      simulation_.run_for(1ms);
    }
  }
  EXPECT_LT(tree_->get_snapshot(kLoadedTable)->get_upper_size(), options_.resident_budget_bytes);
  EXPECT_OK(check_model());
}

TEST_F(LsmCostTest, FullCompactionNeedsLittleTemporarySpace) {
  options_.resident_budget_bytes = 64_MiB;
  ASSERT_OK(restart_tree());
  for (int row = 0; row < 3; ++row) ASSERT_OK(flush(make_user_batch(kUserCount, 16, row)));
  disk_.get_options().capacity_bytes = disk_.get_used_bytes() * 1.1;
  ASSERT_OK(run_task([&] { return tree_->compact_all(); }));
  EXPECT_OK(check_model());
}

TEST_F(LsmCostTest, CompactionSkipsFilesWithoutNewData) {
  load_users();
  ASSERT_OK(run_task([&] { return tree_->compact_all(); }));
  const double written_bytes = get_metric("widecore_compaction_written_bytes_total");
  ASSERT_OK(flush(make_user_batch(2, 20, 20)));
  ASSERT_OK(run_task([&] { return tree_->compact_all(); }));
  EXPECT_LT(get_metric("widecore_compaction_written_bytes_total") - written_bytes,
            6 * options_.min_file_size);
  EXPECT_OK(check_model());
}

TEST_F(LsmCostTest, LargePartitionReadsOnlyTheNeededBlocks) {
  constexpr int kGroupCount = 16;
  ASSERT_OK(flush({{make_user_key(0), make_partition(kGroupCount, 2000)}}));
  const ReadCost first_rows = measure_lookups(0, 1, {.row_limit = 32});
  EXPECT_EQ(first_rows.read_count, 1);
  EXPECT_LE(first_rows.read_bytes, 16_KiB);
  EXPECT_EQ(measure_lookups(0, 1, {.row_limit = 32, .is_reversed = true}).read_count, 1);

  disk_.get_options().min_latency = disk_.get_options().max_latency = 100ms;
  const Duration start_time = simulation_.get_elapsed_time();
  const ReadCost group_starts = measure_lookups(0, 1, {.group_component_count = 1});
  EXPECT_LT(simulation_.get_elapsed_time() - start_time, 200ms) << "more than one round";
  EXPECT_LE(group_starts.read_count, kGroupCount + 1);
  EXPECT_LE(group_starts.read_bytes, kGroupCount * 8_KiB);
}

TEST_F(LsmCostTest, IndexesStayWithinOneAndAHalfPercent) {
  options_.min_file_size = 4_MiB;
  options_.resident_budget_bytes = 0;
  ASSERT_OK(restart_tree());
  for (const int rows_per_user : {1, 8, 40, 2000}) {
    const size_t index_bytes = tree_->get_index_bytes();
    const double data_bytes = get_metric("widecore_lsm_data_bytes");
    const std::string partition = make_partition(1, rows_per_user);
    PartitionMap batch;
    for (int user = 0; user < 20'000 / rows_per_user; ++user) {
      const OwnedKey key = make_user_key(user);
      batch[{kTable + rows_per_user, key.token, key.bytes}] = partition;
    }
    ASSERT_OK(flush(batch));
    EXPECT_LT(tree_->get_index_bytes() - index_bytes,
              0.015 * (get_metric("widecore_lsm_data_bytes") - data_bytes))
        << "rows_per_user=" << rows_per_user;
  }
}

TEST_F(LsmCostTest, DroppedTableFreesItsFilesOnceSnapshotsEnd) {
  load_users();
  run_task([&]() -> Task<> {
    TableScanner scanner(tree_->get_snapshot(kTable), {});
    CO_ASSERT_OK(co_await tree_->drop_table(kTable));
    CO_ASSERT_OK(co_await flush_batch(*tree_, make_user_batch(kUserCount, 4)));
    co_await sleep_for(5s);
    for (int user = 0; user < kUserCount; ++user) {
      EXPECT_EQ(co_await scanner.advance_partition(), true);
    }
  });
  simulation_.run_for(5s);
  EXPECT_EQ(tree_->get_index_bytes() + tree_->get_resident_bytes(), 0);
  EXPECT_LT(disk_.get_used_bytes(), 3 * options_.min_file_size);
  ASSERT_OK(restart_tree());
  EXPECT_TRUE(tree_->get_tables().empty());
}

}  // namespace
}  // namespace widecore::storage
