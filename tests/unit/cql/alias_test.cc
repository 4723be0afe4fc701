#include "model/alias.h"

#include <gmock/gmock.h>

#include "model/partition_writer.h"
#include "model/schema_change.h"
#include "unit/cql/query_fixture.h"

namespace widecore::cql {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class AliasStatementTest : public QueryTest {
 protected:
  // The columns of the two tables have different ids.
  void SetUp() override {
    QueryTest::SetUp();
    execute_statements(
        {"CREATE TABLE v1 (k int, c int, v text, PRIMARY KEY (k, c))",
         "ALTER TABLE v1 ADD (s int static, m map<int, int>, l list<int>)",
         "CREATE TABLE v2 (k int, c int, s int static, l list<int>, m map<int, int>, v text, "
         "PRIMARY KEY (k, c))",
         "CREATE ALIAS a FOR v1 ALSO WRITE v2"});
  }

  std::string describe_aliases() {
    return select_rows(
        "SELECT alias_name, read_table, written_tables, loading_tables FROM system_schema.aliases");
  }
  void expect_refusal(std::string_view statement, std::string_view expected_message) {
    const Uuid version = get_metadata()->get_schema().version;
    const Result<std::string> result = send_query(statement);
    ASSERT_FALSE(result) << statement;
    EXPECT_THAT(result.error().message, HasSubstr(expected_message)) << statement;
    EXPECT_EQ(get_metadata()->get_schema().version, version) << statement;
  }
};

TEST_F(AliasStatementTest, WritesReachAllTablesWithEqualTimestamps) {
  execute_statements(
      {"INSERT INTO a (k, c, s, l, m, v) VALUES (1, 1, 7, [1], {1: 2}, 'x') USING TTL 1000",
       R"(INSERT INTO a JSON '{"k": 1, "c": 2, "v": "json"}' DEFAULT UNSET)",
       "UPDATE a SET l = l + [2], m[3] = 4, v = 'y' WHERE k = 1 AND c = 1",
       "BEGIN BATCH INSERT INTO a (k,c) VALUES (2,1); INSERT INTO a (k,c) VALUES (3,1) APPLY BATCH",
       "INSERT INTO a (k, c) VALUES (3, 2)", "DELETE FROM a WHERE k = 2",
       "DELETE FROM a WHERE k = 3 AND c > 1", "DELETE m[1] FROM a WHERE k = 1 AND c = 1"});
  const auto select_all = [&](std::string_view table, std::string_view selectors) {
    return select_rows(fmt::format("SELECT {} FROM {} WHERE k IN (1, 2, 3)", selectors, table));
  };
  for (const std::string_view table : {"a", "v1", "v2"}) {
    EXPECT_EQ(select_all(table, "*"),
              "1 1 7 [1, 2] {'3': 4} 'y'; 1 2 7 null null 'json'; 3 1 null null null null");
  }
  EXPECT_EQ(select_all("v1", "writetime(v), writetime(s), ttl(s)"),
            select_all("v2", "writetime(v), writetime(s), ttl(s)"));
}

TEST_F(AliasStatementTest, BatchMayNameAnAliasAndItsTables) {
  execute_statements(
      {"BEGIN BATCH INSERT INTO a (k, c) VALUES (1, 1); INSERT INTO v1 (k, c) VALUES (1, 2); "
       "INSERT INTO v2 (k, c) VALUES (1, 3); APPLY BATCH"});
  EXPECT_EQ(select_rows("SELECT c FROM v1"), "1; 2");
  EXPECT_EQ(select_rows("SELECT c FROM v2"), "1; 3");
}

TEST_F(AliasStatementTest, LoggedBatchOfOnePartitionNeedsNoBatchLog) {
  execute_statements(
      {"BEGIN BATCH INSERT INTO a (k, c) VALUES (1, 5); "
       "DELETE FROM a WHERE k = 1 AND c < 3; APPLY BATCH"});
  EXPECT_EQ(select_rows("SELECT c FROM v2"), "5");
  EXPECT_EQ(get_metadata()->get_schema().find_table("test", kBatchLogTableName), nullptr);
}

TEST_F(AliasStatementTest, PreparedStatementsFollowEachChangeWithoutBeingPreparedAgain) {
  execute_statements({"INSERT INTO v1 (k, c, v) VALUES (1, 1, 'old')",
                      "INSERT INTO v2 (k, c, v) VALUES (1, 1, 'new')"});
  const auto select = prepare_statement("SELECT v FROM a WHERE k = ?");
  const auto insert = prepare_statement("INSERT INTO a (k, c, v) VALUES (?, 2, 'x')");
  EXPECT_EQ(select.bind_columns[0].table, "a");
  EXPECT_EQ(select.result_columns[0].table, "a");
  EXPECT_THAT(select.partition_key_indexes, ElementsAre(0));
  const auto execute = [&](Bytes id, int32_t key) {
    const std::string value = encode_integer(key);
    return send_request(protocol::ExecuteRequest{id, {.values = {Bytes(value)}}});
  };
  int32_t key = 1;
  for (const auto& [definition, expected] :
       {std::pair{"v2 ALSO WRITE v1", "'new'"}, {"v1 ALSO WRITE v2", "'old'"}, {"v1", "'old'"}}) {
    execute_statements({fmt::format("ALTER ALIAS a FOR {}", definition)});
    for (uint32_t core = 0; core < kCoreCount; ++core) {
      const Result<std::string> body = execute(select.statement_id, 1);
      ASSERT_OK(body);
      EXPECT_THAT(decode_page(*body).rows, ElementsAre(expected));
    }
    ASSERT_OK(execute(insert.statement_id, ++key));
  }
  EXPECT_EQ(select_rows("SELECT k FROM v1 WHERE k IN (2, 3, 4)"), "2; 3; 4");
  EXPECT_EQ(select_rows("SELECT k FROM v2 WHERE k IN (2, 3, 4)"), "2; 3");
  execute_statements({"DROP ALIAS a"});
  EXPECT_EQ(get_error_code(execute(select.statement_id, 1)), ErrorCode::unprepared);
}

TEST_F(AliasStatementTest, StatementIdChangesWithTheTypesBehindTheName) {
  const std::string id = prepare_statement("INSERT INTO a (k, c, v) VALUES (1, 1, ?)").statement_id;
  execute_statements({"CREATE TABLE other (k int, c int, v blob, PRIMARY KEY (k, c))",
                      "DROP ALIAS a", "CREATE ALIAS a FOR other"});
  EXPECT_NE(prepare_statement("INSERT INTO a (k, c, v) VALUES (1, 1, ?)").statement_id, id);
}

TEST_F(AliasStatementTest, TableIsLoadingUntilItsFirstRead) {
  EXPECT_EQ(describe_aliases(), "'a' 'v1' ['v1', 'v2'] ['v2']");
  execute_statements({"ALTER ALIAS a FOR v1 ALSO WRITE test.v2"});
  EXPECT_EQ(describe_aliases(), "'a' 'v1' ['v1', 'v2'] ['v2']");
  execute_statements({"ALTER ALIAS a FOR v2 ALSO WRITE v1"});
  EXPECT_EQ(describe_aliases(), "'a' 'v2' ['v2', 'v1'] []");
  execute_statements({"ALTER ALIAS a FOR v2", "TRUNCATE v1", "ALTER ALIAS a FOR v2 ALSO WRITE v1"});
  EXPECT_EQ(describe_aliases(), "'a' 'v2' ['v2', 'v1'] ['v1']");
  execute_statements({"DROP ALIAS a", "DROP ALIAS IF EXISTS a", "ALTER ALIAS IF EXISTS a FOR v1"});
  EXPECT_EQ(describe_aliases(), "");
  EXPECT_FALSE(get_metadata()->get_schema().find_table("test", "v1")->is_loading);
}

TEST_F(AliasStatementTest, ColumnIsAddedToTheReadTableLastAndDroppedThereFirst) {
  expect_refusal("ALTER TABLE v1 ADD n int", "table v2 must have the column n int");
  execute_statements({"ALTER TABLE v2 ADD n int"});
  expect_refusal("ALTER ALIAS a FOR v2 ALSO WRITE v1", "table v1 must have the column n int");
  expect_refusal("SELECT n FROM a", "n");
  execute_statements({"ALTER TABLE v1 ADD n int", "INSERT INTO a (k, c, n) VALUES (1, 1, 5)"});
  EXPECT_EQ(select_rows("SELECT n FROM v2"), "5");
  expect_refusal("ALTER TABLE v2 DROP n", "table v2 must have the column n int");
  execute_statements({"ALTER TABLE v1 DROP n", "ALTER TABLE v2 DROP n"});
}

TEST_F(AliasStatementTest, DroppedColumnReturnsOnlyWithoutItsValuesInOtherTables) {
  execute_statements({"INSERT INTO a (k, c, v) VALUES (1, 1, 'dropped')", "ALTER TABLE v1 DROP v"});
  expect_refusal("ALTER TABLE v1 ADD v text", "first drop the column from v2");
  execute_statements({"ALTER TABLE v2 DROP v", "ALTER TABLE v2 ADD v text",
                      "ALTER TABLE v1 ADD v text", "ALTER ALIAS a FOR v2 ALSO WRITE v1"});
  EXPECT_EQ(select_rows("SELECT k, v FROM a"), "1 null");
  // A table that is added again is empty.
  execute_statements({"ALTER TABLE v2 DROP v", "ALTER ALIAS a FOR v2", "ALTER TABLE v2 ADD v text",
                      "TRUNCATE v1", "ALTER ALIAS a FOR v2 ALSO WRITE v1"});
}

TEST_F(AliasStatementTest, AddsOnlyAnEmptyTable) {
  constexpr std::string_view kAddTable = "ALTER ALIAS a FOR v1 ALSO WRITE v2";
  for (const std::string_view write :
       {"INSERT INTO a (k, c) VALUES (1, 1)", "DELETE FROM a WHERE k = 1"}) {
    execute_statements({write, kAddTable, "ALTER ALIAS a FOR v1"});
    expect_refusal(kAddTable, "TRUNCATE test.v2");
    execute_statements({"DROP ALIAS a"});
    expect_refusal("CREATE ALIAS a FOR v1 ALSO WRITE v2", "TRUNCATE test.v2");
    execute_statements({"CREATE ALIAS a FOR v1", "TRUNCATE v2", kAddTable});
  }
}

// The commit log of the node admits a mutation of about 760 KiB.
TEST_F(AliasStatementTest, LoggedBatchHasTheSameSizeLimitWithTwoTables) {
  std::string batch = "BEGIN BATCH ";
  for (int key = 0; key < 8; ++key) {
    batch += fmt::format("INSERT INTO a (k, c, v) VALUES ({}, 1, '{}'); ", key,
                         std::string(64_KiB, 'v'));
  }
  EXPECT_OK(send_query(batch + "APPLY BATCH"));
  EXPECT_EQ(select_rows("SELECT count(*) FROM v2"), "8");
}

TEST_F(AliasStatementTest, MutationFromBeforeANewFieldFitsTheTables) {
  execute_statements({"CREATE TYPE point (x int)", "ALTER TABLE v2 ADD p list<frozen<point>>",
                      "ALTER TABLE v1 ADD p list<frozen<point>>"});
  const auto get_table = [&](std::string_view name) {
    return *get_metadata()->get_schema().find_table("test", name);
  };
  const TableSchema old_table = get_table("v1");
  Cell cell{.column_id = old_table.find_column("p")->id, .liveness = {1}, .path = "path"};
  ByteBuffer partition;
  append_header(partition, {}, {&cell, 1});
  execute_statements({"ALTER TYPE point ADD y int"});
  EXPECT_TRUE(convert_column_ids(old_table, get_table("v2"), partition).has_all_columns);
  EXPECT_FALSE(convert_column_ids(get_table("v1"), old_table, partition).has_all_columns);
}

TEST_F(AliasStatementTest, FollowsANewFieldOfAUserType) {
  execute_statements({"CREATE TYPE point (x int)", "ALTER TABLE v2 ADD p point",
                      "ALTER TABLE v1 ADD p point", "ALTER TYPE point ADD y int",
                      "INSERT INTO a (k, c, p) VALUES (1, 1, {x: 2, y: 3})"});
  EXPECT_EQ(select_rows("SELECT p.y FROM v2"), "3");
}

TEST_F(AliasStatementTest, RefusesInvalidChanges) {
  constexpr std::string_view kColumns = "k int, c int, s int static, l list<int>, m map<int, int>";
  for (const auto& [name, rest] :
       {std::pair{"v3", "v text, PRIMARY KEY (k, c))"},
        {"other_type", "v blob, PRIMARY KEY (k, c))"},
        {"other_key", "v text, PRIMARY KEY (c, k))"},
        {"other_order", "v text, PRIMARY KEY (k, c)) WITH CLUSTERING ORDER BY (c DESC)"},
        {"other_ttl", "v text, PRIMARY KEY (k, c)) WITH default_time_to_live = 5"}}) {
    execute_statements({fmt::format("CREATE TABLE {} ({}, {}", name, kColumns, rest)});
  }
  for (const auto& [statement, message] :
       {std::pair{"ALTER ALIAS a FOR v3 ALSO WRITE v1", "table v3 is not being written"},
        {"ALTER ALIAS a FOR v2", "table v1 is read until the switch has succeeded"},
        {"ALTER ALIAS a FOR v1 ALSO WRITE v1", "named twice"},
        {"ALTER ALIAS a FOR v1 ALSO WRITE missing", "table test.missing does not exist"},
        {"ALTER ALIAS a FOR v1 ALSO WRITE system.local", "another keyspace"},
        {"ALTER ALIAS a FOR v1 ALSO WRITE other_type", "must have the column v text"},
        {"ALTER ALIAS a FOR v1 ALSO WRITE other_key", "the same primary key"},
        {"ALTER ALIAS a FOR v1 ALSO WRITE other_order", "clustering order"},
        {"ALTER ALIAS a FOR v1 ALSO WRITE other_ttl", "default_time_to_live must be equal"},
        {"ALTER ALIAS a FOR v1 ALSO WRITE b, c, d, e", "must name 1 to 4"},
        {"ALTER ALIAS a FOR v1 ALSO v2", "WRITE"},
        {"ALTER ALIAS a", "FOR"},
        {"ALTER ALIAS missing FOR v3", "alias test.missing does not exist"},
        {"ALTER ALIAS v3 FOR v1", "is a table, not an alias"},
        {"DROP ALIAS IF EXISTS v3", "is a table, not an alias"},
        {"CREATE ALIAS a FOR v3", "alias test.a already exists"},
        {"CREATE ALIAS v3 FOR other_ttl", "table test.v3 already exists"},
        {"CREATE ALIAS b FOR a", "a is an alias"},
        {"CREATE ALIAS b FOR v2", "already belongs to alias a"},
        {R"(CREATE ALIAS "b c" FOR v3)", "letters, digits and underscores"},
        {"CREATE ALIAS widecore_batch_log FOR v3", "reserved"},
        {"CREATE ALIAS system.b FOR local", "cannot be modified"},
        {"CREATE TABLE a (k int PRIMARY KEY)", "alias test.a already exists"},
        {"DROP TABLE v1", "alias a writes it"},
        {"DROP TABLE IF EXISTS v2", "alias a writes it"},
        {"TRUNCATE v2", "alias a writes it"},
        {"TRUNCATE a", "is an alias for table v1"},
        {"DROP TABLE IF EXISTS a", "is an alias for table v1"},
        {"ALTER TABLE a ADD n int", "is an alias for table v1"},
        {"ALTER TABLE v1 RENAME c TO d", "the same primary key"},
        {"ALTER TABLE v2 WITH default_time_to_live = 5", "default_time_to_live must be equal"},
        {"UPDATE a SET l[0] = 1 WHERE k = 1 AND c = 1", "through alias test.a"},
        {"UPDATE a SET l = l - [1] WHERE k = 1 AND c = 1", "through alias test.a"},
        {"DESCRIBE ALIAS v1", "alias test.v1 does not exist"}}) {
    expect_refusal(statement, message);
  }
}

TEST_F(AliasStatementTest, IsListedAsATableAndDescribedAfterItsTables) {
  EXPECT_EQ(select_rows("SELECT table_name FROM system_schema.tables WHERE keyspace_name = 'test'"),
            "'a'; 'v1'; 'v2'");
  EXPECT_EQ(
      select_rows("SELECT column_name FROM system_schema.columns WHERE keyspace_name = 'test' "
                  "AND table_name = 'a'"),
      "'c'; 'k'; 'l'; 'm'; 's'; 'v'");
  constexpr std::string_view kRow =
      "'test' 'alias' 'a' 'CREATE ALIAS test.a FOR v1 ALSO WRITE v2;'";
  EXPECT_THAT(fetch_page("DESCRIBE ALIAS a", {}).rows, ElementsAre(kRow));
  EXPECT_THAT(fetch_page("DESCRIBE a", {}).rows, ElementsAre(HasSubstr("TABLE test.v1"), kRow));
  EXPECT_EQ(fetch_page("DESCRIBE KEYSPACE", {}).rows.back(), kRow);
  EXPECT_THAT(fetch_page("DESCRIBE ALIASES", {}).rows, ElementsAre(kRow));
}

// An error other than not_found keeps the statement out of the log, which 0.3.0 must be able to
// read.
TEST_F(AliasStatementTest, NeedsAnUpgradeOfAllNodes) {
  Schema schema = get_metadata()->get_schema();
  schema.feature_level = 4;
  const QualifiedName name{"test", "b"};
  for (const SchemaChange& change :
       {SchemaChange(CreateAlias{name, {{"", "v1"}}}), SchemaChange(AlterAlias{name, {{"", "v1"}}}),
        SchemaChange(DropAlias{name})}) {
    const Result<Schema> result = apply_schema_change(schema, change);
    ASSERT_EQ(get_error_code(result), ErrorCode::invalid_argument);
    EXPECT_THAT(result.error().message, HasSubstr("upgrade"));
  }
}

}  // namespace
}  // namespace widecore::cql
