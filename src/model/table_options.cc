#include "model/table_options.h"

#include <algorithm>
#include <cmath>

#include "model/compression_option.h"

namespace widecore {
namespace {

constexpr int32_t kDefaultMaxWriteAgeSeconds = 10 * 24 * 3600;
// It, `compression` and max_write_age_seconds are stored and reported like the ignored options, but
// have an effect.
constexpr std::string_view kAutoSnapshotOption = "allow_auto_snapshot";

constexpr IgnoredOption kIgnoredOptions[] = {
    {"additional_write_policy", TypeKind::text},
    {kAutoSnapshotOption, TypeKind::boolean},
    {"bloom_filter_fp_chance", TypeKind::float64},
    {"caching", TypeKind::map},
    {"compaction", TypeKind::map},
    {kCompressionOption, TypeKind::map},
    {"crc_check_chance", TypeKind::float64},
    {"dclocal_read_repair_chance", TypeKind::float64},
    {"incremental_backups", TypeKind::boolean},
    {"max_index_interval", TypeKind::int32},
    {kMaxWriteAgeOption, TypeKind::int32},
    {"memtable", TypeKind::text},
    {"memtable_flush_period_in_ms", TypeKind::int32},
    {"min_index_interval", TypeKind::int32},
    {"paxos_grace_seconds", TypeKind::int32},
    {"per_partition_rate_limit", TypeKind::map},
    {"read_repair_chance", TypeKind::float64},
    {"speculative_retry", TypeKind::text},
    {"tablets", TypeKind::map},
    {kTombstoneGcOption, TypeKind::map},
};

std::string convert_to_lower_case(std::string text) {
  for (char& character : text) {
    if (character >= 'A' && character <= 'Z') character += 'a' - 'A';
  }
  return text;
}

// Returns the canonical text of a constant, which is valid CQL unless `kind` is text.
std::optional<std::string> canonicalize_constant(TypeKind kind, const std::string& text) {
  if (kind == TypeKind::text) return text;
  if (kind == TypeKind::boolean) {
    std::string lower_case = convert_to_lower_case(text);
    if (lower_case == "true" || lower_case == "false") return lower_case;
  } else if (kind == TypeKind::int32) {
    if (const auto number = parse_option_number<int32_t>(text)) return std::to_string(*number);
  } else if (kind == TypeKind::float64) {
    const auto number = parse_option_number<double>(text);
    if (number && std::isfinite(*number)) return fmt::format("{}", *number);
  }
  return std::nullopt;
}

Result<OptionValue> canonicalize_value(std::string_view name, TypeKind kind,
                                       const OptionValue& value) {
  const auto* text = std::get_if<std::string>(&value);
  if (text == nullptr && kind == TypeKind::map) return value;
  if (text != nullptr) {
    if (auto constant = canonicalize_constant(kind, *text)) return std::move(*constant);
  }
  return make_error(ErrorCode::syntax_error, "table option {} needs a value of type {}", name,
                    kind == TypeKind::map ? "map" : format_type({kind}));
}

Result<std::string> get_constant(std::string_view name, TypeKind kind, const OptionValue& value) {
  ASSIGN_OR_RETURN(OptionValue constant, canonicalize_value(name, kind, value));
  return std::get<std::string>(std::move(constant));
}

Result<int32_t> get_seconds(std::string_view name, const OptionValue& value, int32_t max_seconds) {
  ASSIGN_OR_RETURN(const std::string text, get_constant(name, TypeKind::int32, value));
  const int32_t seconds = *parse_option_number<int32_t>(text);
  if (seconds >= 0 && seconds <= max_seconds) return seconds;
  return make_error(ErrorCode::invalid_configuration, "{}={} must be between 0 and {}", name,
                    seconds, max_seconds);
}

// Cassandra writes cdc = true, and ScyllaDB cdc = {'enabled': true}.
bool is_cdc_enabled(const OptionValue& value) {
  const auto* entries = std::get_if<NameMap<std::string>>(&value);
  if (entries == nullptr) return convert_to_lower_case(std::get<std::string>(value)) != "false";
  const auto enabled = entries->find("enabled");
  return enabled != entries->end() && is_cdc_enabled(enabled->second);
}

Result<void> apply_option(TableOptions& options, const std::string& name,
                          const OptionValue& value) {
  if (name == "comment") {
    ASSIGN_OR_RETURN(options.comment, get_constant(name, TypeKind::text, value));
  } else if (name == "default_time_to_live") {
    ASSIGN_OR_RETURN(options.default_ttl_seconds, get_seconds(name, value, kMaxTtlSeconds));
  } else if (name == "gc_grace_seconds") {
    ASSIGN_OR_RETURN(options.gc_grace_seconds, get_seconds(name, value, INT32_MAX));
  } else if (name == kMaxWriteAgeOption) {
    ASSIGN_OR_RETURN(const int32_t seconds, get_seconds(name, value, INT32_MAX));
    options.ignored_options[name] = std::to_string(seconds);
  } else if (name == "read_repair") {
    ASSIGN_OR_RETURN(const std::string mode, get_constant(name, TypeKind::text, value));
    options.has_blocking_read_repair = convert_to_lower_case(mode) == "blocking";
    if (!options.has_blocking_read_repair && convert_to_lower_case(mode) != "none") {
      return make_error(ErrorCode::invalid_configuration,
                        "read_repair='{}' must be 'BLOCKING' or 'NONE'", mode);
    }
  } else if (name == "cdc") {
    if (is_cdc_enabled(value)) {
      return make_error(ErrorCode::invalid_argument,
                        "widecore does not support change data capture");
    }
  } else if (const IgnoredOption* option = find_ignored_option(name)) {
    ASSIGN_OR_RETURN(options.ignored_options[name], canonicalize_value(name, option->kind, value));
  } else if (!is_option_without_effect(name)) {
    return make_error(ErrorCode::syntax_error, "unknown table option '{}'", name);
  }
  return {};
}

}  // namespace

std::span<const IgnoredOption> get_ignored_options() { return kIgnoredOptions; }

const IgnoredOption* find_ignored_option(std::string_view name) {
  const auto* option = std::ranges::find(kIgnoredOptions, name, &IgnoredOption::name);
  return option == std::end(kIgnoredOptions) ? nullptr : option;
}

bool is_option_without_effect(std::string_view name) {
  if (name == kAutoSnapshotOption || name == kCompressionOption || name == kMaxWriteAgeOption) {
    return false;
  }
  return find_ignored_option(name) != nullptr || name == "id" || name == "extensions";
}

bool allows_auto_snapshot(const TableOptions& options) {
  const auto option = options.ignored_options.find(kAutoSnapshotOption);
  return option == options.ignored_options.end() || option->second != OptionValue("false");
}

int32_t get_max_write_age_seconds(const TableOptions& options) {
  const auto option = options.ignored_options.find(kMaxWriteAgeOption);
  if (option == options.ignored_options.end()) return kDefaultMaxWriteAgeSeconds;
  return parse_option_number<int32_t>(std::get<std::string>(option->second)).value();
}

bool ignores_estimated_floor(const TableOptions& options) {
  const auto option = options.ignored_options.find(kTombstoneGcOption);
  if (option == options.ignored_options.end()) return false;
  const auto& entries = std::get<NameMap<std::string>>(option->second);
  const auto entry = entries.find(kIgnoreEstimatedFloorKey);
  return entry != entries.end() && convert_to_lower_case(entry->second) == "true";
}

Result<void> apply_table_options(TableOptions& options, const NameMap<OptionValue>& values) {
  for (const auto& [name, value] : values) RETURN_IF_ERROR(apply_option(options, name, value));
  return {};
}

}  // namespace widecore
