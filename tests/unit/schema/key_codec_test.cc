#include "model/key_codec.h"

#include <gmock/gmock.h>

#include <cmath>

#include "model/big_integer.h"
#include "model/cql_value.h"
#include "model/position.h"
#include "support/coroutine_test.h"

namespace widecore {
namespace {

using namespace std::string_literals;
using Element = std::optional<std::string>;

std::string make_composite(const CqlType& type, const std::vector<Element>& elements) {
  ByteBuffer value;
  if (type.is_collection())
    append_big_endian<int32_t>(value, elements.size() / type.parameters.size());
  for (const Element& element : elements) append_element(value, element);
  return std::string(value.view());
}

std::string make_decimal(std::string_view unscaled, int32_t scale) {
  ByteBuffer value;
  append_big_endian(value, scale);
  append_big_integer(value, unscaled);
  return std::string(value.view());
}

std::string normalize_value(const CqlType& type, Bytes value) {
  ByteBuffer output;
  append_normalized_value(output, type, value);
  return std::string(output.view());
}

std::string encode_component(const CqlType& type, Bytes value, bool is_descending = false) {
  ByteBuffer output;
  append_key_component(output, type, is_descending, value);
  return std::string(output.view());
}

std::string decode_component(const CqlType& type, Bytes component) {
  ByteBuffer output;
  decode_key_component(output, type, component);
  EXPECT_TRUE(component.empty());
  return std::string(output.view());
}

// Draws mostly boundary bytes, so that values often share prefixes or are equal.
std::string generate_bytes(Random& random, size_t size) {
  constexpr Bytes kBoundaryBytes("\x00\x00\x00\x01\x0a\x7f\x80\xfe\xff\xff", 10);
  std::string bytes(size, '\0');
  for (char& byte : bytes) {
    byte = random.draw_bool(0.9) ? kBoundaryBytes[random.draw_below(kBoundaryBytes.size())]
                                 : static_cast<char>(random());
  }
  return bytes;
}

std::string generate_value(Random& random, const CqlType& type) {
  if (!type.is_native()) {
    const size_t width = type.parameters.size();
    std::vector<Element> elements(type.is_collection() ? random.draw_below(3) * width
                                                       : random.draw_between(1, width));
    for (size_t index = 0; index < elements.size(); ++index) {
      if (!type.is_collection() && random.draw_bool(0.3)) continue;
      elements[index] = generate_value(random, type.parameters[index % width]);
    }
    return normalize_value(type, make_composite(type, elements));
  }
  if (random.draw_bool(0.05) && validate_value(type, "")) return "";
  if (type.kind == TypeKind::decimal) {
    return make_decimal("0", random.draw_between(-4, 4)).substr(0, 4) +
           generate_bytes(random, random.draw_between(1, 3));
  }
  const size_t size = get_fixed_size(type.kind);
  std::string value = generate_bytes(random, size != 0 ? size : random.draw_between(1, 5));
  if (type.kind == TypeKind::time) value.replace(0, 3, 3, '\0');  // Within the day.
  if (size == 16) {
    if (random.draw_bool(0.5)) value.replace(0, 8, 8, '\0');
    if (type.kind == TypeKind::timeuuid || random.draw_bool(0.5))
      value[6] = static_cast<char>((value[6] & 0x0f) | 0x10);
  }
  return value;
}

int64_t read_integer(Bytes value) {
  int64_t number = static_cast<int8_t>(value[0]) < 0 ? -1 : 0;
  for (const char byte : value) number = number << 8 | static_cast<uint8_t>(byte);
  return number;
}

std::weak_ordering compare_uuids(TypeKind kind, Bytes left, Bytes right) {
  const auto make_sort_key = [&](Bytes value) {
    const int version = static_cast<uint8_t>(value[6]) >> 4;
    std::vector<int> key = {version};
    const std::array indexes =
        version == 1 ? std::array{6, 7, 4, 5, 0, 1, 2, 3} : std::array{0, 1, 2, 3, 4, 5, 6, 7};
    for (const int index : indexes) key.push_back(static_cast<uint8_t>(value[index]));
    for (const char byte : value.substr(8)) {
      key.push_back(kind == TypeKind::timeuuid ? int{static_cast<int8_t>(byte)}
                                               : int{static_cast<uint8_t>(byte)});
    }
    return key;
  };
  return make_sort_key(left) <=> make_sort_key(right);
}

// Cassandra's order, written from its definition without the codec.
std::weak_ordering compare_by_definition(const CqlType& type, Bytes left, Bytes right) {
  if (left.empty() || right.empty()) return !left.empty() <=> !right.empty();
  const auto compare_keys = [&](auto make_key) -> std::weak_ordering {
    return make_key(left) < make_key(right)   ? std::weak_ordering::less
           : make_key(right) < make_key(left) ? std::weak_ordering::greater
                                              : std::weak_ordering::equivalent;
  };
  switch (type.kind) {
    case TypeKind::blob:
    case TypeKind::date:
    case TypeKind::time:
      return left <=> right;
    case TypeKind::boolean:
      return compare_keys([](Bytes value) { return value[0] != 0; });
    case TypeKind::uuid:
    case TypeKind::timeuuid:
      return compare_uuids(type.kind, left, right);
    case TypeKind::float32:
    case TypeKind::float64:
      return compare_keys([](Bytes value) {
        const double number = value.size() == 4
                                  ? std::bit_cast<float>(load_big_endian<uint32_t>(value.data()))
                                  : std::bit_cast<double>(load_big_endian<uint64_t>(value.data()));
        return std::isnan(number) ? std::tuple(true, 0.0, false)
                                  : std::tuple(false, number, !std::signbit(number));
      });
    case TypeKind::decimal:
      return compare_keys([](Bytes value) {
        return read_integer(value.substr(4)) *
               std::llround(std::pow(10, 4 - read_integer(value.substr(0, 4))));
      });
    default:
      if (type.is_native()) return compare_keys(read_integer);
  }
  const size_t header_size = type.is_collection() ? 4 : 0;
  ByteReader left_reader(left.substr(header_size));
  ByteReader right_reader(right.substr(header_size));
  const auto read_next = [](ByteReader& reader) {
    return reader.is_at_end() ? std::nullopt : read_element(reader);
  };
  for (size_t index = 0; !left_reader.is_at_end() || !right_reader.is_at_end(); ++index) {
    const auto left_element = read_next(left_reader);
    const auto right_element = read_next(right_reader);
    const CqlType& element_type = type.parameters[index % type.parameters.size()];
    const auto order = left_element && right_element
                           ? compare_by_definition(element_type, *left_element, *right_element)
                           : left_element.has_value() <=> right_element.has_value();
    if (order != 0) return order;
  }
  return std::weak_ordering::equivalent;
}

std::vector<CqlType> list_test_types() {
  using enum TypeKind;
  std::vector<CqlType> types;
  for (const TypeKind kind : {bigint, blob, boolean, decimal, float64, float32, int32, timestamp,
                              uuid, varint, timeuuid, date, TypeKind::time, smallint, tinyint}) {
    types.push_back({kind});
  }
  types.push_back(make_list_type({blob}, true));
  types.push_back(make_set_type({decimal}, true));
  types.push_back(make_tuple_type({{boolean}, {blob}, {varint}}));
  types.push_back(make_map_type(make_set_type({tinyint}, true), types.back(), true));
  types.push_back(make_list_type(types.back(), true));
  return types;
}

TEST(KeyCodecTest, PreservesOrderAndValue) {
  Random random(1);
  for (const CqlType& type : list_test_types()) {
    std::vector<std::string> values(120);
    std::ranges::generate(values, [&] { return generate_value(random, type); });
    for (const std::string& left : values) {
      SCOPED_TRACE(format_type(type) + ' ' + format_hex(left));
      ASSERT_OK(validate_value(type, left));
      for (const bool is_descending : {false, true}) {
        const std::string component = encode_component(type, left, is_descending);
        ASSERT_EQ(get_component_size(component + "\x01"), component.size());
        const std::string decoded = decode_component(type, component);
        ASSERT_OK(validate_value(type, decoded));
        ASSERT_EQ(compare_by_definition(type, decoded, left), std::weak_ordering::equivalent);
        ASSERT_EQ(encode_component(type, decoded, is_descending), component);
        for (const std::string& right : values) {
          const std::weak_ordering expected = compare_by_definition(type, left, right);
          const std::weak_ordering actual =
              component <=> encode_component(type, right, is_descending);
          ASSERT_EQ(is_descending ? 0 <=> actual : actual, expected) << format_hex(right);
          ASSERT_EQ(compare_values(type, left, right), expected) << format_hex(right);
        }
      }
    }
  }
}

TEST(KeyCodecTest, DecodesDecimalsToCanonicalScale) {
  const CqlType type{TypeKind::decimal};
  const std::string long_digits = "-1234567890123456789012345678901234567890123";
  const std::pair<std::string, std::string> cases[] = {
      {make_decimal("1500", 3), make_decimal("15", 1)},
      {make_decimal("100", 0), make_decimal("100", 0)},
      {make_decimal("0", 9), make_decimal("0", 0)},
      {make_decimal("10", -99), make_decimal("1", -100)},
      {make_decimal("100", INT32_MIN), make_decimal("100", INT32_MIN)},
      {make_decimal(long_digits, INT32_MAX), make_decimal(long_digits, INT32_MAX)},
  };
  for (const auto& [value, expected] : cases) {
    EXPECT_EQ(decode_component(type, encode_component(type, value)), expected);
  }
}

TEST(KeyCodecTest, KeepsKeysWhenFieldIsAdded) {
  const CqlType old_type = make_tuple_type({{TypeKind::text}});
  const CqlType new_type = make_tuple_type({{TypeKind::text}, {TypeKind::int32}});
  const std::string component = encode_component(old_type, make_composite(old_type, {"a"}));
  const std::string padded = make_composite(new_type, {"a", std::nullopt});
  EXPECT_EQ(encode_component(new_type, padded), component);
  EXPECT_EQ(decode_component(new_type, component), padded);
}

TEST(KeyCodecTest, ComposesPartitionKeysAsDriversDo) {
  const std::string one = "\0\0\0\1"s;
  const std::array<Bytes, 2> components = {one, "a"};
  ByteBuffer key;
  ASSERT_OK(append_partition_key(key, components));
  EXPECT_EQ(format_hex(key), "0004000000010000016100");
  std::array<Bytes, 2> decoded;
  ASSERT_TRUE(split_partition_key(key, decoded));
  EXPECT_EQ(decoded, components);
  EXPECT_FALSE(split_partition_key(key.view().substr(0, key.size() - 1), decoded));
  const std::string large(kMaxKeySize, 'x');
  EXPECT_OK(append_partition_key(key, std::array<Bytes, 1>{large}));
  EXPECT_FALSE(append_partition_key(key, std::array<Bytes, 2>{large, ""}));
  EXPECT_FALSE(append_partition_key(key, std::array<Bytes, 1>{""}));
}

TEST(BigIntegerTest, ConvertsKnownValues) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {"0", "00"},
      {"127", "7f"},
      {"128", "0080"},
      {"-128", "80"},
      {"-129", "ff7f"},
      {"-256", "ff00"},
      {"1000000000000000000000000000000", "0c9f2c9cd04674edea40000000"},
      {"-18446744073709551616", "ff0000000000000000"}};
  for (const auto& [text, hex] : cases) {
    ByteBuffer value;
    append_big_integer(value, text);
    EXPECT_EQ(format_hex(value), hex);
    EXPECT_EQ(format_big_integer(value), text);
  }
}

