#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "client/result_set.h"
#include "cluster/cluster_service.h"
#include "cluster/schema/discard_history.h"
#include "protocol/error.h"
#include "protocol/handshake.h"
#include "runtime/unix_time.h"
#include "simulation/fixtures/cluster_fixture.h"
#include "simulation/framework/direct_request.h"
#include "support/coroutine_test.h"

// Schema and role statements without a client timestamp that a client repeats.
namespace widecore::simulation {
namespace {

using testing::HasSubstr;

constexpr std::string_view kCreateKeyspace =
    "CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}";
constexpr std::string_view kCreateTable = "CREATE TABLE ks.t (id int PRIMARY KEY, a int, b int)";

ByteBuffer make_query_frame(std::string_view text, std::optional<int64_t> timestamp = {}) {
  ByteBuffer frame;
  protocol::append_request_frame(
      frame, 0,
      protocol::QueryRequest{
          text, {.consistency = ConsistencyLevel::quorum, .default_timestamp = timestamp}});
  return frame;
}

// Returns whether the response is no error.
Task<bool> exchange_frame(Socket& socket, Bytes frame) {
  socket.get_output().append(frame);
  EXPECT_TRUE(co_await socket.wait_for_input(protocol::kFrameHeaderSize, kNoDeadline));
  const protocol::FrameHeader header = protocol::decode_frame_header(socket.get_input());
  const size_t frame_size = protocol::kFrameHeaderSize + header.body_size;
  EXPECT_TRUE(co_await socket.wait_for_input(frame_size, kNoDeadline));
  socket.consume_input(frame_size);
  co_return header.opcode != protocol::Opcode::error;
}

class RepeatedStatementTest : public testing::Test, protected ClusterFixture {
 protected:
  RepeatedStatementTest() : ClusterFixture(3) {}

  void SetUp() override {
    cluster.start_all_nodes();
    simulation.run_for(3s);
    execute_queries({kCreateKeyspace, kCreateTable});
  }

  // Uses a new connection to node 1.
  Result<ByteBuffer> execute_query(std::string_view text, std::optional<int64_t> timestamp = {}) {
    const auto send_request = [&] {
      return send_direct_request(cluster.get_machine(1).get_address(),
                                 make_query_frame(text, timestamp), 20s);
    };
    return simulation.run_task(client, send_request).message;
  }
  void execute_queries(std::initializer_list<std::string_view> texts) {
    for (const std::string_view text : texts) EXPECT_OK(execute_query(text)) << text;
  }
  // For a node, a statement that is sent on it later equals one that the network has delayed.
  void open_old_connection() {
    simulation.run_task(client, [&]() -> Task<> {
      // It is abandoned with the client process.
      old_connection_ = new Socket(
          (co_await connect_to({cluster.get_machine(0).get_address(), 9042}, {})).value());
      ByteBuffer frame;
      protocol::append_startup_frame(frame, 0, {});
      EXPECT_TRUE(co_await exchange_frame(*old_connection_, frame.view()));
    });
  }
  bool try_old_connection(std::string_view text, std::optional<int64_t> timestamp = {}) {
    const ByteBuffer frame = make_query_frame(text, timestamp);
    return simulation.run_task(client,
                               [&] { return exchange_frame(*old_connection_, frame.view()); });
  }
  // Sends all of `texts` before it waits for their responses.
  void pipeline_on_old_connection(std::initializer_list<std::string_view> texts) {
    ByteBuffer frames;
    int16_t stream = 0;
    for (const std::string_view text : texts)
      protocol::append_request_frame(frames, stream++, protocol::QueryRequest{text, {}});
    simulation.run_task(client, [&]() -> Task<> {
      for (size_t index = 0; index < texts.size(); ++index)
        co_await exchange_frame(*old_connection_, index == 0 ? frames.view() : Bytes());
    });
  }
  void expect_refusal_after(std::string_view text,
                            std::initializer_list<std::string_view> statements) {
    open_old_connection();
    execute_queries(statements);
    execute_queries({"INSERT INTO ks.t (id, a) VALUES (1, 2)"});
    EXPECT_FALSE(try_old_connection(text)) << text;
    Result<ByteBuffer> rows = execute_query("SELECT id FROM ks.t WHERE a = 2 ALLOW FILTERING");
    ASSERT_OK(rows);
    EXPECT_EQ(client::ResultSet::decode(std::move(*rows))->get_row_count(), 1U) << text;
  }

