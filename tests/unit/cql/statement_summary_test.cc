#include "cql/statement_summary.h"

#include <gmock/gmock.h>

namespace widecore::cql {
namespace {

TEST(StatementSummaryTest, ReplacesLiteralsAndComments) {
  EXPECT_EQ(
      summarize_statement("INSERT INTO k.\"T\"\n (a1) /* x */ VALUES ('it''s', $$x$$, 1.5, 0xff,"
                          " TRUE, 1h, abcdef01-0000-0000-0000-000000000000, ?, :name)"),
      "INSERT INTO k.\"T\" (a1) VALUES (?, ?, ?, ?, ?, ?, ?, ?, :name)");
}

TEST(StatementSummaryTest, ShowsNoPartOfALiteralAtAnyCut) {
  for (const char* literal : {"'face face'", "$$face face$$", "/* face face */",
                              "faceface-0000-0000-0000-000000000000"}) {
    for (size_t padding = 950; padding < 1050; ++padding) {
      EXPECT_THAT(
          summarize_statement("SELECT" + std::string(padding, ' ') + literal),
          testing::AllOf(testing::StartsWith("SELECT"), testing::Not(testing::HasSubstr("fa"))));
    }
  }
}

}  // namespace
}  // namespace widecore::cql
