#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "client/result_set.h"
#include "cluster/cluster_service.h"
#include "cluster/metadata_log/metadata_state.h"
#include "cql/query_processor.h"
#include "protocol/error.h"
#include "protocol/handshake.h"
#include "runtime/unix_time.h"
#include "server/admin/health.h"
#include "simulation/fixtures/cluster_fixture.h"
#include "simulation/framework/direct_request.h"
#include "support/coroutine_test.h"
#include "support/field_rename.h"

// Requests through node 0, which misses a schema change.
namespace widecore::simulation {
namespace {

constexpr std::string_view kCreateTable =
    "CREATE TABLE simulation.t (id int PRIMARY KEY, kept int, value int)";
constexpr std::string_view kInsertRow =
    "INSERT INTO simulation.t (id, kept, value) VALUES (1, 2, 3)";
constexpr std::string_view kSelectRow =
    "SELECT id FROM simulation.t WHERE id = 1 AND kept = 2 AND value = 3 ALLOW FILTERING";
constexpr std::string_view kSetDefaultTtl =
    "ALTER TABLE simulation.t WITH default_time_to_live = 5";
constexpr std::string_view kResetDefaultTtl =
    "ALTER TABLE simulation.t WITH default_time_to_live = 0";
// The protocol has timeouts only for reads and writes.
constexpr ErrorCode kAlterTimeoutCode = ErrorCode::internal;

template <typename Request>
ByteBuffer make_frame(const Request& request) {
  ByteBuffer frame;
  protocol::append_request_frame(frame, 0, request);
  return frame;
}

ByteBuffer make_query_frame(std::string_view text,
                            ConsistencyLevel consistency = ConsistencyLevel::quorum) {
  return make_frame(protocol::QueryRequest{text, {.consistency = consistency}});
}

// `pattern` has a placeholder for the index of the frame.
std::vector<ByteBuffer> make_query_frames(std::string_view pattern, size_t frame_count) {
  std::vector<ByteBuffer> frames(frame_count);
  for (size_t index = 0; index < frame_count; ++index) {
    frames[index] = make_query_frame(fmt::format(fmt::runtime(pattern), index));
  }
  return frames;
}

bool needs_all_replicas(std::string_view change) {
  return change.contains("default_time_to_live") || change.contains("RENAME") ||
         change.contains("DROP ROLE");
}

size_t count_failures(std::span<const DirectReply> replies) {
  return std::ranges::count_if(replies, [](const DirectReply& reply) { return !reply.message; });
}

class MissedRemovalTest : public testing::Test, protected ClusterFixture {
 protected:
  explicit MissedRemovalTest(int node_count = 3) : ClusterFixture(node_count) {}

  void SetUp() override {
    cluster.start_all_nodes();
    simulation.run_for(3s);
    ASSERT_OK(simulation.run_task(client, [&] { return workload.set_up(cluster.list_hosts()); }));
    ASSERT_OK(execute_query(1, kCreateTable));
    ASSERT_OK(execute_query(0, "INSERT INTO simulation.t (id) VALUES (0)", ConsistencyLevel::one));
  }

  Task<DirectReply> send_query(size_t node, std::string_view text, ConsistencyLevel consistency) {
    return send_direct_request(cluster.get_machine(node).get_address(),
                               make_query_frame(text, consistency), 20s);
  }
  // Pipelines `frames` on one connection to node 0.
  Task<std::vector<DirectReply>> send_frames(std::vector<ByteBuffer> frames) {
    return send_direct_requests(cluster.get_machine(0).get_address(), std::move(frames), 20s);
  }
  std::vector<DirectReply> execute_frames(std::vector<ByteBuffer> frames) {
    return simulation.run_task(client, [&] { return send_frames(std::move(frames)); });
  }
  Result<ByteBuffer> execute_query(size_t node, std::string_view text,
                                   ConsistencyLevel consistency = ConsistencyLevel::quorum) {
    if (is_field_rename(text)) {
      RETURN_IF_ERROR(simulation.run_task(cluster.get_machine(node), [&] {
        return propose_field_rename(*cluster.get_first_core(node).cluster, text, "simulation");
      }));
      return ByteBuffer();
    }
    return simulation.run_task(client, [&] { return send_query(node, text, consistency); }).message;
  }

  // Node 0 gets the next request before any packet of its peers, and its disk is faster than they.
  void change_schema_during_pause(std::span<const std::string_view> changes) {
    cluster.get_machine(0).pause_process();
    cluster.isolate_node(0);
    // A change that needs all replicas is committed only before node 0 is marked down.
    if (needs_all_replicas(changes[0])) {
      EXPECT_EQ(get_error_code(execute_query(1, changes[0])),
                is_field_rename(changes[0]) ? ErrorCode::timeout : kAlterTimeoutCode);
      changes = changes.subspan(1);
    }
    simulation.run_for(10s);
    for (const std::string_view change : changes) EXPECT_OK(execute_query(1, change));
    for (const size_t peer : {1, 2}) {
      simulation.set_link_delay(cluster.get_machine(0), cluster.get_machine(peer), 5ms);
    }
    cluster.reset_internode_connections(0);
    cluster.end_isolations();
    cluster.get_machine(0).resume_process();
  }
  Result<ByteBuffer> write_after_pause(std::span<const std::string_view> changes,
                                       ConsistencyLevel consistency) {
    change_schema_during_pause(changes);
    return execute_query(0, kInsertRow, consistency);
  }

  size_t count_rows_after_healing(std::string_view query) {
    cluster.end_isolations();
    simulation.run_for(10s);
    return count_rows(1, query, ConsistencyLevel::all);
  }
  size_t count_rows(size_t node, std::string_view query,
                    ConsistencyLevel consistency = ConsistencyLevel::quorum) {
    return client::ResultSet::decode(execute_query(node, query, consistency).value())
        ->get_row_count();
  }

