#include <gmock/gmock.h>

#include "cli/bench/candidate_table.h"

namespace widecore::cli::bench {
namespace {

using testing::HasSubstr;

// Returns the checker's message, which is empty for a right row.
std::string check_row(CandidateChecker& checker, CandidateId id, int64_t version,
                      int64_t value_version) {
  const client::IntegerValue key(id);
  const client::IntegerValue encoded_version(version);
  const ByteBuffer value = make_candidate_value(id, value_version);
  const client::Value row[] = {key, encoded_version, value.view()};
  const Result<> check = checker.check_row(row);
  return check ? "" : check.error().message;
}

TEST(CandidateCheckerTest, RequiresEachCandidateOnceWithItsAcknowledgedWrite) {
  const CandidateId ids[] = {1, 2, 3, 4, 5};
  CandidateTracker tracker(10);
  for (const CandidateId id : ids) tracker.acknowledge_write(id, 20);
  tracker.acknowledge_write(2, 10);
  CandidateChecker checker(tracker, ids, /*requires_fresh_rows=*/true);
  tracker.acknowledge_write(1, 30);
  EXPECT_EQ(check_row(checker, 1, 20, 20), "");
  EXPECT_THAT(check_row(checker, 1, 20, 20), HasSubstr("repeated"));
  EXPECT_THAT(check_row(checker, 7, 20, 20), HasSubstr("not requested"));
  EXPECT_THAT(check_row(checker, 2, 10, 10), HasSubstr("version 20 was acknowledged"));
  EXPECT_THAT(check_row(checker, 3, 21, 20), HasSubstr("wrong value"));
  EXPECT_EQ(check_row(checker, 5, 21, 21), "");
  EXPECT_THAT(checker.check_completeness().error().message, HasSubstr("candidate 4 is missing"));
  EXPECT_EQ(check_row(checker, 4, 20, 20), "");
  EXPECT_TRUE(checker.check_completeness());
}

}  // namespace
}  // namespace widecore::cli::bench