  int64_t read_client_clock() {
    return simulation.run_task(client,
                               []() -> Task<int64_t> { co_return get_wall_microseconds(); });
  }

 private:
  Socket* old_connection_ = nullptr;
};

TEST_F(RepeatedStatementTest, DelayedStatementDiscardsNoWriteAfterItsRepetition) {
  expect_refusal_after("TRUNCATE ks.t", {"TRUNCATE ks.t"});
  expect_refusal_after("TRUNCATE ks.t", {"DROP TABLE ks.t", kCreateTable});
  expect_refusal_after("DROP TABLE ks.t", {"DROP TABLE ks.t", kCreateTable});
  expect_refusal_after("DROP TABLE ks.t", {"DROP KEYSPACE ks", kCreateKeyspace, kCreateTable});
  expect_refusal_after("DROP KEYSPACE ks", {"DROP KEYSPACE ks", kCreateKeyspace, kCreateTable});
  expect_refusal_after("ALTER TABLE ks.t DROP a",
                       {"ALTER TABLE ks.t DROP a", "ALTER TABLE ks.t ADD a int"});
}

TEST_F(RepeatedStatementTest, RepetitionWithoutAnEffectCounts) {
  execute_queries({"DROP TABLE ks.t"});
  expect_refusal_after("DROP TABLE IF EXISTS ks.t", {"DROP TABLE IF EXISTS ks.t", kCreateTable});
}

TEST_F(RepeatedStatementTest, EvictedRepetitionCounts) {
  open_old_connection();
  execute_queries({"TRUNCATE ks.t"});
  for (size_t index = 0; index < cluster::DiscardHistory::kMaxEntryCount; ++index) {
    ASSERT_OK(execute_query(fmt::format("DROP TABLE IF EXISTS ks.t{}", index)));
  }
  EXPECT_FALSE(try_old_connection("TRUNCATE ks.t"));
  execute_queries({"TRUNCATE ks.t"});
}

TEST_F(RepeatedStatementTest, OtherStatementsRefuseNothing) {
  execute_queries({"TRUNCATE ks.t"});
  open_old_connection();
  execute_queries(
      {"CREATE TABLE ks.u (id int PRIMARY KEY)", "TRUNCATE ks.u", "ALTER TABLE ks.t DROP b"});
  for (const std::string_view text : {"TRUNCATE ks.t", "TRUNCATE ks.t", "ALTER TABLE ks.t DROP a",
                                      "DROP TABLE ks.u", "DROP KEYSPACE ks"}) {
    EXPECT_TRUE(try_old_connection(text)) << text;
  }
}

TEST_F(RepeatedStatementTest, DelayedAliasChangeUndoesNoSwitch) {
  execute_queries(
      {"CREATE TABLE ks.u (id int PRIMARY KEY, a int, b int)", "CREATE ALIAS ks.v FOR t"});
  open_old_connection();
  execute_queries({"ALTER ALIAS ks.v FOR t ALSO WRITE u"});
  EXPECT_TRUE(try_old_connection("ALTER ALIAS ks.v FOR u ALSO WRITE t"));
  EXPECT_FALSE(try_old_connection("ALTER ALIAS ks.v FOR t ALSO WRITE u"));
}

TEST(DiscardTimelineTest, StatementIsDelayedByAtMostAnHour) {
  const MonotonicTime start_time(10h);
  cluster::DiscardTimeline timeline;
  timeline.record_epoch(MetadataEpoch(3), start_time);
  timeline.record_epoch(MetadataEpoch(7), start_time + 10min);
  EXPECT_EQ(timeline.find_epoch_before_send(start_time + 69min, 69min), MetadataEpoch(3));
  EXPECT_EQ(timeline.find_epoch_before_send(start_time + 71min, 71min), MetadataEpoch(7));
}

TEST_F(RepeatedStatementTest, DelayedRoleStatementUndoesNoRevocation) {
  execute_queries({"CREATE ROLE r"});
  for (const auto& [text, revocation] : std::vector<std::pair<std::string_view, std::string_view>>{
           {"GRANT SELECT ON KEYSPACE ks TO r", "REVOKE ALL ON KEYSPACE ks FROM r"},
           {"ALTER ROLE r WITH PASSWORD = 'old'", "ALTER ROLE r WITH PASSWORD = 'new'"},
           {"ALTER ROLE r WITH SUPERUSER = true", "ALTER ROLE r WITH SUPERUSER = false"},
           {"ALTER ROLE r WITH LOGIN = true", "ALTER ROLE r WITH LOGIN = false"},
           {"CREATE ROLE r WITH LOGIN = true", "DROP ROLE r"}}) {
    open_old_connection();
    const int64_t send_time = read_client_clock();
    simulation.run_for(1s);
    execute_queries({revocation});
    EXPECT_FALSE(try_old_connection(text)) << text;
    EXPECT_FALSE(try_old_connection(text, send_time)) << text;
    simulation.run_for(1s);
    EXPECT_TRUE(try_old_connection(text, read_client_clock())) << text;
  }
}

TEST_F(RepeatedStatementTest, StatementWithATimestampYieldsToARepetitionWithoutOne) {
  open_old_connection();
  const int64_t send_time = read_client_clock();
  execute_queries({"TRUNCATE ks.t"});
  EXPECT_FALSE(try_old_connection("TRUNCATE ks.t", send_time));
}

TEST_F(RepeatedStatementTest, DelayedSettingUndoesNoLaterOne) {
  for (const auto& [text, later_text] : std::vector<std::pair<std::string_view, std::string_view>>{
           {"ALTER TABLE ks.t WITH default_time_to_live = 3",
            "ALTER TABLE ks.t WITH default_time_to_live = 0"},
           {"ALTER KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', "
            "'replication_factor': 2}",
            "ALTER KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', "
            "'replication_factor': 3}"}}) {
    const int64_t later_time = read_client_clock() + 1;
    open_old_connection();
    EXPECT_OK(execute_query(later_text, later_time));
    EXPECT_FALSE(try_old_connection(text)) << text;
    EXPECT_FALSE(try_old_connection(text, 1234)) << text;
    EXPECT_FALSE(try_old_connection(text, later_time - 1)) << text;
    EXPECT_TRUE(try_old_connection(text, later_time + 1)) << text;
  }
}

TEST_F(RepeatedStatementTest, RoleStatementYieldsToALaterOneOfItsConnection) {
  execute_queries({"CREATE ROLE r"});
  open_old_connection();
  const int64_t send_time = read_client_clock();
  EXPECT_TRUE(try_old_connection("ALTER ROLE r WITH LOGIN = false", send_time + 1));
  EXPECT_FALSE(try_old_connection("ALTER ROLE r WITH LOGIN = true", send_time));
  EXPECT_TRUE(try_old_connection("ALTER ROLE r WITH LOGIN = true", send_time + 2));
}

// The first statement waits for the hash of its password.
TEST_F(RepeatedStatementTest, PipelinedRoleStatementWithoutATimestampUndoesNoLaterRevocation) {
  execute_queries({"CREATE ROLE r"});
  open_old_connection();
  const auto can_login = [&] {
    simulation.run_for(1s);
    return cluster.get_first_core(0)
        .cluster->get_metadata()
        ->get_schema()
        .find_role("r")
        ->can_login;
  };
  pipeline_on_old_connection(
      {"ALTER ROLE r WITH PASSWORD = 'p' AND LOGIN = true", "ALTER ROLE r WITH LOGIN = false"});
  EXPECT_FALSE(can_login());
  pipeline_on_old_connection(
      {"ALTER ROLE r WITH LOGIN = false", "ALTER ROLE r WITH PASSWORD = 'q' AND LOGIN = true"});
  EXPECT_TRUE(can_login());
}

TEST_F(RepeatedStatementTest, DelayedRevocationUndoesNoLaterGrant) {
  for (const auto& [text, grant] : std::vector<std::pair<std::string_view, std::string_view>>{
           {"DROP ROLE r", "CREATE ROLE r"},
           {"ALTER ROLE s WITH LOGIN = false", "CREATE ROLE s WITH LOGIN = true"},
           {"REVOKE SELECT ON KEYSPACE ks FROM s", "GRANT SELECT ON KEYSPACE ks TO s"},
           {"ALTER ROLE s WITH SUPERUSER = false", "ALTER ROLE s WITH SUPERUSER = true"},
           {"ALTER ROLE s WITH LOGIN = false", "ALTER ROLE s WITH LOGIN = true"}}) {
    open_old_connection();
    simulation.run_for(10ms);
    const int64_t send_time = read_client_clock();
    simulation.run_for(1s);
    execute_queries({grant});
    EXPECT_FALSE(try_old_connection(text, send_time)) << text;
    EXPECT_TRUE(try_old_connection(text, read_client_clock())) << text;
  }
}

TEST_F(RepeatedStatementTest, WrongClockBlocksNoRevocationOfANewConnection) {
  constexpr std::string_view kGrant = "GRANT SELECT ON KEYSPACE ks TO r";
  constexpr std::string_view kRevocation = "REVOKE SELECT ON KEYSPACE ks FROM r";
  execute_queries({"CREATE ROLE r"});
  open_old_connection();
  simulation.run_for(1min);
  EXPECT_OK(execute_query(kGrant, read_client_clock() + 10'000'000));
  EXPECT_TRUE(try_old_connection(kRevocation, read_client_clock()));
  execute_queries({kGrant});
  EXPECT_OK(execute_query(kRevocation, read_client_clock() - 10'000'000));
  execute_queries({kGrant});
  EXPECT_TRUE(try_old_connection(kRevocation));
}

// A known issue: its bytes and its arrival equal those of a new statement from a correct clock.
TEST_F(RepeatedStatementTest, KnownIssueDelayedGrantFromAFastClockUndoesARevocation) {
  execute_queries({"CREATE ROLE r"});
  open_old_connection();
  const int64_t fast_send_time = read_client_clock() + 2'000'000;
  simulation.run_for(1s);
  execute_queries({"REVOKE SELECT ON KEYSPACE ks FROM r"});
  simulation.run_for(1s);
  const bool is_applied = try_old_connection("GRANT SELECT ON KEYSPACE ks TO r", fast_send_time);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_applied), "is_applied");
}

