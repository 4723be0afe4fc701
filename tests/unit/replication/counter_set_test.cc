#include "replication/counters/counter_set.h"

#include <fmt/format.h>

#include <set>

#include "model/cell_merge.h"
#include "runtime/clock.h"
#include "sample_partitions.h"
#include "support/coroutine_test.h"

namespace widecore::replication {
namespace {

constexpr uint32_t kStaticRow = 0;

// Each row has two counters. The columns of kStaticRow are static.
struct CounterId {
  uint32_t row = 0;
  uint32_t column = 0;

  ColumnId get_column_id() const { return column + (row == kStaticRow ? 0 : 2); }
  auto operator<=>(const CounterId&) const = default;
};

std::string make_position(uint32_t row) { return make_prefix({0, row}) + kRowSuffix; }

std::string make_cell_write(CounterId counter, Cell cell) {
  cell.column_id = counter.get_column_id();
  if (counter.row == kStaticRow) {
    ByteBuffer partition;
    append_header(partition, {}, {&cell, 1});
    return std::string(partition.view());
  }
  return build_partition(
      [&](EntryWriter& writer) { writer.append_row(make_position(counter.row), {}, {&cell, 1}); });
}

std::string make_increment(std::span<const CounterId> counters, uint64_t delta,
                           Timestamp timestamp) {
  ByteBuffer value;
  append_big_endian(value, delta);
  std::vector<std::string> parts;
  for (const CounterId counter : counters) {
    parts.push_back(
        make_cell_write(counter, {.liveness = {timestamp}, .path = "delta id", .value = value}));
  }
  return merge_changes(parts);
}

std::vector<Cell> list_live_cells(Bytes partition, CounterId counter) {
  const PartitionView view = parse_partition(partition);
  CellCursor cursor(view.header.static_cells);
  const std::string position = make_position(counter.row);
  for (EntryCursor entry(view.entries); entry.is_valid(); entry.advance()) {
    if (entry.get_position() == position) cursor = entry.get_row().get_cells();
  }
  std::vector<Cell> cells;
  for (Cell cell; cursor.read_next(cell);) {
    if (cell.column_id == counter.get_column_id() && !cell.is_deleted) cells.push_back(cell);
  }
  return cells;
}

uint64_t read_total(Bytes partition, CounterId counter) {
  return sum_counter_cells(list_live_cells(partition, counter));
}

// The steps of CounterLeader for one partition, without I/O.
struct Leader {
  // Returns the round's write, which is also merged into `store`.
  Task<std::string> run_round(std::vector<std::string> requests) {
    TableSchema table;
    for (ColumnId id = 0; id < 4; ++id) {
      table.columns.push_back(
          {.kind = id < 2 ? ColumnKind::static_column : ColumnKind::regular, .id = id});
    }
    CounterSet counters(std::move(shared_row_set));
    for (const std::string& request : requests) co_await counters.add_deltas(request);
    co_await counters.complete_row_sets(table);
    co_await counters.add_stored_data(ByteBuffer(store));
    const std::string write((co_await counters.encode_totals(writer, bounds)).view());
    store = merge_changes({store, write});
    raised_shard_count = counters.get_max_raised_shard_count();
    shared_row_set = counters.take_shared_row_set();
    if (counters.needs_fold()) pending_fold = co_await counters.copy_foldable_counters();
    co_return write;
  }
  Task<std::string> encode_fold() {
    CounterSet counters = *std::exchange(pending_fold, std::nullopt);
    co_await counters.add_stored_data(ByteBuffer(store));
    co_return std::string((co_await counters.encode_fold(writer)).view());
  }
  // Adds 1 to the first static counter and to the first one of `row`.
  Task<> increment_with_static_row(uint32_t row) {
    co_await run_round({make_increment(std::array<CounterId, 2>{{{kStaticRow}, {row}}}, 1, 1)});
  }
  size_t count_static_cells() const { return list_live_cells(store, {kStaticRow}).size(); }

