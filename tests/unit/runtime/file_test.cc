#include "runtime/file.h"

#include <algorithm>

#include "backend_test.h"
#include "runtime/core/disk_scheduler.h"

namespace widecore {
namespace {

using FileTest = BackendTest;
INSTANTIATE_FOR_BOTH_BACKENDS(FileTest);

AlignedBuffer make_random_buffer(size_t size) {
  AlignedBuffer buffer(size);
  std::ranges::generate(buffer.span(), Random(size));
  return buffer;
}

TEST_P(FileTest, ReadsAnyRangeOfWhatWasWrittenInEveryClass) {
  run_test([&]() -> Task<> {
    const AlignedBuffer data = make_random_buffer(1_MiB);
    const auto write_and_read = [&]() -> Task<> {
      CO_ASSERT_OK_AND_ASSIGN(File file, co_await open_file(directory + "/f", OpenMode::create));
      EXPECT_EQ(file.get_size(), 0);
      CO_ASSERT_OK(co_await file.write_at(0, data.view().substr(0, 900_KiB)));
      CO_ASSERT_OK(co_await file.write_synced_at(900_KiB, data.view().substr(900_KiB)));
      EXPECT_EQ(file.get_size(), data.size());
      Random random(1);
      for (int round = 0; round < 30; ++round) {
        const size_t offset = random.draw_below(data.size());
        const size_t size = random.draw_below(data.size() - offset + 1) >> (round % 20);
        CO_ASSERT_OK_AND_ASSIGN(const AlignedBuffer read, co_await file.read_at(offset, size));
        EXPECT_TRUE(read.view() == data.view().substr(offset, size)) << offset << " " << size;
      }
    };
    co_await write_and_read();
    co_await run_in_class(SchedulingClass::compaction, write_and_read());
  });
}

TEST_P(FileTest, AllocatesTruncatesAndReportsTheEndOfTheFile) {
  run_test([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(File file, co_await open_file(directory + "/f", OpenMode::create));
    CO_ASSERT_OK(co_await file.allocate_space(64_KiB));
    CO_ASSERT_OK(co_await file.truncate_to(5000));
    CO_ASSERT_OK(co_await file.sync_data());
    CO_ASSERT_OK_AND_ASSIGN(const AlignedBuffer buffer, co_await file.read_at(0, 5000));
    EXPECT_EQ(buffer.view().substr(0, 5000), std::string(5000, '\0'));
    EXPECT_EQ(get_error_code(co_await file.read_at(8_KiB, 1)), ErrorCode::corruption);
    EXPECT_EQ(get_error_code(co_await file.read_at(4999, 2)), ErrorCode::corruption);
  });
}

TEST_P(FileTest, ManagesDirectories) {
  run_test([&]() -> Task<> {
    const std::string nested = directory + "/a/b";
    EXPECT_EQ(get_error_code(co_await open_file(nested + "/f", OpenMode::create)),
              ErrorCode::not_found);
    CO_ASSERT_OK(co_await create_directories(nested + "/c"));
    CO_ASSERT_OK(co_await create_directories(nested));
    CO_ASSERT_OK(co_await replace_file(nested + "/z", "old contents"));
    CO_ASSERT_OK(co_await replace_file(nested + "/z", "new"));
    CO_ASSERT_OK(co_await link_file(nested + "/z", nested + "/y"));
    EXPECT_EQ(get_error_code(co_await link_file(nested + "/z", nested + "/y")),
              ErrorCode::already_exists);
    CO_ASSERT_OK(co_await rename_file(nested + "/z", nested + "/a"));
    CO_ASSERT_OK(co_await remove_file(nested + "/y"));
    EXPECT_EQ((co_await read_whole_file(nested + "/a")).value().view(), "new");

    CO_ASSERT_OK_AND_ASSIGN(const auto entries, co_await list_directory(nested));
    CO_ASSERT_TRUE(entries.size() == 2);
    EXPECT_EQ(entries[0].name, "a");
    EXPECT_EQ(entries[0].size_bytes, 3);
    EXPECT_TRUE(entries[1].is_directory);
    EXPECT_GT((co_await get_disk_space(nested)).value().available_bytes, 0);

    CO_ASSERT_OK(co_await lock_directory(nested));
    EXPECT_EQ(get_error_code(co_await lock_directory(nested)), ErrorCode::conflict);
    CO_ASSERT_OK(co_await remove_directory_tree(directory + "/a"));
    EXPECT_EQ(co_await check_path_exists(nested), false);
    EXPECT_EQ(co_await check_path_exists(directory), true);
  });
}

// A device that takes 1 ms for each request and records the bytes in flight.
class RecordingFile final : public FileHandle {
 public:
  Task<SystemResult<size_t>> execute_request(DiskRequest request) override {
    bytes_in_flight += request.size;
    max_bytes_in_flight = std::max(max_bytes_in_flight, bytes_in_flight);
    co_await sleep_for(1ms);
    bytes_in_flight -= request.size;
    co_return request.size;
  }
  SystemResult<> truncate_to(uint64_t /*size*/) override { return {}; }

  size_t bytes_in_flight = 0;
  size_t max_bytes_in_flight = 0;
};

TEST(DiskSchedulerTest, UrgentBackgroundClassKeepsItsShareOfASaturatedDevice) {
  run_in_simulation([]() -> Task<> {
    File file("device", std::make_unique<RecordingFile>());
    const AlignedBuffer data(128_KiB);
    set_scheduling_shares(SchedulingClass::compaction, 1000);
    WaitGroup requests;
    for (int index = 0; index < 1000; ++index) {
      requests.spawn(file.read_at(0, 100));
      requests.spawn(run_in_class(SchedulingClass::compaction, file.write_at(0, data.view())));
    }
    co_await sleep_for(20ms);
    EXPECT_NEAR(get_metric_value("widecore_disk_requests_total", {{"class", "compaction"}}) /
                    get_metric_value("widecore_disk_requests_total", {{"operation", "read"}}),
                10.0 / 32, 0.1);
    co_await requests.wait();
  });
}

TEST(DiskSchedulerTest, BoundsBackgroundBytesAndDoesNotDelayForegroundReads) {
  run_in_simulation([]() -> Task<> {
    auto handle = std::make_unique<RecordingFile>();
    const RecordingFile& device = *handle;
    File file("device", std::move(handle));
    const AlignedBuffer data(4_MiB);
    set_scheduling_shares(SchedulingClass::flush, 300);
    WaitGroup writes;
    for (int index = 0; index < 4; ++index) {
      writes.spawn(run_in_class(SchedulingClass::flush, file.write_at(0, data.view())));
      writes.spawn(run_in_class(SchedulingClass::compaction, file.write_at(0, data.view())));
    }
    co_await sleep_for(40ms);
    EXPECT_EQ(device.max_bytes_in_flight, DiskScheduler::kMaxBackgroundBytes);
    EXPECT_NEAR(get_metric_value("widecore_disk_bytes_total", {{"class", "flush"}}) /
                    get_metric_value("widecore_disk_bytes_total", {{"class", "compaction"}}),
                3, 0.4);
    const MonotonicTime start = get_monotonic_time();
    EXPECT_OK(co_await file.read_at(0, 100));
    EXPECT_LT(get_monotonic_time() - start, 1100us);
    co_await writes.wait();
  });
}

}  // namespace
}  // namespace widecore
