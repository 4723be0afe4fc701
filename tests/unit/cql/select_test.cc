#include "cql/execution/paging_state.h"
#include "unit/cql/query_fixture.h"

namespace widecore::cql {
namespace {

// The tokens of the int keys 1, 2 and 3 ascend.
class SelectTest : public QueryTest {
 protected:
  void SetUp() override {
    QueryTest::SetUp();
    execute_statements(
        {"CREATE TABLE t (p int, f text, t int, s int STATIC, v int, PRIMARY KEY (p, f, t)) "
         "WITH CLUSTERING ORDER BY (f ASC, t DESC)"});
    execute_statements({
        "INSERT INTO t (p, f, t, v) VALUES (1, 'a', 1, 10)",
        "INSERT INTO t (p, f, t, v) VALUES (1, 'a', 2, 20)",
        "INSERT INTO t (p, f, t, v, s) VALUES (1, 'b', 1, 30, 7)",
        "INSERT INTO t (p, f, t, v) VALUES (1, 'b', 3, 40)",
        "INSERT INTO t (p, f, t) VALUES (1, 'c', 5)",
        "INSERT INTO t (p, f, t, v) VALUES (2, 'a', 4, 50)",
        "INSERT INTO t (p, s) VALUES (3, 9)",
    });
  }

