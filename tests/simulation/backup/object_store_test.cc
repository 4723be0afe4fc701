#include <gmock/gmock.h>

#include "backup/cluster/backup_format.h"
#include "backup/cluster/s3_store.h"

namespace widecore::backup {
namespace {

TEST(SegmentIdTest, SegmentsCoverTheRingOnce) {
  for (const uint32_t count : {1, 2, 3, 1000, 1 << 20}) {
    SegmentId segment{.count = count};
    EXPECT_EQ(segment.get_span().first, kMinToken);
    while (segment.index + 1 < count) {
      const Token last_token = segment.get_span().last;
      ++segment.index;
      ASSERT_EQ(segment.get_span().first, last_token + 1);
    }
    EXPECT_EQ(segment.get_span().last, kMaxToken);
  }
}

TEST(S3StoreTest, PrefixEndsWithOneSlash) {
  EXPECT_EQ(parse_s3_location("bucket").value().prefix, "");
  EXPECT_EQ(parse_s3_location("bucket/a//b/").value().prefix, "a/b/");
  for (const char* text : {"", "/bucket", "bucket/..", "bucket/a b", "bucket?acl", "a@b/c"}) {
    EXPECT_FALSE(parse_s3_location(text)) << text;
  }
}

TEST(S3StoreTest, BucketIsInTheHostNameOnlyForAmazonS3) {
  S3Config config{.region = "eu-west-1"};
  EXPECT_EQ(format_bucket_url(config, "b"), "https://b.s3.eu-west-1.amazonaws.com/");
  EXPECT_EQ(format_bucket_url(config, "a.b"), "https://s3.eu-west-1.amazonaws.com/a.b/");
  config.endpoint_url = "http://127.0.0.1:9000";
  EXPECT_EQ(format_bucket_url(config, "b"), "http://127.0.0.1:9000/b/");
}

}  // namespace
}  // namespace widecore::backup
