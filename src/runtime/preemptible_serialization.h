#pragma once

#include "base/serialization.h"
#include "runtime/scheduler.h"

namespace widecore {
namespace serialization_detail {

// Such as a Uuid or a node's tokens, for which a coroutine for each element would be slow.
template <typename T>
concept NumberRange =
    std::ranges::range<T> && (std::is_arithmetic_v<std::ranges::range_value_t<T>> ||
                              kIsStrongInteger<std::ranges::range_value_t<T>>);

template <typename Unit, typename T>
Task<> append_preemptibly(ByteBuffer& output, const T& value);

template <typename Unit, typename Tuple, size_t... Index>
Task<> append_elements_preemptibly(ByteBuffer& output, const Tuple& tuple,
                                   std::index_sequence<Index...> /*indexes*/) {
  (co_await append_preemptibly<Unit>(output, std::get<Index>(tuple)), ...);
}

template <typename Unit, typename T>
Task<> append_preemptibly(ByteBuffer& output, const T& value) {
  if constexpr (std::same_as<T, Unit>) {
    serialize_into(output, value);
    co_await yield_if_needed();
  } else if constexpr (Record<T>) {
    const size_t start = begin_record(output);
    const auto fields = value.get_fields();
    co_await append_preemptibly<Unit>(output, fields);
    finish_record(output, start);
  } else if constexpr (Nullable<T>) {
    serialize_into(output, static_cast<bool>(value));
    if (value) co_await append_preemptibly<Unit>(output, *value);
  } else if constexpr (TupleLike<T> && !NumberRange<T>) {
    co_await append_elements_preemptibly<Unit>(output, value,
                                               std::make_index_sequence<std::tuple_size_v<T>>());
  } else if constexpr (std::ranges::range<T> && !ByteString<T> && !NumberRange<T>) {
    append_varint(output, std::ranges::size(value));
    for (const auto& element : value) {
      co_await append_preemptibly<Unit>(output, element);
      co_await yield_if_needed();
    }
  } else {
    serialize_into(output, value);
  }
  co_return;
}

}  // namespace serialization_detail

// Returns the same bytes as serialize(value), and may yield after each nested object of type
// `Unit`, and after each container element outside of those. Objects that `value` shares with its
// original must be immutable.
template <typename Unit, typename T>
Task<ByteBuffer> serialize_preemptibly(T value) {
  ByteBuffer output;
  co_await serialization_detail::append_preemptibly<Unit>(output, value);
  co_return output;
}

}  // namespace widecore
