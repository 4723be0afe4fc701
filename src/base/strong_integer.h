#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <functional>
#include <limits>
#include <utility>

namespace widecore {

// The operators that a StrongInteger has besides comparison.
enum class IntegerArithmetic : uint8_t {
  increment,  // Prefix and postfix ++, and get_next().
  offsets,    // Also addition and subtraction of a count, and the distance between two values.
};

// A uint64_t that converts to no other type, so that values with different `Tag`s cannot be mixed
// up. It is 0 by default, and has the layout, hash, text and serialized form of its value.
template <typename Tag, IntegerArithmetic Arithmetic>
class StrongInteger {
  static constexpr bool kHasOffsets = Arithmetic == IntegerArithmetic::offsets;

 public:
  constexpr StrongInteger() = default;
  constexpr explicit StrongInteger(uint64_t value) : value_(value) {}

  constexpr uint64_t get_value() const { return value_; }
  constexpr StrongInteger get_next() const { return StrongInteger(value_ + 1); }

  friend constexpr auto operator<=>(StrongInteger, StrongInteger) = default;

  constexpr StrongInteger& operator++() { return *this = get_next(); }
  constexpr StrongInteger operator++(int) { return std::exchange(*this, get_next()); }

  constexpr StrongInteger operator+(uint64_t count) const
    requires kHasOffsets
  {
    return StrongInteger(value_ + count);
  }
  constexpr StrongInteger& operator+=(uint64_t count)
    requires kHasOffsets
  {
    return *this = *this + count;
  }
  constexpr StrongInteger operator-(uint64_t count) const
    requires kHasOffsets
  {
    return StrongInteger(value_ - count);
  }
  // Wraps around if `other` is greater.
  constexpr uint64_t operator-(StrongInteger other) const
    requires kHasOffsets
  {
    return value_ - other.value_;
  }

  template <typename HashState>
  friend HashState AbslHashValue(HashState state, StrongInteger integer) {
    return HashState::combine(std::move(state), integer.value_);
  }

 private:
  uint64_t value_ = 0;
};

template <typename T>
inline constexpr bool kIsStrongInteger = false;
template <typename Tag, IntegerArithmetic Arithmetic>
inline constexpr bool kIsStrongInteger<StrongInteger<Tag, Arithmetic>> = true;

}  // namespace widecore

template <typename Tag, widecore::IntegerArithmetic Arithmetic>
struct std::hash<widecore::StrongInteger<Tag, Arithmetic>> {
  size_t operator()(widecore::StrongInteger<Tag, Arithmetic> integer) const noexcept {
    return std::hash<uint64_t>()(integer.get_value());
  }
};

// Without this specialization, max() would compile and return 0.
template <typename Tag, widecore::IntegerArithmetic Arithmetic>
struct std::numeric_limits<widecore::StrongInteger<Tag, Arithmetic>> {
  using Integer = widecore::StrongInteger<Tag, Arithmetic>;
  static constexpr Integer min() { return Integer(0); }
  static constexpr Integer max() { return Integer(UINT64_MAX); }
};

template <typename Tag, widecore::IntegerArithmetic Arithmetic>
struct fmt::formatter<widecore::StrongInteger<Tag, Arithmetic>> : fmt::formatter<uint64_t> {
  template <typename Context>
  auto format(widecore::StrongInteger<Tag, Arithmetic> integer, Context& context) const {
    return fmt::formatter<uint64_t>::format(integer.get_value(), context);
  }
};
