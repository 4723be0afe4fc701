// Different lists that are assigned with one timestamp.
#include "simulation/fixtures/purge_fixture.h"

namespace widecore::replication {
namespace {

using testing::AnyOfArray;

constexpr std::array<std::string_view, 3> kLists = {"[1, 9, 1]", "[5, 5, 5, 5]", "[7]"};

class ListTieTest : public PurgeFixture {
 protected:
  void SetUp() override {
    PurgeFixture::SetUp();
    write_to_all("ALTER TABLE t ADD xs list<int>");
  }

  void update_list(std::string_view key, std::string_view value, Timestamp timestamp = 7) {
    write_to_all(
        fmt::format("UPDATE t USING TIMESTAMP {} SET v = 'x', xs = {} WHERE k = '{}' AND c = 0",
                    timestamp, value, key));
  }
  std::string select_list(std::string_view key) {
    return execute_query(1, fmt::format("SELECT to_json(xs) FROM t WHERE k = '{}'", key))
        .value()
        .at(0);
  }
};

TEST_F(ListTieTest, OneListWinsInEveryOrder) {
  std::array lists = kLists;
  std::string key;
  do {
    key += 'k';
    for (const std::string_view list : lists) {
      update_list(key, list);
      flush_node(1);
      EXPECT_THAT(select_list(key), AnyOfArray(kLists));
    }
    EXPECT_EQ(select_list(key), select_list("k"));
  } while (std::ranges::next_permutation(lists).found);
}

TEST_F(ListTieTest, AppendedAndPrependedElementsSurvive) {
  for (const char* value : {"[1]", "xs + [9]", "[0] + xs", "[2]"}) update_list("a", value);
  EXPECT_THAT(select_list("a"), testing::AnyOf("[0, 1, 9]", "[0, 2, 9]"));
}

TEST_F(ListTieTest, LosersStayHiddenAfterTheWinnerIsEmptiedAndPurged) {
  for (const std::string_view list : kLists) update_list("a", list);
  update_list("a", "xs - " + select_list("a"), 8);
  for (const std::string_view list : kLists) {
    flush_node(1);
    update_list("a", list);
  }
  EXPECT_EQ(select_list("a"), "null");
  advance_horizon("a");
  compact_all_nodes();
  EXPECT_EQ(select_list("a"), "null");
}

}  // namespace
}  // namespace widecore::replication
