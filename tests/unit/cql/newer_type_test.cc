#include "unit/cql/query_fixture.h"

namespace widecore::cql {
namespace {

// Table t holds values that a coordinator wrote after an ALTER TYPE which this node has not
// applied.
class NewerTypeTest : public QueryTest {
 protected:
  void SetUp() override {
    QueryTest::SetUp();
    constexpr std::string_view kCreateTable =
        "CREATE TABLE {0} (k int, c frozen<{1}>, z frozen<{1}> STATIC, price frozen<{1}>, "
        "l list<frozen<{1}>>, s set<frozen<{1}>>, pair tuple<int, {1}>, v int, PRIMARY KEY (k, c))";
    execute_statements({"CREATE TYPE money (amount decimal)",
                        "CREATE TYPE newer_money (amount decimal, currency text)",
                        fmt::format(kCreateTable, "t", "money"),
                        fmt::format(kCreateTable, "newer", "newer_money"),
                        fmt::format("INSERT INTO newer (k, c, z, price, l, s, pair, v) "
                                    "VALUES (1, {0}, {0}, {0}, [{0}, {1}], {{{0}}}, (1, {0}), 7)",
                                    "{amount: 1, currency: 'USD'}", "{amount: 1}"),
                        "INSERT INTO t (k, c, price) VALUES (1, {amount: 0}, {amount: 0})"});
    copy_partition("newer", encode_integer(1), "t", encode_integer(1));
  }
};

TEST_F(NewerTypeTest, QueryThatNeedsAnUnknownFieldMustBePlannedAgain) {
  constexpr std::string_view kQueries[] = {
      "SELECT c FROM t WHERE k = 1",
      "SELECT z FROM t WHERE k = 1",
      "SELECT price FROM t WHERE k = 1",
      "SELECT s FROM t WHERE k = 1",
      "SELECT to_json(pair) FROM t WHERE k IN (1, 2)",
      "SELECT max(price) FROM t",
      "SELECT collection_min(l) FROM t",
      "SELECT v FROM t WHERE price = {amount: 1} ALLOW FILTERING",
      "SELECT count(*) FROM t WHERE s CONTAINS {amount: 1} ALLOW FILTERING"};
  for (const std::string_view query : kQueries) {
    const std::string id = prepare_statement(query).statement_id;
    for (CoreId core = 0; core < kCoreCount; ++core) {
      EXPECT_EQ(get_error_code(send_request(protocol::ExecuteRequest{id})),
                ErrorCode::stale_metadata)
          << query;
    }
  }
  // A connection plans a request again only if it ended as a task.
  EXPECT_EQ(direct_completion_count_, 0);
  EXPECT_EQ(select_rows("SELECT v FROM t"), "null; 7");
  execute_statements({"ALTER TYPE money ADD currency text"});
  for (const std::string_view query : kQueries) EXPECT_OK(send_query(query)) << query;
  EXPECT_EQ(select_rows("SELECT max(price) FROM t"), "{'amount': 1, 'currency': 'USD'}");
}

TEST_F(NewerTypeTest, ListRemovalKeepsAnElementThatDiffersInAnUnknownField) {
  execute_statements(
      {"UPDATE newer SET l = [{amount: 1, currency: 'USD'}, {amount: 1}] "
       "WHERE k = 2 AND c = {amount: 0}"});
  copy_partition("newer", encode_integer(2), "t", encode_integer(2));
  execute_statements({"UPDATE t SET l = l - [{amount: 1}] WHERE k = 2 AND c = {amount: 0}",
                      "ALTER TYPE money ADD currency text"});
  EXPECT_EQ(select_rows("SELECT l FROM t WHERE k = 2"), "[{'amount': 1, 'currency': 'USD'}]");
}

}  // namespace
}  // namespace widecore::cql
