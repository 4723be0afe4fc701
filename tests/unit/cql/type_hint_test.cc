#include "unit/cql/query_fixture.h"

namespace widecore::cql {
namespace {

class TypeHintTest : public QueryTest {
 protected:
  void SetUp() override {
    QueryTest::SetUp();
    execute_statements(
        {"CREATE TABLE t (k varint PRIMARY KEY, v int, n varint, created timestamp, body text, "
         "m map<int, int>)",
         "INSERT INTO t (k, v, created, body, m) VALUES (5, 5, 1000, 'a', {1: 2, 7: 8})"});
  }
};

TEST_F(TypeHintTest, KeepsTheValueOfAnOperatorOrFunction) {
  for (const auto [selector, expected] : {
           std::pair{"(blob)(body + '.')", "'0x612e'"},
           {"(blob)(v + 1)", "'0x00000006'"},
           {"(bigint)(created + 1d)", "86401000"},
           {"(varint)to_unix_timestamp(created)", "1000"},
           {"(blob)to_date(created)", "'0x80000000'"},
           {"(blob)cast(v AS smallint)", "'0x0005'"},
           {"(blob)collection_min([v, -v])", "'0xfffffffb'"},
           {"(blob)m[1..2]", "'0x0000000100000004000000010000000400000002'"},
           {"(blob)map_keys(m)", "'0x0000000200000004000000010000000400000007'"},
       }) {
    EXPECT_EQ(select_rows(fmt::format("SELECT {} FROM t", selector)), expected) << selector;
  }
  execute_statements({"UPDATE t SET n = (varint)to_unix_timestamp((timestamp)1000) WHERE k = 5"});
  EXPECT_EQ(select_rows("SELECT n FROM t"), "1000");
}

TEST_F(TypeHintTest, MarkerHasTheNameOfItsReceiver) {
  const protocol::PreparedResult prepared =
      prepare_statement("UPDATE t SET v = (int)?, m[(int)?] = (int)(int)? WHERE k = (int)?");
  std::vector<std::string> names;
  names.reserve(prepared.bind_columns.size());
  for (const protocol::ColumnSpec& marker : prepared.bind_columns) names.push_back(marker.name);
  EXPECT_EQ(names, (std::vector<std::string>{"v", "key(m)", "value(m)", "k"}));
}

TEST_F(TypeHintTest, NarrowerIntegerSelectsTheSameVarintPartition) {
  const std::string five = encode_integer(5);
  EXPECT_EQ(select_rows("SELECT v FROM t WHERE k = (int)?", {Value(five)}), "5");
  EXPECT_EQ(select_rows("SELECT v FROM t WHERE k = (varint)(bigint)5"), "5");
  EXPECT_EQ(select_rows("SELECT v FROM t WHERE token(k) = token((int)5)"), "5");
  execute_statements({"DELETE FROM t WHERE k = (int)5"});
  EXPECT_EQ(select_rows("SELECT v FROM t"), "");
}

TEST_F(TypeHintTest, UnsetMarkerOfANarrowerTypeLeavesItsColumn) {
  execute_statements({"UPDATE t SET n = 1 WHERE k = 5"});
  EXPECT_OK(send_query("UPDATE t SET n = (int)? WHERE k = 5", {.values = {Value::make_unset()}}));
  EXPECT_EQ(select_rows("SELECT n FROM t"), "1");
}

}  // namespace
}  // namespace widecore::cql
