#pragma once

#include <charconv>
#include <chrono>
#include <compare>
#include <concepts>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/logging.h"
#include "base/result.h"
#include "base/uuid.h"
#include "runtime/socket_address.h"

// The text form of each type of setting. parse_value() fails with invalid_configuration and a
// message of the form "expected ...", and accepts whatever format_value() returns.
namespace widecore::server {

// Text form: an integer with an optional binary suffix K, M, G or T, such as "512M".
struct ByteSize {
  size_t bytes = 0;
  auto operator<=>(const ByteSize&) const = default;
};

// Text form: numbers and inclusive ranges, such as "0-3,8".
struct CpuList {
  std::vector<int> ids;
};

template <std::unsigned_integral T>
Result<> parse_value(std::string_view text, T& value) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error == std::errc() && end == text.data() + text.size()) return {};
  return make_error(ErrorCode::invalid_configuration, "expected an integer from 0 to {}",
                    std::numeric_limits<T>::max());
}
template <typename Period>
Result<> parse_value(std::string_view text, std::chrono::duration<int64_t, Period>& value) {
  uint32_t count = 0;
  RETURN_IF_ERROR(parse_value(text, count));
  value = std::chrono::duration<int64_t, Period>(count);
  return {};
}
Result<> parse_value(std::string_view text, bool& value);
Result<> parse_value(std::string_view text, std::string& value);
// Text form: comma-separated.
Result<> parse_value(std::string_view text, std::vector<std::string>& value);
Result<> parse_value(std::string_view text, ByteSize& value);
Result<> parse_value(std::string_view text, CpuList& value);
Result<> parse_value(std::string_view text, IpAddress& value);
Result<> parse_value(std::string_view text, Uuid& value);
Result<> parse_value(std::string_view text, LogLevel& value);
// Text form: empty if absent.
template <typename T>
Result<> parse_value(std::string_view text, std::optional<T>& value) {
  value.reset();
  return text.empty() ? Result<>() : parse_value(text, value.emplace());
}

template <std::unsigned_integral T>
std::string format_value(T value) {
  return fmt::format("{}", value);
}
template <typename Period>
std::string format_value(std::chrono::duration<int64_t, Period> value) {
  return std::to_string(value.count());
}
inline std::string format_value(const std::string& value) { return value; }
std::string format_value(const std::vector<std::string>& value);
std::string format_value(ByteSize value);
std::string format_value(const CpuList& value);
inline std::string format_value(const IpAddress& value) { return format_ip_address(value); }
inline std::string format_value(const Uuid& value) { return format_uuid(value); }
std::string format_value(LogLevel value);
template <typename T>
std::string format_value(const std::optional<T>& value) {
  return value ? format_value(*value) : "";
}

}  // namespace widecore::server