  std::string store;
  CounterWriter writer{1, 1};
  CounterSet::TimestampBounds bounds{.max_settled = 0, .min_new_group = 0};
  std::optional<SharedRowSet> shared_row_set;
  std::optional<CounterSet> pending_fold;
  size_t raised_shard_count = 0;  // Of the last round.
};

// Runs random rounds, in which statement N adds bit N to each of its counters. Each write is
// checked against a replica that has missed all others since the read of the last fold.
class RandomHistory {
 public:
  // Returns the number of rounds that had a shared row set.
  Task<size_t> run_rounds() {
    size_t shared_round_count = 0;
    for (size_t round = 1; statements_.size() < 62; ++round) {
      std::vector<std::string> requests{add_statement(round)};
      if (random_.draw_bool(0.3)) requests.push_back(add_statement(round));
      shared_round_count += leader_.shared_row_set.has_value();
      const std::string write = co_await leader_.run_round(std::move(requests));
      check_timestamps(write);
      check_atomicity(merge_changes({lagging_replica_, write}));
      check_totals();
      check_delayed_deletion();
      if (random_.draw_bool(0.3)) leader_.store = merge_changes({leader_.store, delayed_fold_});
      if (leader_.pending_fold && random_.draw_bool(fold_probability_)) {
        lagging_replica_ = leader_.store;
        delayed_fold_ = co_await leader_.encode_fold();
      }
      if (random_.draw_bool(event_probability_)) ++leader_.writer.incarnation;
      if (random_.draw_bool(event_probability_)) leader_.shared_row_set.reset();
      if (random_.draw_bool(event_probability_)) {
        Timestamp& floor = leader_.bounds.min_new_group;
        floor = std::max<Timestamp>(floor, random_.draw_below(now_));
        leader_.bounds.min_continued_group = random_.draw_bool(0.7) ? floor : kMissingTimestamp;
      }
      if (random_.draw_bool(0.1)) {
        CounterSet::TimestampBounds& bounds = leader_.bounds;
        bounds.max_settled = std::max<Timestamp>(bounds.max_settled, random_.draw_below(now_));
        bounds.min_new_group = std::max(bounds.min_new_group, bounds.max_settled);
      }
      if (random_.draw_bool(event_probability_ / 4)) {
        leader_.writer = {leader_.writer.owner_id + 1, leader_.writer.incarnation + 1, now_};
      }
    }
    co_return shared_round_count;
  }

 private:
  struct Statement {
    size_t round = 0;
    std::vector<CounterId> counters;
    std::string deletion;
    std::set<CounterId> deleted_counters;
  };

  std::vector<CounterId> list_counters() const {
    std::vector<CounterId> counters;
    for (uint32_t row = 0; row < row_count_; ++row)
      counters.insert(counters.end(), {{row, 0}, {row, 1}});
    return counters;
  }
  CounterId draw_counter() {
    return {static_cast<uint32_t>(random_.draw_below(row_count_)), random_.draw_bool(0.3)};
  }
  void add_deletion(Statement& statement) {
    const CounterId target = draw_counter();
    const Tombstone tombstone{now_, kNow};
    const uint64_t kind = random_.draw_below(target.row == kStaticRow ? 4 : 8);
    for (const CounterId counter : list_counters()) {
      if (kind == 0 || counter == target || (kind >= 4 && counter.row == target.row) ||
          (kind == 7 && counter.row > target.row)) {
        statement.deleted_counters.insert(counter);
      }
    }
    if (kind == 0) {
      statement.deletion = build_partition([](EntryWriter&) {}, tombstone);
    } else if (kind < 4) {
      statement.deletion = make_cell_write(target, {.is_deleted = true, .liveness = {now_, kNow}});
    } else if (kind < 7) {
      statement.deletion = make_row_deletion(0, target.row, now_);
    } else {
      statement.deletion = build_partition([&](EntryWriter& writer) {
        writer.append_range_tombstone({make_prefix({0, target.row}), kMaxPosition}, tombstone);
      });
    }
  }
  std::string add_statement(size_t round) {
    now_ += 10;
    Statement statement{round};
    if (random_.draw_bool(2 * event_probability_)) add_deletion(statement);
    if (random_.draw_bool(0.8)) statement.counters.push_back({kStaticRow});
    for (uint64_t count = random_.draw_below(3); count > 0; --count) {
      statement.counters.push_back(draw_counter());
    }
    std::erase_if(statement.counters,
                  [&](CounterId counter) { return statement.deleted_counters.contains(counter); });
    const std::string request = merge_changes(
        {statement.deletion,
         make_increment(statement.counters, uint64_t{1} << statements_.size(), now_)});
    statements_.push_back(std::move(statement));
    return request;
  }

