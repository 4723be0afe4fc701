#include "unit/cql/query_fixture.h"

namespace widecore::cql {
namespace {

class ValueTest : public QueryTest {
 protected:
  std::string evaluate_selector(std::string_view selector) {
    return fetch_all_pages(fmt::format("SELECT {} FROM system.local", selector), 0);
  }
};

struct LiteralCase {
  std::string_view type;
  std::string_view literal;
  std::string_view expected_hex;
  std::string_view expected_json;
};

constexpr LiteralCase kLiteralCases[] = {
    {"tinyint", "-128", "80", "-128"},
    {"smallint", "258", "0102", "258"},
    {"bigint", "-2", "fffffffffffffffe", "-2"},
    {"varint", "128", "0080", "128"},
    {"varint", "-128", "80", "-128"},
    {"varint", "-18446744073709551617", "feffffffffffffffff", "-18446744073709551617"},
    {"decimal", "-1.50", "00000002ff6a", "-1.50"},
    {"decimal", "0.001", "0000000301", "0.001"},
    {"decimal", "12e3", "fffffffd0c", "1.2E+4"},
    {"float", "0.1", "3dcccccd", "0.1"},
    {"double", "10000000000", "4202a05f20000000", "1.0E10"},
    {"double", "-Infinity", "fff0000000000000", "null"},
    {"boolean", "true", "01", "true"},
    {"text", "'é'", "c3a9", "'é'"},
    {"inet", "'10.0.0.1'", "0a000001", "'10.0.0.1'"},
    {"inet", "'::1'", "00000000000000000000000000000001", "'0:0:0:0:0:0:0:1'"},
    {"timestamp", "'1970-01-01 01:00:01.5+0100'", "00000000000005dc", "'1970-01-01 00:00:01.500Z'"},
    {"timestamp", "'1970-01-02'", "0000000005265c00", "'1970-01-02 00:00:00.000Z'"},
    {"timestamp", "-1", "ffffffffffffffff", "'1969-12-31 23:59:59.999Z'"},
    {"date", "'1969-12-31'", "7fffffff", "'1969-12-31'"},
    {"date", "'-5877641-06-23'", "00000000", "'-5877641-06-23'"},
    {"time", "'00:00:01.000000001'", "000000003b9aca01", "'00:00:01.000000001'"},
    {"duration", "1y2mo1w1us", "1c0e87d0", "'1y2mo7d1us'"},
    {"duration", "-1m1ms", "0000f81bf0ad347f", "'-1m1ms'"},
    {"duration", R"(from_json('"P1M2DT1S"'))", "0204f077359400", "'1mo2d1s'"},
    {"duration", "P0001-00-02T00:00:01", "1804f077359400", "'1y2d1s'"},
};

TEST_F(ValueTest, ConvertsLiteralsToWireFormAndJson) {
  for (const LiteralCase& item : kLiteralCases) {
    EXPECT_EQ(evaluate_selector(fmt::format("{0}_as_blob({1}), ({0}){1}", item.type, item.literal)),
              fmt::format("'0x{}' {}", item.expected_hex, item.expected_json));
  }
}

TEST_F(ValueTest, RefusesInvalidTerms) {
  for (const std::string_view term : {"(tinyint)128",
                                      "(int)1.5",
                                      "(int)'1'",
                                      "(text)1",
                                      "(ascii)'é'",
                                      "(blob)0x1",
                                      "(inet)'localhost'",
                                      "(date)'2023-02-29'",
                                      "(time)'24:00:00'",
                                      "(timestamp)'2020-01-01 x'",
                                      "(duration)1s1h",
                                      "(duration)9999999999999999h",
                                      "(varint)1e3",
                                      "(decimal)1e9999999999",
                                      "(timeuuid)00000000-0000-4000-8000-000000000000",
                                      "blob_as_int(0x01)",
                                      "missing()",
                                      "now(1)",
                                      "(int)now()",
                                      "cast(key AS int)",
                                      "cast((decimal)1e999999 AS int)",
                                      "1"}) {
    expect_invalid({fmt::format("SELECT {} FROM system.local", term)});
  }
}

TEST_F(ValueTest, ConvertsTimes) {
  EXPECT_EQ(evaluate_selector("min_timeuuid('2013-01-01 00:05+0000'), maxTimeuuid(0)"),
            "'e23f1e00-53a6-11e2-8080-808080808080' '1381670f-1dd2-11b2-7f7f-7f7f7f7f7f7f'");
  EXPECT_EQ(evaluate_selector("to_unix_timestamp(maxTimeuuid(-5)), to_date((timestamp)-1), "
                              "to_timestamp((date)'2020-02-29')"),
            "-5 '1969-12-31' '2020-02-29 00:00:00.000Z'");
  const std::string times = evaluate_selector("to_timestamp(now()), current_timestamp()");
  EXPECT_EQ(times.substr(0, times.size() / 2), times.substr(times.size() / 2 + 1));
  EXPECT_NE(evaluate_selector("uuid()"), evaluate_selector("uuid()"));
}

TEST_F(ValueTest, CastsNumbers) {
  EXPECT_EQ(evaluate_selector("cast((int)1 AS tinyint), cast((double)2147483647.9 AS int), "
                              "cast((decimal)-2.9 AS varint), cast((float)1.5 AS decimal), "
                              "cast((varint)3 AS double), cast((int)7 AS text), (key, [key])"),
            "1 2147483647 -2 1.5 3.0 '7' ['local', ['local']]");
}

TEST_F(ValueTest, EvaluatesArithmetic) {
  EXPECT_EQ(evaluate_selector("1 + 2 * 3 - 8 / (5 - 2), -7 % 4, -(int)2, -2147483647 - 1, 1 / 4.0, "
                              "(decimal)1.5 * 20000000000000000000 - 1, key + '!'"),
            "5 -3 -2 -2147483648 0.25 29999999999999999999.0 'local!'");
  EXPECT_EQ(evaluate_selector("(date)'2024-03-31' - 1mo1d, (timestamp)0 + 1y1ms"),
            "'2024-02-28' '1971-01-01 00:00:00.001Z'");
  expect_invalid({"SELECT key * 2 FROM system.local", "SELECT ? + ? FROM system.local"});
  for (const std::string_view term : {"1 / 0", "(date)0 + 1h", "(date)0 - 1d"}) {
    EXPECT_EQ(send_query(fmt::format("SELECT {} FROM system.local", term)).error().code,
              ErrorCode::function_failure);
  }
}

TEST_F(ValueTest, AggregatesInTheTypeOfTheArgument) {
  execute_statements({"CREATE TABLE t (p int PRIMARY KEY, i tinyint, n varint, d decimal, f float)",
                      "INSERT INTO t (p, i, n, d, f) VALUES (1, 125, 99999999999999999999, 1.5, 1)",
                      "INSERT INTO t (p, i, n, d, f) VALUES (2, 2, 2, 0.01, 0.5)"});
  EXPECT_EQ(select_rows("SELECT sum(i), sum(n), sum(d), sum(f) FROM t"),
            "127 100000000000000000001 1.51 1.5");
  EXPECT_EQ(select_rows("SELECT avg(i), avg(n), avg(d), avg(f) FROM t"),
            "63 50000000000000000000 0.76 0.75");
}

TEST_F(ValueTest, DecodesClusteringValuesInBothOrders) {
  for (const std::string_view order : {"ASC", "DESC"}) {
    execute_statements(
        {"DROP TABLE IF EXISTS t",
         fmt::format("CREATE TABLE t (p int, b blob, n bigint, d double, PRIMARY KEY (p, b, n, d)) "
                     "WITH CLUSTERING ORDER BY (b {0}, n {0}, d {0})",
                     order),
         "INSERT INTO t (p, b, n, d) VALUES (1, 0x, -1, -0.5)",
         "INSERT INTO t (p, b, n, d) VALUES (1, 0x00ff00, blob_as_bigint(0x), 2)",
         "INSERT INTO t (p, b, n, d) VALUES (1, 0xff, 256, 0)"});
    EXPECT_EQ(select_rows("SELECT b, n, d FROM t WHERE p = 1 ORDER BY b ASC"),
              "'0x' -1 -0.5; '0x00ff00' '' 2.0; '0xff' 256 0.0");
  }
}

}  // namespace
}  // namespace widecore::cql
