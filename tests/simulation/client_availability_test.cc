#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <ranges>

#include "cluster/cluster_service.h"
#include "runtime/core/core.h"
#include "simulation/fixtures/cluster_fixture.h"
#include "support/coroutine_test.h"

// A fault or a planned change of one node must not fail requests that the others can serve.
namespace widecore::simulation {
namespace {

constexpr std::string_view kCreateTable = "CREATE TABLE ks.t (k int PRIMARY KEY)";
constexpr std::string_view kInsert = "INSERT INTO ks.t (k) VALUES (?)";
constexpr int kKeyCount = 60;

class ClientAvailabilityTest : public testing::Test, protected ClusterFixture {
 protected:
  explicit ClientAvailabilityTest(int node_count = 3) : ClusterFixture(node_count) {}

  void SetUp() override {
    cluster.start_all_nodes();
    simulation.run_for(60s);
    session = connect_session({"node0"}).value();
    ASSERT_OK(create_keyspace(*session, 3));
  }

  // The session is abandoned with the client process.
  Result<client::Session*> connect_session(const std::vector<std::string>& hosts) {
    ASSIGN_OR_RETURN(auto connected, simulation.run_task(client, [&] {
      return client::Session::connect({.hosts = hosts});
    }));
    return connected.release();
  }
  std::shared_ptr<client::Connection> open_connection(size_t node) {
    return simulation.run_task(client, [&]() -> Task<std::shared_ptr<client::Connection>> {
      const auto connector = (co_await client::Connector::create({})).value();
      co_return (
          co_await connector->open_connection({cluster.get_machine(node).get_address(), 9042}))
          .value();
    });
  }
  // Updates `down_addresses` from the events of `node` while the result exists.
  std::shared_ptr<client::Connection> track_down_addresses(size_t node) {
    auto connection = open_connection(node);
    connection->set_event_handler([this](const protocol::ServerEvent& event) {
      const auto& change = std::get<protocol::NodeChange>(event);
      down_addresses.erase(change.address);
      if (change.type == protocol::NodeChangeType::down) down_addresses.insert(change.address);
    });
    ByteBuffer frame;
    protocol::append_register_frame(frame, 0, {.status_changes = true});
    EXPECT_OK(simulation.run_task(client, [&] { return connection->call(frame, kNoDeadline); }));
    return connection;
  }
  Result<client::ResultSet> execute_query(client::Session& target, std::string_view text) {
    return simulation.run_task(client, [&] { return target.execute_query(text); });
  }
  Result<client::ResultSet> create_keyspace(client::Session& target, int replication_factor) {
    return execute_query(target, fmt::format("CREATE KEYSPACE ks WITH replication = {{'class': "
                                             "'SimpleStrategy', 'replication_factor': {}}}",
                                             replication_factor));
  }
  void create_table() {
    ASSERT_OK(execute_query(*session, kCreateTable));
    insert = simulation
                 .run_task(client, [&] { return session->prepare_statement(std::string(kInsert)); })
                 .value();
  }

  // The write is not marked as idempotent, so a lost connection fails it.
  Task<> write_key(int key) {
    const client::IntegerValue value(key);
    const client::Value values[] = {value};
    EXPECT_OK(co_await session->execute_prepared(insert, values));
  }
  void write_all_keys() {
    simulation.run_task(client, [&]() -> Task<> {
      WaitGroup writes;
      for (int key = 0; key < kKeyCount; ++key) writes.spawn(write_key(key));
      co_await writes.wait();
    });
  }

