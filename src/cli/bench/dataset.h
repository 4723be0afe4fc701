#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "cli/bench/options.h"

namespace widecore::cli::bench {

using UserId = int64_t;
using EventTime = int64_t;  // Milliseconds since the Unix epoch.

inline constexpr uint32_t kMaxFeatureCount = 256;
inline constexpr uint32_t kMaxLoadedVersionCount = 4;

// Defines the benchmark's rows as functions of the options. Users are numbered from 0 in order of
// popularity, and a user's features from 0 in clustering order. Immutable, so threads share it.
class Dataset {
 public:
  explicit Dataset(const DatasetOptions& options);

  const DatasetOptions& get_options() const { return options_; }
  // 0 for a user that does not exist.
  uint32_t get_feature_count(UserId user) const {
    return user < options_.user_count ? first_features_[user + 1] - first_features_[user] : 0;
  }
  // A dense index over the features of all users.
  size_t get_feature_index(UserId user, uint32_t feature) const {
    return first_features_[user] + feature;
  }
  size_t get_total_feature_count() const { return first_features_.back(); }

  Bytes get_feature_name(uint32_t feature) const { return feature_names_[feature]; }
  std::optional<uint32_t> parse_feature_name(Bytes name) const;

  static uint32_t get_loaded_version_count(UserId user, uint32_t feature);
  static EventTime get_loaded_event_time(uint32_t version);
  // Replaces `value` with the only value that this row may have.
  void generate_value(UserId user, uint32_t feature, EventTime time, ByteBuffer& value) const;

 private:
  DatasetOptions options_;
  std::vector<uint64_t> first_features_;
  std::array<std::string, kMaxFeatureCount> feature_names_;
};

}  // namespace widecore::cli::bench
