#include "cluster/metadata_log/metadata_state.h"
#include "support/coroutine_test.h"

namespace widecore::cluster {
namespace {

// Applies one entry for each of `leader_nonces`. The second raises the feature level to 2.
// The entries after `last_command_epoch` are empty.
rpc::LogHistory make_history(const std::vector<uint64_t>& leader_nonces,
                             MetadataEpoch last_command_epoch = MetadataEpoch(1000)) {
  MetadataState state{
      .topology = std::make_shared<const Topology>(Topology{.epoch = MetadataEpoch(7)}),
      .schema = std::make_shared<const Schema>()};
  const AdmissionCommand upgrade{.confirmed_feature_level =
                                     std::pair<MetadataEpoch, uint16_t>(7, 2)};
  for (const uint64_t nonce : leader_nonces) {
    const std::string command =
        encode_command(state.epoch == MetadataEpoch(1) ? upgrade : AdmissionCommand());
    EXPECT_OK(state.apply_entry({.index = state.get_next_index(),
                                 .command = state.epoch < last_command_epoch ? command : "",
                                 .leader_nonce = nonce}));
  }
  return state.history;
}

TEST(LogHistoryTest, ConflictsOnlyIfAnEntryThatBothHaveDiffers) {
  const rpc::LogHistory history = make_history({1, 1, 1, 2, 2});
  const std::pair<std::vector<uint64_t>, bool> cases[] = {
      {{9}, false},
      {{1, 1, 1}, false},
      {{0, 1, 1, 2, 2, 3}, false},  // An older version has relayed the first entry.
      {{1, 1, 1, 1}, true},
      {{1, 1, 1, 3, 3, 3}, true},
      {{1, 1, 2, 2, 2}, true}};
  for (const auto& [nonces, is_conflict_expected] : cases) {
    SCOPED_TRACE(testing::PrintToString(nonces));
    EXPECT_EQ(history.conflicts_with(make_history(nonces)), is_conflict_expected);
    EXPECT_EQ(make_history(nonces).conflicts_with(history), is_conflict_expected);
  }
}

TEST(LogHistoryTest, EvictedSegmentIsNoDifference) {
  std::vector<uint64_t> nonces(2 * rpc::LogHistory::kMaxSegmentCount);
  std::ranges::generate(nonces, [nonce = uint64_t{0}]() mutable { return ++nonce; });
  EXPECT_EQ(make_history(nonces).segments.size(), rpc::LogHistory::kMaxSegmentCount);
  EXPECT_FALSE(make_history(nonces).conflicts_with(make_history({1, 2, 3})));
}

TEST(LogHistoryTest, EmptyEntryConflictsOnlyWithACommand) {
  const rpc::LogHistory history = make_history({1, 1, 2, 3}, MetadataEpoch(2));
  EXPECT_FALSE(history.conflicts_with(make_history({1, 1, 4, 4, 5}, MetadataEpoch(2))));
  EXPECT_TRUE(history.conflicts_with(make_history({1, 1, 1})));
}

}  // namespace
}  // namespace widecore::cluster
