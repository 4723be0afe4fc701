#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"

// The text and wire forms of timestamp, date, time, duration and timeuuid. Parsers return nullopt
// for malformed or out-of-range text. Days and milliseconds count from 1970-01-01 UTC.
namespace widecore::cql {

constexpr int64_t kMillisecondsPerDay = 86'400'000;
// The wire form of a date is its day plus this offset.
constexpr int64_t kDateOffset = int64_t{1} << 31;

// Rounds toward negative infinity. `divisor` must be positive.
constexpr int64_t divide_floor(int64_t dividend, int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}

// Returns the day of a date in wire form.
int64_t decode_date(Bytes value);
// Keeps the day of the month, or else gives the month's last day.
int64_t add_months(int64_t days, int64_t month_count);

// Parses yyyy-mm-dd[(T| )hh:mm[:ss[.fff]]][zone] to milliseconds. The zone is an offset or
// a name, and UTC by default.
std::optional<int64_t> parse_timestamp(std::string_view text);
// Parses yyyy-mm-dd to days.
std::optional<int64_t> parse_date(std::string_view text);
// Parses hh:mm:ss[.fffffffff] to nanoseconds.
std::optional<int64_t> parse_time(std::string_view text);

// `separator` stands between the date and the time.
std::string format_timestamp(int64_t milliseconds, char separator);
std::string format_date(int64_t days);
std::string format_time(int64_t nanoseconds);

struct DurationValue {
  int64_t months = 0;
  int64_t days = 0;
  int64_t nanoseconds = 0;
};

// Parses the forms "1h30m", "P1DT2H", "P2W" and "P0001-02-03T04:05:06", with an optional '-'.
std::optional<DurationValue> parse_duration_value(std::string_view text);
std::string format_duration_value(const DurationValue& duration);
void append_duration_value(ByteBuffer& output, const DurationValue& duration);
DurationValue decode_duration_value(Bytes value);

// `ticks` counts 100 ns from 1970; `low_bits` are the clock sequence and the node.
void append_timeuuid(ByteBuffer& output, int64_t ticks, uint64_t low_bits);
// Appends the least or greatest timeuuid of a millisecond. For one before 1582-10-15 or after
// 5236-03-31, which no timeuuid has, it appends the least or the greatest of all.
void append_timeuuid_bound(ByteBuffer& output, int64_t milliseconds, bool is_maximum);
// `value` has 16 bytes. Both count from 1970.
int64_t get_timeuuid_ticks(Bytes value);
int64_t get_timeuuid_milliseconds(Bytes value);

}  // namespace widecore::cql
