#include "base/logging.h"

#include <array>
#include <atomic>
#include <cstdio>

namespace widecore {
namespace {

void write_to_standard_error(LogLevel level, std::string message) {
  fmt::print(stderr, "{} {}\n", get_log_level_name(level), message);
}

LogSink log_sink = write_to_standard_error;
std::atomic<LogLevel> min_log_level = LogLevel::info;

}  // namespace

void set_log_sink(LogSink sink) { log_sink = sink; }
void set_min_log_level(LogLevel level) { min_log_level = level; }

std::string_view get_log_level_name(LogLevel level) {
  constexpr std::array kNames = {"DEBUG", "INFO", "WARNING", "ERROR"};
  return kNames[static_cast<size_t>(level)];
}

void write_log(LogLevel level, fmt::string_view format, fmt::format_args args) {
  if (level < min_log_level.load(std::memory_order_relaxed)) return;
  std::string line;
  for (const uint8_t byte : fmt::vformat(format, args)) {
    if (byte < 0x20 || byte == 0x7f) {
      line += fmt::format("\\x{:02x}", byte);
    } else {
      line += static_cast<char>(byte);
    }
  }
  log_sink(level, std::move(line));
}

}  // namespace widecore
