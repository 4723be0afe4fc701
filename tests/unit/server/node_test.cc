#include "server/node.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/error.h"
#include "protocol/event.h"
#include "protocol/frame.h"
#include "protocol/handshake.h"
#include "protocol/request.h"
#include "protocol/result_message.h"
#include "runtime/metrics.h"
#include "security/secrets.h"
#include "server/admin/admin_client.h"
#include "server/authenticator.h"
#include "server/connection/cql_metrics.h"
#include "support/coroutine_test.h"

namespace widecore::server {
namespace {

using protocol::Opcode;
using testing::HasSubstr;

constexpr std::string_view kLocalQuery = "SELECT * FROM system.local";

struct Frame {
  protocol::FrameHeader header;
  std::string body;
};

// Returns nothing if the connection ends or stays silent for 10 s.
Task<std::optional<Frame>> read_frame(Socket& socket) {
  const MonotonicTime deadline = get_monotonic_time() + 10s;
  if (!co_await socket.wait_for_input(protocol::kFrameHeaderSize, deadline)) co_return std::nullopt;
  Frame frame{protocol::decode_frame_header(socket.get_input())};
  const size_t frame_size = protocol::kFrameHeaderSize + frame.header.body_size;
  if (!co_await socket.wait_for_input(frame_size, deadline)) co_return std::nullopt;
  frame.body = socket.get_input().substr(protocol::kFrameHeaderSize, frame.header.body_size);
  socket.consume_input(frame_size);
  co_return frame;
}

void send_query(Socket& socket, std::string_view text, int16_t stream = 0) {
  protocol::append_request_frame(
      socket.get_output(), stream,
      protocol::QueryRequest{text, {.consistency = ConsistencyLevel::all}});
}

Task<bool> read_result(Socket& socket) {
  const std::optional<Frame> frame = co_await read_frame(socket);
  co_return frame && frame->header.opcode == Opcode::result;
}

Task<bool> execute_query(Socket& socket, std::string_view text) {
  send_query(socket, text);
  return read_result(socket);
}

// Returns the simulated time in which `text` succeeds.
Task<Duration> measure_query(Socket& socket, std::string_view text) {
  const MonotonicTime start_time = get_monotonic_time();
  EXPECT_TRUE(co_await execute_query(socket, text)) << text;
  co_return get_monotonic_time() - start_time;
}

class NodeTest : public testing::Test {
 protected:
  // Starts nodes of one core each, and waits until all serve.
  void start_nodes(size_t node_count, Configuration configuration = {}) {
    for (size_t index = 0; index < node_count; ++index) {
      machines_.push_back(&simulation_.add_machine());
      configuration.seeds.push_back(machines_.back()->get_name());
    }
    nodes_.resize(node_count);
    configuration.data_directory = "/data";
    for (size_t index = 0; index < node_count; ++index) {
      configuration.listen_address = machines_[index]->get_address();
      machines_[index]->start_process([this, index, configuration] {
        nodes_[index] = new Node(configuration);
        return nodes_[index]->run_until_terminated();
      });
    }
    const auto is_serving = [](Node* node) {
      return node && node->get_state() == NodeState::serving;
    };
    ASSERT_TRUE(
        simulation_.run_until([&] { return std::ranges::all_of(nodes_, is_serving); }, 1min));
    simulation_.run_for(5s);
  }

  void run_client(std::function<Task<>()> client) {
    simulation_.run_task(client_, std::move(client));
  }

  SocketAddress get_address(uint16_t port) const { return {machines_[0]->get_address(), port}; }

  // Connects to the first node and completes the handshake.
  Task<Socket> open_connection(protocol::StartupOptions options = {}) {
    Socket socket = (co_await connect_to(get_address(Configuration().cql_port))).value();
    protocol::append_startup_frame(socket.get_output(), 0, options);
    EXPECT_EQ((co_await read_frame(socket)).value().header.opcode, Opcode::ready);
    co_return socket;
  }

  // Creates the table ks.t with a replica on every node.
  Task<> create_table(Socket& socket) {
    EXPECT_TRUE(co_await execute_query(
        socket, fmt::format("CREATE KEYSPACE ks WITH replication = "
                            "{{'class': 'SimpleStrategy', 'replication_factor': {}}}",
                            nodes_.size())));
    EXPECT_TRUE(co_await execute_query(socket, "CREATE TABLE ks.t (k int PRIMARY KEY)"));
  }

  // Requests for ks.t, and schema changes, then wait for their timeouts.
  void start_nodes_and_pause_replica() {
    start_nodes(2);
    run_client([&]() -> Task<> {
      Socket socket = co_await open_connection();
      co_await create_table(socket);
    });
    machines_[1]->pause_process();
  }

  double read_metric(std::string_view name) {
    return simulation_.run_task(*machines_[0], [&] { return get_metric_value(name); });
  }

