#pragma once

#include <charconv>
#include <optional>
#include <span>
#include <string_view>

#include "base/result.h"
#include "model/schema.h"

namespace widecore {

constexpr int32_t kMaxTtlSeconds = 20 * 365 * 24 * 3600;
inline constexpr std::string_view kMaxWriteAgeOption = "max_write_age_seconds";
inline constexpr std::string_view kTombstoneGcOption = "tombstone_gc";
inline constexpr std::string_view kIgnoreEstimatedFloorKey = "ignore_estimated_floor";

// A table option of Cassandra or ScyllaDB that is stored in TableOptions::ignored_options.
struct IgnoredOption {
  std::string_view name;
  TypeKind kind;  // text, int32, float64, boolean, or map for map<text, text>.
};

std::span<const IgnoredOption> get_ignored_options();
// Returns nullptr if `name` is not in get_ignored_options().
const IgnoredOption* find_ignored_option(std::string_view name);

// Whether `name` is an ignored option, or an internal one of schema dumps that is not even stored.
bool is_option_without_effect(std::string_view name);

// Sets the options of a WITH clause.
// Errors: syntax_error: an unknown option, or a value of the wrong type.
//         invalid_configuration: a value out of range. invalid_argument: an unsupported feature.
Result<void> apply_table_options(TableOptions& options, const NameMap<OptionValue>& values);

// Returns nullopt unless all of `text` is a number of that type.
template <typename Number>
std::optional<Number> parse_option_number(std::string_view text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return number;
}

// Whether DROP and TRUNCATE keep a snapshot. The option allow_auto_snapshot is stored with the
// ignored ones, as it has no effect on the table itself.
bool allows_auto_snapshot(const TableOptions& options);
// The table's timestamp floor is at least this old. The option is stored in the same way.
int32_t get_max_write_age_seconds(const TableOptions& options);
// Whether tombstone_gc has the entry 'ignore_estimated_floor': true. Earlier releases store any
// entry of that option, so this one can be set before an upgrade.
bool ignores_estimated_floor(const TableOptions& options);

}  // namespace widecore
