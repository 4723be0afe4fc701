#include "unit/cql/query_fixture.h"

namespace widecore::cql {
namespace {

class DirectReadTest : public QueryTest {
 protected:
  void SetUp() override {
    QueryTest::SetUp();
    execute_statements(
        {"CREATE TABLE items (a text, b uuid, c int, s int STATIC, v map<text, int>, w int, "
         "PRIMARY KEY ((a, b), c)) WITH CLUSTERING ORDER BY (c DESC)"});
    for (int row = 1; row <= 3; ++row) {
      execute_statements({fmt::format(
          "INSERT INTO items (a, b, c, s, v, w) VALUES ('a', {}, {}, 9, {{'k': {}}}, {})", kUuid,
          row, row, 10 * row)});
    }
  }

  // Executes a SELECT once on each core, and returns how often it needed no coroutine.
  int count_direct_completions(std::string_view selectors, std::string_view clauses,
                               std::string_view expected_rows) {
    const std::string text =
        fmt::format("SELECT {} FROM items WHERE a = 'a' AND b = {} {}", selectors, kUuid, clauses);
    EXPECT_EQ(select_rows(text), expected_rows);
    const std::string id(prepare_statement(text).statement_id);
    direct_completion_count_ = 0;
    for (CoreId core = 0; core < kCoreCount; ++core) {
      EXPECT_OK(send_request(protocol::ExecuteRequest{id}));
    }
    return direct_completion_count_;
  }

  static constexpr std::string_view kUuid = "00000000-0000-4000-8000-000000000001";
};

TEST_F(DirectReadTest, CachedSelectOfAnyShapeNeedsNoCoroutineOnItsOwningCore) {
  EXPECT_EQ(count_direct_completions("c, w", "", "3 30; 2 20; 1 10"), 1);
  EXPECT_EQ(count_direct_completions("s, v", "AND c = 2", "9 {'k': 2}"), 1);
  EXPECT_EQ(count_direct_completions("c", "AND c > 1 ORDER BY c ASC LIMIT 1", "2"), 1);
  EXPECT_EQ(count_direct_completions("sum(w)", "AND c IN (1, 3)", "40"), 1);
  EXPECT_EQ(count_direct_completions("c", "AND w = 20 ALLOW FILTERING", "2"), 1);
}

TEST_F(DirectReadTest, ReadThatBypassesTheCacheContinuesAsATask) {
  EXPECT_EQ(count_direct_completions("c", "BYPASS CACHE", "3; 2; 1"), 0);
}

}  // namespace
}  // namespace widecore::cql
