#include "replication/read/reconciliation.h"

#include <gmock/gmock.h>

#include "unit/replication/sample_partitions.h"

namespace widecore::replication {
namespace {

using testing::ElementsAre;

// Whole partitions, one per replica, read as the coordinator reads them.
struct ReplicaSet {
  std::vector<std::string> partitions;
  bool should_repair = false;
  bool should_widen = false;

  ReadResult read_page(const ReadCommand& command) {
    ReadCommand request = command;
    std::vector<ReadResult> results(partitions.size());
    std::vector<const ReadResult*> versions;
    for (size_t index = 0; index < partitions.size(); ++index) {
      select_from_partition(request, partitions[index], results[index]);
      versions.push_back(&results[index]);
    }
    if (should_widen && widen_slice(request.slice, versions)) {
      for (size_t index = 0; index < partitions.size(); ++index) {
        select_from_partition(request, partitions[index], results[index]);
      }
    }
    ReadResult reconciled = reconcile_results(command, request.slice, versions);
    for (size_t index = 0; should_repair && index < partitions.size(); ++index) {
      const ByteBuffer repair = compute_repair(reconciled.partition, results[index]);
      partitions[index] = merge_changes({partitions[index], std::string(repair.view())});
    }
    return reconciled;
  }

  RowValues read_rows(const ReadCommand& command) {
    return read_remaining_pages(command, read_page(command),
                                [this](const ReadCommand& next) { return read_page(next); });
  }
};

TEST(ReconciliationTest, GroupedReadSkipsRowThatAnotherReplicaDeleted) {
  // The second replica's first live row, "oldest", lies behind a row that it has never seen.
  ReplicaSet replicas{{
      merge_changes({make_row_write(1, 1, 10, "deleted"), make_row_write(1, 2, 10, "newest")}),
      merge_changes({make_row_deletion(1, 1, 20), make_row_write(1, 3, 10, "oldest")}),
  }};
  EXPECT_THAT(replicas.read_rows({.slice = {.group_component_count = 1}, .now = kNow}),
              ElementsAre("newest"));
}

TEST(ReconciliationTest, NewerRowInGroupNeedsOneRoundAndRepairsOnlyThatRow) {
  const std::string old_rows =
      merge_changes({make_row_write(1, 5, 10, "old"), make_row_write(2, 5, 10, "other")});
  const std::string new_row = make_row_write(1, 4, 20, "new");
  const ReadCommand command{.slice = {.group_component_count = 1}, .now = kNow};
  ReadResult current;
  ReadResult stale;
  select_from_partition(command, merge_changes({old_rows, new_row}), current);
  select_from_partition(command, old_rows, stale);

  const ReadResult reconciled =
      reconcile_results(command, command.slice, std::array<const ReadResult*, 2>{&current, &stale});
  EXPECT_FALSE(reconciled.has_more);
  EXPECT_THAT(list_row_values(command.slice, reconciled), ElementsAre("new", "other"));
  EXPECT_EQ(compute_repair(reconciled.partition, stale).view(), new_row);
  EXPECT_TRUE(compute_repair(reconciled.partition, current).empty());
}

TEST(ReconciliationTest, ExactRangesFindAResultAfterFurtherWrites) {
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    Random random(seed);
    std::vector<std::string> changes;
    const auto add_changes = [&] {
      for (int64_t count = random.draw_between(1, 30); count > 0; --count)
        changes.push_back(draw_change(random));
      return merge_changes(changes);
    };
    ByteBuffer ranges;
    ReadResult result;
    select_from_partition({.slice = draw_slice(random, ranges), .now = kNow}, add_changes(),
                          result);
    ranges = make_exact_ranges(result.partition);
    const ReadCommand exact_command{.slice = {.ranges = ranges}, .now = kNow};
    ReadResult later;
    select_from_partition(exact_command, merge_changes(changes), later);
    ASSERT_EQ(later.partition.view(), result.partition.view()) << seed;
    select_from_partition(exact_command, add_changes(), later);
    ASSERT_TRUE(compute_repair(result.partition, later).empty()) << seed;
  }
}

TEST(ReconciliationTest, RandomDivergentReplicasMatchTheirFullMerge) {
  for (uint64_t seed = 0; seed < 20000; ++seed) {
    Random random(seed);
    ReplicaSet replicas{.should_repair = random.draw_bool(0.5),
                        .should_widen = random.draw_bool(0.2)};
    std::vector<std::vector<std::string>> changes(random.draw_between(2, 3));
    for (int64_t count = random.draw_between(1, 50); count > 0; --count) {
      const std::string change = draw_change(random);
      for (auto& replica_changes : changes) {
        if (random.draw_bool(0.6)) replica_changes.push_back(change);
      }
    }
    std::ranges::transform(changes, std::back_inserter(replicas.partitions), merge_changes);
    const std::string merged = merge_changes(replicas.partitions);
    ByteBuffer ranges;
    const ReadCommand command{.slice = draw_slice(random, ranges),
                              .byte_limit = static_cast<uint32_t>(1 << random.draw_between(0, 12)),
                              .now = kNow};

    const RowValues expected = select_row_values(command.slice, merged);
    ASSERT_EQ(replicas.read_rows(command), expected) << "seed=" << seed;
    ASSERT_EQ(merge_changes(replicas.partitions), merged) << "seed=" << seed;
    if (!replicas.should_repair) continue;
    for (const std::string& partition : replicas.partitions) {
      ASSERT_EQ(select_row_values(command.slice, partition), expected) << "seed=" << seed;
    }
  }
}

}  // namespace
}  // namespace widecore::replication