  client::Session* session = nullptr;
  client::PreparedStatement insert;
  std::set<std::string> down_addresses;
};

TEST_F(ClientAvailabilityTest, IgnoresAnotherClusterAtTheAddressOfAMember) {
  create_table();
  SimulatedMachine& foreign_machine = cluster.add_spare_machine(0);
  // Both clusters have the default name.
  const auto start_foreign_node = [&] {
    server::Configuration configuration;
    configuration.data_directory = SimulatedCluster::kDataDirectory;
    configuration.listen_address = foreign_machine.get_address();
    configuration.seeds = {foreign_machine.get_name()};
    foreign_machine.start_process([configuration]() -> Task<> {
      server::Node node(configuration);
      co_await node.run_until_terminated();
    });
    simulation.run_for(60s);
    return connect_session(configuration.seeds).value();
  };
  client::Session* foreign_session = start_foreign_node();
  ASSERT_OK(create_keyspace(*foreign_session, 1));
  ASSERT_OK(execute_query(*foreign_session, kCreateTable));
  cluster.get_machine(0).kill_process();
  foreign_machine.kill_process();
  simulation.swap_addresses(cluster.get_machine(0), foreign_machine);
  foreign_session = start_foreign_node();

  write_all_keys();
  EXPECT_EQ(execute_query(*foreign_session, "SELECT k FROM ks.t").value().get_row_count(), 0);
  EXPECT_EQ(execute_query(*session, "SELECT k FROM ks.t").value().get_row_count(), kKeyCount);
}

TEST_F(ClientAvailabilityTest, DrainLosesNoWriteOfAThreadThatWasComputing) {
  create_table();
  write_all_keys();
  client.pause_process();
  // A simulated socket is read even during a pause, so the link holds the unread input instead.
  simulation.block_link(cluster.get_machine(1), client);
  int write_count = 0;
  for (int key = 0; key < kKeyCount; ++key) {
    client.spawn_task([&, key]() -> Task<> {
      co_await write_key(key);
      ++write_count;
    });
  }
  simulation.run_for(10ms);
  cluster.terminate_node(1);
  ASSERT_TRUE(
      simulation.run_until([&] { return cluster.get_machine(1).get_exit_status() == 0; }, 1min));
  client.resume_process();
  simulation.run_for(500us);
  // Unread input needs no retransmission, which the simulator delays by up to 10 times
  // `max_latency`.
  simulation.set_network_options({.max_latency = 20us});
  simulation.unblock_link(cluster.get_machine(1), client);
  EXPECT_TRUE(simulation.run_until([&] { return write_count == kKeyCount; }, 1min));
}

TEST_F(ClientAvailabilityTest, DrainLosesNoWriteInTransit) {
  create_table();
  write_all_keys();
  simulation.set_link_delay(client, cluster.get_machine(1), 700ms);
  cluster.terminate_node(1);
  write_all_keys();
  EXPECT_TRUE(
      simulation.run_until([&] { return cluster.get_machine(1).get_exit_status() == 0; }, 1s));
}

// Known issue: protocol v4 cannot ask a stock driver to stop using a connection.
TEST_F(ClientAvailabilityTest, DrainLosesARequestInTransitOfAStockDriver) {
  SimulatedMachine& machine = cluster.get_machine(1);
  simulation.set_link_delay(client, machine, 100ms);
  const bool has_response = simulation.run_task(client, [&]() -> Task<bool> {
    Socket socket = (co_await connect_to({machine.get_address(), 9042})).value();
    protocol::append_startup_frame(socket.get_output(), 0, {});
    EXPECT_TRUE(co_await socket.wait_for_input(protocol::kFrameHeaderSize));
    socket.consume_input(protocol::kFrameHeaderSize);
    protocol::append_request_frame(socket.get_output(), 0,
                                   protocol::QueryRequest{"SELECT key FROM system.local"});
    cluster.terminate_node(1);
    co_return static_cast<bool>(co_await socket.wait_for_input(protocol::kFrameHeaderSize));
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_response), "has_response");
}

TEST_F(ClientAvailabilityTest, UsesATableThatAnIsolatedNodeLacks) {
  cluster.isolate_node(2);
  simulation.run_for(10s);
  create_table();
  write_all_keys();
  for (int count = 0; count < 20; ++count) {
    simulation.run_for(1s);
    EXPECT_OK(execute_query(*session, "SELECT k FROM ks.t WHERE k = 1"));
  }
  EXPECT_EQ(get_error_code(execute_query(*session, "SELECT k FROM ks.absent")),
            ErrorCode::invalid_argument);
}

TEST_F(ClientAvailabilityTest, NewlyIsolatedNodeReportsNoMissedTableAsInvalid) {
  const auto send_query = [&](size_t node, std::string_view text) {
    const auto connection = open_connection(node);
    ByteBuffer frame;
    protocol::append_request_frame(frame, 0, protocol::QueryRequest{text});
    return simulation.run_task(client, [&] { return connection->call(frame, kNoDeadline); });
  };
  cluster.isolate_node(2);
  ASSERT_OK(send_query(0, kCreateTable));
  const auto error_code = get_error_code(send_query(2, "SELECT k FROM ks.t WHERE k = 1"));
  EXPECT_EQ(error_code, ErrorCode::unavailable);
  EXPECT_EQ(get_error_code(send_query(0, "SELECT k FROM ks.absent")), ErrorCode::invalid_argument);
}

TEST_F(ClientAvailabilityTest, IsolatedNodeReportsNoValueOfAMissedChangeAsInvalid) {
  const auto healthy_connection = open_connection(0);
  const auto isolated_connection = open_connection(2);
  const auto send_request = [&](client::Connection& connection, const auto& request) {
    ByteBuffer frame;
    protocol::append_request_frame(frame, 0, request);
    return get_error_code(
        simulation.run_task(client, [&] { return connection.call(frame, kNoDeadline); }));
  };
  constexpr std::string_view kUpdate = "UPDATE ks.t SET v = ? WHERE k = 1";
  ASSERT_OK(execute_query(*session, "CREATE TYPE ks.point (x int)"));
  ASSERT_OK(execute_query(*session, "CREATE TABLE ks.t (k int PRIMARY KEY, v frozen<point>)"));
  const std::string update_id =
      simulation.run_task(client, [&] { return session->prepare_statement(std::string(kUpdate)); })
          .value()
          .get_metadata()
          .statement_id;
  ASSERT_EQ(send_request(*isolated_connection, protocol::PrepareRequest{kUpdate}), std::nullopt);
  cluster.isolate_node(2);
  simulation.run_for(10s);
  for (const std::string_view text :
       {"ALTER TYPE ks.point ADD y int", "ALTER TABLE ks.t ADD added int",
        "CREATE KEYSPACE second WITH replication = {'class': 'SimpleStrategy', "
        "'replication_factor': 3}"}) {
    ASSERT_EQ(send_request(*healthy_connection, protocol::QueryRequest{text}), std::nullopt);
  }
  ASSERT_EQ(send_request(*healthy_connection, protocol::PrepareRequest{kUpdate}), std::nullopt);

  const auto expect_failover = [&](const auto& request, std::string_view description) {
    EXPECT_EQ(send_request(*healthy_connection, request), std::nullopt) << description;
    EXPECT_EQ(send_request(*isolated_connection, request), ErrorCode::unavailable) << description;
  };
  const std::string two_null_fields(2 * sizeof(int32_t), '\xff');
  const client::Value point{Bytes(two_null_fields)};
  for (const protocol::QueryRequest& query : std::vector<protocol::QueryRequest>{
           {kUpdate, {.values = {point}}},
           {"SELECT k FROM ks.t WHERE k = 1 AND v = ? ALLOW FILTERING", {.values = {point}}},
           {R"(INSERT INTO ks.t JSON '{"k": 1, "added": 1}')"},
           {R"(INSERT INTO ks.t JSON '{"k": 1, "v": {"y": 1}}')"},
           {R"(UPDATE ks.t SET v = from_json('{"y": 1}') WHERE k = 1)"},
           {"UPDATE ks.t SET v = from_json(?) WHERE k = 1", {.values = {Bytes(R"({"y": 1})")}}},
           {"USE second"}}) {
    expect_failover(query, query.text);
  }
  expect_failover(protocol::ExecuteRequest{update_id, {.values = {point}}}, "EXECUTE");
  protocol::BatchRequest batch;
  batch.entries.push_back({true, update_id, {point}});
  expect_failover(batch, "BATCH");

  EXPECT_EQ(send_request(*healthy_connection, protocol::QueryRequest{"USE absent"}),
            ErrorCode::invalid_argument);
  // No schema change makes this value valid.
  EXPECT_EQ(
      send_request(*isolated_connection, protocol::QueryRequest{kInsert, {.values = {point}}}),
      ErrorCode::invalid_argument);
}

TEST_F(ClientAvailabilityTest, NodeFetchesAMissedChangeForAValue) {
  create_table();
  const auto send_query = [&](client::Connection& connection, std::string_view text) {
    ByteBuffer frame;
    protocol::append_request_frame(frame, 0, protocol::QueryRequest{text});
    return simulation.run_task(client, [&] { return connection.call(frame, kNoDeadline); });
  };
  const auto has_column = [&](size_t node) {
    const Schema& schema = cluster.get_first_core(node).cluster->get_metadata()->get_schema();
    return schema.find_table("ks", "t")->find_column("added") != nullptr;
  };
  const std::array connections = {open_connection(0), open_connection(1)};
  for (size_t source = 0; source < 3; ++source) {
    for (const size_t offset : {1, 2}) {
      simulation.set_link_delay(cluster.get_machine(source),
                                cluster.get_machine((source + offset) % 3), 30ms);
    }
  }
  client.spawn_task([&]() -> Task<> {
    EXPECT_OK(co_await session->execute_query("ALTER TABLE ks.t ADD added int"));
  });
  // The leader applies the change before the others learn of its commit.
  ASSERT_TRUE(
      simulation.run_until([&] { return has_column(0) || has_column(1) || has_column(2); }, 10s));
  const size_t lagging_node = has_column(0) ? 1 : 0;
  ASSERT_FALSE(has_column(lagging_node));
  EXPECT_OK(
      send_query(*connections[lagging_node], R"(INSERT INTO ks.t JSON '{"k": 1, "added": 1}')"));
}

TEST_F(ClientAvailabilityTest, ScanWithALimitSkipsStaticRowsInFewSteps) {
  constexpr int kPartitionCount = 2000;
  ASSERT_OK(execute_query(*session,
                          "CREATE TABLE ks.t (k int, c int, s int STATIC, PRIMARY KEY (k, c))"));
  for (int first_key = 0; first_key < kPartitionCount; first_key += 50) {
    ASSERT_OK(execute_query(
        *session, fmt::format("UPDATE ks.t SET s = 1 WHERE k IN ({})",
                              fmt::join(std::views::iota(first_key, first_key + 50), ", "))));
  }
  const auto measure_scan = [&](std::string_view limit, size_t row_count) {
    const Duration start_time = simulation.get_elapsed_time();
    const std::string text =
        fmt::format("SELECT k FROM ks.t WHERE c = 5 {} ALLOW FILTERING", limit);
    EXPECT_EQ(execute_query(*session, text).value().get_row_count(), row_count) << text;
    return (simulation.get_elapsed_time() - start_time) / 1us;
  };
  EXPECT_LT(measure_scan("LIMIT 1", 0), 3 * measure_scan("", 0));
  for (int key = 0; key < kPartitionCount; key += kPartitionCount / 20) {
    ASSERT_OK(execute_query(*session, fmt::format("INSERT INTO ks.t (k, c) VALUES ({}, 5)", key)));
  }
  for (const size_t limit : {1, 7, 21}) {
    measure_scan(fmt::format("LIMIT {}", limit), std::min<size_t>(limit, 20));
  }
}

// A known issue: the node cannot tell whether it has missed the creation of the column.
TEST_F(ClientAvailabilityTest, KnownIssueInvalidStatementIsUnavailableWithoutTheVoters) {
  create_table();
  for (const size_t node : {1, 2}) cluster.get_machine(node).kill_process();
  const auto connection = open_connection(0);
  ByteBuffer frame;
  protocol::append_request_frame(frame, 0, protocol::QueryRequest{"SELECT absent FROM ks.t"});
  const auto error_code = get_error_code(
      simulation.run_task(client, [&] { return connection->call(frame, kNoDeadline); }));
  ASSERT_THAT(error_code, testing::AnyOf(ErrorCode::unavailable, ErrorCode::invalid_argument));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_code, ErrorCode::invalid_argument), "error_code");
}

