#include <set>

#include "unit/cql/query_fixture.h"

namespace widecore::cql {
namespace {

constexpr int kNodeCount = 3;
// More than a coordinator writes concurrently, so that a crash can leave a part of them.
constexpr int kPartitionCount = 600;

// Three simulated nodes, of which node 0 coordinates the batches.
class BatchLogTest : public testing::Test {
 protected:
  void SetUp() override {
    for (int index = 0; index < kNodeCount; ++index) machines_[index] = &simulation_.add_machine();
    for (int index = 0; index < kNodeCount; ++index) {
      machines_[index]->start_process([this, index]() -> Task<> {
        nodes_[index] = new server::Node({.seeds = {"machine1", "machine2", "machine3"},
                                          .listen_address = machines_[index]->get_address()});
        EXPECT_OK(co_await nodes_[index]->start());
      });
    }
    simulation_.run_for(10s);
    ASSERT_OK(
        execute_query("CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', "
                      "'replication_factor': 3}"));
    ASSERT_OK(execute_query("CREATE TABLE k.t (p int, batch_id int, PRIMARY KEY (p, batch_id))"));
    ASSERT_OK(execute_query(format_batch("", 0)));
  }

  static std::string format_batch(std::string_view kind, int batch_id) {
    std::string text = fmt::format("BEGIN {} BATCH", kind);
    for (int key = 0; key < kPartitionCount; ++key) {
      text += fmt::format(" INSERT INTO k.t (p, batch_id) VALUES ({}, {})", key, batch_id);
    }
    return text + " APPLY BATCH";
  }

  Task<Result<>> send_query(int node_index, std::string text) {
    Session session;
    const protocol::QueryRequest request{text, {.consistency = ConsistencyLevel::quorum}};
    co_return co_await nodes_[node_index]->get_services().query_processor->execute_request(
        session, request, response_);
  }
  Result<> execute_query(const std::string& text) {
    return simulation_.run_task(*machines_[1], [&] { return send_query(1, text); });
  }
  std::string select_value(const std::string& text) {
    EXPECT_OK(execute_query(text));
    return decode_page(response_.body).rows.at(0);
  }
  std::string count_rows(int batch_id) {
    return select_value(
        fmt::format("SELECT count(*) FROM k.t WHERE batch_id = {} ALLOW FILTERING", batch_id));
  }

  // Cuts the coordinator's power ever later in a batch. Returns the distinct numbers of rows that
  // the other nodes have 15 s later, while it is still down.
  std::set<std::string> count_rows_after_crashes(std::string_view kind) {
    std::set<std::string> counts;
    for (int batch_id = 1; !counts.contains("600") || batch_id <= 12; ++batch_id) {
      machines_[0]->spawn_task([=, this]() -> Task<> {
        std::ignore = co_await send_query(0, format_batch(kind, batch_id));
      });
      simulation_.run_for(1us * (1 << batch_id));
      machines_[0]->cut_power();
      simulation_.run_for(15s);
      counts.insert(count_rows(batch_id));
      machines_[0]->restart_process();
      simulation_.run_for(10s);
    }
    return counts;
  }

  double sum_metric(std::string_view name) {
    double sum = 0;
    for (SimulatedMachine* machine : machines_) {
      sum += simulation_.run_task(*machine, [&] { return get_metric_value(name); });
    }
    return sum;
  }

  Simulation simulation_{1};
  std::array<SimulatedMachine*, kNodeCount> machines_{};
  std::array<server::Node*, kNodeCount> nodes_{};
  Response response_;
};

TEST_F(BatchLogTest, LoggedBatchSurvivesItsCoordinatorWholeOrNotAtAll) {
  EXPECT_EQ(count_rows_after_crashes(""), (std::set<std::string>{"0", "600"}));
  EXPECT_GT(sum_metric("widecore_cql_replayed_batches_total"), 0);
}

TEST_F(BatchLogTest, BatchOfACoordinatorWithAToleratedSkewIsCompletedSoon) {
  machines_[0]->set_clock_skew(-120s);
  simulation_.run_for(15s);
  EXPECT_EQ(count_rows_after_crashes(""), (std::set<std::string>{"0", "600"}));
}

TEST_F(BatchLogTest, UnloggedBatchCanBePartlyApplied) {
  EXPECT_GT(count_rows_after_crashes("UNLOGGED").size(), 2);
}

TEST_F(BatchLogTest, CompletedBatchIsNotReplayed) {
  simulation_.run_for(30s);
  EXPECT_EQ(count_rows(0), "600");
  EXPECT_EQ(sum_metric("widecore_cql_replayed_batches_total"), 0);
}

TEST_F(BatchLogTest, AppliesNothingWithoutAQuorum) {
  machines_[0]->kill_process();
  machines_[2]->kill_process();
  simulation_.run_for(30s);
  EXPECT_EQ(get_error_code(execute_query(format_batch("", 1))), ErrorCode::unavailable);
  EXPECT_EQ(response_.error_context.operation, protocol::OperationKind::batch_log);
  machines_[0]->restart_process();
  simulation_.run_for(30s);
  EXPECT_EQ(count_rows(1), "0");
}

TEST_F(BatchLogTest, CoordinatorThatMissedADropAppliesNoPart) {
  ASSERT_OK(execute_query("CREATE TABLE k.dropped (p int PRIMARY KEY)"));
  simulation_.run_for(1s);
  // After the pause, node 0 has not yet marked its peers as down.
  machines_[0]->pause_process();
  simulation_.isolate_machine(*machines_[0]);
  simulation_.run_for(10s);
  ASSERT_OK(execute_query("DROP TABLE k.dropped"));
  machines_[0]->resume_process();
  const Result<> outcome = simulation_.run_task(*machines_[0], [&] {
    return send_query(0,
                      "BEGIN BATCH INSERT INTO k.dropped (p) VALUES (0) "
                      "INSERT INTO k.t (p, batch_id) VALUES (0, 1) APPLY BATCH");
  });
  EXPECT_EQ(get_error_code(outcome), ErrorCode::timeout);
  simulation_.heal_network();
  simulation_.run_for(30s);
  EXPECT_EQ(count_rows(1), "0");
}

TEST_F(BatchLogTest, HidesItsTable) {
  EXPECT_EQ(select_value("SELECT count(*) FROM system_schema.tables WHERE keyspace_name = 'k'"),
            "1");
  ASSERT_OK(execute_query("DESCRIBE KEYSPACE k"));
  EXPECT_EQ(decode_page(response_.body).rows.size(), 2);
  for (const std::string prefix : {"SELECT * FROM", "DROP TABLE", "TRUNCATE"}) {
    EXPECT_EQ(get_error_code(execute_query(prefix + " k.widecore_batch_log")),
              ErrorCode::invalid_argument);
  }
}

}  // namespace
}  // namespace widecore::cql