  static bool has_deletion(const std::string& replica, const Statement& statement) {
    return merge_changes({replica, statement.deletion}) == replica;
  }
  bool is_deleted(const std::string& replica, CounterId counter, size_t round) const {
    return std::ranges::any_of(statements_, [&](const Statement& later) {
      return later.round > round && later.deleted_counters.contains(counter) &&
             has_deletion(replica, later);
    });
  }
  void check_timestamps(const std::string& write) const {
    for (const CounterId counter : list_counters()) {
      for (const Cell& cell : list_live_cells(write, counter)) {
        EXPECT_GE(cell.liveness.timestamp, leader_.bounds.min_continued_group);
      }
    }
  }
  void check_atomicity(const std::string& replica) const {
    std::map<CounterId, uint64_t> totals;
    for (const CounterId counter : list_counters()) totals[counter] = read_total(replica, counter);
    for (size_t index = 0; index < statements_.size(); ++index) {
      const Statement& statement = statements_[index];
      const auto is_visible = [&](CounterId counter) {
        return (totals[counter] >> index & 1) != 0;
      };
      if (std::ranges::none_of(statement.counters, is_visible)) continue;
      EXPECT_TRUE(has_deletion(replica, statement)) << "statement " << index;
      for (const CounterId counter : statement.counters) {
        EXPECT_TRUE(is_visible(counter) || is_deleted(replica, counter, statement.round))
            << "statement " << index << ", row " << counter.row;
      }
    }
  }
  // Any deletion that is not settled may still arrive.
  void check_delayed_deletion() {
    const Timestamp min_timestamp = leader_.bounds.max_settled;
    const Timestamp timestamp = min_timestamp + random_.draw_below(now_ + 2 - min_timestamp);
    const std::string result =
        merge_changes({leader_.store, build_partition([](EntryWriter&) {}, {timestamp, kNow})});
    uint64_t removed_bits = 0;
    uint64_t remaining_bits = 0;
    for (const CounterId counter : list_counters()) {
      const uint64_t total = read_total(result, counter);
      removed_bits |= read_total(leader_.store, counter) & ~total;
      remaining_bits |= total;
    }
    EXPECT_EQ(removed_bits & remaining_bits, 0) << "deletion at " << timestamp;
  }
  void check_totals() const {
    std::map<CounterId, uint64_t> expected;
    for (size_t index = 0; index < statements_.size(); ++index) {
      for (const CounterId counter : statements_[index].counters) {
        if (is_deleted(leader_.store, counter, statements_[index].round)) continue;
        expected[counter] |= uint64_t{1} << index;
      }
    }
    for (const CounterId counter : list_counters()) {
      EXPECT_EQ(read_total(leader_.store, counter), expected[counter]) << "row " << counter.row;
    }
  }

