#include "security/tls_stream.h"

#include <openssl/evp.h>

#include "runtime/simulation.h"
#include "security/tls13_record_layer.h"
#include "support/coroutine_test.h"

namespace widecore::security {
namespace {

Socket make_encrypted_socket(Socket transport, bool is_server) {
  const std::string secret(32, 's');
  return make_tls_socket(
      std::move(transport),
      make_tls13_record_layer(EVP_aes_128_gcm(), EVP_sha256(), is_server, secret, secret));
}

// A lookup throttle waits until this sum is acknowledged.
TEST(TlsStreamTest, SentAndUnsentBytesNeverExceedTheFinalOffset) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine({.address = make_ipv4_address(10, 0, 0, 1)});
  simulation.run_task(machine, [&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(Listener listener, listen_on({machine.get_address(), 9042}));
    CO_ASSERT_OK_AND_ASSIGN(Socket transport, co_await connect_to(listener.get_address()));
    CO_ASSERT_OK_AND_ASSIGN(auto connection, co_await listener.accept_connection());
    Socket client = make_encrypted_socket(std::move(transport), /*is_server=*/false);
    Socket server = make_encrypted_socket(Socket(std::move(connection)), /*is_server=*/true);
    constexpr size_t kOutputBytes = 8_MiB;
    server.get_output().append(std::string(kOutputBytes, 'x'));
    uint64_t max_end_offset = 0;
    for (size_t received_bytes = 0; received_bytes < kOutputBytes; received_bytes += 16_KiB) {
      co_await sleep_for(1ms);
      max_end_offset =
          std::max(max_end_offset, server.get_sent_offset() + server.get_unsent_bytes());
      CO_ASSERT_TRUE(co_await client.wait_for_input(16_KiB));
      client.consume_input(16_KiB);
    }
    EXPECT_GE(max_end_offset, kOutputBytes);
    EXPECT_LE(max_end_offset, server.get_sent_offset());
  });
}

TEST(TlsStreamTest, InputEndsIfThePeerStallsInsideARecord) {
  run_in_simulation(
      []() -> Task<> {
        CO_ASSERT_OK_AND_ASSIGN(Listener listener,
                                listen_on({make_ipv4_address(10, 0, 0, 1), 9042}));
        for (const Bytes prefix : {Bytes("\x17"), Bytes("\x17\x03\x03\x01\x01x")}) {
          CO_ASSERT_OK_AND_ASSIGN(Socket client, co_await connect_to(listener.get_address()));
          CO_ASSERT_OK_AND_ASSIGN(auto connection, co_await listener.accept_connection());
          const Socket server =
              make_encrypted_socket(Socket(std::move(connection)), /*is_server=*/true);
          co_await sleep_for(100s);
          client.get_output().append(prefix);
          co_await sleep_for(59s);
          EXPECT_TRUE(server.is_open());
          co_await sleep_for(2s);
          EXPECT_FALSE(server.is_open());
        }
      },
      {.address = make_ipv4_address(10, 0, 0, 1)});
}

}  // namespace
}  // namespace widecore::security