  // Node 0 would acknowledge writes to the dropped table or column after `creation`.
  void expect_creation_to_need_node_0(std::string_view drop, std::string_view creation,
                                      ConsistencyLevel consistency) {
    cluster.isolate_node(0);
    simulation.run_for(10s);
    ASSERT_OK(execute_query(1, drop));
    EXPECT_EQ(get_error_code(execute_query(1, creation)), ErrorCode::unavailable);
    cluster.end_isolations();
    bool is_created = false;
    for (int attempt = 0; attempt < 1000 && !is_created; ++attempt) {
      simulation.run_for(10ms);
      is_created = execute_query(1, creation).has_value();
    }
    ASSERT_TRUE(is_created);
    ASSERT_OK(execute_query(0, kInsertRow, consistency));
    EXPECT_EQ(count_rows_after_healing(kSelectRow), 1U);
  }
};

class MissedRemovalLevelTest : public MissedRemovalTest,
                               public testing::WithParamInterface<ConsistencyLevel> {};

INSTANTIATE_TEST_SUITE_P(Levels, MissedRemovalLevelTest,
                         testing::Values(ConsistencyLevel::any, ConsistencyLevel::one,
                                         ConsistencyLevel::local_one, ConsistencyLevel::two,
                                         ConsistencyLevel::quorum, ConsistencyLevel::all));

TEST_P(MissedRemovalLevelTest, WriteReachesARecreatedTable) {
  expect_creation_to_need_node_0("DROP TABLE simulation.t", kCreateTable, GetParam());
}

TEST_P(MissedRemovalLevelTest, WriteReachesAColumnThatWasAddedAgain) {
  expect_creation_to_need_node_0("ALTER TABLE simulation.t DROP value",
                                 "ALTER TABLE simulation.t ADD value int", GetParam());
}

TEST_P(MissedRemovalLevelTest, WriteDoesNotGetARemovedDefaultTtl) {
  ASSERT_OK(execute_query(1, kSetDefaultTtl));
  ASSERT_OK(write_after_pause({&kResetDefaultTtl, 1}, GetParam()));
  EXPECT_EQ(count_rows_after_healing(kSelectRow), 1U);
}

TEST_P(MissedRemovalLevelTest, WriteGetsANewDefaultTtl) {
  ASSERT_OK(write_after_pause({&kSetDefaultTtl, 1}, GetParam()));
  EXPECT_EQ(count_rows_after_healing(kSelectRow), 0U);
}

TEST_P(MissedRemovalLevelTest, WriteFollowsAFieldNameToAnotherField) {
  ASSERT_OK(execute_query(1, "CREATE TYPE simulation.u (score int, new_score int)"));
  ASSERT_OK(execute_query(1, "ALTER TABLE simulation.t ADD scores u"));
  ASSERT_OK(execute_query(0, "UPDATE simulation.t SET scores.score = 1 WHERE id = 1"));
  const std::string_view changes[] = {
      "ALTER TYPE simulation.u RENAME score TO old_score AND new_score TO score"};
  change_schema_during_pause(changes);
  ASSERT_OK(execute_query(0, "UPDATE simulation.t SET scores.score = 2 WHERE id = 1", GetParam()));
  simulation.run_for(10s);
  const auto result = client::ResultSet::decode(
      execute_query(1, "SELECT scores.old_score, scores.score FROM simulation.t WHERE id = 1")
          .value());
  EXPECT_EQ(client::decode_integer<int32_t>(result->get_row(0)[0]), 1);
  EXPECT_EQ(client::decode_integer<int32_t>(result->get_row(0)[1]), 2);
}

TEST_F(MissedRemovalTest, WriteFollowsExchangedClusteringColumns) {
  ASSERT_OK(
      execute_query(1, "CREATE TABLE simulation.r (k int, c int, d int, PRIMARY KEY (k, c, d))"));
  const std::string_view changes[] = {
      "ALTER TABLE simulation.r RENAME c TO e AND d TO c AND e TO d"};
  change_schema_during_pause(changes);
  ASSERT_OK(execute_query(0, "INSERT INTO simulation.r (k, c, d) VALUES (0, 1, 2)"));
  EXPECT_EQ(count_rows_after_healing("SELECT k FROM simulation.r"), 1U);
  EXPECT_EQ(count_rows(1, "SELECT k FROM simulation.r WHERE k = 0 AND c = 1 AND d = 2"), 1U);
}

TEST_F(MissedRemovalTest, ReadKnowsAnAddedField) {
  ASSERT_OK(execute_query(1, "CREATE TYPE simulation.u (a int)"));
  ASSERT_OK(execute_query(1, "ALTER TABLE simulation.t ADD items set<frozen<u>>"));
  const std::string_view changes[] = {
      "ALTER TYPE simulation.u ADD b int",
      "INSERT INTO simulation.t (id, items) VALUES (1, {{a: 1, b: 2}})"};
  change_schema_during_pause(changes);
  const auto result = client::ResultSet::decode(
      execute_query(0, "SELECT toJson(items) FROM simulation.t WHERE id = 1").value());
  EXPECT_EQ(result->get_row(0)[0].get_bytes(), R"([{"a": 1, "b": 2}])");
}

TEST_F(MissedRemovalTest, JsonInsertClearsAnAddedColumn) {
  const std::string_view changes[] = {"ALTER TABLE simulation.t ADD added int",
                                      "INSERT INTO simulation.t (id, added) VALUES (1, 1)"};
  change_schema_during_pause(changes);
  ASSERT_OK(execute_query(0, R"(INSERT INTO simulation.t JSON '{"id": 1}')"));
  EXPECT_EQ(count_rows_after_healing("SELECT id FROM simulation.t WHERE added = 1 ALLOW FILTERING"),
            0U);
}

TEST_F(MissedRemovalTest, BatchesDoNotGetARemovedDefaultTtl) {
  for (const std::string_view kind : {"", "UNLOGGED"}) {
    ASSERT_OK(execute_query(1, kSetDefaultTtl));
    change_schema_during_pause({&kResetDefaultTtl, 1});
    ASSERT_OK(execute_query(0, fmt::format("BEGIN {} BATCH {}; INSERT INTO simulation.t (id) "
                                           "VALUES (2) APPLY BATCH",
                                           kind, kInsertRow)));
    EXPECT_EQ(count_rows_after_healing("SELECT id FROM simulation.t WHERE id IN (1, 2)"), 2U);
  }
}

TEST_F(MissedRemovalTest, UnloggedBatchGetsANewDefaultTtlAndAppendsToAnUnchangedTableOnce) {
  ASSERT_OK(execute_query(1, "CREATE TABLE simulation.other (id int PRIMARY KEY, l list<int>)"));
  change_schema_during_pause({&kSetDefaultTtl, 1});
  ASSERT_OK(execute_query(
      0,
      fmt::format("BEGIN UNLOGGED BATCH {}; UPDATE simulation.other SET l = l + [7] WHERE id = 2 "
                  "APPLY BATCH",
                  kInsertRow)));
  EXPECT_EQ(count_rows(1, kSelectRow), 1U);
  EXPECT_EQ(count_rows_after_healing(kSelectRow), 0U);
  const auto result = client::ResultSet::decode(
      execute_query(1, "SELECT toJson(l) FROM simulation.other WHERE id = 2").value());
  EXPECT_EQ(result->get_row(0)[0].get_bytes(), "[7]");
}

class PreparedBatchAlterTest : public MissedRemovalTest {
 protected:
  static constexpr std::string_view kAppend =
      "UPDATE simulation.other SET l = l + [7] WHERE id = 2";

  void SetUp() override {
    MissedRemovalTest::SetUp();
    ASSERT_OK(execute_query(1, "CREATE TABLE simulation.other (id int PRIMARY KEY, l list<int>)"));
  }