  Random& random_ = get_random();
  const uint32_t row_count_ = 1 + random_.draw_below(12);
  const double fold_probability_ = random_.draw_bool(0.5) ? 0.3 : 0;
  const double event_probability_ = random_.draw_bool(0.5) ? 0.1 : 0.02;
  Timestamp now_ = 0;
  Leader leader_;
  std::vector<Statement> statements_;
  std::string lagging_replica_;
  std::string delayed_fold_;
};

TEST(CounterSetTest, NoWriteHasAPartOfAStatement) {
  run_in_simulation([]() -> Task<> {
    size_t shared_round_count = 0;
    for (int history = 0; history < 1000 && !HasFailure(); ++history) {
      shared_round_count += co_await RandomHistory().run_rounds();
    }
    EXPECT_GT(shared_round_count, 1000);
  });
}

TEST(CounterSetTest, FoldsBoundTheShardsOfManyRowSets) {
  run_in_simulation([]() -> Task<> {
    Leader leader;
    size_t max_cell_count = 0;
    for (uint32_t row = 1; row <= 500; ++row) {
      co_await leader.increment_with_static_row(row);
      if (leader.pending_fold) {
        const std::string fold = co_await leader.encode_fold();
        leader.store = merge_changes({leader.store, fold});
      }
      max_cell_count = std::max(max_cell_count, leader.count_static_cells());
    }
    EXPECT_EQ(max_cell_count, 10);
    EXPECT_EQ(read_total(leader.store, {kStaticRow}), 500);
  });
}

// One of 20 rows is deleted in each step, and the horizon follows 10 steps behind.
TEST(CounterSetTest, FoldsBoundAStaticCounterWhoseRowsAreReset) {
  run_in_simulation([]() -> Task<> {
    constexpr Timestamp kStepCount = 300;
    constexpr uint32_t kRowCount = 20;
    Leader leader;
    size_t max_cell_count = 0;
    for (Timestamp step = 0; step < kStepCount; ++step) {
      leader.bounds.max_settled = leader.bounds.min_new_group = 10 * step;
      for (uint32_t row = 1; row <= kRowCount; ++row) {
        co_await leader.increment_with_static_row(row);
        if (!leader.pending_fold) continue;
        const std::string fold = co_await leader.encode_fold();
        leader.store = merge_changes({leader.store, fold});
      }
      leader.store = merge_changes({leader.store, make_row_deletion(0, 1, 10 * (step + 10))});
      max_cell_count = std::max(max_cell_count, leader.count_static_cells());
    }
    EXPECT_LE(max_cell_count, 24);
    EXPECT_LE(list_live_cells(leader.store, {2}).size(), 10);
    EXPECT_EQ(read_total(leader.store, {kStaticRow}), kStepCount * kRowCount);
    EXPECT_EQ(read_total(leader.store, {2}), kStepCount);
  });
}

// The leader refuses a round above a limit, so settled shards must not count before their fold.
TEST(CounterSetTest, CountsOnlyUnsettledRaisedShardsOfARoundThatAddsOne) {
  run_in_simulation([]() -> Task<> {
    Leader leader;
    co_await leader.increment_with_static_row(1);
    for (Timestamp step = 1; step <= 6; ++step) {
      if (step == 6) leader.bounds = {.max_settled = 35, .min_new_group = 35};
      leader.store = merge_changes({leader.store, make_row_deletion(0, 1, 10 * step)});
      co_await leader.increment_with_static_row(1);
      EXPECT_EQ(leader.raised_shard_count, step == 6 ? 3 : step);
      co_await leader.increment_with_static_row(2);
      EXPECT_EQ(leader.raised_shard_count, 0);
    }
  });
}

// After reset-purge-fence, the base of the raised shards is above the timestamps of new ones.
TEST(CounterSetTest, RaisedShardCountsAfterTheHorizonWasLowered) {
  run_in_simulation([]() -> Task<> {
    Leader leader;
    co_await leader.increment_with_static_row(1);
    leader.store = merge_changes({leader.store, make_row_deletion(0, 1, 900)});
    co_await leader.increment_with_static_row(1);
    leader.bounds = {.max_settled = 1000, .min_new_group = 1000};
    co_await leader.increment_with_static_row(2);
    const std::string fold = co_await leader.encode_fold();
    leader.bounds = {.max_settled = 0, .min_new_group = 0};
    leader.store = merge_changes({leader.store, fold, make_row_deletion(0, 3, 50)});
    co_await leader.increment_with_static_row(3);
    EXPECT_EQ(read_total(leader.store, {kStaticRow}), 4);
  });
}

TEST(CounterSetTest, WithoutFoldsShardsGrowWithTheSquareRootOfTheRowCount) {
  run_in_simulation([]() -> Task<> {
    Leader leader;
    for (uint32_t row = 1; row <= 3200; ++row) co_await leader.increment_with_static_row(row);
    EXPECT_LE(leader.count_static_cells(), 83);
    EXPECT_EQ(read_total(leader.store, {kStaticRow}), 3200);
  });
}

TEST(CounterSetTest, WithoutFoldsRepeatedRowsStopAddingShards) {
  for (const bool is_evicted : {false, true}) {
    run_in_simulation([&]() -> Task<> {
      constexpr uint32_t kRowCount = 40;
      Leader leader;
      for (uint32_t index = 0; index < 100 * kRowCount; ++index) {
        co_await leader.increment_with_static_row(1 + index % kRowCount);
        if (is_evicted) leader.shared_row_set.reset();
      }
      // The first generation has 9 further shards.
      EXPECT_LE(leader.count_static_cells(), kRowCount + 9);
      EXPECT_EQ(read_total(leader.store, {kStaticRow}), 100 * kRowCount);
    });
  }
}

// Returns the cells of the largest counter after batches of random rows, without folds.
Task<size_t> run_random_batches(int batch_count, size_t batch_size, uint32_t row_count) {
  Leader leader;
  for (int batch = 0; batch < batch_count; ++batch) {
    std::set<CounterId> counters;
    while (counters.size() < batch_size) {
      counters.insert({1 + static_cast<uint32_t>(get_random().draw_below(row_count))});
    }
    co_await leader.run_round(
        {make_increment(std::vector(counters.begin(), counters.end()), 1, 1)});
  }
  size_t max_cell_count = 0;
  for (uint32_t row = 1; row <= row_count; ++row) {
    max_cell_count = std::max(max_cell_count, list_live_cells(leader.store, {row}).size());
  }
  co_return max_cell_count;
}

TEST(CounterSetTest, WithoutFoldsBatchesOfRandomRowsStopAddingShards) {
  run_in_simulation([]() -> Task<> {
    EXPECT_LE(co_await run_random_batches(2000, 5, 200), 20);
    EXPECT_LE(co_await run_random_batches(200, 200, 600), 20);
  });
}

TEST(CounterSetTest, KnownIssueWithoutFoldsEachLargeBatchAddsShards) {
  run_in_simulation([]() -> Task<> { EXPECT_GE(co_await run_random_batches(40, 1500, 1600), 40); });
}

TEST(CounterSetTest, KnownIssueWithoutFoldsSmallBatchesWriteManyRows) {
  run_in_simulation([]() -> Task<> {
    Leader leader;
    std::vector<size_t> write_sizes;
    for (uint32_t row = 1; row <= 2000; ++row) {
      const std::array<CounterId, 2> counters{{{kStaticRow}, {row}}};
      write_sizes.push_back((co_await leader.run_round({make_increment(counters, 1, 1)})).size());
    }
    EXPECT_GT(std::ranges::max(write_sizes), 20 * write_sizes.front());
  });
}

TEST(SharedRowSetCacheTest, EvictsOtherEntriesBeyondItsCapacity) {
  constexpr size_t kEntryBytes = 60_KiB;
  constexpr uint64_t kEntryCount = 100;
  const auto make_id = [](uint64_t id) { return std::pair(TableId(1), fmt::to_string(id)); };
  SharedRowSetCache cache;
  for (uint64_t id = 0; id < kEntryCount; ++id) {
    cache.store_row_set(make_id(id), {id, ByteBuffer(std::string(kEntryBytes, 'p'))});
  }
  EXPECT_EQ(cache.take_row_set(make_id(kEntryCount - 1)).value().id, kEntryCount - 1);
  size_t other_count = 0;
  for (uint64_t id = 0; id < kEntryCount; ++id)
    other_count += cache.take_row_set(make_id(id)).has_value();
  EXPECT_EQ(other_count + 1, SharedRowSetCache::kCapacityBytes / (kEntryBytes + 256));
}

}  // namespace
}  // namespace widecore::replication
