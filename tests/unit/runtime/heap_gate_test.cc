#include <gmock/gmock.h>

#include "runtime/heap_pressure.h"
#include "runtime/simulation.h"

namespace widecore {
namespace {

TEST(HeapGateTest, ContinuationsPrecedeEarlierNewOperations) {
  constexpr size_t kBudgetBytes = size_t{1} << 40;
  set_heap_budget(kBudgetBytes, 1);
  const uint64_t buffer_bytes = kBudgetBytes;
  HeapGate gate(buffer_bytes);
  set_heap_budget(0, 1);
  std::vector<int> order;
  const auto run_operation = [&](int number, bool is_continuation) -> Task<> {
    co_await sleep_for(number * 1ms);
    if (gate.is_closed()) {
      co_await (is_continuation ? gate.wait_as_continuation() : gate.wait_until_open());
    }
    const HeapGate::Operation operation(gate);
    order.push_back(number);
    co_await sleep_for(10ms);
  };
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine({});
  machine.start_process([]() -> Task<> { co_return; });
  simulation.run_task(machine, [&]() -> Task<> {
    WaitGroup operations;
    for (int number = 0; number < 5; ++number) operations.spawn(run_operation(number, number > 2));
    co_await operations.wait();
  });
  EXPECT_THAT(order, testing::ElementsAre(0, 3, 4, 1, 2));
}

}  // namespace
}  // namespace widecore