  Simulation simulation_{1};
  SimulatedMachine& client_ = simulation_.add_machine();
  std::vector<SimulatedMachine*> machines_;
  std::vector<Node*> nodes_;  // Each lives as long as its simulated process.
};

TEST_F(NodeTest, UnresolvableSeedStopsOnlyANewNode) {
  start_nodes(1);
  SimulatedMachine& machine = *machines_[0];
  for (const std::string directory : {"/data", "/empty"}) {
    machine.kill_process();
    nodes_[0] = nullptr;
    machine.start_process([&] {
      nodes_[0] = new Node({.data_directory = directory,
                            .seeds = {"unknown-host"},
                            .listen_address = machine.get_address()});
      return nodes_[0]->run_until_terminated();
    });
    const bool is_serving = simulation_.run_until(
        [&] { return nodes_[0] && nodes_[0]->get_state() == NodeState::serving; }, 1min);
    EXPECT_EQ(is_serving, directory == "/data");
  }
}

TEST_F(NodeTest, ConnectionServesIfTheFirstCoreStopsDuringItsHandshake) {
  SimulatedMachine& machine = *machines_.emplace_back(&simulation_.add_machine({.core_count = 2}));
  Node* node = nullptr;
  machine.start_process([&] {
    node = new Node({.data_directory = "/data",
                     .seeds = {machine.get_name()},
                     .listen_address = machine.get_address()});
    return node->run_until_terminated();
  });
  ASSERT_TRUE(
      simulation_.run_until([&] { return node && node->get_state() == NodeState::serving; }, 1min));
  run_client([&]() -> Task<> {
    const Socket first_core_socket = co_await open_connection();
    Socket socket = (co_await connect_to(get_address(Configuration().cql_port))).value();
    co_await sleep_for(100ms);
    machine.pause_core(0);
    protocol::append_startup_frame(socket.get_output(), 0, {});
    EXPECT_EQ((co_await read_frame(socket)).value().header.opcode, Opcode::ready);
    send_query(socket, "USE system");
    EXPECT_TRUE(co_await socket.wait_for_input(1, get_monotonic_time() + 10s));
  });
  machine.resume_process();
  simulation_.run_for(1s);
}

TEST_F(NodeTest, RequestsInFlightAreBoundedAndAllComplete) {
  constexpr int kRequestCount = 5000;
  start_nodes(2, {.max_queue_delay_ms = 0ms});
  Socket socket;
  run_client([&]() -> Task<> {
    socket = co_await open_connection();
    co_await create_table(socket);
    // The first response of a statement tells how much memory the later ones need.
    EXPECT_TRUE(co_await execute_query(socket, "INSERT INTO ks.t (k) VALUES (0)"));
    machines_[1]->pause_process();
    for (int key = 0; key < kRequestCount; ++key) {
      send_query(socket, fmt::format("INSERT INTO ks.t (k) VALUES ({})", key), key);
    }
    co_await sleep_for(100ms);
  });
  // 1/32 of 64 MiB, at a little over 8 KiB for each request.
  EXPECT_THAT(read_metric("widecore_cql_requests_in_flight"),
              testing::AllOf(testing::Gt(200), testing::Le(256)));
  machines_[1]->resume_process();
  run_client([&]() -> Task<> {
    for (int count = 0; count < kRequestCount; ++count)
      CO_ASSERT_TRUE(co_await read_result(socket));
    socket = {};
  });
}

TEST_F(NodeTest, BulkLoadWithoutLookupsWaitsInALongQueue) {
  constexpr int kRequestCount = 8000;
  start_nodes(2);
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    co_await create_table(socket);
    machines_[1]->pause_process();
    for (int key = 0; key < kRequestCount; ++key) {
      send_query(socket, fmt::format("INSERT INTO ks.t (k) VALUES ({})", key), key);
    }
    co_await sleep_for(100ms);
    machines_[1]->resume_process();
    for (int count = 0; count < kRequestCount; ++count)
      CO_ASSERT_TRUE(co_await read_result(socket));
  });
}

TEST_F(NodeTest, LongQueueIsRejectedAsOverloadedAndLaterRequestsSucceed) {
  constexpr int kRequestCount = 4000;
  start_nodes(2);
  int rejected_count = 0;
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    co_await create_table(socket);
    // The first response of a statement tells how much memory the later ones need.
    EXPECT_TRUE(co_await execute_query(socket, "INSERT INTO ks.t (k) VALUES (0)"));
    // A connection without reads would be a bulk load.
    EXPECT_TRUE(co_await execute_query(socket, "SELECT k FROM ks.t WHERE k = 0"));
    machines_[1]->pause_process();
    for (int key = 0; key < kRequestCount; ++key) {
      send_query(socket, fmt::format("INSERT INTO ks.t (k) VALUES ({})", key), key);
    }
    co_await sleep_for(100ms);
    machines_[1]->resume_process();
    for (int count = 0; count < kRequestCount; ++count) {
      const Frame frame = (co_await read_frame(socket)).value();
      if (frame.header.opcode == Opcode::result) continue;
      CO_ASSERT_TRUE(protocol::decode_error(frame.body).code == ErrorCode::overloaded);
      ++rejected_count;
    }
    EXPECT_TRUE(co_await execute_query(socket, "INSERT INTO ks.t (k) VALUES (-1)"));
    send_query(socket, "SELECT k FROM ks.t");
    const Frame rows = (co_await read_frame(socket)).value();
    EXPECT_EQ(protocol::decode_rows_result(rows.body).value().row_count,
              kRequestCount - rejected_count + 1);
  });
  EXPECT_THAT(rejected_count, testing::AllOf(testing::Gt(3000), testing::Lt(kRequestCount - 200)));
  EXPECT_EQ(read_metric("widecore_cql_shed_requests_total"), rejected_count);
}

TEST_F(NodeTest, FloodOfAStatementWithoutAnEarlierResponseIsBoundedAndAnswered) {
  constexpr int kRequestCount = 4000;
  start_nodes(2);
  Socket socket;
  run_client([&]() -> Task<> {
    socket = co_await open_connection();
    co_await create_table(socket);
    // A connection without reads would be a bulk load.
    EXPECT_TRUE(co_await execute_query(socket, "SELECT k FROM ks.t WHERE k = 0"));
    machines_[1]->pause_process();
    for (int key = 0; key < kRequestCount; ++key) {
      send_query(socket, fmt::format("INSERT INTO ks.t (k) VALUES ({})", key), key);
    }
    co_await sleep_for(100ms);
  });
  EXPECT_THAT(read_metric("widecore_cql_requests_in_flight"),
              testing::AllOf(testing::Gt(0), testing::Le(256)));
  machines_[1]->resume_process();
  int success_count = 0;
  run_client([&]() -> Task<> {
    for (int count = 0; count < kRequestCount; ++count) {
      const Frame frame = (co_await read_frame(socket)).value();
      if (frame.header.opcode == Opcode::result) {
        ++success_count;
      } else {
        EXPECT_EQ(protocol::decode_error(frame.body).code, ErrorCode::overloaded);
      }
    }
    send_query(socket, "SELECT k FROM ks.t");
    const Frame rows = (co_await read_frame(socket)).value();
    EXPECT_EQ(protocol::decode_rows_result(rows.body).value().row_count, success_count);
    socket = {};
  });
  EXPECT_THAT(success_count, testing::AllOf(testing::Gt(0), testing::Lt(1000)));
  EXPECT_EQ(read_metric("widecore_cql_shed_requests_total"), kRequestCount - success_count);
}

TEST_F(NodeTest, ClientThatReadsSlowlyIsNoOverload) {
  constexpr int kRequestCount = 5000;
  start_nodes(1);
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    for (int stream = 0; stream < kRequestCount; ++stream) {
      send_query(socket, "SELECT * FROM system_schema.keyspaces", stream);
      send_query(socket, kLocalQuery, kRequestCount + stream);
    }
    co_await sleep_for(1s);
    for (int count = 0; count < 2 * kRequestCount; ++count)
      CO_ASSERT_TRUE(co_await read_result(socket));
  });
}

TEST_F(NodeTest, ClientThatDoesNotReadIsPausedAndThenDisconnected) {
  constexpr int kRequestCount = 30'000;
  start_nodes(1);
  Socket socket;
  run_client([&]() -> Task<> {
    socket = co_await open_connection();
    for (int stream = 0; stream < kRequestCount; ++stream) send_query(socket, kLocalQuery, stream);
    co_await sleep_for(10s);
    Socket other_socket = co_await open_connection();
    EXPECT_TRUE(co_await execute_query(other_socket, kLocalQuery));
  });
  EXPECT_LT(read_metric("widecore_cql_request_latency_seconds"), kRequestCount / 2);
  simulation_.run_for(1min);
  EXPECT_EQ(read_metric("widecore_cql_connections"), 0);
  run_client([&]() -> Task<> { co_return socket.close(); });
}

