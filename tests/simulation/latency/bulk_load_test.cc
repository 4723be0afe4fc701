// A bulk load gets the CPU time that lookups leave, and back-pressure instead of errors.
#include "cql/query_processor.h"
#include "server/admission/bulk_limit.h"
#include "simulation/fixtures/lookup_fixture.h"

namespace widecore::simulation {
namespace {

constexpr double kMaxLateShare = 0.01;
constexpr size_t kLoaderConcurrency = 2048;

class BulkLoadTest : public LookupFixture {
 protected:
  BulkLoadTest() : LookupFixture(8us, /*seed=*/1, /*memory_factor=*/5) { write_fraction = 1.0 / 6; }

  struct LoadPeriod {
    Period lookups;
    double writes_per_second = 0;
    int failure_count = 0;
    Duration max_write_latency{};
  };

  // It routes like a stock driver, with one connection to each core.
  void connect_loader() {
    client::SessionOptions loader_options{.hosts = cluster.list_hosts()};
    loader_options.min_hedge_delay.reset();
    ASSERT_OK(simulation.run_task(cluster.get_client_machine(), [&]() -> Task<Result<>> {
      CO_ASSIGN_OR_RETURN(loader_, co_await client::Session::connect(loader_options));
      CO_RETURN_IF_ERROR(co_await loader_->execute_query(
          "CREATE TABLE test.next (id bigint PRIMARY KEY, visit bigint)"));
      CO_ASSIGN_OR_RETURN(insert_, co_await loader_->prepare_statement(
                                       "INSERT INTO test.next (id, visit) VALUES (?, 1)"));
      co_return Result<>();
    }));
  }
  void TearDown() override { std::ignore = loader_.release(); }

  Task<> write_row() {
    const client::IntegerValue key(next_key_++);
    const std::array<client::Value, 1> values = {key};
    const MonotonicTime start_time = get_monotonic_time();
    const Result<client::ResultSet> result = co_await loader_->execute_prepared(insert_, values);
    ++write_count_;
    load_.failure_count += !result;
    load_.max_write_latency = std::max(load_.max_write_latency, get_monotonic_time() - start_time);
  }
  Task<> write_rows() {
    while (true) co_await write_row();
  }
  Task<> stream_rows(Duration interval) {
    for (MonotonicTime time = get_monotonic_time();; time += interval) {
      co_await sleep_until(time);
      spawn(write_row());
    }
  }
  void start_closed_loop(size_t concurrency) {
    ASSERT_NO_FATAL_FAILURE(connect_loader());
    for (size_t index = 0; index < concurrency; ++index) {
      cluster.get_client_machine().spawn_task([this] { return write_rows(); });
    }
  }

  LoadPeriod run_load_period(Duration duration) {
    load_ = {};
    write_count_ = 0;
    load_.lookups = run_period(duration);
    load_.writes_per_second = write_count_ / to_seconds(duration);
    fmt::print("  {:.0f} bulk writes/s, {} failed, max {} ms; limits {} {} {}\n",
               load_.writes_per_second, load_.failure_count, load_.max_write_latency / 1ms,
               read_limit(0), read_limit(1), read_limit(2));
    return load_;
  }
  double read_limit(size_t node) { return cluster.read_metric(node, "widecore_cql_bulk_limit"); }
  double count_bulk_requests(size_t node) {
    return cluster.read_metric(node, "widecore_cql_bulk_queue_delay_seconds");
  }
  void stop_lookups() {
    requests_per_second = 1;
    simulation.run_for(1500ms);
  }
  // Keeps `node` busy with lookups that involve no other node.
  void saturate_with_local_lookups(size_t node) {
    for (int64_t key = 0; key < 4; ++key) {
      cluster.get_machine(node).spawn_task([this, node, key] { return read_locally(node, key); });
    }
  }
  Task<> read_locally(size_t node, int64_t first_key) {
    cql::Session session;
    cql::Response response;
    for (int64_t key = first_key;; key = (key + 4) % 400) {
      const std::string text = fmt::format("SELECT visit FROM test.users WHERE id = {}", key);
      EXPECT_OK(co_await cluster.get_first_core(node).query_processor->execute_request(
          session, protocol::QueryRequest{text, {.consistency = ConsistencyLevel::one}}, response));
      co_await yield_now();
    }
  }
  void delay_internode_links(Duration delay) {
    for (size_t source = 0; source < kNodeCount; ++source) {
      for (size_t destination = 0; destination < kNodeCount; ++destination) {
        simulation.set_link_delay(cluster.get_machine(source), cluster.get_machine(destination),
                                  delay);
      }
    }
  }

