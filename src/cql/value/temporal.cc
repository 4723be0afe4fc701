#include "cql/value/temporal.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <chrono>
#include <limits>
#include <span>

#include "cql/value/time_zone.h"
#include "model/cql_value.h"

namespace widecore::cql {
namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr int64_t kNanosecondsPerMinute = 60 * kNanosecondsPerSecond;
constexpr int64_t kNanosecondsPerHour = 60 * kNanosecondsPerMinute;
// The Gregorian calendar repeats every 400 years, which extends the range of <chrono>'s years.
constexpr int64_t kYearsPerEra = 400;
constexpr int64_t kDaysPerEra = 146'097;
// The time of a timeuuid counts 100 ns from 1582-10-15.
constexpr int64_t kTimeuuidEpochTicks = 122'192'928'000'000'000;
constexpr int64_t kTicksPerMillisecond = 10'000;

// Reads text from left to right. A mismatch is sticky, so one check at the end is enough.
class TextScanner {
 public:
  explicit TextScanner(std::string_view text) : remaining_(text) {}

  bool has_input() const { return !has_failed_ && !remaining_.empty(); }
  bool is_complete() const { return !has_failed_ && remaining_.empty(); }
  std::string_view get_remaining() const { return remaining_; }
  bool is_at_digit(size_t offset = 0) const {
    return offset < remaining_.size() && remaining_[offset] >= '0' && remaining_[offset] <= '9';
  }
  void require_condition(bool condition) { has_failed_ = has_failed_ || !condition; }
  void require_text(std::string_view text) { require_condition(skip_text(text)); }

  // `text` must be in lower case; the comparison ignores case.
  bool skip_text(std::string_view text) {
    const bool is_match = std::ranges::equal(
        remaining_.substr(0, text.size()), text, {},
        [](unsigned char letter) { return static_cast<char>(std::tolower(letter)); });
    if (is_match) remaining_.remove_prefix(text.size());
    return is_match;
  }
  int64_t read_number(int max_digit_count, int64_t max_value, int min_digit_count = 1) {
    for (int offset = 0; offset < min_digit_count; ++offset) require_condition(is_at_digit(offset));
    uint64_t value = 0;
    for (int count = 0; count < max_digit_count && is_at_digit(); ++count) {
      value = value * 10 + (remaining_[0] - '0');
      remaining_.remove_prefix(1);
    }
    require_condition(std::cmp_less_equal(value, max_value));
    return has_failed_ ? 0 : value;
  }

 private:
  std::string_view remaining_;
  bool has_failed_ = false;
};

struct CivilDate {
  int64_t year = 0;
  int64_t month = 0;
  int64_t day = 0;