TEST_F(NodeTest, RequestLatencyIncludesTheWaitForAdmission) {
  constexpr int kRequestCount = 30'000;
  start_nodes(1);
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    for (int stream = 0; stream < kRequestCount; ++stream) send_query(socket, kLocalQuery, stream);
    co_await sleep_for(2s);
    for (int count = 0; count < kRequestCount; ++count)
      CO_ASSERT_TRUE(co_await read_result(socket));
  });
  const uint64_t max_latency_us = simulation_.run_task(*machines_[0], [] {
    return CqlMetrics().latencies[std::to_underlying(RequestKind::read)]->get_max();
  });
  EXPECT_GE(max_latency_us, to_microseconds(1s));
}

TEST_F(NodeTest, UnderestimatedReadsWaitForOutputMemoryAndAllComplete) {
  constexpr int kConnectionCount = 20;
  constexpr int kDepth = 4;
  static constexpr size_t kValueBytes = 600_KiB;
  start_nodes(2);
  run_client([&]() -> Task<> {
    std::vector<Socket> sockets(kConnectionCount);
    for (Socket& socket : sockets) socket = co_await open_connection();
    co_await create_table(sockets[0]);
    EXPECT_TRUE(co_await execute_query(sockets[0], "ALTER TABLE ks.t ADD v text"));
    EXPECT_TRUE(co_await execute_query(
        sockets[0],
        fmt::format("INSERT INTO ks.t (k, v) VALUES (1, '{}')", std::string(kValueBytes, 'v'))));
    EXPECT_TRUE(co_await execute_query(sockets[0], "SELECT v FROM ks.t WHERE k = 0"));
    for (Socket& socket : sockets) {
      for (int stream = 0; stream < kDepth; ++stream)
        send_query(socket, "SELECT v FROM ks.t WHERE k = 1", stream);
    }
    std::vector<Task<>> readers;
    readers.reserve(sockets.size());
    for (Socket& socket : sockets) {
      readers.push_back([](Socket& input) -> Task<> {
        for (int count = 0; count < kDepth; ++count) {
          const std::optional<Frame> frame = co_await read_frame(input);
          CO_ASSERT_TRUE(frame);
          EXPECT_GT(frame->body.size(), kValueBytes) << frame->body;
        }
      }(socket));
    }
    co_await when_all(std::move(readers));
  });
  EXPECT_GT(read_metric("widecore_cql_requeued_reads_total"), 0);
}

TEST_F(NodeTest, ClientInTheHandshakeCanLeaveLittleOutputUnsent) {
  constexpr int kRequestCount = 30'000;
  start_nodes(1);
  Socket socket;
  run_client([&]() -> Task<> {
    socket = (co_await connect_to(get_address(Configuration().cql_port))).value();
    for (int stream = 0; stream < kRequestCount; ++stream) send_query(socket, "", stream);
    co_await sleep_for(500ms);
  });
  const double response_count = read_metric("widecore_cql_errors_total");
  run_client([&]() -> Task<> {
    constexpr size_t kWindowAndReadAheadBytes = 512_KiB;
    const size_t frame_size =
        protocol::kFrameHeaderSize + (co_await read_frame(socket)).value().body.size();
    EXPECT_NEAR(response_count * frame_size, kWindowAndReadAheadBytes, 32_KiB);
    for (int count = 1; count < kRequestCount; ++count) CO_ASSERT_TRUE(co_await read_frame(socket));
    socket.close();
  });
}

// The admission queue stays empty, because the connection itself answers OPTIONS.
TEST_F(NodeTest, ManyClientsThatDoNotReadShareOneInputBudget) {
  constexpr size_t kConnectionCount = 40;
  ByteBuffer requests;
  while (requests.size() < 1_MiB) protocol::append_options_frame(requests, 0);
  start_nodes(1);
  run_client([&]() -> Task<> {
    std::vector<Socket> sockets(kConnectionCount);
    for (Socket& socket : sockets) socket = co_await open_connection();
    for (Socket& socket : sockets) socket.get_output().append(requests);
    co_await sleep_for(2s);
    size_t sent_bytes = 0;
    for (const Socket& socket : sockets) sent_bytes += requests.size() - socket.get_unsent_bytes();
    // The network's window is 256 KiB, and an unlimited socket reads as much ahead.
    EXPECT_LT(sent_bytes, kConnectionCount * 256_KiB + 5_MiB);
    Socket other_socket = co_await open_connection();
    EXPECT_TRUE(co_await execute_query(other_socket, kLocalQuery));
  });
}

class WaitingStatementTest : public NodeTest, public testing::WithParamInterface<const char*> {};

TEST_P(WaitingStatementTest, DelaysNoLookupOfAnyConnection) {
  start_nodes_and_pause_replica();
  run_client([&]() -> Task<> {
    Socket waiting_socket = co_await open_connection();
    Socket other_socket = co_await open_connection();
    for (int stream = 1; stream <= 1000; ++stream) send_query(waiting_socket, GetParam(), stream);
    co_await sleep_for(100ms);
    EXPECT_LT(co_await measure_query(other_socket, kLocalQuery), 50ms);
    EXPECT_LT(co_await measure_query(waiting_socket, kLocalQuery), 50ms);
  });
}

INSTANTIATE_TEST_SUITE_P(NodeTest, WaitingStatementTest,
                         testing::Values("SELECT count(*) FROM ks.t",
                                         "CREATE TABLE ks.other (k int PRIMARY KEY)"));

TEST_F(NodeTest, ConnectionThatHoldsAllRequestMemoryStopsNoOther) {
  start_nodes_and_pause_replica();
  run_client([&]() -> Task<> {
    Socket waiting_socket = co_await open_connection();
    Socket other_socket = co_await open_connection();
    for (int stream = 0; stream < 4500; ++stream) {
      send_query(
          waiting_socket,
          fmt::format("{} FROM ks.t WHERE k = {}", stream < 20 ? "SELECT k" : "DELETE", stream),
          stream);
    }
    co_await sleep_for(200ms);
    EXPECT_LT(co_await measure_query(other_socket, kLocalQuery), 50ms);
  });
}

class StarvedRequestTest : public NodeTest {
 protected:
  void SetUp() override { start_nodes_and_pause_replica(); }