  template <typename Request>
  Result<ByteBuffer> execute_request(const Request& request) {
    std::vector<ByteBuffer> frames;
    frames.push_back(make_frame(request));
    return std::move(execute_frames(std::move(frames))[0].message);
  }
  std::string prepare_statement(std::string_view text) {
    const ByteBuffer prepared = execute_request(protocol::PrepareRequest{text}).value();
    ByteReader reader(prepared);
    protocol::read_int(reader);
    return std::string(protocol::read_string(reader));
  }
  std::string prepare_batch(std::string_view insert) {
    return prepare_statement(
        fmt::format("BEGIN UNLOGGED BATCH {}; {} APPLY BATCH", insert, kAppend));
  }
  Result<ByteBuffer> execute_prepared(Bytes id) {
    return execute_request(protocol::ExecuteRequest{id, {.consistency = ConsistencyLevel::quorum}});
  }

  void expect_one_append() {
    const auto result = client::ResultSet::decode(
        execute_query(1, "SELECT toJson(l) FROM simulation.other WHERE id = 2").value());
    EXPECT_EQ(result->get_row(0)[0].get_bytes(), "[7]");
  }
  void expect_expiring_row() {
    EXPECT_EQ(count_rows(1, kSelectRow), 1U);
    EXPECT_EQ(count_rows_after_healing(kSelectRow), 0U);
  }
};

TEST_F(PreparedBatchAlterTest, BatchStatementGetsANewDefaultTtlAndAppendsOnce) {
  const std::string id = prepare_batch(kInsertRow);
  change_schema_during_pause({&kSetDefaultTtl, 1});
  ASSERT_OK(execute_prepared(id));
  expect_expiring_row();
  expect_one_append();
}

TEST_F(PreparedBatchAlterTest, BatchRequestGetsANewDefaultTtlAndAppendsOnce) {
  const std::string ids[] = {prepare_statement(kInsertRow), prepare_statement(kAppend)};
  protocol::BatchRequest batch;
  batch.type = protocol::BatchType::unlogged;
  batch.consistency = ConsistencyLevel::quorum;
  for (const std::string& id : ids) batch.entries.push_back({true, id, {}});
  change_schema_during_pause({&kSetDefaultTtl, 1});
  ASSERT_OK(execute_request(batch));
  expect_expiring_row();
  expect_one_append();
}

// A known issue: the remainder of the batch is invalid, and the applied part cannot be undone.
TEST_F(PreparedBatchAlterTest, KnownIssueBatchThatNamesARenamedColumnIsAppliedInPart) {
  const std::string id = prepare_batch(kInsertRow);
  const std::string_view changes[] = {"ALTER TABLE simulation.t RENAME id TO renamed"};
  change_schema_during_pause(changes);
  const auto error_code = get_error_code(execute_prepared(id));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(error_code, ErrorCode::replica_failure), "error_code");
  EXPECT_EQ(count_rows_after_healing("SELECT kept FROM simulation.t WHERE renamed = 1"), 0U);
  expect_one_append();
}

// Sends `frame`, and returns the message of its response.
Task<Result<ByteBuffer>> exchange_frame(Socket& socket, ByteBuffer frame) {
  const MonotonicTime deadline = get_monotonic_time() + 20s;
  protocol::append_frame_copy(socket.get_output(), 0, frame);
  if (!co_await socket.wait_for_input(protocol::kFrameHeaderSize, deadline)) {
    co_return make_error(ErrorCode::connection_failed, "no response");
  }
  const protocol::FrameHeader header = protocol::decode_frame_header(socket.get_input());
  const size_t frame_size = protocol::kFrameHeaderSize + header.body_size;
  if (!co_await socket.wait_for_input(frame_size, deadline)) {
    co_return make_error(ErrorCode::connection_failed, "no response");
  }
  const Bytes body = socket.get_input().substr(protocol::kFrameHeaderSize, header.body_size);
  ByteBuffer message(protocol::split_frame_body(header, body).value().message);
  socket.consume_input(frame_size);
  if (header.opcode != protocol::Opcode::error) co_return message;
  co_return std::unexpected(protocol::decode_error(message));
}

// A known issue: MarkerRefresh answers Unprepared to the remainder of the batch.
TEST_F(PreparedBatchAlterTest, KnownIssueNodejsBatchWithAnAlteredTypeIsAppliedInPart) {
  for (const std::string_view text :
       {"CREATE TYPE simulation.u (x int)", "ALTER TABLE simulation.t ADD v frozen<u>",
        "ALTER TYPE simulation.u ADD y int"}) {
    ASSERT_OK(execute_query(0, text));
  }
  std::optional<Socket> socket;
  simulation.run_task(client, [&]() -> Task<> {
    socket.emplace((co_await connect_to({cluster.get_machine(0).get_address(), 9042}, {})).value());
  });
  const auto send_frame = [&](ByteBuffer frame) {
    return simulation.run_task(client, [&] { return exchange_frame(*socket, std::move(frame)); });
  };
  ByteBuffer startup;
  protocol::append_startup_frame(startup, 0, {.driver_name = "Apache Cassandra Node.js Driver"});
  EXPECT_OK(send_frame(std::move(startup)));
  const auto send_prepare = [&](std::string_view text) {
    const ByteBuffer prepared = send_frame(make_frame(protocol::PrepareRequest{text})).value();
    ByteReader reader(prepared);
    protocol::read_int(reader);
    return std::string(protocol::read_string(reader));
  };
  constexpr std::string_view kInsert = "INSERT INTO simulation.t (id, v) VALUES (1, ?)";
  const std::string ids[] = {send_prepare(kInsert), send_prepare(kAppend)};
  protocol::BatchRequest batch;
  batch.type = protocol::BatchType::unlogged;
  batch.consistency = ConsistencyLevel::quorum;
  batch.entries.push_back({true, ids[0], {protocol::Value()}});
  for (int refresh_count = 0; refresh_count < 2; ++refresh_count) {
    EXPECT_EQ(get_error_code(send_frame(make_frame(batch))), ErrorCode::unprepared);
    send_prepare(kInsert);
  }
  EXPECT_OK(send_frame(make_frame(batch)));
  batch.entries.push_back({true, ids[1], {}});
  change_schema_during_pause({&kSetDefaultTtl, 1});
  const Result<ByteBuffer> reply = send_frame(make_frame(batch));
  if (!reply) EXPECT_THAT(reply.error().message, testing::HasSubstr("prepared statement"));
  const auto error_code = get_error_code(reply);
  simulation.run_task(client, [&]() -> Task<> {
    socket.reset();
    co_return;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(error_code, ErrorCode::replica_failure), "error_code");
  expect_one_append();
}

TEST_F(MissedRemovalTest, DefaultTtlDoesNotChangeBesideAnIsolatedNode) {
  ASSERT_OK(execute_query(1, kSetDefaultTtl));
  simulation.run_for(1s);
  cluster.isolate_node(0);
  EXPECT_EQ(get_error_code(execute_query(1, kResetDefaultTtl)), kAlterTimeoutCode);
  EXPECT_EQ(get_error_code(execute_query(2, kResetDefaultTtl)), ErrorCode::unavailable);
  EXPECT_OK(execute_query(1, kInsertRow));
  cluster.end_isolations();
  simulation.run_for(10s);
  ASSERT_OK(execute_query(1, kResetDefaultTtl));
  cluster.isolate_node(0);
  ASSERT_OK(execute_query(0, kInsertRow, ConsistencyLevel::one));
  EXPECT_EQ(count_rows_after_healing(kSelectRow), 1U);
}

TEST_F(MissedRemovalTest, RedefinitionOfWritesIsRefusedWhileAReplicaIsDown) {
  ASSERT_OK(execute_query(1, "CREATE TYPE simulation.u (score int)"));
  ASSERT_OK(execute_query(1, "ALTER TABLE simulation.t ADD scores u"));
  cluster.isolate_node(0);
  simulation.run_for(10s);
  EXPECT_OK(execute_query(1, kResetDefaultTtl));
  for (const std::string_view change : std::initializer_list<std::string_view>{
           kSetDefaultTtl, "ALTER TABLE simulation.t RENAME id TO k",
           "ALTER TYPE simulation.u RENAME score TO old_score"}) {
    EXPECT_EQ(get_error_code(execute_query(1, change)), ErrorCode::unavailable) << change;
  }
  EXPECT_OK(execute_query(1, "ALTER TABLE simulation.t WITH read_repair = 'NONE'"));
  ASSERT_OK(execute_query(1, "UPDATE simulation.t SET scores.score = 1 WHERE id = 1"));
  EXPECT_EQ(count_rows_after_healing("SELECT id FROM simulation.t WHERE id = 1"), 1U);
}

TEST_F(MissedRemovalTest, OldNameOfAnUnconfirmedRenameIsNotCreatedAgain) {
  ASSERT_OK(execute_query(1, "CREATE TYPE simulation.u (score int)"));
  ASSERT_OK(execute_query(1, "ALTER TABLE simulation.t ADD scores u"));
  cluster.isolate_node(0);
  ASSERT_EQ(get_error_code(execute_query(1, "ALTER TYPE simulation.u RENAME score TO old_score")),
            ErrorCode::timeout);
  EXPECT_EQ(get_error_code(execute_query(1, "ALTER TYPE simulation.u ADD score int")),
            ErrorCode::unavailable);
  EXPECT_OK(execute_query(1, "ALTER TYPE simulation.u ADD other int"));
}

TEST_F(MissedRemovalTest, LeaseOfABusyTableAddsNoRoundTrip) {
  constexpr Duration kLinkDelay = 2ms;
  for (const size_t peer : {1, 2}) {
    simulation.set_link_delay(cluster.get_machine(0), cluster.get_machine(peer), kLinkDelay);
  }
  const auto measure_writes = [&](Duration interval) {
    Duration total{};
    for (int index = 0; index < 100; ++index) {
      simulation.run_for(interval);
      const Duration start_time = simulation.get_elapsed_time();
      EXPECT_OK(execute_query(0, kInsertRow));
      total += simulation.get_elapsed_time() - start_time;
    }
    return total / 100;
  };
  EXPECT_LT(measure_writes(0ms), measure_writes(100ms) - kLinkDelay * 9 / 10);
}

TEST_F(MissedRemovalTest, DroppedRoleChangesNothingThroughAnIsolatedNode) {
  const server::CoreServices& services = cluster.get_first_core(0);
  for (const std::string_view text : {"DROP TABLE simulation.t", "CREATE ROLE successor"}) {
    ASSERT_OK(execute_query(0, "CREATE ROLE former WITH SUPERUSER = true AND LOGIN = true"));
    const Role& role = *services.cluster->get_metadata()->get_schema().find_role("former");
    cql::Session session{.login = cql::RoleLogin{"former", role.id}};
    const std::string_view changes[] = {"DROP ROLE former"};
    change_schema_during_pause(changes);
    const protocol::QueryRequest request{text, {}};
    cql::Response response;
    const Result<> result = simulation.run_task(cluster.get_machine(0), [&] {
      return services.query_processor->execute_request(session, request, response);
    });
    EXPECT_EQ(get_error_code(result), ErrorCode::unauthorized);
    simulation.run_for(10s);
  }
}

TEST_F(MissedRemovalTest, DropThatWaitedAtAPausedNodeIsRefused) {
  // The pause begins between the connection's handshake and the statement.
  simulation.set_link_delay(client, cluster.get_machine(0), 100ms);
  std::optional<DirectReply> reply;
  client.spawn_task([&]() -> Task<> {
    reply = co_await send_query(0, "DROP TABLE simulation.t", ConsistencyLevel::quorum);
  });
  simulation.run_for(150ms);
  cluster.get_machine(0).pause_process();
  simulation.run_for(12s);
  ASSERT_OK(execute_query(1, kInsertRow));
  cluster.get_machine(0).resume_process();
  ASSERT_TRUE(simulation.run_until([&] { return reply.has_value(); }, 20s));
  ASSERT_EQ(get_error_code(reply->message), ErrorCode::unavailable);
  EXPECT_EQ(count_rows_after_healing(kSelectRow), 1U);
}

class DelayedTruncationTest : public MissedRemovalTest {
 protected:
  static constexpr std::string_view kTruncation = "TRUNCATE simulation.t";

  // Has a client timestamp if `clock_error` is set. Call on the client's machine.
  static ByteBuffer make_dated_frame(std::string_view text, std::optional<Duration> clock_error) {
    protocol::QueryRequest request{text, {}};
    if (clock_error) {
      request.parameters.default_timestamp =
          get_wall_microseconds() + to_microseconds(*clock_error);
    }
    return make_frame(request);
  }
  static ByteBuffer make_truncation_frame(std::optional<Duration> clock_error) {
    return make_dated_frame(kTruncation, clock_error);
  }
  Result<ByteBuffer> execute_dated_query(std::string_view text,
                                         std::optional<Duration> clock_error) {
    const auto send_request = [&] {
      return send_direct_request(cluster.get_machine(1).get_address(),
                                 make_dated_frame(text, clock_error), 20s);
    };
    return simulation.run_task(client, send_request).message;
  }
  // `text` reaches node 0 after `delay`.
  void send_delayed_statement(std::string_view text, std::optional<Duration> clock_error,
                              Duration delay, bool closes_connection = false) {
    client.spawn_task([=, this]() -> Task<> {
      Result<Socket> socket = co_await connect_to({cluster.get_machine(0).get_address(), 9042}, {});
      protocol::append_startup_frame(socket->get_output(), 1, {});
      EXPECT_TRUE(co_await socket->wait_for_input(protocol::kFrameHeaderSize, kNoDeadline));
      socket->consume_input(protocol::kFrameHeaderSize);
      simulation.set_link_delay(client, cluster.get_machine(0), delay);
      socket->get_output().append(make_dated_frame(text, clock_error));
      std::ignore = co_await socket->wait_for_input(
          1, closes_connection ? get_monotonic_time() + 100us : kNoDeadline);
    });
    simulation.run_for(std::min<Duration>(delay - 1s, 3s));
  }
  // Returns the count of the rows that are written after `statements`, and survive.
  size_t write_after_statements(std::initializer_list<std::string_view> statements,
                                std::optional<Duration> clock_error) {
    for (const std::string_view text : statements)
      EXPECT_OK(execute_dated_query(text, clock_error));
    EXPECT_OK(execute_query(1, kInsertRow));
    return count_rows_after_healing(kSelectRow);
  }
  size_t repeat_delayed_truncation(std::optional<Duration> clock_error, Duration delay = 4s) {
    send_delayed_statement(kTruncation, clock_error, delay);
    return write_after_statements({kTruncation}, clock_error);
  }
  auto execute_with_constant_timestamp(std::string_view text) {
    const auto send_request = [&] {
      protocol::QueryRequest request{text, {}};
      request.parameters.default_timestamp = 1234;
      return send_direct_request(cluster.get_machine(1).get_address(), make_frame(request), 20s);
    };
    return simulation.run_task(client, send_request).message;
  }
  void evict_outcomes() {
    for (size_t index = 0; index < cluster::MetadataState::kMaxOutcomeCount; ++index) {
      ASSERT_OK(execute_query(1, fmt::format("CREATE TYPE simulation.u{} (a int)", index)));
    }
  }
};

// The keyspace is created without a client timestamp, which would refuse every DROP and TRUNCATE of
// a slow clock.
class SlowClockTruncationTest : public DelayedTruncationTest {
 protected:
  void SetUp() override {
    cluster.start_all_nodes();
    simulation.run_for(3s);
    ASSERT_OK(execute_query(1,
                            "CREATE KEYSPACE simulation WITH replication = "
                            "{'class': 'SimpleStrategy', 'replication_factor': 3}"));
    DelayedTruncationTest::SetUp();
  }
};

TEST_F(DelayedTruncationTest, DiscardsNoWriteAfterItsRepetition) {
  EXPECT_EQ(repeat_delayed_truncation(0s), 1U);
}

TEST_F(SlowClockTruncationTest, SlowClientClockRefusesOnlyTheDelayedStatement) {
  EXPECT_EQ(repeat_delayed_truncation(-1h), 1U);
  EXPECT_OK(execute_dated_query(kTruncation, -1h));
}

TEST_F(DelayedTruncationTest, FastClientClockRefusesOnlyTheDelayedStatement) {
  EXPECT_EQ(repeat_delayed_truncation(1min), 1U);
  EXPECT_OK(execute_dated_query(kTruncation, 0s));
  EXPECT_OK(execute_dated_query(kTruncation, 1min));
}

TEST_F(DelayedTruncationTest, DiscardsNoWriteAfterAShortDelay) {
  EXPECT_EQ(repeat_delayed_truncation(0s, 1500ms), 1U);
}

TEST_F(DelayedTruncationTest, DiscardsNoWriteAfterTheEvictionOfItsRepetition) {
  const Duration arrival_time = simulation.get_elapsed_time() + 30s;
  send_delayed_statement(kTruncation, 0s, 30s);
  ASSERT_OK(execute_dated_query(kTruncation, 0s));
  ASSERT_OK(execute_query(1, kInsertRow));
  evict_outcomes();
  ASSERT_LT(simulation.get_elapsed_time(), arrival_time);
  simulation.run_for(arrival_time + 2s - simulation.get_elapsed_time());
  EXPECT_EQ(count_rows(1, kSelectRow), 1U);
}

TEST_F(DelayedTruncationTest, DropsNoTableOrColumnThatWasCreatedAgain) {
  for (const auto [drop, creation] :
       {std::pair<std::string_view, std::string_view>("DROP TABLE simulation.t", kCreateTable),
        {"ALTER TABLE simulation.t DROP value", "ALTER TABLE simulation.t ADD value int"}}) {
    send_delayed_statement(drop, 0s, 1500ms);
    EXPECT_EQ(write_after_statements({drop, creation}, 0s), 1U);
    simulation.heal_network();
  }
}

TEST_F(DelayedTruncationTest, DropsNoKeyspaceThatWasCreatedAgain) {
  const std::string_view creation =
      "CREATE KEYSPACE other WITH replication = "
      "{'class': 'SimpleStrategy', 'replication_factor': 3}";
  ASSERT_OK(execute_dated_query(creation, 0s));
  send_delayed_statement("DROP KEYSPACE other", 0s, 1500ms);
  write_after_statements({"DROP KEYSPACE other", creation}, 0s);
  EXPECT_OK(execute_dated_query("DROP KEYSPACE other", 0s));
}

TEST_F(DelayedTruncationTest, DropsNoTableOrColumnOfACreatorWithAnotherClock) {
  for (const std::optional<Duration> clock_error : {std::optional<Duration>(-10s), {}}) {
    for (const auto [drop, creation] :
         {std::pair<std::string_view, std::string_view>("DROP TABLE simulation.t", kCreateTable),
          {"ALTER TABLE simulation.t DROP value", "ALTER TABLE simulation.t ADD value int"}}) {
      send_delayed_statement(drop, 0s, 1500ms);
      ASSERT_OK(execute_dated_query(drop, 0s));
      ASSERT_EQ(write_after_statements({creation}, clock_error), 1U);
      simulation.heal_network();
    }
  }
}

TEST_F(DelayedTruncationTest, DropsNoKeyspaceOfACreatorWithoutTimestamps) {
  const std::string_view creation =
      "CREATE KEYSPACE other WITH replication = "
      "{'class': 'SimpleStrategy', 'replication_factor': 3}";
  ASSERT_OK(execute_dated_query(creation, 0s));
  send_delayed_statement("DROP KEYSPACE other", 0s, 1500ms);
  ASSERT_OK(execute_dated_query("DROP KEYSPACE other", 0s));
  write_after_statements({creation}, std::nullopt);
  EXPECT_OK(execute_dated_query("DROP KEYSPACE other", 0s));
}

TEST_F(DelayedTruncationTest, DiscardsNothingAfterItsKeyspaceWasDroppedAndCreatedAgain) {
  const std::string_view creation =
      "CREATE KEYSPACE simulation WITH replication = "
      "{'class': 'SimpleStrategy', 'replication_factor': 3}";
  for (const std::string_view text : std::initializer_list<std::string_view>{
           kTruncation, "DROP TABLE simulation.t", "ALTER TABLE simulation.t DROP value"}) {
    send_delayed_statement(text, 0s, 4s);
    ASSERT_OK(execute_dated_query("DROP KEYSPACE simulation", 0s));
    ASSERT_EQ(write_after_statements({creation, kCreateTable}, std::nullopt), 1U) << text;
    simulation.heal_network();
  }
}

TEST_F(DelayedTruncationTest, DiscardsNoWriteAfterARepetitionWithoutAnEffect) {
  const std::string_view drop = "DROP TABLE IF EXISTS simulation.t";
  ASSERT_OK(execute_dated_query(drop, 0s));
  send_delayed_statement(drop, 0s, 4s);
  ASSERT_OK(execute_dated_query(drop, 0s));
  ASSERT_OK(execute_dated_query(kCreateTable, std::nullopt));
  ASSERT_OK(execute_query(1, kInsertRow));
  simulation.run_for(10s);
  EXPECT_EQ(count_rows(1, kSelectRow), 1U);
}

TEST_F(DelayedTruncationTest, EarlierStatementOfAFastClockHidesNoRepetition) {
  ASSERT_OK(execute_dated_query(kTruncation, 1min));
  send_delayed_statement(kTruncation, 0s, 800ms);
  simulation.run_for(100ms);
  EXPECT_EQ(write_after_statements({kTruncation}, 0s), 1U);
}

TEST_F(DelayedTruncationTest, ClientWithAConstantTimestampDiscardsWhatItCreated) {
  for (int round = 0; round < 2; ++round) {
    ASSERT_OK(
        execute_with_constant_timestamp("CREATE KEYSPACE other WITH replication = "
                                        "{'class': 'SimpleStrategy', 'replication_factor': 3}"));
    for (const std::string_view text :
         {"DROP KEYSPACE other", "CREATE TABLE simulation.u (id int PRIMARY KEY)",
          "TRUNCATE simulation.u", "TRUNCATE simulation.u", "DROP TABLE simulation.u",
          "ALTER TABLE simulation.t ADD extra int", "ALTER TABLE simulation.t DROP extra"}) {
      ASSERT_OK(execute_with_constant_timestamp(text));
    }
  }
  // A driver's repetition has the same timestamp too, whatever the error of its clock.
  ASSERT_OK(execute_with_constant_timestamp(kTruncation));
  EXPECT_EQ(get_error_code(execute_with_constant_timestamp(kTruncation)), ErrorCode::unavailable);
}

// A known issue: the second statement equals a driver's repetition of the first.
TEST_F(DelayedTruncationTest, KnownIssueSecondTruncationWithAConstantTimestampIsRefused) {
  ASSERT_OK(execute_with_constant_timestamp(kTruncation));
  ASSERT_OK(execute_query(1, kInsertRow));
  simulation.run_for(1min);
  const bool is_truncated = execute_with_constant_timestamp(kTruncation).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_truncated), "is_truncated");
}

