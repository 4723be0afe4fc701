#include "model/cql_value.h"

#include <algorithm>

#include "model/big_integer.h"
#include "model/key_codec.h"

namespace widecore {
namespace {

// The result of a check: empty, or the defect.
using Defect = std::string_view;

size_t count_leading_ascii(Bytes text) {
  size_t size = 0;
  while (size + 8 <= text.size() &&
         (load_little_endian<uint64_t>(text.data() + size) & 0x8080808080808080) == 0) {
    size += 8;
  }
  while (size < text.size() && (text[size] & 0x80) == 0) ++size;
  return size;
}

Defect check_duration(Bytes value) {
  ByteReader reader(value);
  const int64_t months = read_signed_vint(reader);
  const int64_t days = read_signed_vint(reader);
  const int64_t nanoseconds = read_signed_vint(reader);
  if (reader.has_failed() || !reader.is_at_end()) return "expected three variable-size integers";
  if (!std::in_range<int32_t>(months) || !std::in_range<int32_t>(days)) {
    return "months and days must fit in 32 bits";
  }
  const auto [smallest, greatest] = std::minmax({months, days, nanoseconds});
  return smallest < 0 && greatest > 0 ? "months, days and nanoseconds must have one sign" : "";
}

Defect check_big_integer(Bytes value) {
  static_assert(kMaxBigIntegerSize == 2048);
  return value.size() > kMaxBigIntegerSize ? "the limit is 2048 bytes of digits" : "";
}

bool allows_empty_value(TypeKind kind) {
  return kind != TypeKind::smallint && kind != TypeKind::tinyint && kind != TypeKind::date &&
         kind != TypeKind::time && kind != TypeKind::duration;
}

Defect check_native_value(TypeKind kind, Bytes value) {
  if (value.empty()) return allows_empty_value(kind) ? "" : "the value must not be empty";
  switch (kind) {
    case TypeKind::ascii:
      return count_leading_ascii(value) == value.size() ? "" : "a byte is not ASCII";
    case TypeKind::text:
      return is_valid_utf8(value) ? "" : "the bytes are not UTF-8";
    case TypeKind::inet:
      return value.size() == 4 || value.size() == 16 ? "" : "expected 4 or 16 bytes";
    case TypeKind::timeuuid:
      return (value[6] & 0xf0) == 0x10 ? "" : "expected a version 1 UUID";
    case TypeKind::time:
      return load_big_endian<uint64_t>(value.data()) < kNanosecondsPerDay
                 ? ""
                 : "expected 0 to 86399999999999 nanoseconds";
    case TypeKind::varint:
      return check_big_integer(value);
    case TypeKind::decimal:
      return value.size() < 5 ? "expected at least 5 bytes" : check_big_integer(value.substr(4));
    case TypeKind::duration:
      return check_duration(value);
    default:
      return "";
  }
}

std::unexpected<Error> make_value_error(const CqlType& type, Bytes value, Defect defect) {
  return make_error(ErrorCode::invalid_argument, "invalid {} value of {} bytes: {}",
                    format_type(type), value.size(), defect);
}

Result<void> validate_elements(const CqlType& type, Bytes value) {
  if (type.kind == TypeKind::vector) {
    const size_t size = type.get_dimension() * get_fixed_size(type.parameters[0].kind);
    if (value.size() == size) return {};
    return make_value_error(type, value, fmt::format("expected {} bytes", size));
  }
  ByteReader reader(value);
  size_t count = type.parameters.size();
  if (type.is_collection()) count *= reader.read_big_endian<uint32_t>();
  for (size_t index = 0; index < count; ++index) {
    if (!type.is_collection() && reader.is_at_end()) break;
    const std::optional<Bytes> element = read_element(reader);
    if (reader.has_failed()) break;
    if (element) {
      RETURN_IF_ERROR(validate_value(get_element_type(type, index), *element));
    } else if (type.is_collection()) {
      return make_value_error(type, value, "a collection cannot contain null");
    }
  }
  if (reader.has_failed()) return make_value_error(type, value, "the value is truncated");
  if (!reader.is_at_end()) return make_value_error(type, value, "bytes follow the last element");
  return {};
}

// Whether `compare_counts(its field count, that of its type)` holds for a user type in `value`.
template <typename Comparison>
bool has_field_count(const CqlType& type, Bytes value, Comparison compare_counts) {
  if (type.is_native() || type.kind == TypeKind::vector || value.empty()) return false;
  size_t element_count = 0;
  bool is_found = false;
  visit_elements(type, value, [&](const CqlType& element_type, std::optional<Bytes> element) {
    ++element_count;
    is_found = is_found || (element && has_field_count(element_type, *element, compare_counts));
  });
  return is_found || (type.kind == TypeKind::user_type &&
                      compare_counts(element_count, type.parameters.size()));
}

ByteBuffer encode_key(const CqlType& type, Bytes value) {
  ByteBuffer key;
  append_key_component(key, type, false, value);
  return key;
}

void append_normalized_element(ByteBuffer& output, const CqlType& type,
                               std::optional<Bytes> element) {
  if (!element) return append_element(output, std::nullopt);
  append_element_with(output, [&] { append_normalized_value(output, type, *element); });
}

void append_sorted_collection(ByteBuffer& output, const CqlType& type, Bytes value) {
  // Offsets in `buffer`: the entry in wire form, and then the key component by which it sorts.
  struct Entry {
    size_t start, key_start, end;
  };
  ByteBuffer buffer;
  ByteBuffer key;
  std::vector<Entry> entries;
  ByteReader reader(value.substr(sizeof(int32_t)));
  while (!reader.is_at_end()) {
    const size_t start = buffer.size();
    append_normalized_element(buffer, type.parameters[0], read_element(reader));
    key.clear();
    append_key_component(key, type.parameters[0], false,
                         buffer.view().substr(start + sizeof(int32_t)));
    if (type.kind == TypeKind::map) {
      append_normalized_element(buffer, type.parameters[1], read_element(reader));
    }
    const size_t key_start = buffer.size();
    buffer.append(key);
    entries.push_back({start, key_start, buffer.size()});
  }
  const auto get_key = [&](const Entry& entry) {
    return buffer.view().substr(entry.key_start, entry.end - entry.key_start);
  };
  // The last of the entries with one key wins.
  const auto get_order = [&](const Entry& entry) {
    return std::pair(get_key(entry), ~entry.start);
  };
  if (!std::ranges::is_sorted(entries, {}, get_order)) std::ranges::sort(entries, {}, get_order);
  entries.erase(std::ranges::unique(entries, {}, get_key).begin(), entries.end());
  append_big_endian<int32_t>(output, entries.size());
  for (const Entry& entry : entries) {
    output.append(buffer.view().substr(entry.start, entry.key_start - entry.start));
  }
}

}  // namespace

int64_t read_signed_vint(ByteReader& reader) {
  const uint8_t first_byte = reader.read_byte();
  const int extra_size = std::countl_one(first_byte);
  uint64_t value = first_byte & (0xff >> extra_size);
  for (int index = 0; index < extra_size; ++index) value = value << 8 | reader.read_byte();
  return static_cast<int64_t>((value >> 1) ^ -(value & 1));
}

Result<void> validate_value(const CqlType& type, Bytes value) {
  if (!type.is_native()) return validate_elements(type, value);
  const size_t fixed_size = get_fixed_size(type.kind);
  if (fixed_size != 0 && !value.empty() && value.size() != fixed_size) [[unlikely]] {
    return make_value_error(type, value, fmt::format("expected {} bytes", fixed_size));
  }
  const Defect defect = check_native_value(type.kind, value);
  if (!defect.empty()) return make_value_error(type, value, defect);
  return {};
}

const CqlType& get_element_type(const CqlType& type, size_t index) {
  static const CqlType unknown_field_type{TypeKind::blob};
  if (!type.is_collection() && index >= type.parameters.size()) return unknown_field_type;
  return type.parameters[index % type.parameters.size()];
}

bool has_unknown_field(const CqlType& type, Bytes value) {
  return has_field_count(type, value, std::greater());
}

bool has_missing_field(const CqlType& type, Bytes value) {
  return has_field_count(type, value, std::less());
}

bool normalize_null_fields(const CqlType& type, std::span<char> value) {
  if (type.is_native() || type.kind == TypeKind::vector) return false;
  bool is_changed = false;
  size_t offset = type.is_collection() ? sizeof(int32_t) : 0;
  visit_elements(type, {value.data(), value.size()},
                 [&](const CqlType& element_type, std::optional<Bytes> element) {
                   char* const size = value.data() + offset;
                   offset += sizeof(int32_t);
                   if (element) {
                     is_changed |= normalize_null_fields(element_type,
                                                         value.subspan(offset, element->size()));
                     offset += element->size();
                   } else if (load_big_endian<int32_t>(size) != -1) {
                     store_big_endian<int32_t>(size, -1);
                     is_changed = true;
                   }
                 });
  return is_changed;
}

std::weak_ordering compare_values(const CqlType& type, Bytes left, Bytes right) {
  if (left.empty() || right.empty()) return left.size() <=> right.size();
  switch (get_key_order(type.kind)) {
    case KeyOrder::signed_integer:
      if (left[0] != right[0])
        return static_cast<int8_t>(left[0]) <=> static_cast<int8_t>(right[0]);
      return left <=> right;
    case KeyOrder::unsigned_bytes:
      return left <=> right;
    case KeyOrder::transformed:
      return encode_key(type, left).view() <=> encode_key(type, right).view();
  }
  std::unreachable();
}

void append_normalized_value(ByteBuffer& output, const CqlType& type, Bytes value) {
  if (type.kind == TypeKind::set || type.kind == TypeKind::map) {
    return append_sorted_collection(output, type, value);
  }
  if (!type.contains_kind(TypeKind::set) && !type.contains_kind(TypeKind::map)) {
    return output.append(value);
  }
  if (type.kind == TypeKind::list) output.append(value.substr(0, sizeof(int32_t)));
  visit_elements(type, value, [&](const CqlType& element_type, std::optional<Bytes> element) {
    append_normalized_element(output, element_type, element);
  });
}

bool is_valid_utf8(Bytes text) {
  while (true) {
    text.remove_prefix(count_leading_ascii(text));
    if (text.empty()) return true;
    const auto size = static_cast<size_t>(std::countl_one(static_cast<uint8_t>(text[0])));
    if (size < 2 || size > 4 || size > text.size()) return false;
    uint32_t code_point = text[0] & (0x7f >> size);
    for (const char byte : text.substr(1, size - 1)) {
      if ((byte & 0xc0) != 0x80) return false;
      code_point = code_point << 6 | (byte & 0x3f);
    }
    constexpr uint32_t kMinCodePointBySize[] = {0, 0, 0x80, 0x800, 0x10000};
    const bool is_surrogate = code_point >= 0xd800 && code_point <= 0xdfff;
    if (code_point < kMinCodePointBySize[size] || code_point > 0x10ffff || is_surrogate)
      return false;
    text.remove_prefix(size);
  }
}

}  // namespace widecore
