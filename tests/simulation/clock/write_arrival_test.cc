// Writes that wait inside a node before they are executed, sent over a CQL connection.
#include <gtest/gtest-spi.h>

#include "protocol/error.h"
#include "protocol/frame.h"
#include "protocol/handshake.h"
#include "protocol/request.h"
#include "runtime/socket.h"
#include "runtime/unix_time.h"
#include "simulation/fixtures/purge_fixture.h"

namespace widecore::replication {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Where a write waits while its client reads no responses.
enum class WaitLocation : uint8_t { admission_queue, process_buffer, kernel_buffer, client };

class WriteArrivalTest : public PurgeFixture {
 protected:
  // The node with one core.
  static constexpr size_t kCoordinator = 1;
  static constexpr int16_t kWriteStream = 1;
  static constexpr int16_t kOtherStream = 2;

  void SetUp() override {
    PurgeFixture::SetUp();
    run_on_client([&]() -> Task<> {
      socket_ = (co_await connect_to({cluster.get_machine(kCoordinator).get_address(),
                                      server::Configuration().cql_port}))
                    .value();
      protocol::append_startup_frame(socket_.get_output(), kWriteStream, {});
    });
    ASSERT_OK(receive_write_result());
    simulation.run_for(1min);
  }
  void TearDown() override {
    run_on_client([&] { socket_ = {}; });
  }

  template <typename Function>
  AwaitedResult<Function> run_on_client(Function function) {
    return simulation.run_task(cluster.get_client_machine(), function);
  }
  // Without `clock_error`, the request has no client timestamp.
  void send_query(std::string_view text, std::optional<Duration> clock_error,
                  int16_t stream = kWriteStream) {
    run_on_client([&] {
      protocol::QueryRequest request{text, {.consistency = ConsistencyLevel::quorum}};
      if (clock_error) {
        request.parameters.default_timestamp =
            get_wall_microseconds() + to_microseconds(*clock_error);
      }
      protocol::append_request_frame(socket_.get_output(), stream, request);
    });
  }
  void send_insert(std::string_view key, int ttl_seconds, std::optional<Duration> clock_error) {
    send_query(fmt::format("INSERT INTO ks.t (k, c, v) VALUES ('{}', 0, 'x') USING TTL {}", key,
                           ttl_seconds),
               clock_error);
  }
  // Discards the responses on other streams.
  Result<> receive_write_result() {
    return run_on_client([&]() -> Task<Result<>> {
      while (co_await socket_.wait_for_input(protocol::kFrameHeaderSize)) {
        const protocol::FrameHeader header = protocol::decode_frame_header(socket_.get_input());
        socket_.consume_input(protocol::kFrameHeaderSize);
        if (!co_await socket_.wait_for_input(header.body_size)) break;
        const Bytes body = socket_.get_input().substr(0, header.body_size);
        socket_.consume_input(body.size());
        if (header.stream != kWriteStream) continue;
        if (header.opcode != protocol::Opcode::error) co_return {};
        co_return std::unexpected(protocol::decode_error(body));
      }
      co_return std::unexpected(socket_.get_error());
    });
  }
  int select_ttl(std::string_view key) {
    const auto values =
        execute_query(0, fmt::format("SELECT to_json(ttl(v)) FROM t WHERE k = '{}'", key)).value();
    return values.empty() ? 0 : std::stoi(values[0]);
  }
  void pause_coordinator() { cluster.get_machine(kCoordinator).pause_process(); }
  void resume_coordinator() { cluster.get_machine(kCoordinator).resume_process(); }
  // Makes the next request wait in `location`, until the client reads.
  void block_connection(WaitLocation location) {
    write_to_all(
        fmt::format("INSERT INTO t (k, c, v) VALUES ('large', 0, '{}')", std::string(50_KiB, 'x')));
    // Reads of an unknown response size have their own request class, which a write can overtake.
    constexpr std::string_view kRead = "SELECT v FROM ks.t WHERE k = 'large'";
    send_query(kRead, 0s);
    ASSERT_OK(receive_write_result());
    for (int count = 0; count < 200; ++count) send_query(kRead, 0s, kOtherStream);
    if (location == WaitLocation::admission_queue) return;
    // After 1 s, the node resumes a connection whose output has partly moved into socket buffers.
    simulation.run_for(2500ms);
    if (location == WaitLocation::process_buffer) return;
    // The first count exceeds what the process reads ahead, and the second the TCP window too.
    for (int count = location == WaitLocation::kernel_buffer ? 20 : 100; count > 0; --count) {
      send_query("SELECT v FROM ks.t WHERE k = 'absent'" + std::string(10_KiB, ' '), 0s,
                 kOtherStream);
      simulation.run_for(10ms);
    }
  }

