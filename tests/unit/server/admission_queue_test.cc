#include "server/admission/admission_queue.h"

#include <gmock/gmock.h>

#include "support/coroutine_test.h"

namespace widecore::server {
namespace {

constexpr size_t kRequestBytes = 8_KiB;
constexpr Duration kServiceTime = 1ms;
// 100 requests execute at once, so the capacity is 100 for each millisecond.
constexpr AdmissionQueue::Options kOptions{.max_executing_bytes = 100 * kRequestBytes};

class TestClient final : public AdmissionQueue::Client {
 public:
  explicit TestClient(AdmissionQueue& queue) : queue_(queue) {}

  void send_requests(int count, const HeavyKey* key = nullptr) {
    if (key != nullptr) key_ = key;
    for (int index = 0; index < count; ++index) {
      unfinished_.add_pending();
      auto request = std::make_unique<AdmissionQueue::Request>();
      request->statement_kind = statement_kind;
      if (key != nullptr) request->body.assign("heavy");
      queue_.enqueue_request(*this, std::move(request));
    }
  }
  Task<> send_at_rate(int count_per_ms, Duration duration, const HeavyKey* key = nullptr) {
    const MonotonicTime start = get_monotonic_time();
    for (MonotonicTime time = start; time < start + duration; time += 1ms) {
      co_await sleep_until(time);
      send_requests(count_per_ms, key);
    }
    co_await wait_for_responses();
  }
  Task<> wait_for_responses() { co_await unfinished_.wait(); }

  std::optional<cql::StatementKind> statement_kind;
  size_t request_bytes = kRequestBytes;
  Duration service_time = kServiceTime;
  bool knows_heavy_key = true;
  bool is_closed_loop = false;  // Each response causes another request.
  int executed_count = 0;
  int late_count = 0;         // Executed after twice the target delay.
  Duration ordinary_delay{};  // Of the last request without a key.
  int overloaded_count = 0;
  int rate_limited_count = 0;

 private:
  const HeavyKey* find_heavy_key(const AdmissionQueue::Request& request) override {
    return knows_heavy_key && !request.body.empty() ? key_ : nullptr;
  }
  RequestClass classify_request(AdmissionQueue::Request& /*request*/) override {
    return RequestClass::ordinary;
  }
  size_t prepare_request(const AdmissionQueue::Request& /*request*/) override {
    return request_bytes;
  }
  void execute_request(std::unique_ptr<AdmissionQueue::Request> request,
                       AdmissionQueue::Permit permit) override {
    ++executed_count;
    if (request->body.empty()) ordinary_delay = get_cached_time() - request->arrival_time;
    late_count += get_cached_time() - request->arrival_time > 2 * AdmissionQueue::kTargetDelay;
    spawn(finish_request(permit));
  }
  Task<> finish_request(AdmissionQueue::Permit permit) {
    co_await sleep_for(service_time);
    queue_.release_permit(permit);
    co_await deliver_response();
  }
  Task<> deliver_response() {
    if (is_closed_loop) {
      co_await sleep_for(100us);
      send_requests(1, key_);
    }
    unfinished_.mark_done();
  }
  void reject_request(const AdmissionQueue::Request& /*request*/, const HeavyKey* key) override {
    ++(key == nullptr ? overloaded_count : rate_limited_count);
    spawn(deliver_response());
  }
  Duration find_timeout(const AdmissionQueue::Request& /*request*/) override {
    return Duration::max();
  }
  void expire_request(const AdmissionQueue::Request& /*request*/) override { ADD_FAILURE(); }

