#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "base/checksum.h"
#include "base/histogram.h"
#include "base/logging.h"
#include "base/serialization.h"
#include "base/uuid.h"

namespace widecore {
namespace {

struct OldRecord {
  std::map<std::string, std::vector<int32_t>> lists;
  std::variant<std::monostate, double, Uuid> choice;
  WIDECORE_FIELDS(lists, choice)
};

struct NewRecord : OldRecord {
  std::optional<int64_t> added = 7;
  WIDECORE_FIELDS(lists, choice, added)
};

TEST(Serialization, ReadsOlderAndNewerRecords) {
  const OldRecord record{{{"a", {1, -2}}}, 2.5};
  const auto newer = deserialize<NewRecord>(serialize(record));
  ASSERT_TRUE(newer);
  EXPECT_EQ(newer->added, 7);
  const auto older = deserialize<OldRecord>(serialize(*newer));
  ASSERT_TRUE(older);
  EXPECT_EQ(older->lists, record.lists);
  EXPECT_EQ(older->choice, record.choice);
}

TEST(Serialization, RejectsEveryTruncation) {
  const ByteBuffer bytes = serialize(OldRecord{{{"a", {1}}}, Uuid{}});
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(deserialize<OldRecord>(bytes.view().substr(0, size))) << size;
  }
}

TEST(Encoding, RoundTripsVarints) {
  for (int shift = 0; shift < 64; ++shift) {
    ByteBuffer bytes;
    append_varint(bytes, uint64_t{1} << shift);
    const char* source = bytes.data();
    EXPECT_EQ(consume_varint(source), uint64_t{1} << shift);
    EXPECT_EQ(source, bytes.data() + bytes.size());
    EXPECT_EQ(ByteReader(bytes).read_varint(), uint64_t{1} << shift);
  }
}

TEST(Checksum, MatchesTheCrc32cCheckValue) {
  EXPECT_EQ(compute_crc32c("123456789"), 0xe3069283);
  EXPECT_EQ(compute_crc32c("6789", compute_crc32c("12345")), 0xe3069283);
}

TEST(Checksum, ShortAndLongInputsContinueEachOther) {
  std::string bytes;
  for (int index = 0; index < 700; ++index) bytes.push_back(static_cast<char>(index * 37));
  for (size_t size = 0; size <= bytes.size(); ++size) {
    EXPECT_EQ(compute_crc32c(bytes.substr(size), compute_crc32c(bytes.substr(0, size))),
              compute_crc32c(bytes));
  }
}

TEST(Histogram, BoundsQuantilesFromAbove) {
  Histogram histogram;
  for (uint64_t value = 1; value <= 100000; ++value) histogram.record_value(value);
  EXPECT_GE(histogram.get_quantile(0.5), 50000);
  EXPECT_LE(histogram.get_quantile(0.5), 50000 * 33 / 32);
  EXPECT_EQ(histogram.get_quantile(1), 100000);
  EXPECT_EQ(histogram.count_at_most(1023), 1023);
}

TEST(Uuid, RoundTripsText) {
  Random random(1);
  const Uuid uuid = generate_uuid(random);
  EXPECT_EQ(parse_uuid(format_uuid(uuid)), uuid);
  EXPECT_FALSE(parse_uuid("0000000g-0000-0000-0000-000000000000"));
}

TEST(Logging, EscapesControlCharacters) {
  static std::string last_message;
  set_log_sink([](LogLevel, std::string message) { last_message = std::move(message); });
  log_info("table {}", "a\nb");
  EXPECT_EQ(last_message, "table a\\x0ab");
}

}  // namespace
}  // namespace widecore