  Socket socket_;
};

class BlockedWriteTest : public WriteArrivalTest,
                         public testing::WithParamInterface<WaitLocation> {};

TEST_P(BlockedWriteTest, TtlCountsFromTheArrival) {
  block_connection(GetParam());
  // This client's timestamp is unrelated to the arrival time.
  send_insert("a", 100, -1h);
  simulation.run_for(20s);
  ASSERT_THAT(select_values("a"), IsEmpty()) << "the write did not wait";
  ASSERT_OK(receive_write_result());
  EXPECT_NEAR(select_ttl("a"), 80, 1);
}

TEST_P(BlockedWriteTest, AssignedTimestampLosesToALaterWrite) {
  block_connection(GetParam());
  send_insert("a", 0, std::nullopt);
  simulation.run_for(5s);
  ASSERT_OK(execute_query(kCoordinator, "UPDATE t SET v = 'later' WHERE k = 'a' AND c = 0"));
  ASSERT_OK(receive_write_result());
  EXPECT_THAT(select_values("a"), ElementsAre("later"));
}

TEST_P(BlockedWriteTest, AssignedTimestampsFollowEarlierWritesAndEachOther) {
  block_connection(GetParam());
  // After any delay, the writes would not reach the admission queue.
  if (GetParam() != WaitLocation::admission_queue) {
    simulation.run_for(5s);
    write_to_all("UPDATE t SET v = 'z' WHERE k = 'a' AND c = 0");
  }
  send_query("UPDATE ks.t SET v = 'y' WHERE k = 'a' AND c = 0", std::nullopt);
  send_query("UPDATE ks.t SET v = 'x' WHERE k = 'a' AND c = 0", std::nullopt);
  simulation.run_for(5s);
  ASSERT_OK(receive_write_result());
  ASSERT_OK(receive_write_result());
  EXPECT_THAT(select_values("a"), ElementsAre("x"));
}

// The purge margin is 1 s, because a client that reads nothing is disconnected after a minute.
class BlockedWritePurgeTest : public BlockedWriteTest {
 protected:
  BlockedWritePurgeTest() { settings.has_fast_purging = true; }
};

TEST_P(BlockedWritePurgeTest, WriteDoesNotOutliveAPurgedTombstone) {
  block_connection(GetParam());
  send_insert("a", 0, 0s);
  simulation.run_for(1s);
  ASSERT_THAT(select_values("a"), IsEmpty()) << "the write did not wait";
  write_to_all("DELETE FROM t WHERE k = 'a'");
  flush_node(0);
  simulation.run_for(20s);
  ASSERT_OK(run_round("a"));
  compact_all_nodes();
  ASSERT_TRUE(is_purged(0, "a"));
  EXPECT_FALSE(receive_write_result());
  EXPECT_THAT(select_values("a"), IsEmpty());
}

constexpr WaitLocation kLocations[] = {WaitLocation::admission_queue, WaitLocation::process_buffer,
                                       WaitLocation::kernel_buffer};
INSTANTIATE_TEST_SUITE_P(Locations, BlockedWriteTest, testing::ValuesIn(kLocations));
INSTANTIATE_TEST_SUITE_P(Locations, BlockedWritePurgeTest, testing::ValuesIn(kLocations));

TEST_F(WriteArrivalTest, ExpiringWriteThatAFullWindowDelayedIsRefused) {
  send_insert("before", 0, 0s);
  ASSERT_OK(receive_write_result());
  block_connection(WaitLocation::client);
  send_insert("a", 100, 0s);
  send_insert("permanent", 0, 0s);
  simulation.run_for(20s);
  EXPECT_EQ(get_error_code(receive_write_result()), ErrorCode::overloaded);
  ASSERT_OK(receive_write_result());
  EXPECT_THAT(select_values("a"), IsEmpty());
}

TEST_F(WriteArrivalTest, ExpiringWriteWithoutATimestampThatAFullWindowDelayedIsRefused) {
  block_connection(WaitLocation::client);
  send_insert("a", 100, std::nullopt);
  simulation.run_for(20s);
  EXPECT_EQ(get_error_code(receive_write_result()), ErrorCode::overloaded);
  EXPECT_THAT(select_values("a"), IsEmpty());
  simulation.run_for(3s);
  send_insert("a", 100, std::nullopt);
  EXPECT_OK(receive_write_result());
}

TEST_F(WriteArrivalTest, WriteWithoutATimestampBehindTheFullWindowOfAPausedNodeIsRefused) {
  for (const Duration pause : std::initializer_list<Duration>{20s, 1500ms}) {
    pause_coordinator();
    for (int count = 0; count < 100; ++count) {
      send_query("SELECT v FROM ks.t WHERE k = 'absent'" + std::string(10_KiB, ' '), 0s,
                 kOtherStream);
    }
    send_query("INSERT INTO ks.t (k, c, v) VALUES ('a', 0, 'x') USING TIMEOUT 2s", std::nullopt);
    simulation.run_for(pause);
    resume_coordinator();
    EXPECT_EQ(receive_write_result().has_value(), pause < 2s);
    simulation.run_for(5s);
    EXPECT_EQ(select_values("a").empty(), pause > 2s);
  }
}

// A known issue: the node cannot distinguish it from a write that waited in the client's kernel.
TEST_F(WriteArrivalTest, KnownIssueNewWriteWithoutATimestampIsRefusedAfterAStall) {
  block_connection(WaitLocation::client);
  send_query("SELECT v FROM ks.t WHERE k = 'absent'", std::nullopt);
  simulation.run_for(20s);
  ASSERT_OK(receive_write_result());
  send_insert("a", 100, std::nullopt);
  const bool is_applied = receive_write_result().has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_applied), "is_applied");
}