// The Java driver reads system.peers only after Invalid for system.peers_v2.
TEST_F(ClientAvailabilityTest, IsolatedNodeReportsSchemaIndependentErrorsAsInvalid) {
  cluster.isolate_node(2);
  const auto connection = open_connection(2);
  for (const std::string_view text :
       {"SELECT * FROM system.peers_v2", "SELECT absent FROM system.local", "SELECT k FROM t"}) {
    ByteBuffer frame;
    protocol::append_request_frame(frame, 0, protocol::QueryRequest{text});
    const auto response =
        simulation.run_task(client, [&] { return connection->call(frame, kNoDeadline); });
    EXPECT_EQ(get_error_code(response), ErrorCode::invalid_argument) << text;
  }
}

TEST_F(ClientAvailabilityTest, IsolatedNodeLeavesNoPeerReportedAsDown) {
  const auto connection = track_down_addresses(0);
  cluster.isolate_node(0);
  simulation.run_for(20s);
  EXPECT_THAT(down_addresses, testing::IsEmpty());

  cluster.end_isolations();
  simulation.run_for(20s);
  cluster.isolate_node(1);
  simulation.run_for(20s);
  EXPECT_THAT(down_addresses, testing::ElementsAre(cluster.get_machine(1).get_address().view()));
}