  // Sends `text` on each of `connection_count` new connections.
  Task<std::vector<Socket>> send_on_new_connections(size_t connection_count, std::string text) {
    std::vector<Socket> sockets(connection_count);
    for (Socket& socket : sockets) socket = co_await open_connection();
    for (Socket& socket : sockets) send_query(socket, text);
    co_await sleep_for(200ms);
    co_return sockets;
  }
  // Expects that the request that `socket` has just sent ends unexecuted, soon after `timeout`.
  static Task<> expect_expiry(Socket& socket, Duration timeout) {
    const MonotonicTime start_time = get_monotonic_time();
    const std::optional<Frame> frame = co_await read_frame(socket);
    CO_ASSERT_TRUE(frame);
    EXPECT_THAT(frame->body, HasSubstr("was not executed"));
    EXPECT_GE(get_monotonic_time() - start_time, timeout);
    EXPECT_LT(get_monotonic_time() - start_time, timeout + 90ms);
  }

  const std::string slow_scan_ = "SELECT k FROM ks.t USING TIMEOUT 5s";
};

TEST_F(StarvedRequestTest, ScanEndsAtItsTimeoutBehindSlowScansOfManyConnections) {
  run_client([&]() -> Task<> {
    const std::vector<Socket> sockets = co_await send_on_new_connections(12, slow_scan_);
    Socket socket = co_await open_connection();
    send_query(socket, slow_scan_, /*stream=*/1);
    send_query(socket, "SELECT k FROM ks.t USING TIMEOUT 10ms");
    co_await expect_expiry(socket, 10ms);
  });
}

TEST_F(StarvedRequestTest, PreparedScanEndsAtItsBoundTimeout) {
  run_client([&]() -> Task<> {
    const std::vector<Socket> sockets = co_await send_on_new_connections(12, slow_scan_);
    Socket socket = co_await open_connection();
    protocol::append_request_frame(socket.get_output(), 0,
                                   protocol::PrepareRequest{"SELECT k FROM ks.t USING TIMEOUT ?"});
    const Frame prepared = (co_await read_frame(socket)).value();
    ByteReader reader(Bytes(prepared.body).substr(sizeof(int32_t)));
    protocol::ExecuteRequest request{protocol::read_string(reader),
                                     {.consistency = ConsistencyLevel::all}};
    // No months, no days, and 2^28 ns.
    request.parameters.values.emplace_back(Bytes("\0\0\xf0\x20\0\0\0", 7));
    protocol::append_request_frame(socket.get_output(), 0, request);
    co_await expect_expiry(socket, 268ms);
  });
}

TEST_F(StarvedRequestTest, WriteEndsAtTheDefaultTimeoutBehindSlowWrites) {
  machines_[1]->resume_process();
  DiskOptions& disk = machines_[1]->get_disk().get_options();
  disk.min_latency = disk.max_latency = 8s;
  run_client([&]() -> Task<> {
    const std::string padding(16000, ' ');
    const std::vector<Socket> sockets = co_await send_on_new_connections(
        2000, "DELETE FROM ks.t USING TIMEOUT 9s WHERE k = 0" + padding);
    Socket socket = co_await open_connection();
    send_query(socket, "DELETE FROM ks.t WHERE k = 1" + padding + padding);
    co_await expect_expiry(socket, 2s);
  });
}

class StarvedCompressedWriteTest : public StarvedRequestTest {
 protected:
  // Returns the latency of a write with a timeout of 3 s, behind writes that take 8 s.
  Duration measure_write_latency(size_t value_size);
};

Duration StarvedCompressedWriteTest::measure_write_latency(size_t value_size) {
  Duration latency{};
  machines_[1]->resume_process();
  DiskOptions& disk = machines_[1]->get_disk().get_options();
  disk.min_latency = disk.max_latency = 8s;
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection({.uses_lz4 = true});
    protocol::append_request_frame(
        socket.get_output(), 0,
        protocol::PrepareRequest{"DELETE FROM ks.t USING TIMEOUT 3s WHERE k = blob_as_int(?)"});
    const Frame prepared = (co_await read_frame(socket)).value();
    CO_ASSERT_TRUE(prepared.header.opcode == Opcode::result);
    ByteReader reader(Bytes(prepared.body).substr(sizeof(int32_t)));
    protocol::ExecuteRequest request{protocol::read_string(reader)};
    const std::string value(value_size, 'v');
    request.parameters.values.emplace_back(Bytes(value));
    ByteBuffer plain_frame;
    protocol::append_request_frame(plain_frame, 0, request);
    ByteBuffer frame;
    frame.append(plain_frame.view().substr(0, protocol::kFrameHeaderSize));
    protocol::compress_body(plain_frame.view().substr(protocol::kFrameHeaderSize), frame);
    frame.data()[1] = protocol::kCompressedFlag;
    store_big_endian(frame.data() + protocol::kFrameHeaderSize - sizeof(uint32_t),
                     static_cast<uint32_t>(frame.size() - protocol::kFrameHeaderSize));
    const std::vector<Socket> sockets = co_await send_on_new_connections(
        2000, "DELETE FROM ks.t USING TIMEOUT 9s WHERE k = 0" + std::string(16000, ' '));
    socket.get_output().append(frame.view());
    const MonotonicTime start_time = get_monotonic_time();
    EXPECT_TRUE(co_await read_frame(socket));
    latency = get_monotonic_time() - start_time;
  });
  return latency;
}

TEST_F(StarvedCompressedWriteTest, EndsAtItsStatementTimeout) {
  const Duration latency = measure_write_latency(32_KiB);
  EXPECT_GE(latency, 3s);
  EXPECT_LT(latency, 3090ms);
}

// Its decompression needs the memory for which it waits.
TEST_F(StarvedCompressedWriteTest, KnownIssueLargeWriteWaitsBeyondItsTimeout) {
  const Duration latency = measure_write_latency(65_KiB);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(latency, 3090ms), "latency");
}

TEST_F(StarvedRequestTest, ConnectionWaitsBehindItsOwnScansBeyondTheirTimeout) {
  constexpr int kScanCount = 1000;
  machines_[1]->resume_process();
  simulation_.set_link_delay(*machines_[0], *machines_[1], 5ms);
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    const MonotonicTime start_time = get_monotonic_time();
    for (int stream = 0; stream < kScanCount; ++stream) {
      send_query(socket, "SELECT k FROM ks.t USING TIMEOUT 500ms", stream);
    }
    for (int count = 0; count < kScanCount; ++count) CO_ASSERT_TRUE(co_await read_result(socket));
    EXPECT_GT(get_monotonic_time() - start_time, 1s);
  });
}

