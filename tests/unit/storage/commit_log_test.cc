#include <gmock/gmock.h>

#include "base/checksum.h"
#include "storage/log/log_cursor.h"
#include "support/foreground_reads.h"
#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

class CommitLogTest : public StoreFixture {
 protected:
  struct Location {
    std::string path;
    size_t offset = 0;
  };

  void SetUp() override { ASSERT_OK(reopen_store()); }

  static std::string get_key_bytes(int index) { return fmt::format("key-{:05}", index); }
  // Each record is a batch of its own.
  void write_records(int first_index, int end_index) {
    for (int index = first_index; index < end_index; ++index) {
      ASSERT_OK(write_partition(make_key(get_key_bytes(index)), encode_row(0, 0)));
    }
  }
  std::vector<int> find_missing_records(int end_index) {
    std::vector<int> missing;
    for (int index = 0; index < end_index; ++index) {
      const std::string key_bytes = get_key_bytes(index);
      const ReadCommand command{.key = make_key(key_bytes), .bypass_cache = true};
      ReadResult result;
      EXPECT_NE(run_task([&] { return store_->read_partition(command, result); }).has_value(),
                store_->has_lost_data());
      EXPECT_OK(run_task(
          [&] { return store_->read_partition(command, result, LostSpanPolicy::ignore); }));
      if (result.live_row_count == 0) missing.push_back(index);
    }
    return missing;
  }
  Location locate_record(int index) {
    for (const std::string& path : disk_.list_files("/data/log")) {
      const size_t offset = disk_.read_file(path)->find(get_key_bytes(index));
      if (offset != std::string::npos) return {path, offset};
    }
    ADD_FAILURE() << "record " << index << " is in no segment";
    return {};
  }
  void corrupt_record(int index) {
    const Location location = locate_record(index);
    disk_.corrupt_byte(location.path, location.offset);
  }
  void expect_loss_until_cleared() {
    for (int restart = 0; restart < 2; ++restart) {
      ASSERT_OK(reopen_store());
      EXPECT_TRUE(store_->has_lost_data());
    }
    ASSERT_OK(run_task([&] { return store_->clear_data_loss(); }));
    ASSERT_OK(reopen_store());
    EXPECT_FALSE(store_->has_lost_data());
  }
  // Reads to the end of the log, and returns the number of records.
  size_t drain_cursor(LogCursor& cursor) {
    size_t count = 0;
    while (const auto batch = run_task([&] { return cursor.read_next_batch(); }).value()) {
      LogRecordCursor records(*batch);
      for (LogRecord record; records.read_next(record); ++count) {
        EXPECT_EQ(record.mutation.key.bytes, get_key_bytes(record.sequence.get_value() - 1));
      }
    }
    return count;
  }

  SimulatedDisk& disk_ = machine_.get_disk();
};

TEST_F(CommitLogTest, DiscardsEveryTearOfTheLastBatchWithoutReportingLoss) {
  constexpr size_t kSectorCount = 4;
  // The second round writes over the batches of a recycled segment.
  for (const int record_count : {10, 2000}) {
    write_records(store_->get_durable_sequence().get_value(), record_count);
    ASSERT_OK(flush_memtables());
    const Location last = locate_record(record_count - 1);
    const size_t start = align_up(last.offset, kLogSectorSize);
    const std::string old_contents = *disk_.read_file(last.path);
    ASSERT_OK(write_partition(make_key("torn"), encode_row(0, 0, 1800)));
    machine_.cut_power();
    const std::string new_contents = *disk_.read_file(last.path);
    const SimulatedDisk::Snapshot snapshot = disk_.take_snapshot();
    for (size_t written_mask = 0; written_mask + 1 < 1 << kSectorCount; ++written_mask) {
      if (machine_.is_running()) machine_.cut_power();
      disk_.restore_snapshot(snapshot);
      std::string contents = old_contents;
      for (size_t sector = 0; sector < kSectorCount; ++sector) {
        const size_t offset = start + sector * kLogSectorSize;
        if ((written_mask >> sector & 1) == 0) continue;
        contents.replace(offset, kLogSectorSize, new_contents, offset, kLogSectorSize);
      }
      disk_.write_file(last.path, contents);
      ASSERT_OK(reopen_store());
      EXPECT_FALSE(store_->has_lost_data()) << "written_mask " << written_mask;
      EXPECT_EQ(store_->get_durable_sequence(), LogSequence(record_count));
    }
  }
}

