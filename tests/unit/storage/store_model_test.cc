#include <deque>

#include "model/partition_format.h"
#include "runtime/synchronization.h"
#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

constexpr size_t kPartitionCount = 120;
constexpr size_t kLargePartitionCount = 4;

struct TestPartition {
  TableId table_id;
  Token token = 0;
  std::string key_bytes;
  uint8_t group_count = 0;
  uint16_t group_size = 0;
  ReferencePartition reference;

  PartitionKey get_key() const { return {table_id, token, key_bytes}; }
};

// Compares `result` with the part of the reference's answer that lies before its resume position.
testing::AssertionResult matches_reference(const ReferencePartition& reference, const Slice& slice,
                                           WallSeconds now, const ReadResult& result) {
  if (const Result<> valid = validate_partition(result.partition); !valid) return is_ok(valid);
  LiveData expected = reference.select_live_data(slice, now);
  if (result.has_more) {
    std::erase_if(expected.rows, [&](const LiveRow& row) {
      return (row.position < result.resume_position.view()) == slice.is_reversed;
    });
  }
  const LiveData actual = decode_live_data(result.partition, now);
  if (actual.static_cells != expected.static_cells) {
    return testing::AssertionFailure() << "static cells differ";
  }
  if (actual.rows == expected.rows && result.live_row_count == actual.rows.size()) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << "actual " << testing::PrintToString(actual.rows)
                                     << "\nexpected " << testing::PrintToString(expected.rows);
}

