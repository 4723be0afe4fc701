#include "runtime/file.h"

#include <algorithm>

#include "backend_test.h"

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

}  // namespace
}  // namespace widecore