TEST(CqlValueTest, RefusesMalformedValues) {
  using enum TypeKind;
  const CqlType list_type = make_list_type({text}, true);
  const CqlType tuple_type = make_tuple_type({{text}});
  const std::pair<CqlType, std::string> cases[] = {
      {{int32}, "abc"},
      {{smallint}, ""},
      {{ascii}, "12345678\u00e9"},
      {{text}, "\xc0\x80"},
      {{text}, "\xed\xa0\x80"},
      {{text}, "\xf4\x90\x80\x80"},
      {{text}, "a\xe2\x82"},
      {{inet}, "12345"},
      {{timeuuid}, std::string(16, '\x40')},
      {{decimal}, "1234"},
      {{varint}, std::string(kMaxBigIntegerSize + 1, 'x')},
      {{duration}, "\x02\x01\x00"s},
      {{duration}, "\x02\x02\x80"},
      {list_type, ""},
      {list_type, "\xff\xff\xff\xff"},
      {list_type, make_composite(list_type, {std::nullopt})},
      {list_type, make_composite(list_type, {"\xff"})},
      {list_type, make_composite(list_type, {"a"}) + "b"},
      {tuple_type, make_composite(tuple_type, {"a", "b"})},
      {tuple_type, "\0\0\0\2a"s}};
  for (const auto& [type, value] : cases) {
    EXPECT_EQ(get_error_code(validate_value(type, value)), ErrorCode::invalid_argument)
        << format_type(type) << ' ' << format_hex(value);
  }
  EXPECT_OK(validate_value({text}, "plain ASCII, \u00e9 \u20ac \U0010ffff"));
  EXPECT_OK(validate_value({duration}, "\x02\x00\xc3\x0d\x40"s));
}

TEST(CqlValueTest, NormalizesNestedSetsAndMaps) {
  const CqlType set_type = make_set_type({TypeKind::tinyint}, true);
  const CqlType map_type = make_map_type(set_type, {TypeKind::text}, true);
  const auto make_set = [&](const std::vector<Element>& elements) {
    return make_composite(set_type, elements);
  };
  EXPECT_EQ(normalize_value(
                map_type,
                make_composite(map_type, {make_set({"\x01", "\xff", "\x01"}), "old", make_set({}),
                                          "empty", make_set({"\xff", "\x01"}), "new"})),
            make_composite(map_type, {make_set({}), "empty", make_set({"\xff", "\x01"}), "new"}));
}

}  // namespace
}  // namespace widecore
