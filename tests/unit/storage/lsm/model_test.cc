#include "model/result_builder.h"
#include "unit/storage/lsm/lsm_test_support.h"

namespace widecore::storage {
namespace {

// From this seed on, each file draws its compression.
constexpr uint64_t kFirstCompressedSeed = 12;

class LsmModelTest : public LsmTest, public testing::WithParamInterface<uint64_t> {
 protected:
  LsmModelTest() : LsmTest(GetParam()) {
    constexpr size_t kBudgets[] = {0, 300_KiB, 1_MiB, 64_MiB};
    options_.resident_budget_bytes = kBudgets[GetParam() % 4];
    options_.min_file_size = 16_KiB << random_.draw_below(7);
    if (GetParam() % 3 == 0) options_.compaction_strategy = CompactionStrategy::tiered;
    options_.max_run_count = random_.draw_bool(0.5) ? 8 : 48;
    if (GetParam() < kFirstCompressedSeed) return;
    select_format_ = [this](TableId) {
      return SSTableFormat{random_.draw_bool(0.5) ? 3 : SSTableIndex::kLatestFormatVersion,
                           static_cast<Compression>(random_.draw_below(4))};
    };
  }

  Task<> check_random_slice() {
    const auto& [key, partition] = *std::next(model_.begin(), random_.draw_below(model_.size()));
    std::set<std::string> boundaries;
    for (size_t count = 2 * random_.draw_below(4); boundaries.size() < count;) {
      boundaries.insert(draw_boundary(random_));
    }
    ByteBuffer ranges;
    for (const std::string& boundary : boundaries) append_sized_bytes(ranges, boundary);
    const ReadCommand command{
        .key = key.view(),
        .slice = {.ranges = ranges,
                  .row_limit = random_.draw_bool(0.3) ? kNoRowLimit : 1U << random_.draw_below(10),
                  .group_component_count = static_cast<uint8_t>(random_.draw_below(2)),
                  .is_reversed = random_.draw_bool(0.3)},
        .byte_limit = 1_GiB};
    ReadResult expected;
    select_from_partition(command, partition, expected);
    CO_ASSERT_OK_AND_ASSIGN(const std::string actual, co_await read_partition(*tree_, command));
    EXPECT_TRUE(actual == expected.partition.view()) << "key " << key.bytes;
  }

  Task<> check_random_scan() {
    const auto draw_token = [&] {
      return make_user_key(random_.draw_below(20)).token + random_.draw_between(-1, 1);
    };
    const TokenSpan span{draw_token(), draw_token()};
    PartitionMap expected = model_;
    std::erase_if(expected, [&](const auto& entry) {
      return entry.first.table_id != kTable || !span.contains_token(entry.first.token);
    });
    CO_ASSERT_OK_AND_ASSIGN(const PartitionMap actual, co_await scan_table(*tree_, kTable, span));
    EXPECT_TRUE(actual == expected) << "tokens " << span.first << " to " << span.last;
  }

  // Flushes for ever, and retries after errors. Checkpoint N covers the batches before index N.
  Task<> run_flush_loop() {
    auto tree = co_await LsmTree::open_tree(options_);
    if (!tree) co_return;
    tree_ = tree->release();
    if (select_format_) tree_->get_context().select_format = select_format_;
    const std::string& checkpoint = tree_->get_checkpoint();
    for (size_t index = checkpoint.empty() ? 0 : std::stoul(checkpoint);;) {
      if (index == batches_.size()) batches_.push_back(draw_batch(random_));
      if (co_await flush_batch(*tree_, batches_[index], std::to_string(index + 1))) {
        acknowledged_count_ = ++index;
      }
      co_await sleep_for(Duration(random_.draw_below(4'000'000)));
    }
  }

  void set_error_probability(double probability) {
    DiskOptions& options = disk_.get_options();
    options.read_error_probability = options.write_error_probability = probability;
  }