TEST_F(CommitLogTest, ReportsDamageToEachPartOfTheLastBatch) {
  write_records(0, 3);
  ASSERT_OK(write_partition(make_key("last"), encode_row(0, 0, 1200)));
  machine_.cut_power();
  const std::string path = locate_record(0).path;
  const SimulatedDisk::Snapshot snapshot = disk_.take_snapshot();
  for (size_t offset = 3 * kLogSectorSize; offset < 6 * kLogSectorSize; offset += 7) {
    disk_.restore_snapshot(snapshot);
    disk_.corrupt_byte(path, offset);
    ASSERT_OK(reopen_store());
    // Damage to padding loses nothing.
    EXPECT_NE(store_->has_lost_data(), store_->get_durable_sequence() == LogSequence(4))
        << "offset " << offset;
    machine_.cut_power();
  }
}

TEST_F(CommitLogTest, ReportsDamageToTheOnlyBatchOfNewAndRecycledSegments) {
  for (const int record_count : {129, 20 * 128 + 1}) {
    write_records(store_->get_durable_sequence().get_value(), record_count);
    ASSERT_LT(locate_record(record_count - 1).offset, kLogSectorSize);
    corrupt_record(record_count - 1);
    expect_loss_until_cleared();
  }
}

TEST_F(CommitLogTest, ReportsZeroedTruncatedAndRemovedTail) {
  const std::function<void(const Location&)> damage_functions[] = {
      [&](const Location& last) {
        std::string contents = *disk_.read_file(last.path);
        std::fill(contents.begin() + align_down(last.offset, kLogSectorSize), contents.end(), 0);
        disk_.write_file(last.path, contents);
      },
      [&](const Location& last) {
        const size_t size = align_down(last.offset, kLogSectorSize);
        disk_.write_file(last.path, disk_.read_file(last.path)->substr(0, size));
      },
      [&](const Location& last) { disk_.remove_file(last.path); },
      [&](const Location&) {
        for (const std::string& path : disk_.list_files("/data/log")) disk_.remove_file(path);
      }};
  for (const auto& damage_tail : damage_functions) {
    machine_.cut_power();
    disk_.wipe_contents();
    ASSERT_OK(reopen_store());
    write_records(0, 100);
    ASSERT_OK(flush_memtables());
    write_records(100, 140);
    machine_.cut_power();
    damage_tail(locate_record(139));
    expect_loss_until_cleared();
  }
}

TEST_F(CommitLogTest, ReportsUnreadableSectorsAndReplaysTheRest) {
  write_records(0, 10);
  simulation_.run_for(1s);
  for (const int index : {4, 9}) {
    const Location location = locate_record(index);
    disk_.make_sector_unreadable(location.path, location.offset);
  }
  expect_loss_until_cleared();
  EXPECT_THAT(find_missing_records(10), testing::ElementsAre(4, 9));
}

// A copying tool turns blocks of zeros into holes, and a write into a hole fails on a full disk.
TEST_F(CommitLogTest, SegmentsHaveNoSectorOfZeros) {
  write_records(0, 3);
  for (const std::string& path : disk_.list_files("/data/log")) {
    if (!path.ends_with(".log")) continue;
    EXPECT_EQ(disk_.read_file(path)->find(std::string(kLogSectorSize, '\0')), std::string::npos);
  }
}

TEST_F(CommitLogTest, ReportsDamageBeforeTailUntilCleared) {
  write_records(0, 10);
  corrupt_record(4);
  ASSERT_OK(reopen_store());
  EXPECT_TRUE(store_->has_lost_data());
  EXPECT_THAT(find_missing_records(10), testing::ElementsAre(4));
  ASSERT_OK(flush_memtables());
  ASSERT_OK(reopen_store());
  EXPECT_TRUE(store_->has_lost_data());
  ASSERT_OK(run_task([&] { return store_->clear_data_loss(); }));
  ASSERT_OK(reopen_store());
  EXPECT_FALSE(store_->has_lost_data());
}

