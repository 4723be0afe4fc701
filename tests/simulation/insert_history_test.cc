#include "simulation/framework/insert_history.h"

#include "support/coroutine_test.h"

// Gives the checker a violation of each promise, and the nearest history that is correct.
namespace widecore::simulation {
namespace {

using Rows = decltype(RowRead::rows);

class InsertHistoryTest : public testing::Test {
 protected:
  // Inserts the rows 0 and 1, from 10 s to 11 s.
  void write_rows(Outcome outcome, bool is_atomic = false) {
    const size_t write =
        history.start_write({{.partition = 0}, {.partition = 1}}, is_atomic, 10s, "");
    ASSERT_OK(history.finish_write(write, outcome, 11s, ""));
  }
  void erase_data(std::optional<int> column, Duration start_time, Outcome outcome) {
    history.finish_erasure(history.start_erasure(0, column, start_time, ""), outcome,
                           start_time + 1s);
  }
  static RowRead make_scan(Rows rows) {
    return {.columns = {0}, .start_time = 20s, .end_time = 21s, .rows = std::move(rows)};
  }
  bool accepts_scan(Rows rows) {
    return history.record_read(make_scan(std::move(rows))).has_value();
  }

  InsertHistory history;
  const Rows complete_rows = {{0, {0}}, {1, {1}}};
  const Rows rows_without_values = {{0, {std::nullopt}}, {1, {std::nullopt}}};
  const Rows first_row = {{0, {0}}};
};

TEST_F(InsertHistoryTest, WriteAfterAnErasureMustBePresent) {
  erase_data(std::nullopt, 9s, Outcome::acknowledged);
  erase_data(0, 9s, Outcome::acknowledged);
  write_rows(Outcome::acknowledged);
  EXPECT_TRUE(accepts_scan(complete_rows));
  EXPECT_FALSE(accepts_scan(first_row));
  EXPECT_FALSE(accepts_scan(rows_without_values));
}

TEST_F(InsertHistoryTest, OnlyWritesThatOverlapADefaultTtlMayExpire) {
  history.finish_erasure(history.start_expiry(0, 1s), Outcome::acknowledged, 10s);
  write_rows(Outcome::acknowledged);
  history.start_expiry(0, 11s);
  EXPECT_FALSE(accepts_scan(first_row));
  history.start_expiry(0, 10s);
  EXPECT_TRUE(accepts_scan(first_row));
}

TEST_F(InsertHistoryTest, ErasureMustNotKeepAnEarlierWriteAndDiscardALaterOne) {
  history.start_erasure(0, std::nullopt, 1s, "");
  for (const Duration time : {2s, 4s}) {
    ASSERT_OK(history.finish_write(history.start_write({{}}, false, time, ""),
                                   Outcome::acknowledged, time + 1s, ""));
  }
  EXPECT_TRUE(history.check_completion(make_scan({{1, {1}}})));
  EXPECT_FALSE(history.check_completion(make_scan(first_row)));
}

TEST_F(InsertHistoryTest, RowOfADroppedTableMustBeAbsent) {
  write_rows(Outcome::acknowledged);
  erase_data(std::nullopt, 19s, Outcome::acknowledged);
  EXPECT_TRUE(accepts_scan({}));
  EXPECT_FALSE(accepts_scan(first_row));
}

TEST_F(InsertHistoryTest, DroppedColumnLosesItsValuesAndNoRow) {
  write_rows(Outcome::acknowledged);
  erase_data(0, 12s, Outcome::acknowledged);
  EXPECT_TRUE(accepts_scan(rows_without_values));
  EXPECT_FALSE(accepts_scan(complete_rows));
  EXPECT_FALSE(accepts_scan({}));
}

TEST_F(InsertHistoryTest, ErasureWithoutAnOutcomeMayBeApplied) {
  erase_data(std::nullopt, 1s, Outcome::unknown);
  write_rows(Outcome::acknowledged);
  EXPECT_TRUE(accepts_scan(complete_rows));
  EXPECT_TRUE(accepts_scan({}));
}

TEST_F(InsertHistoryTest, RejectedErasureExplainsNoLoss) {
  write_rows(Outcome::acknowledged);
  erase_data(std::nullopt, 12s, Outcome::rejected);
  EXPECT_FALSE(accepts_scan({}));
}

TEST_F(InsertHistoryTest, ValueOfAnotherTypeIsWrong) {
  write_rows(Outcome::unknown);
  EXPECT_FALSE(accepts_scan({{1, {5e-324}}}));
}

TEST_F(InsertHistoryTest, NoPartOfARejectedWriteMayBeRead) {
  write_rows(Outcome::rejected);
  EXPECT_TRUE(accepts_scan({}));
  EXPECT_FALSE(accepts_scan(first_row));
}

TEST_F(InsertHistoryTest, WriteThatWasReadMayNotBeRejected) {
  const size_t write = history.start_write({{}}, /*is_atomic=*/false, 10s, "");
  EXPECT_TRUE(accepts_scan(first_row));
  EXPECT_FALSE(history.finish_write(write, Outcome::rejected, 22s, ""));
}

TEST_F(InsertHistoryTest, CommittedBatchMustComplete) {
  write_rows(Outcome::committed, /*is_atomic=*/true);
  EXPECT_TRUE(accepts_scan({}));
  EXPECT_FALSE(history.check_completion(make_scan({})));
  EXPECT_OK(history.check_completion(make_scan(complete_rows)));
}

TEST_F(InsertHistoryTest, AtomicBatchMustCompleteOnceAPartWasRead) {
  write_rows(Outcome::unknown, /*is_atomic=*/true);
  EXPECT_OK(history.check_completion(make_scan({})));
  EXPECT_TRUE(accepts_scan(first_row));
  EXPECT_FALSE(history.check_completion(make_scan(first_row)));
}

}  // namespace
}  // namespace widecore::simulation
