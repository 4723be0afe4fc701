#include "storage/lsm/compaction_policy.h"

#include "lsm_test_support.h"

namespace widecore::storage {
namespace {

using CompactionPolicyTest = LsmTest;

// Tier merges that take over earlier rewrite the garbage, and on a slow disk never catch up.
TEST_F(CompactionPolicyTest, ShortPurgePrecedesTierMergesUntilFlushesWait) {
  ASSERT_OK(restart_tree());
  ASSERT_OK(flush(make_user_batch(100, 1)));
  run_task([&] {
    const TableMap tables{{kTable, tree_->get_snapshot(kTable)}};
    const auto is_purge_first = [&](size_t run_count) {
      return should_purge_before_tier_merges(tables, {.max_run_count = run_count}, options_);
    };
    EXPECT_FALSE(is_purge_first(1));
    SSTable& sstable = *tables.at(kTable)->runs.at(0)->files.at(0).sstable;
    sstable.get_garbage().bytes = sstable.get_index().get_uncompressed_size();
    EXPECT_TRUE(is_purge_first(options_.max_run_count - 1));
    EXPECT_FALSE(is_purge_first(options_.max_run_count));
  });
}

}  // namespace
}  // namespace widecore::storage