  Random random_{GetParam()};
  std::vector<PartitionMap> batches_;
  size_t acknowledged_count_ = 0;
};

TEST_P(LsmModelTest, ReadsMatchTheModelDuringCompaction) {
  ASSERT_OK(restart_tree());
  for (int round = 1; round <= 80; ++round) {
    ASSERT_OK(flush(draw_batch(random_)));
    if (model_.empty()) continue;
    for (int count = 0; count < 6; ++count) run_task([&] { return check_random_slice(); });
    if (round % 8 == 0) run_task([&] { return check_random_scan(); });
    if (random_.draw_bool(0.03)) ASSERT_OK(restart_tree());
    ASSERT_LE(tree_->get_resident_bytes(), options_.resident_budget_bytes);
    ASSERT_LE(tree_->get_snapshot(kTable)->runs.size(), options_.max_run_count);
  }
  ASSERT_OK(check_model());
  ASSERT_OK(run_task([&] { return tree_->compact_all(); }));
  EXPECT_EQ(tree_->get_snapshot(kTable)->runs.size(), 1);
  EXPECT_EQ(tree_->get_resident_bytes(), 0);
  EXPECT_OK(check_model());
}

TEST_P(LsmModelTest, CrashesKeepExactlyTheCheckpointedFlushes) {
  size_t model_count = 0;
  for (int round = 0; round < 8; ++round) {
    // The second process may crash while it recovers.
    for (const uint64_t max_nanoseconds : {80'000'000, 4'000'000}) {
      if (machine_.is_running()) {
        random_.draw_bool(0.7) ? machine_.cut_power() : machine_.kill_process();
      }
      set_error_probability(random_.draw_bool(0.3) ? 0.03 : 0);
      machine_.start_process([&] { return run_flush_loop(); });
      simulation_.run_for(Duration(random_.draw_below(max_nanoseconds)));
    }
    set_error_probability(0);
    ASSERT_OK(restart_tree());
    const std::string& checkpoint = tree_->get_checkpoint();
    const size_t recovered_count = checkpoint.empty() ? 0 : std::stoul(checkpoint);
    ASSERT_GE(recovered_count, std::max(acknowledged_count_, model_count));
    for (; model_count < recovered_count; ++model_count) merge_into(model_, batches_[model_count]);
    ASSERT_OK(check_model()) << "round " << round;
  }
  EXPECT_GT(acknowledged_count_, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LsmModelTest, testing::Range<uint64_t>(0, 18));

TEST_F(LsmTest, FilesOfAFailedCommitAreNotRecycled) {
  const std::string partition = make_partition(1, 1);
  int applied_failure_count = 0;
  for (int round = 0; round < 60; ++round) {
    ASSERT_OK(restart_tree());
    ASSERT_OK(run_task([&] { return tree_->compact_all(); }));
    const PartitionMap batch = {{make_user_key(round), partition}};
    disk_.get_options().write_error_probability = 0.3;
    const Result<> flushed =
        run_task([&] { return flush_batch(*tree_, batch, std::to_string(round)); });
    disk_.get_options().write_error_probability = 0;
    // Overwrites all free files, without a commit.
    const size_t file_count = list_sstable_paths().size();
    run_task([&]() -> Task<> {
      RunWriter writer(*tree_, 0);
      for (TableId table_id{1}; table_id <= TableId(file_count + 1); ++table_id) {
        writer.add_partition({table_id, 0, "other"}, partition);
      }
      EXPECT_OK(co_await writer.write_buffered());
    });
    ASSERT_OK(restart_tree());
    if (tree_->get_checkpoint() == std::to_string(round)) {
      merge_into(model_, batch);
      applied_failure_count += flushed ? 0 : 1;
    }
    ASSERT_OK(check_model());
  }
  EXPECT_GT(applied_failure_count, 0);
}

TEST_F(LsmTest, ModelCheckDetectsAMissingWrite) {
  ASSERT_OK(restart_tree());
  ASSERT_OK(flush(make_user_batch(10, 2)));
  EXPECT_OK(check_model());
  merge_into(model_, make_user_key(3), make_partition(1, 1, 7));
  EXPECT_EQ(get_error_code(check_model()), ErrorCode::internal);
}

}  // namespace
}  // namespace widecore::storage
