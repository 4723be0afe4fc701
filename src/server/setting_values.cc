#include "server/setting_values.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sched.h>

namespace widecore::server {
namespace {

constexpr std::string_view kSizeSuffixes = "KMGT";

std::unexpected<Error> make_expectation_error(std::string_view expectation) {
  return make_error(ErrorCode::invalid_configuration, "expected {}", expectation);
}

}  // namespace

Result<> parse_value(std::string_view text, bool& value) {
  const std::string name = absl::AsciiStrToLower(std::string(text));
  if (name != "true" && name != "false") return make_expectation_error("true or false");
  value = name == "true";
  return {};
}

Result<> parse_value(std::string_view text, std::string& value) {
  value = text;
  return {};
}

Result<> parse_value(std::string_view text, std::vector<std::string>& value) {
  value = absl::StrSplit(std::string(text), ',', absl::SkipWhitespace());
  for (std::string& element : value) absl::StripAsciiWhitespace(&element);
  return {};
}

Result<> parse_value(std::string_view text, ByteSize& value) {
  const std::string upper_case = absl::AsciiStrToUpper(std::string(text));
  std::string_view number = upper_case;
  if (number.ends_with('B')) number.remove_suffix(number.ends_with("IB") ? 2 : 1);
  const size_t suffix_index = number.empty() ? number.npos : kSizeSuffixes.find(number.back());
  const int shift = suffix_index == number.npos ? 0 : 10 * (suffix_index + 1);
  if (shift > 0) number.remove_suffix(1);
  if (number.ends_with(' ')) number.remove_suffix(1);
  size_t count = 0;
  if (!parse_value(number, count) || count > SIZE_MAX >> shift) {
    return make_expectation_error("a size such as 65536, 512M or 4G");
  }
  value.bytes = count << shift;
  return {};
}

Result<> parse_value(std::string_view text, CpuList& value) {
  std::vector<std::string> ranges;
  RETURN_IF_ERROR(parse_value(text, ranges));
  value.ids.clear();
  for (const std::string_view range : ranges) {
    const size_t dash = range.find('-');
    uint32_t first = 0;
    uint32_t last = 0;
    if (!parse_value(range.substr(0, dash), first) ||
        !parse_value(dash == range.npos ? range : range.substr(dash + 1), last) || first > last ||
        last >= CPU_SETSIZE) {
      return make_expectation_error("a list of CPU numbers and ranges such as 0-3,8");
    }
    for (uint32_t cpu = first; cpu <= last; ++cpu) value.ids.push_back(cpu);
  }
  return {};
}

Result<> parse_value(std::string_view text, IpAddress& value) {
  const Result<IpAddress> address = parse_ip_address(text);
  if (!address) return make_expectation_error("a numeric IPv4 or IPv6 address");
  value = *address;
  return {};
}

Result<> parse_value(std::string_view text, Uuid& value) {
  value = parse_uuid(text).value_or(Uuid());
  if (value != Uuid()) return {};
  return make_expectation_error("a UUID of 8-4-4-4-12 hexadecimal digits that are not all 0");
}

Result<> parse_value(std::string_view text, LogLevel& value) {
  for (LogLevel level : {LogLevel::debug, LogLevel::info, LogLevel::warning, LogLevel::error}) {
    if (absl::AsciiStrToLower(std::string(text)) != format_value(level)) continue;
    value = level;
    return {};
  }
  return make_expectation_error("debug, info, warning or error");
}

std::string format_value(const std::vector<std::string>& value) {
  return fmt::format("{}", fmt::join(value, ","));
}

std::string format_value(LogLevel value) {
  return absl::AsciiStrToLower(std::string(get_log_level_name(value)));
}

std::string format_value(ByteSize value) {
  std::string suffix;
  for (const char next_suffix : kSizeSuffixes) {
    if (value.bytes == 0 || value.bytes % 1024 != 0) break;
    value.bytes /= 1024;
    suffix = next_suffix;
  }
  return std::to_string(value.bytes) + suffix;
}

std::string format_value(const CpuList& value) {
  std::vector<std::string> ranges;
  for (size_t first = 0, last = 0; first < value.ids.size(); first = ++last) {
    while (last + 1 < value.ids.size() && value.ids[last + 1] == value.ids[last] + 1) ++last;
    ranges.push_back(first == last ? std::to_string(value.ids[first])
                                   : fmt::format("{}-{}", value.ids[first], value.ids[last]));
  }
  return format_value(ranges);
}

}  // namespace widecore::server
