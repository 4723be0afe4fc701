#include "runtime/datagram_socket.h"
#include "simulation/fixtures/cluster_fixture.h"
#include "support/coroutine_test.h"

// The C++ client's lookups by datagram, and their fallback to the connection.
namespace widecore::simulation {
namespace {

constexpr int kKeyCount = 40;
constexpr int kReaderCount = 6;

// From one datagram to more than a response may have.
std::string make_value(int key) {
  return std::string(key * key * 12, static_cast<char>('A' + key));
}

class DatagramLookupTest : public testing::Test, protected ClusterFixture {
 protected:
  // Without hedging, only the fallback can recover a lost request.
  void SetUp() override {
    cluster.start_all_nodes();
    simulation.run_for(60s);
    simulation.run_task(client, [&]() -> Task<> {
      session = (co_await client::Session::connect({.hosts = {"node0"}, .min_hedge_delay = {}}))
                    .value()
                    .release();
      CO_ASSERT_OK(
          co_await session->execute_query("CREATE KEYSPACE ks WITH replication = {'class': "
                                          "'SimpleStrategy', 'replication_factor': 3}"));
      CO_ASSERT_OK(
          co_await session->execute_query("CREATE TABLE ks.t (k int PRIMARY KEY, v text)"));
      for (int key = 0; key < kKeyCount; ++key) {
        CO_ASSERT_OK(co_await session->execute_query(
            fmt::format("INSERT INTO ks.t (k, v) VALUES ({}, '{}')", key, make_value(key))));
      }
      select = (co_await session->prepare_statement("SELECT v FROM ks.t WHERE k = ?")).value();
    });
  }

  Task<> read_keys(MonotonicTime end_time, Duration pause) {
    while (get_monotonic_time() < end_time) {
      const auto key = static_cast<int>(get_random().draw_below(kKeyCount));
      const client::IntegerValue value(key);
      const client::Value values[] = {value};
      const MonotonicTime start_time = get_monotonic_time();
      CO_ASSERT_OK_AND_ASSIGN(const client::ResultSet result,
                              co_await session->execute_prepared(select, values));
      CO_ASSERT_TRUE(result.get_row_count() == 1 &&
                     result.get_row(0)[0].get_bytes() == make_value(key));
      max_latency = std::max(max_latency, get_monotonic_time() - start_time);
      ++read_count;
      co_await sleep_for(pause);
    }
  }
  // Returns the share of the reads that arrived by datagram.
  double run_reads(Duration duration, Duration pause = 5ms) {
    const double datagram_count = sum_metric("widecore_cql_datagram_requests_total");
    read_count = 0;
    max_latency = {};
    simulation.run_task(client, [&]() -> Task<> {
      WaitGroup readers;
      for (int index = 0; index < kReaderCount; ++index) {
        readers.spawn(read_keys(get_monotonic_time() + duration, pause));
      }
      co_await readers.wait();
    });
    return (sum_metric("widecore_cql_datagram_requests_total") - datagram_count) / read_count;
  }
  double sum_metric(std::string_view name) {
    return cluster.read_metric(0, name) + cluster.read_metric(1, name) +
           cluster.read_metric(2, name);
  }

  client::Session* session = nullptr;  // Abandoned with the client process.
  client::PreparedStatement select;
  int read_count = 0;
  Duration max_latency{};
};

TEST_F(DatagramLookupTest, SparseLookupsUseDatagramsAndDenseOnesTheConnection) {
  run_reads(1s);
  EXPECT_EQ(run_reads(1s), 1);
  EXPECT_EQ(sum_metric("widecore_cql_datagram_channels_total"), 3);
  run_reads(200ms, 0ms);
  EXPECT_LT(run_reads(200ms, 0ms), 0.1);
  EXPECT_GT(run_reads(1s), 0.9);
}

// A second response on one stream would close the connection, or answer another request.
TEST_F(DatagramLookupTest, LossDelayAndDuplicationFailNoRead) {
  const double accepted_connection_count = sum_metric("widecore_cql_connections");
  for (int round = 0; round < 40; ++round) {
    simulation.set_network_options({});
    simulation.run_for(61s);
    EXPECT_GT(run_reads(500ms), 0.9);
    simulation.set_network_options({.spike_probability = 0.2, .max_spike = round % 2 ? 5ms : 60ms});
    run_reads(200ms);
    ASSERT_EQ(sum_metric("widecore_cql_connections"), accepted_connection_count);
    ASSERT_LT(max_latency, 1s);
  }
  EXPECT_GT(sum_metric("widecore_cql_datagram_channels_total"), 60);
  EXPECT_GT(sum_metric("widecore_cql_dropped_datagrams_total"), 0);
}

TEST_F(DatagramLookupTest, SlowLookupIsExecutedOnce) {
  run_reads(1s);
  for (size_t source = 0; source < 3; ++source) {
    for (size_t destination = 0; destination < 3; ++destination) {
      if (source != destination) {
        simulation.set_link_delay(cluster.get_machine(source), cluster.get_machine(destination),
                                  30ms);
      }
    }
  }
  const double request_count = sum_metric("widecore_coordinator_requests_total");
  EXPECT_GT(run_reads(2s), 0);
  EXPECT_EQ(sum_metric("widecore_coordinator_requests_total") - request_count, read_count);
  EXPECT_GT(sum_metric("widecore_cql_datagram_channels_total"), 3);
}

TEST_F(DatagramLookupTest, PortInUseDelaysNoRead) {
  std::vector<std::unique_ptr<DatagramSocket>> sockets(3);
  for (size_t index = 0; index < sockets.size(); ++index) {
    sockets[index] = simulation.run_task(
        cluster.get_machine(index), [] { return DatagramSocket::open({.port = 19042}).value(); });
  }
  EXPECT_EQ(run_reads(2s), 0);
  EXPECT_LT(max_latency, 10ms);
  sockets.clear();
  simulation.run_for(61s);
  EXPECT_GT(run_reads(1s), 0.9);
}

}  // namespace
}  // namespace widecore::simulation