TEST_F(DelayedTruncationTest, DiscardsNoWriteOfASlowCreatorAfterAnEviction) {
  const Duration arrival_time = simulation.get_elapsed_time() + 30s;
  send_delayed_statement("DROP TABLE simulation.t", 0s, 30s);
  ASSERT_OK(execute_dated_query("DROP TABLE simulation.t", 0s));
  ASSERT_OK(execute_dated_query(kCreateTable, -10s));
  ASSERT_OK(execute_query(1, kInsertRow));
  evict_outcomes();
  ASSERT_LT(simulation.get_elapsed_time(), arrival_time);
  simulation.run_for(arrival_time + 2s - simulation.get_elapsed_time());
  EXPECT_EQ(count_rows(1, kSelectRow), 1U);
}

TEST_F(DelayedTruncationTest, DiscardsNoWriteAfterItsClientClosedTheConnection) {
  send_delayed_statement(kTruncation, std::nullopt, 4s, /*closes_connection=*/true);
  EXPECT_EQ(write_after_statements({kTruncation}, std::nullopt), 1U);
}

TEST_F(DelayedTruncationTest, DiscardsNoWriteWithAClockThatIsFastByTheDelay) {
  EXPECT_EQ(repeat_delayed_truncation(4s), 1U);
}

TEST_F(DelayedTruncationTest, DiscardsNoWriteAfterTheEvictionOfItsTarget) {
  const Duration arrival_time = simulation.get_elapsed_time() + 30s;
  send_delayed_statement("DROP TABLE simulation.t", 0s, 30s);
  ASSERT_OK(execute_dated_query("DROP TABLE simulation.t", 0s));
  for (size_t index = 0; index < cluster::CreationIndex::kMaxTargetCount; ++index) {
    ASSERT_OK(execute_dated_query(fmt::format("DROP TABLE IF EXISTS simulation.t{}", index), 3h));
  }
  ASSERT_OK(execute_dated_query(kCreateTable, -3h));
  ASSERT_OK(execute_query(1, kInsertRow));
  ASSERT_LT(simulation.get_elapsed_time(), arrival_time);
  simulation.run_for(arrival_time + 2s - simulation.get_elapsed_time());
  EXPECT_EQ(count_rows(1, kSelectRow), 1U);
  EXPECT_OK(execute_dated_query("DROP TABLE simulation.t", 0s));
}