// A known issue: it equals a new revocation, which must take effect.
TEST_F(RepeatedStatementTest, KnownIssueDelayedRevocationWithoutATimestampUndoesAGrant) {
  execute_queries({"CREATE ROLE r"});
  open_old_connection();
  execute_queries({"GRANT SELECT ON KEYSPACE ks TO r"});
  const bool is_applied = try_old_connection("REVOKE SELECT ON KEYSPACE ks FROM r");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_applied), "is_applied");
}

TEST_F(RepeatedStatementTest, DelayedCreationYieldsToTheDropOfAnAbsentRole) {
  open_old_connection();
  execute_queries({"DROP ROLE IF EXISTS r"});
  EXPECT_FALSE(try_old_connection("CREATE ROLE r"));
}

TEST_F(RepeatedStatementTest, RevocationRefusesOnlyWhatWouldUndoIt) {
  execute_queries({"CREATE ROLE r", "CREATE ROLE s", "REVOKE SELECT ON ks.t FROM r"});
  open_old_connection();
  execute_queries({"REVOKE SELECT ON KEYSPACE ks FROM r", "ALTER ROLE r WITH LOGIN = false"});
  for (const std::string_view text :
       {"GRANT SELECT ON ks.t TO r", "GRANT SELECT ON KEYSPACE ks TO s",
        "REVOKE SELECT ON KEYSPACE ks FROM r", "ALTER ROLE r WITH LOGIN = false",
        "ALTER ROLE r WITH PASSWORD = 'p'", "DROP ROLE s", "CREATE ROLE s"}) {
    EXPECT_TRUE(try_old_connection(text)) << text;
  }
  execute_queries({"GRANT SELECT ON KEYSPACE ks TO r"});
}