TEST_F(ClientAvailabilityTest, StoppedNodeStaysReportedAsDownInAMinority) {
  const auto connection = track_down_addresses(0);
  for (const size_t node : {2, 1}) {
    cluster.terminate_node(node);
    simulation.run_for(20s);
  }
  EXPECT_THAT(down_addresses, testing::SizeIs(2));
}

TEST_F(ClientAvailabilityTest, UnreachablePeerIsReportedAsDownWhenTheMajorityReturns) {
  const auto connection = track_down_addresses(0);
  cluster.isolate_node(2);
  cluster.get_machine(1).pause_process();
  simulation.run_for(20s);
  cluster.get_machine(1).resume_process();
  simulation.run_for(20s);
  EXPECT_THAT(down_addresses, testing::ElementsAre(cluster.get_machine(2).get_address().view()));
}

TEST_F(ClientAvailabilityTest, ConnectsDespiteAnUnresolvedContactPoint) {
  EXPECT_OK(connect_session({"deleted", "node1", "absent"}));
  EXPECT_EQ(get_error_code(connect_session({"deleted"})), ErrorCode::not_found);
  EXPECT_EQ(get_error_code(connect_session({"node1", "node2:port"})), ErrorCode::invalid_argument);
}

TEST_F(ClientAvailabilityTest, ConnectsDespiteAContactPointThatDrainsDuringDiscovery) {
  const auto count_queries = [&] {
    return cluster.read_metric(1, "widecore_cql_unprepared_statements_total");
  };
  simulation.set_link_delay(client, cluster.get_machine(1), 20ms);
  const double initial_count = count_queries();
  std::optional<bool> is_connected;
  client.spawn_task([&]() -> Task<> {
    const auto connected = co_await client::Session::connect({.hosts = {"node1", "node2"}});
    if (connected) co_await (*connected)->close();
    is_connected = connected.has_value();
  });
  while (count_queries() < initial_count + 2) simulation.run_for(1ms);
  cluster.terminate_node(1);
  simulation.run_for(10s);
  EXPECT_EQ(is_connected, true);
}

