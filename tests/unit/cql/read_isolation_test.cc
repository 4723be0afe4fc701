#include <fmt/ranges.h>

#include <ranges>

#include "runtime/synchronization.h"
#include "unit/cql/query_fixture.h"

namespace widecore::cql {
namespace {

class ReadIsolationTest : public QueryTest {
 protected:
  void SetUp() override {
    QueryTest::SetUp();
    execute_statements(
        {"CREATE TABLE t (k int, f int, n int, d decimal, old int, v int, padding text, "
         "PRIMARY KEY (k, f, n, d))"});
  }

  static std::string format_sequence(int count) {
    return fmt::format("({})", fmt::join(std::views::iota(0, count), ", "));
  }

  Task<Page> run_query(std::string text, protocol::QueryParameters parameters = {}) {
    Response response;
    const protocol::QueryRequest request{text, parameters};
    EXPECT_OK(co_await get_processor(get_core_id()).execute_request(session_, request, response));
    co_return text.starts_with("SELECT") ? decode_page(response.body) : Page();
  }

  // Gives the rows of f = 1 and f = `last_feature` equal values in each write.
  Task<> write_equal_values(int last_feature) {
    for (int value = 0; value < 50; ++value) {
      co_await run_query(
          fmt::format("UPDATE t SET v = {} WHERE k = 1 AND f IN (1, {}) AND n = 5 AND d = 1", value,
                      last_feature));
    }
  }

  Task<int> count_torn_reads(std::string query, int last_feature,
                             protocol::QueryParameters parameters = {}) {
    WaitGroup writer;
    writer.spawn(write_equal_values(last_feature));
    int torn_count = 0;
    while (writer.get_pending_count() != 0) {
      const Page page = co_await run_query(query, parameters);
      torn_count += page.rows.size() < 2 || page.rows.front() != page.rows.back();
      co_await sleep_for(10us);
    }
    co_await writer.wait();
    co_return torn_count;
  }