TEST_F(NodeTest, SlowUnpagedScansDelayNoUnpagedLookup) {
  start_nodes(2);
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    co_await create_table(socket);
    EXPECT_TRUE(co_await execute_query(socket, "ALTER TABLE ks.t ADD v text"));
    for (int key = 0; key < 60; ++key) {
      EXPECT_TRUE(co_await execute_query(
          socket,
          fmt::format("INSERT INTO ks.t (k, v) VALUES ({}, '{}')", key, std::string(60_KiB, 'v'))));
    }
  });
  simulation_.set_link_delay(*machines_[0], *machines_[1], 50ms);
  run_client([&]() -> Task<> {
    std::vector<Socket> scan_sockets(3);
    for (Socket& socket : scan_sockets) {
      socket = co_await open_connection();
      send_query(socket, "SELECT v, v, v, v, v, v, v, v FROM ks.t USING TIMEOUT 50s");
    }
    Socket lookup_socket = co_await open_connection();
    for (int count = 0; count < 30; ++count) {
      EXPECT_LT(
          co_await measure_query(lookup_socket, "SELECT v FROM ks.t WHERE k IN (0, 1, 2, 3, 4, 5)"),
          700ms);
    }
  });
}

// A read keeps its memory until it ends, however slow it is.
TEST_F(NodeTest, KnownIssueSlowLargeReadsFailAnother) {
  start_nodes(2);
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    co_await create_table(socket);
    EXPECT_TRUE(co_await execute_query(
        socket, "CREATE TABLE ks.wide (k int, c int, v text, PRIMARY KEY (k, c))"));
    for (int row = 0; row < 60; ++row) {
      EXPECT_TRUE(co_await execute_query(
          socket, fmt::format("INSERT INTO ks.wide (k, c, v) VALUES (0, {}, '{}')", row,
                              std::string(60_KiB, 'v'))));
    }
  });
  simulation_.set_link_delay(*machines_[0], *machines_[1], 50ms);
  std::string responses;
  run_client([&]() -> Task<> {
    constexpr std::string_view kLookup =
        "SELECT v FROM ks.wide WHERE k = 0 LIMIT 8 USING TIMEOUT 1s";
    Socket lookup_socket = co_await open_connection();
    EXPECT_TRUE(co_await execute_query(lookup_socket, kLookup));
    std::vector<Socket> slow_sockets(3);
    for (Socket& socket : slow_sockets) {
      socket = co_await open_connection();
      send_query(socket,
                 "SELECT v, v, v, v, v, v, v, v FROM ks.wide WHERE k = 0 USING TIMEOUT 50s");
    }
    for (int count = 0; count < 10; ++count) {
      send_query(lookup_socket, kLookup);
      const Frame frame = (co_await read_frame(lookup_socket)).value();
      if (frame.header.opcode == Opcode::error) responses += frame.body;
    }
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(responses, ""), "memory");
}

// The node cannot tell such a statement from one that its client has repeated elsewhere.
TEST_F(NodeTest, KnownIssueQueuedSchemaStatementsAreRefused) {
  constexpr int kTableCount = 60;
  start_nodes(2);
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    co_await create_table(socket);
  });
  simulation_.set_link_delay(*machines_[0], *machines_[1], 150ms);
  std::string errors;
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    for (int table = 0; table < kTableCount; ++table) {
      send_query(socket, fmt::format("CREATE TABLE ks.t{} (k int PRIMARY KEY)", table), table);
    }
    for (int count = 0; count < kTableCount; ++count) {
      const Frame frame = (co_await read_frame(socket)).value();
      if (frame.header.opcode == Opcode::error) errors += frame.body;
    }
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(errors, ""), "longer than the limit of 10000 ms");
}

// Before its hash, a wrong password looks like a right one.
TEST(AuthenticatorTest, KnownIssueWrongPasswordsOfNewAddressesFailAFirstLogin) {
  Simulation simulation(1);
  // With this many cores, a wrong password pauses the verifications for 2 s.
  SimulatedMachine& machine = simulation.add_machine({.core_count = 20});
  Result<Role> role;
  simulation.run_task(machine, [&]() -> Task<> {
    Authenticator authenticator(security::hash_password("right"));
    const auto attempt_login = [&](uint8_t host, std::string password) -> Task<Result<Role>> {
      Authenticator::Attempt attempt(make_ipv4_address(10, 0, 1, host));
      co_return co_await authenticator.authenticate_role(nullptr, std::string(kBuiltInRoleName),
                                                         std::move(password), attempt);
    };
    std::vector<Task<Result<Role>>> logins;
    for (uint8_t host = 1; host <= 7; ++host) {
      logins.push_back(attempt_login(host, host == 7 ? "right" : fmt::format("wrong {}", host)));
    }
    role = (co_await when_all(std::move(logins))).back();
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(role), "too many logins");
}

TEST_F(NodeTest, LargeUnpreparedWritesDoNotWaitBehindSlowReads) {
  start_nodes_and_pause_replica();
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    for (int stream = 1; stream <= 50; ++stream) {
      send_query(socket, "SELECT count(*) FROM ks.t WHERE k = 0", stream);
    }
    co_await sleep_for(50ms);
    const std::string text = "INSERT INTO ks.t (k) VALUES (1)" + std::string(100_KiB, ' ');
    protocol::append_request_frame(
        socket.get_output(), 0,
        protocol::QueryRequest{text, {.consistency = ConsistencyLevel::one}});
    const Frame first_response = (co_await read_frame(socket)).value();
    EXPECT_EQ(first_response.header.stream, 0);
    EXPECT_EQ(first_response.header.opcode, Opcode::result);
  });
}

TEST_F(NodeTest, LargeUnpreparedWritesRunConcurrently) {
  constexpr int kWriteCount = 32;
  start_nodes(2);
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    co_await create_table(socket);
    const std::string text = "INSERT INTO ks.t (k) VALUES (1)" + std::string(20_KiB, ' ');
    EXPECT_TRUE(co_await execute_query(socket, text));
    machines_[1]->pause_process();
    for (int stream = 0; stream < kWriteCount; ++stream) send_query(socket, text, stream);
    co_await sleep_for(100ms);
  });
  EXPECT_EQ(read_metric("widecore_cql_requests_in_flight"), kWriteCount);
}

TEST_F(NodeTest, SlowReadersDelayNoNewSmallStatement) {
  start_nodes(1);
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    co_await create_table(socket);
    EXPECT_TRUE(co_await execute_query(socket, "ALTER TABLE ks.t ADD v text"));
    EXPECT_TRUE(co_await execute_query(
        socket,
        fmt::format("INSERT INTO ks.t (k, v) VALUES (1, '{}')", std::string(600_KiB, 'v'))));
    std::vector<Socket> readers(20);
    for (Socket& reader : readers) {
      reader = co_await open_connection();
      send_query(reader, "SELECT v, v, v, v, v FROM ks.t WHERE k = 1");
    }
    co_await sleep_for(200ms);
    EXPECT_LT(co_await measure_query(socket, "UPDATE ks.t SET v = '' WHERE k = 2"), 100ms);
    EXPECT_LT(co_await measure_query(socket, "SELECT k FROM ks.t WHERE k = 2"), 100ms);
  });
}