  bool operator==(const CivilDate&) const = default;
};

CivilDate convert_to_civil_date(int64_t days) {
  const int64_t era = divide_floor(days, kDaysPerEra);
  const std::chrono::year_month_day date(
      std::chrono::sys_days(std::chrono::days(days - era * kDaysPerEra)));
  return {static_cast<int>(date.year()) + era * kYearsPerEra, static_cast<unsigned>(date.month()),
          static_cast<unsigned>(date.day())};
}

// A month outside 1 to 12 continues into another year, and a day is limited to its month's last.
int64_t convert_to_days(const CivilDate& date) {
  constexpr int64_t kMonthsPerEra = kYearsPerEra * 12;
  const int64_t months = date.year * 12 + date.month - 1;
  const int64_t era = divide_floor(months, kMonthsPerEra);
  const auto month = std::chrono::year(0) / 1 + std::chrono::months(months - era * kMonthsPerEra);
  const std::chrono::sys_days day =
      std::min(std::chrono::sys_days(month / 1) + std::chrono::days(date.day - 1),
               std::chrono::sys_days(month / std::chrono::last));
  return day.time_since_epoch().count() + era * kDaysPerEra;
}

int64_t read_date(TextScanner& scanner) {
  const bool is_negative = !scanner.skip_text("+") && scanner.skip_text("-");
  CivilDate date{.year = scanner.read_number(8, 99'999'999, /*min_digit_count=*/4) *
                         (is_negative ? -1 : 1)};
  scanner.require_text("-");
  date.month = scanner.read_number(2, 12);
  scanner.require_text("-");
  date.day = scanner.read_number(2, 31);
  const int64_t days = convert_to_days(date);
  scanner.require_condition(convert_to_civil_date(days) == date);
  return days;
}

int64_t read_time(TextScanner& scanner, bool requires_seconds) {
  int64_t nanoseconds = scanner.read_number(2, 23) * kNanosecondsPerHour;
  scanner.require_text(":");
  nanoseconds += scanner.read_number(2, 59) * kNanosecondsPerMinute;
  if (!scanner.skip_text(":")) {
    scanner.require_condition(!requires_seconds);
    return nanoseconds;
  }
  nanoseconds += scanner.read_number(2, 59) * kNanosecondsPerSecond;
  if (scanner.skip_text(".")) {
    scanner.require_condition(scanner.is_at_digit());
    for (int64_t unit = kNanosecondsPerSecond / 10; unit > 0 && scanner.is_at_digit(); unit /= 10) {
      nanoseconds += scanner.read_number(1, 9) * unit;
    }
  }
  return nanoseconds;
}

int64_t read_zone_offset_minutes(TextScanner& scanner) {
  constexpr int64_t kMaxZoneOffsetMinutes = int64_t{18} * 60;
  scanner.skip_text(" ");
  if (scanner.skip_text("z")) return 0;
  if (!scanner.skip_text("utc")) scanner.skip_text("gmt");
  const bool is_negative = scanner.skip_text("-");
  if (!is_negative && !scanner.skip_text("+")) return 0;
  int64_t minutes = scanner.read_number(2, 18) * 60;
  if (scanner.skip_text(":") || scanner.is_at_digit()) {
    minutes += scanner.read_number(2, 59, /*min_digit_count=*/2);
  }
  scanner.require_condition(minutes <= kMaxZoneOffsetMinutes);
  return is_negative ? -minutes : minutes;
}

struct DurationUnit {
  std::string_view symbol;
  int64_t DurationValue::* member;
  int64_t factor;
};

constexpr DurationUnit kStandardUnits[] = {
    {"y", &DurationValue::months, 12},
    {"mo", &DurationValue::months, 1},
    {"w", &DurationValue::days, 7},
    {"d", &DurationValue::days, 1},
    {"h", &DurationValue::nanoseconds, kNanosecondsPerHour},
    {"m", &DurationValue::nanoseconds, kNanosecondsPerMinute},
    {"s", &DurationValue::nanoseconds, kNanosecondsPerSecond},
    {"ms", &DurationValue::nanoseconds, 1'000'000},
    {"us", &DurationValue::nanoseconds, 1'000},
    {"µs", &DurationValue::nanoseconds, 1'000},
    {"ns", &DurationValue::nanoseconds, 1}};
constexpr DurationUnit kIsoDateUnits[] = {{"y", &DurationValue::months, 12},
                                          {"m", &DurationValue::months, 1},
                                          {"w", &DurationValue::days, 7},
                                          {"d", &DurationValue::days, 1}};
constexpr auto kIsoTimeUnits = std::span(kStandardUnits).subspan<4, 3>();

// Reads quantities whose units appear in the order of `units`.
void read_quantities(TextScanner& scanner, std::span<const DurationUnit> units,
                     DurationValue& duration) {
  while (scanner.has_input() && scanner.is_at_digit()) {
    const int64_t count = scanner.read_number(19, std::numeric_limits<int64_t>::max());
    const auto unit = std::ranges::find_if(units, [&](const DurationUnit& candidate) {
      // "m" is a prefix of other symbols, so a symbol must not be followed by one of their ends.
      TextScanner lookahead = scanner;
      return lookahead.skip_text(candidate.symbol) && !lookahead.skip_text("s") &&
             !lookahead.skip_text("o");
    });
    if (unit == units.end()) return scanner.require_condition(false);
    scanner.require_text(unit->symbol);
    int64_t amount = 0;
    int64_t& total = duration.*unit->member;
    scanner.require_condition(!__builtin_mul_overflow(count, unit->factor, &amount) &&
                              !__builtin_add_overflow(total, amount, &total));
    units = {unit + 1, units.end()};
  }
}

void read_iso_duration(TextScanner& scanner, DurationValue& duration) {
  TextScanner lookahead = scanner;
  const int64_t years = lookahead.read_number(4, 9999);
  if (!lookahead.skip_text("-")) {
    read_quantities(scanner, kIsoDateUnits, duration);
    if (scanner.skip_text("t")) read_quantities(scanner, kIsoTimeUnits, duration);
    return;
  }
  scanner = lookahead;
  duration.months = years * 12 + scanner.read_number(2, 99);
  scanner.require_text("-");
  duration.days = scanner.read_number(2, 99);
  for (const DurationUnit& unit : kIsoTimeUnits) {
    scanner.require_text(unit.factor == kNanosecondsPerHour ? "t" : ":");
    duration.nanoseconds += scanner.read_number(2, 99) * unit.factor;
  }
}

// The protocol's signed [vint]: zigzag, with the count of further bytes as leading one bits.
void append_vint(ByteBuffer& output, int64_t value) {
  const uint64_t bits = (static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63);
  const int extra_bytes = std::min<int>((std::bit_width(bits | 1) - 1) / 7, 8);
  const uint64_t first_bits = extra_bytes == 8 ? 0 : bits >> (8 * extra_bytes);
  output.push_back(static_cast<char>(first_bits | (0xff00 >> extra_bytes)));
  for (int index = extra_bytes; index-- > 0;) {
    output.push_back(static_cast<char>(bits >> (8 * index)));
  }
}

}  // namespace

int64_t decode_date(Bytes value) { return load_big_endian<uint32_t>(value.data()) - kDateOffset; }

int64_t add_months(int64_t days, int64_t month_count) {
  CivilDate date = convert_to_civil_date(days);
  date.month += month_count;
  return convert_to_days(date);
}

std::optional<int64_t> parse_timestamp(std::string_view text) {
  TextScanner scanner(text);
  int64_t milliseconds = read_date(scanner) * kMillisecondsPerDay;
  if (scanner.skip_text("t") || (scanner.is_at_digit(1) && scanner.skip_text(" "))) {
    milliseconds += read_time(scanner, /*requires_seconds=*/false) / 1'000'000;
  }
  TextScanner offset_scanner = scanner;
  const int64_t offset_minutes = read_zone_offset_minutes(offset_scanner);
  if (offset_scanner.is_complete()) return milliseconds - offset_minutes * 60'000;
  if (!scanner.skip_text(" ") || !scanner.has_input()) return std::nullopt;
  return find_zone_offset_seconds(scanner.get_remaining(), divide_floor(milliseconds, 1000))
      .transform([&](int64_t offset_seconds) { return milliseconds - offset_seconds * 1000; });
}

std::optional<int64_t> parse_date(std::string_view text) {
  TextScanner scanner(text);
  const int64_t days = read_date(scanner);
  return scanner.is_complete() && std::in_range<int32_t>(days) ? std::optional(days) : std::nullopt;
}

std::optional<int64_t> parse_time(std::string_view text) {
  TextScanner scanner(text);
  const int64_t nanoseconds = read_time(scanner, /*requires_seconds=*/true);
  return scanner.is_complete() ? std::optional(nanoseconds) : std::nullopt;
}

std::string format_timestamp(int64_t milliseconds, char separator) {
  const int64_t time_of_day =
      (milliseconds % kMillisecondsPerDay + kMillisecondsPerDay) % kMillisecondsPerDay;
  return fmt::format("{}{}{:.12}Z", format_date(divide_floor(milliseconds, kMillisecondsPerDay)),
                     separator, format_time(time_of_day * 1'000'000));
}

std::string format_date(int64_t days) {
  const CivilDate date = convert_to_civil_date(days);
  const std::string_view sign = date.year < 0 ? "-" : date.year > 9999 ? "+" : "";
  return fmt::format("{}{:04}-{:02}-{:02}", sign, std::abs(date.year), date.month, date.day);
}

std::string format_time(int64_t nanoseconds) {
  return fmt::format("{:02}:{:02}:{:02}.{:09}", nanoseconds / kNanosecondsPerHour,
                     nanoseconds / kNanosecondsPerMinute % 60,
                     nanoseconds / kNanosecondsPerSecond % 60, nanoseconds % kNanosecondsPerSecond);
}

std::optional<DurationValue> parse_duration_value(std::string_view text) {
  TextScanner scanner(text);
  const bool is_negative = scanner.skip_text("-");
  scanner.require_condition(scanner.has_input());
  DurationValue duration;
  if (scanner.skip_text("p")) {
    read_iso_duration(scanner, duration);
  } else {
    read_quantities(scanner, kStandardUnits, duration);
  }
  if (!scanner.is_complete() || !std::in_range<int32_t>(duration.months) ||
      !std::in_range<int32_t>(duration.days)) {
    return std::nullopt;
  }
  if (is_negative) duration = {-duration.months, -duration.days, -duration.nanoseconds};
  return duration;
}

std::string format_duration_value(const DurationValue& duration) {
  const bool is_negative = duration.months < 0 || duration.days < 0 || duration.nanoseconds < 0;
  std::string text = is_negative ? "-" : "";
  DurationValue remaining = duration;
  for (const DurationUnit& unit : kStandardUnits) {
    const int64_t count = remaining.*unit.member / unit.factor;
    if (count == 0 || unit.symbol == "w") continue;
    text += fmt::format("{}{}", std::abs(count), unit.symbol);
    remaining.*unit.member %= unit.factor;
  }
  return text.empty() ? "0s" : text;
}

void append_duration_value(ByteBuffer& output, const DurationValue& duration) {
  append_vint(output, duration.months);
  append_vint(output, duration.days);
  append_vint(output, duration.nanoseconds);
}

DurationValue decode_duration_value(Bytes value) {
  ByteReader reader(value);
  return {read_signed_vint(reader), read_signed_vint(reader), read_signed_vint(reader)};
}

void append_timeuuid(ByteBuffer& output, int64_t ticks, uint64_t low_bits) {
  const uint64_t time = ticks + kTimeuuidEpochTicks;
  append_big_endian<uint32_t>(output, time);
  append_big_endian<uint16_t>(output, time >> 32);
  append_big_endian<uint16_t>(output, ((time >> 48) & 0x0fff) | 0x1000);
  append_big_endian(output, low_bits);
}

void append_timeuuid_bound(ByteBuffer& output, int64_t milliseconds, bool is_maximum) {
  constexpr int64_t kMinTicks = -kTimeuuidEpochTicks;
  constexpr int64_t kMaxTicks = kMinTicks + (int64_t{1} << 60) - 1;
  const __int128_t ticks =
      __int128_t{milliseconds} * kTicksPerMillisecond + (is_maximum ? kTicksPerMillisecond - 1 : 0);
  const bool has_greatest_low_bits = ticks > kMaxTicks || (is_maximum && ticks >= kMinTicks);
  append_timeuuid(output, static_cast<int64_t>(std::clamp<__int128_t>(ticks, kMinTicks, kMaxTicks)),
                  has_greatest_low_bits ? 0x7f7f7f7f7f7f7f7f : 0x8080808080808080);
}

int64_t get_timeuuid_ticks(Bytes value) {
  const uint64_t time = load_big_endian<uint32_t>(value.data()) |
                        uint64_t{load_big_endian<uint16_t>(value.data() + 4)} << 32 |
                        (load_big_endian<uint16_t>(value.data() + 6) & uint64_t{0x0fff}) << 48;
  return static_cast<int64_t>(time) - kTimeuuidEpochTicks;
}

int64_t get_timeuuid_milliseconds(Bytes value) {
  return divide_floor(get_timeuuid_ticks(value), kTicksPerMillisecond);
}

}  // namespace widecore::cql
