#include "protocol/missing_partitions.h"

#include <algorithm>
#include <charconv>
#include <optional>

namespace widecore::protocol {
namespace {

// A warning is a [string] of at most 65,535 bytes. It ends with the key that exceeds this size.
constexpr size_t kFullWarningBytes = 16_KiB;
constexpr size_t kMaxKeyBytes = 16_KiB;
constexpr std::string_view kWarningPrefix = "missing partitions (";
constexpr std::string_view kReasonSuffix = "):";
constexpr std::string_view kKeyPrefix = " 0x";

struct Reason {
  ErrorCode code;
  std::string_view name;
};
constexpr Reason kReasons[] = {{ErrorCode::timeout, "timeout"},
                               {ErrorCode::unavailable, "unavailable"},
                               {ErrorCode::overloaded, "overloaded"},
                               {ErrorCode::rate_limited, "rate_limited"},
                               {ErrorCode::replica_failure, "replica_failure"}};

// Removes one key from the start of `text`. Returns nothing if it is malformed.
std::optional<std::string> consume_key(std::string_view& text) {
  if (!text.starts_with(kKeyPrefix)) return std::nullopt;
  text.remove_prefix(kKeyPrefix.size());
  std::string key;
  for (; !text.empty() && text[0] != ' '; text.remove_prefix(2)) {
    uint8_t byte = 0;
    if (text.size() < 2 || std::from_chars(&text[0], &text[1] + 1, byte, 16).ptr != &text[1] + 1)
      return std::nullopt;
    key.push_back(static_cast<char>(byte));
  }
  return key;
}

}  // namespace

Result<> MissingPartitions::validate_keys(std::span<const Bytes> keys) {
  for (const Bytes key : keys) {
    if (key.size() <= kMaxKeyBytes) continue;
    return make_error(
        ErrorCode::invalid_argument,
        "a partition key of {} bytes exceeds the limit of {} bytes for ALLOW PARTIAL RESULTS",
        key.size(), kMaxKeyBytes);
  }
  return {};
}

bool MissingPartitions::try_add_partition(Bytes key, const Error& error) {
  const Reason* const reason = std::ranges::find(kReasons, error.code, &Reason::code);
  if (reason == std::end(kReasons)) return false;
  keys_by_reason_[reason->name].push_back(key);
  return true;
}

void MissingPartitions::append_warnings(std::vector<std::string>& warnings) const {
  for (const auto& [reason, keys] : keys_by_reason_) {
    for (auto key = keys.begin(); key != keys.end();) {
      std::string& warning =
          warnings.emplace_back(fmt::format("{}{}{}", kWarningPrefix, reason, kReasonSuffix));
      for (; key != keys.end() && warning.size() < kFullWarningBytes; ++key) {
        warning.append(kKeyPrefix).append(format_hex(*key));
      }
    }
  }
}

Result<std::vector<MissingPartition>> parse_missing_partitions(
    std::span<const std::string> warnings) {
  std::vector<MissingPartition> partitions;
  for (const std::string_view warning : warnings) {
    const size_t reason_end = warning.find(kReasonSuffix);
    if (!warning.starts_with(kWarningPrefix) || reason_end == std::string_view::npos) continue;
    const std::string_view name = warning.substr(0, reason_end).substr(kWarningPrefix.size());
    const Reason* const reason = std::ranges::find(kReasons, name, &Reason::name);
    const ErrorCode code = reason == std::end(kReasons) ? ErrorCode::replica_failure : reason->code;
    for (std::string_view keys = warning.substr(reason_end + kReasonSuffix.size());
         !keys.empty();) {
      std::optional<std::string> key = consume_key(keys);
      if (!key) return make_error(ErrorCode::protocol_error, "malformed warning: {:.100}", warning);
      partitions.push_back({std::move(*key), code});
    }
  }
  return partitions;
}

}  // namespace widecore::protocol
