#include "unit/cql/query_fixture.h"

namespace widecore::cql {
namespace {

class ModificationTest : public QueryTest {
 protected:
  void SetUp() override {
    QueryTest::SetUp();
    execute_statements({"CREATE TABLE t (p int, c int, s int STATIC, v int, PRIMARY KEY (p, c))"});
  }
};

TEST_F(ModificationTest, OnlyInsertWritesARowMarker) {
  execute_statements({"INSERT INTO t (p, c, v) VALUES (1, 1, 1)",
                      "UPDATE t SET v = 2 WHERE p = 1 AND c = 2",
                      "DELETE v FROM t WHERE p = 1 AND c IN (1, 2)"});
  EXPECT_EQ(select_rows("SELECT c, v FROM t"), "1 null");
}

TEST_F(ModificationTest, KeepsTheScaleOfDecimalKeys) {
  execute_statements(
      {"CREATE TABLE d (p int, c decimal, v int, s set<decimal>, m map<decimal, text>, PRIMARY KEY "
       "(p, c))",
       "INSERT INTO d (p, c, s, m) VALUES (1, 1.50, {2.0, 1E+3, 7}, {0.00: 'a', 3: ''})",
       "UPDATE d SET m[4.10] = 'b', s = s - {7.0} WHERE p = 1 AND c = 1.5",
       "UPDATE d SET v = 1 WHERE p = 2 AND c IN (2.00, 3, 4.0)"});
  EXPECT_EQ(select_rows("SELECT c, s, m FROM d WHERE p = 1 AND c = 1.500"),
            "1.50 [2.0, 1E+3] {'0.00': 'a', '3': '', '4.10': 'b'}");
  EXPECT_EQ(select_rows("SELECT c FROM d WHERE p = 2"), "2.00; 3; 4.0");
  execute_statements({"DELETE v FROM d WHERE p = 2 AND c = 2",
                      "DELETE FROM d WHERE p = 2 AND c = 4", "INSERT INTO d (p, c) VALUES (2, 4)"});
  EXPECT_EQ(select_rows("SELECT c FROM d WHERE p = 2 GROUP BY p LIMIT 1"), "3");
  EXPECT_EQ(select_rows("SELECT c FROM d WHERE p = 2"), "3; 4");
}

TEST_F(ModificationTest, InSelectsEachPartitionOfEqualDecimals) {
  execute_statements({"CREATE TABLE d (p decimal, q int, v int, PRIMARY KEY ((p, q)))",
                      "UPDATE d SET v = 1 WHERE p IN (1.50, 2, 1.5, 1.50) AND q = 0"});
  EXPECT_EQ(select_rows("SELECT count(*) FROM d"), "3");
  EXPECT_EQ(select_rows("SELECT p FROM d WHERE p IN (2, 1.50, 1.5, 1.50) AND q = 0"),
            "1.5; 1.50; 2");
  execute_statements({"DELETE FROM d WHERE p IN (1.5, 1.50) AND q = 0"});
  EXPECT_EQ(select_rows("SELECT p FROM d"), "2");
}

TEST_F(ModificationTest, KeepsTheScaleOfAClusteringValueAfterALaterWriteExpires) {
  execute_statements({"CREATE TABLE d (p int, c decimal, v int, PRIMARY KEY (p, c))",
                      "INSERT INTO d (p, c) VALUES (1, 1.50)",
                      "UPDATE d USING TTL 1 SET v = 1 WHERE p = 1 AND c IN (1.50, 2.50)"});
  simulation_.run_task(machine_, []() -> Task<> { co_await sleep_for(3s); });
  EXPECT_EQ(select_rows("SELECT c, v FROM d"), "1.50 null");
}

TEST_F(ModificationTest, ExecutesLargeStatementsAndListsALargeSchema) {
  std::string columns;
  for (int index = 0; index < 500; ++index) columns += fmt::format("column_{} int, ", index);
  execute_statements({fmt::format("CREATE TABLE wide ({} p int PRIMARY KEY)", columns)});
  EXPECT_EQ(select_rows("SELECT count(*) FROM system_schema.columns WHERE keyspace_name = 'test'"),
            "505");
  EXPECT_EQ(fetch_page("DESCRIBE KEYSPACE test", {}).rows.size(), 3);
  const std::string insert = "INSERT INTO wide (p) VALUES (7)" + std::string(10000, ' ');
  const std::string id = prepare_statement(insert).statement_id;
  for (uint32_t core = 0; core < kCoreCount; ++core)
    ASSERT_OK(send_request(protocol::ExecuteRequest{id}));
  EXPECT_EQ(select_rows("SELECT p FROM wide"), "7");
}

TEST_F(ModificationTest, DeletesRowsRangesAndPartitions) {
  execute_statements(
      {"UPDATE t SET v = 0, s = 5 WHERE p = 1 AND c IN (1, 2, 3, 4, 5)",
       "DELETE FROM t WHERE p = 1 AND c = 1", "DELETE FROM t WHERE p = 1 AND c > 2 AND c <= 4",
       "DELETE FROM t WHERE p = 1 AND c > 9 AND c < 0", "DELETE FROM t WHERE p = 1 AND c IN ()"});
  EXPECT_EQ(select_rows("SELECT c, s FROM t"), "2 5; 5 5");
  execute_statements({"DELETE s FROM t WHERE p = 1"});
  EXPECT_EQ(select_rows("SELECT c, s FROM t"), "2 null; 5 null");
  execute_statements({"DELETE FROM t WHERE p = 1"});
  EXPECT_EQ(select_rows("SELECT * FROM t"), "");
}

TEST_F(ModificationTest, NullDeletesAndUnsetKeeps) {
  const char* insert = "INSERT INTO t (p, c, s, v) VALUES (1, 1, ?, ?)";
  const std::string five = encode_integer(5);
  ASSERT_OK(send_query(insert, {.values = {Value(five), Value(five)}}));
  ASSERT_OK(send_query(insert, {.values = {Value::make_unset(), Value()}}));
  EXPECT_EQ(select_rows("SELECT s, v FROM t"), "5 null");
  for (const Value key : {Value(), Value::make_unset(), Value(Bytes()), Value(Bytes("abc"))}) {
    EXPECT_EQ(get_error_code(send_query("DELETE FROM t WHERE p = ?", {.values = {key}})),
              ErrorCode::invalid_argument);
  }
}

TEST_F(ModificationTest, ChoosesTimestampsByPrecedence) {
  const char* update = "UPDATE t USING TIMESTAMP ? SET v = 1 WHERE p = 1 AND c = 1";
  const char* query = "SELECT writetime(v) FROM t";
  ASSERT_OK(send_query(update, {.default_timestamp = 10, .values = {Value::make_unset()}}));
  EXPECT_EQ(select_rows(query), "10");
  const std::string twenty = encode_integer<int64_t>(20);
  ASSERT_OK(send_query(update, {.default_timestamp = 99, .values = {Value(twenty)}}));
  execute_statements({"DELETE FROM t USING TIMESTAMP 19 WHERE p = 1"});
  EXPECT_EQ(select_rows(query), "20");
  execute_statements({"DELETE FROM t USING TIMESTAMP 20 WHERE p = 1 AND c = 1"});
  EXPECT_EQ(select_rows(query), "");
  EXPECT_EQ(get_error_code(send_query(update, {.values = {Value()}})), ErrorCode::invalid_argument);
}

TEST_F(ModificationTest, RefusesTimestampsInNanoseconds) {
  constexpr int64_t kNanoseconds = 1'700'000'000'000'000'000;
  const char* insert = "INSERT INTO t (p, c, v) VALUES (1, 1, 1)";
  expect_invalid({fmt::format("{} USING TIMESTAMP {}", insert, kNanoseconds)});
  EXPECT_EQ(get_error_code(send_query(insert, {.default_timestamp = kNanoseconds})),
            ErrorCode::invalid_argument);
  EXPECT_EQ(select_rows("SELECT * FROM t"), "");
}

TEST_F(ModificationTest, ExpiresCellsAndMarkers) {
  execute_statements({"ALTER TABLE t WITH default_time_to_live = 100",
                      "INSERT INTO t (p, c, v) VALUES (1, 1, 1)",
                      "INSERT INTO t (p, c, v) VALUES (1, 2, 2) USING TTL 10",
                      "INSERT INTO t (p, c, v) VALUES (1, 3, 3) USING TTL 0"});
  EXPECT_EQ(select_rows("SELECT ttl(v) FROM t"), "100; 10; null");
  simulation_.run_for(10s);
  EXPECT_EQ(select_rows("SELECT c, ttl(v) FROM t"), "1 90; 3 null");
}

TEST_F(ModificationTest, BatchSharesOneTimestamp) {
  execute_statements(
      {"BEGIN BATCH DELETE FROM t WHERE p = 1 AND c = 1; "
       "INSERT INTO t (p, c, v) VALUES (1, 1, 1); "
       "UPDATE t SET v = 9 WHERE p = 1 AND c = 2; "
       "UPDATE t SET v = 3 WHERE p = 1 AND c = 2 APPLY BATCH",
       "BEGIN UNLOGGED BATCH USING TIMESTAMP 5 "
       "UPDATE t SET v = 4 WHERE p IN (2, 3) AND c = 1 APPLY BATCH",
       "BEGIN BATCH APPLY BATCH"});
  EXPECT_EQ(select_rows("SELECT c, v FROM t WHERE p = 1"), "2 9");
  EXPECT_EQ(select_rows("SELECT p, writetime(v) FROM t WHERE p IN (2, 3)"), "2 5; 3 5");
}

TEST_F(ModificationTest, ExecutesLargeProtocolBatches) {
  const std::string id = prepare_statement("INSERT INTO t (p, c) VALUES (?, ?)").statement_id;
  std::vector<std::string> numbers(1000);
  protocol::BatchRequest batch;
  for (int index = 0; index < 1000; ++index) {
    numbers[index] = encode_integer(index);
    const Value key(numbers[index < 500 ? 0 : index]);
    batch.entries.push_back({true, id, {key, Value(numbers[index])}});
  }
  batch.entries.push_back({false, "INSERT INTO t (p, c) VALUES (0, -1)"});
  ASSERT_OK(send_request(batch));
  EXPECT_EQ(select_rows("SELECT count(*), sum(c) FROM t"), "1001 499499");
  EXPECT_EQ(select_rows("SELECT count(*) FROM t WHERE p = 0"), "501");

  batch.entries.push_back({false, "SELECT * FROM t"});
  EXPECT_EQ(get_error_code(send_request(batch)), ErrorCode::invalid_argument);
  batch.entries.push_back({true, "0123456789abcdef"});
  EXPECT_EQ(get_error_code(send_request(batch)), ErrorCode::unprepared);
  EXPECT_EQ(response_.error_context.statement_id, "0123456789abcdef");
}

TEST_F(ModificationTest, RefusesInvalidWritesWithoutApplyingThem) {
  expect_invalid({
      "INSERT INTO t (p, v) VALUES (1, 1)",
      "INSERT INTO t (c, v) VALUES (1, 1)",
      "INSERT INTO t (p, c, c) VALUES (1, 1, 1)",
      "INSERT INTO t (p, c) VALUES (1, null)",
      "INSERT INTO t (p, c) VALUES (1, 1) USING TTL -1",
      "INSERT INTO t (p, c) VALUES (1, 1) USING TTL 630720001",
      "INSERT INTO t (p, c) VALUES (1, 1) USING TIMESTAMP -9223372036854775808",
      "UPDATE t SET v = 1 WHERE p = 1",
      "UPDATE t SET v = 1 WHERE p = 1 AND c > 1",
      "UPDATE t SET v = 1 WHERE p = 1 AND c = 1 AND v = 1",
      "UPDATE t SET c = 1 WHERE p = 1 AND c = 1",
      "UPDATE t SET s = 1 WHERE p = 1 AND c = 1",
      "UPDATE t SET v = v + 1 WHERE p = 1 AND c = 1",
      "DELETE v FROM t WHERE p = 1",
      "DELETE FROM t WHERE token(p) > 0",

      "BEGIN BATCH USING TTL 1 UPDATE t SET s = 1 WHERE p = 1 APPLY BATCH",
      "BEGIN BATCH USING TIMESTAMP 1 UPDATE t USING TIMESTAMP 1 SET s = 1 WHERE p = 1 APPLY BATCH",
      "BEGIN BATCH UPDATE t SET s = 1 WHERE p = 1 DELETE FROM t WHERE p = null APPLY BATCH",
  });
  restart_processors({.max_write_bytes = 200});
  expect_invalid({"UPDATE t SET v = 1 WHERE p IN (1, 2, 3, 4, 5) AND c = 1"});
  EXPECT_EQ(select_rows("SELECT * FROM t"), "");
}

TEST_F(ModificationTest, ReportsUnavailableReplicas) {
  const auto result =
      send_query("DELETE FROM t WHERE p IN (1, 2)", {.consistency = ConsistencyLevel::two});
  EXPECT_EQ(get_error_code(result), ErrorCode::unavailable);
  EXPECT_EQ(response_.error_context.operation, protocol::OperationKind::write);
  EXPECT_EQ(response_.error_context.consistency, ConsistencyLevel::two);
}

class CollectionTest : public QueryTest {
 protected:
  void SetUp() override {
    QueryTest::SetUp();
    execute_statements({"CREATE TYPE point (x int, y text)",
                        "CREATE TABLE t (p int PRIMARY KEY, l list<int>, s set<int>, "
                        "m map<text, int>, u point, f frozen<map<int, set<int>>>)"});
  }

