#include "model/restore_claims.h"

#include <gmock/gmock.h>

#include "model/features.h"
#include "model/schema_change.h"

namespace widecore {
namespace {

// Each restore has found the table empty and unclaimed in the same schema.
class RestoreClaimTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(apply_change(CreateKeyspace{"ks"}));
    ASSERT_TRUE(apply_change(CreateTable{{"ks", "t"}, {{"k", {TypeKind::int32}}}, {"k"}}));
    examined_change_count_ = schema_.change_count;
  }

  bool apply_change(const SchemaChange& change) {
    const Result<Schema> result = apply_schema_change(schema_, change);
    if (result) schema_ = *result;
    return result.has_value();
  }
  bool store_claim(uint64_t backup_id, bool is_finished) {
    const RestoreClaim claim{.backup_id = backup_id, .is_finished = is_finished};
    return apply_change(RestoreClaimChange{{{kTableId, claim}}, examined_change_count_});
  }

  static constexpr TableId kTableId{1};
  Schema schema_{.feature_level = kLatestFeatureLevel};
  uint64_t examined_change_count_ = 0;
};

TEST_F(RestoreClaimTest, ConcurrentClaimOfAnotherBackupFails) {
  for (const bool is_finished : {false, true}) {
    ASSERT_TRUE(store_claim(1, is_finished));
    EXPECT_FALSE(store_claim(2, /*is_finished=*/false));
  }
  examined_change_count_ = schema_.change_count;
  EXPECT_TRUE(store_claim(2, /*is_finished=*/false));
}

TEST_F(RestoreClaimTest, ConcurrentClaimOfTheSameBackupStaysFinished) {
  ASSERT_TRUE(store_claim(1, /*is_finished=*/true));
  ASSERT_TRUE(store_claim(1, /*is_finished=*/false));
  EXPECT_TRUE(schema_.restore_claims->at(kTableId).is_finished);
}

TEST_F(RestoreClaimTest, TruncatedTableCannotBeClaimed) {
  ASSERT_TRUE(apply_change(TruncateTable{{"ks", "t"}}));
  EXPECT_FALSE(store_claim(1, /*is_finished=*/false));
}

}  // namespace
}  // namespace widecore
