#include "runtime/socket.h"

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

#include "backend_test.h"
#include "runtime/uring/file_descriptor.h"

namespace widecore {
namespace {

constexpr SocketAddress kAnyLoopbackPort{make_ipv4_address(127, 0, 0, 1), 0};

class SocketTest : public BackendTest {
 protected:
  // Calls `test` with the two ends of a new connection.
  void run_with_connection(const std::function<Task<>(Socket&, Socket&)>& test) {
    run_test([&]() -> Task<> {
      CO_ASSERT_OK_AND_ASSIGN(Listener listener, listen_on(kAnyLoopbackPort));
      CO_ASSERT_OK_AND_ASSIGN(Socket client, co_await connect_to(listener.get_address()));
      CO_ASSERT_OK_AND_ASSIGN(auto connection, co_await listener.accept_connection());
      Socket server(std::move(connection));
      EXPECT_EQ(server.get_remote_address(), client.get_local_address());
      co_await test(client, server);
    });
  }
};
INSTANTIATE_FOR_BOTH_BACKENDS(SocketTest);

TEST_P(SocketTest, SlowReaderBlocksTheWriterAndReceivesEveryByte) {
  run_with_connection([](Socket& client, Socket& server) -> Task<> {
    std::string data(48_MiB, '\0');
    std::ranges::generate(data, Random(1));
    client.get_output().append(data);
    EXPECT_FALSE(co_await client.drain_output(0, get_monotonic_time() + 100ms));
    EXPECT_GT(client.get_unsent_bytes(), 0);
    Random random(2);
    for (Bytes expected = data; !expected.empty();) {
      const size_t size =
          std::min(expected.size(), 1 + random.draw_below(1 << random.draw_below(21)));
      CO_ASSERT_TRUE(co_await server.wait_for_input(size));
      CO_ASSERT_TRUE(server.get_input().starts_with(expected.substr(0, size)));
      server.consume_input(size);
      expected.remove_prefix(size);
    }
    EXPECT_TRUE(co_await client.drain_output());
  });
}

TEST_P(SocketTest, ReportsAcknowledgedOutputAndAFullReceiver) {
  run_with_connection([](Socket& client, Socket& server) -> Task<> {
    server.get_output().append("abc");
    CO_ASSERT_TRUE(co_await client.wait_for_input(3));
    while (server.get_output_delivery().acknowledged_offset < 3) co_await sleep_for(1ms);
    CO_ASSERT_TRUE(co_await server.drain_output());
    EXPECT_EQ(server.get_sent_offset(), 3U);
    EXPECT_EQ(server.get_output_delivery().acknowledged_offset, 3U);
    EXPECT_FALSE(server.get_output_delivery().is_receiver_full);

    server.get_output().append(std::string(48_MiB, 'x'));
    while (!server.get_output_delivery().is_receiver_full) co_await sleep_for(1ms);
  });
}

TEST_P(SocketTest, ClosedSocketReportsItsArrivedInput) {
  run_with_connection([](Socket& client, Socket& server) -> Task<> {
    client.get_output().append("abc");
    CO_ASSERT_TRUE(co_await server.wait_for_input(3));
    server.close();
    // Meanwhile the server's pending receive ends, which releases its descriptor.
    EXPECT_FALSE(co_await client.wait_for_input(1));
    co_await sleep_for(1ms);
    EXPECT_EQ(server.get_arrived_input().end_offset, 3U);
  });
}

Task<> keep_core_busy() {
  const MonotonicTime end = get_monotonic_time() + 100ms;
  while (get_monotonic_time() < end) co_await yield_now();
}

TEST_P(SocketTest, BusyCoreHoldsOutputUntilItIsExpeditedOrLarge) {
  task_cost = 5us;
  run_with_connection([](Socket& client, Socket& server) -> Task<> {
    client.set_batching_intervals({.send = 1h});
    co_await keep_core_busy();
    client.get_output().append("a");
    CO_ASSERT_TRUE(co_await server.wait_for_input(1));
    client.get_output().append("b");
    EXPECT_FALSE(co_await server.wait_for_input(2, get_monotonic_time() + 10ms));
    client.expedite_output();
    CO_ASSERT_TRUE(co_await server.wait_for_input(2));
    client.get_output().append(std::string(64_KiB, 'c'));
    client.get_output().append("d");
    CO_ASSERT_TRUE(co_await server.wait_for_input(64_KiB + 3));
  });
}

TEST_P(SocketTest, EarlySendDoesNotEndTheReceiveInterval) {
  if (GetParam() == BackendType::simulation)
    GTEST_SKIP() << "the simulator does not batch receives";
  for (const Duration interval : {Duration(1h), Duration(1ms)}) {
    run_with_connection([interval](Socket& client, Socket& server) -> Task<> {
      server.set_batching_intervals({.receive = interval});
      co_await keep_core_busy();
      client.get_output().append("a");
      CO_ASSERT_TRUE(co_await server.wait_for_input(1));
      client.get_output().append("b");
      server.get_output().append("c");
      const bool is_input_expected = interval == 1ms;
      const MonotonicTime deadline = get_monotonic_time() + (is_input_expected ? 10s : 20ms);
      EXPECT_EQ(co_await server.wait_for_input(2, deadline), is_input_expected);
    });
  }
}

TEST_P(SocketTest, ExpeditedOutputLeavesAtItsDeadline) {
  task_cost = 5us;
  run_with_connection([](Socket& client, Socket& server) -> Task<> {
    client.set_batching_intervals({.send = 1h});
    co_await keep_core_busy();
    client.get_output().append("a");
    CO_ASSERT_TRUE(co_await server.wait_for_input(1));
    client.get_output().append("b");
    const MonotonicTime deadline = get_monotonic_time() + 20ms;
    client.expedite_output(deadline);
    client.expedite_output(deadline + 1min);
    CO_ASSERT_TRUE(co_await server.wait_for_input(2, deadline + 10s));
    EXPECT_GE(get_monotonic_time(), deadline);
  });
}

TEST_P(SocketTest, InputViewStaysValidWhileMoreArrives) {
  run_with_connection([](Socket& client, Socket& server) -> Task<> {
    client.get_output().append("first");
    CO_ASSERT_TRUE(co_await server.wait_for_input(5));
    const Bytes view = server.get_input();
    server.consume_input(2);
    client.get_output().append(std::string(100'000, 'x'));
    co_await sleep_for(5ms);
    EXPECT_EQ(view, "first");
    CO_ASSERT_TRUE(co_await server.wait_for_input(100'003));
    EXPECT_TRUE(server.get_input().starts_with("rstx"));
  });
}

TEST_P(SocketTest, InputBeforeTheEndOfStreamStaysReadable) {
  run_with_connection([](Socket& client, Socket& server) -> Task<> {
    EXPECT_FALSE(co_await server.wait_for_input(1, get_monotonic_time() + 1ms));
    EXPECT_TRUE(server.is_open());
    client.get_output().append("last");
    EXPECT_TRUE(co_await client.drain_output());
    client.close();
    EXPECT_FALSE(co_await server.wait_for_input(5));
    EXPECT_EQ(server.get_input(), "last");
    EXPECT_FALSE(server.is_open());
    EXPECT_EQ(server.get_error().code, ErrorCode::connection_failed);
  });
}

TEST_P(SocketTest, CloseWakesWaitersAndFailsThePeersWrites) {
  run_with_connection([](Socket& client, Socket& server) -> Task<> {
    client.get_output().append(std::string(48_MiB, 'x'));
    server.get_output().append(std::string(48_MiB, 'x'));
    Timer timer([&] { client.close(); });
    timer.arm_after(5ms);
    WaitGroup group;
    group.spawn(invoke_as_task([&]() -> Task<> { EXPECT_FALSE(co_await client.drain_output()); }));
    EXPECT_FALSE(co_await client.wait_for_input(100_MiB));
    co_await group.wait();
    EXPECT_FALSE(co_await server.drain_output());
  });
}

class KernelSocketTest : public BackendTest {};
INSTANTIATE_TEST_SUITE_P(Backends, KernelSocketTest, testing::Values(BackendType::uring),
                         [](const auto& /*info*/) { return "Uring"; });

// The peer blocks the core while it fills the window, so the pending receive runs after close().
TEST_P(KernelSocketTest, CloseWithAFullWindowResetsThePeer) {
  run_test([]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(Listener listener, listen_on(kAnyLoopbackPort));
    const FileDescriptor peer(socket(AF_INET, SOCK_STREAM, 0));
    const sockaddr_in address{.sin_family = AF_INET,
                              .sin_port = htons(listener.get_address().port),
                              .sin_addr = {htonl(INADDR_LOOPBACK)}};
    CO_ASSERT_TRUE(
        connect(peer.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0);
    Socket server((co_await listener.accept_connection()).value());
    CO_ASSERT_TRUE(send(peer.get(), "x", 1, MSG_NOSIGNAL) == 1);
    CO_ASSERT_TRUE(co_await server.wait_for_input(1));
    EXPECT_FALSE(co_await server.wait_for_input(2, get_monotonic_time() + 1ms));
    const std::string data(64_KiB, 'x');
    for (pollfd request{peer.get(), POLLOUT}; poll(&request, 1, 300) == 1;) {
      send(peer.get(), data.data(), data.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    }
    server.close();
    // Without a reset, the kernel keeps the closed end for 60 s.
    const MonotonicTime deadline = get_monotonic_time() + 30s;
    for (pollfd request{peer.get(), POLLERR}; poll(&request, 1, 0) == 0;) {
      CO_ASSERT_TRUE(get_monotonic_time() < deadline);
      co_await sleep_for(1ms);
    }
  });
}

TEST_P(SocketTest, AnotherCoreAdoptsAConnectionAfterItsPreamble) {
  run_test([]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(Listener listener, listen_on(kAnyLoopbackPort));
    CO_ASSERT_OK_AND_ASSIGN(Socket client, co_await connect_to(listener.get_address()));
    CO_ASSERT_OK_AND_ASSIGN(auto connection, co_await listener.accept_connection());
    EXPECT_EQ(get_error_code(co_await connection.read_preamble(4, 1ms)), ErrorCode::timeout);
    client.get_output().append("headbody");
    EXPECT_EQ((co_await connection.read_preamble(4, 1min)).value().view(), "head");
    co_await run_on_core(1, [&]() -> Task<> {
      Socket server(std::move(connection));
      CO_ASSERT_TRUE(co_await server.wait_for_input(4));
      server.get_output().append(server.get_input());
      EXPECT_TRUE(co_await server.drain_output());
    });
    CO_ASSERT_TRUE(co_await client.wait_for_input(4));
    EXPECT_EQ(client.get_input(), "body");
  });
}

TEST_P(SocketTest, MoreConnectionsThanReceiveBuffersAllReceive) {
  run_test([]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(Listener listener, listen_on(kAnyLoopbackPort));
    std::vector<std::pair<Socket, Socket>> connections(300);
    for (auto& [client, server] : connections) {
      CO_ASSERT_OK_AND_ASSIGN(client, co_await connect_to(listener.get_address()));
      server = Socket((co_await listener.accept_connection()).value());
    }
    for (auto& [client, server] : connections) client.get_output().append("request");
    for (auto& [client, server] : connections) {
      CO_ASSERT_TRUE(co_await server.wait_for_input(7));
      EXPECT_EQ(server.get_input(), "request");
    }
  });
}

// The cores of these tests have the smallest InputBudget, of 2 MiB.
class InputBudgetTest : public BackendTest {
 protected:
  static constexpr size_t kMessageBytes = 50'000;

  struct Connection {
    Socket client;
    Socket server;
  };

  // Leaves each server with the pending receive of an idle connection.
  static Task<> open_connections(std::span<Connection> connections) {
    CO_ASSERT_OK_AND_ASSIGN(Listener listener, listen_on(kAnyLoopbackPort));
    for (auto& [client, server] : connections) {
      CO_ASSERT_OK_AND_ASSIGN(client, co_await connect_to(listener.get_address()));
      server = Socket((co_await listener.accept_connection()).value());
      server.enable_input_budget();
      client.get_output().append("x");
      CO_ASSERT_TRUE(co_await server.wait_for_input(1));
      server.consume_input(1);
    }
  }

  // Sends `message_` on all connections at once, and returns when each server has a part of it.
  Task<> send_messages(std::span<Connection> connections) const {
    for (auto& [client, server] : connections) client.get_output().append(message_);
    for (auto& [client, server] : connections) {
      CO_ASSERT_TRUE(co_await server.wait_for_input(1));
      while (server.get_arrived_input().end_offset < server.get_transport_offset(kMessageBytes)) {
        co_await sleep_for(1ms);
      }
    }
  }

  Task<> receive_messages(std::span<Connection> connections) const {
    for (auto& [client, server] : connections) {
      for (Bytes expected = message_; !expected.empty();) {
        const size_t size = std::min<size_t>(expected.size(), 7000);
        CO_ASSERT_TRUE(co_await server.wait_for_input(size));
        CO_ASSERT_TRUE(server.get_input().starts_with(expected.substr(0, size)));
        server.consume_input(size);
        expected.remove_prefix(size);
      }
      EXPECT_FALSE(co_await server.wait_for_input(1, get_monotonic_time()));
    }
  }

  Task<> check_reads_ahead(Connection& connection) const {
    co_await send_messages({&connection, 1});
    const MonotonicTime deadline = get_monotonic_time() + 30s;
    while (connection.server.get_unconsumed_bytes() < kMessageBytes) {
      CO_ASSERT_TRUE(get_monotonic_time() < deadline);
      co_await sleep_for(1ms);
    }
  }

 private:
  const std::string message_ = [] {
    std::string message(kMessageBytes, '\0');
    std::ranges::generate(message, Random(1));
    return message;
  }();
};
INSTANTIATE_FOR_BOTH_BACKENDS(InputBudgetTest);

TEST_P(InputBudgetTest, BurstOnIdleConnectionsStaysInTheKernelUntilItIsRead) {
  run_test([&]() -> Task<> {
    std::vector<Connection> connections(400);
    co_await open_connections(connections);
    co_await send_messages(connections);
    size_t buffered_bytes = 0;
    for (auto& [client, server] : connections) buffered_bytes += server.get_unconsumed_bytes();
    // The budget, the completions that precede the cancellation, and one limited receive each.
    EXPECT_LT(buffered_bytes, 8_MiB);
    co_await receive_messages(connections);
    co_await check_reads_ahead(connections[0]);
  });
}

TEST_P(InputBudgetTest, ClosedSocketsReleaseTheirPart) {
  run_test([&]() -> Task<> {
    std::vector<Connection> connections(200);
    co_await open_connections(connections);
    co_await send_messages(std::span(connections).subspan(1));
    connections.resize(1);
    co_await check_reads_ahead(connections[0]);
  });
}

TEST_P(SocketTest, ReportsAddressConflictsAndRefusals) {
  run_test([]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(Listener listener, listen_on(kAnyLoopbackPort));
    const SocketAddress address = listener.get_address();
    EXPECT_EQ(get_error_code(listen_on(address)), ErrorCode::already_exists);
    const IpAddress source_ip = make_ipv4_address(127, 0, 0, 2);
    CO_ASSERT_OK_AND_ASSIGN(Socket client, co_await connect_to(address, {{{source_ip, 0}}}));
    CO_ASSERT_OK_AND_ASSIGN(auto connection, co_await listener.accept_connection());
    EXPECT_EQ(connection.get_remote_address().ip, source_ip);
    EXPECT_EQ(get_error_code(co_await connect_to(address, {client.get_local_address()})),
              ErrorCode::already_exists);

    Timer timer([&] { listener.close(); });
    timer.arm_after(1ms);
    EXPECT_EQ(get_error_code(co_await listener.accept_connection()), ErrorCode::connection_failed);
    EXPECT_EQ(get_error_code(co_await connect_to(address)), ErrorCode::connection_failed);
    EXPECT_EQ((co_await resolve_address("localhost:12", 1)).value().port, 12);
  });
}

TEST(SocketAddressTest, ParsesAndFormats) {
  const auto normalize = [](std::string_view text) {
    const Result<SocketAddress> address = parse_socket_address(text, 9042);
    return address ? format_socket_address(*address) : "invalid";
  };
  EXPECT_EQ(normalize("10.0.0.1"), "10.0.0.1:9042");
  EXPECT_EQ(normalize("10.0.0.1:1"), "10.0.0.1:1");
  EXPECT_EQ(normalize("0:0::1"), "[::1]:9042");
  EXPECT_EQ(normalize("[::1]:65535"), "[::1]:65535");
  for (const char* text : {"", ":1", "10.0.0", "10.0.0.1:", "10.0.0.1:65536", "[::1]x1", "[::1"}) {
    EXPECT_EQ(normalize(text), "invalid") << text;
  }
}

}  // namespace
}  // namespace widecore