  void insert_large_partition(int row_count, size_t feature_size) {
    for (int index = 0; index < row_count; ++index) {
      execute_statements(
          {fmt::format("INSERT INTO t (p, f, t, v) VALUES (4, '{}{:03}', {}, {})",
                       std::string(feature_size, 'x'), index / 10, index % 10, index)});
    }
  }
};

TEST_F(SelectTest, ReturnsColumnsInSchemaOrder) {
  EXPECT_EQ(select_rows("SELECT * FROM t WHERE p = 1 LIMIT 2"), "1 'a' 2 7 20; 1 'a' 1 7 10");
  EXPECT_EQ(select_rows("SELECT * FROM t WHERE p = 99"), "");
}

TEST_F(SelectTest, ReadsManyListedPartitionsOfWhichOneExceedsItsShareOfBytes) {
  insert_large_partition(/*row_count=*/100, /*feature_size=*/1000);
  std::string keys = "0";
  for (int key = 1; key < 300; ++key) keys += fmt::format(", {}", key);
  execute_statements({"INSERT INTO t (p, f, t, v) VALUES (299, 'a', 1, 7)"});
  EXPECT_EQ(fetch_all_pages(fmt::format("SELECT p, v FROM t WHERE p IN ({})", keys), 5000),
            fetch_all_pages("SELECT p, v FROM t WHERE p IN (1, 2, 3, 4, 299)", 5000));
}

TEST_F(SelectTest, AppliesSlicesByValueOnDescendingColumns) {
  EXPECT_EQ(select_rows("SELECT v FROM t WHERE p = 1 AND f = 'b' AND t > 1"), "40");
  EXPECT_EQ(select_rows("SELECT v FROM t WHERE p = 1 AND f = 'b' AND t <= 3 AND t >= 1"), "40; 30");
  EXPECT_EQ(select_rows("SELECT v FROM t WHERE p = 1 AND f > 'a' AND f < 'c'"), "40; 30");
  EXPECT_EQ(select_rows("SELECT v FROM t WHERE p = 1 AND f > 'c' AND f < 'a'"), "");
  EXPECT_EQ(select_rows("SELECT v FROM t WHERE p = 1 AND (f, t) > ('a', 1) AND (f, t) < ('b', 3)"),
            "20; 30");
}

TEST_F(SelectTest, SortsAndDeduplicatesInValues) {
  EXPECT_EQ(select_rows("SELECT v FROM t WHERE p IN (2, 1, 2) AND f IN ('b', 'a') AND t IN (1, 4)"),
            "10; 30; 50");
  EXPECT_EQ(select_rows("SELECT v FROM t WHERE p = 1 AND (f, t) IN (('b', 3), ('a', 1))"),
            "10; 40");
  EXPECT_EQ(select_rows("SELECT v FROM t WHERE p IN ()"), "");
  EXPECT_EQ(select_rows("SELECT v FROM t WHERE p = 1 AND f IN ()"), "");
}

TEST_F(SelectTest, OrdersRows) {
  EXPECT_EQ(select_rows("SELECT t FROM t WHERE p = 1 ORDER BY f DESC LIMIT 4"), "5; 1; 3; 1");
  EXPECT_EQ(select_rows("SELECT t FROM t WHERE p = 1 AND f = 'a' ORDER BY t ASC"), "1; 2");
  const char* query = "SELECT v FROM t WHERE p IN (1, 2) ORDER BY f, t DESC LIMIT 4";
  EXPECT_EQ(fetch_all_pages(query, 0), "50; 20; 10; 40");
  EXPECT_EQ(get_error_code(send_query(query, {.page_size = 10})), ErrorCode::invalid_argument);
}

TEST_F(SelectTest, ReturnsStaticOnlyRowWithoutRowRestrictions) {
  EXPECT_EQ(select_rows("SELECT * FROM t WHERE p = 3"), "3 null null 9 null");
  EXPECT_EQ(select_rows("SELECT * FROM t WHERE p = 3 AND f >= ''"), "");
  EXPECT_EQ(select_rows("SELECT DISTINCT p, s FROM t"), "1 7; 2 null; 3 9");
  EXPECT_EQ(select_rows("SELECT p, v FROM t PER PARTITION LIMIT 2"), "1 20; 1 10; 2 50; 3 null");
}

TEST_F(SelectTest, ReturnsFirstLiveRowOfEachGroup) {
  const char* query = "SELECT f, t FROM t WHERE p = 1 GROUP BY f";
  EXPECT_EQ(select_rows(query), "'a' 2; 'b' 3; 'c' 5");
  EXPECT_EQ(select_rows("SELECT f, t FROM t WHERE p = 1 GROUP BY f ORDER BY f DESC LIMIT 2"),
            "'c' 5; 'b' 1");
  EXPECT_EQ(select_rows("SELECT p, v FROM t GROUP BY p"), "1 20; 2 50; 3 null");
  execute_statements({"DELETE FROM t WHERE p = 1 AND f = 'a' AND t = 2"});
  EXPECT_EQ(select_rows(query), "'a' 1; 'b' 3; 'c' 5");
}

TEST_F(SelectTest, IgnoresRowsThatOnlyADroppedColumnKeepsLive) {
  execute_statements({"ALTER TABLE t ADD w int",
                      "UPDATE t SET w = 1 WHERE p = 1 AND f = 'a' AND t = 9",
                      "ALTER TABLE t DROP w"});
  EXPECT_EQ(select_rows("SELECT t FROM t WHERE p = 1 GROUP BY f"), "2; 3; 5");
  EXPECT_EQ(select_rows("SELECT t FROM t WHERE p = 1 LIMIT 1"), "2");
}

TEST_F(SelectTest, ComputesAggregates) {
  EXPECT_EQ(select_rows("SELECT count(*), count(v), min(v), max(f), sum(v), avg(v) FROM t"),
            "7 5 10 'c' 150 30");
  EXPECT_EQ(select_rows("SELECT p, count(*), min(v), sum(v) FROM t WHERE p = 99"), "null 0 null 0");
  EXPECT_EQ(select_rows("SELECT p, f, t, sum(v) FROM t GROUP BY p, f PER PARTITION LIMIT 2"),
            "1 'a' 2 30; 1 'b' 3 70; 2 'a' 4 50; 3 null null 0");
  EXPECT_EQ(select_rows("SELECT count(*) FROM t WHERE p = 1 LIMIT 1"), "5");
  EXPECT_EQ(select_rows("SELECT DISTINCT count(p) FROM t"), "3");
}

TEST_F(SelectTest, ScansTokenRanges) {
  EXPECT_EQ(select_rows("SELECT token(p) FROM t WHERE p = 1 LIMIT 1"), "-4069959284402364209");
  EXPECT_EQ(select_rows("SELECT DISTINCT p FROM t WHERE token(p) > token(1)"), "2; 3");
  EXPECT_EQ(
      select_rows("SELECT DISTINCT p FROM t WHERE token(p) >= token(1) AND token(p) < token(3)"),
      "1; 2");
  EXPECT_EQ(select_rows("SELECT DISTINCT p FROM t WHERE token(p) = token(2)"), "2");
  EXPECT_EQ(select_rows("SELECT DISTINCT p FROM t WHERE token(p) <= -9223372036854775808"),
            "1; 2; 3");
  EXPECT_EQ(select_rows("SELECT p FROM t WHERE token(p) > 9223372036854775807"), "");
  EXPECT_EQ(select_rows("SELECT DISTINCT p FROM t WHERE p IN (1, 2) AND token(p) > token(1)"), "2");
}

TEST_F(SelectTest, FiltersRows) {
  EXPECT_EQ(select_rows("SELECT v FROM t WHERE v > 20 AND v <= 50 LIMIT 2 ALLOW FILTERING"),
            "40; 30");
  EXPECT_EQ(select_rows("SELECT v FROM t WHERE t = 1 ALLOW FILTERING"), "10; 30");
  EXPECT_EQ(select_rows("SELECT p FROM t WHERE p > 1 ALLOW FILTERING"), "2; 3");
  EXPECT_EQ(select_rows("SELECT p FROM t WHERE s IN (9, 8) ALLOW FILTERING"), "3");
}

TEST_F(SelectTest, SplitsCompositePartitionKeys) {
  execute_statements({"CREATE TABLE c (a int, b text, v int, PRIMARY KEY ((a, b)))",
                      "UPDATE c SET v = 5 WHERE a IN (2, 1) AND b IN ('a', '')"});
  EXPECT_EQ(select_rows("SELECT * FROM c WHERE a IN (2, 1) AND b IN ('a', '')"),
            "1 '' 5; 1 'a' 5; 2 '' 5; 2 'a' 5");
  EXPECT_EQ(select_rows("SELECT token(a, b) FROM c WHERE a = 1 AND b = 'a'"),
            "6516349416904725244");
  expect_invalid({"SELECT * FROM c WHERE a = 1", "SELECT * FROM c WHERE token(b, a) > 0",
                  "SELECT DISTINCT a FROM c", "SELECT * FROM c GROUP BY a"});
}

TEST_F(SelectTest, ContinuesPastTheByteLimitOfAReplica) {
  insert_large_partition(300, 3000);
  EXPECT_EQ(select_rows("SELECT count(*), sum(v) FROM t WHERE p = 4"), "300 44850");
  EXPECT_EQ(fetch_all_pages("SELECT v FROM t WHERE p = 4 AND v >= 298 ALLOW FILTERING", 1),
            "299; 298");
  std::string expected;
  for (int value = 290; value >= 0; value -= 10) expected += fmt::format("; {}", value);
  EXPECT_EQ(fetch_all_pages("SELECT v FROM t WHERE p = 4 GROUP BY f ORDER BY f DESC", 0),
            expected.substr(2));
}

TEST_F(SelectTest, BoundsTheSizeOfAResult) {
  insert_large_partition(10, 1000);
  restart_processors({.page_bytes = 2500, .max_unpaged_result_bytes = 5000});
  const char* query = "SELECT f FROM t WHERE p = 4";
  const Page page = fetch_page(query, {.page_size = 100});
  EXPECT_EQ(page.rows.size(), 3);
  EXPECT_EQ(fetch_page(query, {.page_size = 100, .paging_state = page.paging_state}).rows.size(),
            3);
  expect_invalid({query});
}

TEST_F(SelectTest, RefusesForeignPagingStates) {
  const char* query = "SELECT v FROM t WHERE p = 1";
  const std::string state = fetch_page(query, {.page_size = 1}).paging_state;
  const auto resume_query = [&](std::string_view text, Bytes paging_state) {
    return get_error_code(send_query(text, {.page_size = 1, .paging_state = paging_state}));
  };
  EXPECT_EQ(resume_query("SELECT v FROM t WHERE p = 2", state), ErrorCode::protocol_error);
  EXPECT_EQ(resume_query("SELECT v FROM t WHERE token(p) > 0", state), ErrorCode::protocol_error);
  const std::string key = encode_integer(1);
  for (const PagingState& forged : {PagingState{.partition_key = key, .boundary = "\x10\x10\x01"},
                                    PagingState{.partition_key = key, .remaining_limit = 0}}) {
    EXPECT_EQ(resume_query(query, encode_paging_state(forged)), ErrorCode::protocol_error);
  }
  for (size_t index = 0; index < state.size() * 8; ++index) {
    std::string damaged = state;
    damaged[index / 8] ^= static_cast<char>(1 << index % 8);
    EXPECT_EQ(resume_query(query, damaged).value_or(ErrorCode::protocol_error),
              ErrorCode::protocol_error);
  }
}

TEST_F(SelectTest, RefusesInvalidQueries) {
  expect_invalid({
      "SELECT * FROM missing",
      "SELECT missing FROM t",
      "SELECT * FROM t WHERE v = 1",
      "SELECT * FROM t WHERE f = 'a'",
      "SELECT * FROM t WHERE p = 1 AND t = 1",
      "SELECT * FROM t WHERE p = 1 AND f > 'a' AND t = 1",
      "SELECT * FROM t WHERE p = 1 AND p = 2",
      "SELECT * FROM t WHERE p = 1 AND f > 'a' AND f >= 'b'",
      "SELECT * FROM t WHERE p = 1 AND (t, f) > (1, 'a')",
      "SELECT * FROM t WHERE p = 1 AND (f, t) = ('a')",
      "SELECT * FROM t WHERE p = 1 AND (f, t) = ('a', null)",
      "SELECT * FROM t WHERE p != 1 ALLOW FILTERING",
      "SELECT * FROM t WHERE p = null",
      "SELECT * FROM t WHERE p = 'a'",
      "SELECT * FROM t WHERE p = count()",
      "SELECT * FROM t WHERE v CONTAINS 1 ALLOW FILTERING",
      "SELECT * FROM t ORDER BY f",
      "SELECT * FROM t WHERE p = 1 ORDER BY t",
      "SELECT * FROM t WHERE p = 1 ORDER BY f DESC, t DESC",
      "SELECT * FROM t GROUP BY f",
      "SELECT * FROM t GROUP BY p, v",
      "SELECT * FROM t LIMIT 0",
      "SELECT DISTINCT v FROM t",
      "SELECT max(min(v)) FROM t",
      "SELECT sum(f) FROM t",
      "SELECT count(*) FROM t PER PARTITION LIMIT 1",
      "SELECT writetime(p) FROM t",
      "SELECT * FROM t USING TIMEOUT 1mo",
  });
  std::string values = "0";
  for (int value = 1; value <= 10'000; ++value) values += fmt::format(",{}", value);
  expect_invalid({fmt::format("SELECT * FROM t WHERE p IN ({})", values)});
}

// A filter makes a query use RowDecoder for every row.
TEST_F(SelectTest, TranscodedRowsEqualDecodedRows) {
  execute_statements(
      {"CREATE TABLE u (p int, b blob, i smallint, l bigint, s text STATIC, v blob, w int, x int, "
       "PRIMARY KEY (p, b, i, l)) WITH CLUSTERING ORDER BY (b ASC, i ASC, l DESC)",
       "INSERT INTO u (p, s) VALUES (1, 'static')"});
  Random random(1);
  const auto draw_blob = [&](size_t max_size) {
    std::string bytes(random.draw_below(max_size), '\0');
    for (char& byte : bytes) byte = static_cast<char>(random.draw_below(32) - 16);
    return "0x" + format_hex(bytes);
  };
  for (int index = 0; index < 150; ++index) {
    const std::string key = fmt::format(
        "p = 1 AND b = {} AND i = {} AND l = {}", draw_blob(20), static_cast<int16_t>(random()),
        index % 13 == 0 ? "blobAsBigint(0x)" : std::to_string(static_cast<int64_t>(random())));
    const auto draw_cell = [&](const std::string& value) {
      return random.draw_bool(0.3) ? "null" : value;
    };
    execute_statements(
        {fmt::format("UPDATE u SET v = {}, w = {}, x = {} WHERE {}", draw_cell(draw_blob(200)),
                     draw_cell("-2"), draw_cell("3"), key)});
  }
  for (const char* columns : {"*", "b, l, x", "l, v, p, w", "v, i, s", "x, v", "l, b", "w, w"}) {
    for (const char* clause : {"", "LIMIT 7", "PER PARTITION LIMIT 9", "GROUP BY p, b"}) {
      EXPECT_EQ(select_rows(fmt::format("SELECT {} FROM u WHERE p = 1 {}", columns, clause)),
                fetch_all_pages(
                    fmt::format("SELECT {} FROM u WHERE p = 1 AND s = 'static' {} ALLOW FILTERING",
                                columns, clause),
                    0))
          << columns << " " << clause;
    }
  }
}

TEST_F(SelectTest, ReadsSystemTables) {
  EXPECT_EQ(select_rows("SELECT key, data_center FROM system.local USING TIMEOUT 2000ms"),
            "'local' 'datacenter1'");
  EXPECT_EQ(select_rows("SELECT column_name, position FROM system_schema.columns "
                        "WHERE keyspace_name = 'test' AND table_name = 't' LIMIT 3"),
            "'f' 0; 'p' 0; 's' -1");
  EXPECT_EQ(
      select_rows("SELECT flags FROM system_schema.tables WHERE table_name = 't' ALLOW FILTERING"),
      "['compound']");
  expect_invalid({"SELECT * FROM system.peers_v2"});
  EXPECT_EQ(get_error_code(send_query("DELETE FROM system.local WHERE key = 'local'")),
            ErrorCode::unauthorized);
}

TEST_F(SelectTest, SortedPartitionsNeedMemoryOnlyForTheLimit) {
  execute_statements({"CREATE TABLE events (k int, c int, padding text, PRIMARY KEY (k, c))"});
  std::string keys = "0";
  for (int key = 1; key <= 40; ++key) {
    keys += fmt::format(", {}", key);
    execute_statements(
        {fmt::format("UPDATE events SET padding = '{}' WHERE k = {} AND c IN (0, {})",
                     std::string(1_KiB, 'x'), key, key % 20)});
  }
  restart_processors({.max_unpaged_result_bytes = 16_KiB});
  const std::string query =
      fmt::format("SELECT k, c, padding FROM events WHERE k IN ({}) ORDER BY c DESC", keys);
  std::vector<std::string> rows = fetch_page(query + " LIMIT 3", {}).rows;
  for (std::string& row : rows) row.resize(row.find(" '"));
  EXPECT_EQ(rows, (std::vector<std::string>{"19 19", "39 19", "18 18"}));
  expect_invalid({query, query + " LIMIT 16"});
}

TEST_F(SelectTest, StaticValuesDoNotReduceAReadToOneRow) {
  execute_statements({"CREATE TABLE profiles (k int, c int, s text STATIC, PRIMARY KEY (k, c))"});
  // One read covers 256 KiB, so the rows of the partition need further ones.
  execute_statements(
      {fmt::format("UPDATE profiles SET s = '{}' WHERE k = 1", std::string(255_KiB, 'x'))});
  for (int row = 0; row < 500; ++row) {
    execute_statements({fmt::format("INSERT INTO profiles (k, c) VALUES (1, {})", row)});
  }
  const double earlier_read_count = read_metric("widecore_coordinator_reads_total");
  EXPECT_EQ(fetch_page("SELECT count(*) FROM profiles WHERE k = 1", {}).rows,
            std::vector<std::string>{"500"});
  const double read_count = read_metric("widecore_coordinator_reads_total") - earlier_read_count;
  EXPECT_GE(read_count, 2);
  EXPECT_LE(read_count, 3);
}

TEST_F(SelectTest, LiteralOperandKeepsTheDigitsThatADoubleLacks) {
  EXPECT_EQ(select_rows(
                "SELECT (decimal)1.50 + 12345678901234567.89, (1.000000000000000001) + (varint)v, "
                "v / 3.0 FROM t WHERE p = 2"),
            "12345678901234569.39 51.000000000000000001 16.666666666666668");
}

}  // namespace
}  // namespace widecore::cql
