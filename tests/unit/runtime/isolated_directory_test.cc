#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "runtime/file.h"
#include "runtime/runtime.h"
#include "runtime/timer.h"
#include "support/coroutine_test.h"

namespace widecore {
namespace {

// The isolated directory is a symbolic link to tmpfs, which is another device.
class IsolatedDirectoryTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(parent_directory.data()), nullptr);
    ASSERT_NE(mkdtemp(link_target.data()), nullptr);
    directory = parent_directory + "/isolated";
    std::filesystem::create_directory_symlink(link_target, directory);
  }

  void TearDown() override {
    std::filesystem::remove_all(parent_directory);
    std::filesystem::remove_all(link_target);
  }

  void run_test(const std::function<Task<>()>& test) {
    EXPECT_OK(run_runtime({.isolated_directory = directory}, [&]() -> Task<int> {
      co_await test();
      co_return 0;
    }));
  }

  std::string parent_directory = std::filesystem::absolute("runtime_test_XXXXXX");
  std::string link_target = "/dev/shm/widecore_test_XXXXXX";
  std::string directory;
};

TEST_F(IsolatedDirectoryTest, ExecutesEveryDataOperationOnAnotherDevice) {
  run_test([&]() -> Task<> {
    AlignedBuffer data(1_MiB);
    std::ranges::generate(data.span(), Random(1));
    const auto write_and_read = [&]() -> Task<> {
      CO_ASSERT_OK_AND_ASSIGN(File file, co_await open_file(directory + "/f", OpenMode::create));
      CO_ASSERT_OK(co_await file.allocate_space(2_MiB));
      EXPECT_EQ(std::filesystem::file_size(directory + "/f"), 2_MiB);
      CO_ASSERT_OK(co_await file.write_at(0, data.view().substr(0, 900_KiB)));
      CO_ASSERT_OK(co_await file.write_synced_at(900_KiB, data.view().substr(900_KiB)));
      CO_ASSERT_OK(co_await file.truncate_to(1'000'000));
      CO_ASSERT_OK(co_await file.sync_data());
      CO_ASSERT_OK_AND_ASSIGN(const AlignedBuffer read, co_await file.read_at(5000, 995'000));
      EXPECT_TRUE(read.view() == data.view().substr(5000, 995'000));
      EXPECT_EQ(get_error_code(co_await file.read_at(999'999, 2)), ErrorCode::corruption);
    };
    co_await write_and_read();
    co_await run_in_class(SchedulingClass::scan, write_and_read());
  });
}

TEST_F(IsolatedDirectoryTest, BlockedCallIsReportedAndDelaysNoOtherPath) {
  const std::string fifo_path = directory + "/fifo";
  ASSERT_EQ(mkfifo(fifo_path.c_str(), 0600), 0);
  run_test([&]() -> Task<> {
    int writer = -1;
    const auto open_reader = [&]() -> Task<> {
      EXPECT_OK(co_await open_file(fifo_path, OpenMode::read_only));
    };
    const auto write_other_file = [&]() -> Task<> {
      while (get_isolated_directory_wait() == Duration()) co_await sleep_for(1ms);
      // This name has the isolated directory as a prefix.
      EXPECT_OK(co_await replace_file(directory + "_sibling", "contents"));
      EXPECT_GT(get_isolated_directory_wait(), Duration());
      writer = open(fifo_path.c_str(), O_RDWR);
    };
    std::vector<Task<>> tasks;
    tasks.push_back(open_reader());
    tasks.push_back(write_other_file());
    co_await when_all(std::move(tasks));
    close(writer);
    EXPECT_OK(co_await check_path_exists(directory));
    EXPECT_EQ(get_isolated_directory_wait(), Duration());
  });
}

}  // namespace
}  // namespace widecore
