#include <gmock/gmock.h>

#include "runtime/cross_core.h"
#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

// The live rows of each partition that has any, in scan order.
using TableRows = std::vector<std::pair<std::string, RowValues>>;

// Pages through `command` as the query layer does.
TableRows scan_table(ReplicaCluster& cluster, size_t node, ScanCommand command) {
  TableRows table;
  std::string after_key;
  while (true) {
    ScanResult page = cluster.scan_page(node, command).value();
    uint32_t page_row_count = 0;
    for (ScannedPartition& partition : page.partitions) {
      page_row_count += partition.result.live_row_count;
      const bool is_cut =
          partition.result.has_more && partition.result.live_row_count < command.slice.row_limit;
      EXPECT_TRUE(!is_cut || (page.has_more && &partition == &page.partitions.back()));
      RowValues rows = read_remaining_pages(
          {.key = make_partition_key(partition.key), .slice = command.slice, .now = kNow},
          std::move(partition.result),
          [&](const ReadCommand& next) { return cluster.read_page(node, next).value(); });
      if (!rows.empty()) table.emplace_back(partition.key, std::move(rows));
    }
    EXPECT_LE(page_row_count, command.row_limit);
    if (!page.has_more) return table;
    after_key = page.partitions.back().key;
    command.first_token = page.partitions.back().token;
    command.after_key = after_key;
  }
}

void flush_node(ReplicaCluster& cluster, size_t node) {
  cluster.simulation.run_task(cluster.get_machine(node), [&] {
    return run_on_all_cores([&]() -> Task<> {
      EXPECT_TRUE(co_await cluster.get_node(node).stores[get_core_id()]->flush_memtables());
    });
  });
}

class ScanTest : public testing::Test {
 protected:
  // Gives each change to at least two of the three replicas.
  void write_divergent_partitions(int partition_count) {
    for (int index = 0; index < partition_count; ++index) {
      const std::string key = fmt::format("key{}", random.draw_below(200));
      std::vector<std::string>& changes = changes_by_partition[{compute_token(key), key}];
      for (int64_t count = random.draw_between(1, 8); count > 0; --count) {
        changes.push_back(draw_change(random));
        int64_t skipped_replica = random.draw_below(12);
        for (size_t node = 0; node < 5; ++node) {
          if (cluster.is_replica(node, key) && skipped_replica-- != 0) {
            cluster.write_to_store(node, key, changes.back());
          }
        }
      }
    }
  }

  TableRows compute_expected_rows(const ScanCommand& command) const {
    TableRows table;
    for (const auto& [order_key, changes] : changes_by_partition) {
      if (order_key.first < command.first_token || order_key.first > command.last_token) continue;
      RowValues rows = select_row_values(command.slice, merge_changes(changes));
      if (!rows.empty()) table.emplace_back(order_key.second, std::move(rows));
    }
    return table;
  }

  ReplicaCluster cluster{
      {{2}, {3}, {1}, {4}, {2}}, {.replication_factor = 3}, 1, {.uses_tracked_reads = false}};
  Random random{1};
  std::map<std::pair<Token, std::string>, std::vector<std::string>> changes_by_partition;
};

TEST_F(ScanTest, RandomScansOfDivergentReplicasMatchModel) {
  for (int iteration = 0; iteration < 30; ++iteration) {
    write_divergent_partitions(20);
    ByteBuffer ranges;
    ScanCommand command{.table_id = kTableId,
                        .slice = draw_slice(random, ranges),
                        .row_limit = 1U << random.draw_between(0, 9),
                        .byte_limit = 1U << random.draw_between(6, 18),
                        .now = kNow};
    if (random.draw_bool(0.5)) {
      command.first_token = std::next(changes_by_partition.begin(), 2)->first.first;
      command.last_token = std::prev(changes_by_partition.end(), 3)->first.first;
    }
    ASSERT_EQ(scan_table(cluster, random.draw_below(5), command), compute_expected_rows(command))
        << "iteration=" << iteration;
  }
}

TEST_F(ScanTest, CompletesWithPausedReplicaInShortPages) {
  write_divergent_partitions(5);
  cluster.get_machine(3).pause_process();
  const ScanCommand command{.table_id = kTableId, .now = kNow};
  EXPECT_EQ(scan_table(cluster, 0, command), compute_expected_rows(command));
}

// Stored data gives the estimates by which a node divides a page into steps.
TEST_F(ScanTest, RandomScansOfFlushedDataMatchModel) {
  for (int iteration = 0; iteration < 30; ++iteration) {
    write_divergent_partitions(20);
    flush_node(cluster, iteration % 5);
    ByteBuffer ranges;
    const ScanCommand command{.table_id = kTableId,
                              .slice = draw_slice(random, ranges),
                              .row_limit = 1U << random.draw_between(0, 12),
                              .byte_limit = 1U << random.draw_between(6, 16),
                              .now = kNow};
    ASSERT_EQ(scan_table(cluster, random.draw_below(5), command), compute_expected_rows(command))
        << "iteration=" << iteration;
  }
}

