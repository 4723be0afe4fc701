#include "runtime/reserved_file.h"

#include "runtime/file.h"
#include "support/coroutine_test.h"

namespace widecore {
namespace {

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
    ASSERT_EQ(disk.read_file("/state"), contents);
  }
  EXPECT_EQ(get_error_code(replace_contents(std::string(1_MiB, 'x'))), ErrorCode::disk_full);
  machine.cut_power();
  EXPECT_EQ(disk.read_file("/state"), contents);
}

}  // namespace
}  // namespace widecore