 private:
  std::unique_ptr<client::Session> loader_;
  client::PreparedStatement insert_;
  int64_t next_key_ = 0;
  int write_count_ = 0;
  LoadPeriod load_;
};

TEST_F(BulkLoadTest, LookupsHoldBesideARefresh) {
  requests_per_second = 12'000;
  ASSERT_NO_FATAL_FAILURE(start_closed_loop(kLoaderConcurrency));
  const LoadPeriod load = run_load_period(2s);
  EXPECT_LT(load.lookups.get_late_share(), kMaxLateShare);
  EXPECT_EQ(load.lookups.failure_count + load.failure_count, 0);
  EXPECT_GT(load.writes_per_second, 5 * write_fraction * requests_per_second);
  EXPECT_LT(load.max_write_latency, server::BulkLimit::kMaxQueueDelay);
}

// The cores have time left, so only the latency of the lookups can lower the limit.
TEST_F(BulkLoadTest, LoadYieldsToLookupsThatWaitForTheDisk) {
  requests_per_second = 3000;
  for (size_t node = 0; node < kNodeCount; ++node) get_disk(node).max_latency = 2ms;
  ASSERT_NO_FATAL_FAILURE(start_closed_loop(256));
  EXPECT_EQ(run_load_period(1s).failure_count, 0);
  for (size_t node = 0; node < kNodeCount; ++node) {
    EXPECT_EQ(read_limit(node), server::BulkLimit::kMinLimit);
  }
}

// One core then queues more requests than another class may before it is shed.
TEST_F(BulkLoadTest, LongQueueGetsBackPressureAndNoError) {
  ASSERT_NO_FATAL_FAILURE(start_closed_loop(4 * kLoaderConcurrency));
  const LoadPeriod load = run_load_period(2s);
  EXPECT_EQ(load.lookups.failure_count + load.failure_count, 0);
  EXPECT_LT(load.max_write_latency, 1s);
}

TEST_F(BulkLoadTest, LoadWithoutLookupsIsNotLimited) {
  stop_lookups();
  ASSERT_NO_FATAL_FAILURE(start_closed_loop(256));
  // A core measures its lookups over the time since its previous write.
  run_load_period(1200ms);
  const double count_before = count_bulk_requests(0);
  EXPECT_GT(run_load_period(300ms).writes_per_second, 20'000);
  EXPECT_EQ(count_bulk_requests(0), count_before);
}

TEST_F(BulkLoadTest, WritesOfAConnectionThatAlsoReadsAreNotLimited) {
  write_fraction = 0.5;
  requests_per_second = 20'000;
  delay_internode_links(5ms);
  const double count_before = count_bulk_requests(0);
  run_period(500ms);
  EXPECT_EQ(count_bulk_requests(0), count_before);
}

TEST_F(BulkLoadTest, LimitRisesWhileTheCoresHaveTimeLeft) {
  requests_per_second = 1500;
  delay_internode_links(2ms);
  ASSERT_NO_FATAL_FAILURE(start_closed_loop(256));
  run_load_period(500ms);
  const double rate_at_min_limit = kNodeCount * server::BulkLimit::kMinLimit / 0.004;
  EXPECT_GT(run_load_period(300ms).writes_per_second, 3 * rate_at_min_limit);
}

TEST_F(BulkLoadTest, CoordinatorWithoutLookupsYieldsToThoseOfAReplica) {
  stop_lookups();
  saturate_with_local_lookups(1);
  simulation.run_for(300ms);
  ASSERT_NO_FATAL_FAILURE(start_closed_loop(256));
  EXPECT_EQ(run_load_period(500ms).failure_count, 0);
  EXPECT_GT(count_bulk_requests(0), 0);
  EXPECT_EQ(read_limit(0), server::BulkLimit::kMinLimit);
}

// The least limit allows about 1,200 of these 3,000 writes per second.
TEST_F(BulkLoadTest, StreamOfWritesKeepsUpBesideASaturatedCore) {
  stop_lookups();
  saturate_with_local_lookups(1);
  delay_internode_links(10ms);
  ASSERT_NO_FATAL_FAILURE(connect_loader());
  cluster.get_client_machine().spawn_task([this] { return stream_rows(333us); });
  const LoadPeriod load = run_load_period(5s);
  EXPECT_EQ(load.failure_count, 0);
  EXPECT_LT(load.max_write_latency, 2 * server::BulkLimit::kMaxQueueDelay);
  EXPECT_GT(load.writes_per_second, 2500);
}

}  // namespace
}  // namespace widecore::simulation