TEST_F(WriteArrivalTest, ExpiringWriteOfASlowClockBehindTheFullWindowOfAPausedNodeIsRefused) {
  send_insert("before", 0, -30s);
  ASSERT_OK(receive_write_result());
  pause_coordinator();
  for (int count = 0; count < 100; ++count) {
    send_query("SELECT v FROM ks.t WHERE k = 'absent'" + std::string(10_KiB, ' '), 0s,
               kOtherStream);
  }
  send_insert("a", 100, -30s);
  simulation.run_for(20s);
  resume_coordinator();
  EXPECT_EQ(get_error_code(receive_write_result()), ErrorCode::overloaded);
  EXPECT_THAT(select_values("a"), IsEmpty());
}

TEST_F(WriteArrivalTest, ExpiringWriteThatAFullWindowDelayedWithinItsTimeoutIsApplied) {
  send_insert("before", 0, 0s);
  ASSERT_OK(receive_write_result());
  block_connection(WaitLocation::client);
  send_query("INSERT INTO ks.t (k, c, v) VALUES ('a', 0, 'x') USING TTL 100 AND TIMEOUT 5s", 0s);
  simulation.run_for(2s);
  ASSERT_OK(receive_write_result());
  EXPECT_NEAR(select_ttl("a"), 100, 1);
}

// The long statement is compiled on the auxiliary thread, so the short one is executed first.
TEST_F(WriteArrivalTest, PipelinedWritesWithoutTimestampsKeepTheirOrder) {
  for (const size_t padding_size : {5_KiB, 20_KiB}) {
    run_on_client([&] {
      for (const std::string& text :
           {"UPDATE ks.t SET v = 'long' WHERE k = 'a' AND c = 0" + std::string(padding_size, ' '),
            std::string("UPDATE ks.t SET v = 'later' WHERE k = 'a' AND c = 0")}) {
        protocol::append_request_frame(
            socket_.get_output(), kWriteStream,
            protocol::QueryRequest{text, {.consistency = ConsistencyLevel::quorum}});
      }
    });
    ASSERT_OK(receive_write_result());
    ASSERT_OK(receive_write_result());
    EXPECT_THAT(select_values("a"), ElementsAre("later")) << padding_size;
  }
}

TEST_F(WriteArrivalTest, PipelinedListAppendsKeepTheirOrder) {
  write_to_all("CREATE TABLE lists (k int PRIMARY KEY, l list<int>)");
  for (const bool has_client_timestamps : {false, true}) {
    const std::string row = fmt::format(" WHERE k = {:d}", has_client_timestamps);
    const auto format_append = [&](int element) {
      return fmt::format("UPDATE ks.lists SET l = l + [{}]{}", element, row);
    };
    const std::string texts[] = {
        fmt::format("BEGIN BATCH {}; {}; {} APPLY BATCH{}", format_append(1), format_append(2),
                    format_append(3), std::string(5_KiB, ' ')),
        format_append(4) + std::string(20_KiB, ' '), format_append(5)};
    run_on_client([&] {
      Timestamp timestamp = get_wall_microseconds();
      for (const std::string& text : texts) {
        protocol::QueryRequest request{text, {.consistency = ConsistencyLevel::quorum}};
        if (has_client_timestamps) request.parameters.default_timestamp = timestamp++;
        protocol::append_request_frame(socket_.get_output(), kWriteStream, request);
      }
    });
    for (size_t index = 0; index < std::size(texts); ++index) ASSERT_OK(receive_write_result());
    const auto values =
        execute_query(0, "SELECT to_json(l) FROM lists" + row, ConsistencyLevel::all);
    ASSERT_OK(values);
    EXPECT_THAT(*values, ElementsAre("[1, 2, 3, 4, 5]")) << row;
  }
}

