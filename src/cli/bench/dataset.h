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
inline constexpr uint32_t kMaxVersionCount = 1024;
inline constexpr uint32_t kMaxValueColumnCount = 64;
inline constexpr uint32_t kLoadPassCount = 4;

// What the traffic's writes do to a feature.
enum class FeatureKind : uint8_t {
  permanent,
  deleted,   // A write with an even version number deletes all versions of the feature.
  expiring,  // Writes have a short TTL.
};

// The partition key of a user, in CQL wire form.
class UserKey {
 public:
  UserKey(KeyType type, UserId user);
  Bytes get_bytes() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, 32> bytes_;
  size_t size_ = 0;
};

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

  // The options that differ between tables, as command line arguments.
  std::string format_options() const;
  FeatureKind get_feature_kind(UserId user, uint32_t feature) const;
  uint32_t get_loaded_version_count(UserId user, uint32_t feature) const;
  static EventTime get_loaded_event_time(uint32_t version);
  // The TTL of a loaded row if `has_aged_rows`: from 1 to `ttl_seconds`, rising with `version`.
  uint32_t get_loaded_ttl_seconds(UserId user, uint32_t feature, uint32_t version) const;
  // The version of a loaded row, or nothing if no loaded row can have the event time `time`.
  std::optional<uint32_t> find_loaded_version(UserId user, uint32_t feature, EventTime time) const;
  double estimate_loaded_row_count() const;
  // The mean bytes of a row's feature name, event time and values.
  double get_mean_row_bytes() const;
  // Appends the only value that `column` of this row may have.
  void append_value(UserId user, uint32_t feature, EventTime time, uint32_t column,
                    ByteBuffer& output) const;
  bool is_expected_value(UserId user, uint32_t feature, EventTime time, uint32_t column,
                         Bytes value) const;

 private:
  DatasetOptions options_;
  std::vector<uint64_t> first_features_;
  std::array<std::string, kMaxFeatureCount> feature_names_;
};

}  // namespace widecore::cli::bench
