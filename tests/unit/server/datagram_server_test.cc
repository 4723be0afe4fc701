#include "server/connection/datagram_server.h"

#include <gmock/gmock.h>

#include "support/coroutine_test.h"

namespace widecore::server {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint16_t kPort = 19042;
constexpr IpAddress kClientAddress = make_ipv4_address(127, 0, 0, 2);
constexpr SocketAddress kServerAddress{make_ipv4_address(127, 0, 0, 1), kPort};

// A channel of a server, and the sockets of its client.
struct ChannelPair final : DatagramChannel::RequestHandler {
  explicit ChannelPair(bool is_encrypted) : server(kPort, is_encrypted) { reopen_channel(); }

  bool handle_datagram_request(const protocol::FrameHeader& /*header*/, Bytes body) override {
    bodies.emplace_back(body);
    return true;
  }
  std::vector<int16_t> reopen_channel() {
    const protocol::ChannelGrant grant = channel.reopen_channel();
    codec.emplace(grant, protocol::ChannelCodec::Side::client);
    return grant.pending_streams;
  }
  // Returns the datagram of a request, whose stream id is `sequence` too.
  Task<std::string> encode_request(uint32_t sequence, Bytes body) {
    ByteBuffer frame;
    protocol::begin_request_frame(frame, static_cast<int16_t>(sequence), protocol::Opcode::execute);
    frame.append(body);
    protocol::finish_frame(frame, 0);
    codec->send_message(*socket, socket->get_address(), sequence, frame);
    co_await sleep_for(1ms);
    co_return std::string(socket->take_datagram().value().payload);
  }
  static Task<> send_datagram(DatagramSocket& source, Bytes datagram) {
    datagram.copy(source.append_output(kServerAddress, datagram.size()).data(), datagram.size());
    co_await sleep_for(1ms);
  }
  Task<> send_datagram(Bytes datagram) { return send_datagram(*socket, datagram); }

  DatagramServer server;
  DatagramChannel channel{server, *this, kServerAddress.ip, kClientAddress};
  std::unique_ptr<DatagramSocket> socket = DatagramSocket::open({kClientAddress, 0}).value();
  std::optional<protocol::ChannelCodec> codec;
  std::vector<std::string> bodies;
};

class DatagramServerTest : public testing::TestWithParam<bool> {
 protected:
  // A DatagramServer lives as long as its process.
  static void run_test(const std::function<Task<>(ChannelPair&)>& test) {
    run_in_simulation([&] { return test(*new ChannelPair(GetParam())); });
  }
};
INSTANTIATE_TEST_SUITE_P(Encryption, DatagramServerTest, testing::Bool());

TEST_P(DatagramServerTest, RepeatedRequestIsDropped) {
  run_test([](ChannelPair& pair) -> Task<> {
    const std::string first = co_await pair.encode_request(1, "first");
    const std::string second = co_await pair.encode_request(2, "second");
    for (const std::string& datagram : {second, first, second, first})
      co_await pair.send_datagram(datagram);
    EXPECT_THAT(pair.bodies, ElementsAre("second", "first"));
    EXPECT_FALSE(pair.socket->take_datagram());
  });
}

TEST_P(DatagramServerTest, RequestFromAnotherAddressIsDropped) {
  run_test([](ChannelPair& pair) -> Task<> {
    const std::string request = co_await pair.encode_request(1, "request");
    const auto other_socket = DatagramSocket::open({make_ipv4_address(127, 0, 0, 3), 0}).value();
    co_await ChannelPair::send_datagram(*other_socket, request);
    EXPECT_THAT(pair.bodies, IsEmpty());
    EXPECT_FALSE(other_socket->take_datagram());
    co_await pair.send_datagram(request);
    EXPECT_THAT(pair.bodies, ElementsAre("request"));
  });
}

TEST_P(DatagramServerTest, NewChannelListsPendingRequestsAndDropsLateOnes) {
  run_test([](ChannelPair& pair) -> Task<> {
    co_await pair.send_datagram(co_await pair.encode_request(1, "answered"));
    co_await pair.send_datagram(co_await pair.encode_request(2, "pending"));
    const std::string late_request = co_await pair.encode_request(3, "late");
    EXPECT_TRUE(pair.channel.take_request(1));
    EXPECT_THAT(pair.reopen_channel(), ElementsAre(2));
    EXPECT_FALSE(pair.channel.take_request(2));
    co_await pair.send_datagram(late_request);
    EXPECT_THAT(pair.bodies, ElementsAre("answered", "pending"));
  });
}

TEST_P(DatagramServerTest, RequestBeyondTheWindowGetsAnEmptyResponse) {
  run_test([](ChannelPair& pair) -> Task<> {
    for (uint32_t sequence = 0; sequence <= protocol::kMaxPendingDatagramRequests; ++sequence) {
      co_await pair.send_datagram(co_await pair.encode_request(sequence, "request"));
    }
    EXPECT_EQ(pair.bodies.size(), protocol::kMaxPendingDatagramRequests);
    const auto refusal =
        protocol::parse_fragment(pair.socket->take_datagram().value().payload).value();
    ByteBuffer buffer;
    EXPECT_EQ(refusal.sequence, protocol::kMaxPendingDatagramRequests);
    EXPECT_EQ(pair.codec->decode_message(refusal.sequence, refusal.payload, buffer), "");
  });
}

TEST_P(DatagramServerTest, BothDirectionsAreEncryptedExactlyWithTls) {
  run_test([](ChannelPair& pair) -> Task<> {
    const std::string request = co_await pair.encode_request(1, "secret key");
    EXPECT_EQ(request.contains("secret key"), !GetParam());
    co_await pair.send_datagram(request);
    pair.channel.begin_response().append("secret row");
    pair.channel.send_response(pair.channel.take_request(1).value());
    co_await sleep_for(1ms);
    const auto response =
        protocol::parse_fragment(pair.socket->take_datagram().value().payload).value();
    EXPECT_EQ(response.payload.contains("secret row"), !GetParam());
    ByteBuffer buffer;
    EXPECT_EQ(pair.codec->decode_message(1, response.payload, buffer), "secret row");
    // A reflected request is no response.
    const Bytes reflected = Bytes(request).substr(protocol::kFragmentHeaderSize);
    EXPECT_EQ(pair.codec->decode_message(1, reflected, buffer).has_value(), !GetParam());
  });
}

TEST(EncryptedDatagramServerTest, ChangedRequestIsDroppedAndUsesNoSequenceNumber) {
  run_in_simulation([]() -> Task<> {
    ChannelPair& pair = *new ChannelPair(/*is_encrypted=*/true);
    const std::string request = co_await pair.encode_request(1, "request");
    for (size_t index = 0; index < request.size(); ++index) {
      std::string changed = request;
      changed[index] ^= 0x40;
      co_await pair.send_datagram(changed);
      co_await pair.send_datagram(request.substr(0, std::max<size_t>(index, 1)));
    }
    EXPECT_THAT(pair.bodies, IsEmpty());
    EXPECT_FALSE(pair.socket->take_datagram());
    co_await pair.send_datagram(request);
    EXPECT_THAT(pair.bodies, ElementsAre("request"));
  });
}

}  // namespace
}  // namespace widecore::server
