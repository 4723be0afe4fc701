#include "replication/messages/read_view.h"

#include <gmock/gmock.h>

#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

using enum ConsistencyLevel;
using testing::ElementsAre;

constexpr Bytes kKey = "user";
constexpr size_t kNodeCount = 4;

// One node is no replica, and forwards its reads.
class ReadViewTest : public testing::Test {
 protected:
  ReadViewTest() {
    for (size_t node = 0; node < kNodeCount; ++node) {
      if (cluster.is_replica(node, kKey)) replicas.push_back(node);
    }
    write_batch("old");
  }

  std::string make_batch(Bytes value) {
    ++timestamp;
    return merge_changes(
        {make_row_write(1, 1, timestamp, value), make_row_write(2, 1, timestamp, value)});
  }
  void write_batch(Bytes value) {
    ASSERT_OK(cluster.write_partition(replicas[0], kKey, make_batch(value), all));
    cluster.simulation.run_for(100ms);
  }

  Task<Result<RowValues>> run_read(size_t node, ReadView& view, uint32_t group) {
    ByteBuffer ranges;
    append_range(ranges, {make_prefix({group}), make_prefix({group + 1})});
    const ReadCommand command{
        make_partition_key(kKey), {.ranges = ranges}, kDefaultByteLimit, kNow, bypasses_cache};
    const RequestOptions options{
        .consistency = consistency, .deadline = get_monotonic_time() + 2s, .view = &view};
    CO_ASSIGN_OR_RETURN(const ReadResult result,
                        co_await cluster.get_node(node).coordinators[0]->read(
                            cluster.get_replica_map(), command, options));
    co_return list_row_values({}, result);
  }
  RowValues read_group(size_t node, ReadView& view, uint32_t group) {
    const Result<RowValues> rows = cluster.simulation.run_task(
        cluster.get_machine(node), [&] { return run_read(node, view, group); });
    EXPECT_OK(rows);
    return rows.value_or(RowValues());
  }
  void close_view(size_t node, ReadView& view) {
    cluster.simulation.run_task(cluster.get_machine(node), [&] {
      cluster.get_node(node).coordinators[0]->close_view(compute_token(kKey), view);
    });
  }
  double count_snapshots(std::span<const size_t> nodes) {
    double count = 0;
    for (const size_t node : nodes)
      count += cluster.read_metric(node, "widecore_replica_read_views");
    return count;
  }
  // Returns the view's replica other than replicas[0].
  size_t find_remote_member(const ReadView& view) {
    return view.snapshot_ids.contains(cluster.get_node_id(replicas[1])) ? replicas[1] : replicas[2];
  }

  ReplicaCluster cluster{{{2}, {3}, {1}, {2}}};
  std::vector<size_t> replicas;
  Timestamp timestamp = 0;
  ConsistencyLevel consistency = quorum;
  bool bypasses_cache = false;  // Such a read is not tracked.
};

TEST_F(ReadViewTest, LaterReadsOmitALaterWrite) {
  for (const ConsistencyLevel level : {one, quorum, all}) {
    consistency = level;
    for (size_t node = 0; node < kNodeCount; ++node) {
      write_batch("old");
      ReadView view;
      EXPECT_THAT(read_group(node, view, 1), ElementsAre("old"));
      write_batch("new");
      EXPECT_THAT(read_group(node, view, 2), ElementsAre("old"));
      close_view(node, view);
      EXPECT_THAT(read_group(node, view, 2), ElementsAre("new"));
    }
  }
}

TEST_F(ReadViewTest, TrackedViewHasOneSnapshotUntilItIsClosed) {
  for (const bool is_tracked : {true, false}) {
    bypasses_cache = !is_tracked;
    ReadView view;
    read_group(replicas[0], view, 1);
    cluster.simulation.run_for(10ms);
    EXPECT_EQ(count_snapshots(replicas), is_tracked ? 1 : 2);
    close_view(replicas[0], view);
    cluster.simulation.run_for(10ms);
    EXPECT_EQ(count_snapshots(replicas), 0);
  }
}

