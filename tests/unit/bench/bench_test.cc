#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <sstream>

#include "cli/bench/answer_checker.h"
#include "cli/bench/cpu_times.h"
#include "cli/bench/report.h"
#include "cli/bench/zipf.h"

namespace widecore::cli::bench {
namespace {

using testing::HasSubstr;

class AnswerCheckerTest : public testing::Test {
 protected:
  static constexpr UserId kUser = 3;
  static constexpr EventTime kFirstTime = 1'800'000'000'000;

  struct TestRow {
    uint32_t feature;
    EventTime time;
    bool has_wrong_value = false;
  };

  std::vector<TestRow> list_loaded_rows(bool lists_newest_only) const {
    std::vector<TestRow> rows;
    for (uint32_t feature = 0; feature < dataset_.get_feature_count(kUser); ++feature) {
      for (uint32_t version = dataset_.get_loaded_version_count(kUser, feature); version-- > 0;) {
        rows.push_back({feature, Dataset::get_loaded_event_time(version)});
        if (lists_newest_only) break;
      }
    }
    return rows;
  }

  AnswerChecker create_checker(ReadKind kind, UserId user = kUser) const {
    return {dataset_, tracker_, {kind, user}, {}, now_};
  }

  // Returns the checker's message, which is empty for a right answer.
  std::string check_answer(const AnswerChecker& checker, const std::vector<TestRow>& rows) const {
    const uint32_t column_count = dataset_.get_options().value_column_count;
    ByteBuffer message;
    protocol::RowsMetadata(std::vector<protocol::ColumnSpec>(2 + column_count))
        .append_rows_prefix(message, true);
    protocol::append_int(message, rows.size());
    for (const TestRow& row : rows) {
      protocol::append_value(message, dataset_.get_feature_name(row.feature));
      protocol::append_value(message, client::IntegerValue(row.time));
      for (uint32_t column = 0; column < column_count; ++column) {
        ByteBuffer value;
        dataset_.append_value(kUser, row.feature, row.time, column, value);
        value.data()[value.size() - 1 - row.feature % 16] ^=
            row.has_wrong_value && column + 1 == column_count;
        protocol::append_value(message, value.view());
      }
    }
    const Result<> result =
        checker.check_rows(*client::ResultSet::decode(std::move(message)), now_);
    return result ? "" : result.error().message;
  }

  EventTime write_version(bool is_acknowledged) {
    const size_t index = dataset_.get_feature_index(kUser, 0);
    const EventTime time = tracker_.begin_write(index);
    if (dataset_.get_feature_kind(kUser, 0) == FeatureKind::expiring)
      tracker_.record_send_time(index, time, now_);
    if (is_acknowledged) tracker_.acknowledge_write(index, time);
    return time;
  }

  explicit AnswerCheckerTest(const DatasetOptions& options = {.user_count = 10,
                                                              .median_feature_count = 64,
                                                              .value_column_count = 2})
      : dataset_(options) {}

  std::string check_history(const std::vector<TestRow>& rows) const {
    return check_answer(create_checker(ReadKind::history), rows);
  }

