#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "cql/execution/concurrent_read_limiter.h"
#include "runtime/core/core.h"
#include "unit/cql/query_fixture.h"

namespace widecore::cql {
namespace {

using testing::HasSubstr;

// Formats each index below `count` with `pattern`.
std::string join_items(std::string_view pattern, int count, std::string_view separator = ", ") {
  std::vector<std::string> items(count);
  for (int index = 0; index < count; ++index) {
    items[index] = fmt::format(fmt::runtime(pattern), index);
  }
  return fmt::to_string(fmt::join(items, separator));
}

class RequestLimitTest : public QueryTest {
 protected:
  std::string get_error_message(std::string_view text) {
    const Result<std::string> result = send_query(text);
    return result ? "no error" : result.error().message;
  }
  // The task resumptions of all cores. Each yield adds one.
  uint64_t count_tasks() {
    uint64_t task_count = 0;
    simulation_.run_task(machine_, [&] {
      return run_on_all_cores([&] {
        for (size_t index = 0; index < kSchedulingClassCount; ++index) {
          task_count +=
              get_current_core().get_statistics(static_cast<SchedulingClass>(index)).task_count;
        }
      });
    });
    return task_count;
  }
};

TEST_F(RequestLimitTest, NestedLiteralSharesOneWorkLimit) {
  const std::string set =
      fmt::format("(set<decimal>){{{}}}", join_items("1{}" + std::string(4800, '7'), 10));
  const auto make_query = [&](size_t depth) {
    return fmt::format("SELECT collection_count({}{}{}) AS n FROM system.local",
                       std::string(depth, '{'), set, std::string(depth, '}'));
  };
  EXPECT_EQ(fetch_all_pages(make_query(1), 0), "1");
  EXPECT_THAT(get_error_message(make_query(20)), HasSubstr("processed bytes"));
}

TEST_F(RequestLimitTest, SearchesOfACollectionAreCharged) {
  execute_statements(
      {"CREATE TABLE t (k int PRIMARY KEY, s frozen<set<int>>)",
       fmt::format("INSERT INTO t (k, s) VALUES (1, {{{}}})", join_items("{}", 20'000))});
  const auto make_query = [](int relation_count) {
    return fmt::format("SELECT k FROM t WHERE k = 1 AND {} ALLOW FILTERING",
                       join_items("s CONTAINS 19{:03}", relation_count, " AND "));
  };
  EXPECT_EQ(fetch_all_pages(make_query(10), 0), "1");
  EXPECT_THAT(get_error_message(make_query(990)), HasSubstr("processed bytes"));
}

// A time slice is about a thousandth of the work limit, and this row needs over half of the limit.
TEST_F(RequestLimitTest, KnownIssueRowNearTheWorkLimitIsEvaluatedWithoutYielding) {
  execute_statements(
      {"CREATE TABLE t (k int PRIMARY KEY, s frozen<set<int>>)",
       fmt::format("INSERT INTO t (k, s) VALUES (1, {{{}}})", join_items("{}", 20'000))});
  const auto make_query = [](int relation_count) {
    return fmt::format("SELECT k FROM t WHERE k = 1 AND {} ALLOW FILTERING",
                       join_items("s CONTAINS 19{:03}", relation_count, " AND "));
  };
  ASSERT_THAT(get_error_message(make_query(990)), HasSubstr("processed bytes"));
  const uint64_t initial_task_count = count_tasks();
  ASSERT_EQ(fetch_all_pages(make_query(495), 0), "1");
  const uint64_t task_count = count_tasks() - initial_task_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(task_count, 250), "task_count");
}

TEST_F(RequestLimitTest, ManyElementsOfALongListAreAssignedByIndex) {
  execute_statements(
      {"CREATE TABLE t (k int PRIMARY KEY, l list<int>)",
       fmt::format("INSERT INTO t (k, l) VALUES (1, [{}])", join_items("{}", 10'000))});
  const std::string message =
      get_error_message(fmt::format("UPDATE t SET {} WHERE k = 1", join_items("l[{}] = 0", 500)));
  EXPECT_EQ(message, "no error");
  EXPECT_EQ(select_rows("SELECT k FROM t WHERE l CONTAINS 499 ALLOW FILTERING"), "");
  EXPECT_EQ(select_rows("SELECT k FROM t WHERE l CONTAINS 500 ALLOW FILTERING"), "1");
}

// Each deletion moves the later elements, so index `n` is that of the value `2 * n`.
TEST_F(RequestLimitTest, ManyElementsOfLongListsAreDeletedByIndex) {
  execute_statements(
      {"CREATE TABLE t (k int PRIMARY KEY, a list<int>, b list<int>)",
       fmt::format("INSERT INTO t (k, a, b) VALUES (1, [{0}], [{0}])", join_items("{}", 10'000))});
  EXPECT_EQ(get_error_message(
                fmt::format("DELETE {} FROM t WHERE k = 1", join_items("a[{0}], b[{0}]", 500))),
            "no error");
  EXPECT_EQ(select_rows("SELECT collection_count(a), collection_count(b) FROM t"), "9500 9500");
  EXPECT_EQ(select_rows("SELECT k FROM t WHERE a CONTAINS 998 ALLOW FILTERING"), "");
  EXPECT_EQ(select_rows("SELECT k FROM t WHERE b CONTAINS 997 ALLOW FILTERING"), "1");
}

TEST_F(RequestLimitTest, DeletionThatLosesToAnElementMovesNoIndex) {
  execute_statements({"CREATE TABLE t (k int PRIMARY KEY, l list<int>)",
                      "UPDATE t USING TIMESTAMP 30 SET l = l + [0] WHERE k = 1",
                      "UPDATE t USING TIMESTAMP 10 SET l = l + [1, 2, 3] WHERE k = 1",
                      "DELETE l[0], l[1] FROM t USING TIMESTAMP 20 WHERE k = 1"});
  EXPECT_EQ(select_rows("SELECT l FROM t"), "[0, 2, 3]");
}

TEST_F(RequestLimitTest, MaximumOfALargeStaticListIsComputedOverManyRows) {
  execute_statements(
      {"CREATE TABLE t (k int, c int, v int, s frozen<list<int>> static, PRIMARY KEY (k, c))",
       fmt::format("UPDATE t SET v = 0, s = [{}] WHERE k = 1 AND c IN ({})", join_items("{}", 1000),
                   join_items("{}", 10'000))});
  EXPECT_EQ(get_error_message("SELECT max(s), count(*) FROM t WHERE k = 1"), "no error");
}

TEST_F(RequestLimitTest, EachRowMaySelectFromALargeStaticMap) {
  execute_statements(
      {"CREATE TABLE t (k int, c int, v int, m map<int, int> static, PRIMARY KEY (k, c))",
       fmt::format("UPDATE t SET v = 0, m = {{{}}} WHERE k = 1 AND c IN ({})",
                   join_items("{0}: {0}", 5000), join_items("{}", 4000))});
  EXPECT_EQ(fetch_all_pages("SELECT count(m[4999]), max(m[4999..]) FROM t WHERE k = 1", 0),
            "4000 {'4999': 4999}");
}

// Each decimal costs about a time slice, so the page is suspended after nearly every row.
TEST_F(RequestLimitTest, CostlyFilterReturnsEachRowOnce) {
  const std::string digits(4800, '7');
  execute_statements({"CREATE TABLE t (k int, c int, d decimal, PRIMARY KEY (k, c))"});
  for (int row = 1; row <= 6; ++row) {
    execute_statements(
        {fmt::format("INSERT INTO t (k, c, d) VALUES (1, {0}, {0}{1})", row, digits)});
  }
  const std::string filter = fmt::format("WHERE k = 1 AND d IN (6{0}, 1{0}, 4{0}, 1{0})", digits);
  EXPECT_EQ(select_rows(fmt::format("SELECT c FROM t {} ALLOW FILTERING", filter)), "1; 4; 6");
  EXPECT_EQ(select_rows(fmt::format("SELECT c FROM t {} ORDER BY c DESC ALLOW FILTERING", filter)),
            "6; 4; 1");
}

TEST_F(RequestLimitTest, MarkerNamesDoNotCopyALongSelector) {
  const protocol::PreparedResult prepared = prepare_statement(
      fmt::format("SELECT {{[(text)'{}']}}[[?, ?]] FROM system.local", std::string(20'000, 'a')));
  EXPECT_LT(prepared.bind_columns.at(0).name.size(), 2000);
}

TEST_F(RequestLimitTest, WildcardStatementsAreChargedForTheirTypes) {
  execute_statements({fmt::format("CREATE TYPE wide ({})", join_items("f{} int", 1000)),
                      "CREATE TABLE t (k int PRIMARY KEY, v frozen<wide>)"});
  restart_processors({.statement_cache_bytes = 1_MiB});
  std::vector<std::string> ids(10);
  for (size_t key = 0; key < ids.size(); ++key) {
    ids[key] = prepare_statement(fmt::format("SELECT * FROM t WHERE k = {}", key)).statement_id;
  }
  EXPECT_TRUE(send_request(protocol::ExecuteRequest{ids.back()}));
  const Result<std::string> evicted = send_request(protocol::ExecuteRequest{ids.front()});
  ASSERT_FALSE(evicted);
  EXPECT_EQ(evicted.error().code, ErrorCode::unprepared);
}

TEST_F(RequestLimitTest, ExpandedTypesOfExistingAndDroppedTablesAreLimited) {
  execute_statements(
      {fmt::format("CREATE TYPE inner_type ({})",
                   join_items(std::string(1000, 'f') + "{} int", 30)),
       fmt::format("CREATE TYPE outer_type ({})", join_items("f{} frozen<inner_type>", 32))});
  const auto create_table = [&](int index, int column_count) {
    return get_error_message(fmt::format("CREATE TABLE t{} (k int PRIMARY KEY, {})", index,
                                         join_items("c{} frozen<outer_type>", column_count)));
  };
  EXPECT_THAT(create_table(0, 10), HasSubstr("would add"));
  for (int index = 1; index <= 4; ++index) EXPECT_EQ(create_table(index, 7), "no error");
  EXPECT_THAT(get_error_message("ALTER TYPE outer_type ADD added int"), HasSubstr("would add"));
  execute_statements({"DROP TABLE t1"});
  EXPECT_THAT(create_table(5, 7), HasSubstr("would have"));
  execute_statements({"CREATE TABLE small (k int PRIMARY KEY)"});
}

TEST(ConcurrentReadLimiterTest, BoundsAllRequestsAndLeavesEachOneRead) {
  constexpr TableId kTableId{1};
  ConcurrentReadLimiter limiter(32_MiB);
  limiter.record_result(kTableId, 100);
  ConcurrentReadLimiter::Reservation underestimated = limiter.reserve_reads(kTableId, 200, 0);
  EXPECT_EQ(underestimated.read_count, 200);
  EXPECT_TRUE(limiter.try_retain_result(underestimated, 20_MiB));
  EXPECT_FALSE(limiter.try_retain_result(underestimated, 20_MiB));
  underestimated = {};

  limiter.record_result(kTableId, 1_MiB);
  std::vector<ConcurrentReadLimiter::Reservation> reservations(100);
  size_t added_count = 0;
  for (ConcurrentReadLimiter::Reservation& reservation : reservations) {
    reservation = limiter.reserve_reads(kTableId, 200, 0);
    added_count += reservation.read_count - 1;
  }
  EXPECT_THAT(added_count, testing::AllOf(testing::Gt(16), testing::Le(32)));
  EXPECT_EQ(reservations.back().read_count, 1);
}

// As after a stall of 30 ms, at 1,000 such queries per second.
TEST(ConcurrentReadLimiterTest, ManyQueriesOfSmallRowsNeedOneWaveEach) {
  constexpr TableId kTableId{1};
  ConcurrentReadLimiter limiter(16_MiB);
  limiter.record_result(kTableId, 160);
  std::vector<ConcurrentReadLimiter::Reservation> reservations(30);
  for (ConcurrentReadLimiter::Reservation& reservation : reservations) {
    reservation = limiter.reserve_reads(kTableId, 100, 0);
    EXPECT_EQ(reservation.read_count, 100);
  }
}

}  // namespace
}  // namespace widecore::cql