class ManyCoreScanTest : public testing::Test {
 protected:
  static constexpr uint32_t kCoreCount = 16;
  static constexpr int kPartitionCount = 1200;
  static constexpr size_t kValueSize = 5000;

  ManyCoreScanTest() {
    Random random(1);
    for (int index = 0; index < kPartitionCount; ++index) {
      const std::string key = fmt::format("key{}", index);
      std::string value(kValueSize, 0);
      for (char& byte : value) byte = static_cast<char>(random());
      cluster.write_to_store(0, key, make_row_write(1, 1, 10, value));
      tokens.push_back(compute_token(key));
    }
    std::ranges::sort(tokens);
    flush_node(cluster, 0);
    cluster.simulation.run_for(10s);
  }

  std::vector<Token> scan_tokens(ScanCommand command) {
    std::vector<Token> scanned_tokens;
    std::string after_key;
    while (true) {
      const ScanResult page = cluster.scan_page(0, command).value();
      for (const ScannedPartition& partition : page.partitions) {
        if (!partition.key.empty()) scanned_tokens.push_back(partition.token);
      }
      if (!page.has_more) return scanned_tokens;
      command.first_token = page.partitions.back().token;
      command.after_key = after_key = page.partitions.back().key;
    }
  }

  ReplicaCluster cluster{{{kCoreCount}}, {.replication_factor = 1}};
  std::vector<Token> tokens;
};

TEST_F(ManyCoreScanTest, ReadsEachBlockAboutOnce) {
  const auto get_read_bytes = [&] {
    return cluster.read_metric(0, "widecore_sstable_background_read_bytes_total");
  };
  const double initial_bytes = get_read_bytes();
  EXPECT_EQ(scan_tokens({.table_id = kTableId, .byte_limit = 128_KiB, .now = kNow}), tokens);
  const double amplification = (get_read_bytes() - initial_bytes) / (kPartitionCount * kValueSize);
  EXPECT_GE(amplification, 1);
  EXPECT_LT(amplification, 1.5);
}

// Such a range belongs to some of the cores, which may wrap from the last to the first.
TEST_F(ManyCoreScanTest, RangesOfAboutOneStripeReachTheOwningCore) {
  const Token stripe_width = Token{1} << (64 - cluster.get_node(0).stores[0]->get_ignore_msb());
  Random random(2);
  for (const Token token : tokens) {
    const ScanCommand command{.table_id = kTableId,
                              .first_token = token - random.draw_between(0, stripe_width),
                              .last_token = token + random.draw_between(0, stripe_width / 2),
                              .now = kNow};
    const std::vector<Token> expected(std::ranges::lower_bound(tokens, command.first_token),
                                      std::ranges::upper_bound(tokens, command.last_token));
    ASSERT_EQ(scan_tokens(command), expected);
  }
}

struct DroppedColumnHooks : PurgeHooks {
  static constexpr ColumnId kDroppedColumn = 1;

  CleanupRule get_cleanup_rule(TableId, Token) const override {
    return {.dropped_columns = std::make_shared<std::vector<ColumnId>>(1, kDroppedColumn)};
  }
};

// The query layer reads on only if it sees the row that made a replica omit the rest of its group.
TEST(GroupedScanTest, GroupHeadWithOnlyADroppedColumnDiffersFromAnEmptyGroup) {
  const DroppedColumnHooks hooks;
  ReplicaCluster cluster{
      {{1}, {1}, {1}}, {.replication_factor = 3}, 1, {.uses_tracked_reads = false}};
  cluster.get_node(0).coordinators[0]->set_purge_hooks(hooks);
  const std::string missed_rows =
      merge_changes({make_row_write(2, 1, 10, "dropped", DroppedColumnHooks::kDroppedColumn),
                     make_row_write(2, 2, 10, "omitted")});
  for (size_t stale_node = 0; stale_node < 3; ++stale_node) {
    for (int index = 0; index < 10; ++index) {
      const std::string key = fmt::format("key{}-{}", stale_node, index);
      for (size_t node = 0; node < 3; ++node) {
        cluster.write_to_store(node, key, make_row_write(1, 1, 10, "common"));
        if (node != stale_node) cluster.write_to_store(node, key, missed_rows);
      }
    }
  }
  const ScanCommand command{
      .table_id = kTableId, .slice = {.group_component_count = 1}, .now = kNow};
  const ScanResult page = cluster.scan_page(0, command, ConsistencyLevel::all).value();
  ASSERT_EQ(page.partitions.size(), 30);
  for (const ScannedPartition& partition : page.partitions) {
    EXPECT_THAT(list_row_values(command.slice, partition.result),
                testing::ElementsAre("common", "dropped"))
        << partition.key;
  }
}

}  // namespace
}  // namespace widecore::replication
