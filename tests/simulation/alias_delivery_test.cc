// Writes at weak consistency levels and in other datacenters, which a batch job must not miss.
#include <gtest/gtest-spi.h>

#include "simulation/fixtures/alias_fixture.h"

namespace widecore::simulation {
namespace {

class AliasDeliveryTest : public TwoDatacenterAliasTest {
 protected:
  static constexpr size_t kRowCount = 500;

  void SetUp() override {
    TwoDatacenterAliasTest::SetUp();
    execute_statements(
        {"ALTER TABLE ks.v2 ADD padding text", "ALTER TABLE ks.v1 ADD padding text"});
  }

  // `node` acknowledges the rows while it is isolated. Their delivery takes about 10 s.
  void write_undelivered_rows(size_t node, std::string_view table, ConsistencyLevel level) {
    simulation_.isolate_machine(*machines_[node]);
    simulation_.run_for(10s);
    for (size_t key = 0; key < kRowCount; ++key) {
      std::string padding(40_KiB, 'p');
      for (char& character : padding) character += simulation_.get_random().draw_below(10);
      ASSERT_OK(execute_query(
          node, fmt::format("INSERT INTO {} (k, padding) VALUES ({}, '{}')", table, key, padding),
          level));
    }
    simulation_.set_send_bandwidth(*machines_[node], 2_MiB);
    simulation_.heal_network();
  }
  void repeat_statement(std::string_view text) {
    for (int attempt = 0; !execute_query(0, text); ++attempt) {
      ASSERT_LT(attempt, 100);
      simulation_.run_for(200ms);
    }
  }
};

TEST_F(AliasDeliveryTest, JobFindsTheWritesOfAnotherDatacenter) {
  execute_statements({"DELETE FROM ks.a WHERE k = -1", kAddNewTable,
                      "ALTER ALIAS ks.a FOR v2 ALSO WRITE v1", "ALTER ALIAS ks.a FOR v2",
                      "TRUNCATE ks.v1"});
  write_undelivered_rows(kRemoteNode, "ks.a", ConsistencyLevel::local_quorum);
  repeat_statement("ALTER ALIAS ks.a FOR v2 ALSO WRITE v1");
  EXPECT_EQ(count_rows(0, "SELECT k FROM ks.a"), kRowCount);
}

TEST_F(AliasDeliveryTest, LateWriteFindsTheWeakWritesOfAFirstTable) {
  write_undelivered_rows(2, "ks.v1", ConsistencyLevel::one);
  // It succeeds once node 0 counts all replicas as up.
  while (!execute_query(0, "DELETE FROM ks.v1 WHERE k = -1", ConsistencyLevel::all)) {
    simulation_.run_for(100ms);
  }
  repeat_statement(kAddNewTable);
  machines_[2]->kill_process();
  simulation_.run_for(10s);
  ASSERT_EQ(count_rows(0, "SELECT k FROM ks.a"), kRowCount);
  execute_statements(
      {fmt::format("DELETE FROM ks.a USING TIMESTAMP 20 WHERE k = {}", kRowCount - 1)});
  EXPECT_EQ(count_rows(0, "SELECT k FROM ks.v2"), 1);
}

TEST_F(AliasDeliveryTest, KnownIssueSwitchHidesAFailedWriteThatWasRead) {
  constexpr std::string_view kSelect = "SELECT k FROM ks.a";
  // With the lease of this write, node 0 stores the next one although it is isolated.
  ASSERT_OK(execute_query(0, "DELETE FROM ks.a WHERE k = -1"));
  simulation_.isolate_machine(*machines_[0]);
  ASSERT_FALSE(execute_query(0, "INSERT INTO ks.a (k) VALUES (1)"));
  simulation_.run_for(10s);
  ASSERT_OK(execute_query(1, kAddNewTable));
  ASSERT_EQ(count_rows(1, kSelect), 0) << "the job's input has the failed write";
  simulation_.heal_network();
  simulation_.run_for(30s);
  const auto count_rows_at_quorum = [&] {
    ByteBuffer reply = execute_query(1, kSelect, ConsistencyLevel::quorum).value();
    return client::ResultSet::decode(std::move(reply)).value().get_row_count();
  };
  ASSERT_EQ(count_rows_at_quorum(), 1);
  ASSERT_OK(execute_query(1, "ALTER ALIAS ks.a FOR v2 ALSO WRITE v1"));
  const size_t row_count = count_rows_at_quorum();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(row_count, 1), "row_count");

  // The remedy.
  ASSERT_OK(execute_query(1, "INSERT INTO ks.a (k) VALUES (1)"));
  EXPECT_EQ(count_rows_at_quorum(), 1);
}

class WeakAliasWriteTest : public TwoDatacenterAliasTest,
                           public testing::WithParamInterface<ConsistencyLevel> {};

INSTANTIATE_TEST_SUITE_P(Levels, WeakAliasWriteTest,
                         testing::Values(ConsistencyLevel::any, ConsistencyLevel::one,
                                         ConsistencyLevel::local_one, ConsistencyLevel::two,
                                         ConsistencyLevel::three));

// The first write has left a lease.
TEST_P(WeakAliasWriteTest, IsNotAcknowledgedByAnIsolatedReplica) {
  ASSERT_OK(execute_query(0, "INSERT INTO ks.a (k) VALUES (1)", GetParam()));
  simulation_.isolate_machine(*machines_[0]);
  EXPECT_FALSE(execute_query(0, "DELETE FROM ks.a WHERE k = 1", GetParam()));
}

TEST_P(WeakAliasWriteTest, SucceedsWithoutTheOtherDatacenter) {
  machines_[kRemoteNode]->kill_process();
  simulation_.run_for(10s);
  EXPECT_OK(execute_query(0, "INSERT INTO ks.a (k) VALUES (1)", GetParam()));
}

TEST_P(WeakAliasWriteTest, SucceedsThroughADatacenterWithoutReplicas) {
  execute_statements(
      {"CREATE KEYSPACE east WITH replication = {'class': 'NetworkTopologyStrategy', 'east': 3}",
       "CREATE TABLE east.v1 (k int PRIMARY KEY)", "CREATE ALIAS east.a FOR v1"});
  const auto try_insert = [&](std::string_view table) {
    const std::string text = fmt::format("INSERT INTO east.{} (k) VALUES (1)", table);
    return execute_query(kRemoteNode, text, GetParam()).has_value();
  };
  EXPECT_EQ(try_insert("v1"), GetParam() != ConsistencyLevel::local_one);
  EXPECT_EQ(try_insert("a"), GetParam() != ConsistencyLevel::local_one);
}

}  // namespace
}  // namespace widecore::simulation