  const Dataset dataset_;
  WriteTracker tracker_{dataset_, kFirstTime};
  WallTime now_{std::chrono::milliseconds(kFirstTime)};
};

struct OverwriteCheckerTest : AnswerCheckerTest {
  OverwriteCheckerTest() : AnswerCheckerTest({.user_count = 10, .overwrites = true}) {}
};

struct DeletionCheckerTest : AnswerCheckerTest {
  DeletionCheckerTest() : AnswerCheckerTest({.user_count = 10, .deleted_fraction = 1}) {}
};

struct ExpiryCheckerTest : AnswerCheckerTest {
  ExpiryCheckerTest()
      : AnswerCheckerTest(
            {.user_count = 10, .max_version_count = 1, .expiring_fraction = 1, .ttl_seconds = 60}) {
  }
};

struct SteadyCheckerTest : AnswerCheckerTest {
  SteadyCheckerTest()
      : AnswerCheckerTest({.user_count = 10,
                           .max_version_count = 1,
                           .expiring_fraction = 1,
                           .ttl_seconds = 1000,
                           .has_aged_rows = true}) {
    tracker_.set_load_end_time(now_ + 5s);
  }
};

TEST_F(SteadyCheckerTest, ExpiresALoadedRowAtItsOwnTime) {
  const TestRow loaded{0, Dataset::get_loaded_event_time(0)};
  now_ += dataset_.get_loaded_ttl_seconds(kUser, 0, 0) * 1s - 3s;
  EXPECT_EQ(check_history({loaded}), "");
  EXPECT_THAT(check_history({}), HasSubstr("missing row"));
  now_ += 11s;
  EXPECT_EQ(check_history({}), "");
  EXPECT_THAT(check_history({loaded}), HasSubstr("expired"));
}

TEST_F(SteadyCheckerTest, ExpiresEachWrittenVersionAtItsOwnTime) {
  now_ += 1000s;
  const TestRow first{0, write_version(true)};
  now_ += 500s;
  const TestRow second{0, write_version(true)};
  EXPECT_EQ(check_history({second, first}), "");
  EXPECT_THAT(check_history({second}), HasSubstr("missing row"));
  now_ += 510s;
  EXPECT_EQ(check_history({second}), "");
  EXPECT_THAT(check_history({second, first}), HasSubstr("expired"));
}

TEST_F(OverwriteCheckerTest, RequiresOnlyTheLastAcknowledgedVersion) {
  const EventTime first = write_version(true);
  const EventTime second = write_version(true);
  const EventTime pending = write_version(false);
  EXPECT_EQ(check_history({{0, second}}), "");
  EXPECT_EQ(check_history({{0, pending}}), "");
  EXPECT_THAT(check_history({{0, first}}), HasSubstr("missing row"));
  EXPECT_THAT(check_history({{0, second}, {0, first}}), HasSubstr("unexpected"));
}

TEST_F(DeletionCheckerTest, RejectsDeletedRowsAndRequiresLaterOnes) {
  const TestRow loaded{0, Dataset::get_loaded_event_time(0)};
  EXPECT_EQ(check_history({loaded}), "");
  write_version(true);
  EXPECT_EQ(check_history({}), "");
  const TestRow inserted{0, write_version(true)};
  EXPECT_EQ(check_history({inserted}), "");
  EXPECT_THAT(check_history({inserted, loaded}), HasSubstr("deleted"));
  EXPECT_THAT(check_history({}), HasSubstr("missing row"));
  const AnswerChecker concurrent = create_checker(ReadKind::history);
  write_version(true);
  EXPECT_EQ(check_answer(concurrent, {}), "");
  EXPECT_EQ(check_answer(concurrent, {inserted}), "");
  EXPECT_THAT(check_history({inserted}), HasSubstr("deleted"));
}

TEST_F(ExpiryCheckerTest, RequiresARowBeforeItsExpiryAndRejectsItAfterwards) {
  const TestRow loaded{0, Dataset::get_loaded_event_time(0)};
  const TestRow inserted{0, write_version(true)};
  now_ += 50s;
  EXPECT_EQ(check_history({inserted, loaded}), "");
  EXPECT_THAT(check_history({loaded}), HasSubstr("missing row"));
  now_ += 10s;
  EXPECT_EQ(check_history({inserted, loaded}), "");
  EXPECT_EQ(check_history({loaded}), "");
  now_ += 10s;
  EXPECT_THAT(check_history({inserted, loaded}), HasSubstr("expired"));
  EXPECT_THAT(check_history({}), HasSubstr("missing row"));
}

TEST_F(AnswerCheckerTest, RejectsEveryDefectOfAGroupedRead) {
  const AnswerChecker checker = create_checker(ReadKind::newest);
  const std::vector<TestRow> rows = list_loaded_rows(true);
  EXPECT_EQ(check_answer(checker, rows), "");
  for (size_t index = 0; index < rows.size(); ++index) {
    std::vector<TestRow> changed = rows;
    changed[index].has_wrong_value = true;
    EXPECT_THAT(check_answer(checker, changed), HasSubstr("wrong value"));
    changed.erase(changed.begin() + index);
    EXPECT_THAT(check_answer(checker, changed), HasSubstr("missing row"));
  }
  EXPECT_THAT(check_answer(checker, list_loaded_rows(false)), HasSubstr("unexpected"));
  EXPECT_THAT(check_answer(create_checker(ReadKind::newest, 10), rows), HasSubstr("unexpected"));
  EXPECT_EQ(check_answer(create_checker(ReadKind::newest, 10), {}), "");
}

TEST_F(AnswerCheckerTest, RequiresExactlyTheLimit) {
  const AnswerChecker checker = create_checker(ReadKind::first_rows);
  std::vector<TestRow> rows = list_loaded_rows(false);
  ASSERT_GT(rows.size(), kFirstRowsLimit);
  EXPECT_THAT(check_answer(checker, rows), HasSubstr("unexpected"));
  rows.resize(kFirstRowsLimit);
  EXPECT_EQ(check_answer(checker, rows), "");
  rows.pop_back();
  EXPECT_THAT(check_answer(checker, rows), HasSubstr("missing row"));
}

TEST_F(AnswerCheckerTest, RequiresOnlyWritesAcknowledgedBeforeTheRead) {
  std::vector<TestRow> rows = list_loaded_rows(true);
  write_version(false);
  const AnswerChecker earlier = create_checker(ReadKind::newest);
  const EventTime time = write_version(true);
  const AnswerChecker later = create_checker(ReadKind::newest);
  EXPECT_EQ(check_answer(earlier, rows), "");
  EXPECT_THAT(check_answer(later, rows), HasSubstr("missing row"));
  rows[0].time = time;
  EXPECT_EQ(check_answer(earlier, rows), "");
  EXPECT_EQ(check_answer(later, rows), "");
}

TEST_F(AnswerCheckerTest, FindsAGapInAHistory) {
  std::vector<TestRow> rows;
  for (int count = 0; count < 40; ++count)
    rows.insert(rows.begin(), {0, write_version(count != 37)});
  const AnswerChecker checker = create_checker(ReadKind::history);
  rows.erase(rows.begin() + 2);
  EXPECT_EQ(check_answer(checker, {rows.begin(), rows.begin() + kHistoryLimit}), "");
  rows.erase(rows.begin() + 5);
  EXPECT_THAT(check_answer(checker, {rows.begin(), rows.begin() + kHistoryLimit}),
              HasSubstr("missing row"));
}

TEST(Zipf, MatchesTheExactProbabilities) {
  constexpr int kDrawCount = 400000;
  for (const double skew : {0.0, 0.5, 0.8, 1.0, 2.0}) {
    std::vector<int> counts(20);
    double total_weight = 0;
    for (size_t rank = 1; rank <= counts.size(); ++rank) total_weight += std::pow(rank, -skew);
    const ZipfDistribution distribution(counts.size(), skew);
    Random random(1);
    for (int draw = 0; draw < kDrawCount; ++draw) ++counts[distribution.draw_index(random)];
    for (size_t index = 0; index < counts.size(); ++index) {
      EXPECT_NEAR(1.0 * counts[index] / kDrawCount, std::pow(index + 1, -skew) / total_weight,
                  0.003);
    }
  }
}

TEST(RunResult, FailsAboveOnePercentLateOrWithAWrongAnswer) {
  RunResult run;
  run.statistics.seconds = {{.read_count = 1000, .late_read_count = 10, .write_count = 100}};
  EXPECT_TRUE(run.has_passed());
  run.statistics.wrong_answer_count = 1;
  EXPECT_FALSE(run.has_passed());
  run.statistics.wrong_answer_count = 0;
  run.statistics.seconds[0].late_read_count = 11;
  EXPECT_FALSE(run.has_passed());
}

TEST(RunResult, FailsIfABacklogGrowsBeyondItsBudget) {
  RunResult run{.metrics_before = ServerMetrics{.max_lag_ratio = 0.2},
                .metrics_after = ServerMetrics{.max_lag_ratio = 0.9, .pending_record_count = 100}};
  run.statistics.seconds = {{.read_count = 1000, .write_count = 100}};
  EXPECT_TRUE(run.has_passed());
  run.metrics_after->max_lag_ratio = 1.2;
  EXPECT_FALSE(run.has_passed());
  run.metrics_before->max_lag_ratio = 1.5;
  EXPECT_TRUE(run.has_passed());
  run.metrics_after->pending_record_count = 1e6;
  EXPECT_EQ(run.find_growing_backlog(), "catch-up");
}

TEST(CpuTimes, StealFractionExcludesIdleTime) {
  std::istringstream before("cpu  100 0 50 9000 7 0 10 4 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n");
  std::istringstream after("cpu  160 5 70 99000 907 2 13 14 0 0\n");
  EXPECT_DOUBLE_EQ(compute_steal_fraction(parse_cpu_times(before), parse_cpu_times(after)), 0.1);
  std::istringstream malformed("cpu  160 5\n");
  EXPECT_EQ(compute_steal_fraction({}, parse_cpu_times(malformed)), 0);
}

TEST(RunResult, HighStealTimeHasNoLatencyVerdict) {
  RunResult run{.steal_fraction = 0.004};
  EXPECT_THAT(format_run(run), testing::EndsWith("0.40% steal"));
  run.steal_fraction = 0.006;
  EXPECT_THAT(format_run(run), HasSubstr("too high for a latency verdict"));
}

TEST(RunInterval, ReportsTheIncreaseOfEachCounter) {
  const RunInterval interval{
      .end_second = 20,
      .duration_seconds = 10,
      .totals = {.read_count = 1000},
      .metrics_before = ServerMetrics{.busy_seconds = 1,
                                      .lookup_disk_read_count = 100,
                                      .written_bytes_by_cause = {{"compaction_tier", 1e7}}},
      .metrics_after =
          ServerMetrics{.busy_seconds = 1.03,
                        .lookup_disk_read_count = 350,
                        .cache_miss_count = 200,
                        .written_bytes_by_cause = {{"compaction_tier", 6e7}, {"flush", 1e9}}}};
  EXPECT_THAT(
      format_interval(interval),
      HasSubstr("30.0 us CPU/op, 0.20 misses and 0.25 disk reads/lookup, compaction 5 MB/s"));
}

}  // namespace
}  // namespace widecore::cli::bench
