#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

namespace widecore {

enum class LogLevel : uint8_t { debug, info, warning, error };

// Receives each message at or above the minimum level, on the thread that logged it. Control
// characters in `message` are already escaped, so it is one line.
using LogSink = void (*)(LogLevel level, std::string message);

// Both settings are process-wide: change the sink only while no other thread logs. The defaults are
// `info` and a sink that writes to standard error.
void set_log_sink(LogSink sink);
void set_min_log_level(LogLevel level);

std::string_view get_log_level_name(LogLevel level);
void write_log(LogLevel level, fmt::string_view format, fmt::format_args args);

template <typename... Args>
void log_debug(fmt::format_string<Args...> format, Args&&... args) {
  write_log(LogLevel::debug, format, fmt::make_format_args(args...));
}
template <typename... Args>
void log_info(fmt::format_string<Args...> format, Args&&... args) {
  write_log(LogLevel::info, format, fmt::make_format_args(args...));
}
template <typename... Args>
void log_warning(fmt::format_string<Args...> format, Args&&... args) {
  write_log(LogLevel::warning, format, fmt::make_format_args(args...));
}
template <typename... Args>
void log_error(fmt::format_string<Args...> format, Args&&... args) {
  write_log(LogLevel::error, format, fmt::make_format_args(args...));
}

}  // namespace widecore
