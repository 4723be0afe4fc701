#include "cql/value/native_text.h"

#include <arpa/inet.h>
#include <strings.h>

#include <charconv>
#include <cmath>

#include "base/uuid.h"
#include "cql/value/number.h"
#include "cql/value/temporal.h"
#include "model/cql_value.h"

namespace widecore::cql {
namespace {

template <typename T>
std::optional<T> parse_integer(std::string_view text, int base = 10) {
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

template <typename T>
bool append_if_present(ByteBuffer& output, std::optional<T> value) {
  if (value) append_big_endian(output, *value);
  return value.has_value();
}

bool append_blob(ByteBuffer& output, std::string_view digits) {
  if (digits.size() % 2 != 0) return false;
  for (size_t offset = 0; offset < digits.size(); offset += 2) {
    if (!append_if_present(output, parse_integer<uint8_t>(digits.substr(offset, 2), 16))) {
      return false;
    }
  }
  return true;
}

bool append_inet(ByteBuffer& output, const std::string& text) {
  in6_addr address{};
  const Bytes bytes(reinterpret_cast<const char*>(&address), sizeof(address));
  if (inet_pton(AF_INET, text.c_str(), &address) == 1) {
    output.append(bytes.substr(0, 4));
  } else if (inet_pton(AF_INET6, text.c_str(), &address) == 1) {
    output.append(IN6_IS_ADDR_V4MAPPED(&address) ? bytes.substr(12) : bytes);
  } else {
    return false;
  }
  return !text.contains('\0');
}

bool append_parsed_floating_point(ByteBuffer& output, TypeKind kind, const std::string& text) {
  char* end = nullptr;
  const double value =
      kind == TypeKind::float32 ? std::strtof(text.c_str(), &end) : std::strtod(text.c_str(), &end);
  append_floating_point(output, value, kind);
  // strtod() also accepts hexadecimal numbers and other spellings, and overflows to infinity.
  if (!std::isfinite(value)) {
    return text == "NaN" || text == "Infinity" || text == "+Infinity" || text == "-Infinity";
  }
  return !text.empty() && end == text.c_str() + text.size() &&
         text.find_first_of("xX") == std::string::npos;
}

// Returns false if `text` is malformed or out of range. Only a string or a blob may be empty.
bool append_parsed_value(ByteBuffer& output, TypeKind kind, std::string_view text) {
  switch (kind) {
    case TypeKind::blob:
      return append_blob(output, text);
    case TypeKind::boolean: {
      const bool is_true = text.size() == 4 && strncasecmp(text.data(), "true", 4) == 0;
      output.push_back(is_true);
      return is_true || (text.size() == 5 && strncasecmp(text.data(), "false", 5) == 0);
    }
    case TypeKind::tinyint:
      return append_if_present(output, parse_integer<int8_t>(text));
    case TypeKind::smallint:
      return append_if_present(output, parse_integer<int16_t>(text));
    case TypeKind::int32:
      return append_if_present(output, parse_integer<int32_t>(text));
    case TypeKind::bigint:
    case TypeKind::counter:
      return append_if_present(output, parse_integer<int64_t>(text));
    case TypeKind::float32:
    case TypeKind::float64:
      return append_parsed_floating_point(output, kind, std::string(text));
    case TypeKind::varint:
    case TypeKind::decimal: {
      const auto number = Decimal::parse_text(text);
      if (!number) return false;
      kind == TypeKind::decimal ? number->append_as_decimal(output)
                                : number->append_unscaled_value(output);
      return kind == TypeKind::decimal || text.find_first_of(".eE") == std::string_view::npos;
    }
    case TypeKind::timestamp:
      return append_if_present(output, parse_integer<int64_t>(text)) ||
             append_if_present(output, parse_timestamp(text));
    case TypeKind::date:
      return append_if_present(output, parse_integer<uint32_t>(text)) ||
             append_if_present(output, parse_date(text).transform([](int64_t days) {
               return static_cast<uint32_t>(days + kDateOffset);
             }));
    case TypeKind::time:
      return append_if_present(
          output, text.contains(':') ? parse_time(text) : parse_integer<int64_t>(text));
    case TypeKind::duration: {
      const auto duration = parse_duration_value(text);
      if (duration) append_duration_value(output, *duration);
      return duration.has_value();
    }
    case TypeKind::uuid:
    case TypeKind::timeuuid: {
      const auto uuid = parse_uuid(text);
      if (uuid) output.append(uuid->view());
      return uuid.has_value() && (kind == TypeKind::uuid || uuid->bytes[6] >> 4 == 1);
    }
    case TypeKind::inet:
      return append_inet(output, std::string(text));
    default:
      output.append(text);
      return true;
  }
}

// Formats as Java does, which does not abbreviate IPv6 addresses.
std::string format_inet(Bytes value) {
  std::string text;
  for (ByteReader reader(value); !reader.is_at_end();) {
    text += value.size() == 4 ? fmt::format(".{}", reader.read_byte())
                              : fmt::format(":{:x}", reader.read_big_endian<uint16_t>());
  }
  return text.substr(1);
}

}  // namespace

Result<> parse_native_value(ByteBuffer& output, const CqlType& type, std::string_view text) {
  const size_t start = output.size();
  if (!append_parsed_value(output, type.kind, text)) {
    return make_error(ErrorCode::invalid_argument, "'{:.80}' is not a valid value of type {}{}",
                      text, format_type(type),
                      type.kind == TypeKind::timestamp
                          ? "; expected yyyy-mm-dd[ hh:mm[:ss[.fff]]], and optionally an offset or "
                            "a time zone of the node's tzdata package"
                          : "");
  }
  return validate_value(type, output.view().substr(start));
}

Result<std::string> format_native_value(TypeKind kind, Bytes value) {
  if (value.empty()) return std::string();
  if (is_fixed_integer(kind)) return std::to_string(decode_integer(value));
  switch (kind) {
    case TypeKind::blob:
      return format_hex(value);
    case TypeKind::boolean:
      return value[0] != 0 ? "true" : "false";
    case TypeKind::float32:
    case TypeKind::float64:
      return format_floating_point(value);
    case TypeKind::varint:
    case TypeKind::decimal: {
      ASSIGN_OR_RETURN(const Decimal number, Decimal::decode_value(kind, value));
      return number.format_text();
    }
    case TypeKind::timestamp:
      return format_timestamp(decode_integer(value), 'T');
    case TypeKind::date:
      return format_date(decode_date(value));
    case TypeKind::time:
      // Older versions stored values outside the day.
      RETURN_IF_ERROR(validate_value({kind}, value));
      return format_time(decode_integer(value));
    case TypeKind::duration:
      return format_duration_value(decode_duration_value(value));
    case TypeKind::uuid:
    case TypeKind::timeuuid: {
      Uuid uuid;
      std::memcpy(uuid.bytes.data(), value.data(), uuid.bytes.size());
      return format_uuid(uuid);
    }
    case TypeKind::inet:
      return format_inet(value);
    default:
      return std::string(value);
  }
}

}  // namespace widecore::cql