TEST_F(SlowClockTruncationTest, ChangeOfAnotherColumnRefusesNoQueuedDrop) {
  ASSERT_OK(execute_query(1, "CREATE TABLE simulation.u (id int PRIMARY KEY, a int, b int)"));
  ASSERT_OK(execute_dated_query("ALTER TABLE simulation.u DROP a", 0s));
  ASSERT_OK(execute_dated_query("ALTER TABLE simulation.u ADD c int", 0s));
  EXPECT_OK(execute_dated_query("ALTER TABLE simulation.u DROP b", -5s));
}

// The statements are queued for over 2 s, and the first has the latest timestamp.
TEST_F(DelayedTruncationTest, QueuedTruncationsAllSucceedAndDiscardEarlierWrites) {
  ASSERT_OK(execute_query(1, kInsertRow));
  for (const size_t node : {0, 1, 2}) {
    simulation.set_link_delay(cluster.get_machine(node), cluster.get_machine((node + 1) % 3), 25ms);
  }
  const std::vector<DirectReply> replies = simulation.run_task(client, [&] {
    std::vector<ByteBuffer> frames(60);
    for (size_t index = 0; index < frames.size(); ++index) {
      frames[index] = make_truncation_frame(-static_cast<int>(index) * 1us);
    }
    return send_frames(std::move(frames));
  });
  EXPECT_EQ(count_failures(replies), 0U);
  EXPECT_EQ(count_rows(1, kSelectRow), 0U);
}