  AdmissionQueue& queue_;
  const HeavyKey* key_ = nullptr;
  WaitGroup unfinished_;
};

// The queue lives until the simulated process ends.
AdmissionQueue& create_queue(AdmissionQueue::Options options = kOptions) {
  return *new AdmissionQueue(options);
}

TEST(AdmissionQueueTest, ShedsTheExcessWithAShortQueueAndStopsAfterTheOverload) {
  run_in_simulation([]() -> Task<> {
    TestClient client(create_queue());
    co_await client.send_at_rate(300, 1s);
    EXPECT_GT(client.executed_count, 80'000);
    EXPECT_GT(client.overloaded_count, 180'000);
    EXPECT_LT(client.late_count, 8000);
    co_await client.send_at_rate(50, 100ms);
    client.overloaded_count = 0;
    client.send_requests(1000);
    co_await client.wait_for_responses();
    EXPECT_EQ(client.overloaded_count, 0);
  });
}

TEST(AdmissionQueueTest, WaitingMissesLendOnlyTheirOwnMemory) {
  run_in_simulation([]() -> Task<> {
    constexpr int kMissCount = 50;
    AdmissionQueue& queue = create_queue();
    queue.set_waiting_miss_function([] { return kMissCount; });
    TestClient reader(queue);
    TestClient writer(queue);
    reader.statement_kind = cql::StatementKind::lookup;
    writer.statement_kind = cql::StatementKind::without_rows;
    reader.service_time = writer.service_time = 1s;
    writer.request_bytes = 25 * kRequestBytes;
    reader.send_requests(kMissCount);
    co_await sleep_for(10ms);
    writer.send_requests(20);
    co_await sleep_for(10ms);
    EXPECT_EQ(writer.executed_count, 4);
    co_await writer.wait_for_responses();
  });
}

TEST(AdmissionQueueTest, BoundedConcurrencyGetsOnlyBackPressure) {
  run_in_simulation([]() -> Task<> {
    const HeavyKey key{.is_write = true};
    TestClient client(create_queue({.max_executing_bytes = 4 * kRequestBytes}));
    for (const HeavyKey* flow : {&key, static_cast<const HeavyKey*>(nullptr)}) {
      client.send_requests(2000, flow);
      co_await client.wait_for_responses();
    }
    EXPECT_EQ(client.executed_count, 4000);
  });
}

TEST(AdmissionQueueTest, SaturatingClosedLoopIsNotShedAfterABurst) {
  static const HeavyKey heavy_key;
  for (const HeavyKey* key : {static_cast<const HeavyKey*>(nullptr), &heavy_key}) {
    run_in_simulation([key]() -> Task<> {
      AdmissionQueue& queue = create_queue();
      TestClient steady(queue);
      TestClient burst(queue);
      steady.is_closed_loop = true;
      steady.send_requests(1800, key);
      co_await burst.send_at_rate(300, 500ms, key);
      EXPECT_GT(steady.overloaded_count + steady.rate_limited_count, 0);
      co_await sleep_for(300ms);
      steady.overloaded_count = steady.rate_limited_count = steady.executed_count = 0;
      co_await sleep_for(1s);
      EXPECT_EQ(steady.overloaded_count + steady.rate_limited_count, 0);
      EXPECT_GT(steady.executed_count, 40'000);
      steady.is_closed_loop = false;
      co_await steady.wait_for_responses();
    });
  }
}

TEST(AdmissionQueueTest, BulkLoadIsNeitherShedNorASignOfOverload) {
  run_in_simulation([]() -> Task<> {
    AdmissionQueue& queue = create_queue();
    TestClient loader(queue);
    TestClient other(queue);
    queue.set_bulk_load(loader, true);
    loader.is_closed_loop = other.is_closed_loop = true;
    loader.send_requests(8000);
    other.send_requests(1000);
    co_await sleep_for(500ms);
    EXPECT_EQ(loader.overloaded_count + other.overloaded_count, 0);
    queue.set_bulk_load(loader, false);
    co_await sleep_for(500ms);
    EXPECT_GT(loader.overloaded_count, 0);
    loader.is_closed_loop = other.is_closed_loop = false;
    co_await loader.wait_for_responses();
    co_await other.wait_for_responses();
  });
}

TEST(AdmissionQueueTest, BacklogOfAPauseDrainsWithoutRejections) {
  run_in_simulation([]() -> Task<> {
    TestClient client(create_queue());
    client.send_requests(20'000);
    co_await client.send_at_rate(60, 1s);
    EXPECT_EQ(client.executed_count, 80'000);
  });
}

TEST(AdmissionQueueTest, ZeroMaxQueueDelayDisablesShedding) {
  run_in_simulation([]() -> Task<> {
    AdmissionQueue& queue = create_queue();
    queue.set_max_queue_delay({});
    TestClient client(queue);
    co_await client.send_at_rate(300, 200ms);
    EXPECT_EQ(client.executed_count, 60'000);
  });
}

TEST(AdmissionQueueTest, OnlyAKeyPastCapacityIsRejectedAndOnlyWhileItIs) {
  run_in_simulation([]() -> Task<> {
    const HeavyKey key;
    AdmissionQueue& queue = create_queue();
    TestClient viral(queue);
    TestClient other(queue);
    WaitGroup senders;
    senders.spawn(other.send_at_rate(30, 2s));
    co_await viral.send_at_rate(400, 1s, &key);
    // Half of the 50 for each millisecond that the key could get.
    EXPECT_NEAR(viral.executed_count, 27'000, 5000);
    EXPECT_GT(viral.rate_limited_count, 300'000);
    co_await viral.send_at_rate(40, 200ms, &key);
    viral.rate_limited_count = 0;
    co_await viral.send_at_rate(40, 800ms, &key);
    co_await senders.wait();
    EXPECT_EQ(viral.rate_limited_count + viral.overloaded_count, 0);
    EXPECT_EQ(other.executed_count, 60'000);
    EXPECT_EQ(other.late_count, 0);
  });
}

TEST(AdmissionQueueTest, KeyBelowTwiceItsCapacityLeavesIdleTimeToo) {
  run_in_simulation([]() -> Task<> {
    const HeavyKey key;
    TestClient client(create_queue());
    co_await client.send_at_rate(80, 2s, &key);
    EXPECT_NEAR(client.executed_count, 55'000, 10'000);
  });
}

TEST(AdmissionQueueTest, RequestsThatPrecedeTheDetectionOfTheirKeyDelayNoOther) {
  run_in_simulation([]() -> Task<> {
    const HeavyKey key;
    TestClient client(create_queue());
    client.knows_heavy_key = false;
    client.send_requests(1000, &key);
    client.send_requests(1);
    client.knows_heavy_key = true;
    client.send_requests(1, &key);
    co_await client.wait_for_responses();
    EXPECT_EQ(client.executed_count, 1002);
    EXPECT_LT(client.ordinary_delay, kServiceTime);
  });
}

TEST(AdmissionQueueTest, ClientWithinItsShareIsNotShedForAnotherClient) {
  run_in_simulation([]() -> Task<> {
    AdmissionQueue& queue = create_queue();
    TestClient heavy(queue);
    TestClient light(queue);
    WaitGroup senders;
    senders.spawn(light.send_at_rate(20, 1s));
    co_await heavy.send_at_rate(300, 1s);
    co_await senders.wait();
    EXPECT_GT(heavy.overloaded_count, 0);
    EXPECT_EQ(light.executed_count, 20'000);
  });
}

TEST(AdmissionQueueTest, SuspendedClientIsNoOverloadAndDelaysNoOther) {
  run_in_simulation([]() -> Task<> {
    const HeavyKey key;
    AdmissionQueue& queue = create_queue();
    TestClient slow(queue);
    TestClient other(queue);
    queue.suspend_client(slow);
    slow.send_requests(5000);
    slow.send_requests(10, &key);
    co_await other.send_at_rate(10, 500ms, &key);
    EXPECT_EQ(other.late_count, 0);
    EXPECT_EQ(slow.executed_count, 0);
    queue.resume_client(slow);
    co_await slow.wait_for_responses();
    EXPECT_EQ(slow.executed_count, 5010);
  });
}

}  // namespace
}  // namespace widecore::server