TEST_F(NodeTest, StalledLargeFramesDoNotBlockSmallRequests) {
  start_nodes(1);
  run_client([&]() -> Task<> {
    std::vector<Socket> stalled_sockets;
    for (int count = 0; count < 4; ++count) {
      stalled_sockets.push_back(co_await open_connection());
      protocol::append_frame_header(stalled_sockets.back().get_output(),
                                    {protocol::kRequestVersion, 0, 0, Opcode::query, 2_MiB});
    }
    Socket socket = co_await open_connection();
    EXPECT_TRUE(co_await execute_query(socket, kLocalQuery));
    EXPECT_TRUE(stalled_sockets[0].is_open());
    co_await sleep_for(61s);
    EXPECT_FALSE(stalled_sockets[0].is_open());
    EXPECT_TRUE(co_await execute_query(socket, kLocalQuery));
  });
}

TEST_F(NodeTest, ClientThatStallsInsideAFrameHeaderIsDisconnected) {
  start_nodes(1);
  run_client([&]() -> Task<> {
    Socket stalled_socket = co_await open_connection();
    Socket idle_socket = co_await open_connection();
    co_await sleep_for(50s);
    stalled_socket.get_output().append("\x04");
    co_await sleep_for(59s);
    EXPECT_TRUE(stalled_socket.is_open());
    co_await sleep_for(2s);
    EXPECT_FALSE(stalled_socket.is_open());
    EXPECT_TRUE(co_await execute_query(idle_socket, kLocalQuery));
  });
}

TEST_F(NodeTest, StalledLargeFramesLoseTheirMemoryToOtherRequests) {
  constexpr size_t kSentBytes = 1_MiB;
  start_nodes(1);
  run_client([&]() -> Task<> {
    const std::string text = std::string(kLocalQuery) + std::string(1536_KiB, ' ');
    ByteBuffer frame;
    protocol::append_request_frame(frame, 0, protocol::QueryRequest{text, {}});
    std::vector<Socket> stalled_sockets;
    for (int count = 0; count < 3; ++count) {
      stalled_sockets.push_back(co_await open_connection());
      stalled_sockets.back().get_output().append(frame.view().substr(0, kSentBytes));
    }
    co_await sleep_for(100ms);
    Socket socket = co_await open_connection();
    const MonotonicTime start = get_monotonic_time();
    EXPECT_TRUE(co_await execute_query(socket, text.substr(0, 100_KiB)));
    EXPECT_LT(get_monotonic_time() - start, 100ms);
    EXPECT_TRUE(co_await execute_query(socket, text));

    stalled_sockets[0].get_output().append(frame.view().substr(kSentBytes));
    const std::optional<Frame> refusal = co_await read_frame(stalled_sockets[0]);
    CO_ASSERT_TRUE(refusal && refusal->header.opcode == Opcode::error);
    EXPECT_EQ(protocol::decode_error(refusal->body).code, ErrorCode::overloaded);
    EXPECT_TRUE(co_await execute_query(stalled_sockets[0], text));
  });
}

TEST_F(NodeTest, TerminationServesAnyStockDriverUntilItsConnectionIsIdle) {
  start_nodes(2);
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection({.driver_name = "unknown"});
    co_await create_table(socket);
    EXPECT_TRUE(co_await execute_query(socket, "INSERT INTO ks.t (k) VALUES (0)"));
    machines_[0]->send_termination_signal();
    for (const MonotonicTime end = get_monotonic_time() + 400ms; get_monotonic_time() < end;) {
      CO_ASSERT_TRUE(co_await execute_query(socket, "INSERT INTO ks.t (k) VALUES (1)"));
    }
    co_await sleep_for(50ms);
    EXPECT_FALSE(socket.is_open());
    co_await sleep_for(5s);
  });
  EXPECT_EQ(machines_[0]->get_exit_status(), 0);
}

TEST_F(NodeTest, TerminationRefusesAStockDriverWhoseConnectionIsNeverIdle) {
  start_nodes(2);
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    co_await create_table(socket);
    machines_[1]->pause_process();
    send_query(socket, "INSERT INTO ks.t (k) VALUES (1) USING TIMEOUT 8s");
    co_await sleep_for(10ms);
    machines_[0]->send_termination_signal();
    co_await sleep_for(2100ms);
    send_query(socket, kLocalQuery, 1);
    EXPECT_EQ(protocol::decode_error((co_await read_frame(socket)).value().body).code,
              ErrorCode::not_ready);
    machines_[1]->resume_process();
    EXPECT_TRUE(co_await read_result(socket));
    co_await sleep_for(5s);
  });
  EXPECT_EQ(machines_[0]->get_exit_status(), 0);
}

TEST_F(NodeTest, ConnectionsBeyondTheLimitAreClosed) {
  start_nodes(1, {.max_connections = 1});
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    CO_ASSERT_OK_AND_ASSIGN(Socket excess, co_await connect_to(socket.get_remote_address()));
    co_await sleep_for(1s);
    EXPECT_FALSE(excess.is_open());
    socket.close();
    co_await sleep_for(1s);
    socket = co_await open_connection();
  });
}

TEST_F(NodeTest, TerminationCompletesRequestsInFlightAndRefusesNewOnes) {
  start_nodes(2);
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection({.accepts_hot_key_hint = true});
    co_await create_table(socket);
    machines_[1]->pause_process();
    send_query(socket, "INSERT INTO ks.t (k) VALUES (1)");
    co_await sleep_for(10ms);
    machines_[0]->send_termination_signal();
    co_await sleep_for(400ms);
    send_query(socket, kLocalQuery, 1);
    EXPECT_EQ(protocol::decode_error((co_await read_frame(socket)).value().body).code,
              ErrorCode::not_ready);
    EXPECT_FALSE(co_await connect_to(socket.get_remote_address()));
    machines_[1]->resume_process();
    EXPECT_TRUE(co_await read_result(socket));
    co_await sleep_for(5s);
  });
  EXPECT_EQ(machines_[0]->get_exit_status(), 0);
}