TEST_F(SlowClockTruncationTest, SlowClockGetsNoSuccessWithoutAnEffect) {
  ASSERT_OK(execute_dated_query(kTruncation, 0s));
  ASSERT_OK(execute_query(1, kInsertRow));
  EXPECT_EQ(get_error_code(execute_dated_query(kTruncation, -5s)), ErrorCode::unavailable);
  ASSERT_OK(execute_dated_query(kTruncation, std::nullopt));
  EXPECT_EQ(count_rows(1, kSelectRow), 0U);
}

TEST_F(DelayedTruncationTest, ConcurrentStatementsAllSucceed) {
  std::vector<DirectReply> replies;
  for (size_t index = 0; index < 12; ++index) {
    client.spawn_task([&, index]() -> Task<> {
      replies.push_back(co_await send_direct_request(cluster.get_machine(index % 3).get_address(),
                                                     make_truncation_frame(0s), 20s));
    });
  }
  ASSERT_TRUE(simulation.run_until([&] { return replies.size() == 12; }, 30s));
  EXPECT_EQ(count_failures(replies), 0U);
}

TEST_F(MissedRemovalTest, AlterWithoutAFaultFailsNoUnloggedBatchOfTwoTables) {
  ASSERT_OK(execute_query(1, "CREATE TABLE simulation.other (id int PRIMARY KEY)"));
  const std::string batch = fmt::format(
      "BEGIN UNLOGGED BATCH {}; INSERT INTO simulation.other (id) VALUES (2) APPLY BATCH",
      kInsertRow);
  for (const size_t peer : {0, 1}) {
    simulation.set_link_delay(cluster.get_machine(peer), cluster.get_machine(2), 30ms);
  }
  std::vector<DirectReply> replies;
  for (int index = 0; index < 500; ++index) {
    client.spawn_task([&, index]() -> Task<> {
      co_await sleep_for(index * 3ms);
      replies.push_back(co_await send_query(index % 3, batch, ConsistencyLevel::quorum));
    });
  }
  for (int index = 0; replies.size() < 500; ++index) {
    ASSERT_OK(execute_query(0, index % 2 == 0 ? kSetDefaultTtl : kResetDefaultTtl));
  }
  std::set<std::string> errors;
  for (const DirectReply& reply : replies) {
    if (!reply.message) errors.insert(reply.message.error().message);
  }
  EXPECT_THAT(errors, testing::IsEmpty());
}