TEST_F(ClientAvailabilityTest, TimeoutExcludesComputationBeforeTheCall) {
  SimulatedMachine& machine = simulation.add_machine({.task_cost = 10us});
  simulation.run_task(machine, [&]() -> Task<> {
    const auto connected = (co_await client::Session::connect({.hosts = {"node0"}})).value();
    // Each check consumes virtual CPU time.
    const MonotonicTime end_time = get_monotonic_time() + 60ms;
    while (get_monotonic_time() < end_time) {
      get_current_core().get_backend().is_slice_expired(MonotonicTime(), false);
    }
    EXPECT_OK(
        co_await connected->execute_query("SELECT key FROM system.local", {}, {.timeout = 50ms}));
    co_await connected->close();
  });
}

// Each key has a node that is not its replica.
class FourNodeClientTest : public ClientAvailabilityTest {
 protected:
  FourNodeClientTest() : ClientAvailabilityTest(4) {}

  // Separates nodes 0 and 1 from nodes 2 and 3.
  void split_cluster() {
    for (const size_t first : {0, 1}) {
      for (const size_t second : {2, 3}) {
        simulation.partition_machines(cluster.get_machine(first), cluster.get_machine(second));
      }
    }
  }
};

TEST_F(FourNodeClientTest, DecommissionFailsNoWrite) {
  create_table();
  // Without hedging, the session does not avoid the node whose responses are delayed.
  session = simulation
                .run_task(client,
                          [] {
                            return client::Session::connect(
                                {.hosts = {"node0"}, .min_hedge_delay = std::nullopt});
                          })
                .value()
                .release();
  SimulatedMachine& machine = cluster.get_machine(3);
  simulation.set_link_delay(machine, client, 900ms);
  write_all_keys();
  cluster::ClusterService& service = *cluster.get_first_core(3).cluster;
  ASSERT_OK(simulation.run_task(machine, [&] {
    return service.change_topology(
        cluster::DecommissionNode{service.get_metadata()->get_local_node().id});
  }));
  const Duration deadline = simulation.get_elapsed_time() + 5min;
  while (session->get_topology().addresses.size() == 4) {
    ASSERT_LT(simulation.get_elapsed_time(), deadline);
    write_all_keys();
  }
}

