#include "cql/value/time_zone.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <algorithm>
#include <filesystem>

namespace widecore::cql {
namespace {

constexpr std::string_view kZoneDirectory = "/usr/share/zoneinfo";

// As in Cassandra, an abbreviation stands for a region, whose rules decide on daylight saving time.
constexpr std::pair<std::string_view, std::string_view> kAbbreviations[] = {
    {"PST", "America/Los_Angeles"}, {"PDT", "America/Los_Angeles"}, {"MST", "America/Denver"},
    {"MDT", "America/Denver"},      {"CST", "America/Chicago"},     {"CDT", "America/Chicago"},
    {"EST", "America/New_York"},    {"EDT", "America/New_York"},    {"CET", "Europe/Paris"},
    {"CEST", "Europe/Paris"},       {"EET", "Europe/Bucharest"},    {"EEST", "Europe/Bucharest"},
    {"JST", "Asia/Tokyo"},          {"KST", "Asia/Seoul"},          {"AEST", "Australia/Sydney"},
    {"AEDT", "Australia/Sydney"},   {"AKST", "America/Anchorage"},  {"AKDT", "America/Anchorage"},
    {"NZST", "Pacific/Auckland"},   {"NZDT", "Pacific/Auckland"},   {"SGT", "Asia/Singapore"},
    {"HKT", "Asia/Hong_Kong"},      {"MSK", "Europe/Moscow"}};

// Admits only relative paths within the database, with one spelling for each.
bool is_zone_name(std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("/_+-").contains(character);
  };
  return !name.empty() && absl::ascii_isupper(name[0]) && !name.contains("//") &&
         std::ranges::all_of(name, is_allowed);
}

// Abseil's own cache takes a lock, and keeps every name that it is asked for.
std::optional<absl::TimeZone> find_zone(std::string_view name) {
  thread_local absl::flat_hash_map<std::string, absl::TimeZone> zones;
  if (const auto entry = zones.find(std::string(name)); entry != zones.end()) return entry->second;
  const std::filesystem::path path = std::filesystem::path(kZoneDirectory) / name;
  std::error_code error;
  absl::TimeZone zone;
  if (!is_zone_name(name) || !std::filesystem::is_regular_file(path, error) ||
      !absl::LoadTimeZone(path.string(), &zone)) {
    return std::nullopt;
  }
  return zones[std::string(name)] = zone;
}

}  // namespace

std::optional<int64_t> find_zone_offset_seconds(std::string_view name, int64_t local_seconds) {
  const auto* abbreviation = std::ranges::find_if(
      kAbbreviations, [name](const auto& entry) { return entry.first == name; });
  const std::optional<absl::TimeZone> zone =
      find_zone(abbreviation == std::end(kAbbreviations) ? name : abbreviation->second);
  if (!zone) return std::nullopt;
  const absl::TimeZone::TimeInfo times = zone->At(absl::CivilSecond(1970) + local_seconds);
  const bool is_second_occurrence =
      times.kind == absl::TimeZone::TimeInfo::REPEATED && zone->At(times.post).zone_abbr == name;
  return local_seconds - absl::ToUnixSeconds(is_second_occurrence ? times.post : times.pre);
}

}  // namespace widecore::cql