TEST_F(MissedRemovalTest, ContinuousAltersTimeOutNoLaggingCoordinator) {
  ASSERT_OK(execute_query(1, "CREATE TABLE simulation.other (id int PRIMARY KEY)"));
  const std::string batch = fmt::format(
      "BEGIN UNLOGGED BATCH {}; INSERT INTO simulation.other (id) VALUES (2) APPLY BATCH",
      kInsertRow);
  for (const size_t peer : {0, 1}) {
    simulation.set_link_delay(cluster.get_machine(peer), cluster.get_machine(2), 30ms);
  }
  std::vector<DirectReply> replies;
  for (int index = 0; index < 500; ++index) {
    client.spawn_task([&, index]() -> Task<> {
      co_await sleep_for(index * 30ms);
      replies.push_back(co_await send_query(index % 3, batch, ConsistencyLevel::quorum));
    });
  }
  for (int index = 0; replies.size() < 500; ++index) {
    ASSERT_OK(execute_query(0, index % 2 == 0 ? kSetDefaultTtl : kResetDefaultTtl));
  }
  std::set<std::string> errors;
  for (const DirectReply& reply : replies) {
    if (!reply.message) errors.insert(reply.message.error().message);
  }
  EXPECT_THAT(errors, testing::IsEmpty());
}

TEST_F(MissedRemovalTest, SchemaStatementsThatWaitForEachOtherAreNotLate) {
  for (const size_t node : {0, 1, 2}) {
    simulation.set_link_delay(cluster.get_machine(node), cluster.get_machine((node + 1) % 3), 25ms);
  }
  // Only two statements of this size have admission memory at a time.
  const std::string pattern =
      "CREATE TABLE simulation.t{} (id int PRIMARY KEY)" + std::string(15_KiB, ' ');
  const Duration start_time = simulation.get_elapsed_time();
  EXPECT_EQ(count_failures(execute_frames(make_query_frames(pattern, 80))), 0U);
  EXPECT_GT(simulation.get_elapsed_time() - start_time, 3s);
}

TEST_F(MissedRemovalTest, QueuedScanKeepsItsPreparedStatement) {
  std::vector<ByteBuffer> frames;
  for (const std::string_view text :
       {std::string_view("SELECT id FROM simulation.t"), kSelectRow}) {
    frames.push_back(make_frame(protocol::PrepareRequest{text}));
  }
  const std::vector<DirectReply> prepared = execute_frames(std::exchange(frames, {}));
  const auto add_execution = [&](const DirectReply& reply) {
    ByteReader reader(reply.message.value());
    protocol::read_int(reader);
    frames.push_back(make_frame(protocol::ExecuteRequest{protocol::read_string(reader),
                                                         {.consistency = ConsistencyLevel::all}}));
  };
  simulation.set_link_delay(cluster.get_machine(0), cluster.get_machine(1), 100ms);
  for (int index = 0; index < 6; ++index) add_execution(prepared[0]);
  for (int index = 0; index < 2000; ++index) {
    frames.push_back(make_frame(
        protocol::PrepareRequest{fmt::format("SELECT * FROM simulation.t WHERE id = {}", index)}));
  }
  EXPECT_EQ(count_failures(execute_frames(std::exchange(frames, {}))), 0U);
  add_execution(prepared[1]);
  EXPECT_EQ(get_error_code(execute_frames(std::move(frames))[0].message), ErrorCode::unprepared);
}

// Five nodes, of which two are a quorum of some ranges of the table `partial.t`.
class TruncationOrderTest : public MissedRemovalTest {
 protected:
  TruncationOrderTest() : MissedRemovalTest(5) {}

  void SetUp() override {
    MissedRemovalTest::SetUp();
    ASSERT_OK(execute_query(0,
                            "CREATE KEYSPACE partial WITH replication = "
                            "{'class': 'SimpleStrategy', 'replication_factor': 3}"));
    ASSERT_OK(execute_query(0, "CREATE TABLE partial.t (k int, id int, PRIMARY KEY (k, id))"));
  }

  // Creates `single.t`, whose TRUNCATE node 4 cannot save.
  void create_held_table() {
    ASSERT_OK(execute_query(0,
                            "CREATE KEYSPACE single WITH replication = "
                            "{'class': 'SimpleStrategy', 'replication_factor': 1}"));
    ASSERT_OK(execute_query(0, "CREATE TABLE single.t (k int PRIMARY KEY)"));
    cluster.get_machine(4).get_disk().get_options().write_error_probability = 1;
    ASSERT_FALSE(execute_query(0, "TRUNCATE single.t"));
  }
  // Starts a TRUNCATE through `node`, and returns when that node has applied it.
  void commit_truncation(size_t node) {
    const auto get_table_id = [&] {
      const auto metadata = cluster.get_first_core(node).cluster->get_metadata();
      return metadata->get_schema().find_table("partial", "t")->table_id;
    };
    const TableId old_id = get_table_id();
    start_truncation(node);
    ASSERT_TRUE(simulation.run_until([&] { return get_table_id() != old_id; }, 10s));
  }
  void start_truncation(size_t node) {
    truncation_.reset();
    acknowledged_ids_.clear();
    client.spawn_task([this, node]() -> Task<> {
      truncation_ = co_await send_query(node, "TRUNCATE partial.t", ConsistencyLevel::all);
    });
  }
  // One write at a time, through `nodes` in turn.
  void insert_rows(const std::vector<size_t>& nodes, int partition_count, Duration duration) {
    const Duration end_time = simulation.get_elapsed_time() + duration;
    for (int id = 0; simulation.get_elapsed_time() < end_time; ++id) {
      const std::string text =
          fmt::format("INSERT INTO partial.t (k, id) VALUES ({}, {}) USING TIMEOUT 40ms",
                      id % partition_count, id);
      if (execute_query(nodes[id % nodes.size()], text)) acknowledged_ids_.push_back(id);
    }
  }
  void expect_suffix_of_rows() {
    ASSERT_TRUE(simulation.run_until([&] { return truncation_.has_value(); }, 20s));
    simulation.run_for(10s);
    const auto rows = client::ResultSet::decode(
        execute_query(0, "SELECT id FROM partial.t", ConsistencyLevel::all).value());
    std::set<int> ids;
    for (size_t index = 0; index < rows->get_row_count(); ++index) {
      ids.insert(client::decode_integer<int32_t>(rows->get_row(index)[0]).value());
    }
    EXPECT_TRUE(
        std::ranges::is_sorted(acknowledged_ids_, {}, [&](int id) { return ids.contains(id); }));
  }