  void expect_no_torn_read(const std::string& query, int last_feature) {
    for (CoreId core = 0; core < kCoreCount; ++core) {
      const int torn_count = simulation_.run_task(machine_, [&] {
        return run_on_core(core, [&] { return count_torn_reads(query, last_feature); });
      });
      EXPECT_EQ(torn_count, 0) << query.substr(0, 80);
    }
  }
};

// A result repeats the bounds of the deleted range for each group and each value of IN.
TEST_F(ReadIsolationTest, GroupsInADeletedRangeShowAWriteAsAWhole) {
  execute_statements(
      {"DELETE FROM t WHERE k = 1 AND f >= 0",
       "UPDATE t SET v = 0 WHERE k = 1 AND n = 5 AND d = 1 AND f IN " + format_sequence(3500)});
  expect_no_torn_read("SELECT v FROM t WHERE k = 1 AND f > 0 GROUP BY f", 3499);
}

TEST_F(ReadIsolationTest, ListedRowsInADeletedRangeShowAWriteAsAWhole) {
  execute_statements(
      {"DELETE FROM t WHERE k = 1 AND f >= 0",
       "UPDATE t SET v = 0 WHERE k = 1 AND f IN (1, 9998, 9999) AND n = 5 AND d = 1"});
  expect_no_torn_read("SELECT v FROM t WHERE k = 1 AND n = 5 AND f IN " + format_sequence(10'000),
                      9999);
}

class PaddedPartitionTest : public ReadIsolationTest {
 protected:
  // Each row has 1 KiB.
  void write_rows(int row_count) {
    execute_statements(
        {fmt::format(
             "UPDATE t SET v = 0, padding = '{}' WHERE k = 1 AND n = 5 AND d = 1 AND f IN {}",
             std::string(1_KiB, 'x'), format_sequence(row_count + 1)),
         "DELETE FROM t WHERE k = 1 AND f = 0"});
  }
};

// One step of a scan returns less than this partition.
TEST_F(PaddedPartitionTest, ScanShowsAWriteAsAWhole) {
  write_rows(200);
  for (const char* clause : {"", "GROUP BY k, f", "WHERE v >= 0 ALLOW FILTERING"}) {
    expect_no_torn_read(fmt::format("SELECT v FROM t {}", clause), 200);
  }
}

// Each core returns only its share of the limit.
TEST_F(PaddedPartitionTest, ScanWithALimitShowsAWriteAsAWhole) {
  write_rows(60);
  expect_no_torn_read("SELECT v FROM t LIMIT 60", 60);
}

TEST_F(PaddedPartitionTest, SecondPageShowsAWriteToItsOwnRowsAsAWhole) {
  constexpr std::string_view kQuery = "SELECT v FROM t WHERE k = 1";
  for (const int row_count : {200, 700}) {
    write_rows(row_count);
    execute_statements({"UPDATE t SET v = 0 WHERE k = 1 AND f = -1 AND n = 5 AND d = 1"});
    const Page first = fetch_page(kQuery, {.page_size = 1});
    const int torn_count = simulation_.run_task(machine_, [&] {
      return count_torn_reads(std::string(kQuery), row_count,
                              {.page_size = 1000, .paging_state = first.paging_state});
    });
    EXPECT_EQ(torn_count, 0);
  }
}

TEST_F(PaddedPartitionTest, ReadOfALargePartitionShowsAWriteAsAWhole) {
  write_rows(700);
  for (const char* clauses :
       {"WHERE k = 1", "WHERE k = 1 GROUP BY f", "WHERE k = 1 ORDER BY f DESC", "WHERE k IN (0, 1)",
        "WHERE k = 1 AND v >= 0 ALLOW FILTERING", "WHERE k = 1 BYPASS CACHE", ""}) {
    expect_no_torn_read(fmt::format("SELECT v FROM t {}", clauses), 700);
  }
  EXPECT_EQ(read_metric("widecore_replica_read_views"), 0);
}

TEST_F(PaddedPartitionTest, PageThatOneReadFillsOpensNoView) {
  write_rows(700);
  const Page first = fetch_page("SELECT v FROM t WHERE k = 1", {.page_size = 100});
  fetch_page("SELECT v FROM t WHERE k = 1", {.page_size = 100, .paging_state = first.paging_state});
  fetch_page("SELECT v FROM t WHERE k = 1 LIMIT 200", {});
  EXPECT_EQ(read_metric("widecore_coordinator_read_views_total"), 0);
  fetch_page("SELECT v FROM t WHERE k = 1 LIMIT 300", {});
  EXPECT_EQ(read_metric("widecore_coordinator_read_views_total"), 1);
}

// Each page is a request of its own, and a paging state holds only a position and counts.
TEST_F(PaddedPartitionTest, SecondPageShowsAWriteThatFollowsTheFirst) {
  constexpr std::string_view kQuery = "SELECT v FROM t WHERE k = 1";
  write_rows(2);
  const Page first = fetch_page(kQuery, {.page_size = 1});
  execute_statements({"UPDATE t SET v = 1 WHERE k = 1 AND f IN (1, 2) AND n = 5 AND d = 1"});
  const Page second = fetch_page(kQuery, {.page_size = 1, .paging_state = first.paging_state});
  EXPECT_EQ(first.rows, std::vector<std::string>{"0"});
  EXPECT_EQ(second.rows, std::vector<std::string>{"1"});
}

// Each statement leaves rows that are live to a replica, but have no value: the cell of a dropped
// column remains, or the exact key of the decimal 1.50.
enum class Removal : uint8_t { drop_column, delete_cells };

class ResidualRowTest : public ReadIsolationTest, public testing::WithParamInterface<Removal> {
 protected:
  void create_residual_rows(std::string_view condition) {
    execute_statements({fmt::format("UPDATE t SET old = 1 WHERE {} AND d = 1.50", condition),
                        GetParam() == Removal::drop_column
                            ? "ALTER TABLE t DROP old"
                            : fmt::format("DELETE old FROM t WHERE {} AND d = 1.50", condition)});
  }

  double count_reads(std::string_view query, std::string_view expected_rows) {
    constexpr std::string_view kMetric = "widecore_coordinator_reads_total";
    const double initial_count = read_metric(kMetric);
    EXPECT_EQ(fetch_all_pages(query, 0), expected_rows) << query;
    return read_metric(kMetric) - initial_count;
  }
};

TEST_P(ResidualRowTest, LimitsAndGroupsShowAWriteAsAWhole) {
  execute_statements({"UPDATE t SET v = 0 WHERE k = 1 AND f IN (1, 2) AND n = 5 AND d = 1"});
  create_residual_rows("k = 1 AND f = 2 AND n = 0");
  for (const char* clauses : {"k = 1 LIMIT 2", "k = 1 GROUP BY f", "k = 1 ORDER BY f DESC LIMIT 2",
                              "k IN (1, 2) PER PARTITION LIMIT 2", "k IN (1, 2) GROUP BY k, f"}) {
    expect_no_torn_read(fmt::format("SELECT v FROM t WHERE {}", clauses), 2);
  }
}

TEST_P(ResidualRowTest, LargePartitionShowsAWriteAsAWhole) {
  execute_statements({"UPDATE t SET v = 0 WHERE k = 1 AND f IN (1, 3) AND n = 5 AND d = 1"});
  create_residual_rows("k = 1 AND f = 2 AND n IN " + format_sequence(10'000));
  for (const char* clause : {"LIMIT 2", "GROUP BY f"}) {
    expect_no_torn_read(fmt::format("SELECT v FROM t WHERE k = 1 {}", clause), 3);
  }
}

TEST_P(ResidualRowTest, LookupSkipsManyRowsWithFewReads) {
  execute_statements({"UPDATE t SET v = 7 WHERE k = 1 AND f = 2 AND n IN (0, 1) AND d = 1"});
  create_residual_rows("k = 1 AND f = 1 AND n IN " + format_sequence(10'000));
  for (const char* clause : {"LIMIT 1", "GROUP BY f"}) {
    const double read_count =
        count_reads(fmt::format("SELECT f, v FROM t WHERE k = 1 {}", clause), "2 7");
    EXPECT_GT(read_count, 0) << clause;
    EXPECT_LT(read_count, 100) << clause;
  }
}

TEST_P(ResidualRowTest, ScanSkipsManyPartitionsWithFewReads) {
  create_residual_rows("f = 1 AND n = 1 AND k IN " + format_sequence(1000));
  EXPECT_LT(count_reads("SELECT v FROM t LIMIT 1", ""), 100);
}

TEST_P(ResidualRowTest, GroupedReadOfALargePartitionStillSkipsOldVersions) {
  for (int feature = 0; feature < 20; ++feature) {
    execute_statements(
        {fmt::format("UPDATE t SET v = 1, padding = '{}' WHERE k = 1 AND f = {} AND d = 1 "
                     "AND n IN {}",
                     std::string(1_KiB, 'x'), feature, format_sequence(100))});
  }
  create_residual_rows("k = 1 AND f = 19 AND n = -1");
  const std::string expected = fmt::format("{}", fmt::join(std::vector<int>(20, 0), "; "));
  EXPECT_LT(count_reads("SELECT n FROM t WHERE k = 1 GROUP BY f", expected), 5);
  EXPECT_EQ(select_rows("SELECT n FROM t WHERE k = 1 GROUP BY f"), expected);
  EXPECT_EQ(select_rows("SELECT n FROM t GROUP BY k, f"), expected);
}

INSTANTIATE_TEST_SUITE_P(Removals, ResidualRowTest,
                         testing::Values(Removal::drop_column, Removal::delete_cells),
                         [](const auto& test) {
                           return test.param == Removal::drop_column ? "DropColumn" : "DeleteCells";
                         });

}  // namespace
}  // namespace widecore::cql
