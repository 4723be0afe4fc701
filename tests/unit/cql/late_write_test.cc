// Writes through an alias whose timestamps precede data that an added table has missed.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "convergence/purge/purge_service.h"
#include "model/alias.h"
#include "runtime/unix_time.h"
#include "unit/cql/query_fixture.h"

namespace widecore::cql {
namespace {

using testing::HasSubstr;

class LateWriteTest : public QueryTest {
 protected:
  // The columns of `v1` have other ids.
  void SetUp() override {
    QueryTest::SetUp();
    execute_statements({"CREATE TABLE v1 (k int, c int, w text, PRIMARY KEY (k, c))",
                        "ALTER TABLE v1 ADD (v text, s text static, m map<int, int>)"});
    for (const std::string_view name : {"v2", "v3"}) {
      execute_statements({fmt::format(
          "CREATE TABLE {} (k int, c int, s text static, m map<int, int>, v text, w text, "
          "PRIMARY KEY (k, c))",
          name)});
    }
    execute_statements({"CREATE ALIAS a FOR v1"});
  }

  Timestamp get_time() { return simulation_.run_task(machine_, get_wall_microseconds); }
  std::string execute_refused(std::string_view statement) {
    const Result<std::string> result = send_query(statement);
    EXPECT_EQ(get_error_code(result), ErrorCode::invalid_argument) << statement;
    return result ? "" : result.error().message;
  }
  Result<std::string> insert_value(std::string_view value, Timestamp timestamp) {
    return send_query(fmt::format("INSERT INTO a (k, c, v) VALUES (1, 1, '{}') USING TIMESTAMP {}",
                                  value, timestamp));
  }
};

struct LateWriteCase {
  std::string_view name;
  std::vector<std::string_view> earlier_writes;
  std::vector<std::string_view> loaded_rows;  // JSON with ' in place of ".
  std::string_view late_write;
  std::string_view expected_rows;  // c, s, m, v, w
};

void PrintTo(const LateWriteCase& test_case, std::ostream* stream) { *stream << test_case.name; }

class LateWriteCaseTest : public LateWriteTest,
                          public testing::WithParamInterface<LateWriteCase> {};

constexpr std::string_view kLateInsert =
    "INSERT INTO a (k, c, v) VALUES (1, 1, 'late') USING TIMESTAMP 20";
constexpr std::string_view kNewerInsert =
    "INSERT INTO a (k, c, v) VALUES (1, 1, 'newer') USING TIMESTAMP 40";
constexpr std::string_view kOlderInsert =
    "INSERT INTO a (k, c, v) VALUES (1, 2, 'older') USING TIMESTAMP 15";
constexpr std::string_view kPartitionDeletion = "DELETE FROM a USING TIMESTAMP 30 WHERE k = 1";
constexpr std::string_view kFirstRow = "{'k': 1, 'c': 1, 'v': 'loaded'}";
constexpr std::string_view kSecondRow = "{'k': 1, 'c': 2, 'v': 'loaded'}";

INSTANTIATE_TEST_SUITE_P(
    Cases, LateWriteCaseTest,
    testing::ValuesIn(std::vector<LateWriteCase>{
        {"PartitionDeletion", {kPartitionDeletion}, {}, kLateInsert, ""},
        {"RangeDeletion",
         {"DELETE FROM a USING TIMESTAMP 30 WHERE k = 1 AND c < 5"},
         {},
         kLateInsert,
         ""},
        {"RowDeletionWithAnEqualTimestamp",
         {"DELETE FROM a USING TIMESTAMP 20 WHERE k = 1 AND c = 1"},
         {},
         kLateInsert,
         ""},
        {"CellDeletion",
         {"DELETE v FROM a USING TIMESTAMP 30 WHERE k = 1 AND c = 1"},
         {},
         kLateInsert,
         "1 null null null null"},
        {"ExpiredRow",
         {"INSERT INTO a (k, c, v) VALUES (1, 1, 'expired') USING TIMESTAMP 30 AND TTL 1"},
         {},
         kLateInsert,
         ""},
        {"CollectionAssignment",
         {"UPDATE a USING TIMESTAMP 30 SET m = {2: 2} WHERE k = 1 AND c = 1"},
         {"{'k': 1, 'c': 1, 'm': {'2': 2}}"},
         "UPDATE a USING TIMESTAMP 20 SET m[1] = 1 WHERE k = 1 AND c = 1",
         "1 null {'2': 2} null null"},
        {"ElementDeletion",
         {"DELETE m[1] FROM a USING TIMESTAMP 30 WHERE k = 1 AND c = 1"},
         {},
         "UPDATE a USING TIMESTAMP 20 SET m = m + {1: 1, 3: 3} WHERE k = 1 AND c = 1",
         "1 null {'3': 3} null null"},
        {"StaticCellUnderAPartitionDeletion",
         {kPartitionDeletion},
         {kSecondRow},
         "UPDATE a USING TIMESTAMP 20 SET s = 'late' WHERE k = 1",
         "2 null null 'loaded' null"},
        {"NewerValue", {kNewerInsert}, {kFirstRow}, kLateInsert, "1 null null 'newer' null"},
        {"OlderValue",
         {"INSERT INTO a (k, c, v) VALUES (1, 1, 'older') USING TIMESTAMP 15",
          "DELETE FROM a USING TIMESTAMP 50 WHERE k = 2"},
         {kFirstRow},
         kLateInsert,
         "1 null null 'late' null"},
        {"LateRowDeletion",
         {kNewerInsert},
         {kFirstRow},
         "DELETE FROM a USING TIMESTAMP 20 WHERE k = 1 AND c = 1",
         "1 null null 'newer' null"},
        {"LateRangeDeletion",
         {kNewerInsert, kOlderInsert},
         {kFirstRow, kSecondRow},
         "DELETE FROM a USING TIMESTAMP 20 WHERE k = 1 AND c > 0",
         "1 null null 'newer' null"},
        {"LatePartitionDeletion",
         {kNewerInsert, kOlderInsert, "UPDATE a USING TIMESTAMP 40 SET s = 'newer' WHERE k = 1"},
         {kFirstRow, "{'k': 1, 'c': 2, 's': 'loaded', 'v': 'loaded'}"},
         "DELETE FROM a USING TIMESTAMP 20 WHERE k = 1",
         "1 'newer' null 'newer' null"},
        {"LateCollectionAssignment",
         {"UPDATE a USING TIMESTAMP 30 SET m[2] = 2 WHERE k = 1 AND c = 1"},
         {"{'k': 1, 'c': 1, 'm': {'2': 2}}"},
         "UPDATE a USING TIMESTAMP 20 SET m = {1: 1} WHERE k = 1 AND c = 1",
         "1 null {'1': 1, '2': 2} null null"},
        {"DeletionSparesTheOtherLoadedRows",
         {kPartitionDeletion, "INSERT INTO a (k, c, v) VALUES (1, 2, 'newer') USING TIMESTAMP 40"},
         {kSecondRow},
         kLateInsert,
         "2 null null 'loaded' null"},
        {"RowThatWasWrittenAgainAfterItsDeletion",
         {kPartitionDeletion, "UPDATE a USING TIMESTAMP 40 SET w = 'newer' WHERE k = 1 AND c = 1"},
         {"{'k': 1, 'c': 1, 'w': 'loaded'}"},
         kLateInsert,
         "1 null null null 'newer'"},
        {"OtherCellsKeepTheirLoadedValues",
         {"UPDATE a USING TIMESTAMP 40 SET w = 'newer', m[2] = 2 WHERE k = 1 AND c = 1"},
         {"{'k': 1, 'c': 1, 'w': 'loaded', 'm': {'2': 7}}"},
         "UPDATE a USING TIMESTAMP 20 SET v = 'late', m[1] = 1 WHERE k = 1 AND c = 1",
         "1 null {'1': 1, '2': 7} 'late' 'loaded'"},
        {"LoggedBatch",
         {kPartitionDeletion},
         {},
         "BEGIN BATCH INSERT INTO a (k, c) VALUES (1, 1) USING TIMESTAMP 20; "
         "INSERT INTO a (k, c) VALUES (2, 2) USING TIMESTAMP 20; "
         "INSERT INTO a (k, c) VALUES (1, 3); APPLY BATCH",
         "3 null null null null; 2 null null null null"},
        {"UnloggedBatch",
         {kPartitionDeletion, kNewerInsert},
         {kFirstRow},
         "BEGIN UNLOGGED BATCH USING TIMESTAMP 20 DELETE FROM a WHERE k IN (1, 3); "
         "UPDATE a SET v = 'late' WHERE k IN (1, 2) AND c IN (1, 2); APPLY BATCH",
         "1 null null 'newer' null; 1 null null 'late' null; 2 null null 'late' null"}}),
    [](const auto& info) { return std::string(info.param.name); });

TEST_P(LateWriteCaseTest, IsOrderedAgainstTheMissedWrites) {
  for (const std::string_view write : GetParam().earlier_writes) execute_statements({write});
  simulation_.run_for(3s);
  execute_statements({"ALTER ALIAS a FOR v1 ALSO WRITE v2", GetParam().late_write});
  for (const std::string_view row : GetParam().loaded_rows) {
    std::string json(row);
    std::ranges::replace(json, '\'', '"');
    execute_statements(
        {fmt::format("INSERT INTO v2 JSON '{}' DEFAULT UNSET USING TIMESTAMP 10", json)});
  }
  execute_statements({"ALTER ALIAS a FOR v2 ALSO WRITE v1"});
  EXPECT_EQ(select_rows("SELECT c, s, m, v, w FROM a WHERE k IN (1, 2)"), GetParam().expected_rows);
}

// Loaded list elements have other paths than the originals, so a copy could appear beside them.
TEST_F(LateWriteTest, WriteBelowTheLoadLeavesLoadedColumnsUnchanged) {
  for (const std::string_view table : {"v2", "v1"}) {
    execute_statements(
        {fmt::format("ALTER TABLE {} ADD (l list<int>, sl list<int> static)", table)});
  }
  const std::vector<std::string_view> late_writes = {
      "DELETE FROM a USING TIMESTAMP 5 WHERE k = {}",
      "DELETE FROM a USING TIMESTAMP 5 WHERE k = {} AND c > 0",
      "DELETE FROM a USING TIMESTAMP 5 WHERE k = {} AND c = 1",
      "DELETE sl, l, m, v FROM a USING TIMESTAMP 5 WHERE k = {} AND c = 1",
      "INSERT INTO a (k, c, sl, l, m, v) VALUES ({}, 1, [9], [9], {{2: 9}}, '') USING TIMESTAMP 5",
      "UPDATE a USING TIMESTAMP 2 SET l = l + [9] WHERE k = {} AND c = 1"};
  for (size_t key = 0; key < late_writes.size(); ++key) {
    execute_statements({fmt::format("DELETE FROM a USING TIMESTAMP 3 WHERE k = {}", key),
                        fmt::format("UPDATE a USING TIMESTAMP 40 SET sl = sl + [1], l = l + [1], "
                                    "m = m + {{1: 1, 2: 2}}, v = 'old' WHERE k = {} AND c = 1",
                                    key)});
  }
  execute_statements({"ALTER ALIAS a FOR v1 ALSO WRITE v2"});
  for (size_t key = 0; key < late_writes.size(); ++key) {
    execute_statements({fmt::format("INSERT INTO v2 (k, c, sl, l, m, v) VALUES ({}, 1, [1], [1], "
                                    "{{1: 1}}, 'loaded') USING TIMESTAMP 10",
                                    key),
                        fmt::format(fmt::runtime(late_writes[key]), key)});
    EXPECT_EQ(select_rows(fmt::format("SELECT sl, l, m, v FROM v2 WHERE k = {}", key)),
              "[1] [1] {'1': 1} 'loaded'")
        << late_writes[key];
  }
}

// The job has replaced rows 1 and 2, omitted row 3, and loaded the deleted row 4.
TEST_F(LateWriteTest, WriteOfOneRowLeavesOtherLoadedAndOmittedRowsUnchanged) {
  execute_statements(
      {("BEGIN BATCH USING TIMESTAMP 40 "
        "UPDATE a SET v = 'old' WHERE k = 1 AND c IN (1, 2, 3); "
        "DELETE FROM a WHERE k = 1 AND c = 4; APPLY BATCH"),
       "ALTER ALIAS a FOR v1 ALSO WRITE v2",
       "UPDATE v2 USING TIMESTAMP 10 SET v = 'loaded' WHERE k = 1 AND c IN (1, 2, 4)",
       "ALTER ALIAS a FOR v2 ALSO WRITE v1", kLateInsert});
  EXPECT_EQ(select_rows("SELECT c, v FROM a"), "1 'old'; 2 'loaded'; 4 'loaded'");
}

// The load lacks the batch, as if that had failed. The added table should finally have either both
// of its rows or none.
TEST_F(LateWriteTest, KnownIssueCopiesAPartOfAFailedBatch) {
  execute_statements({("BEGIN BATCH USING TIMESTAMP 40 INSERT INTO a (k, c, v) VALUES (1, 1, 'x'); "
                       "INSERT INTO a (k, c, v) VALUES (1, 2, 'x'); APPLY BATCH"),
                      "ALTER ALIAS a FOR v1 ALSO WRITE v2", kLateInsert});
  const std::string row_count = select_rows("SELECT count(*) FROM v2 WHERE k = 1");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(row_count, "1"), "row_count");
}

// Each write is below the append, and above the copy that the previous write has stored.
TEST_F(LateWriteTest, CopiedListElementSurvivesLaterLateWrites) {
  execute_statements({"ALTER TABLE v2 ADD l list<int>", "ALTER TABLE v1 ADD l list<int>",
                      "UPDATE a USING TIMESTAMP 40 SET l = l + [1] WHERE k = 1 AND c = 1",
                      "ALTER ALIAS a FOR v1 ALSO WRITE v2",
                      "INSERT INTO v2 (k, c, l) VALUES (1, 1, [1]) USING TIMESTAMP 10"});
  for (const std::string_view write :
       {"DELETE FROM a USING TIMESTAMP 5 WHERE k = 1",
        "UPDATE a USING TIMESTAMP 15 SET l = [2] WHERE k = 1 AND c = 1",
        "DELETE FROM a USING TIMESTAMP 20 WHERE k = 1 AND c = 1",
        "UPDATE a USING TIMESTAMP 25 SET l = l + [3] WHERE k = 1 AND c = 1",
        "DELETE l FROM a USING TIMESTAMP 30 WHERE k = 1 AND c = 1"}) {
    execute_statements({write});
    EXPECT_EQ(select_rows("SELECT l FROM v2"), select_rows("SELECT l FROM v1")) << write;
  }
  EXPECT_EQ(select_rows("SELECT l FROM v2"), "[1]");
}

TEST_F(LateWriteTest, IsOrderedAfterASwitchAndAfterARollback) {
  execute_statements({kPartitionDeletion, "ALTER ALIAS a FOR v1 ALSO WRITE v2"});
  Timestamp timestamp = 20;
  for (const std::string_view tables : {"v2 ALSO WRITE v1", "v1 ALSO WRITE v2"}) {
    execute_statements(
        {fmt::format("ALTER ALIAS a FOR {}", tables),
         fmt::format("INSERT INTO a (k, c) VALUES (1, {0}) USING TIMESTAMP {0}", ++timestamp)});
    EXPECT_EQ(select_rows("SELECT c FROM v1") + select_rows("SELECT c FROM v2"), "");
  }
  // The first table has missed nothing.
  execute_statements({"ALTER ALIAS a FOR v1", kLateInsert});
}

TEST_F(LateWriteTest, SecondRefreshUsesEachTableForTheTimestampsThatItHas) {
  execute_statements(
      {kPartitionDeletion, "ALTER ALIAS a FOR v1 ALSO WRITE v2",
       "ALTER ALIAS a FOR v2 ALSO WRITE v1", "DELETE FROM a USING TIMESTAMP 60 WHERE k = 2",
       "ALTER ALIAS a FOR v2 ALSO WRITE v3, v1", kLateInsert, "ALTER ALIAS a FOR v2 ALSO WRITE v3",
       "INSERT INTO a (k, c) VALUES (2, 1) USING TIMESTAMP 31"});
  EXPECT_EQ(select_rows("SELECT k FROM v2") + select_rows("SELECT k FROM v3"), "");
  EXPECT_THAT(execute_refused(kLateInsert), HasSubstr("not above 30"));
  execute_statements({"ALTER ALIAS a FOR v3 ALSO WRITE v2", "ALTER ALIAS a FOR v3"});
  EXPECT_THAT(execute_refused("INSERT INTO a (k, c) VALUES (3, 1) USING TIMESTAMP 31"),
              HasSubstr("not above 60"));
}

TEST_F(LateWriteTest, IsRefusedOnceTheEarlierTableIsRemoved) {
  execute_statements({kPartitionDeletion, "ALTER ALIAS a FOR v1 ALSO WRITE v2",
                      "ALTER ALIAS a FOR v2 ALSO WRITE v1", "ALTER ALIAS a FOR v2"});
  for (const std::string_view statement :
       {kLateInsert, kPartitionDeletion,
        std::string_view("BEGIN BATCH INSERT INTO a (k, c) VALUES (2, 1); "
                         "INSERT INTO a (k, c) VALUES (1, 1) USING TIMESTAMP 30; APPLY BATCH")}) {
    EXPECT_THAT(execute_refused(statement), HasSubstr("is not above 30"));
  }
  EXPECT_EQ(select_rows("SELECT k FROM a"), "");
  // A table that has missed those writes does not pass them on.
  execute_statements({"ALTER ALIAS a FOR v2 ALSO WRITE v3", "ALTER ALIAS a FOR v3 ALSO WRITE v2",
                      "ALTER ALIAS a FOR v3"});
  execute_refused(kLateInsert);
  ASSERT_OK(insert_value("later", 31));
  EXPECT_EQ(select_rows("SELECT v FROM a"), "'later'");
}

TEST_F(LateWriteTest, DeletionFromAFastClockHidesWritesUntilItsTimestamp) {
  const Timestamp future_time = get_time() + to_microseconds(100s);
  execute_statements({fmt::format("DELETE FROM a USING TIMESTAMP {} WHERE k = 1", future_time),
                      "ALTER ALIAS a FOR v1 ALSO WRITE v2", "ALTER ALIAS a FOR v2 ALSO WRITE v1",
                      "INSERT INTO a (k, c) VALUES (1, 1)", "INSERT INTO a (k, c) VALUES (2, 2)"});
  EXPECT_EQ(select_rows("SELECT k FROM a"), "2");
  EXPECT_THAT(execute_refused("ALTER ALIAS a FOR v2"), HasSubstr("100 more seconds"));
  EXPECT_FALSE(send_query("ALTER ALIAS a FOR v2", {.default_timestamp = future_time + 1}));
  simulation_.run_for(100s);
  execute_statements({"ALTER ALIAS a FOR v2", "INSERT INTO a (k, c) VALUES (1, 3)"});
  EXPECT_EQ(select_rows("SELECT c FROM a WHERE k = 1"), "3");
}

TEST_F(LateWriteTest, RefusalOutlastsTheAliasUntilTheTableIsTruncated) {
  execute_statements({kPartitionDeletion, "ALTER ALIAS a FOR v1 ALSO WRITE v2",
                      "ALTER ALIAS a FOR v2 ALSO WRITE v1", "DROP ALIAS a",
                      "CREATE ALIAS a FOR v2"});
  EXPECT_THAT(execute_refused(kLateInsert), HasSubstr("is not above 30"));
  execute_statements({"DROP ALIAS a", "TRUNCATE v2", "CREATE ALIAS a FOR v2", kLateInsert});
}

TEST_F(LateWriteTest, ResetOfThePurgeFenceLowersOnlyATimestampThatNoRightClockAllows) {
  const auto reset_fence = [&] {
    return simulation_.run_task(machine_,
                                [&] { return get_node().get_services().purge->reset_cutoffs(); });
  };
  restart_processors({.max_timestamp_lead = 1000h});
  for (const auto& [lead, is_lowered] : {std::pair{71h, false}, {100h, true}}) {
    execute_statements({"DROP ALIAS a", "CREATE ALIAS a FOR v1",
                        fmt::format("DELETE FROM a USING TIMESTAMP {} WHERE k = 1",
                                    get_time() + to_microseconds(lead)),
                        "ALTER ALIAS a FOR v1 ALSO WRITE v2", "DROP ALIAS a"});
    EXPECT_THAT(execute_refused("CREATE ALIAS a FOR v2"), HasSubstr("more seconds"));
    EXPECT_EQ(reset_fence().value(), is_lowered);
    ASSERT_EQ(send_query("CREATE ALIAS a FOR v2").has_value(), is_lowered);
    execute_statements({"CREATE ALIAS IF NOT EXISTS a FOR v1"});
  }
  execute_statements({"INSERT INTO a (k, c) VALUES (1, 1)"});
  EXPECT_EQ(select_rows("SELECT c FROM v2"), "1");
}

TEST_F(LateWriteTest, OnlyALateWriteReads) {
  execute_statements({"DELETE FROM a WHERE k = 1", "ALTER ALIAS a FOR v1 ALSO WRITE v2"});
  const auto count_reads = [&] { return read_metric("widecore_coordinator_reads_total"); };
  const double initial_count = count_reads();
  execute_statements(
      {"INSERT INTO a (k, c, m) VALUES (2, 1, {1: 1})", "DELETE FROM a WHERE k = 3"});
  EXPECT_EQ(count_reads(), initial_count);
  execute_statements({kLateInsert});
  EXPECT_EQ(count_reads(), initial_count + 1);
}

TEST_F(LateWriteTest, CopiesSeveralPagesUpToTheSizeLimit) {
  for (int row = 0; row < 10; ++row) {
    execute_statements(
        {fmt::format("INSERT INTO a (k, c, v) VALUES (1, {}, '{}') USING TIMESTAMP {}", row,
                     std::string(100_KiB, 'v'), 10 + row)});
  }
  execute_statements({"ALTER ALIAS a FOR v1 ALSO WRITE v2"});
  restart_processors({.max_write_bytes = 650_KiB});
  EXPECT_THAT(execute_refused("DELETE FROM a USING TIMESTAMP 12 WHERE k = 1"),
              HasSubstr("size limit"));
  EXPECT_EQ(select_rows("SELECT count(*) FROM v1"), "10");
  execute_statements({"DELETE FROM a USING TIMESTAMP 14 WHERE k = 1"});
  EXPECT_EQ(select_rows("SELECT c FROM v2"), "5; 6; 7; 8; 9");
}

TEST_F(LateWriteTest, ChangesThatNeedTheMeasurementWaitForIt) {
  const QualifiedName name{"test", "a"};
  const auto alter_alias = [&](const Schema& schema, std::vector<QualifiedName> tables) {
    return apply_schema_change(schema, AlterAlias{name, std::move(tables)});
  };
  const Schema added = alter_alias(get_metadata()->get_schema(), {{"", "v1"}, {"", "v2"}}).value();
  const Schema switched = alter_alias(added, {{"", "v2"}, {"", "v1"}}).value();
  EXPECT_EQ(get_error_code(alter_alias(switched, {{"", "v2"}})), ErrorCode::unavailable);
  const TableId table_id = switched.find_table("test", "v2")->table_id;
  for (const SchemaChange& change :
       {SchemaChange(DropAlias{name}),
        SchemaChange(FloorChange{.raised_missed_timestamps = {{table_id, 9}}})}) {
    EXPECT_EQ(get_error_code(apply_schema_change(switched, change)), ErrorCode::unavailable);
  }
  EXPECT_EQ(get_error_code(
                apply_schema_change(switched, SetMissedTimestamp{name, added.change_count, 7})),
            ErrorCode::conflict);
  const Schema measured =
      apply_schema_change(switched, SetMissedTimestamp{name, switched.change_count, 7}).value();
  EXPECT_EQ(measured.find_table("test", "v1")->max_missed_timestamp, kMissingTimestamp);
  EXPECT_EQ(measured.find_table("test", "v2")->max_missed_timestamp, 7);
  EXPECT_OK(alter_alias(measured, {{"", "v2"}}));
}

}  // namespace
}  // namespace widecore::cql
