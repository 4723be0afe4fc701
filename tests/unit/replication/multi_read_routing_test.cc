#include <gmock/gmock.h>

#include "replication/messages/multi_read_messages.h"
#include "replication/multi_read/replica_cover.h"

namespace widecore::replication {
namespace {

constexpr size_t kNodeCount = 40;

// The replicas of each key are three consecutive nodes.
std::vector<CoverKey> draw_keys(size_t key_count, Random& random) {
  std::vector<CoverKey> keys;
  for (uint32_t index = 0; index < key_count; ++index) {
    CoverKey& key = keys.emplace_back(index);
    const size_t first_node = random.draw_below(kNodeCount);
    for (const size_t rank : {0, 1, 2}) key.candidates.push_back((first_node + rank) % kNodeCount);
    key.preferred_node = key.candidates[random.draw_below(3)];
  }
  return keys;
}

TEST(ReplicaCoverTest, AssignsEachKeyToOneCandidateOfFewNodes) {
  Random random(1);
  for (int count = 0; count < 100; ++count) {
    const std::vector<CoverKey> keys = draw_keys(100, random);
    const std::vector<CoverPart> parts = compute_replica_cover(keys, kNodeCount, random);
    std::vector<int> assignment_counts(keys.size());
    for (const CoverPart& part : parts) {
      EXPECT_TRUE(std::ranges::is_sorted(part.indexes));
      for (const uint32_t index : part.indexes) {
        EXPECT_THAT(keys[index].candidates, testing::Contains(part.node));
        ++assignment_counts[index];
      }
    }
    EXPECT_THAT(assignment_counts, testing::Each(1));
    EXPECT_LE(parts.size(), kNodeCount / 2);
  }
}

TEST(ReplicaCoverTest, SingleKeyGoesToItsPreferredReplica) {
  Random random(1);
  for (int count = 0; count < 100; ++count) {
    const std::vector<CoverKey> keys = draw_keys(1, random);
    EXPECT_EQ(compute_replica_cover(keys, kNodeCount, random).at(0).node, keys[0].preferred_node);
  }
}

TEST(ReplicaCoverTest, RepeatedKeysAreSpreadOverTheirReplicas) {
  Random random(1);
  std::vector<CoverKey> keys;
  keys.reserve(31);
  for (uint32_t index = 0; index < 31; ++index)
    keys.push_back({index, {0, 1, 2}, static_cast<NodeId>(index % 3)});
  std::array<int, 3> part_counts{};
  for (int count = 0; count < 900; ++count)
    ++part_counts[compute_replica_cover(keys, 3, random).at(0).node];
  EXPECT_THAT(part_counts, testing::Each(testing::Gt(200)));
}

TEST(MultiReadMessagesTest, OutcomesSurviveEncodingAndTruncationIsDetected) {
  const KeyRead reads[] = {{.result = ReadResult{ByteBuffer("rows"), 2, true, ByteBuffer("next")}},
                           {.result = make_error(ErrorCode::overloaded, "full")},
                           {.result = ReadResult(), .discarded_bytes = 70'000}};
  for (const KeyRead& read : reads) {
    ByteBuffer encoded;
    append_key_outcome(encoded, read);
    ByteReader reader(encoded);
    const KeyOutcome outcome = read_key_outcome(reader);
    EXPECT_TRUE(reader.is_at_end() && !reader.has_failed());
    EXPECT_EQ(outcome.discarded_bytes, read.discarded_bytes);
    ASSERT_EQ(outcome.result.has_value(), read.result->has_value());
    if (outcome.result) {
      EXPECT_EQ(serialize(*outcome.result).view(), serialize(**read.result).view());
    } else {
      EXPECT_EQ(outcome.result.error().code, ErrorCode::overloaded);
    }
    for (size_t size = 0; size < encoded.size(); ++size) {
      ByteReader truncated(encoded.view().substr(0, size));
      read_key_outcome(truncated);
      EXPECT_TRUE(truncated.has_failed()) << "size=" << size;
    }
  }
}

TEST(MultiReadMessagesTest, RequestWithTooManyKeysIsRefused) {
  for (const size_t key_count : {MultiRead::kMaxKeyCount, MultiRead::kMaxKeyCount + 1}) {
    ByteBuffer payload;
    append_little_endian<uint32_t>(payload, 0);  // A header with default values.
    append_read_command(payload, {});
    append_varint(payload, key_count);
    for (size_t index = 0; index < key_count; ++index) append_sized_bytes(payload, "key");
    EXPECT_EQ(parse_multi_read_request(payload, {}).has_value(),
              key_count == MultiRead::kMaxKeyCount);
    EXPECT_FALSE(parse_multi_read_request(payload.view().substr(0, payload.size() - 1), {}));
  }
}

}  // namespace
}  // namespace widecore::replication