  // Returns `selectors` after the update.
  std::string update_row(std::string_view assignments, std::string_view selectors) {
    execute_statements({fmt::format("UPDATE t SET {} WHERE p = 1", assignments)});
    return select_rows(fmt::format("SELECT {} FROM t", selectors));
  }
};

TEST_F(CollectionTest, ModifiesLists) {
  EXPECT_EQ(update_row("l = [3, 1]", "l"), "[3, 1]");
  EXPECT_EQ(update_row("l = l + [3, 4]", "l"), "[3, 1, 3, 4]");
  EXPECT_EQ(update_row("l = [7, 8] + l", "l"), "[7, 8, 3, 1, 3, 4]");
  EXPECT_EQ(update_row("l = [6] + l", "l"), "[6, 7, 8, 3, 1, 3, 4]");
  EXPECT_EQ(update_row("l = l - [7, 3]", "l"), "[6, 8, 1, 4]");
  EXPECT_EQ(update_row("l[1] = 0", "l"), "[6, 0, 1, 4]");
  execute_statements({"DELETE l[0] FROM t WHERE p = 1"});
  ASSERT_OK(send_query("DELETE l[?], s[?] FROM t WHERE p = 1",
                       {.values = {Value::make_unset(), Value::make_unset()}}));
  EXPECT_EQ(select_rows("SELECT l FROM t"), "[0, 1, 4]");
  expect_invalid({"UPDATE t SET l[3] = 1 WHERE p = 1", "UPDATE t SET l = [null] WHERE p = 1"});
  EXPECT_EQ(update_row("l = []", "l"), "");
}

TEST_F(CollectionTest, ModifiesSetsAndMaps) {
  EXPECT_EQ(update_row("s = {2, -1, 2}, m = {'b': 1, 'a': 2}", "s, m"), "[-1, 2] {'a': 2, 'b': 1}");
  EXPECT_EQ(update_row("s = s + {0}, m = m + {'a': 3}", "s, m"), "[-1, 0, 2] {'a': 3, 'b': 1}");
  EXPECT_EQ(update_row("s = s - {2}, m = m - {'b'}", "s, m"), "[-1, 0] {'a': 3}");
  EXPECT_EQ(update_row("m['c'] = 4, m['a'] = null", "m, m['c'], m['a'], s[0]"),
            "{'c': 4} 4 null 0");
  EXPECT_EQ(update_row("s = {9}, m = {}", "s, m"), "[9] null");
  expect_invalid({"UPDATE t SET s = {1} + s WHERE p = 1", "UPDATE t SET s[1] = 1 WHERE p = 1",
                  "UPDATE t SET m[null] = 1 WHERE p = 1", "UPDATE t SET f[1] = {} WHERE p = 1",
                  "UPDATE t SET s = [1] WHERE p = 1"});
}

TEST_F(CollectionTest, AssignmentsAtOneTimestampMerge) {
  execute_statements({"UPDATE t USING TIMESTAMP 5 SET s = {1} WHERE p = 1",
                      "UPDATE t USING TIMESTAMP 5 SET s = {2} WHERE p = 1",
                      "UPDATE t USING TIMESTAMP 7 AND TTL 9 SET s = s + {3} WHERE p = 1"});
  EXPECT_EQ(select_rows("SELECT s, writetime(s), maxwritetime(s), ttl(s) FROM t"),
            "[1, 2, 3] [5, 5, 7] 7 [null, null, 9]");
  execute_statements({"DELETE s FROM t USING TIMESTAMP 5 WHERE p = 1"});
  EXPECT_EQ(select_rows("SELECT s FROM t"), "[3]");
}

TEST_F(CollectionTest, ModifiesUserTypeFields) {
  EXPECT_EQ(update_row("u = {y: 'a'}", "u"), "{'x': null, 'y': 'a'}");
  EXPECT_EQ(update_row("u.x = 1", "u, u.y"), "{'x': 1, 'y': 'a'} 'a'");
  EXPECT_EQ(update_row("u = {x: 2}", "u"), "{'x': 2, 'y': null}");
  expect_invalid({"UPDATE t SET u.z = 1 WHERE p = 1", "UPDATE t SET u = {z: 1} WHERE p = 1"});
}

TEST_F(CollectionTest, NormalizesFrozenAndBoundValues) {
  EXPECT_EQ(update_row("f = {2: {3, 1}, 1: {}}", "f"), "{'1': [], '2': [1, 3]}");
  std::string set;
  for (const int word : {3, 4, 9, 4, 8, 4, 9}) set += encode_integer(word);
  ASSERT_OK(send_query("UPDATE t SET f = {1: ?} WHERE p = 1", {.values = {Value(set)}}));
  EXPECT_EQ(select_rows("SELECT f FROM t WHERE f = {1: {9, 8}} ALLOW FILTERING"), "{'1': [8, 9]}");
}

TEST_F(CollectionTest, FiltersByElements) {
  execute_statements({"INSERT INTO t (p, l, m) VALUES (1, [5], {'a': 1, 'b': 2})",
                      "INSERT INTO t (p, l, m) VALUES (2, [6], {'a': 2})"});
  EXPECT_EQ(select_rows("SELECT p FROM t WHERE l CONTAINS 6 ALLOW FILTERING"), "2");
  EXPECT_EQ(select_rows("SELECT p FROM t WHERE m CONTAINS 2 ALLOW FILTERING"), "1; 2");
  EXPECT_EQ(select_rows("SELECT p FROM t WHERE m CONTAINS KEY 'b' ALLOW FILTERING"), "1");
  EXPECT_EQ(select_rows("SELECT p FROM t WHERE m['a'] = 2 ALLOW FILTERING"), "2");
  expect_invalid({"SELECT p FROM t WHERE l = [5] ALLOW FILTERING"});
}

TEST_F(CollectionTest, InsertsAndSelectsJson) {
  execute_statements({R"(INSERT INTO t JSON
      '{"P": "1", "s": [2, 1], "m": {"a\"": 1}, "u": {"y": "z"}, "f": {"3": [4]}}')"});
  EXPECT_EQ(select_rows(R"(SELECT JSON s, u.y AS "Y", l FROM t)"),
            R"('{\'s\': [1, 2], \'\\\'Y\\\'\': \'z\', \'l\': null}')");
  execute_statements({R"(INSERT INTO t JSON '{"p": 1, "s": null}' DEFAULT UNSET)"});
  EXPECT_EQ(select_rows("SELECT s, m, f FROM t"), R"(null {'a\'': 1} {'3': [4]})");
  execute_statements({R"(INSERT INTO t JSON '{"p": 1}')"});
  EXPECT_EQ(update_row("l = from_json('[1]')", "to_json(l), m"), "'[1]' null");
  expect_invalid({R"(INSERT INTO t JSON '{"p": 1, "z": 1}')", R"(INSERT INTO t JSON '{"l": []}')",
                  R"(INSERT INTO t JSON '{"p": 1.5}')", R"(INSERT INTO t JSON '{"p": 1')",
                  fmt::format("INSERT INTO t JSON '{}'", std::string(100'000, '['))});
}

TEST_F(ModificationTest, AppendToManyRowsKeepsTheOrderOfLaterWrites) {
  std::string positions = "0";
  for (int index = 1; index < 10'000; ++index) positions += fmt::format(", {}", index);
  execute_statements({"CREATE TABLE lists (k int, c int, v int, l list<int>, PRIMARY KEY (k, c))",
                      "UPDATE lists SET l = l + [] WHERE k = 1 AND c IN (" + positions + ")"});
  // Consecutive writes use different cores, and the last one not that of the append.
  for (int value = 1; value <= 3; ++value) {
    session_.client_clock = {};
    execute_statements({fmt::format("UPDATE lists SET v = {} WHERE k = 2 AND c = 0", value)});
  }
  EXPECT_EQ(select_rows("SELECT v FROM lists WHERE k = 2"), "3");
}

}  // namespace
}  // namespace widecore::cql
