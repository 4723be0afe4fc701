#include "replication/routing/quorum.h"

#include <gtest/gtest.h>

namespace widecore::replication {
namespace {

TEST(QuorumTest, GroupWithoutMembersFailsAsUnavailable) {
  Quorum quorum;
  quorum.add_group(1);
  const Error failure = quorum.describe_failure(/*is_write=*/false);
  EXPECT_EQ(failure.code, ErrorCode::unavailable);
  EXPECT_EQ(failure.message, "consistency level ONE requires 1 replicas, but 0 are alive");
}

}  // namespace
}  // namespace widecore::replication
