#include "cli/bench/dataset.h"

#include <fmt/core.h>

#include <algorithm>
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

Random create_value_generator(UserId user, uint32_t feature, EventTime time, uint32_t column) {
  return Random(hash_feature(user, feature) + time + (uint64_t{column} << 48));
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

UserKey::UserKey(KeyType type, UserId user) {
  // Like random identifiers, text and uuid keys are not in order of popularity.
  const uint64_t hash = mix_bits(user);
  switch (type) {
    case KeyType::bigint:
      store_big_endian(bytes_.data(), user);
      size_ = sizeof(user);
      break;
    case KeyType::text:
      size_ = fmt::format_to(bytes_.data(), "fanwise-user-{:016x}", hash) - bytes_.data();
      break;
    case KeyType::uuid:
      store_big_endian(bytes_.data(), (mix_bits(hash) & ~uint64_t{0xf000}) | 0x4000);
      store_big_endian(bytes_.data() + sizeof(hash), hash);
      size_ = 2 * sizeof(hash);
      break;
  }
}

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
  if (name.size() != feature_names_[0].size()) return std::nullopt;
  uint32_t feature = 0;
  for (const char digit : name.substr(1)) feature = feature * 10 + (digit - '0');
  if (feature >= kMaxFeatureCount || name != feature_names_[feature]) return std::nullopt;
  return feature;
}

std::string Dataset::format_options() const {
  const DatasetOptions defaults;
  std::string text = fmt::format("--features {} --min-value-bytes {} --max-value-bytes {}",
                                 options_.median_feature_count, options_.min_value_bytes,
                                 options_.max_value_bytes);
  const auto append_option = [&](std::string_view name, auto member) {
    if (options_.*member != defaults.*member) text += fmt::format(" {} {}", name, options_.*member);
  };
  append_option("--versions", &DatasetOptions::max_version_count);
  append_option("--value-columns", &DatasetOptions::value_column_count);
  append_option("--deleted-fraction", &DatasetOptions::deleted_fraction);
  append_option("--expiring-fraction", &DatasetOptions::expiring_fraction);
  if (options_.key_type != defaults.key_type) {
    text += fmt::format(" --key-type {}", get_key_type_name(options_.key_type));
  }
  if (options_.has_aged_rows) text += " steady";
  return options_.overwrites ? text + " --overwrite" : text;
}

FeatureKind Dataset::get_feature_kind(UserId user, uint32_t feature) const {
  const double volatile_fraction = options_.deleted_fraction + options_.expiring_fraction;
  if (volatile_fraction == 0) return FeatureKind::permanent;
  const double fraction = Random(~hash_feature(user, feature)).draw_fraction();
  if (fraction >= volatile_fraction) return FeatureKind::permanent;
  return fraction < options_.deleted_fraction ? FeatureKind::deleted : FeatureKind::expiring;
}

uint32_t Dataset::get_loaded_version_count(UserId user, uint32_t feature) const {
  return 1 + static_cast<uint32_t>(hash_feature(user, feature)) % options_.max_version_count;
}

EventTime Dataset::get_loaded_event_time(uint32_t version) {
  return kFirstLoadedTime + version * kLoadedVersionInterval;
}

uint32_t Dataset::get_loaded_ttl_seconds(UserId user, uint32_t feature, uint32_t version) const {
  const double fraction = version + Random(hash_feature(user, feature) + version).draw_fraction();
  return 1 + static_cast<uint32_t>(fraction / get_loaded_version_count(user, feature) *
                                   options_.ttl_seconds);
}

std::optional<uint32_t> Dataset::find_loaded_version(UserId user, uint32_t feature,
                                                     EventTime time) const {
  const EventTime version = (time - kFirstLoadedTime) / kLoadedVersionInterval;
  if (version < 0 || version >= get_loaded_version_count(user, feature)) return std::nullopt;
  return version;
}

double Dataset::estimate_loaded_row_count() const {
  return get_total_feature_count() * (1 + options_.max_version_count) / 2.0;
}

double Dataset::get_mean_row_bytes() const {
  return feature_names_[0].size() + sizeof(EventTime) +
         options_.value_column_count * (options_.min_value_bytes + options_.max_value_bytes) / 2.0;
}

void Dataset::append_value(UserId user, uint32_t feature, EventTime time, uint32_t column,
                           ByteBuffer& output) const {
  Random random = create_value_generator(user, feature, time, column);
  const size_t size = random.draw_between(options_.min_value_bytes, options_.max_value_bytes);
  char* destination = output.extend(size + sizeof(uint64_t));
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    store_little_endian(destination + offset, random());
  }
  output.resize(output.size() - sizeof(uint64_t));
}

bool Dataset::is_expected_value(UserId user, uint32_t feature, EventTime time, uint32_t column,
                                Bytes value) const {
  Random random = create_value_generator(user, feature, time, column);
  const size_t size = random.draw_between(options_.min_value_bytes, options_.max_value_bytes);
  if (value.size() != size) return false;
  uint64_t difference = 0;
  size_t offset = 0;
  for (; offset + sizeof(uint64_t) <= size; offset += sizeof(uint64_t)) {
    difference |= load_little_endian<uint64_t>(value.data() + offset) ^ random();
  }
  for (uint64_t word = random(); offset < size; ++offset, word >>= 8) {
    difference |= static_cast<uint8_t>(value[offset] ^ word);
  }
  return difference == 0;
}

}  // namespace widecore::cli::bench