TEST_F(NodeTest, RegisteredClientLearnsOfAPeerStoppingAndStarting) {
  start_nodes(3);  // Only a node in a majority reports an unreachable peer.
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    protocol::append_register_frame(socket.get_output(), 0, {.status_changes = true});
    EXPECT_EQ((co_await read_frame(socket)).value().header.opcode, Opcode::ready);
    co_await create_table(socket);
    for (const auto type : {protocol::NodeChangeType::down, protocol::NodeChangeType::up}) {
      if (type == protocol::NodeChangeType::down) {
        machines_[1]->kill_process();
      } else {
        machines_[1]->restart_process();
      }
      const protocol::NodeChange expected{type, std::string(machines_[1]->get_address().view()),
                                          Configuration().cql_port};
      EXPECT_EQ(protocol::decode_event((co_await read_frame(socket)).value().body).value(),
                protocol::ServerEvent(expected));
    }
  });
}

TEST_F(NodeTest, RegisteredClientLearnsOfAnAnnouncedStopOfTheOnlyPeer) {
  start_nodes(2);
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    co_await create_table(socket);
    protocol::append_register_frame(socket.get_output(), 0, {.status_changes = true});
    EXPECT_EQ((co_await read_frame(socket)).value().header.opcode, Opcode::ready);
    machines_[1]->send_termination_signal();
    const protocol::NodeChange expected{protocol::NodeChangeType::down,
                                        std::string(machines_[1]->get_address().view()),
                                        Configuration().cql_port};
    EXPECT_EQ(protocol::decode_event((co_await read_frame(socket)).value().body).value(),
              protocol::ServerEvent(expected));
  });
}

TEST_F(NodeTest, RestartedNodeServesOnlyAfterItHasReloadedItsWholeCache) {
  constexpr int kKeyCount = 5000;
  start_nodes(1);
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    co_await create_table(socket);
    for (int key = 0; key < kKeyCount; ++key) {
      co_await execute_query(socket, fmt::format("INSERT INTO ks.t (k) VALUES ({})", key));
      co_await execute_query(socket, fmt::format("SELECT * FROM ks.t WHERE k = {}", key));
    }
    EXPECT_OK(co_await call_admin_command(get_address(Configuration().http_port), "compact", {}));
  });
  machines_[0]->send_termination_signal();
  simulation_.run_for(5s);
  nodes_[0] = nullptr;
  machines_[0]->restart_process();
  ASSERT_TRUE(simulation_.run_until(
      [&] { return nodes_[0] && nodes_[0]->get_state() == NodeState::serving; }, 10s));
  EXPECT_EQ(read_metric("widecore_cache_partitions"), kKeyCount);
}

TEST_F(NodeTest, RefusesToStartWithOtherStripes) {
  start_nodes(1);
  machines_[0]->cut_power();
  Configuration configuration = nodes_[0]->get_configuration();
  ++configuration.sharding_ignore_msb;
  const Result<> result = simulation_.run_task(
      *machines_[0], [&]() -> Task<Result<>> { co_return co_await Node(configuration).start(); });
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("was written with sharding_ignore_msb="));
}

TEST_F(NodeTest, SnapshotOfDroppedTableNeedsNoSpaceSurvivesPowerLossAndExpires) {
  start_nodes(1, {.dropped_table_retention_s = 10min});
  SimulatedDisk& disk = machines_[0]->get_disk();
  const auto run_admin_command = [&](std::string command, AdminArguments arguments = {}) {
    return simulation_.run_task(client_, [&] {
      return call_admin_command(get_address(Configuration().http_port), command, arguments);
    });
  };
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    co_await create_table(socket);
    EXPECT_TRUE(co_await execute_query(socket, "ALTER TABLE ks.t ADD v text"));
    EXPECT_TRUE(co_await execute_query(socket, "ALTER TABLE ks.t WITH compression = {}"));
    for (int key = 0; key < 100; ++key) {
      EXPECT_TRUE(co_await execute_query(
          socket, fmt::format("INSERT INTO ks.t (k, v) VALUES ({}, '{:10000}')", key, key)));
    }
  });
  ASSERT_OK(run_admin_command("flush"));
  simulation_.run_for(5s);
  disk.get_options().capacity_bytes = disk.get_used_bytes() + 2_MiB;
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    EXPECT_TRUE(co_await execute_query(socket, "TRUNCATE ks.t"));
  });
  machines_[0]->restart_process();
  simulation_.run_for(2min);
  Json snapshots = run_admin_command("list-snapshots").value();
  ASSERT_EQ(snapshots.size(), 1);
  EXPECT_EQ(snapshots.front().at("state"), "complete");
  EXPECT_GT(snapshots.front().at("byte_count"), 100 * 10'000);
  EXPECT_EQ(read_metric("widecore_lsm_data_bytes"), 0);

  machines_[0]->restart_process();
  simulation_.run_for(7min);
  EXPECT_THAT(disk.list_files("/data/snapshots"), testing::Not(testing::IsEmpty()));
  simulation_.run_for(2min);
  EXPECT_THAT(disk.list_files("/data/snapshots"), testing::IsEmpty());
}

TEST_F(NodeTest, SlowRequestsAreAttributedToTheDiskOrAPeer) {
  start_nodes(2);
  const auto count_slow_requests = [&](std::string cause) {
    return simulation_.run_task(*machines_[0], [&] {
      return get_metric_value("widecore_cql_slow_requests_total", {{"cause", cause}});
    });
  };
  const auto execute_statement = [&](std::string_view text) {
    run_client([&]() -> Task<> {
      Socket socket = co_await open_connection();
      EXPECT_TRUE(co_await execute_query(socket, text));
    });
  };
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    co_await create_table(socket);
    EXPECT_TRUE(co_await execute_query(socket, "INSERT INTO ks.t (k) VALUES (0)"));
  });
  simulation_.run_for(5s);
  const double initial_disk_count = count_slow_requests("disk");
  const double initial_peer_count = count_slow_requests("peer");
  execute_statement("INSERT INTO ks.t (k) VALUES (1)");

  DiskOptions& disk = machines_[0]->get_disk().get_options();
  const DiskOptions fast_disk = disk;
  disk.min_latency = disk.max_latency = 50ms;
  execute_statement("INSERT INTO ks.t (k) VALUES (2)");
  disk = fast_disk;
  EXPECT_EQ(count_slow_requests("disk"), initial_disk_count + 1);
  EXPECT_EQ(count_slow_requests("peer"), initial_peer_count);

  simulation_.run_for(5s);
  simulation_.set_link_delay(*machines_[1], *machines_[0], 50ms);
  execute_statement("INSERT INTO ks.t (k) VALUES (3)");
  execute_statement("SELECT * FROM ks.t WHERE k = 3");
  execute_statement("SELECT * FROM ks.t WHERE k IN (1, 2)");
  execute_statement(
      "BEGIN UNLOGGED BATCH INSERT INTO ks.t (k) VALUES (4) INSERT INTO ks.t (k) VALUES (5) "
      "APPLY BATCH");
  EXPECT_EQ(count_slow_requests("disk"), initial_disk_count + 1);
  EXPECT_EQ(count_slow_requests("peer"), initial_peer_count + 4);

  // Each of these writes waits as long for its schema lease as for the peer's acknowledgement.
  for (int count = 0; count < 20; ++count) {
    simulation_.run_for(5s);
    execute_statement("INSERT INTO ks.t (k) VALUES (6)");
  }
  EXPECT_EQ(count_slow_requests("peer"), initial_peer_count + 24);
}