TEST_F(CommitLogTest, ReportsDamageToEachByteOfFirstBatchHeader) {
  write_records(0, 3);
  machine_.cut_power();
  const SimulatedDisk::Snapshot snapshot = disk_.take_snapshot();
  const std::string path = locate_record(0).path;
  for (size_t offset = 0; offset < 32; ++offset) {
    disk_.restore_snapshot(snapshot);
    disk_.corrupt_byte(path, offset);
    ASSERT_OK(reopen_store());
    EXPECT_TRUE(store_->has_lost_data()) << "offset " << offset;
    EXPECT_THAT(find_missing_records(3), testing::ElementsAre(0));
    machine_.cut_power();
  }
}

TEST_F(CommitLogTest, ReportsDamageAtEndOfEarlierSegment) {
  write_records(0, 140);
  ASSERT_NE(locate_record(127).path, locate_record(128).path);
  corrupt_record(127);
  ASSERT_OK(reopen_store());
  EXPECT_TRUE(store_->has_lost_data());
  EXPECT_THAT(find_missing_records(140), testing::ElementsAre(127));
}

TEST_F(CommitLogTest, ReportsMissingAndTruncatedSegments) {
  write_records(0, 300);
  machine_.cut_power();
  const std::string path = locate_record(130).path;
  disk_.write_file(path, disk_.read_file(path)->substr(0, 1000));
  ASSERT_OK(reopen_store());
  EXPECT_TRUE(store_->has_lost_data());
  EXPECT_EQ(find_missing_records(300).size(), 127);
  machine_.cut_power();
  disk_.remove_file(path);
  ASSERT_OK(reopen_store());
  EXPECT_TRUE(store_->has_lost_data());
  EXPECT_EQ(find_missing_records(300).size(), 128);
}

TEST_F(CommitLogTest, IgnoresDamageToFlushedRecords) {
  write_records(0, 10);
  ASSERT_OK(flush_memtables());
  write_records(10, 12);
  corrupt_record(4);
  ASSERT_OK(reopen_store());
  EXPECT_FALSE(store_->has_lost_data());
  EXPECT_THAT(find_missing_records(12), testing::IsEmpty());
}

TEST_F(CommitLogTest, RefusesUnknownFormatVersion) {
  write_records(0, 1);
  machine_.cut_power();
  const std::string path = locate_record(0).path;
  std::string contents = *disk_.read_file(path);
  store_little_endian<uint32_t>(contents.data() + 4, 3);
  const auto payload_size = load_little_endian<uint32_t>(contents.data() + 28);
  store_little_endian(contents.data(), compute_crc32c(contents.substr(4, 28 + payload_size)));
  disk_.write_file(path, contents);
  EXPECT_EQ(get_error_code(reopen_store()), ErrorCode::unsupported_version);
}

TEST_F(CommitLogTest, RecyclesSegmentsWithoutReplayingTheirOldRecords) {
  const ByteBuffer row = encode_row(0, 0);
  for (int count = 1; count <= 5000; ++count) {
    ASSERT_OK(write_partition(make_key("overwritten"), row));
    if (count % 1111 != 0) continue;
    ASSERT_OK(reopen_store());
    EXPECT_FALSE(store_->has_lost_data());
    EXPECT_EQ(store_->get_durable_sequence(), LogSequence(count));
  }
  // The writes filled 40 segments.
  EXPECT_LE(get_statistics().log_bytes, 16 * 64_KiB);
  EXPECT_LE(disk_.list_files("/data/log").size(), 2 * 16);  // Each has a marker.
}

TEST_F(CommitLogTest, ReopensWithOtherSegmentSizeAndAlignment) {
  write_records(0, 200);
  options_.log_segment_bytes = 32_KiB;
  options_.log_alignment = 4_KiB;
  ASSERT_OK(reopen_store());
  write_records(200, 300);
  ASSERT_OK(reopen_store());
  EXPECT_FALSE(store_->has_lost_data());
  EXPECT_THAT(find_missing_records(300), testing::IsEmpty());
}

TEST_F(CommitLogTest, ConcurrentWritesShareOneSyncAndAreInvisibleBeforeIt) {
  const ByteBuffer row = encode_row(0, 0);
  run_task([&]() -> Task<> {
    for (int index = 0; index < 50; ++index) {
      EXPECT_OK(store_->submit_write({make_key(get_key_bytes(index)), row}, {}, nullptr));
    }
    const std::string key_bytes = get_key_bytes(0);
    ReadResult result;
    EXPECT_OK(co_await store_->read_partition({.key = make_key(key_bytes)}, result));
    EXPECT_EQ(result.live_row_count, 0);
    co_await sleep_for(10ms);
  });
  EXPECT_EQ(get_statistics().log_sync_count, 1);
  EXPECT_THAT(find_missing_records(50), testing::IsEmpty());
}

