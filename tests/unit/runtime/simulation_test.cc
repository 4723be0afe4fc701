#include "runtime/simulation.h"

#include <algorithm>
#include <set>

#include "runtime/file.h"
#include "runtime/process.h"
#include "runtime/socket.h"
#include "support/coroutine_test.h"

namespace widecore {
namespace {

constexpr uint16_t kPort = 7000;

AlignedBuffer make_filled_buffer(size_t size, char byte) {
  AlignedBuffer buffer(size);
  std::ranges::fill(buffer.span(), byte);
  return buffer;
}

Task<> echo_input(Socket socket) {
  while (co_await socket.wait_for_input()) {
    socket.get_output().append(socket.get_input());
    socket.consume_input(socket.get_input().size());
  }
}

Task<> run_echo_server() {
  CO_ASSERT_OK_AND_ASSIGN(Listener listener, listen_on({.port = kPort}));
  while (auto connection = co_await listener.accept_connection()) {
    spawn(echo_input(Socket(std::move(*connection))));
  }
}

class SimulatedNetworkTest : public testing::Test {
 protected:
  SimulatedNetworkTest() {
    server.start_process(run_echo_server);
    simulation.run_for(1ms);
    socket = connect_to_server().value();
  }

  Result<Socket> connect_to_server() {
    return simulation.run_task(client, [&] { return connect_to({server.get_address(), kPort}); });
  }

  // Sends `request` and returns what arrives within one second.
  std::string exchange_bytes(Bytes request) {
    return simulation.run_task(client, [&]() -> Task<std::string> {
      socket.get_output().append(request);
      co_await socket.wait_for_input(1_MiB, get_monotonic_time() + 1s);
      std::string response(socket.get_input());
      socket.consume_input(response.size());
      co_return response;
    });
  }

  Socket socket;  // Outlives the simulation, which must be safe.
  Simulation simulation{1};
  SimulatedMachine& server = simulation.add_machine();
  SimulatedMachine& client = simulation.add_machine();
};

TEST_F(SimulatedNetworkTest, OneWayPartitionHoldsDataUntilHealed) {
  simulation.block_link(server, client);
  EXPECT_EQ(exchange_bytes("first"), "");
  EXPECT_EQ(get_error_code(connect_to_server()), ErrorCode::timeout);
  simulation.heal_network();
  EXPECT_EQ(exchange_bytes("second"), "firstsecond");
}

TEST_F(SimulatedNetworkTest, LinkDelayPostponesData) {
  simulation.set_link_delay(client, server, 1500ms);
  EXPECT_EQ(exchange_bytes("request"), "");
  EXPECT_EQ(exchange_bytes(""), "request");
}

TEST_F(SimulatedNetworkTest, PausedProcessAcceptsConnectionsAndAnswersLater) {
  server.pause_process();
  EXPECT_OK(connect_to_server());
  EXPECT_EQ(exchange_bytes("request"), "");
  server.resume_process();
  EXPECT_EQ(exchange_bytes(""), "request");
}

TEST_F(SimulatedNetworkTest, KillClosesConnectionsAndRefusesNewOnes) {
  server.kill_process();
  simulation.run_for(1ms);
  EXPECT_FALSE(socket.is_open());
  EXPECT_EQ(get_error_code(connect_to_server()), ErrorCode::connection_failed);
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilRestart) {
  server.cut_power();
  EXPECT_EQ(exchange_bytes("request"), "");
  EXPECT_TRUE(socket.is_open());
  server.restart_process();
  simulation.run_for(10ms);
  EXPECT_FALSE(socket.is_open());
  EXPECT_OK(connect_to_server());
}

TEST_F(SimulatedNetworkTest, ResetEndsConnection) {
  simulation.reset_connections(server, client);
  EXPECT_EQ(exchange_bytes("request"), "");
  EXPECT_FALSE(socket.is_open());
}

TEST(SimulationTest, SeedDeterminesTraceHash) {
  const auto compute_trace_hash = [](uint64_t seed) {
    Simulation simulation(seed);
    SimulatedMachine& server = simulation.add_machine({.core_count = 2});
    server.start_process(run_echo_server);
    simulation.run_task(simulation.add_machine(), [&]() -> Task<> {
      for (int round = 0; round < 20; ++round) {
        co_await sleep_for(1ms);
        CO_ASSERT_OK_AND_ASSIGN(Socket socket, co_await connect_to({server.get_address(), kPort}));
        socket.get_output().append(std::to_string(get_random()()));
        CO_ASSERT_TRUE(co_await socket.wait_for_input());
        CO_ASSERT_OK(co_await replace_file("/response", socket.get_input()));
        server.restart_process();
      }
    });
    return simulation.get_trace_hash();
  };
  EXPECT_EQ(compute_trace_hash(1), compute_trace_hash(1));
  EXPECT_NE(compute_trace_hash(1), compute_trace_hash(2));
}

TEST(SimulationTest, BusyTaskDoesNotStopTime) {
  run_in_simulation([]() -> Task<> {
    const MonotonicTime deadline = get_monotonic_time() + 5ms;
    int iteration_count = 0;
    for (; get_monotonic_time() < deadline; ++iteration_count) co_await yield_if_needed();
    EXPECT_GT(iteration_count, 100);
  });
}

TEST(SimulationTest, SignalExitStatusAndClockSkew) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine();
  machine.start_process([]() -> Task<> {
    co_await wait_for_termination_signal();
    co_await exit_process(3);
  });
  const WallTime before = simulation.run_task(machine, get_wall_time);
  machine.set_clock_skew(-1min);
  EXPECT_LT(simulation.run_task(machine, get_wall_time), before - 59s);
  machine.send_termination_signal();
  EXPECT_TRUE(simulation.run_until([&] { return !machine.is_running(); }, 1s));
  EXPECT_EQ(machine.get_exit_status(), 3);
}

// Runs `change` on a disk whose /file holds 8 KiB of 'a', cuts the power, and returns the distinct
// contents of `path` over many seeds.
std::set<std::optional<std::string>> collect_crash_outcomes(
    const std::function<Task<>(File&)>& change, std::string_view path = "/file") {
  std::set<std::optional<std::string>> outcomes;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    Simulation simulation(seed);
    SimulatedMachine& machine = simulation.add_machine();
    machine.get_disk().write_file("/file", std::string(8_KiB, 'a'));
    simulation.run_task(machine, [&]() -> Task<> {
      CO_ASSERT_OK_AND_ASSIGN(File file, co_await open_file("/file", OpenMode::read_write));
      co_await change(file);
    });
    machine.cut_power();
    outcomes.insert(machine.get_disk().read_file(path));
  }
  return outcomes;
}

