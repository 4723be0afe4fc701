#include "unit/cql/query_fixture.h"

namespace widecore::cql {
namespace {

// The parameter is the type of the column `c`, which is not native.
class CompositeOperandTest : public QueryTest,
                             public testing::WithParamInterface<std::string_view> {
 protected:
  void SetUp() override {
    QueryTest::SetUp();
    execute_statements(
        {"CREATE TYPE u (f int)",
         fmt::format("CREATE TABLE t (k int PRIMARY KEY, v int, c {})", GetParam())});
  }

  void expect_refusal(std::string_view text) {
    for (const Result<std::string>& result :
         {send_query(text), send_request(protocol::PrepareRequest{text})}) {
      ASSERT_FALSE(result) << text;
      EXPECT_EQ(result.error().code, ErrorCode::invalid_argument)
          << text << ": " << result.error().message;
    }
  }
};

TEST_P(CompositeOperandTest, OperatorIsInvalid) {
  for (const char symbol : std::string_view("+-*/%")) {
    for (const std::string_view operand :
         {"?",   ":name", "(?)",    "(int)?", "(? + ?)", "fromJson(?)", "null",
          "1",   "1.5",   "'a'",    "1d",     "0x01",    "true",        "[1]",
          "[?]", "{1}",   "{1: 2}", "(1, 2)", "{f: 1}",  "v",           "c"}) {
      expect_refusal(fmt::format("SELECT c {} {} FROM t", symbol, operand));
      expect_refusal(fmt::format("SELECT {} {} c FROM t", operand, symbol));
    }
    expect_refusal(fmt::format("SELECT [v] {} ? FROM t", symbol));
    expect_refusal(fmt::format("INSERT INTO t (k, c) VALUES (1, ? {} ?)", symbol));
    expect_refusal(fmt::format("INSERT INTO t (k, c) VALUES (1, ({})? {} ?)", GetParam(), symbol));
    expect_refusal(fmt::format("DELETE FROM t WHERE k = ({})? {} ?", GetParam(), symbol));
  }
  expect_refusal("SELECT -c FROM t");
  expect_refusal("INSERT INTO t (k, c) VALUES (1, -?)");
}

TEST_P(CompositeOperandTest, CastIsInvalid) {
  for (const std::string_view operand : {"?", "null", "1", "'a'", "[1]", "fromJson(?)", "v", "c"}) {
    expect_refusal(fmt::format("SELECT CAST({} AS {}) FROM t", operand, GetParam()));
  }
}

INSTANTIATE_TEST_SUITE_P(Types, CompositeOperandTest,
                         testing::Values("list<int>", "frozen<list<int>>", "set<int>",
                                         "frozen<set<int>>", "map<int, int>",
                                         "frozen<map<int, int>>", "u", "frozen<u>",
                                         "tuple<int, int>", "vector<float, 2>"));

}  // namespace
}  // namespace widecore::cql
