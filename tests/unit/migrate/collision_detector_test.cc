#include "cli/migrate/collision_detector.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <vector>

namespace widecore::migrate {
namespace {

constexpr int kUnsortedKeyCount = 20;

// The normalized form of a key has its characters sorted.
bool has_collision(const std::vector<std::string>& keys, size_t max_key_count) {
  CollisionDetector detector(max_key_count);
  for (bool needs_scan = true; needs_scan; needs_scan = detector.finish_scan()) {
    for (const std::string& key : keys) {
      std::string sorted_key = key;
      std::ranges::sort(sorted_key);
      if (detector.add_key(sorted_key, key, sorted_key == key)) return true;
    }
  }
  return false;
}

std::vector<std::string> make_distinct_keys() {
  std::vector<std::string> keys;
  for (char letter = 'a'; letter < 'a' + kUnsortedKeyCount; ++letter) {
    keys.insert(keys.end(), 2, {letter, '1', '2'});
    keys.push_back({'3', letter});
  }
  return keys;
}

TEST(CollisionDetectorTest, AcceptsRepeatedAndDistinctKeys) {
  for (const size_t max_key_count : {1, 3, kUnsortedKeyCount}) {
    EXPECT_FALSE(has_collision(make_distinct_keys(), max_key_count));
  }
}

TEST(CollisionDetectorTest, FindsEachCollisionWithAnyMemoryLimit) {
  for (const size_t max_key_count : {1, 3, kUnsortedKeyCount}) {
    for (char letter = 'a'; letter < 'a' + kUnsortedKeyCount; ++letter) {
      for (const std::string prefix : {"12", "21"}) {
        std::vector<std::string> keys = make_distinct_keys();
        keys.push_back(prefix + letter);
        EXPECT_TRUE(has_collision(keys, max_key_count)) << keys.back();
        std::ranges::reverse(keys);
        EXPECT_TRUE(has_collision(keys, max_key_count)) << keys.front();
      }
    }
  }
}

TEST(CollisionDetectorTest, NeedsOneScanIfAllKeysAreNormalized) {
  CollisionDetector detector(1);
  EXPECT_FALSE(detector.add_key("ab", "ab", /*is_normalized=*/true));
  EXPECT_FALSE(detector.finish_scan());
}

}  // namespace
}  // namespace widecore::migrate