  std::optional<DirectReply> truncation_;
  std::vector<int> acknowledged_ids_;
};

// The distant node saves the TRUNCATE first, and its refusals arrive after the others' answers.
TEST_F(TruncationOrderTest, SlowDisksLoseNoWriteAfterASurvivingOne) {
  for (size_t distant_node = 0; distant_node < 5; ++distant_node) {
    for (size_t other_node = 0; other_node < 5; ++other_node) {
      for (size_t node = 0; node < 5; ++node) {
        DiskOptions& options = cluster.get_machine(node).get_disk().get_options();
        options.min_latency = options.max_latency = node == distant_node ? 100us : 8000us;
        if (node == distant_node) continue;
        simulation.set_link_delay(cluster.get_machine(distant_node), cluster.get_machine(node),
                                  12ms);
      }
      start_truncation(other_node);
      insert_rows({distant_node, other_node}, 1, 400ms);
      simulation.heal_network();
      expect_suffix_of_rows();
      EXPECT_OK(truncation_->message);
    }
  }
}

TEST_F(TruncationOrderTest, HeldTableIsUnavailableAndReported) {
  ASSERT_NO_FATAL_FAILURE(create_held_table());
  for (const std::string_view text :
       {"INSERT INTO single.t (k) VALUES (1)", "SELECT * FROM single.t WHERE k = 1",
        "SELECT * FROM single.t"}) {
    const Result<ByteBuffer> reply = execute_query(0, text);
    ASSERT_EQ(get_error_code(reply), ErrorCode::unavailable);
    EXPECT_THAT(reply.error().message, testing::HasSubstr("last schema change"));
  }
  const server::HealthReport report = simulation.run_task(
      cluster.get_machine(0), [&] { return server::assess_health(cluster.get_node(0)); });
  EXPECT_THAT(report.problems, testing::Contains(testing::HasSubstr("requests for single.t")));
}

// A known issue: until 750 ms after the first of them, the waiting requests keep their memory.
TEST_F(TruncationOrderTest, KnownIssueStartOfAHoldDelaysAnotherTable) {
  ASSERT_NO_FATAL_FAILURE(create_held_table());
  for (int connection_index = 0; connection_index < 15; ++connection_index) {
    client.spawn_task([this]() -> Task<> {
      co_await send_frames(make_query_frames("SELECT * FROM single.t WHERE k = {}", 200));
    });
  }
  simulation.run_for(50ms);
  const Duration start_time = simulation.get_elapsed_time();
  const Result<ByteBuffer> reply = execute_query(0, kSelectRow);
  ASSERT_TRUE(reply || reply.error().code == ErrorCode::overloaded) << reply.error().message;
  const bool is_served_in_time = reply && simulation.get_elapsed_time() - start_time < 50ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served_in_time), "is_served_in_time");
  simulation.run_for(5s);
  EXPECT_OK(execute_query(0, kSelectRow));
}

TEST_F(TruncationOrderTest, LongHoldDelaysNoOtherTable) {
  ASSERT_NO_FATAL_FAILURE(create_held_table());
  for (int step = 0; step < 30; ++step) {
    client.spawn_task([this]() -> Task<> {
      co_await send_frames(make_query_frames("SELECT * FROM single.t WHERE k = {}", 200));
    });
    simulation.run_for(50ms);
  }
  const Duration start_time = simulation.get_elapsed_time();
  EXPECT_OK(execute_query(0, kSelectRow));
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 50ms);
}

TEST_F(TruncationOrderTest, PartitionLosesNoWriteAfterASurvivingOne) {
  for (size_t first = 0; first < 5; ++first) {
    const auto for_each_link = [&](auto function) {
      for (const size_t minority_offset : {0, 1}) {
        for (const size_t majority_offset : {2, 3, 4}) {
          function(cluster.get_machine((first + minority_offset) % 5),
                   cluster.get_machine((first + majority_offset) % 5));
        }
      }
    };
    // The minority answers the check before the proposal, but cannot confirm the TRUNCATE.
    for_each_link([&](auto& left, auto& right) { simulation.set_link_delay(left, right, 100ms); });
    ASSERT_NO_FATAL_FAILURE(commit_truncation((first + 2) % 5));
    for_each_link([&](auto& left, auto& right) { simulation.partition_machines(left, right); });
    insert_rows({0, 1, 2, 3, 4}, 101, 3s);
    simulation.heal_network();
    expect_suffix_of_rows();
  }
}

TEST_P(MissedRemovalLevelTest, WriteOfADroppedColumnFailsAndStoresNothing) {
  const std::string_view changes[] = {"ALTER TABLE simulation.t DROP value"};
  const Result<ByteBuffer> reply = write_after_pause(changes, GetParam());
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::replica_failure);
  EXPECT_EQ(count_rows_after_healing("SELECT id FROM simulation.t WHERE id = 1"), 0U);
}

TEST_F(MissedRemovalTest, TruncateIsRefusedWhileAnIsolatedNodeAcknowledgesWrites) {
  cluster.isolate_node(0);
  simulation.run_for(10s);
  const Result<ByteBuffer> truncation = execute_query(1, "TRUNCATE simulation.t");
  ASSERT_OK(execute_query(0, kInsertRow, ConsistencyLevel::one));
  EXPECT_EQ(count_rows_after_healing(kSelectRow), 1U);
  ASSERT_FALSE(truncation);
  EXPECT_EQ(truncation.error().code, ErrorCode::unavailable);
}

TEST_F(MissedRemovalTest, TruncateDoesNotSucceedJustAfterANodeIsIsolated) {
  cluster.isolate_node(0);
  EXPECT_FALSE(execute_query(1, "TRUNCATE simulation.t"));
}

TEST_F(MissedRemovalTest, IsolatedNodeAcknowledgesWritesAtOneThroughout) {
  cluster.isolate_node(0);
  for (int step = 0; step < 50; ++step) {
    ASSERT_OK(execute_query(0, kInsertRow, ConsistencyLevel::one));
    simulation.run_for(200ms);
  }
  const Duration start_time = simulation.get_elapsed_time();
  ASSERT_OK(execute_query(0, kInsertRow, ConsistencyLevel::one));
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 20ms);
}

}  // namespace
}  // namespace widecore::simulation