TEST(SimulatedDiskTest, UnsyncedWriteIsDroppedKeptOrTorn) {
  const auto outcomes = collect_crash_outcomes([](File& file) -> Task<> {
    EXPECT_OK(co_await file.write_at(0, make_filled_buffer(8_KiB, 'b').view()));
  });
  EXPECT_TRUE(outcomes.contains(std::string(8_KiB, 'a')));
  EXPECT_TRUE(outcomes.contains(std::string(8_KiB, 'b')));
  EXPECT_GT(outcomes.size(), 4);
}

TEST(SimulatedDiskTest, SyncedWriteSurvivesButDoesNotCoverOtherWrites) {
  const auto outcomes = collect_crash_outcomes([](File& file) -> Task<> {
    EXPECT_OK(co_await file.write_at(0, make_filled_buffer(8_KiB, 'b').view()));
    EXPECT_OK(co_await file.write_synced_at(4_KiB, make_filled_buffer(4_KiB, 'c').view()));
  });
  for (const auto& contents : outcomes) EXPECT_TRUE(contents->ends_with(std::string(4_KiB, 'c')));
  EXPECT_GT(outcomes.size(), 1);
}

TEST(SimulatedDiskTest, SyncMakesWritesAndSizeDurable) {
  const auto outcomes = collect_crash_outcomes([](File& file) -> Task<> {
    EXPECT_OK(co_await file.write_at(0, make_filled_buffer(16_KiB, 'b').view()));
    EXPECT_OK(co_await file.sync_data());
  });
  EXPECT_EQ(outcomes, decltype(outcomes){std::string(16_KiB, 'b')});
}

TEST(SimulatedDiskTest, RenameIsDurableOnlyAfterDirectorySync) {
  const auto rename = [](File&) -> Task<> { EXPECT_OK(co_await rename_file("/file", "/new")); };
  EXPECT_EQ(collect_crash_outcomes(rename, "/new").size(), 2);
  const auto outcomes = collect_crash_outcomes([&](File& file) -> Task<> {
    co_await rename(file);
    EXPECT_OK(co_await sync_directory("/"));
  });
  EXPECT_EQ(outcomes, decltype(outcomes){std::nullopt});
}

TEST(SimulatedDiskTest, ReplaceFileIsAtomicAtEveryCrashPoint) {
  const std::string new_contents(10'000, 'n');
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Simulation simulation(seed);
    SimulatedMachine& machine = simulation.add_machine();
    machine.get_disk().write_file("/data/file", "old");
    bool is_replaced = false;
    machine.start_process([&]() -> Task<> {
      is_replaced = (co_await replace_file("/data/file", new_contents)).has_value();
    });
    simulation.run_for(seed * 6us);
    machine.cut_power();
    const std::string contents = machine.get_disk().read_file("/data/file").value_or("missing");
    EXPECT_TRUE(contents == new_contents || (contents == "old" && !is_replaced)) << seed;
    outcomes.insert(contents);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST(SimulatedDiskTest, InjectsErrors) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine({.disk = {.capacity_bytes = 8_KiB}});
  DiskOptions& options = machine.get_disk().get_options();
  simulation.run_task(machine, [&]() -> Task<> {
    const AlignedBuffer data = make_filled_buffer(8_KiB, 'a');
    CO_ASSERT_OK_AND_ASSIGN(File file, co_await open_file("/file", OpenMode::create));
    EXPECT_OK(co_await file.write_at(0, data.view()));
    EXPECT_EQ((co_await get_disk_space("/"))->available_bytes, 0);
    EXPECT_EQ(get_error_code(co_await file.write_at(4_KiB, data.view())), ErrorCode::disk_full);
    options.read_error_probability = options.sync_error_probability = 1;
    EXPECT_EQ(get_error_code(co_await file.read_at(0, 1)), ErrorCode::io_error);
    EXPECT_EQ(get_error_code(co_await file.sync_data()), ErrorCode::io_error);
    EXPECT_EQ(get_error_code(co_await file.write_synced_at(0, data.view())), ErrorCode::io_error);
  });
}

TEST(SimulatedDiskTest, SnapshotCorruptionAndWipe) {
  SimulatedDisk disk({}, 1);
  disk.write_file("/a/b/file", "contents");
  const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
  disk.corrupt_byte("/a/b/file", 2);
  EXPECT_NE(disk.read_file("/a/b/file"), "contents");
  disk.wipe_contents();
  EXPECT_TRUE(disk.list_files().empty());
  disk.restore_snapshot(snapshot);
  EXPECT_EQ(disk.list_files("/a"), std::vector<std::string>{"/a/b/file"});
  EXPECT_EQ(disk.read_file("/a/b/file"), "contents");
}

}  // namespace
}  // namespace widecore
