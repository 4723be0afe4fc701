#include "cli/bench/server_metrics.h"

#include "runtime/socket.h"
#include "unit/runtime/backend_test.h"

namespace widecore::cli::bench {
namespace {

class ServerMetricsTest : public BackendTest {};
INSTANTIATE_FOR_BOTH_BACKENDS(ServerMetricsTest);

Task<> serve_response(Listener& listener, std::string response) {
  CO_ASSERT_OK_AND_ASSIGN(auto connection, co_await listener.accept_connection());
  Socket socket(std::move(connection));
  CO_ASSERT_TRUE(co_await socket.wait_for_input());
  socket.get_output().append(response);
  EXPECT_TRUE(co_await socket.drain_output());
}

TEST_P(ServerMetricsTest, ParsesAllOfALargeResponse) {
  run_test([]() -> Task<> {
    constexpr int kCoreCount = 32;
    std::string response = "HTTP/1.1 200 OK\r\n\r\n";
    for (int core = 0; core < kCoreCount; ++core) {
      response += fmt::format("{}{{core=\"{}\"}} 1.5\n", kBusySecondsMetric, core);
    }
    while (response.size() < 4_MiB) response += "# HELP widecore_other_total Another metric.\n";
    response += "widecore_lsm_upper_bytes{core=\"31\"} 4096\n";

    CO_ASSERT_OK_AND_ASSIGN(Listener listener, listen_on({make_ipv4_address(127, 0, 0, 1), 0}));
    WaitGroup server;
    server.spawn(serve_response(listener, response));
    const std::vector nodes{listener.get_address()};
    const std::optional<ServerMetrics> metrics =
        co_await fetch_server_metrics(nodes, nodes[0].port);
    co_await server.wait();
    CO_ASSERT_TRUE(metrics.has_value());
    EXPECT_EQ(metrics->core_count, kCoreCount);
    EXPECT_EQ(metrics->busy_seconds, kCoreCount * 1.5);
    EXPECT_EQ(metrics->backlog_bytes, 4096);
  });
}

}  // namespace
}  // namespace widecore::cli::bench