TEST_F(CommitLogTest, FailedWriteIsAcknowledgedAndVisibleOnlyAfterItsDurableRepetition) {
  const ByteBuffer row = encode_row(0, 0, 10_KiB);
  for (int index = 0; index < 20; ++index) {
    simulation_.run_for(1s);
    DiskOptions& options = disk_.get_options();
    double& error_probability =
        index % 2 == 0 ? options.write_error_probability : options.sync_error_probability;
    error_probability = 1;
    const std::string key_bytes = get_key_bytes(index);
    std::optional<Result<>> outcome;
    machine_.spawn_task(
        [&]() -> Task<> { outcome = co_await store_->apply_mutation({make_key(key_bytes), row}); });
    simulation_.run_for(3s);
    ASSERT_TRUE(machine_.is_running());
    EXPECT_FALSE(outcome.has_value());
    EXPECT_EQ(count_rows(make_key(key_bytes)), 0);
    EXPECT_EQ(get_error_code(write_partition(make_key("refused"), row)), ErrorCode::io_error);

    error_probability = 0;
    ASSERT_TRUE(simulation_.run_until([&] { return outcome.has_value(); }, 5s));
    EXPECT_OK(*outcome);
    machine_.cut_power();
    ASSERT_OK(reopen_store());
    EXPECT_EQ(count_rows(make_key(key_bytes)), 1);
    EXPECT_EQ(count_rows(make_key("refused")), 0);
  }
}

// If recovery fails to sync the batch of an interrupted write, no later sync makes it durable.
TEST_F(CommitLogTest, BatchThatIsReplayedAfterAFailedSyncSurvivesAPowerLoss) {
  const ByteBuffer row = encode_row(0, 0);
  int replayed_count = 0;
  for (int index = 0; index < 200; ++index) {
    const std::string key_bytes = get_key_bytes(index);
    const auto is_stored = [&] {
      const ReadCommand command{.key = make_key(key_bytes)};
      ReadResult result;
      EXPECT_OK(run_task([&] { return store_->read_partition(command, result); }));
      return result.live_row_count != 0;
    };
    simulation_.run_for(100ms);
    const DiskOptions healthy_options = disk_.get_options();
    disk_.get_options().max_latency = 1h;
    machine_.spawn_task([&]() -> Task<> {
      std::ignore = co_await store_->apply_mutation({make_key(key_bytes), row});
    });
    simulation_.run_for(10ms);
    machine_.kill_process();
    disk_.get_options() = healthy_options;
    disk_.get_options().sync_error_probability = 0.2;
    std::ignore = reopen_store();
    machine_.kill_process();
    disk_.get_options() = healthy_options;
    ASSERT_OK(reopen_store());
    if (!is_stored()) continue;
    ++replayed_count;
    ASSERT_OK(reopen_store());
    ASSERT_TRUE(is_stored()) << index;
  }
  EXPECT_GT(replayed_count, 0);
}

TEST_F(CommitLogTest, CursorFollowsRetainedLogOverFlushAndRestart) {
  options_.retains_log_at_open = true;
  ASSERT_OK(reopen_store());
  write_records(0, 1500);
  ASSERT_OK(flush_memtables());
  ASSERT_OK(reopen_store());
  LogCursor& cursor = *store_->open_log_cursor(LogSequence(101)).release();
  EXPECT_EQ(drain_cursor(cursor), 1400);
  for (int index = 1500; index < 1800; index += 3) {
    write_records(index, index + 3);
    EXPECT_EQ(drain_cursor(cursor), 3);
  }
  EXPECT_EQ(cursor.get_missing_record_count(), 0);
  EXPECT_EQ(store_->get_log_bytes_from(LogSequence(1)), 15 * 64_KiB);
}

