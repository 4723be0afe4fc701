#include <set>

#include "unit/cql/query_fixture.h"

namespace widecore::cql {
namespace {

using GeneratedUuidTest = QueryTest;

TEST_F(GeneratedUuidTest, EachPartitionOfAnUpdateGetsItsOwnValue) {
  execute_statements(
      {"CREATE TABLE t (k int, c int, id uuid, created timeuuid STATIC, m map<uuid, int>, "
       "l list<text>, PRIMARY KEY (k, c))"});
  for (const auto [column, assignment] : {std::pair{"id", "id = uuid()"},
                                          {"created", "created = now(), id = null"},
                                          {"m", "m[uuid()] = 1"},
                                          {"l", "l = l + [cast(current_timeuuid() AS text)]"}}) {
    execute_statements({fmt::format("UPDATE t SET {} WHERE k IN (1, 2, 3) AND c = 0", assignment)});
    const Page page = fetch_page(fmt::format("SELECT {} FROM t", column), {});
    EXPECT_EQ(std::set(page.rows.begin(), page.rows.end()).size(), 3) << assignment;
  }
}

TEST_F(GeneratedUuidTest, TimeuuidsOfABatchFollowTheOrderOfItsStatements) {
  std::string batch = "BEGIN BATCH ";
  for (int index = 0; index < 8; ++index) {
    batch += fmt::format("INSERT INTO t (k, id, v) VALUES (1, now(), {}); ", index);
  }
  execute_statements(
      {"CREATE TABLE t (k int, id timeuuid, v int, PRIMARY KEY (k, id))", batch + "APPLY BATCH"});
  EXPECT_EQ(select_rows("SELECT v FROM t"), "0; 1; 2; 3; 4; 5; 6; 7");
}

}  // namespace
}  // namespace widecore::cql
