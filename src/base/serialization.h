#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <ranges>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>

#include "base/encoding.h"
#include "base/result.h"
#include "base/strong_integer.h"

// Binary serialization of metadata and control messages. It supports integers, enums, floating
// point, durations, strings, optionals, shared pointers, variants, tuples, standard containers and
// structs that list their members with WIDECORE_FIELDS. Decoding is safe on untrusted input.

// Lists the serialized members of a struct. A struct is stored with its size, so a later version
// may append members: older readers skip them, and newer readers keep their defaults.
// The functions are templates, so that only the files that call them instantiate the tuples.
#define WIDECORE_FIELDS(...)                                           \
  template <typename Tie = ::widecore::serialization_detail::FieldTie> \
  auto get_fields() {                                                  \
    return Tie::tie_fields(__VA_ARGS__);                               \
  }                                                                    \
  template <typename Tie = ::widecore::serialization_detail::FieldTie> \
  auto get_fields() const {                                            \
    return Tie::tie_fields(__VA_ARGS__);                               \
  }

namespace widecore {
namespace serialization_detail {

struct FieldTie {
  static auto tie_fields(auto&... fields) { return std::tie(fields...); }
};

template <typename T, template <typename...> class Template>
constexpr bool kIsInstance = false;
template <template <typename...> class Template, typename... Args>
constexpr bool kIsInstance<Template<Args...>, Template> = true;

template <typename T>
concept Record = requires(T& value) { value.get_fields(); };
template <typename T>
concept Nullable = kIsInstance<T, std::optional> || kIsInstance<T, std::shared_ptr>;
template <typename T>
concept TupleLike = requires { std::tuple_size<T>::value; };
template <typename T>
concept ByteString =
    std::same_as<T, std::string> || std::same_as<T, Bytes> || std::same_as<T, ByteBuffer>;

// Reserves a record's size prefix, and returns its offset for finish_record().
inline size_t begin_record(ByteBuffer& output) {
  output.extend(sizeof(uint32_t));
  return output.size() - sizeof(uint32_t);
}

inline void finish_record(ByteBuffer& output, size_t start) {
  store_little_endian<uint32_t>(output.data() + start, output.size() - start - sizeof(uint32_t));
}

}  // namespace serialization_detail

template <typename T>
void serialize_into(ByteBuffer& output, const T& value) {
  using namespace serialization_detail;
  const auto serialize_all = [&](const auto&... items) { (serialize_into(output, items), ...); };
  if constexpr (std::is_arithmetic_v<T> || std::is_enum_v<T>) {
    std::memcpy(output.extend(sizeof(T)), &value, sizeof(T));
  } else if constexpr (kIsInstance<T, std::chrono::duration>) {
    serialize_into(output, value.count());
  } else if constexpr (kIsStrongInteger<T>) {
    serialize_into(output, value.get_value());
  } else if constexpr (ByteString<T>) {
    append_sized_bytes(output, value);
  } else if constexpr (Record<T>) {
    const size_t start = begin_record(output);
    std::apply(serialize_all, value.get_fields());
    finish_record(output, start);
  } else if constexpr (Nullable<T>) {
    serialize_into(output, static_cast<bool>(value));
    if (value) serialize_into(output, *value);
  } else if constexpr (kIsInstance<T, std::variant>) {
    append_varint(output, value.index());
    std::visit(serialize_all, value);
  } else if constexpr (TupleLike<T>) {
    std::apply(serialize_all, value);
  } else if constexpr (!std::same_as<T, std::monostate>) {
    append_varint(output, std::ranges::size(value));
    for (const auto& element : value) serialize_into(output, element);
  }
}

// Malformed input sets reader.has_failed(). A Bytes member points into the reader's input.
template <typename T>
void deserialize_from(ByteReader& reader, T& value) {
  using namespace serialization_detail;
  if constexpr (std::same_as<T, bool>) {
    value = reader.read_byte() != 0;
  } else if constexpr (std::is_arithmetic_v<T> || std::is_enum_v<T>) {
    const Bytes bytes = reader.read_bytes(sizeof(T));
    if (!bytes.empty()) std::memcpy(&value, bytes.data(), sizeof(T));
  } else if constexpr (kIsInstance<T, std::chrono::duration>) {
    value = T(reader.read_little_endian<typename T::rep>());
  } else if constexpr (kIsStrongInteger<T>) {
    value = T(reader.read_little_endian<uint64_t>());
  } else if constexpr (ByteString<T>) {
    value = T(reader.read_sized_bytes());
  } else if constexpr (Record<T>) {
    ByteReader body(reader.read_bytes(reader.read_little_endian<uint32_t>()));
    std::apply(
        [&](auto&... fields) {
          ((body.is_at_end() ? void() : deserialize_from(body, fields)), ...);
        },
        value.get_fields());
    if (body.has_failed()) reader.mark_failed();
  } else if constexpr (kIsInstance<T, std::optional>) {
    value.reset();
    if (reader.read_byte() != 0) deserialize_from(reader, value.emplace());
  } else if constexpr (kIsInstance<T, std::shared_ptr>) {
    value.reset();
    if (reader.read_byte() == 0) return;
    auto object = std::make_shared<std::remove_const_t<typename T::element_type>>();
    deserialize_from(reader, *object);
    value = std::move(object);
  } else if constexpr (kIsInstance<T, std::variant>) {
    const uint64_t index = reader.read_varint();
    if (index >= std::variant_size_v<T>) return reader.mark_failed();
    [&]<size_t... Index>(std::index_sequence<Index...>) {
      ((index == Index ? deserialize_from(reader, value.template emplace<Index>()) : void()), ...);
    }(std::make_index_sequence<std::variant_size_v<T>>());
  } else if constexpr (TupleLike<T>) {
    std::apply([&](auto&... items) { (deserialize_from(reader, items), ...); }, value);
  } else if constexpr (!std::same_as<T, std::monostate>) {
    const uint64_t count = reader.read_varint();
    if (count > reader.get_remaining().size()) return reader.mark_failed();
    value.clear();
    for (uint64_t index = 0; index < count && !reader.has_failed(); ++index) {
      auto element = [] {
        if constexpr (requires { typename T::mapped_type; }) {
          return std::pair<typename T::key_type, typename T::mapped_type>();
        } else {
          return typename T::value_type();
        }
      }();
      deserialize_from(reader, element);
      value.insert(value.end(), std::move(element));
    }
  }
}

template <typename T>
ByteBuffer serialize(const T& value) {
  ByteBuffer output;
  serialize_into(output, value);
  return output;
}

// Errors: corruption: `input` is truncated, malformed or longer than the value.
template <typename T>
Result<T> deserialize(Bytes input) {
  ByteReader reader(input);
  T value{};
  deserialize_from(reader, value);
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::corruption, "malformed serialized value of {} bytes",
                      input.size());
  }
  return value;
}

}  // namespace widecore