TEST_F(CommitLogTest, CursorStartsNearItsRecordAlsoInRecycledAndRepackedSegments) {
  options_.log_segment_bytes = 1_MiB;
  options_.log_alignment = 4_KiB;
  options_.directory = "/large_segments";
  ASSERT_OK(reopen_store());
  const auto count_read_bytes = [&] {
    return get_metric_value("widecore_disk_bytes_total",
                            {{"class", "catch_up"}, {"operation", "read"}});
  };
  // Returns the bytes that a new cursor reads from the disk for that record.
  const auto read_record = [&](LogSequence sequence) {
    return run_task([&]() -> Task<double> {
      const double initial_bytes = count_read_bytes();
      const auto cursor = store_->open_log_cursor(sequence);
      const auto batch =
          co_await run_in_class(SchedulingClass::catch_up, cursor->read_next_batch());
      EXPECT_LE(batch.value()->first_sequence, sequence);
      EXPECT_GT(batch.value()->get_end_sequence(), sequence);
      co_return count_read_bytes() - initial_bytes;
    });
  };
  write_records(0, 600);
  ASSERT_OK(flush_memtables());
  run_task([&] { store_->set_log_retention(LogSequence(601)); });
  write_records(600, 1500);
  for (LogSequence sequence{601}; sequence <= LogSequence(1500); sequence += 7) {
    ASSERT_THAT(read_record(sequence), testing::AllOf(testing::Gt(0), testing::Le(128_KiB)));
  }
  ASSERT_OK(flush_memtables());
  const uint64_t padded_bytes = store_->get_log_bytes_from(LogSequence(601));
  simulation_.run_for(15s);
  ASSERT_LT(store_->get_log_bytes_from(LogSequence(601)), padded_bytes / 2);
  for (LogSequence sequence{601}; sequence <= LogSequence(1500); sequence += 7)
    read_record(sequence);
}

TEST_F(CommitLogTest, RepacksRetainedSegmentsWhileCursorReads) {
  options_.retains_log_at_open = true;
  ASSERT_OK(reopen_store());
  write_records(0, 1500);
  ASSERT_OK(flush_memtables());
  LogCursor& cursor = *store_->open_log_cursor(LogSequence(1)).release();
  ASSERT_OK(run_task([&] { return cursor.read_next_batch(); }));
  const uint64_t padded_bytes = store_->get_log_bytes_from(LogSequence(1));
  simulation_.run_for(15s);
  EXPECT_LT(store_->get_log_bytes_from(LogSequence(1)), padded_bytes / 2);
  write_records(1500, 2000);
  EXPECT_GE(drain_cursor(cursor), 1999);
  EXPECT_EQ(cursor.get_missing_record_count(), 0);
}

