#include "runtime/datagram_socket.h"

#include <gmock/gmock.h>

#include "backend_test.h"

namespace widecore {
namespace {

constexpr SocketAddress kLoopback{make_ipv4_address(127, 0, 0, 1), 0};

class DatagramSocketTest : public BackendTest {};
INSTANTIATE_FOR_BOTH_BACKENDS(DatagramSocketTest);

void send_bytes(DatagramSocket& sender, const DatagramSocket& receiver, Bytes bytes) {
  bytes.copy(sender.append_output(receiver.get_address(), bytes.size()).data(), bytes.size());
}

Task<std::vector<std::string>> receive_payloads(DatagramSocket& socket, size_t count,
                                                SocketAddress expected_source) {
  std::vector<std::string> payloads;
  while (payloads.size() < count) {
    co_await socket.wait_for_input();
    while (const std::optional<Datagram> datagram = socket.take_datagram()) {
      EXPECT_EQ(datagram->source, expected_source);
      payloads.emplace_back(datagram->payload);
    }
  }
  co_return payloads;
}

TEST_P(DatagramSocketTest, RunIsCutIntoDatagrams) {
  run_test([]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto sender, DatagramSocket::open(kLoopback));
    CO_ASSERT_OK_AND_ASSIGN(const auto receiver, DatagramSocket::open(kLoopback));
    for (size_t count = 1; count <= kMaxDatagramRunLength; ++count) {
      for (const size_t last_size : {size_t{1}, kMaxDatagramSize}) {
        std::vector<std::string> expected;
        std::string run;
        for (size_t index = 1; index <= count; ++index) {
          run += expected.emplace_back(index == count ? last_size : kMaxDatagramSize, 'a' + index);
        }
        send_bytes(*sender, *receiver, run);
        EXPECT_THAT(co_await receive_payloads(*receiver, count, sender->get_address()),
                    testing::UnorderedElementsAreArray(expected));
      }
    }
  });
}

// There are more datagrams than receive buffers, and than one send takes.
TEST_P(DatagramSocketTest, BurstIsReceivedWhole) {
  run_test([]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto sender, DatagramSocket::open(kLoopback));
    CO_ASSERT_OK_AND_ASSIGN(const auto receiver, DatagramSocket::open(kLoopback));
    std::vector<std::string> expected;
    for (int index = 0; index < 200; ++index) {
      send_bytes(*sender, *receiver, expected.emplace_back(std::to_string(index)));
    }
    EXPECT_THAT(co_await receive_payloads(*receiver, expected.size(), sender->get_address()),
                testing::UnorderedElementsAreArray(expected));
  });
}

TEST_P(DatagramSocketTest, CloseWakesTheReaderAndFreesThePort) {
  run_test([]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto socket, DatagramSocket::open(kLoopback));
    const SocketAddress address = socket->get_address();
    EXPECT_EQ(get_error_code(DatagramSocket::open(address)), ErrorCode::already_exists);
    Timer timer([&socket] { socket->close(); });
    timer.arm_after(1ms);
    co_await socket->wait_for_input();
    EXPECT_FALSE(socket->take_datagram());
    const MonotonicTime deadline = get_monotonic_time() + 60s;
    while (!DatagramSocket::open(address)) {
      CO_ASSERT_TRUE(get_monotonic_time() < deadline);
      co_await sleep_for(1ms);
    }
  });
}

}  // namespace
}  // namespace widecore
