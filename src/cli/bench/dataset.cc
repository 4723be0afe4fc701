#include "cli/bench/dataset.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <numbers>

#include "base/encoding.h"
#include "base/random.h"

namespace widecore::cli::bench {
namespace {

constexpr double kFeatureCountSigma = 0.6;
constexpr EventTime kFirstLoadedTime = 1'700'000'000'000;
constexpr EventTime kLoadedVersionInterval = 3'600'000;

uint64_t hash_feature(UserId user, uint32_t feature) {
  return mix_bits(static_cast<uint64_t>(user) * kMaxFeatureCount + feature + 1);
}

// The Box-Muller transform: std::lognormal_distribution differs between standard libraries.
uint32_t draw_feature_count(UserId user, uint32_t median) {
  Random random(user);
  const double radius = std::sqrt(-2 * std::log(1 - random.draw_fraction()));
  const double normal = radius * std::cos(2 * std::numbers::pi * random.draw_fraction());
  return std::clamp<double>(std::round(median * std::exp(kFeatureCountSigma * normal)), 1,
                            kMaxFeatureCount);
}

}  // namespace

Dataset::Dataset(const DatasetOptions& options)
    : options_(options), first_features_(size_t{options.user_count} + 1) {
  for (UserId user = 0; user < options.user_count; ++user) {
    first_features_[user + 1] =
        first_features_[user] + draw_feature_count(user, options.median_feature_count);
  }
  for (uint32_t feature = 0; feature < kMaxFeatureCount; ++feature) {
    feature_names_[feature] = fmt::format("f{:04}", feature);
  }
}

std::optional<uint32_t> Dataset::parse_feature_name(Bytes name) const {
  uint32_t feature = kMaxFeatureCount;
  if (!name.empty()) std::from_chars(name.data() + 1, name.data() + name.size(), feature);
  if (feature >= kMaxFeatureCount || name != feature_names_[feature]) return std::nullopt;
  return feature;
}

uint32_t Dataset::get_loaded_version_count(UserId user, uint32_t feature) {
  return 1 + hash_feature(user, feature) % kMaxLoadedVersionCount;
}

EventTime Dataset::get_loaded_event_time(uint32_t version) {
  return kFirstLoadedTime + version * kLoadedVersionInterval;
}

void Dataset::generate_value(UserId user, uint32_t feature, EventTime time,
                             ByteBuffer& value) const {
  Random random(hash_feature(user, feature) + time);
  const size_t size = random.draw_between(options_.min_value_bytes, options_.max_value_bytes);
  value.clear();
  char* destination = value.extend(size + sizeof(uint64_t));
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    store_little_endian(destination + offset, random());
  }
  value.resize(size);
}

}  // namespace widecore::cli::bench