TEST_F(CommitLogTest, RemovesAReleasedBacklogGradually) {
  disk_.get_options().device = std::make_shared<SimulatedDevice>(SimulatedDevice{10'000, 10_MiB});
  options_.retains_log_at_open = true;
  ASSERT_OK(reopen_store());
  for (int count = 0; count < 100; ++count) {
    ASSERT_OK(write_partition(make_key("key"), encode_row(0, 0, 60_KiB)));
  }
  ASSERT_OK(flush_memtables());
  const size_t file_count = disk_.list_files("/data/log").size();
  run_task(start_foreground_reads);
  run_task([&] { store_->set_log_retention(kRetainNothing); });
  simulation_.run_for(500ms);
  EXPECT_GT(disk_.list_files("/data/log").size(), file_count / 2);
  simulation_.run_for(5s);
  EXPECT_LT(disk_.list_files("/data/log").size(), file_count / 2);
}

TEST_F(CommitLogTest, RecyclesSegmentsDuringALongBacklog) {
  options_.retains_log_at_open = true;
  ASSERT_OK(reopen_store());
  std::set<std::string> segment_paths;
  size_t early_segment_count = 0;
  for (int round = 0; round < 60; ++round) {
    write_records(round * 500, (round + 1) * 500);
    ASSERT_OK(flush_memtables());
    simulation_.run_for(500ms);
    for (const std::string& path : disk_.list_files("/data/log")) {
      if (path.ends_with("-65536.marker")) segment_paths.insert(path);
    }
    if (round == 30) early_segment_count = segment_paths.size();
  }
  EXPECT_GT(early_segment_count, 0);
  EXPECT_EQ(segment_paths.size(), early_segment_count);
}

TEST_F(CommitLogTest, PowerLossDuringRepackingLosesNoRecord) {
  options_.retains_log_at_open = true;
  ASSERT_OK(reopen_store());
  write_records(0, 1500);
  ASSERT_OK(flush_memtables());
  for (int step = 1; step < 40; ++step) {
    ASSERT_OK(reopen_store());
    LogCursor& cursor = *store_->open_log_cursor(LogSequence(1)).release();
    ASSERT_EQ(drain_cursor(cursor), 1500);
    const size_t file_count = disk_.list_files("/data/log").size();
    simulation_.run_until([&] { return disk_.list_files("/data/log").size() > file_count; }, 11s);
    simulation_.run_for(step * 50us);
    machine_.cut_power();
  }
}

TEST_F(CommitLogTest, CursorCountsReleasedAndDamagedRecords) {
  run_task([&] { store_->set_log_retention(LogSequence(300)); });
  write_records(0, 600);
  ASSERT_OK(flush_memtables());
  corrupt_record(400);
  corrupt_record(599);
  LogCursor& cursor = *store_->open_log_cursor(LogSequence(1)).release();
  EXPECT_EQ(drain_cursor(cursor), 600 - 256 - 2);
  EXPECT_EQ(cursor.get_missing_record_count(), 256 + 2);
}

TEST_F(CommitLogTest, MutationLargerThanASegmentIsDurableAndInOrder) {
  run_task([&] { store_->set_log_retention(LogSequence(1)); });
  int record_count = 0;
  for (const size_t size : {63_KiB, 64_KiB, 1_KiB, 2_MiB, 65_KiB}) {
    ASSERT_OK(write_partition(make_key(get_key_bytes(record_count++)), encode_row(0, 0, size)));
  }
  EXPECT_EQ(drain_cursor(*store_->open_log_cursor(LogSequence(1)).release()), record_count);
  ASSERT_OK(reopen_store());
  EXPECT_FALSE(store_->has_lost_data());
  write_records(record_count, record_count + 1);
  EXPECT_TRUE(find_missing_records(record_count + 1).empty());
}

TEST_F(CommitLogTest, LongBacklogKeepsFewFilesOpen) {
  options_.retains_log_at_open = true;
  ASSERT_OK(reopen_store());
  size_t initial_count = disk_.get_open_file_count();
  // The segments with a large record are not repacked.
  for (int count = 0; count < 100; ++count) {
    ASSERT_OK(write_partition(make_key("key"), encode_row(0, 0, 60_KiB)));
  }
  write_records(0, 100 * 128);
  ASSERT_OK(run_task([&] { return store_->compact_sstables(); }));
  simulation_.run_for(15s);
  EXPECT_GE(disk_.list_files("/data/log").size(), 2 * 190);
  EXPECT_LT(disk_.get_open_file_count(), initial_count + 40);
  initial_count = disk_.get_open_file_count();
  ASSERT_OK(reopen_store());
  EXPECT_LT(disk_.get_open_file_count(), initial_count + 40);

  run_task([&] { store_->set_log_retention(kRetainNothing); });
  write_records(100 * 128, 130 * 128);
  ASSERT_OK(reopen_store());
  EXPECT_THAT(find_missing_records(130 * 128), testing::IsEmpty());
}

TEST_F(CommitLogTest, RecyclesTheClosedSegmentsOfAReleasedBacklog) {
  options_.retains_log_at_open = true;
  ASSERT_OK(reopen_store());
  const auto fill_segments = [&](int segment_count) {
    for (int count = 0; count < segment_count; ++count) {
      ASSERT_OK(write_partition(make_key("key"), encode_row(0, 0, 60_KiB)));
    }
  };
  fill_segments(200);
  ASSERT_OK(flush_memtables());
  simulation_.run_for(1s);  // Until the spare segment is complete.
  const std::vector<std::string> paths = disk_.list_files("/data/log");
  run_task([&] { store_->set_log_retention(LogSequence(150)); });
  fill_segments(4);
  write_records(0, 10);
  EXPECT_THAT(disk_.list_files("/data/log"), testing::IsSubsetOf(paths));
  ASSERT_OK(reopen_store());
  EXPECT_FALSE(store_->has_lost_data());
  EXPECT_THAT(find_missing_records(10), testing::IsEmpty());
}

TEST_F(CommitLogTest, ReportsADamagedStretchOnlyOnce) {
  write_records(0, 10);
  machine_.cut_power();
  const std::string path = locate_record(9).path;
  disk_.write_file(path, disk_.read_file(path)->replace(9 * kLogSectorSize, 32_KiB, 32_KiB, '\0'));
  expect_loss_until_cleared();
  for (int index = 10; index < 100; index += 10) {
    write_records(index, index + 10);
    ASSERT_OK(reopen_store());
    ASSERT_FALSE(store_->has_lost_data()) << index;
  }
  EXPECT_THAT(find_missing_records(100), testing::ElementsAre(9));
}

TEST_F(CommitLogTest, OpensASegmentThatIsTruncatedWithinADiskSector) {
  SimulatedMachine& machine = simulation_.add_machine({.disk = {.sector_bytes = 4_KiB}});
  options_.log_alignment = 4_KiB;
  const auto open_store = [&] {
    return simulation_.run_task(machine, [&] { return Store::open(options_); });
  };
  Store& store = *open_store().value().release();
  const ByteBuffer row = encode_row(0, 0);
  for (const Bytes key_bytes : {"first", "second"}) {
    ASSERT_OK(simulation_.run_task(
        machine, [&] { return store.apply_mutation({make_key(key_bytes), row}); }));
  }
  machine.cut_power();
  SimulatedDisk& disk = machine.get_disk();
  for (const std::string& path : disk.list_files("/data/log")) {
    const std::string contents = *disk.read_file(path);
    if (contents.contains("second")) disk.write_file(path, contents.substr(0, 4_KiB + 1000));
  }
  const auto reopened = open_store();
  ASSERT_OK(reopened);
  EXPECT_TRUE((*reopened)->has_lost_data());
  EXPECT_EQ((*reopened)->get_durable_sequence(), LogSequence(2));
}

TEST_F(CommitLogTest, FullCopyOnWriteDiskRefusesWritesUntilItHasSpace) {
  write_records(0, 3);
  simulation_.run_for(100ms);
  disk_.get_options().is_copy_on_write = true;
  disk_.get_options().capacity_bytes = disk_.get_used_bytes();
  const ByteBuffer row = encode_row(0, 0);
  ASSERT_OK(run_task(
      [&] { return store_->submit_write({make_key(get_key_bytes(3)), row}, {}, nullptr); }));
  simulation_.run_for(100ms);
  ASSERT_TRUE(machine_.is_running());
  EXPECT_EQ(get_error_code(write_partition(make_key("key"), row)), ErrorCode::disk_full);
  EXPECT_THAT(find_missing_records(4), testing::ElementsAre(3));

  disk_.get_options().capacity_bytes = DiskOptions().capacity_bytes;
  simulation_.run_for(3s);
  write_records(4, 6);
  disk_.get_options().capacity_bytes = disk_.get_used_bytes();
  ASSERT_OK(reopen_store());
  EXPECT_THAT(find_missing_records(6), testing::IsEmpty());
}

TEST_F(CommitLogTest, StartOnAFullDiskReleasesSpaceAndKeepsAllRecords) {
  for (int record_count = 0; record_count < 9; record_count += 3) {
    simulation_.run_for(1s);
    const uint64_t capacity_bytes = disk_.get_options().capacity_bytes = disk_.get_used_bytes();
    ASSERT_OK(reopen_store());
    simulation_.run_for(3s);
    EXPECT_LE(disk_.get_used_bytes() + 32_KiB, capacity_bytes);
    EXPECT_THAT(disk_.list_files("/data/log"), testing::Not(testing::IsEmpty()));
    EXPECT_THAT(find_missing_records(record_count), testing::IsEmpty());
    disk_.get_options().capacity_bytes = DiskOptions().capacity_bytes;
    simulation_.run_for(3s);
    write_records(record_count, record_count + 3);
  }
  ASSERT_OK(reopen_store());
  EXPECT_FALSE(store_->has_lost_data());
  EXPECT_THAT(find_missing_records(9), testing::IsEmpty());
}

TEST_F(CommitLogTest, UnreadableFirstSectorsOfAllSegmentsAreReportedAsALoss) {
  write_records(0, 3);
  simulation_.run_for(1s);
  for (const std::string& path : disk_.list_files("/data/log")) {
    if (path.ends_with(".log")) disk_.make_sector_unreadable(path, 0);
  }
  ASSERT_OK(reopen_store());
  EXPECT_TRUE(store_->has_lost_data());
}

}  // namespace
}  // namespace widecore::storage
