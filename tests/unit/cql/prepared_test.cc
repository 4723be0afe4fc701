#include <gmock/gmock.h>

#include "unit/cql/query_fixture.h"

namespace widecore::cql {
namespace {

using testing::ElementsAre;

class PreparedTest : public QueryTest {
 protected:
  void SetUp() override {
    QueryTest::SetUp();
    execute_statements({"CREATE TABLE t (a int, b int, c int, v text, PRIMARY KEY ((a, b), c))",
                        "INSERT INTO t (a, b, c, v) VALUES (1, 2, 3, 'x')"});
  }

  Result<std::string> execute_prepared(Bytes id, QueryParameters parameters = {}) {
    return send_request(protocol::ExecuteRequest{id, std::move(parameters)});
  }
};

std::vector<std::string> list_names(const std::vector<protocol::ColumnSpec>& columns) {
  std::vector<std::string> names(columns.size());
  std::ranges::transform(columns, names.begin(), &protocol::ColumnSpec::name);
  return names;
}

TEST_F(PreparedTest, DescribesMarkersAndRouting) {
  const auto select = prepare_statement(
      "SELECT v AS w, max(c), ttl(v) FROM t WHERE b = ? AND c IN ? AND a = :first LIMIT ?");
  EXPECT_THAT(list_names(select.bind_columns), ElementsAre("b", "in(c)", "first", "[limit]"));
  EXPECT_THAT(select.partition_key_indexes, ElementsAre(2, 0));
  EXPECT_THAT(list_names(select.result_columns), ElementsAre("w", "system.max(c)", "ttl(v)"));
  EXPECT_EQ(select.bind_columns[1], (protocol::ColumnSpec{"test", "t", "in(c)", {0, 0x20, 0, 9}}));

  const auto insert =
      prepare_statement("INSERT INTO t (a, b, c) VALUES (?, 1, ?) USING TTL ? AND TIMESTAMP ?");
  EXPECT_THAT(list_names(insert.bind_columns), ElementsAre("a", "c", "[ttl]", "[timestamp]"));
  EXPECT_THAT(insert.partition_key_indexes, ElementsAre());
  EXPECT_THAT(list_names(prepare_statement("SELECT * FROM t WHERE token(a, b) > ?").bind_columns),
              ElementsAre("partition key token"));
}

TEST_F(PreparedTest, IdIsTheMd5OfKeyspaceAndText) {
  EXPECT_EQ(format_hex(prepare_statement("SELECT v FROM t").statement_id),
            "e6ef8fc4feb9e8a76fbb614090fb8fc8");
  EXPECT_EQ(format_hex(prepare_statement("SELECT v FROM test.t").statement_id),
            "e85b08ea87e4b2e7463621158ca23c65");
}

TEST_F(PreparedTest, ExecutesOnEveryCore) {
  const std::string id = prepare_statement("SELECT v FROM t").statement_id;
  session_ = {};
  for (uint32_t core = 0; core < kCoreCount; ++core) {
    const auto body = execute_prepared(id);
    ASSERT_OK(body);
    EXPECT_THAT(decode_page(*body).rows, ElementsAre("'x'"));
  }
  expect_invalid({"SELECT v FROM t", "USE missing"});
}

TEST_F(PreparedTest, BindsValuesByPositionAndByName) {
  const std::string one = encode_integer(1);
  const std::string two = encode_integer(2);
  const std::string list = one + encode_integer(4) + two;
  EXPECT_EQ(select_rows("SELECT c FROM t WHERE a = ? AND b IN ? LIMIT ?",
                        {Value(one), Value(list), Value::make_unset()}),
            "3");
  const char* query = "SELECT c FROM t WHERE a = :x AND b = ? AND c > :x";
  EXPECT_THAT(
      fetch_page(query, {.values = {Value(two), Value(one)}, .value_names = {"b", "x"}}).rows,
      ElementsAre("3"));
  EXPECT_EQ(get_error_code(send_query(query, {.values = {Value(one)}, .value_names = {"x"}})),
            ErrorCode::invalid_argument);
  EXPECT_EQ(get_error_code(send_query(query, {.values = {Value(one)}})),
            ErrorCode::invalid_argument);
}

TEST_F(PreparedTest, SkipsMetadataExceptForWildcards) {
  const auto count_described_columns = [&](std::string_view text) {
    const auto body =
        execute_prepared(prepare_statement(text).statement_id, {.skip_metadata = true});
    return protocol::decode_rows_result(body.value())->columns.size();
  };
  EXPECT_EQ(count_described_columns("SELECT v FROM t"), 0);
  EXPECT_EQ(count_described_columns("SELECT * FROM t"), 4);
}

TEST_F(PreparedTest, IsInvalidatedOnlyByChangesOfItsTable) {
  const char* query = "SELECT * FROM t";
  const std::string id = prepare_statement(query).statement_id;
  execute_statements({"CREATE TABLE other (p int PRIMARY KEY)"});
  EXPECT_OK(execute_prepared(id));
  for (const char* change : {"ALTER TABLE t ADD w int", "TRUNCATE t"}) {
    execute_statements({change});
    EXPECT_EQ(get_error_code(execute_prepared(id)), ErrorCode::unprepared) << change;
    EXPECT_EQ(response_.error_context.statement_id, id);
    EXPECT_EQ(prepare_statement(query).statement_id, id);
    EXPECT_OK(execute_prepared(id));
  }
  EXPECT_THAT(decode_page(execute_prepared(id).value()).rows, ElementsAre());
  execute_statements({"DROP KEYSPACE test"});
  EXPECT_EQ(get_error_code(execute_prepared(id)), ErrorCode::unprepared);
  EXPECT_EQ(get_error_code(execute_prepared("short")), ErrorCode::unprepared);
}

TEST_F(PreparedTest, EvictsTheLeastRecentlyUsedStatement) {
  restart_processors({.statement_cache_bytes = 64_KiB});
  const std::string used_id = prepare_statement("SELECT a FROM t").statement_id;
  const std::string idle_id = prepare_statement("SELECT b FROM t").statement_id;
  for (int limit = 1; limit < 100; ++limit) {
    prepare_statement(fmt::format("SELECT v FROM t LIMIT {}", limit));
    for (uint32_t core = 0; core < kCoreCount; ++core) ASSERT_OK(execute_prepared(used_id));
  }
  EXPECT_EQ(get_error_code(execute_prepared(idle_id)), ErrorCode::unprepared);
  const std::string large =
      fmt::format("SELECT v FROM t WHERE v = '{}' ALLOW FILTERING", std::string(8_KiB, 'x'));
  EXPECT_EQ(get_error_code(send_request(protocol::PrepareRequest{large})),
            ErrorCode::invalid_argument);
}

TEST_F(PreparedTest, ReportsSchemaResults) {
  const char* create = "CREATE TABLE other (p int PRIMARY KEY)";
  const auto body = execute_prepared(prepare_statement(create).statement_id);
  ASSERT_OK(body);
  EXPECT_EQ(protocol::decode_schema_change_result(*body)->name, "other");
  EXPECT_EQ(get_error_code(send_query(create)), ErrorCode::already_exists);
  EXPECT_EQ(response_.error_context.table, "other");
  EXPECT_EQ(fetch_all_pages("DESCRIBE TABLES", 0), "'test' 'table' 'other'; 'test' 'table' 't'");
}

}  // namespace
}  // namespace widecore::cql
