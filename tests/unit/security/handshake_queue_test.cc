#include "security/handshake_queue.h"

#include <gmock/gmock.h>

#include "support/coroutine_test.h"

namespace widecore::security {
namespace {

using Step = HandshakeQueue::Step;

Task<> run_step(HandshakeQueue& queue, Step step, Duration timeout, std::string name,
                std::vector<std::string>& completed_names) {
  if (!co_await queue.acquire_slot(step, get_monotonic_time() + timeout)) co_return;
  co_await sleep_for(10ms);
  completed_names.push_back(name);
  queue.release_slot();
}

TEST(HandshakeQueueTest, LaterStepsRunInFifoOrderBeforeFirstStepsInLifoOrder) {
  run_in_simulation([]() -> Task<> {
    HandshakeQueue queue;
    CO_ASSERT_TRUE(co_await queue.acquire_slot(Step::first, kNoDeadline));
    std::vector<std::string> completed_names;
    WaitGroup steps;
    steps.spawn(run_step(queue, Step::first, 1s, "running", completed_names));
    steps.spawn(run_step(queue, Step::first, 1s, "first 1", completed_names));
    steps.spawn(run_step(queue, Step::later, 1s, "later 1", completed_names));
    steps.spawn(run_step(queue, Step::first, 1s, "first 2", completed_names));
    steps.spawn(run_step(queue, Step::later, 1s, "later 2", completed_names));
    co_await steps.wait();
    EXPECT_THAT(completed_names,
                testing::ElementsAre("running", "later 1", "later 2", "first 2", "first 1"));
  });
}

TEST(HandshakeQueueTest, ExpiredRequestsLeakNoSlot) {
  run_in_simulation([]() -> Task<> {
    HandshakeQueue queue;
    std::vector<std::string> completed_names;
    WaitGroup steps;
    // Some deadlines coincide with the release of a slot.
    for (int index = 0; index < 40; ++index) {
      steps.spawn(run_step(queue, Step::first, (index % 8) * 5ms, "step", completed_names));
    }
    co_await steps.wait();
    EXPECT_LT(completed_names.size(), 40);
    for (const bool is_slot_expected : {true, true, false}) {
      EXPECT_EQ(co_await queue.acquire_slot(Step::first, get_monotonic_time() + 1ms),
                is_slot_expected);
    }
  });
}

}  // namespace
}  // namespace widecore::security