TEST_F(RepeatedStatementTest, RevocationSucceedsOnlyOnceEveryNodeHasIt) {
  execute_queries({"CREATE ROLE r WITH PASSWORD = 'old' AND LOGIN = true AND SUPERUSER = true"});
  cluster.isolate_node(0);
  simulation.run_for(10s);
  execute_queries({"GRANT SELECT ON KEYSPACE ks TO r", "ALTER ROLE r WITH LOGIN = true"});
  for (const std::string_view text :
       {"REVOKE SELECT ON KEYSPACE ks FROM r", "ALTER ROLE r WITH SUPERUSER = false",
        "ALTER ROLE r WITH PASSWORD = 'new'", "ALTER ROLE r WITH LOGIN = false", "DROP ROLE r",
        "DROP ROLE r", "DROP ROLE IF EXISTS r"}) {
    const Result<ByteBuffer> reply = execute_query(text);
    ASSERT_FALSE(reply) << text;
    EXPECT_THAT(reply.error().message, HasSubstr("may still serve the role: 10.0.2.0")) << text;
  }
  cluster.end_isolations();
  execute_queries({"DROP ROLE IF EXISTS r"});
  EXPECT_EQ(cluster.get_first_core(0).cluster->get_metadata()->get_schema().find_role("r"),
            nullptr);
}

}  // namespace
}  // namespace widecore::simulation
