#include "runtime/salvaging_read.h"

#include <gtest/gtest-spi.h>

#include "runtime/synchronization.h"
#include "support/coroutine_test.h"

namespace widecore {
namespace {

TEST(SalvagingReadTest, SectorIsSalvagedAlthoughItsControlFileIsTruncated) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine({});
  SimulatedDisk& disk = machine.get_disk();
  disk.write_file("/data/damaged", "contents");
  disk.write_file("/data/first_control", "contents");
  disk.make_sector_unreadable("/data/damaged", 0);
  simulation.run_task(machine, [&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const File file,
                            co_await open_file("/data/damaged", OpenMode::read_only));
    CO_ASSERT_OK_AND_ASSIGN(File control_file,
                            co_await open_file("/data/first_control", OpenMode::read_write));
    const auto replace_control_file = [&]() -> Task<> {
      // Ten reads take about half as long as the salvage.
      for (int count = 0; count < 10; ++count) EXPECT_FALSE(co_await file.read_at(0, 8));
      disk.write_file("/data/second_control", "contents");
      EXPECT_OK(co_await control_file.truncate_to(0));
    };
    WaitGroup replacement;
    replacement.spawn(replace_control_file());
    const Result<AlignedBuffer> data = co_await salvage_range(file, 0, 8);
    co_await replacement.wait();
    CO_ASSERT_OK(data);
    EXPECT_EQ(data->view(), std::string(8, '\0'));
  });
}

TEST(SalvagingReadTest, WholeFileLosesABadSectorButNothingOnAFailingDisk) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine({});
  SimulatedDisk& disk = machine.get_disk();
  disk.write_file("/data/state", "contents");
  disk.write_file("/data/state.reserve", "contents");
  disk.make_sector_unreadable("/data/state", 0);
  const auto read_state = [&] {
    return simulation.run_task(machine, [] { return read_whole_file("/data/state"); });
  };
  EXPECT_EQ(get_error_code(read_state()), ErrorCode::io_error);
  disk.write_file("/data/log/segment", "contents");
  const Result<ByteBuffer> contents = read_state();
  ASSERT_OK(contents);
  EXPECT_EQ(contents->view(), std::string(8, '\0'));
  disk.get_options().read_error_probability = 1;
  EXPECT_EQ(get_error_code(read_state()), ErrorCode::io_error);
}

TEST(SalvagingReadTest, KnownIssueDirectoryWithoutAReadableSectorCountsAsAFailingDisk) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine({});
  SimulatedDisk& disk = machine.get_disk();
  disk.write_file("/data/log/segment", "contents");
  for (const std::string_view path : {"/data/state/first", "/data/state/second"}) {
    disk.write_file(path, "contents");
    disk.make_sector_unreadable(path, 0);
  }
  const Result<ByteBuffer> contents =
      simulation.run_task(machine, [] { return read_whole_file("/data/state/first"); });
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(contents), "Input/output error");
}

}  // namespace
}  // namespace widecore