TEST_F(FourNodeClientTest, EvenSplitLeavesNoPeerReportedAsDown) {
  const auto connection = track_down_addresses(3);
  split_cluster();
  simulation.run_for(20s);
  EXPECT_THAT(down_addresses, testing::IsEmpty());
}

TEST_F(FourNodeClientTest, DeadNodeStaysReportedAsDownAfterASecondFailure) {
  const auto connection = track_down_addresses(3);
  for (const size_t node : {0, 1}) {
    cluster.get_machine(node).cut_power();
    simulation.run_for(1min);
    EXPECT_THAT(down_addresses,
                testing::ElementsAre(std::string(cluster.get_machine(0).get_address().view())));
  }
}

TEST_F(FourNodeClientTest, ForwardsPastAReplicaThatReachesNoOther) {
  create_table();
  for (const size_t peer : {0, 2}) {
    simulation.partition_machines(cluster.get_machine(1), cluster.get_machine(peer));
  }
  simulation.run_for(40s);
  const auto connection = open_connection(3);
  for (int key = 0; key < 1000; ++key) {
    for (const std::string& text : {fmt::format("INSERT INTO ks.t (k) VALUES ({})", key),
                                    fmt::format("SELECT k FROM ks.t WHERE k = {}", key)}) {
      ByteBuffer frame;
      protocol::append_request_frame(
          frame, 0, protocol::QueryRequest{text, {.consistency = ConsistencyLevel::quorum}});
      EXPECT_OK(simulation.run_task(client, [&] { return connection->call(frame, kNoDeadline); }))
          << text;
    }
  }
}

}  // namespace
}  // namespace widecore::simulation
