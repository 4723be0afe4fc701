#include "rpc/member_directory.h"

#include "rpc/rpc_service.h"
#include "support/coroutine_test.h"

namespace widecore::rpc {
namespace {

struct CountRequest {
  static constexpr Verb kVerb{1, Lane::foreground, SchedulingClass::read};
  using Response = std::monostate;
  WIDECORE_FIELDS()
};

Uuid make_host_id(uint8_t number) { return {{number}}; }

class HostIdTest : public testing::Test {
 protected:
  struct Process {
    SimulatedMachine* machine = nullptr;
    RpcService* service = nullptr;  // Never destroyed.
    std::vector<Uuid> sources;      // Of the requests that it has executed.
    std::vector<SocketAddress> conflicts;

    SocketAddress get_address() const { return {machine->get_address(), 7000}; }
  };

  HostIdTest() {
    for (Process& process : processes) {
      process.machine = &simulation.add_machine();
      simulation.run_task(*process.machine, [&] { start_service(process); });
    }
  }

  static void start_service(Process& process) {
    process.service = new RpcService({"test", process.get_address()});
    process.service->register_call_handler<CountRequest>(
        [&process](Endpoint source, CountRequest) -> Task<Result<std::monostate>> {
          process.sources.push_back(source.host_id);
          co_return std::monostate();
        });
    process.service->set_address_conflict_listener(
        [&process](const SocketAddress& address) { process.conflicts.push_back(address); });
    EXPECT_OK(process.service->start_listening({process.service}));
  }

  // The process has host id `local_host`, and takes host id N + 1 to be process_indexes[N].
  void set_directory(size_t index, uint8_t local_host, const std::vector<size_t>& process_indexes,
                     uint64_t cluster_id_hash = 1) {
    MemberDirectory directory{cluster_id_hash, make_host_id(local_host)};
    for (const size_t member : process_indexes) {
      directory.members.push_back(
          {make_host_id(directory.members.size() + 1), processes[member].get_address()});
    }
    simulation.run_task(*processes[index].machine,
                        [&] { processes[index].service->set_member_directory(directory); });
  }

  std::optional<ErrorCode> call_host(size_t index, uint8_t host) {
    simulation.run_for(RpcOptions().max_reconnect_delay);
    const auto response = simulation.run_task(*processes[index].machine, [&] {
      return processes[index].service->call({.host_id = make_host_id(host)}, CountRequest(),
                                            get_monotonic_time() + 5s);
    });
    return response ? std::nullopt : std::optional(response.error().code);
  }

  Simulation simulation{1};
  std::array<Process, 3> processes;
};

TEST_F(HostIdTest, AnotherMemberAtTheAddressExecutesNothing) {
  set_directory(0, 1, {0, 1, 2});
  set_directory(1, 3, {0, 2, 1});
  set_directory(2, 2, {0, 2, 1});
  EXPECT_EQ(call_host(0, 2), ErrorCode::connection_failed);
  EXPECT_TRUE(processes[1].sources.empty());
  EXPECT_EQ(processes[0].conflicts, std::vector{processes[1].get_address()});
  set_directory(0, 1, {0, 2, 1});
  EXPECT_EQ(call_host(0, 2), std::nullopt);
  EXPECT_EQ(processes[2].sources, std::vector{make_host_id(1)});
}

TEST_F(HostIdTest, ProcessWithoutIdentityOrOfAnotherClusterExecutesNothing) {
  set_directory(0, 1, {0, 1});
  EXPECT_EQ(call_host(0, 2), ErrorCode::connection_failed);
  set_directory(1, 2, {0, 1}, /*cluster_id_hash=*/2);
  EXPECT_EQ(call_host(0, 2), ErrorCode::connection_failed);
  EXPECT_TRUE(processes[1].sources.empty());
}

TEST_F(HostIdTest, OnlyOneCopyOfAMemberIsAccepted) {
  set_directory(0, 1, {0, 1});
  set_directory(1, 2, {0, 1});
  set_directory(2, 2, {0, 2});
  EXPECT_EQ(call_host(1, 1), std::nullopt);
  EXPECT_EQ(call_host(2, 1), ErrorCode::connection_failed);
  set_directory(0, 1, {0, 2});
  EXPECT_EQ(call_host(1, 1), ErrorCode::connection_failed);
  EXPECT_EQ(call_host(2, 1), std::nullopt);
  EXPECT_EQ(processes[0].sources.size(), 2);
}

}  // namespace
}  // namespace widecore::rpc