TEST_F(ReadViewTest, SnapshotsOfAFrozenCoordinatorExpireAtTheDeadline) {
  consistency = all;
  ReadView view;
  read_group(replicas[0], view, 1);
  cluster.get_machine(replicas[0]).pause_process();
  EXPECT_EQ(count_snapshots(std::span(replicas).subspan(1)), 2);
  cluster.simulation.run_for(2010ms);
  EXPECT_EQ(count_snapshots(std::span(replicas).subspan(1)), 0);

  read_group(replicas[1], view, 2);
  EXPECT_TRUE(view.is_lost);
}

TEST_F(ReadViewTest, FrozenReplicaLosesTheViewBeforeTheDeadline) {
  bypasses_cache = true;
  ReadView view;
  read_group(replicas[0], view, 1);
  cluster.get_machine(find_remote_member(view)).pause_process();
  const Duration start_time = cluster.simulation.get_elapsed_time();
  read_group(replicas[0], view, 2);
  ASSERT_TRUE(view.is_lost);
  EXPECT_THAT(read_group(replicas[0], view, 1), ElementsAre("old"));
  EXPECT_THAT(read_group(replicas[0], view, 2), ElementsAre("old"));
  EXPECT_LT(cluster.simulation.get_elapsed_time() - start_time, 1s);
}

TEST_F(ReadViewTest, LaterReadRepairsItsRowsWithoutReturningNewerOnes) {
  bypasses_cache = true;
  cluster.get_machine(replicas[2]).kill_process();
  cluster.write_to_store(replicas[0], kKey, make_row_write(2, 2, 1, "missed"));
  ReadView view;
  EXPECT_THAT(read_group(replicas[0], view, 1), ElementsAre("old"));
  cluster.write_to_store(replicas[0], kKey, make_batch("new"));
  EXPECT_THAT(read_group(replicas[0], view, 2), ElementsAre("old", "missed"));
  EXPECT_THAT(cluster.read_from_store(replicas[1], kKey), ElementsAre("new", "new", "missed"));
}

// Outdated rows fill the byte limit of one replica, and the read does not wait for their repair.
TEST_F(ReadViewTest, ShortResultsOfAShrunkPartitionShowOneState) {
  cluster.get_machine(replicas[2]).kill_process();
  for (uint32_t row = 2; row < 42; ++row) {
    cluster.write_to_store(replicas[1], kKey, make_row_write(1, row, 1, std::string(10_KiB, 'x')));
  }
  cluster.write_to_store(replicas[0], kKey,
                         build_partition([](EntryWriter&) {}, {++timestamp, kNow}));
  cluster.write_to_store(replicas[0], kKey, make_batch("old"));
  ReadView view;
  const auto read_and_write = [&](const ReadCommand& command) {
    Result<ReadResult> result = cluster.simulation.run_task(cluster.get_machine(replicas[0]), [&] {
      return cluster.get_node(replicas[0])
          .coordinators[0]
          ->read(cluster.get_replica_map(), command,
                 {.deadline = get_monotonic_time() + 2s,
                  .has_blocking_read_repair = false,
                  .view = &view});
    });
    cluster.write_to_store(replicas[0], kKey, make_batch("new"));
    return std::move(result).value();
  };
  const ReadCommand command{.key = make_partition_key(kKey), .now = kNow, .bypass_cache = true};
  ReadResult first_result = read_and_write(command);
  EXPECT_TRUE(first_result.has_more);
  EXPECT_THAT(read_remaining_pages(command, std::move(first_result), read_and_write),
              ElementsAre("old", "old"));
}

// Each snapshot copies 150 KiB, and the budget of a core is 1.3 MiB.
TEST_F(ReadViewTest, OpeningEvictsIdleSnapshotsAtTheMemoryBudget) {
  consistency = all;
  for (uint32_t row = 0; row < 10; ++row) {
    cluster.write_to_store(replicas[0], kKey, make_row_write(3, row, 1, std::string(15_KiB, 'x')));
  }
  std::vector<ReadView> views(20);
  for (ReadView& view : views) {
    EXPECT_THAT(read_group(replicas[0], view, 1), ElementsAre("old"));
    EXPECT_LT(cluster.read_metric(replicas[0], "widecore_partition_snapshot_bytes"), 2_MiB);
  }
  EXPECT_THAT(read_group(replicas[0], views.back(), 2), ElementsAre("old"));
  for (ReadView& view : views) read_group(replicas[0], view, 2);
  EXPECT_GT(std::ranges::count_if(views, &ReadView::is_lost), 0);
}

}  // namespace
}  // namespace widecore::replication