TEST_F(NodeTest, ReadsOfKeysBelowTheSlowThresholdCountAsLate) {
  start_nodes(2);
  const auto count_late_reads = [&] {
    return simulation_.run_task(*machines_[0], [] {
      return get_metric_value("widecore_cql_late_reads_total", {{"cause", "peer"}});
    });
  };
  const auto execute_statements = [&] {
    run_client([&]() -> Task<> {
      Socket socket = co_await open_connection();
      for (const std::string_view text :
           {"INSERT INTO ks.t (k) VALUES (1)", "SELECT * FROM ks.t WHERE k = 1",
            "SELECT * FROM ks.t WHERE k IN (1, 2)", "SELECT * FROM ks.t LIMIT 1"}) {
        EXPECT_TRUE(co_await execute_query(socket, text));
      }
    });
  };
  run_client([&]() -> Task<> {
    Socket socket = co_await open_connection();
    co_await create_table(socket);
  });
  simulation_.run_for(5s);
  execute_statements();
  const double initial_count = count_late_reads();
  simulation_.set_link_delay(*machines_[1], *machines_[0], 3ms);
  execute_statements();
  EXPECT_EQ(count_late_reads(), initial_count + 2);
}

TEST_F(NodeTest, StatusNamesAPeerWhoseClockIsWrong) {
  start_nodes(2);
  machines_[1]->set_clock_skew(-3s);
  run_client([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(
        const Json status,
        co_await call_admin_command(get_address(Configuration().http_port), "status"));
    EXPECT_THAT(status.at("problems").dump(), HasSubstr("clock offset of -3.0 s"));
  });
}

TEST_F(NodeTest, IdleConnectionsAreBoundedAndEvictOnlyThoseOfTheirAddress) {
  constexpr size_t kConnectionCount = 1500;
  start_nodes(1);
  auto& other_machine = simulation_.add_machine();
  for (const uint16_t port : {Configuration().http_port, Configuration().internode_port}) {
    Socket other_socket;
    simulation_.run_task(other_machine, [&]() -> Task<> {
      other_socket = (co_await connect_to(get_address(port))).value();
    });
    run_client([&]() -> Task<> {
      const MonotonicTime start_time = get_monotonic_time();
      std::vector<Socket> sockets(kConnectionCount);
      for (Socket& socket : sockets) socket = (co_await connect_to(get_address(port))).value();
      EXPECT_OK(co_await call_admin_command(get_address(Configuration().http_port), "status"));
      co_await sleep_for(500ms);
      EXPECT_LE(std::ranges::count_if(sockets, &Socket::is_open), 1024) << port;
      EXPECT_TRUE(sockets.back().is_open()) << port;
      EXPECT_LT(get_monotonic_time() - start_time, 4s) << "idle connections may have timed out";
    });
    simulation_.run_task(other_machine, [&]() -> Task<> {
      EXPECT_TRUE(std::exchange(other_socket, {}).is_open()) << port;
      co_return;
    });
  }
}

TEST_F(NodeTest, IdleConnectionsOfAMemberDoNotBlockTheInternodePort) {
  start_nodes(2);
  const SocketAddress address = get_address(Configuration().internode_port);
  std::vector<Socket> sockets(1100);
  simulation_.run_task(*machines_[1], [&]() -> Task<> {
    for (Socket& socket : sockets) socket = (co_await connect_to(address)).value();
  });
  run_client([&]() -> Task<> {
    Socket socket = (co_await connect_to(address)).value();
    // An accepted connection gets an error response to this invalid preamble.
    socket.get_output().append(std::string(1_KiB, 'x'));
    EXPECT_TRUE(co_await socket.wait_for_input(1, get_monotonic_time() + 1s));
  });
  simulation_.run_task(*machines_[1], [&]() -> Task<> { co_return sockets.clear(); });
}

TEST_F(NodeTest, IdleConnectionsOfTwoMembersDoNotBlockTheInternodePort) {
  start_nodes(3);
  const SocketAddress address = get_address(Configuration().internode_port);
  std::array<std::vector<Socket>, 3> sockets_by_node;
  for (const size_t index : {1, 2}) {
    simulation_.run_task(*machines_[index], [&]() -> Task<> {
      sockets_by_node[index].resize(550);
      for (Socket& socket : sockets_by_node[index]) socket = (co_await connect_to(address)).value();
    });
  }
  run_client([&]() -> Task<> {
    Socket socket = (co_await connect_to(address)).value();
    socket.get_output().append(std::string(1_KiB, 'x'));
    EXPECT_TRUE(co_await socket.wait_for_input(1, get_monotonic_time() + 1s));
  });
  for (const size_t index : {1, 2}) {
    simulation_.run_task(*machines_[index],
                         [&]() -> Task<> { co_return sockets_by_node[index].clear(); });
  }
}

TEST_F(NodeTest, AdminApiReturnsResultsProgressAndErrors) {
  start_nodes(1);
  run_client([&]() -> Task<> {
    const SocketAddress address = get_address(Configuration().http_port);
    std::vector<std::string> progress;
    const AdminClientOptions options{
        .report_progress = [&](std::string_view text) { progress.emplace_back(text); }};
    EXPECT_OK(co_await call_admin_command(address, "flush", {}, options));
    EXPECT_THAT(progress, testing::ElementsAre("Core 0 is done"));
    const Result<Json> unknown = co_await call_admin_command(address, "unknown");
    EXPECT_THAT(unknown.error().message, HasSubstr("404"));

    for (const std::string& request : {std::string("\x04\x01 not HTTP\r\n\r\n"),
                                       "GET /metrics HTTP/1.1\r\nA: " + std::string(70_KiB, 'a')}) {
      CO_ASSERT_OK_AND_ASSIGN(Socket socket, co_await connect_to(address));
      socket.get_output().append(request);
      co_await socket.wait_for_input(SIZE_MAX);
      EXPECT_TRUE(socket.get_input().starts_with("HTTP/1.1 400 "));
    }

    EXPECT_OK(co_await call_admin_command(address, "drain"));
    CO_ASSERT_OK_AND_ASSIGN(const Json status, co_await call_admin_command(address, "status"));
    EXPECT_EQ(status.at("state"), "drained");
  });
}

}  // namespace
}  // namespace widecore::server
