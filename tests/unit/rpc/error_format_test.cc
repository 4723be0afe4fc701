#include <gtest/gtest.h>

#include "rpc/wire_format.h"

namespace widecore::rpc {
namespace {

ByteBuffer encode_error(const Error& error) {
  ByteBuffer output;
  append_error(output, error);
  return output;
}

// Release 0.3.0 neither sends nor reads the outcome and the retry action.
Error parse_without_explicit_fields(const Error& error) {
  const ByteBuffer payload = encode_error(error);
  return parse_error(payload.view().substr(0, payload.size() - 2));
}

TEST(ErrorFormatTest, OutcomeAndRetryActionAreIndependentOfTheCode) {
  const Error error = parse_error(encode_error(
      {ErrorCode::overloaded, "", {}, WriteOutcome::unknown_under_lease, RetryAction::resend}));
  EXPECT_EQ(error.code, ErrorCode::overloaded);
  EXPECT_EQ(error.outcome, WriteOutcome::unknown_under_lease);
  EXPECT_EQ(error.retry_action, RetryAction::resend);
}

TEST(ErrorFormatTest, PreviousReleaseHasTheOutcomeOfStaleMetadataInTheReplicaCounts) {
  for (const WriteOutcome outcome :
       {WriteOutcome::not_applied, WriteOutcome::unknown, WriteOutcome::unknown_under_lease}) {
    const Error error = parse_without_explicit_fields({ErrorCode::stale_metadata, "", {}, outcome});
    EXPECT_EQ(error.outcome, outcome);
    EXPECT_EQ(error.retry_action, RetryAction::replan);
    EXPECT_EQ(error.replicas.received + error.replicas.failed, 0);
  }
}

TEST(ErrorFormatTest, TimeoutOfThePreviousReleaseMayBeApplied) {
  const Error error = parse_without_explicit_fields({ErrorCode::timeout, "", {.failed = 1}});
  EXPECT_EQ(error.outcome, WriteOutcome::unknown);
  EXPECT_EQ(error.retry_action, RetryAction::resend);
}

TEST(ErrorFormatTest, MalformedErrorMayBeApplied) {
  for (const Error& error :
       {parse_error(""),
        parse_error(encode_error({ErrorCode::overloaded, "", {}, static_cast<WriteOutcome>(3)}))}) {
    EXPECT_EQ(error.code, ErrorCode::protocol_error);
    EXPECT_TRUE(error.may_be_applied());
  }
}

}  // namespace
}  // namespace widecore::rpc