class StoreModelTest : public StoreFixture,
                       public testing::WithParamInterface<uint64_t>,
                       private WriteListener {
 protected:
  StoreModelTest() : StoreFixture(GetParam()) {
    options_.memory_bytes = 1_MiB;
    options_.max_open_sstable_count = 3;
    // Leaves the cache smaller than the data.
    options_.memtable_fraction = random_.draw_bool(0.5) ? 0.1 : 0.4;
    options_.resident_run_fraction = 0.8 - options_.memtable_fraction;
    if (random_.draw_bool(0.5)) options_.resident_run_fraction = 0;
    for (size_t index = 0; index < kPartitionCount; ++index) {
      const bool is_large = index < kLargePartitionCount;
      // Pairs of keys share a token.
      partitions_.push_back({.table_id = TableId(1 + random_.draw_below(2)),
                             .token = static_cast<Token>(mix_bits(1 + index / 2)),
                             .key_bytes = std::to_string(index),
                             .group_count = static_cast<uint8_t>(is_large ? 12 : 3),
                             .group_size = static_cast<uint16_t>(is_large ? 200 : 8)});
    }
  }

  TestPartition& draw_partition() {
    return partitions_[random_.draw_below(random_.draw_bool(0.5) ? kLargePartitionCount
                                                                 : kPartitionCount)];
  }

  Task<> run_writer(size_t write_count) {
    for (; write_count != 0; --write_count) {
      TestPartition& partition = draw_partition();
      std::vector<Change> changes =
          generator_.draw_changes(partition.group_count, partition.group_size);
      const Result<LogSequence> sequence =
          store_->submit_write({partition.get_key(), encode_changes(changes)}, "origin", this);
      if (sequence) {
        pending_writes_.push_back({*sequence, &partition, std::move(changes)});
      } else {
        EXPECT_EQ(sequence.error().code, ErrorCode::overloaded);
      }
      co_await sleep_for(random_.draw_below(300) * 1us);
    }
    while (!pending_writes_.empty()) co_await sleep_for(1ms);
  }

  // The reference holds exactly the durable writes, so a result must match it at completion.
  Task<> run_reader(size_t read_count) {
    ByteBuffer ranges;
    ReadResult result;
    for (; read_count != 0 && !HasFailure(); --read_count) {
      const TestPartition& partition = draw_partition();
      ReadCommand command{
          .key = partition.get_key(),
          .slice = generator_.draw_slice(partition.group_count, partition.group_size, ranges),
          .now = static_cast<WallSeconds>(random_.draw_below(WorkloadGenerator::kMaxNow)),
          .bypass_cache = random_.draw_bool(0.1)};
      if (random_.draw_bool(0.2)) command.byte_limit = random_.draw_between(1, 5000);
      if (!store_->try_read_cached(command, result)) {
        CO_ASSERT_OK(co_await store_->read_partition(command, result));
      }
      EXPECT_TRUE(matches_reference(partition.reference, command.slice, command.now, result))
          << "key " << partition.key_bytes;
      EXPECT_TRUE(!result.has_more || result.live_row_count == command.slice.row_limit ||
                  result.partition.size() * 2 >= command.byte_limit)
          << "size " << result.partition.size() << ", byte_limit " << command.byte_limit
          << ", is_reversed " << command.slice.is_reversed;
      co_await sleep_for(random_.draw_below(1000) * 1us);
    }
  }

  Task<> run_maintenance() {
    co_await sleep_for(random_.draw_below(50) * 1ms);
    if (random_.draw_bool(0.5)) EXPECT_OK(co_await store_->flush_memtables());
    if (random_.draw_bool(0.3)) EXPECT_OK(co_await store_->compact_sstables());
  }

  Task<> run_workload() {
    std::vector<Task<>> tasks;
    tasks.push_back(run_writer(400));
    tasks.push_back(run_maintenance());
    for (int reader = 0; reader < 4; ++reader) tasks.push_back(run_reader(60));
    co_await when_all(std::move(tasks));
  }

  // Pages through a table, concurrently with flushes and compactions.
  Task<> check_scan(TableId table_id) {
    ByteBuffer ranges;
    ScanCommand command{.table_id = table_id, .now = WorkloadGenerator::kMaxNow / 2};
    if (random_.draw_bool(0.5)) {
      command.slice = generator_.draw_slice(3, 8, ranges);
      command.first_token = std::min(draw_partition().token, Token{0});
      command.last_token = std::max(draw_partition().token, Token{0});
    }
    std::map<std::pair<Token, std::string>, const TestPartition*> unreturned;
    for (const TestPartition& partition : partitions_) {
      if (partition.table_id == table_id && command.first_token <= partition.token &&
          partition.token <= command.last_token) {
        unreturned[{partition.token, partition.key_bytes}] = &partition;
      }
    }
    std::pair<Token, std::string> last_key{kMinToken, ""};
    for (bool has_more = true; has_more;) {
      command.row_limit = random_.draw_between(1, 300);
      command.byte_limit = random_.draw_between(1, 100'000);
      CO_ASSERT_OK_AND_ASSIGN(const ScanResult page, co_await store_->scan_partitions(command));
      size_t row_count = 0;
      for (const ScannedPartition& scanned : page.partitions) {
        CO_ASSERT_TRUE(last_key < std::pair(scanned.token, scanned.key));
        last_key = {scanned.token, scanned.key};
        const auto expected = unreturned.extract(last_key);
        CO_ASSERT_TRUE(!expected.empty());
        EXPECT_TRUE(matches_reference(expected.mapped()->reference, command.slice, command.now,
                                      scanned.result));
        row_count += scanned.result.live_row_count;
      }
      EXPECT_LE(row_count, command.row_limit);
      has_more = page.has_more;
      CO_ASSERT_TRUE(!has_more || !page.partitions.empty());
      std::tie(command.first_token, command.after_key) = last_key;
    }
    for (const auto& [key, partition] : unreturned) {
      EXPECT_TRUE(matches_reference(partition->reference, command.slice, command.now, {}))
          << "the scan omitted key " << key.second;
    }
  }

  void crash_during_workload() {
    machine_.spawn_task([this] { return run_workload(); });
    simulation_.run_for(random_.draw_below(60'000) * 1us);
    if (random_.draw_bool(0.3)) {
      machine_.kill_process();
    } else {
      machine_.cut_power();
    }
    if (random_.draw_bool(0.3)) {
      machine_.start_process([this]() -> Task<> {
        if (auto store = co_await Store::open(options_)) store_ = store->release();
      });
      simulation_.run_for(random_.draw_below(20'000) * 1us);
    }
    ASSERT_OK(reopen_store());
    EXPECT_FALSE(store_->has_lost_data());
    // Every acknowledged write survives, and so may a prefix of the others.
    EXPECT_GE(store_->get_durable_sequence(), acknowledged_sequence_);
    while (!pending_writes_.empty() &&
           pending_writes_.front().sequence <= store_->get_durable_sequence()) {
      acknowledge_oldest_write();
    }
    EXPECT_EQ(store_->get_durable_sequence(), acknowledged_sequence_);
    pending_writes_.clear();
  }

  Random random_{GetParam()};

 private:
  struct PendingWrite {
    LogSequence sequence;
    TestPartition* partition;
    std::vector<Change> changes;
  };

  void on_write_durable(uint64_t /*tag*/, const LogRecord& record) override {
    ASSERT_EQ(record.sequence, pending_writes_.front().sequence);
    EXPECT_EQ(record.origin, "origin");
    acknowledge_oldest_write();
  }
  void acknowledge_oldest_write() {
    const PendingWrite& write = pending_writes_.front();
    write.partition->reference.apply_changes(write.changes);
    acknowledged_sequence_ = write.sequence;
    pending_writes_.pop_front();
  }

  WorkloadGenerator generator_{GetParam()};
  std::vector<TestPartition> partitions_;
  std::deque<PendingWrite> pending_writes_;
  LogSequence acknowledged_sequence_;
};

TEST_P(StoreModelTest, MatchesReferenceUnderConcurrencyAndCrashes) {
  ASSERT_OK(reopen_store());
  uint64_t cache_hit_count = 0;
  for (int round = 0; round < 8 && !HasFailure(); ++round) {
    run_task([&] { return run_workload(); });
    run_task([&] {
      std::vector<Task<>> tasks;
      tasks.push_back(check_scan(TableId(1) + round % 2));
      tasks.push_back(run_maintenance());
      return when_all(std::move(tasks));
    });
    cache_hit_count += get_statistics().cache_hit_count;
    if (random_.draw_bool(0.6)) crash_during_workload();
  }
  EXPECT_GT(cache_hit_count, 100);
  EXPECT_GT(get_statistics().sstable_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, StoreModelTest, testing::Range<uint64_t>(1, 21));

TEST(ReferenceCheckerTest, RejectsMissingAndDeletedRows) {
  const Change row{.position = make_row_position(0, 0), .liveness = {1}, .value = "value"};
  const ReadResult result{.partition = encode_changes({row}), .live_row_count = 1};
  ReferencePartition reference;
  reference.apply_changes({row});
  EXPECT_TRUE(matches_reference(reference, {}, 0, result));
  EXPECT_FALSE(matches_reference(reference, {}, 0, {}));
  reference.apply_changes({{.kind = Change::Kind::partition_deletion, .liveness = {2}}});
  EXPECT_FALSE(matches_reference(reference, {}, 0, result));
}

}  // namespace
}  // namespace widecore::storage
