#include "runtime/reserved_file.h"

#include <gmock/gmock.h>

#include "runtime/file.h"
#include "support/coroutine_test.h"

namespace widecore {
namespace {

std::string read_contents(const SimulatedDisk& disk) {
  return std::string(remove_file_padding(disk.read_file("/state").value_or("")));
}

TEST(ReservedFileTest, PaddingOfVersion1IsRemoved) {
  std::string padded = "contents";
  padded.resize(4_KiB - 26);
  padded.append("\x08\0\0\0\0\0\0\0WIDECORE_PADDING_1", 26);
  EXPECT_EQ(remove_file_padding(padded), "contents");
  EXPECT_EQ(remove_file_padding("contents"), "contents");
}

TEST(ReservedFileTest, GrowsWhileAnotherWriterTakesEveryFreedBlock) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine({});
  SimulatedDisk& disk = machine.get_disk();
  ASSERT_OK(simulation.run_task(machine, [] { return replace_reserved_file("/state", "first"); }));
  for (int round = 1; round <= 50; ++round) {
    // At times, the other writer leaves space for a replacement without a reserve.
    disk.get_options().capacity_bytes = round % 5 == 2 ? disk.get_used_bytes() + 16_KiB : 0;
    const std::string contents(1000 * round, static_cast<char>('0' + round));
    ASSERT_OK(simulation.run_task(machine, [&] {
      return replace_reserved_file("/state", contents);
    })) << round;
    ASSERT_EQ(read_contents(disk), contents);
  }
  disk.get_options().capacity_bytes = 1_GiB;
  ASSERT_OK(simulation.run_task(machine, [] { return replace_reserved_file("/state", "last"); }));
  EXPECT_EQ(disk.read_file("/state"), "last");
}

TEST(ReservedFileTest, IsReplacedRepeatedlyAndGrowsOnAFullDisk) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine({});
  SimulatedDisk& disk = machine.get_disk();
  const auto replace_contents = [&](const std::string& contents) {
    return simulation.run_task(machine, [&] { return replace_reserved_file("/state", contents); });
  };
  ASSERT_OK(replace_contents("first"));
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  std::string contents;
  for (int round = 1; round <= 50; ++round) {
    contents.assign(200 * round, static_cast<char>('0' + round));
    ASSERT_OK(replace_contents(contents)) << round;
    ASSERT_EQ(read_contents(disk), contents);
  }
  EXPECT_EQ(get_error_code(replace_contents(std::string(1_MiB, 'x'))), ErrorCode::disk_full);
  machine.cut_power();
  EXPECT_EQ(read_contents(disk), contents);
}

TEST(ReservedFileTest, PowerLossOnAFullDiskKeepsTheLastReplacementOrTheRunningOne) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Simulation simulation(seed);
    SimulatedMachine& machine = simulation.add_machine({});
    SimulatedDisk& disk = machine.get_disk();
    ASSERT_OK(simulation.run_task(machine, [] { return replace_reserved_file("/state", "0"); }));
    disk.get_options().capacity_bytes = disk.get_used_bytes();
    int version = 0;
    machine.spawn_task([&]() -> Task<> {
      for (;; ++version) {
        CO_ASSERT_OK(co_await replace_reserved_file("/state", std::to_string(version + 1)));
      }
    });
    simulation.run_for(1us * simulation.get_random().draw_below(30'000));
    machine.cut_power();
    EXPECT_THAT(read_contents(disk),
                testing::AnyOf(std::to_string(version), std::to_string(version + 1)))
        << seed;
  }
}

TEST(ReservedFileTest, OldFileOfAnInterruptedExchangeBecomesTheReserve) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine({});
  SimulatedDisk& disk = machine.get_disk();
  disk.write_file("/state", "second");
  disk.write_file("/state.old", std::string(4_KiB, 'x'));
  // Another writer takes whatever is freed.
  disk.get_options().capacity_bytes = 0;
  ASSERT_OK(simulation.run_task(machine, [] { return replace_reserved_file("/state", "third"); }));
  EXPECT_EQ(read_contents(disk), "third");
}

TEST(ReservedFileTest, LinkToTheCurrentFileDoesNotBecomeTheReserve) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine({});
  machine.get_disk().write_file("/state", "first");
  ASSERT_OK(simulation.run_task(machine, [] { return link_file("/state", "/state.old"); }));
  simulation.run_task(machine, [] { return allocate_file_reserve("/state"); });
  EXPECT_EQ(machine.get_disk().read_file("/state"), "first");
}

}  // namespace
}  // namespace widecore
