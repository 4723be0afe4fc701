#include "protocol/missing_partitions.h"

#include <gtest/gtest.h>

namespace widecore::protocol {
namespace {

TEST(MissingPartitionsTest, WarningsNameEveryKeyWithinTheSizeOfAString) {
  std::vector<std::string> keys = {"*", std::string(16_KiB, '\xff'), std::string(16_KiB, '\0')};
  for (int number = 0; number < 10'000; ++number) keys.push_back(std::to_string(number));
  MissingPartitions missing;
  EXPECT_TRUE(missing.try_add_partition(keys[0], {ErrorCode::overloaded, ""}));
  EXPECT_FALSE(missing.try_add_partition("other", {ErrorCode::stale_metadata, ""}));
  for (const std::string& key : std::span(keys).subspan(1)) {
    EXPECT_TRUE(missing.try_add_partition(key, {ErrorCode::timeout, ""}));
  }
  std::vector<std::string> warnings = {"another warning"};
  missing.append_warnings(warnings);
  EXPECT_EQ(warnings[1], "missing partitions (overloaded): 0x2a");
  for (const std::string& warning : warnings) EXPECT_LE(warning.size(), UINT16_MAX);
  const std::vector<MissingPartition> parsed = parse_missing_partitions(warnings).value();
  ASSERT_EQ(parsed.size(), keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    EXPECT_EQ(parsed[index].key, keys[index]);
    EXPECT_EQ(parsed[index].code, index == 0 ? ErrorCode::overloaded : ErrorCode::timeout);
  }
}

TEST(MissingPartitionsTest, MalformedWarningsAndLongKeysAreRefused) {
  for (const char* keys : {" 0x2", " 0x2g", " 2a", " 0x2a ", " 0x2 0x2a"}) {
    const std::string warning = std::string("missing partitions (timeout):") + keys;
    EXPECT_FALSE(parse_missing_partitions({&warning, 1})) << warning;
  }
  const std::string key(16_KiB + 1, 'k');
  const Bytes keys[] = {key};
  EXPECT_FALSE(MissingPartitions::validate_keys(keys));
}

}  // namespace
}  // namespace widecore::protocol
