#include "model/key_codec.h"

#include <array>
#include <cmath>
#include <limits>

#include "base/encoding.h"
#include "model/big_integer.h"
#include "model/cql_value.h"
#include "model/position.h"

// docs/internals/partition-format.md specifies the ordered form of each type.
namespace widecore {
namespace {

constexpr char kSignBit = '\x80';

void invert_bytes(std::span<char> bytes) {
  for (char& byte : bytes) byte = static_cast<char>(~byte);
}

// Inverts the bytes of `buffer` from `start` on.
void invert_suffix(ByteBuffer& buffer, size_t start) {
  invert_bytes({buffer.data() + start, buffer.size() - start});
}

template <typename Float, typename Bits>
void canonicalize_nan(char* value) {
  if (std::isnan(std::bit_cast<Float>(load_big_endian<Bits>(value)))) {
    store_big_endian(value, std::bit_cast<Bits>(std::numeric_limits<Float>::quiet_NaN()));
  }
}

// Moves the version to the top. For version 1, the timestamp follows from its high part down.
uint64_t order_uuid_high_bits(uint64_t bits) {
  const uint64_t version = bits >> 12 & 0xf;
  if (version == 1) return bits << 48 | (bits & 0xffff0000) << 16 | bits >> 32;
  return version << 60 | bits >> 16 << 12 | (bits & 0xfff);
}

uint64_t restore_uuid_high_bits(uint64_t bits) {
  const uint64_t version = bits >> 60;
  if (version == 1) return bits << 32 | (bits >> 16 & 0xffff0000) | bits >> 48;
  return bits >> 12 << 16 | version << 12 | (bits & 0xfff);
}

void convert_uuid(TypeKind kind, std::span<char> value, uint64_t (*convert_high_bits)(uint64_t)) {
  store_big_endian(value.data(), convert_high_bits(load_big_endian<uint64_t>(value.data())));
  if (kind != TypeKind::timeuuid) return;
  for (char& byte : value.subspan(8)) byte ^= kSignBit;
}

// These two convert a non-empty value of a fixed-size type in place.
void order_fixed_value(TypeKind kind, std::span<char> value) {
  if (get_key_order(kind) == KeyOrder::signed_integer) {
    value[0] ^= kSignBit;
  } else if (kind == TypeKind::boolean) {
    value[0] = value[0] != 0 ? 1 : 0;
  } else if (kind == TypeKind::uuid || kind == TypeKind::timeuuid) {
    convert_uuid(kind, value, order_uuid_high_bits);
  } else if (kind == TypeKind::float32 || kind == TypeKind::float64) {
    kind == TypeKind::float32 ? canonicalize_nan<float, uint32_t>(value.data())
                              : canonicalize_nan<double, uint64_t>(value.data());
    if ((value[0] & kSignBit) != 0) return invert_bytes(value);
    value[0] ^= kSignBit;
  }
}

void restore_fixed_value(TypeKind kind, std::span<char> value) {
  if (get_key_order(kind) == KeyOrder::signed_integer) {
    value[0] ^= kSignBit;
  } else if (kind == TypeKind::uuid || kind == TypeKind::timeuuid) {
    convert_uuid(kind, value, restore_uuid_high_bits);
  } else if (kind == TypeKind::float32 || kind == TypeKind::float64) {
    if ((value[0] & kSignBit) == 0) return invert_bytes(value);
    value[0] ^= kSignBit;
  }
}

constexpr uint16_t kVarintSizeBias = 0x8000;
static_assert(kMaxBigIntegerSize < kVarintSizeBias);

void append_ordered_varint(ByteBuffer& output, Bytes value) {
  value = trim_big_integer(value);
  append_big_endian<uint16_t>(output, is_negative_big_integer(value)
                                          ? kVarintSizeBias - value.size()
                                          : kVarintSizeBias + value.size());
  output.append(value);
}

constexpr char kNegativeDecimalTag = 1;
constexpr char kZeroDecimalTag = 2;
constexpr char kPositiveDecimalTag = 3;
constexpr uint64_t kExponentBias = uint64_t{1} << 63;
// An integer with more trailing zeros is decoded with a negative scale.
constexpr int64_t kMaxRestoredZeroCount = 32;

// The magnitude is 0.digits * 10^exponent.
void append_ordered_decimal(ByteBuffer& output, Bytes value) {
  const std::string text = format_big_integer(value.substr(sizeof(int32_t)));
  if (text == "0") return output.push_back(kZeroDecimalTag);
  const bool is_negative = text[0] == '-';
  const Bytes digits = Bytes(text).substr(is_negative ? 1 : 0);
  output.push_back(is_negative ? kNegativeDecimalTag : kPositiveDecimalTag);
  const size_t magnitude_start = output.size();
  const int64_t exponent = std::ssize(digits) - load_big_endian<int32_t>(value.data());
  append_big_endian<uint64_t>(output, exponent + kExponentBias);
  output.append(digits.substr(0, digits.find_last_not_of('0') + 1));
  output.push_back(1);  // Below every digit.
  if (is_negative) invert_suffix(output, magnitude_start);
}

void restore_decimal(ByteBuffer& output, ByteBuffer& ordered) {
  const char tag = ordered.data()[0];
  if (tag == kZeroDecimalTag) return output.append(Bytes("\0\0\0\0\0", 5));
  if (tag == kNegativeDecimalTag) invert_suffix(ordered, 1);
  ByteReader reader(ordered.view().substr(1, ordered.size() - 2));
  const auto exponent = static_cast<int64_t>(reader.read_big_endian<uint64_t>() - kExponentBias);
  const Bytes digits = reader.get_remaining();
  const int64_t scale = std::ssize(digits) - exponent;
  const int64_t min_scale = scale >= -kMaxRestoredZeroCount ? 0 : INT32_MIN;
  const int64_t zero_count = std::max<int64_t>(0, min_scale - scale);
  append_big_endian<int32_t>(output, scale + zero_count);
  append_big_integer(output, fmt::format("{}{}{}", tag == kNegativeDecimalTag ? "-" : "", digits,
                                         std::string(zero_count, '0')));
}

// Distinguishes a collection without elements, or a tuple of nulls, from the empty value.
constexpr char kCompositeTag = 1;
constexpr char kNullFieldTag = 2;
static_assert(kNullFieldTag < kEmptyAscendingTag);

// Trailing null fields are omitted, so that adding a field to a user type changes no key.
void append_ordered_composite(ByteBuffer& output, const CqlType& type, Bytes value) {
  output.push_back(kCompositeTag);
  size_t significant_size = output.size();
  visit_elements(type, value, [&](const CqlType& element_type, std::optional<Bytes> element) {
    if (!element) return output.push_back(kNullFieldTag);
    append_key_component(output, element_type, false, *element);
    significant_size = output.size();
  });
  output.resize(significant_size);
}

void restore_composite(ByteBuffer& output, const CqlType& type, Bytes ordered) {
  ordered.remove_prefix(1);
  const auto restore_element = [&](const CqlType& element_type) {
    if (ordered.empty() || ordered[0] == kNullFieldTag) {
      ordered.remove_prefix(ordered.empty() ? 0 : 1);
      return append_element(output, std::nullopt);
    }
    append_element_with(output, [&] { decode_key_component(output, element_type, ordered); });
  };
  if (!type.is_collection()) {
    for (size_t index = 0; index < type.parameters.size() || !ordered.empty(); ++index) {
      restore_element(get_element_type(type, index));
    }
    return;
  }
  const size_t count_offset = output.size();
  output.extend(sizeof(int32_t));
  int32_t count = 0;
  for (; !ordered.empty(); ++count) {
    for (const CqlType& parameter : type.parameters) restore_element(parameter);
  }
  store_big_endian(output.data() + count_offset, count);
}

// Converts each element of a vector in place.
void convert_vector(const CqlType& type, std::span<char> value,
                    void (*convert_element)(TypeKind, std::span<char>)) {
  const TypeKind kind = type.parameters[0].kind;
  const size_t size = get_fixed_size(kind);
  for (size_t offset = 0; offset < value.size(); offset += size) {
    convert_element(kind, value.subspan(offset, size));
  }
}

void restore_transformed_value(ByteBuffer& output, const CqlType& type, size_t start) {
  const std::span<char> value(output.data() + start, output.size() - start);
  if (get_fixed_size(type.kind) != 0) return restore_fixed_value(type.kind, value);
  if (type.kind == TypeKind::vector) return convert_vector(type, value, restore_fixed_value);
  ByteBuffer ordered(Bytes(value.data(), value.size()));
  output.resize(start);
  if (type.kind == TypeKind::varint) return output.append(ordered.view().substr(sizeof(uint16_t)));
  if (type.kind == TypeKind::decimal) return restore_decimal(output, ordered);
  restore_composite(output, type, ordered);
}

[[gnu::noinline]] void decode_any_component(ByteBuffer& output, const CqlType& type, Bytes& input) {
  const size_t start = output.size();
  consume_component(input, output);
  if (output.size() == start) return;
  switch (get_key_order(type.kind)) {
    case KeyOrder::unsigned_bytes:
      return;
    case KeyOrder::signed_integer:
      output.data()[start] ^= kSignBit;
      return;
    case KeyOrder::transformed:
      return restore_transformed_value(output, type, start);
  }
}

}  // namespace

void append_key_component(ByteBuffer& output, const CqlType& type, bool is_descending,
                          Bytes value) {
  if (!value.empty() && get_fixed_size(type.kind) != 0) {
    std::array<char, get_fixed_size(TypeKind::uuid)> ordered;
    const size_t size = value.copy(ordered.data(), ordered.size());
    order_fixed_value(type.kind, {ordered.data(), size});
    return append_fixed_component(output, {ordered.data(), size}, is_descending);
  }
  if (value.empty() || get_key_order(type.kind) == KeyOrder::unsigned_bytes) {
    return append_variable_component(output, value, is_descending);
  }
  ByteBuffer ordered;
  if (type.kind == TypeKind::varint) {
    append_ordered_varint(ordered, value);
  } else if (type.kind == TypeKind::decimal) {
    append_ordered_decimal(ordered, value);
  } else if (type.kind == TypeKind::vector) {
    ordered.append(value);
    convert_vector(type, {ordered.data(), ordered.size()}, order_fixed_value);
  } else {
    append_ordered_composite(ordered, type, value);
  }
  append_variable_component(output, ordered, is_descending);
}

void decode_key_component(ByteBuffer& output, const CqlType& type, Bytes& input) {
  // The two cases that dominate reads: 64-bit integers, and ascending text without a zero byte.
  constexpr uint8_t kAscendingWordTag = kFixedAscendingTag + sizeof(uint64_t);
  constexpr uint8_t kDescendingWordTag = kFixedDescendingTag + sizeof(uint64_t);
  const uint8_t tag = input.size() > 1 ? input[0] : 0;
  if (type.kind == TypeKind::timestamp || type.kind == TypeKind::bigint) {
    if ((tag == kAscendingWordTag || tag == kDescendingWordTag) &&
        input.size() > sizeof(uint64_t)) {
      const uint64_t mask = tag == kAscendingWordTag ? uint64_t{0x80} : ~uint64_t{0x80};
      append_little_endian(output, load_little_endian<uint64_t>(input.data() + 1) ^ mask);
      return input.remove_prefix(1 + sizeof(uint64_t));
    }
  } else if (tag == kVariableAscendingTag && get_key_order(type.kind) == KeyOrder::unsigned_bytes) {
    const size_t end = input.find('\0');
    if (end < input.size() - 1 && input[end + 1] == '\0') {
      output.append({input.data() + 1, end - 1});
      return input.remove_prefix(end + 2);
    }
  }
  decode_any_component(output, type, input);
}

Result<void> append_partition_key(ByteBuffer& output, std::span<const Bytes> components) {
  const bool is_composite = components.size() > 1;
  size_t size = is_composite ? components.size() * (sizeof(uint16_t) + 1) : 0;
  for (const Bytes component : components) size += component.size();
  if (size == 0 || size > kMaxKeySize) [[unlikely]] {
    return make_error(ErrorCode::invalid_argument,
                      "the partition key has {} bytes; it must have 1 to {}", size, kMaxKeySize);
  }
  for (const Bytes component : components) {
    if (is_composite) append_big_endian<uint16_t>(output, component.size());
    output.append(component);
    if (is_composite) output.push_back(0);
  }
  return {};
}

bool split_partition_key(Bytes key, std::span<Bytes> components) {
  if (components.size() == 1) {
    components[0] = key;
    return true;
  }
  ByteReader reader(key);
  for (Bytes& component : components) {
    component = reader.read_bytes(reader.read_big_endian<uint16_t>());
    if (reader.read_byte() != 0) return false;
  }
  return !reader.has_failed() && reader.is_at_end();
}

}  // namespace widecore