// The two writes are concurrent, because the first is not acknowledged before the second is sent.
TEST_F(WriteArrivalTest, WriteWithoutATimestampBehindAFullWindowGetsOneBeforeItsAcknowledgement) {
  block_connection(WaitLocation::client);
  send_insert("a", 0, std::nullopt);
  simulation.run_for(5s);
  write_to_all("UPDATE t SET v = 'later' WHERE k = 'a' AND c = 0");
  ASSERT_OK(receive_write_result());
  EXPECT_THAT(select_values("a"), ElementsAre("x"));
  write_to_all("UPDATE t SET v = 'last' WHERE k = 'a' AND c = 0");
  EXPECT_THAT(select_values("a"), ElementsAre("last"));
}

TEST_F(WriteArrivalTest, WriteThatWaitedInAPauseCountsItsTtlFromItsArrival) {
  pause_coordinator();
  send_insert("a", 100, std::nullopt);
  simulation.run_for(20s);
  resume_coordinator();
  std::ignore = receive_write_result();
  simulation.run_for(2s);
  EXPECT_NEAR(select_ttl("a"), 78, 1);
}

TEST_F(WriteArrivalTest, OnlyTheLastExpiringWriteOfAPauseHasAKnownArrivalTime) {
  send_insert("before", 0, 0s);
  ASSERT_OK(receive_write_result());
  pause_coordinator();
  for (const char* key : {"a", "b"}) {
    simulation.run_for(10s);
    send_insert(key, 100, 0s);
  }
  simulation.run_for(10s);
  resume_coordinator();
  simulation.run_for(2s);
  EXPECT_EQ(get_error_code(receive_write_result()), ErrorCode::overloaded);
  EXPECT_THAT(select_values("a"), IsEmpty());
  EXPECT_NEAR(select_ttl("b"), 88, 1);
}

// The node gets the same bytes from a client whose write TCP has retransmitted since that time.
TEST_F(WriteArrivalTest, BackdatedWriteOfASynchronizedClientAfterAPauseLosesNoTtl) {
  send_insert("before", 0, 0s);
  ASSERT_OK(receive_write_result());
  pause_coordinator();
  simulation.run_for(20s);
  resume_coordinator();
  simulation.run_for(100ms);
  send_insert("a", 100, -15s);
  EXPECT_EQ(get_error_code(receive_write_result()), ErrorCode::overloaded);
  EXPECT_THAT(select_values("a"), IsEmpty());
  // This one is within the tolerance, but in an earlier second than its arrival.
  while (run_on_client(get_wall_microseconds) % 1'000'000 > 100'000) simulation.run_for(50ms);
  send_insert("b", 100, -900ms);
  ASSERT_OK(receive_write_result());
  EXPECT_EQ(select_ttl("b"), 100);
}

TEST_F(WriteArrivalTest, WriteWithAnUnknownArrivalTimeIsRefusedIfThatTimeMatters) {
  pause_coordinator();
  simulation.run_for(10s);
  send_insert("assigned", 0, std::nullopt);
  send_insert("expiring", 100, -1h);
  send_insert("permanent", 0, -1h);
  simulation.run_for(10s);
  resume_coordinator();
  EXPECT_EQ(get_error_code(receive_write_result()), ErrorCode::overloaded);
  EXPECT_EQ(get_error_code(receive_write_result()), ErrorCode::overloaded);
  simulation.run_for(2s);
  EXPECT_THAT(select_values("assigned"), IsEmpty());
  EXPECT_THAT(select_values("expiring"), IsEmpty());
  EXPECT_THAT(select_values("permanent"), ElementsAre("x"));
}

TEST_F(WriteArrivalTest, FirstWriteOfASlowClientAfterAPauseLosesNoTtl) {
  pause_coordinator();
  simulation.run_for(20s);
  resume_coordinator();
  simulation.run_for(1s);
  // It may also be a copy that TCP has retransmitted since the start of the pause.
  send_insert("a", 100, -15s);
  EXPECT_EQ(get_error_code(receive_write_result()), ErrorCode::overloaded);
  EXPECT_THAT(select_values("a"), IsEmpty());
  simulation.run_for(2s);
  send_insert("a", 100, -15s);
  ASSERT_OK(receive_write_result());
  EXPECT_NEAR(select_ttl("a"), 100, 1);
}

TEST_F(WriteArrivalTest, WriteWithoutAClientTimestampIsAcceptedJustAfterAPause) {
  pause_coordinator();
  simulation.run_for(20s);
  resume_coordinator();
  simulation.run_for(1s);
  send_insert("a", 100, std::nullopt);
  ASSERT_OK(receive_write_result());
  EXPECT_NEAR(select_ttl("a"), 100, 1);
}

}  // namespace
}  // namespace widecore::replication
